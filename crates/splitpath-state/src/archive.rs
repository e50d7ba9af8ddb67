//! The end of the chain of publications. The versions themselves are stored outside Raft.

use serde::{Deserialize, Serialize};
use splitpath_record::{Digest, NodeId};

use super::Rejection;

/// Names one publication: the report versions that one entry published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicationId {
    /// Position in the chain, from 0.
    pub sequence: u64,
    /// Covers the publication's versions and the identifier of the previous publication.
    pub digest: Digest,
}

impl PublicationId {
    /// Documents have a chain of their own, so that writing one never delays a report. It starts at this sequence.
    pub const FIRST_DOCUMENT_SEQUENCE: u64 = 1 << 62;
    /// A pack has some of the bytes of a publication of reports, and is in no chain. It has at least this sequence.
    pub const FIRST_PACK_SEQUENCE: u64 = 1 << 63;

    pub fn has_documents(self) -> bool {
        (Self::FIRST_DOCUMENT_SEQUENCE..Self::FIRST_PACK_SEQUENCE).contains(&self.sequence)
    }

    pub fn is_pack(self) -> bool {
        self.sequence >= Self::FIRST_PACK_SEQUENCE
    }
}

/// What has been published.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveState {
    /// The newest publication.
    pub latest_id: Option<PublicationId>,
    /// The nodes that synced `latest_id` before it was committed. All other nodes copy it afterwards.
    pub holders: Vec<NodeId>,
    /// Every hour that starts before this time is published. One without a stored version has no records.
    pub published_until_ms: u64,
}

impl ArchiveState {
    pub(crate) fn apply_command(&mut self, command: ArchiveCommand) -> Result<(), Rejection> {
        if *self != command.expected && *self != command.next {
            return Err(Rejection::Invalid(format!(
                "the publication was prepared for {:?}, but the archive is at {:?}",
                command.expected, self
            )));
        }
        *self = command.next;
        Ok(())
    }
}

/// Replaces the archive state with `next` if it equals `expected`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveCommand {
    pub expected: ArchiveState,
    pub next: ArchiveState,
}
