//! Changes hours whose log is deleted: adds late records, which are joined only with each other, and applies masks.

use super::Coordinator;
use super::publisher::{describe_hour, has_skipped_records};
use super::sums::HourSums;
use super::throttle::Throttle;
use crate::owner::{InputQuota, QuotaExceeded, measure_heads, read_records};
use crate::protocol::{BUCKET_MS, FetchRecords, SliceExtent};
use crate::services::Retry;
use anyhow::{Result, ensure};
use splitpath_classify::RuleSet;
use splitpath_control::ClusterState;
use splitpath_control::state::processing::{
    BlockSelection, InputCounters, ProcessingCommand, StreamRead, UnjoinedCount, Withdrawal, get_recomputable_from_ms,
    get_rules_at,
};
use splitpath_join::{JoinInput, Joiner, SlicePolicy};
use splitpath_record::time::{HOUR_MS, SLICE_MS, align_down};
use splitpath_record::{PartitionSet, SequenceSet, StreamId};
use splitpath_report::{BatchRange, HourContent, Totals};
use splitpath_runtime::WorkClass;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const URGENCY_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// While further blocks keep arriving, a count waits for at most this multiple of `correction_interval_ms`.
const MAX_DEBOUNCE_FACTOR: u32 = 60;
const REASON: &str = "late records past retention, not joined";
const NOTE: &str = "Some records arrived after the log of their time had been deleted, and could not be joined with it. \
                    They were joined only with the records that arrived with them.";

/// The batches and the stored size of the blocks to join, by slice and stream.
type PendingSlices = BTreeMap<u64, BTreeMap<StreamId, (SequenceSet, u64)>>;

/// Whether a pending block may belong to an hour that is summed and awaits its first version.
pub(super) fn delays_publication(state: &ClusterState) -> bool {
    let processing = &state.processing;
    !processing.live.closed_hours.is_empty()
        && processing.unjoined.pending.iter().any(|pending| pending.time_ms.end > state.archive.published_until_ms)
}

fn list_pending_masks(state: &ClusterState) -> Vec<&Withdrawal> {
    state.processing.withdrawals.entries.iter().filter(|withdrawal| withdrawal.is_mask_pending).collect()
}

impl Coordinator {
    pub(super) async fn add_unjoined_records(&self) {
        let control = &self.services.control;
        let interval = Duration::from_millis(self.services.config.correction_interval_ms);
        let mut throttle = Throttle::new(interval);
        let mut retry = Retry::new(&self.services, "counting records past retention".to_owned());
        let mut states = control.subscribe();
        while states.wait_for(|state| state.processing.has_unjoined_changes()).await.is_ok() {
            let (started_at, mut changed_at, mut known) = (Instant::now(), Instant::now(), Vec::new());
            let is_due = loop {
                let state = control.get_state();
                if known != state.processing.unjoined.pending {
                    (changed_at, known) = (Instant::now(), state.processing.unjoined.pending.clone());
                }
                // Records that are sent together must be in one count to meet each other.
                let complete_at = (changed_at + interval).min(started_at + interval * MAX_DEBOUNCE_FACTOR);
                let is_due = Instant::now() >= complete_at.max(throttle.get_deadline());
                let is_urgent = delays_publication(&state)
                    || !list_pending_masks(&state).is_empty()
                    || self.inventories.borrow().has_full_disk();
                if is_due || is_urgent {
                    break is_due;
                }
                drop(state);
                tokio::time::sleep(URGENCY_CHECK_INTERVAL).await;
            };
            while retry.check_result(self.publish_pending_blocks().await).await.is_none() {}
            if is_due {
                throttle.record_event();
            }
        }
    }

    async fn publish_pending_blocks(&self) -> Result<()> {
        let services = &*self.services;
        let initial_state = services.control.get_state();
        let (unjoined, masks) = (initial_state.processing.unjoined.clone(), list_pending_masks(&initial_state));
        let mut states = services.control.subscribe();
        let count_blocks = async {
            anyhow::Ok((self.count_blocks(&initial_state).await?, self.find_consumed(&unjoined.pending).await))
        };
        let (added, consumed) = tokio::select! {
            biased;
            counted = count_blocks => counted?,
            _ = states.wait_for(|state| state.processing.unjoined.version != unjoined.version) => return Ok(()),
        };
        let _publication_guard = self.publication_lock.lock().await;
        let state = services.control.get_state();
        let published_until_ms = state.archive.published_until_ms;
        let mut hours_ms: BTreeSet<_> = added.0.keys().copied().collect();
        for mask_ms in masks.iter().map(|mask| mask.get_mask_ms()).collect::<Vec<_>>() {
            hours_ms.extend(services.archive.list_stored_hours(align_down(mask_ms.start, HOUR_MS)..mask_ms.end).await?);
        }
        let recomputable_ms = get_recomputable_from_ms(&state)..u64::MAX;
        let is_incomplete = |hour_start_ms| {
            state.processing.unjoined.pending != unjoined.pending
                || !state.processing.has_live_track_seen_all_batches()
                || state.processing.list_tracks().any(|track| {
                    has_skipped_records(track, hour_start_ms)
                        || (track.republication.is_some() && recomputable_ms.contains(&hour_start_ms))
                })
        };
        let mut reasons = Vec::from_iter(masks.iter().map(|mask| mask.format_reason()));
        reasons.extend(unjoined.pending.first().map(|_| REASON.to_owned()));
        let mut draft = services.archive.begin_publication(&state, &reasons.join(", "), published_until_ms).await?;
        for &hour_start_ms in hours_ms.range(..published_until_ms) {
            let content = services.archive.read_latest_content(hour_start_ms).await?;
            let mut hours =
                HourSums([(hour_start_ms, content.unwrap_or_else(|| HourContent::new(hour_start_ms)))].into());
            hours.apply_masks(masks.iter().copied());
            hours.merge_hours(&added, hour_start_ms..hour_start_ms + 1);
            let hours = hours.0.into_values().map(|hour| describe_hour(&state, is_incomplete(hour_start_ms), hour));
            draft.add_hours(hours.collect()).await?;
        }
        let publication = draft.finish().await?;

        let mut sums = HourSums::default();
        sums.merge_hours(&HourSums::load_blobs(services, &unjoined.sums).await?, recomputable_ms.clone());
        sums.apply_masks(masks);
        sums.merge_hours(&added, recomputable_ms);
        let sums = sums.store_blobs(services, unjoined.get_blob_purpose()).await?;
        let count = UnjoinedCount {
            expected_version: unjoined.version,
            counted: unjoined.pending,
            consumed,
            sums,
            publication,
        };
        ensure!(services.propose_command(ProcessingCommand::CountUnjoined(count)).await?, "the count was rejected");
        Ok(())
    }

    /// Returns the batches that have no block outside their entry of `selections`.
    async fn find_consumed(&self, selections: &[BlockSelection]) -> Vec<(StreamId, SequenceSet)> {
        let mut consumed = Vec::new();
        for selection in selections.iter().filter(|selection| selection.time_ms.start == 0) {
            let later_blocks = BlockSelection { time_ms: selection.time_ms.end..u64::MAX, ..selection.clone() };
            let mut later = SliceExtent::default();
            self.survey_blocks(later_blocks, BUCKET_MS).await.1.into_values().for_each(|extent| later.merge(extent));
            consumed.push((selection.stream, selection.sequences.difference(&later.sequences.into())));
        }
        consumed
    }

    async fn count_blocks(&self, state: &ClusterState) -> Result<HourSums> {
        let (selections, withdrawals) = (&state.processing.unjoined.pending, &state.processing.withdrawals);
        let (mut counters, mut input) = (InputCounters::default(), PendingSlices::new());
        for selection in selections {
            for part in withdrawals.divide_sequences(selection.stream) {
                let sequences = selection.sequences.intersection(&part.clone().into());
                let blocks = BlockSelection { sequences: sequences.clone(), ..selection.clone() };
                let (stream, survey) = self.survey_blocks(blocks, u64::MAX).await;
                for (slice_ms, mut extent) in survey {
                    if part.start < withdrawals.get_withdrawn_batch_count(stream, slice_ms) {
                        extent = extent.into_withdrawn();
                    } else {
                        let (known, byte_count) = input.entry(slice_ms).or_default().entry(stream).or_default();
                        (*known, *byte_count) = (known.union(&sequences), *byte_count + extent.byte_count);
                    }
                    extent.add_counters_to(&mut counters, slice_ms, stream.tap);
                }
            }
        }
        let mut sums = HourSums::default();
        sums.add_totals(&self.join_blocks(state, input).await?);
        sums.0.values_mut().for_each(|hour| hour.notes.push(NOTE.to_owned()));
        sums.add_counters(&counters);
        let list_batches =
            |counted: &BlockSelection| BatchRange { stream: counted.stream, sequences: counted.sequences.get_bounds() };
        sums.0.values_mut().for_each(|hour| hour.batches = selections.iter().map(list_batches).collect());
        Ok(sums)
    }

    /// Joins as many partitions at a time as fit into the memory of a correction.
    async fn join_blocks(&self, state: &ClusterState, input: PendingSlices) -> Result<Totals> {
        let (mut totals, mut pending) = (Totals::default(), vec![PartitionSet::all()]);
        while let Some(partitions) = pending.pop() {
            match self.join_partitions(state, input.clone(), &partitions).await {
                Err(error) if error.is::<QuotaExceeded>() => {
                    let first_half: PartitionSet = partitions.iter().take(partitions.len() / 2).collect();
                    pending.extend([partitions.difference(&first_half), first_half]);
                }
                result => totals.merge(&result?),
            }
        }
        Ok(totals)
    }

    async fn join_partitions(
        &self,
        state: &ClusterState,
        mut input: PendingSlices,
        partitions: &PartitionSet,
    ) -> Result<Totals> {
        let revision = state.processing.live.revision;
        let budget_bytes = self.services.get_join_budget(WorkClass::Background, partitions);
        let (services, settings, rules) = (&*self.services, &state.settings, &state.processing.rules);
        let Some((&last_slice_ms, _)) = input.last_key_value() else { return Ok(Totals::default()) };
        let text = rules.texts[&get_rules_at(&rules.schedule, last_slice_ms)].clone();
        let rules = services.environment.run_blocking(WorkClass::Compute, move || RuleSet::parse(&text)).await?;
        let policy = SlicePolicy { rules: Arc::new(rules), is_shed: false };
        let mut joiner = Joiner::new(settings.join, settings.hash_seed, partitions.clone(), 0);
        while let Some((start_ms, mut streams)) = input.pop_first() {
            let mut end_ms = start_ms + SLICE_MS;
            while let Some(next) = input.first_entry()
                && streams.values().map(|(_, byte_count)| byte_count).sum::<u64>() < services.config.step_bytes
                && (next.get().iter().map(|(stream, blocks)| (stream, &blocks.0)))
                    .eq(streams.iter().map(|(stream, blocks)| (stream, &blocks.0)))
                && state.processing.withdrawals.find_next_boundary(start_ms).is_none_or(|time_ms| *next.key() < time_ms)
            {
                end_ms = next.key() + SLICE_MS;
                streams.values_mut().zip(next.remove().into_values()).for_each(|(known, added)| known.1 += added.1);
            }
            let (mut records, mut reads, quota) =
                (JoinInput::default(), Vec::new(), InputQuota::from_budget(budget_bytes));
            quota.add_bytes(joiner.memory_bytes())?;
            for (stream, (sequences, _)) in streams {
                let holder = self.inventories.borrow().choose_holder(state, stream, &sequences, &BTreeMap::new());
                let selection = BlockSelection { stream, sequences: sequences.clone(), time_ms: start_ms..end_ms };
                let request = FetchRecords {
                    revision,
                    selection,
                    partitions: partitions.clone(),
                    is_replay: true,
                    other_holder: None,
                };
                records.append(read_records(services, request, holder, &quota).await?);
                reads.push(StreamRead { stream, sequences, holder, other_zone_holder: None });
            }
            (joiner, records) = measure_heads(services, revision, (&reads, &(start_ms..end_ms)), joiner, records).await;
            let until_ms = if input.is_empty() { end_ms + settings.join.get_lookahead_ms() } else { end_ms };
            let policy = policy.clone();
            let join = move || -> Result<_> {
                joiner.process_input(records, until_ms, &policy)?;
                Ok(joiner)
            };
            joiner = services.environment.run_blocking(WorkClass::Compute, join).await?;
        }
        Ok(joiner.take_totals())
    }
}
