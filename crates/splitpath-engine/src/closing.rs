//! The time from the last watermark of an hour to its report. Work that the report does not need waits meanwhile.

use crate::services::Services;
use splitpath_record::time::SLICE_MS;
use splitpath_state::ClusterState;
use splitpath_state::processing::get_closed_until_ms;
use std::time::Duration;

/// Other work waits at most this long for a report, which may itself wait for a correction or a failover.
pub(crate) const CLOSING_TIMEOUT: Duration = Duration::from_secs(8);

/// Whether an hour closes once the slice at `slice_ms` is ready.
pub(crate) fn is_closing_slice(state: &ClusterState, slice_ms: u64) -> bool {
    let settings = &state.settings.join;
    get_closed_until_ms(slice_ms + SLICE_MS, settings) > get_closed_until_ms(slice_ms, settings)
}

/// Whether the last step has closed an hour that is not published yet, and no backlog follows it.
pub(crate) fn is_report_due(state: &ClusterState) -> bool {
    let live = &state.processing.live;
    live.planned_until_ms == live.ready_until_ms
        && is_closing_slice(state, live.planned_until_ms.saturating_sub(SLICE_MS))
        && get_closed_until_ms(live.planned_until_ms, &state.settings.join) > state.archive.published_until_ms
}

impl Services {
    /// Waits while a report is due and `may_wait` holds, for at most [`CLOSING_TIMEOUT`].
    pub async fn wait_for_report(&self, may_wait: impl Fn(&ClusterState) -> bool) {
        let mut states = self.control.subscribe();
        _ = tokio::time::timeout(
            CLOSING_TIMEOUT,
            states.wait_for(|state| !is_report_due(state) || !may_wait(state)),
        )
        .await;
    }
}
