//! The state of processing.

use super::correction::{Correction, CorrectionPhase};
use super::late_blocks::LateBlocks;
use super::reported_losses::{ReleasedLosses, ReportedLosses};
use super::rules::RulesState;
use super::track::{Checkpoint, Revision, StoredSums, Track};
use super::withdrawal::Withdrawals;
use serde::{Deserialize, Serialize};
use splitpath_record::{ClusterVersion, JoinSettings, SavedPrefix, SequenceSet, StreamId};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessingState {
    pub live: Track,
    /// The furthest time that was ever planned. The input and the policies before it change only by a correction.
    pub counted_until_ms: u64,
    /// The blocks that wait for a correction.
    pub late_blocks: Arc<Vec<LateBlocks>>,
    /// Oldest first.
    pub corrections: Vec<Arc<Correction>>,
    pub rules: RulesState,
    pub expired: ExpiredCounts,
    pub released: ReleasedLosses,
    pub withdrawals: Withdrawals,
    pub losses: ReportedLosses,
    /// Increases whenever a sum or a publication that is being prepared would miss a change.
    pub sums_version: u64,
    /// The live track replaces the published hours from this one on. An earlier release has left them uncorrected.
    pub republished_from_ms: Option<u64>,
    /// `planned_batch_counts` at the last publication or correction. No published hour has a later batch.
    pub published_batch_counts: BTreeMap<StreamId, u64>,
    pub(crate) last_revision: Revision,
    /// For each stream, the longest saved prefix that any plan has taken into account.
    pub planned_batch_counts: BTreeMap<StreamId, u64>,
    /// The last saved prefix within that count, while the current one can exceed it.
    #[serde(with = "splitpath_record::since_v4")]
    pub(crate) planned_prefixes: BTreeMap<StreamId, SavedPrefix>,
    /// The number of manifests that were ever added.
    #[serde(with = "splitpath_record::since_v5")]
    pub manifest_count: u64,
    /// With an object store, nodes have evicted the log before this time. It only rises.
    #[serde(with = "splitpath_record::since_v5")]
    pub local_floor_ms: u64,
    /// By published hour, sums that have all its networks. Nothing waits for lost ones.
    #[serde(with = "splitpath_record::since_v5")]
    pub network_sums: Arc<BTreeMap<u64, StoredSums>>,
    /// The longest `retention_ms` of the members' `[engine]`, or 0 until a leader has asked them.
    #[serde(with = "splitpath_record::since_v6")]
    pub log_retention_ms: u64,
}

/// The counted records that arrived after their event time had left retention.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExpiredCounts {
    /// The end of their latest slice, including those of the running correction. No reclassification changes their labels.
    #[serde(with = "splitpath_record::since_v4")]
    pub until_ms: u64,
    /// Their sums in the hours that are not published yet.
    pub sums: StoredSums,
    /// Their batches without a block after the floor. They are deleted at once, since the floor may not advance
    /// while late records fill the disks. Readers skip them, and also the batches of the log's gaps, which are here too.
    pub consumed: BTreeMap<StreamId, SequenceSet>,
}

/// What the live track may plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrackState {
    /// New event time, as it becomes ready.
    Advancing,
    /// Counted event time whose results were lost, with the same input and policies. No correction runs meanwhile.
    Replaying,
    /// No step, until a correction has patched the live flows.
    Paused,
}

impl ProcessingState {
    /// Returns the live track, unless it has been restarted under another revision.
    pub fn find_track(&self, revision: Revision) -> Option<&Track> {
        Some(&self.live).filter(|track| track.revision == revision)
    }

    pub fn find_correction(&self, revision: Revision) -> Option<&Arc<Correction>> {
        self.corrections
            .iter()
            .find(|correction| correction.revision == revision)
    }

    pub fn find_dry_run(&self, id: u64) -> Option<&Arc<Correction>> {
        self.corrections
            .iter()
            .find(|correction| correction.get_dry_run_id() == Some(id))
    }

    pub fn get_track_state(&self) -> TrackState {
        if self.live.planned_until_ms < self.counted_until_ms || self.republished_from_ms.is_some() {
            TrackState::Replaying
        } else if self.corrections.iter().any(|correction| correction.pauses_live_track()) {
            TrackState::Paused
        } else {
            TrackState::Advancing
        }
    }

    /// Whether a new checkpoint would miss the change of a running correction. One that still joins evicted time finds
    /// it later, like that of a step, and can wait for the object store for any time.
    pub fn has_blocking_correction(&self, cluster_version: ClusterVersion) -> bool {
        self.corrections.iter().any(|correction| {
            cluster_version < 6
                || matches!(correction.phase, CorrectionPhase::Publishing)
                || correction.pauses_live_track()
                || correction.get_joined_until_ms() >= self.local_floor_ms
        })
    }

    /// Whether the last step is summed and lacks a checkpoint, and no running correction prevents one.
    pub fn can_add_checkpoint(&self, cluster_version: ClusterVersion) -> bool {
        self.live.spans.is_empty()
            && !self.has_blocking_correction(cluster_version)
            && !self.live.checkpoints.contains_key(&self.live.planned_until_ms)
    }

    /// Returns how many batches of `stream` may have reached a result. They are all saved.
    pub fn get_planned_batch_count(&self, stream: StreamId) -> u64 {
        self.planned_batch_counts.get(&stream).copied().unwrap_or(0)
    }

    /// Returns how many batches of `stream` may have reached a published hour or a patch.
    pub fn get_published_batch_count(&self, stream: StreamId) -> u64 {
        self.published_batch_counts.get(&stream).copied().unwrap_or(0)
    }

    /// Removes the rule texts, steps, commits and checkpoint contents, which are large and of no use to clients.
    pub(crate) fn remove_work_details(&mut self) {
        self.rules.texts.clear();
        self.late_blocks = Arc::default();
        self.network_sums = Arc::default();
        self.corrections
            .retain(|correction| correction.get_late_blocks().is_empty());
        self.corrections
            .iter_mut()
            .for_each(|correction| Arc::make_mut(correction).results.clear());
        self.live.steps.clear();
        self.live.prefetch = None;
        self.live.spans.clear();
        self.live.checkpoints.values_mut().for_each(|checkpoint| {
            *checkpoint = Arc::new(Checkpoint {
                wall_time_ms: checkpoint.wall_time_ms,
                gap_from_ms: checkpoint.gap_from_ms,
                ..Checkpoint::default()
            });
        });
    }

    /// Makes the live track repeat its work from the newest usable checkpoint at or before `from_ms`.
    pub(crate) fn restart_live_track(&mut self, from_ms: u64, settings: &JoinSettings) {
        self.drop_corrections(|_| true);
        let revision = self.allocate_revision();
        self.live = self.live.restart_at(revision, from_ms, settings);
    }

    /// Whether the correction `id` was started, and can no longer be published.
    pub fn has_correction_ended(&self, id: Revision) -> bool {
        id <= self.last_revision && self.corrections.iter().all(|correction| correction.id != id)
    }

    pub(super) fn allocate_revision(&mut self) -> Revision {
        self.last_revision += 1;
        self.last_revision
    }
}
