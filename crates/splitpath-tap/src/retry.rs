//! Retries operations on the control state.

use anyhow::{Result, anyhow};
use splitpath_control::ControlError;
use splitpath_runtime::{RetryPolicy, is_permanent};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// A rejection that a concurrent change has caused goes away with a fresh state. One that repeats is final.
const MAX_REJECTION_COUNT: u32 = 3;

/// Runs `operation` until it succeeds, `timeout` has passed, or the cluster keeps rejecting it.
/// `activity` completes the phrase "cannot ...".
pub(crate) async fn retry_operation<T, E: Into<anyhow::Error>, F: Future<Output = Result<T, E>>>(
    activity: &str,
    timeout: Option<Duration>,
    mut operation: impl FnMut() -> F,
) -> Result<T> {
    let started_at = Instant::now();
    let mut warned_at = started_at;
    let mut rejection_count = 0;
    loop {
        let error = match operation().await {
            Ok(value) => return Ok(value),
            Err(error) => anyhow!(error).context(format!("cannot {activity}")),
        };
        rejection_count += u32::from(matches!(error.downcast_ref(), Some(ControlError::Rejected(_))));
        if is_permanent(&error)
            || rejection_count == MAX_REJECTION_COUNT
            || timeout.is_some_and(|timeout| started_at.elapsed() >= timeout)
        {
            return Err(error);
        }
        if warned_at.elapsed() >= WARNING_INTERVAL {
            warned_at = Instant::now();
            tracing::warn!("{error:#}; retrying");
        }
        sleep(RetryPolicy::URGENT.get_delay(started_at.elapsed())).await;
    }
}
