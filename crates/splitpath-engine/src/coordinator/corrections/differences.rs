//! Sums a correction's differences in order of time, so that only the hours that are still open are in memory.

use super::changed_input::{ChangedInput, TapExtents};
use crate::coordinator::reduction::sum_totals;
use crate::coordinator::sums::{HourSums, SUM_WORK_CLASS};
use crate::services::Services;
use anyhow::Result;
use splitpath_record::BlobRef;
use splitpath_record::time::HOUR_MS;
use splitpath_report::Totals;
use splitpath_runtime::get_limits;
use splitpath_state::processing::{Correction, InputCounters};
use std::collections::BTreeMap;
use std::ops::Range;

/// The totals of a longer stage are summed hour by hour. Finding their hours takes one more read.
const MAX_UNDIVIDED_MS: u64 = 2 * HOUR_MS;
/// That is skipped below `target_page_bytes` divided by this.
const MIN_DIVIDED_SIZE_DIVISOR: u64 = 8;

/// A change of some hours.
#[derive(Default)]
pub(super) struct HourDifferences {
    /// Its totals are signed. It has every hour of `removed`.
    pub added: HourSums,
    removed: HourSums,
}

impl HourDifferences {
    /// Changes the hours in `hours_ms` of `sums`.
    pub fn apply_to(&self, sums: &mut HourSums, hours_ms: Range<u64>) {
        sums.merge_hours(&self.added, hours_ms.clone());
        sums.subtract_counters(&self.removed, hours_ms);
    }

    /// Removes and returns the hours before `until_ms`.
    pub fn take_before(&mut self, until_ms: u64) -> Self {
        let [added, removed] = [&mut self.added, &mut self.removed]
            .map(|sums| HourSums(sums.0.extract_if(..until_ms, |_, _| true).collect()));
        Self { added, removed }
    }
}

pub(super) fn sum_counters(extents: &TapExtents, time_ms: Range<u64>) -> InputCounters {
    let mut counters = InputCounters::default();
    for (&(slice_ms, tap), extent) in extents.range((time_ms.start, 0)..(time_ms.end.max(time_ms.start), 0)) {
        extent.add_counters_to(&mut counters, slice_ms, tap);
    }
    counters
}

pub(super) struct DifferenceReader<'a> {
    services: &'a Services,
    correction: &'a Correction,
    pub changes: &'a ChangedInput,
    /// The counters of later slices are in their span, not in the sums.
    summed_until_ms: u64,
    time_ms: u64,
    /// The totals of the input before `time_ms` that are not summed yet, by the first hour that they may change.
    unread_totals: BTreeMap<u64, Vec<BlobRef>>,
    /// The other differences that this input causes, except those that the caller has taken.
    pub differences: HourDifferences,
}

impl<'a> DifferenceReader<'a> {
    pub fn new(
        services: &'a Services,
        correction: &'a Correction,
        changes: &'a ChangedInput,
        summed_until_ms: u64,
    ) -> Self {
        Self {
            services,
            correction,
            changes,
            summed_until_ms,
            time_ms: 0,
            unread_totals: BTreeMap::new(),
            differences: HourDifferences::default(),
        }
    }

    /// Omits the input before `time_ms`, which changes no later hour.
    pub fn skip_to(&mut self, time_ms: u64) {
        self.time_ms = time_ms;
    }

    /// Adds some differences of the input before `until_ms`, which is inside no stage. Returns the first hour whose
    /// differences still lack some of that input. While there is one, the next call must have the same `until_ms`.
    pub async fn advance_towards(&mut self, until_ms: u64) -> Result<Option<u64>> {
        if self.time_ms < until_ms {
            self.start_reading(until_ms).await?;
        }
        if let Some((_, blobs)) = self.unread_totals.pop_first() {
            let totals = sum_totals(self.services, blobs).await?;
            let mut added = std::mem::take(&mut self.differences.added);
            let add_totals = move || {
                // Each copy of the totals is freed before the next is made.
                let hours = { totals }.split_by_hour();
                for (hour_start_ms, mut totals) in hours {
                    let earlier = &mut added.get_hour_mut(hour_start_ms).totals;
                    totals.merge(earlier);
                    totals.sum_sparse_addends();
                    *earlier = totals;
                }
                added
            };
            self.differences.added = self.services.environment.run_blocking(SUM_WORK_CLASS, add_totals).await;
        }
        Ok(self.unread_totals.keys().next().copied())
    }

    /// Adds the counters up to `until_ms`, and lists the totals.
    async fn start_reading(&mut self, until_ms: u64) -> Result<()> {
        let from_ms = std::mem::replace(&mut self.time_ms, until_ms);
        let summed_ms = from_ms..until_ms.min(self.summed_until_ms);
        self.differences
            .added
            .add_counters(&sum_counters(&self.changes.added, summed_ms.clone()));
        self.differences
            .removed
            .add_counters(&sum_counters(&self.changes.removed, summed_ms));
        let results = self
            .correction
            .results
            .iter()
            .filter(|result| from_ms < result.end_ms && result.end_ms <= until_ms);
        let (mut blobs, mut end_ms) = (Vec::new(), 0);
        for result in results {
            end_ms = result.end_ms;
            match &result.totals_manifest {
                Some(manifest) => blobs.extend(self.services.storage.read_manifest(manifest).await?.totals),
                None => blobs.extend_from_slice(&result.totals),
            }
        }
        let size_bytes: u64 = blobs.iter().map(|blob| blob.length).sum();
        let is_divided = end_ms.saturating_sub(from_ms.max(self.correction.time_ms.start)) > MAX_UNDIVIDED_MS
            && size_bytes >= get_limits().target_page_bytes as u64 / MIN_DIVIDED_SIZE_DIVISOR;
        for blob in blobs {
            let first_hour_ms = if is_divided {
                self.find_first_hour(&blob).await?
            } else {
                Some(0)
            };
            if let Some(hour_start_ms) = first_hour_ms {
                self.unread_totals.entry(hour_start_ms).or_default().push(blob);
            }
        }
        Ok(())
    }

    async fn find_first_hour(&self, blob: &BlobRef) -> Result<Option<u64>> {
        let content = self.services.storage.get_blob(blob).await?;
        let find_hour = move || Ok(Totals::decode(&content)?.find_first_hour());
        self.services.environment.run_blocking(SUM_WORK_CLASS, find_hour).await
    }
}
