//! Chooses the nodes that store a tap's batches.

use crate::window::Destination;
use splitpath_control::state::streams::COPY_COUNT;
use splitpath_control::{Member, MembershipState};
use splitpath_record::{NodeId, TapId};
use std::collections::BTreeSet;

/// Two nodes for the copies, and one for hedging.
pub(crate) const ELIGIBLE_COUNT: usize = COPY_COUNT + 1;

/// Returns the eligible nodes of `tap` in order of preference.
///
/// They are consecutive in a ring of the members by name, starting at the home node. Taps without a home node start
/// two nodes apart. Either way all nodes get equally many copies. Unavailable nodes only fill up a short list.
pub(crate) fn choose_destinations(
    membership: &MembershipState,
    tap: TapId,
    home_node: Option<&str>,
    avoided_nodes: &BTreeSet<NodeId>,
) -> Vec<Destination> {
    let mut ring: Vec<(&NodeId, &Member)> = membership.members.iter().collect();
    ring.sort_by_key(|(_, member)| (member.name.len(), &member.name));
    let home_index = ring.iter().position(|(_, member)| Some(member.name.as_str()) == home_node);
    let first_index = home_index.unwrap_or(usize::from(tap) * COPY_COUNT % ring.len().max(1));
    ring.rotate_left(first_index);
    ring.sort_by_key(|(node, member)| (!member.is_up(), avoided_nodes.contains(node)));
    if ring.iter().filter(|(_, member)| member.is_active()).count() >= COPY_COUNT {
        ring.retain(|(_, member)| !member.is_draining);
    }
    ring.truncate(ELIGIBLE_COUNT);
    ring.into_iter().map(|(&node, member)| Destination { node, address: member.address.clone() }).collect()
}

pub(crate) fn collect_nodes(destinations: &[Destination]) -> BTreeSet<NodeId> {
    destinations.iter().map(|destination| destination.node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_control::{MemberStatus, NodeDescriptor};

    fn create_membership(node_count: u64) -> MembershipState {
        let describe_node = |id| NodeDescriptor { id, name: format!("node-{id}"), address: format!("host-{id}:1") };
        MembershipState::from_nodes((0..node_count).map(describe_node).collect()).unwrap()
    }

    fn choose_nodes(membership: &MembershipState, tap: TapId, home_node: Option<&str>) -> Vec<NodeId> {
        let destinations = choose_destinations(membership, tap, home_node, &BTreeSet::new());
        destinations.iter().map(|destination| destination.node).collect()
    }

    #[test]
    fn spreads_copies_evenly() {
        for (node_count, tap_count) in [(2, 5), (3, 24), (4, 24), (7, 24), (24, 24), (24, 8)] {
            let membership = create_membership(node_count);
            let mut copy_counts = vec![0; node_count as usize];
            for tap in 0..tap_count {
                for &node in &choose_nodes(&membership, tap, None)[..COPY_COUNT] {
                    copy_counts[node as usize] += 1;
                }
            }
            assert!(copy_counts.iter().max().unwrap() - copy_counts.iter().min().unwrap() <= 1, "{copy_counts:?}");
        }
    }

    #[test]
    fn starts_at_the_home_node_and_skips_unavailable_nodes() {
        let mut membership = create_membership(12);
        assert_eq!(choose_nodes(&membership, 0, Some("node-9")), [9, 10, 11]);
        membership.members.get_mut(&10).unwrap().status = MemberStatus::Down;
        membership.members.get_mut(&0).unwrap().is_draining = true;
        assert_eq!(choose_nodes(&membership, 0, Some("node-9")), [9, 11, 1]);
    }
}
