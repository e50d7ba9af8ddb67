//! The requests of the control service, apart from Raft's own.

use crate::raft::{EncodedCommand, Outcome};
use crate::{ClusterState, Command, MembershipState, NodeDescriptor, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::{Digest, NodeId};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// How long the leader holds a [`Follow`] request while the state does not change.
pub const POLL_DURATION: Duration = Duration::from_secs(1);

/// Implements `Rpc` for lines of `method, access, request => response;`.
macro_rules! declare_rpcs {
    ($($method:literal, $access:ident, $request:ty => $response:ty;)*) => {$(
        impl splitpath_runtime::Rpc for $request {
            const METHOD: u16 = $method;
            const LANE: splitpath_runtime::Lane = splitpath_runtime::Lane::Control;
            const ACCESS: splitpath_runtime::Access = splitpath_runtime::Access::$access;
            type Response = $response;
        }
    )*};
}
pub(crate) use declare_rpcs;

declare_rpcs! {
    100, Node, Identify => Identification;
    101, Node, Announcement => ();
    102, Node, Follow => LeaderResult<Result<FollowResponse, Rejection>>;
    103, Tap, Propose => LeaderResult<Outcome>;
    104, Node, ReadVersion => LeaderResult<u64>;
    105, Read, ReadState => LeaderResult<Option<(ReadState, ClusterState)>>;
    106, Read, ListVoters => LeaderResult<VoterList>;
    107, Read, ReadMembership => LeaderResult<Option<MembershipState>>;
    130, Read, ReadWallClock => u64;
}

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
}

#[derive(Serialize, Deserialize)]
pub struct FollowResponse {
    pub leader: NodeId,
    pub update: Update,
}

#[derive(Serialize, Deserialize)]
pub enum Update {
    Commands(Vec<EncodedCommand>),
    State(Arc<ClusterState>),
}

#[derive(Serialize, Deserialize)]
pub struct Propose(pub Command);

/// A linearizable read of the state's version.
#[derive(Serialize, Deserialize)]
pub struct ReadVersion;

#[derive(Serialize, Deserialize)]
pub struct ListVoters;

/// Any node responds with its own time, in milliseconds since the Unix epoch.
#[derive(Serialize, Deserialize)]
pub struct ReadWallClock;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoterList {
    pub leader: NodeId,
    /// During a change, both the former and the new voters.
    pub voters: BTreeSet<NodeId>,
}

/// Like [`ReadState`], for the membership alone. All taps poll it, and it rarely changes.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct ReadMembership {
    known_digest: Digest,
}

impl ReadMembership {
    pub fn from_known(membership: &MembershipState) -> Self {
        let encoded = postcard::to_vec(membership).expect("serialization to memory cannot fail");
        Self { known_digest: Digest::from_content(&encoded) }
    }
}

/// A linearizable read of the state, without secrets. The response is `None` if the client's copy is current, and
/// otherwise includes the request that identifies the new copy.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadState {
    pub cluster_id: u64,
    /// After a restore or a forced quorum, a later term reuses versions.
    pub term: u64,
    pub version: u64,
}
