//! A ledger and a log without a cluster, for tests and measurements.

pub use crate::live::spool_position::convert_position_to_version_2;

use anyhow::{Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use splitpath_proof::{BatchContext, Cause, Conditions, LinkProof, RangeHistory, unite_marks};
use splitpath_record::time::MAX_TIME_MS;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{
    Batch, BatchPieces, BlobRef, Digest, Ledger, LedgerContent, LedgerRequest, LedgerStatus, LedgerStore, PieceQuery,
    RunStart, SavedPieces, SequenceSet, Source, TimeReservation,
};
use splitpath_record::{Closure, CoverageEvidence};
use std::collections::BTreeMap;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

#[derive(Default)]
struct StoredLedger {
    proof: MemoryProof,
    ledger: Ledger,
    version: u64,
    run_start: RunStart,
    stream_times_ms: BTreeMap<u32, Range<u64>>,
    /// The epoch and the sequence number, the slice and the content of each block.
    blocks: Vec<((u32, u64), u64, Bytes)>,
    /// The batches of all streams are numbered together.
    batch_count: u64,
    /// The epoch and the sequence number of each batch that has had records.
    record_batch_numbers: Vec<(u32, u64)>,
    retained_from_ms: u64,
    /// The numbers of pieces that queries have read and returned.
    query_counts: [u64; 2],
    is_locked: bool,
    is_contended: bool,
    has_unresponsive_live_tap: bool,
    budget_bytes: Option<u64>,
    blobs: BTreeMap<Digest, Bytes>,
}

impl StoredLedger {
    fn update_status(&mut self) -> LedgerStatus {
        self.run_start.status = LedgerStatus {
            ledger_version: self.version,
            ledger: Arc::new(self.ledger.clone()),
            stream_times_ms: self.stream_times_ms.clone(),
            ..LedgerStatus::default()
        };
        self.run_start.status.clone()
    }
}

/// Clones share one ledger, which one source uses at a time.
#[derive(Clone, Default)]
pub struct MemoryLedger(Arc<Mutex<StoredLedger>>);

/// Stands in for the coordinator's proof of one link without declarations.
#[derive(Clone, Default)]
pub struct MemoryProof {
    proof: LinkProof,
    history: RangeHistory,
    withdrawal_count: u64,
}

impl MemoryProof {
    pub fn add_evidence(&mut self, evidence: &CoverageEvidence, watermark_ms: u64) {
        let context = BatchContext {
            withdrawal_count: self.withdrawal_count,
            watermark_ms,
        };
        self.proof.add_evidence(evidence, context, &mut self.history);
    }

    fn withdraw_records(&mut self, time_ms: Range<u64>) {
        self.history.join_parts();
        self.proof
            .withdraw_records(self.withdrawal_count, time_ms, &self.history);
        self.proof.confirm_withdrawal(self.withdrawal_count);
        self.withdrawal_count += 1;
    }

    /// Returns the intervals that lack messages if the input ends here, with `--until`.
    pub fn find_unproven_ms(&self) -> SequenceSet {
        let mut proof = self.proof.clone();
        proof.apply_closure(Closure::Stop, MAX_TIME_MS);
        proof.apply_closure(Closure::Until, MAX_TIME_MS);
        let mut findings = proof.find_unproven(Conditions {
            exporters: &<_>::default(),
            watermark_ms: MAX_TIME_MS,
            ranges_from_ms: 0,
            disabled_rules: &[],
        });
        findings.retain(|finding| !matches!(finding.cause, Cause::Assumption(_)));
        unite_marks(&findings)
    }
}

impl MemoryLedger {
    /// Starts `source` after a run that was sealed at `position` and `watermark_ms`.
    pub fn resume_source(&self, source: &mut dyn Source, position: &Bytes, watermark_ms: u64) -> Result<()> {
        let mut stored = self.0.lock();
        let version = stored.version;
        if (std::mem::take(&mut stored.is_locked) || version == 0) && !position.is_empty() {
            stored.ledger.uncommitted_positions.push((version, position.clone()));
        }
        stored.run_start.epoch += 1;
        stored.run_start.position = position.clone();
        stored.update_status();
        drop(stored);
        source.attach_ledger(Arc::new(self.clone()));
        source.resume_from(position, watermark_ms)
    }

    /// Adds a batch of the latest source to the log.
    pub fn save_batch(&self, batch: &Batch) {
        let stored = &mut *self.0.lock();
        let epoch = stored.run_start.epoch;
        let mut payload = batch.payload.clone();
        for info in &batch.header.blocks {
            let slice_ms = info.slice_start_ms;
            stored.blocks.push((
                (epoch, stored.batch_count),
                slice_ms,
                payload.split_to(info.length as usize),
            ));
            let time_ms = stored.stream_times_ms.entry(epoch).or_insert(slice_ms..slice_ms);
            *time_ms = time_ms.start.min(slice_ms)..time_ms.end.max(slice_ms + 1);
        }
        if !batch.payload.is_empty() {
            stored.record_batch_numbers.push((epoch, stored.batch_count));
        }
        stored.batch_count += 1;
        stored
            .proof
            .add_evidence(&batch.header.evidence, batch.header.watermark_ms);
    }

    pub fn withdraw_records(&self, time_ms: Range<u64>) {
        let mut stored = self.0.lock();
        stored.blocks.retain(|(_, slice_ms, _)| !time_ms.contains(slice_ms));
        stored.proof.withdraw_records(time_ms.clone());
        stored.ledger.add_withdrawal(time_ms, u64::MAX);
    }

    /// See [`MemoryProof::find_unproven_ms`].
    pub fn find_unproven_ms(&self) -> SequenceSet {
        self.0.lock().proof.find_unproven_ms()
    }

    /// Loses the records from `start_ms` on, as the restore of a backup does.
    pub fn lose_records(&self, start_ms: u64) {
        let mut stored = self.0.lock();
        stored.blocks.retain(|&(_, slice_ms, _)| slice_ms < start_ms);
        stored.ledger.add_loss((start_ms..u64::MAX).into());
    }

    /// Loses the saved batch at `index` among those that have records. Returns the slices of those records.
    pub fn lose_batch(&self, index: usize) -> SequenceSet {
        let mut stored = self.0.lock();
        let number = stored.record_batch_numbers[index];
        let lost = stored.blocks.extract_if(.., |block| block.0 == number);
        let slices_ms = SequenceSet::from_iter(lost.map(|(_, slice_ms, _)| slice_ms..slice_ms + SLICE_MS));
        stored.ledger.add_loss(slices_ms.clone());
        slices_ms
    }

    /// Deletes the log before `floor_ms`.
    pub fn expire_records(&self, floor_ms: u64) {
        let mut stored = self.0.lock();
        stored.blocks.retain(|&(_, slice_ms, _)| slice_ms >= floor_ms);
        stored.retained_from_ms = stored.retained_from_ms.max(floor_ms);
    }

    /// Returns the numbers of pieces that queries have read and returned since the last call.
    pub fn take_query_counts(&self) -> [u64; 2] {
        std::mem::take(&mut self.0.lock().query_counts)
    }

    /// Makes later sources supplements whose reservations time out.
    pub fn add_unresponsive_live_tap(&self) {
        let mut stored = self.0.lock();
        (stored.has_unresponsive_live_tap, stored.run_start.is_supplement) = (true, true);
    }

    pub fn set_budget_bytes(&self, budget_bytes: u64) {
        self.0.lock().budget_bytes = Some(budget_bytes);
    }

    /// Makes sources release the lock after each step that sends records.
    pub fn enable_contention(&self) {
        self.0.lock().is_contended = true;
    }

    pub fn access_ledger<T>(&self, operation: impl FnOnce(&mut Ledger) -> T) -> T {
        operation(&mut self.0.lock().ledger)
    }
}

impl LedgerStore for MemoryLedger {
    fn get_run_start(&self) -> RunStart {
        self.0.lock().run_start.clone()
    }

    fn get_cluster_version(&self) -> u8 {
        splitpath_runtime::NEWEST_CLUSTER_VERSION
    }

    fn take_changed_status(&self) -> Option<LedgerStatus> {
        let stored = &mut *self.0.lock();
        (*stored.run_start.status.ledger != stored.ledger).then(|| stored.update_status())
    }

    fn get_last_unlocked_version(&self) -> Option<(u64, u64)> {
        None
    }

    fn wait_for_live_position(&self) -> LedgerRequest<Option<(u32, Bytes)>> {
        Box::pin(ready(Ok(None)))
    }

    fn count_saved_batches(&self) -> u64 {
        self.0.lock().batch_count
    }

    fn lock_ledger(&self) -> LedgerRequest<(u64, Arc<Ledger>)> {
        let mut stored = self.0.lock();
        stored.version += 1;
        stored.is_locked = true;
        Box::pin(ready(Ok((stored.version, Arc::new(stored.ledger.clone())))))
    }

    fn reserve_times(&self, _: TimeReservation) -> LedgerRequest<(u64, Option<Bytes>)> {
        let stored = self.0.lock();
        let live_position = (!stored.has_unresponsive_live_tap).then(Bytes::new);
        Box::pin(ready(Ok((stored.version, live_position))))
    }

    fn is_release_due(&self) -> bool {
        self.0.lock().is_contended
    }

    fn wait_for_release(&self, _: u64) -> LedgerRequest<()> {
        Box::pin(ready(Ok(())))
    }

    fn read_value(&self, blobs: Vec<BlobRef>) -> LedgerRequest<Option<Bytes>> {
        let stored = self.0.lock();
        let read_blob = |blob: &BlobRef| {
            ensure!(
                stored.ledger.content.collect_digests().contains(&blob.digest),
                "the blob is not committed"
            );
            Ok(stored.blobs[&blob.digest].clone())
        };
        Box::pin(ready(blobs.first().map_or(Ok(Bytes::new()), read_blob).map(Some)))
    }

    fn read_available_value(
        &self,
        blobs: Vec<BlobRef>,
        _: splitpath_record::SequenceSet,
    ) -> LedgerRequest<Option<Bytes>> {
        self.read_value(blobs)
    }

    fn write_value(&self, value: Bytes) -> LedgerRequest<(Vec<BlobRef>, u64)> {
        let blob = BlobRef {
            digest: Digest::from_content(&value),
            length: value.len() as u64,
            holders: Vec::new(),
        };
        let mut stored = self.0.lock();
        stored.blobs.insert(blob.digest, value);
        Box::pin(ready(Ok((vec![blob], stored.budget_bytes.unwrap_or(u64::MAX)))))
    }

    fn fetch_totals_budget(&self) -> LedgerRequest<u64> {
        Box::pin(ready(Ok(u64::MAX)))
    }

    fn commit_ledger(&self, content: LedgerContent) -> LedgerRequest<()> {
        let mut stored = self.0.lock();
        let digests = content.collect_digests();
        stored.blobs.retain(|digest, _| digests.contains(digest));
        stored.ledger.content = content;
        stored.ledger.uncommitted_positions.clear();
        stored.is_locked = false;
        Box::pin(ready(Ok(())))
    }

    fn check_saved_batches(&self, _: SequenceSet, _: bool) -> LedgerRequest<Option<Arc<Ledger>>> {
        Box::pin(ready(Ok(None)))
    }

    fn read_pieces(&self, query: PieceQuery) -> LedgerRequest<SavedPieces> {
        let stored = &mut *self.0.lock();
        let mut saved = query.known;
        saved.retained_from_ms = stored.retained_from_ms;
        let slices_ms = saved.filter.get_slices_ms();
        for blocks in stored.blocks.chunk_by(|left, right| left.0 == right.0) {
            let (epoch, sequence) = blocks[0].0;
            let end_sequence = if epoch == stored.run_start.epoch {
                query.own_batch_count
            } else {
                u64::MAX
            };
            let read_count = saved.batch_counts.entry(epoch).or_default();
            if !query.epochs.contains(epoch.into()) || !(*read_count..end_sequence).contains(&sequence) {
                continue;
            }
            *read_count = sequence + 1;
            let blocks = blocks.iter().filter(|(_, slice_ms, _)| slices_ms.contains(*slice_ms));
            let batch = BatchPieces::from_blocks(epoch, sequence, blocks.map(|(_, _, block)| block), &saved.filter);
            let batch = batch.expect("a saved block is valid");
            stored.query_counts[0] += batch.total_count;
            stored.query_counts[1] += batch.pieces.len() as u64;
            saved.add_batches(vec![batch]);
        }
        Box::pin(ready(Ok(saved)))
    }
}
