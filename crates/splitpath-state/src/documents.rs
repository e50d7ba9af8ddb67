//! Permanent content that is too large for the state, or that grows with time: rule texts, link settings and bills.
//!
//! A command writes a document into the state, atomically with its other effects. The leader then stores the pending
//! documents in the archive and removes them from the state, which keeps only the digest at the end of their chain.

use super::Conflict;
use super::archive::PublicationId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The document with the imported interface counters of unpublished hours.
pub const COUNTERS_KEY: &str = "counters";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DocumentsState {
    /// The newest publication of documents.
    pub latest_id: Option<PublicationId>,
    /// The documents that are not in the archive yet, by key. Empty in the state that clients see.
    pub pending: Arc<BTreeMap<String, Bytes>>,
}

/// States that the publication `id`, which follows `previous_id`, has the documents `digests` on enough nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchivedDocuments {
    pub previous_id: Option<PublicationId>,
    pub id: PublicationId,
    pub digests: BTreeMap<String, Digest>,
}

impl DocumentsState {
    /// Adds or replaces the document `key`. This needs cluster version 3.
    pub fn insert(&mut self, key: String, content: Bytes) {
        Arc::make_mut(&mut self.pending).insert(key, content);
    }

    /// A document that was replaced while the publication was prepared stays pending.
    pub(super) fn remove_archived(&mut self, archived: ArchivedDocuments) -> Result<(), Conflict> {
        if archived.previous_id != self.latest_id {
            return Err(Conflict::Archive);
        }
        self.latest_id = Some(archived.id);
        Arc::make_mut(&mut self.pending).retain(|key, content| {
            archived
                .digests
                .get(key)
                .is_none_or(|digest| *digest != Digest::from_content(content))
        });
        Ok(())
    }
}
