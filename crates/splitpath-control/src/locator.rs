//! Finds the leader, and sends requests to it.

use crate::ControlError;
use crate::forwarding::Forwarded;
use crate::protocol::{Announcement, LeaderResult, NotLeader, ReadWallClock};
use crate::standby_client::StandbyLeaderClient;
use crate::tap_proxy::ProxyAddress;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use splitpath_runtime::{Environment, RetryPolicy, Rpc};
use splitpath_state::{MembershipState, Rejection};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// How long a proposal or a read is retried.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// The next candidate is probed as well if the previous one has not answered for this long.
const PROBE_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// During an election every process tries its candidates in turn. With all members, that would connect all to all.
const MAX_LARGE_CLUSTER_CANDIDATE_COUNT: usize = 8;
/// After this time, a client whose requests are forwarded tries the leader itself again.
const FORWARDING_DURATION: Duration = Duration::from_secs(30);

struct Candidates {
    /// The most likely leader comes first.
    addresses: VecDeque<String>,
    /// The node that last failed to answer, and when. Others may still name it as the leader for a while.
    last_failure: Option<(String, Instant)>,
    /// The node that last named an unreachable one as the leader, and when.
    forwarder: Option<(String, Instant)>,
    /// The leader that was last named and has not been tried since, and the node that named it.
    referral: Option<(String, String)>,
}

impl Candidates {
    fn move_to_front(&mut self, address: String) {
        self.addresses.retain(|other| *other != address);
        self.addresses.push_front(address);
    }

    /// Makes another node the first candidate, unless a concurrent request already has.
    fn skip_address(&mut self, address: &str) {
        if self.addresses.front().is_some_and(|first| first == address) {
            self.addresses.rotate_left(1);
        }
    }
}

pub struct Locator {
    pub environment: Environment,
    pub standby_client: StandbyLeaderClient,
    pub proxy_address: ProxyAddress,
    seeds: Vec<String>,
    candidates: Mutex<Candidates>,
    /// The highest announced term. A rise interrupts the attempts that wait for an earlier leader.
    term: watch::Sender<u64>,
}

impl Locator {
    pub fn new(environment: Environment, seeds: Vec<String>) -> Self {
        let candidates = Mutex::new(Candidates {
            addresses: seeds.clone().into(),
            last_failure: None,
            forwarder: None,
            referral: None,
        });
        Self {
            environment,
            standby_client: StandbyLeaderClient::default(),
            proxy_address: ProxyAddress::default(),
            seeds,
            candidates,
            term: watch::Sender::default(),
        }
    }

    pub fn list_addresses(&self) -> Vec<String> {
        self.candidates.lock().addresses.clone().into()
    }

    /// Replaces the candidates after the first by the members that are up, the other members, and the seeds.
    /// In a large cluster, they are the dedicated voters and a few others.
    pub fn update_addresses(&self, membership: &MembershipState) {
        self.standby_client.update_addresses(membership);
        let mut members: Vec<_> = membership.members.iter().collect();
        members.sort_by_key(|(node, member)| (!member.is_up(), !membership.dedicated_voters.contains(node)));
        let max_count = if membership.dedicated_voters.is_empty() {
            usize::MAX
        } else {
            MAX_LARGE_CLUSTER_CANDIDATE_COUNT
        };
        let mut candidates = self.candidates.lock();
        let first = candidates.addresses.pop_front();
        let mut seen = BTreeSet::new();
        let addresses = first
            .iter()
            .chain(members.iter().map(|(_, member)| &member.address))
            .chain(&self.seeds);
        candidates.addresses = addresses
            .filter(|address| seen.insert(*address))
            .take(max_count)
            .cloned()
            .collect();
    }

    /// Appends the `addresses` that are no candidates yet. They stay until the next `update_addresses`.
    pub fn add_addresses(&self, addresses: impl IntoIterator<Item = String>) {
        let candidates = &mut self.candidates.lock().addresses;
        for address in addresses {
            if !candidates.contains(&address) {
                candidates.push_back(address);
            }
        }
    }

    pub fn skip_first_address(&self) {
        let addresses = &mut self.candidates.lock().addresses;
        addresses.rotate_left(addresses.len().min(1));
    }

    pub fn accept_announcement(&self, Announcement { term, address }: Announcement) {
        self.term.send_if_modified(|highest_term| {
            if term < *highest_term {
                return false;
            }
            self.candidates.lock().move_to_front(address);
            // Within a term, the leader announces itself again only to a node whose heartbeats do not arrive.
            if term == *highest_term {
                self.standby_client.bypass_standbys();
            }
            term > std::mem::replace(highest_term, term)
        });
    }

    /// Makes the first candidate that answers a hedged probe the first one. Those before it become the last.
    ///
    /// Requests themselves are not hedged, because some are slow or must not run twice.
    pub async fn skip_silent_addresses(&self) {
        let addresses = self.list_addresses();
        let deadline = Instant::now() + ATTEMPT_TIMEOUT;
        let probe_address = |address: String| async move {
            let response = self.environment.call(&address, &ReadWallClock, ATTEMPT_TIMEOUT).await;
            (!response.is_err_and(|error| error.is_unreachable())).then_some(address)
        };
        let mut unprobed = addresses.clone().into_iter();
        let mut probes = FuturesUnordered::new();
        while addresses.len() > 1 && Instant::now() < deadline {
            probes.extend(unprobed.next().map(probe_address));
            match timeout(PROBE_HEDGE_DELAY, probes.next()).await {
                Ok(Some(Some(address))) => {
                    let addresses = &mut self.candidates.lock().addresses;
                    let index = addresses.iter().position(|other| *other == address);
                    return addresses.rotate_left(index.unwrap_or(0));
                }
                Ok(None) => return,
                Ok(Some(None)) | Err(_) => {}
            }
        }
    }

    /// Returns the response of the standby leader that `caller_name` selects, or `None` if the leader must be asked.
    pub async fn call_standby<T, R: Rpc<Response = LeaderResult<T>>>(
        &self,
        caller_name: &str,
        request: &R,
    ) -> Option<T> {
        let leader_address = self.candidates.lock().addresses.front().cloned()?;
        self.standby_client
            .call_standby(&self.environment, &leader_address, caller_name, request)
            .await
    }

    /// Sends `request` to one candidate after another. No further attempt starts after `timeout`.
    pub async fn call_leader<T, R: Rpc<Response = LeaderResult<T>>>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Result<T, ControlError> {
        self.retry_attempts(|| self.call_candidate(request), timeout).await
    }

    /// Like `call_leader`, but goes through another node while the leader is unreachable from this process.
    pub async fn call_or_forward<T, R: Rpc<Response = LeaderResult<T>> + Clone>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Result<T, ControlError> {
        let attempt = || async {
            let forwarder = self.candidates.lock().forwarder.clone();
            if let Some((address, _)) = forwarder.filter(|(_, time)| time.elapsed() < FORWARDING_DURATION) {
                let request = Forwarded(request.clone());
                if let Ok(Ok(response)) = self.environment.call(&address, &request, ATTEMPT_TIMEOUT).await {
                    *self.proxy_address.lock() = Some(address);
                    return Ok(response);
                }
                self.candidates.lock().forwarder = None;
            }
            let response = self.call_candidate(request).await?;
            *self.proxy_address.lock() = None;
            Ok(response)
        };
        self.retry_attempts(attempt, timeout).await
    }

    async fn retry_attempts<T, F: Future<Output = Result<T, ControlError>>>(
        &self,
        create_attempt: impl Fn() -> F,
        timeout: Duration,
    ) -> Result<T, ControlError> {
        let mut started_at = Instant::now();
        let deadline = Instant::now() + timeout;
        let mut term = self.term.subscribe();
        let mut delay = Duration::ZERO;
        loop {
            let attempt = async {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                create_attempt().await
            };
            let result = tokio::select! {
                biased;
                result = attempt => {
                    delay = RetryPolicy::FAILOVER.get_delay(started_at.elapsed());
                    result
                }
                _ = term.changed() => {
                    (delay, started_at) = (Duration::ZERO, Instant::now());
                    continue;
                }
            };
            if !matches!(result, Err(ControlError::Unavailable(_))) || Instant::now() >= deadline {
                return result;
            }
        }
    }

    async fn call_candidate<T, R: Rpc<Response = LeaderResult<T>>>(&self, request: &R) -> Result<T, ControlError> {
        let address = self.candidates.lock().addresses.front().cloned();
        let address = address.ok_or_else(|| Rejection::Invalid("no node address is configured".into()))?;
        let response = self.environment.call(&address, request, ATTEMPT_TIMEOUT).await;
        let mut candidates = self.candidates.lock();
        let referral = candidates
            .referral
            .take_if(|(leader_address, _)| *leader_address == address);
        let cause = match response {
            Ok(Ok(response)) => return Ok(response),
            Err(error) if error.is_permanent() => {
                candidates.skip_address(&address);
                return Err(Rejection::Invalid(error.to_string()).into());
            }
            Ok(Err(NotLeader { leader_address })) => {
                candidates.skip_address(&address);
                candidates
                    .last_failure
                    .take_if(|(_, time)| time.elapsed() > ATTEMPT_TIMEOUT);
                let failed_address = candidates.last_failure.as_ref().map(|(address, _)| address);
                match leader_address {
                    Some(leader_address) if Some(&leader_address) == failed_address => {
                        candidates.forwarder = Some((address.clone(), Instant::now()));
                    }
                    Some(leader_address) => {
                        candidates.referral = Some((leader_address.clone(), address.clone()));
                        candidates.move_to_front(leader_address);
                    }
                    None => {}
                }
                format!("{address} is not the leader, or has no quorum")
            }
            Err(error) => {
                candidates.skip_address(&address);
                // A node that cannot reach the leader cannot propose, so a standby must not keep it up.
                self.standby_client.bypass_standbys();
                candidates.last_failure = Some((address, Instant::now()));
                if let Some((_, referrer)) = referral {
                    candidates.forwarder = Some((referrer, Instant::now()));
                }
                error.to_string()
            }
        };
        Err(ControlError::Unavailable(format!(
            "cannot reach the cluster's leader: {cause}"
        )))
    }
}
