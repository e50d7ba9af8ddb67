//! Summarizes held batches by slice.

use super::Holder;
use crate::protocol::{BUCKET_MS, HolderPage, ReadSliceIndex, SliceExtent, SliceIndex};
use anyhow::Result;
use splitpath_control::state::processing::BlockSelection;
use splitpath_record::SourceQuality;
use splitpath_record::time::align_down;
use std::sync::Arc;

const MAX_PAGE_BATCH_COUNT: u64 = 1 << 14;
/// Bounds the memory of a page. One batch of sparse input has thousands of blocks.
const MAX_PAGE_BLOCK_COUNT: u64 = 1 << 15;
/// A page ends at the first batch boundary after this many slices.
const MAX_PAGE_SLICE_COUNT: usize = 1 << 15;

impl Holder {
    pub(super) async fn read_slice_index(self: Arc<Self>, request: ReadSliceIndex) -> Result<HolderPage<SliceIndex>> {
        let ReadSliceIndex {
            selection:
                BlockSelection {
                    stream,
                    sequences,
                    time_ms,
                },
            bucketed_from_ms,
        } = request;
        let get_key_ms = |slice_ms| {
            if slice_ms < bucketed_from_ms {
                slice_ms
            } else {
                align_down(slice_ms, BUCKET_MS)
            }
        };
        let storage = &self.services.storage;
        let held = storage.limit_block_count(
            stream,
            &self.find_held_prefix(stream, &sequences)?,
            MAX_PAGE_BLOCK_COUNT,
        );
        let bounds = held.get_bounds();
        let mut end_sequence = bounds.end.min(bounds.start.saturating_add(MAX_PAGE_BATCH_COUNT));
        let mut blocks = storage
            .list_blocks(stream, &held.intersection(&(0..end_sequence).into()), time_ms.clone())
            .await?;
        blocks.sort_by_key(|block| block.sequence);
        let mut index = SliceIndex::new();
        for batch in blocks.chunk_by(|left, right| left.sequence == right.sequence) {
            if index.len() >= MAX_PAGE_SLICE_COUNT {
                end_sequence = batch[0].sequence;
                break;
            }
            for block in batch {
                let estimated_bytes = block.info.estimated_bytes;
                index
                    .entry(get_key_ms(block.info.slice_start_ms))
                    .or_default()
                    .merge(SliceExtent {
                        sequences: block.sequence..block.sequence + 1,
                        size_bytes: block.info.length.into(),
                        record_count: block.info.record_count.into(),
                        counters: block.info.counters,
                        withdrawn: None,
                        quality: (estimated_bytes > 0).then(|| {
                            SourceQuality {
                                estimated_bytes,
                                ..Default::default()
                            }
                            .into()
                        }),
                    });
            }
        }
        let qualities = storage
            .list_quality(stream, &held.intersection(&(0..end_sequence).into()))
            .await?;
        for (sequence, dated) in qualities {
            for (slice_ms, quality) in dated.iter_slices().filter(|(slice_ms, _)| time_ms.contains(slice_ms)) {
                index.entry(get_key_ms(slice_ms)).or_default().merge(SliceExtent {
                    sequences: sequence..sequence + 1,
                    quality: Some(Box::new(quality)),
                    ..SliceExtent::default()
                });
            }
        }
        Ok(HolderPage {
            end_sequence,
            content: index,
        })
    }
}
