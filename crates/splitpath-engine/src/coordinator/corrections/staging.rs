//! Builds the versions of a long correction while further hours close. See journal/design/publication-parts.md.

use super::changed_input::ChangedInput;
use super::differences::HourDifferences;
use crate::coordinator::Coordinator;
use anyhow::{Context, Result};
use splitpath_archive::PublicationDraft;
use splitpath_record::time::HOUR_MS;
use splitpath_state::ClusterState;
use splitpath_state::processing::{Correction, Revision, StoredSums, SumsLocation, get_closed_until_ms};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::sync::MutexGuard;
use tokio::time::Instant;

/// The versions of less input than this are built under the publication lock.
const MIN_STAGED_MS: u64 = 3 * HOUR_MS;
/// Staged hours are discarded once their correction has planned no stage for this long, since they block other changes.
const IDLE_TIMEOUT: Duration = Duration::from_mins(2);

/// The versions and checkpoint sums that the input before `until_ms` changes. No other version of a published hour can be
/// committed while this exists, and any other change of that input raises `sums_version`.
pub(super) struct StagedHours<'a> {
    _guard: MutexGuard<'a, ()>,
    pub sums_version: u64,
    pub until_ms: u64,
    /// What that input changes in later hours.
    pub differences: HourDifferences,
    pub draft: PublicationDraft<'a>,
    pub replacements: Vec<(SumsLocation, StoredSums)>,
    pub deadline: Instant,
}

impl StagedHours<'_> {
    pub fn extend_deadline(&mut self) {
        self.deadline = Instant::now() + IDLE_TIMEOUT;
    }
}

/// Returns the times at which a stage ends or a checkpoint needs corrected sums, and `u64::MAX`.
pub(super) fn list_input_times(state: &ClusterState, correction: &Correction) -> BTreeSet<u64> {
    let checkpoints = state.processing.live.checkpoints.range(correction.time_ms.start + 1..);
    let ends_ms = correction.results.iter().map(|result| result.end_ms);
    (checkpoints
        .map(|(&time_ms, _)| time_ms)
        .chain(ends_ms)
        .chain([u64::MAX]))
    .collect()
}

/// Returns the last of `list_input_times` whose input is joined and summed, and closes only published hours, if there is
/// enough of it beyond `staged`. Records past retention change no other hour than their own.
pub(super) fn find_stageable_time(
    state: &ClusterState,
    correction: &Correction,
    staged: Option<&StagedHours>,
) -> Option<u64> {
    let processing = &state.processing;
    if correction.get_dry_run_id().is_some() || processing.republished_from_ms.is_some() {
        return None;
    }
    let from_ms = staged.map_or(0, |staged| staged.until_ms).max(correction.time_ms.start);
    if correction.is_expired() {
        let until_ms = state.archive.published_until_ms;
        return Some(until_ms).filter(|_| until_ms.min(correction.time_ms.end) >= from_ms + MIN_STAGED_MS);
    }
    let max_ms = correction.get_joined_until_ms().min(processing.live.summed_until_ms);
    let is_published =
        |&time_ms: &u64| get_closed_until_ms(time_ms, &state.settings.join) <= state.archive.published_until_ms;
    let until_ms = list_input_times(state, correction)
        .range(..=max_ms)
        .copied()
        .rfind(is_published);
    until_ms.filter(|&until_ms| until_ms >= from_ms + MIN_STAGED_MS)
}

impl Coordinator {
    /// Continues `staged`, or starts to stage the correction `revision`, up to the result of `find_stageable_time`.
    pub(super) async fn stage_hours<'a>(
        &'a self,
        revision: Revision,
        changes: &ChangedInput,
        staged: Option<StagedHours<'a>>,
    ) -> Result<StagedHours<'a>> {
        let find_correction = |state: &ClusterState| {
            let correction = state.processing.find_correction(revision).cloned();
            correction.context("the correction has ended")
        };
        let mut staged = match staged {
            Some(staged) => staged,
            None => {
                let guard = self.published_hours_lock.lock().await;
                let state = self.services.control.get_state();
                let correction = find_correction(&state)?;
                let mut draft = (self.services.archive.begin_publication(&state, &correction.reason, 0)).await?;
                draft.set_correction(correction.id);
                StagedHours {
                    _guard: guard,
                    sums_version: changes.sums_version,
                    until_ms: 0,
                    differences: HourDifferences::default(),
                    draft,
                    replacements: Vec::new(),
                    deadline: Instant::now(),
                }
            }
        };
        let state = self.services.control.get_state();
        if find_stageable_time(&state, &*find_correction(&state)?, Some(&staged)).is_some() {
            let marks = self.save_proofs(Default::default()).await;
            let state = self.services.control.get_state();
            let correction = find_correction(&state)?;
            if state.processing.sums_version == changes.sums_version
                && let Some(until_ms) = find_stageable_time(&state, &correction, Some(&staged))
            {
                self.edit_sums((&state, &correction), (changes, &marks), &mut staged, until_ms)
                    .await?;
                tracing::debug!(revision, until_ms, "staged the versions of a correction");
            }
        }
        staged.extend_deadline();
        Ok(staged)
    }
}
