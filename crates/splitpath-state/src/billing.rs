//! Contracts and issued bills. They are opaque documents here, with their own format versions.

use super::Rejection;
use super::encoding::encode_with_version;
use crate::effect::Effect;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::ClusterVersion;
use splitpath_record::Digest;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The whole state must fit into one message.
const MAX_TOTAL_BYTES: usize = 8 << 20;

/// Precedes the keys of the billing data among all [documents](super::documents).
pub const BILLING_KEY_PREFIX: &str = "billing/";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BillingState {
    /// The number of writes so far.
    pub version: u64,
    /// From cluster version 3 on, each write moves from here to the archive. Empty in the state that clients see.
    pub documents: Arc<BTreeMap<String, Bytes>>,
    /// Identifies a retry of the last write, whose documents have left the state.
    #[serde(with = "splitpath_record::since_v3")]
    last_write_digest: Option<Digest>,
}

/// Replaces documents, if none has changed since `expected_version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BillingWrite {
    pub expected_version: u64,
    pub key: String,
    pub content: Bytes,
    /// Further keys and contents, which are written atomically with the first.
    #[serde(with = "splitpath_record::since_v3")]
    pub more_documents: Vec<(String, Bytes)>,
}

impl BillingState {
    pub(crate) fn apply_write(
        &mut self,
        write: BillingWrite,
        cluster_version: ClusterVersion,
    ) -> Result<(), Rejection> {
        let digest = Effect::Documents
            .applies_at(cluster_version)
            .then(|| Digest::from_content(&encode_with_version(cluster_version, &write)));
        if digest.is_some() && digest == self.last_write_digest {
            return Ok(());
        }
        let BillingWrite {
            expected_version,
            key,
            content,
            more_documents: mut documents,
        } = write;
        documents.push((key, content));
        if documents
            .iter()
            .all(|(key, content)| self.documents.get(key) == Some(content))
        {
            return Ok(());
        }
        if expected_version != self.version {
            return Err(Rejection::Invalid(format!(
                "the billing data has version {}, expected {expected_version}",
                self.version
            )));
        }
        Arc::make_mut(&mut self.documents).extend(documents);
        self.version += 1;
        self.last_write_digest = digest;
        match self
            .documents
            .iter()
            .map(|(key, content)| key.len() + content.len())
            .sum()
        {
            ..=MAX_TOTAL_BYTES => Ok(()),
            size_bytes => Err(Rejection::Invalid(format!(
                "{size_bytes} bytes of contracts and bills exceed the limit of {MAX_TOTAL_BYTES}"
            ))),
        }
    }
}
