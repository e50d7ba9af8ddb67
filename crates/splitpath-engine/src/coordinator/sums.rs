//! The sums of all commits so far, by hour.

use crate::services::Services;
use anyhow::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use splitpath_record::time::{HOUR_MS, align_down};
use splitpath_record::{BlobRef, JoinSettings, StreamId};
use splitpath_report::{BatchRange, HourContent, Interval, Totals, decode_concatenated, encode_versioned};
use splitpath_runtime::{WorkClass, get_limits};
use splitpath_state::processing::{
    BlobPurpose, InputCounters, PolicySchedule, StoredSums, Withdrawal, subtract_counters,
};
use std::collections::BTreeMap;
use std::ops::Range;

/// Sums are short and a report waits for them, so they do not queue behind the join.
pub(super) const SUM_WORK_CLASS: WorkClass = WorkClass::Urgent;

#[derive(Clone, Default)]
pub(super) struct HourSums(pub BTreeMap<u64, HourContent>);

impl HourSums {
    /// Reads consecutive results of [`store_blobs`](Self::store_blobs). All but the last contribute only their totals.
    pub async fn load_blobs(services: &Services, blobs: &[BlobRef]) -> Result<Self> {
        let loads = split_addends(blobs).map(|addend| Self::load_addend(services, addend).boxed());
        let thread_count = services.environment.host.get_compute_thread_count();
        let mut addends = stream::iter(Vec::from_iter(loads)).buffered(thread_count.max(2));
        let mut sums = Self::default();
        while let Some(next) = addends.try_next().await? {
            sums = match sums.0.is_empty() {
                true => next,
                false => {
                    (services
                        .environment
                        .run_blocking(SUM_WORK_CLASS, || next.with_totals_of(sums)))
                    .await
                }
            };
        }
        Ok(sums)
    }

    /// Reads an element of `split_addends`.
    async fn load_addend(services: &Services, blobs: &[BlobRef]) -> Result<Self> {
        let pieces = try_join_all(blobs.iter().map(|blob| services.storage.get_blob(blob))).await?;
        let add_parts = move || {
            // Each copy of the sums is freed before the next is made.
            let content = { pieces }.concat();
            let parts = decode_concatenated(&{ content })?.into_iter().map(Self);
            Ok(parts.fold(Self::default(), |sums, next| next.with_totals_of(sums)))
        };
        services.environment.run_blocking(SUM_WORK_CLASS, add_parts).await
    }

    /// Adds only the totals of `earlier`, and its prepared intervals. They are not copied, so they may be large.
    pub fn with_totals_of(mut self, earlier: Self) -> Self {
        for (hour_start_ms, mut earlier) in earlier.0 {
            let hour = self.get_hour_mut(hour_start_ms);
            earlier.totals.merge(&hour.totals);
            (hour.totals, hour.ended_intervals) = (earlier.totals, earlier.ended_intervals);
        }
        self
    }

    pub async fn store_blobs(self, services: &Services, purpose: BlobPurpose) -> Result<StoredSums> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let content = Bytes::from(
            services
                .environment
                .run_blocking(SUM_WORK_CLASS, move || encode_versioned(&self.0))
                .await,
        );
        let pieces = content
            .chunks(get_limits().target_page_bytes)
            .map(|piece| content.slice_ref(piece));
        try_join_all(pieces.map(|piece| services.storage.put_blob(piece, purpose))).await
    }

    pub fn add_totals(&mut self, totals: &Totals) {
        for (hour_start_ms, totals) in totals.split_by_hour() {
            let sums = &mut self.get_hour_mut(hour_start_ms).totals;
            sums.merge(&totals);
            sums.sum_sparse_addends();
        }
    }

    pub fn add_counters(&mut self, counters: &InputCounters) {
        for (&(time_ms, tap), &traffic) in &counters.traffic {
            self.get_hour_mut(time_ms).add_tap_counters(time_ms, tap, traffic);
        }
        for (&(time_ms, tap), &withdrawn) in &counters.withdrawn {
            *self
                .get_hour_mut(time_ms)
                .withdrawn
                .entry((Interval::from_time_ms(time_ms), tap))
                .or_default() += withdrawn;
        }
        for (&(time_ms, tap), &added) in &counters.added {
            *self
                .get_hour_mut(time_ms)
                .added
                .entry((Interval::from_time_ms(time_ms), tap))
                .or_default() += added;
        }
        for (&(time_ms, tap), &quality) in &counters.quality {
            *self
                .get_hour_mut(time_ms)
                .source_quality
                .entry((Interval::from_time_ms(time_ms), tap))
                .or_default() += quality;
        }
    }

    pub fn apply_masks<'a>(&mut self, withdrawals: impl IntoIterator<Item = &'a Withdrawal>) {
        for withdrawal in withdrawals {
            let mask_ms = withdrawal.get_mask_ms();
            for (_, hour) in self.0.range_mut(align_down(mask_ms.start, HOUR_MS)..mask_ms.end) {
                hour.withdraw_records(withdrawal.request.tap, &mask_ms);
            }
        }
    }

    /// Adds those hours of `other` that start in `hours_ms`.
    pub fn merge_hours(&mut self, other: &Self, hours_ms: Range<u64>) {
        for (&hour_start_ms, added) in other.0.range(hours_ms) {
            let hour = self.get_hour_mut(hour_start_ms);
            hour.totals.merge(&added.totals);
            for (key, counters) in &added.tap_counters {
                *hour.tap_counters.entry(*key).or_default() += *counters;
            }
            for (key, quality) in &added.source_quality {
                *hour.source_quality.entry(*key).or_default() += *quality;
            }
            for (key, counters) in &added.withdrawn {
                *hour.withdrawn.entry(*key).or_default() += *counters;
            }
            for (key, counters) in &added.added {
                *hour.added.entry(*key).or_default() += *counters;
            }
            added
                .batches
                .iter()
                .for_each(|range| cover_batches(hour, range.clone()));
            for rules in &added.rules_digests {
                push_unique(&mut hour.rules_digests, rules);
            }
            added.notes.iter().for_each(|note| push_unique(&mut hour.notes, note));
        }
    }

    /// Subtracts the tap counters and defects of those hours of `removed` that start in `hours_ms`.
    pub fn subtract_counters(&mut self, removed: &Self, hours_ms: Range<u64>) {
        for (&hour_start_ms, removed) in removed.0.range(hours_ms) {
            let hour = self.get_hour_mut(hour_start_ms);
            subtract_counters(&mut hour.tap_counters, &removed.tap_counters);
            super::legacy_defects::align_defects(hour, removed);
            subtract_counters(&mut hour.source_quality, &removed.source_quality);
        }
    }

    /// Records that all hours cover the first `batch_count` batches of `stream`. It stays covered after it has expired.
    pub fn add_batches(&mut self, stream: StreamId, batch_count: u64) {
        self.0.values_mut().for_each(|hour| {
            cover_batches(
                hour,
                BatchRange {
                    stream,
                    sequences: 0..batch_count,
                },
            )
        });
    }

    /// Makes each hour name the rules that `policies` has for its flows.
    ///
    /// An open hour gets its final list from the span that closes it.
    pub fn set_rules(&mut self, policies: &PolicySchedule, settings: &JoinSettings) {
        for (hour_start_ms, hour) in &mut self.0 {
            let input_start_ms = hour_start_ms + settings.get_lookahead_ms();
            hour.rules_digests = policies.list_rules(input_start_ms..input_start_ms + HOUR_MS);
        }
    }

    pub fn get_hour_mut(&mut self, time_ms: u64) -> &mut HourContent {
        self.0
            .entry(align_down(time_ms, HOUR_MS))
            .or_insert_with_key(|&hour_start_ms| HourContent::new(hour_start_ms))
    }
}

/// Divides stored sums into addends that contribute only their totals, and a rest that can be loaded by itself.
pub(super) fn split_last_addend(blobs: &[BlobRef]) -> (&[BlobRef], &[BlobRef]) {
    blobs.split_at(blobs.len() - split_addends(blobs).last().map_or(0, <[_]>::len))
}

/// Divides stored sums into ranges that can be loaded by themselves. An addend that fills its last page joins the next.
pub(super) fn split_addends(blobs: &[BlobRef]) -> impl Iterator<Item = &[BlobRef]> {
    let page_bytes = get_limits().target_page_bytes as u64;
    blobs.split_inclusive(move |blob| blob.length < page_bytes)
}

fn cover_batches(hour: &mut HourContent, added: BatchRange) {
    match hour.batches.binary_search_by_key(&added.stream, |known| known.stream) {
        Ok(index) => {
            let known = &mut hour.batches[index].sequences;
            known.end = known.end.max(added.sequences.end);
        }
        Err(index) => hour.batches.insert(index, added),
    }
}

pub(super) fn push_unique<T: Clone + PartialEq>(values: &mut Vec<T>, value: &T) {
    if !values.contains(value) {
        values.push(value.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_addend_starts_after_the_last_partial_page_of_the_others() {
        let page = get_limits().target_page_bytes as u64;
        for (lengths, expected_index) in [
            (&[][..], 0),
            (&[5], 0),
            (&[page, page, 5], 0),
            (&[page, 5, 5], 2),
            (&[5, page, 5, page, 5], 3),
        ] {
            let create_blob = |&length| BlobRef {
                digest: Default::default(),
                length,
                holders: Vec::new(),
            };
            let blobs = Vec::from_iter(lengths.iter().map(create_blob));
            assert_eq!(split_last_addend(&blobs), blobs.split_at(expected_index));
        }
    }
}
