use super::testing::{STREAM, StateFixture, get_close_ms};
use super::*;
use crate::object_store::{ObjectStoreCommand, StoredObjects};
use crate::{Command, Conflict, Rejection};
use splitpath_record::SequenceSet;
use splitpath_record::time::{DAY_MS, HOUR_MS, SLICE_MS};

/// Each hour has one batch, and a checkpoint at its close.
fn create_fixture(hour_count: u64) -> StateFixture {
    let mut fixture = StateFixture::with_hours(hour_count);
    fixture.state.cluster_version = 5;
    apply_store_command(&mut fixture, ObjectStoreCommand::SetRetention(Some(45 * DAY_MS)));
    fixture.write_manifests();
    fixture
}

fn apply_store_command(fixture: &mut StateFixture, command: ObjectStoreCommand) {
    fixture.apply_command(Command::ObjectStore(command)).unwrap();
}

fn evict_until(fixture: &mut StateFixture, until_ms: u64) -> Result<(), Rejection> {
    fixture.apply_processing(ProcessingCommand::Manifest(ManifestCommand::Evict { until_ms }))
}

fn select_batches(sequences: std::ops::Range<u64>) -> StoredObjects {
    StoredObjects {
        batches: [(STREAM, sequences.into())].into(),
        ..StoredObjects::default()
    }
}

#[test]
fn nothing_is_evicted_until_the_store_has_it() {
    let mut fixture = create_fixture(4);
    assert!(fixture.state.list_pending_uploads().is_empty());
    assert_eq!(evict_until(&mut fixture, get_close_ms(2)), Err(Conflict::Floor.into()));
    fixture.upload_all();
    apply_store_command(&mut fixture, ObjectStoreCommand::RepeatUploads(select_batches(1..2)));
    assert_eq!(evict_until(&mut fixture, get_close_ms(2)), Err(Conflict::Floor.into()));
    fixture.upload_all();
    evict_until(&mut fixture, get_close_ms(2)).unwrap();
    assert_eq!(fixture.state.get_evicted_sequences(STREAM), (0..2).into());
    assert!(fixture.state.plan_eviction(get_close_ms(2)).unwrap().is_empty());
}

#[test]
fn one_checkpoint_of_each_hour_stays_and_the_newest_keeps_its_position() {
    let mut fixture = create_fixture(1);
    (1..=9).for_each(|index| fixture.process_until(get_close_ms(1) + index * HOUR_MS / 3));
    fixture.write_manifests();
    fixture.upload_all();
    evict_until(&mut fixture, u64::MAX).unwrap();
    let processing = &fixture.state.processing;
    let times_ms = processing.live.checkpoints.keys().copied();
    assert!(times_ms.eq([0].into_iter().chain([1, 2, 3, 4].map(get_close_ms))));
    let restart_times_ms = processing.live.list_restart_checkpoints().map(|(time_ms, _)| time_ms);
    assert!(restart_times_ms.eq([0, get_close_ms(3), get_close_ms(4)]));
    assert!(processing.is_drained() && processing.list_local_manifests().next().is_none());
}

#[test]
fn late_batch_stays_on_the_nodes_until_it_is_counted() {
    let mut fixture = create_fixture(2);
    fixture.add_late_slice(SLICE_MS);
    fixture.process_until(get_close_ms(3));
    fixture.write_manifests();
    fixture.upload_all();
    evict_until(&mut fixture, u64::MAX).unwrap();
    assert_eq!(
        fixture.state.get_evicted_sequences(STREAM),
        SequenceSet::from_iter([0..2, 3..4])
    );
}

#[test]
fn only_adopted_batches_are_read_from_the_store_for_recent_time() {
    let mut fixture = create_fixture(4);
    fixture.upload_all();
    evict_until(&mut fixture, get_close_ms(2)).unwrap();
    apply_store_command(&mut fixture, ObjectStoreCommand::AdoptObjects(select_batches(3..9)));
    let state = &fixture.state;
    let select_from = |start_ms| state.select_evicted_from(STREAM, state.get_evicted_sequences(STREAM), start_ms);
    assert_eq!(select_from(get_close_ms(2) - 1), SequenceSet::from_iter([0..2, 3..4]));
    assert_eq!(select_from(get_close_ms(2)), (3..4).into());
}

#[test]
fn leader_without_a_store_forgets_no_evicted_data() {
    let mut fixture = create_fixture(3);
    fixture.upload_all();
    let mut evicted = StateFixture {
        state: fixture.state.clone(),
        ..fixture
    };
    evict_until(&mut evicted, get_close_ms(2)).unwrap();
    for (fixture, expected) in [(&mut fixture, false), (&mut evicted, true)] {
        apply_store_command(fixture, ObjectStoreCommand::SetRetention(None));
        let state = &fixture.state;
        assert_eq!(state.object_store.retention_ms.is_some(), expected);
        assert_eq!(
            state.processing.list_manifests().any(|manifest| manifest.is_uploaded),
            expected
        );
    }
}

/// The store has all `hour_count` hours, and the nodes only the last two.
fn create_evicted_fixture(hour_count: u64) -> StateFixture {
    let mut fixture = create_fixture(hour_count);
    fixture.state.cluster_version = 6;
    fixture.upload_all();
    evict_until(&mut fixture, get_close_ms(hour_count - 2)).unwrap();
    fixture
}

#[test]
fn stored_time_leaves_retention_only_at_its_age() {
    let mut fixture = create_evicted_fixture(8);
    let floor_ms = get_close_ms(6);
    for (retention_ms, expected) in [(2 * HOUR_MS + 1, Err(Conflict::Floor.into())), (2 * HOUR_MS, Ok(()))] {
        apply_store_command(&mut fixture, ObjectStoreCommand::SetRetention(Some(retention_ms)));
        assert_eq!(fixture.change_track(TrackChange::AdvanceFloor { floor_ms }), expected);
    }
}

#[test]
fn lost_batch_ends_stored_history_only_by_a_release() {
    let mut fixture = create_evicted_fixture(8);
    let lost = LostData {
        revision: fixture.state.processing.live.revision,
        batches: select_batches(6..7).batches,
        manifest_count: Some(fixture.state.processing.manifest_count),
        ..LostData::default()
    };
    let start_ms = lost.find_retained_from_ms(&fixture.state);
    assert_eq!(start_ms, get_close_ms(7));
    let repair = ProcessingCommand::RecomputeLostData(lost.clone());
    assert_eq!(fixture.apply_processing(repair), Err(Conflict::Floor.into()));
    let notes = Vec::new();
    (fixture.apply_processing(ProcessingCommand::ReleaseLostData { lost, start_ms, notes })).unwrap();
    assert_eq!(fixture.state.processing.live.get_floor().0, start_ms);
}

#[test]
fn gap_starts_after_the_time_of_a_pending_withdrawal() {
    let mut fixture = create_evicted_fixture(4);
    fixture.process_until(get_close_ms(5));
    fixture.withdraw_records(HOUR_MS..5 * HOUR_MS);
    (6..=8).for_each(|hour_index| fixture.process_until(get_close_ms(hour_index)));
    fixture.write_manifests();
    evict_until(&mut fixture, get_close_ms(3)).unwrap();
    let mut gap = fixture.state.plan_gap(get_close_ms(8)).unwrap();
    assert_eq!(gap.time_ms, 5 * HOUR_MS..get_close_ms(8));
    gap.batches = select_batches(6..8).batches;
    (fixture.apply_processing(ProcessingCommand::Manifest(ManifestCommand::AddGap(gap)))).unwrap();
    assert_eq!(fixture.state.processing.get_expired_sequences(STREAM), (6..8).into());
}

#[test]
fn correction_of_evicted_time_prevents_no_idle_checkpoint() {
    for (late_slice_ms, expected) in [(SLICE_MS, Ok(())), (get_close_ms(3), Err(Conflict::Plan.into()))] {
        let mut fixture = create_evicted_fixture(4);
        fixture.state.processing.live.checkpoints.remove(&get_close_ms(4));
        fixture.add_late_slice(late_slice_ms);
        fixture.start_late_correction();
        let plan = Plan {
            plan_index: fixture.state.processing.live.plan_count,
            adds_checkpoint: true,
            ..Plan::default()
        };
        assert_eq!(fixture.change_track(TrackChange::Plan(Box::new(plan))), expected);
    }
}
