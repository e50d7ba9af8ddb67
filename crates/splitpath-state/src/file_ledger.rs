//! The ledger of a tap: its record of the files that it has sent, by any route.
//!
//! The content is in blobs that only taps decode. A stream locks the ledger, sends files, and commits their entries
//! once they are saved. If it is sealed before that, its source position describes what it saved, and the next holder
//! turns that position into entries. So the holder of the lock knows of every saved file.

use super::Rejection;
use super::processing::{BlobPurpose, Revision};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{Digest, Ledger, LedgerContent, RestoredInput, SavedPrefix, SequenceSet, StreamId, TapId};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

const MAX_RESERVED_RANGE_COUNT: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerState {
    /// The number of times that the lock was acquired or released, or that times were reserved.
    pub version: u64,
    pub lock_holder: Option<StreamId>,
    pub value: Arc<Ledger>,
    /// The live tap waits for the release of the lock before it saves records that end in these times.
    #[serde(with = "splitpath_record::since_v4")]
    pub reserved_ms: SequenceSet,
    /// The live tap has such records.
    #[serde(with = "splitpath_record::since_v4")]
    pub is_release_requested: bool,
    #[serde(with = "splitpath_record::since_v4")]
    pub restored_input: RestoredInput,
}

impl LedgerState {
    /// Returns a value that grows with each lock, release and withdrawal.
    pub fn count_changes(&self) -> (u64, usize) {
        (self.version, self.value.count_withdrawals())
    }

    fn set_lock_holder(&mut self, lock_holder: Option<StreamId>) {
        self.lock_holder = lock_holder;
        self.version += 1;
        self.reserved_ms = SequenceSet::default();
        self.is_release_requested = false;
    }

    /// A repeated command has an earlier `version`, and no effect.
    pub(super) fn reserve_times(&mut self, stream: StreamId, version: u64, time_ms: &SequenceSet) {
        if (self.version, self.lock_holder) == (version, Some(stream)) {
            self.version += 1;
            self.reserved_ms = time_ms.limit_range_count(MAX_RESERVED_RANGE_COUNT);
        }
    }

    pub(super) fn request_release(&mut self, version: u64) {
        self.is_release_requested |= self.version == version;
    }

    fn add_uncommitted_position(&mut self, position: Bytes) {
        if !position.is_empty() {
            Arc::make_mut(&mut self.value)
                .uncommitted_positions
                .push((self.version, position));
        }
    }

    /// Releases the lock if `stream`, which was sealed at `saved_prefix`, holds it.
    pub(super) fn release_sealed_holder(&mut self, stream: StreamId, saved_prefix: &SavedPrefix) {
        if self.lock_holder == Some(stream) {
            if saved_prefix.batch_count > 0 {
                self.add_uncommitted_position(saved_prefix.source_position.clone());
            }
            self.set_lock_holder(None);
        }
    }

    /// `sealed_position` may list files that the tap sent before it had a ledger.
    pub(super) fn acquire_lock(&mut self, stream: StreamId, version: u64, sealed_position: &Bytes) {
        if (self.version, self.lock_holder) == (version, None) {
            if version == 0 {
                self.add_uncommitted_position(sealed_position.clone());
            }
            self.set_lock_holder(Some(stream));
        }
    }

    /// A repeated command has an earlier `version`, and no effect.
    pub(super) fn commit_content(&mut self, stream: StreamId, version: u64, content: LedgerContent) {
        if (self.version, self.lock_holder) == (version, Some(stream)) {
            let ledger = Arc::make_mut(&mut self.value);
            (ledger.content, ledger.uncommitted_positions) = (content, Vec::new());
            self.set_lock_holder(None);
        }
    }

    /// Returns the ledger for a withdrawal, which must cover all batches that were saved at `version`.
    pub fn get_unchanged_mut(&mut self, version: u64) -> Result<&mut Ledger, Rejection> {
        if (self.version, self.lock_holder) != (version, None) {
            return Err(Rejection::Invalid(
                "the tap has sent files since the withdrawal was prepared".into(),
            ));
        }
        Ok(Arc::make_mut(&mut self.value))
    }

    /// Undoes the last withdrawal, if it had these arguments and no process has used the ledger since.
    pub fn cancel_withdrawal(&mut self, version: u64, time_ms: &Range<u64>) -> bool {
        self.version == version
            && Arc::make_mut(&mut self.value)
                .withdrawals_ms
                .pop_if(|last_ms| last_ms == time_ms)
                .is_some()
    }

    /// Replaces `cancel_withdrawal` from cluster version 4 on. Live input counts again in `refilled_ms`.
    ///
    /// The count of withdrawals rises, so that a running tap notices this change and every later one.
    pub fn clear_withdrawal(&mut self, version: u64, time_ms: &Range<u64>, refilled_ms: &SequenceSet) -> bool {
        let ledger = Arc::make_mut(&mut self.value);
        let index = ledger.withdrawals_ms.iter().rposition(|other_ms| other_ms == time_ms);
        let Some(index) = index.filter(|_| self.version == version) else {
            return false;
        };
        ledger.withdrawals_ms[index] = 0..0;
        ledger.refilled_ms = ledger.refilled_ms.union(refilled_ms);
        ledger.add_withdrawal(0..0, u64::MAX);
        true
    }

    /// Before cluster version 3, a release of lost batches left no trace in the ledger.
    pub fn add_unrecorded_loss(&mut self, has_released_batches: bool) {
        if has_released_batches {
            Arc::make_mut(&mut self.value).add_loss((0..u64::MAX).into());
        }
    }

    /// Before cluster version 3, live records that followed a withdrawal left no trace in the ledger.
    pub(super) fn presume_refilled_withdrawals(&mut self) {
        let ledger = Arc::make_mut(&mut self.value);
        ledger.add_late_live_records(&(0..u64::MAX).into());
    }

    /// Drops the references to blobs that have no copy left.
    pub fn remove_lost_blobs(&mut self, lost: &BTreeSet<Digest>) {
        Arc::make_mut(&mut self.value).content.remove_lost_blobs(lost);
    }

    /// Returns the purpose of the blobs that the holder of the lock writes. Each tap has a revision that no track
    /// reaches.
    pub fn get_blob_purpose(&self, tap: TapId) -> BlobPurpose {
        BlobPurpose {
            revision: Revision::MAX - 1 - Revision::from(tap),
            time_ms: self.version,
        }
    }
}
