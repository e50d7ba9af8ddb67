//! The traffic of recent time, from the taps' saved counters (journal/design/provisional-traffic.md).
//!
//! No statement, bill or version reads this module.

mod labels;
mod link;
mod options;
mod rows;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use splitpath_record::{Direction, DirectionBytes};
use utoipa::ToSchema;

use crate::range::{Dimension, QueryError, Step};

pub use labels::LabelSums;
pub use link::{HIGH_UTILIZATION_PERCENT, LinkCounters, LinkRate, LinkState, ProvisionalLink};
pub use options::{ProvisionalOptions, ProvisionalPlan};

/// The label of the bytes that the join has not reached.
pub const PENDING_LABEL: &str = "pending";

/// By the start of the minute.
pub type MinuteSeries = BTreeMap<u64, DirectionBytes>;

/// Adds `added` to `sum`.
pub fn add_direction_bytes(sum: &mut DirectionBytes, added: DirectionBytes) {
    (sum.iter_mut().zip(added)).for_each(|(sum, bytes)| *sum += bytes);
}

/// What the taps have saved so far. It can still change, and is never billed. The rows sum exactly to the total.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProvisionalTraffic {
    /// Always true.
    pub is_provisional: bool,
    pub from: String,
    /// Exclusive. It can be up to one step after `now`.
    pub to: String,
    /// The cluster's clock.
    pub now: String,
    pub group_by: Vec<Dimension>,
    pub step: Option<Step>,
    /// The value of each filter that was given.
    pub filters: BTreeMap<String, String>,
    pub total_bytes: i128,
    /// Ordered by time, then by descending bytes.
    pub rows: Vec<ProvisionalRow>,
    /// Ordered by name.
    pub links: Vec<ProvisionalLink>,
    /// What the result lacks, and why.
    pub notes: Vec<String>,
}

/// One group. A column that the report is not grouped by is null.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct ProvisionalRow {
    /// Start of the period, in the report's time zone.
    pub time: Option<Arc<str>>,
    pub link: Option<Arc<str>>,
    pub direction: Option<Direction>,
    /// `pending` for the bytes that the join has not reached.
    pub label: Option<Arc<str>>,
    pub bytes: i128,
    /// Mean over the part of the period or range that has passed. From `complete_until` on, it is a lower bound.
    pub bits_per_second: i128,
}

impl ProvisionalPlan {
    /// `joined` has what the join has labelled so far.
    pub fn build_report(
        self,
        links: &[LinkCounters],
        joined: &[Arc<LabelSums>],
        mut notes: Vec<String>,
    ) -> Result<ProvisionalTraffic, QueryError> {
        let rows = rows::build_rows(&self, links, joined)?;
        let unread = Vec::from_iter(
            links
                .iter()
                .filter(|link| link.minutes.is_none())
                .map(|link| &link.name),
        );
        if !unread.is_empty() {
            notes.push(format!(
                "The counters of {unread:?} could not be read in time, so their bytes are missing. Try again, or check \
                 `splitpath status`."
            ));
        }
        let mut links = Vec::from_iter(links.iter().map(|link| link.summarize_link(&self)));
        links.sort_by(|left, right| left.link.cmp(&right.link));
        let format_time = |time_ms| self.range.format_local_time(time_ms);
        Ok(ProvisionalTraffic {
            is_provisional: true,
            from: format_time(self.range.time_ms.start),
            to: format_time(self.range.time_ms.end),
            now: format_time(self.now_ms - self.now_ms % 1000),
            filters: self.options.list_filters(),
            total_bytes: rows.iter().map(|row| row.bytes).sum(),
            step: self.options.step,
            group_by: self.options.group_by,
            notes: self.notes.into_iter().chain(notes).collect(),
            rows,
            links,
        })
    }
}
