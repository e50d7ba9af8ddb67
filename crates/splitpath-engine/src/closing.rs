//! Lets work that a report does not need wait for it.

use crate::services::Services;
use splitpath_record::time::SLICE_MS;
use splitpath_state::ClusterState;
use splitpath_state::processing::Span;
pub(crate) use splitpath_state::processing::{CLOSING_TIMEOUT, is_closing_slice, is_report_due};

/// A failover can take longer than a slice, so a report still counts as due if this much further input is ready.
const MAX_FAILOVER_MS: u64 = 2 * SLICE_MS;

/// Returns the span that closes an hour and is not summed yet, unless a backlog follows it.
pub(crate) fn find_closing_span(state: &ClusterState) -> Option<&Span> {
    let live = &state.processing.live;
    live.spans.iter().map(|span| &**span).find(|span| {
        span.is_ended
            && is_closing_slice(state, span.time_ms.end.saturating_sub(SLICE_MS))
            && live.ready_until_ms <= span.time_ms.end + MAX_FAILOVER_MS
    })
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
