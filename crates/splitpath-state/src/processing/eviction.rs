//! Decides which checkpoints are uploaded, and what nodes delete once the object store has it.
//!
//! The *local floor* is a checkpoint. Nodes keep what it and later ones need, so only work on earlier time reads the store.

use super::loss::{LostData, RecoveryPlan, recompute_lost_data};
use super::manifest::ManifestRef;
use super::plan::LogPosition;
use super::state::ProcessingState;
use super::track::{Checkpoint, Track};
use crate::object_store::StoredObjects;
use crate::{ClusterState, Conflict, Rejection};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{SequenceSet, StreamId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What a new local floor changes.
#[derive(Debug)]
pub struct Eviction {
    until_ms: u64,
    batches: BTreeMap<StreamId, SequenceSet>,
    checkpoint_times_ms: Vec<u64>,
}

impl Eviction {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.checkpoint_times_ms.is_empty()
    }
}

impl ManifestRef {
    /// Whether only the object store has the manifest and its blobs.
    pub fn is_evicted(&self) -> bool {
        self.is_uploaded && self.blob.holders.is_empty()
    }

    pub(crate) fn evict_if_uploaded(&mut self) {
        if self.is_uploaded {
            self.blob.holders.clear();
        }
    }
}

impl Checkpoint {
    /// Whether nodes keep none of the live flows.
    pub(super) fn has_evicted_flows(&self) -> bool {
        self.manifest.as_ref().is_some_and(ManifestRef::is_evicted)
    }

    pub(super) fn list_manifests_mut(&mut self) -> impl Iterator<Item = &mut ManifestRef> {
        let patches = self.patches.iter_mut().filter(|patch| patch.manifest.is_some());
        (self.manifest.iter_mut()).chain(patches.flat_map(|patch| &mut Arc::make_mut(patch).manifest))
    }
}

impl Track {
    /// Returns the newest uploaded checkpoint. A restore resumes from it, so it keeps its position.
    pub(super) fn find_restore_point_ms(&self) -> Option<u64> {
        let (&time_ms, _) = self
            .checkpoints
            .iter()
            .rfind(|(_, checkpoint)| checkpoint.is_uploaded())?;
        Some(time_ms)
    }

    /// Returns the checkpoints that are yet to be uploaded: the floor, the ends of gaps, and the first of each hour that has none in the store.
    fn list_unstored_checkpoints(&self) -> impl Iterator<Item = (u64, &Arc<Checkpoint>)> {
        let (floor_ms, _) = self.get_floor();
        let uploaded = self
            .checkpoints
            .iter()
            .filter(|(_, checkpoint)| checkpoint.is_uploaded());
        let mut hours = BTreeSet::from_iter(uploaded.map(|(time_ms, _)| time_ms / HOUR_MS));
        self.list_usable_checkpoints().filter(move |&(time_ms, checkpoint)| {
            let has_flows = checkpoint.manifest.is_some() || !checkpoint.live_flows.parts.is_empty();
            has_flows
                && !checkpoint.is_uploaded()
                && (hours.insert(time_ms / HOUR_MS) || time_ms == floor_ms || checkpoint.gap_from_ms.is_some())
        })
    }
}

impl ProcessingState {
    /// Returns the oldest checkpoint from which the nodes keep the log.
    pub fn get_local_floor(&self) -> (u64, &Arc<Checkpoint>) {
        self.live.find_checkpoint(self.local_floor_ms)
    }

    /// Returns the checkpoint from which a correction joins up to `time_ms`. From the local floor on, that skips the
    /// checkpoints which were evicted to save space.
    pub fn find_correction_checkpoint(&self, time_ms: u64) -> (u64, &Arc<Checkpoint>) {
        let local_ms = self.get_local_floor().0..=time_ms;
        (self.live.list_usable_checkpoints())
            .rfind(|(time_ms, checkpoint)| local_ms.contains(time_ms) && !checkpoint.has_evicted_flows())
            .unwrap_or_else(|| self.live.find_checkpoint(time_ms))
    }

    /// Returns about when the oldest log on the nodes' disks was saved. A leader of 0.4.0 does not tell its clients.
    pub fn find_local_floor_wall_time_ms(&self) -> Option<u64> {
        Some(self.get_local_floor().1.wall_time_ms).filter(|&time_ms| time_ms > 0)
    }

    /// Whether no checkpoint follows the local floor, so that none can free any space.
    pub fn has_one_local_checkpoint(&self) -> bool {
        self.live.checkpoints.range(self.get_local_floor().0..).nth(1).is_none()
    }

    /// Changes the checkpoints' manifests that `is_selected`. A patch follows the live flows of its checkpoint into eviction.
    pub(crate) fn change_manifests(
        &mut self,
        is_selected: impl Fn(&ManifestRef) -> bool,
        change: impl Fn(&mut ManifestRef),
    ) {
        let checkpoints = self.live.checkpoints.values_mut();
        for checkpoint in checkpoints.filter(|checkpoint| checkpoint.list_manifests().any(&is_selected)) {
            let checkpoint = Arc::make_mut(checkpoint);
            (checkpoint.list_manifests_mut().filter(|manifest| is_selected(manifest))).for_each(&change);
            if checkpoint.has_evicted_flows() {
                checkpoint.list_manifests_mut().for_each(ManifestRef::evict_if_uploaded);
            }
        }
    }
}

impl ClusterState {
    /// Returns the manifests that can be uploaded now, oldest first.
    ///
    /// A checkpoint waits for the batches that it has read. Otherwise a restore could not correct the time before it.
    pub fn list_pending_uploads(&self) -> Vec<ManifestRef> {
        let live = &self.processing.live;
        let has_stored_input = |(_, checkpoint): &(u64, &Arc<Checkpoint>)| {
            self.has_stored_batches(|stream| checkpoint.position.get(&stream).map_or(0, |read| read.batch_count))
        };
        let flows = live.list_unstored_checkpoints().take_while(has_stored_input);
        let uploaded = live.checkpoints.values().filter(|checkpoint| checkpoint.is_uploaded());
        let patches = uploaded.flat_map(|checkpoint| checkpoint.list_manifests());
        (flows.flat_map(|(_, checkpoint)| &checkpoint.manifest))
            .chain(patches.filter(|manifest| !manifest.is_uploaded))
            .cloned()
            .collect()
    }

    /// Returns the effect of a local floor at or before `until_ms`, unless the store lacks something before it.
    pub fn plan_eviction(&self, until_ms: u64) -> Option<Eviction> {
        let processing = &self.processing;
        let live = &processing.live;
        let (until_ms, checkpoint) = live.find_restart_checkpoint(until_ms);
        // A gap has already passed the earlier ones.
        let awaited_from_ms = if self.cluster_version >= 6 {
            live.get_last_gap_end_ms()
        } else {
            0
        };
        if (live.list_unstored_checkpoints()).any(|(time_ms, _)| (awaited_from_ms..until_ms).contains(&time_ms)) {
            return None;
        }
        // No checkpoint can follow one at the end of the plan, so only this frees later batches on a full disk.
        let latest = Checkpoint {
            position: if until_ms == live.planned_until_ms {
                &live.position
            } else {
                &checkpoint.position
            }
            .clone(),
            ..Checkpoint::default()
        };
        let gap_end = live
            .list_gaps()
            .next_back()
            .map(|gap_ms| &live.checkpoints[&gap_ms.end]);
        let mut batches = BTreeMap::new();
        for &stream in self.streams.streams.keys() {
            let uncounted = processing.get_uncounted_sequences(stream);
            let needed = checkpoint.get_needed_sequences(stream);
            let mut unstored = self.get_unstored_sequences(stream);
            // Nodes keep the late batches that were saved during a gap, until they are uploaded.
            if let Some(gap_end) = gap_end {
                unstored = unstored.intersection(&gap_end.get_needed_sequences(stream));
            }
            if !unstored.is_subset(&needed.union(&uncounted)) {
                return None;
            }
            let Some(stored) = self.object_store.streams.get(&stream) else {
                continue;
            };
            let kept = needed
                .intersection(&latest.get_needed_sequences(stream))
                .union(&uncounted);
            let freed = stored.uploaded.difference(&kept);
            batches.extend((!freed.is_subset(&stored.evicted.difference(&stored.adopted))).then_some((stream, freed)));
        }
        let restore_point_ms = live.find_restore_point_ms();
        let is_changed = |&(&time_ms, checkpoint): &(&u64, &Arc<Checkpoint>)| match checkpoint.is_uploaded() {
            true if Some(time_ms) == restore_point_ms => !checkpoint.has_evicted_flows(),
            true => !checkpoint.is_evicted,
            false => time_ms != live.get_floor().0 && !checkpoint.is_evicted && checkpoint.gap_from_ms.is_none(),
        };
        let checkpoints = live.checkpoints.range(..until_ms).filter(is_changed);
        Some(Eviction {
            until_ms,
            batches,
            checkpoint_times_ms: checkpoints.map(|(&time_ms, _)| time_ms).collect(),
        })
    }

    pub(super) fn evict_until(&mut self, until_ms: u64) -> Result<(), Conflict> {
        let eviction = self.plan_eviction(until_ms).ok_or(Conflict::Floor)?;
        self.object_store.change_streams(&eviction.batches, |stored, freed| {
            (stored.evicted, stored.adopted) = (stored.evicted.union(freed), stored.adopted.difference(freed));
        });
        let processing = &mut self.processing;
        (eviction.checkpoint_times_ms.into_iter()).for_each(|time_ms| processing.live.release_checkpoint(time_ms));
        processing.local_floor_ms = processing.local_floor_ms.max(eviction.until_ms);
        processing.drop_unused_patches();
        Ok(())
    }

    /// Advances the floor past `lost`, to `floor` if possible. If a report would change, that waits for a release.
    pub(crate) fn continue_without_objects(
        &mut self,
        lost: StoredObjects,
        floor: Option<(u64, Arc<LogPosition>)>,
    ) -> Result<(), Rejection> {
        if lost.is_empty() {
            return Ok(());
        }
        let live = &mut self.processing.live;
        if let Some((time_ms, position)) = floor
            && let Some(checkpoint) = live
                .checkpoints
                .get_mut(&time_ms)
                .filter(|checkpoint| checkpoint.is_evicted)
        {
            let checkpoint = Arc::make_mut(checkpoint);
            (checkpoint.position, checkpoint.is_evicted) = (position, false);
        }
        let lost = LostData {
            revision: live.revision,
            blobs: lost.manifests,
            batches: lost.batches,
            ..LostData::default()
        };
        match lost.plan_recovery(self) {
            RecoveryPlan::Recompute { .. } => recompute_lost_data(self, &lost, super::FloorCause::Release),
            RecoveryPlan::Release { .. } => Ok(()),
        }
    }
}
