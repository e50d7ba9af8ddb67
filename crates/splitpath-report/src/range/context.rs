//! The range, versions and link settings of one query.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use splitpath_record::time::{INTERVAL_MS, MAX_TIME_MS};
use splitpath_record::{GroupMembers, LinkSettings, SequenceSet, TapId, Timeline};

use super::{QueryError, TimeRange};

/// For each tap, the intervals that a correction has still to change.
pub type PendingTimes = BTreeMap<TapId, SequenceSet>;

/// A tap of the cluster.
#[derive(Clone)]
pub struct RegisteredTap {
    pub name: String,
    /// The tap was added after the cluster was created.
    pub is_added: bool,
    /// Equal for the links that one tap process has fed from one export.
    pub first_link: Option<TapId>,
    /// The intervals to which files or moves can have added records. Empty for a tap that was always active.
    pub imported_ms: SequenceSet,
}

/// Everything that a range query needs apart from the content of the versions.
#[derive(Clone)]
pub struct RangeContext {
    pub range: TimeRange,
    /// The published prefix of the range. An interval index counts from its start.
    pub published_ms: Range<u64>,
    /// The number of the newest publication with a version that is aggregated.
    pub as_of: u64,
    pub links: Arc<LinkSettings>,
    pub taps: BTreeMap<TapId, RegisteredTap>,
    /// What the control state says about the range, apart from the notes in its versions.
    pub notes: Vec<String>,
    /// Empty for a query that reproduces an earlier result.
    pub pending_ms: PendingTimes,
    /// A declared outage is always measured, and inactive time is never a sample. This
    /// reproduces the bills of releases up to 0.5.0.
    pub has_legacy_rules: bool,
    /// The start of an hour before the range that has records which could not be joined.
    pub unjoined_hour_ms: Option<u64>,
    /// The memory that the query may use. A small value lowers its limits on rows and samples.
    pub memory_bytes: usize,
}

impl RangeContext {
    pub fn new(
        range: TimeRange,
        published_until_ms: u64,
        as_of: u64,
        links: Arc<LinkSettings>,
        taps: BTreeMap<TapId, RegisteredTap>,
    ) -> Self {
        let Range { start, end } = range.time_ms;
        Self {
            published_ms: start..published_until_ms.clamp(start, end),
            range,
            as_of,
            links,
            taps,
            notes: Vec::new(),
            pending_ms: PendingTimes::new(),
            has_legacy_rules: false,
            unjoined_hour_ms: None,
            memory_bytes: usize::MAX,
        }
    }

    /// The number of published intervals.
    pub fn count_intervals(&self) -> usize {
        self.to_indexes(self.published_ms.clone()).end
    }

    pub fn find_index(&self, time_ms: u64) -> Option<usize> {
        self.published_ms
            .contains(&time_ms)
            .then(|| ((time_ms - self.published_ms.start) / INTERVAL_MS) as usize)
    }

    /// The indexes of the published intervals that overlap `time_ms`.
    pub fn to_indexes(&self, time_ms: Range<u64>) -> Range<usize> {
        let Range { start, end } = self.published_ms;
        let [start_ms, end_ms] = [time_ms.start, time_ms.end].map(|time_ms| time_ms.clamp(start, end) - start);
        (start_ms / INTERVAL_MS) as usize..end_ms.max(start_ms).div_ceil(INTERVAL_MS) as usize
    }

    pub fn get_start_ms(&self, index: usize) -> u64 {
        self.published_ms.start + index as u64 * INTERVAL_MS
    }

    /// Formats the start of an interval in the range's zone.
    pub fn format_start(&self, index: usize) -> String {
        self.range.format_local_time(self.get_start_ms(index))
    }

    /// The published intervals in which `timeline` has a value.
    pub fn iter_periods<'a, T: Clone + Default + PartialEq>(
        &self,
        timeline: Option<&'a Timeline<T>>,
    ) -> impl Iterator<Item = (Range<usize>, &'a T)> {
        let periods = timeline
            .into_iter()
            .flat_map(|timeline| timeline.iter_periods(self.published_ms.clone()));
        periods.map(|(time_ms, value)| (self.to_indexes(time_ms), value))
    }

    /// Resolves the name of a link or group. `None` selects all links.
    pub fn select_links(&self, name: Option<&str>) -> Result<GroupMembers, QueryError> {
        let mut tap_names = self.taps.values().map(|tap| &tap.name);
        let Some(name) = name else {
            return Ok(Timeline::new_constant(tap_names.cloned().collect()));
        };
        match self.links.groups.get(name) {
            Some(members) if members.iter_periods(self.range.time_ms.clone()).next().is_some() => Ok(members.clone()),
            Some(_) => Err(QueryError(format!(
                "group {name:?} has no links in this range: `links list` has its dates"
            ))),
            None if tap_names.any(|tap_name| tap_name == name) => Ok(Timeline::new_constant([name.to_owned()].into())),
            None => Err(QueryError(format!("{name:?} is neither a link nor a group of links"))),
        }
    }

    /// Whether `selected` is a group, and its member `link` has no start yet. Any time of its membership can then lack
    /// its input, so none is inactive.
    pub fn is_pending_member(&self, selected: &str, link: &str) -> bool {
        let is_pending =
            |periods: &Timeline<bool>| periods.get_value(0).is_some() && periods.find_next_change_ms(0) == MAX_TIME_MS;
        self.links.groups.contains_key(selected) && self.links.inactive_periods.get(link).is_some_and(is_pending)
    }
}
