//! Checks that the size of the state depends on the size of the cluster, and not on its age.

use super::billing::BillingWrite;
use super::credentials::CredentialsCommand;
use super::documents::ArchivedDocuments;
use super::links::LinksChange;
use super::processing::*;
use super::streams::{SavedPrefix, StreamKind, StreamsCommand};
use super::tap_changes::{TapChange, TapChangeKind};
use crate::{
    ArchiveCommand, ArchiveState, BootstrapConfig, ClusterState, Command, Initialization, MembershipCommand,
    NodeDescriptor, PublicationId,
};
use bytes::Bytes;
use splitpath_limits::{Limits, set_thread_limits};
use splitpath_record::Peer;
use splitpath_record::time::{DAY_MS, HOUR_MS, SLICE_MS};
use splitpath_record::{BlobRef, Digest, LinkSettings, NodeId, StreamId, TapId};
use std::collections::BTreeMap;
use std::sync::Arc;

const LINK_COUNT: TapId = 240;
/// The first links have a live tap, and the others send files.
const LIVE_LINK_COUNT: TapId = 120;
const MEMBER_COUNT: u64 = 240;
const RETENTION_MS: u64 = 3 * DAY_MS;
const START_MS: u64 = 20_000 * DAY_MS;
const SOURCE_POSITION: Bytes = Bytes::from_static(&[1; 1024]);

fn format_link_name(tap: TapId) -> String {
    format!("fra01-edge-rtr02-et-0-{tap:03}")
}

fn describe_node(id: NodeId) -> NodeDescriptor {
    NodeDescriptor {
        id,
        name: format!("node-{id}"),
        address: format!("{id}.example.net:7400"),
        profile: Default::default(),
    }
}

/// Issues the commands of taps, nodes and operators. Every one must be accepted.
struct Workload {
    state: ClusterState,
    random: fastrand::Rng,
    now_ms: u64,
    links: LinkSettings,
    command_count: usize,
    command_bytes: usize,
    retention_ms: u64,
    /// Of one owner's live flows.
    part_count: usize,
    /// The positions in the manifests of the retained checkpoints.
    positions: BTreeMap<u64, Arc<LogPosition>>,
}

impl Workload {
    fn new() -> Self {
        let mut random = fastrand::Rng::with_seed(1);
        let initialization = Initialization {
            config: BootstrapConfig {
                taps: (0..LINK_COUNT).map(format_link_name).collect(),
                ..Default::default()
            },
            nodes: (0..MEMBER_COUNT).map(|_| describe_node(random.u64(..))).collect(),
            ..Default::default()
        };
        let mut state = ClusterState {
            cluster_version: 3,
            ..Default::default()
        };
        state.apply_command(Command::Initialize(initialization)).unwrap();
        Self {
            state,
            random,
            now_ms: START_MS,
            links: LinkSettings::default(),
            command_count: 0,
            command_bytes: 0,
            retention_ms: RETENTION_MS,
            part_count: 1,
            positions: BTreeMap::new(),
        }
    }

    fn apply_command(&mut self, command: Command) {
        self.command_count += 1;
        self.command_bytes += postcard::serialized_size(&command).unwrap();
        self.state.check_budget(&command).unwrap();
        self.state.apply_command(command).unwrap();
    }

    fn change_track(&mut self, change: TrackChange) {
        let revision = self.state.processing.live.revision;
        self.apply_command(Command::Processing(ProcessingCommand::Track { revision, change }));
    }

    /// Returns the saved prefix of `stream` after some more batches.
    fn extend_prefix(&mut self, stream: StreamId) -> SavedPrefix {
        SavedPrefix {
            batch_count: self.state.streams.streams[&stream].saved_prefix.batch_count + self.random.u64(1..100),
            watermark_ms: self.now_ms,
            source_position: SOURCE_POSITION,
            ..Default::default()
        }
    }

    /// Starts a process of `tap`, and returns its stream and its writer id. A previous process has crashed or ended.
    fn start_tap(&mut self, tap: TapId, kind: StreamKind) -> (StreamId, u64) {
        if let Some((stream, _)) = self.state.streams.find_unsealed_stream(tap) {
            let saved_prefix = self.extend_prefix(stream);
            self.apply_command(Command::Streams(StreamsCommand::Fence {
                stream,
                is_temporary: false,
            }));
            self.apply_command(Command::Streams(StreamsCommand::Seal { stream, saved_prefix }));
        }
        let writer_id = self.random.u64(..);
        let eligible = self.state.membership.members.keys().copied().take(3).collect();
        let zones = Default::default();
        let (stream, command) = match self.state.streams.find_paused_stream(tap) {
            Some((stream, paused)) => (
                stream,
                StreamsCommand::Continue {
                    stream,
                    previous_writer_id: paused.writer_id,
                    writer_id,
                    eligible,
                    zones,
                },
            ),
            None => {
                let stream = StreamId {
                    tap,
                    epoch: self.state.streams.taps[&tap].next_epoch,
                };
                (
                    stream,
                    StreamsCommand::Open {
                        stream,
                        kind,
                        writer_id,
                        eligible,
                        zones,
                    },
                )
            }
        };
        self.apply_command(Command::Streams(command));
        (stream, writer_id)
    }

    fn send_file(&mut self, tap: TapId) {
        let (stream, writer_id) = self.start_tap(tap, StreamKind::Finite);
        let version = self.state.streams.taps[&tap].ledger.version;
        let saved_prefix = self.extend_prefix(stream);
        for command in [
            StreamsCommand::LockLedger { stream, version },
            StreamsCommand::CommitLedger {
                stream,
                version: version + 1,
                content: Default::default(),
                saved_prefix: saved_prefix.clone(),
            },
            StreamsCommand::Pause {
                stream,
                writer_id,
                saved_prefix,
            },
        ] {
            self.apply_command(Command::Streams(command));
        }
    }

    /// Counts and publishes everything up to `now_ms`, with a checkpoint, and expires what has left retention.
    fn process_input(&mut self) {
        let end_ms = self.now_ms + SLICE_MS;
        while self.state.processing.live.planned_until_ms < end_ms {
            self.plan_step(end_ms);
        }
        for (owner, partitions) in self.state.membership.assignment.clone() {
            for kind in [OutputKind::Totals, OutputKind::LiveFlows] {
                let blob = BlobRef {
                    digest: Digest::default(),
                    length: 1 << 20,
                    holders: vec![owner; 2],
                };
                let part = Part {
                    partitions: partitions.clone(),
                    blob,
                };
                let parts = vec![part; if kind == OutputKind::Totals { 1 } else { self.part_count }];
                self.change_track(TrackChange::Commit {
                    owner,
                    output: OwnerOutput { time_ms: end_ms, kind },
                    parts,
                });
            }
        }
        let sums_version = self.state.processing.sums_version;
        self.change_track(TrackChange::Sum {
            sum: SpanSum {
                end_ms,
                open_hours: Vec::new(),
                closed_hours: Vec::new(),
            },
            sums_version,
        });
        let publication = self.create_publication();
        self.change_track(TrackChange::Publish {
            unlisted_hours_ms: Vec::new(),
            publication,
            sums_version,
        });
        let candidates = self.state.processing.list_floor_candidates();
        if let Some(floor_ms) = candidates
            .map(|(time_ms, _)| time_ms)
            .filter(|time_ms| time_ms + self.retention_ms <= end_ms)
            .max()
        {
            let live = &self.state.processing.live;
            if live.checkpoints[&floor_ms].is_evicted {
                self.change_manifests(ManifestCommand::AdvanceFloor {
                    revision: live.revision,
                    floor_ms,
                    position: self.positions[&floor_ms].clone(),
                });
            } else {
                self.change_track(TrackChange::AdvanceFloor { floor_ms });
            }
        }
    }

    fn change_manifests(&mut self, command: ManifestCommand) {
        self.apply_command(Command::Processing(ProcessingCommand::Manifest(command)));
    }

    /// Adds the planned manifests, and marks them as uploaded.
    fn upload_manifests(&mut self) {
        for plan in Vec::from_iter(self.state.plan_manifests()) {
            let digest = Digest::from_content(&self.random.u64(..).to_le_bytes());
            let blob = BlobRef {
                digest,
                length: 1 << 20,
                holders: vec![u64::MAX; 2],
            };
            self.change_manifests(plan.create_command(&self.state, plan.content.create_reference(blob)));
            self.change_manifests(ManifestCommand::MarkUploaded([digest].into()));
            if let ManifestTarget::LiveFlows { time_ms } = plan.target {
                self.positions.insert(time_ms, plan.content.position);
            }
        }
    }

    fn create_publication(&self) -> ArchiveCommand {
        let expected = self.state.archive.clone();
        ArchiveCommand {
            next: ArchiveState {
                published_until_ms: self.now_ms,
                ..expected.clone()
            },
            expected,
        }
    }

    fn plan_step(&mut self, end_ms: u64) {
        let live = &self.state.processing.live;
        let (policy, policy_end_ms) = get_next_step_policy(&self.state);
        let step = PlanStep {
            time_ms: live.planned_until_ms..end_ms.min(policy_end_ms),
            rules: policy.rules,
            boundary: if policy_end_ms < end_ms {
                StepBoundary::None
            } else {
                StepBoundary::Checkpoint
            },
            ..Default::default()
        };
        let positions = self.state.streams.streams.iter().map(|(&id, stream)| {
            (
                id,
                StreamPosition {
                    batch_count: stream.saved_prefix.batch_count,
                    consumed_bytes: 1 << 50,
                    ..Default::default()
                },
            )
        });
        let plan = Plan {
            plan_index: live.plan_count,
            wall_time_ms: self.now_ms,
            ready_until_ms: end_ms,
            position: Arc::new(positions.collect()),
            step: Some((step, Default::default())),
            ..Default::default()
        };
        self.change_track(TrackChange::Plan(Box::new(plan)));
    }

    fn declare_outage(&mut self, tap: TapId) {
        let name = format_link_name(tap);
        let outages = self.links.outages.entry(name.clone()).or_default();
        outages.set_value(self.now_ms..self.now_ms + HOUR_MS, true);
        let expected_version = self.state.links.get_version();
        let difference = LinkSettings {
            version: expected_version + 1,
            outages: [(name, outages.clone())].into(),
            ..Default::default()
        };
        self.apply_command(Command::ChangeLinks(LinksChange {
            expected_version,
            difference,
        }));
    }

    fn change_rules(&mut self) {
        self.apply_command(Command::Processing(ProcessingCommand::ChangeRules(RuleChange {
            change_index: self.state.processing.rules.change_count,
            mode: RuleChangeMode::Activate,
            text: format!("# {}\n", self.now_ms).repeat(2000).into(),
            from_ms: self.now_ms + HOUR_MS,
            until_ms: None,
        })));
    }

    fn withdraw_records(&mut self, tap: TapId) {
        let request = WithdrawalRequest {
            id: self.random.u64(..),
            tap,
            time_ms: self.now_ms + HOUR_MS..self.now_ms + 2 * HOUR_MS,
            reason: "wrong sampling rate".into(),
        };
        self.apply_command(Command::Processing(ProcessingCommand::Withdraw(WithdrawalCommand {
            request,
            withdrawal_index: self.state.processing.withdrawals.total_count,
            ledger_version: self.state.streams.taps[&tap].ledger.version,
            batch_counts: Default::default(),
        })));
    }

    fn create_bill(&self, tap: TapId) -> Command {
        let key = format!("bill/{tap}/{}", self.now_ms);
        Command::WriteBilling(BillingWrite {
            expected_version: self.state.billing.version,
            content: key.repeat(25).into(),
            key,
            more_documents: Vec::new(),
        })
    }

    fn replace_node(&mut self) {
        let node = *self.random.choice(self.state.membership.members.keys()).unwrap();
        let successor = describe_node(self.random.u64(..));
        for command in [
            MembershipCommand::MarkDown(vec![node]),
            MembershipCommand::Remove(vec![node]),
            MembershipCommand::Register(successor),
        ] {
            self.apply_command(Command::Membership(command));
        }
        let id = Digest::from_content(&node.to_le_bytes());
        self.apply_command(Command::Credentials(CredentialsCommand::AddToken {
            id,
            holder: Peer::Reader("planner".into()),
        }));
        self.apply_command(Command::Credentials(CredentialsCommand::Revoke { id }));
    }

    fn retire_and_restore_tap(&mut self, tap: TapId) {
        for kind in [TapChangeKind::Retired, TapChangeKind::Restored] {
            self.apply_command(Command::Streams(StreamsCommand::ChangeTap {
                name: format_link_name(tap),
                change_index: self.state.streams.taps[&tap].changes.len(),
                change: TapChange {
                    kind,
                    time_ms: self.now_ms,
                },
            }));
        }
    }

    fn archive_documents(&mut self) {
        let documents = &self.state.documents;
        self.apply_command(Command::ArchiveDocuments(ArchivedDocuments {
            previous_id: documents.latest_id,
            id: PublicationId {
                sequence: PublicationId::FIRST_DOCUMENT_SEQUENCE + self.state.version,
                digest: Digest::default(),
            },
            digests: documents
                .pending
                .iter()
                .map(|(key, content)| (key.clone(), Digest::from_content(content)))
                .collect(),
        }));
    }

    /// Returns the largest size of the state during 30 days.
    fn run_month(&mut self) -> usize {
        let mut max_bytes = 0;
        for day in 0..30 {
            (LIVE_LINK_COUNT..LINK_COUNT).for_each(|tap| self.send_file(tap));
            // A collector that feeds 24 links crashes.
            let first_tap = self.random.u16(..LIVE_LINK_COUNT / 24) * 24;
            (first_tap..first_tap + 24).for_each(|tap| _ = self.start_tap(tap, StreamKind::Live));
            self.now_ms += DAY_MS;
            self.process_input();
            let tap = self.random.u16(..LINK_COUNT);
            self.declare_outage(tap);
            match day {
                0 | 10 | 20 => self.change_rules(),
                5 | 25 => self.withdraw_records(tap),
                7 | 22 => self.replace_node(),
                15 => self.retire_and_restore_tap(tap),
                29 => (0..LINK_COUNT).for_each(|tap| self.state.apply_command(self.create_bill(tap)).unwrap()),
                _ => {}
            }
            max_bytes = max_bytes.max(self.state.measure_size_bytes());
            self.archive_documents();
        }
        max_bytes
    }
}

/// A voter copies the state for a command, and sends the command to every node, so their sizes are its cost.
#[test]
fn ten_years_of_commands_leave_the_state_small_and_the_cost_constant() {
    let mut workload = Workload::new();
    for tap in (0..LIVE_LINK_COUNT).chain(0..LIVE_LINK_COUNT) {
        workload.start_tap(tap, StreamKind::Live);
    }
    let months = Vec::from_iter((0..122).map(|_| {
        let state_bytes = workload.run_month();
        let command_bytes = std::mem::take(&mut workload.command_bytes) / std::mem::take(&mut workload.command_count);
        [state_bytes, command_bytes]
    }));
    println!(
        "bytes of the state and of a command: {:?} in the first month, {:?} in the last",
        months[0], months[121]
    );
    assert!(
        months.iter().all(|[state_bytes, _]| *state_bytes < 2 << 20),
        "{months:?}"
    );
    // Counters need more digits, and each removed node and revoked credential leaves its id.
    for (first, last) in months[0].into_iter().zip(months[121]) {
        assert!(
            last <= first + first / 20,
            "{first} bytes in the first month, and {last} in the last"
        );
    }
}

/// An owner at full load stores its live flows in 49 parts.
#[test]
fn hourly_checkpoints_of_45_days_leave_the_state_small() {
    let mut workload = Workload::new();
    workload.apply_command(Command::RaiseClusterVersion(5));
    (workload.retention_ms, workload.part_count) = (45 * DAY_MS, 49);
    for tap in 0..LINK_COUNT {
        workload.start_tap(tap, StreamKind::Live);
    }
    for _ in 0..47 * 24 {
        workload.now_ms += HOUR_MS;
        workload.process_input();
        workload.upload_manifests();
    }
    let live = &workload.state.processing.live;
    assert_eq!(live.checkpoints.len(), 45 * 24 + 1);
    assert_eq!(live.get_floor().1.position.len(), usize::from(LINK_COUNT));
    let state_bytes = workload.state.measure_size_bytes();
    println!("the state has {state_bytes} bytes");
    assert!(state_bytes < 2 << 20, "{state_bytes}");
    workload.change_rules();
    workload.withdraw_records(0);
    workload.apply_command(workload.create_bill(0));
}

#[test]
fn file_commands_share_one_stream_per_tap() {
    let mut workload = Workload::new();
    for _ in 0..288 {
        (0..LINK_COUNT).for_each(|tap| workload.send_file(tap));
    }
    assert_eq!(workload.state.streams.streams.len(), usize::from(LINK_COUNT));
}

#[test]
fn state_beyond_its_budget_refuses_only_optional_commands() {
    let mut workload = Workload::new();
    assert_eq!(workload.state.find_size_alarm(), None);
    set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
    for tap in 0..LINK_COUNT {
        workload.start_tap(tap, StreamKind::Live);
        workload.send_file(tap);
    }
    workload.process_input();
    let refusal = workload
        .state
        .check_budget(&workload.create_bill(0))
        .unwrap_err()
        .to_string();
    assert!(
        refusal.contains("exceeds its budget") && refusal.contains("source positions"),
        "{refusal}"
    );
    assert!(workload.state.find_size_alarm().unwrap().contains("source positions"));
    assert!(workload.state.has_excess_streams());
}

#[test]
fn delays_bound_the_streams_of_a_tap_that_crashes_for_45_days() {
    let mut workload = Workload::new();
    set_thread_limits(Limits::DEFAULT.scale_down(16));
    workload.state.cluster_version = 6;
    workload.state.object_store.retention_ms = Some(45 * DAY_MS);
    let end_ms = workload.now_ms + 45 * DAY_MS;
    while workload.now_ms < end_ms {
        workload.now_ms += workload.state.compute_open_delay_ms(0) + 1000;
        (0..24).for_each(|tap| _ = workload.start_tap(tap, StreamKind::Live));
        assert!(workload.state.streams.streams.len() < 3 * splitpath_limits::get_limits().max_state_bytes / 1024);
    }
    assert_eq!(workload.state.compute_open_delay_ms(24), 0);
}
