//! Converts the members and their partitions.

use super::collections::convert_values;
use crate::legacy::membership::{MemberV1, MembershipStateV1, VoterPriorityV1};
use crate::membership::{Member, MemberStatus, MembershipState, VoterPriority};

impl From<MembershipStateV1> for MembershipState {
    fn from(old: MembershipStateV1) -> Self {
        let MembershipStateV1 {
            members,
            assignment,
            home_assignment,
            moved_partition_count,
            removed_nodes,
        } = old;
        Self {
            last_restore: None,
            dedicated_voters: Default::default(),
            tap_millicores: Default::default(),
            slowdown_percents: Default::default(),
            members: convert_values(members),
            assignment,
            home_assignment,
            moved_partition_count,
            removed_nodes,
        }
    }
}

impl From<MemberV1> for Member {
    fn from(old: MemberV1) -> Self {
        Self {
            name: old.name,
            address: old.address,
            profile: Default::default(),
            status: if old.is_down {
                MemberStatus::Down
            } else {
                MemberStatus::Up
            },
            is_draining: old.is_draining,
            recent_failure_count: old.recent_failure_count,
            is_suppressed: old.is_suppressed,
            voter_priority: match old.voter_priority {
                VoterPriorityV1::Preferred => VoterPriority::Preferred,
                VoterPriorityV1::Normal => VoterPriority::Normal,
                VoterPriorityV1::Avoided => VoterPriority::Avoided,
            },
        }
    }
}
