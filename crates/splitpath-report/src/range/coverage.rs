//! Which versions a range report was computed from, and what it lacks.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_record::{LinkSettings, SourceQuality};
use utoipa::ToSchema;

use super::{QueryError, TimeRange};
use crate::VersionHeader;

/// The range of a report and the versions that it used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    pub from: String,
    /// Exclusive.
    pub to: String,
    pub time_zone: String,
    /// The number of the newest publication used. With `links_version`, it reproduces this result.
    pub as_of: u64,
    pub links_version: u32,
    /// Whether every hour of the range is published.
    pub is_complete: bool,
    /// Whether some bytes were scaled up from a sampled source.
    pub is_estimate: bool,
    /// Summed over all taps and over the whole of each hour.
    pub source_quality: SourceQuality,
    /// Each distinct note of the versions, with the first hour that has it.
    pub notes: Vec<String>,
    /// Published hours without records. They count as zero traffic and are not in `versions`.
    pub empty_hour_count: u64,
    /// These hours contribute neither bytes nor time.
    pub unpublished_hours: Vec<String>,
    pub versions: Vec<VersionReference>,
}

/// Names one version of one hour.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionReference {
    /// Start of the hour, in UTC.
    pub hour: String,
    pub version: u32,
    pub digest: String,
}

/// Everything that a range query needs apart from the content of the versions.
#[derive(Clone)]
pub struct RangeContext {
    pub(crate) range: TimeRange,
    /// The published prefix of the range.
    pub(crate) published_ms: Range<u64>,
    pub(crate) links: Arc<LinkSettings>,
    pub(crate) coverage: Coverage,
    tap_names: BTreeSet<String>,
}

impl RangeContext {
    /// `versions` yields the publication number and header of each version that will be aggregated.
    pub fn new<'a>(
        range: TimeRange,
        published_until_ms: u64,
        versions: impl IntoIterator<Item = (u64, &'a VersionHeader)>,
        links: Arc<LinkSettings>,
        tap_names: BTreeSet<String>,
    ) -> Self {
        let Range { start, end } = range.time_ms;
        let hours_ms = range.get_hour_starts_ms().step_by(HOUR_MS as usize);
        let (published, unpublished): (Vec<_>, Vec<_>) = hours_ms.partition(|&hour_ms| hour_ms < published_until_ms);
        let mut coverage = Coverage {
            from: range.format_local_time(start),
            to: range.format_local_time(end),
            time_zone: range.get_zone_name().to_owned(),
            as_of: 0,
            links_version: links.version,
            is_complete: unpublished.is_empty(),
            is_estimate: false,
            source_quality: SourceQuality::default(),
            notes: Vec::new(),
            empty_hour_count: published.len() as u64,
            unpublished_hours: unpublished.into_iter().map(format_time).collect(),
            versions: Vec::new(),
        };
        let mut seen_notes = BTreeSet::new();
        for (publication_number, header) in versions {
            let hour = format_time(header.hour_start_ms);
            let new_notes = header.notes.iter().filter(|note| seen_notes.insert(*note));
            coverage.notes.extend(new_notes.map(|note| format!("{hour}: {note}")));
            coverage.as_of = coverage.as_of.max(publication_number);
            coverage.is_estimate |= header.is_estimate();
            coverage.source_quality += header.source_quality;
            coverage.empty_hour_count -= 1;
            let digest = header.compute_digest().to_string();
            coverage.versions.push(VersionReference { hour, version: header.version, digest });
        }
        Self { published_ms: start..published_until_ms.clamp(start, end), range, links, coverage, tap_names }
    }

    /// Resolves the name of a link or group. `None` selects all links.
    pub(crate) fn select_links(&self, name: Option<&str>) -> Result<LinkFilter, QueryError> {
        let Some(name) = name else { return Ok(LinkFilter(None)) };
        let links = self.links.groups.get(name).cloned().or_else(|| Some([self.tap_names.get(name)?.clone()].into()));
        let links = links.ok_or_else(|| QueryError(format!("{name:?} is neither a link nor a group of links")))?;
        Ok(LinkFilter(Some(links)))
    }
}

/// The links that a query is limited to.
pub(crate) struct LinkFilter(Option<BTreeSet<String>>);

impl LinkFilter {
    pub fn contains(&self, link: &str) -> bool {
        self.0.as_ref().is_none_or(|links| links.contains(link))
    }
}
