//! A round: the time from locking the ledger to committing the files that were sent meanwhile.

use super::entry::{EntryKind, FileEntry, FileSummary, LIVE_POSITION_TAG};
use super::legacy::list_legacy_files;
use super::pages::{Entries, PageStore, get_page_bytes};
use crate::position_encoding::{decode_position, encode_position};
use crate::shared_position::split_position;
use crate::tally::sample_digests;
use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_netflow::Collector;
use splitpath_record::{Ledger, LedgerContent, LedgerPage, SequenceSet};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

const POSITION_TAG: &[u8] = b"F\x03";
const EXPORTER_STATE_TAG: &[u8] = b"E\x01";
/// A round ends at this many entries or digests, which bounds the source position and the memory.
const MAX_ROUND_FILE_COUNT: usize = 128;
const MAX_ROUND_DIGEST_COUNT: usize = 1 << 22;
/// Every batch carries the position, so it has all digests only of the round's first records, and samples after them.
const MAX_POSITION_DIGEST_COUNT: usize = 2048;
const OPEN_FILE_SAMPLE_COUNT: usize = 128;
const READ_FILE_SAMPLE_COUNT: usize = 16;

/// The source position: what the round has read so far.
#[derive(Default, Serialize, Deserialize)]
struct RoundPosition {
    ledger_version: u64,
    files: Vec<FileEntry>,
}

/// The decoder's state between files.
#[derive(Default)]
pub(super) struct ExporterStates {
    pub current: Collector,
    /// The state of the files that are sent again after a withdrawal, and the number of withdrawals when it began.
    /// `current` has counted their running totals already.
    pub resent: Option<(usize, Collector)>,
}

impl ExporterStates {
    fn encode(&self) -> Bytes {
        if self.current.is_empty() && self.resent.is_none() {
            return Bytes::new();
        }
        let resent = self
            .resent
            .as_ref()
            .map(|(count, collector)| (count, Bytes::from(collector.encode())));
        encode_position(EXPORTER_STATE_TAG, &(Bytes::from(self.current.encode()), resent))
    }

    fn decode(encoded: &[u8]) -> Result<Self> {
        if encoded.is_empty() {
            return Ok(Self::default());
        }
        let (current, resent): (Bytes, Option<(usize, Bytes)>) = decode_position(EXPORTER_STATE_TAG, encoded)?;
        let resent = resent
            .map(|(count, encoded)| anyhow::Ok((count, Collector::decode(&encoded)?)))
            .transpose()?;
        Ok(Self {
            current: Collector::decode(&current)?,
            resent,
        })
    }
}

pub(super) struct LedgerRound {
    ledger: Arc<Ledger>,
    position: RoundPosition,
    new_entries: Entries,
    /// Those in the live source's position. That source commits them.
    live_entries: Entries,
    digest_count: usize,
    pub exporter_states: ExporterStates,
}

impl LedgerRound {
    /// Locks the ledger. `watermark_ms` is the tap's.
    pub fn begin(pages: &mut PageStore, watermark_ms: u64) -> Result<Self> {
        let (ledger_version, ledger) = pages.store.lock_ledger()?;
        let new_entries = recover_entries(&ledger, watermark_ms)?
            .into_iter()
            .map(Arc::new)
            .collect();
        let exporter_states = match &ledger.content.exporter_state {
            Some(blobs) => {
                ExporterStates::decode(&pages.store.read_value(blobs)?).context("cannot decode the exporter state")?
            }
            None => {
                let ends_ms = ledger.content.pages.iter().map(|page| page.time_ms.get_bounds().end);
                ExporterStates {
                    current: Collector::without_history(ends_ms.fold(watermark_ms, u64::max)),
                    resent: None,
                }
            }
        };
        let position = RoundPosition {
            ledger_version,
            files: Vec::new(),
        };
        let mut live_entries = Entries::new();
        for part in split_position(&pages.store.get_initial_position())? {
            if part.starts_with(LIVE_POSITION_TAG) {
                live_entries = decode_position(LIVE_POSITION_TAG, &part)?;
            }
        }
        Ok(Self {
            ledger,
            position,
            new_entries,
            live_entries,
            digest_count: 0,
            exporter_states,
        })
    }

    pub fn get_withdrawals_ms(&self) -> &[Range<u64>] {
        &self.ledger.withdrawals_ms
    }

    fn list_pages(&self, time_ms: &SequenceSet) -> impl Iterator<Item = &LedgerPage> {
        self.ledger
            .content
            .pages
            .iter()
            .filter(|page| !page.time_ms.is_disjoint(time_ms))
    }

    pub fn has_entries(&self) -> bool {
        !(self.ledger.content.pages.is_empty() && self.new_entries.is_empty() && self.live_entries.is_empty())
    }

    /// Returns the size of the pages that `find_entries` would read.
    pub fn count_page_bytes(&self, time_ms: &SequenceSet) -> u64 {
        self.list_pages(time_ms).map(get_page_bytes).sum()
    }

    /// Returns the files that may have records in `time_ms`.
    pub fn find_entries(&self, pages: &mut PageStore, time_ms: &SequenceSet) -> Result<Entries> {
        let is_overlapping = |entry: &&Arc<FileEntry>| !entry.summary.time_ms.is_disjoint(time_ms);
        let mut entries: Entries = self
            .new_entries
            .iter()
            .chain(&self.live_entries)
            .filter(is_overlapping)
            .cloned()
            .collect();
        for page in self.list_pages(time_ms) {
            entries.extend(pages.read_page(page)?.iter().filter(is_overlapping).cloned());
        }
        let complete_entries = entries.iter().filter(|entry| entry.summary.kind == EntryKind::Complete);
        let continued_sums =
            BTreeSet::from_iter(complete_entries.flat_map(|entry| entry.summary.continued_sums.iter().copied()));
        entries.retain(|entry| {
            entry.summary.kind != EntryKind::Interrupted || !continued_sums.contains(&entry.summary.digest_sum)
        });
        // A position can still have the smaller sample of a live entry that is committed.
        let mut live_entries = Vec::from_iter(entries.extract_if(.., |entry| entry.summary.kind == EntryKind::Live));
        live_entries.sort_by_key(|entry| (entry.summary.withdrawal_count, entry.digests.len()));
        let by_sum = BTreeMap::from_iter(live_entries.into_iter().map(|entry| (entry.summary.digest_sum, entry)));
        entries.extend(by_sum.into_values());
        Ok(entries)
    }

    pub fn add_live_entries(&mut self, entries: Vec<FileEntry>) {
        self.new_entries.extend(entries.into_iter().map(Arc::new));
    }

    fn create_position_entry(&self, summary: FileSummary, digests: &[u64], sample_count: usize) -> FileEntry {
        let max_count = if self.digest_count + digests.len() <= MAX_POSITION_DIGEST_COUNT {
            usize::MAX
        } else {
            sample_count
        };
        FileEntry {
            summary: FileSummary {
                kind: EntryKind::Interrupted,
                ..summary
            },
            digests: sample_digests(digests, max_count),
        }
    }

    pub fn add_entry(&mut self, summary: FileSummary, digests: &[u64]) {
        self.position
            .files
            .push(self.create_position_entry(summary.clone(), digests, READ_FILE_SAMPLE_COUNT));
        self.digest_count += digests.len();
        self.new_entries.push(Arc::new(FileEntry {
            summary,
            digests: digests.to_vec(),
        }));
    }

    pub fn has_read_files(&self) -> bool {
        !self.position.files.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.position.files.len() >= MAX_ROUND_FILE_COUNT || self.digest_count >= MAX_ROUND_DIGEST_COUNT
    }

    /// `open_file` is the summary and the digests of the part of a further file that was read.
    pub fn encode_position(&mut self, open_file: Option<(FileSummary, &[u64])>) -> Bytes {
        let file_count = self.position.files.len();
        let entry =
            open_file.map(|(summary, digests)| self.create_position_entry(summary, digests, OPEN_FILE_SAMPLE_COUNT));
        self.position.files.extend(entry);
        let encoded = encode_position(POSITION_TAG, &self.position);
        self.position.files.truncate(file_count);
        encoded
    }

    /// All records of the added entries must be saved.
    pub fn commit_entries(self, pages: &mut PageStore) -> Result<()> {
        let intact_pages = Vec::from_iter(
            self.ledger
                .content
                .pages
                .iter()
                .filter(|page| page.entries.is_some())
                .cloned(),
        );
        let exporter_state = match self.has_read_files() {
            true => Some(pages.store.write_value(self.exporter_states.encode())?),
            false => self.ledger.content.exporter_state.clone(),
        };
        let content = LedgerContent {
            pages: pages.append_entries(&intact_pages, &self.new_entries)?,
            exporter_state,
        };
        pages.store.commit_ledger(content)
    }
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
        let (time_ms, withdrawal_count) = (page.time_ms.clone(), ledger.withdrawals_ms.len());
        entries.push(
            FileSummary {
                kind: EntryKind::Unidentified,
                time_ms,
                withdrawal_count,
                ..<_>::default()
            }
            .into(),
        );
    }
    Ok(entries)
}
