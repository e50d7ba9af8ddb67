//! Finds the network of an address.

use crate::NetworkList;
use crate::index_list::IndexList;
use crate::range_tree::{RangeTree, TreeCursor, TreeNumber};
use splitpath_record::Address;

/// A [`NetworkList`], compiled for look-ups.
pub struct NetworkIndex {
    /// For IPv4 and IPv6. They map an address to an index of `numbers`.
    trees: [RangeTree; 2],
    /// Ascending, from 0.
    numbers: Vec<u32>,
}

impl NetworkIndex {
    pub fn new(list: &NetworkList) -> Self {
        let numbers = Vec::from_iter(std::iter::once(0).chain(list.list_networks()));
        let trees = list.ranges.each_ref().map(|ranges| {
            let (first_number, ranges) = match ranges.split_first() {
                Some((&(0, number), rest)) => (number, rest),
                _ => (0, &ranges[..]),
            };
            let range_numbers = std::iter::once(first_number).chain(ranges.iter().map(|range| range.1));
            let indexes = Vec::from_iter(range_numbers.map(|number| numbers.partition_point(|&other| other < number)));
            RangeTree::build(&Vec::from_iter(ranges.iter().map(|range| range.0)))
                .map_subranges(|subrange| indexes[subrange] as u32)
        });
        Self { trees, numbers }
    }

    pub fn memory_bytes(&self) -> usize {
        self.trees.iter().map(RangeTree::memory_bytes).sum::<usize>() + size_of_val(&self.numbers[..])
    }

    /// Returns the AS number of `address`, or 0.
    pub fn find_network(&self, address: Address) -> u32 {
        let [number] = self.find_networks::<1>(&[address]);
        number
    }

    /// Like `find_network`, for at most `MAX_COUNT` addresses. Their cache misses overlap.
    #[inline]
    pub fn find_networks<const MAX_COUNT: usize>(&self, addresses: &[Address]) -> [u32; MAX_COUNT] {
        let mut cursors = [TreeCursor(0); MAX_COUNT];
        let mut searched = IndexList::<MAX_COUNT>::default();
        for (index, cursor) in cursors[..addresses.len()].iter_mut().enumerate() {
            *cursor = TreeCursor::ROOT;
            searched.push_if(index, true);
        }
        while !searched.is_empty() {
            searched.retain_indexes(
                #[inline(always)]
                |index| {
                    // A branch on the family would be unpredictable.
                    let is_ipv4 = addresses[index].is_ipv4();
                    let mask = std::hint::select_unpredictable(is_ipv4, u32::MAX.into(), u128::MAX);
                    let number = TreeNumber::Wide(u128::from_be_bytes(addresses[index].0) & mask);
                    cursors[index] = self.trees[usize::from(!is_ipv4)].descend_level(cursors[index], number);
                    cursors[index].is_node()
                },
            );
        }
        cursors.map(|cursor| self.numbers[cursor.0 as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ipnet::IpNet;
    use proptest::prelude::*;
    use std::collections::BTreeMap;
    use std::net::IpAddr;

    /// Few distinct bits, at both ends of the address space, so that prefixes nest and touch.
    fn create_address(bits: u8, is_ipv6: bool, is_high: bool) -> IpAddr {
        let number = u128::from(bits) << 120 | if is_high { u128::MAX >> 8 } else { 0 };
        match is_ipv6 {
            true => IpAddr::V6(number.into()),
            false => IpAddr::V4(((number >> 96) as u32).into()),
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn stored_table_gives_the_longest_prefix(seeds in prop::collection::vec((any::<u8>(), any::<bool>(), 0..10u8, 0..5u32), 0..40)) {
            let prefixes = BTreeMap::from_iter(seeds.into_iter().map(|(bits, is_ipv6, length, number)| {
                (IpNet::new(create_address(bits, is_ipv6, false), length).unwrap().trunc(), number)
            }));
            let list = NetworkList::from_prefixes(prefixes.clone().into_iter().collect()).unwrap();
            let list = NetworkList::decode(&list.encode_with_names(&BTreeMap::new())).unwrap();
            let index = NetworkIndex::new(&list);
            let disjoint = list.list_prefixes(|number| number == 1).remove(&1).unwrap_or_default();
            for seed in 0..1024 {
                let address = create_address(seed as u8, seed & 256 != 0, seed & 512 != 0);
                let matches = prefixes.iter().filter(|(prefix, _)| prefix.contains(&address));
                let expected = matches.max_by_key(|(prefix, _)| prefix.prefix_len()).map_or(0, |(_, &number)| number);
                assert_eq!(index.find_network(address.into()), expected, "{address}");
                assert_eq!(disjoint.iter().filter(|prefix| prefix.contains(&address)).count(), usize::from(expected == 1));
            }
        }
    }
}
