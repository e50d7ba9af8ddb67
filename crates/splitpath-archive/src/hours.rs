//! Reads of hourly reports.

use std::sync::Arc;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, MAX_TIME_MS, align_down};
use splitpath_report::{HourContent, HourReport, SectionKind, SectionReader};
use splitpath_runtime::{WorkClass, get_limits};
use splitpath_state::{ArchiveState, ClusterState};

use crate::Archive;
use crate::catalog::{ArchivedVersion, check_publication_number};

/// Upper estimate of the encoded size of the fields that a report takes from its header, without its reason and notes.
const HEADER_BYTES: u64 = 1024;

/// Which versions of an hour to return.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionSelection {
    #[default]
    Latest,
    Number(u32),
    All,
    /// The latest one among the publications up to this number.
    AsOf(u64),
}

impl From<Option<u32>> for VersionSelection {
    fn from(number: Option<u32>) -> Self {
        number.map_or(Self::Latest, Self::Number)
    }
}

impl VersionSelection {
    /// Selects from `versions`, which are in ascending order.
    pub(crate) fn select_from(self, versions: &[Arc<ArchivedVersion>]) -> &[Arc<ArchivedVersion>] {
        let end_index = match self {
            Self::All => return versions,
            Self::Latest => versions.len(),
            Self::Number(number) => versions
                .binary_search_by_key(&number, |version| version.get_header().version)
                .map_or(0, |index| index + 1),
            Self::AsOf(as_of) => versions.partition_point(|version| version.get_publication_number() <= as_of),
        };
        versions.get(end_index.wrapping_sub(1)..end_index).unwrap_or_default()
    }
}

/// Selects the published hours that start in `from_ms..to_ms`. The default is the latest version of every hour.
///
/// An hour that closed without records is returned only by a query for exactly that hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HourQuery {
    pub from_ms: u64,
    pub to_ms: u64,
    pub versions: VersionSelection,
    /// Skips the lower versions of the hour at `from_ms`. Only with a value can a page end inside an hour.
    pub from_version: Option<u32>,
}

impl Default for HourQuery {
    fn default() -> Self {
        Self::for_range(None, None, VersionSelection::Latest)
    }
}

impl HourQuery {
    /// Selects `versions` of the hours between two optional bounds.
    pub fn for_range(from_ms: Option<u64>, to_ms: Option<u64>, versions: VersionSelection) -> Self {
        Self {
            from_ms: from_ms.unwrap_or(0),
            to_ms: to_ms.unwrap_or(u64::MAX),
            versions,
            from_version: None,
        }
    }

    /// Selects `versions` of the hour that contains `time_ms`.
    pub fn for_hour(time_ms: u64, versions: VersionSelection) -> Self {
        let from_ms = align_down(time_ms.min(MAX_TIME_MS), HOUR_MS);
        Self {
            from_ms,
            to_ms: from_ms + HOUR_MS,
            versions,
            from_version: None,
        }
    }
}

/// A prefix of the result of an [`HourQuery`], ordered by hour and version.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReportPage {
    pub reports: Vec<HourReport>,
    /// The `from_ms` of the query for the rest, if there is more.
    pub next_from_ms: Option<u64>,
}

impl Archive {
    /// Returns the first page of `query`. It includes everything that was published before the call.
    pub async fn query_hours(&self, query: HourQuery) -> Result<ReportPage> {
        let mut versions = self.select_versions(query).await?;
        versions.retain(|version| {
            let header = version.get_header();
            (header.hour_start_ms, Some(header.version)) >= (query.from_ms, query.from_version)
        });
        let rest = versions.split_off(count_page_versions(&versions, query.from_version.is_some()));
        let append_report =
            |reports: &mut Vec<_>, version: &ArchivedVersion| version.read_report().map(|report| reports.push(report));
        let reports = self.fold_versions(versions, Vec::new(), append_report).await?;
        Ok(ReportPage {
            reports,
            next_from_ms: rest.first().map(|version| version.get_header().hour_start_ms),
        })
    }

    /// Returns the start of the first hour that has a stored version.
    pub async fn find_first_hour(&self) -> Result<Option<u64>> {
        self.synchronize_catalog().await?;
        let catalog = self.catalog.read();
        let first = catalog.iter_hours(0..u64::MAX).next();
        Ok(first.map(|versions| versions[0].get_header().hour_start_ms))
    }

    /// Returns the starts of the hours in `hours_ms` that have a stored version.
    pub async fn list_stored_hours(&self, hours_ms: std::ops::Range<u64>) -> Result<Vec<u64>> {
        self.synchronize_catalog().await?;
        Ok(self
            .catalog
            .read()
            .iter_hours(hours_ms)
            .map(|versions| versions[0].get_header().hour_start_ms)
            .collect())
    }

    /// Returns the rules that the latest version of each stored hour in `hours_ms` names, by the hour's start.
    pub async fn list_hour_rules(
        &self,
        hours_ms: std::ops::Range<u64>,
    ) -> Result<Vec<(u64, Vec<splitpath_record::Digest>)>> {
        self.synchronize_catalog().await?;
        let catalog = self.catalog.read();
        let hours = catalog.iter_hours(hours_ms).filter_map(|versions| {
            let header = versions.last()?.get_header();
            Some((header.hour_start_ms, header.rules_digests.clone()))
        });
        Ok(hours.collect())
    }

    /// Returns the content of the latest version of an hour, or `None` if the hour is not published.
    pub async fn read_latest_content(&self, hour_start_ms: u64) -> Result<Option<HourContent>> {
        self.read_selected_content(hour_start_ms, VersionSelection::Latest)
            .await
    }

    /// Returns the content of the hour's last version in `selection`.
    pub async fn read_selected_content(
        &self,
        hour_start_ms: u64,
        selection: VersionSelection,
    ) -> Result<Option<HourContent>> {
        let versions = self
            .select_versions(HourQuery::for_hour(hour_start_ms, selection))
            .await?;
        match versions.last() {
            Some(version) if self.read_class == WorkClass::Io => self
                .read_hedged(version.clone(), ArchivedVersion::read_content)
                .await
                .map(Some),
            _ => Ok(self.read_contents(versions).await?.pop()),
        }
    }

    pub(crate) async fn read_contents(&self, versions: Vec<Arc<ArchivedVersion>>) -> Result<Vec<HourContent>> {
        let append_content = |contents: &mut Vec<_>, version: &ArchivedVersion| {
            version.read_content().map(|content| contents.push(content))
        };
        self.fold_versions(versions, Vec::new(), append_content).await
    }

    /// Reads the cluster state linearizably, and extends the catalog to it.
    pub async fn synchronize_catalog(&self) -> Result<Arc<ClusterState>> {
        let state = self
            .control
            .fetch_state()
            .await
            .context("cannot confirm which versions are published")?;
        self.extend_catalog(state.archive.latest_id).await?;
        self.load_report_documents(&state).await?;
        Ok(state)
    }

    /// The latest version of an hour, or `None` if the hour is not published. The catalog must have reached `state`.
    pub(crate) fn find_latest_version(&self, state: &ArchiveState, hour_start_ms: u64) -> Option<Arc<ArchivedVersion>> {
        let stored = self.catalog.read().get_latest_version(hour_start_ms).cloned();
        stored.or_else(|| {
            (hour_start_ms < state.published_until_ms)
                .then(|| ArchivedVersion::new_empty(hour_start_ms, &self.control.get_state().restores))
        })
    }

    /// Synchronizes the catalog, and returns the versions that `query` selects, ordered by hour and version.
    pub(crate) async fn select_versions(&self, query: HourQuery) -> Result<Vec<Arc<ArchivedVersion>>> {
        let state = self.synchronize_catalog().await?;
        if let VersionSelection::AsOf(as_of) = query.versions {
            check_publication_number(&state, "as_of", as_of)?;
        }
        let published_until_ms = state.archive.published_until_ms;
        let catalog = self.catalog.read();
        let hour = HourQuery::for_hour(query.from_ms, query.versions);
        let is_published_hour =
            (query.from_ms..query.to_ms) == (hour.from_ms..hour.to_ms) && query.from_ms < published_until_ms;
        if is_published_hour && catalog.get_latest_version(query.from_ms).is_none() {
            return Ok(query
                .versions
                .select_from(&[ArchivedVersion::new_empty(query.from_ms, &state.restores)])
                .to_vec());
        }
        let hours = catalog.iter_hours(query.from_ms..query.to_ms);
        Ok(hours
            .flat_map(|versions| query.versions.select_from(versions))
            .cloned()
            .collect())
    }
}

/// Returns the length of the prefix of `versions` that takes its stored summaries past half of `target_page_bytes`.
/// Unless `may_divide_hour` is set, the prefix extends to the end of its last hour.
fn count_page_versions(versions: &[Arc<ArchivedVersion>], may_divide_hour: bool) -> usize {
    let mut page_bytes = 0;
    let mut previous_hour_ms = 0;
    for (index, header) in versions.iter().map(|version| version.get_header()).enumerate() {
        if page_bytes >= get_limits().target_page_bytes as u64 / 2
            && (may_divide_hour || header.hour_start_ms != previous_hour_ms)
        {
            return index;
        }
        page_bytes += HEADER_BYTES
            + header.count_text_bytes() as u64
            + header
                .find_section(SectionKind::Summary)
                .map_or(0, |section| section.length);
        previous_hour_ms = header.hour_start_ms;
    }
    versions.len()
}
