//! The documents in which checkpoints store the links' proofs of completeness.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitpath_proof::LinkProof;
use splitpath_record::{SequenceSet, TapId};
use splitpath_state::ClusterState;
use splitpath_state::encoding::decode_with_version;

use crate::Archive;

/// What a checkpoint stores of one link.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredLink {
    pub proof: LinkProof,
    /// The withdrawals before this index are in `proof`.
    pub withdrawal_count: u64,
    /// The result of the coverage function at the checkpoint.
    pub marks_ms: SequenceSet,
}

/// The links that one checkpoint has changed.
pub type LinksDocument = BTreeMap<TapId, StoredLink>;

pub fn format_links_key(checkpoint_number: u64) -> String {
    format!("proof/links/{checkpoint_number:012}")
}

impl Archive {
    pub async fn read_proof_links(&self, state: &ClusterState, checkpoint_number: u64) -> Result<LinksDocument> {
        let key = format_links_key(checkpoint_number);
        let content = self.read_document(state, &key).await?;
        let content = content.with_context(|| format!("the document {key} is missing"))?;
        Ok(decode_with_version(&content)?)
    }
}
