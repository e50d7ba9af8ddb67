//! Dates the coordinator's decisions by the cluster's clock, so that one wrong host expires nothing.

use super::Coordinator;
use splitpath_control::ClusterClock;
use splitpath_runtime::RetryPolicy;
use std::time::Duration;

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

impl Coordinator {
    /// Returns the time that dates checkpoints and late records. One slow clock does not make them older.
    pub(super) fn get_cluster_time_ms(&self) -> u64 {
        self.read_clock(ClusterClock::get_latest_time_ms)
    }

    /// Returns the time by which checkpoints expire. One fast clock does not advance it.
    pub(super) fn get_expiry_time_ms(&self) -> u64 {
        self.read_clock(ClusterClock::get_time_ms)
    }

    /// Before the first reading, when nothing is planned or scheduled yet, this is the local time.
    fn read_clock(&self, get_time_ms: fn(&ClusterClock) -> u64) -> u64 {
        let read_local_time = || self.services.environment.host.get_wall_time_ms();
        self.clock.lock().as_ref().map_or_else(read_local_time, get_time_ms)
    }

    /// Returns once it has a new reading.
    pub(super) async fn refresh_clock(&self) {
        let mut backoff = RetryPolicy::URGENT.create_backoff();
        loop {
            let membership = self.services.control.get_state().membership.clone();
            if let Ok(clock) = ClusterClock::fetch(&self.services.environment, &membership).await {
                *self.clock.lock() = Some(clock);
                return;
            }
            backoff.wait_after_failure().await;
        }
    }

    pub(super) async fn follow_clock(&self) {
        loop {
            tokio::time::sleep(self.services.environment.host.align_delay(REFRESH_INTERVAL)).await;
            self.refresh_clock().await;
        }
    }
}
