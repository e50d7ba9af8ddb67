//! Keeps a live tap from repeating saved records: those of files, those whose withdrawal was cancelled, and those of
//! earlier runs if its input can start again.
//!
//! A batch is compared with the log only if it shares a slice with such records.

use super::concurrent_input::{compare_streams, create_unverified_query, find_shared_times, mark_duplicates};
use super::ledger::LedgerRound;
use super::live_history::{LiveHistory, VerifiedInput};
use super::matcher::{MatchedPiece, PieceMatcher};
use super::refusal::{Conflicts, RefusalCause};
use super::repeated_evidence::Novelty;
use super::repeated_pieces::RepeatedPieces;
use super::resemblance::MatchSummary;
use super::task::Task;
use anyhow::Result;
use bytes::Bytes;
use splitpath_record::tcp_flags::SYN;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{
    BatchBuilder, CandidateFilter, LedgerStore, PieceFilter, PieceQuery, Record, RecordBuffer, RecordDigest, RunStart,
    SequenceSet, Source, SourceQuality, TimeFilter,
};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What the comparison needs if the input has running totals.
struct RunningTotals {
    /// The streams of files.
    file_epochs: SequenceSet,
    /// A record with such an end can be another exporter's delta, which includes no saved bytes.
    delta_ends_ms: SequenceSet,
}

/// The result of the comparison of one batch.
#[derive(Default)]
struct Decision {
    repeats: RepeatedPieces,
    /// What is unsaved of the running totals that include saved records, by their index.
    remainders: BTreeMap<usize, RecordDigest>,
    /// The time in which other records may repeat saved ones.
    doubtful_ms: SequenceSet,
}

/// The search for records that both this tap and a concurrent command have saved.
enum ConcurrentCheck {
    Idle,
    /// Begins once the batches so far are saved.
    AwaitingSave,
    /// Has the version of the ledger, and returns the intervals to mark.
    Running(u64, Task<Result<SequenceSet>>),
    /// Begins again once `get_last_unlocked_version` returns another value.
    Failed(Option<(u64, u64)>),
}

pub(crate) struct LiveCheck {
    store: Arc<dyn LedgerStore>,
    /// With the latest ledger and streams.
    start: RunStart,
    watermark_ms: u64,
    history: LiveHistory,
    /// The earlier live input that the input can repeat.
    repeatable: LiveHistory,
    /// This many batches of the tap's own stream have input of earlier processes.
    own_batch_count: u64,
    /// Includes the slices of all records that the input can repeat.
    compared_ms: SequenceSet,
    /// The end of the slices of this run's batches.
    run_end_ms: u64,
    /// The value of `run_end_ms` at the last cancellation of a withdrawal, whose range can reach far into the future.
    restored_until_ms: u64,
    /// The time in which the records of the current batch are taken to be counted already.
    excluded_ms: SequenceSet,
    pending_batch: Option<(RecordBuffer, Task<Decision>)>,
    concurrent_check: ConcurrentCheck,
    /// That of the current batch.
    pub batch_sequence: u64,
    /// The batch count of `get_last_unlocked_version`, before the latest `take_changed_status`.
    confirmed_batch_count: u64,
    /// The ledger version in the position of the previous batch, or at the start of the run.
    acknowledged_version: u64,
    /// The ledger version of the last reservation for which a batch has waited.
    awaited_version: Option<u64>,
}

impl LiveCheck {
    /// `is_repeatable` says that the input may deliver what an earlier run has received. `watermark_ms` is the tap's.
    pub fn new(store: Arc<dyn LedgerStore>, is_repeatable: bool, watermark_ms: u64) -> Result<Self> {
        let start = store.get_run_start();
        let mut history = LiveHistory::from_run_start(&start, watermark_ms)?;
        history.begin_run(&start);
        let mut check = Self {
            store,
            acknowledged_version: start.status.ledger_version,
            awaited_version: None,
            start,
            watermark_ms,
            repeatable: if is_repeatable {
                history.clone()
            } else {
                LiveHistory::default()
            },
            history,
            own_batch_count: 0,
            compared_ms: SequenceSet::default(),
            run_end_ms: 0,
            restored_until_ms: 0,
            excluded_ms: SequenceSet::default(),
            pending_batch: None,
            concurrent_check: ConcurrentCheck::Idle,
            batch_sequence: 0,
            confirmed_batch_count: 0,
        };
        check.update_compared_times()?;
        Ok(check)
    }

    /// States that later input can repeat the records so far, all of which must be saved.
    pub fn include_saved_batches(&mut self) -> Result<()> {
        self.own_batch_count = self.store.count_saved_batches();
        self.repeatable = self.history.clone();
        self.update_compared_times()
    }

    /// States that an earlier process has received the current batch. Returns whether the reports count records that
    /// follow the tap's position, as after the restore of a backup of 0.1.0. A lost page from time 0 has their time.
    pub fn exclude_unpositioned_time(&mut self) -> bool {
        let ledger = &self.start.status.ledger;
        let pages = (ledger.content.pages.iter()).filter(|page| page.entries.is_none() && page.time_ms.contains(0));
        self.excluded_ms = SequenceSet::from_iter(pages.map(|page| page.time_ms.ranges()[0].clone()))
            .difference(&ledger.get_changed_ms(0));
        !self.excluded_ms.is_empty()
    }

    /// Takes the files and withdrawals since the last call into account.
    pub fn follow_ledger(&mut self) -> Result<()> {
        let batch_count = self.store.get_last_unlocked_version().map_or(0, |(_, count)| count);
        let confirmed_count = std::mem::replace(&mut self.confirmed_batch_count, batch_count);
        let Some(status) = self.store.take_changed_status() else {
            self.history
                .retractions
                .remove_batches((self.start.epoch, confirmed_count));
            return Ok(());
        };
        self.history.apply_ledger(&status);
        if status.restored_input != self.start.status.restored_input {
            self.restored_until_ms = self.run_end_ms;
        }
        self.start.status = status;
        self.update_compared_times()
    }

    /// Schedules a check after each release of the ledger's lock. Returns whether the batches so far, with the current one,
    /// must be saved before the next call.
    pub fn schedule_concurrent_check(&mut self) -> bool {
        let RunStart { epoch, ref status, .. } = self.start;
        let ledger_version = status.ledger_version;
        let verified = self.history.verified.get_or_insert(VerifiedInput {
            ledger_version,
            epoch,
            sequence: 0,
        });
        let last_unlocked = self.store.get_last_unlocked_version();
        if let Some((_, batch_count)) = last_unlocked.filter(|&(version, _)| version == verified.ledger_version) {
            verified.epoch = epoch;
            verified.sequence = batch_count;
        }
        let is_saved = match self.concurrent_check {
            ConcurrentCheck::Running(..) => return false,
            ConcurrentCheck::Failed(failed_at) if failed_at == last_unlocked => return false,
            ConcurrentCheck::Idle | ConcurrentCheck::Failed(_) => false,
            ConcurrentCheck::AwaitingSave => true,
        };
        self.concurrent_check = ConcurrentCheck::Idle;
        if verified.ledger_version == ledger_version || status.lock_holder_epoch.is_some() {
            return false;
        }
        let shared_ms = find_shared_times(status, &self.history.entries);
        if shared_ms.is_empty() {
            verified.ledger_version = ledger_version;
        } else if is_saved {
            let query = PieceQuery {
                has_timeout: true,
                ..create_unverified_query(&shared_ms, &self.history.epochs, verified)
            };
            let task = Task::new(compare_streams(
                self.store.clone(),
                query,
                status.supplement_epochs.clone(),
            ));
            self.concurrent_check = ConcurrentCheck::Running(ledger_version, task);
        } else {
            self.concurrent_check = ConcurrentCheck::AwaitingSave;
        }
        matches!(self.concurrent_check, ConcurrentCheck::AwaitingSave)
    }

    /// Returns the intervals to mark, or `None` while a request is outstanding.
    fn poll_concurrent_check(&mut self) -> Option<SequenceSet> {
        let (ConcurrentCheck::Running(version, task), Some(verified)) =
            (&mut self.concurrent_check, &mut self.history.verified)
        else {
            return Some(SequenceSet::default());
        };
        match task.poll_result()? {
            Ok(duplicated_ms) => {
                verified.ledger_version = *version;
                self.concurrent_check = ConcurrentCheck::Idle;
                Some(duplicated_ms)
            }
            Err(error) => {
                tracing::warn!("{error:#}; the comparison with a concurrent command's files will be retried");
                self.concurrent_check = ConcurrentCheck::Failed(self.store.get_last_unlocked_version());
                Some(SequenceSet::default())
            }
        }
    }

    fn get_compared_epochs(&self) -> SequenceSet {
        SequenceSet::from(0..u64::MAX).difference(&self.history.epochs.difference(&self.repeatable.epochs))
    }

    /// Returns the streams and the time of the live input whose withdrawal was cancelled.
    fn locate_restored_input(&self) -> (SequenceSet, SequenceSet) {
        let status = &self.start.status;
        let restored = &status.restored_input;
        let epochs = self.history.epochs.clone().take_before(u64::from(restored.epoch) + 1);
        let mut saved_ms = status.get_stream_times_ms(&epochs.clone().take_before(self.start.epoch.into()));
        saved_ms.insert_range(0..self.restored_until_ms);
        (epochs, saved_ms.intersection(&restored.time_ms))
    }

    fn open_ledger(&self) -> Result<LedgerRound> {
        let mut round = LedgerRound::open_unlocked(self.store.clone(), &self.start, self.watermark_ms)?;
        round.live_history = self.repeatable.clone();
        Ok(round)
    }

    fn update_compared_times(&mut self) -> Result<()> {
        let retained_ms = self.start.status.get_stream_times_ms(&self.get_compared_epochs());
        let (_, restored_ms) = self.locate_restored_input();
        self.compared_ms = self
            .open_ledger()?
            .get_entry_times_ms()
            .union(&retained_ms)
            .union(&restored_ms);
        Ok(())
    }

    /// Returns the part of the position that describes the live input, up to the records in `builder`.
    pub fn encode_position(&mut self, builder: &BatchBuilder) -> Bytes {
        self.history.add_times(&builder.get_slices_ms());
        let retractions = self.history.retractions.clone();
        self.record_retractions(builder);
        let encoded = self.history.encode(builder);
        self.history.retractions = retractions;
        encoded
    }

    fn record_retractions(&mut self, builder: &BatchBuilder) {
        let retractions = self.history.marks.list_valid_retractions(builder);
        self.history
            .retractions
            .add_batch((self.start.epoch, self.batch_sequence), retractions);
    }

    /// See [`Source::check_batch`](splitpath_record::Source::check_batch).
    pub fn check_batch(&mut self, builder: &mut BatchBuilder, source: &dyn Source) {
        if self.pending_batch.is_none() {
            let Some(duplicated_ms) = self.poll_concurrent_check() else {
                return;
            };
            self.history.marks.add_batch(builder);
            self.history.marks.limit_retractions(builder);
            self.record_retractions(builder);
            for mark in self.history.cancellations.drain(..) {
                builder.add_quality(mark.time_ms, mark.quality);
            }
            mark_duplicates(&duplicated_ms, builder);
            let slices_ms = builder.get_slices_ms();
            self.run_end_ms = self.run_end_ms.max(slices_ms.get_bounds().end);
            let excluded_ms = std::mem::take(&mut self.excluded_ms).intersection(&slices_ms);
            if !excluded_ms.is_empty() {
                drop_pieces(builder, &excluded_ms);
            }
            let reserved_ms = self.acknowledge_reservation();
            let is_compared = !slices_ms.is_disjoint(&self.compared_ms);
            if !is_compared && slices_ms.is_disjoint(&reserved_ms) {
                return self.update_evidence(builder, false);
            }
            let records = builder.take_records();
            let digests = records.list_digests();
            let reserved_records = digests.iter().filter(|record| reserved_ms.contains(record.end_ms));
            let reserved_ms =
                SequenceSet::from_iter(reserved_records.map(|record| record.get_start_ms()..record.end_ms + 1));
            let task = match is_compared || !reserved_ms.is_empty() {
                true => self.start_comparison(digests, slices_ms, source, reserved_ms),
                false => Task::new(std::future::ready(Decision::default())),
            };
            self.pending_batch = Some((records, task));
        }
        let (records, task) = self.pending_batch.as_mut().expect("the comparison has started");
        let Some(Decision {
            mut repeats,
            remainders,
            doubtful_ms,
        }) = task.poll_result()
        else {
            return;
        };
        let record_count = records.len();
        let mut saved_count = 0;
        for index in 0..record_count {
            let record = records.pop_record().expect("the index is below the length");
            let Some(remainder) = remainders.get(&index) else {
                saved_count += usize::from(!repeats.push_unsaved_pieces(&record, builder));
                continue;
            };
            record.cut_at_intervals(|_| repeats.next_index += 1);
            match remainder.byte_count {
                0 => saved_count += 1,
                _ => builder.push(&reduce_record(&record, remainder)),
            }
        }
        if saved_count > 0 {
            tracing::info!("{saved_count} of {record_count} received records are already saved");
        }
        for time_ms in doubtful_ms.ranges() {
            builder.add_quality(time_ms.clone(), SourceQuality::new_mark());
        }
        self.pending_batch = None;
        self.update_evidence(builder, repeats.repeated_count > 0 || !remainders.is_empty());
    }

    /// `has_saved_pieces` says that the comparison has removed some pieces from `builder`. Their messages are unknown.
    fn update_evidence(&self, builder: &mut BatchBuilder, has_saved_pieces: bool) {
        let changed_ms = self.start.status.ledger.get_changed_ms(0);
        if !has_saved_pieces && changed_ms.is_empty() {
            return;
        }
        let (mut evidence, slices_ms) = (builder.take_evidence(), builder.get_slices_ms());
        let novelty = Novelty {
            has_saved_pieces,
            has_new_pieces: !slices_ms.is_empty(),
        };
        novelty.apply_to(&mut evidence, &changed_ms);
        if has_saved_pieces {
            (evidence.assumptions).retain(|stated| !slices_ms.is_disjoint(&stated.record_time_ms.clone().into()));
        }
        builder.add_evidence(&mut evidence);
    }

    /// Returns the reserved times that bind the current batch. The first batch whose position has the version of a
    /// reservation is exempt: the command waits for it, and compares its files with it.
    fn acknowledge_reservation(&mut self) -> SequenceSet {
        let status = &self.start.status;
        match std::mem::replace(&mut self.acknowledged_version, status.ledger_version) == status.ledger_version {
            true => status.reserved_ms.clone(),
            false => SequenceSet::default(),
        }
    }

    /// `reserved_ms` covers the `records` that end in a reserved time.
    fn start_comparison(
        &mut self,
        records: Vec<RecordDigest>,
        slices_ms: SequenceSet,
        source: &dyn Source,
        reserved_ms: SequenceSet,
    ) -> Task<Decision> {
        let has_running_totals = source.has_running_totals();
        let version = self.start.status.ledger_version;
        let release = (!reserved_ms.is_empty() && self.awaited_version.replace(version) != Some(version))
            .then(|| self.store.wait_for_release(version));
        let mut query = PieceQuery {
            epochs: self.get_compared_epochs(),
            own_batch_count: self.own_batch_count,
            has_timeout: true,
            ..PieceQuery::new(PieceFilter::new(
                TimeFilter::default(),
                CandidateFilter::new(records.iter()).with_all_ends(has_running_totals),
            ))
        };
        let (restored_epochs, restored_ms) = self.locate_restored_input();
        if !slices_ms.is_disjoint(&restored_ms) {
            query.epochs = query.epochs.union(&restored_epochs);
            let restored = &self.start.status.restored_input;
            if restored.epoch == self.start.epoch {
                query.own_batch_count = query.own_batch_count.max(restored.batch_count);
            }
        }
        let round = self.open_ledger();
        let shared_ms = slices_ms.intersection(&self.compared_ms.align_ranges(SLICE_MS));
        let totals = has_running_totals.then(|| RunningTotals {
            file_epochs: SequenceSet::from(0..u64::MAX).difference(&self.history.epochs),
            delta_ends_ms: source.list_unlinked_delta_ends(),
        });
        Task::new(async move {
            let decision = async {
                if let Some(release) = release {
                    release.await?;
                }
                compare_records(&records, &shared_ms, reserved_ms, query, round?, totals).await
            };
            decision.await.unwrap_or_else(|error| {
                tracing::warn!(
                    "{error:#}; the intervals of {} records are marked as partial",
                    records.len()
                );
                Decision {
                    doubtful_ms: shared_ms,
                    ..Decision::default()
                }
            })
        })
    }
}

/// Removes the pieces that start in `time_ms`, and marks that time: late ones may not have been counted.
fn drop_pieces(builder: &mut BatchBuilder, time_ms: &SequenceSet) {
    let mut records = builder.take_records();
    while let Some(record) = records.pop_record() {
        let mut repeats = RepeatedPieces::default();
        let mut index = 0;
        record.cut_at_intervals(|piece| {
            if time_ms.contains(piece.start_ms) {
                repeats.insert_piece(index);
            }
            index += 1;
        });
        repeats.push_unsaved_pieces(&record, builder);
    }
    for range_ms in time_ms.ranges() {
        builder.add_quality(range_ms.clone(), SourceQuality::new_mark());
    }
}

/// Returns the `remainder` of `record`. The log does not tell the saved packets, so the result is an estimate.
fn reduce_record<'a>(record: &Record<'a>, remainder: &RecordDigest) -> Record<'a> {
    let packet_count =
        u128::from(record.packet_count) * u128::from(remainder.byte_count) / u128::from(record.byte_count);
    Record {
        start_ms: remainder.get_start_ms(),
        byte_count: remainder.byte_count,
        packet_count: packet_count as u64,
        tcp_flags: record.tcp_flags & !SYN,
        is_estimate: true,
        ..*record
    }
}

/// `shared_ms` has the slices that `records` share with saved ones, and `reserved_ms` their times that a command has
/// reserved for files which `round` does not list yet.
async fn compare_records(
    records: &[RecordDigest],
    shared_ms: &SequenceSet,
    mut reserved_ms: SequenceSet,
    query: PieceQuery,
    mut round: LedgerRound,
    totals: Option<RunningTotals>,
) -> Result<Decision> {
    let mut remainders = BTreeMap::new();
    // The bytes that a total repeats are spread over all of its time.
    let mut inflated_ms = SequenceSet::default();
    let mut repeats = RepeatedPieces::default();
    let mut summary = MatchSummary::default();
    let mut matches = Vec::new();
    let mut new_count = 0;
    let mut retained_from_ms = 0;
    let mut next_query = Some(query);
    while let Some(query) = next_query {
        let saved = round.store.read_pieces(query.clone()).await?;
        next_query = query.continue_after(&saved);
        retained_from_ms = saved.retained_from_ms;
        let mut matcher = PieceMatcher::new(saved, round.ledger.get_all_withdrawn_ms());
        let mut first_index = 0;
        for (record_index, record) in records.iter().enumerate() {
            if matcher.key_hashes.contains(&record.key_hash) {
                if let Some(totals) = totals.as_ref().filter(|_| !matcher.has_equal_piece(record)) {
                    if !totals.delta_ends_ms.contains(record.end_ms)
                        && let Some(rest) = matcher.subtract_saved_increases(record)
                    {
                        remainders.insert(record_index, rest);
                    }
                    let total = remainders.get(&record_index).unwrap_or(record);
                    let overlapping = total
                        .list_pieces()
                        .filter(|piece| matcher.note_overlapping_pieces(piece, &totals.file_epochs, None));
                    if overlapping.count() > 0 {
                        inflated_ms.insert_range(total.get_start_ms()..total.end_ms);
                    }
                }
                if !remainders.contains_key(&record_index) {
                    matcher.match_record(record, |_| false, &mut matches);
                    new_count += u64::from(matches.iter().any(MatchedPiece::is_new));
                    for (_, index) in matches.iter().zip(first_index..).filter(|(piece, _)| !piece.is_new()) {
                        repeats.insert_piece(index);
                    }
                }
            }
            first_index += record.list_pieces().count();
        }
        matcher.add_to_summary(&mut summary);
    }
    let mut conflicts = Conflicts::default();
    summary.add_conflicts(new_count, &mut conflicts);
    if conflicts.cause.is_some() {
        conflicts.add_times(RefusalCause::RunningTotals, &inflated_ms);
    }
    let expired_ms = shared_ms.clone().take_before(retained_from_ms);
    conflicts.add_times(
        RefusalCause::UnidentifiedRecords,
        &(round.find_counted_times(&expired_ms).await?).union(&reserved_ms.take_before(retained_from_ms)),
    );
    if conflicts.cause.is_some() {
        tracing::warn!("received records may repeat saved ones, so their intervals are marked as partial");
    }
    Ok(Decision {
        repeats,
        remainders,
        doubtful_ms: conflicts.intervals_ms,
    })
}
