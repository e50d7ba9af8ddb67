//! The phases of a running correction, up to the entry that commits it.

use super::correction::{Correction, CorrectionKind, CorrectionPhase, CorrectionStage, StagePlan, StageResult};
use super::coverage::{Part, PartitionCommits, Patch};
use super::loss_reporting::report_loss;
use super::plan::InputCounters;
use super::replay::start_replay;
use super::reported_losses::ReportedLoss;
use super::retention::record_expired_counts;
use super::state::ProcessingState;
use super::track::{Revision, StoredSums, get_closed_until_ms};
use crate::archive::ArchiveCommand;
use crate::effect::Effect;
use crate::{ClusterState, Conflict, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::{NodeId, PartitionSet, SequenceSet, StreamId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// The checkpoints with more patches are thinned, except the floor and the newest. This bounds the Raft state.
const MAX_PATCH_COUNT: usize = 16;
/// The blobs that the patches of those checkpoints may have together. Before cluster version 4, they may have none.
const MAX_EXCESS_BLOB_COUNT: usize = 8192;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CorrectionChange {
    /// Adds the stage that follows `result_count` complete ones. `None` if there is no further one.
    PlanStage {
        sums_version: u64,
        result_count: usize,
        wall_time_ms: u64,
        plan: Option<StagePlan>,
    },
    /// The first commit of a partition by its pending owner wins.
    CommitStage {
        end_ms: u64,
        owner: NodeId,
        totals: Vec<Part>,
        patch: Patch,
    },
    Publish(Box<CorrectedSums>),
    /// Replaces the correction with a replay of the live track.
    Replay,
}

/// The stored sums and the published hours to which the coordinator has added a correction's differences.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CorrectedSums {
    pub sums_version: u64,
    pub summed_until_ms: u64,
    pub replacements: Vec<(SumsLocation, StoredSums)>,
    /// The change of the counters of the one span that is not summed yet.
    pub added_counters: InputCounters,
    pub removed_counters: InputCounters,
    /// The counted batches past retention that have no block after the floor.
    pub consumed: Vec<(StreamId, SequenceSet)>,
    pub publication: ArchiveCommand,
    /// They stand for marks that are too many to publish.
    #[serde(with = "splitpath_record::since_v4")]
    pub losses: Vec<ReportedLoss>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SumsLocation {
    OpenHours,
    ClosedHours {
        until_ms: u64,
    },
    Checkpoint {
        time_ms: u64,
    },
    ExpiredRecords,
    /// Only from cluster version 5 on.
    Networks {
        hour_start_ms: u64,
    },
}

/// Whether every checkpoint that `correction` changes has its sums, and the live track has summed the published hours.
pub fn is_correction_publishable(state: &ClusterState, correction: &Correction) -> bool {
    let live = &state.processing.live;
    let end_ms = correction.get_joined_until_ms().max(correction.time_ms.end);
    let is_summed = live
        .spans
        .front()
        .is_none_or(|span| !span.is_ended || span.time_ms.start >= end_ms)
        && get_closed_until_ms(live.summed_until_ms, &state.settings.join) >= state.archive.published_until_ms;
    matches!(correction.phase, CorrectionPhase::Publishing)
        && correction.get_dry_run_id().is_none()
        && (is_summed || correction.is_expired())
}

impl ProcessingState {
    /// Frees the patches of complete stages that neither a checkpoint nor the next stage needs.
    pub(super) fn drop_unused_patches(&mut self) {
        for correction in &mut self.corrections {
            for result in Arc::make_mut(correction).results.iter_mut().rev().skip(1) {
                result
                    .patch
                    .take_if(|patch| !patch.is_empty() && !self.live.checkpoints.contains_key(&result.end_ms));
            }
        }
    }

    /// Discards the work of the running corrections that depends on the counted input from `time_ms` on.
    fn truncate_corrections(&mut self, time_ms: u64) {
        for index in 0..self.corrections.len() {
            let correction = &self.corrections[index];
            let end_ms = correction
                .get_stage()
                .map_or(correction.get_joined_until_ms(), |stage| stage.plan.time_ms.end);
            if correction.is_expired()
                || (end_ms <= time_ms && !matches!(correction.phase, CorrectionPhase::Publishing))
            {
                continue;
            }
            let revision = self.allocate_revision();
            let correction = Arc::make_mut(&mut self.corrections[index]);
            while correction
                .results
                .pop_if(|result| result.end_ms > time_ms || result.patch.is_none())
                .is_some()
            {}
            (correction.revision, correction.phase) = (revision, CorrectionPhase::Planning { is_final: false });
        }
    }

    fn replace_sums(&mut self, location: SumsLocation, sums: StoredSums) {
        let live = &mut self.live;
        let target = match location {
            SumsLocation::OpenHours => Some(&mut live.open_hours),
            SumsLocation::ClosedHours { until_ms } => live
                .closed_hours
                .iter_mut()
                .find(|hours| hours.until_ms == until_ms)
                .map(|hours| &mut hours.sums),
            SumsLocation::Checkpoint { time_ms } => live
                .checkpoints
                .get_mut(&time_ms)
                .map(|checkpoint| &mut Arc::make_mut(checkpoint).open_hours),
            SumsLocation::ExpiredRecords => Some(&mut self.expired.sums),
            SumsLocation::Networks { hour_start_ms } => {
                Some(Arc::make_mut(&mut self.network_sums).entry(hour_start_ms).or_default())
            }
        };
        if let Some(target) = target {
            *target = sums;
        }
    }

    fn attach_patches(&mut self, correction: &Correction, max_excess_blob_count: usize) {
        let live = &mut self.live;
        for StageResult { end_ms, patch, .. } in &correction.results {
            if let Some(checkpoint) = live.checkpoints.get_mut(end_ms) {
                Arc::make_mut(checkpoint)
                    .patches
                    .extend(patch.clone().filter(|patch| !patch.is_empty()));
            }
        }
        live.patches.extend(correction.get_last_patch().cloned());
        let spare_ms = live.get_floor().0 + 1..live.get_recovery_checkpoint().0;
        loop {
            let checkpoints = Vec::from_iter(&live.checkpoints);
            let excess = (checkpoints.windows(3))
                .filter(|window| spare_ms.contains(window[1].0) && window[1].1.patches.len() > MAX_PATCH_COUNT)
                .filter(|window| window[1].1.gap_from_ms.is_none());
            let patches = excess.clone().flat_map(|window| &window[1].1.patches);
            let blob_count: usize = patches.map(|patch| patch.list_blobs().count().max(1)).sum();
            let closest = excess.min_by_key(|window| window[2].1.wall_time_ms.saturating_sub(window[0].1.wall_time_ms));
            let Some(time_ms) = closest
                .filter(|_| blob_count > max_excess_blob_count)
                .map(|window| *window[1].0)
            else {
                return;
            };
            live.checkpoints.remove(&time_ms);
        }
    }
}

pub(super) fn change_correction(
    state: &mut ClusterState,
    revision: Revision,
    change: CorrectionChange,
) -> Result<(), Rejection> {
    let index = state
        .processing
        .corrections
        .iter()
        .position(|correction| correction.revision == revision);
    let index = index.ok_or(Conflict::Revision)?;
    let unreadable_ms = state.list_unreadable_times();
    let correction = Arc::make_mut(&mut state.processing.corrections[index]);
    match (change, &mut correction.phase) {
        (
            CorrectionChange::PlanStage {
                sums_version,
                result_count,
                wall_time_ms,
                plan,
            },
            CorrectionPhase::Planning { .. },
        ) if (sums_version, result_count) == (state.processing.sums_version, correction.results.len()) => {
            correction.started_at_ms.get_or_insert(wall_time_ms);
            let phase = create_next_phase(state, &state.processing.corrections[index], plan)?;
            Arc::make_mut(&mut state.processing.corrections[index]).phase = phase;
        }
        (
            CorrectionChange::CommitStage {
                end_ms,
                owner,
                totals,
                patch,
            },
            CorrectionPhase::Joining(stage),
        ) if end_ms == stage.plan.time_ms.end => {
            stage.totals.add_parts(owner, totals)?;
            stage.patch.keys.extend(patch.keys);
            stage.patch.flows.extend(patch.flows);
            if stage.totals.is_complete() {
                let totals = stage.totals.list_blobs().cloned().collect();
                let is_cut = !stage.patch.is_empty() && unreadable_ms.contains(end_ms);
                let patch = if is_cut { Patch::default() } else { stage.patch.clone() };
                correction.results.push(StageResult {
                    end_ms,
                    totals,
                    patch: Some(Arc::new(patch)),
                    totals_manifest: None,
                    is_cut,
                });
                correction.phase = CorrectionPhase::Planning {
                    is_final: stage.plan.is_final,
                };
                state.processing.drop_unused_patches();
            }
        }
        (CorrectionChange::Publish(sums), CorrectionPhase::Publishing) if correction.cancellation.is_none() => {
            publish_correction(state, index, *sums)?
        }
        (CorrectionChange::Replay, CorrectionPhase::Planning { .. }) => start_replay(state, index)?,
        _ => return Err(Conflict::Correction.into()),
    }
    Ok(())
}

/// Fails if `plan` would leave a differing flow without a patch at a checkpoint, or in the live track.
fn create_next_phase(
    state: &ClusterState,
    correction: &Correction,
    plan: Option<StagePlan>,
) -> Result<CorrectionPhase, Conflict> {
    let live = &state.processing.live;
    let assignment = &state.membership.assignment;
    let joined_until_ms = correction.get_joined_until_ms();
    let has_patch = correction.get_last_patch().is_some();
    let Some(plan) = plan else {
        let is_complete =
            !has_patch || joined_until_ms == live.planned_until_ms || correction.get_dry_run_id().is_some();
        return is_complete.then_some(CorrectionPhase::Publishing).ok_or(Conflict::Plan);
    };
    let Range { start, end } = plan.time_ms;
    let is_contiguous = if has_patch {
        start == joined_until_ms
    } else {
        start >= joined_until_ms
    };
    let limit_ms = live
        .checkpoints
        .range(start + 1..)
        .next()
        .map_or(live.planned_until_ms, |(&time_ms, _)| time_ms);
    let is_readable = end <= limit_ms && state.list_unreadable_times().is_disjoint(&(start..end).into());
    if !is_contiguous || end <= start || !(is_readable || correction.is_expired()) {
        return Err(Conflict::Plan);
    }
    // The same node gets every stage, and so keeps the differing flows in memory.
    let node = assignment
        .keys()
        .nth(correction.id as usize % assignment.len().max(1))
        .ok_or(Conflict::Partitions)?;
    let single_node = BTreeMap::from([(*node, PartitionSet::all())]);
    let totals = PartitionCommits::new(if plan.is_distributed { assignment } else { &single_node });
    let batch_counts = state.processing.planned_batch_counts.clone();
    Ok(CorrectionPhase::Joining(Box::new(CorrectionStage {
        plan,
        batch_counts,
        totals,
        patch: Patch::default(),
    })))
}

fn publish_correction(state: &mut ClusterState, index: usize, sums: CorrectedSums) -> Result<(), Rejection> {
    let correction = state.processing.corrections.remove(index);
    let expected = (state.processing.sums_version, state.processing.live.summed_until_ms);
    if (sums.sums_version, sums.summed_until_ms) != expected || correction.get_dry_run_id().is_some() {
        return Err(Conflict::Sums.into());
    }
    super::publishing::check_archive(state, &sums.publication)?;
    let processing = &mut state.processing;
    processing.sums_version += 1;
    processing
        .published_batch_counts
        .clone_from(&processing.planned_batch_counts);
    sums.replacements
        .into_iter()
        .for_each(|(location, sums)| processing.replace_sums(location, sums));
    processing.drop_old_network_sums(&state.settings.join);
    if let Some(span) = processing.live.spans.front_mut() {
        let counters = &mut Arc::make_mut(span).counters;
        counters.merge(&sums.added_counters);
        counters.subtract(&sums.removed_counters);
    }
    for entry in processing
        .withdrawals
        .entries
        .iter_mut()
        .filter(|entry| entry.index < correction.withdrawal_count)
    {
        match *correction.kind {
            CorrectionKind::Withdrawals => entry.apply_correction(&correction),
            CorrectionKind::ExpiredRecords(_) => entry.is_mask_pending = false,
            _ => {}
        }
    }
    if let Some(policies) = correction.get_new_policies(&processing.rules.applied) {
        (processing.rules.applied, processing.rules.replaced_schedule) = (policies, None);
        super::rule_changes::drop_unused_rules(state);
    }
    let processing = &mut state.processing;
    if correction.is_expired() {
        record_expired_counts(state, sums.consumed);
    } else {
        let max_excess_blob_count = if Effect::ExpiredCorrections.applies_at(state.cluster_version) {
            MAX_EXCESS_BLOB_COUNT
        } else {
            0
        };
        processing.attach_patches(&correction, max_excess_blob_count);
        processing.truncate_corrections(correction.time_ms.start);
    }
    let cut_results = correction.results.iter().filter(|result| result.is_cut);
    let cut_losses = cut_results.map(|result| ReportedLoss {
        taps: Vec::new(),
        time_ms: result.end_ms..result.end_ms + 1,
        text: "the log of this hour was never uploaded, so flows of a corrected earlier hour keep their labels from here on".to_owned(),
    });
    sums.losses
        .into_iter()
        .chain(cut_losses)
        .for_each(|loss| report_loss(state, loss));
    state.archive.apply_command(sums.publication)
}
