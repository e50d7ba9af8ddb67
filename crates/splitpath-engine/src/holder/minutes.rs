//! Sums held batches by minute and direction, from the log's index.

use super::Holder;
use super::slice_index::MAX_PAGE_BLOCK_COUNT;
use crate::protocol::HolderPage;
use crate::provisional::ReadMinuteBytes;
use anyhow::Result;
use splitpath_report::provisional::{MinuteSeries, add_direction_bytes};
use std::sync::Arc;

impl Holder {
    pub(super) async fn read_minute_bytes(
        self: Arc<Self>,
        ReadMinuteBytes(selection): ReadMinuteBytes,
    ) -> Result<HolderPage<MinuteSeries>> {
        let (storage, stream) = (&self.services.storage, selection.stream);
        let held = self.find_held_prefix(stream, &selection.sequences)?;
        let held = (storage.limit_block_count(stream, &held, &selection.time_ms, MAX_PAGE_BLOCK_COUNT)).await?;
        let blocks = storage.list_blocks(stream, &held, selection.time_ms).await?;
        let mut minutes = MinuteSeries::new();
        for (minute_ms, bytes) in blocks.iter().flat_map(|block| block.info.iter_minutes()) {
            add_direction_bytes(minutes.entry(minute_ms).or_default(), bytes);
        }
        Ok(HolderPage {
            end_sequence: held.get_bounds().end,
            content: minutes,
        })
    }
}
