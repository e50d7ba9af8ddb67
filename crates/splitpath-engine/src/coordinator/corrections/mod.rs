//! Leads each running correction through its phases.

mod changed_input;
mod differences;
mod progress;
mod publication;
mod shared_scan;
mod stages;
mod staging;

pub(super) use progress::describe_correction;

use super::Coordinator;
use crate::protocol::SliceExtent;
use crate::services::Retry;
use anyhow::{Context, Result};
use changed_input::ChangedInput;
use shared_scan::EncodedFilter;
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    CorrectionChange, CorrectionKind, CorrectionPhase, Revision, is_correction_publishable,
};
use staging::{StagedHours, find_stageable_time};
use std::sync::Arc;
use tokio::time::timeout_at;

/// What the driver of one correction keeps between its steps.
#[derive(Default)]
struct CorrectionCache<'a> {
    changes: Option<ChangedInput>,
    filter: Option<EncodedFilter>,
    staged: Option<StagedHours<'a>>,
    /// Hours that were staged before the last stage have timed out once, so that is not tried again.
    has_staging_timed_out: bool,
}

impl Coordinator {
    pub(super) async fn drive_corrections(self: &Arc<Self>) {
        let list_revisions = |state: &ClusterState| {
            state
                .processing
                .corrections
                .iter()
                .map(|correction| correction.revision)
                .collect()
        };
        self.services
            .run_for_each_key(list_revisions, |revision| self.clone().drive_correction(revision))
            .await;
    }

    async fn drive_correction(self: Arc<Self>, revision: Revision) {
        let mut states = self.services.control.subscribe();
        let mut cache = CorrectionCache::default();
        let mut retry = Retry::new(&self.services, format!("coordinating correction {revision}"));
        loop {
            states.mark_unchanged();
            let result = self.advance_correction(revision, &mut cache).await;
            if retry.check_result(result).await != Some(false) {
                continue;
            }
            let change = match &cache.staged {
                Some(staged) if staged.deadline <= tokio::time::Instant::now() => None,
                Some(staged) => timeout_at(staged.deadline, states.changed()).await.ok(),
                None => Some(states.changed().await),
            };
            match change {
                None => (cache.staged, cache.has_staging_timed_out) = (None, true),
                Some(Ok(())) => {}
                Some(Err(_closed)) => return,
            }
        }
    }

    /// Returns once the floor differs from that of `state`. A read of that floor's batches may then never end, because
    /// their holders delete them.
    async fn wait_for_floor_change(&self, state: &ClusterState) {
        let floor_ms = state.processing.live.get_floor().0;
        let mut states = self.services.control.subscribe();
        let has_other_floor = |state: &Arc<ClusterState>| state.processing.live.get_floor().0 != floor_ms;
        if states.wait_for(has_other_floor).await.is_err() {
            std::future::pending().await
        }
    }

    /// Proposes the next stage or the publication, if one is possible. Returns whether to call it again at once.
    async fn advance_correction<'a>(&'a self, revision: Revision, cache: &mut CorrectionCache<'a>) -> Result<bool> {
        let CorrectionCache {
            changes: cached,
            filter,
            staged,
            has_staging_timed_out,
        } = cache;
        let state = self.services.control.get_state();
        let correction = state
            .processing
            .find_correction(revision)
            .context("the correction has ended")?;
        let sums_version = state.processing.sums_version;
        staged.take_if(|staged| staged.sums_version != sums_version || correction.cancellation.is_some());
        let is_planning = matches!(correction.phase, CorrectionPhase::Planning { .. });
        if correction.cancellation.is_some() || !is_planning && !is_correction_publishable(&state, correction) {
            return Ok(false);
        }
        let reads_floor_batches = matches!(*correction.kind, CorrectionKind::Withdrawals);
        let changes = match cached.take().filter(|changes| changes.sums_version == sums_version) {
            Some(changes) => cached.insert(changes),
            None => tokio::select! {
                biased;
                () = self.wait_for_floor_change(&state), if reads_floor_batches => return Ok(false),
                changes = self.fetch_changed_input(&state, correction) => cached.insert(changes),
            },
        };
        if !is_planning {
            return self.publish_correction(revision, changes, staged).await.map(|()| false);
        }
        let config = &self.services.config;
        let wall_time_ms = self.get_cluster_time_ms();
        let mut late = SliceExtent::default();
        changes.added.values().for_each(|extent| late.merge(extent.clone()));
        if stages::is_replay_cheaper(&state, correction, &late, config, wall_time_ms) {
            tracing::info!(record_count = late.record_count, "counting late records by a replay");
            self.services
                .change_correction(revision, CorrectionChange::Replay)
                .await??;
            return Ok(false);
        }
        let mut plan = stages::plan_stage(&state, correction, &changes.record_counts, config);
        // The live track waits from a final stage on, or from the end of the last one if flows still differ.
        let starts_pause = !correction.pauses_live_track()
            && (plan.as_ref()).map_or(correction.get_last_patch().is_some(), |plan| plan.is_final);
        if starts_pause && !*has_staging_timed_out && find_stageable_time(&state, correction, staged.as_ref()).is_some()
        {
            *staged = Some(self.stage_hours(revision, changes, staged.take()).await?);
            return Ok(true);
        }
        if let Some(plan) = &mut plan {
            plan.holders = stages::choose_holders(&state, plan.time_ms.start, &self.inventories.borrow());
            if plan.is_filtered && plan.is_distributed {
                let scan = tokio::select! {
                    biased;
                    scan = self.prepare_shared_scan(&state, correction, plan, changes, filter) => scan?,
                    () = self.wait_for_floor_change(&state) => return Ok(false),
                };
                plan.shared_scan = Some(scan);
            }
        }
        let change = CorrectionChange::PlanStage {
            sums_version,
            result_count: correction.results.len(),
            wall_time_ms,
            plan,
        };
        self.services.change_correction(revision, change).await??;
        staged.iter_mut().for_each(StagedHours::extend_deadline);
        Ok(false)
    }
}
