//! Counts late blocks of unpublished hours by restarting the live track before them.

use super::correction::{Correction, CorrectionKind};
use crate::state::{ClusterState, Conflict};
use std::sync::Arc;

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
    (is_replayable && is_only_change && state.cluster_version >= 3).then_some(start_ms)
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
