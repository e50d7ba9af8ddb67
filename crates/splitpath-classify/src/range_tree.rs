//! Finds the subrange that contains a number, usually in one to three table look-ups.
//!
//! A node divides only the span between its lowest and highest boundary, so clustered prefixes need no chain of nodes
//! for their common bits.

use crate::index_list::IndexList;
use splitpath_record::{Address, prefetch_element};

/// A node has at most this many slots for each of its boundaries.
const SLOTS_PER_BOUNDARY: usize = 4;
const MIN_SLOT_COUNT: usize = 16;
/// A node may have this many if it then needs no further nodes, and takes no more memory than with them.
const LEAF_SLOTS_PER_BOUNDARY: usize = 16;
/// Slot flag: the other bits are the index of a node, and not that of a subrange.
const IS_NODE: u32 = 1 << 31;
const ROOT: u32 = IS_NODE;

#[derive(Clone, Default)]
struct TreeNode {
    /// The start of the first slot, which also has all lower numbers.
    base: u128,
    /// Each slot covers 2^`shift` numbers.
    shift: u32,
    first_slot: u32,
    /// The last slot also has all higher numbers.
    last_slot_offset: u32,
}

#[derive(Clone, Copy)]
pub(crate) enum TreeNumber {
    /// Faster, but only for a tree whose boundaries have 32 bits too.
    Narrow(u32),
    Wide(u128),
}

impl TreeNumber {
    /// Returns the number of `address` in the tree of its family.
    #[inline(always)]
    pub fn from_address(address: Address, is_ipv6: bool) -> Self {
        let bits = u128::from_be_bytes(address.0);
        match is_ipv6 {
            true => Self::Wide(bits),
            false => Self::Narrow(bits as u32),
        }
    }
}

/// Sets each of the `searched` elements of `results` to the subrange of the address with that index. `trees` are those
/// of IPv4 and IPv6.
#[inline(always)]
pub(crate) fn search_addresses<const MAX_COUNT: usize>(
    trees: [&RangeTree; 2],
    searched: impl Iterator<Item = usize>,
    get_address: impl Fn(usize) -> Address,
    results: &mut [u32; MAX_COUNT],
) {
    // A branch on the family would be unpredictable.
    let (mut ipv4_indexes, mut ipv6_indexes) = (IndexList::default(), IndexList::default());
    for index in searched {
        let is_ipv4 = get_address(index).is_ipv4();
        ipv4_indexes.push_if(index, is_ipv4);
        ipv6_indexes.push_if(index, !is_ipv4);
    }
    trees[0].find_subranges(
        ipv4_indexes,
        #[inline(always)]
        |index| TreeNumber::from_address(get_address(index), false),
        results,
    );
    trees[1].find_subranges(
        ipv6_indexes,
        #[inline(always)]
        |index| TreeNumber::from_address(get_address(index), true),
        results,
    );
}

#[derive(Clone, Default)]
pub(crate) struct RangeTree {
    /// The first is the root.
    nodes: Vec<TreeNode>,
    slots: Vec<u32>,
}

impl RangeTree {
    /// `boundaries` are the ascending starts of all subranges but the first, which starts at 0.
    /// A root without further nodes may take `spare_bytes` more than the smaller tree.
    pub fn build(boundaries: &[u128], spare_bytes: usize) -> Self {
        let mut tree = Self::default();
        if tree.add_subtree(0, boundaries, spare_bytes) != ROOT {
            tree.nodes.push(TreeNode::default());
            tree.slots.push(0);
        }
        tree
    }

    /// Returns the slot for the numbers that `boundaries` divide, of which the lowest are in `first_subrange`.
    fn add_subtree(&mut self, first_subrange: usize, boundaries: &[u128], spare_bytes: usize) -> u32 {
        let Some((first, last)) = boundaries.first().zip(boundaries.last()) else {
            return first_subrange as u32;
        };
        let max_slot_count = (boundaries.len() * SLOTS_PER_BOUNDARY).max(MIN_SLOT_COUNT);
        let get_last_offset = |shift| (last >> shift) - ((first - 1) >> shift);
        // With this width, no boundary is inside a slot.
        let leaf_shift = boundaries
            .iter()
            .fold(0, |bits, boundary| bits | boundary)
            .trailing_zeros();
        let mut shift = leaf_shift;
        while get_last_offset(shift) >= max_slot_count as u128 {
            shift += 1;
        }
        let (node_count, slot_count, initial_bytes) = (self.nodes.len(), self.slots.len(), self.memory_bytes());
        let slot = self.add_node(first_subrange, boundaries, shift);
        let max_leaf_bytes = self.memory_bytes() - initial_bytes - size_of::<TreeNode>() + spare_bytes;
        let max_leaf_slot_count = (max_leaf_bytes / size_of::<u32>()).min(boundaries.len() * LEAF_SLOTS_PER_BOUNDARY);
        if shift == leaf_shift || get_last_offset(leaf_shift) >= max_leaf_slot_count as u128 {
            return slot;
        }
        self.nodes.truncate(node_count);
        self.slots.truncate(slot_count);
        self.add_node(first_subrange, boundaries, leaf_shift)
    }

    /// Like `add_subtree`, with slots of 2^`shift` numbers in the first node. There is at least one boundary.
    fn add_node(&mut self, first_subrange: usize, boundaries: &[u128], shift: u32) -> u32 {
        let base = (boundaries[0] - 1) >> shift << shift;
        let first_slot = self.slots.len();
        let last_slot_offset = ((boundaries[boundaries.len() - 1] - base) >> shift) as usize;
        self.slots.resize(first_slot + last_slot_offset + 1, 0);
        let slot = IS_NODE | self.nodes.len() as u32;
        self.nodes.push(TreeNode {
            base,
            shift,
            first_slot: first_slot as u32,
            last_slot_offset: last_slot_offset as u32,
        });
        let mut end = 0;
        for offset in 0..=last_slot_offset {
            let lowest = base + ((offset as u128) << shift);
            let highest = lowest + ((1 << shift) - 1);
            let [start, _] = [lowest, highest].map(|number| {
                end += boundaries[end..]
                    .iter()
                    .take_while(|&&boundary| boundary <= number)
                    .count();
                end
            });
            self.slots[first_slot + offset] = self.add_subtree(first_subrange + start, &boundaries[start..end], 0);
        }
        slot
    }

    /// Returns a tree whose `find_subrange` returns the value of `get_value` for this tree's result, which is below 2^31.
    pub fn map_subranges(mut self, get_value: impl Fn(usize) -> u32) -> Self {
        for slot in self.slots.iter_mut().filter(|slot| **slot & IS_NODE == 0) {
            *slot = get_value(*slot as usize);
        }
        self.slots.shrink_to_fit();
        self.nodes.shrink_to_fit();
        self
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.nodes[..]) + size_of_val(&self.slots[..])
    }

    #[inline(always)]
    pub fn find_subrange(&self, number: TreeNumber) -> usize {
        let mut slot = ROOT;
        while slot >= IS_NODE {
            slot = self.slots[self.find_slot(slot, number) as usize];
        }
        slot as usize
    }

    /// Sets each of the `searched` elements of `results` to `find_subrange` of the number with that index. Each step
    /// prefetches what the next one reads for all of them, so their cache misses overlap.
    #[inline(always)]
    fn find_subranges<const MAX_COUNT: usize>(
        &self,
        mut searched: IndexList<MAX_COUNT>,
        get_number: impl Fn(usize) -> TreeNumber,
        results: &mut [u32; MAX_COUNT],
    ) {
        let mut is_root = true;
        while !searched.is_empty() {
            for index in searched.iter_indexes() {
                let node = if is_root { ROOT } else { results[index] };
                results[index] = self.find_slot(node, get_number(index));
                prefetch_element(&self.slots, results[index] as usize);
            }
            searched.retain_indexes(
                #[inline(always)]
                |index| {
                    results[index] = self.slots[results[index] as usize];
                    results[index] >= IS_NODE
                },
            );
            for index in searched.iter_indexes() {
                prefetch_element(&self.nodes, (results[index] ^ IS_NODE) as usize);
            }
            is_root = false;
        }
    }

    /// Returns the index of the slot of `number` in the node that `slot` refers to.
    #[inline(always)]
    fn find_slot(&self, slot: u32, number: TreeNumber) -> u32 {
        let node = &self.nodes[(slot ^ IS_NODE) as usize];
        let offset = match number {
            TreeNumber::Narrow(number) => {
                let distance = number - compute_min(number, node.base as u32);
                compute_min(distance.wrapping_shr(node.shift), node.last_slot_offset)
            }
            TreeNumber::Wide(number) => {
                (number.saturating_sub(node.base) >> node.shift).min(node.last_slot_offset.into()) as u32
            }
        };
        node.first_slot + offset
    }
}

/// Returns `left.min(right)`. In a loop, the compiler turns that into a branch, which here is unpredictable.
#[inline(always)]
pub(crate) fn compute_min(left: u32, right: u32) -> u32 {
    let difference = u64::from(left).wrapping_sub(right.into());
    right.wrapping_add(difference as u32 & (difference >> u32::BITS) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// The limit of a network table is one of memory, so a larger tree could refuse a table that was accepted before.
    #[test]
    fn flat_root_replaces_only_a_tree_that_is_not_smaller() {
        // A flat root has 12 slots for each of these, and the tree 3 and one further node.
        let sparse = Vec::from_iter((1..=1000).map(|index| 12 * index + u128::from(index == 500)));
        let tree = RangeTree::build(&sparse, 0);
        assert!(tree.nodes.len() == 2 && tree.memory_bytes() < 13_000);
        assert_eq!(RangeTree::build(&sparse, 40_000).nodes.len(), 1);
        // Nearly each of these would need a node.
        let odd = Vec::from_iter((1..=1000).map(|index| 6 * index + 1));
        assert_eq!(RangeTree::build(&odd, 0).nodes.len(), 1);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn tree_equals_binary_search(seeds: Vec<(u128, u8, u8, bool)>) {
            let create_number = |(bits, right, left, is_high): (u128, u8, u8, bool)| {
                let number = bits >> (right % 128) << (left % 128);
                if is_high { !number } else { number }.max(1)
            };
            let boundaries = Vec::from_iter(std::collections::BTreeSet::from_iter(seeds.into_iter().map(create_number)));
            let tree = RangeTree::build(&boundaries, 0);
            let numbers = boundaries.iter().flat_map(|&boundary| [boundary - 1, boundary, boundary.saturating_add(1)]);
            for number in numbers.chain([0, u128::MAX]) {
                assert_eq!(tree.find_subrange(TreeNumber::Wide(number)), boundaries.partition_point(|&boundary| boundary <= number));
            }
        }

        #[test]
        fn narrow_search_equals_wide_search(seeds: Vec<(u32, u8)>) {
            let numbers = std::collections::BTreeSet::from_iter(seeds.into_iter().map(|(bits, left)| (bits << (left % 32)).max(1 << (left % 32))));
            let tree = RangeTree::build(&Vec::from_iter(numbers.iter().copied().map(u128::from)), 1 << 10);
            for number in numbers.into_iter().flat_map(|number| [number - 1, number]).chain([0, u32::MAX]) {
                assert_eq!(tree.find_subrange(TreeNumber::Narrow(number)), tree.find_subrange(TreeNumber::Wide(number.into())));
            }
        }
    }
}
