//! Numbers new versions, and stores them hour by hour until their publication can be committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use splitpath_record::time::{HOUR_MS, align_down, format_time};
use splitpath_record::{LinkSettings, TapId};
use splitpath_report::{HourContent, LinkCounters, ReportVersion, SectionReader, VersionHeader};
use splitpath_runtime::WorkClass;
use splitpath_state::processing::Revision;
use splitpath_state::restores::RestoreHistory;
use splitpath_state::{ArchiveCommand, ArchiveState, ClusterState};

use crate::Archive;
use crate::body::{Extent, VersionLayout};
use crate::body_writer::{BodyWriter, get_max_pack_bytes, may_reuse_sections, plan_sections};
use crate::catalog::ArchivedVersion;
use crate::early_parts::EarlyParts;
use crate::interface_counters::{merge_counters, select_counters};
use crate::packs::PackPurpose;
use crate::publication::encode_publication;

/// A publication that is being prepared. It holds the headers of its versions, and at most one pack of their sections.
pub struct PublicationDraft<'a> {
    archive: &'a Archive,
    expected: ArchiveState,
    /// That of the versions that are added next.
    pub reason: String,
    published_until_ms: u64,
    hours_ms: BTreeSet<u64>,
    versions: Vec<(VersionLayout, VersionHeader)>,
    unlisted_hours_ms: Vec<u64>,
    body: BodyWriter,
    /// The packs that are stored. `None` before cluster version 6, where `body` holds all sections.
    packs: Option<Vec<Extent>>,
    purpose: PackPurpose,
    /// Used if the first version of this publication is the first of their hour.
    pub early_parts: Option<EarlyParts>,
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
        self.unlisted_hours_ms.clone()
    }

    /// Whether the last new version that does not list every network is of the hour `hour_start_ms`.
    pub fn has_unlisted_networks(&self, hour_start_ms: u64) -> bool {
        self.unlisted_hours_ms.last() == Some(&hour_start_ms)
    }

    /// Makes the nodes keep the next packs until the correction `id` has ended, so that a further attempt finds them.
    pub fn set_correction(&mut self, id: Revision) {
        self.purpose = PackPurpose::Correction(id);
    }

    /// Makes this publication follow the newest one of `state`. Fails if one of its hours has got a version meanwhile.
    pub async fn continue_after(&mut self, state: &ClusterState) -> Result<()> {
        ensure!(
            matches!(self.purpose, PackPurpose::Correction(_))
                && self.published_until_ms == self.expected.published_until_ms,
            "only a correction that closes no hour can outlast another publication"
        );
        let next = self.archive.begin_publication(state, "", 0).await?;
        let is_unchanged = |&hour_start_ms: &u64| {
            let latest = self.archive.find_latest_version(&state.archive, hour_start_ms);
            let latest_id = latest.and_then(|version| version.get_publication());
            latest_id.map(|id| id.sequence) <= self.expected.latest_id.map(|id| id.sequence)
        };
        ensure!(
            self.hours_ms.iter().all(is_unchanged),
            "a staged hour has got another version"
        );
        (self.expected, self.published_until_ms) = (next.expected, next.published_until_ms);
        (self.tap_names, self.links) = (next.tap_names, next.links);
        Ok(())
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
        for content in hours {
            let hour = self.prepare_hour(content).await?;
            let previous = hour.previous.clone();
            let links = self.links.clone();
            let environment = &self.archive.environment;
            let reason = self.reason.clone();
            let wall_time_ms = environment.host.get_wall_time_ms();
            let restores = self.archive.control.get_state().restores.clone();
            let build = move || {
                let version = build_version(hour, &links, &restores, &reason, wall_time_ms, compares_notes)?;
                anyhow::Ok(version.map(|version| (version.can_restore_networks(), version)))
            };
            if let Some((is_unlisted, version)) = environment.run_blocking(WorkClass::Urgent, build).await? {
                (self.unlisted_hours_ms).extend(is_unlisted.then_some(version.header.hour_start_ms));
                self.store_version(version, previous).await?;
            }
        }
        Ok(())
    }

    /// Adds to the body what `previous` does not store already, and syncs the packs that this completes.
    async fn store_version(&mut self, version: ReportVersion, previous: Option<Arc<ArchivedVersion>>) -> Result<()> {
        let ReportVersion { header, body } = version;
        let body = bytes::Bytes::from(body);
        let early_parts = (self.early_parts.take())
            .filter(|parts| parts.hour_start_ms == header.hour_start_ms && previous.is_none() && self.packs.is_some());
        let plans = match previous.filter(|previous| self.packs.is_some() && may_reuse_sections(previous)) {
            Some(previous) => {
                let (sections, body) = (header.sections.clone(), body.clone());
                let plan = move |previous: &ArchivedVersion| plan_sections(&sections, &body, previous);
                self.archive.read_hedged(previous, plan).await?
            }
            None => match early_parts.filter(|_| self.versions.is_empty()) {
                Some(parts) => {
                    let (sections, body) = (header.sections.clone(), body.clone());
                    let plan = move || parts.plan_sections(&sections, &body);
                    let (plans, body, packs) = self.archive.environment.run_blocking(WorkClass::Urgent, plan).await?;
                    (self.body, self.packs) = (body, Some(packs));
                    plans
                }
                None => Vec::new(),
            },
        };
        let layout = self.body.append_version(&header.sections, body, plans);
        self.versions.push((layout, header));
        if let Some(packs) = &mut self.packs {
            let contents = std::mem::take(&mut self.body.full_packs);
            packs.extend(self.archive.store_packs(self.purpose, contents).await?);
        }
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
            body,
            packs,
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
            let stored_packs = packs.clone().unwrap_or_default();
            let encode_file =
                move || encode_publication(expected.latest_id, versions, unpublished_from_ms, packs, &body.tail);
            let (id, content) = archive.environment.run_blocking(WorkClass::Urgent, encode_file).await;
            next.holders = archive.store_publication(id, content, &stored_packs).await?;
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
        let has_packs = state.cluster_version >= 6;
        Ok(PublicationDraft {
            body: BodyWriter::new(if has_packs { get_max_pack_bytes() } else { usize::MAX }),
            packs: has_packs.then(Vec::new),
            purpose: PackPurpose::Publication(expected.latest_id.map_or(0, |id| id.sequence + 1)),
            early_parts: None,
            unlisted_hours_ms: Vec::new(),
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

struct PreparedHour {
    content: HourContent,
    counters: LinkCounters,
    previous: Option<Arc<ArchivedVersion>>,
}

/// Encodes the next version of an hour, if it differs from its previous version.
fn build_version(
    PreparedHour {
        mut content,
        counters,
        previous,
    }: PreparedHour,
    links: &LinkSettings,
    restores: &RestoreHistory,
    reason: &str,
    wall_time_ms: u64,
    compares_notes: bool,
) -> Result<Option<ReportVersion>> {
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
    Ok(is_needed.then_some(version))
}
