//! Stores and reads network tables. They are documents that never pass through the control state.

use crate::archive::Archive;
use crate::publication::encode_documents;
use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use splitpath_classify::{NetworkNames, decode_network_names};
use splitpath_control::ControlError;
use splitpath_record::Digest;
use splitpath_report::range::{RemoteAs, TrafficQuery, TrafficReport};
use splitpath_state::documents::ArchivedDocuments;
use splitpath_state::encoding::decode_with_version;
use splitpath_state::processing::{RuleSources, format_networks_key, format_sources_key};
use splitpath_state::{ClusterState, Command, Rejection};
use std::sync::Arc;

/// The names of the table that a query last used.
#[derive(Default)]
struct NameCache(Mutex<Option<(Digest, Arc<NetworkNames>)>>);

impl Archive {
    /// Returns what the rules `digest` are made of. They may be past retention.
    pub async fn read_rule_sources(&self, state: &ClusterState, digest: Digest) -> Result<RuleSources> {
        let rules = &state.processing.rules;
        if rules.schedule.values().any(|&scheduled| scheduled == digest) {
            return Ok(rules.get_sources(digest));
        }
        match self.read_document(state, &format_sources_key(digest)).await? {
            Some(document) => Ok(decode_with_version(&document)?),
            None => Ok(RuleSources::from_text(digest)),
        }
    }

    pub async fn read_network_table(&self, state: &ClusterState, digest: Digest) -> Result<Bytes> {
        let content = self.read_document(state, &format_networks_key(digest)).await?;
        content.with_context(|| format!("network table {digest} is unknown"))
    }

    /// Adds the table `content` to the archive, unless that has it. Its digest is `digest`.
    pub async fn store_network_table(&self, digest: Digest, content: Bytes) -> Result<()> {
        let key = format_networks_key(digest);
        loop {
            let state = self.control.fetch_state().await?;
            if !self.list_document_keys(&state, &key).await?.is_empty() {
                return Ok(());
            }
            let previous_id = state.documents.latest_id;
            let documents = [(key.clone(), content.clone())].into();
            let (id, file) = self
                .run_blocking(move || encode_documents(previous_id, &documents))
                .await;
            self.store_publication(id, file, &[]).await?;
            let archived = ArchivedDocuments {
                previous_id,
                id,
                digests: [(key.clone(), digest)].into(),
            };
            match self.control.propose(Command::ArchiveDocuments(archived)).await {
                // The leader has archived other documents meanwhile.
                Err(ControlError::Rejected(Rejection::Conflict(_))) => {}
                result => return Ok(result?),
            }
        }
    }

    /// Returns the names in the latest table of the schedule.
    pub async fn load_network_names(&self) -> Result<Arc<NetworkNames>> {
        let state = self.control.get_state();
        let rules = &state.processing.rules;
        let mut tables = (rules.schedule.values()).filter_map(|&digest| rules.get_sources(digest).networks);
        let Some(digest) = tables.next_back() else {
            return Ok(Arc::default());
        };
        let cache = self.get_cache::<NameCache>();
        if let Some((_, names)) = cache.0.lock().as_ref().filter(|(cached, _)| *cached == digest) {
            return Ok(names.clone());
        }
        let content = self.read_network_table(&state, digest).await?;
        let names = Arc::new(self.run_blocking(move || decode_network_names(&content)).await?);
        *cache.0.lock() = Some((digest, names.clone()));
        Ok(names)
    }

    pub(crate) async fn query_traffic(&self, query: TrafficQuery) -> Result<TrafficReport> {
        let mut report = self.aggregate_range(query).await?;
        if report.rows.iter().any(|row| row.remote_as.is_some()) {
            let names = self.load_network_names().await?;
            for row in &mut report.rows {
                if let Some(RemoteAs::Number(number)) = row.remote_as {
                    row.remote_as_name = names.get(&number).cloned();
                }
            }
        }
        Ok(report)
    }
}
