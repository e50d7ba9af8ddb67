//! Derives the time of one file of another collector from the bulk of its rows, so that a few rows cannot move it.

use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;

/// Beyond this, the width of an exporter's buckets doubles.
const MAX_BUCKET_COUNT: usize = 256;
/// At most this fraction of the rows, at either end, does not belong to the bulk.
const OUTLIER_DIVISOR: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RowTimes {
    pub first_start_ms: u64,
    pub first_end_ms: u64,
    pub last_end_ms: u64,
    /// When the collector received the first and the last row, which decides their file. 0 if that is unknown.
    #[serde(with = "splitpath_record::since_v5")]
    pub received_ms: [u64; 2],
}

impl RowTimes {
    /// Returns the times at which the file was open for its first and its last row.
    pub fn get_received_ms(&self) -> [u64; 2] {
        self.received_ms
            .map(|time_ms| if time_ms > 0 { time_ms } else { self.last_end_ms })
    }

    /// Returns the first end that does not precede the file's rotation.
    pub fn get_opening_ms(&self) -> u64 {
        self.received_ms[0].clamp(self.first_end_ms, self.last_end_ms)
    }
}

/// Rows with similar ends.
#[derive(Clone, Copy)]
struct Bucket {
    row_count: u64,
    times: RowTimes,
}

impl Bucket {
    fn merge_with(self, other: Self) -> Self {
        let [left, right] = [self.times, other.times];
        let first_received_ms = match [left.received_ms[0], right.received_ms[0]] {
            [0, time_ms] | [time_ms, 0] => time_ms,
            [left_ms, right_ms] => left_ms.min(right_ms),
        };
        Self {
            row_count: self.row_count + other.row_count,
            times: RowTimes {
                first_start_ms: left.first_start_ms.min(right.first_start_ms),
                first_end_ms: left.first_end_ms.min(right.first_end_ms),
                last_end_ms: left.last_end_ms.max(right.last_end_ms),
                received_ms: [first_received_ms, left.received_ms[1].max(right.received_ms[1])],
            },
        }
    }
}

fn merge_buckets(buckets: &[Bucket]) -> Bucket {
    (buckets.iter().copied().reduce(Bucket::merge_with)).expect("an exporter has a row")
}

/// Splits `buckets` wherever no row ends for over `max_silence_ms`.
fn split_buckets(buckets: &[Bucket], max_silence_ms: u64) -> impl Iterator<Item = &[Bucket]> {
    buckets.chunk_by(move |left, right| right.times.first_end_ms <= left.times.last_end_ms + max_silence_ms)
}

/// Returns the bucket at which the first `row_count` rows of `buckets` are exceeded.
fn find_quantile<'a>(mut buckets: impl Iterator<Item = &'a Bucket>, row_count: u64) -> RowTimes {
    let mut sum = 0;
    let bucket = buckets.find(|bucket| {
        sum += bucket.row_count;
        sum > row_count
    });
    bucket.expect("row_count is below the number of rows").times
}

/// The rows of one exporter, by `end_ms >> shift`.
#[derive(Clone, Default)]
struct EndHistogram {
    shift: u32,
    buckets: BTreeMap<u64, Bucket>,
}

impl EndHistogram {
    fn add_bucket(&mut self, added: Bucket) {
        (self.buckets.entry(added.times.last_end_ms >> self.shift))
            .and_modify(|bucket| *bucket = bucket.merge_with(added))
            .or_insert(added);
        if self.buckets.len() > MAX_BUCKET_COUNT {
            self.shift += 1;
            (std::mem::take(&mut self.buckets).into_values()).for_each(|bucket| self.add_bucket(bucket));
        }
    }

    fn compute_times(&self) -> RowTimes {
        let buckets = Vec::from_iter(self.buckets.values().copied());
        // Of rows that are further apart than one rotation can explain, the fewer ones are misdated.
        let max_silence_ms = match merge_buckets(&buckets).times.received_ms {
            [0, _] => DAY_MS,
            [first_ms, last_ms] => DAY_MS.min(last_ms - first_ms + HOUR_MS),
        };
        let groups = split_buckets(&buckets, max_silence_ms).map(|group| (merge_buckets(group), group));
        let (total, buckets) = groups
            .min_by_key(|(Bucket { row_count, times }, _)| {
                (Reverse(*row_count), times.last_end_ms.abs_diff(times.received_ms[1]))
            })
            .expect("an exporter has a row");
        let outlier_count = total.row_count / OUTLIER_DIVISOR;
        let low_ms = find_quantile(buckets.iter(), outlier_count).first_end_ms;
        let high_ms = find_quantile(buckets.iter().rev(), outlier_count).last_end_ms;
        let mut groups = split_buckets(buckets, INTERVAL_MS.max(high_ms - low_ms)).map(merge_buckets);
        let mut times = (groups.find(|group| group.times.last_end_ms >= low_ms))
            .expect("a group has the quantile")
            .times;
        // The rows of idle flows end before their file begins. They show how far back those of a missing file can reach.
        let is_idle =
            |other: &RowTimes| (times.first_end_ms.saturating_sub(HOUR_MS)..low_ms).contains(&other.last_end_ms);
        let idle_times = buckets.iter().map(|bucket| bucket.times).filter(is_idle);
        times.first_start_ms = idle_times.fold(times.first_start_ms, |min_ms, idle| min_ms.min(idle.first_start_ms));
        times.first_end_ms = times.received_ms[0].clamp(times.first_end_ms, low_ms);
        times
    }
}

/// The times of one file's rows, by exporter.
#[derive(Clone, Default)]
pub struct FileRows(BTreeMap<Option<IpAddr>, EndHistogram>);

impl FileRows {
    pub(crate) fn add_row(&mut self, exporter: Option<IpAddr>, start_ms: u64, end_ms: u64, received_ms: Option<u64>) {
        self.0.entry(exporter).or_default().add_bucket(Bucket {
            row_count: 1,
            times: RowTimes {
                first_start_ms: start_ms,
                first_end_ms: end_ms,
                last_end_ms: end_ms,
                received_ms: [received_ms.unwrap_or(0); 2],
            },
        });
    }

    /// Returns whole intervals that include each row of `exporter`, from its start to its end.
    pub(super) fn collect_row_ms(&self, exporter: Option<IpAddr>) -> SequenceSet {
        let buckets = (self.0.get(&exporter).into_iter()).flat_map(|histogram| histogram.buckets.values());
        SequenceSet::from_iter(buckets.map(|bucket| bucket.times.first_start_ms..bucket.times.last_end_ms + 1))
            .align_ranges(INTERVAL_MS)
    }

    pub(super) fn iter_times(&self) -> impl Iterator<Item = (Option<IpAddr>, RowTimes)> {
        (self.0.iter()).map(|(&exporter, histogram)| (exporter, histogram.compute_times()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_000;
    const LAST_MS: u64 = START_MS + INTERVAL_MS - 1000;

    /// Returns the first start, the first end and the last end of a file with the rows `(end_ms, received_ms)`.
    fn compute_bounds(rows: impl IntoIterator<Item = (u64, Option<u64>)>) -> [u64; 3] {
        let mut file_rows = FileRows::default();
        (rows.into_iter()).for_each(|(end_ms, received_ms)| file_rows.add_row(None, end_ms, end_ms, received_ms));
        let (_, times) = file_rows.iter_times().next().unwrap();
        [times.first_start_ms, times.first_end_ms, times.last_end_ms]
    }

    fn iter_ends() -> impl Iterator<Item = u64> {
        (START_MS..=LAST_MS).step_by(1000)
    }

    #[test]
    fn outliers_do_not_move_the_ends() {
        let idle_ms = START_MS - 600_000;
        let outliers_ms = [
            idle_ms,
            START_MS - 2 * HOUR_MS,
            LAST_MS + 600_000,
            START_MS + 50 * DAY_MS,
        ];
        let rows = iter_ends().chain(outliers_ms).map(|end_ms| (end_ms, None));
        assert_eq!(compute_bounds(rows), [idle_ms, START_MS, LAST_MS]);
    }

    #[test]
    fn receive_times_exclude_a_continuous_tail_of_idle_flows() {
        let idle_rows = (1..=20).map(|index| (START_MS - index * 30_000, Some(START_MS + 1000)));
        let rows = iter_ends().map(|end_ms| (end_ms, Some(end_ms))).chain(idle_rows);
        assert_eq!(compute_bounds(rows), [START_MS - 600_000, START_MS, LAST_MS]);
    }

    #[test]
    fn receive_time_decides_between_two_rows() {
        for other_ms in [START_MS - 2 * HOUR_MS, START_MS + 2 * HOUR_MS] {
            let rows = [START_MS, other_ms].map(|end_ms| (end_ms, Some(START_MS)));
            assert_eq!(compute_bounds(rows), [START_MS; 3]);
        }
    }

    #[test]
    fn burst_keeps_the_other_rows() {
        let rows = (iter_ends().step_by(23)).chain([START_MS + 100_000; 1000]);
        assert_eq!(
            compute_bounds(rows.map(|end_ms| (end_ms, None))),
            [START_MS, START_MS, LAST_MS]
        );
    }
}
