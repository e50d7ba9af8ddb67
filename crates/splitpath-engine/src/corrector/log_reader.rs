//! Reads past event time from the log in steps, with the input that a correction removes and adds kept apart.

use crate::catalog::SliceCatalog;
use crate::live_flows::KeyFilter;
use crate::owner::{InputQuota, read_records};
use crate::protocol::FetchRecords;
use crate::services::{Services, spawn_task};
use anyhow::Result;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use splitpath_control::ClusterState;
use splitpath_control::state::processing::{
    BlockSelection, BlockStatuses, Correction, CorrectionStage, LabelPolicy, PolicySchedule, StreamPosition, StreamRead,
};
use splitpath_join::JoinInput;
use splitpath_record::{NodeId, PartitionSet, SequenceSet, StreamId};
use splitpath_runtime::WorkClass;
use std::ops::Range;
use std::sync::Arc;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

/// Filtered steps are small, and a holder scans one while it reads the next from its disk.
const CONCURRENT_FILTERED_STEP_COUNT: usize = 3;

/// Some partitions of one stage.
pub(super) struct StageJob {
    pub services: Arc<Services>,
    pub state: Arc<ClusterState>,
    pub correction: Arc<Correction>,
    pub stage: CorrectionStage,
    pub partitions: PartitionSet,
    /// The other owners request the same blocks at about the same time.
    pub is_shared: bool,
}

/// Which records a reader returns.
#[derive(Clone)]
pub(super) enum ReadScope {
    /// Only those that the correction removes or adds.
    Changes,
    /// Those of some keys, or of all.
    Keys(Option<KeyFilter>),
}

/// Some blocks of a step, and their records.
#[derive(Default)]
pub(super) struct StepRecords {
    pub reads: Vec<StreamRead>,
    pub input: JoinInput,
}

#[derive(Default)]
pub(super) struct CorrectionStep {
    pub time_ms: Range<u64>,
    /// Without and with the correction.
    pub policies: [LabelPolicy; 2],
    pub unchanged: StepRecords,
    /// What the correction removes, and what it adds.
    pub changed: [StepRecords; 2],
    /// The share of the reader's stored input up to the end of this step.
    pub completed_fraction: f64,
}

/// Fetches steps in the background, so that holders work while the previous step is joined.
pub(super) struct LogReader {
    steps: mpsc::Receiver<Result<CorrectionStep>>,
    task: AbortOnDropHandle<()>,
}

impl LogReader {
    pub fn start(job: &Arc<StageJob>, time_ms: Range<u64>, scope: ReadScope) -> Self {
        let (job, (sender, steps)) = (job.clone(), mpsc::channel(1));
        let task = spawn_task(async move {
            let step_count = if matches!(scope, ReadScope::Keys(None)) {
                1
            } else {
                CONCURRENT_FILTERED_STEP_COUNT
            };
            let divider = StepDivider::load(&job, time_ms, &scope).await;
            let planned = stream::unfold(divider, |mut divider| async move {
                Some((divider.plan_next_step().await?, divider))
            });
            let mut fetched = std::pin::pin!(planned.map(|step| job.fetch_step(step, &scope)).buffered(step_count));
            while let Ok(permit) = sender.reserve().await
                && let Some(step) = fetched.next().await
            {
                permit.send(step);
            }
        });
        Self { steps, task }
    }

    /// Returns `None` after the step that ends the reader's time, and must not be called again.
    pub async fn read_step(&mut self) -> Result<Option<CorrectionStep>> {
        let step = self.steps.recv().await;
        if step.is_none() {
            (&mut self.task).await?;
        }
        step.transpose()
    }
}

impl StageJob {
    pub fn get_budget_bytes(&self) -> usize {
        self.services.get_join_budget(WorkClass::Background, &self.partitions)
    }

    fn get_holder(&self, stream: StreamId) -> NodeId {
        self.stage.plan.holders.get(&stream).copied().unwrap_or_default()
    }

    /// Returns the policies without and with the correction.
    fn get_policies(&self) -> [PolicySchedule; 2] {
        let rules = &self.state.processing.rules;
        if self.correction.is_expired() {
            return [(); 2].map(|()| PolicySchedule::from_rules(&rules.schedule, &self.state.settings.join));
        }
        [
            rules.applied.clone(),
            self.correction
                .get_new_policies(&rules.applied)
                .unwrap_or_else(|| rules.applied.clone()),
        ]
    }

    /// Returns the batches of `stream` that can have blocks of `scope` from `start_ms` on.
    fn select_batches(&self, stream: StreamId, start_ms: u64, scope: &ReadScope) -> SequenceSet {
        let processing = &self.state.processing;
        if matches!(scope, ReadScope::Changes) || self.correction.is_expired() {
            let changed = processing
                .list_changed_blocks(&self.correction)
                .into_iter()
                .filter(|blocks| blocks.stream == stream);
            return changed.flat_map(|blocks| blocks.sequences.ranges().to_vec()).collect();
        }
        processing.live.find_checkpoint(start_ms).1.get_needed_sequences(stream)
    }

    async fn fetch_step(&self, mut step: CorrectionStep, scope: &ReadScope) -> Result<CorrectionStep> {
        let key_lists = match scope {
            ReadScope::Changes => {
                step.unchanged.reads.clear();
                &[][..]
            }
            ReadScope::Keys(filter) => filter.as_ref().map_or(&[][..], |filter| &filter.key_lists),
        };
        let (quota, mut fetches) = (InputQuota::from_budget(self.get_budget_bytes()), Vec::new());
        for read in step
            .changed
            .iter()
            .chain([&step.unchanged])
            .flat_map(|records| &records.reads)
        {
            let request = FetchRecords {
                revision: self.correction.revision,
                selection: BlockSelection {
                    stream: read.stream,
                    sequences: read.sequences.clone(),
                    time_ms: step.time_ms.clone(),
                },
                partitions: self.partitions.clone(),
                is_replay: !self.is_shared,
                zone_holders: None,
                key_lists: key_lists.to_vec(),
            };
            fetches.push(read_records(&self.services, request, read.holder, &quota));
        }
        let mut inputs = try_join_all(fetches).await?.into_iter();
        for StepRecords { reads, input } in step.changed.iter_mut().chain([&mut step.unchanged]) {
            inputs
                .by_ref()
                .take(reads.len())
                .for_each(|fetched| input.append(fetched));
        }
        Ok(step)
    }
}

/// Divides a range of time into steps, in each of which the policies and the statuses of a batch's blocks are constant.
struct StepDivider {
    job: Arc<StageJob>,
    catalog: SliceCatalog,
    policies: [PolicySchedule; 2],
    remaining_ms: Range<u64>,
    total_bytes: u64,
}

impl StepDivider {
    async fn load(job: &Arc<StageJob>, time_ms: Range<u64>, scope: &ReadScope) -> Self {
        let position = job.stage.batch_counts.iter().map(|(&stream, &batch_count)| {
            let remaining = job
                .select_batches(stream, time_ms.start, scope)
                .take_before(batch_count);
            (
                stream,
                StreamPosition {
                    batch_count,
                    remaining,
                    consumed_bytes: 0,
                },
            )
        });
        let catalog = SliceCatalog::new(time_ms.start, position.collect());
        let selections = catalog.get_position().iter().map(|(&stream, position)| BlockSelection {
            stream,
            sequences: position.remaining.clone(),
            time_ms: time_ms.clone(),
        });
        let selections = selections.collect();
        let mut divider = Self {
            job: job.clone(),
            catalog,
            policies: job.get_policies(),
            remaining_ms: time_ms,
            total_bytes: 0,
        };
        divider.load_indexes(selections).await;
        Self {
            total_bytes: divider.catalog.count_bytes(),
            ..divider
        }
    }

    async fn load_indexes(&mut self, mut selections: Vec<BlockSelection>) {
        let (job, bucketed_from_ms) = (&*self.job, self.catalog.get_bucketed_from_ms());
        selections.retain_mut(|selection| {
            selection.time_ms.end = selection.time_ms.end.min(self.remaining_ms.end);
            !selection.time_ms.is_empty()
        });
        let indexes = selections.into_iter().map(|selection| async move {
            let stream = selection.stream;
            (
                stream,
                job.services
                    .fetch_slice_index(selection, job.get_holder(stream), bucketed_from_ms)
                    .await,
            )
        });
        for (stream, index) in join_all(indexes).await {
            self.catalog.add_remaining_batches(stream, index);
        }
    }

    async fn plan_next_step(&mut self) -> Option<CorrectionStep> {
        let (job, Range { start, end }) = (
            self.job.clone(),
            Some(self.remaining_ms.clone()).filter(|time_ms| !time_ms.is_empty())?,
        );
        while let Some(selections) = self.catalog.take_first_bucket(end) {
            self.load_indexes(selections).await;
        }
        let (processing, policy_ends_ms) = (
            &job.state.processing,
            self.policies.iter().map(|schedule| schedule.get_period_end_ms(start)),
        );
        let limit_ms = policy_ends_ms.fold(end.min(processing.get_status_end_ms(start)), u64::min);
        let is_divided = job.stage.plan.is_distributed || job.stage.plan.is_filtered;
        let owner_count = if is_divided {
            job.state.membership.assignment.len().max(1) as u64
        } else {
            1
        };
        let content = self
            .catalog
            .take_step(limit_ms, job.services.config.step_bytes * owner_count);
        self.remaining_ms.start = content.end_ms;
        let mut step = CorrectionStep {
            time_ms: start..content.end_ms,
            policies: self.policies.each_ref().map(|schedule| schedule.get_policy(start)),
            completed_fraction: 1.0 - self.catalog.count_bytes() as f64 / self.total_bytes.max(1) as f64,
            ..CorrectionStep::default()
        };
        for (stream, sequences, _) in content.streams {
            let [old, new] =
                BlockStatuses::new(processing, Some(&job.correction), stream, sequences).select_joined(start);
            let sets = [old.difference(&new), new.difference(&old), old.intersection(&new)];
            for (records, sequences) in step.changed.iter_mut().chain([&mut step.unchanged]).zip(sets) {
                let read = StreamRead {
                    stream,
                    sequences,
                    holder: job.get_holder(stream),
                    other_zone_holder: None,
                };
                records
                    .reads
                    .extend(Some(read).filter(|read| !read.sequences.is_empty()));
            }
        }
        Some(step)
    }
}
