//! The cluster's clock: the median of the nodes' wall clocks, which one wrong host cannot advance.

use crate::protocol::ReadWallClock;
use crate::{ControlClient, ControlError};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use splitpath_record::time::{INTERVAL_MS, format_time};
use splitpath_runtime::Environment;
use splitpath_state::{MembershipState, Rejection};
use std::time::Duration;
use tokio::time::Instant;

const MAX_SAMPLE_COUNT: usize = 5;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Once a majority of the sampled clocks differ by at most this, they enclose the median, and the rest is not waited for.
const AGREEMENT_MS: u64 = 500;

/// A reading of the cluster's clock, advanced by the local monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct ClusterClock {
    time_ms: u64,
    read_at: Instant,
    /// How far the later median of an even number of clocks is ahead of the earlier one.
    uncertainty_ms: u64,
    /// The offsets of the earliest and the latest clock from `time_ms`, unless a majority is within `INTERVAL_MS`.
    disagreement_ms: Option<(u64, u64)>,
}

impl ClusterClock {
    /// Returns the earlier median, which one wrong host cannot advance.
    pub fn get_time_ms(&self) -> u64 {
        self.time_ms + self.read_at.elapsed().as_millis() as u64
    }

    /// Returns the later median, which one wrong host cannot delay.
    pub fn get_latest_time_ms(&self) -> u64 {
        self.get_time_ms() + self.uncertainty_ms
    }

    /// Like `get_time_ms`. With `requires_agreement`, fails unless a majority of the clocks that answered is within
    /// `INTERVAL_MS`, since the median can otherwise be a wrong one.
    pub fn get_checked_time_ms(&self, requires_agreement: bool) -> Result<u64, Rejection> {
        if requires_agreement && let Some((behind_ms, ahead_ms)) = self.disagreement_ms {
            return Err(Rejection::Invalid(format!(
                "the nodes' clocks disagree between {} and {}, and nothing was stored: correct them, or start the nodes \
                 that are down",
                format_time(self.get_time_ms().saturating_sub(behind_ms)),
                format_time(self.get_time_ms() + ahead_ms)
            )));
        }
        Ok(self.get_time_ms())
    }

    /// Like [`ControlClient::fetch_clock`], for a process that knows the `membership`.
    pub async fn fetch(environment: &Environment, membership: &MembershipState) -> Result<Self, ControlError> {
        let mut responses = FuturesUnordered::new();
        for (_, member) in membership.list_up_members().take(MAX_SAMPLE_COUNT) {
            responses.push(environment.call(&member.address, &ReadWallClock, REQUEST_TIMEOUT));
        }
        let majority_count = (responses.len() / 2 + 1).max(2);
        let mut clocks = Vec::new();
        while let Some(response) = responses.next().await {
            clocks.extend(response.map(|time_ms| Self {
                time_ms,
                read_at: Instant::now(),
                uncertainty_ms: 0,
                disagreement_ms: None,
            }));
            clocks.sort_by_cached_key(ClusterClock::get_time_ms);
            let agrees = |window: &[ClusterClock]| {
                window[0].get_time_ms() + AGREEMENT_MS >= window[majority_count - 1].get_time_ms()
            };
            if clocks.windows(majority_count).any(agrees) {
                break;
            }
        }
        if clocks.len() < 2 {
            return Err(ControlError::Unavailable(
                "fewer than two nodes report their clock".into(),
            ));
        }
        let (earlier, later) = (clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2]);
        let get_offset_ms = |first: &Self, last: &Self| last.get_time_ms().saturating_sub(first.get_time_ms());
        let has_majority = clocks
            .windows(clocks.len() / 2 + 1)
            .any(|window| get_offset_ms(&window[0], &window[window.len() - 1]) <= INTERVAL_MS);
        let offsets_ms = (
            get_offset_ms(&clocks[0], &earlier),
            get_offset_ms(&earlier, &clocks[clocks.len() - 1]),
        );
        Ok(Self {
            uncertainty_ms: get_offset_ms(&earlier, &later),
            disagreement_ms: (!has_majority).then_some(offsets_ms),
            ..earlier
        })
    }
}

impl ControlClient {
    /// Needs responses from two nodes.
    pub async fn fetch_clock(&self) -> Result<ClusterClock, ControlError> {
        ClusterClock::fetch(self.environment(), &self.fetch_state().await?.membership).await
    }
}
