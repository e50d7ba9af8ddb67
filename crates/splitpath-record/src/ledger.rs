//! The interface to a tap's ledger, in which the cluster records the files that the tap has sent.

use crate::{BlobRef, Digest, PieceQuery, SavedPieces, SequenceSet};
use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;

/// These bound the ledger's share of the control state.
const MAX_WITHDRAWAL_COUNT: usize = 32;
const MAX_RANGE_COUNT: usize = 8;

/// The blobs whose concatenation is one value, or `None` if one of them is lost.
pub type LedgerValue = Option<Vec<BlobRef>>;

/// The encoded entries of some files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerPage {
    /// Includes all event times at which the files have records.
    pub time_ms: SequenceSet,
    pub file_count: u64,
    pub entries: LedgerValue,
}

/// What the holder of the lock replaces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerContent {
    /// In the order of sending.
    pub pages: Vec<LedgerPage>,
    /// The templates and running totals with which the next file is decoded.
    pub exporter_state: LedgerValue,
}

impl Default for LedgerContent {
    fn default() -> Self {
        Self {
            pages: Vec::new(),
            exporter_state: Some(Vec::new()),
        }
    }
}

impl LedgerContent {
    pub fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.pages
            .iter()
            .map(|page| &page.entries)
            .chain([&self.exporter_state])
            .flatten()
            .flatten()
    }

    /// Returns whether files have left any state in the decoder.
    pub fn has_exporter_state(&self) -> bool {
        self.exporter_state.iter().flatten().any(|blob| blob.length > 0)
    }

    pub fn collect_digests(&self) -> BTreeSet<Digest> {
        self.list_blobs().map(|blob| blob.digest).collect()
    }

    /// States that records of `time_ms` may count which neither the ledger nor the tap's position knows.
    pub fn add_lost_page(&mut self, time_ms: Range<u64>) {
        self.pages.push(LedgerPage {
            time_ms: time_ms.into(),
            file_count: 0,
            entries: None,
        });
    }

    /// Drops each value that has a blob in `lost`.
    pub fn remove_lost_blobs(&mut self, lost: &BTreeSet<Digest>) {
        let entries = self.pages.iter_mut().map(|page| &mut page.entries);
        for value in entries.chain([&mut self.exporter_state]) {
            value.take_if(|blobs| blobs.iter().any(|blob| lost.contains(&blob.digest)));
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub content: LedgerContent,
    /// The source positions of streams that ended without a commit, each with the ledger's version at that time.
    pub uncommitted_positions: Vec<(u64, Bytes)>,
    /// The ranges of the latest withdrawals of the tap's records, oldest first. A loss of data adds an empty one.
    pub withdrawals_ms: Vec<Range<u64>>,
    /// The number of withdrawals before those.
    #[serde(with = "crate::since_v3")]
    dropped_withdrawal_count: usize,
    /// Records in `doubtful_ms` may be lost or withdrawn if they were saved before this many withdrawals.
    #[serde(with = "crate::since_v3")]
    doubtful_withdrawal_count: usize,
    #[serde(with = "crate::since_v3")]
    doubtful_ms: SequenceSet,
    /// Withdrawn time for which a live tap may have saved further records without a restart.
    #[serde(with = "crate::since_v3")]
    pub refilled_ms: SequenceSet,
    /// The ranges in which records were moved here from other taps, each with `count_withdrawals` at that time.
    #[serde(with = "crate::since_v5")]
    pub incoming_moves: Vec<(Range<u64>, usize)>,
}

impl Ledger {
    pub fn count_withdrawals(&self) -> usize {
        self.dropped_withdrawal_count + self.withdrawals_ms.len()
    }

    /// Returns `count_withdrawals` as of the last listed withdrawal that is neither a loss nor cancelled, or 0.
    pub fn get_last_withdrawal_number(&self) -> u32 {
        let index = self.withdrawals_ms.iter().rposition(|time_ms| !time_ms.is_empty());
        index.map_or(0, |index| self.dropped_withdrawal_count + index + 1) as u32
    }

    /// Returns the time that is known to have been withdrawn after the first `withdrawal_count` withdrawals.
    pub fn get_withdrawn_ms(&self, withdrawal_count: usize) -> SequenceSet {
        let skipped_count = withdrawal_count.saturating_sub(self.dropped_withdrawal_count);
        self.withdrawals_ms.iter().skip(skipped_count).cloned().collect()
    }

    /// Returns the further time in which records that were saved after `withdrawal_count` withdrawals may not count.
    pub fn get_doubtful_ms(&self, withdrawal_count: usize) -> SequenceSet {
        match withdrawal_count < self.doubtful_withdrawal_count {
            true => self.doubtful_ms.difference(&self.get_withdrawn_ms(withdrawal_count)),
            false => SequenceSet::default(),
        }
    }

    /// Returns the union of `get_withdrawn_ms` and `get_doubtful_ms`.
    pub fn get_changed_ms(&self, withdrawal_count: usize) -> SequenceSet {
        self.get_withdrawn_ms(withdrawal_count)
            .union(&self.get_doubtful_ms(withdrawal_count))
    }

    /// Returns a superset of the time of all withdrawals, including those that are no longer listed.
    pub fn get_all_withdrawn_ms(&self) -> SequenceSet {
        match self.dropped_withdrawal_count {
            0 => self.get_withdrawn_ms(0),
            _ => self.get_changed_ms(0),
        }
    }

    /// A running live tap can add records from `live_from_ms` on.
    pub fn add_withdrawal(&mut self, time_ms: Range<u64>, live_from_ms: u64) {
        let mut refilled_ms = self.refilled_ms.difference(&time_ms.clone().into());
        refilled_ms.insert_range(time_ms.start.max(live_from_ms)..time_ms.end);
        self.refilled_ms = refilled_ms.limit_range_count(MAX_RANGE_COUNT);
        self.withdrawals_ms.push(time_ms);
        while self.withdrawals_ms.len() > MAX_WITHDRAWAL_COUNT {
            let dropped_ms = self.withdrawals_ms.remove(0);
            self.dropped_withdrawal_count += 1;
            self.add_doubt(self.dropped_withdrawal_count, dropped_ms.into());
        }
    }

    /// States that a live tap has saved late records in `slices_ms`.
    pub fn add_late_live_records(&mut self, slices_ms: &SequenceSet) {
        let refilled_ms = self.get_withdrawn_ms(0).intersection(slices_ms);
        self.refilled_ms = self.refilled_ms.union(&refilled_ms).limit_range_count(MAX_RANGE_COUNT);
    }

    /// States that any record in `time_ms` that was saved so far may be lost.
    pub fn add_loss(&mut self, time_ms: SequenceSet) {
        self.add_withdrawal(0..0, u64::MAX);
        self.add_doubt(self.count_withdrawals(), time_ms);
    }

    /// States that records of `time_ms` were moved here. The count of withdrawals rises, so that a running tap notices.
    pub fn add_incoming_move(&mut self, time_ms: Range<u64>) {
        self.add_withdrawal(0..0, u64::MAX);
        self.incoming_moves.push((time_ms, self.count_withdrawals()));
        if self.incoming_moves.len() > MAX_RANGE_COUNT {
            let (oldest_ms, _) = self.incoming_moves.remove(0);
            let (next_ms, _) = &mut self.incoming_moves[0];
            *next_ms = oldest_ms.start.min(next_ms.start)..oldest_ms.end.max(next_ms.end);
        }
    }

    fn add_doubt(&mut self, withdrawal_count: usize, time_ms: SequenceSet) {
        self.doubtful_withdrawal_count = self.doubtful_withdrawal_count.max(withdrawal_count);
        self.doubtful_ms = self.doubtful_ms.union(&time_ms).limit_range_count(MAX_RANGE_COUNT);
    }
}

/// The batches from which a withdrawal has removed `time_ms`.
#[derive(Clone, Debug)]
pub struct WithdrawnBatches {
    pub time_ms: Range<u64>,
    /// The length of the withdrawn prefix of each retained stream, by epoch.
    pub batch_counts: BTreeMap<u32, u64>,
}

/// The live input whose withdrawal was cancelled. Its replacement may still arrive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredInput {
    pub time_ms: SequenceSet,
    /// The input ends with the first `batch_count` batches of the stream `epoch`.
    pub epoch: u32,
    pub batch_count: u64,
}

impl RestoredInput {
    pub fn add_cancellation(&mut self, time_ms: Range<u64>, epoch: u32, batch_count: u64) {
        self.time_ms = self.time_ms.union(&time_ms.into()).limit_range_count(MAX_RANGE_COUNT);
        (self.epoch, self.batch_count) = (self.epoch, self.batch_count).max((epoch, batch_count));
    }
}

/// A tap's ledger and the extent of its log, at one time.
#[derive(Clone, Debug, Default)]
pub struct LedgerStatus {
    pub ledger_version: u64,
    pub ledger: Arc<Ledger>,
    /// The slices of each retained stream, by epoch.
    pub stream_times_ms: BTreeMap<u32, Range<u64>>,
    /// The retained streams of files that were sent beside a live tap.
    pub supplement_epochs: SequenceSet,
    pub lock_holder_epoch: Option<u32>,
    /// The tap's withdrawals that the cluster still lists, oldest first.
    pub withdrawals: Vec<WithdrawnBatches>,
    /// See [`LedgerStore::reserve_times`].
    pub reserved_ms: SequenceSet,
    pub restored_input: RestoredInput,
}

impl LedgerStatus {
    pub fn get_stream_times_ms(&self, epochs: &SequenceSet) -> SequenceSet {
        let streams = self
            .stream_times_ms
            .iter()
            .filter(|&(&epoch, _)| epochs.contains(epoch.into()));
        streams.map(|(_, time_ms)| time_ms.clone()).collect()
    }
}

/// The state of a tap when a stream was opened.
#[derive(Clone, Debug, Default)]
pub struct RunStart {
    pub epoch: u32,
    /// For a supplement, it is that of the live stream.
    pub position: Bytes,
    pub is_supplement: bool,
    pub status: LedgerStatus,
    /// The retained streams that are neither finite nor supplements.
    pub live_epochs: SequenceSet,
    /// The number of each restore that can have lost records, with the ledger version in its backup. Oldest first.
    pub restores: Vec<LedgerCommit>,
    /// [`Ledger::get_last_withdrawal_number`] when the stream last locked the ledger, or 0.
    pub withdrawal_number: u32,
}

/// Identifies a round of a tap's ledger. Versions alone repeat after a restore.
#[derive(Clone, Copy, Debug, Default)]
pub struct LedgerCommit {
    /// That of the latest restore before the round, or 0.
    pub restore_number: u64,
    /// The version while the round held the lock.
    pub ledger_version: u64,
    /// [`Ledger::get_last_withdrawal_number`] during the round.
    pub withdrawal_number: u32,
}

impl RunStart {
    /// Returns the commit of this run's round with `ledger_version`.
    pub fn identify_commit(&self, ledger_version: u64) -> LedgerCommit {
        LedgerCommit {
            withdrawal_number: self.withdrawal_number,
            ledger_version,
            ..self.restores.last().copied().unwrap_or_default()
        }
    }

    /// Returns whether `commit` followed the restore of another backup.
    pub fn is_foreign_commit(&self, commit: LedgerCommit) -> bool {
        commit.restore_number > 0
            && (self.restores.iter()).all(|restore| restore.restore_number != commit.restore_number)
    }

    pub fn has_lost_commit(&self, commit: LedgerCommit) -> bool {
        let is_foreign = self.is_foreign_commit(commit);
        self.restores.iter().any(|restore| {
            commit.restore_number < restore.restore_number
                && (is_foreign || restore.ledger_version <= commit.ledger_version)
        })
    }
}

/// The timeout of [`LedgerStore::check_saved_batches`], or of a query with `may_postpone`, has expired.
#[derive(Debug)]
pub struct UnavailableBatches;

impl std::fmt::Display for UnavailableBatches {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("its saved records are unavailable")
    }
}

/// The arguments of [`LedgerStore::reserve_times`].
pub struct TimeReservation {
    pub time_ms: SequenceSet,
    /// The live streams whose backlog is saved first.
    pub awaited_epochs: SequenceSet,
    /// Returns whether the live stream `epoch`, saved up to `position`, has yet to read `ledger_version`.
    pub precedes_ledger: fn(epoch: u32, position: &[u8], ledger_version: u64) -> bool,
}

/// A request that the tap carries out, with retries, between two calls of its source. It never wakes its task.
pub type LedgerRequest<T> = Pin<Box<dyn Future<Output = Result<T>> + Send>>;

/// A stream's access to the ledger and the log of its tap. One request can be outstanding at a time.
pub trait LedgerStore: Send + Sync {
    fn get_run_start(&self) -> RunStart;

    /// Returns the status if another process has changed the ledger since the last call, or since the run's start.
    fn take_changed_status(&self) -> Option<LedgerStatus>;

    /// Returns the latest version in which the ledger was found unlocked, and the number of this stream's batches that were
    /// saved before that. Later holders of the lock compare their files with those batches.
    fn get_last_unlocked_version(&self) -> Option<(u64, u64)>;

    /// For a supplement, waits for the live tap's next request to a node, and returns the epoch and the saved position of
    /// its stream, or `None` once no such tap can save. Later queries read that stream up to that position.
    fn wait_for_live_position(&self) -> LedgerRequest<Option<(u32, Bytes)>>;

    fn count_saved_batches(&self) -> u64;

    /// Waits until no other process of the tap is sending files. Returns the ledger's version and the ledger.
    fn lock_ledger(&self) -> LedgerRequest<(u64, Arc<Ledger>)>;

    /// For a supplement that holds the lock, keeps the live tap from saving records that end in `reservation.time_ms` until
    /// the commit. Later queries include all that it saved before. Returns the ledger's new version, and the live tap's
    /// position after those records, or `None` if that tap has not acknowledged the reservation within the timeout.
    fn reserve_times(&self, reservation: TimeReservation) -> LedgerRequest<(u64, Option<Bytes>)>;

    /// Returns whether the source, which has sent records under a reservation, must commit because the live tap waits.
    fn is_release_due(&self) -> bool;

    /// For a live tap, requests the end of the reservation of `ledger_version`, and waits for it up to a timeout.
    fn wait_for_release(&self, ledger_version: u64) -> LedgerRequest<()>;

    /// Returns the cluster version at the time of the latest `lock_ledger`.
    fn get_cluster_version(&self) -> u8;

    /// Returns `None` if one of `blobs` was lost since the ledger was locked.
    fn read_value(&self, blobs: Vec<BlobRef>) -> LedgerRequest<Option<Bytes>>;

    /// Like `read_value`, but does not wait for holders that are down, provided that the retained log covers `time_ms`.
    /// It then returns `None` too.
    fn read_available_value(&self, blobs: Vec<BlobRef>, time_ms: SequenceSet) -> LedgerRequest<Option<Bytes>>;

    /// Requires the lock. Also returns the size that the nodes' disks allow the pages.
    fn write_value(&self, value: Bytes) -> LedgerRequest<(Vec<BlobRef>, u64)>;

    /// Returns the size that the nodes' disks allow the running totals of the exporter state. Needs cluster version 4.
    fn fetch_totals_budget(&self) -> LedgerRequest<u64>;

    /// Replaces the content, clears the uncommitted positions and releases the lock.
    fn commit_ledger(&self, content: LedgerContent) -> LedgerRequest<()>;

    fn read_pieces(&self, query: PieceQuery) -> LedgerRequest<SavedPieces>;

    /// Waits until each of the tap's records in `time_ms` is on a node or in a report. Until then, the locked ledger can
    /// list lost files.
    /// Returns the current ledger if it has learned of a loss since it was locked.
    fn check_saved_batches(&self, time_ms: SequenceSet, has_timeout: bool) -> LedgerRequest<Option<Arc<Ledger>>>;
}
