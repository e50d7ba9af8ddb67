//! The corrector role: computes the stages of corrections that are pending with this node.

mod log_reader;
mod stage;

use crate::owner::QuotaExceeded;
use crate::services::{Retry, Services};
use anyhow::{Context, Result};
use log_reader::StageJob;
use splitpath_control::ClusterState;
use splitpath_control::state::processing::Revision;
use splitpath_join::JoinDifference;
use splitpath_record::{PARTITION_COUNT, PartitionSet};
use stage::StageJoin;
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
                .key_sets
                .try_lock()
                .into_iter()
                .for_each(|mut key_sets| key_sets.clear());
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
    /// The differing flows at the end of the last stage. They save the next one from reading their history.
    differing_flows: Option<JoinDifference>,
}

async fn join_stages(services: Arc<Services>, revision: Revision) {
    let max_partition_count = PARTITION_COUNT.into();
    let mut corrector = Corrector {
        services: services.clone(),
        revision,
        max_partition_count,
        differing_flows: None,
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
        let (state, node) = (states.borrow_and_update().clone(), self.services.control.node_id());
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
        let (services, stage) = (self.services.clone(), stage.clone());
        let job = Arc::new(StageJob {
            services,
            state,
            correction,
            stage,
            partitions,
            is_shared,
        });
        // A later checkpoint before the stage can complete, after which this one and its log may be deleted.
        let checkpoint_ms = job
            .state
            .processing
            .live
            .find_checkpoint(job.stage.plan.time_ms.start)
            .0;
        let needs_checkpoint = !job.correction.is_expired();
        let is_checkpoint_dropped = |state: &Arc<ClusterState>| {
            needs_checkpoint && !state.processing.live.checkpoints.contains_key(&checkpoint_ms)
        };
        let result = tokio::select! {
            biased;
            result = StageJoin::new(job).commit_difference(self.differing_flows.take()) => result,
            Ok(_) = states.wait_for(is_checkpoint_dropped) => return Ok(()),
        };
        match result {
            Err(error) if error.is::<QuotaExceeded>() => self.max_partition_count = partition_count.div_ceil(2),
            result => {
                self.differing_flows = Some(result?);
                // One hot key must not keep the passes over all other partitions small.
                self.max_partition_count = self
                    .max_partition_count
                    .max(partition_count + partition_count.div_ceil(4));
            }
        }
        Ok(())
    }
}
