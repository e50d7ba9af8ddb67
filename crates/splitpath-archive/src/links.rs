//! Lets a client read the current link settings.

use crate::archive::Archive;
use crate::client::fetch_result;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_record::{LinkExporters, LinkSettings};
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

/// Returns the declarations of `link`. Unlike `fetch_links`, it is small enough for every live tap to poll.
pub async fn fetch_exporters(client: &ControlClient, link: &str) -> Result<LinkExporters> {
    fetch_result(client, ExportersQuery(link.to_owned())).await
}
