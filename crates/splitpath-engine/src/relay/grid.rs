//! Arranges the members in a square, in which any two are connected by one step along a row and one along a column.

use splitpath_record::NodeId;
use splitpath_state::MembershipState;

/// The members, row by row. Those that are down keep their cell, so that a failure changes few routes.
#[derive(Default)]
pub(super) struct Grid(Vec<NodeId>);

impl Grid {
    pub fn from_membership(membership: &MembershipState) -> Self {
        Self(membership.members.keys().copied().collect())
    }

    /// Returns the member in the row of `caller` and the column of `target`, or else the other way round.
    pub fn find_relay(&self, caller: NodeId, target: NodeId, can_relay: impl Fn(&NodeId) -> bool) -> Option<NodeId> {
        let caller_index = self.0.binary_search(&caller).ok()?;
        let target_index = self.0.binary_search(&target).ok()?;
        let width = self.0.len().isqrt();
        let corners = [(caller_index, target_index), (target_index, caller_index)];
        let indexes = corners.map(|(in_row, in_column)| in_row - in_row % width + in_column % width);
        indexes
            .into_iter()
            .filter_map(|index| self.0.get(index).copied())
            .find(can_relay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn each_node_calls_about_twice_the_square_root_of_the_members() {
        for (member_count, expected_peer_count) in [(24, 8), (240, 29), (1000, 62)] {
            let grid = Grid((0..member_count).collect());
            let mut peers = vec![BTreeSet::new(); member_count as usize];
            for caller in 0..member_count {
                for target in 0..member_count {
                    let relay = grid.find_relay(caller, target, |_| true).unwrap();
                    for (source, destination) in [(caller, relay), (relay, target)] {
                        peers[source as usize].extend((source != destination).then_some(destination));
                    }
                }
            }
            assert_eq!(peers.iter().map(BTreeSet::len).max(), Some(expected_peer_count));
        }
    }

    #[test]
    fn other_corner_replaces_an_unavailable_relay() {
        let grid = Grid((0..9).collect());
        assert_eq!(grid.find_relay(0, 8, |_| true), Some(2));
        assert_eq!(grid.find_relay(0, 8, |&node| node != 2), Some(6));
    }
}
