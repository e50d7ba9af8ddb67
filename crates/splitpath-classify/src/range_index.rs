//! Maps a number to the rules whose ranges contain it.

use crate::RuleIndex;
use crate::range_tree::{RangeTree, TreeNumber, search_addresses};
use anyhow::{Result, ensure};
use ipnet::IpNet;
use splitpath_record::Address;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Bounds the memory of ranges that overlap heavily.
const MAX_ENTRY_COUNT: usize = 16 << 20;
/// A search in one level is worth this much more memory.
const FLAT_ROOT_BYTES: usize = 256 << 10;

/// A run of numbers, from `start` up to the next subrange, that the same rules contain.
pub(crate) struct Subrange {
    pub start: u128,
    /// Ascending.
    pub rules: Box<[RuleIndex]>,
}

/// Splits `0..=max_value` at the edges of `ranges`.
pub(crate) fn split_subranges(ranges: &[(RangeInclusive<u128>, RuleIndex)], max_value: u128) -> Result<Vec<Subrange>> {
    let mut changes_by_start = BTreeMap::from([(0, Vec::new())]);
    for (range, rule) in ranges {
        changes_by_start.entry(*range.start()).or_default().push((*rule, 1));
        if *range.end() < max_value {
            changes_by_start.entry(range.end() + 1).or_default().push((*rule, -1));
        }
    }
    let mut open_range_counts = BTreeMap::<RuleIndex, i32>::new();
    let mut entry_count = 0;
    let mut subranges = Vec::new();
    for (start, changes) in changes_by_start {
        for (rule, change) in changes {
            *open_range_counts.entry(rule).or_default() += change;
        }
        open_range_counts.retain(|_, count| *count > 0);
        entry_count += open_range_counts.len();
        ensure!(
            entry_count <= MAX_ENTRY_COUNT,
            "overlapping ranges need more than {MAX_ENTRY_COUNT} index entries"
        );
        subranges.push(Subrange {
            start,
            rules: open_range_counts.keys().copied().collect(),
        });
    }
    Ok(subranges)
}

/// The prefixes of one address family.
struct FamilyIndex {
    tree: RangeTree,
    rules: Vec<Box<[RuleIndex]>>,
    /// Maps an address to the first of its `rules` that has no name condition, or `RuleIndex::MAX`.
    nameless_rules: RangeTree,
}

impl FamilyIndex {
    fn new(subranges: Vec<Subrange>, is_nameless: impl Fn(RuleIndex) -> bool) -> Self {
        let find_nameless = |subrange: &Subrange| subrange.rules.iter().copied().find(|&rule| is_nameless(rule));
        let nameless_rules = Vec::from_iter(subranges.iter().map(find_nameless));
        let tree = RangeTree::build(
            &Vec::from_iter(subranges[1..].iter().map(|subrange| subrange.start)),
            FLAT_ROOT_BYTES,
        );
        Self {
            nameless_rules: tree
                .clone()
                .map_subranges(|subrange| nameless_rules[subrange].unwrap_or(RuleIndex::MAX).into()),
            tree,
            rules: subranges.into_iter().map(|subrange| subrange.rules).collect(),
        }
    }
}

/// The `server_prefix` conditions. An IPv6 prefix contains no IPv4 address, unless it is itself IPv4-mapped.
pub(crate) struct PrefixIndex {
    ipv4: FamilyIndex,
    ipv6: FamilyIndex,
}

impl PrefixIndex {
    pub fn build<'a>(
        prefixes: impl Iterator<Item = (&'a IpNet, RuleIndex)>,
        is_nameless: impl Fn(RuleIndex) -> bool,
    ) -> Result<Self> {
        let mut ipv4_ranges = Vec::new();
        let mut ipv6_ranges = Vec::new();
        for (prefix, rule) in prefixes {
            let bounds = [prefix.network(), prefix.broadcast()].map(Address::from);
            let [first, last] = bounds.map(|address| u128::from_be_bytes(address.0));
            if bounds[0].is_ipv4() {
                ipv4_ranges.push((u128::from(first as u32)..=u128::from(last as u32), rule));
            } else {
                ipv6_ranges.push((first..=last, rule));
            }
        }
        Ok(Self {
            ipv4: FamilyIndex::new(split_subranges(&ipv4_ranges, u32::MAX.into())?, &is_nameless),
            ipv6: FamilyIndex::new(split_subranges(&ipv6_ranges, u128::MAX)?, &is_nameless),
        })
    }

    /// Returns the rules with a prefix that contains `address`, ascending.
    #[inline(always)]
    pub fn find_rules(&self, address: Address) -> &[RuleIndex] {
        let (family, number) = match address.is_ipv4() {
            true => (&self.ipv4, TreeNumber::from_address(address, false)),
            false => (&self.ipv6, TreeNumber::from_address(address, true)),
        };
        &family.rules[family.tree.find_subrange(number)]
    }

    /// Sets each of the `searched` elements of `results` to the first rule of `find_rules` that has no name condition,
    /// or to `RuleIndex::MAX`.
    #[inline(always)]
    pub fn find_nameless_rules<const MAX_COUNT: usize>(
        &self,
        searched: impl Iterator<Item = usize>,
        get_address: impl Fn(usize) -> Address,
        results: &mut [u32; MAX_COUNT],
    ) {
        let trees = [&self.ipv4.nameless_rules, &self.ipv6.nameless_rules];
        search_addresses(trees, searched, get_address, results);
    }
}
