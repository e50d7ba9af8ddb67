//! The sums of all commits so far, by hour.

use crate::services::Services;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::state::processing::{BlobPurpose, InputCounters};
use splitpath_record::BlobRef;
use splitpath_record::time::{HOUR_MS, align_down};
use splitpath_report::{HourContent, Totals, decode_versioned, encode_versioned};
use splitpath_runtime::WorkClass;
use std::collections::BTreeMap;

/// Sums are short and a report waits for them, so they do not queue behind the join.
pub(super) const SUM_WORK_CLASS: WorkClass = WorkClass::Io;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct HourSums(pub BTreeMap<u64, HourContent>);

impl HourSums {
    /// Reads what [`store_blob`](Self::store_blob) returned.
    pub async fn load_blob(services: &Services, blob: Option<&BlobRef>) -> Result<Self> {
        let Some(blob) = blob else { return Ok(Self::default()) };
        let content = services.storage.get_blob(blob).await?;
        Ok(services.environment.run_blocking(SUM_WORK_CLASS, move || decode_versioned(&content)).await?)
    }

    /// Returns `None` if there is no hour.
    pub async fn store_blob(self, services: &Services, purpose: BlobPurpose) -> Result<Option<BlobRef>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let content = services.environment.run_blocking(SUM_WORK_CLASS, move || encode_versioned(&self)).await;
        Ok(Some(services.storage.put_blob(content.into(), purpose).await?))
    }

    pub fn add_totals(&mut self, totals: &Totals) {
        for (hour_start_ms, totals) in totals.split_by_hour() {
            self.get_hour_mut(hour_start_ms).totals.merge(&totals);
        }
    }

    pub fn add_counters(&mut self, counters: &InputCounters) {
        for (&(time_ms, tap), &traffic) in &counters.traffic {
            self.get_hour_mut(time_ms).add_tap_counters(time_ms, tap, traffic);
        }
        for (&(time_ms, tap), &quality) in &counters.quality {
            *self.get_hour_mut(time_ms).source_quality.entry(tap).or_default() += quality;
        }
    }

    fn get_hour_mut(&mut self, time_ms: u64) -> &mut HourContent {
        self.0.entry(align_down(time_ms, HOUR_MS)).or_insert_with_key(|&hour_start_ms| HourContent::new(hour_start_ms))
    }
}

/// Returns the sum of the totals in `blobs`.
pub(super) async fn sum_totals(services: &Services, blobs: Vec<BlobRef>) -> Result<Totals> {
    use futures::{StreamExt, TryStreamExt};
    const CONCURRENT_READ_COUNT: usize = 16;
    let contents = futures::stream::iter(blobs).map(|blob| async move { services.storage.get_blob(&blob).await });
    let add_content = |mut sum: Totals, content: bytes::Bytes| {
        services.environment.run_blocking(SUM_WORK_CLASS, move || {
            sum.merge(&Totals::decode(&content)?);
            Ok(sum)
        })
    };
    contents.buffered(CONCURRENT_READ_COUNT).try_fold(Totals::default(), add_content).await
}
