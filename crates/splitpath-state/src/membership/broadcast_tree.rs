//! The tree along which one object reaches all nodes. Each node fetches it from its parent, so none sends it more than a
//! few times, and it enters each zone at most once.

use crate::{Member, MembershipState};
use splitpath_record::NodeId;
use std::collections::BTreeSet;

const FANOUT: usize = 4;

impl MembershipState {
    /// Returns the first element of `iter_tree_ancestors`, in a tree for small objects.
    pub fn find_tree_parent(&self, sources: &[NodeId], node: NodeId) -> Option<NodeId> {
        self.iter_tree_ancestors(sources, node, FANOUT).next()
    }

    /// Yields the node from which `node` should fetch an object that `sources` have, then that node's parent, and so on.
    /// A node has at most `fanout` children in its zone, and as many in zones without a source.
    ///
    /// Yields nothing if `node` is a source or serves no data, or if no source is up. A parent always precedes its
    /// child in an order that depends only on `sources`, so nodes with different states cannot form a cycle.
    pub fn iter_tree_ancestors(&self, sources: &[NodeId], node: NodeId, fanout: usize) -> impl Iterator<Item = NodeId> {
        let mut nodes = Vec::from_iter(self.select_nodes(Member::serves_data));
        // Objects with other sources get other inner nodes.
        nodes.sort_by_key(|node| (!sources.contains(node), Some(node) < sources.first()));
        let get_zone = |node: NodeId| self.members.get(&node).map(|member| &member.profile.zone);
        let find_parent = move |&child: &NodeId| {
            let find_in_group = |group: Vec<NodeId>| {
                let root_count = group.iter().filter(|node| sources.contains(node)).count();
                let index = group.iter().position(|&node| node == child)?;
                // The first node of a group without a source is its root.
                Some(group[index.checked_sub(root_count.max(1))? / fanout])
            };
            let select_group = |is_selected: &mut dyn FnMut(&NodeId) -> bool| {
                Vec::from_iter(nodes.iter().copied().filter(is_selected))
            };
            nodes.first().filter(|node| sources.contains(node))?;
            let mut zones = BTreeSet::new();
            find_in_group(select_group(&mut |&node| get_zone(node) == get_zone(child))).or_else(|| {
                find_in_group(select_group(&mut |node| {
                    zones.insert(get_zone(*node)) || sources.contains(node)
                }))
            })
        };
        std::iter::successors(Some(node), find_parent).skip(1)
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

    #[test]
    fn object_enters_each_zone_without_a_source_once() {
        const SOURCES: [NodeId; 3] = [3, 6, 7];

        for (zones, expected_count) in [("abc".repeat(17), 1), ("abcdefghij".repeat(3), 7)] {
            let membership = MembershipState::from_zone_letters(&zones);
            let mut child_counts = vec![0; zones.len()];
            let mut crossing_count = 0;
            for node in membership.select_nodes(Member::is_up) {
                let ancestors = Vec::from_iter(membership.iter_tree_ancestors(&SOURCES, node, 2));
                assert!(SOURCES.contains(ancestors.last().unwrap_or(&node)) && ancestors.len() <= 5);
                if let Some(&parent) = ancestors.first() {
                    child_counts[parent as usize] += 1;
                    crossing_count += usize::from(membership.spans_zones([node, parent]));
                }
            }
            assert_eq!(crossing_count, expected_count);
            assert!(child_counts.iter().all(|&count| count <= 4), "{child_counts:?}");
        }
    }
}
