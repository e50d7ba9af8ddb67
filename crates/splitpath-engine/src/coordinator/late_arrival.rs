//! Tells whether more late blocks of the same kind are likely to follow.

use crate::EngineConfig;
use splitpath_state::ClusterState;
use splitpath_state::processing::LateBlocks;
use splitpath_state::streams::Stream;

pub(super) fn has_sender_finished(state: &ClusterState, late: &LateBlocks) -> bool {
    state
        .streams
        .streams
        .get(&late.blocks.stream)
        .is_none_or(Stream::has_known_end)
}

pub(super) fn has_stopped_arriving(
    state: &ClusterState,
    late: &LateBlocks,
    config: &EngineConfig,
    wall_time_ms: u64,
) -> bool {
    has_sender_finished(state, late)
        || wall_time_ms.abs_diff(*late.queued_at_ms.end()) >= config.correction_interval_ms / 2
}
