//! Enters a sample of the records from sockets and standard input in the ledger, so that a file cannot repeat them.
//!
//! The source position describes the records that are not yet in the ledger. A thread commits them, so that saving
//! never waits for the ledger's lock.

use super::entry::{EntryKind, FileEntry, FileSummary, LIVE_POSITION_TAG};
use super::ledger::LedgerRound;
use super::pages::PageStore;
use crate::position_encoding::{decode_position, encode_position};
use crate::tally::{RecordTally, sample_digests};
use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use splitpath_record::{LedgerStore, Record};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

const COMMIT_INTERVAL: Duration = Duration::from_secs(300);
/// How long the end of a run waits for its commit. After that, the next run commits the position's sample.
const FINAL_COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ENTRY_DIGEST_COUNT: usize = 8192;
/// Every batch carries these, for each uncommitted entry.
const POSITION_DIGEST_COUNT: usize = 16;
const MAX_UNCOMMITTED_ENTRY_COUNT: usize = 4;

/// The number of the tap's withdrawals, and the number of entries that were committed.
type CommitResult = Result<(usize, usize)>;

pub(crate) struct LiveSampler {
    pages: Arc<Mutex<PageStore>>,
    watermark_ms: u64,
    /// The sampled records of the open entry, the number of all its records, and the withdrawals known before them.
    tally: RecordTally,
    record_count: u64,
    withdrawal_count: usize,
    opened_at: Instant,
    /// Oldest first. The records of the first `saved_entry_count` are saved.
    closed_entries: Vec<FileEntry>,
    saved_entry_count: usize,
    running_commit: Option<mpsc::Receiver<CommitResult>>,
}

impl LiveSampler {
    pub fn new(store: Box<dyn LedgerStore>) -> Self {
        Self {
            pages: Arc::new(Mutex::new(PageStore::new(store))),
            watermark_ms: 0,
            tally: RecordTally::with_digest_limit(MAX_ENTRY_DIGEST_COUNT),
            record_count: 0,
            withdrawal_count: 0,
            opened_at: Instant::now(),
            closed_entries: Vec::new(),
            saved_entry_count: 0,
            running_commit: None,
        }
    }

    pub fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        self.close_entry();
        (self.closed_entries, self.watermark_ms) = (decode_position(LIVE_POSITION_TAG, position)?, watermark_ms);
        (self.saved_entry_count, self.running_commit) = (self.closed_entries.len(), None);
        self.withdrawal_count = self.pages.lock().store.fetch_status()?.0;
        Ok(())
    }

    /// Adds `record_count` records, which include `sample`. Returns the position after them.
    pub fn add_records(&mut self, sample: &[Record], record_count: u64) -> Bytes {
        self.collect_commit(Duration::ZERO);
        sample.iter().for_each(|record| self.tally.add_record(record));
        self.record_count += record_count;
        if self.opened_at.elapsed() >= COMMIT_INTERVAL && self.running_commit.is_none() {
            self.close_entry();
        }
        let closed_entries = self
            .closed_entries
            .iter()
            .map(|entry| entry.to_sample(POSITION_DIGEST_COUNT));
        let entries = Vec::from_iter(closed_entries.chain(self.describe_open_entry(POSITION_DIGEST_COUNT)));
        encode_position(LIVE_POSITION_TAG, &entries)
    }

    fn describe_open_entry(&self, max_digest_count: usize) -> Option<FileEntry> {
        let Self {
            record_count,
            withdrawal_count,
            ..
        } = *self;
        (self.tally.record_count > 0).then(|| FileEntry {
            summary: FileSummary {
                kind: EntryKind::Live,
                record_count,
                withdrawal_count,
                ..FileSummary::from_tally(&self.tally)
            },
            digests: sample_digests(self.tally.get_digests(), max_digest_count),
        })
    }

    fn close_entry(&mut self) {
        self.closed_entries
            .extend(self.describe_open_entry(MAX_ENTRY_DIGEST_COUNT));
        self.tally = RecordTally::with_digest_limit(MAX_ENTRY_DIGEST_COUNT);
        (self.record_count, self.opened_at) = (0, Instant::now());
    }

    /// Starts a commit if the saved `position` covers an entry that was closed since the last attempt.
    pub fn release_saved(&mut self, position: &[u8]) -> Result<()> {
        if let Some(newest) = self.closed_entries[self.saved_entry_count..].last() {
            let saved_entries: Vec<FileEntry> = decode_position(LIVE_POSITION_TAG, position)?;
            if saved_entries
                .iter()
                .any(|saved| saved.summary.digest_sum == newest.summary.digest_sum)
            {
                self.start_commit();
            }
        } else if self.running_commit.is_none() && self.closed_entries.len() > MAX_UNCOMMITTED_ENTRY_COUNT {
            let merged = FileEntry::merge_entries(EntryKind::Live, self.closed_entries.iter(), MAX_ENTRY_DIGEST_COUNT);
            (self.closed_entries, self.saved_entry_count) = (vec![merged], 1);
        }
        Ok(())
    }

    /// All added records must be saved.
    pub fn finish_run(&mut self) {
        self.collect_commit(FINAL_COMMIT_TIMEOUT);
        self.close_entry();
        if self.running_commit.is_none() && !self.closed_entries.is_empty() {
            self.start_commit();
            self.collect_commit(FINAL_COMMIT_TIMEOUT);
        }
    }

    fn start_commit(&mut self) {
        let (pages, entries, watermark_ms) = (self.pages.clone(), self.closed_entries.clone(), self.watermark_ms);
        let (sender, receiver) = mpsc::channel();
        (self.saved_entry_count, self.running_commit) = (entries.len(), Some(receiver));
        std::thread::spawn(move || sender.send(commit_entries(&mut pages.lock(), entries, watermark_ms)));
    }

    fn collect_commit(&mut self, timeout: Duration) {
        let Some(Ok(result)) = self
            .running_commit
            .as_ref()
            .map(|receiver| receiver.recv_timeout(timeout))
        else {
            return;
        };
        self.running_commit = None;
        match result {
            Ok((withdrawal_count, entry_count)) => {
                self.closed_entries.drain(..entry_count);
                self.saved_entry_count -= entry_count;
                self.withdrawal_count = withdrawal_count;
            }
            Err(error) => tracing::warn!("cannot add the sample of live records to the ledger: {error:#}"),
        }
    }
}

fn commit_entries(pages: &mut PageStore, entries: Vec<FileEntry>, watermark_ms: u64) -> CommitResult {
    if let (withdrawal_count, true) = pages.store.fetch_status()? {
        return Ok((withdrawal_count, 0));
    }
    let mut round = LedgerRound::begin(pages, watermark_ms)?;
    let counts = (round.get_withdrawals_ms().len(), entries.len());
    round.add_live_entries(entries);
    round.commit_entries(pages).map(|()| counts)
}
