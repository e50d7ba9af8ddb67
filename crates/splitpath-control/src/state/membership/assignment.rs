//! Even assignment of partitions with minimal movement.

use splitpath_record::{NodeId, PARTITION_COUNT, PartitionSet};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Gives each of `owners` (not empty) an equal share, within one partition, and returns the number moved.
///
/// Only the partitions of departed owners and each owner's excess move. To limit fragmentation, an owner releases
/// its shortest ranges first, and grows its existing ranges before it takes new ones.
pub(super) fn rebalance_partitions(
    assignment: &mut BTreeMap<NodeId, PartitionSet>,
    owners: &BTreeSet<NodeId>,
) -> usize {
    if assignment.keys().eq(owners) {
        return 0;
    }
    let partition_count = usize::from(PARTITION_COUNT);
    let mut previous: Vec<_> = owners.iter().map(|id| (*id, assignment.remove(id).unwrap_or_default())).collect();
    // The remainder goes to the owners that already have the most.
    previous.sort_by_key(|(_, partitions)| Reverse(partitions.len()));
    let get_quota = |rank: usize| partition_count / owners.len() + usize::from(rank < partition_count % owners.len());

    let mut unassigned: BTreeSet<u16> = (0..PARTITION_COUNT).collect();
    let mut shares: Vec<Vec<u16>> = Vec::new();
    for (rank, (_, partitions)) in previous.iter().enumerate() {
        let mut ranges = partitions.ranges().to_vec();
        ranges.sort_by_key(|range| Reverse(range.len()));
        shares
            .push(ranges.into_iter().flatten().take(get_quota(rank)).filter(|kept| unassigned.remove(kept)).collect());
    }
    let moved_count = unassigned.len();

    for (rank, share) in shares.iter_mut().enumerate() {
        for range in previous[rank].1.ranges() {
            let above = (range.end..PARTITION_COUNT).take(get_quota(rank) - share.len());
            share.extend(above.take_while(|partition| unassigned.remove(partition)));
            let below = (0..range.start).rev().take(get_quota(rank) - share.len());
            share.extend(below.take_while(|partition| unassigned.remove(partition)));
        }
    }
    let mut unassigned = unassigned.into_iter();
    assignment.clear();
    for (rank, mut share) in shares.into_iter().enumerate() {
        share.extend(unassigned.by_ref().take(get_quota(rank) - share.len()));
        assignment.insert(previous[rank].0, share.into_iter().collect());
    }
    moved_count
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            cases: 16,
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]

        #[test]
        fn join_or_leave_moves_only_the_share_of_that_node(changes in proptest::collection::vec(1..40u64, 1..60)) {
            let mut owners = BTreeSet::from([0]);
            let mut assignment = BTreeMap::from([(0, PartitionSet::all())]);
            for node in changes {
                if !owners.remove(&node) {
                    owners.insert(node);
                }
                let before = assignment.clone();
                let moved_count = rebalance_partitions(&mut assignment, &owners);

                assert!(assignment.keys().eq(&owners));
                assert!(assignment.values().flat_map(PartitionSet::iter).collect::<PartitionSet>().is_all());
                assert_eq!(assignment.values().map(PartitionSet::len).sum::<usize>(), 4096);
                assert!(assignment.values().all(|share| share.len() - 4096 / owners.len() <= 1));
                let gained = assignment.iter().map(|(id, share)| share.difference(&before.get(id).cloned().unwrap_or_default()));
                assert_eq!(gained.map(|share| share.len()).sum::<usize>(), moved_count);
                assert_eq!(moved_count, before.get(&node).or(assignment.get(&node)).unwrap().len());
            }
        }
    }

    #[test]
    fn rolling_restarts_leave_few_ranges() {
        let owners: BTreeSet<NodeId> = (0..24).collect();
        let mut assignment = BTreeMap::new();
        rebalance_partitions(&mut assignment, &owners);
        assert!(assignment.values().all(|share| share.ranges().len() == 1));
        for node in (0..24).cycle().take(240) {
            rebalance_partitions(&mut assignment, &(&owners - &BTreeSet::from([node])));
            rebalance_partitions(&mut assignment, &owners);
        }
        let range_count: usize = assignment.values().map(|share| share.ranges().len()).sum();
        assert!(range_count <= 3 * 24, "{range_count} ranges");
    }
}
