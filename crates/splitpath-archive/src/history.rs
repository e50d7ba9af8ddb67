//! Version lists, diffs, and verification of the digest chain.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::time::format_time;
use splitpath_report::range::QueryError;
use splitpath_report::{HourDiff, SectionReader, VersionFeed, VersionInfo};
use splitpath_runtime::WorkClass;

use crate::catalog::check_publication_number;
use crate::{Archive, HourQuery, VersionSelection};

/// Asks for the [`VersionInfo`] of each selected version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VersionListQuery(pub HourQuery);

/// A page of the feed ends with the publication that reaches this many versions, or this size of reasons and notes.
const FEED_PAGE_VERSION_COUNT: usize = 1000;
const FEED_PAGE_TEXT_BYTES: usize = 8 << 20;

/// Asks for the versions of the publications after number `since`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FeedQuery {
    pub since: u64,
}

/// Asks for the differences between two versions of the hour that contains `time_ms`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiffQuery {
    pub time_ms: u64,
    /// Default: the version before `new_version`.
    pub old_version: Option<u32>,
    /// Default: the latest version.
    pub new_version: Option<u32>,
}

/// Asks a node to verify its copy of the archive against the latest committed publication.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VerifyArchive;

/// The result of a successful [`VerifyArchive`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verification {
    pub publication_count: u64,
    pub version_count: u64,
    /// Files that were missing or corrupt, and have been downloaded from a peer.
    pub restored_file_count: u64,
    pub head_digest: Option<String>,
}

impl Archive {
    pub(crate) async fn list_versions(&self, VersionListQuery(query): VersionListQuery) -> Result<Vec<VersionInfo>> {
        let versions = self.select_versions(query).await?;
        Ok(versions
            .iter()
            .map(|version| VersionInfo::new(version.get_header(), version.get_publication_number()))
            .collect())
    }

    pub(crate) async fn read_feed(&self, FeedQuery { since }: FeedQuery) -> Result<VersionFeed> {
        let state = self.synchronize_catalog().await?;
        check_publication_number(&state, "since", since)?;
        let newest = state.get_publication_number();
        let catalog = self.catalog.read();
        let versions = catalog
            .iter_hours(0..u64::MAX)
            .flatten()
            .map(|version| (version.get_publication_number(), version.get_header()));
        let mut versions: Vec<_> = versions
            .filter(|(number, _)| (since + 1..=newest).contains(number))
            .collect();
        versions.sort_by_key(|(number, _)| *number);
        let mut text_bytes = 0;
        let last = versions.iter().zip(1..).find(|((_, header), version_count)| {
            text_bytes += header.count_text_bytes();
            *version_count == FEED_PAGE_VERSION_COUNT || text_bytes >= FEED_PAGE_TEXT_BYTES
        });
        let next_since = last.map_or(newest, |((number, _), _)| *number);
        let page = versions.into_iter().take_while(|(number, _)| *number <= next_since);
        Ok(VersionFeed {
            versions: page.map(|(number, header)| VersionInfo::new(header, number)).collect(),
            next_since,
            has_more: next_since < newest,
        })
    }

    pub(crate) async fn diff_versions(&self, query: DiffQuery) -> Result<HourDiff> {
        let hour = HourQuery::for_hour(query.time_ms, VersionSelection::All);
        let versions = self.select_versions(hour).await?;
        let numbers = Vec::from_iter(versions.iter().map(|version| version.get_header().version));
        let new_version = query.new_version.or(numbers.last().copied()).unwrap_or(1);
        let previous_version = numbers.iter().copied().rfind(|&number| number < new_version);
        let old_version = query.old_version.or(previous_version).unwrap_or(new_version);
        let find_version = |number| {
            VersionSelection::Number(number)
                .select_from(&versions)
                .first()
                .cloned()
                .ok_or_else(|| {
                    let hour = format_time(hour.from_ms);
                    let count = versions.len();
                    QueryError(format!(
                        "hour {hour} has no version {number}: its version count is {count}"
                    ))
                })
        };
        let pair = vec![find_version(old_version)?, find_version(new_version)?];
        let contents = self.read_contents(pair).await?;
        let compare_contents = move || HourDiff::new((old_version, &contents[0]), (new_version, &contents[1]));
        Ok(self.run_blocking(compare_contents).await)
    }

    /// Checks every byte of every publication against the digest that its successor or Raft holds, and that each
    /// version names the digest of the one before it.
    pub(crate) async fn verify_chain(&self) -> Result<Verification> {
        const READ_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(15);
        self.run_with_read_timeout(READ_TIMEOUT, self.verify_publications())
            .await
    }

    async fn verify_publications(&self) -> Result<Verification> {
        self.extend_document_catalog(&*self.synchronize_catalog().await?)
            .await?;
        let chain = self.list_publications();
        let mut verification = Verification::default();
        for id in chain {
            verification.restored_file_count += u64::from(self.restore_if_damaged(id, WorkClass::Background).await?);
            if !id.has_documents() && !id.is_pack() {
                verification.publication_count += 1;
                verification.head_digest = Some(id.digest.to_string());
            }
        }
        for versions in self.catalog.read().iter_hours(0..u64::MAX) {
            let mut previous_digest = None;
            let mut previous_number = 0;
            for header in versions.iter().map(|version| version.get_header()) {
                ensure!(
                    header.version > previous_number && header.previous_digest == previous_digest,
                    "version {} of hour {} does not follow its predecessor",
                    header.version,
                    format_time(header.hour_start_ms)
                );
                previous_number = header.version;
                previous_digest = Some(header.compute_digest());
                verification.version_count += 1;
            }
        }
        Ok(verification)
    }
}
