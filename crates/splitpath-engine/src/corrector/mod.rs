//! The corrector role: computes the stages of corrections that are pending with this node.

mod log_reader;
mod stage;
mod step_divider;

pub(crate) use step_divider::{CorrectionStep, StageLog, StepDivider};

use crate::join_budget::QuotaExceeded;
use crate::services::{Retry, Services};
use anyhow::{Context, Result};
use log_reader::StageJob;
use splitpath_record::{PARTITION_COUNT, PartitionSet};
use splitpath_state::ClusterState;
use splitpath_state::processing::{CorrectionKind, Revision};
use stage::{JoinedFlows, StageJoin};
use std::sync::Arc;
use tokio::sync::watch;

pub(crate) async fn run_corrector(services: Arc<Services>) {
    services.control.wait_until_ready().await;
    let list_revisions = |state: &ClusterState| {
        services
            .stage_progress
            .lock()
            .retain(|&revision, _| state.processing.find_correction(revision).is_some());
        if state.processing.corrections.is_empty() {
            services
                .key_filters
                .try_lock()
                .into_iter()
                .for_each(|mut key_filters| key_filters.clear());
        }
        state
            .processing
            .corrections
            .iter()
            .map(|correction| correction.revision)
            .collect()
    };
    services
        .run_for_each_key(list_revisions, |revision| join_stages(services.clone(), revision))
        .await;
}

/// This node's share of one correction.
struct Corrector {
    services: Arc<Services>,
    revision: Revision,
    /// Halved whenever the partitions exceed the memory budget.
    max_partition_count: usize,
    last_flows: Option<JoinedFlows>,
}

async fn join_stages(services: Arc<Services>, revision: Revision) {
    let max_partition_count = PARTITION_COUNT.into();
    let mut corrector = Corrector {
        services: services.clone(),
        revision,
        max_partition_count,
        last_flows: None,
    };
    let mut states = services.control.subscribe();
    let mut retry = Retry::new(&services, format!("joining correction {revision}"));
    loop {
        retry
            .check_result(corrector.join_pending_partitions(&mut states).await)
            .await;
    }
}

impl Corrector {
    /// Commits some of the pending partitions, or waits until the state changes.
    async fn join_pending_partitions(&mut self, states: &mut watch::Receiver<Arc<ClusterState>>) -> Result<()> {
        let state = states.borrow_and_update().clone();
        let node = self.services.control.node_id();
        let correction = state
            .processing
            .find_correction(self.revision)
            .context("the correction has ended")?
            .clone();
        let Some((stage, pending)) = correction
            .get_stage()
            .and_then(|stage| Some((stage, stage.totals.pending.get(&node)?)))
        else {
            drop((state, correction));
            return Ok(states.changed().await?);
        };
        let partitions: PartitionSet = pending.iter().take(self.max_partition_count).collect();
        let partition_count = partitions.len();
        let is_shared = stage.plan.is_distributed && stage.totals.parts.is_empty() && partitions == *pending;
        let services = self.services.clone();
        let stage = stage.clone();
        let job = StageJob {
            services,
            state,
            correction,
            stage,
            partitions,
            is_shared,
            planned_steps: Vec::new(),
        };
        // A later checkpoint before the stage can complete, after which this one and its log may be deleted.
        let live = &job.state.processing.live;
        let checkpoint_ms = job
            .state
            .processing
            .find_correction_checkpoint(job.stage.plan.time_ms.start)
            .0;
        // A withdrawal's changed blocks are searched in all batches of the floor.
        let floor_ms = matches!(*job.correction.kind, CorrectionKind::Withdrawals).then(|| live.get_floor().0);
        let needs_checkpoint = !job.correction.is_expired();
        let job_partitions = job.partitions.clone();
        let job_time_ms = job.stage.plan.time_ms.clone();
        let is_obsolete = |state: &Arc<ClusterState>| {
            let stage = state
                .processing
                .find_correction(self.revision)
                .and_then(|correction| correction.get_stage());
            let pending = stage
                .filter(|stage| stage.plan.time_ms == job_time_ms)
                .and_then(|stage| stage.totals.pending.get(&node));
            // A node that was suspected by mistake must not keep the holders scanning beside its successor.
            pending.is_none_or(|pending| !job_partitions.is_subset(pending))
                || needs_checkpoint && !state.processing.live.checkpoints.contains_key(&checkpoint_ms)
                || floor_ms.is_some_and(|floor_ms| floor_ms != state.processing.live.get_floor().0)
        };
        let result = tokio::select! {
            biased;
            result = join_job(job, self.last_flows.take()) => result,
            Ok(_) = states.wait_for(is_obsolete) => return Ok(()),
        };
        match result {
            Err(error) if error.is::<QuotaExceeded>() => self.max_partition_count = partition_count.div_ceil(2),
            result => {
                let (join, flows) = result?;
                self.last_flows = Some(join.commit_difference(flows).await?);
                // One hot key must not keep the passes over all other partitions small.
                self.max_partition_count = self
                    .max_partition_count
                    .max(partition_count + partition_count.div_ceil(4));
            }
        }
        Ok(())
    }
}

async fn join_job(mut job: StageJob, previous: Option<JoinedFlows>) -> Result<(StageJoin, JoinedFlows)> {
    if let Some(scan) = &job.stage.plan.shared_scan {
        let pieces = job.services.load_broadcast_blobs(&scan.steps).await?;
        let decode_steps = || postcard::from_bytes_exact(&pieces.concat());
        job.planned_steps = splitpath_record::with_schema_version(scan.schema_version.unwrap_or(4), decode_steps)?;
    }
    let mut join = StageJoin::new(Arc::new(job));
    let flows = join.join_stage(previous).await?;
    Ok((join, flows))
}
