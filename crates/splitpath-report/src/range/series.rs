//! The 5-minute samples of a link or group, and their percentiles.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use splitpath_record::Direction;
use splitpath_record::time::INTERVAL_MS;
use utoipa::ToSchema;

use super::{RangeContext, SampleCounts, SampleCoverage};
use crate::units::compute_rate;

/// How the directions combine into the billable rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DirectionRule {
    /// The highest of the directions' separate 95th percentiles
    #[default]
    Max,
    /// The 95th percentile of each interval's highest direction
    MaxPerInterval,
    /// The 95th percentile of each interval's sum of all directions
    Sum,
    /// The 95th percentile of the inbound direction
    In,
    /// The 95th percentile of the outbound direction
    Out,
}

/// How a percentile treats intervals without records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum MissingRule {
    /// They are no samples
    #[default]
    Exclude,
    /// They are samples in which the link carried nothing
    Zero,
}

impl MissingRule {
    pub fn is_sample(self, coverage: SampleCoverage) -> bool {
        match coverage {
            SampleCoverage::Inactive => false,
            SampleCoverage::Measured | SampleCoverage::Partial => true,
            SampleCoverage::Unmeasured => self == Self::Zero,
        }
    }
}

/// A percentile in hundredths of a percent, from 1 to 10,000.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Percentile(pub u16);

impl Percentile {
    pub const P95: Self = Self(9500);

    /// The number of highest samples that this percentile ignores.
    pub fn count_discarded(self, sample_count: usize) -> usize {
        sample_count * (10_000 - usize::from(self.0)) / 10_000
    }

    /// Returns the highest sample that is not discarded. Nothing is interpolated.
    pub fn select_sample<T: Copy + PartialOrd>(self, samples: impl Iterator<Item = T>) -> Option<T> {
        let mut samples: Vec<_> = samples.collect();
        let index = samples.len().checked_sub(1 + self.count_discarded(samples.len()))?;
        Some(
            *samples
                .select_nth_unstable_by(index, |left, right| left.partial_cmp(right).expect("no sample is NaN"))
                .1,
        )
    }
}

/// One counter of each published interval of a range. It allocates nothing while all are zero.
#[derive(Clone, Default)]
struct Series(Vec<i128>);

impl Series {
    fn get_value(&self, index: usize) -> i128 {
        self.0.get(index).copied().unwrap_or(0)
    }

    fn add_value(&mut self, index: usize, interval_count: usize, value: i128) {
        if value != 0 {
            self.0.resize(interval_count, 0);
            self.0[index] += value;
        }
    }

    fn add_series(&mut self, other: &Self, indexes: Range<usize>) {
        if let Some(values) = other.0.get(indexes.clone()) {
            self.0.resize(other.0.len().max(self.0.len()), 0);
            self.0[indexes]
                .iter_mut()
                .zip(values)
                .for_each(|(sum, value)| *sum += value);
        }
    }
}

/// The published intervals of one link, or the sums of several links per interval.
#[derive(Clone, Default)]
pub struct LinkSeries {
    pub links: BTreeSet<String>,
    /// Those of `links` that have no direction for more than 0.1% of their bytes.
    pub undirected_links: Vec<String>,
    pub coverage: Vec<SampleCoverage>,
    /// Indexed by the discriminant of a [`Direction`].
    bytes: [Series; 3],
    packets: [Series; 3],
    /// Of all directions. In one link's series, it has only what its tap has counted.
    bytes_without_packets: Series,
}

/// One interval of a [`LinkSeries`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SampleRow {
    /// The start of the interval.
    pub time: String,
    pub coverage: SampleCoverage,
    /// Null if the interval is not a sample.
    pub in_bits_per_second: Option<i128>,
    pub out_bits_per_second: Option<i128>,
    pub in_bytes: i128,
    pub out_bytes: i128,
    pub unknown_direction_bytes: i128,
}

impl LinkSeries {
    /// Returns a series without traffic.
    pub fn new(coverage: Vec<SampleCoverage>) -> Self {
        Self {
            coverage,
            ..Self::default()
        }
    }

    pub fn get_bytes(&self, direction: Direction, index: usize) -> i128 {
        self.bytes[direction as usize].get_value(index)
    }

    /// Returns 0 unless the query asked for packets.
    pub fn get_packets(&self, direction: Direction, index: usize) -> i128 {
        self.packets[direction as usize].get_value(index)
    }

    /// The bytes without a direction, inbound and outbound.
    pub fn get_interval_bytes(&self, index: usize) -> [i128; 3] {
        self.bytes.each_ref().map(|series| series.get_value(index))
    }

    pub fn sum_bytes(&self, direction: Direction, indexes: Range<usize>) -> i128 {
        self.bytes[direction as usize]
            .0
            .get(indexes)
            .unwrap_or_default()
            .iter()
            .sum()
    }

    pub fn add_traffic(&mut self, direction: Direction, index: usize, bytes: i128, packets: i128) {
        self.bytes[direction as usize].add_value(index, self.coverage.len(), bytes);
        self.packets[direction as usize].add_value(index, self.coverage.len(), packets);
    }

    pub(super) fn add_bytes_without_packets(&mut self, index: usize, bytes: i128) {
        self.bytes_without_packets.add_value(index, self.coverage.len(), bytes);
    }

    /// Adds the intervals `indexes` of `other`. `has_packets` says whether the query asked for packets.
    pub(super) fn add_intervals(&mut self, other: &Self, indexes: Range<usize>, has_packets: bool) {
        let sums = self.bytes.iter_mut().chain(&mut self.packets);
        sums.zip(other.bytes.iter().chain(&other.packets))
            .for_each(|(sum, added)| sum.add_series(added, indexes.clone()));
        for index in indexes.clone().filter(|_| has_packets) {
            // Before cluster version 5, taps did not count these bytes, and only a direction without any packet shows them.
            let directions = other.bytes.iter().zip(&other.packets);
            let directions = directions.filter(|(_, packets)| packets.get_value(index) == 0);
            let evident_bytes = directions.map(|(bytes, _)| bytes.get_value(index)).sum();
            self.add_bytes_without_packets(index, other.bytes_without_packets.get_value(index).max(evident_bytes));
        }
        indexes.for_each(|index| self.coverage[index] = self.coverage[index].max(other.coverage[index]));
    }

    /// Adds `byte_count` bytes for each packet.
    pub fn add_framing(&mut self, byte_count: i128) {
        for (bytes, packets) in self.bytes.iter_mut().zip(&self.packets) {
            for (index, packet_count) in packets.0.iter().enumerate() {
                bytes.add_value(index, packets.0.len(), packet_count * byte_count);
            }
        }
    }

    /// Records can be sent for a time in which their tap was retired or not yet added.
    pub(super) fn is_active_or_used(&self, index: usize) -> bool {
        self.coverage[index] != SampleCoverage::Inactive || self.get_interval_bytes(index) != [0; 3]
    }

    /// Whether more than 0.1% of a sum's bytes in the intervals `indexes` have no packet count.
    pub fn lacks_packet_counts(&self, indexes: Range<usize>) -> bool {
        let sum_bytes = |series: &Series| series.0.get(indexes.clone()).unwrap_or_default().iter().sum::<i128>();
        sum_bytes(&self.bytes_without_packets) * 1000 > self.bytes.iter().map(sum_bytes).sum()
    }

    pub fn count_samples(&self) -> SampleCounts {
        self.coverage.iter().copied().collect()
    }

    pub fn iter_sample_indexes(&self, missing: MissingRule) -> impl Iterator<Item = usize> + Clone {
        (0..self.coverage.len()).filter(move |&index| missing.is_sample(self.coverage[index]))
    }

    /// Returns the bytes of the billable sample, or `None` without samples. Under `max` and `max-per-interval`, bytes
    /// without a direction count as a third direction if `has_third_direction`, and otherwise not at all.
    pub fn find_billable_bytes(
        &self,
        rule: DirectionRule,
        percentile: Percentile,
        missing: MissingRule,
        has_third_direction: bool,
    ) -> Option<i128> {
        let select_bytes = |combine: &dyn Fn([i128; 3]) -> i128| {
            percentile.select_sample(
                self.iter_sample_indexes(missing)
                    .map(|index| combine(self.get_interval_bytes(index))),
            )
        };
        let directions = usize::from(!has_third_direction)..3;
        match rule {
            DirectionRule::Max => directions
                .filter_map(|direction| select_bytes(&|bytes| bytes[direction]))
                .max(),
            DirectionRule::MaxPerInterval => {
                select_bytes(&|bytes| bytes[directions.clone()].iter().copied().fold(0, Ord::max))
            }
            DirectionRule::Sum => select_bytes(&|bytes| bytes.iter().sum()),
            DirectionRule::In => select_bytes(&|bytes| bytes[Direction::In as usize]),
            DirectionRule::Out => select_bytes(&|bytes| bytes[Direction::Out as usize]),
        }
    }

    /// Returns why `rule` gives no billable rate, with the remedy.
    pub fn describe_missing_directions(&self, rule: DirectionRule) -> Option<String> {
        (rule != DirectionRule::Sum && !self.undirected_links.is_empty()).then(|| {
            format!(
                "more than 0.1% of the bytes of {} have no direction. Give the tap --interface or --subscriber-prefix \
                 (for past records, withdraw them and send them again), or use the direction rule sum",
                self.undirected_links.join(", ")
            )
        })
    }

    /// Returns the intervals that are active or have traffic.
    pub fn list_sample_rows(&self, context: &RangeContext, missing: MissingRule) -> Vec<SampleRow> {
        let rows = self.coverage.iter().enumerate().filter_map(|(index, &coverage)| {
            let [unknown_direction_bytes, in_bytes, out_bytes] = self.get_interval_bytes(index);
            let get_rate = |bytes| missing.is_sample(coverage).then(|| compute_rate(bytes, INTERVAL_MS));
            self.is_active_or_used(index).then(|| SampleRow {
                time: context.format_start(index),
                coverage,
                in_bits_per_second: get_rate(in_bytes),
                out_bits_per_second: get_rate(out_bytes),
                in_bytes,
                out_bytes,
                unknown_direction_bytes,
            })
        });
        rows.collect()
    }
}
