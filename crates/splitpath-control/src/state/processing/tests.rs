use super::*;
use crate::state::archive::ArchiveState;
use crate::{Command, Initialization, MembershipCommand, NodeDescriptor};
use splitpath_record::time::{HOUR_MS, SLICE_MS};
use splitpath_record::{BlobRef, Digest, PartitionSet};

/// Returns the time at which the hour before `hour_index` closes.
fn get_close_ms(hour_index: u64) -> u64 {
    hour_index * HOUR_MS + SLICE_MS
}

/// A cluster of the nodes 1, 2 and 3.
struct Cluster(ClusterState);

impl Cluster {
    fn new() -> Self {
        let nodes = (1..=3)
            .map(|id| NodeDescriptor { id, name: id.to_string(), address: id.to_string(), profile: Default::default() })
            .collect();
        let mut cluster = Self(ClusterState::default());
        assert!(cluster.apply_command(Command::Initialize(Initialization { nodes, ..Initialization::default() })));
        cluster
    }

    /// Returns whether `command` was accepted.
    fn apply_command(&mut self, command: Command) -> bool {
        let mut next = self.0.clone();
        next.apply_command(command).map(|()| self.0 = next).is_ok()
    }

    fn change_track(&mut self, revision: Revision, change: TrackChange) -> bool {
        self.apply_command(Command::Processing(ProcessingCommand::Track { revision, change }))
    }

    fn get_track(&self, revision: Revision) -> &Track {
        self.0.processing.find_track(revision).unwrap()
    }

    fn plan_step(&mut self, revision: Revision, end_ms: u64, boundary: Boundary) {
        let track = self.get_track(revision);
        let step = Step {
            time_ms: track.planned_until_ms..end_ms,
            boundary,
            rules: Digest::from_content(b""),
            ..Step::default()
        };
        let step = Some((step, InputCounters::default()));
        // Each later revision plans a day later.
        let wall_time_ms = end_ms + revision * 24 * HOUR_MS;
        let plan = Plan { plan_index: track.plan_count, wall_time_ms, ready_until_ms: end_ms, step, ..Plan::default() };
        assert!(self.change_track(revision, TrackChange::Plan(plan.clone())));
        assert!(!self.change_track(revision, TrackChange::Plan(plan)));
    }

    fn add_late_slice(&mut self, revision: Revision, slice_ms: u64) {
        let plan_index = self.get_track(revision).plan_count;
        let plan = Plan { plan_index, late_slices_ms: Some(slice_ms..=slice_ms), ..Plan::default() };
        assert!(self.change_track(revision, TrackChange::Plan(plan)));
    }

    fn commit_part(&mut self, revision: Revision, owner: NodeId, output: Output, partitions: PartitionSet) -> bool {
        let blob = BlobRef { digest: Digest::default(), length: 0, holders: Vec::new() };
        self.change_track(revision, TrackChange::Commit { owner, output, parts: vec![Part { partitions, blob }] })
    }

    /// Plans, commits, checkpoints and sums one span.
    fn process_until(&mut self, revision: Revision, end_ms: u64) {
        self.plan_step(revision, end_ms, Boundary::Checkpoint);
        for (owner, partitions) in self.0.membership.assignment.clone() {
            for kind in [OutputKind::Totals, OutputKind::LiveFlows] {
                assert!(self.commit_part(revision, owner, Output { time_ms: end_ms, kind }, partitions.clone()));
            }
        }
        assert!(self.change_track(
            revision,
            TrackChange::Sum(SpanSum { end_ms, open_hours: Vec::new(), closed_hours: Vec::new() })
        ));
    }

    fn publish_until(&mut self, revision: Revision, hour_index: u64) -> bool {
        let expected = self.0.archive.clone();
        let next = ArchiveState { published_until_ms: hour_index * HOUR_MS, ..expected.clone() };
        self.change_track(
            revision,
            TrackChange::Publish { publication: ArchiveCommand { expected, next }, unjoined_version: 0 },
        )
    }
}

#[test]
fn commits_cover_each_partition_once_whatever_a_stale_owner_does() {
    let mut cluster = Cluster::new();
    let original = cluster.0.membership.assignment.clone();
    let output = Output { time_ms: HOUR_MS, kind: OutputKind::Totals };
    cluster.plan_step(0, HOUR_MS, Boundary::Commit);
    assert!(cluster.commit_part(0, 1, output, original[&1].clone()));
    assert!(!cluster.commit_part(0, 1, output, original[&1].clone()));
    assert!(cluster.apply_command(Command::Membership(MembershipCommand::MarkDown(vec![3]))));
    assert!(!cluster.commit_part(0, 3, output, original[&3].clone()));
    for (owner, partitions) in cluster.get_track(0).spans[0].totals.pending.clone() {
        assert!(cluster.commit_part(0, owner, output, partitions));
    }
    let totals = &cluster.get_track(0).spans[0].totals;
    let mut committed: Vec<_> = totals.parts.iter().flat_map(|part| part.partitions.iter()).collect();
    committed.sort_unstable();
    assert!(totals.is_complete() && PartitionSet::all().iter().eq(committed));
}

#[test]
fn hour_is_published_only_after_its_join_window_is_summed() {
    let mut cluster = Cluster::new();
    cluster.process_until(0, HOUR_MS);
    assert!(!cluster.publish_until(0, 1));
    cluster.process_until(0, get_close_ms(1));
    assert!(cluster.publish_until(0, 1));
    assert!(cluster.get_track(0).steps.is_empty() && cluster.get_track(0).closed_hours.is_empty());
}

#[test]
fn late_record_of_an_open_hour_delays_it_by_one_correction() {
    let mut cluster = Cluster::new();
    cluster.process_until(0, 10 * SLICE_MS);
    cluster.process_until(0, 20 * SLICE_MS);
    cluster.add_late_slice(0, 19 * SLICE_MS);
    cluster.process_until(0, get_close_ms(1));
    assert!(!cluster.publish_until(0, 1));
    assert!(cluster.change_track(0, TrackChange::StartCorrection { from_ms: 19 * SLICE_MS }));
    assert_eq!(cluster.get_track(1).planned_until_ms, 10 * SLICE_MS);
    assert!(!cluster.publish_until(1, 0));
    cluster.process_until(1, get_close_ms(1));
    cluster.add_late_slice(1, 19 * SLICE_MS);
    assert!(cluster.publish_until(1, 1));
    assert_eq!(
        (cluster.0.processing.live.revision, cluster.0.processing.live.get_stale_from_ms(Cause::LateRecords)),
        (1, Some(19 * SLICE_MS))
    );
}

#[test]
fn late_record_of_a_closed_hour_does_not_delay_later_hours() {
    let mut cluster = Cluster::new();
    cluster.process_until(0, get_close_ms(1));
    cluster.add_late_slice(0, SLICE_MS);
    cluster.process_until(0, get_close_ms(2));
    assert!(cluster.publish_until(0, 2));
}

#[test]
fn correction_keeps_the_unpublished_hours_before_its_checkpoint() {
    let mut cluster = Cluster::new();
    cluster.process_until(0, get_close_ms(1));
    cluster.process_until(0, get_close_ms(2));
    cluster.add_late_slice(0, get_close_ms(1));
    assert!(cluster.change_track(0, TrackChange::StartCorrection { from_ms: get_close_ms(1) }));
    assert!(cluster.get_track(1).closed_hours.iter().map(|hours| hours.until_ms).eq([HOUR_MS]));
}

#[test]
fn rewinding_for_a_withheld_hour_keeps_the_older_work_of_a_correction() {
    let mut cluster = Cluster::new();
    cluster.process_until(0, get_close_ms(1));
    assert!(cluster.publish_until(0, 1));
    cluster.process_until(0, 2 * HOUR_MS);
    cluster.add_late_slice(0, SLICE_MS);
    assert!(cluster.change_track(0, TrackChange::StartCorrection { from_ms: SLICE_MS }));
    cluster.process_until(1, get_close_ms(1));
    cluster.plan_step(1, 2 * HOUR_MS, Boundary::Commit);

    cluster.add_late_slice(0, get_close_ms(1));
    assert!(cluster.change_track(0, TrackChange::Rewind { from_ms: get_close_ms(1) }));
    let [live, correction] = [2, 3].map(|revision| cluster.get_track(revision));
    assert_eq!([live.planned_until_ms, correction.planned_until_ms], [get_close_ms(1); 2]);
    assert_eq!([live.withholding, correction.withholding], [None; 2]);
    assert_eq!([live, correction].map(|track| track.get_stale_from_ms(Cause::LateRecords)), [Some(SLICE_MS), None]);
}

#[test]
fn floor_passes_neither_a_correction_nor_a_checkpoint_that_lacks_late_records() {
    let mut cluster = Cluster::new();
    let advance_floor = |cluster: &mut Cluster, hour_index| {
        cluster.change_track(0, TrackChange::AdvanceFloor { floor_ms: get_close_ms(hour_index) })
    };
    cluster.process_until(0, get_close_ms(1));
    cluster.process_until(0, get_close_ms(2));
    cluster.add_late_slice(0, get_close_ms(1));
    cluster.process_until(0, get_close_ms(3));
    assert!(!advance_floor(&mut cluster, 3));
    assert!(cluster.change_track(0, TrackChange::StartCorrection { from_ms: get_close_ms(1) }));
    assert!(!advance_floor(&mut cluster, 2));
    assert!(advance_floor(&mut cluster, 1));
    assert_eq!(cluster.get_track(1).get_floor().0, get_close_ms(1));
}

#[test]
fn correction_states_a_cause_that_arises_while_it_runs() {
    let mut cluster = Cluster::new();
    cluster.process_until(0, get_close_ms(1));
    assert!(cluster.change_track(0, TrackChange::StartCorrection { from_ms: 0 }));
    cluster.add_late_slice(0, SLICE_MS);
    assert_eq!(cluster.get_track(1).republication.as_ref().unwrap().format_reason(&cluster.0), "late records");
}

#[test]
fn floor_does_not_pass_an_accepted_reclassification() {
    let mut cluster = Cluster::new();
    cluster.process_until(0, get_close_ms(1));
    cluster.process_until(0, get_close_ms(2));
    let mode = RuleChangeMode::Reclassify;
    let change = RuleChange { change_index: 0, mode, text: "# new".into(), from_ms: HOUR_MS, until_ms: None };
    assert!(cluster.apply_command(Command::Processing(ProcessingCommand::ChangeRules(change))));
    assert!(!cluster.change_track(0, TrackChange::AdvanceFloor { floor_ms: get_close_ms(2) }));
    assert!(cluster.change_track(0, TrackChange::AdvanceFloor { floor_ms: get_close_ms(1) }));
}

#[test]
fn spare_checkpoints_exclude_the_start_of_the_correction_and_the_newest_of_each_track() {
    let mut cluster = Cluster::new();
    let drop_spares = |cluster: &mut Cluster, revision, until_ms| {
        assert!(cluster.change_track(revision, TrackChange::DropSpareCheckpoints { until_ms }));
        Vec::from_iter(cluster.get_track(revision).checkpoints.keys().map(|time_ms| time_ms / HOUR_MS))
    };
    (1..=5).for_each(|hour_index| cluster.process_until(0, get_close_ms(hour_index)));
    assert_eq!(drop_spares(&mut cluster, 0, u64::MAX), [0, 1, 2, 3, 4, 5]);
    assert!(cluster.change_track(0, TrackChange::StartCorrection { from_ms: get_close_ms(1) }));
    (2..=3).for_each(|hour_index| cluster.process_until(1, get_close_ms(hour_index)));
    assert_eq!(drop_spares(&mut cluster, 0, get_close_ms(3)), [0, 1, 4, 5]);
    assert_eq!(drop_spares(&mut cluster, 0, u64::MAX), [0, 1, 5]);
    assert_eq!(drop_spares(&mut cluster, 1, u64::MAX), [0, 1, 3]);
}

#[test]
fn correction_keeps_the_age_of_the_time_that_it_repeats() {
    let mut cluster = Cluster::new();
    cluster.process_until(0, 2 * HOUR_MS);
    assert!(cluster.change_track(0, TrackChange::StartCorrection { from_ms: 0 }));
    (1..=3).for_each(|hour_count| cluster.process_until(1, hour_count * HOUR_MS));
    let checkpoints = cluster.get_track(1).checkpoints.values();
    assert_eq!(Vec::from_iter(checkpoints.map(|checkpoint| checkpoint.wall_time_ms / HOUR_MS)), [0, 2, 2, 27]);
}

#[test]
fn state_does_not_grow_with_the_number_of_hours() {
    let mut cluster = Cluster::new();
    let process_hour = |hour_index| {
        cluster.process_until(0, get_close_ms(hour_index));
        assert!(cluster.publish_until(0, hour_index));
        postcard::to_vec(&cluster.0).unwrap().len()
    };
    let sizes: Vec<_> = (500_000..500_500).map(process_hour).collect();
    assert_eq!(sizes[499], sizes[199]);
}
