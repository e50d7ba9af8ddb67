//! Weighted assignment of partitions with minimal movement. See journal/design/assignment.md.

use splitpath_record::{NodeId, PARTITION_COUNT, PartitionSet};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// The partitions of each owner.
pub type Assignment = BTreeMap<NodeId, PartitionSet>;

/// Gives each of `owners` (not empty) one partition, and a share of the rest in proportion to its positive weight.
///
/// An owner takes its `home` partitions first, then keeps its `previous` ones, longest ranges first, then extends
/// its ranges, and only then takes new ranges.
pub(super) fn assign_partitions(
    previous: &Assignment,
    owners: &BTreeMap<NodeId, usize>,
    home: &Assignment,
) -> Assignment {
    let empty = PartitionSet::default();
    let mut unassigned = [true; PARTITION_COUNT as usize];
    let mut claim_partition = |partition: &u16| std::mem::take(&mut unassigned[usize::from(*partition)]);

    let spare_count = PARTITION_COUNT as usize - owners.len();
    let total_weight = owners.values().sum::<usize>();
    let mut ranked: Vec<_> = owners
        .iter()
        .map(|(&id, weight)| (id, 1 + spare_count * weight / total_weight))
        .collect();
    let remainder = PARTITION_COUNT as usize - ranked.iter().map(|(_, quota)| quota).sum::<usize>();
    // The remainder of the division goes to the owners that are already furthest above their quota.
    ranked.sort_by_cached_key(|(id, quota)| {
        Reverse([home, previous].map(|source| source.get(id).unwrap_or(&empty).len() as isize - *quota as isize))
    });
    let create_share = |(rank, (id, quota))| (id, quota + usize::from(rank < remainder), Vec::new());
    let mut shares: Vec<(NodeId, usize, Vec<u16>)> = ranked.into_iter().enumerate().map(create_share).collect();

    for source in [home, previous] {
        for (id, quota, share) in &mut shares {
            let mut ranges = source.get(id).unwrap_or(&empty).ranges().to_vec();
            ranges.sort_by_key(|range| Reverse(range.len()));
            share.extend(
                ranges
                    .into_iter()
                    .flatten()
                    .filter(&mut claim_partition)
                    .take(*quota - share.len()),
            );
        }
    }
    for (id, quota, share) in &mut shares {
        for range in previous.get(id).unwrap_or(&empty).ranges() {
            share.extend(
                (range.end..PARTITION_COUNT)
                    .take_while(&mut claim_partition)
                    .take(*quota - share.len()),
            );
            share.extend(
                (0..range.start)
                    .rev()
                    .take_while(&mut claim_partition)
                    .take(*quota - share.len()),
            );
        }
    }
    let mut rest = (0..PARTITION_COUNT).filter(claim_partition);
    let fill_share =
        |(id, quota, share): (_, _, Vec<_>)| (id, share.into_iter().chain(&mut rest).take(quota).collect());
    shares.into_iter().map(fill_share).collect()
}

pub(super) fn list_moved_partitions(previous: &Assignment, next: &Assignment) -> PartitionSet {
    let gained = (next.iter()).map(|(id, share)| previous.get(id).map_or(share.clone(), |old| share.difference(old)));
    gained.fold(PartitionSet::default(), |moved, share| moved.union(&share))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn assign_partitions(previous: &Assignment, owners: &BTreeSet<NodeId>, home: &Assignment) -> Assignment {
        super::assign_partitions(previous, &owners.iter().map(|&node| (node, 2)).collect(), home)
    }

    #[test]
    fn shares_follow_the_weights() {
        let owners = [(1, 2), (2, 2), (3, 4), (4, 8)].into();
        let assignment = super::assign_partitions(&Assignment::new(), &owners, &Assignment::new());
        assert_eq!(
            Vec::from_iter(assignment.values().map(PartitionSet::len)),
            [513, 512, 1024, 2047]
        );
        assert_eq!(super::assign_partitions(&assignment, &owners, &assignment), assignment);
    }

    fn assert_even_cover(assignment: &Assignment, owners: &BTreeSet<NodeId>) {
        assert!(assignment.keys().eq(owners));
        assert!(
            assignment
                .values()
                .flat_map(PartitionSet::iter)
                .collect::<PartitionSet>()
                .is_all()
        );
        assert_eq!(assignment.values().map(PartitionSet::len).sum::<usize>(), 4096);
        assert!(assignment.values().all(|share| share.len() - 4096 / owners.len() <= 1));
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            cases: 16,
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]

        #[test]
        fn join_or_leave_moves_only_the_share_of_that_node(changes in proptest::collection::vec(1..40u64, 1..60)) {
            let mut owners = BTreeSet::from([0]);
            let mut previous = BTreeMap::from([(0, PartitionSet::all())]);
            for node in changes {
                owners = &owners ^ &BTreeSet::from([node]);
                let next = assign_partitions(&previous, &owners, &BTreeMap::new());
                assert_even_cover(&next, &owners);
                let share = previous.get(&node).or(next.get(&node)).unwrap();
                assert_eq!(list_moved_partitions(&previous, &next).len(), share.len());
                previous = next;
            }
        }

        #[test]
        fn failures_leave_no_fragments(changes in proptest::collection::vec(1..24u64, 1..60)) {
            let members: BTreeSet<NodeId> = (0..24).collect();
            let home = assign_partitions(&BTreeMap::new(), &members, &BTreeMap::new());
            assert!(home.values().all(|share| share.ranges().len() == 1));
            let (mut owners, mut previous) = (members.clone(), home.clone());
            for node in changes {
                owners = &owners ^ &BTreeSet::from([node]);
                let next = assign_partitions(&previous, &owners, &home);
                assert_even_cover(&next, &owners);
                assert_eq!(assign_partitions(&next, &owners, &home), next);
                let share = previous.get(&node).or(next.get(&node)).unwrap();
                assert!(list_moved_partitions(&previous, &next).len() <= 2 * share.len());
                previous = next;
            }
            assert_eq!(assign_partitions(&previous, &members, &home), home);
        }
    }
}
