//! The nodes of the cluster, their liveness, and the partitions that they own.

mod assignment;
mod broadcast_tree;
mod members;
mod profile;
mod voter_choice;

pub use assignment::Assignment;
pub use members::{
    MAX_MEMBER_COUNT, Member, MemberStatus, MembershipCommand, MembershipState, NodeDescriptor, REMOVED_NODE_CAUSE,
    VoterPriority,
};
pub use profile::NodeProfile;
pub use voter_choice::{MAX_VOTER_COUNT, choose_voters};
