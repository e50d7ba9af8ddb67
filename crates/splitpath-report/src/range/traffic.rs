//! Traffic over a range, filtered and grouped by time and by each [`Dimension`].

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use serde_with::formats::CommaSeparator;
use serde_with::{As, StringWithSeparator};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Direction, Evidence, TapId, since_v5};
use utoipa::{IntoParams, ToSchema};

use super::coverage::CoverageCollector;
use super::sparse_groups::{ByteBounds, RemoteAs, ValueSelection};
use super::{Aggregator, Coverage, QueryError, RangeContext, RangeParameters, RangeQuery, SampleCounts, Step};
use crate::rollup::project_run_key;
use crate::sparse::{SparseTable, list_sparse_sections, read_sparse_table};
use crate::table::{CellTable, RunKey};
use crate::units::{compute_rate, format_variant};
use crate::version::{read_cell_section, read_tap_counters};
use crate::{
    CellKey, ClassDetail, ClassName, Counters, Dimensions, Interval, SectionKind, SectionReader, SparseDimension,
    UNKNOWN_VALUE, UNLISTED_VALUE, VersionHeader,
};

/// Enough for a month of 5-minute rates of 24 links in both directions.
const MAX_ROW_COUNT: usize = 500_000;
/// A row and its entry in the hash table, with the table's free capacity.
const ROW_BYTES: usize = 350;
const DEFAULT_NETWORK_COUNT: u16 = 100;
const MISSING_HOURS_NOTE: &str =
    "Some hours were counted before cluster version 5, and have no evidence or reverse link.";

/// A column that traffic can be grouped by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Dimension {
    Label,
    Application,
    Link,
    Direction,
    RemoteAs,
    Evidence,
    ReverseLink,
}

impl Dimension {
    /// Returns `None` for a dimension of the traffic cells.
    fn to_sparse(self) -> Option<SparseDimension> {
        match self {
            Self::Label | Self::Application | Self::Link | Self::Direction => None,
            Self::RemoteAs => Some(SparseDimension::RemoteAs),
            Self::Evidence => Some(SparseDimension::Evidence),
            Self::ReverseLink => Some(SparseDimension::ReverseLink),
        }
    }
}

serde_plain::derive_display_from_serialize!(Dimension);
serde_plain::derive_fromstr_from_deserialize!(Dimension);

/// The grouping and the filters of a traffic report.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(next_help_heading = "Grouping and filters", about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct TrafficOptions {
    /// The columns to group by, separated by commas. Default: label, or none if a step is given
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    #[serde(default, with = "As::<StringWithSeparator<CommaSeparator, Dimension>>")]
    #[param(inline, style = Form, explode = false)]
    pub group_by: Vec<Dimension>,
    /// Also group by periods of this length, which gives a series. A period without traffic has no row
    #[arg(long)]
    #[param(inline)]
    pub step: Option<Step>,
    /// Count only this label
    #[arg(long)]
    pub label: Option<String>,
    /// Count only this application
    #[arg(long)]
    pub application: Option<String>,
    /// Count only this link or group of links
    #[arg(long)]
    pub link: Option<String>,
    /// Count only this direction: in, out or unknown
    #[arg(long, value_parser = |text: &str| serde_plain::from_str::<Direction>(text))]
    #[param(inline)]
    pub direction: Option<Direction>,
    /// Count only this remote network: an AS number, or unknown
    #[arg(long, value_name = "AS")]
    #[serde(default, with = "since_v5")]
    #[param(value_type = Option<String>)]
    pub remote_as: Option<RemoteAs>,
    /// Count only the flows whose label this decided: server-name, protocol, network, port, volume, none or unknown
    #[arg(long, value_parser = |text: &str| serde_plain::from_str::<Evidence>(text))]
    #[serde(default, with = "since_v5")]
    #[param(inline)]
    pub evidence: Option<Evidence>,
    /// Count only the split flows whose other half was on this link
    #[arg(long, value_name = "LINK")]
    #[serde(default, with = "since_v5")]
    pub reverse_link: Option<String>,
    /// When grouping by remote-as: how many of the largest networks get their own rows. Default: 100
    #[arg(long, value_name = "COUNT")]
    #[serde(default, with = "since_v5")]
    pub top: Option<u16>,
}

/// Asks for a [`TrafficReport`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrafficQuery {
    pub range: RangeParameters,
    pub options: TrafficOptions,
}

/// Traffic over a range. The rows sum exactly to the totals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TrafficReport {
    pub group_by: Vec<Dimension>,
    pub step: Option<Step>,
    /// The value of each filter that was given.
    pub filters: BTreeMap<String, String>,
    pub total_bytes: i128,
    pub total_packets: i128,
    pub total_flows: i128,
    /// Ordered by time, then by descending bytes.
    pub rows: Vec<TrafficRow>,
    pub range: Coverage,
}

/// One group. A column that the report is not grouped by is null.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct TrafficRow {
    /// Start of the period, in the report's time zone.
    pub time: Option<Arc<str>>,
    pub label: Option<Arc<str>>,
    pub application: Option<Arc<str>>,
    pub link: Option<Arc<str>>,
    pub direction: Option<Direction>,
    pub bytes: i128,
    pub packets: i128,
    pub flows: i128,
    /// Mean over the published part of the period or range. A link's unmeasured intervals count at the mean of its
    /// measured ones, except in a statement.
    pub bits_per_second: i128,
    #[serde(default, with = "since_v5")]
    pub remote_as: Option<RemoteAs>,
    /// From the latest network table.
    #[serde(default, with = "since_v5")]
    pub remote_as_name: Option<Arc<str>>,
    #[serde(default, with = "since_v5")]
    pub evidence: Option<Evidence>,
    /// Also null for the flows that are not split.
    #[serde(default, with = "since_v5")]
    pub reverse_link: Option<Arc<str>>,
    /// Null unless the report is by network. False if some hour has the row's network only within `other`.
    #[serde(default, with = "since_v5")]
    pub is_exact: Option<bool>,
    /// Null unless `is_exact` is false.
    #[serde(default, with = "since_v5")]
    pub bounds: Option<Box<ByteBounds>>,
}

impl RangeQuery for TrafficQuery {
    type Output = TrafficReport;
    type Aggregator = TrafficAggregator;

    fn get_range(&self) -> &RangeParameters {
        &self.range
    }

    fn create_aggregator(self, context: RangeContext) -> Result<TrafficAggregator, QueryError> {
        if self.options.step == Some(Step::Minute) {
            return Err(QueryError(
                "only provisional traffic has the step 1m: add --provisional, or use 5m".into(),
            ));
        }
        let collector = CoverageCollector::new(context, self.options.link.as_deref())?;
        let values = self.options.select_values(&collector.context)?;
        Ok(TrafficAggregator {
            groups: TrafficGroups {
                values,
                ..TrafficGroups::new(self.options, &collector.context)
            },
            collector,
            fill_shares: None,
            fill_bytes: FxHashMap::default(),
        })
    }
}

/// A field that the report is not grouped by has its default value.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct GroupKey {
    period_index: u32,
    class_index: u32,
    tap: TapId,
    direction: Direction,
    /// Of the sparse dimension, also if that is only filtered.
    value: u32,
}

/// Label and application, each only if the report is grouped by it.
type GroupClass = (Option<Arc<str>>, Option<Arc<str>>);

pub struct TrafficAggregator {
    collector: CoverageCollector,
    groups: TrafficGroups,
    /// Known after the first pass.
    fill_shares: Option<FillShares>,
    /// What the second pass has computed from `fill_shares`, for groups that can have several links.
    fill_bytes: FxHashMap<GroupKey, f64>,
}

/// By period index and link: the share by which the link's bytes grow if its unmeasured intervals get the mean of its
/// others. No share is 0.
type FillShares = BTreeMap<(u32, TapId), f64>;

impl TrafficAggregator {
    fn compute_fill_shares(&self) -> FillShares {
        let mut shares = FillShares::new();
        let starts_ms = &self.groups.period_starts_ms;
        for (tap, link) in self.collector.iter_links() {
            let mut coverage = link.iter_coverage();
            let periods_ms = starts_ms.iter().zip(starts_ms[1..].iter().chain([&u64::MAX]));
            for (index, (&start_ms, &end_ms)) in (0..).zip(periods_ms) {
                let interval_count = self.collector.context.to_indexes(start_ms..end_ms).len();
                let counts: SampleCounts = coverage.by_ref().take(interval_count).collect();
                let sample_count = counts.measured + counts.partial;
                if counts.unmeasured > 0 && sample_count > 0 {
                    shares.insert((index, tap), counts.unmeasured as f64 / sample_count as f64);
                }
            }
        }
        shares
    }

    /// Returns the cells that the second pass reads of an hour, if a link has a share in it.
    fn find_fill_dimensions(&self, shares: &FillShares, hour_start_ms: u64) -> Option<Dimensions> {
        let mut indices = self.groups.list_period_indices(hour_start_ms).into_iter().flatten();
        let has_share = |index| {
            shares
                .range((index, TapId::default())..(index + 1, TapId::default()))
                .next()
                .is_some()
        };
        let dimensions = self.groups.find_cell_dimensions(&self.collector, hour_start_ms);
        indices.any(has_share).then_some(Dimensions {
            has_link: true,
            ..dimensions
        })
    }

    fn add_fill_bytes<R: SectionReader>(&mut self, version: &R) -> Result<(), R::Error> {
        let hour_start_ms = version.get_header().hour_start_ms;
        let shares = self.fill_shares.as_ref().expect("the first pass has ended");
        let Some(dimensions) = self.find_fill_dimensions(shares, hour_start_ms) else {
            return Ok(());
        };
        let period_indices = self.groups.list_period_indices(hour_start_ms);
        let find_share = |interval: Interval, tap| shares.get(&(period_indices[interval.get_index_in_hour()]?, tap));
        let table = self
            .groups
            .read_table(version, dimensions, true, |key @ (interval, tap, _)| {
                find_share(interval, tap).is_some() && self.groups.is_selected(&self.collector, key)
            })?;
        let find_group = self.groups.create_group_finder(hour_start_ms, &table.classes);
        for (key, value, counters) in table.cells {
            let group = (self.groups.values.select_value(value)).and_then(|value| find_group(key, value));
            if let Some((group, share)) = group.zip(find_share(key.interval, key.tap)) {
                *self.fill_bytes.entry(group).or_default() += counters.bytes as f64 * share;
            }
        }
        Ok(())
    }
}

/// The running sums of a traffic report.
pub(super) struct TrafficGroups {
    options: TrafficOptions,
    time_ms: Range<u64>,
    period_starts_ms: Vec<u64>,
    max_row_count: usize,
    classes: IndexSet<GroupClass, FxBuildHasher>,
    groups: FxHashMap<GroupKey, Counters>,
    values: ValueSelection,
    /// By how many bytes an inexact group can be too low or, with `UNLISTED_VALUE`, too high.
    errors: FxHashMap<GroupKey, i128>,
    /// An hour with traffic has no sections of the dimension, because it is from before they existed.
    has_missing_hours: bool,
}

impl TrafficOptions {
    fn is_grouped_by(&self, dimension: Dimension) -> bool {
        self.group_by.contains(&dimension)
    }

    fn get_filter(&self, dimension: Dimension) -> Option<String> {
        match dimension {
            Dimension::Label => self.label.clone(),
            Dimension::Application => self.application.clone(),
            Dimension::Link => self.link.clone(),
            Dimension::Direction => self.direction.map(|direction| format_variant(&direction)),
            Dimension::RemoteAs => self.remote_as.map(|network| network.to_string()),
            Dimension::Evidence => self.evidence.map(|evidence| format_variant(&evidence)),
            Dimension::ReverseLink => self.reverse_link.clone(),
        }
    }

    /// Returns the value of each filter that is given, by the name of its dimension.
    fn list_filters(&self) -> BTreeMap<String, String> {
        let describe_filter = |dimension: Dimension| Some((dimension.to_string(), self.get_filter(dimension)?));
        list_dimensions().filter_map(describe_filter).collect()
    }

    fn is_used(&self, dimension: Dimension) -> bool {
        self.is_grouped_by(dimension) || self.get_filter(dimension).is_some()
    }

    /// Returns the first sparse dimension that is grouped by or filtered.
    pub fn find_sparse_dimension(&self) -> Option<(Dimension, SparseDimension)> {
        let mut used = list_dimensions().filter(|&dimension| self.is_used(dimension));
        used.find_map(|dimension| Some((dimension, dimension.to_sparse()?)))
    }

    /// Fails unless the versions store the sparse dimension together with all others that are used.
    fn select_values(&self, context: &RangeContext) -> Result<ValueSelection, QueryError> {
        let is_ranked = self.is_grouped_by(Dimension::RemoteAs) && self.remote_as.is_none();
        if self.top.is_some() && !is_ranked {
            return Err(QueryError(
                "top needs a grouping by remote-as, and no filter on it".to_owned(),
            ));
        }
        let Some((dimension, sparse)) = self.find_sparse_dimension() else {
            return Ok(ValueSelection::All);
        };
        let is_stored = |other: &Dimension| match other {
            Dimension::Link | Dimension::Direction => true,
            Dimension::Label => sparse.get_finest_dimensions().class >= ClassDetail::Label,
            _ => *other == dimension,
        };
        if let Some(other) = list_dimensions().find(|other| self.is_used(*other) && !is_stored(other)) {
            let allowed = list_dimensions().filter(|other| *other != dimension && is_stored(other));
            let allowed = Vec::from_iter(allowed.map(|other| other.to_string())).join(", ");
            return Err(QueryError(format!(
                "{dimension} cannot be combined with {other}, only with {allowed} and time"
            )));
        }
        Ok(if let Some(name) = &self.reverse_link {
            let tap = context.taps.iter().find(|(_, tap)| tap.name == *name);
            let (&tap, _) = tap.ok_or_else(|| QueryError(format!("reverse_link {name:?} is not a link")))?;
            ValueSelection::Filtered(u32::from(tap) + 1)
        } else if let Some(evidence) = self.evidence {
            ValueSelection::Filtered(evidence as u32)
        } else if self.remote_as == Some(RemoteAs::Other) {
            return Err(QueryError("remote_as must be an AS number or unknown".to_owned()));
        } else if let Some(network) = self.remote_as {
            ValueSelection::Filtered(network.to_value())
        } else if is_ranked {
            ValueSelection::Ranking(self.top.unwrap_or(DEFAULT_NETWORK_COUNT).into(), FxHashMap::default())
        } else {
            ValueSelection::All
        })
    }

    fn find_dimensions(&self, has_interval: bool) -> Dimensions {
        let is_needed = |dimension| self.is_used(dimension);
        let class = match (is_needed(Dimension::Application), is_needed(Dimension::Label)) {
            (true, _) => ClassDetail::Application,
            (false, true) => ClassDetail::Label,
            (false, false) => ClassDetail::None,
        };
        Dimensions::new(
            has_interval,
            is_needed(Dimension::Link) || is_needed(Dimension::Direction),
            class,
        )
    }
}

impl TrafficGroups {
    pub(super) fn new(mut options: TrafficOptions, context: &RangeContext) -> Self {
        if options.group_by.is_empty() && options.step.is_none() {
            options.group_by.push(Dimension::Label);
        }
        options.group_by = list_dimensions()
            .filter(|&dimension| options.is_grouped_by(dimension))
            .collect();
        Self {
            time_ms: context.range.time_ms.clone(),
            period_starts_ms: context.range.list_period_starts(options.step),
            max_row_count: MAX_ROW_COUNT.min(context.memory_bytes / ROW_BYTES),
            options,
            classes: IndexSet::default(),
            groups: FxHashMap::default(),
            values: ValueSelection::All,
            errors: FxHashMap::default(),
            has_missing_hours: false,
        }
    }

    fn find_period_index(&self, time_ms: u64) -> Option<u32> {
        let find_index = || self.period_starts_ms.partition_point(|&start_ms| start_ms <= time_ms) as u32 - 1;
        self.time_ms.contains(&time_ms).then(find_index)
    }

    /// Returns the period index of each interval of an hour.
    fn list_period_indices(&self, hour_start_ms: u64) -> Vec<Option<u32>> {
        let intervals_ms = (hour_start_ms..hour_start_ms + HOUR_MS).step_by(INTERVAL_MS as usize);
        intervals_ms.map(|time_ms| self.find_period_index(time_ms)).collect()
    }

    /// Returns the coarsest cells that can be assigned to the groups.
    pub fn find_section(&self, collector: &CoverageCollector, hour_start_ms: u64) -> SectionKind {
        SectionKind::Cells(self.find_cell_dimensions(collector, hour_start_ms))
    }

    fn find_cell_dimensions(&self, collector: &CoverageCollector, hour_start_ms: u64) -> Dimensions {
        let hour_ms = hour_start_ms..hour_start_ms + HOUR_MS;
        let period_indices = self.list_period_indices(hour_start_ms);
        let has_interval = period_indices.iter().any(|index| *index != period_indices[0])
            || collector
                .selection
                .iter_periods(hour_ms.clone())
                .any(|(time_ms, _)| time_ms != hour_ms);
        self.options.find_dimensions(has_interval)
    }

    /// Whether a run of cells passes the link and direction filters.
    fn is_selected(&self, collector: &CoverageCollector, (interval, tap, direction): RunKey) -> bool {
        (self.options.link.is_none() || collector.find_selected_index(tap, interval.start_ms()).is_some())
            && self.options.direction.is_none_or(|filter| filter == direction)
    }

    /// Returns what `read_table` reads.
    fn list_sections(&self, dimensions: Dimensions) -> Vec<SectionKind> {
        match self.options.find_sparse_dimension() {
            Some((_, sparse)) => list_sparse_sections(sparse, dimensions).into(),
            None => vec![SectionKind::Cells(dimensions)],
        }
    }

    /// Reads the runs that `is_selected`. Without a sparse dimension, every cell has `UNKNOWN_VALUE`. With one, the links
    /// are summed unless `keeps_links`, and the directions unless the report is grouped by them.
    fn read_table<R: SectionReader>(
        &self,
        version: &R,
        dimensions: Dimensions,
        keeps_links: bool,
        is_selected: impl Fn(RunKey) -> bool,
    ) -> Result<SparseTable, R::Error> {
        if let Some((_, sparse)) = self.options.find_sparse_dimension() {
            let keeps_directions = self.options.is_grouped_by(Dimension::Direction);
            let map_run = |key: RunKey| {
                let (interval, tap, direction) = project_run_key(key, dimensions);
                let tap = if keeps_links { tap } else { TapId::default() };
                let direction = if keeps_directions {
                    direction
                } else {
                    Direction::default()
                };
                is_selected(key).then_some((interval, tap, direction))
            };
            return read_sparse_table(version, sparse, dimensions, map_run);
        }
        let (_, table) = read_cell_section(version, SectionKind::Cells(dimensions))?;
        let CellTable { classes, cells } = table.unpack_runs(is_selected)?;
        Ok(SparseTable {
            classes,
            cells: (cells.into_iter().map(|(key, counters)| (key, UNKNOWN_VALUE, counters))).collect(),
            ..SparseTable::default()
        })
    }

    /// Like `add_cells`, for a query with a sparse dimension.
    fn add_sparse_table(&mut self, header: &VersionHeader, table: SparseTable) {
        let find_group = self.create_group_finder(header.hour_start_ms, &table.classes);
        let evidence = SectionKind::Sparse(
            SparseDimension::Evidence,
            Dimensions::new(false, false, ClassDetail::None),
        );
        self.has_missing_hours |= !table.cells.is_empty() && header.find_section(evidence).is_none();
        let mut unlisted_bytes = FxHashMap::<GroupKey, i128>::default();
        for (key, value, counters) in table.cells {
            let Some(group) = find_group(key, value) else {
                continue;
            };
            if let ValueSelection::Ranking(_, sums) = &mut self.values {
                *sums.entry(value).or_default() += counters.bytes;
                continue;
            }
            if value == UNLISTED_VALUE {
                *unlisted_bytes.entry(group).or_default() += counters.bytes;
            }
            if let Some(value) = self.values.select_value(value) {
                *self.groups.entry(GroupKey { value, ..group }).or_default() += counters;
            }
        }
        let max_bytes = table.unlisted.map_or(0, |unlisted| unlisted.max_bytes);
        let missing_values = self.values.list_missing_values(&table.listed_values);
        for (group, byte_count) in unlisted_bytes.into_iter().filter(|_| !missing_values.is_empty()) {
            let errors = missing_values.iter().map(|&value| (value, max_bytes));
            let other_error = (self.values.select_value(UNLISTED_VALUE))
                .map(|value| (value, max_bytes.saturating_mul(missing_values.len() as i128)));
            for (value, error) in errors.chain(other_error) {
                if self.groups.len() <= self.max_row_count {
                    self.groups.entry(GroupKey { value, ..group }).or_default();
                    *self.errors.entry(GroupKey { value, ..group }).or_default() += error.min(byte_count);
                }
            }
        }
    }

    /// Reads tables whose sum is the traffic that passes the link and direction filters.
    pub fn read_cells<R: SectionReader>(
        &self,
        collector: &CoverageCollector,
        version: &R,
    ) -> Result<Vec<CellTable>, R::Error> {
        let options = &self.options;
        let section = self.find_section(collector, version.get_header().hour_start_ms);
        let (tap_names, table) = read_cell_section(version, section)?;
        let is_selected = |key| self.is_selected(collector, key);
        // For most of the links, it is faster to subtract the others from the rollup of all (journal/design/bills.md).
        if let SectionKind::Cells(dimensions) = section
            && options.link.is_some()
            && options.direction.is_none()
            && !options.is_grouped_by(Dimension::Link)
            && !options.is_grouped_by(Dimension::Direction)
            && 2 * collector.iter_links().count() > tap_names.len()
        {
            let (_, all_links) = read_cell_section(
                version,
                SectionKind::Cells(Dimensions {
                    has_link: false,
                    ..dimensions
                }),
            )?;
            let mut other_links = table.unpack_runs(|key| !is_selected(key))?;
            other_links
                .cells
                .iter_mut()
                .for_each(|(_, counters)| *counters = Counters::default() - *counters);
            return Ok(vec![all_links.unpack_runs(|_| true)?, other_links]);
        }
        Ok(vec![table.unpack_runs(is_selected)?])
    }

    /// Returns the index of the group of `name`, or `None` if a filter excludes it.
    fn intern_class(&mut self, name: &ClassName) -> Option<u32> {
        let options = &self.options;
        let project_field = |dimension, filter: &Option<String>, value: &str| match filter {
            Some(filter) if filter != value => None,
            _ => Some(options.is_grouped_by(dimension).then(|| Arc::from(value))),
        };
        let label = project_field(Dimension::Label, &options.label, &name.label)?;
        let application = project_field(Dimension::Application, &options.application, &name.application)?;
        Some(self.classes.insert_full((label, application)).0 as u32)
    }

    fn build_rows(&self, context: &RangeContext, get_fill_bytes: impl Fn(&GroupKey, i128) -> f64) -> Vec<TrafficRow> {
        let options = &self.options;
        let link_names: BTreeMap<_, Arc<str>> = context
            .taps
            .iter()
            .map(|(&id, tap)| (id, tap.name.as_str().into()))
            .collect();
        let mut groups: Vec<_> = self.groups.iter().collect();
        groups.sort_unstable_by_key(|(key, _)| key.period_index);
        let mut rows = Vec::with_capacity(groups.len());
        for period in groups.chunk_by(|left, right| left.0.period_index == right.0.period_index) {
            let period_index = period[0].0.period_index as usize;
            let start_ms = self.period_starts_ms[period_index];
            let end_ms = self
                .period_starts_ms
                .get(period_index + 1)
                .unwrap_or(&u64::MAX)
                .min(&context.published_ms.end);
            let time = options
                .step
                .map(|_| Arc::from(context.range.format_local_time(start_ms)));
            let first_row_index = rows.len();
            rows.extend(period.iter().map(|&(key, &Counters { bytes, packets, flows })| {
                let (label, application) = self.classes[key.class_index as usize].clone();
                let link = options
                    .is_grouped_by(Dimension::Link)
                    .then(|| link_names[&key.tap].clone());
                let direction = options.is_grouped_by(Dimension::Direction).then_some(key.direction);
                let added_bytes = get_fill_bytes(key, bytes);
                let bits_per_second = compute_rate(bytes + added_bytes.round() as i128, end_ms - start_ms);
                let get_value = |dimension| options.is_grouped_by(dimension).then_some(key.value);
                let bounds = self.errors.get(key).map(|&error| match key.value {
                    UNLISTED_VALUE => [bytes - error, bytes],
                    _ => [bytes, bytes + error],
                });
                TrafficRow {
                    remote_as: get_value(Dimension::RemoteAs).map(RemoteAs::from_value),
                    remote_as_name: None,
                    evidence: get_value(Dimension::Evidence).map(Evidence::from_value),
                    reverse_link: get_value(Dimension::ReverseLink)
                        .and_then(|value| link_names.get(&TapId::try_from(value.checked_sub(1)?).ok()?).cloned()),
                    is_exact: options.is_used(Dimension::RemoteAs).then_some(bounds.is_none()),
                    bounds: bounds.map(|[min_bytes, max_bytes]| Box::new(ByteBounds { min_bytes, max_bytes })),
                    time: time.clone(),
                    label,
                    application,
                    link,
                    direction,
                    bytes,
                    packets,
                    flows,
                    bits_per_second,
                }
            }));
            rows[first_row_index..]
                .sort_by(|left, right| (Reverse(left.bytes), left).cmp(&(Reverse(right.bytes), right)));
        }
        rows
    }

    /// Returns a function that finds the group of a cell, for a table of one hour with `classes`.
    fn create_group_finder(
        &mut self,
        hour_start_ms: u64,
        classes: &[ClassName],
    ) -> impl Fn(CellKey, u32) -> Option<GroupKey> + use<> {
        let period_indices = self.list_period_indices(hour_start_ms);
        let class_indices: Vec<_> = classes.iter().map(|name| self.intern_class(name)).collect();
        let [has_link, has_direction] =
            [Dimension::Link, Dimension::Direction].map(|dimension| self.options.is_grouped_by(dimension));
        move |key, value| {
            Some(GroupKey {
                value,
                period_index: period_indices[key.interval.get_index_in_hour()]?,
                class_index: class_indices[key.class.index()]?,
                tap: if has_link { key.tap } else { TapId::default() },
                direction: if has_direction {
                    key.direction
                } else {
                    Direction::default()
                },
            })
        }
    }

    pub fn add_cells(&mut self, hour_start_ms: u64, table: CellTable) {
        if self.groups.len() > self.max_row_count {
            return;
        }
        let find_group = self.create_group_finder(hour_start_ms, &table.classes);
        for (key, counters) in table.cells {
            if let Some(group) = find_group(key, UNKNOWN_VALUE) {
                *self.groups.entry(group).or_default() += counters;
            }
        }
    }

    /// `get_fill_bytes` gets a group with its bytes, and returns what unmeasured intervals add to its mean rate.
    pub fn finish(
        mut self,
        context: &RangeContext,
        mut coverage: Coverage,
        get_fill_bytes: impl Fn(&GroupKey, i128) -> f64,
    ) -> Result<TrafficReport, QueryError> {
        if self.groups.len() > self.max_row_count {
            return Err(QueryError(format!(
                "the result exceeds the limit of {} rows: use a shorter range, a longer step or a filter",
                self.max_row_count
            )));
        }
        let is_used = |dimension| self.options.is_used(dimension);
        if self.has_missing_hours && [Dimension::Evidence, Dimension::ReverseLink].into_iter().any(is_used) {
            coverage.notes.push(MISSING_HOURS_NOTE.to_owned());
        }
        if let Some(hour_start_ms) = context.unjoined_hour_ms
            && [Dimension::Label, Dimension::Application].into_iter().any(is_used)
        {
            coverage.notes.push(format!(
                "Records of the hour {} arrived or were withdrawn past retention. A flow that continues from there can \
                 have another label. The totals are not affected.",
                splitpath_record::time::format_time(hour_start_ms)
            ));
        }
        self.groups
            .retain(|key, counters| !counters.is_zero() || self.errors.contains_key(key));
        let total: Counters = self.groups.values().copied().sum();
        Ok(TrafficReport {
            filters: self.options.list_filters(),
            total_bytes: total.bytes,
            total_packets: total.packets,
            total_flows: total.flows,
            rows: self.build_rows(context, get_fill_bytes),
            step: self.options.step,
            group_by: self.options.group_by,
            range: coverage,
        })
    }
}

impl Aggregator for TrafficAggregator {
    type Output = TrafficReport;

    fn list_sections(&self, hour_start_ms: u64) -> Vec<SectionKind> {
        if let Some(shares) = &self.fill_shares {
            let dimensions = self.find_fill_dimensions(shares, hour_start_ms);
            return dimensions.map_or_else(Vec::new, |dimensions| self.groups.list_sections(dimensions));
        }
        let dimensions = self.groups.find_cell_dimensions(&self.collector, hour_start_ms);
        [vec![SectionKind::TapCounters], self.groups.list_sections(dimensions)].concat()
    }

    fn add_version<R: SectionReader>(&mut self, version: &R) -> Result<(), R::Error> {
        if self.fill_shares.is_some() {
            return self.add_fill_bytes(version);
        }
        if self.groups.groups.len() > self.groups.max_row_count {
            return Ok(());
        }
        let header = version.get_header();
        if self.groups.options.find_sparse_dimension().is_some() {
            let dimensions = self.groups.find_cell_dimensions(&self.collector, header.hour_start_ms);
            let is_selected = |key| self.groups.is_selected(&self.collector, key);
            let keeps_links = self.groups.options.is_grouped_by(Dimension::Link);
            let table = self.groups.read_table(version, dimensions, keeps_links, is_selected)?;
            if !matches!(self.groups.values, ValueSelection::Ranking(..)) {
                let marks = self.collector.read_marks(version, read_tap_counters(version)?)?;
                self.collector.add_version(header, &marks);
            }
            self.groups.add_sparse_table(header, table);
        } else {
            let cells = self.groups.read_cells(&self.collector, version)?;
            let marks = self.collector.read_marks(version, read_tap_counters(version)?)?;
            self.collector.add_version(header, &marks);
            cells
                .into_iter()
                .for_each(|table| self.groups.add_cells(header.hour_start_ms, table));
        }
        Ok(())
    }

    fn start_next_pass(&mut self) -> bool {
        if self.groups.values.finish_ranking() {
            return true;
        }
        let is_first_pass = self.fill_shares.is_none();
        let shares = self.fill_shares.take().unwrap_or_else(|| self.compute_fill_shares());
        let has_shares = !self.fill_shares.insert(shares).is_empty();
        is_first_pass
            && has_shares
            && !self.groups.options.is_grouped_by(Dimension::Link)
            && self.groups.groups.len() <= self.groups.max_row_count
    }

    fn finish(self) -> Result<TrafficReport, QueryError> {
        let shares = self.fill_shares.unwrap_or_default();
        let has_link = self.groups.options.is_grouped_by(Dimension::Link);
        let get_fill_bytes = |key: &GroupKey, bytes| match has_link {
            true => shares
                .get(&(key.period_index, key.tap))
                .map_or(0.0, |share| bytes as f64 * share),
            false => self.fill_bytes.get(key).copied().unwrap_or(0.0),
        };
        self.groups
            .finish(&self.collector.context, self.collector.to_coverage(), get_fill_bytes)
    }
}

fn list_dimensions() -> impl Iterator<Item = Dimension> {
    <Dimension as clap::ValueEnum>::value_variants().iter().copied()
}
