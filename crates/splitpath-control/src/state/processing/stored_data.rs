//! Which batches and blobs processing still needs. Nodes keep two copies of those, and delete the rest.

use super::{Checkpoint, Coverage, ProcessingState, Revision, Track, Unjoined};
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, SequenceSet, StreamId};

/// The commit for which a blob is written: an output or a sum of `revision` at or before `time_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobPurpose {
    pub revision: Revision,
    pub time_ms: u64,
}

impl Unjoined {
    /// Returns the purpose of the next value of `sums`, which belongs to no track.
    pub fn get_blob_purpose(&self) -> BlobPurpose {
        BlobPurpose { revision: Revision::MAX, time_ms: self.version }
    }
}

impl Coverage {
    fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.parts.iter().map(|part| &part.blob)
    }
}

impl Checkpoint {
    pub fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.live_flows.list_blobs().chain(&self.open_hours)
    }

    /// Returns the size of one copy of the live flows.
    pub fn get_live_flow_bytes(&self) -> u64 {
        self.live_flows.list_blobs().map(|blob| blob.length).sum()
    }

    /// Returns the batches of `stream`, saved or not, that a track reads if it continues from this checkpoint.
    pub fn get_needed_sequences(&self, stream: StreamId) -> SequenceSet {
        let position = self.position.get(&stream).cloned().unwrap_or_default();
        position.remaining.union(&(position.batch_count..u64::MAX).into())
    }
}

impl Track {
    /// Returns the totals and sums that are not published yet.
    pub(super) fn list_result_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        let totals = self.spans.iter().flat_map(|span| span.totals.list_blobs());
        totals.chain(&self.open_hours).chain(self.closed_hours.iter().flat_map(|hours| &hours.sums))
    }
}

impl ProcessingState {
    pub(crate) fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.list_blobs_from(|_| 0)
    }

    /// Returns the blobs that the next report or the recovery of an owner needs.
    pub fn list_recovery_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.list_blobs_from(|track| track.get_recovery_checkpoint().0)
    }

    /// Returns all blobs except those of each track's checkpoints before `get_start_ms`.
    fn list_blobs_from(&self, get_start_ms: fn(&Track) -> u64) -> impl Iterator<Item = &BlobRef> {
        self.list_tracks()
            .flat_map(move |track| {
                let checkpoints = track.checkpoints.range(get_start_ms(track)..);
                track.list_result_blobs().chain(checkpoints.flat_map(|(_, checkpoint)| checkpoint.list_blobs()))
            })
            .chain(&self.unjoined.sums)
    }

    pub(crate) fn may_commit_blob(&self, purpose: BlobPurpose) -> bool {
        let Some(track) = self.find_track(purpose.revision) else {
            let is_outdated_count = purpose.revision == Revision::MAX && purpose.time_ms < self.unjoined.version;
            return purpose.revision > self.last_revision && !is_outdated_count;
        };
        purpose.time_ms > track.summed_until_ms
            || track.checkpoints.range(..=purpose.time_ms).any(|(_, checkpoint)| !checkpoint.live_flows.is_complete())
    }

    pub(crate) fn list_open_purposes(&self) -> Vec<BlobPurpose> {
        self.list_tracks()
            .map(|track| BlobPurpose { revision: track.revision, time_ms: track.planned_until_ms })
            .chain(self.has_unjoined_changes().then(|| self.unjoined.get_blob_purpose()))
            .collect()
    }

    /// Returns the batches of `stream` that the next report or the recovery of an owner needs.
    pub fn get_unprocessed_sequences(&self, stream: StreamId) -> SequenceSet {
        self.live.get_recovery_checkpoint().1.get_needed_sequences(stream)
    }

    /// Returns the batches of `stream` that nothing will read again. The set only grows.
    pub fn get_expired_sequences(&self, stream: StreamId) -> SequenceSet {
        let pending = self.unjoined.pending.iter().filter(|pending| pending.stream == stream);
        let retained = self.live.get_floor().1.get_needed_sequences(stream);
        SequenceSet::from(0..u64::MAX)
            .difference(&pending.fold(retained, |needed, pending| needed.union(&pending.sequences)))
            .union(&self.get_skipped_sequences(stream))
    }

    /// Returns the batches of `stream` that a plan may still name, although they are gone.
    pub fn get_skipped_sequences(&self, stream: StreamId) -> SequenceSet {
        self.unjoined.consumed.get(&stream).cloned().unwrap_or_default().union(&self.released.get_sequences(stream))
    }
}
