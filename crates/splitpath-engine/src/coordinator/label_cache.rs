//! The labels of provisional traffic. The sums of ended intervals are not rewritten, so each is read only once.

use super::Coordinator;
use super::sums::HourSums;
use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use splitpath_record::{BlobRef, Digest};
use splitpath_report::provisional::LabelSums;
use splitpath_report::range::{RangeParameters, TrafficQuery};
use splitpath_runtime::{WorkClass, get_limits};
use splitpath_state::ClusterState;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use tokio::sync::OnceCell;

/// Bounds the memory of the decoded sums.
const MAX_CONCURRENT_READ_COUNT: usize = 3;

/// The start of the unpublished time, and the digests of the blobs of one addend of the sums.
type CacheKey = (u64, Vec<Digest>);

pub(super) type LabelCache = parking_lot::Mutex<BTreeMap<CacheKey, Arc<OnceCell<Arc<LabelSums>>>>>;

impl Coordinator {
    /// Returns addends that cover `time_ms` as far as the join has come.
    pub(super) async fn read_labels(&self, state: &ClusterState, time_ms: Range<u64>) -> Result<Vec<Arc<LabelSums>>> {
        let published_until_ms = state.archive.published_until_ms;
        let mut sums = match time_ms.end > published_until_ms {
            true => self.read_unpublished_labels(state).await?,
            false => Vec::new(),
        };
        if time_ms.start < published_until_ms {
            let query = TrafficQuery {
                range: RangeParameters::default().with_bounds(time_ms.start..time_ms.end.min(published_until_ms)),
                options: LabelSums::create_traffic_options(),
            };
            let report = self.services.archive.aggregate_range(query).await?;
            let taps = Vec::from_iter(state.streams.taps.iter().map(|(&id, tap)| (tap.name.clone(), id)));
            let convert_rows = move || LabelSums::from_report(&report, taps.iter().map(|(name, id)| (&**name, *id)));
            sums.push(
                (self
                    .services
                    .environment
                    .run_blocking(WorkClass::Query, convert_rows)
                    .await?)
                    .into(),
            );
        }
        Ok(sums)
    }

    async fn read_unpublished_labels<'a>(&self, state: &'a ClusterState) -> Result<Vec<Arc<LabelSums>>> {
        let live = &state.processing.live;
        let from_ms = state.archive.published_until_ms;
        let stored = (live.closed_hours.iter().map(|closed| &closed.sums)).chain([&live.open_hours]);
        // Each blob of an addend is a full page, except the last.
        let is_last = |blob: &BlobRef| blob.length < get_limits().target_page_bytes as u64;
        let addends = Vec::from_iter(stored.flat_map(|blobs| blobs.split_inclusive(is_last)));
        let reads = {
            let mut cache = self.label_cache.lock();
            let mut previous = std::mem::take(&mut *cache);
            let start_read = |blobs: &'a [BlobRef]| {
                let key = (from_ms, Vec::from_iter(blobs.iter().map(|blob| blob.digest)));
                let cached = previous.remove(&key).unwrap_or_default();
                let cell = cache.entry(key).or_insert(cached).clone();
                async move { cell.get_or_try_init(|| self.sum_labels(blobs, from_ms)).await.cloned() }
            };
            Vec::from_iter(addends.into_iter().map(start_read))
        };
        stream::iter(reads)
            .buffered(MAX_CONCURRENT_READ_COUNT)
            .try_collect()
            .await
    }

    async fn sum_labels(&self, blobs: &[BlobRef], from_ms: u64) -> Result<Arc<LabelSums>> {
        let hours = HourSums::load_blobs(&self.services, blobs).await?;
        let sum_hours = move || {
            let mut sums = LabelSums::default();
            hours
                .0
                .range(from_ms..)
                .for_each(|(_, hour)| sums.add_totals(&hour.totals));
            Arc::new(sums)
        };
        Ok(self
            .services
            .environment
            .run_blocking(WorkClass::Query, sum_hours)
            .await)
    }
}
