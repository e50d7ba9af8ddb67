//! Applies the plans, commits and sums of the live track.

use super::correction::CorrectionPhase;
use super::correction_start::list_stale_policies;
use super::coverage::{Part, PartitionCommits};
use super::plan::{Plan, StreamPosition};
use super::policies::LabelPolicy;
use super::publishing::{get_unpublished_from_ms, publish_hours};
use super::retention;
use super::rule_changes::get_next_step_policy;
use super::state::TrackState;
use super::track::{OwnerOutput, Revision, SpanSum, get_closed_until_ms};
use crate::archive::ArchiveCommand;
use crate::effect::Effect;
use crate::streams::{StreamKind, StreamStatus};
use crate::{ClusterState, Conflict, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TrackChange {
    Plan(Box<Plan>),
    /// Adds an owner's parts of an output. The first commit of a partition by its pending owner wins.
    Commit {
        owner: NodeId,
        output: OwnerOutput,
        parts: Vec<Part>,
    },
    Sum {
        sum: SpanSum,
        sums_version: u64,
    },
    /// Publishes closed hours.
    Publish {
        publication: ArchiveCommand,
        sums_version: u64,
        /// The starts of the hours whose versions do not list every network.
        #[serde(with = "splitpath_record::since_v5")]
        unlisted_hours_ms: Vec<u64>,
    },
    /// Makes the checkpoint at `floor_ms` the oldest one.
    AdvanceFloor {
        floor_ms: u64,
    },
    /// Drops the [spare checkpoints](super::ProcessingState::list_spare_checkpoints).
    DropSpareCheckpoints,
    /// Repeats the steps since the newest checkpoint. That ends the open span, which no new step may do while the
    /// watermarks stand still.
    Restart,
}

/// Gives the unfinished work of nodes that own no partitions any more to the new owners.
pub(crate) fn reassign_pending(state: &mut ClusterState) {
    state.processing.live.reassign_pending(&state.membership.assignment);
    for correction in &mut state.processing.corrections {
        if let CorrectionPhase::Joining(stage) = &mut Arc::make_mut(correction).phase {
            if stage.plan.is_filtered && Effect::DividedStages.applies_at(state.cluster_version) {
                // Each node that starts a filtered stage late can make the holders scan their log again.
                stage.totals.reassign_pending_to_one(&state.membership.assignment);
            } else {
                stage.totals.reassign_pending(&state.membership.assignment);
            }
        }
    }
}

/// Takes the new batches of `plan` into account. Fails if its position reaches beyond a seal.
fn record_position(state: &mut ClusterState, plan: &Plan) -> Result<(), Rejection> {
    let processing = &mut state.processing;
    let open_hour_ms = get_closed_until_ms(processing.live.ready_until_ms, &state.settings.join);
    for (&stream_id, &StreamPosition { batch_count, .. }) in plan.position.iter() {
        let is_readable = state.streams.streams.get(&stream_id).is_some_and(|stream| {
            stream.status != StreamStatus::Sealed || batch_count <= stream.saved_prefix.batch_count
        });
        if !is_readable {
            return Err(Rejection::Invalid(format!(
                "stream {stream_id} does not have {batch_count} batches"
            )));
        }
        let planned_count = processing.get_planned_batch_count(stream_id);
        if let Some(slices_ms) = plan.late_slices_ms.get(&stream_id) {
            if Effect::LedgerLosses.applies_at(state.cluster_version)
                && state.streams.streams[&stream_id].kind == StreamKind::Live
                && let Some(tap) = state.streams.taps.get_mut(&stream_id.tap)
                && !tap.ledger.value.withdrawals_ms.is_empty()
            {
                let withdrawals = processing.withdrawals.list_for_tap(stream_id.tap);
                let later_withdrawals = withdrawals.filter(|entry| entry.get_batch_count(stream_id) >= batch_count);
                let withdrawn_ms = later_withdrawals.map(|entry| entry.request.time_ms.clone()).collect();
                Arc::make_mut(&mut tap.ledger.value).add_late_live_records(&slices_ms.difference(&withdrawn_ms));
            }
            processing.queue_late_blocks(
                (stream_id, planned_count..batch_count),
                slices_ms,
                open_hour_ms,
                plan.wall_time_ms,
                state.cluster_version,
            );
        }
        processing
            .planned_batch_counts
            .insert(stream_id, batch_count.max(planned_count));
    }
    processing.planned_prefixes.retain(|stream_id, _| {
        let saved_count = (state.streams.streams.get(stream_id)).map(|stream| &stream.saved_prefix.batch_count);
        saved_count > processing.planned_batch_counts.get(stream_id)
    });
    Ok(())
}

fn extend_plan(state: &mut ClusterState, mut plan: Plan) -> Result<(), Rejection> {
    if plan.plan_index != state.processing.live.plan_count {
        return Err(Conflict::Plan.into());
    }
    // A stream can expire as a whole while a plan is in flight.
    Arc::make_mut(&mut plan.position).retain(|stream, _| state.streams.streams.contains_key(stream));
    record_position(state, &plan)?;
    if plan.adds_checkpoint && !state.processing.can_add_checkpoint(state.cluster_version) {
        return Err(Conflict::Plan.into());
    }
    if Effect::NarrowFloor.applies_at(state.cluster_version)
        && let Some(position) = state
            .processing
            .find_narrower_floor(&plan.position)
            .filter(|_| plan.step.is_none())
        && let Some(mut floor) = state.processing.live.checkpoints.first_entry()
    {
        Arc::make_mut(floor.get_mut()).position = Arc::new(position);
    }
    let (policy, policy_end_ms) = get_next_step_policy(state);
    let track_state = state.processing.get_track_state();
    let processing = &mut state.processing;
    let live = &mut processing.live;
    live.plan_count += 1;
    live.position = plan.position;
    let prefetch = plan
        .prefetch
        .map(|change| Arc::new(change.apply_to(live.prefetch.as_deref())));
    live.prefetch = prefetch.or(live.prefetch.take()).filter(|_| plan.step.is_none());
    live.ready_until_ms = live.ready_until_ms.max(plan.ready_until_ms);
    if plan.adds_checkpoint {
        live.add_checkpoint(plan.wall_time_ms, PartitionCommits::new(&state.membership.assignment));
    }
    let Some((step, counters)) = plan.step else {
        return Ok(());
    };
    if track_state == TrackState::Paused || step.rules != policy.rules || step.time_ms.end > policy_end_ms {
        return Err(Conflict::Plan.into());
    }
    if step.time_ms.end > processing.counted_until_ms {
        processing.rules.applied.append_policy(
            step.time_ms.start,
            LabelPolicy {
                is_shed: step.is_shed,
                ..policy
            },
        );
        processing.counted_until_ms = step.time_ms.end;
    }
    live.append_step(step, &counters, plan.wall_time_ms, &state.membership.assignment)
}

/// Advances the floor to the checkpoint at `floor_ms`, which must have its position.
pub(super) fn accept_floor(state: &mut ClusterState, floor_ms: u64) -> Result<(), Conflict> {
    // The coordinator may have chosen `floor_ms` before a reclassification was accepted.
    if list_stale_policies(state)
        .iter()
        .any(|(time_ms, has_other_rules)| *has_other_rules && time_ms.start < floor_ms)
    {
        return Err(Conflict::Floor);
    }
    retention::advance_floor(state, floor_ms, super::FloorCause::Schedule)
}

pub(super) fn change_track(state: &mut ClusterState, revision: Revision, change: TrackChange) -> Result<(), Rejection> {
    state.processing.find_track(revision).ok_or(Conflict::Revision)?;
    match change {
        TrackChange::Sum { sums_version, .. } | TrackChange::Publish { sums_version, .. }
            if sums_version != state.processing.sums_version =>
        {
            return Err(Conflict::Sums.into());
        }
        TrackChange::Plan(plan) => extend_plan(state, *plan)?,
        TrackChange::Commit { owner, output, parts } => {
            let moved = &mut state.processing.live.moved_partitions;
            if let Some(assigned) = state.membership.assignment.get(&owner).filter(|_| !moved.is_empty()) {
                for part in &parts {
                    *moved = moved.difference(&part.partitions.intersection(assigned));
                }
            }
            state
                .processing
                .live
                .get_coverage_mut(output)?
                .add_parts(owner, parts)?;
            state.processing.live.drop_checkpointed_steps(state.cluster_version);
        }
        TrackChange::Sum { sum, .. } => {
            state
                .processing
                .live
                .record_sum(sum, &state.settings.join, state.cluster_version)?
        }
        TrackChange::Publish {
            publication,
            unlisted_hours_ms,
            ..
        } => {
            publish_hours(state, publication)?;
            state.processing.keep_network_sums(&unlisted_hours_ms);
        }
        TrackChange::AdvanceFloor { floor_ms } => {
            let checkpoint = state.processing.live.checkpoints.get(&floor_ms);
            checkpoint
                .filter(|checkpoint| !checkpoint.is_evicted)
                .ok_or(Conflict::Floor)?;
            accept_floor(state, floor_ms)?;
        }
        TrackChange::DropSpareCheckpoints => state.processing.drop_spare_checkpoints(),
        TrackChange::Restart => state.processing.restart_live_track(u64::MAX, &state.settings.join),
    }
    state.processing.drop_old_network_sums(&state.settings.join);
    let unpublished_from_ms = get_unpublished_from_ms(state);
    state
        .processing
        .live
        .closed_hours
        .retain(|hours| hours.until_ms > unpublished_from_ms);
    Ok(())
}
