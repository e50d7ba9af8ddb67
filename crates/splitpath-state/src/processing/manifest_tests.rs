use super::testing::{STREAM, StateFixture, get_close_ms};
use super::*;
use crate::{Conflict, Rejection};
use splitpath_limits::{Limits, set_thread_limits};
use splitpath_record::Digest;
use splitpath_record::time::SLICE_MS;
use std::collections::BTreeSet;

fn create_fixture(hour_count: u64) -> StateFixture {
    let mut fixture = StateFixture::with_hours(hour_count);
    fixture.state.cluster_version = 5;
    fixture
}

fn apply_manifest_command(fixture: &mut StateFixture, command: ManifestCommand) -> Result<(), Rejection> {
    fixture.apply_processing(ProcessingCommand::Manifest(command))
}

/// Publishes a correction that patches every checkpoint from the first hour's close on.
fn patch_checkpoints(fixture: &mut StateFixture, key_bytes: u64) {
    let id = join_all_hours(fixture, key_bytes);
    fixture.publish_correction(id).unwrap();
}

fn join_all_hours(fixture: &mut StateFixture, key_bytes: u64) -> Revision {
    fixture.add_late_slice(SLICE_MS);
    let id = fixture.start_late_correction();
    let times_ms = Vec::from_iter(fixture.state.processing.live.checkpoints.keys().copied());
    for bounds_ms in times_ms.windows(2) {
        fixture.join_stage(id, bounds_ms[0].max(SLICE_MS)..bounds_ms[1], key_bytes);
    }
    fixture.plan_stage(id, None).unwrap();
    id
}

#[test]
fn checkpoints_before_the_recovery_checkpoint_move_into_manifests_from_version_5() {
    let mut fixture = create_fixture(3);
    let checkpoints = fixture.state.processing.live.checkpoints.clone();
    fixture.state.cluster_version = 4;
    assert!(fixture.write_manifests().is_empty());

    fixture.state.cluster_version = 5;
    let manifests = fixture.write_manifests();
    let live = &fixture.state.processing.live;
    for time_ms in [1, 2].map(get_close_ms) {
        let (old, new) = (&checkpoints[&time_ms], &live.checkpoints[&time_ms]);
        let manifest = &manifests[&new.manifest.as_ref().unwrap().blob.digest];
        assert_eq!(
            (&manifest.live_flows, &manifest.position),
            (&old.live_flows.parts, &old.position)
        );
        assert!(new.live_flows.parts.is_empty());
    }
    assert!(live.get_recovery_checkpoint().1.manifest.is_none());
}

#[test]
fn repeated_command_replaces_no_later_patch() {
    let mut fixture = create_fixture(2);
    fixture.write_manifests();
    patch_checkpoints(&mut fixture, 10);
    let plan = fixture.state.plan_manifests().next().unwrap();
    let purpose = fixture.state.processing.get_manifest_purpose();
    let blob = plan.content.patches[0].keys[0].blob.clone();
    let command = plan.create_command(&fixture.state, plan.content.create_reference(blob));
    patch_checkpoints(&mut fixture, 20);
    assert!(fixture.state.may_commit_blob(purpose));
    apply_manifest_command(&mut fixture, command.clone()).unwrap();
    assert!(!fixture.state.may_commit_blob(purpose));
    let list_key_bytes = |fixture: &StateFixture| {
        let patches = &fixture.state.processing.live.checkpoints[&get_close_ms(1)].patches;
        Vec::from_iter(patches.iter().map(|patch| patch.get_key_bytes()))
    };
    assert_eq!(list_key_bytes(&fixture), [10, 20]);

    fixture.write_manifests();
    assert_eq!(
        apply_manifest_command(&mut fixture, command),
        Err(Conflict::Revision.into())
    );
    assert_eq!(list_key_bytes(&fixture), [30]);
}

#[test]
fn finished_stages_of_a_long_correction_move_into_manifests() {
    set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
    let mut fixture = create_fixture(30);
    let id = join_all_hours(&mut fixture, 10);
    fixture.write_manifests();
    let results = &fixture.get_correction(id).results;
    let has_manifests = |result: &&StageResult| {
        result.totals_manifest.is_some() && result.patch.as_ref().is_some_and(|patch| patch.manifest.is_some())
    };
    assert!(results.iter().take_while(has_manifests).count() >= 20);
    assert!(fixture.get_correction(id).get_last_patch().unwrap().manifest.is_none());

    fixture.publish_correction(id).unwrap();
    let checkpoints = fixture.state.processing.live.checkpoints.values().skip(1);
    assert!(
        checkpoints
            .map(|checkpoint| checkpoint.patches[0].get_key_bytes())
            .eq([10; 30])
    );
}

#[test]
fn evicted_checkpoint_becomes_the_floor_only_with_its_position() {
    let mut fixture = create_fixture(4);
    let manifests = fixture.write_manifests();
    let floor_ms = get_close_ms(2);
    let digest = fixture.state.processing.live.checkpoints[&floor_ms]
        .manifest
        .as_ref()
        .unwrap()
        .blob
        .digest;
    fixture.upload_all();
    apply_manifest_command(&mut fixture, ManifestCommand::Evict { until_ms: u64::MAX }).unwrap();
    let live = &fixture.state.processing.live;
    assert_eq!(live.find_checkpoint(floor_ms).0, floor_ms);
    assert_eq!(live.find_restart_checkpoint(floor_ms).0, 0);
    assert!(fixture.state.list_blobs().all(|blob| blob.digest != digest));

    let command = ManifestCommand::AdvanceFloor {
        revision: live.revision,
        floor_ms,
        position: manifests[&digest].position.clone(),
    };
    let result = fixture.change_track(TrackChange::AdvanceFloor { floor_ms });
    assert_eq!(result, Err(Conflict::Floor.into()));
    apply_manifest_command(&mut fixture, command).unwrap();
    let (time_ms, floor) = fixture.state.processing.live.get_floor();
    assert_eq!((time_ms, &floor.position), (floor_ms, &manifests[&digest].position));
    assert!(!floor.position.is_empty());
}

#[test]
fn lost_manifest_costs_only_its_checkpoint() {
    let mut fixture = create_fixture(3);
    fixture.write_manifests();
    let live = &fixture.state.processing.live;
    let lost = LostData {
        revision: live.revision,
        blobs: [live.checkpoints[&get_close_ms(1)]
            .manifest
            .as_ref()
            .unwrap()
            .blob
            .digest]
        .into(),
        ..LostData::default()
    };
    fixture
        .apply_processing(ProcessingCommand::RecomputeLostData(lost))
        .unwrap();
    let times_ms = fixture.state.processing.live.checkpoints.keys().copied();
    assert!(times_ms.eq([0, get_close_ms(2), get_close_ms(3)]));
}

/// Returns the loss of all batches and of `blobs`.
fn create_total_loss(fixture: &StateFixture, blobs: BTreeSet<Digest>) -> LostData {
    let processing = &fixture.state.processing;
    LostData {
        revision: processing.live.revision,
        blobs,
        batches: [(STREAM, (0..processing.get_planned_batch_count(STREAM)).into())].into(),
        manifest_count: Some(processing.manifest_count),
        ..LostData::default()
    }
}

fn create_release_command(fixture: &StateFixture, lost: LostData) -> ProcessingCommand {
    let RecoveryPlan::Release { start_ms } = lost.plan_recovery(&fixture.state) else {
        panic!("{lost:?} can be recomputed");
    };
    let notes = Vec::new();
    ProcessingCommand::ReleaseLostData { lost, start_ms, notes }
}

#[test]
fn release_is_rejected_unless_it_accounts_for_every_manifest() {
    let mut fixture = create_fixture(3);
    let mut blobs = BTreeSet::from_iter(fixture.state.list_blobs().map(|blob| blob.digest));
    let outdated_command = create_release_command(&fixture, create_total_loss(&fixture, blobs.clone()));
    let manifests = fixture.write_manifests();
    let unindexed_loss = LostData {
        manifest_count: None,
        ..create_total_loss(&fixture, blobs.clone())
    };
    for command in [outdated_command, create_release_command(&fixture, unindexed_loss)] {
        assert_eq!(fixture.apply_processing(command), Err(Conflict::Revision.into()));
    }

    blobs.extend(manifests.keys());
    let command = create_release_command(&fixture, create_total_loss(&fixture, blobs.clone()));
    fixture.apply_processing(command).unwrap();
    assert!(fixture.state.list_blobs().all(|blob| !blobs.contains(&blob.digest)));
}
