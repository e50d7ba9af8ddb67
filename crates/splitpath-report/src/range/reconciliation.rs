//! Lists what the versions of a range have found when they compared flows with interface counters.

use super::{Aggregator, QueryError, RangeContext, RangeParameters, RangeQuery};
use crate::{CounterComparison, SectionKind, SectionReader};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Direction, GroupMembers, SequenceSet};
use std::collections::BTreeMap;
use utoipa::{IntoParams, ToSchema};

const MAX_ROW_COUNT: usize = 500_000;

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(next_help_heading = "Selection", about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct ReconciliationOptions {
    /// Only this link or group
    #[arg(long)]
    pub link: Option<String>,
}

/// Asks for a [`Reconciliation`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReconciliationQuery {
    pub range: RangeParameters,
    pub options: ReconciliationOptions,
    /// Leaves `rows` empty.
    pub omits_rows: bool,
}

/// One link, direction and hour. The bytes are those of the intervals that have counters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReconciliationRow {
    pub link: String,
    /// `in`, `out`, or `both` if some records have no direction.
    pub direction: String,
    pub hour: String,
    pub interval_count: usize,
    pub counter_bytes: i128,
    pub flow_bytes: i128,
    /// The part of `counter_bytes` that the link layer explains.
    pub framing_bytes: i128,
    /// Negative if the flows lack bytes. Null if the counters have none.
    pub difference_percent: Option<f64>,
    /// The intervals that the difference has made partial.
    pub partial_interval_count: usize,
}

/// Consecutive intervals in which a link's flows were compared with its interface counters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckedPeriod {
    pub link: String,
    pub from: String,
    /// Exclusive.
    pub to: String,
}

/// The flows of the published hours in a range, beside the routers' interface counters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Reconciliation {
    pub from: String,
    /// Exclusive.
    pub to: String,
    /// By hour, link and direction. An hour without counters has no row.
    pub rows: Vec<ReconciliationRow>,
    pub checked_periods: Vec<CheckedPeriod>,
}

pub struct ReconciliationAggregator {
    context: RangeContext,
    selection: GroupMembers,
    omits_rows: bool,
    rows: Vec<ReconciliationRow>,
    checked_ms: BTreeMap<String, SequenceSet>,
}

impl RangeQuery for ReconciliationQuery {
    type Output = Reconciliation;
    type Aggregator = ReconciliationAggregator;

    fn get_range(&self) -> &RangeParameters {
        &self.range
    }

    fn create_aggregator(self, context: RangeContext) -> Result<Self::Aggregator, QueryError> {
        Ok(ReconciliationAggregator {
            selection: context.select_links(self.options.link.as_deref())?,
            context,
            omits_rows: self.omits_rows,
            rows: Vec::new(),
            checked_ms: BTreeMap::new(),
        })
    }
}

fn create_row(link: &str, hour: &str, comparison: &CounterComparison) -> ReconciliationRow {
    let direction = match comparison.direction {
        Direction::In => "in",
        Direction::Out => "out",
        Direction::Unknown => "both",
    };
    ReconciliationRow {
        link: link.to_owned(),
        direction: direction.to_owned(),
        hour: hour.to_owned(),
        interval_count: comparison.compared_ms.len(),
        counter_bytes: comparison.counter_bytes,
        flow_bytes: comparison.flow_bytes,
        framing_bytes: comparison.framing_bytes,
        difference_percent: comparison.compute_difference_percent(),
        partial_interval_count: comparison.mismatched_ms.len(),
    }
}

impl Aggregator for ReconciliationAggregator {
    type Output = Reconciliation;

    fn list_sections(&self, _: u64) -> Vec<SectionKind> {
        vec![SectionKind::CounterChecks]
    }

    fn add_version<R: SectionReader>(&mut self, version: &R) -> Result<(), R::Error> {
        let hour_start_ms = version.get_header().hour_start_ms;
        let hour = self.context.range.format_local_time(hour_start_ms);
        let mut checks = Vec::from_iter(version.read_counter_checks()?.into_values());
        checks.sort_by(|left, right| left.link.cmp(&right.link));
        for check in checks {
            let mut selected = self.selection.iter_periods(hour_start_ms..hour_start_ms + HOUR_MS);
            if !selected.any(|(_, links)| links.contains(&check.link)) {
                continue;
            }
            if !self.omits_rows && self.rows.len() <= MAX_ROW_COUNT {
                let comparisons = check.comparisons.iter();
                (self.rows).extend(comparisons.map(|comparison| create_row(&check.link, &hour, comparison)));
            }
            let starts_ms = check
                .comparisons
                .iter()
                .take(1)
                .flat_map(|comparison| &comparison.compared_ms);
            let checked_ms = self.checked_ms.entry(check.link).or_default();
            for &start_ms in starts_ms.filter(|start_ms| self.context.published_ms.contains(start_ms)) {
                checked_ms.insert_range(start_ms..start_ms + INTERVAL_MS);
            }
        }
        Ok(())
    }

    fn finish(self) -> Result<Reconciliation, QueryError> {
        if self.rows.len() > MAX_ROW_COUNT {
            return Err(QueryError(format!(
                "the result exceeds {MAX_ROW_COUNT} rows: choose a link or a shorter range"
            )));
        }
        let range = &self.context.range;
        let periods = self.checked_ms.iter().flat_map(|(link, checked_ms)| {
            checked_ms.ranges().iter().map(|time_ms| CheckedPeriod {
                link: link.clone(),
                from: range.format_local_time(time_ms.start),
                to: range.format_local_time(time_ms.end),
            })
        });
        Ok(Reconciliation {
            from: range.format_local_time(range.time_ms.start),
            to: range.format_local_time(range.time_ms.end),
            checked_periods: periods.collect(),
            rows: self.rows,
        })
    }
}
