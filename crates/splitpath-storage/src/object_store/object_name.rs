//! The name of an object of the log. It tells which batches and times the object has, so a listing is its catalog. No I/O.

use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{BatchHeader, SequenceSet, StreamId};
use std::ops::Range;

/// A few late or future records do not make an object match all times between them and its other records.
const MAX_RANGE_COUNT: usize = 4;

/// A name has one content, so an upload can be repeated, and objects with overlapping batches agree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct LogObjectName {
    pub sequences: Range<u64>,
    /// The blocks before this interval may have been emptied.
    pub trimmed_until: u32,
    /// The indexes of intervals. They include all blocks and marks. Unused ranges are empty.
    intervals: [Range<u32>; MAX_RANGE_COUNT],
}

/// All times from the last index on share it.
pub(super) fn get_interval_index(time_ms: u64) -> u32 {
    (time_ms / INTERVAL_MS).min(u64::from(u32::MAX - 1)) as u32
}

fn get_interval_indexes(time_ms: &Range<u64>) -> Range<u32> {
    let last_ms = time_ms.end.saturating_sub(1);
    get_interval_index(time_ms.start.min(last_ms))..get_interval_index(time_ms.start.max(last_ms)) + 1
}

pub(super) fn format_stream_directory(stream: StreamId) -> String {
    format!("{}-{}", stream.tap, stream.epoch)
}

pub(super) fn parse_stream_directory(name: &str) -> Option<StreamId> {
    let (tap, epoch) = name.split_once('-')?;
    let (tap, epoch) = (tap.parse().ok()?, epoch.parse().ok()?);
    Some(StreamId { tap, epoch })
}

/// Returns a text that sorts after the name of every object that ends at or before `sequence`, and before all others.
pub(super) fn format_listing_start(sequence: u64) -> String {
    format!("{:016x}", sequence + 1)
}

impl LogObjectName {
    /// `headers` are those of consecutive batches.
    pub fn new<'a>(first_sequence: u64, headers: impl Iterator<Item = &'a BatchHeader>, trimmed_until: u32) -> Self {
        let mut sequences = first_sequence..first_sequence;
        let mut ranges = Vec::new();
        for header in headers {
            sequences.end += 1;
            let blocks_ms = (header.blocks.iter()).map(|block| block.slice_start_ms..block.slice_start_ms + 1);
            let times_ms = blocks_ms.chain(header.quality.iter().map(|dated| dated.time_ms.clone()));
            let indexes = times_ms.map(|time_ms| get_interval_indexes(&time_ms));
            ranges.extend(indexes.map(|range| u64::from(range.start)..range.end.into()));
        }
        let set = SequenceSet::from_iter(ranges).limit_range_count(MAX_RANGE_COUNT);
        let get_range = |index| set.ranges().get(index).cloned().unwrap_or_default();
        Self {
            sequences,
            trimmed_until,
            intervals: std::array::from_fn(get_range).map(|range: Range<u64>| range.start as u32..range.end as u32),
        }
    }

    /// Whether the object can have a block or a mark in `time_ms`.
    pub fn overlaps_time(&self, time_ms: &Range<u64>) -> bool {
        let indexes = get_interval_indexes(time_ms);
        !time_ms.is_empty()
            && (self.intervals.iter()).any(|range| range.start.max(indexes.start) < range.end.min(indexes.end))
    }

    /// Names sort by the end of their batches.
    pub fn format_text(&self) -> String {
        let Range { start, end } = self.sequences;
        let intervals = self.intervals.iter().filter(|range| !range.is_empty());
        let intervals = intervals.map(|range| format!("-{:x}-{:x}", range.start, range.end));
        format!("{end:016x}-{start:x}-{:x}", self.trimmed_until) + &intervals.collect::<String>()
    }

    pub fn from_text(text: &str) -> Option<Self> {
        let numbers = text.split('-').map(|digits| u64::from_str_radix(digits, 16).ok());
        let numbers = numbers.collect::<Option<Vec<_>>>()?;
        let (&[end, start, trimmed_until], bounds) = numbers.split_first_chunk()?;
        let get_bound = |index| bounds.get(index).map_or(0, |&bound| bound as u32);
        let name = Self {
            sequences: start..end,
            trimmed_until: trimmed_until as u32,
            intervals: std::array::from_fn(|index| get_bound(2 * index)..get_bound(2 * index + 1)),
        };
        (start < end && name.format_text() == text).then_some(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use splitpath_record::time::SLICE_MS;
    use splitpath_record::{BlockInfo, DatedQuality, SourceQuality};

    proptest::proptest! {
        #[test]
        fn name_covers_every_block_and_mark_and_sorts_by_its_end(
            slices in vec(0..500u64, 0..9),
            marks in vec((0..500 * SLICE_MS, 0..30 * SLICE_MS), 0..3),
            first_sequence in 0..300u64,
            sequence in 0..300u64,
        ) {
            let create_block = |slice| BlockInfo { slice_start_ms: slice * SLICE_MS, ..BlockInfo::default() };
            let quality = SourceQuality { loss_marks: 1, ..SourceQuality::default() };
            let create_mark = |(start, length)| DatedQuality { time_ms: start..start + length, quality };
            let header = BatchHeader {
                blocks: slices.into_iter().map(create_block).collect(),
                quality: marks.into_iter().map(create_mark).collect(),
                ..BatchHeader::default()
            };
            let name = LogObjectName::new(first_sequence, [&BatchHeader::default(), &header].into_iter(), 7);
            assert_eq!(LogObjectName::from_text(&name.format_text()), Some(name.clone()));
            let marked_ms = header.quality.iter().flat_map(DatedQuality::iter_slices).map(|(slice_ms, _)| slice_ms);
            for slice_ms in header.blocks.iter().map(|block| block.slice_start_ms).chain(marked_ms) {
                assert!(name.overlaps_time(&(slice_ms..slice_ms + SLICE_MS)), "{slice_ms}");
            }
            assert!(!name.overlaps_time(&(600 * SLICE_MS..u64::MAX)));
            assert_eq!(name.format_text() > format_listing_start(sequence), first_sequence + 2 > sequence);
        }
    }
}
