//! Decides when the live track's missing input is worth a correction.

use super::Coordinator;
use super::throttle::Throttle;
use crate::services::Retry;
use splitpath_control::state::processing::{TrackChange, get_closed_until_ms};
use std::time::Duration;

impl Coordinator {
    pub(super) async fn start_corrections(&self) {
        let min_interval = Duration::from_millis(self.services.config.correction_interval_ms);
        let mut throttle = Throttle::new(min_interval);
        let mut states = self.services.control.subscribe();
        let mut retry = Retry::new(&self.services, "starting a correction".to_owned());
        loop {
            let is_needed = |state: &std::sync::Arc<splitpath_control::ClusterState>| {
                state.processing.correction.is_none() && state.processing.live.stale_from_ms.is_some()
            };
            if states.wait_for(is_needed).await.is_err() {
                return;
            }
            // A closed hour whose version 1 lacks records does not wait for the deadline.
            let urgency = states.wait_for(|state| {
                let live = &state.processing.live;
                let closed_until_ms = get_closed_until_ms(live.planned_until_ms, &state.settings.join);
                live.withheld_from_ms.is_some_and(|hour_ms| hour_ms < closed_until_ms)
            });
            drop(tokio::time::timeout_at(throttle.get_deadline(), urgency).await);
            let revision = self.services.control.get_state().processing.live.revision;
            let result = self.services.change_track(revision, TrackChange::StartCorrection).await;
            if retry.check_result(result).await.is_some() {
                throttle.record_event();
            }
        }
    }
}
