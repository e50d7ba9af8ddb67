//! Summarizes held batches by slice.

use super::Holder;
use crate::protocol::{BUCKET_MS, HolderPage, ReadSliceIndex, SliceExtent, SliceIndex, SliceIndexPage};
use anyhow::Result;
use splitpath_record::time::{INTERVAL_MS, SLICE_MS, align_down};
use splitpath_record::{BlockInfo, DatedQuality, SourceQuality};
use splitpath_state::processing::BlockSelection;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// Bounds the memory of a page. One batch of sparse input has thousands of blocks.
pub(super) const MAX_PAGE_BLOCK_COUNT: u64 = 1 << 15;
/// A page ends before the first batch after this many slices, and leaves out the time after them.
const MAX_PAGE_SLICE_COUNT: usize = 1 << 15;
/// A page also ends before the first batch after this many additions to its slices, which bounds its CPU time.
const MAX_PAGE_ADDITION_COUNT: usize = 1 << 18;

/// The index of a page under construction.
struct IndexBuilder {
    index: SliceIndex,
    /// The requested time, without the end that `max_slice_count` leaves no space for.
    time_ms: Range<u64>,
    bucketed_from_ms: u64,
    max_slice_count: usize,
    addition_count: usize,
}

impl IndexBuilder {
    /// Returns the time of the entry that has the slice at `slice_ms`.
    fn get_entry_ms(&self, slice_ms: u64) -> Range<u64> {
        if slice_ms < self.bucketed_from_ms {
            return slice_ms..slice_ms + SLICE_MS;
        }
        let start_ms = align_down(slice_ms, BUCKET_MS);
        start_ms..start_ms + BUCKET_MS
    }

    fn add_extent(&mut self, slice_ms: u64, extent: SliceExtent) {
        if !self.time_ms.contains(&slice_ms) {
            return;
        }
        self.addition_count += 1;
        let key_ms = self.get_entry_ms(slice_ms).start;
        self.index.entry(key_ms).or_default().merge(extent);
        if self.index.len() > self.max_slice_count
            && let Some((last_ms, _)) = self.index.pop_last()
        {
            self.time_ms.end = last_ms;
        }
    }

    fn add_block(&mut self, sequence: u64, block: &BlockInfo) {
        let quality = SourceQuality {
            estimated_bytes: block.estimated_bytes,
            ..Default::default()
        };
        let extent = SliceExtent {
            sequences: sequence..sequence + 1,
            size_bytes: block.length.into(),
            record_count: block.record_count.into(),
            counters: block.counters,
            reassigned: None,
            quality: (block.estimated_bytes > 0).then(|| quality.into()),
        };
        self.add_extent(block.slice_start_ms, extent);
    }

    fn add_quality(&mut self, sequence: u64, slice_ms: u64, quality: SourceQuality) {
        let extent = SliceExtent {
            sequences: sequence..sequence + 1,
            quality: Some(Box::new(quality)),
            ..SliceExtent::default()
        };
        self.add_extent(slice_ms, extent);
    }

    /// Adds [`DatedQuality::iter_slices`] of the `rows` of one batch. Overlapping rows are summed first, so that the
    /// work is linear in the number of rows and of entries.
    fn add_quality_rows(&mut self, sequence: u64, rows: &[DatedQuality]) {
        // The changes of the number of marking rows, and of the sum of their marks. Retractions are negative.
        let mut changes = BTreeMap::<u64, (i64, u64)>::new();
        for row in rows {
            for (slice_ms, quality) in row.iter_last_slice() {
                self.add_quality(sequence, slice_ms, quality);
            }
            for Range { start, end } in row.iter_earlier_intervals() {
                for (time_ms, sign) in [(start, 1), (end, -1)] {
                    let (row_count, mark_count) = changes.entry(time_ms).or_default();
                    *row_count += sign;
                    *mark_count = mark_count.wrapping_add(row.get_mark().loss_marks.wrapping_mul(sign.cast_unsigned()));
                }
            }
        }
        let (mut row_count, mut mark_count) = (0, 0u64);
        for ((&start_ms, change), &end_ms) in changes.iter().zip(changes.keys().skip(1)) {
            row_count += change.0;
            mark_count = mark_count.wrapping_add(change.1);
            if row_count > 0 {
                self.add_marks(sequence, start_ms..end_ms, mark_count);
            }
        }
    }

    /// Adds `mark_count` to the last slice of each interval in `intervals_ms`.
    fn add_marks(&mut self, sequence: u64, intervals_ms: Range<u64>, mark_count: u64) {
        let first_interval_ms = intervals_ms.start.max(align_down(self.time_ms.start, INTERVAL_MS));
        let mut slice_ms = first_interval_ms.saturating_add(INTERVAL_MS - SLICE_MS);
        while slice_ms < intervals_ms.end.min(self.time_ms.end) {
            let end_ms = (self.get_entry_ms(slice_ms).end).min(intervals_ms.end.min(self.time_ms.end));
            let interval_count = (end_ms - slice_ms).div_ceil(INTERVAL_MS);
            let quality = SourceQuality {
                loss_marks: mark_count.wrapping_mul(interval_count),
                ..SourceQuality::default()
            };
            self.add_quality(sequence, slice_ms, quality);
            slice_ms += interval_count * INTERVAL_MS;
        }
    }
}

impl Holder {
    pub(super) async fn read_slice_index(
        self: Arc<Self>,
        request: ReadSliceIndex,
    ) -> Result<HolderPage<SliceIndexPage>> {
        let BlockSelection {
            stream,
            sequences,
            time_ms,
        } = request.selection;
        let storage = &self.services.storage;
        let mut held = storage
            .limit_block_count(
                stream,
                &self.find_held_prefix(stream, &sequences)?,
                &time_ms,
                MAX_PAGE_BLOCK_COUNT,
            )
            .await?;
        let mut end_sequence = held.get_bounds().end;
        let mut batches = BTreeMap::<u64, (Vec<BlockInfo>, Vec<DatedQuality>)>::new();
        for block in storage.list_blocks(stream, &held, time_ms.clone()).await? {
            batches.entry(block.sequence).or_default().0.push(block.info);
        }
        for (sequence, row) in storage.list_quality(stream, &held, &time_ms).await? {
            batches.entry(sequence).or_default().1.push(row);
        }
        let mut builder = IndexBuilder {
            index: SliceIndex::new(),
            time_ms: time_ms.clone(),
            bucketed_from_ms: request.bucketed_from_ms,
            max_slice_count: if request.accepts_remainder {
                MAX_PAGE_SLICE_COUNT
            } else {
                usize::MAX
            },
            addition_count: 0,
        };
        for (sequence, (blocks, rows)) in batches {
            if builder.index.len() >= MAX_PAGE_SLICE_COUNT || builder.addition_count >= MAX_PAGE_ADDITION_COUNT {
                end_sequence = sequence;
                break;
            }
            blocks.iter().for_each(|block| builder.add_block(sequence, block));
            builder.add_quality_rows(sequence, &rows);
        }
        let remainder = (builder.time_ms.end < time_ms.end).then(|| BlockSelection {
            stream,
            sequences: held.take_before(end_sequence),
            time_ms: builder.time_ms.end..time_ms.end,
        });
        Ok(HolderPage {
            end_sequence,
            content: SliceIndexPage {
                index: builder.index,
                remainder,
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;

    proptest::proptest! {
        #[test]
        fn pages_sum_to_the_slices_of_all_rows(
            ranges in vec((0..3000u64, 1..1500u64, -1..3i64), 0..6),
            first_slice in 0..2000u64,
            slice_count in 0..4000u64,
            bucket_index in 0..7u64,
            max_slice_count in 1..50usize,
        ) {
            let rows = Vec::from_iter(ranges.into_iter().map(|(start, length, mark_count)| DatedQuality {
                time_ms: start * SLICE_MS..(start + length) * SLICE_MS,
                quality: SourceQuality {
                    loss_marks: mark_count.cast_unsigned(),
                    rejected_records: length % 2,
                    ..SourceQuality::default()
                },
            }));
            let end_ms = (first_slice + slice_count) * SLICE_MS;
            let create_builder = |start_ms, max_slice_count| IndexBuilder {
                index: SliceIndex::new(),
                time_ms: start_ms..end_ms,
                bucketed_from_ms: bucket_index * BUCKET_MS,
                max_slice_count,
                addition_count: 0,
            };
            let mut start_ms = first_slice * SLICE_MS;
            let mut expected = create_builder(start_ms, usize::MAX);
            for (slice_ms, quality) in rows.iter().flat_map(DatedQuality::iter_slices) {
                expected.add_quality(0, slice_ms, quality);
            }
            let mut actual = Vec::new();
            while start_ms < end_ms {
                let mut page = create_builder(start_ms, max_slice_count);
                page.add_quality_rows(0, &rows);
                assert!(page.index.len() <= max_slice_count);
                start_ms = page.time_ms.end;
                actual.extend(page.index);
            }
            assert_eq!(actual, Vec::from_iter(expected.index));
        }
    }
}
