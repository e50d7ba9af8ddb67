use super::*;
use crate::EngineConfig;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, SLICE_MS};
use splitpath_state::processing::CorrectionScope::{self, *};
use splitpath_state::processing::testing::{STEP_BYTES, StateFixture, get_close_ms};

/// A scheduler whose cluster has published three hours.
struct SchedulerFixture {
    cluster: StateFixture,
    scheduler: Scheduler,
    conditions: Conditions,
}

impl SchedulerFixture {
    fn new() -> Self {
        let now = Instant::now();
        let conditions = Conditions {
            now,
            quorum_duration: Duration::ZERO,
            wall_time_ms: 0,
            expiry_time_ms: 0,
            excess_bytes: 0,
            has_full_disk: false,
            has_nearly_full_disk: false,
            is_loading_floor: false,
            max_watermark_ms: u64::MAX,
            log_retention_ms: Some(EngineConfig::default().retention_ms),
            dry_run_read_at: None,
        };
        Self {
            cluster: StateFixture::with_hours(3),
            scheduler: Scheduler::new(EngineConfig::default(), now),
            conditions,
        }
    }

    /// Lets `seconds` pass, applies the next command, and returns its scope if it starts a correction.
    fn apply_next_command(&mut self, seconds: u64) -> Option<CorrectionScope> {
        self.cluster.wall_time_ms += seconds * 1000;
        self.conditions.wall_time_ms = self.cluster.wall_time_ms;
        self.conditions.expiry_time_ms = self.cluster.wall_time_ms;
        self.conditions.now += Duration::from_secs(seconds);
        self.conditions.quorum_duration += Duration::from_secs(seconds);
        let command = self.scheduler.choose_command(&self.cluster.state, &self.conditions)?;
        self.cluster.apply_processing(command.clone()).unwrap();
        if let ProcessingCommand::StartCorrection(scope) = command {
            Some(scope)
        } else {
            None
        }
    }

    fn finish_last_correction(&mut self) {
        let id = self.cluster.state.processing.corrections.last().unwrap().id;
        self.cluster.plan_stage(id, None).unwrap();
        self.cluster.publish_correction(id).unwrap();
    }

    fn get_floor_ms(&self) -> u64 {
        self.cluster.state.processing.live.get_floor().0
    }
}

#[test]
fn continual_late_records_of_one_hour_do_not_delay_those_of_another() {
    let mut fixture = SchedulerFixture::new();
    fixture.cluster.add_late_slice(SLICE_MS);
    let mut starts = Vec::new();
    for seconds in (2..=3600).step_by(2) {
        fixture.cluster.add_late_slice(2 * HOUR_MS);
        if let Some(scope) = fixture.apply_next_command(2) {
            starts.push((seconds, scope));
            fixture.finish_last_correction();
        }
    }
    assert_eq!(
        starts,
        [(6, LateRecords([0].into())), (2000, LateRecords([2 * HOUR_MS].into()))]
    );
}

#[test]
fn open_hour_is_corrected_before_and_at_its_close_beside_a_reclassification() {
    let mut fixture = SchedulerFixture::new();
    fixture.cluster.reclassify_flows(0..HOUR_MS);
    assert_eq!(fixture.apply_next_command(0), Some(Policies));
    let ends_ms = [240_000, 180_000, 30_000]
        .map(|lead_ms| 4 * HOUR_MS - lead_ms)
        .into_iter()
        .chain([get_close_ms(4)]);
    let has_started = ends_ms.map(|end_ms| {
        fixture.cluster.add_late_slice(3 * HOUR_MS);
        fixture.cluster.process_until(end_ms);
        fixture
            .apply_next_command(0)
            .map(|_| fixture.finish_last_correction())
            .is_some()
    });
    assert_eq!(has_started.collect::<Vec<_>>(), [false, true, false, true]);
}

#[test]
fn continual_late_records_cause_one_correction_before_each_close() {
    let mut fixture = SchedulerFixture::new();
    fixture.cluster.add_late_slice(3 * HOUR_MS - INTERVAL_MS);
    let mut starts = Vec::new();
    for minute in 1..60 {
        fixture.cluster.process_until(3 * HOUR_MS + minute * 60_000);
        fixture.cluster.wall_time_ms += 60_000;
        fixture.conditions.now += Duration::from_secs(60);
        fixture.conditions.quorum_duration += Duration::from_secs(60);
        fixture.cluster.add_late_slice(3 * HOUR_MS);
        if let Some(scope) = fixture.apply_next_command(0) {
            starts.push((minute, scope));
            fixture.finish_last_correction();
        }
    }
    assert_eq!(starts, [(57, LateRecords([2 * HOUR_MS, 3 * HOUR_MS].into()))]);
}

#[test]
fn time_without_majority_is_no_pause_of_late_records() {
    let mut fixture = SchedulerFixture::new();
    assert_eq!(fixture.apply_next_command(60), None);
    fixture.cluster.add_late_slice(SLICE_MS);
    fixture.cluster.wall_time_ms += 7000;
    fixture.conditions.quorum_duration = Duration::ZERO;
    assert_eq!(
        [0, 4, 1].map(|seconds| fixture.apply_next_command(seconds)),
        [None, None, Some(LateRecords([0].into()))]
    );
}

#[test]
fn resent_records_wait_for_the_withdrawal() {
    let mut fixture = SchedulerFixture::new();
    fixture.cluster.withdraw_records(0..INTERVAL_MS);
    fixture.cluster.add_late_slice(SLICE_MS);
    assert_eq!(
        [60, 60].map(|seconds| fixture.apply_next_command(seconds)),
        [Some(Withdrawals), None]
    );
    fixture.finish_last_correction();
    assert_eq!(fixture.apply_next_command(0), Some(LateRecords([0].into())));
}

#[test]
fn floor_waits_for_one_correction_of_late_records_but_not_for_two() {
    let mut fixture = SchedulerFixture::new();
    fixture.conditions.excess_bytes = STEP_BYTES;
    fixture.cluster.add_late_slice(SLICE_MS);
    assert_eq!(
        [0, 0].map(|seconds| fixture.apply_next_command(seconds)),
        [Some(LateRecords([0].into())), None]
    );
    assert_eq!(fixture.get_floor_ms(), 0);
    fixture.cluster.add_late_slice(SLICE_MS);
    fixture.finish_last_correction();
    assert_eq!(
        (fixture.apply_next_command(0), fixture.get_floor_ms()),
        (None, get_close_ms(2))
    );
    fixture.conditions.excess_bytes = 0;
    assert_eq!(
        [9, 1].map(|seconds| fixture.apply_next_command(seconds)),
        [None, Some(ExpiredRecords)]
    );
}

#[test]
fn full_disk_drops_the_checkpoints_that_a_correction_does_not_need() {
    let mut fixture = SchedulerFixture::new();
    fixture.cluster.reclassify_flows(0..HOUR_MS);
    (fixture.conditions.excess_bytes, fixture.conditions.has_full_disk) = (STEP_BYTES, true);
    assert_eq!(
        [0, 0].map(|seconds| fixture.apply_next_command(seconds)),
        [Some(Policies), None]
    );
    assert!(
        fixture
            .cluster
            .state
            .processing
            .live
            .checkpoints
            .keys()
            .eq(&[0, get_close_ms(3)])
    );
}

#[test]
fn withdrawal_interrupts_a_reclassification_once_its_hour_closes() {
    let mut fixture = SchedulerFixture::new();
    fixture.cluster.reclassify_flows(0..HOUR_MS);
    assert_eq!(fixture.apply_next_command(0), Some(Policies));
    fixture.cluster.process_until(3 * HOUR_MS + INTERVAL_MS);
    fixture.cluster.withdraw_records(3 * HOUR_MS..4 * HOUR_MS);
    assert_eq!(fixture.apply_next_command(0), None);
    fixture.cluster.process_until(get_close_ms(4));
    assert_eq!(fixture.apply_next_command(0), Some(Withdrawals));
    assert_eq!(fixture.apply_next_command(0), None);
}

/// Gives the cluster a store that has its first three hours, and publishes `hour_count` in all.
fn add_store(fixture: &mut SchedulerFixture, hour_count: u64) {
    let cluster = &mut fixture.cluster;
    cluster.state.cluster_version = splitpath_record::NEWEST_CLUSTER_VERSION;
    cluster.state.object_store.retention_ms = Some(45 * 24 * HOUR_MS);
    cluster.write_manifests();
    cluster.upload_all();
    (4..=hour_count).for_each(|hour_index| cluster.process_until(get_close_ms(hour_index)));
    cluster.write_manifests();
}

#[test]
fn time_that_is_not_uploaded_becomes_a_gap_only_after_a_nearly_full_disk_has_waited() {
    let mut fixture = SchedulerFixture::new();
    add_store(&mut fixture, 6);
    fixture.conditions.excess_bytes = 10 * STEP_BYTES;
    let mut apply_commands = |seconds, has_nearly_full_disk| {
        fixture.conditions.has_nearly_full_disk = has_nearly_full_disk;
        (0..seconds).for_each(|_| _ = fixture.apply_next_command(1));
        assert_eq!(fixture.get_floor_ms(), 0);
        let processing = &fixture.cluster.state.processing;
        (processing.local_floor_ms, processing.live.list_gaps().next())
    };
    assert_eq!(apply_commands(30, true), (get_close_ms(3), None));
    assert_eq!(apply_commands(3600, false), (get_close_ms(3), None));
    assert_eq!(apply_commands(1, true).1, Some(2 * HOUR_MS..get_close_ms(6)));
}

#[test]
fn correction_of_evicted_time_neither_includes_nor_delays_recent_changes() {
    let mut fixture = SchedulerFixture::new();
    add_store(&mut fixture, 3);
    let eviction = ManifestCommand::Evict {
        until_ms: get_close_ms(1),
    };
    fixture
        .cluster
        .apply_processing(ProcessingCommand::Manifest(eviction))
        .unwrap();
    let recent = Some(LateRecords([2 * HOUR_MS].into()));
    fixture.cluster.add_late_slice(SLICE_MS);
    fixture.cluster.add_late_slice(2 * HOUR_MS);
    assert_eq!(fixture.apply_next_command(60), recent);
    fixture.finish_last_correction();
    assert_eq!(fixture.apply_next_command(60), Some(LateRecords([0].into())));
    fixture.cluster.add_late_slice(2 * HOUR_MS);
    assert_eq!(fixture.apply_next_command(60), recent);
}

#[test]
fn report_waits_only_for_its_own_part_of_a_withdrawal_of_evicted_time() {
    let mut fixture = SchedulerFixture::new();
    add_store(&mut fixture, 3);
    let eviction = ManifestCommand::Evict {
        until_ms: get_close_ms(2),
    };
    (fixture.cluster.apply_processing(ProcessingCommand::Manifest(eviction))).unwrap();
    fixture.cluster.process_until(3 * HOUR_MS + INTERVAL_MS);
    fixture.cluster.withdraw_records(HOUR_MS..4 * HOUR_MS);
    assert_eq!(
        [0, 0].map(|seconds| fixture.apply_next_command(seconds)),
        [Some(Withdrawals), None]
    );
    fixture.cluster.process_until(get_close_ms(4));
    assert_eq!(
        [0, 0].map(|seconds| fixture.apply_next_command(seconds)),
        [Some(WithdrawalsFrom(3 * HOUR_MS)), None]
    );
    fixture.finish_last_correction();
    let state = &fixture.cluster.state;
    assert_eq!(state.processing.withdrawals.entries[0].pending_ms, HOUR_MS..3 * HOUR_MS);
    assert_eq!(splitpath_state::processing::find_hour_awaiting_withdrawal(state), None);
}

#[test]
fn excess_streams_advance_the_floor_only_without_a_store() {
    for (has_store, expected_ms) in [(false, get_close_ms(1)), (true, 0)] {
        let mut fixture = SchedulerFixture::new();
        if has_store {
            add_store(&mut fixture, 3);
        }
        let streams = &mut fixture.cluster.state.streams.streams;
        let mut sealed = streams.values().next().unwrap().clone();
        sealed.status = splitpath_state::streams::StreamStatus::Sealed;
        streams.extend((1..9000).map(|epoch| (splitpath_record::StreamId { tap: 0, epoch }, sealed.clone())));
        fixture.apply_next_command(1);
        assert_eq!(fixture.get_floor_ms(), expected_ms);
    }
}

#[test]
fn finished_dry_run_is_kept_while_its_pages_are_read() {
    use splitpath_state::processing::{RuleChange, RuleChangeMode};
    let mut fixture = SchedulerFixture::new();
    let change = RuleChange {
        change_index: fixture.cluster.state.processing.rules.change_count,
        mode: RuleChangeMode::DryRun { id: 7 },
        text: "# new".into(),
        from_ms: 0,
        until_ms: None,
    };
    (fixture.cluster.apply_processing(ProcessingCommand::ChangeRules(change))).unwrap();
    let id = fixture.cluster.state.processing.corrections[0].id;
    fixture.cluster.plan_stage(id, None).unwrap();
    for _ in 0..10 {
        fixture.conditions.dry_run_read_at = Some(fixture.conditions.now);
        fixture.apply_next_command(100);
        assert!(fixture.cluster.state.processing.find_dry_run(7).is_some());
    }
    fixture.apply_next_command(21);
    assert!(fixture.cluster.state.processing.find_dry_run(7).is_none());
}
