//! Fetches the records of a stage's steps from their holders.

use super::step_divider::{CorrectionStep, StageLog, StepDivider};
use crate::join_budget::JoinRole;
use crate::live_flows::StoredFilter;
use crate::owner::{InputQuota, read_records};
use crate::protocol::FetchRecords;
use crate::services::{Services, spawn_task};
use anyhow::Result;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use splitpath_join::JoinInput;
use splitpath_record::PartitionSet;
use splitpath_state::ClusterState;
use splitpath_state::processing::{BlockSelection, Correction, CorrectionStage};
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
    /// The steps of the stage's shared scan, if it has one.
    pub planned_steps: Vec<CorrectionStep>,
}

/// Which records a reader returns.
#[derive(Clone)]
pub(super) enum ReadScope {
    /// Only those that the correction removes or adds.
    Changes,
    /// Those of some keys, or of all.
    Keys(Option<StoredFilter>),
}

/// A step with the records of its reads.
pub(super) struct FetchedStep {
    pub plan: CorrectionStep,
    pub unchanged: JoinInput,
    pub changed: [JoinInput; 2],
}

/// Fetches steps in the background, so that holders work while the previous step is joined.
pub(super) struct LogReader {
    steps: mpsc::Receiver<Result<FetchedStep>>,
    task: AbortOnDropHandle<()>,
}

impl LogReader {
    pub fn start(job: &Arc<StageJob>, time_ms: Range<u64>, scope: ReadScope) -> Self {
        let job = job.clone();
        let (sender, steps) = mpsc::channel(1);
        let task = spawn_task(async move {
            let step_count = if matches!(scope, ReadScope::Keys(None)) {
                1
            } else {
                CONCURRENT_FILTERED_STEP_COUNT
            };
            let planned = job.list_steps(time_ms, &scope).await;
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
    pub async fn read_step(&mut self) -> Result<Option<FetchedStep>> {
        let step = self.steps.recv().await;
        if step.is_none() {
            (&mut self.task).await?;
        }
        step.transpose()
    }
}

impl StageJob {
    async fn list_steps(&self, time_ms: Range<u64>, scope: &ReadScope) -> BoxStream<'_, CorrectionStep> {
        let steps = &self.planned_steps;
        // They start at another time if the checkpoint before the stage has changed since they were planned.
        if let Some(first) = steps.iter().position(|step| step.time_ms.start == time_ms.start)
            && let Some(last) = steps.iter().position(|step| step.time_ms.end == time_ms.end)
        {
            return stream::iter(steps[first..last + 1].to_vec()).boxed();
        }
        let log = StageLog {
            services: &self.services,
            state: &self.state,
            correction: &self.correction,
            batch_counts: &self.stage.batch_counts,
            holders: &self.stage.plan.holders,
        };
        let is_divided = self.stage.plan.is_distributed || self.stage.plan.is_filtered;
        let owner_count = if is_divided {
            self.state.membership.assignment.len().max(1) as u64
        } else {
            1
        };
        let step_bytes = self.services.config.step_bytes * owner_count;
        let divider = StepDivider::load(log, time_ms, matches!(scope, ReadScope::Changes)).await;
        stream::unfold(divider, move |mut divider| async move {
            Some((divider.plan_next_step(step_bytes).await?, divider))
        })
        .boxed()
    }

    async fn fetch_step(&self, mut step: CorrectionStep, scope: &ReadScope) -> Result<FetchedStep> {
        let key_lists = match scope {
            ReadScope::Changes => {
                step.unchanged.clear();
                &[][..]
            }
            ReadScope::Keys(filter) => filter.as_ref().map_or(&[][..], |filter| &filter.key_lists),
        };
        let quota = InputQuota::default();
        let mut fetches = Vec::new();
        let read_lists = [&step.changed[0], &step.changed[1], &step.unchanged];
        for read in read_lists.into_iter().flatten() {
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
                moved: read.moved,
                read_index: 0,
            };
            fetches.push(read_records(
                &self.services,
                request,
                read.holder,
                JoinRole::Corrector,
                &quota,
            ));
        }
        let mut inputs = try_join_all(fetches).await?.into_iter();
        let [removed, added, unchanged] = read_lists.map(|reads| {
            let mut input = JoinInput::default();
            inputs
                .by_ref()
                .take(reads.len())
                .for_each(|fetched| input.append(fetched));
            input
        });
        Ok(FetchedStep {
            plan: step,
            unchanged,
            changed: [removed, added],
        })
    }
}
