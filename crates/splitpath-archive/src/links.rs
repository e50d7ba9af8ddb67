//! Lets a client read the current link settings.

use crate::archive::Archive;
use crate::client::fetch_result;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_record::{ALL_TIME_MS, LinkExporters, LinkInputs, LinkSettings};
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
pub(crate) struct LinksQuery;

crate::define_query!(
    LinksQuery => Arc<LinkSettings>, read_links,
    method = 1000, timeout_seconds = 30, access = Read, size = Small
);

async fn read_links(archive: &Archive, _: LinksQuery) -> Result<Arc<LinkSettings>> {
    Ok(archive.get_links(&*archive.synchronize_catalog().await?))
}

pub async fn fetch_links(client: &ControlClient) -> Result<Arc<LinkSettings>> {
    let links = &client.fetch_state().await?.links;
    match links.find_version(links.get_version()) {
        Some(settings) => Ok(settings),
        None => fetch_result(client, LinksQuery).await,
    }
}

/// Has a version of the link settings. Requires cluster version 6.
#[derive(Serialize, Deserialize)]
pub(crate) struct LinksVersionQuery(u32);

crate::define_query!(
    LinksVersionQuery => Option<Arc<LinkSettings>>, read_links_version,
    method = 1051, timeout_seconds = 30, access = Read, size = Small
);

async fn read_links_version(
    archive: &Archive,
    LinksVersionQuery(version): LinksVersionQuery,
) -> Result<Option<Arc<LinkSettings>>> {
    Ok(archive.find_links(&*archive.synchronize_catalog().await?, version))
}

/// Returns `None` if the link settings have no such version.
pub async fn fetch_links_version(client: &ControlClient, version: u32) -> Result<Option<Arc<LinkSettings>>> {
    fetch_result(client, LinksVersionQuery(version)).await
}

/// Has the name of a link. Requires cluster version 5.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportersQuery(String);

crate::define_query!(
    ExportersQuery => LinkExporters, read_exporters,
    method = 1009, timeout_seconds = 10, access = Read, size = Small
);

async fn read_exporters(archive: &Archive, ExportersQuery(link): ExportersQuery) -> Result<LinkExporters> {
    let links = read_links(archive, LinksQuery).await?;
    Ok(links.exporters.get(&link).cloned().unwrap_or_default())
}

/// Returns the declarations of `link`. Unlike `fetch_links`, it is small enough for every live tap to fetch.
pub async fn fetch_exporters(client: &ControlClient, link: &str) -> Result<LinkExporters> {
    fetch_result(client, ExportersQuery(link.to_owned())).await
}

/// Has the name of a tap. Requires cluster version 5.
#[derive(Serialize, Deserialize)]
pub(crate) struct LinkInputsQuery(String);

crate::define_query!(
    LinkInputsQuery => LinkInputs, read_link_inputs,
    method = 1010, timeout_seconds = 10, access = Read, size = Small
);

async fn read_link_inputs(archive: &Archive, LinkInputsQuery(tap): LinkInputsQuery) -> Result<LinkInputs> {
    let mut inputs = read_links(archive, LinksQuery).await?.inputs.clone();
    inputs
        .retain(|link, timeline| *link == tap || timeline.iter_periods(ALL_TIME_MS).any(|(_, input)| input.tap == tap));
    Ok(inputs)
}

/// Returns the stored mappings of the link `tap`, and of the links that the process of that name has ever fed.
pub async fn fetch_link_inputs(client: &ControlClient, tap: &str) -> Result<LinkInputs> {
    fetch_result(client, LinkInputsQuery(tap.to_owned())).await
}
