//! Rules with a network table. The schedule names the pair by one digest, so a table is versioned exactly like rules.

use crate::encoding::encode_with_version;
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;

use crate::ClusterState;

/// What the rules that a schedule names are compiled from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleSources {
    pub text: Digest,
    pub networks: Option<Digest>,
}

/// Puts a network table in force for the records from `from_ms` on. It is a document of the archive, and the proposer has
/// compiled it with the rules of that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NetworksChange {
    /// The number of changes of rules and tables that must have preceded this one.
    pub change_index: u64,
    pub networks: Option<Digest>,
    pub from_ms: u64,
}

impl RuleSources {
    pub fn from_text(text: Digest) -> Self {
        Self { text, networks: None }
    }

    pub fn compute_digest(self) -> Digest {
        self.networks.map_or(self.text, |networks| {
            Digest::from_content(format!("rules {} with networks {networks}", self.text).as_bytes())
        })
    }
}

impl super::RulesState {
    /// `digest` must be in a schedule of this state.
    pub fn get_sources(&self, digest: Digest) -> RuleSources {
        (self.sources.get(&digest).copied()).unwrap_or(RuleSources::from_text(digest))
    }
}

/// Returns the digest under which a schedule names `sources`, and makes them known under it.
pub(super) fn register_sources(state: &mut ClusterState, sources: RuleSources) -> Digest {
    let digest = sources.compute_digest();
    if sources.networks.is_some() && state.processing.rules.sources.insert(digest, sources).is_none() {
        let document = encode_with_version(state.cluster_version, &sources);
        state.documents.insert(format_sources_key(digest), document);
    }
    digest
}

/// Returns the key of the document that has the [`RuleSources`] of `digest`, unless those have no table.
pub fn format_sources_key(digest: Digest) -> String {
    format!("rule-sources/{digest}")
}

/// Returns the key of the document that has the network table `digest`.
pub fn format_networks_key(digest: Digest) -> String {
    format!("networks/{digest}")
}
