//! Delays a live source's watermark by the steady lateness of its records, which then need no correction.
//!
//! A wrong estimate costs time or a correction, never exactness. See journal/design/extra-delay.md.

use bytes::{Buf, BufMut, Bytes};
use splitpath_record::BlockInfo;
use splitpath_record::time::{HOUR_MS, SLICE_MS};
use std::collections::BTreeMap;

/// Records are counted for one to two such periods of watermark time.
const COUNTING_PERIOD_MS: u64 = 15 * 60_000;
/// A delay lasts for one to two such periods after it was last needed.
const DELAY_PERIOD_MS: u64 = HOUR_MS;
/// A delay must be needed by one in this many records. The few beyond it are corrected.
const SHARE_DIVISOR: u64 = 50_000;
/// On a quiet link, a single record exceeds that share.
const MIN_RECORD_COUNT: u64 = 20;
/// One delayed message or file is no steady lateness, so the records must arrive at this many different watermarks.
const MIN_ARRIVAL_COUNT: u64 = 3;
/// Ends a position that has the delay after the source's own part. 0.2.0 ignores such bytes.
const TRAILER_MAGIC: &[u8] = b"\xffDELAY\xff\x01";
/// The period's number and two delays.
const TRAILER_CONTENT_BYTES: usize = 3 * size_of::<u64>();

/// A value for the current period of watermark time, and one for the period before it.
#[derive(Default)]
struct RecentPeriods<T> {
    number: u64,
    values: [T; 2],
}

impl<T: Default> RecentPeriods<T> {
    /// Returns the value of the period `number`, which becomes the current one unless it is earlier.
    fn advance_to(&mut self, number: u64) -> &mut T {
        for _ in 0..number.saturating_sub(self.number).min(2) {
            self.values[1] = std::mem::take(&mut self.values[0]);
        }
        self.number = self.number.max(number);
        &mut self.values[0]
    }
}

/// The records that need one delay or a longer one.
#[derive(Default)]
struct LateRecords {
    record_count: u64,
    arrival_count: u64,
    last_watermark_ms: u64,
}

#[derive(Default)]
struct LatenessHistogram {
    total_count: u64,
    by_delay_ms: BTreeMap<u64, LateRecords>,
}

#[derive(Default)]
pub(crate) struct ExtraDelay {
    max_delay_ms: u64,
    /// The only part that is saved.
    delays_ms: RecentPeriods<u64>,
    counts: RecentPeriods<LatenessHistogram>,
    /// The watermark of the previous batch, as the source stated it.
    source_watermark_ms: u64,
    /// The same, as it is saved.
    delayed_watermark_ms: u64,
}

/// Returns a saved position without the delay's trailer, and the content of its trailer.
pub(crate) fn split_delay(position: &Bytes) -> (Bytes, Option<&[u8; TRAILER_CONTENT_BYTES]>) {
    match position.strip_suffix(TRAILER_MAGIC).and_then(<[u8]>::split_last_chunk) {
        Some((source_position, content)) => (position.slice_ref(source_position), Some(content)),
        None => (position.clone(), None),
    }
}

impl ExtraDelay {
    /// Continues with the delay of the saved `position`. A `max_delay_ms` of 0 only keeps it for a later run.
    pub fn resume_from(position: &Bytes, max_delay_ms: u64) -> Self {
        let decode_delays = |mut content: &[u8]| RecentPeriods {
            number: content.get_u64_le(),
            values: [content.get_u64_le(), content.get_u64_le()],
        };
        Self {
            max_delay_ms,
            delays_ms: split_delay(position)
                .1
                .map(|content| decode_delays(content))
                .unwrap_or_default(),
            ..Self::default()
        }
    }

    /// Returns the position to save for `source_position`.
    pub fn extend_position(&self, source_position: &Bytes) -> Bytes {
        let RecentPeriods {
            number,
            values: [current_ms, previous_ms],
        } = self.delays_ms;
        if current_ms.max(previous_ms) == 0 {
            return source_position.clone();
        }
        let mut position = source_position.to_vec();
        [number, current_ms, previous_ms]
            .into_iter()
            .for_each(|word| position.put_u64_le(word));
        position.extend(TRAILER_MAGIC);
        position.into()
    }

    pub fn get_delay_ms(&self) -> u64 {
        let [current_ms, previous_ms] = self.delays_ms.values;
        current_ms.max(previous_ms).min(self.max_delay_ms)
    }

    /// Counts the `blocks` of a batch that is saved with `delayed_watermark_ms` in place of `source_watermark_ms`.
    pub fn add_batch(&mut self, blocks: &[BlockInfo], source_watermark_ms: u64, delayed_watermark_ms: u64) {
        if self.max_delay_ms > 0 && self.source_watermark_ms > 0 {
            self.count_records(blocks);
            let needed_ms = self.find_needed_delay_ms();
            if needed_ms > self.get_delay_ms() {
                tracing::warn!(
                    "records steadily arrive after --max-delay, so the watermark waits {} s longer",
                    needed_ms / 1000
                );
            }
            let delay_ms = self.delays_ms.advance_to(self.source_watermark_ms / DELAY_PERIOD_MS);
            *delay_ms = needed_ms.max(*delay_ms);
        }
        self.source_watermark_ms = self.source_watermark_ms.max(source_watermark_ms);
        self.delayed_watermark_ms = delayed_watermark_ms;
    }

    fn count_records(&mut self, blocks: &[BlockInfo]) {
        let watermark_ms = self.source_watermark_ms;
        let counts = self.counts.advance_to(watermark_ms / COUNTING_PERIOD_MS);
        for block in blocks {
            counts.total_count += u64::from(block.record_count);
            let slice_count = watermark_ms.saturating_sub(block.slice_start_ms) / SLICE_MS;
            if slice_count > self.max_delay_ms.div_ceil(SLICE_MS) {
                continue;
            }
            // Late records of a slice that is still open predict later ones, before any needs a correction.
            let is_onset = block.is_late && block.slice_start_ms + SLICE_MS > self.delayed_watermark_ms;
            for index in 1..=slice_count + u64::from(is_onset) {
                let late = counts.by_delay_ms.entry(index * SLICE_MS).or_default();
                late.record_count += u64::from(block.record_count);
                late.arrival_count += u64::from(late.last_watermark_ms < watermark_ms);
                late.last_watermark_ms = watermark_ms;
            }
        }
    }

    fn find_needed_delay_ms(&self) -> u64 {
        let periods = &self.counts.values;
        let total_count: u64 = periods.iter().map(|counts| counts.total_count).sum();
        let is_needed = |delay_ms: &&u64| {
            let late = periods.iter().filter_map(|counts| counts.by_delay_ms.get(delay_ms));
            late.clone().map(|late| late.arrival_count).sum::<u64>() >= MIN_ARRIVAL_COUNT
                && late.map(|late| late.record_count).sum::<u64>() >= MIN_RECORD_COUNT.max(total_count / SHARE_DIVISOR)
        };
        periods[0]
            .by_delay_ms
            .keys()
            .rfind(is_needed)
            .map_or(0, |&delay_ms| delay_ms.min(self.max_delay_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_DELAY_MS: u64 = 300_000;

    struct DelayedTap {
        delay: ExtraDelay,
        source_watermark_ms: u64,
        saved_watermark_ms: u64,
    }

    impl DelayedTap {
        fn start(max_delay_ms: u64) -> Self {
            Self {
                delay: ExtraDelay::resume_from(&Bytes::new(), max_delay_ms),
                source_watermark_ms: 100 * HOUR_MS,
                saved_watermark_ms: 0,
            }
        }

        /// Sends a batch per second, with a block for each (lateness in ms, record count) of `records`. Returns the
        /// number of records that followed the end of their slice.
        fn send_batches(&mut self, batch_count: u64, records: &[(i64, u32)]) -> u32 {
            let mut corrected_count = 0;
            for _ in 0..batch_count {
                let blocks = Vec::from_iter(records.iter().map(|&(lateness_ms, record_count)| {
                    let start_ms = self.source_watermark_ms.saturating_sub_signed(lateness_ms);
                    corrected_count +=
                        record_count * u32::from(start_ms / SLICE_MS < self.saved_watermark_ms / SLICE_MS);
                    BlockInfo {
                        slice_start_ms: start_ms / SLICE_MS * SLICE_MS,
                        is_late: start_ms < self.saved_watermark_ms,
                        record_count,
                        ..BlockInfo::default()
                    }
                }));
                self.source_watermark_ms += 1000;
                self.saved_watermark_ms = self
                    .saved_watermark_ms
                    .max(self.source_watermark_ms - self.delay.get_delay_ms());
                self.delay
                    .add_batch(&blocks, self.source_watermark_ms, self.saved_watermark_ms);
            }
            corrected_count
        }
    }

    const ON_TIME: (i64, u32) = (-10_000, 100_000);

    #[test]
    fn steady_lateness_is_covered_across_a_restart_and_expires_after_it_ends() {
        let records = [ON_TIME, (110_000, 100), (280_000, 1), (1_800_000, 10)];
        let mut tap = DelayedTap::start(MAX_DELAY_MS);
        assert!(tap.send_batches(300, &records) > 0);
        assert_eq!(tap.delay.get_delay_ms(), 120_000);

        let position = tap.delay.extend_position(&"source".into());
        assert_eq!(split_delay(&position).0, "source");
        tap.delay = ExtraDelay::resume_from(&position, MAX_DELAY_MS);
        assert_eq!(tap.send_batches(10_000, &records[..2]), 0);
        tap.send_batches(3600, &[ON_TIME]);
        assert_eq!(tap.delay.get_delay_ms(), 120_000);
        tap.send_batches(5400, &[ON_TIME]);
        assert_eq!(tap.delay.extend_position(&"source".into()), "source");
    }

    #[test]
    fn isolated_late_records_cause_no_delay() {
        for (batch_count, records) in [
            (1, [(0, 1), (90_000, 5000)]),
            (19, [(0, 1), (90_000, 1)]),
            (3600, [ON_TIME, (90_000, 1)]),
        ] {
            let mut tap = DelayedTap::start(MAX_DELAY_MS);
            tap.send_batches(5, &records[..1]);
            tap.send_batches(batch_count, &records);
            assert_eq!(tap.delay.get_delay_ms(), 0, "{records:?}");
        }
    }

    #[test]
    fn gradual_lateness_needs_no_correction() {
        let mut tap = DelayedTap::start(MAX_DELAY_MS);
        for second in 0..400 {
            assert_eq!(
                tap.send_batches(1, &[ON_TIME, (second * 500, 1000)]),
                0,
                "second {second}"
            );
        }
    }

    #[test]
    fn delay_never_exceeds_its_limit() {
        for max_delay_ms in [0, 10_000] {
            let mut tap = DelayedTap::start(max_delay_ms);
            tap.send_batches(100, &[(20_000, 100)]);
            assert_eq!(tap.source_watermark_ms - tap.saved_watermark_ms, max_delay_ms);
        }
    }
}
