//! Which errors are worth another attempt, and how long to wait before it.

use crate::RpcError;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// An error that every further attempt would repeat. All other errors are transient.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{cause}; {hint}")]
pub struct PermanentError {
    pub cause: String,
    /// What an operator can do about it.
    pub hint: &'static str,
}

/// Returns whether `error` is a [`PermanentError`], of this process or of the node that it called.
pub fn is_permanent(error: &anyhow::Error) -> bool {
    error.is::<PermanentError>() || error.downcast_ref().is_some_and(RpcError::is_permanent)
}

/// The bounds of the delay between two attempts.
///
/// Between them, the delay is a fixed fraction of the time for which the activity has failed. It therefore grows
/// exponentially, and extends an outage by at most that fraction.
#[derive(Clone, Copy, Debug)]
pub struct RetryPolicy {
    min_delay: Duration,
    max_delay: Duration,
}

const FAILURE_DURATION_DIVISOR: u32 = 8;

impl RetryPolicy {
    /// Each attempt asks another node, which may answer at once.
    pub const FAILOVER: Self = Self::from_millis(2, 250);
    /// Saving or a report waits for the activity.
    pub const URGENT: Self = Self::from_millis(100, 250);
    pub const NORMAL: Self = Self::from_millis(20, 1000);
    /// An attempt is expensive, or nothing waits for it.
    pub const BACKGROUND: Self = Self::from_millis(500, 2000);
    /// After a permanent error, a service only checks whether an operator has applied the remedy.
    pub const PERMANENT: Self = Self::from_millis(2000, 10_000);

    const fn from_millis(min_delay_ms: u64, max_delay_ms: u64) -> Self {
        Self {
            min_delay: Duration::from_millis(min_delay_ms),
            max_delay: Duration::from_millis(max_delay_ms),
        }
    }

    /// Returns the delay before the next attempt of an activity that has failed for `failure_duration`.
    pub fn get_delay(self, failure_duration: Duration) -> Duration {
        (failure_duration / FAILURE_DURATION_DIVISOR).clamp(self.min_delay, self.max_delay)
    }

    pub fn create_backoff(self) -> Backoff {
        Backoff {
            policy: self,
            first_failure_at: None,
        }
    }
}

/// The consecutive failures of one activity.
#[derive(Debug)]
pub struct Backoff {
    pub policy: RetryPolicy,
    first_failure_at: Option<Instant>,
}

impl Backoff {
    /// Returns the time since the first failure, or zero if there was none.
    pub fn get_failure_duration(&self) -> Duration {
        self.first_failure_at.map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Records a failure, and sleeps until the next attempt is due.
    pub async fn wait_after_failure(&mut self) {
        sleep(
            self.policy
                .get_delay(self.first_failure_at.get_or_insert_with(Instant::now).elapsed()),
        )
        .await;
    }

    /// Returns whether the activity had failed.
    pub fn record_success(&mut self) -> bool {
        self.first_failure_at.take().is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Access, Lane, Message, Peer, Request, Router, Rpc};
    use anyhow::Context;

    #[tokio::test(start_paused = true)]
    async fn backoff_extends_an_outage_by_a_fraction_with_few_attempts() {
        let mut backoff = RetryPolicy::NORMAL.create_backoff();
        let outage = Duration::from_secs(4);
        let mut attempt_count = 0;
        while backoff.get_failure_duration() < outage {
            backoff.wait_after_failure().await;
            attempt_count += 1;
        }
        assert!(backoff.get_failure_duration() <= outage * 9 / 8);
        assert!((30..40).contains(&attempt_count), "{attempt_count} attempts");
        backoff.record_success();
        backoff.wait_after_failure().await;
        assert_eq!(backoff.get_failure_duration(), Duration::from_millis(20));
    }

    #[derive(serde::Serialize, serde::Deserialize)]
    struct FailingRequest {
        is_permanent: bool,
    }

    impl Rpc for FailingRequest {
        const METHOD: u16 = 0;
        const LANE: Lane = Lane::Control;
        const ACCESS: Access = Access::Read;
        type Response = ();
    }

    #[tokio::test]
    async fn caller_learns_whether_an_error_is_permanent() {
        let router = Router::default();
        router.register_handler(async |request: Request<FailingRequest>| {
            anyhow::ensure!(request.header.is_permanent, "the disk is busy");
            Err(PermanentError {
                cause: "the block is invalid".into(),
                hint: "release it",
            })
            .context("cannot read")
        });
        for expected in [false, true] {
            let request = Message::encode_value(
                crate::NEWEST_CLUSTER_VERSION,
                &FailingRequest { is_permanent: expected },
                Vec::new(),
            )
            .unwrap();
            let error = router
                .dispatch_request(Peer::Node("a".into()), crate::NEWEST_CLUSTER_VERSION, 0, request)
                .await
                .unwrap_err();
            assert_eq!(
                error.to_string().ends_with("the block is invalid; release it"),
                expected
            );
            assert_eq!(
                is_permanent(&anyhow::Error::from(error).context("cannot fetch")),
                expected
            );
        }
    }
}
