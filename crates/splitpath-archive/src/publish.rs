//! Numbers new versions and syncs them to enough nodes for their publication to be committed.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::future::{join, maybe_done, pending, select};
use futures::{StreamExt, stream};
use splitpath_record::time::{HOUR_MS, align_down, format_time};
use splitpath_record::{LinkSettings, NodeId, TapId};
use splitpath_report::{HourContent, LinkCounters, ReportVersion, SectionReader};
use splitpath_runtime::{RetryPolicy, WorkClass};
use splitpath_state::restores::RestoreHistory;
use splitpath_state::{ArchiveCommand, ArchiveState, ClusterState, Member, PublicationId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Archive;
use crate::catalog::ArchivedVersion;
use crate::interface_counters::{merge_counters, select_counters};
use crate::protocol::CopyPublication;
use crate::publication::encode_publication;

pub(crate) const MIN_COPY_COUNT: usize = 2;
pub(crate) const TARGET_COPY_COUNT: usize = 3;
/// More peers are asked than are needed, so that a slow one delays little.
const CONCURRENT_COPY_COUNT: usize = 4;
/// The spare peers wait for as long as a copy takes at this rate, because all copies share this node's link.
const HEDGED_COPY_BYTES_PER_MS: u64 = 25_000;
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(30);
/// One copy may take this long, plus the time to transfer the file at [`MIN_COPY_BYTES_PER_MS`].
const BASE_COPY_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_COPY_BYTES_PER_MS: u64 = 2_000;
/// A node with a slow, full or hung disk stays up, so the third copy is awaited only for this share of the copy timeout.
const THIRD_COPY_TIMEOUT_DIVISOR: u32 = 10;
/// A copy in a second zone is awaited for this many copy timeouts, which exceeds the detection of a zone that is cut off.
const ZONE_TIMEOUT_FACTOR: u32 = 2;

/// The encoded versions of a publication that is being prepared.
pub struct PublicationDraft<'a> {
    archive: &'a Archive,
    expected: ArchiveState,
    /// That of the versions that are added next.
    pub reason: String,
    published_until_ms: u64,
    hours_ms: BTreeSet<u64>,
    versions: Vec<ReportVersion>,
    tap_names: BTreeMap<TapId, String>,
    links: Arc<LinkSettings>,
    /// The interface counters that the versions get in addition to those of their predecessors.
    added_counters: LinkCounters,
}

impl PublicationDraft<'_> {
    /// Checks closed `hours` against their tap counters, and gives each changed one its next version.
    ///
    /// Each hour may be added once, and one that has never had records may be left out. A failed check is returned as
    /// a [`CheckError`](splitpath_report::CheckError).
    pub async fn add_hours(&mut self, hours: Vec<HourContent>) -> Result<()> {
        self.add_changed_hours(hours, false).await
    }

    /// Like [`add_hours`](Self::add_hours), but a change of the notes alone also gives `hour` a version.
    pub async fn add_noted_hour(&mut self, hour: HourContent) -> Result<()> {
        self.add_changed_hours(vec![hour], true).await
    }

    /// Returns the hours in `hours_ms` that have not been added, and whose latest version has a note that `is_selected`.
    pub fn list_unchanged_hours(&self, hours_ms: std::ops::Range<u64>, is_selected: fn(&str) -> bool) -> Vec<u64> {
        let catalog = self.archive.catalog.read();
        (catalog.iter_hours(hours_ms))
            .filter_map(|versions| Some(versions.last()?.get_header()))
            .filter(|header| {
                !self.hours_ms.contains(&header.hour_start_ms) && header.notes.iter().any(|note| is_selected(note))
            })
            .map(|header| header.hour_start_ms)
            .collect()
    }

    /// Replaces the interface counters of the same links and intervals in the hours that are added next.
    pub fn add_counters(&mut self, counters: LinkCounters) {
        merge_counters(&mut self.added_counters, counters);
    }

    /// Returns the starts of the hours whose new versions do not list every network.
    pub fn list_unlisted_hours(&self) -> Vec<u64> {
        let versions = self.versions.iter().filter(|version| version.can_restore_networks());
        versions.map(|version| version.header.hour_start_ms).collect()
    }

    /// Whether the last new version is of the hour `hour_start_ms`, and does not list every network.
    pub fn has_unlisted_networks(&self, hour_start_ms: u64) -> bool {
        (self.versions.last())
            .is_some_and(|version| version.header.hour_start_ms == hour_start_ms && version.can_restore_networks())
    }

    pub fn has_versions(&self) -> bool {
        !self.versions.is_empty()
    }

    async fn prepare_hour(&self, mut content: HourContent) -> Result<PreparedHour> {
        let hour_start_ms = content.hour_start_ms;
        let previous = self.archive.find_latest_version(&self.expected, hour_start_ms);
        let checks = self.archive.read_counter_checks(previous.clone()).await?;
        let mut counters = LinkCounters::from_iter(checks.into_iter().map(|(tap, check)| (tap, check.samples)));
        merge_counters(
            &mut counters,
            select_counters(&self.added_counters, hour_start_ms..hour_start_ms + HOUR_MS),
        );
        counters.retain(|tap, _| self.tap_names.contains_key(tap));
        content
            .tap_names
            .extend(counters.keys().map(|tap| (*tap, self.tap_names[tap].clone())));
        Ok(PreparedHour {
            content,
            counters,
            previous,
        })
    }

    async fn add_changed_hours(&mut self, hours: Vec<HourContent>, compares_notes: bool) -> Result<()> {
        check_hours(&hours, self.published_until_ms, &mut self.hours_ms)?;
        let mut prepared = Vec::new();
        for content in hours {
            prepared.push(self.prepare_hour(content).await?);
        }
        let links = self.links.clone();
        let environment = &self.archive.environment;
        let reason = self.reason.clone();
        let wall_time_ms = environment.host.get_wall_time_ms();
        let restores = self.archive.control.get_state().restores.clone();
        self.versions.extend(
            environment
                .run_blocking(WorkClass::Urgent, move || {
                    build_versions(prepared, &links, &restores, &reason, wall_time_ms, compares_notes)
                })
                .await?,
        );
        Ok(())
    }

    /// Syncs the versions to three nodes in two zones or, if those do not store them in time, to any two nodes.
    ///
    /// Nothing is published until the returned command is committed. It is rejected if another publication was
    /// committed in between.
    pub async fn finish(mut self) -> Result<ArchiveCommand> {
        let starts_ms = self.added_counters.values().flat_map(|samples| samples.keys());
        let counted_hours_ms = BTreeSet::from_iter(starts_ms.map(|&start_ms| align_down(start_ms, HOUR_MS)));
        let empty_hours = (counted_hours_ms.range(self.expected.published_until_ms..))
            .filter(|hour_start_ms| !self.hours_ms.contains(hour_start_ms))
            .map(|&hour_start_ms| HourContent::new(hour_start_ms));
        let empty_hours = Vec::from_iter(empty_hours);
        if !empty_hours.is_empty() {
            self.add_hours(empty_hours).await?;
        }
        let Self {
            archive,
            expected,
            published_until_ms,
            versions,
            ..
        } = self;
        let mut next = ArchiveState {
            published_until_ms,
            ..expected.clone()
        };
        let unpublished_from_ms = expected.published_until_ms;
        // Hours that close without records get a number too, so that `as_of` determines which hours were published.
        let closes_hours = expected.latest_id.is_some() && unpublished_from_ms < published_until_ms;
        // The loss of that file would break the chain, so it is not written to a single zone.
        if !versions.is_empty() || closes_hours && archive.control.get_state().membership.can_store_durably() {
            let encode_file = move || encode_publication(expected.latest_id, versions, unpublished_from_ms);
            let (id, content) = archive.environment.run_blocking(WorkClass::Urgent, encode_file).await;
            next.holders = archive.store_publication(id, content).await?;
            next.latest_id = Some(id);
        }
        Ok(ArchiveCommand { expected, next })
    }
}

impl Archive {
    /// Begins the publication that follows the newest one of `state`.
    ///
    /// Every hour that ends at or before `published_until_ms` is closed. A value below the committed one has no effect.
    pub async fn begin_publication(
        &self,
        state: &ClusterState,
        reason: &str,
        published_until_ms: u64,
    ) -> Result<PublicationDraft<'_>> {
        let expected = state.archive.clone();
        let published_until_ms = expected.published_until_ms.max(align_down(published_until_ms, HOUR_MS));
        self.extend_catalog(expected.latest_id).await?;
        self.load_report_documents(state).await?;
        let closing_ms = expected.published_until_ms..published_until_ms;
        Ok(PublicationDraft {
            tap_names: (state.streams.taps.iter())
                .map(|(&id, tap)| (id, tap.name.clone()))
                .collect(),
            links: self.get_links(state),
            added_counters: self.list_pending_counters(state, closing_ms).await?,
            archive: self,
            expected,
            reason: reason.to_owned(),
            published_until_ms,
            hours_ms: BTreeSet::new(),
            versions: Vec::new(),
        })
    }

    /// Syncs `content` as the file of `id` on enough nodes, and returns them.
    pub(crate) async fn store_publication(&self, id: PublicationId, content: Vec<u8>) -> Result<Vec<NodeId>> {
        let copy_timeout = BASE_COPY_TIMEOUT + Duration::from_millis(content.len() as u64 / MIN_COPY_BYTES_PER_MS);
        let hedge_delay = Duration::from_millis(content.len() as u64 / HEDGED_COPY_BYTES_PER_MS);
        let size_bytes = content.len();
        // Peers copy it from memory, so a full or hung local disk costs only this node's copy.
        let content = self.pin_content(id, content).await?;
        let holders = watch::Sender::new(BTreeSet::new());
        let write_local_copy = async {
            match self.write_file(id, content.clone()).await {
                Ok(()) => {
                    tracing::debug!(sequence = id.sequence, size_bytes, "synced a publication");
                    holders.send_if_modified(|holders| holders.insert(self.control.node_id()));
                }
                Err(error) => tracing::warn!("{error:#}"),
            }
        };
        let mut local_write = pin!(maybe_done(write_local_copy));
        _ = timeout(copy_timeout / THIRD_COPY_TIMEOUT_DIVISOR, &mut local_write).await;
        let replicate = async {
            let nodes = self
                .replicate_publication(id, &holders, copy_timeout, hedge_delay)
                .await?;
            self.request_temporary_copies(id, &nodes, copy_timeout).await;
            Ok(nodes)
        };
        tokio::select! {
            biased;
            ((), never) = join(local_write, pending()) => never,
            result = replicate => result,
        }
    }

    /// Like `list_peer_addresses`, with the standby leaders first: no join competes for their cores.
    fn list_copy_destinations(&self) -> Vec<String> {
        let membership = &self.control.get_state().membership;
        let standbys = membership
            .dedicated_voters
            .iter()
            .filter(|&&node| membership.is_up(node));
        let standby_addresses = Vec::from_iter(standbys.filter_map(|&node| membership.get_address(node)));
        let mut addresses = self.list_peer_addresses();
        addresses.sort_by_key(|address| !standby_addresses.contains(&address.as_str()));
        addresses
    }

    /// Has peers copy the content of `id`, adds them to `holders`, and returns those.
    async fn replicate_publication(
        &self,
        id: PublicationId,
        holders: &watch::Sender<BTreeSet<NodeId>>,
        copy_timeout: Duration,
        hedge_delay: Duration,
    ) -> Result<Vec<NodeId>> {
        let request = &CopyPublication {
            id,
            source: self.control.node_id(),
        };
        let started_at = Instant::now();
        let request_copies = async {
            let mut last_error = anyhow!("the cluster has no other member");
            let mut backoff = RetryPolicy::URGENT.create_backoff();
            let mut call_timeout = copy_timeout;
            while started_at.elapsed() < REPLICATION_TIMEOUT + ZONE_TIMEOUT_FACTOR * copy_timeout {
                let request_copy = |(index, address): (usize, String)| async move {
                    if index >= TARGET_COPY_COUNT - 1 {
                        sleep_until(started_at + hedge_delay).await;
                    }
                    self.environment.call(&address, request, call_timeout).await
                };
                let mut copies = stream::iter(self.list_copy_destinations().into_iter().enumerate())
                    .map(request_copy)
                    .buffer_unordered(CONCURRENT_COPY_COUNT);
                while let Some(response) = copies.next().await {
                    match response {
                        Ok(holder) => drop(holders.send_if_modified(|holders| holders.insert(holder))),
                        Err(error) => last_error = error.into(),
                    }
                }
                drop(copies);
                // If every peer's disk is slow, a constant timeout would never let a copy finish.
                call_timeout = copy_timeout + started_at.elapsed();
                backoff.wait_after_failure().await;
            }
            last_error
        };
        let wait_for_copies = |delay, max_copy_count, needs_zones| {
            let mut holders = holders.subscribe();
            let mut states = self.control.subscribe();
            async move {
                sleep(delay).await;
                while !is_replicated(
                    &states.borrow_and_update(),
                    &holders.borrow_and_update(),
                    max_copy_count,
                    needs_zones,
                ) {
                    select(pin!(states.changed()), pin!(holders.changed())).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = wait_for_copies(Duration::ZERO, TARGET_COPY_COUNT, true) => {}
            () = wait_for_copies(hedge_delay + copy_timeout / THIRD_COPY_TIMEOUT_DIVISOR, MIN_COPY_COUNT, true) => {}
            () = wait_for_copies(copy_timeout * ZONE_TIMEOUT_FACTOR, MIN_COPY_COUNT, false) => {}
            error = request_copies => {
                let copy_count = holders.borrow().len();
                return Err(error.context(format!("only {copy_count} nodes synced publication {}", id.sequence)));
            }
        }
        Ok(holders.borrow().iter().copied().collect())
    }
}

fn is_replicated(state: &ClusterState, holders: &BTreeSet<NodeId>, max_copy_count: usize, needs_zones: bool) -> bool {
    let up_count = state.membership.select_nodes(Member::serves_data).count();
    holders.len() >= up_count.clamp(MIN_COPY_COUNT, max_copy_count)
        && (!needs_zones || state.membership.has_enough_zones(holders.iter().copied()))
}

fn check_hours(hours: &[HourContent], published_until_ms: u64, seen_hours: &mut BTreeSet<u64>) -> Result<()> {
    for &HourContent { hour_start_ms, .. } in hours {
        ensure!(
            hour_start_ms.is_multiple_of(HOUR_MS) && hour_start_ms < published_until_ms,
            "hour_start_ms {} is not the start of an hour before published_until_ms {}",
            format_time(hour_start_ms),
            format_time(published_until_ms)
        );
        ensure!(
            seen_hours.insert(hour_start_ms),
            "hour {} appears twice",
            format_time(hour_start_ms)
        );
    }
    Ok(())
}

/// Encodes the next version of each hour that differs from its previous version.
struct PreparedHour {
    content: HourContent,
    counters: LinkCounters,
    previous: Option<Arc<ArchivedVersion>>,
}

fn build_versions(
    hours: Vec<PreparedHour>,
    links: &LinkSettings,
    restores: &RestoreHistory,
    reason: &str,
    wall_time_ms: u64,
    compares_notes: bool,
) -> Result<Vec<ReportVersion>> {
    let mut versions = Vec::new();
    for PreparedHour {
        mut content,
        counters,
        previous,
    } in hours
    {
        let checks = content.check_counters(counters, links);
        let mut version = ReportVersion::new_checked(&mut content, &checks, reason, Some(wall_time_ms))?;
        let is_needed = match previous {
            Some(previous) => {
                version.header.link_after(previous.get_header());
                version.header.version = restores.raise_number(version.header.version);
                !version.has_same_counters(&content, previous.get_header())
                    || compares_notes && version.header.notes != previous.get_header().notes
            }
            None => {
                version.header.version = restores.get_first_version(content.hour_start_ms);
                let empty = ReportVersion::new_empty(content.hour_start_ms);
                !content.notes.is_empty()
                    || !content.tap_counters.is_empty()
                    || !version.has_same_counters(&content, &empty.header)
            }
        };
        if is_needed {
            versions.push(version);
        }
    }
    Ok(versions)
}
