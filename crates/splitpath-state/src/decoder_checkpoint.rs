//! The blobs with a live tap's large decoder state. Only taps decode them, and they can do without them.

use super::Rejection;
use super::processing::{BlobPurpose, Revision};
use super::streams::Tap;
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, Digest, TapId};
use std::collections::BTreeSet;

/// Above the revisions of tracks, and below those of ledgers.
const FIRST_REVISION: Revision = Revision::MAX / 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecoderBlobs {
    commit_count: u64,
    pub blobs: Vec<BlobRef>,
}

/// Returns the purpose of the blobs that replace the checkpoint `version` of `tap`.
pub fn get_checkpoint_purpose(tap: TapId, version: u64) -> BlobPurpose {
    BlobPurpose {
        revision: FIRST_REVISION + Revision::from(tap),
        time_ms: version,
    }
}

/// Returns the tap of a result of `get_checkpoint_purpose`, and `None` for other purposes.
pub(super) fn find_checkpoint_tap(purpose: BlobPurpose) -> Option<TapId> {
    purpose.revision.checked_sub(FIRST_REVISION)?.try_into().ok()
}

impl Tap {
    /// It also rises with each stream, so that the uncommitted blobs of a stopped writer are deleted.
    pub fn get_checkpoint_version(&self) -> u64 {
        self.decoder_checkpoint.commit_count + u64::from(self.next_epoch)
    }

    pub(super) fn commit_checkpoint(&mut self, version: u64, blobs: Vec<BlobRef>) -> Result<(), Rejection> {
        let current_version = self.get_checkpoint_version();
        if version == current_version {
            self.decoder_checkpoint.commit_count += 1;
            self.decoder_checkpoint.blobs = blobs;
        } else if self.decoder_checkpoint.blobs != blobs {
            return Err(Rejection::Invalid(format!(
                "the decoder checkpoint has version {current_version}, not {version}"
            )));
        }
        Ok(())
    }

    /// Drops the references to blobs that have no copy left.
    pub fn remove_lost_blobs(&mut self, lost: &BTreeSet<Digest>) {
        self.ledger.remove_lost_blobs(lost);
        let blobs = &mut self.decoder_checkpoint.blobs;
        if blobs.iter().any(|blob| lost.contains(&blob.digest)) {
            blobs.clear();
        }
    }
}
