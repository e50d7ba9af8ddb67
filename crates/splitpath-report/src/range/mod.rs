//! Reports over a range of time, computed from one version of each hour.

mod calendar;
mod context;
mod coverage;
mod error;
mod hour_samples;
mod network_samples;
mod quality_sum;
mod reconciliation;
mod samples;
mod series;
mod sparse_groups;
mod statement;
mod traffic;
mod version_marks;

use crate::{SectionKind, SectionReader};

pub use calendar::{RangeParameters, Step, TimeRange, find_time_zone, parse_time, parse_utc_time};
pub use context::{PendingTimes, RangeContext, RegisteredTap};
pub use coverage::{Coverage, CoverageGap, INACTIVE_MARGIN_MS, SampleCounts, SampleCoverage, VersionReference};
pub use error::QueryError;
pub use hour_samples::HourSamples;
pub use network_samples::{NetworkSampleQuery, NetworkSamples, NetworkSeries};
pub use reconciliation::{
    CheckedPeriod, Reconciliation, ReconciliationOptions, ReconciliationQuery, ReconciliationRow,
};
pub use samples::{SampleBatchQuery, SampleQuery, SampleSet, UsageKind};
pub use series::{DirectionRule, LinkSeries, MissingRule, Percentile, SampleRow};
pub use sparse_groups::{ByteBounds, RemoteAs};
pub use statement::{
    BusyHour, CapacityPeriod, DirectionUsage, LinkUsage, Statement, StatementOptions, StatementQuery, UndirectedRule,
};
pub use traffic::{Dimension, TrafficOptions, TrafficQuery, TrafficReport, TrafficRow};

/// A query that is answered by passing one version of each hour in its range to an [`Aggregator`].
pub trait RangeQuery: Send + 'static {
    type Output: Send + 'static;
    type Aggregator: Aggregator<Output = Self::Output>;
    /// Money is settled from the result, so the query first asks all nodes for the late records of the last seconds.
    const IS_STATEMENT: bool = false;

    fn get_range(&self) -> &RangeParameters;

    fn create_aggregator(self, context: RangeContext) -> Result<Self::Aggregator, QueryError>;
}

/// The running state of a [`RangeQuery`].
pub trait Aggregator: Send + 'static {
    type Output;

    /// What `add_version` reads of the hour that starts at `hour_start_ms`, so that a caller can read ahead.
    fn list_sections(&self, hour_start_ms: u64) -> Vec<SectionKind>;

    /// Adds one hour. If a read fails, the aggregator is unchanged.
    fn add_version<R: SectionReader>(&mut self, version: &R) -> Result<(), R::Error>;

    /// Called after the last version. If it returns true, all versions must be added once more.
    fn start_next_pass(&mut self) -> bool {
        false
    }

    fn finish(self) -> Result<Self::Output, QueryError>;
}
