//! Statistics of a series of 5-minute byte counts.

use serde::{Deserialize, Serialize};
use splitpath_record::Direction;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use utoipa::ToSchema;

use super::compute_rate;

/// The traffic of one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DirectionUsage {
    pub bytes: i128,
    pub mean_bits_per_second: i128,
    pub p95_bits_per_second: i128,
    /// The highest 5-minute rate.
    pub peak_bits_per_second: i128,
}

/// The 12 consecutive intervals in which one direction carried the most bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BusyHour {
    pub start: String,
    pub direction: Direction,
    pub bits_per_second: i128,
}

/// The bytes of each published interval of a range. A series without traffic holds no samples.
#[derive(Clone, Default)]
pub(super) struct Series(Vec<i128>);

/// The number of highest samples that the 95th percentile ignores.
pub(super) fn count_discarded_samples(sample_count: usize) -> usize {
    sample_count / 20
}

impl Series {
    pub fn count_stored_samples(&self) -> usize {
        self.0.len()
    }

    pub fn add_bytes(&mut self, index: usize, sample_count: usize, bytes: i128) {
        self.0.resize(sample_count, 0);
        self.0[index] += bytes;
    }

    /// Replaces each sample with `combine` of it and the same interval's sample in `other`.
    pub fn combine_with(&mut self, other: &Self, combine: impl Fn(i128, i128) -> i128) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(sample, other)| *sample = combine(*sample, *other));
    }

    /// The bytes of the highest sample that remains after the highest 5% are discarded.
    pub fn find_p95_bytes(&self) -> i128 {
        let Some(last_index) = self.0.len().checked_sub(1) else { return 0 };
        *self.0.clone().select_nth_unstable(last_index - count_discarded_samples(self.0.len())).1
    }

    pub fn compute_usage(&self) -> DirectionUsage {
        let bytes = self.0.iter().sum();
        DirectionUsage {
            bytes,
            mean_bits_per_second: compute_rate(bytes, self.0.len() as u64 * INTERVAL_MS),
            p95_bits_per_second: compute_rate(self.find_p95_bytes(), INTERVAL_MS),
            peak_bits_per_second: compute_rate(self.0.iter().copied().max().unwrap_or(0), INTERVAL_MS),
        }
    }

    /// The bytes and first index of the earliest busiest hour, if the series has an hour of samples.
    pub fn find_busy_hour(&self) -> Option<(i128, usize)> {
        let sums = self.0.windows((HOUR_MS / INTERVAL_MS) as usize).map(|window| window.iter().sum::<i128>());
        sums.enumerate().rev().max_by_key(|&(_, bytes)| bytes).map(|(index, bytes)| (bytes, index))
    }
}
