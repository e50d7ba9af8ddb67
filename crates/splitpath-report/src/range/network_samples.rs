//! Reads the 5-minute samples of some networks on a link or group.

use rustc_hash::FxHashMap;

use super::coverage::CoverageCollector;
use super::{Aggregator, LinkSeries, QueryError, RangeContext, RangeParameters, RangeQuery, SampleCoverage};
use crate::sparse::{list_sparse_sections, read_sparse_table};
use crate::table::RunKey;
use crate::{ClassDetail, Dimensions, SectionKind, SectionReader, SparseDimension, UNKNOWN_VALUE, UNLISTED_VALUE};
use splitpath_record::TapId;
use splitpath_record::time::HOUR_MS;

const DIMENSIONS: Dimensions = Dimensions::new(true, true, ClassDetail::None);
/// The bytes and packets of two directions.
const SAMPLE_BYTES: usize = 64;
/// Intervals times networks: four months of 100 networks.
const MAX_SAMPLE_COUNT: usize = 1 << 22;

/// Asks for [`NetworkSamples`].
pub struct NetworkSampleQuery {
    pub range: RangeParameters,
    /// A link or group.
    pub link: String,
    /// Distinct AS numbers.
    pub networks: Vec<u32>,
}

/// The coverage of these series says nothing.
pub struct NetworkSamples {
    /// In the order of the query.
    pub networks: Vec<NetworkSeries>,
    /// The sum of the networks that each hour does not list.
    pub unlisted: LinkSeries,
    /// The hours in which the link has traffic, and none of it has a network.
    pub unknown_hour_count: usize,
}

pub struct NetworkSeries {
    pub listed: LinkSeries,
    /// The intervals of each hour that does not list the network, and the most bytes that it can have in that hour.
    pub unlisted_hours: Vec<(std::ops::Range<usize>, i128)>,
}

pub struct NetworkSampleAggregator {
    collector: CoverageCollector,
    indexes: FxHashMap<u32, usize>,
    samples: NetworkSamples,
}

impl RangeQuery for NetworkSampleQuery {
    type Output = NetworkSamples;
    type Aggregator = NetworkSampleAggregator;

    fn get_range(&self) -> &RangeParameters {
        &self.range
    }

    fn create_aggregator(self, context: RangeContext) -> Result<NetworkSampleAggregator, QueryError> {
        let max_sample_count = MAX_SAMPLE_COUNT.min(context.memory_bytes / SAMPLE_BYTES);
        if self.networks.len() * context.count_intervals() > max_sample_count {
            return Err(QueryError(format!(
                "the range exceeds the limit of {max_sample_count} samples of all networks: use a shorter range or a \
                 lower top"
            )));
        }
        let empty = LinkSeries::new(vec![SampleCoverage::Inactive; context.count_intervals()]);
        let create_series = |_| NetworkSeries {
            listed: empty.clone(),
            unlisted_hours: Vec::new(),
        };
        Ok(NetworkSampleAggregator {
            collector: CoverageCollector::new(context, Some(&self.link))?,
            indexes: self.networks.iter().copied().zip(0..).collect(),
            samples: NetworkSamples {
                networks: self.networks.iter().map(create_series).collect(),
                unlisted: empty.clone(),
                unknown_hour_count: 0,
            },
        })
    }
}

impl Aggregator for NetworkSampleAggregator {
    type Output = NetworkSamples;

    fn list_sections(&self, _hour_start_ms: u64) -> Vec<SectionKind> {
        list_sparse_sections(SparseDimension::RemoteAs, DIMENSIONS).into()
    }

    fn add_version<R: SectionReader>(&mut self, version: &R) -> Result<(), R::Error> {
        let collector = &self.collector;
        let sum_links = |(interval, tap, direction): RunKey| {
            collector.find_selected_index(tap, interval.start_ms())?;
            Some((interval, TapId::default(), direction))
        };
        let table = read_sparse_table(version, SparseDimension::RemoteAs, DIMENSIONS, sum_links)?;
        let is_unknown = !table.cells.is_empty() && table.cells.iter().all(|&(_, value, _)| value == UNKNOWN_VALUE);
        self.samples.unknown_hour_count += usize::from(is_unknown);
        let NetworkSamples { networks, unlisted, .. } = &mut self.samples;
        let mut has_unlisted = false;
        for (key, value, counters) in table.cells {
            has_unlisted |= value == UNLISTED_VALUE;
            let series = match self.indexes.get(&value) {
                Some(&index) => &mut networks[index].listed,
                None if value == UNLISTED_VALUE => &mut *unlisted,
                None => continue,
            };
            if let Some(index) = collector.context.find_index(key.interval.start_ms()) {
                series.add_traffic(key.direction, index, counters.bytes, counters.packets);
            }
        }
        if let Some(values) = table.unlisted.filter(|_| has_unlisted) {
            let hour_start_ms = version.get_header().hour_start_ms;
            let intervals = collector.context.to_indexes(hour_start_ms..hour_start_ms + HOUR_MS);
            for (_, &index) in (self.indexes.iter()).filter(|(value, _)| !table.listed_values.contains(value)) {
                networks[index]
                    .unlisted_hours
                    .push((intervals.clone(), values.max_bytes));
            }
        }
        Ok(())
    }

    fn finish(self) -> Result<NetworkSamples, QueryError> {
        Ok(self.samples)
    }
}
