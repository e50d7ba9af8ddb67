//! Reads the 5-minute samples of a range. Statements, bills, disputes and trends are all computed from them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use splitpath_record::{Direction, GroupMembers, LinkSettings, TapId, Timeline};
use utoipa::ToSchema;

use super::coverage::CoverageCollector;
use super::hour_samples::{HourSamples, SAMPLE_SECTIONS};
use super::version_marks::VersionMarks;
use super::{
    Aggregator, Coverage, LinkSeries, PendingTimes, QueryError, RangeContext, RangeParameters, RangeQuery,
    SampleCoverage,
};
use crate::{SectionKind, SectionReader, VersionHeader};

/// Intervals times links: three years of 24 links.
const MAX_SAMPLE_COUNT: usize = 1 << 23;
/// The byte counts of two directions.
const SAMPLE_BYTES: usize = 32;
/// A link has no billable rate if more than one in this many of its bytes has no direction.
const UNDIRECTED_TOLERANCE_DIVISOR: i128 = 1000;

/// What a row of a statement describes. The `link` rows sum to the total; groups can overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum UsageKind {
    Link,
    Group,
    Total,
}

/// Asks for a [`SampleSet`].
#[derive(Clone, Debug, Default)]
pub struct SampleQuery {
    pub range: RangeParameters,
    /// A link or group. `None` selects all links.
    pub link: Option<String>,
    pub has_packets: bool,
}

/// The samples of each selected link. A member of a selected group has them only while it is a member.
pub struct SampleSet {
    pub context: RangeContext,
    pub coverage: Coverage,
    pub selection: GroupMembers,
    /// The starts of the hours in which a selected link has estimated bytes.
    pub estimated_hours_ms: BTreeSet<u64>,
    has_packets: bool,
    links: BTreeMap<String, LinkSeries>,
}

impl SampleSet {
    /// Returns the selected links, followed by the group `requested_name` or, without one, by all groups of the range.
    pub fn iter_rows(&self, requested_name: Option<&str>) -> impl Iterator<Item = (UsageKind, &str, GroupMembers)> {
        let links = self.links.keys().map(|link| {
            (
                UsageKind::Link,
                link.as_str(),
                Timeline::new_constant([link.clone()].into()),
            )
        });
        let groups = self
            .context
            .links
            .groups
            .keys()
            .filter(move |name| requested_name.is_none_or(|requested| requested == *name));
        links.chain(groups.filter_map(|name| {
            Some((
                UsageKind::Group,
                name.as_str(),
                self.context.select_links(Some(name)).ok()?,
            ))
        }))
    }

    /// Sums, in each interval, the links that `members` has at that time.
    pub fn sum_links(&self, members: &GroupMembers) -> LinkSeries {
        let mut sum = LinkSeries::new(vec![SampleCoverage::Inactive; self.context.count_intervals()]);
        let periods: Vec<_> = members.iter_periods(self.context.range.time_ms.clone()).collect();
        let names: BTreeSet<_> = periods.iter().flat_map(|(_, links)| *links).collect();
        for (name, link) in names.into_iter().filter_map(|name| self.links.get_key_value(name)) {
            let mut unknown_bytes = 0;
            let mut directed_bytes = 0;
            for (time_ms, _) in periods.iter().filter(|(_, links)| links.contains(name)) {
                let indexes = self.context.to_indexes(time_ms.clone());
                let sum_bytes = |direction| link.sum_bytes(direction, indexes.clone());
                unknown_bytes += sum_bytes(Direction::Unknown);
                directed_bytes += sum_bytes(Direction::In) + sum_bytes(Direction::Out);
                sum.add_intervals(link, indexes, self.has_packets);
            }
            sum.links.insert(name.clone());
            if unknown_bytes * UNDIRECTED_TOLERANCE_DIVISOR > unknown_bytes + directed_bytes {
                sum.undirected_links.push(name.clone());
            }
        }
        sum
    }

    /// Returns, for each interval, the sum of the capacities of the `members` that are active or have traffic. It is `None` if one of them has
    /// no capacity, or none is active.
    pub fn sum_capacities(&self, members: &GroupMembers) -> Vec<Option<u64>> {
        let context = &self.context;
        let mut sums = vec![Some(0); context.count_intervals()];
        for (indexes, names) in context.iter_periods(Some(members)) {
            for (name, link) in names.iter().filter_map(|name| self.links.get_key_value(name)) {
                let capacities = context.links.capacities.get(name);
                for index in indexes.clone().filter(|&index| link.is_active_or_used(index)) {
                    let add_capacity = |sum: u64| Some(sum + capacities?.get_value(context.get_start_ms(index))?);
                    sums[index] = sums[index].and_then(add_capacity);
                }
            }
        }
        sums.into_iter()
            .map(|sum| sum.filter(|&capacity| capacity > 0))
            .collect()
    }
}

impl RangeQuery for SampleQuery {
    type Output = SampleSet;
    type Aggregator = SampleAggregator;

    fn get_range(&self) -> &RangeParameters {
        &self.range
    }

    fn create_aggregator(self, context: RangeContext) -> Result<SampleAggregator, QueryError> {
        let collector = CoverageCollector::new(context, self.link.as_deref())?;
        let periods = collector
            .selection
            .iter_periods(collector.context.range.time_ms.clone());
        let names: BTreeSet<_> = periods.flat_map(|(_, links)| links).collect();
        let taps = collector
            .context
            .taps
            .iter()
            .filter(|(_, tap)| names.contains(&tap.name));
        Ok(SampleAggregator {
            taps: taps.map(|(&id, _)| id).collect(),
            collector,
            has_packets: self.has_packets,
            links: BTreeMap::new(),
        })
    }
}

pub struct SampleAggregator {
    pub(super) collector: CoverageCollector,
    /// Those that are selected at some time of the range.
    taps: BTreeSet<TapId>,
    has_packets: bool,
    /// Their coverage is set at the end.
    links: BTreeMap<TapId, LinkSeries>,
}

impl SampleAggregator {
    fn read_marks<R: SectionReader>(&self, version: &R, samples: &HourSamples) -> Result<VersionMarks, R::Error> {
        self.collector.read_marks(version, samples.collect_counters(&self.taps))
    }

    fn add_samples(&mut self, header: &VersionHeader, samples: &HourSamples, marks: &VersionMarks) {
        self.collector.add_version(header, marks);
        let interval_count = self.collector.context.count_intervals();
        for &tap in &self.taps {
            for traffic in samples.get_traffic(tap) {
                let index = self.collector.find_selected_index(tap, traffic.interval.start_ms());
                let Some(index) = index.filter(|_| !self.is_over_limit()) else {
                    continue;
                };
                let create_series = || LinkSeries::new(vec![SampleCoverage::Inactive; interval_count]);
                let packets = if self.has_packets { traffic.packets } else { 0 };
                let link = self.links.entry(tap).or_insert_with(create_series);
                link.add_traffic(traffic.direction, index, traffic.bytes, packets);
            }
        }
        for ((interval, tap), counted) in marks.counters.0.iter().filter(|_| self.has_packets) {
            let index = self.collector.find_selected_index(*tap, interval.start_ms());
            if let (Some(link), Some(index)) = (self.links.get_mut(tap), index) {
                link.add_bytes_without_packets(index, counted.bytes_without_packets.cast_signed());
            }
        }
    }

    fn is_over_limit(&self) -> bool {
        self.links.len() * self.collector.context.count_intervals() * (1 + usize::from(self.has_packets))
            > self.get_max_sample_count()
    }

    fn get_max_sample_count(&self) -> usize {
        MAX_SAMPLE_COUNT.min(self.collector.context.memory_bytes / SAMPLE_BYTES)
    }
}

impl Aggregator for SampleAggregator {
    type Output = SampleSet;

    fn list_sections(&self, _hour_start_ms: u64) -> Vec<SectionKind> {
        SAMPLE_SECTIONS.into()
    }

    fn add_version<R: SectionReader>(&mut self, version: &R) -> Result<(), R::Error> {
        if !self.is_over_limit() {
            let samples = HourSamples::read_version(version, |tap| self.taps.contains(&tap))?;
            let marks = self.read_marks(version, &samples)?;
            self.add_samples(version.get_header(), &samples, &marks);
        }
        Ok(())
    }

    fn finish(mut self) -> Result<SampleSet, QueryError> {
        if self.is_over_limit() {
            return Err(QueryError(format!(
                "the range exceeds the limit of {} samples of all links: use a shorter range or fewer links",
                self.get_max_sample_count()
            )));
        }
        let coverage = self.collector.to_coverage();
        let mut links = BTreeMap::new();
        for (tap, link) in self.collector.iter_links() {
            let mut series = self.links.remove(&tap).unwrap_or_default();
            series.coverage = link.iter_coverage().collect();
            links.insert(link.name.clone(), series);
        }
        Ok(SampleSet {
            context: self.collector.context,
            coverage,
            selection: self.collector.selection,
            estimated_hours_ms: self.collector.estimated_hours_ms,
            has_packets: self.has_packets,
            links,
        })
    }
}

/// Asks for one [`SampleSet`] with packets for each selection. Each hour is decoded once for all of them.
pub struct SampleBatchQuery {
    pub range: RangeParameters,
    /// Later intervals count as unpublished.
    pub published_until_ms: u64,
    /// A link or group, and the settings that replace the cluster's for it.
    pub selections: Vec<(String, LinkSettings)>,
    /// These two replace the fields of the [`RangeContext`].
    pub pending_ms: PendingTimes,
    pub has_legacy_rules: bool,
    /// Replaces `RegisteredTap::imported_ms` of each tap.
    pub imported_ms: Option<splitpath_record::SequenceSet>,
}

pub struct SampleBatchAggregator {
    aggregators: Vec<SampleAggregator>,
    taps: BTreeSet<TapId>,
}

impl RangeQuery for SampleBatchQuery {
    type Output = Vec<SampleSet>;
    type Aggregator = SampleBatchAggregator;

    fn get_range(&self) -> &RangeParameters {
        &self.range
    }

    fn create_aggregator(self, mut context: RangeContext) -> Result<SampleBatchAggregator, QueryError> {
        context.published_ms.end = self.published_until_ms;
        (context.pending_ms, context.has_legacy_rules) = (self.pending_ms, self.has_legacy_rules);
        if let Some(imported_ms) = &self.imported_ms {
            (context.taps.values_mut()).for_each(|tap| tap.imported_ms.clone_from(imported_ms));
        }
        let create_aggregator = |(link, settings): (String, LinkSettings)| {
            let query = SampleQuery {
                range: self.range.clone(),
                link: Some(link),
                has_packets: true,
            };
            query.create_aggregator(RangeContext {
                links: settings.into(),
                ..context.clone()
            })
        };
        let aggregators: Vec<_> = self
            .selections
            .into_iter()
            .map(create_aggregator)
            .collect::<Result<_, _>>()?;
        Ok(SampleBatchAggregator {
            taps: aggregators
                .iter()
                .flat_map(|aggregator| &aggregator.taps)
                .copied()
                .collect(),
            aggregators,
        })
    }
}

impl Aggregator for SampleBatchAggregator {
    type Output = Vec<SampleSet>;

    fn list_sections(&self, _hour_start_ms: u64) -> Vec<SectionKind> {
        SAMPLE_SECTIONS.into()
    }

    fn add_version<R: SectionReader>(&mut self, version: &R) -> Result<(), R::Error> {
        let samples = HourSamples::read_version(version, |tap| self.taps.contains(&tap))?;
        let marks = (self.aggregators.iter()).map(|aggregator| aggregator.read_marks(version, &samples));
        let marks = marks.collect::<Result<Vec<_>, _>>()?;
        for (aggregator, marks) in self.aggregators.iter_mut().zip(&marks) {
            aggregator.add_samples(version.get_header(), &samples, marks);
        }
        Ok(())
    }

    fn finish(self) -> Result<Vec<SampleSet>, QueryError> {
        self.aggregators.into_iter().map(Aggregator::finish).collect()
    }
}
