//! Reads the evidence of new batches from the log, in their order with each link's withdrawals.

use super::documents::{get_max_pending_range_count, read_ranges};
use super::link::TrackedLink;
use super::moves::list_next_move;
use super::tracker::ProofTracker;
use crate::coordinator::Coordinator;
use crate::services::Services;
use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use splitpath_proof::BatchContext;
use splitpath_record::{Closure, CoverageEvidence, SequenceSet, StreamId, TapId};
use splitpath_state::ClusterState;
use splitpath_state::processing::Withdrawal;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

const CONCURRENT_LINK_COUNT: usize = 64;

/// The reading of one link in one round.
struct LinkReader<'a> {
    coordinator: &'a Coordinator,
    state: &'a ClusterState,
    tap: TapId,
    link: &'a mut TrackedLink,
    /// The batches of each stream that are still to be read.
    unread: BTreeMap<StreamId, Range<u64>>,
    /// The link stops before its first move from this index on, which needs the other link too.
    move_index: u64,
    /// Shared by all links.
    pending_count: &'a AtomicUsize,
}

impl Coordinator {
    /// Reads the planned batches and `batch_counts`. Returns false if a checkpoint must first store the pending ranges.
    pub(super) async fn read_evidence(
        &self,
        tracker: &mut ProofTracker,
        state: &ClusterState,
        batch_counts: &BTreeMap<StreamId, u64>,
    ) -> Result<bool> {
        loop {
            let entries = list_next_move(state, tracker.move_count);
            if !self.read_links(tracker, state, batch_counts, &entries).await? {
                return Ok(false);
            } else if entries.is_empty() {
                return Ok(true);
            }
            tracker.transfer_evidence(&self.services, state, &entries).await?;
        }
    }

    /// Like `read_evidence`, up to the move of `entries`. It includes the batches of that move.
    async fn read_links(
        &self,
        tracker: &mut ProofTracker,
        state: &ClusterState,
        batch_counts: &BTreeMap<StreamId, u64>,
        entries: &[&Withdrawal],
    ) -> Result<bool> {
        (tracker.batch_counts).retain(|stream, _| state.streams.streams.contains_key(stream));
        for &tap in state.streams.taps.keys() {
            tracker.links.entry(tap).or_default();
        }
        let pending_count = &AtomicUsize::new(tracker.links.values().map(|link| link.pending.count_ranges()).sum());
        let mut readers = Vec::new();
        for (&tap, link) in &mut tracker.links {
            let unread = state.streams.list_streams(tap).map(|(id, stream)| {
                let moved_counts = entries.iter().map(|entry| state.count_moved_batches(entry, id));
                let mut requested_count = moved_counts.fold(batch_counts.get(&id).copied().unwrap_or(0), u64::max);
                if stream.has_known_end() {
                    requested_count = requested_count.min(stream.saved_prefix.batch_count);
                }
                let read_count = tracker.batch_counts.get(&id).copied().unwrap_or(0);
                (
                    id,
                    read_count..requested_count.max(state.processing.get_planned_batch_count(id)),
                )
            });
            let reader = LinkReader {
                coordinator: self,
                state,
                tap,
                link,
                unread: unread.filter(|(_, sequences)| !sequences.is_empty()).collect(),
                move_index: tracker.move_count,
                pending_count,
            };
            readers.push(reader.read_link());
        }
        let results: Vec<_> = stream::iter(readers)
            .buffer_unordered(CONCURRENT_LINK_COUNT)
            .try_collect()
            .await?;
        let mut is_complete = true;
        for (is_link_complete, unread) in results {
            is_complete &= is_link_complete;
            (tracker.batch_counts).extend(unread.into_iter().map(|(stream, sequences)| (stream, sequences.start)));
        }
        Ok(is_complete)
    }
}

impl LinkReader<'_> {
    /// Returns whether all is read, and the batches that remain.
    async fn read_link(mut self) -> Result<(bool, BTreeMap<StreamId, Range<u64>>)> {
        let state = self.state;
        self.link.settle_withdrawals(state);
        let withdrawal_count = self.link.current.withdrawal_count;
        let entries = state.processing.withdrawals.entries.iter().filter(|entry| {
            let first_index = if entry.destination.is_some() {
                self.move_index
            } else {
                withdrawal_count
            };
            entry.changes_tap(self.tap) && entry.leaves_tap() && entry.index >= first_index
        });
        let mut withdrawals = Vec::from_iter(entries.map(Some));
        withdrawals.push(None);
        for withdrawal in withdrawals {
            for stream in Vec::from_iter(self.unread.keys().copied()) {
                // The batches of a destination precede its own next entry, and have no order with the move.
                let own_entry = withdrawal.and_then(|withdrawal| {
                    let mut own_entries = state.processing.withdrawals.list_for_tap(self.tap);
                    own_entries.find(|entry| entry.index >= withdrawal.index && entry.leaves_tap())
                });
                let max_count = own_entry.map_or(u64::MAX, |entry| entry.get_batch_count(stream));
                if !self.read_stream(stream, max_count).await? {
                    return Ok((false, self.unread));
                }
            }
            if let Some(withdrawal) = withdrawal {
                if withdrawal.destination.is_some() {
                    return Ok((true, self.unread));
                }
                let export_time_ms = self
                    .link
                    .current
                    .proof
                    .list_withdrawn_times(&withdrawal.request.time_ms);
                self.load_history(&export_time_ms).await?;
                self.link.withdraw_records(withdrawal);
                self.link.settle_withdrawals(state);
            }
        }
        self.link
            .apply_retirement(state.streams.taps[&self.tap].get_retirement_ms());
        Ok((true, self.unread))
    }

    /// Reads the batches of `stream` below `max_count`. Returns false if too many ranges are pending.
    async fn read_stream(&mut self, stream: StreamId, max_count: u64) -> Result<bool> {
        let end_sequence = self.unread[&stream].end.min(max_count);
        while self.unread[&stream].start < end_sequence {
            let (mut next_sequence, page) = self.fetch_page(stream, self.unread[&stream].start..end_sequence).await;
            let mut is_full = false;
            for (sequence, evidence) in page {
                is_full = self.pending_count.load(Ordering::Relaxed) >= get_max_pending_range_count();
                if is_full {
                    next_sequence = sequence;
                    break;
                }
                let previous_count = self.link.pending.count_ranges();
                self.add_batch(stream, sequence, &evidence).await?;
                // A checkpoint stores joined ranges, so only those count. Most batches only extend them.
                let change = self.link.join_pending_ranges().wrapping_sub(previous_count);
                self.pending_count.fetch_add(change, Ordering::Relaxed);
            }
            self.unread
                .entry(stream)
                .and_modify(|sequences| sequences.start = next_sequence);
            if is_full {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the end of a prefix of `sequences`, and its evidence. A batch that is lost or has expired leaves a gap.
    async fn fetch_page(&self, stream: StreamId, sequences: Range<u64>) -> (u64, Vec<(u64, CoverageEvidence)>) {
        let services = &self.coordinator.services;
        let get_expired = |state: &ClusterState| state.processing.get_expired_sequences(stream);
        let retained = SequenceSet::from(sequences.clone()).difference(&get_expired(&services.control.get_state()));
        let skip_batches = |end_sequence| {
            let evidence = CoverageEvidence {
                closures: vec![Closure::LostBatch],
                ..<_>::default()
            };
            (end_sequence, vec![(sequences.start, evidence)])
        };
        let first = retained
            .ranges()
            .first()
            .cloned()
            .unwrap_or(sequences.end..sequences.end);
        if first.start > sequences.start {
            return skip_batches(first.start);
        }
        let holder =
            (self.coordinator.inventories.borrow()).choose_holder(self.state, stream, &retained, &BTreeMap::new());
        let mut states = services.control.subscribe();
        tokio::select! {
            biased;
            page = services.fetch_evidence(stream, first.clone(), holder) => page.unwrap_or_else(|| skip_batches(sequences.end)),
            _ = states.wait_for(|state| get_expired(state).contains(first.start)) => skip_batches(first.start + 1),
        }
    }

    async fn add_batch(&mut self, stream: StreamId, sequence: u64, evidence: &CoverageEvidence) -> Result<()> {
        tracing::trace!("batch {sequence} of stream {stream} has {evidence:?}");
        let export_time_ms = self.link.current.proof.list_overlapped_times(evidence);
        self.load_history(&export_time_ms).await?;
        let withdrawals = &self.state.processing.withdrawals;
        let next_withdrawal = (withdrawals.list_for_tap(self.tap))
            .find(|entry| entry.leaves_tap() && sequence < entry.get_batch_count(stream));
        let saved_prefix = &self.state.streams.streams[&stream].saved_prefix;
        let saved_watermark_ms = saved_prefix.watermark_ms;
        if evidence.closures.contains(&Closure::LostBatch) {
            (self.link.current.proof).add_lost_records(saved_prefix.totals.time_ms.end);
        }
        let context = BatchContext {
            withdrawal_count: next_withdrawal.map_or(u64::MAX, |entry| entry.index),
            watermark_ms: saved_watermark_ms.max(self.state.processing.live.ready_until_ms),
        };
        let name = &self.state.streams.taps[&self.tap].name;
        if self.link.stored_inputs.0 != self.state.links.get_version() {
            let settings = self.coordinator.services.archive.load_links(self.state).await?;
            let inputs = splitpath_proof::select_relevant_inputs(&settings.inputs, name);
            self.link.stored_inputs = (self.state.links.get_version(), inputs);
        }
        let evidence = splitpath_proof::compare_mappings(evidence, &self.link.stored_inputs.1, name);
        self.link.add_evidence(&evidence, context);
        // The runs of a backlog take time to compare.
        tokio::task::yield_now().await;
        Ok(())
    }

    async fn load_history(&mut self, export_time_ms: &SequenceSet) -> Result<()> {
        load_history(
            &self.coordinator.services,
            self.state,
            (self.tap, self.link),
            export_time_ms,
        )
        .await
    }
}

/// Adds the stored ranges of `export_time_ms` to the history of `link`.
pub(super) async fn load_history(
    services: &Services,
    state: &ClusterState,
    (tap, link): (TapId, &mut TrackedLink),
    export_time_ms: &SequenceSet,
) -> Result<()> {
    for day_ms in link.list_missing_days(export_time_ms) {
        link.history
            .merge_history(read_ranges(services, state, tap, day_ms).await?);
        link.loaded_days_ms.insert(day_ms);
    }
    Ok(())
}
