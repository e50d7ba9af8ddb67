//! The requests of the control service, apart from Raft's own.

use crate::paging::PagedContent;
use crate::raft::{ApplyOutcome, EncodedCommand};
use crate::recovery::demotion::CommittedGroup;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{Digest, NodeId};
use splitpath_runtime::define_rpc;
use splitpath_state::StateScope;
use splitpath_state::{ClusterState, Command, MembershipState, NodeDescriptor, Rejection};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// How long the leader holds a [`Follow`] request while the state does not change.
pub const POLL_DURATION: Duration = Duration::from_secs(1);

define_rpc!(Identify => Identification, method = 100, lane = Consensus, access = Node);
define_rpc!(Announcement => (), method = 101, lane = Consensus, access = Node);
define_rpc!(Follow => LeaderResult<Result<FollowResponse, Rejection>>, method = 102, lane = Consensus, access = Node);
define_rpc!(Propose => LeaderResult<ApplyOutcome>, method = 103, lane = Consensus, access = Tap);
define_rpc!(ReadVersion => LeaderResult<u64>, method = 104, lane = Consensus, access = Node);
define_rpc!(ReadState => LeaderResult<Option<(ReadState, ClusterState)>>, method = 105, lane = Control, access = Read);
define_rpc!(ListVoters => LeaderResult<VoterList>, method = 106, lane = Control, access = Read);
define_rpc!(ReadMembership => LeaderResult<Option<MembershipState>>, method = 107, lane = Control, access = Read);
define_rpc!(ReadLinksDigest => LeaderResult<Digest>, method = 1710, lane = Control, access = Read);
define_rpc!(ForwardHeartbeats => LeaderResult<(NodeId, u64)>, method = 1702, lane = Consensus, access = Node);
define_rpc!(GroupProposal => LeaderResult<ApplyOutcome>, method = 1705, lane = Consensus, access = Node);
define_rpc!(ForwardProposals => LeaderResult<Vec<ApplyOutcome>>, method = 1706, lane = Consensus, access = Node);
define_rpc!(ReadWallClock => u64, method = 130, lane = Control, access = Read);

/// The node is not the leader, or cannot confirm that it is.
#[derive(Serialize, Deserialize)]
pub struct NotLeader {
    pub leader_address: Option<String>,
}

pub type LeaderResult<T> = Result<T, NotLeader>;

#[derive(Serialize, Deserialize)]
pub struct Identify;

#[derive(Serialize, Deserialize)]
pub struct Identification {
    pub node: NodeDescriptor,
    /// Whether the node's data directory has ever been part of a cluster.
    pub has_joined: bool,
    pub seeds_checksum: u32,
    /// A node of an existing cluster has called this node recently.
    pub is_called_by_member: bool,
    /// The node has not joined a cluster, and has the operator's creation marker.
    #[serde(with = "splitpath_record::since_v5")]
    pub permits_creation: bool,
}

/// Tells a node that does not follow the leader where the leader is.
#[derive(Serialize, Deserialize)]
pub struct Announcement {
    pub term: u64,
    pub address: String,
}

/// A long poll for the changes after `version`. It also registers the node, and serves as its heartbeat.
#[derive(Serialize, Deserialize)]
pub struct Follow {
    pub node: NodeDescriptor,
    pub cluster_id: Option<u64>,
    pub version: u64,
    pub history_checksum: u32,
    /// The previous request was answered, which proves that both directions work. Otherwise the leader answers at
    /// once, with a linearizable read, and does not count a heartbeat.
    pub is_connected: bool,
    /// Always true. A leader of 0.4.0 would otherwise answer with [`Update::State`].
    pub accepts_pages: bool,
    /// Returned in the response, so that the heartbeat fails on a path that drops only large packets.
    pub padding: Bytes,
    /// That of the state which the node has accepted.
    #[serde(with = "splitpath_record::since_v6")]
    pub restore_id: Option<u64>,
}

/// The nodes that have polled a standby leader. The response has the leader's id and the version of its state.
#[derive(Serialize, Deserialize)]
pub struct ForwardHeartbeats(pub BTreeSet<NodeId>);

#[derive(Serialize, Deserialize)]
pub struct FollowResponse<U = Update> {
    pub leader: NodeId,
    pub update: U,
    pub group: Option<CommittedGroup>,
    pub padding: Bytes,
}

#[derive(Serialize, Deserialize)]
pub enum Update {
    Commands(Vec<EncodedCommand>),
    State(Arc<ClusterState>),
    /// A snapshot, and the commands that follow it.
    Snapshot(PagedContent, Vec<EncodedCommand>),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Propose(pub Command);

/// Asks a standby leader to propose an owner's commit, together with those of the other nodes of its group.
#[derive(Serialize, Deserialize)]
pub struct GroupProposal(pub Command);

#[derive(Serialize, Deserialize)]
pub struct ForwardProposals(pub Vec<Command>);

/// A linearizable read of the state's version.
#[derive(Serialize, Deserialize)]
pub struct ReadVersion;

#[derive(Clone, Serialize, Deserialize)]
pub struct ListVoters;

/// Any node responds with its own time, in milliseconds since the Unix epoch.
#[derive(Serialize, Deserialize)]
pub struct ReadWallClock;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoterList {
    pub leader: NodeId,
    /// During a change, both the former and the new voters.
    pub voters: BTreeSet<NodeId>,
    /// The voters that are up, but do not store new entries.
    pub stalled: BTreeSet<NodeId>,
}

/// Like [`ReadState`], for the membership alone and under the leader's lease. All taps poll it, and it rarely changes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ReadMembership {
    known_digest: Digest,
}

impl ReadMembership {
    pub fn from_known(membership: &MembershipState) -> Self {
        let encoded = postcard::to_vec(membership).expect("serialization to memory cannot fail");
        Self {
            known_digest: Digest::from_content(&encoded),
        }
    }
}

/// Returns [`Self::compute_digest`] of the leader's state, without a Raft round. All live taps poll it.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadLinksDigest;

impl ReadLinksDigest {
    /// Covers the link settings and which taps are pending. It is equal for a state and its summary view.
    pub fn compute_digest(state: &ClusterState) -> Digest {
        let pending_taps = state.streams.taps.iter().filter(|(_, tap)| tap.is_pending());
        let pending_taps = Vec::from_iter(pending_taps.map(|(tap_id, _)| tap_id));
        let content = (state.cluster_version, state.links.get_version(), pending_taps);
        Digest::from_content(&postcard::to_vec(&content).expect("serialization to memory cannot fail"))
    }
}

/// A linearizable read of the state, without secrets. The response is `None` if the client's copy is current, and
/// otherwise includes the request that identifies the new copy.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadState {
    pub cluster_id: u64,
    /// After a restore or a forced quorum, a later term reuses versions.
    pub term: u64,
    pub version: u64,
    pub scope: StateScope,
}
