//! Finds the subrange that contains a number, usually in one to three table look-ups.
//!
//! A node divides only the span between its lowest and highest boundary, so clustered prefixes need no chain of nodes
//! for their common bits.

use splitpath_record::prefetch_element;

/// A node has at most this many slots for each of its boundaries.
const SLOTS_PER_BOUNDARY: usize = 4;
const MIN_SLOT_COUNT: usize = 16;
/// Slot flag: the other bits are the index of a node, and not that of a subrange.
const IS_NODE: u32 = 1 << 31;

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

/// The state of a search: a node, or the subrange that was found. Every node is greater than every subrange.
#[derive(Clone, Copy)]
pub(crate) struct TreeCursor(pub u32);

impl TreeCursor {
    pub const ROOT: Self = Self(IS_NODE);

    #[inline(always)]
    pub fn is_node(self) -> bool {
        self.0 >= IS_NODE
    }
}

#[derive(Clone, Default)]
pub(crate) struct RangeTree {
    /// The first is the root.
    nodes: Vec<TreeNode>,
    slots: Vec<u32>,
}

impl RangeTree {
    /// `boundaries` are the ascending starts of all subranges but the first, which starts at 0.
    pub fn build(boundaries: &[u128]) -> Self {
        let mut tree = Self::default();
        if tree.add_subtree(0, boundaries) != TreeCursor::ROOT.0 {
            tree.nodes.push(TreeNode::default());
            tree.slots.push(0);
        }
        tree
    }

    /// Returns the slot for the numbers that `boundaries` divide, of which the lowest are in `first_subrange`.
    fn add_subtree(&mut self, first_subrange: usize, boundaries: &[u128]) -> u32 {
        let Some((first, last)) = boundaries.first().zip(boundaries.last()) else {
            return first_subrange as u32;
        };
        let max_slot_count = (boundaries.len() * SLOTS_PER_BOUNDARY).max(MIN_SLOT_COUNT);
        let get_last_offset = |shift| (last >> shift) - ((first - 1) >> shift);
        // With this width, no boundary is inside a slot.
        let mut shift = boundaries
            .iter()
            .fold(0, |bits, boundary| bits | boundary)
            .trailing_zeros();
        while get_last_offset(shift) >= max_slot_count as u128 {
            shift += 1;
        }
        let base = (first - 1) >> shift << shift;
        let first_slot = self.slots.len();
        let last_slot_offset = get_last_offset(shift) as usize;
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
            self.slots[first_slot + offset] = self.add_subtree(first_subrange + start, &boundaries[start..end]);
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
        let mut cursor = TreeCursor::ROOT;
        while cursor.is_node() {
            cursor = self.descend_level(cursor, number);
        }
        cursor.0 as usize
    }

    /// `cursor` must be a node.
    #[inline(always)]
    pub fn descend_level(&self, cursor: TreeCursor, number: TreeNumber) -> TreeCursor {
        self.read_slot(self.find_slot(cursor, number))
    }

    #[inline(always)]
    pub fn read_slot(&self, slot_index: u32) -> TreeCursor {
        TreeCursor(self.slots[slot_index as usize])
    }

    #[inline(always)]
    pub fn prefetch_slot(&self, slot_index: u32) {
        prefetch_element(&self.slots, slot_index as usize);
    }

    /// `cursor` must be a node.
    #[inline(always)]
    pub fn prefetch_node(&self, cursor: TreeCursor) {
        prefetch_element(&self.nodes, (cursor.0 ^ IS_NODE) as usize);
    }

    /// Returns the index of the slot of `number` in the node `cursor`.
    #[inline(always)]
    pub fn find_slot(&self, cursor: TreeCursor, number: TreeNumber) -> u32 {
        let node = &self.nodes[(cursor.0 ^ IS_NODE) as usize];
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

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn tree_equals_binary_search(seeds: Vec<(u128, u8, u8, bool)>) {
            let create_number = |(bits, right, left, is_high): (u128, u8, u8, bool)| {
                let number = bits >> (right % 128) << (left % 128);
                if is_high { !number } else { number }.max(1)
            };
            let boundaries = Vec::from_iter(std::collections::BTreeSet::from_iter(seeds.into_iter().map(create_number)));
            let tree = RangeTree::build(&boundaries);
            let numbers = boundaries.iter().flat_map(|&boundary| [boundary - 1, boundary, boundary.saturating_add(1)]);
            for number in numbers.chain([0, u128::MAX]) {
                assert_eq!(tree.find_subrange(TreeNumber::Wide(number)), boundaries.partition_point(|&boundary| boundary <= number));
            }
        }

        #[test]
        fn narrow_search_equals_wide_search(seeds: Vec<(u32, u8)>) {
            let numbers = std::collections::BTreeSet::from_iter(seeds.into_iter().map(|(bits, left)| (bits << (left % 32)).max(1 << (left % 32))));
            let tree = RangeTree::build(&Vec::from_iter(numbers.iter().copied().map(u128::from)));
            for number in numbers.into_iter().flat_map(|number| [number - 1, number]).chain([0, u32::MAX]) {
                assert_eq!(tree.find_subrange(TreeNumber::Narrow(number)), tree.find_subrange(TreeNumber::Wide(number.into())));
            }
        }
    }
}
