//! Which hours the live track may publish.

use super::track::get_closed_until_ms;
use crate::archive::ArchiveCommand;
use crate::{ClusterState, Conflict, Rejection};
use splitpath_record::time::{HOUR_MS, align_down};

/// Fails unless `publication` was prepared from the current archive.
pub(super) fn check_archive(state: &ClusterState, publication: &ArchiveCommand) -> Result<(), Conflict> {
    (publication.expected == state.archive)
        .then_some(())
        .ok_or(Conflict::Archive)
}

pub(super) fn publish_hours(state: &mut ClusterState, publication: ArchiveCommand) -> Result<(), Rejection> {
    check_archive(state, &publication)?;
    if find_publishable_hours(state).is_none_or(|hours_ms| publication.next.published_until_ms > hours_ms.end) {
        return Err(Conflict::Sums.into());
    }
    state
        .processing
        .published_batch_counts
        .clone_from(&state.processing.planned_batch_counts);
    state.processing.republished_from_ms = None;
    state.archive.apply_command(publication)
}

/// Returns the first hour that the live track has still to publish.
pub(super) fn get_unpublished_from_ms(state: &ClusterState) -> u64 {
    state
        .processing
        .republished_from_ms
        .unwrap_or(state.archive.published_until_ms)
}

/// Returns the hours that the live track has summed and may publish now.
pub fn find_publishable_hours(state: &ClusterState) -> Option<std::ops::Range<u64>> {
    let processing = &state.processing;
    let published_until_ms = state.archive.published_until_ms;
    let closed_until_ms = get_closed_until_ms(processing.live.summed_until_ms, &state.settings.join);
    let hours_ms = match processing.republished_from_ms {
        Some(from_ms) => from_ms..published_until_ms,
        None => published_until_ms..closed_until_ms.min(processing.find_withheld_hour().unwrap_or(u64::MAX)),
    };
    (!hours_ms.is_empty() && hours_ms.end <= closed_until_ms).then_some(hours_ms)
}

/// Returns the first unpublished hour whose sums still count withdrawn records. It is published after their correction.
///
/// The state machine need not check this, because a withdrawal changes `sums_version`.
pub fn find_hour_awaiting_withdrawal(state: &ClusterState) -> Option<u64> {
    let published_until_ms = state.archive.published_until_ms;
    (state.processing.withdrawals.entries.iter())
        .map(|entry| entry.pending_ms.start.max(published_until_ms)..entry.pending_ms.end)
        .filter(|pending_ms| !pending_ms.is_empty())
        .map(|pending_ms| align_down(pending_ms.start, HOUR_MS))
        .min()
}
