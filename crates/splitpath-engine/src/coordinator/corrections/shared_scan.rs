//! Prepares the filter and the steps with which all owners of a stage share one scan of the log.

use super::changed_input::ChangedInput;
use super::stages::{count_patched_keys, get_max_key_count};
use crate::coordinator::Coordinator;
use crate::coordinator::inventories::Inventories;
use crate::copy_lists::assign_batches;
use crate::corrector::{CorrectionStep, StageLog, StepDivider};
use crate::protocol::ListKeys;
use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, stream};
use splitpath_join::{KeyFilter, decode_keys};
use splitpath_record::time::format_time;
use splitpath_record::{NodeId, with_schema_version};
use splitpath_runtime::get_limits;
use splitpath_state::ClusterState;
use splitpath_state::processing::{BlobPurpose, BlockSelection, Correction, SharedScan, StagePlan, StreamRead};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// A list is small, but takes its holder one disk read for each batch with a late record.
const CONCURRENT_LIST_COUNT: usize = 128;
/// A step costs each owner a request to every holder, so its share of a step grows by `step_bytes` for this many owners.
const OWNERS_PER_STEP_SIZE: u64 = 4;

/// A filter that later stages can use too. Their owners then keep its flows in memory, and read no checkpoint.
pub(super) struct EncodedFilter {
    pages: Vec<Bytes>,
    /// It has the keys of all changes before this time.
    until_ms: u64,
    /// See [`ChangedInput::sums_version`].
    sums_version: u64,
}

impl Coordinator {
    /// `cached_filter` keeps the filter between the stages of `correction`.
    pub(super) async fn prepare_shared_scan(
        &self,
        state: &ClusterState,
        correction: &Correction,
        plan: &StagePlan,
        changes: &ChangedInput,
        cached_filter: &mut Option<EncodedFilter>,
    ) -> Result<SharedScan> {
        // After the last change, a filter of only the differing keys selects far fewer records.
        let is_reusable = |filter: &EncodedFilter| {
            filter.sums_version == changes.sums_version
                && (plan.time_ms.start + 1..=filter.until_ms).contains(&plan.changes_until_ms)
        };
        let started_at = Instant::now();
        let get_filter = async {
            let filter = match cached_filter.take().filter(is_reusable) {
                Some(filter) => filter,
                None => self.build_filter(state, correction, plan, changes).await?,
            };
            anyhow::Ok((cached_filter.insert(filter).pages.clone(), started_at.elapsed()))
        };
        let plan_steps = self.plan_scan_steps(state, correction, plan).map(Ok);
        let ((filter_pages, filter_time), steps) = futures::try_join!(get_filter, plan_steps)?;
        let count_reads = |step: &CorrectionStep| step.unchanged.len() + step.changed.iter().flatten().count();
        tracing::debug!(
            until = format_time(plan.time_ms.end),
            revision = correction.revision,
            step_count = steps.len(),
            read_count = steps.iter().map(count_reads).sum::<usize>(),
            ?filter_time,
            elapsed = ?started_at.elapsed(),
            "planned a scan"
        );
        let steps = Bytes::from(with_schema_version(state.cluster_version, || postcard::to_vec(&steps))?);
        let pieces = steps
            .chunks(get_limits().target_page_bytes)
            .map(|piece| steps.slice_ref(piece));
        let purpose = BlobPurpose {
            revision: correction.revision,
            time_ms: plan.time_ms.end,
        };
        let store_blobs = |contents: Vec<Bytes>| {
            try_join_all(
                contents
                    .into_iter()
                    .map(|content| self.services.storage.put_blob(content, purpose)),
            )
        };
        let (filter, steps) = futures::try_join!(store_blobs(filter_pages), store_blobs(pieces.collect()))?;
        Ok(SharedScan {
            filter,
            steps,
            schema_version: Some(state.cluster_version).filter(|&version| version > 4),
        })
    }

    /// Returns a filter of the differing keys, the changes of `plan`, and as many later changes as keep it small.
    async fn build_filter(
        &self,
        state: &ClusterState,
        correction: &Correction,
        plan: &StagePlan,
        changes: &ChangedInput,
    ) -> Result<EncodedFilter> {
        let services = &*self.services;
        let revision = correction.revision;
        let mut key_count = count_patched_keys(correction);
        let mut until_ms = u64::MAX;
        for (&slice_ms, &record_count) in changes.record_counts.range(plan.time_ms.start..) {
            if slice_ms >= plan.changes_until_ms && key_count + record_count > 2 * get_max_key_count(&services.config) {
                until_ms = slice_ms;
                break;
            }
            key_count += record_count;
        }
        let mut selections = state.processing.list_changed_blocks(correction);
        selections.retain_mut(|BlockSelection { time_ms, .. }| {
            *time_ms = time_ms.start.max(plan.time_ms.start)..time_ms.end.min(until_ms);
            time_ms.start < time_ms.end
        });
        let changed_lists = stream::iter(selections).map(
            |BlockSelection {
                 stream,
                 sequences,
                 time_ms,
             }| async move {
                let holder = self
                    .inventories
                    .borrow()
                    .choose_holder(state, stream, &sequences, &BTreeMap::new());
                let create_request = |sequences| ListKeys {
                    revision,
                    selection: BlockSelection {
                        stream,
                        sequences,
                        time_ms: time_ms.clone(),
                    },
                };
                let pages = services.fetch_pages(stream, sequences, holder, create_request).await;
                anyhow::Ok(Vec::from_iter(pages.into_iter().map(|((), list)| list)))
            },
        );
        let patches = Vec::from_iter(correction.get_last_patch().cloned());
        let patches = services.storage.expand_patches(&patches).await?;
        let patched_parts = Vec::from_iter(patches.iter().flat_map(|patch| patch.keys.clone()));
        let patched_lists = stream::iter(patched_parts)
            .map(|part| async move { Ok(vec![services.storage.get_blob(&part.blob).await?]) });
        let mut results = changed_lists
            .buffered(CONCURRENT_LIST_COUNT)
            .chain(patched_lists.buffered(CONCURRENT_LIST_COUNT))
            .ready_chunks(CONCURRENT_LIST_COUNT);
        let mut filter = KeyFilter::with_capacity(key_count as usize);
        while let Some(ready_results) = results.next().await {
            let insert_keys = move || {
                for lists in ready_results {
                    for list in lists? {
                        filter.extend(decode_keys(&list)?);
                    }
                }
                anyhow::Ok(filter)
            };
            filter = services.run_computation(revision, insert_keys).await?;
        }
        Ok(EncodedFilter {
            pages: services.run_computation(revision, move || filter.encode_pages()).await,
            until_ms,
            sums_version: changes.sums_version,
        })
    }

    async fn plan_scan_steps(
        &self,
        state: &ClusterState,
        correction: &Correction,
        plan: &StagePlan,
    ) -> Vec<CorrectionStep> {
        let log = StageLog {
            services: &self.services,
            state,
            correction,
            batch_counts: &state.processing.planned_batch_counts,
            holders: &plan.holders,
        };
        let owner_count = state.membership.assignment.len().max(1) as u64;
        let step_bytes = self.services.config.step_bytes * owner_count * owner_count.div_ceil(OWNERS_PER_STEP_SIZE);
        let (checkpoint_ms, _) = state.processing.find_correction_checkpoint(plan.time_ms.start);
        let mut steps = Vec::new();
        let mut loads = BTreeMap::new();
        for time_ms in [checkpoint_ms..plan.time_ms.start, plan.time_ms.clone()] {
            let mut divider = StepDivider::load(log, time_ms, false).await;
            while let Some(mut step) = divider.plan_next_step(step_bytes).await {
                balance_reads(&mut step, &self.inventories.borrow(), &mut loads);
                steps.push(step);
                tokio::task::yield_now().await;
            }
        }
        steps
    }
}

/// Gives each stream of `step` to the copy whose node has scanned the fewest bytes so far, according to `loads`.
fn balance_reads(step: &mut CorrectionStep, inventories: &Inventories, loads: &mut BTreeMap<NodeId, u64>) {
    let mut reads = std::mem::take(&mut step.unchanged);
    reads.sort_by_key(|read| std::cmp::Reverse(step.sizes_bytes[&read.stream]));
    for read in reads {
        let size_bytes = step.sizes_bytes[&read.stream];
        let (first, rest) = split_first_copy(read, size_bytes, inventories, loads);
        step.unchanged
            .extend(first.into_iter().chain(divide_read(rest, inventories)));
    }
    for reads in &mut step.changed {
        *reads = reads
            .drain(..)
            .flat_map(|read| divide_read(read, inventories))
            .collect();
    }
}

/// Returns the part of `read` that the least loaded holder of its first batch has, and the rest.
///
/// A slice's first batches have nearly all of its records, and later ones only those that were late.
fn split_first_copy(
    read: StreamRead,
    size_bytes: u64,
    inventories: &Inventories,
    loads: &mut BTreeMap<NodeId, u64>,
) -> (Option<StreamRead>, StreamRead) {
    let copy = inventories
        .list_copies(read.stream)
        .filter(|(_, held)| held.contains(read.sequences.get_bounds().start))
        .min_by_key(|(node, _)| loads.get(node).copied());
    let Some((holder, held)) = copy else {
        return (None, read);
    };
    *loads.entry(holder).or_default() += size_bytes;
    let first = StreamRead {
        sequences: read.sequences.intersection(held),
        holder,
        ..read
    };
    let sequences = read.sequences.difference(held);
    (Some(first), StreamRead { sequences, ..read })
}

/// Gives each batch of `read` a node that has it. Otherwise every owner would have to search for one.
fn divide_read(read: StreamRead, inventories: &Inventories) -> Vec<StreamRead> {
    let parts = assign_batches(
        inventories.list_copies(read.stream),
        read.sequences.clone(),
        read.holder,
    );
    let reads = parts.into_iter().map(|(holder, sequences)| StreamRead {
        sequences,
        holder,
        ..read
    });
    reads.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_state::processing::testing::STREAM;

    #[test]
    fn steps_of_one_stream_alternate_between_its_copies_and_name_a_holder_of_every_batch() {
        let inventories = Inventories::from_copies(STREAM, &[(1, 0..90), (2, 0..30), (3, 30..100)]);
        let mut loads = BTreeMap::new();
        let mut divide_batches = |sequences: std::ops::Range<u64>| {
            let reads = vec![StreamRead {
                stream: STREAM,
                sequences: sequences.into(),
                holder: 1,
                other_zone_holder: None,
                moved: None,
            }];
            let mut step = CorrectionStep {
                unchanged: reads.clone(),
                changed: [Vec::new(), reads],
                sizes_bytes: [(STREAM, 1000)].into(),
                ..CorrectionStep::default()
            };
            balance_reads(&mut step, &inventories, &mut loads);
            [&step.unchanged, &step.changed[1]]
                .map(|reads| Vec::from_iter(reads.iter().map(|read| (read.holder, read.sequences.get_bounds()))))
        };
        assert_eq!(divide_batches(0..40)[0], [(1, 0..40)]);
        assert_eq!(divide_batches(10..50)[0], [(2, 10..30), (1, 30..50)]);
        assert_eq!(divide_batches(30..70)[0], [(3, 30..70)]);
        assert_eq!(divide_batches(100..110)[0], [(1, 100..110)]);
        for reads in divide_batches(0..100) {
            assert_eq!(reads, [(1, 0..90), (3, 90..100)]);
        }
    }
}
