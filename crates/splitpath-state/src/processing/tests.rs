use super::testing::{STREAM, StateFixture, get_close_ms};
use super::*;
use crate::{Command, MembershipCommand};
use crate::{Conflict, Rejection};
use splitpath_record::JoinSettings;
use splitpath_record::PartitionSet;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, SLICE_MS};

/// Returns the batches whose blocks at `slice_ms` are joined, before and after the correction `id`.
fn list_joined(fixture: &StateFixture, id: Option<Revision>, slice_ms: u64) -> [Vec<u64>; 2] {
    let processing = &fixture.state.processing;
    let correction = id.map(|id| fixture.get_correction(id));
    let statuses = BlockStatuses::new(processing, correction, STREAM, (0..100).into());
    statuses
        .select_joined(slice_ms)
        .map(|mut joined| joined.remove(&STREAM.tap.into()).unwrap_or_default())
        .map(|sequences| sequences.iter().collect())
}

fn advance_floor(fixture: &mut StateFixture, hour_index: u64) -> Result<(), Rejection> {
    fixture.change_track(TrackChange::AdvanceFloor {
        floor_ms: get_close_ms(hour_index),
    })
}

#[test]
fn commits_cover_each_partition_once_whatever_a_stale_owner_does() {
    let mut fixture = StateFixture::default();
    let original = fixture.state.membership.assignment.clone();
    let output = OwnerOutput {
        time_ms: HOUR_MS,
        kind: OutputKind::Totals,
    };
    fixture.plan_step(HOUR_MS, StepBoundary::Commit).unwrap();
    fixture.commit_part(1, output, original[&1].clone()).unwrap();
    assert_eq!(
        fixture.commit_part(1, output, original[&1].clone()),
        Err(Conflict::Partitions.into())
    );
    fixture
        .apply_command(Command::Membership(MembershipCommand::MarkDown(vec![3])))
        .unwrap();
    assert_eq!(
        fixture.commit_part(3, output, original[&3].clone()),
        Err(Conflict::Partitions.into())
    );
    for (owner, partitions) in fixture.state.processing.live.spans[0].totals.pending.clone() {
        fixture.commit_part(owner, output, partitions).unwrap();
    }
    let totals = &fixture.state.processing.live.spans[0].totals;
    let mut committed: Vec<_> = totals.parts.iter().flat_map(|part| part.partitions.iter()).collect();
    committed.sort_unstable();
    assert!(totals.is_complete() && PartitionSet::all().iter().eq(committed));
}

#[test]
fn hour_is_published_only_after_its_join_window_is_summed() {
    let mut fixture = StateFixture::default();
    fixture.process_until(HOUR_MS);
    assert_eq!(fixture.publish_until(1), Err(Conflict::Sums.into()));
    fixture.process_until(get_close_ms(1));
    fixture.publish_until(1).unwrap();
    assert!(fixture.state.processing.live.steps.is_empty() && fixture.state.processing.live.closed_hours.is_empty());
}

#[test]
fn only_late_records_saved_before_its_close_delay_an_hour() {
    let mut fixture = StateFixture::default();
    fixture.process_until(20 * SLICE_MS);
    fixture.add_late_slice(9 * SLICE_MS);
    fixture.process_until(get_close_ms(1));
    let id = fixture.start_late_correction();
    fixture.add_late_slice(9 * SLICE_MS);
    assert_eq!(
        list_joined(&fixture, Some(id), 9 * SLICE_MS),
        [vec![0, 2], vec![0, 1, 2]]
    );
    fixture.join_stage(id, 9 * SLICE_MS..20 * SLICE_MS, 0);
    fixture.plan_stage(id, None).unwrap();
    assert!(fixture.publish_until(1).is_err());
    fixture.publish_correction(id).unwrap();
    fixture.publish_until(1).unwrap();
    assert_eq!(list_joined(&fixture, None, 9 * SLICE_MS)[0], [0, 1, 2]);
}

#[test]
fn differing_flows_are_patched_in_every_later_checkpoint_and_in_the_next_step() {
    let mut fixture = StateFixture::with_hours(2);
    fixture.add_late_slice(SLICE_MS);
    let id = fixture.start_late_correction();
    let across_checkpoint = StagePlan {
        time_ms: SLICE_MS..get_close_ms(2),
        ..StagePlan::default()
    };
    assert_eq!(
        fixture.plan_stage(id, Some(across_checkpoint)),
        Err(Conflict::Plan.into())
    );
    fixture.join_stage(id, SLICE_MS..get_close_ms(1), 7);
    assert_eq!(fixture.plan_stage(id, None), Err(Conflict::Plan.into()));
    fixture.join_stage(id, get_close_ms(1)..get_close_ms(2), 7);
    fixture.plan_stage(id, None).unwrap();
    assert_eq!(fixture.state.processing.get_track_state(), TrackState::Paused);
    assert_eq!(
        fixture.plan_step(3 * HOUR_MS, StepBoundary::None),
        Err(Conflict::Plan.into())
    );

    fixture.publish_correction(id).unwrap();
    fixture.plan_step(3 * HOUR_MS, StepBoundary::None).unwrap();
    let live = &fixture.state.processing.live;
    assert!(
        live.checkpoints
            .values()
            .map(|checkpoint| checkpoint.patches.len())
            .eq([0, 1, 1])
    );
    assert_eq!((live.steps[0].patches.len(), live.patches.len()), (1, 0));
}

#[test]
fn correction_repeats_only_the_stages_that_another_one_has_changed() {
    let mut fixture = StateFixture::with_hours(3);
    fixture.reclassify_flows(0..3 * HOUR_MS);
    let long_id = fixture.start_correction(CorrectionScope::Policies);
    fixture.join_stage(long_id, 0..get_close_ms(1), 7);
    fixture.join_stage(long_id, get_close_ms(1)..get_close_ms(2), 7);
    fixture.add_late_slice(get_close_ms(1));
    let id = fixture.start_late_correction();
    fixture.join_stage(id, get_close_ms(1)..get_close_ms(2), 0);
    fixture.plan_stage(id, None).unwrap();
    fixture.publish_correction(id).unwrap();
    let long = fixture.get_correction(long_id);
    assert_eq!(
        (long.get_joined_until_ms(), long.revision > id),
        (get_close_ms(1), true)
    );
}

#[test]
fn floor_does_not_pass_a_correction_and_expires_the_queued_blocks() {
    let mut fixture = StateFixture::with_hours(5);
    fixture.add_late_slice(get_close_ms(2));
    fixture.start_late_correction();
    fixture.add_late_slice(SLICE_MS);
    fixture.process_until(get_close_ms(6));
    assert_eq!(advance_floor(&mut fixture, 3), Err(Conflict::Floor.into()));
    advance_floor(&mut fixture, 2).unwrap();
    assert!(
        fixture
            .state
            .processing
            .late_blocks
            .iter()
            .map(|late| late.is_expired)
            .eq([true])
    );
    assert_eq!(
        fixture.state.processing.list_spare_checkpoints(),
        [3, 4, 5].map(get_close_ms)
    );
}

#[test]
fn batch_stays_until_its_late_blocks_are_counted() {
    let mut fixture = StateFixture::with_hours(1);
    fixture.add_late_slice(SLICE_MS);
    fixture.process_until(get_close_ms(2));
    advance_floor(&mut fixture, 2).unwrap();
    let id = fixture.start_correction(CorrectionScope::ExpiredRecords);
    assert_eq!(list_joined(&fixture, Some(id), SLICE_MS), [vec![], vec![1]]);
    assert!(fixture.state.processing.get_expired_sequences(STREAM).iter().eq([0, 2]));
    fixture.plan_stage(id, None).unwrap();
    fixture.publish_correction(id).unwrap();
    assert!(
        fixture
            .state
            .processing
            .get_expired_sequences(STREAM)
            .iter()
            .eq([0, 1, 2])
    );
}

#[test]
fn floor_does_not_pass_an_accepted_reclassification_until_it_is_cancelled() {
    let mut fixture = StateFixture::with_hours(2);
    let schedule = fixture.state.processing.rules.schedule.clone();
    fixture.reclassify_flows(HOUR_MS..9 * HOUR_MS);
    assert_eq!(advance_floor(&mut fixture, 2), Err(Conflict::Floor.into()));
    let id = fixture.start_correction(CorrectionScope::Policies);
    fixture.process_until(get_close_ms(3));
    fixture
        .apply_processing(ProcessingCommand::CancelCorrection { id })
        .unwrap();
    assert_eq!(fixture.state.processing.rules.schedule, schedule);
    assert_eq!(
        list_stale_policies(&fixture.state),
        [(get_close_ms(2)..get_close_ms(3), true)]
    );
    advance_floor(&mut fixture, 2).unwrap();
}

#[test]
fn withdrawal_can_be_cancelled_until_a_step_has_skipped_its_blocks() {
    for has_step in [false, true] {
        let mut fixture = StateFixture::with_hours(1);
        fixture.withdraw_records(INTERVAL_MS..2 * HOUR_MS);
        let id = fixture.start_correction(CorrectionScope::Withdrawals);
        assert_eq!(list_joined(&fixture, Some(id), INTERVAL_MS), [vec![0], vec![]]);
        if has_step {
            fixture.process_until(2 * HOUR_MS);
        }
        assert_eq!(
            fixture
                .apply_processing(ProcessingCommand::CancelCorrection { id })
                .is_err(),
            has_step
        );
        assert_eq!(
            fixture.state.processing.withdrawals.entries.len(),
            usize::from(has_step)
        );
    }
}

#[test]
fn late_records_cannot_be_cancelled() {
    let mut fixture = StateFixture::with_hours(1);
    fixture.add_late_slice(SLICE_MS);
    let id = fixture.start_late_correction();
    assert!(
        fixture
            .apply_processing(ProcessingCommand::CancelCorrection { id })
            .is_err()
    );
}

#[test]
fn replay_keeps_the_counted_input_and_policies() {
    let mut fixture = StateFixture::with_hours(2);
    let (policy, _) = get_next_step_policy(&fixture.state);
    fixture.add_late_slice(get_close_ms(1));
    fixture.start_late_correction();
    fixture.reclassify_flows(0..9 * HOUR_MS);
    fixture
        .state
        .processing
        .restart_live_track(get_close_ms(1), &JoinSettings::default());
    assert_eq!(fixture.state.processing.get_track_state(), TrackState::Replaying);
    assert_eq!(get_next_step_policy(&fixture.state), (policy, get_close_ms(2)));
    assert_eq!(list_joined(&fixture, None, get_close_ms(1))[0], [0, 1]);
}

#[test]
fn state_does_not_grow_with_the_number_of_hours() {
    let mut fixture = StateFixture::default();
    let process_hour = |hour_index| {
        fixture.wall_time_ms = get_close_ms(hour_index);
        fixture.process_until(get_close_ms(hour_index));
        fixture.publish_until(hour_index).unwrap();
        postcard::to_vec(&fixture.state).unwrap().len()
    };
    let sizes: Vec<_> = (500_000..500_500).map(process_hour).collect();
    // Only the variable-length integers grow.
    assert!(sizes[499] < sizes[199] + 64, "{} and {} bytes", sizes[199], sizes[499]);
}

#[test]
fn idle_track_accepts_one_checkpoint_with_the_pending_patches() {
    let mut fixture = StateFixture::with_hours(1);
    let add_checkpoint = |fixture: &mut StateFixture| {
        let plan_index = fixture.state.processing.live.plan_count;
        fixture.change_track(TrackChange::Plan(Box::new(Plan {
            plan_index,
            adds_checkpoint: true,
            ..Plan::default()
        })))
    };
    fixture.state.processing.live.checkpoints.remove(&get_close_ms(1));
    fixture.add_late_slice(SLICE_MS);
    let id = fixture.start_late_correction();
    fixture.join_stage(id, SLICE_MS..get_close_ms(1), 7);
    fixture.plan_stage(id, None).unwrap();
    assert_eq!(add_checkpoint(&mut fixture), Err(Conflict::Plan.into()));
    fixture.publish_correction(id).unwrap();
    add_checkpoint(&mut fixture).unwrap();
    assert_eq!(
        fixture.state.processing.live.checkpoints[&get_close_ms(1)]
            .patches
            .len(),
        1
    );
    assert_eq!(add_checkpoint(&mut fixture), Err(Conflict::Plan.into()));
}

#[test]
fn restore_notes_empty_hours_after_an_old_backup_and_before_the_first_watermark() {
    let mut new_cluster = StateFixture::default();
    let checkpoint = Checkpoint {
        wall_time_ms: 100 * HOUR_MS,
        ..Checkpoint::default()
    };
    new_cluster
        .state
        .processing
        .live
        .checkpoints
        .insert(0, checkpoint.into());
    for (mut fixture, first_hour_index) in [(new_cluster, 76), (StateFixture::with_hours(2), 2)] {
        fixture
            .apply_processing(ProcessingCommand::RecordRestore {
                wall_time_ms: 2000 * HOUR_MS,
            })
            .unwrap();
        let hours_ms = fixture.state.processing.losses.list_noted_hours(&(0..u64::MAX));
        assert_eq!(
            hours_ms,
            (first_hour_index..2000).map(|index| index * HOUR_MS).collect()
        );
    }
}

#[test]
fn loss_that_ends_a_reclassification_is_noted_in_the_hours_with_old_labels() {
    let mut fixture = StateFixture::with_hours(4);
    fixture.reclassify_flows(HOUR_MS..4 * HOUR_MS);
    let lost = LostData {
        batches: [(STREAM, (2..3).into())].into(),
        ..LostData::default()
    };
    fixture
        .apply_processing(ProcessingCommand::RecomputeLostData(lost))
        .unwrap();
    let [loss] = fixture.state.processing.losses.list_unpublished() else {
        panic!("expected one loss")
    };
    assert_eq!(loss.time_ms, HOUR_MS..3 * HOUR_MS);
}

#[test]
fn records_counted_past_retention_cannot_be_reclassified() {
    let mut fixture = StateFixture::with_hours(3);
    fixture.state.cluster_version = 4;
    let floor_ms = get_close_ms(2);
    fixture.change_track(TrackChange::AdvanceFloor { floor_ms }).unwrap();
    assert_eq!(get_reclassifiable_from_ms(&fixture.state), 2 * HOUR_MS);
    fixture.add_late_slice(2 * HOUR_MS);
    fixture.start_correction(CorrectionScope::ExpiredRecords);
    assert_eq!(get_reclassifiable_from_ms(&fixture.state), 2 * HOUR_MS + INTERVAL_MS);
}
