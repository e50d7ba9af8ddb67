//! Restarts the live track, to count late blocks of unpublished hours or to replace the results of release 0.1.0.

use super::correction::{Correction, CorrectionKind};
use super::track::get_closed_until_ms;
use crate::effect::Effect;
use crate::{ClusterState, Conflict};
use std::sync::Arc;

/// The conversion from cluster version 1 adds this to `sums_version`, which states that it has replayed the log.
/// The formats of cluster versions 2 and 3 have no field for that.
pub(crate) const REJOINED_SUMS_VERSION: u64 = 1 << 48;

/// Returns the first slice whose records cannot change a published hour.
fn get_replayable_from_ms(state: &ClusterState) -> u64 {
    state.archive.published_until_ms + state.settings.join.get_lookahead_ms()
}

/// Returns the checkpoint from which a replay can replace `correction`, if one can.
pub fn find_replay_start_ms(state: &ClusterState, correction: &Correction) -> Option<u64> {
    let processing = &state.processing;
    let (start_ms, _) = processing.live.find_checkpoint(correction.time_ms.start);
    let is_replayable = matches!(*correction.kind, CorrectionKind::LateRecords(_))
        && correction.time_ms.start >= start_ms.max(get_replayable_from_ms(state));
    // A restart discards the other corrections, and replacements of withdrawn records must follow the withdrawal.
    let is_only_change = processing.corrections.len() == 1 && processing.withdrawals.find_pending_from_ms().is_none();
    (is_replayable && is_only_change && Effect::LiveReplay.applies_at(state.cluster_version)).then_some(start_ms)
}

/// Ends the correction at `index`. Its blocks, and all other replayable late blocks, become ordinary input.
pub(super) fn start_replay(state: &mut ClusterState, index: usize) -> Result<(), Conflict> {
    let start_ms = find_replay_start_ms(state, &state.processing.corrections[index]).ok_or(Conflict::Correction)?;
    let from_ms = start_ms.max(get_replayable_from_ms(state));
    let processing = &mut state.processing;
    processing.corrections.remove(index);
    Arc::make_mut(&mut processing.late_blocks).retain(|late| late.is_expired || late.slices_ms.start < from_ms);
    processing.sums_version += 1;
    processing.restart_live_track(start_ms, &state.settings.join);
    Ok(())
}

/// Repeats the retained log if an earlier release has kept the results that 0.1.0 computed from it. That join divided
/// flows differently, so no correction can subtract from them.
pub(crate) fn replay_legacy_log(state: &mut ClusterState) {
    let processing = &mut state.processing;
    let joinable_from_ms = processing.get_joinable_from_ms();
    let mut totals = state.streams.streams.values().map(|stream| &stream.saved_prefix.totals);
    if processing.sums_version < REJOINED_SUMS_VERSION
        && totals.any(|totals| totals.is_converted() && totals.time_ms.end > joinable_from_ms)
    {
        processing.sums_version += 1;
        processing.restart_live_track(0, &state.settings.join);
        let floor_hour_ms = get_closed_until_ms(processing.live.planned_until_ms, &state.settings.join);
        let from_ms = floor_hour_ms.max(processing.released.frozen_until_ms);
        if from_ms < state.archive.published_until_ms {
            processing.republished_from_ms = Some(from_ms);
        }
    }
}
