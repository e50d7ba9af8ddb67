//! Maps a number to the rules whose ranges contain it.

use crate::RuleIndex;
use anyhow::{Result, ensure};
use ipnet::IpNet;
use splitpath_record::Address;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Bounds the memory of ranges that overlap heavily.
const MAX_ENTRY_COUNT: usize = 16 << 20;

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

/// The `server_prefix` conditions. An IPv6 prefix contains no IPv4 address, unless it is itself IPv4-mapped.
pub(crate) struct PrefixIndex {
    ipv4_starts: Vec<u32>,
    ipv4_rules: Vec<Box<[RuleIndex]>>,
    ipv6_starts: Vec<u128>,
    ipv6_rules: Vec<Box<[RuleIndex]>>,
}

impl PrefixIndex {
    pub fn build<'a>(prefixes: impl Iterator<Item = (&'a IpNet, RuleIndex)>) -> Result<Self> {
        let (mut ipv4_ranges, mut ipv6_ranges) = (Vec::new(), Vec::new());
        for (prefix, rule) in prefixes {
            let bounds = [prefix.network(), prefix.broadcast()].map(Address::from);
            let [first, last] = bounds.map(|address| u128::from_be_bytes(address.0));
            if bounds[0].is_ipv4() {
                ipv4_ranges.push((u128::from(first as u32)..=u128::from(last as u32), rule));
            } else {
                ipv6_ranges.push((first..=last, rule));
            }
        }
        let (ipv4_starts, ipv4_rules) = (split_subranges(&ipv4_ranges, u32::MAX.into())?.into_iter())
            .map(|subrange| (subrange.start as u32, subrange.rules))
            .unzip();
        let (ipv6_starts, ipv6_rules) = split_subranges(&ipv6_ranges, u128::MAX)?
            .into_iter()
            .map(|subrange| (subrange.start, subrange.rules))
            .unzip();
        Ok(Self {
            ipv4_starts,
            ipv4_rules,
            ipv6_starts,
            ipv6_rules,
        })
    }

    /// Returns the rules with a prefix that contains `address`, ascending.
    #[inline(always)]
    pub fn find_rules(&self, address: Address) -> &[RuleIndex] {
        let bits = u128::from_be_bytes(address.0);
        if address.is_ipv4() {
            &self.ipv4_rules[find_subrange(&self.ipv4_starts, bits as u32)]
        } else {
            &self.ipv6_rules[find_subrange(&self.ipv6_starts, bits)]
        }
    }
}

#[inline]
fn find_subrange<T: Ord + Copy>(starts: &[T], value: T) -> usize {
    starts.partition_point(|&start| start <= value) - 1
}
