//! Polls all routers just before and just after each interval boundary.

use crate::config::parse_routers;
use crate::plan::{LinkPlan, PolledInterface, plan_links};
use crate::reading::{BoundaryReadings, Reading, add_samples, compute_sample};
use crate::router::Router;
use anyhow::{Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use splitpath_netflow::LinkOptions;
use splitpath_record::CounterSample;
use splitpath_record::time::INTERVAL_MS;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// The distance of both polls from the boundary.
const POLL_OFFSET_MS: u64 = 3000;
/// A later response counts as a missed poll.
const MAX_POLL_DELAY_MS: u64 = 20_000;
/// The wall clock can step, so a long sleep could miss its time.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_REQUEST_COUNT: usize = 8;

/// What the polls at one boundary have found for one link.
pub struct LinkPoll {
    pub link: String,
    /// The start of the interval that has ended, and its sample. `None` after a reset or a missed poll.
    pub sample: Option<(u64, CounterSample)>,
    /// Why the link's counters cannot be read.
    pub failure: Option<String>,
    /// The time in which one of its indexes can have been another interface.
    pub renamed_ms: Option<Range<u64>>,
}

type PollResults<T> = BTreeMap<PolledInterface, Result<T, String>>;

pub struct Poller {
    routers: Vec<Router>,
    plans: BTreeMap<String, LinkPlan>,
    interfaces: BTreeSet<PolledInterface>,
    options: LinkOptions,
    /// For each interface that has had its expected name: the last boundary up to which it had it, or was reported.
    named_until_ms: BTreeMap<PolledInterface, u64>,
    /// Those of them that had another name at that boundary.
    renamed_interfaces: BTreeSet<PolledInterface>,
    previous: PollResults<BoundaryReadings>,
}

impl Poller {
    pub fn new(config_text: &str, tap_name: &str, options: &LinkOptions) -> Result<Self> {
        let configs = parse_routers(config_text)?;
        ensure!(!configs.is_empty(), "it has no [[router]]");
        let addresses = BTreeSet::from_iter(configs.iter().map(|config| &config.address));
        ensure!(addresses.len() == configs.len(), "two routers have the same address");
        let plans = plan_links(&configs, options.mappings(), tap_name);
        Ok(Self {
            routers: configs.iter().map(Router::new).collect::<Result<_>>()?,
            interfaces: plans.values().flatten().flatten().copied().collect(),
            options: options.clone(),
            named_until_ms: BTreeMap::new(),
            renamed_interfaces: BTreeSet::new(),
            plans,
            previous: BTreeMap::new(),
        })
    }

    /// Polls each router once, so that a wrong address or secret shows at the start. No result has a sample.
    pub async fn check_routers(&self, get_time_ms: &impl Fn() -> u64) -> Vec<LinkPoll> {
        let readings = self.poll_routers(get_time_ms, get_time_ms() + MAX_POLL_DELAY_MS).await;
        self.describe_links(&readings, |_| None)
    }

    /// Waits for the next boundary of the wall clock `get_time_ms`, and polls around it.
    pub async fn poll_next_boundary(&mut self, get_time_ms: &impl Fn() -> u64) -> Vec<LinkPoll> {
        let boundary_ms = loop {
            let now_ms = get_time_ms();
            let boundary_ms = (now_ms + 1).next_multiple_of(INTERVAL_MS);
            if boundary_ms - now_ms <= POLL_OFFSET_MS {
                break boundary_ms;
            }
            tokio::time::sleep(CLOCK_CHECK_INTERVAL).await;
        };
        let before = self.poll_routers(get_time_ms, boundary_ms).await;
        while (boundary_ms - POLL_OFFSET_MS..boundary_ms + POLL_OFFSET_MS).contains(&get_time_ms()) {
            tokio::time::sleep(CLOCK_CHECK_INTERVAL).await;
        }
        let after = self.poll_routers(get_time_ms, boundary_ms + MAX_POLL_DELAY_MS).await;
        let combine_readings = |before: Result<Reading, _>, after: Result<Reading, _>| {
            let readings = [before?, after?];
            let [before_ms, after_ms] = readings.map(|reading| reading.time_ms);
            ((boundary_ms - POLL_OFFSET_MS..=boundary_ms).contains(&before_ms)
                && (boundary_ms..=boundary_ms + MAX_POLL_DELAY_MS).contains(&after_ms))
            .then_some(BoundaryReadings { boundary_ms, readings })
            .ok_or_else(|| "the poll was late, or the tap's clock has stepped".to_owned())
        };
        let pairs = before.into_iter().zip(after.into_values());
        let current = BTreeMap::from_iter(pairs.map(|((key, before), after)| (key, combine_readings(before, after))));
        let start_ms = boundary_ms - INTERVAL_MS;
        let find_sample = |interface| {
            let start = self.previous.get(interface)?.as_ref().ok();
            compute_sample(
                start.filter(|start| start.boundary_ms == start_ms)?,
                current[interface].as_ref().ok()?,
            )
        };
        let polls = self.describe_links(&current, |interfaces| {
            let samples: Vec<_> = interfaces.iter().map(&find_sample).collect::<Option<_>>()?;
            Some((start_ms, samples.into_iter().reduce(add_samples)?))
        });
        self.previous = current;
        self.check_names(boundary_ms, polls)
    }

    /// Keeps watching the interfaces for which `previous` expects the same names.
    pub fn inherit_names(&mut self, previous: &Self) {
        let list_names = |poller: &Self, index: u32| {
            let stored = poller
                .options
                .stored_names
                .iter()
                .filter(|stored| stored.index == index);
            Vec::from_iter(stored.map(|stored| stored.name.clone()))
        };
        let mut named_until_ms = previous.named_until_ms.clone();
        named_until_ms.retain(|key, _| {
            self.interfaces.contains(key) && list_names(self, key.snmp_index) == list_names(previous, key.snmp_index)
        });
        self.renamed_interfaces = (previous
            .renamed_interfaces
            .iter()
            .filter(|key| named_until_ms.contains_key(key)))
        .copied()
        .collect();
        self.named_until_ms = named_until_ms;
    }

    /// Replaces the samples of the links with an interface that has lost its expected name by `boundary_ms`.
    ///
    /// A name that no poll has returned can be one of the export alone, so it is not expected.
    fn check_names(&mut self, boundary_ms: u64, mut polls: Vec<LinkPoll>) -> Vec<LinkPoll> {
        let mut renamed = BTreeMap::new();
        for (&interface, result) in &self.previous {
            let names = result
                .as_ref()
                .map(|boundary| boundary.readings.map(|reading| reading.has_expected_name));
            let is_watched = self.named_until_ms.contains_key(&interface);
            match names {
                // The name can have returned at any time since the last boundary.
                Ok([Some(true), _]) => {
                    let since_ms = self.named_until_ms.insert(interface, boundary_ms);
                    let was_renamed = self.renamed_interfaces.remove(&interface);
                    renamed.extend(since_ms.filter(|_| was_renamed).map(|since_ms| (interface, since_ms)));
                }
                Ok([Some(false), _]) if is_watched => {
                    self.renamed_interfaces.insert(interface);
                    renamed.extend(
                        self.named_until_ms
                            .insert(interface, boundary_ms)
                            .map(|since_ms| (interface, since_ms)),
                    );
                }
                _ => {}
            }
        }
        for poll in &mut polls {
            let interfaces = self.plans[&poll.link].iter().flatten();
            if let Some((since_ms, interface)) = interfaces.filter_map(|key| Some((*renamed.get(key)?, key))).min() {
                poll.sample = None;
                poll.renamed_ms = Some(since_ms.min(boundary_ms - INTERVAL_MS)..boundary_ms);
                poll.failure = Some(format!(
                    "interface {} of router {} no longer has its confirmed or stored name, so the link is partial; map its \
                     new index, or else give the new name",
                    interface.snmp_index,
                    interface.router_index + 1
                ));
            }
        }
        polls
    }

    fn describe_links<'a, T>(
        &'a self,
        results: &PollResults<T>,
        find_sample: impl Fn(&'a BTreeSet<PolledInterface>) -> Option<(u64, CounterSample)>,
    ) -> Vec<LinkPoll> {
        let describe_link = |(link, plan): (&String, &'a LinkPlan)| LinkPoll {
            link: link.clone(),
            renamed_ms: None,
            sample: plan.as_ref().ok().and_then(&find_sample),
            failure: match plan {
                Ok(interfaces) => interfaces.iter().find_map(|key| results[key].as_ref().err().cloned()),
                Err(cause) => Some(cause.clone()),
            },
        };
        self.plans.iter().map(describe_link).collect()
    }

    /// Sends no request after `deadline_ms`, so that a router that does not answer delays no later poll of another.
    async fn poll_routers(&self, get_time_ms: &impl Fn() -> u64, deadline_ms: u64) -> PollResults<Reading> {
        let polls =
            (0..self.routers.len()).map(|router_index| self.poll_router(router_index, get_time_ms, deadline_ms));
        join_all(polls).await.into_iter().flatten().collect()
    }

    async fn poll_router(
        &self,
        router_index: usize,
        get_time_ms: &impl Fn() -> u64,
        deadline_ms: u64,
    ) -> PollResults<Reading> {
        let router = &self.routers[router_index];
        let session = &router.open_session().await;
        let read_interface = |&interface: &PolledInterface| async move {
            let time_ms = get_time_ms();
            let result = match session {
                Ok(_) if time_ms > deadline_ms => Err(anyhow::anyhow!(
                    "the poll was late: the router answers slowly or not at all, or the tap's clock has stepped"
                )),
                Ok(session) => session.read_interface(interface.snmp_index, &self.options).await,
                Err(error) => Err(anyhow::anyhow!("{error:#}")),
            };
            let describe_error = |error| {
                let cause = remove_addresses(&format!("{error:#}"), &router.address);
                format!(
                    "interface {} of router {}: {cause}",
                    interface.snmp_index,
                    router_index + 1
                )
            };
            (
                interface,
                result
                    .map(|reading| Reading { time_ms, ..reading })
                    .map_err(describe_error),
            )
        };
        let interfaces = (self.interfaces.iter()).filter(|interface| interface.router_index == router_index);
        stream::iter(interfaces.map(read_interface))
            .buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT)
            .collect()
            .await
    }
}

/// A failure is sent to the cluster, but the routers' addresses stay on the tap's host.
fn remove_addresses(message: &str, configured_address: &str) -> String {
    let is_address = |word: &str| word.contains(configured_address) || word.parse::<std::net::SocketAddr>().is_ok();
    let words = message
        .split(' ')
        .map(|word| match is_address(word.trim_end_matches(':')) {
            true => "the router",
            false => word,
        });
    Vec::from_iter(words).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::Instant;

    #[tokio::test(start_paused = true)]
    async fn router_that_does_not_answer_delays_no_request_past_its_deadline() {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let config = format!(
            "[[router]]\naddress = '{}'\ncommunity = 'x'",
            socket.local_addr().unwrap()
        );
        let mappings = Vec::from_iter((1..=100).map(|index: u32| index.to_string().parse().unwrap()));
        let mut poller = Poller::new(&config, "a", &LinkOptions::new("a", &mappings).unwrap()).unwrap();
        let started_at = Instant::now();
        let get_time_ms = || INTERVAL_MS - POLL_OFFSET_MS + started_at.elapsed().as_millis() as u64;
        let polls = poller.poll_next_boundary(&get_time_ms).await;
        assert!(polls[0].sample.is_none() && polls[0].failure.is_some());
        // The last request can take 3 s, with its retries.
        assert!(
            get_time_ms() <= INTERVAL_MS + MAX_POLL_DELAY_MS + 3100,
            "{}",
            get_time_ms()
        );
    }
}
