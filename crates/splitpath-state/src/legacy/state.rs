//! Frozen: the whole state, and the dispatch of commands. `None` rejects a command, whose changes are then discarded.

use super::membership::{MembershipCommandV1, MembershipStateV1, NodeDescriptorV1};
use super::processing::{PlanV1, ProcessingStateV1};
use super::retention::{LossReleaseV1, LostDataV1, UnjoinedCountV1};
use super::rules::RuleChangeV1;
use super::streams::{StreamsCommandV1, StreamsStateV1};
use super::track::{CauseV1, CheckpointV1, CommitV1, SpanSumV1};
use serde::Deserialize;
use splitpath_record::{Digest, JoinSettings, NodeId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

const MAX_TOKEN_COUNT: usize = 10_000;
const MAX_LINKS_VERSION_COUNT: usize = 512;
const MAX_GROUP_COUNT: usize = 1024;
const MAX_GROUP_NAME_BYTES: usize = 255;
const MAX_GROUP_MEMBER_COUNT: usize = 16_384;
const MAX_CAPACITY: u64 = 1_000_000_000_000_000;

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct ArchiveStateV1 {
    /// The sequence and digest of the newest publication.
    pub latest_id: Option<(u64, Digest)>,
    pub holders: Vec<NodeId>,
    pub published_until_ms: u64,
}

#[derive(Deserialize)]
pub struct ArchiveCommandV1 {
    expected: ArchiveStateV1,
    next: ArchiveStateV1,
}

#[derive(Clone, PartialEq, Deserialize)]
pub enum PeerV1 {
    Node(String),
    Tap(String),
    Admin(String),
    Reader(String),
}

#[derive(Deserialize)]
pub enum CredentialsCommandV1 {
    AddToken { id: Digest, holder: PeerV1 },
    Revoke { id: Digest },
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct LinkSettingsV1 {
    pub version: u32,
    pub capacities: BTreeMap<String, u64>,
    pub groups: BTreeMap<String, BTreeSet<String>>,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct ClusterStateV1 {
    pub version: u64,
    pub history_checksum: u32,
    pub cluster_id: u64,
    pub hash_seed: u64,
    pub join: JoinSettings,
    pub membership: MembershipStateV1,
    pub streams: StreamsStateV1,
    pub processing: ProcessingStateV1,
    pub archive: ArchiveStateV1,
    pub revoked_ids: BTreeSet<Digest>,
    pub tokens: BTreeMap<Digest, PeerV1>,
    pub links: VecDeque<Arc<LinkSettingsV1>>,
}

#[derive(Deserialize)]
pub struct InitializationV1 {
    cluster_id: u64,
    hash_seed: u64,
    taps: Vec<String>,
    rules_text: Arc<str>,
    join: JoinSettings,
    nodes: Vec<NodeDescriptorV1>,
}

#[derive(Deserialize)]
pub enum TrackChangeV1 {
    Plan(Box<PlanV1>),
    Commit(CommitV1),
    Sum(SpanSumV1),
    Publish {
        publication: ArchiveCommandV1,
        unjoined_version: u64,
    },
    StartCorrection {
        from_ms: u64,
    },
    Rewind {
        from_ms: u64,
    },
    AdvanceFloor {
        floor_ms: u64,
    },
    DropSpareCheckpoints {
        until_ms: u64,
    },
}

#[derive(Deserialize)]
pub enum ProcessingCommandV1 {
    Track { revision: u64, change: TrackChangeV1 },
    ChangeRules(RuleChangeV1),
    DiscardDryRun { id: u64 },
    CountUnjoined(UnjoinedCountV1, ArchiveCommandV1),
    RecomputeLostData(LostDataV1),
    ReleaseLostData(LossReleaseV1),
}

#[derive(Deserialize)]
pub enum CommandV1 {
    Initialize(InitializationV1),
    Membership(MembershipCommandV1),
    Streams(StreamsCommandV1),
    Processing(ProcessingCommandV1),
    Archive(ArchiveCommandV1),
    Credentials(CredentialsCommandV1),
    SetLinks(Arc<LinkSettingsV1>),
}

impl ClusterStateV1 {
    pub(super) fn apply_command(&mut self, command: CommandV1) -> Option<()> {
        if matches!(command, CommandV1::Initialize(_)) != (self.version == 0) {
            return None;
        }
        match command {
            CommandV1::Initialize(initialization) => self.initialize_cluster(initialization)?,
            CommandV1::Membership(command) => {
                self.membership.apply_command(command)?;
                self.processing
                    .list_tracks_mut()
                    .for_each(|track| track.reassign_pending(&self.membership.assignment));
            }
            CommandV1::Streams(command) => self
                .streams
                .apply_command(command, &self.processing.planned_batch_counts)?,
            CommandV1::Processing(command) => self.change_processing(command)?,
            CommandV1::Archive(command) if command.next == self.archive => {}
            CommandV1::Archive(command) => self.replace_archive(command)?,
            CommandV1::Credentials(CredentialsCommandV1::AddToken { id, holder }) => {
                if self.revoked_ids.contains(&id) || self.tokens.len() >= MAX_TOKEN_COUNT {
                    return None;
                }
                self.tokens.insert(id, holder);
            }
            CommandV1::Credentials(CredentialsCommandV1::Revoke { id }) => {
                self.tokens.remove(&id);
                self.revoked_ids.insert(id);
            }
            CommandV1::SetLinks(settings) => self.set_links(settings)?,
        }
        Some(())
    }

    fn initialize_cluster(&mut self, initialization: InitializationV1) -> Option<()> {
        let InitializationV1 {
            cluster_id,
            hash_seed,
            taps,
            rules_text,
            join,
            nodes,
        } = initialization;
        (self.cluster_id, self.hash_seed, self.join) = (cluster_id, hash_seed, join);
        let digest = Digest::from_content(rules_text.as_bytes());
        self.processing.rules.schedule.insert(0, digest);
        self.processing.rules.texts.insert(digest, rules_text);
        self.processing.live.checkpoints.insert(0, CheckpointV1::default());
        self.membership = MembershipStateV1::from_nodes(nodes)?;
        taps.iter().try_for_each(|tap| self.streams.register_tap(tap).map(drop))
    }

    fn replace_archive(&mut self, command: ArchiveCommandV1) -> Option<()> {
        (command.expected == self.archive).then(|| self.archive = command.next)
    }

    fn set_links(&mut self, settings: Arc<LinkSettingsV1>) -> Option<()> {
        if self.links.contains(&settings) || settings == Arc::default() {
            return Some(());
        }
        let LinkSettingsV1 {
            version,
            capacities,
            groups,
        } = &*settings;
        let is_tap = |name: &String| self.streams.find_tap(name).is_some();
        let is_valid = *version == self.links.back().map_or(0, |current| current.version) + 1
            && groups.len() <= MAX_GROUP_COUNT
            && groups.values().flatten().count() <= MAX_GROUP_MEMBER_COUNT
            && capacities.keys().chain(groups.values().flatten()).all(is_tap)
            && capacities
                .values()
                .all(|capacity| (1..=MAX_CAPACITY).contains(capacity))
            && groups
                .keys()
                .all(|name| (1..=MAX_GROUP_NAME_BYTES).contains(&name.len()) && !is_tap(name))
            && groups.values().all(|links| !links.is_empty());
        if self.links.len() == MAX_LINKS_VERSION_COUNT {
            self.links.pop_front();
        }
        is_valid.then(|| self.links.push_back(settings))
    }

    fn change_processing(&mut self, command: ProcessingCommandV1) -> Option<()> {
        use ProcessingCommandV1::*;
        let Self {
            processing,
            streams,
            join,
            archive,
            ..
        } = self;
        match command {
            Track { revision, change } => self.change_track(revision, change),
            ChangeRules(change) => processing.change_rules(change, archive.published_until_ms, join),
            DiscardDryRun { id } => processing.discard_dry_run(id),
            CountUnjoined(count, command) => processing
                .count_unjoined(count, streams)
                .and(self.replace_archive(command)),
            RecomputeLostData(lost) => processing.recompute_lost_data(&lost, streams, join),
            ReleaseLostData(release) => {
                processing.release_lost_data(release, archive.published_until_ms, streams, join)
            }
        }
    }

    fn change_track(&mut self, revision: u64, change: TrackChangeV1) -> Option<()> {
        use TrackChangeV1::*;
        let Self {
            processing,
            streams,
            membership,
            join,
            ..
        } = self;
        let correction_start_ms = processing
            .correction
            .as_ref()
            .map_or(u64::MAX, |correction| correction.start_ms);
        let track = processing.find_track_mut(revision)?;
        match change {
            Plan(plan) => processing.extend_plan(revision, *plan, streams, &membership.assignment, join),
            Commit(commit) => track.commit_parts(commit),
            Sum(sum) => track.record_sum(sum, join),
            Publish {
                publication,
                unjoined_version,
            } => {
                let hours_ms = publication.expected.published_until_ms..publication.next.published_until_ms;
                processing.publish_hours(revision, hours_ms, join)?;
                self.replace_archive(publication)
                    .filter(|()| unjoined_version == self.processing.unjoined.version)
            }
            StartCorrection { from_ms } => processing.start_correction(from_ms, None, join),
            Rewind { from_ms } => processing.rewind_live_track(from_ms, CauseV1::LateRecords, join),
            AdvanceFloor { floor_ms } if track.is_stale_before(CauseV1::ChangedRules, floor_ms) => None,
            AdvanceFloor { floor_ms } => processing.advance_floor(floor_ms, streams),
            DropSpareCheckpoints { until_ms } => {
                let kept_ms = correction_start_ms.max(track.get_floor_ms());
                let recovery_ms = track.get_recovery_ms();
                track
                    .checkpoints
                    .retain(|&time_ms, _| time_ms <= kept_ms || time_ms >= recovery_ms || time_ms > until_ms);
                Some(())
            }
        }
    }
}
