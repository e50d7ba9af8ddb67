//! Hands versions to a client that exports them, in pages.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_record::TapId;
use splitpath_record::time::format_time;
use splitpath_report::range::QueryError;
use splitpath_report::{ReportVersion, SectionReader, VersionHeader};
use splitpath_runtime::{ClusterVersion, get_limits};

use crate::catalog::ArchivedVersion;
use crate::{Archive, HourQuery, VersionSelection, define_query, fetch_result};

/// Asks for one [`StoredVersion`] with its whole body, which fails above the limit of a response.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredVersionQuery {
    pub hour_start_ms: u64,
    pub version: u32,
}

/// Asks for one [`StoredVersion`] with a page of its body from `offset` on. Only the first page names the networks.
#[derive(Serialize, Deserialize)]
pub struct VersionPageQuery {
    selection: StoredVersionQuery,
    offset: u64,
}

#[derive(Serialize, Deserialize)]
pub struct StoredVersion {
    header: VersionHeader,
    body: bytes::Bytes,
    /// A reverse link need not have traffic in the hour, so the version may not name it.
    pub link_names: BTreeMap<TapId, String>,
    /// Of the networks that the version lists.
    pub network_names: BTreeMap<u32, Arc<str>>,
}

define_query!(
    StoredVersionQuery => StoredVersion, Archive::read_stored_version,
    method = 481, timeout_seconds = 60, access = Read
);
define_query!(
    VersionPageQuery => StoredVersion, Archive::read_version_page,
    method = 482, timeout_seconds = 60, access = Read
);

impl StoredVersion {
    pub fn get_body_length(&self) -> u64 {
        self.header.get_body_length()
    }

    /// Returns the whole version. `self` is the result of [`fetch_first_page`].
    pub async fn fetch_report_version(&self, client: &ControlClient) -> Result<ReportVersion> {
        let header = self.header.clone();
        let selection = StoredVersionQuery {
            hour_start_ms: header.hour_start_ms,
            version: header.version,
        };
        let mut body = Vec::with_capacity(self.get_body_length() as usize);
        body.extend_from_slice(&self.body);
        while (body.len() as u64) < self.get_body_length() {
            let offset = body.len() as u64;
            let page = fetch_result(client, VersionPageQuery { selection, offset }).await?;
            ensure!(
                page.header.sections == header.sections && !page.body.is_empty(),
                "the page at offset {offset} belongs to another version"
            );
            body.extend_from_slice(&page.body);
        }
        Ok(ReportVersion { header, body })
    }
}

/// Returns the header and names of a version, with the start of its body. Nodes have pages from `cluster_version` 6 on.
pub async fn fetch_first_page(
    client: &ControlClient,
    cluster_version: ClusterVersion,
    selection: StoredVersionQuery,
) -> Result<StoredVersion> {
    match cluster_version {
        ..6 => fetch_result(client, selection).await,
        _ => fetch_result(client, VersionPageQuery { selection, offset: 0 }).await,
    }
}

/// Returns the bytes in `range` of the body of `version`. The result is shorter if the body ends before.
fn read_body_range(version: &ArchivedVersion, range: &Range<u64>) -> Result<Vec<u8>> {
    let header = version.get_header();
    let mut page = vec![0; range.end.min(header.get_body_length()).saturating_sub(range.start) as usize];
    for section in &header.sections {
        let (start, end) = (
            section.offset.max(range.start),
            (section.offset + section.length).min(range.end),
        );
        if start < end {
            let length = (end - start) as usize;
            page[(start - range.start) as usize..][..length]
                .copy_from_slice(&version.read_section(section)?[(start - section.offset) as usize..][..length]);
        }
    }
    Ok(page)
}

impl Archive {
    async fn read_stored_version(&self, query: StoredVersionQuery) -> Result<StoredVersion> {
        self.read_version_range(query, 0..u64::MAX).await
    }

    async fn read_version_page(&self, query: VersionPageQuery) -> Result<StoredVersion> {
        // A section is verified as a whole, so small pages would read it more often.
        let end = query.offset.saturating_add(get_limits().max_body_bytes as u64 / 2);
        self.read_version_range(query.selection, query.offset..end).await
    }

    async fn read_version_range(&self, query: StoredVersionQuery, range: Range<u64>) -> Result<StoredVersion> {
        let selection = HourQuery::for_hour(query.hour_start_ms, VersionSelection::Number(query.version));
        let copy_range = |(range, copy): &mut (Range<u64>, Option<_>), version: &ArchivedVersion| {
            let numbers = if range.start == 0 {
                version.list_networks()?
            } else {
                Vec::new()
            };
            *copy = Some((numbers, version.get_header().clone(), read_body_range(version, range)?));
            Ok(())
        };
        let copy = self.fold_versions(self.select_versions(selection).await?, (range, None), copy_range);
        let (numbers, header, body) = copy.await?.1.ok_or_else(|| {
            QueryError(format!(
                "hour {} has no version {}",
                format_time(selection.from_ms),
                query.version
            ))
        })?;
        let names = self.load_network_names().await?;
        let state = self.control.get_state();
        Ok(StoredVersion {
            header,
            body: body.into(),
            link_names: (state.streams.taps.iter())
                .map(|(&id, tap)| (id, tap.name.clone()))
                .collect(),
            network_names: (numbers
                .into_iter()
                .filter_map(|number| Some((number, names.get(&number)?.clone()))))
            .collect(),
        })
    }
}
