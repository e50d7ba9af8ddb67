//! What the cluster keeps in its object store.
//!
//! Batches and manifests are first *uploaded*, and later *evicted*: nodes then delete them, and read them from the store.

use crate::processing::LogPosition;
use crate::streams::StreamStatus;
use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, Digest, SequenceSet, StreamId};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

/// The life of a cluster between two recoveries. It writes only under its own prefix, so two restores of one backup, or
/// a restore beside the running original, never overwrite each other's objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// Random.
    pub id: u64,
    /// The state version from which a restore or a forced quorum has continued.
    pub end_version: Option<u64>,
}

/// The batches of one stream in the store. Each set includes the next, and can include expired batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredBatches {
    pub uploaded: SequenceSet,
    pub evicted: SequenceSet,
    /// Evicted because the nodes have lost them. Only these can have blocks or marks from the local floor on.
    pub adopted: SequenceSet,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ObjectStoreState {
    /// Oldest first. The cluster reads the objects of all of them.
    pub generations: Vec<Generation>,
    /// That of the leader's store, if it has one or anything is evicted.
    pub retention_ms: Option<u64>,
    pub streams: Arc<BTreeMap<StreamId, StoredBatches>>,
}

/// Some batches, and some manifests with their blobs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredObjects {
    pub batches: BTreeMap<StreamId, SequenceSet>,
    pub manifests: BTreeSet<Digest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ObjectStoreCommand {
    /// Has no effect unless `index` generations exist, and all have ended.
    StartGeneration {
        index: usize,
        id: u64,
    },
    /// `None` forgets all uploads, and has no effect while anything is evicted.
    SetRetention(Option<u64>),
    RecordUploads(BTreeMap<StreamId, SequenceSet>),
    /// Evicts uploaded data of which no node has a copy.
    AdoptObjects(StoredObjects),
    /// Forgets the upload of data that is not evicted.
    RepeatUploads(StoredObjects),
    /// Treats evicted data as lost. `floor` is the time and position of the oldest checkpoint that needs none of it.
    ReleaseObjects {
        lost: StoredObjects,
        floor: Option<(u64, Arc<LogPosition>)>,
    },
    /// See [`RestoredIdentity::inherited_retention_ms`](crate::settings::RestoredIdentity::inherited_retention_ms).
    EndInheritedRetention,
}

impl StoredObjects {
    pub fn is_empty(&self) -> bool {
        self.manifests.is_empty() && self.batches.values().all(SequenceSet::is_empty)
    }
}

impl fmt::Display for StoredObjects {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let batch_count: u64 = self.batches.values().map(SequenceSet::len).sum();
        let manifest_count = self.manifests.len();
        write!(
            formatter,
            "{batch_count} batches, and parts of {manifest_count} checkpoints"
        )?;
        let mut first_ranges =
            (self.batches.iter()).filter_map(|(stream, lost)| Some((stream, lost.ranges().first()?)));
        (first_ranges.next()).map_or(Ok(()), |(stream, range)| {
            write!(formatter, " (first {range:?} of stream {stream})")
        })
    }
}

impl ObjectStoreState {
    /// Whether the newest generation is this cluster's own.
    pub fn is_writable(&self) -> bool {
        (self.generations.last()).is_some_and(|generation| generation.end_version.is_none())
    }

    pub(crate) fn end_generation(&mut self, state_version: u64) {
        if let Some(generation) = self.generations.last_mut() {
            generation.end_version.get_or_insert(state_version);
        }
    }

    pub fn get_uploaded(&self, stream: StreamId) -> SequenceSet {
        (self.streams.get(&stream)).map_or_else(SequenceSet::default, |stored| stored.uploaded.clone())
    }

    pub fn get_evicted(&self, stream: StreamId) -> SequenceSet {
        (self.streams.get(&stream)).map_or_else(SequenceSet::default, |stored| stored.evicted.clone())
    }

    /// Calls `change` with each stream's entry and its part of `batches`.
    pub(crate) fn change_streams(
        &mut self,
        batches: &BTreeMap<StreamId, SequenceSet>,
        change: impl Fn(&mut StoredBatches, &SequenceSet),
    ) {
        for (stream, stored) in Arc::make_mut(&mut self.streams) {
            batches
                .get(stream)
                .into_iter()
                .for_each(|sequences| change(stored, sequences));
        }
    }
}

impl ClusterState {
    /// Returns the blobs that each backup of the control state includes: the small ones that a restore cannot recompute.
    pub fn list_backup_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        let live = &self.processing.live;
        let uploaded = live.checkpoints.values().filter(|checkpoint| checkpoint.is_uploaded());
        (self.list_tap_blobs())
            .chain(uploaded.flat_map(|checkpoint| &checkpoint.open_hours))
            .chain(live.closed_hours.iter().flat_map(|hours| &hours.sums))
            .chain(&self.processing.expired.sums)
    }

    /// Returns the batches of `stream` that are retained, or that can still be saved.
    fn get_unexpired_sequences(&self, stream: StreamId) -> SequenceSet {
        let end = match self.streams.streams.get(&stream) {
            Some(known) if known.status == StreamStatus::Sealed => known.saved_prefix.batch_count,
            None if self.streams.get_status(stream).is_some() => 0,
            _ => u64::MAX,
        };
        SequenceSet::from(0..end).difference(&self.processing.get_expired_sequences(stream))
    }

    /// Returns the retained batches of `stream` that are uploaded.
    pub fn get_stored_sequences(&self, stream: StreamId) -> SequenceSet {
        (self.object_store.get_uploaded(stream)).intersection(&self.get_unexpired_sequences(stream))
    }

    /// Returns the batches of `stream` that are yet to be uploaded, whether or not they are saved.
    pub fn get_unstored_sequences(&self, stream: StreamId) -> SequenceSet {
        (self.get_unexpired_sequences(stream)).difference(&self.object_store.get_uploaded(stream))
    }

    /// Returns the retained batches of `stream` that are read from the store.
    pub fn get_evicted_sequences(&self, stream: StreamId) -> SequenceSet {
        (self.object_store.get_evicted(stream)).intersection(&self.get_unexpired_sequences(stream))
    }

    /// Returns those of the `evicted` batches of `stream` that can have a block or a mark from `start_ms` on. If that
    /// lies in a gap, the rest of the gap does not count.
    pub fn select_evicted_from(&self, stream: StreamId, evicted: SequenceSet, start_ms: u64) -> SequenceSet {
        let start_ms = self.list_unreadable_times().find_first_missing(start_ms);
        match self.object_store.streams.get(&stream) {
            Some(stored) if start_ms >= self.processing.local_floor_ms => evicted.intersection(&stored.adopted),
            _ => evicted,
        }
    }

    /// Whether the store has the first `get_batch_count` batches of every stream, as far as they are retained.
    pub fn has_stored_batches(&self, get_batch_count: impl Fn(StreamId) -> u64) -> bool {
        (self.streams.streams.keys())
            .all(|&stream| (self.get_unstored_sequences(stream).take_before(get_batch_count(stream))).is_empty())
    }

    pub fn has_evicted_data(&self) -> bool {
        self.processing.list_manifests().any(|manifest| manifest.is_evicted())
            || (self.object_store.streams.keys()).any(|&stream| !self.get_evicted_sequences(stream).is_empty())
    }

    /// Returns the uploaded and retained parts of `objects` that nodes still keep, and those that are evicted.
    pub fn divide_by_eviction(&self, objects: StoredObjects) -> [StoredObjects; 2] {
        let mut parts = <[StoredObjects; 2]>::default();
        for (stream, sequences) in objects.batches {
            let stored = sequences.intersection(&self.get_stored_sequences(stream));
            let evicted = self.object_store.get_evicted(stream);
            for (part, sequences) in parts
                .iter_mut()
                .zip([stored.difference(&evicted), stored.intersection(&evicted)])
            {
                part.batches
                    .extend((!sequences.is_empty()).then_some((stream, sequences)));
            }
        }
        for manifest in self.processing.list_manifests() {
            if manifest.is_uploaded && objects.manifests.contains(&manifest.blob.digest) {
                parts[usize::from(manifest.is_evicted())]
                    .manifests
                    .insert(manifest.blob.digest);
            }
        }
        parts
    }

    pub(crate) fn apply_object_store_command(&mut self, command: ObjectStoreCommand) -> Result<(), Rejection> {
        match command {
            ObjectStoreCommand::StartGeneration { index, id } => {
                let store = &mut self.object_store;
                if index == store.generations.len() && !store.is_writable() {
                    store.generations.push(Generation { id, end_version: None });
                }
            }
            ObjectStoreCommand::SetRetention(None) if self.has_evicted_data() => {}
            ObjectStoreCommand::SetRetention(None) => {
                (self.object_store.retention_ms, self.object_store.streams) = Default::default();
                (self.processing)
                    .change_manifests(|manifest| manifest.is_uploaded, |manifest| manifest.is_uploaded = false);
            }
            ObjectStoreCommand::SetRetention(retention_ms) => self.object_store.retention_ms = retention_ms,
            ObjectStoreCommand::EndInheritedRetention => {
                (self.settings.restored.iter_mut()).for_each(|restored| restored.inherited_retention_ms = 0)
            }
            ObjectStoreCommand::RecordUploads(batches) => self.record_uploads(batches),
            ObjectStoreCommand::AdoptObjects(objects) => {
                let [local, _] = self.divide_by_eviction(objects);
                self.object_store.change_streams(&local.batches, |stored, sequences| {
                    (stored.evicted, stored.adopted) =
                        (stored.evicted.union(sequences), stored.adopted.union(sequences));
                });
                self.processing.change_manifests(
                    |manifest| local.manifests.contains(&manifest.blob.digest),
                    |manifest| manifest.evict_if_uploaded(),
                );
            }
            ObjectStoreCommand::RepeatUploads(objects) => {
                let [local, _] = self.divide_by_eviction(objects);
                self.forget_uploads(&local);
            }
            ObjectStoreCommand::ReleaseObjects { lost, floor } => {
                let [_, lost] = self.divide_by_eviction(lost);
                self.forget_uploads(&lost);
                self.continue_without_objects(lost, floor)?;
            }
        }
        Ok(())
    }

    fn record_uploads(&mut self, batches: BTreeMap<StreamId, SequenceSet>) {
        let streams = Arc::make_mut(&mut self.object_store.streams);
        streams.retain(|stream, _| self.streams.streams.contains_key(stream));
        for (stream, mut sequences) in batches {
            if let Some(known) = self.streams.streams.get(&stream) {
                // The expired batches close the gaps, which keeps the set small.
                let end = sequences.get_bounds().end.min(known.saved_prefix.batch_count);
                sequences = sequences.union(&self.processing.get_expired_sequences(stream));
                let stored = streams.entry(stream).or_default();
                stored.uploaded = stored.uploaded.union(&sequences.take_before(end));
            }
        }
    }

    fn forget_uploads(&mut self, objects: &StoredObjects) {
        self.object_store.change_streams(&objects.batches, |stored, sequences| {
            for set in [&mut stored.uploaded, &mut stored.evicted, &mut stored.adopted] {
                *set = set.difference(sequences);
            }
        });
        self.processing.change_manifests(
            |manifest| objects.manifests.contains(&manifest.blob.digest),
            |manifest| manifest.is_uploaded = false,
        );
    }
}
