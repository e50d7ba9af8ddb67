//! Sets of flow-key partitions.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The number of partitions of the flow-key space.
pub const PARTITION_COUNT: u16 = 4096;

/// A set of partition indexes, stored as sorted, non-adjacent ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<Range<u16>>")]
pub struct PartitionSet(Vec<Range<u16>>);

impl PartitionSet {
    /// The set of all partitions.
    pub fn all() -> Self {
        Self::from(0..PARTITION_COUNT)
    }

    pub fn ranges(&self) -> &[Range<u16>] {
        &self.0
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = u16> + '_ {
        self.0.iter().cloned().flatten()
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(ExactSizeIterator::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_all(&self) -> bool {
        self.len() == usize::from(PARTITION_COUNT)
    }

    pub fn contains(&self, partition: u16) -> bool {
        self.0
            .get(self.0.partition_point(|range| range.end <= partition))
            .is_some_and(|range| range.start <= partition)
    }

    /// Returns the set's partitions in `bounds`, as ascending ranges.
    #[inline]
    pub fn iter_overlaps(&self, bounds: Range<u16>) -> impl Iterator<Item = Range<u16>> {
        let ranges = self.0[self.0.partition_point(|range| range.end <= bounds.start)..].iter();
        (ranges.take_while(move |range| range.start < bounds.end))
            .map(move |range| range.start.max(bounds.start)..range.end.min(bounds.end))
    }

    pub fn union(&self, other: &Self) -> Self {
        self.combine_with(other, |left, right| left || right)
    }

    pub fn intersection(&self, other: &Self) -> Self {
        self.combine_with(other, |left, right| left && right)
    }

    pub fn difference(&self, other: &Self) -> Self {
        self.combine_with(other, |left, right| left && !right)
    }

    pub fn is_disjoint(&self, other: &Self) -> bool {
        self.intersection(other).is_empty()
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.difference(other).is_empty()
    }

    fn combine_with(&self, other: &Self, is_member: impl Fn(bool, bool) -> bool) -> Self {
        let mut bounds: Vec<u16> = self
            .0
            .iter()
            .chain(&other.0)
            .flat_map(|range| [range.start, range.end])
            .collect();
        bounds.sort_unstable();
        let mut result = Self::default();
        for pair in bounds
            .windows(2)
            .filter(|pair| is_member(self.contains(pair[0]), other.contains(pair[0])))
        {
            result.append_range(pair[0]..pair[1]);
        }
        result
    }

    /// Adds `range`, which must not start before the last range does.
    fn append_range(&mut self, range: Range<u16>) {
        assert!(
            range.end <= PARTITION_COUNT,
            "partition range {range:?} exceeds {PARTITION_COUNT}"
        );
        match self.0.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => self.0.push(range),
        }
    }
}

impl From<Range<u16>> for PartitionSet {
    fn from(range: Range<u16>) -> Self {
        let mut result = Self::default();
        result.append_range(range);
        result
    }
}

impl FromIterator<u16> for PartitionSet {
    fn from_iter<I: IntoIterator<Item = u16>>(partitions: I) -> Self {
        let mut partitions: Vec<u16> = partitions.into_iter().collect();
        partitions.sort_unstable();
        let mut result = Self::default();
        partitions
            .into_iter()
            .for_each(|partition| result.append_range(partition..partition + 1));
        result
    }
}

impl TryFrom<Vec<Range<u16>>> for PartitionSet {
    type Error = &'static str;

    fn try_from(ranges: Vec<Range<u16>>) -> Result<Self, Self::Error> {
        let bounds = ranges
            .iter()
            .flat_map(|range| [range.start, range.end])
            .chain([PARTITION_COUNT + 1]);
        if bounds.is_sorted_by(|left, right| left < right) {
            Ok(Self(ranges))
        } else {
            Err("partition ranges must ascend and end at or below the partition count")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::btree_set;

    proptest::proptest! {
        #[test]
        fn operations_equal_btree_set(left in btree_set(4076..4096u16, 0..15), right in btree_set(4076..4096u16, 0..15)) {
            let [left_set, right_set] = [&left, &right].map(|set| set.iter().copied().collect::<PartitionSet>());
            assert_eq!(left_set.union(&right_set), left.union(&right).copied().collect());
            assert_eq!(left_set.intersection(&right_set), left.intersection(&right).copied().collect());
            assert_eq!(left_set.difference(&right_set), left.difference(&right).copied().collect());
            assert!(left_set.iter().eq(left));
            assert_eq!(left_set, postcard::from_bytes(&postcard::to_vec(&left_set).unwrap()).unwrap());
        }
    }
}
