//! Keeps a live tap from repeating saved records: those of files that were sent while its input waited in the spool,
//! and those of earlier runs if its input can start again.
//!
//! A batch is compared with the log only if it shares a slice with such records.

use super::live_history::LiveHistory;
use super::matcher::{MatchSummary, PieceMatch, PieceMatcher};
use super::refusal::RefusalCause;
use super::task::Task;
use anyhow::Result;
use bytes::Bytes;
use splitpath_record::time::{INTERVAL_MS, SLICE_MS};
use splitpath_record::{
    BatchBuilder, BlockInfo, LedgerStore, MAX_TIME_UNIT_MS, PieceDigest, PieceFilter, PieceQuery, Record, SequenceSet,
    SourceQuality, decode_block,
};
use std::sync::Arc;

/// The records of a batch, while they are out of its builder.
struct TakenBlocks {
    blocks: Vec<BlockInfo>,
    payload: Vec<u8>,
}

impl TakenBlocks {
    fn visit_pieces(&self, mut visit_piece: impl FnMut(&Record)) {
        let mut payload = &self.payload[..];
        for info in &self.blocks {
            let block = payload
                .split_off(..info.length as usize)
                .expect("the payload has all blocks");
            // A block does not say which of its records are the estimates.
            let is_estimate = info.estimated_bytes > 0;
            decode_block(block, |piece| visit_piece(&Record { is_estimate, ..*piece })).expect("a new block is valid");
        }
    }
}

/// Whether each piece is saved, and the time in which others may repeat saved records.
type Decision = (Vec<bool>, SequenceSet);

pub(crate) struct LiveCheck {
    store: Arc<dyn LedgerStore>,
    history: LiveHistory,
    /// The streams whose records the input can repeat.
    compared_epochs: SequenceSet,
    /// This many batches of the tap's own stream have input of earlier processes.
    own_batch_count: u64,
    /// The slices of those that are retained, and the times of all such records.
    retained_ms: SequenceSet,
    counted_ms: SequenceSet,
    pending_batch: Option<(TakenBlocks, Task<Decision>)>,
}

impl LiveCheck {
    /// `is_repeatable` says that the input may deliver what an earlier run has received. `watermark_ms` is the tap's.
    pub fn new(store: Arc<dyn LedgerStore>, is_repeatable: bool, watermark_ms: u64) -> Result<Self> {
        let start = store.get_run_start();
        let mut history = LiveHistory::from_run_start(&start, watermark_ms)?;
        history.begin_run(&start);
        let file_times_ms = start.ledger.content.pages.iter().flat_map(|page| page.time_ms.ranges());
        let mut counted_ms =
            SequenceSet::from_iter(file_times_ms.cloned()).difference(&start.ledger.get_withdrawn_ms(0));
        let mut compared_epochs = SequenceSet::from(0..start.epoch.into());
        if is_repeatable {
            counted_ms = counted_ms.union(&history.entries[0].summary.time_ms);
        } else {
            compared_epochs = compared_epochs.difference(&history.epochs);
        }
        let streams = start
            .stream_times_ms
            .into_iter()
            .filter(|&(epoch, _)| compared_epochs.contains(epoch.into()));
        Ok(Self {
            store,
            history,
            retained_ms: streams.map(|(_, time_ms)| time_ms).collect(),
            counted_ms,
            compared_epochs,
            own_batch_count: 0,
            pending_batch: None,
        })
    }

    /// States that later input can repeat the records so far, all of which must be saved.
    pub fn include_saved_batches(&mut self) {
        self.compared_epochs = (0..u64::MAX).into();
        self.own_batch_count = self.store.count_saved_batches();
        self.counted_ms = self.counted_ms.union(&self.history.entries[0].summary.time_ms);
    }

    /// Returns the part of the position that describes the live input, up to the records in `builder`.
    pub fn encode_position(&mut self, builder: &BatchBuilder) -> Bytes {
        self.history.add_times(&builder.get_slices_ms());
        self.history.encode()
    }

    /// See [`Source::check_batch`](splitpath_record::Source::check_batch).
    pub fn check_batch(&mut self, builder: &mut BatchBuilder) {
        if self.pending_batch.is_none() {
            let slices_ms = builder.get_slices_ms();
            if slices_ms.is_disjoint(&self.retained_ms) && slices_ms.is_disjoint(&self.counted_ms) {
                return;
            }
            let (blocks, payload) = builder.take_blocks();
            let taken = TakenBlocks { blocks, payload };
            let mut pieces = Vec::new();
            taken.visit_pieces(|piece| pieces.push(PieceDigest::from_piece(piece)));
            self.pending_batch = Some((taken, self.start_comparison(pieces, slices_ms)));
        }
        let (taken, task) = self.pending_batch.as_mut().expect("the comparison has started");
        let Some((are_saved, doubtful_ms)) = task.poll_result() else {
            return;
        };
        if let saved_count @ 1.. = are_saved.iter().filter(|&&is_saved| is_saved).count() {
            tracing::info!(
                "{saved_count} of {} received records are already saved",
                are_saved.len()
            );
        }
        let mut are_saved = are_saved.into_iter();
        taken.visit_pieces(|piece| {
            if are_saved.next() != Some(true) {
                builder.push(piece);
            }
        });
        for time_ms in doubtful_ms.align_ranges(INTERVAL_MS).ranges() {
            builder.add_quality(
                time_ms.clone(),
                SourceQuality {
                    loss_marks: 1,
                    ..SourceQuality::default()
                },
            );
        }
        self.pending_batch = None;
    }

    fn start_comparison(&self, pieces: Vec<PieceDigest>, slices_ms: SequenceSet) -> Task<Decision> {
        let store = self.store.clone();
        let counted_ms = self.counted_ms.clone();
        let ends_ms = SequenceSet::from_iter(pieces.iter().map(|piece| piece.end_ms..piece.end_ms + 1));
        let mut query = PieceQuery {
            filter: PieceFilter {
                slices_ms: slices_ms.widen_ranges(MAX_TIME_UNIT_MS),
                ends_ms: ends_ms.widen_ranges(1000),
                min_key_hash: 0,
                max_key_hash: u64::MAX,
            },
            epochs: self.compared_epochs.clone(),
            awaited_epochs: SequenceSet::default(),
            own_batch_count: self.own_batch_count,
            has_timeout: true,
        };
        Task::new(async move {
            let mut are_saved = vec![false; pieces.len()];
            let mut summary = MatchSummary::default();
            loop {
                let saved = match store.read_pieces(query.clone()).await {
                    Ok(saved) => saved,
                    Err(error) => {
                        tracing::warn!(
                            "{error:#}; the intervals of {} records are marked as partial",
                            pieces.len()
                        );
                        return (are_saved, slices_ms);
                    }
                };
                let next_key_hash = saved.filter.max_key_hash.checked_add(1);
                let expired_ms = slices_ms
                    .intersection(&counted_ms.align_ranges(SLICE_MS))
                    .take_before(saved.retained_from_ms);
                summary
                    .certain
                    .add_times(RefusalCause::UnidentifiedRecords, &expired_ms);
                let mut matcher = PieceMatcher::new(saved, &query.awaited_epochs, &mut summary);
                for (piece, is_saved) in pieces.iter().zip(&mut are_saved) {
                    if matcher.key_hashes.contains(&piece.key_hash) {
                        *is_saved = matcher.match_piece(piece) != PieceMatch::New;
                        if !*is_saved {
                            matcher.find_similar_piece(piece);
                            matcher.find_other_start(piece, piece.byte_count);
                        }
                    }
                }
                matcher.finish();
                match next_key_hash {
                    Some(key_hash) => query.filter.min_key_hash = key_hash,
                    None => break,
                }
            }
            let conflicts = summary.into_conflicts(false);
            if conflicts.cause.is_some() {
                tracing::warn!("received records may repeat saved ones, so their intervals are marked as partial");
            }
            (are_saved, conflicts.intervals_ms)
        })
    }
}
