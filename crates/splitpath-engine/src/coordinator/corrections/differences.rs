//! Sums a correction's differences in order of time, so that only the hours that are still open are in memory.

use super::changed_input::{ChangedInput, TapExtents};
use crate::coordinator::reduction::sum_totals;
use crate::coordinator::sums::{HourSums, SUM_WORK_CLASS};
use crate::services::Services;
use anyhow::Result;
use splitpath_state::processing::{Correction, InputCounters};
use std::ops::Range;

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
    /// The differences that the input before `time_ms` causes, except those that the caller has taken.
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
            differences: HourDifferences::default(),
        }
    }

    /// Adds the differences up to `until_ms`, which is inside no stage.
    pub async fn advance_to(&mut self, until_ms: u64) -> Result<()> {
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
        let mut blobs = Vec::new();
        for result in results {
            match &result.totals_manifest {
                Some(manifest) => blobs.extend(self.services.storage.read_manifest(manifest).await?.totals),
                None => blobs.extend_from_slice(&result.totals),
            }
        }
        if !blobs.is_empty() {
            let totals = sum_totals(self.services, blobs).await?;
            let mut added = std::mem::take(&mut self.differences.added);
            let add_totals = move || {
                added.add_totals(&totals);
                added
            };
            self.differences.added = self.services.environment.run_blocking(SUM_WORK_CLASS, add_totals).await;
        }
        Ok(())
    }
}
