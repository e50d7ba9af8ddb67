//! Saves interface counters, and checks hours against them. See journal/design/interface-counters.md.

use super::Coordinator;
use super::publication_lock::PublicationGuard;
use super::sums::HourSums;
use crate::interface_counters::{COUNTERS_TIMEOUT, ImportCounters, MAX_COUNTER_HOUR_COUNT, ReportPolls};
use anyhow::{Context, Result, ensure};
use splitpath_archive::{CounterDocument, merge_counters, select_counters};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, MAX_TIME_MS, MIN_TIME_MS, align_down};
use splitpath_record::{AlarmKind, CounterSamples, TapId};
use splitpath_report::{CounterCheck, ImplausibleTraffic, LinkCounters};
use splitpath_runtime::{Authorize, Peer, Request, Router, Rpc, WorkClass};
use splitpath_state::encoding::encode_with_version;
use splitpath_state::{ClusterState, Command, Rejection, RequestId, RequestTopic};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// A year of one link, or a month of 12.
const MAX_IMPORTED_SAMPLE_COUNT: usize = 110_000;
const MAX_FAILURE_CHARACTERS: usize = 500;
/// A tap that has not repeated its failure for this long has stopped.
const FAILURE_RETENTION: Duration = Duration::from_secs(60);
const OPEN_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// What the coordinator knows beyond the published versions.
#[derive(Default)]
pub(super) struct CounterStatus {
    /// The published checks agree with this version of the link settings.
    checked_links_version: u32,
    open_mismatches: Vec<ImplausibleTraffic>,
    poll_failures: BTreeMap<String, (Instant, String)>,
}

impl CounterStatus {
    pub fn is_caught_up(&self, state: &ClusterState) -> bool {
        self.checked_links_version >= state.links.get_version()
    }

    pub fn list_findings(&self) -> Vec<ImplausibleTraffic> {
        let recent = (self.poll_failures.iter()).filter(|(_, (time, _))| time.elapsed() < FAILURE_RETENTION);
        let failures = recent.map(|(link, (_, cause))| ImplausibleTraffic {
            kind: AlarmKind::UnreadCounters,
            link: link.clone(),
            message: format!("link {link:?} is not checked against its interface counters: {cause}"),
        });
        failures.chain(self.open_mismatches.iter().cloned()).collect()
    }
}

pub(super) fn register_handlers(coordinator: &Arc<Coordinator>, router: &Router) {
    let handle = coordinator.clone();
    router.register_handler(move |request: Request<ImportCounters>| {
        let coordinator = handle.clone();
        async move {
            match coordinator.forward_to_leader(&request).await? {
                Some(response) => Ok(response),
                None => coordinator.import_counters(request.header).await,
            }
        }
    });
    let handle = coordinator.clone();
    router.register_handler(move |request: Request<ReportPolls>| {
        let coordinator = handle.clone();
        async move {
            request.peer.authorize_tap(&request.header.link)?;
            match coordinator.forward_to_leader(&request).await? {
                Some(response) => Ok(response),
                None => coordinator.add_polls(request.header).await,
            }
        }
    });
}

fn list_hours(samples: &CounterSamples) -> BTreeSet<u64> {
    samples.keys().map(|&start_ms| align_down(start_ms, HOUR_MS)).collect()
}

/// Returns the tap of `link`, if the cluster can store `samples` for it.
fn check_samples(state: &ClusterState, link: &str, samples: &CounterSamples) -> Result<TapId, Rejection> {
    let is_valid =
        |start_ms: &u64| start_ms.is_multiple_of(INTERVAL_MS) && (MIN_TIME_MS..MAX_TIME_MS).contains(start_ms);
    let cause = if state.cluster_version < 5 {
        "interface counters need cluster version 5; run `splitpath nodes finish-upgrade` first".to_owned()
    } else if !samples.keys().all(is_valid) || list_hours(samples).len() > MAX_COUNTER_HOUR_COUNT {
        format!("expected the samples of at most {MAX_COUNTER_HOUR_COUNT} hours in the years 2000 to 2099")
    } else {
        return state.streams.require_tap(link);
    };
    Err(Rejection::Invalid(cause))
}

fn create_write_command(state: &ClusterState, mut document: CounterDocument) -> Result<Command, Rejection> {
    document.imported = select_counters(&document.imported, state.archive.published_until_ms..u64::MAX);
    let sample_count: usize = document.imported.values().map(CounterSamples::len).sum();
    if sample_count > MAX_IMPORTED_SAMPLE_COUNT {
        return Err(Rejection::Invalid(format!(
            "{sample_count} samples of unpublished hours exceed the limit of {MAX_IMPORTED_SAMPLE_COUNT}; send their \
             records first"
        )));
    }
    Ok(Command::WriteCounters(encode_with_version(
        state.cluster_version,
        &document,
    )))
}

impl Coordinator {
    /// Returns `None` on the leader.
    pub(super) async fn forward_to_leader<R: Rpc>(&self, request: &Request<R>) -> Result<Option<R::Response>> {
        let control = &self.services.control;
        if control.is_leader() {
            return Ok(None);
        }
        ensure!(
            !matches!(request.peer, Peer::Node(_)),
            "this node is no longer the leader"
        );
        let leader = (*control.subscribe_leader().borrow()).context("the cluster has no leader")?;
        Ok(Some(
            self.services
                .call_node(leader, &request.header, COUNTERS_TIMEOUT)
                .await?
                .0,
        ))
    }

    async fn import_counters(
        &self,
        ImportCounters {
            link,
            mut samples,
            request_id,
        }: ImportCounters,
    ) -> Result<Result<(), Rejection>> {
        let _hours_guard = self.published_hours_lock.lock().await;
        let mut publication_guard = self.lock_publication().await;
        let mut state = self.services.archive.synchronize_catalog().await?;
        let tap = match check_samples(&state, &link, &samples) {
            Ok(tap) => tap,
            Err(rejection) => return Ok(Err(rejection)),
        };
        let request_id = request_id.map(|id| state.requests.renew_id(id));
        if let Some(response) = state.requests.find_response(request_id).transpose() {
            return Ok(response);
        }
        loop {
            let mut unpublished = samples.split_off(&state.archive.published_until_ms);
            let mut command = state.create_empty_command();
            if !unpublished.is_empty() {
                let mut document = self.services.archive.read_counter_document(&state).await?;
                merge_counters(&mut document.imported, [(tap, unpublished.clone())].into());
                command = match create_write_command(&state, document) {
                    Ok(command) => command,
                    Err(rejection) => return Ok(Err(rejection)),
                };
            }
            let (mut hours_ms, added) = (list_hours(&samples), [(tap, samples.clone())].into());
            self.publish_checks(&state, &publication_guard, &mut hours_ms, added)
                .await?;
            let Some(from_ms) = hours_ms.first() else {
                return self.commit_request(&state, request_id, command).await.map(Ok);
            };
            // Further hours can close before the lock is taken again.
            samples = samples.split_off(from_ms);
            samples.append(&mut unpublished);
            drop(publication_guard);
            publication_guard = self.lock_publication().await;
            state = self.services.archive.synchronize_catalog().await?;
        }
    }

    async fn add_polls(
        &self,
        ReportPolls {
            link,
            mut samples,
            failure,
        }: ReportPolls,
    ) -> Result<Result<u64, Rejection>> {
        let archive = &self.services.archive;
        let state = self.services.control.get_state();
        let tap = match check_samples(&state, &link, &samples) {
            Ok(tap) => tap,
            Err(rejection) => return Ok(Err(rejection)),
        };
        match failure.map(|cause| (Instant::now(), format!("{cause:.MAX_FAILURE_CHARACTERS$}"))) {
            Some(failure) => self.counter_status.lock().poll_failures.insert(link, failure),
            None => self.counter_status.lock().poll_failures.remove(&link),
        };
        let published_until_ms = state.archive.published_until_ms;
        archive.add_polled_counters(&state, tap, samples.split_off(&published_until_ms));
        if samples.is_empty() {
            return Ok(Ok(published_until_ms));
        }
        let state = archive.synchronize_catalog().await?;
        for hour_start_ms in list_hours(&samples) {
            let stored = archive
                .read_published_counters(&state, hour_start_ms)
                .await?
                .remove(&tap);
            samples.retain(|start_ms, _| stored.as_ref().is_none_or(|stored| !stored.contains_key(start_ms)));
        }
        self.check_published_hours(list_hours(&samples), [(tap, samples)].into())
            .await?;
        Ok(Ok(published_until_ms))
    }

    /// Commits `command` unless another request has followed `state`, so that a former leader cannot replace what its
    /// successor has written.
    async fn commit_request(&self, state: &ClusterState, id: Option<RequestId>, command: Command) -> Result<()> {
        let nonce = self.services.environment.host.generate_random();
        let id = id.or((state.cluster_version >= 6).then(|| state.create_request_id(RequestTopic::Counters, nonce)));
        let command = state.create_request_command(id, command, &());
        Ok(self.services.control.propose(command).await?)
    }

    /// Checks the published `hours_ms` again, with the `added` samples. Other publications can take place meanwhile.
    async fn check_published_hours(&self, mut hours_ms: BTreeSet<u64>, added: LinkCounters) -> Result<()> {
        while !hours_ms.is_empty() {
            let (_hours_guard, publication_guard) = self.lock_published_hours().await;
            let state = self.services.control.get_state();
            (self.publish_checks(&state, &publication_guard, &mut hours_ms, added.clone())).await?;
        }
        Ok(())
    }

    /// Removes the first of `hours_ms`, and checks them in one publication.
    async fn publish_checks(
        &self,
        state: &ClusterState,
        publication_guard: &PublicationGuard<'_>,
        hours_ms: &mut BTreeSet<u64>,
        added: LinkCounters,
    ) -> Result<()> {
        let archive = &self.services.archive;
        let mut draft = archive.begin_publication(state, "interface counters", 0).await?;
        draft.add_counters(added);
        for hour_start_ms in std::iter::from_fn(|| hours_ms.pop_first()).take(MAX_COUNTER_HOUR_COUNT) {
            let hour = archive.read_latest_content(hour_start_ms).await?;
            draft.add_hours(Vec::from_iter(hour)).await?;
            if publication_guard.must_release() {
                break;
            }
        }
        if draft.has_versions() {
            self.services
                .control
                .propose(Command::Archive(draft.finish().await?))
                .await?;
        }
        Ok(())
    }

    /// Decides the marks of published hours again whenever the link settings change, and keeps the alarms of open hours.
    pub(super) async fn follow_counter_checks(&self) {
        let follow_settings = async {
            let mut states = self.services.control.subscribe();
            while (states
                .wait_for(|state| !self.counter_status.lock().is_caught_up(state))
                .await)
                .is_ok()
            {
                let activity = "checking interface counters".to_owned();
                self.services
                    .retry_until_success(activity, || self.apply_link_settings())
                    .await;
            }
        };
        let follow_open_hours = async {
            let mut checked_input = None;
            loop {
                tokio::time::sleep(self.services.environment.host.align_delay(OPEN_CHECK_INTERVAL)).await;
                if let Err(error) = self.check_open_hours(&mut checked_input).await {
                    tracing::debug!("cannot check the open hours against interface counters: {error:#}");
                }
            }
        };
        futures::future::join(follow_settings, follow_open_hours).await;
    }

    async fn apply_link_settings(&self) -> Result<()> {
        let archive = &self.services.archive;
        // A publication in progress may have used the previous settings, so its hours must be listed too.
        let publication_guard = self.lock_published_hours().await;
        let state = archive.synchronize_catalog().await?;
        drop(publication_guard);
        let links_version = state.links.get_version();
        let stored_version = archive.read_counter_document(&state).await?.links_version;
        let checked_version = stored_version.max(self.counter_status.lock().checked_links_version);
        let mut hours_ms = archive.list_outdated_checks(&state, checked_version);
        if self.counter_status.lock().checked_links_version == 0 {
            hours_ms.extend(archive.list_false_outages(&state).await?);
        }
        self.check_published_hours(hours_ms.iter().copied().collect(), LinkCounters::new())
            .await?;
        if !hours_ms.is_empty() {
            let _publication_guard = self.lock_published_hours().await;
            let state = self.services.control.get_state();
            let document = CounterDocument {
                links_version,
                ..archive.read_counter_document(&state).await?
            };
            self.commit_request(&state, None, create_write_command(&state, document)?)
                .await?;
        }
        self.counter_status.lock().checked_links_version = links_version;
        Ok(())
    }

    /// Compares the counted intervals of the unpublished hours, unless `checked_input` shows that nothing has changed.
    async fn check_open_hours(&self, checked_input: &mut Option<(LinkCounters, u64, u32)>) -> Result<()> {
        let services = &*self.services;
        let state = services.control.get_state();
        let live = &state.processing.live;
        let counted_until_ms = (live.summed_until_ms).saturating_sub(state.settings.join.get_lookahead_ms());
        let counted_ms = state.archive.published_until_ms..align_down(counted_until_ms, INTERVAL_MS);
        let counters = services.archive.list_pending_counters(&state, counted_ms).await?;
        let input = (counters, state.processing.sums_version, state.links.get_version());
        if checked_input.as_ref() == Some(&input) {
            return Ok(());
        }
        let mut mismatches = Vec::new();
        if !input.0.is_empty() {
            let links = services
                .archive
                .get_links(&*services.archive.synchronize_catalog().await?);
            let mut sums = HourSums::load_blobs(services, &live.open_hours).await?;
            let first_open_ms = live.closed_hours.back().map_or(0, |closed| closed.until_ms);
            let counters = select_counters(&input.0, first_open_ms..u64::MAX);
            let tap_names = BTreeMap::from_iter(state.streams.taps.iter().map(|(&id, tap)| (id, tap.name.clone())));
            let check_hours = move || {
                let hours_ms = BTreeSet::from_iter(counters.values().flat_map(list_hours));
                let checks = hours_ms.into_iter().flat_map(|hour_start_ms| {
                    let hour = sums.get_hour_mut(hour_start_ms);
                    hour.tap_names = tap_names.clone();
                    hour.check_counters(
                        select_counters(&counters, hour_start_ms..hour_start_ms + HOUR_MS),
                        &links,
                    )
                });
                Vec::from_iter(checks.filter_map(|(_, check)| CounterCheck::describe_mismatch(&check)))
            };
            mismatches = services.environment.run_blocking(WorkClass::Compute, check_hours).await;
        }
        self.counter_status.lock().open_mismatches = mismatches;
        *checked_input = Some(input);
        Ok(())
    }
}
