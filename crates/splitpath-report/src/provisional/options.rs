//! What a provisional query selects.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_with::formats::CommaSeparator;
use serde_with::{As, StringWithSeparator};
use splitpath_record::Direction;
use splitpath_record::time::{
    HOUR_MS, INTERVAL_MS, MAX_TIME_MS, MINUTE_MS, align_down, format_time, parse_duration_ms,
};
use utoipa::IntoParams;

use super::link::MAX_RATE_AGE_MS;
use crate::range::{
    Dimension, QueryError, RangeParameters, Step, TimeRange, TrafficOptions, find_time_zone, parse_time,
};
use crate::units::format_variant;

const DEFAULT_DURATION_MS: u64 = 30 * MINUTE_MS;
/// A query reads the index of the log for its whole range.
const MAX_DURATION_HOURS: u64 = 6;
/// In the order of the columns.
const DIMENSIONS: [Dimension; 3] = [Dimension::Link, Dimension::Direction, Dimension::Label];

/// The range, grouping and filters of [`ProvisionalTraffic`](super::ProvisionalTraffic).
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ProvisionalOptions {
    /// The time before the cluster's clock, such as 30m, which is the default. At most 6h
    pub last: Option<String>,
    /// Start of a free range, instead of `last`. It is rounded down to the step
    pub from: Option<String>,
    /// Exclusive end of that range, rounded up to the step. Default: now
    pub to: Option<String>,
    /// IANA name of the zone of local times and the output. Default: UTC
    pub time_zone: Option<String>,
    /// The columns to group by, separated by commas. Default: link, direction and, unless the step is 1m, label
    #[serde(default, with = "As::<StringWithSeparator<CommaSeparator, Dimension>>")]
    #[param(inline, style = Form, explode = false)]
    pub group_by: Vec<Dimension>,
    /// Also group by periods of 1m, 5m or an hour. A period without traffic has no row
    #[param(inline)]
    pub step: Option<Step>,
    /// Count only this label
    pub label: Option<String>,
    /// Count only this link or group of links
    pub link: Option<String>,
    /// Count only this direction
    #[param(inline)]
    pub direction: Option<Direction>,
}

/// Valid options with their range.
pub struct ProvisionalPlan {
    pub options: ProvisionalOptions,
    pub range: TimeRange,
    pub now_ms: u64,
    /// The step, or an interval if there is none.
    pub(super) unit_ms: u64,
    pub(super) notes: Vec<String>,
}

impl ProvisionalOptions {
    /// Takes the arguments of `traffic`, and refuses those that apply only to published traffic.
    pub fn from_arguments(
        last: Option<String>,
        range: RangeParameters,
        options: TrafficOptions,
    ) -> Result<Self, QueryError> {
        let has_version = range.as_of.is_some() || range.links_version.is_some() || range.unpublished_from.is_some();
        if range.has_calendar_period() || has_version {
            return Err(QueryError(
                "provisional traffic has no calendar periods or versions: use --last, or --from and --to".into(),
            ));
        }
        let TrafficOptions {
            group_by,
            step,
            label,
            application: None,
            link,
            direction,
            remote_as: None,
            evidence: None,
            reverse_link: None,
            top: None,
        } = options
        else {
            return Err(QueryError(
                "provisional traffic has no application, remote AS, evidence or reverse link".into(),
            ));
        };
        Ok(Self {
            last,
            from: range.from,
            to: range.to,
            time_zone: range.time_zone,
            group_by,
            step,
            label,
            link,
            direction,
        })
    }

    pub(super) fn is_grouped_by(&self, dimension: Dimension) -> bool {
        self.group_by.contains(&dimension)
    }

    pub fn needs_labels(&self) -> bool {
        self.is_grouped_by(Dimension::Label) || self.label.is_some()
    }

    pub(super) fn list_filters(&self) -> BTreeMap<String, String> {
        let direction = self.direction.as_ref().map(format_variant);
        let values = [&self.link, &direction, &self.label];
        let filters = DIMENSIONS.iter().zip(values);
        filters
            .filter_map(|(dimension, value)| Some((dimension.to_string(), value.clone()?)))
            .collect()
    }

    /// `now_ms` is the cluster's clock. The log has no counters before `retained_from_ms`.
    pub fn create_plan(mut self, now_ms: u64, retained_from_ms: u64) -> Result<ProvisionalPlan, QueryError> {
        let unit_ms = match self.step {
            Some(Step::Minute) => MINUTE_MS,
            Some(Step::Interval) | None => INTERVAL_MS,
            Some(Step::Hour) => HOUR_MS,
            Some(_) => return Err(QueryError("the step of provisional traffic is 1m, 5m or hour".into())),
        };
        self.complete_grouping()?;
        let mut range = self.resolve_range(now_ms, unit_ms)?;
        let mut notes = Vec::new();
        let first_ms = retained_from_ms.next_multiple_of(unit_ms.max(INTERVAL_MS));
        if range.time_ms.start < first_ms {
            let first_time = format_time(first_ms);
            if range.time_ms.end <= first_ms {
                return Err(QueryError(format!(
                    "the range ends before the retained log, which starts at {first_time}: query the published traffic"
                )));
            }
            notes.push(format!("The range starts with the retained log, at {first_time}."));
            range.time_ms.start = first_ms;
        }
        Ok(ProvisionalPlan {
            options: self,
            range,
            now_ms,
            unit_ms,
            notes,
        })
    }

    fn complete_grouping(&mut self) -> Result<(), QueryError> {
        if let Some(dimension) = self.group_by.iter().find(|dimension| !DIMENSIONS.contains(dimension)) {
            return Err(QueryError(format!(
                "only published traffic can be grouped by {dimension}"
            )));
        }
        let has_minutes = self.step == Some(Step::Minute);
        if has_minutes && self.needs_labels() {
            return Err(QueryError(
                "labels have 5-minute intervals: use the step 5m, or neither group nor filter by them".into(),
            ));
        }
        self.group_by = match self.group_by.is_empty() {
            true => DIMENSIONS[..3 - usize::from(has_minutes)].to_vec(),
            false => Vec::from_iter(
                DIMENSIONS
                    .into_iter()
                    .filter(|&dimension| self.is_grouped_by(dimension)),
            ),
        };
        Ok(())
    }

    fn resolve_range(&self, now_ms: u64, unit_ms: u64) -> Result<TimeRange, QueryError> {
        let zone = find_time_zone(self.time_zone.as_deref())?;
        let parse_bound = |text: &Option<String>| text.as_ref().map(|text| parse_time(text, &zone)).transpose();
        let (from_ms, to_ms) = match (&self.last, parse_bound(&self.from)?, parse_bound(&self.to)?) {
            (None, Some(from_ms), to_ms) => (from_ms, to_ms.unwrap_or(now_ms)),
            (None, None, to_ms) => {
                let to_ms = to_ms.unwrap_or(now_ms);
                (to_ms.saturating_sub(DEFAULT_DURATION_MS), to_ms)
            }
            (Some(last), None, None) => {
                let create_error = |_| QueryError(format!("last is {last:?}, which is not a duration such as 30m"));
                (
                    now_ms.saturating_sub(parse_duration_ms(last).map_err(create_error)?),
                    now_ms,
                )
            }
            (Some(_), ..) => return Err(QueryError("last cannot be combined with from or to".into())),
        };
        let defect = if to_ms <= from_ms {
            "is empty".to_owned()
        } else if to_ms > MAX_TIME_MS {
            "ends after the year 2099".to_owned()
        } else if to_ms - from_ms > MAX_DURATION_HOURS * HOUR_MS {
            format!("exceeds the limit of {MAX_DURATION_HOURS} hours for provisional traffic")
        } else {
            let time_ms = align_down(from_ms, unit_ms)..to_ms.next_multiple_of(unit_ms);
            return Ok(TimeRange { time_ms, zone });
        };
        let [from, to] = [from_ms, to_ms].map(format_time);
        Err(QueryError(format!("the range {from} to {to} {defect}")))
    }
}

impl ProvisionalPlan {
    /// Whether the links get their current rates.
    pub(super) fn includes_present(&self) -> bool {
        self.range.time_ms.start <= self.now_ms && self.now_ms <= self.range.time_ms.end
    }

    /// Returns the whole intervals whose counters the report needs.
    pub fn get_counted_ms(&self) -> Range<u64> {
        let Range { mut start, end } = self.range.time_ms;
        if self.includes_present() {
            start = start.min(self.now_ms.saturating_sub(MAX_RATE_AGE_MS + MINUTE_MS));
        }
        align_down(start, INTERVAL_MS)..end.next_multiple_of(INTERVAL_MS)
    }
}
