//! The time from the last watermark of an hour to its report.

use super::track::get_closed_until_ms;
use crate::ClusterState;
use splitpath_record::time::SLICE_MS;
use std::time::Duration;

/// Other work waits at most this long for a report, which may itself wait for a correction or a failover.
pub const CLOSING_TIMEOUT: Duration = Duration::from_secs(8);

/// Whether an hour closes once the slice at `slice_ms` is ready.
pub fn is_closing_slice(state: &ClusterState, slice_ms: u64) -> bool {
    let settings = &state.settings.join;
    get_closed_until_ms(slice_ms + SLICE_MS, settings) > get_closed_until_ms(slice_ms, settings)
}

/// Whether the last step has closed an hour that is not published yet, and no backlog follows it.
pub fn is_report_due(state: &ClusterState) -> bool {
    let live = &state.processing.live;
    live.planned_until_ms == live.ready_until_ms
        && is_closing_slice(state, live.planned_until_ms.saturating_sub(SLICE_MS))
        && get_closed_until_ms(live.planned_until_ms, &state.settings.join) > state.archive.published_until_ms
}
