//! The versions of an hour, and the differences between two of them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splitpath_record::time::format_time;
use utoipa::ToSchema;

use crate::{Counters, HourContent, VersionHeader};

/// Why and when a version was published.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionInfo {
    /// Start of the hour, in UTC.
    pub hour: String,
    pub version: u32,
    /// The `as_of` value at which this version is the latest. 0 for an hour that closed without records.
    pub publication: u64,
    pub reason: String,
    pub published_at: Option<String>,
    pub digest: String,
    pub previous_digest: Option<String>,
    /// Digests of the rule sets that were in force, oldest first.
    pub rules_digests: Vec<String>,
    pub notes: Vec<String>,
}

/// The versions of some consecutive publications.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionFeed {
    /// By publication and hour. A version above 1 is a correction.
    pub versions: Vec<VersionInfo>,
    /// The `since` of the next request.
    pub next_since: u64,
    /// Whether later publications already exist.
    pub has_more: bool,
}

impl VersionInfo {
    pub fn new(header: &VersionHeader, publication_number: u64) -> Self {
        Self {
            hour: format_time(header.hour_start_ms),
            version: header.version,
            publication: publication_number,
            reason: header.reason.clone(),
            published_at: header.published_at_ms.map(format_time),
            digest: header.compute_digest().to_string(),
            previous_digest: header.previous_digest.map(|digest| digest.to_string()),
            rules_digests: header.rules_digests.iter().map(ToString::to_string).collect(),
            notes: header.notes.clone(),
        }
    }
}

/// What changed between two versions of one hour. Each list has changed rows only, the largest change first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HourDiff {
    pub hour: String,
    pub old_version: u32,
    pub new_version: u32,
    pub total: Change,
    pub labels: Vec<Change>,
    pub applications: Vec<Change>,
    pub links: Vec<Change>,
}

/// The counters of one row in both versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    pub name: String,
    pub old: Counters,
    pub new: Counters,
    /// `new` minus `old`.
    pub change: Counters,
}

impl Change {
    fn new(name: &str, [old, new]: [Counters; 2]) -> Self {
        Self {
            name: name.to_owned(),
            old,
            new,
            change: new - old,
        }
    }
}

fn rank_changes(sums: BTreeMap<&str, [Counters; 2]>) -> Vec<Change> {
    let changed = sums.into_iter().filter(|(_, [old, new])| old != new);
    let mut changes: Vec<_> = changed.map(|(name, counters)| Change::new(name, counters)).collect();
    changes.sort_by_key(|row| Reverse(row.change.bytes.abs()));
    changes
}

impl HourDiff {
    /// Sums each row over the hours in which it changes. The result has no hour and no versions.
    pub(crate) fn sum_hours(diffs: &[Self]) -> Self {
        let sum_rows = |get_rows: fn(&Self) -> &[Change]| {
            let mut sums = BTreeMap::<_, [Counters; 2]>::new();
            for row in diffs.iter().flat_map(get_rows) {
                let [old, new] = sums.entry(row.name.as_str()).or_default();
                *old += row.old;
                *new += row.new;
            }
            rank_changes(sums)
        };
        let totals = [
            diffs.iter().map(|diff| diff.total.old).sum(),
            diffs.iter().map(|diff| diff.total.new).sum(),
        ];
        Self {
            hour: String::new(),
            old_version: 0,
            new_version: 0,
            total: Change::new("all traffic", totals),
            labels: sum_rows(|diff| &diff.labels),
            applications: sum_rows(|diff| &diff.applications),
            links: sum_rows(|diff| &diff.links),
        }
    }

    /// Compares two contents of one hour, each with its version number.
    pub fn new((old_version, old): (u32, &HourContent), (new_version, new): (u32, &HourContent)) -> Self {
        let mut total = [Counters::default(); 2];
        let mut sums: [BTreeMap<&str, [Counters; 2]>; 3] = Default::default();
        for (side, content) in [old, new].into_iter().enumerate() {
            // A dense hour has millions of cells, which are summed before their names are compared.
            let (mut by_class, mut by_tap) = (FxHashMap::default(), FxHashMap::<_, Counters>::default());
            for (key, class, counters) in content.totals.iter_traffic() {
                by_class.entry(key.class).or_insert((class, Counters::default())).1 += counters;
                *by_tap.entry(key.tap).or_default() += counters;
            }
            for (class, counters) in by_class.into_values() {
                total[side] += counters;
                sums[0].entry(&class.label).or_default()[side] += counters;
                sums[1].entry(&class.application).or_default()[side] += counters;
            }
            for (tap, counters) in by_tap {
                sums[2].entry(&content.tap_names[&tap]).or_default()[side] += counters;
            }
        }
        let [labels, applications, links] = sums.map(rank_changes);
        let hour = format_time(new.hour_start_ms);
        let total = Change::new("all traffic", total);
        Self {
            hour,
            old_version,
            new_version,
            total,
            labels,
            applications,
            links,
        }
    }
}
