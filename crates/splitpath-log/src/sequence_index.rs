//! Finds the segments that hold given batches, without visiting the others.

use crate::segment::SegmentId;
use splitpath_record::{SequenceSet, StreamId};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// The number of consecutive sequences in a bucket. A segment has about as many batches.
const BUCKET_LENGTH: u64 = 256;

/// Has an entry for each bucket of a stream's sequences and each segment that holds one of them.
#[derive(Default)]
pub(crate) struct SequenceIndex(BTreeSet<(StreamId, u64, SegmentId)>);

/// Returns the buckets of `sequences`, as ascending and disjoint ranges.
fn list_buckets(sequences: &SequenceSet) -> impl Iterator<Item = RangeInclusive<u64>> {
    let mut next_bucket = 0;
    let ranges = sequences.ranges().iter().map(move |range| {
        let last_bucket = (range.end - 1) / BUCKET_LENGTH;
        std::mem::replace(&mut next_bucket, last_bucket + 1).max(range.start / BUCKET_LENGTH)..=last_bucket
    });
    ranges.filter(|buckets| !buckets.is_empty())
}

impl SequenceIndex {
    pub fn insert_batches(&mut self, stream: StreamId, sequences: &SequenceSet, id: SegmentId) {
        self.0
            .extend(list_buckets(sequences).flatten().map(|bucket| (stream, bucket, id)));
    }

    /// Removes segment `id`, whose batches of `stream` are exactly `sequences`.
    pub fn remove_batches(&mut self, stream: StreamId, sequences: &SequenceSet, id: SegmentId) {
        for bucket in list_buckets(sequences).flatten() {
            self.0.remove(&(stream, bucket, id));
        }
    }

    /// Returns the first sequence of each bucket of `sequences` in ascending order, with each segment that has the bucket.
    pub fn list_entries(&self, stream: StreamId, sequences: &SequenceSet) -> impl Iterator<Item = (u64, SegmentId)> {
        let entries = list_buckets(sequences).flat_map(move |buckets| {
            (self.0).range((stream, *buckets.start(), SegmentId::MIN)..(stream, buckets.end() + 1, SegmentId::MIN))
        });
        entries.map(|&(_, bucket, id)| (bucket * BUCKET_LENGTH, id))
    }

    /// Returns a superset of the segments that hold any of `sequences`.
    pub fn find_segments(&self, stream: StreamId, sequences: &SequenceSet) -> BTreeSet<SegmentId> {
        self.list_entries(stream, sequences).map(|(_, id)| id).collect()
    }

    /// Returns a non-empty prefix of the non-empty `sequences` that is in about `max_segment_count` segments at most.
    pub fn limit_segment_count(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        max_segment_count: usize,
    ) -> SequenceSet {
        let last_entry = self.list_entries(stream, sequences).nth(max_segment_count);
        let end = last_entry.map_or(u64::MAX, |(start, _)| start.saturating_add(BUCKET_LENGTH));
        sequences.intersection(&(0..end).into())
    }
}
