//! Which batches and blobs processing still needs. Nodes keep two copies of those, and delete the rest.

use super::coverage::Patch;
use super::manifest::ManifestRef;
use super::manifest_changes::MANIFEST_REVISION;
use super::state::ProcessingState;
use super::track::{Checkpoint, Revision, Track};
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, SequenceSet, StreamId, TapId};
use std::sync::Arc;

/// The commit for which a blob is written: an output or a sum of `revision` at or before `time_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobPurpose {
    pub revision: Revision,
    pub time_ms: u64,
}

impl Checkpoint {
    /// Returns the blobs that nodes keep, without those that its manifests list.
    pub fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        let listed_patches = self.patches.iter().filter(|patch| patch.manifest.is_none());
        self.live_flows
            .list_blobs()
            .chain(listed_patches.flat_map(|patch| patch.list_blobs()))
            .chain(self.list_local_manifests().map(|manifest| &manifest.blob))
            .chain(&self.open_hours)
    }

    pub fn list_manifests(&self) -> impl Iterator<Item = &ManifestRef> {
        (self.manifest.iter()).chain(self.patches.iter().flat_map(|patch| &patch.manifest))
    }

    fn list_local_manifests(&self) -> impl Iterator<Item = &ManifestRef> {
        self.list_manifests().filter(|manifest| !manifest.is_evicted())
    }

    /// Whether the object store has the live flows.
    pub fn is_uploaded(&self) -> bool {
        self.manifest.as_ref().is_some_and(|manifest| manifest.is_uploaded)
    }

    /// Returns the size of one copy of the live flows.
    pub fn get_live_flow_bytes(&self) -> u64 {
        let lengths = self.live_flows.list_blobs().map(|blob| blob.length);
        (lengths.chain(self.manifest.iter().map(|manifest| manifest.live_flow_bytes))).sum()
    }

    /// Returns the batches of `stream`, saved or not, that a track reads if it continues from this checkpoint.
    pub fn get_needed_sequences(&self, stream: StreamId) -> SequenceSet {
        let position = self.position.get(&stream).cloned().unwrap_or_default();
        position.remaining.union(&(position.batch_count..u64::MAX).into())
    }
}

impl Track {
    fn list_pending_patches(&self) -> impl Iterator<Item = &Arc<Patch>> {
        self.steps.iter().flat_map(|step| &step.patches).chain(&self.patches)
    }

    /// Returns the totals and sums that are not published yet, and the patches that no checkpoint includes.
    pub(super) fn list_result_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        let totals = self.spans.iter().flat_map(|span| span.totals.list_blobs());
        let is_local = |patch: &&Arc<Patch>| patch.manifest.as_ref().is_none_or(|manifest| !manifest.is_uploaded);
        let patches = self.list_pending_patches().filter(is_local);
        totals
            .chain(patches.flat_map(|patch| patch.list_blobs()))
            .chain(&self.open_hours)
            .chain(self.closed_hours.iter().flat_map(|hours| &hours.sums))
    }
}

impl ProcessingState {
    pub(crate) fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.list_blobs_from(0)
            .chain(self.corrections.iter().flat_map(|correction| correction.list_blobs()))
            .chain(self.network_sums.values().flatten())
    }

    /// Returns every manifest, also those that only the object store has. One can occur more than once.
    pub fn list_manifests(&self) -> impl Iterator<Item = &ManifestRef> {
        (self
            .live
            .checkpoints
            .values()
            .flat_map(|checkpoint| checkpoint.list_manifests()))
        .chain(self.list_working_manifests())
    }

    /// Returns the manifests whose blobs nodes keep. One can occur more than once.
    pub fn list_local_manifests(&self) -> impl Iterator<Item = &ManifestRef> {
        (self
            .live
            .checkpoints
            .values()
            .flat_map(|checkpoint| checkpoint.list_local_manifests()))
        .chain(self.list_working_manifests())
    }

    /// Returns the manifests of the running corrections, and of the patches that owners have yet to apply.
    fn list_working_manifests(&self) -> impl Iterator<Item = &ManifestRef> {
        (self
            .live
            .list_pending_patches()
            .flat_map(|patch| &patch.manifest)
            .filter(|manifest| !manifest.is_uploaded))
        .chain(
            self.corrections
                .iter()
                .flat_map(|correction| correction.list_manifests()),
        )
    }

    /// Returns the blobs that the next report or the recovery of an owner needs.
    pub fn list_recovery_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.list_blobs_from(self.live.get_recovery_checkpoint().0)
    }

    /// Returns the live track's blobs, except those of its checkpoints before `start_ms`.
    fn list_blobs_from(&self, start_ms: u64) -> impl Iterator<Item = &BlobRef> {
        let checkpoints = self
            .live
            .checkpoints
            .range(start_ms..)
            .flat_map(|(_, checkpoint)| checkpoint.list_blobs());
        self.live
            .list_result_blobs()
            .chain(checkpoints)
            .chain(&self.expired.sums)
    }

    /// Returns false once no later state can gain a reference to a blob that was written for `purpose`.
    pub fn may_commit_blob(&self, purpose: BlobPurpose) -> bool {
        if purpose.revision == MANIFEST_REVISION {
            return purpose.time_ms >= self.manifest_count;
        }
        if let Some(correction) = self.find_correction(purpose.revision) {
            return purpose.time_ms > correction.get_joined_until_ms();
        }
        let Some(track) = self.find_track(purpose.revision) else {
            return purpose.revision > self.last_revision;
        };
        purpose.time_ms > track.summed_until_ms
            || track
                .checkpoints
                .range(..=purpose.time_ms)
                .any(|(_, checkpoint)| !checkpoint.live_flows.is_complete())
    }

    pub(crate) fn list_open_purposes(&self) -> Vec<BlobPurpose> {
        let corrections = self
            .corrections
            .iter()
            .map(|correction| (correction.revision, u64::MAX));
        let purposes = corrections.chain([(self.live.revision, self.live.planned_until_ms)]);
        purposes
            .map(|(revision, time_ms)| BlobPurpose { revision, time_ms })
            .collect()
    }

    /// Returns the batches of `stream` that the next report or the recovery of an owner needs.
    pub fn get_unprocessed_sequences(&self, stream: StreamId) -> SequenceSet {
        self.live
            .get_recovery_checkpoint()
            .1
            .get_needed_sequences(stream)
            .union(&self.get_uncounted_sequences(stream))
    }

    /// Returns the batches of `stream` with late blocks that no correction has counted yet.
    pub fn get_uncounted_sequences(&self, stream: StreamId) -> SequenceSet {
        let late = self.list_uncounted_blocks().filter(|late| late.blocks.stream == stream);
        late.flat_map(|late| late.blocks.sequences.ranges()).cloned().collect()
    }

    /// Returns the time from which the log has every record of `tap` that counts, up to `until_ms`.
    pub fn get_retained_from_ms(&self, tap: TapId, until_ms: u64) -> u64 {
        let joinable_from_ms = self.get_joinable_from_ms_at(until_ms.saturating_sub(1));
        let masks_ms = self
            .withdrawals
            .list_for_tap(tap)
            .map(|withdrawal| withdrawal.get_mask_ms());
        let ends_ms = masks_ms
            .filter(|mask_ms| !mask_ms.is_empty() && mask_ms.start < joinable_from_ms)
            .map(|mask_ms| mask_ms.end);
        ends_ms.fold(joinable_from_ms, u64::max)
    }

    /// Returns the batches of `stream` that nothing will read again. The set only grows.
    pub fn get_expired_sequences(&self, stream: StreamId) -> SequenceSet {
        let retained = self.live.get_floor().1.get_needed_sequences(stream);
        SequenceSet::from(0..u64::MAX)
            .difference(&retained.union(&self.get_uncounted_sequences(stream)))
            .union(&self.get_skipped_sequences(stream))
    }

    /// Returns the batches of `stream` that a plan may still name, although they are gone.
    pub fn get_skipped_sequences(&self, stream: StreamId) -> SequenceSet {
        self.expired
            .consumed
            .get(&stream)
            .cloned()
            .unwrap_or_default()
            .union(&self.released.get_sequences(stream))
    }
}
