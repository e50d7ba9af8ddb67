//! Corrects the time of a restore or forced quorum, which one node has recorded before it could ask any other.

use crate::ClusterClock;
use crate::locator::REQUEST_TIMEOUT;
use crate::protocol::Propose;
use crate::service::ControlService;
use anyhow::Result;
use splitpath_record::time::{INTERVAL_MS, format_time};
use splitpath_state::Command;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The time of a [`Command::RecordRecovery`], by the wall clock and the monotonic clock of this node.
#[derive(Clone, Copy)]
pub struct RecoveryTime {
    pub wall_time_ms: u64,
    pub recorded_at: Instant,
}

pub(crate) async fn correct_recovery_times(service: &ControlService) -> Result<()> {
    let mut times = service.recovery_time.subscribe();
    loop {
        times.changed().await?;
        let Some(time) = *times.borrow_and_update() else {
            continue;
        };
        while !times.has_changed()? && !correct_recovery_time(service, time).await.unwrap_or(false) {
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns `false` while the clocks of an even number of nodes leave open whether the recovery was later than `time`.
///
/// It is never moved back, because slow clocks of the other nodes would then leave a loss unmarked.
async fn correct_recovery_time(service: &ControlService, time: RecoveryTime) -> Result<bool> {
    if service.leader.borrow().is_none() {
        return Ok(false);
    }
    let state = service.state.borrow().clone();
    let clock = ClusterClock::fetch(&service.environment, &state.membership).await?;
    if state.cluster_version < 4 {
        return Ok(true);
    }
    let elapsed_ms = time.recorded_at.elapsed().as_millis() as u64;
    let [earliest_ms, latest_ms] =
        [clock.get_time_ms(), clock.get_latest_time_ms()].map(|now_ms| now_ms.saturating_sub(elapsed_ms));
    // A mark covers whole intervals.
    let is_after_marks = |time_ms: u64| time_ms > time.wall_time_ms.next_multiple_of(INTERVAL_MS);
    if !is_after_marks(earliest_ms) {
        return Ok(!is_after_marks(latest_ms));
    }
    let command = Command::CorrectRecoveryTime {
        recorded_ms: time.wall_time_ms,
        wall_time_ms: latest_ms,
    };
    service
        .locator
        .call_leader(&Propose(command), REQUEST_TIMEOUT)
        .await?
        .result?;
    tracing::warn!(
        "by the cluster's clock, the recovery took place at {}",
        format_time(latest_ms)
    );
    Ok(true)
}
