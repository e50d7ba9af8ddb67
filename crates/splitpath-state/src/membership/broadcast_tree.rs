//! The tree along which one object reaches all nodes. Each node fetches it from its parent, so none sends it more than
//! [`FANOUT`] times.

use crate::{Member, MembershipState};
use splitpath_record::NodeId;

const FANOUT: usize = 4;

impl MembershipState {
    /// Returns the node from which `node` should fetch an object that `sources` have.
    ///
    /// Returns `None` if `node` is a source or serves no data, or if no source is up. A parent always precedes its
    /// child in an order that depends only on `sources`, so nodes with different states cannot form a cycle.
    pub fn find_tree_parent(&self, sources: &[NodeId], node: NodeId) -> Option<NodeId> {
        let (roots, mut others): (Vec<_>, Vec<_>) = self
            .select_nodes(Member::serves_data)
            .partition(|node| sources.contains(node));
        // Objects with other sources get other inner nodes.
        let first_source = *sources.first()?;
        others.sort_by_key(|&node| node < first_source);
        let parent_index = others.iter().position(|&other| other == node)? / FANOUT;
        roots.first()?;
        roots.into_iter().chain(others).nth(parent_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemberStatus;

    #[test]
    fn every_node_reaches_a_source_in_few_hops_and_has_few_children() {
        const SOURCES: [NodeId; 3] = [20, 3, 9];
        const DOWN_NODES: [NodeId; 2] = [9, 21];

        for (member_count, expected_depth) in [(24, 2), (240, 4), (1000, 5)] {
            let mut membership = MembershipState::from_zone_letters(&"a".repeat(member_count));
            for node in DOWN_NODES {
                membership.members.get_mut(&node).unwrap().status = MemberStatus::Down;
            }
            let mut child_counts = vec![0; member_count];
            let mut depth = 0;
            for node in membership.select_nodes(Member::is_up) {
                let path = Vec::from_iter(std::iter::successors(Some(node), |&node| {
                    membership.find_tree_parent(&SOURCES, node)
                }));
                assert!(SOURCES.contains(path.last().unwrap()));
                assert!(path.iter().all(|&node| membership.is_up(node)));
                depth = depth.max(path.len() - 1);
                if let Some(&parent) = path.get(1) {
                    child_counts[parent as usize] += 1;
                }
            }
            assert_eq!(child_counts.into_iter().max(), Some(FANOUT));
            assert_eq!(depth, expected_depth);
        }
    }
}
