//! Finds the network of an address.

use crate::NetworkList;
use crate::range_tree::{RangeTree, TreeNumber, search_addresses};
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
            RangeTree::build(&Vec::from_iter(ranges.iter().map(|range| range.0)), 0)
                .map_subranges(|subrange| indexes[subrange] as u32)
        });
        Self { trees, numbers }
    }

    pub fn memory_bytes(&self) -> usize {
        self.trees.iter().map(RangeTree::memory_bytes).sum::<usize>() + size_of_val(&self.numbers[..])
    }

    /// Returns the AS number of `address`, or 0.
    pub fn find_network(&self, address: Address) -> u32 {
        let is_ipv6 = !address.is_ipv4();
        self.numbers[self.trees[usize::from(is_ipv6)].find_subrange(TreeNumber::from_address(address, is_ipv6))]
    }

    /// Like `find_network`, for at most `MAX_COUNT` addresses. Their cache misses overlap.
    #[inline]
    pub fn find_networks<const MAX_COUNT: usize>(&self, addresses: &[Address]) -> [u32; MAX_COUNT] {
        let mut indexes = [0; MAX_COUNT];
        search_addresses(
            self.trees.each_ref(),
            0..addresses.len(),
            |index| addresses[index],
            &mut indexes,
        );
        indexes.map(|index| self.numbers[index as usize])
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
            let addresses = Vec::from_iter((0..1024).map(|seed| create_address((seed >> 2) as u8, seed & 1 != 0, seed & 2 != 0)));
            let bursts = addresses.chunks(100).flat_map(|burst| {
                index.find_networks::<128>(&Vec::from_iter(burst.iter().copied().map(Address::from))).into_iter().take(burst.len())
            });
            for (&address, burst_number) in addresses.iter().zip(bursts) {
                let matches = prefixes.iter().filter(|(prefix, _)| prefix.contains(&address));
                let expected = matches.max_by_key(|(prefix, _)| prefix.prefix_len()).map_or(0, |(_, &number)| number);
                assert_eq!([index.find_network(address.into()), burst_number], [expected; 2], "{address}");
                assert_eq!(disjoint.iter().filter(|prefix| prefix.contains(&address)).count(), usize::from(expected == 1));
            }
        }
    }
}
