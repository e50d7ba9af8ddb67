//! Finds the implausible traffic that the latest versions still count.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_record::TapId;
use splitpath_record::time::DAY_MS;
use splitpath_report::{ImplausibleTraffic, PlausibilityCheck, SectionReader};
use splitpath_runtime::{Request, Router, WorkClass, define_rpc};
use splitpath_state::PublicationId;
use tokio::sync::Mutex;

use crate::Archive;
use crate::catalog::ArchivedVersion;
use crate::interface_counters::has_counter_checks;

/// Covers a billing month until its bill is issued. A statement notes older traffic above a capacity.
const CAPACITY_CHECK_DURATION_MS: u64 = 40 * DAY_MS;
/// Bounds the memory of a check. The newest hours are kept.
const MAX_HOUR_COUNT: usize = 1200;
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct ListImplausibleTraffic;

define_rpc!(ListImplausibleTraffic => Vec<ImplausibleTraffic>, method = 420, lane = Bulk, access = Read);

/// The last result, with the latest publication and the version of the link settings that it was computed from.
type CachedFindings = ((Option<PublicationId>, u32), Vec<ImplausibleTraffic>);

/// A node that times out still finishes its check, and answers the next call from its cache.
pub async fn fetch_implausible_traffic(client: &ControlClient) -> Result<Vec<ImplausibleTraffic>> {
    Ok(tokio::time::timeout(TIMEOUT, client.call_any(&ListImplausibleTraffic, TIMEOUT)).await??)
}

pub(crate) fn register_handler(archive: &Archive, router: &Router) {
    let archive = archive.clone();
    let cache = Arc::new(Mutex::default());
    router.register_handler(move |_: Request<ListImplausibleTraffic>| list_findings(archive.clone(), cache.clone()));
}

async fn list_findings(archive: Archive, cache: Arc<Mutex<CachedFindings>>) -> Result<Vec<ImplausibleTraffic>> {
    let state = archive.synchronize_catalog().await?;
    let links = archive.get_links(&state);
    let mut cache = cache.lock().await;
    let key = (state.archive.latest_id, links.version);
    if cache.0 != key {
        let mut versions: Vec<_> = {
            let catalog = archive.catalog.read();
            let end_ms = catalog.get_stored_range(u64::MAX).map_or(0, |stored_ms| stored_ms.end);
            let latest = catalog.iter_hours(0..end_ms).filter_map(<[_]>::last).filter(|version| {
                let header = version.get_header();
                header.source_quality.impossible_records > 0
                    || (!links.capacities.is_empty() && header.hour_start_ms + CAPACITY_CHECK_DURATION_MS >= end_ms)
            });
            latest.cloned().collect()
        };
        versions.drain(..versions.len().saturating_sub(MAX_HOUR_COUNT));
        let check = archive
            .fold_versions(versions, PlausibilityCheck::default(), PlausibilityCheck::add_version)
            .await?;
        let mut findings = archive
            .environment
            .run_blocking(WorkClass::Urgent, move || check.finish(&links))
            .await;
        findings.extend(list_counter_mismatches(&archive).await?.into_values());
        *cache = (key, findings);
    }
    Ok(cache.1.clone())
}

/// Returns the latest mismatch of each link.
async fn list_counter_mismatches(archive: &Archive) -> Result<BTreeMap<TapId, ImplausibleTraffic>> {
    let versions = {
        let catalog = archive.catalog.read();
        let end_ms = catalog.get_stored_range(u64::MAX).map_or(0, |stored_ms| stored_ms.end);
        let latest =
            (catalog.iter_hours(end_ms.saturating_sub(CAPACITY_CHECK_DURATION_MS)..end_ms)).filter_map(<[_]>::last);
        let marked =
            latest.filter(|version| has_counter_checks(version) && version.get_header().source_quality.has_loss());
        marked.cloned().collect()
    };
    let add_mismatches = |mismatches: &mut BTreeMap<_, _>, version: &ArchivedVersion| {
        let checks = version.read_counter_checks()?.into_iter();
        mismatches.extend(checks.filter_map(|(tap, check)| Some((tap, check.describe_mismatch()?))));
        Ok(())
    };
    archive.fold_versions(versions, BTreeMap::new(), add_mismatches).await
}
