//! Reads the [documents](splitpath_state::documents) of a state, whether they are pending or archived.

use crate::archive::{Archive, read_with_fallback};
use crate::document_catalog::DocumentLocation;
use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use splitpath_record::{Digest, LinkSettings, Timeline};
use splitpath_state::billing::BILLING_KEY_PREFIX;
use splitpath_state::encoding::decode_with_version;
use splitpath_state::links::{LINKS_KEY_PREFIX, format_links_key};
use splitpath_state::processing::{ReportedLoss, format_loss_key, format_rules_key};
use splitpath_state::{ClusterState, PublicationId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const CONCURRENT_READ_COUNT: usize = 8;

impl Archive {
    pub async fn read_document(&self, state: &ClusterState, key: &str) -> Result<Option<Bytes>> {
        // The billing data is a part of the state until cluster version 3.
        let find_inline = || state.billing.documents.get(key.strip_prefix(BILLING_KEY_PREFIX)?);
        if let Some(content) = state.documents.pending.get(key).or_else(find_inline) {
            return Ok(Some(content.clone()));
        }
        self.extend_document_catalog(state).await?;
        let Some(location) = self.documents.read().find_location(key, state.documents.latest_id) else {
            return Ok(None);
        };
        Ok(Some(self.read_location(location).await?.into()))
    }

    /// Returns the documents whose keys start with `prefix`.
    pub async fn read_documents(&self, state: &ClusterState, prefix: &str) -> Result<BTreeMap<String, Bytes>> {
        self.read_keys(state, self.list_document_keys(state, prefix).await?)
            .await
    }

    /// Returns the keys that start with `prefix`.
    pub async fn list_document_keys(&self, state: &ClusterState, prefix: &str) -> Result<BTreeSet<String>> {
        self.list_keys_from(state, prefix, prefix).await
    }

    pub async fn read_rules_text(&self, state: &ClusterState, digest: Digest) -> Result<Arc<str>> {
        if let Some(text) = state.processing.rules.texts.get(&digest) {
            return Ok(text.clone());
        }
        let content = self.read_document(state, &format_rules_key(digest)).await?;
        Ok(str::from_utf8(&content.with_context(|| format!("rules {digest} are unknown"))?)?.into())
    }

    pub async fn load_links(&self, state: &ClusterState) -> Result<Arc<LinkSettings>> {
        self.load_report_documents(state).await?;
        Ok(self.get_links(state))
    }

    /// Returns the link settings of `state`, which the catalog must have reached.
    pub fn get_links(&self, state: &ClusterState) -> Arc<LinkSettings> {
        self.find_links(state, state.links.get_version())
            .expect("the catalog has reached `state`")
    }

    /// Returns a version of the link settings of `state`, which the catalog must have reached.
    pub fn find_links(&self, state: &ClusterState, version: u32) -> Option<Arc<LinkSettings>> {
        state
            .links
            .find_version(version)
            .or_else(|| self.documents.read().find_links(version))
    }

    /// Returns [`LinkSettings::restored_periods`] of a version of the link settings of `state`.
    pub fn find_restored_periods(&self, state: &ClusterState, version: u32) -> BTreeMap<String, Timeline<bool>> {
        let settings = (state.restores.list_lost_times_ms().next()).and_then(|_| self.find_links(state, version));
        settings
            .map(|settings| settings.restored_periods.clone())
            .unwrap_or_default()
    }

    /// Returns the reported losses that `is_selected`, by their index. The catalog must have reached `state`.
    pub fn select_losses(
        &self,
        state: &ClusterState,
        is_selected: impl Fn(&ReportedLoss) -> bool,
    ) -> BTreeMap<usize, ReportedLoss> {
        let losses = &state.processing.losses;
        let archived = &self.documents.read().losses[..losses.archived_count];
        archived
            .iter()
            .chain(&losses.entries)
            .enumerate()
            .filter(|(_, loss)| is_selected(loss))
            .map(|(index, loss)| (index, loss.clone()))
            .collect()
    }

    /// Decodes the link settings and the archived losses of `state`, as far as this node lacks them.
    pub(crate) async fn load_report_documents(&self, state: &ClusterState) -> Result<()> {
        let _guard = self.document_load_lock.lock().await;
        let known_version = self.documents.read().latest_links.version;
        if known_version < state.links.get_version() {
            let keys = self
                .list_keys_from(state, LINKS_KEY_PREFIX, &format_links_key(known_version + 1))
                .await?;
            for content in self.read_keys(state, keys).await?.values() {
                self.documents
                    .write()
                    .append_link_difference(decode_with_version(content)?);
            }
        }
        let loss_indexes = self.documents.read().losses.len()..state.processing.losses.archived_count;
        for content in self
            .read_keys(state, loss_indexes.map(format_loss_key).collect())
            .await?
            .values()
        {
            self.documents.write().losses.push(decode_with_version(content)?);
        }
        Ok(())
    }

    pub(crate) async fn extend_document_catalog(&self, state: &ClusterState) -> Result<()> {
        if self.documents.read().chain.last() >= state.documents.latest_id.as_ref() {
            return Ok(());
        }
        let _guard = self.catch_up_lock.lock().await;
        let first_sequence = PublicationId::FIRST_DOCUMENT_SEQUENCE + self.documents.read().chain.len() as u64;
        for (id, manifest) in self.read_manifests(first_sequence, state.documents.latest_id).await? {
            self.documents.write().append_publication(id, manifest);
        }
        Ok(())
    }

    async fn list_keys_from(&self, state: &ClusterState, prefix: &str, first_key: &str) -> Result<BTreeSet<String>> {
        self.extend_document_catalog(state).await?;
        let catalog = self.documents.read();
        let archived = catalog
            .list_keys(first_key, state.documents.latest_id)
            .take_while(|key| key.starts_with(prefix));
        let inline = state
            .billing
            .documents
            .keys()
            .map(|key| format!("{BILLING_KEY_PREFIX}{key}"));
        let keys = archived.chain(state.documents.pending.keys()).cloned().chain(inline);
        Ok(keys
            .filter(|key| key.starts_with(prefix) && key.as_str() >= first_key)
            .collect())
    }

    async fn read_keys(&self, state: &ClusterState, keys: BTreeSet<String>) -> Result<BTreeMap<String, Bytes>> {
        let read_key = |key: String| async move {
            let content = self
                .read_document(state, &key)
                .await?
                .with_context(|| format!("document {key:?} does not exist"))?;
            Ok((key, content))
        };
        stream::iter(keys)
            .map(read_key)
            .buffer_unordered(CONCURRENT_READ_COUNT)
            .try_collect()
            .await
    }

    /// Reads from a peer if the local file is missing, damaged or slow. That needs no space on the local disk.
    async fn read_location(&self, location: Arc<DocumentLocation>) -> Result<Vec<u8>> {
        let local = location.clone();
        let local_read = self.access_store(move |store| {
            let content = store.read_range(local.publication, local.offset, local.header.length)?;
            local.header.verify_content(&content).map(|()| content)
        });
        read_with_fallback(local_read, || self.download_document(&location)).await
    }
}
