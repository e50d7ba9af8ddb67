//! Hands whole versions to a client that exports them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_record::TapId;
use splitpath_record::time::format_time;
use splitpath_report::range::QueryError;
use splitpath_report::{ReportVersion, SectionReader, VersionHeader};

use crate::catalog::ArchivedVersion;
use crate::{Archive, HourQuery, VersionSelection, define_query};

/// Asks for one [`StoredVersion`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredVersionQuery {
    pub hour_start_ms: u64,
    pub version: u32,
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

impl StoredVersion {
    pub fn to_report_version(&self) -> ReportVersion {
        ReportVersion {
            header: self.header.clone(),
            body: self.body.to_vec(),
        }
    }
}

impl Archive {
    async fn read_stored_version(&self, query: StoredVersionQuery) -> Result<StoredVersion> {
        let selection = HourQuery::for_hour(query.hour_start_ms, VersionSelection::Number(query.version));
        let copy_version = |copy: &mut Option<_>, version: &ArchivedVersion| {
            let header = version.get_header().clone();
            let mut body = vec![0; header.get_body_length() as usize];
            for section in &header.sections {
                body[section.offset as usize..][..section.length as usize]
                    .copy_from_slice(&version.read_section(section)?);
            }
            let version = ReportVersion { header, body };
            *copy = Some((version.list_networks()?, version));
            Ok(())
        };
        let copy = self.fold_versions(self.select_versions(selection).await?, None, copy_version);
        let (numbers, ReportVersion { header, body }) = copy.await?.ok_or_else(|| {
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
