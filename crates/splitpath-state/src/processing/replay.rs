//! Restarts the live track, to count late blocks of unpublished hours or to replace the results of release 0.1.0.

use super::correction::{Correction, CorrectionKind};
use super::late_blocks::LateBlocks;
use super::state::ProcessingState;
use super::track::get_closed_until_ms;
use crate::effect::Effect;
use crate::{ClusterState, Conflict};
use splitpath_record::time::INTERVAL_MS;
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
    let (start_ms, _) = processing.live.find_restart_checkpoint(correction.time_ms.start);
    let replayable_from_ms = get_replayable_from_ms(state);
    // The first slices of the unpublished time are left to a smaller correction.
    let first_ms = match state.cluster_version {
        5.. if correction.time_ms.end > replayable_from_ms => state.archive.published_until_ms,
        _ => replayable_from_ms,
    };
    let is_replayable = matches!(*correction.kind, CorrectionKind::LateRecords(_))
        && correction.time_ms.start >= start_ms.max(first_ms)
        && start_ms >= processing.live.get_last_gap_end_ms();
    // A restart discards the other corrections, and replacements of withdrawn records must follow the withdrawal.
    let is_only_change = processing.corrections.len() == 1 && processing.withdrawals.find_pending_from_ms().is_none();
    (is_replayable && is_only_change && Effect::LiveReplay.applies_at(state.cluster_version)).then_some(start_ms)
}

/// Ends the correction at `index`. Its blocks, and all other replayable late blocks, become ordinary input.
pub(super) fn start_replay(state: &mut ClusterState, index: usize) -> Result<(), Conflict> {
    let start_ms = find_replay_start_ms(state, &state.processing.corrections[index]).ok_or(Conflict::Correction)?;
    let from_ms = start_ms.max(get_replayable_from_ms(state));
    let processing = &mut state.processing;
    if state.cluster_version >= 5 {
        processing.uncount_time(from_ms);
    } else {
        processing.corrections.remove(index);
        Arc::make_mut(&mut processing.late_blocks).retain(|late| late.is_expired || late.slices_ms.start < from_ms);
    }
    processing.sums_version += 1;
    processing.restart_live_track(start_ms, &state.settings.join);
    Ok(())
}

impl ProcessingState {
    /// Makes all input from `from_ms` on count as new, so that an overloaded replay sheds it. A correction cannot shed,
    /// because it must reproduce the labels that it subtracts. No published hour may depend on that input.
    fn uncount_time(&mut self, from_ms: u64) {
        self.drop_corrections(|_| true);
        let keep_earlier = |late: &LateBlocks| match late.is_expired {
            true => Some(late.clone()),
            false => late.select_time(0..from_ms),
        };
        self.late_blocks = Arc::new(self.late_blocks.iter().filter_map(keep_earlier).collect());
        // A withdrawal's mask can reach the end of the floor's interval, and a reclassification can still be cancelled.
        let new_from_ms = from_ms.max(self.get_joinable_from_ms().next_multiple_of(INTERVAL_MS));
        if new_from_ms < self.counted_until_ms && self.rules.replaced_schedule.is_none() {
            self.counted_until_ms = new_from_ms;
            self.rules.applied = std::mem::take(&mut self.rules.applied).drop_from(new_from_ms);
        }
    }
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
