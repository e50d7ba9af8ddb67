//! Sets of batch sequence numbers.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A set of sequence numbers, stored as ascending ranges that are neither empty nor adjacent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u64>>")]
pub struct SequenceSet(Vec<Range<u64>>);

impl SequenceSet {
    pub fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> + '_ {
        self.0.iter().cloned().flatten()
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the smallest range that contains every member, or `0..0` for the empty set.
    pub fn get_bounds(&self) -> Range<u64> {
        self.0
            .first()
            .zip(self.0.last())
            .map_or(0..0, |(first, last)| first.start..last.end)
    }

    pub fn contains(&self, sequence: u64) -> bool {
        self.find_first_missing(sequence) > sequence
    }

    /// Returns the smallest non-member that is at least `sequence`.
    pub fn find_first_missing(&self, sequence: u64) -> u64 {
        let candidate = self.0.get(self.0.partition_point(|range| range.end <= sequence));
        candidate
            .filter(|range| range.start <= sequence)
            .map_or(sequence, |range| range.end)
    }

    pub fn insert_range(&mut self, mut added: Range<u64>) {
        if added.is_empty() {
            return;
        }
        let first_index = self.0.partition_point(|range| range.end < added.start);
        let end_index = self.0.partition_point(|range| range.start <= added.end);
        if first_index < end_index {
            added = added.start.min(self.0[first_index].start)..added.end.max(self.0[end_index - 1].end);
        }
        self.0.splice(first_index..end_index, [added]);
    }

    /// Removes and returns the members below `end`.
    pub fn take_before(&mut self, end: u64) -> Self {
        let taken = self.intersection(&(0..end).into());
        *self = self.difference(&taken);
        taken
    }

    pub fn union(&self, other: &Self) -> Self {
        self.0.iter().chain(&other.0).cloned().collect()
    }

    pub fn intersection(&self, other: &Self) -> Self {
        Self(self.0.iter().flat_map(|range| other.clip_ranges(range)).collect())
    }

    pub fn difference(&self, other: &Self) -> Self {
        let mut result = Self::default();
        for range in &self.0 {
            let mut start = range.start;
            for removed in other.clip_ranges(range) {
                result.insert_range(start..removed.start);
                start = removed.end;
            }
            result.insert_range(start..range.end);
        }
        result
    }

    /// Returns a superset with at most `max_count` ranges, in which the shortest gaps are filled.
    pub fn limit_range_count(&self, max_count: usize) -> Self {
        let mut gaps: Vec<_> = self.0.windows(2).map(|pair| pair[0].end..pair[1].start).collect();
        gaps.sort_by_key(|gap| gap.end - gap.start);
        Self::from(self.get_bounds()).difference(&gaps.into_iter().rev().take(max_count - 1).collect())
    }

    /// Returns the numbers within `distance` of a member.
    pub fn widen_ranges(&self, distance: u64) -> Self {
        let widen_range = |range: &Range<u64>| range.start.saturating_sub(distance)..range.end.saturating_add(distance);
        self.0.iter().map(widen_range).collect()
    }

    /// Returns the smallest superset whose bounds are multiples of `unit`.
    pub fn align_ranges(&self, unit: u64) -> Self {
        let align_range = |range: &Range<u64>| range.start / unit * unit..range.end.next_multiple_of(unit);
        self.0.iter().map(align_range).collect()
    }

    pub fn is_disjoint(&self, other: &Self) -> bool {
        self.0.iter().all(|range| other.clip_ranges(range).next().is_none())
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.0
            .iter()
            .all(|range| other.find_first_missing(range.start) >= range.end)
    }

    /// Returns the members inside `bounds`, which must not be empty.
    fn clip_ranges(&self, bounds: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.0[self.0.partition_point(|range| range.end <= bounds.start)..]
            .iter()
            .take_while(|range| range.start < bounds.end)
            .map(|range| range.start.max(bounds.start)..range.end.min(bounds.end))
    }
}

impl From<Range<u64>> for SequenceSet {
    fn from(range: Range<u64>) -> Self {
        std::iter::once(range).collect()
    }
}

impl From<Vec<Range<u64>>> for SequenceSet {
    fn from(mut ranges: Vec<Range<u64>>) -> Self {
        ranges.sort_by_key(|range| range.start);
        let mut result = Self::default();
        ranges.into_iter().for_each(|range| result.insert_range(range));
        result
    }
}

impl FromIterator<Range<u64>> for SequenceSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        Vec::from_iter(ranges).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    fn generate_ranges() -> impl Strategy<Value = Vec<Range<u64>>> {
        vec(
            (0..30u64, 0..6u64).prop_map(|(start, length)| start..start + length),
            0..8,
        )
    }

    fn collect_members<'a>(members: impl Iterator<Item = &'a u64>) -> SequenceSet {
        members.map(|&member| member..member + 1).collect()
    }

    proptest! {
        #[test]
        fn operations_equal_btree_set(left_ranges in generate_ranges(), right_ranges in generate_ranges()) {
            let mut left_set = SequenceSet::default();
            left_ranges.iter().for_each(|range| left_set.insert_range(range.clone()));
            let right_set: SequenceSet = postcard::from_bytes(&postcard::to_vec(&right_ranges).unwrap()).unwrap();
            let [left, right] = [left_ranges, right_ranges].map(|ranges| BTreeSet::from_iter(ranges.into_iter().flatten()));
            assert!(left_set.iter().eq(left.iter().copied()));
            assert!((0..40).all(|sequence| left_set.contains(sequence) == left.contains(&sequence)));
            assert_eq!(left_set.union(&right_set), collect_members(left.union(&right)));
            assert_eq!(left_set.intersection(&right_set), collect_members(left.intersection(&right)));
            assert_eq!(left_set.difference(&right_set), collect_members(left.difference(&right)));
            assert_eq!(left_set.is_subset(&right_set), left.is_subset(&right));
            assert_eq!(left_set.is_disjoint(&right_set), left.is_disjoint(&right));
        }
    }
}
