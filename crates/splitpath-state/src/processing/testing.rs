//! Drives the processing state without a cluster, for unit tests of the state machine and of the coordinator's
//! decisions.

use super::*;
use crate::archive::ArchiveCommand;
use crate::archive::ArchiveState;
use crate::object_store::ObjectStoreCommand;
use crate::streams::{SavedPrefix, StreamKind, StreamsCommand};
use crate::{ClusterState, Rejection};
use crate::{Command, Initialization, NodeDescriptor};
use splitpath_record::time::{HOUR_MS, SLICE_MS};
use splitpath_record::{BlobRef, Digest, PartitionSet};
use splitpath_record::{NodeId, StreamId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub const STREAM: StreamId = StreamId { tap: 0, epoch: 0 };
/// The stored size of the input of each step.
pub const STEP_BYTES: u64 = 1 << 30;

/// Returns the time at which the hour before `hour_index` closes.
pub fn get_close_ms(hour_index: u64) -> u64 {
    hour_index * HOUR_MS + SLICE_MS
}

fn create_part(partitions: PartitionSet, length: u64) -> Part {
    Part {
        partitions,
        blob: BlobRef {
            digest: Digest::default(),
            length,
            holders: Vec::new(),
        },
    }
}

/// The state of a cluster with the nodes 1, 2 and 3, and the open stream [`STREAM`].
pub struct StateFixture {
    pub state: ClusterState,
    pub wall_time_ms: u64,
}

impl Default for StateFixture {
    fn default() -> Self {
        let describe_node = |id: u64| NodeDescriptor {
            id,
            name: id.to_string(),
            address: id.to_string(),
            profile: Default::default(),
        };
        let mut fixture = Self {
            state: ClusterState::default(),
            wall_time_ms: 0,
        };
        let nodes = (1..=3).map(describe_node).collect();
        fixture
            .apply_command(Command::Initialize(Initialization {
                nodes,
                ..Initialization::default()
            }))
            .unwrap();
        fixture.state.streams.register_tap("link").unwrap();
        let open = StreamsCommand::Open {
            stream: STREAM,
            kind: StreamKind::Live,
            writer_id: 0,
            eligible: [1, 2].into(),
            zones: Default::default(),
        };
        fixture.apply_command(Command::Streams(open)).unwrap();
        fixture
    }
}

impl StateFixture {
    /// Returns a fixture that has published `hour_count` hours, with a checkpoint at the close of each.
    pub fn with_hours(hour_count: u64) -> Self {
        let mut fixture = Self::default();
        (1..=hour_count).for_each(|hour_index| fixture.process_until(get_close_ms(hour_index)));
        fixture.publish_until(hour_count).unwrap();
        fixture
    }

    pub fn apply_command(&mut self, command: Command) -> Result<(), Rejection> {
        let mut next = self.state.clone();
        next.apply_command(command).map(|()| self.state = next)
    }

    pub fn apply_processing(&mut self, command: ProcessingCommand) -> Result<(), Rejection> {
        self.apply_command(Command::Processing(command))
    }

    pub fn change_track(&mut self, change: TrackChange) -> Result<(), Rejection> {
        self.apply_processing(ProcessingCommand::Track {
            revision: self.state.processing.live.revision,
            change,
        })
    }

    fn extend_plan(&mut self, plan: Plan) -> Result<(), Rejection> {
        let batch_count = self.state.processing.get_planned_batch_count(STREAM) + 1;
        let position = Arc::new(
            [(
                STREAM,
                StreamPosition {
                    batch_count,
                    ..StreamPosition::default()
                },
            )]
            .into(),
        );
        let plan_index = self.state.processing.live.plan_count;
        let wall_time_ms = self.wall_time_ms;
        self.change_track(TrackChange::Plan(Box::new(Plan {
            plan_index,
            wall_time_ms,
            position,
            ..plan
        })))
    }

    /// Plans a step, with one more batch.
    pub fn plan_step(&mut self, end_ms: u64, boundary: StepBoundary) -> Result<(), Rejection> {
        let time_ms = self.state.processing.live.planned_until_ms..end_ms;
        let (policy, _) = get_next_step_policy(&self.state);
        let step = PlanStep {
            time_ms,
            boundary,
            rules: policy.rules,
            size_bytes: STEP_BYTES,
            ..PlanStep::default()
        };
        self.extend_plan(Plan {
            ready_until_ms: end_ms,
            step: Some((step, InputCounters::default())),
            ..Plan::default()
        })
    }

    /// Adds a batch with a late block of the slice at `slice_ms`.
    pub fn add_late_slice(&mut self, slice_ms: u64) {
        let late_slices_ms = [(STREAM, (slice_ms..slice_ms + SLICE_MS).into())].into();
        self.extend_plan(Plan {
            late_slices_ms,
            ..Plan::default()
        })
        .unwrap();
    }

    pub fn commit_part(
        &mut self,
        owner: NodeId,
        output: OwnerOutput,
        partitions: PartitionSet,
    ) -> Result<(), Rejection> {
        self.change_track(TrackChange::Commit {
            owner,
            output,
            parts: vec![create_part(partitions, 0)],
        })
    }

    /// Plans, commits, checkpoints and sums one span.
    pub fn process_until(&mut self, end_ms: u64) {
        self.plan_step(end_ms, StepBoundary::Checkpoint).unwrap();
        self.sum_span(&[OutputKind::Totals, OutputKind::LiveFlows]);
    }

    /// Commits the outputs of `kinds` of the only span, and sums it.
    pub fn sum_span(&mut self, kinds: &[OutputKind]) {
        let end_ms = self.state.processing.live.planned_until_ms;
        for (owner, partitions) in self.state.membership.assignment.clone() {
            for &kind in kinds {
                self.commit_part(owner, OwnerOutput { time_ms: end_ms, kind }, partitions.clone())
                    .unwrap();
            }
        }
        let sum = SpanSum {
            end_ms,
            open_hours: Vec::new(),
            closed_hours: Vec::new(),
        };
        self.change_track(TrackChange::Sum {
            sum,
            sums_version: self.state.processing.sums_version,
        })
        .unwrap();
    }

    /// Adds every planned manifest, and returns their contents by digest.
    pub fn write_manifests(&mut self) -> BTreeMap<Digest, Manifest> {
        let mut manifests = BTreeMap::new();
        loop {
            let Some(plan) = self.state.plan_manifests().next() else {
                return manifests;
            };
            let content = plan.content.encode();
            let digest = Digest::from_content(&content);
            let blob = BlobRef {
                digest,
                length: content.len() as u64,
                holders: Vec::from_iter(self.state.membership.members.keys().copied().take(2)),
            };
            let command = plan.create_command(&self.state, plan.content.create_reference(blob));
            self.apply_processing(ProcessingCommand::Manifest(command)).unwrap();
            manifests.insert(digest, plan.content);
        }
    }

    /// Uploads all planned batches, and then the manifests that are due.
    pub fn upload_all(&mut self) {
        let batch_count = self.state.processing.get_planned_batch_count(STREAM);
        let prefix = SavedPrefix {
            batch_count,
            ..SavedPrefix::default()
        };
        self.apply_command(Command::Streams(StreamsCommand::ExtendSavedPrefixes(
            [(STREAM, prefix)].into(),
        )))
        .unwrap();
        let uploads = ObjectStoreCommand::RecordUploads([(STREAM, (0..batch_count).into())].into());
        self.apply_command(Command::ObjectStore(uploads)).unwrap();
        let digests = self
            .state
            .list_pending_uploads()
            .iter()
            .map(|manifest| manifest.blob.digest)
            .collect();
        self.apply_processing(ProcessingCommand::Manifest(ManifestCommand::MarkUploaded(digests)))
            .unwrap();
    }

    fn create_publication(&self, published_until_ms: u64) -> ArchiveCommand {
        let expected = self.state.archive.clone();
        ArchiveCommand {
            next: ArchiveState {
                published_until_ms,
                ..expected.clone()
            },
            expected,
        }
    }

    pub fn publish_until(&mut self, hour_index: u64) -> Result<(), Rejection> {
        let publication = self.create_publication(hour_index * HOUR_MS);
        self.change_track(TrackChange::Publish {
            unlisted_hours_ms: Vec::new(),
            publication,
            sums_version: self.state.processing.sums_version,
        })
    }

    pub fn reclassify_flows(&mut self, starts_ms: Range<u64>) {
        self.apply_processing(ProcessingCommand::ChangeRules(RuleChange {
            change_index: self.state.processing.rules.change_count,
            mode: RuleChangeMode::Reclassify,
            text: "# new".into(),
            from_ms: starts_ms.start,
            until_ms: Some(starts_ms.end),
        }))
        .unwrap();
    }

    pub fn withdraw_records(&mut self, time_ms: Range<u64>) {
        let withdrawal_index = self.state.processing.withdrawals.total_count;
        let request = WithdrawalRequest {
            id: withdrawal_index,
            tap: STREAM.tap,
            time_ms,
            reason: "test".into(),
        };
        let command = WithdrawalCommand {
            request,
            withdrawal_index,
            ledger_version: 0,
            batch_counts: BTreeMap::new(),
        };
        self.apply_processing(ProcessingCommand::Withdraw(command)).unwrap();
    }

    /// Returns the identifier of the new correction.
    pub fn start_correction(&mut self, scope: CorrectionScope) -> Revision {
        self.apply_processing(ProcessingCommand::StartCorrection(scope))
            .unwrap();
        self.state.processing.last_revision
    }

    pub fn start_late_correction(&mut self) -> Revision {
        let starts_ms = self
            .state
            .processing
            .late_blocks
            .iter()
            .map(|late| late.blocks.time_ms.start)
            .collect();
        self.start_correction(CorrectionScope::LateRecords(starts_ms))
    }

    pub fn get_correction(&self, id: Revision) -> &Correction {
        self.state
            .processing
            .corrections
            .iter()
            .find(|correction| correction.id == id)
            .unwrap()
    }

    fn change_correction(&mut self, id: Revision, change: CorrectionChange) -> Result<(), Rejection> {
        self.apply_processing(ProcessingCommand::Correction {
            revision: self.get_correction(id).revision,
            change,
        })
    }

    pub fn plan_stage(&mut self, id: Revision, plan: Option<StagePlan>) -> Result<(), Rejection> {
        let sums_version = self.state.processing.sums_version;
        let result_count = self.get_correction(id).results.len();
        self.change_correction(
            id,
            CorrectionChange::PlanStage {
                sums_version,
                result_count,
                wall_time_ms: self.wall_time_ms,
                plan,
            },
        )
    }

    /// Plans a stage for one node, and commits it with a key list of `key_bytes` in its patch.
    pub fn join_stage(&mut self, id: Revision, time_ms: Range<u64>, key_bytes: u64) {
        let end_ms = time_ms.end;
        self.plan_stage(
            id,
            Some(StagePlan {
                time_ms,
                ..StagePlan::default()
            }),
        )
        .unwrap();
        let owner = *self
            .get_correction(id)
            .get_stage()
            .unwrap()
            .totals
            .pending
            .keys()
            .next()
            .unwrap();
        let keys = Vec::from_iter((key_bytes > 0).then(|| create_part(PartitionSet::all(), key_bytes)));
        let totals = vec![create_part(PartitionSet::all(), 0)];
        let patch = Patch {
            keys,
            ..Patch::default()
        };
        self.change_correction(
            id,
            CorrectionChange::CommitStage {
                end_ms,
                owner,
                totals,
                patch,
            },
        )
        .unwrap();
    }

    pub fn publish_correction(&mut self, id: Revision) -> Result<(), Rejection> {
        let sums = CorrectedSums {
            losses: Vec::new(),
            sums_version: self.state.processing.sums_version,
            summed_until_ms: self.state.processing.live.summed_until_ms,
            replacements: Vec::new(),
            added_counters: InputCounters::default(),
            removed_counters: InputCounters::default(),
            consumed: Vec::new(),
            publication: self.create_publication(self.state.archive.published_until_ms),
        };
        self.change_correction(id, CorrectionChange::Publish(Box::new(sums)))
    }
}
