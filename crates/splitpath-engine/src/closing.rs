//! Lets work that a report does not need wait for it.

use crate::services::Services;
use splitpath_state::ClusterState;
pub(crate) use splitpath_state::processing::{get_closing_timeout, is_closing_slice, is_report_due};

impl Services {
    /// Waits while a report is due and `may_wait` holds, for at most [`get_closing_timeout`].
    pub async fn wait_for_report(&self, may_wait: impl Fn(&ClusterState) -> bool) {
        let mut states = self.control.subscribe();
        _ = tokio::time::timeout(
            get_closing_timeout(&self.control.get_state()),
            states.wait_for(|state| !is_report_due(state) || !may_wait(state)),
        )
        .await;
    }
}
