//! Joins one stage without and with a correction, and stores the difference.

use super::log_reader::{FetchedStep, LogReader, ReadScope, StageJob};
use super::step_divider::CorrectionStep;
use crate::join_budget::JoinRole;
use crate::live_flows::{FlowLoader, StoredFilter, has_same_content};
use crate::owner::{encode_totals, measure_heads};
use crate::services::spawn_task;
use anyhow::Result;
use bytes::Bytes;
use splitpath_classify::RuleSet;
use splitpath_join::{
    ENCODED_KEY_BYTES, GapSearch, JoinDifference, JoinError, Joiner, KeyHash, KeySet, encode_keys, filter_checkpoint,
};
use splitpath_record::time::format_time;
use splitpath_record::{BlobRef, PARTITION_COUNT, PartitionSet};
use splitpath_report::Totals;
use splitpath_runtime::get_limits;
use splitpath_state::processing::{BlobPurpose, CorrectionChange, Part, Patch, get_closed_until_ms};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

/// More keys than this almost surely include a long flow, so a search for their gaps would end at the checkpoint.
const MAX_SEARCHED_KEY_COUNT: usize = 200;
/// The control state does not refer to the key lists of a filter, so repair would not notice their loss.
const FILTER_REWRITE_INTERVAL: Duration = Duration::from_secs(30);

/// Larger joins hardly ever agree before their stage ends, so they are not compared after each step.
const MAX_COMPARED_BYTES: usize = 1 << 20;
/// The totals of closed hours stay in memory below `target_page_bytes` divided by this.
const MIN_EARLY_TOTALS_DIVISOR: usize = 32;
/// The owners of a stage store about one blob before its end for every so many bytes of the control state's budget.
const STATE_BYTES_PER_EARLY_BLOB: usize = 8192;
const MIN_EARLY_BLOB_COUNT: usize = 8;
/// Steps with little input do not end where an hour closes. Their totals are checked after this many.
const MAX_UNCHECKED_STEP_COUNT: usize = 64;

/// Both joins at the end of a stage. They save the next stage from reading a checkpoint.
pub(super) struct JoinedFlows {
    difference: JoinDifference,
    /// The joins have the state of every key that passes this filter. Without one, they have that of the differing keys.
    complete_filter: Option<Vec<BlobRef>>,
}

pub(super) struct StageJoin {
    job: Arc<StageJob>,
    /// Keeps the rules of the last step compiled.
    rules: [Option<Arc<RuleSet>>; 2],
    filter_writers: Vec<AbortOnDropHandle<()>>,
    /// The differences that were taken from the joins, but are not stored.
    taken_totals: Totals,
    stored_totals: Vec<Part>,
    started_at: Instant,
}

impl StageJoin {
    pub fn new(job: Arc<StageJob>) -> Self {
        Self {
            job,
            rules: [None, None],
            filter_writers: Vec::new(),
            taken_totals: Totals::default(),
            stored_totals: Vec::new(),
            started_at: Instant::now(),
        }
    }

    /// Commits the result of `join_stage`, and returns the flows that the next stage may need.
    pub async fn commit_difference(mut self, flows: JoinedFlows) -> Result<JoinedFlows> {
        let JoinedFlows {
            mut difference,
            complete_filter,
        } = flows;
        let job = self.job.clone();
        let services = &*job.services;
        let revision = job.correction.revision;
        let end_ms = job.stage.plan.time_ms.end;
        let mut patch = Patch::default();
        // The flows of expired records never meet the retained log.
        if !job.correction.is_expired() {
            (patch, difference) = self.store_patch(difference, complete_filter.is_some()).await?;
        } else if complete_filter.is_none() {
            let remove_keys = move || difference.retain_keys(&KeySet::from_iter([])).map(|()| difference);
            difference = services.run_computation(revision, remove_keys).await?;
        }
        let differing_key_count = count_keys(&patch.keys);
        let difference = self.store_totals(difference, 0).await?;
        let totals = std::mem::take(&mut self.stored_totals);
        let commit = CorrectionChange::CommitStage {
            end_ms,
            owner: services.control.node_id(),
            totals,
            patch,
        };
        let activity = format!("committing a stage of correction {revision}");
        services
            .retry_until_success(activity, || services.change_correction(revision, commit.clone()))
            .await?;
        let until = format_time(end_ms);
        tracing::debug!(revision, until, differing_key_count, elapsed = ?self.started_at.elapsed(), "joined a stage");
        Ok(JoinedFlows {
            difference,
            complete_filter,
        })
    }

    /// Takes the totals of `difference`, and stores all that were taken if their encoding has at least `min_bytes`.
    async fn store_totals(&mut self, mut difference: JoinDifference, min_bytes: usize) -> Result<JoinDifference> {
        let taken = std::mem::take(&mut self.taken_totals);
        let encode = move || {
            let mut totals = difference.take_totals();
            totals.merge(&taken);
            let contents = encode_totals(&totals);
            match contents.iter().map(Vec::len).sum::<usize>() >= min_bytes {
                true => (contents, Totals::default(), difference),
                false => (Vec::new(), totals, difference),
            }
        };
        let contents;
        (contents, self.taken_totals, difference) = (self.job.services)
            .run_computation(self.job.correction.revision, encode)
            .await;
        if !contents.is_empty() {
            let partitions = self.job.partitions.clone();
            let parts = (contents.into_iter()).map(move |content| Ok((partitions.clone(), content.into())));
            let mut parts = self.store_parts(parts).await?;
            self.stored_totals.append(&mut parts);
        }
        Ok(difference)
    }

    /// Whether the totals up to `step`, the last of `step_count`, should not stay in memory until the stage ends.
    fn may_store_early(&self, step: &CorrectionStep, step_count: usize) -> bool {
        let state = &self.job.state;
        let settings = &state.settings.join;
        let closes_hour =
            step.time_ms.end == get_closed_until_ms(step.time_ms.end, settings) + settings.get_lookahead_ms();
        let owner_count = state.membership.assignment.len().max(1);
        let max_count =
            (get_limits().max_state_bytes / STATE_BYTES_PER_EARLY_BLOB / owner_count).max(MIN_EARLY_BLOB_COUNT);
        (closes_hour || step_count.is_multiple_of(MAX_UNCHECKED_STEP_COUNT))
            && step.time_ms.end < self.job.stage.plan.time_ms.end
            && self.stored_totals.len() as f64 <= step.completed_fraction * max_count as f64
    }

    /// Stores the differing keys and their new flows, for as many partitions at a time as fit into memory. If one
    /// round suffices, the joins keep only those keys, unless `keeps_all_keys`.
    async fn store_patch(
        &self,
        mut difference: JoinDifference,
        keeps_all_keys: bool,
    ) -> Result<(Patch, JoinDifference)> {
        let services = &*self.job.services;
        let hash_seed = self.job.state.settings.hash_seed;
        let key_limit = services.get_differing_key_limit();
        let mut patch = Patch::default();
        let mut first_partition = 0;
        while first_partition < PARTITION_COUNT {
            let select_flows = move || -> Result<_> {
                let (keys, partitions) = difference.list_differing_keys(first_partition, key_limit)?;
                let key_set = KeySet::from_iter(keys.iter().copied());
                if !keeps_all_keys && partitions == (0..PARTITION_COUNT) {
                    difference.retain_keys(&key_set)?;
                }
                let mut parts = difference.joiners[1].start_checkpoint();
                parts.retain_partitions(&partitions.clone().into());
                Ok((difference, partitions.end, keys, key_set, parts))
            };
            let (keys, key_set, parts);
            (difference, first_partition, keys, key_set, parts) = services
                .run_computation(self.job.correction.revision, select_flows)
                .await?;
            if keys.is_empty() {
                break;
            }
            patch.keys.append(&mut self.store_keys(&keys).await?);
            let parts = parts.map(move |part| {
                let (partitions, part) = part?;
                let selected = filter_checkpoint(&part, hash_seed, &partitions, |key| key_set.contains(key))?;
                Ok((partitions, selected))
            });
            patch.flows.append(&mut self.store_parts(parts).await?);
        }
        Ok((patch, difference))
    }

    /// `previous` has the flows of an earlier job.
    pub async fn join_stage(&mut self, previous: Option<JoinedFlows>) -> Result<JoinedFlows> {
        (self.taken_totals, self.stored_totals) = Default::default();
        let job = self.job.clone();
        let services = &*job.services;
        let revision = job.correction.revision;
        let plan = &job.stage.plan;
        let patches = Vec::from_iter(job.correction.get_last_patch().cloned());
        let patches = job.services.storage.expand_patches(&patches).await?;
        let patched_keys = self.load_patched_keys(&patches).await?;
        let mut keys = patched_keys.clone().unwrap_or_default();
        let mut complete_filter = plan.shared_scan.as_ref().map(|scan| scan.filter.clone());
        let mut filter = complete_filter.clone().map(|key_lists| StoredFilter {
            key_lists,
            partitions: job.partitions.clone(),
        });
        if plan.is_filtered && filter.is_none() {
            let changes = self
                .list_keys(plan.time_ms.start..plan.changes_until_ms, ReadScope::Changes)
                .await?;
            keys.extend(changes.into_iter().map(|(_, key)| key));
            keys.sort_unstable();
            keys.dedup();
            if keys.is_empty() {
                let difference = JoinDifference::new(self.create_joiner(plan.time_ms.end))?;
                return Ok(JoinedFlows {
                    difference,
                    complete_filter,
                });
            }
            filter = Some(self.store_filter(&keys).await?);
        }
        let previous = previous.filter(|previous| {
            let [old, _] = &previous.difference.joiners;
            old.time_ms() == plan.time_ms.start && *old.partitions() == job.partitions
        });
        let has_same_filter = |previous: &JoinedFlows| {
            let filters = previous.complete_filter.as_ref().zip(complete_filter.as_ref());
            filters.is_some_and(|(previous_pages, pages)| has_same_content(previous_pages, pages))
        };
        let mut difference = match previous {
            Some(previous) if has_same_filter(&previous) => previous.difference,
            Some(JoinedFlows { mut difference, .. }) if plan.changes_until_ms == plan.time_ms.start => {
                complete_filter = None;
                let retain_differing_keys = move || {
                    let retained = patched_keys.map(|keys| difference.retain_keys(&KeySet::from_iter(keys)));
                    retained.transpose().map(|_| difference)
                };
                services.run_computation(revision, retain_differing_keys).await?
            }
            unusable => {
                drop(unusable);
                let old = self.load_counted_state(&keys, filter.as_ref()).await?;
                let JoinDifference {
                    joiners: [old, new],
                    changed_keys,
                } = services
                    .run_computation(revision, move || JoinDifference::new(old))
                    .await?;
                let new = FlowLoader {
                    services,
                    revision,
                    role: JoinRole::Corrector,
                    filter: None,
                }
                .apply_patches(new, &patches)
                .await?;
                let mut difference = JoinDifference {
                    joiners: [old, new],
                    changed_keys,
                };
                difference.record_patched_keys(&patched_keys.unwrap_or_default());
                difference
            }
        };
        drop(keys);
        let mut step_count = 0;
        let mut reader = LogReader::start(&job, plan.time_ms.clone(), ReadScope::Keys(filter));
        while let Some(step) = reader.read_step().await? {
            let changed = step.changed.clone();
            let record_changes = move || {
                changed.iter().for_each(|input| difference.record_changed_input(input));
                difference
            };
            difference = services.run_computation(revision, record_changes).await;
            let JoinDifference {
                joiners: [old, new],
                changed_keys,
            } = difference;
            let joiners = [
                self.advance_joiner(old, &step, 0).await?,
                self.advance_joiner(new, &step, 1).await?,
            ];
            difference = JoinDifference { joiners, changed_keys };
            step_count += 1;
            if self.may_store_early(&step.plan, step_count) {
                let min_bytes = get_limits().target_page_bytes / MIN_EARLY_TOTALS_DIVISOR;
                difference = self.store_totals(difference, min_bytes).await?;
            }
            services
                .stage_progress
                .lock()
                .insert(revision, (plan.time_ms.end, step.plan.completed_fraction));
            if plan.is_filtered
                && (plan.changes_until_ms..plan.time_ms.end).contains(&step.plan.time_ms.end)
                && difference.joiners[0].memory_bytes() + difference.joiners[0].count_spilled_bytes()
                    <= MAX_COMPARED_BYTES
            {
                let compare = move || (difference.list_differing_keys(0, 1), difference);
                let keys;
                (keys, difference) = services.run_computation(revision, compare).await;
                if keys?.0.is_empty() {
                    break;
                }
            }
        }
        Ok(JoinedFlows {
            difference,
            complete_filter,
        })
    }

    fn create_joiner(&self, time_ms: u64) -> Joiner {
        let partitions = self.job.partitions.clone();
        self.job
            .services
            .create_joiner(JoinRole::Corrector, partitions, time_ms)
    }

    /// Returns `None` if the keys do not fit into memory and the stage can do without them. It then joins all keys, and
    /// all input that the patches have replaced.
    async fn load_patched_keys(&self, patches: &[Arc<Patch>]) -> Result<Option<Vec<KeyHash>>> {
        let parts = patches
            .iter()
            .flat_map(|patch| &patch.keys)
            .filter(|part| !part.partitions.is_disjoint(&self.job.partitions));
        let plan = &self.job.stage.plan;
        let joins_patched_input =
            plan.time_ms.end - plan.time_ms.start >= self.job.state.settings.join.get_lookahead_ms();
        if !plan.is_filtered
            && joins_patched_input
            && count_keys(parts.clone()) > self.job.services.get_differing_key_limit()
        {
            return Ok(None);
        }
        let key_lists: Vec<_> = parts.map(|part| part.blob.clone()).collect();
        let mut keys = self.job.services.load_keys(&key_lists).await?;
        keys.retain(|key| self.job.partitions.contains(key.partition));
        Ok(Some(keys))
    }

    /// Returns the distinct pairs of a slice and a key that has records of `scope` in it.
    async fn list_keys(&self, time_ms: Range<u64>, scope: ReadScope) -> Result<Vec<(u64, KeyHash)>> {
        let mut reader = LogReader::start(&self.job, time_ms, scope);
        let mut keys = Vec::new();
        while let Some(step) = reader.read_step().await? {
            let hash_seed = self.job.state.settings.hash_seed;
            let list_step_keys = move || -> Result<_> {
                let mut added = Vec::new();
                for input in step.changed.iter().chain([&step.unchanged]) {
                    added.append(&mut input.list_keys(hash_seed)?);
                }
                added.sort_unstable();
                added.dedup();
                Ok(added)
            };
            keys.extend(
                self.job
                    .services
                    .run_computation(self.job.correction.revision, list_step_keys)
                    .await?,
            );
        }
        Ok(keys)
    }

    /// Returns the state at the start of the stage without the correction. With `filter`, it has only its `keys`.
    async fn load_counted_state(&mut self, keys: &[KeyHash], filter: Option<&StoredFilter>) -> Result<Joiner> {
        let job = self.job.clone();
        let start_ms = self.job.stage.plan.time_ms.start;
        if job.correction.is_expired() {
            return Ok(self.create_joiner(start_ms));
        }
        let (checkpoint_ms, checkpoint) = job.state.processing.find_correction_checkpoint(start_ms);
        let is_searched = filter.is_some() && !job.stage.plan.is_distributed && keys.len() <= MAX_SEARCHED_KEY_COUNT;
        let gap_end_ms = if is_searched {
            self.find_gap_end(keys, checkpoint_ms..start_ms).await?
        } else {
            None
        };
        let mut joiner = self.create_joiner(gap_end_ms.unwrap_or(checkpoint_ms));
        if gap_end_ms.is_none() {
            let loader = FlowLoader {
                services: &job.services,
                revision: job.correction.revision,
                role: JoinRole::Corrector,
                filter,
            };
            joiner = loader.restore_checkpoint(joiner, checkpoint).await?;
            joiner = loader.apply_patches(joiner, &checkpoint.patches).await?;
        }
        let mut reader = LogReader::start(&job, joiner.time_ms()..start_ms, ReadScope::Keys(filter.cloned()));
        while let Some(step) = reader.read_step().await? {
            let mut advanced = self.advance_joiner(joiner, &step, 0).await?;
            let discard_totals = move || {
                advanced.take_totals();
                advanced
            };
            joiner = job
                .services
                .run_computation(job.correction.revision, discard_totals)
                .await;
        }
        Ok(joiner)
    }

    /// Returns a time from which an empty joiner has the state of `keys` at the end of `time_ms`, if that range has
    /// one.
    async fn find_gap_end(&mut self, keys: &[KeyHash], time_ms: Range<u64>) -> Result<Option<u64>> {
        let mut search = GapSearch::new(&self.job.state.settings.join, keys, time_ms.end);
        while let Some((scanned_ms, keys)) = search.start_next_scan() {
            if scanned_ms.start < time_ms.start {
                return Ok(None);
            }
            let filter = self.store_filter(&keys).await?;
            search.finish_scan(self.list_keys(scanned_ms, ReadScope::Keys(Some(filter))).await?);
        }
        Ok(search.get_start_ms())
    }

    /// Gives `joiner` the input of `step` without the correction if `side` is 0, and else with it.
    async fn advance_joiner(&mut self, joiner: Joiner, step: &FetchedStep, side: usize) -> Result<Joiner> {
        let services = &*self.job.services;
        let revision = self.job.correction.revision;
        let end_ms = step.plan.time_ms.end;
        let rules = services.compile_rules(step.plan.policies[side].rules, revision).await?;
        let policy = services.create_policy(self.rules[side].insert(rules).clone(), step.plan.policies[side].is_shed);
        let reads = [&step.plan.unchanged[..], &step.plan.changed[side]].concat();
        let mut input = step.unchanged.clone();
        input.append(step.changed[side].clone());
        let (mut joiner, input) =
            measure_heads(services, revision, (&reads, &step.plan.time_ms), joiner, input).await?;
        let join = move || joiner.process_input(input, end_ms, &policy).map(|()| joiner);
        let joiner = services.run_computation(revision, join).await?;
        services.check_join_quota(JoinRole::Corrector, &joiner)?;
        Ok(joiner)
    }

    async fn store_filter(&mut self, keys: &[KeyHash]) -> Result<StoredFilter> {
        let writer = Self::new(self.job.clone());
        let rewritten_keys = keys.to_vec();
        self.filter_writers.push(spawn_task(async move {
            loop {
                sleep(FILTER_REWRITE_INTERVAL).await;
                drop(writer.store_keys(&rewritten_keys).await);
            }
        }));
        let key_lists = self.store_keys(keys).await?.into_iter().map(|part| part.blob).collect();
        Ok(StoredFilter {
            key_lists,
            partitions: keys.iter().map(|key| key.partition).collect(),
        })
    }

    /// Stores the sorted `keys`, as lists of consecutive partitions.
    async fn store_keys(&self, keys: &[KeyHash]) -> Result<Vec<Part>> {
        let encode_list = |keys: &[KeyHash]| {
            let partitions = (keys[0].partition..keys[keys.len() - 1].partition + 1).into();
            Ok((self.job.partitions.intersection(&partitions), encode_keys(keys).into()))
        };
        let lists = Vec::from_iter(
            keys.chunks(get_limits().target_page_bytes / ENCODED_KEY_BYTES)
                .map(encode_list),
        );
        self.store_parts(lists.into_iter()).await
    }

    async fn store_parts(
        &self,
        mut contents: impl Iterator<Item = Result<(PartitionSet, Bytes), JoinError>> + Send + 'static,
    ) -> Result<Vec<Part>> {
        let services = &self.job.services;
        let revision = self.job.correction.revision;
        let mut parts = Vec::new();
        let purpose = BlobPurpose {
            revision,
            time_ms: self.job.stage.plan.time_ms.end,
        };
        loop {
            let next;
            (next, contents) = services
                .run_computation(revision, move || (contents.next(), contents))
                .await;
            let Some((partitions, content)) = next.transpose()? else {
                return Ok(parts);
            };
            let activity = format!("storing a result of correction {revision}");
            let blob = services
                .retry_until_success(activity, || services.storage.put_blob(content.clone(), purpose))
                .await;
            parts.push(Part { partitions, blob });
        }
    }
}

fn count_keys<'a>(key_lists: impl IntoIterator<Item = &'a Part>) -> usize {
    key_lists
        .into_iter()
        .map(|part| part.blob.length as usize / ENCODED_KEY_BYTES)
        .sum()
}
