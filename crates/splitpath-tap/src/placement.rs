//! Chooses the nodes that store a tap's batches. See journal/design/zones.md.

use crate::window::Destination;
use splitpath_record::{NodeId, TapId};
use splitpath_state::streams::{COPY_COUNT, EligibleZones};
use splitpath_state::{Member, MembershipState};
use std::collections::{BTreeMap, BTreeSet};

/// The number of slow nodes that a save bypasses without a change of the eligible set.
pub(crate) const HEDGE_COUNT: usize = 2;
/// The number of nodes over which a busy tap's second copies rotate. It also bounds the streams that a node holds.
const SCATTER_WIDTH: usize = 8;

type Ring<'a> = Vec<(NodeId, &'a Member)>;

/// What the placement of one tap depends on, apart from the membership.
#[derive(Default)]
pub(crate) struct Placement<'a> {
    pub tap: TapId,
    pub home_node: Option<&'a str>,
    pub avoided_nodes: BTreeSet<NodeId>,
    /// The zone to stay in, because the tap reaches no other.
    pub only_zone: Option<&'a str>,
    /// Selects the node of the second copy. Taps with different home nodes and equal values get different nodes.
    pub rotation: usize,
}

impl Placement<'_> {
    /// Returns the eligible nodes in order of preference.
    ///
    /// They are consecutive in a ring of each zone's members by name, starting at the home node's position, and the
    /// zones alternate. So all nodes of a zone get equally many copies. Unavailable nodes only fill up a short list.
    pub fn choose_destinations(&self, membership: &MembershipState) -> Vec<Destination> {
        let mut rings = self.build_rings(membership);
        let home_zone = rings.first().map(|ring| &ring[0].1.profile.zone);
        let count_active = |ring: &Ring| ring.iter().filter(|(_, member)| member.is_active()).count();
        let is_only_ring =
            |ring: &Ring| Some(&*ring[0].1.profile.zone) == self.only_zone && count_active(ring) >= COPY_COUNT;
        if rings.iter().any(is_only_ring) {
            rings.retain(is_only_ring);
        }
        if rings.iter().map(count_active).sum::<usize>() >= COPY_COUNT {
            rings.retain(|ring| count_active(ring) > 0);
            rings
                .iter_mut()
                .for_each(|ring| ring.retain(|(_, member)| !member.is_draining));
        } else {
            rings = vec![rings.concat()];
            // Any two of these may save a batch, so a seal would wait for the nodes of a destroyed zone.
            rings[0].retain(|(_, member)| member.is_up());
        }
        for ring in &mut rings {
            ring.sort_by_key(|(node, member)| {
                let is_dedicated = membership.dedicated_voters.contains(node) && !self.is_home(member);
                (!member.is_up(), self.avoided_nodes.contains(node), is_dedicated)
            });
        }
        // A hedge must stay in the zone of the copy that it replaces, so each copy needs its own.
        let spans_zones = rings.len() > 1;
        let eligible_count = COPY_COUNT + HEDGE_COUNT * if spans_zones { COPY_COUNT } else { 1 };
        let members = (0..eligible_count).flat_map(|rank| rings.iter().filter_map(move |ring| ring.get(rank)));
        let create_destination = |&(node, member): &(NodeId, &Member)| Destination {
            node,
            address: member.address.clone(),
            zone: spans_zones.then(|| member.profile.zone.clone()),
            is_home: self.is_home(member),
            is_remote: Some(&member.profile.zone) != home_zone,
        };
        members.take(eligible_count).map(create_destination).collect()
    }

    fn is_home(&self, member: &Member) -> bool {
        Some(member.name.as_str()) == self.home_node
    }

    /// Returns the members of each zone in order of preference, the home node and its zone first.
    fn build_rings<'m>(&self, membership: &'m MembershipState) -> Vec<Ring<'m>> {
        let mut members: Ring = membership
            .members
            .iter()
            .map(|(&node, member)| (node, member))
            .collect();
        members.retain(|(_, member)| !member.profile.is_vote_only);
        members.sort_by_key(|(_, member)| (member.name.len(), &member.name));
        let mut zones = BTreeMap::<&str, Ring>::new();
        members
            .iter()
            .for_each(|&entry| zones.entry(&entry.1.profile.zone).or_default().push(entry));
        // Within one zone, taps without a home node start two nodes apart.
        let default_index = usize::from(self.tap) * if zones.len() > 1 { 1 } else { COPY_COUNT } % members.len().max(1);
        let home = members.iter().find(|(_, member)| self.is_home(member));
        let Some(&(home_node, home)) = home.or(members.get(default_index)) else {
            return Vec::new();
        };

        let home_zone_index = zones.range(..home.profile.zone.as_str()).count();
        let mut rings = Vec::from_iter(zones.into_values());
        rings.rotate_left(home_zone_index);
        let home_index = rings[0].iter().take_while(|(node, _)| *node != home_node).count();
        let home_ring_length = rings[0].len();
        rotate_items(&mut rings[1..], home_index + self.rotation / SCATTER_WIDTH);
        for (ring_index, ring) in rings.iter_mut().enumerate() {
            let first_index = usize::from(ring_index == 0);
            let length = ring.len();
            ring.rotate_left(home_index * length / home_ring_length);
            rotate_items(
                &mut ring[first_index..length.min(first_index + SCATTER_WIDTH)],
                self.rotation,
            );
        }
        rings
    }
}

fn rotate_items<T>(items: &mut [T], distance: usize) {
    items.rotate_left(distance % items.len().max(1));
}

pub(crate) fn collect_nodes(destinations: &[Destination]) -> BTreeSet<NodeId> {
    destinations.iter().map(|destination| destination.node).collect()
}

pub(crate) fn collect_zones(destinations: &[Destination]) -> EligibleZones {
    destinations
        .iter()
        .filter_map(|destination| Some((destination.node, destination.zone.clone()?)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_state::MemberStatus;

    fn choose_nodes(membership: &MembershipState, placement: Placement) -> Vec<NodeId> {
        placement
            .choose_destinations(membership)
            .iter()
            .map(|destination| destination.node)
            .collect()
    }

    fn create_placement(home_node: &str) -> Placement<'_> {
        Placement {
            home_node: Some(home_node),
            ..Placement::default()
        }
    }

    #[test]
    fn spreads_copies_evenly() {
        let clusters =
            [(2, 5), (3, 24), (4, 24), (7, 24), (24, 24), (24, 8)].map(|(count, taps)| ("a".repeat(count), taps));
        for (zones, tap_count) in clusters
            .into_iter()
            .chain([("ab".repeat(12), 24), ("abc".repeat(8), 24)])
        {
            let membership = MembershipState::from_zone_letters(&zones);
            let mut copy_counts = vec![0; zones.len()];
            for tap in 0..tap_count {
                for &node in &choose_nodes(
                    &membership,
                    Placement {
                        tap,
                        ..Placement::default()
                    },
                )[..COPY_COUNT]
                {
                    copy_counts[node as usize] += 1;
                }
            }
            assert!(
                copy_counts.iter().max().unwrap() - copy_counts.iter().min().unwrap() <= 1,
                "{copy_counts:?}"
            );
        }
    }

    #[test]
    fn starts_at_the_home_node_and_skips_unavailable_nodes() {
        let mut membership = MembershipState::from_zone_letters(&"a".repeat(12));
        assert_eq!(choose_nodes(&membership, create_placement("node-9")), [9, 10, 11, 0]);
        membership.members.get_mut(&10).unwrap().status = MemberStatus::Down;
        membership.members.get_mut(&0).unwrap().is_draining = true;
        assert_eq!(choose_nodes(&membership, create_placement("node-9")), [9, 11, 1, 2]);
    }

    #[test]
    fn dedicated_voter_stores_only_the_batches_of_its_own_tap() {
        let mut membership = MembershipState::from_zone_letters(&"a".repeat(12));
        membership.dedicated_voters = [3, 4].into();
        assert_eq!(choose_nodes(&membership, create_placement("node-2")), [2, 5, 6, 7]);
        assert_eq!(choose_nodes(&membership, create_placement("node-3")), [3, 5, 6, 7]);
    }

    #[test]
    fn rotation_spreads_each_tap_and_gives_each_node_one_second_copy_at_a_time() {
        for zones in ["a".repeat(24), "ab".repeat(12)] {
            let membership = MembershipState::from_zone_letters(&zones);
            let choose_second = |home_index: usize, rotation| {
                choose_nodes(
                    &membership,
                    Placement {
                        rotation,
                        ..create_placement(&format!("node-{home_index}"))
                    },
                )[1]
            };
            for index in 0..24 {
                assert_eq!(
                    BTreeSet::from_iter((0..24).map(|home_index| choose_second(home_index, index))).len(),
                    24
                );
                assert_eq!(
                    BTreeSet::from_iter((0..24).map(|rotation| choose_second(index, rotation))).len(),
                    8
                );
            }
        }
    }

    #[test]
    fn needs_two_zones_only_while_two_are_available() {
        let mut membership = MembershipState::from_zone_letters("aaaabbc");
        membership.members.get_mut(&6).unwrap().profile.is_vote_only = true;
        assert_eq!(
            choose_nodes(&membership, create_placement("node-2")),
            [2, 5, 3, 4, 0, 1]
        );
        assert_eq!(
            collect_zones(&create_placement("node-2").choose_destinations(&membership)).len(),
            6
        );
        assert_eq!(
            choose_nodes(
                &membership,
                Placement {
                    only_zone: Some("b"),
                    ..create_placement("node-2")
                }
            ),
            [5, 4]
        );
        (0..4).for_each(|node| membership.members.get_mut(&node).unwrap().status = MemberStatus::Down);
        assert_eq!(choose_nodes(&membership, create_placement("node-2")), [5, 4]);
        assert!(collect_zones(&create_placement("node-2").choose_destinations(&membership)).is_empty());
    }
}
