//! A round: the time from locking the ledger to committing the files that were sent meanwhile.

use super::entry::{EntryKind, FileEntry};
use super::exporter_states::ExporterStates;
use super::legacy::list_legacy_files;
use super::live_history::LiveHistory;
use super::pages::{Entries, PageStore};
use crate::defects::{CollectorOutput, Defects};
use crate::live::spool_position::decode_link_state;
use crate::live::spool_position::decode_progress;
use crate::position_encoding::{decode_position, encode_position};
use crate::shared_position::{SourceKind, decode_shared_position, split_position};
use crate::tally::get_digest_limit;
use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_netflow::{Collector, CountedPoints, DomainTemplates, FileRows, LinkHistory};
use splitpath_record::time::format_time;
use splitpath_record::{
    DatedQuality, Ledger, LedgerContent, LedgerStatus, LedgerStore, LinkExporters, Record, RunStart, SequenceSet,
    TimeReservation,
};
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

const POSITION_TAG: &[u8] = b"F\x03";
/// A round ends at this many files, which bounds the source position.
const MAX_ROUND_FILE_COUNT: usize = 16;

/// The source position: what the round has read so far, without digests.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RoundPosition {
    pub ledger_version: u64,
    pub files: Vec<FileEntry>,
}

impl RoundPosition {
    /// `open_file` describes the part of a further file that was read.
    pub fn encode(&mut self, open_file: Option<FileEntry>) -> Bytes {
        let file_count = self.files.len();
        self.files.extend(open_file);
        let encoded = encode_position(POSITION_TAG, self);
        self.files.truncate(file_count);
        encoded
    }
}

/// Returns what a source has appended to the position of its sender.
pub(crate) fn get_position_suffix(position: &[u8]) -> &[u8] {
    let content = position.strip_prefix(POSITION_TAG).unwrap_or_default();
    postcard::take_from_bytes::<RoundPosition>(content).map_or(&[], |(_, suffix)| suffix)
}

pub(super) struct LedgerRound {
    pub store: Arc<dyn LedgerStore>,
    pub version: u64,
    pub ledger: Arc<Ledger>,
    pages: PageStore,
    new_entries: Entries,
    pub live_history: LiveHistory,
    pub live_meters: CountedPoints,
    pub live_sampled_domains: Vec<DomainTemplates>,
    /// Includes files that needed no entry.
    pub read_file_count: usize,
    /// A file has made or lifted a mark.
    pub has_marks: bool,
    /// The round is that of a supplement, and `reserve_times` has yet to be called.
    pub needs_reservation: bool,
    pub exporter_states: ExporterStates,
}

impl LedgerRound {
    fn new(store: Arc<dyn LedgerStore>, version: u64, ledger: Arc<Ledger>, watermark_ms: u64) -> Result<Self> {
        let start = store.get_run_start();
        let mut live_history = LiveHistory::from_run_start(&start, watermark_ms)?;
        if !live_history.entries.is_empty() {
            live_history.merge_entries(&ledger);
        }
        Ok(Self {
            version,
            pages: PageStore::new(store.clone()),
            new_entries: recover_entries(&ledger, watermark_ms)?
                .into_iter()
                .map(Arc::new)
                .collect(),
            live_history,
            live_meters: CountedPoints::default(),
            live_sampled_domains: Vec::new(),
            read_file_count: 0,
            has_marks: false,
            needs_reservation: start.is_supplement,
            exporter_states: ExporterStates::default(),
            ledger,
            store,
        })
    }

    /// Returns a round that can only find the entries of the ledger of `start`. `watermark_ms` is the tap's.
    pub fn open_unlocked(store: Arc<dyn LedgerStore>, start: &RunStart, watermark_ms: u64) -> Result<Self> {
        let LedgerStatus {
            ledger_version, ledger, ..
        } = &start.status;
        let mut round = Self::new(store, *ledger_version, ledger.clone(), watermark_ms)?;
        // Only the first lock imports the files that 0.1.0 has listed in the position.
        if *ledger_version == 0 {
            for position in split_position(&start.position)? {
                for mut summary in list_legacy_files(&position, watermark_ms)? {
                    summary.time_ms = summary.time_ms.take_before(watermark_ms + 1);
                    round.add_entry(summary.into());
                }
            }
        }
        Ok(round)
    }

    /// Locks the ledger. `watermark_ms` is the tap's. Files without an `exporter` continue the state of the previous ones.
    pub async fn begin(store: Arc<dyn LedgerStore>, watermark_ms: u64, exporter: Option<IpAddr>) -> Result<Box<Self>> {
        loop {
            let (version, ledger) = store.lock_ledger().await?;
            let mut round = Box::new(Self::new(store.clone(), version, ledger.clone(), watermark_ms)?);
            if let Some(blobs) = &ledger.content.exporter_state
                && let Some(encoded) = store.read_value(blobs.clone()).await?
            {
                round.exporter_states = ExporterStates::decode(&encoded).context("cannot decode the exporter state")?;
            } else {
                let ends_ms = ledger.content.pages.iter().map(|page| page.time_ms.get_bounds().end);
                round.exporter_states.current = Collector::without_history(ends_ms.fold(watermark_ms, u64::max));
            }
            // Release 0.1.0 kept no running totals between its runs.
            if let Some(end_ms) = round
                .find_legacy_end()
                .filter(|_| round.exporter_states.current.is_empty())
            {
                round.exporter_states.current = Collector::without_history(end_ms);
            }
            // Otherwise a process that keeps crashing would add a position to the control state each time.
            if ledger.uncommitted_positions.len() > 1 {
                round.commit_entries().await?;
                continue;
            }
            if let Some(address) = exporter.filter(|_| store.get_cluster_version() >= 5) {
                round.exporter_states.select_exporter(address);
            }
            round.apply_ledger()?;
            return Ok(round);
        }
    }

    /// See [`LedgerStore::reserve_times`]. Changes `version`, so it must precede the round's first file.
    pub async fn reserve_times(&mut self, time_ms: SequenceSet) -> Result<()> {
        let reservation = TimeReservation {
            time_ms: time_ms.clone(),
            awaited_epochs: self.live_history.epochs.clone(),
            precedes_ledger: |epoch, position, version| matches!(LiveHistory::decode(position), Ok(Some(history)) if history.precedes_ledger(epoch, version)),
        };
        let live_position;
        (self.version, live_position) = self.store.reserve_times(reservation).await?;
        // Past retention, only these entries show the live input since the run's start. Without a position, it can have any time.
        if live_position.is_none() {
            let unknown_input = FileEntry::from_time(EntryKind::Live, &time_ms, &self.ledger);
            self.live_history.entries.push(unknown_input);
            self.live_history.merge_entries(&self.ledger);
        } else if let Some(current) = LiveHistory::decode(&live_position.unwrap_or_default())?
            && current.entries.iter().any(|entry| !entry.summary.time_ms.is_empty())
        {
            self.live_history.epochs = self.live_history.epochs.union(&current.epochs);
            self.live_history.entries.extend(current.entries);
            self.live_history.merge_entries(&self.ledger);
        }
        self.needs_reservation = false;
        Ok(())
    }

    /// Takes the withdrawals and losses of `ledger`, which are newer than the lock.
    pub fn update_ledger(&mut self, mut ledger: Arc<Ledger>) -> Result<()> {
        Arc::make_mut(&mut ledger).content = self.ledger.content.clone();
        self.ledger = ledger;
        self.apply_ledger()
    }

    /// Brings the exporter states up to date with the withdrawals and losses of the ledger, and with live input.
    fn apply_ledger(&mut self) -> Result<()> {
        let start = self.store.get_run_start();
        let mut positions = decode_shared_position(&start.position).unwrap_or_default();
        let live_position = positions.remove(&SourceKind::Spool).unwrap_or_default();
        // A running tap reports the growth of its loss totals itself.
        if !start.is_supplement {
            self.exporter_states.current.inherited_options = decode_progress(&live_position)?.list_final_options();
        }
        let live_monitor;
        (live_monitor, self.live_meters, self.live_sampled_domains) = decode_link_state(&live_position)?;
        let states = &mut self.exporter_states;
        with_store_version(&*self.store, || states.apply_withdrawals(&self.ledger, &live_monitor));
        Ok(())
    }

    /// Returns a time by which all records have begun of the files that this round imports from release 0.1.0.
    fn find_legacy_end(&self) -> Option<u64> {
        let summaries = || self.new_entries.iter().map(|entry| &entry.summary);
        // A file of a watched directory has no record count, and its times are those of an unidentified entry.
        let ends_ms = summaries()
            .filter(|summary| summary.kind != EntryKind::Legacy || summary.record_count > 0)
            .map(|summary| summary.time_ms.get_bounds().end);
        ends_ms
            .max()
            .filter(|_| summaries().any(|summary| summary.kind == EntryKind::Legacy))
    }

    /// Makes files count the same one of an ingress and an egress copy as live input, unless they have their own choice.
    pub fn adopt_live_meters(&mut self) {
        let ExporterStates { current, resent, .. } = &mut self.exporter_states;
        for state in [current].into_iter().chain(resent.as_mut().map(|(_, state)| state)) {
            let points = self
                .live_meters
                .select_for_files(&state.link_selector.list_counted_points());
            state.link_selector.set_counted_points(&points);
        }
    }

    /// Starts a link without an exporter state from the `encoded` one of another link.
    pub fn adopt_sibling_state(&mut self, encoded: &[u8], exporter: Option<IpAddr>) -> Result<()> {
        if !self.ledger.content.has_exporter_state() && !encoded.is_empty() {
            let mut sibling =
                ExporterStates::decode(encoded).context("cannot decode the exporter state of another link")?;
            exporter
                .into_iter()
                .for_each(|address| sibling.select_exporter(address));
            let mut output = CollectorOutput {
                records: &mut |_: &Record| {},
                defects: &mut Defects::default(),
                source: &"",
            };
            self.exporter_states
                .current
                .adopt_sessions(sibling.current, &mut output);
        }
        Ok(())
    }

    /// Returns false if the tap has never saved a record.
    pub fn has_entries(&self) -> bool {
        !(self.ledger.content.pages.is_empty()
            && self.new_entries.is_empty()
            && self.live_history.entries.is_empty()
            && self.ledger.incoming_moves.is_empty())
    }

    /// Returns the entries that may have records in `time_ms`.
    pub async fn find_entries(&mut self, time_ms: &SequenceSet) -> Result<Entries> {
        self.search_entries(time_ms, false).await
    }

    /// Like `find_entries`. With `may_use_log`, a page on nodes that are down counts as one unidentified entry if the
    /// retained log covers its part of `time_ms`.
    pub async fn search_entries(&mut self, time_ms: &SequenceSet, may_use_log: bool) -> Result<Entries> {
        let mut entries = self.new_entries.clone();
        entries.extend(self.live_history.entries.iter().cloned().map(Arc::new));
        entries.extend(FileEntry::list_incoming_moves(&self.ledger).map(Arc::new));
        for page in &self.ledger.content.pages {
            let shared_ms = page.time_ms.intersection(time_ms);
            if shared_ms.is_empty() {
                continue;
            }
            if !may_use_log {
                entries.extend_from_slice(self.pages.read_page(page, &self.ledger).await?);
            } else if let Some(page_entries) = self.pages.read_available_page(page, shared_ms).await? {
                entries.extend_from_slice(page_entries);
            } else {
                entries.push(FileEntry::from_time(EntryKind::Unidentified, &page.time_ms, &self.ledger).into());
            }
        }
        entries.retain(|entry| !entry.summary.time_ms.is_disjoint(time_ms));
        let continued_ids = BTreeSet::from_iter(entries.iter().flat_map(|entry| entry.summary.continued_ids.clone()));
        entries
            .retain(|entry| entry.summary.kind != EntryKind::Interrupted || !continued_ids.contains(&entry.summary.id));
        Ok(entries)
    }

    /// Returns a superset of the times of all entries, without reading a page.
    pub fn get_entry_times_ms(&self) -> SequenceSet {
        let entries = self
            .new_entries
            .iter()
            .map(Arc::as_ref)
            .chain(&self.live_history.entries);
        let page_times_ms = self.ledger.content.pages.iter().map(|page| &page.time_ms);
        let times_ms = entries.map(|entry| &entry.summary.time_ms).chain(page_times_ms);
        let moved_ms = self.ledger.incoming_moves.iter().map(|(time_ms, _)| time_ms);
        times_ms
            .flat_map(SequenceSet::ranges)
            .chain(moved_ms)
            .cloned()
            .collect()
    }

    /// Returns the part of `time_ms` in which an entry may still have records.
    pub async fn find_counted_times(&mut self, time_ms: &SequenceSet) -> Result<SequenceSet> {
        let entries = self.find_entries(time_ms).await?;
        Ok(time_ms.intersection(&self.collect_counted_times(entries.iter().map(Arc::as_ref))))
    }

    fn collect_counted_times<'a>(&self, entries: impl IntoIterator<Item = &'a FileEntry>) -> SequenceSet {
        (entries.into_iter())
            .flat_map(|entry| entry.summary.get_counted_ms(&self.ledger).ranges().to_vec())
            .collect()
    }

    /// Like `get_entry_times_ms`, but with the counted times of the entries in the pages that this round has read.
    fn estimate_counted_times(&self) -> SequenceSet {
        let moves = Vec::from_iter(FileEntry::list_incoming_moves(&self.ledger));
        let entries = self.new_entries.iter().map(Arc::as_ref);
        let time_ms = self.collect_counted_times(entries.chain(&self.live_history.entries).chain(&moves));
        self.ledger.content.pages.iter().fold(time_ms, |time_ms, page| {
            time_ms.union(&match self.pages.get_cached_page(page) {
                Some(entries) => self.collect_counted_times(entries.iter().map(Arc::as_ref)),
                None => page.time_ms.clone(),
            })
        })
    }

    /// Adds the file at `path`, whose records are in `record_ms`, to the series of nfdump's files. Returns the new marks and
    /// retractions of missing files.
    pub fn add_row_file(
        &mut self,
        path: &Path,
        rows: FileRows,
        record_ms: &SequenceSet,
        exporters: &LinkExporters,
    ) -> Vec<DatedQuality> {
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        let history = LinkHistory {
            live_ms: self.collect_counted_times(&self.live_history.entries),
            withdrawn_ms: self.ledger.get_all_withdrawn_ms(),
            exporters,
        };
        if self.exporter_states.current.row_files.is_empty() {
            let earlier_ms = self.estimate_counted_times();
            self.exporter_states.current.row_files.set_earlier_times(&earlier_ms);
        }
        let changes = (self.exporter_states.current.row_files).add_file(name, &rows, record_ms, &history);
        for dated in changes.iter().filter(|dated| !dated.quality.is_retraction()) {
            let [from, to] = [dated.time_ms.start, dated.time_ms.end].map(format_time);
            tracing::warn!(
                "a file of nfdump is missing, so the intervals from {from} to {to} are partial until it is sent"
            );
        }
        changes
    }

    pub fn add_entry(&mut self, entry: FileEntry) {
        self.new_entries.push(Arc::new(entry));
    }

    pub fn is_full(&self) -> bool {
        let digest_count: usize = self.new_entries.iter().map(|entry| entry.digests.len()).sum();
        self.has_marks
            || self.read_file_count >= MAX_ROUND_FILE_COUNT
            || self.read_file_count > 0 && digest_count as u64 >= get_digest_limit()
    }

    /// All records of the added entries must be saved.
    pub async fn commit_entries(mut self: Box<Self>) -> Result<()> {
        if self.read_file_count > 0 && self.exporter_states.has_totals() {
            let max_bytes = self.store.fetch_totals_budget().await?;
            self.exporter_states.limit_totals(max_bytes as usize);
        }
        let exporter_state = match self.read_file_count {
            0 if self.find_legacy_end().is_none() => self.ledger.content.exporter_state.clone(),
            _ => {
                let encoded = with_store_version(&*self.store, || self.exporter_states.encode());
                Some(self.store.write_value(encoded).await?.0)
            }
        };
        let pages = self.pages.append_entries(&self.ledger, self.new_entries).await?;
        self.store.commit_ledger(LedgerContent { pages, exporter_state }).await
    }
}

/// Runs `work` under the schema version of the stored exporter state. Taps of the previous release read it until the upgrade is finished.
fn with_store_version<T>(store: &dyn LedgerStore, work: impl FnOnce() -> T) -> T {
    splitpath_record::with_schema_version(store.get_cluster_version(), work)
}

/// Returns entries for the saved files that no intact page lists.
fn recover_entries(ledger: &Ledger, watermark_ms: u64) -> Result<Vec<FileEntry>> {
    let mut entries = Vec::new();
    for (version, shared_position) in &ledger.uncommitted_positions {
        for position in split_position(shared_position)? {
            entries.extend(
                list_legacy_files(&position, watermark_ms)?
                    .into_iter()
                    .map(FileEntry::from),
            );
            if position.starts_with(POSITION_TAG) {
                let RoundPosition { ledger_version, files } = decode_position(POSITION_TAG, &position)?;
                // The position of an earlier round is committed, or is listed under its own version.
                entries.extend(files.into_iter().filter(|_| ledger_version == *version));
            }
        }
    }
    for page in ledger.content.pages.iter().filter(|page| page.entries.is_none()) {
        entries.push(FileEntry::from_time(EntryKind::Unidentified, &page.time_ms, ledger));
    }
    Ok(entries)
}
