//! Lists the store, and finds what it lacks of the uploaded data.

use super::log_reader::format_log_directory;
use super::member_settings::MemberStores;
use super::object_name::LogObjectName;
use crate::Storage;
use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_objects::{BLOBS_DIRECTORY, Prefixes, is_damaged_or_missing};
use splitpath_record::time::format_time;
use splitpath_record::{Digest, SequenceSet, StreamId};
use splitpath_runtime::{Request, Router, define_rpc};
use splitpath_state::ClusterState;
use splitpath_state::object_store::{ObjectStoreCommand, StoredObjects};
use splitpath_state::processing::{Checkpoint, LogPosition, LostData, ManifestRef};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub(super) const LOG_ACTIVITY: &str = "checking the stored log";
pub(super) const BLOB_ACTIVITY: &str = "checking the stored checkpoints";
const AUDIT_TIMEOUT: Duration = Duration::from_hours(2);
const CONCURRENT_READ_COUNT: usize = 8;

/// The first 128 bits of a digest. 45 days of checkpoints at full load have over a million blobs.
pub(super) type BlobKey = u128;

pub(super) fn get_blob_key(digest: Digest) -> BlobKey {
    u128::from_be_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

/// `name` is that of a digest.
pub(super) fn parse_blob_key(name: &str) -> Option<BlobKey> {
    u128::from_str_radix(name.get(..32)?, 16).ok()
}

/// The uploaded data that the store lacks, and the command that lets the cluster continue without it.
#[derive(Serialize, Deserialize)]
pub struct LostObjects {
    pub description: String,
    pub command: ObjectStoreCommand,
}

#[derive(Serialize, Deserialize)]
struct FindLostObjects;

define_rpc!(FindLostObjects => Option<LostObjects>, method = 2602, lane = Bulk, access = Admin);

pub(super) fn register_handler(storage: &Storage, router: &Router) {
    let storage = storage.clone();
    router.register_handler(move |_: Request<FindLostObjects>| storage.clone().find_lost_objects());
}

/// Makes a node list the whole store.
pub async fn fetch_lost_objects(client: &ControlClient) -> Result<Option<LostObjects>> {
    Ok(client.call_any(&FindLostObjects, AUDIT_TIMEOUT).await?)
}

/// The objects of one stream under one prefix, with their modification times.
pub(super) type ListedObjects = Vec<(LogObjectName, u64)>;

/// What the manifests of a state refer to.
pub(super) struct BlobReferences {
    /// Sorted.
    pub keys: Vec<BlobKey>,
    /// The uploaded manifests that are unreadable, or that list a blob which is not in the store.
    pub incomplete_manifests: BTreeSet<Digest>,
    pub has_unreadable_manifest: bool,
}

impl Storage {
    pub(super) async fn list_log_objects(&self, prefix: &str, stream: StreamId) -> Result<ListedObjects> {
        let objects = self
            .get_store()?
            .list_objects(&format_log_directory(prefix, stream), "")
            .await?;
        let parse_name =
            |object: splitpath_runtime::ObjectInfo| Some((LogObjectName::from_text(&object.name)?, object.modified_ms));
        Ok(objects.into_iter().filter_map(parse_name).collect())
    }

    /// Returns the sorted keys of the blobs under `prefixes`.
    pub(super) async fn list_blob_keys(&self, prefixes: &Prefixes) -> Result<Vec<BlobKey>> {
        let mut keys = Vec::new();
        for prefix in prefixes.list_all() {
            let objects = self
                .get_store()?
                .list_objects(&format!("{prefix}/{BLOBS_DIRECTORY}"), "")
                .await?;
            keys.extend(objects.iter().filter_map(|object| parse_blob_key(&object.name)));
        }
        keys.sort_unstable();
        Ok(keys)
    }

    /// Reads the manifests of `state`. `stored_keys` were listed after all of them that are uploaded were marked so.
    pub(super) async fn read_references(
        &self,
        state: &ClusterState,
        stored_keys: &[BlobKey],
    ) -> Result<BlobReferences> {
        let manifests = state.processing.list_manifests();
        let manifests = BTreeMap::from_iter(
            manifests.map(|manifest| ((manifest.blob.digest, manifest.is_uploaded), manifest.clone())),
        );
        let read_manifest = |manifest: ManifestRef| async move {
            let keys = match self.read_manifest(&manifest).await {
                Err(error) if manifest.is_evicted() && is_damaged_or_missing(&error) => None,
                // Its upload is repeated anyway.
                Err(_) if !manifest.is_uploaded => Some(Vec::new()),
                content => Some(Vec::from_iter(
                    content?.list_blobs().map(|blob| get_blob_key(blob.digest)),
                )),
            };
            anyhow::Ok((manifest, keys))
        };
        let mut references = BlobReferences {
            keys: Vec::new(),
            incomplete_manifests: BTreeSet::new(),
            has_unreadable_manifest: false,
        };
        let mut reads = stream::iter(manifests.into_values())
            .map(read_manifest)
            .buffered(CONCURRENT_READ_COUNT);
        while let Some((manifest, keys)) = reads.try_next().await? {
            let is_readable = keys.is_some();
            references.has_unreadable_manifest |= !is_readable;
            let start = references.keys.len();
            (references.keys).extend(keys.into_iter().flatten().chain([get_blob_key(manifest.blob.digest)]));
            let is_stored = |key| stored_keys.binary_search(key).is_ok();
            if manifest.is_uploaded && !(is_readable && references.keys[start..].iter().all(is_stored)) {
                references.incomplete_manifests.insert(manifest.blob.digest);
            }
        }
        references.keys.sort_unstable();
        Ok(references)
    }

    /// Has the nodes upload again what they still hold of `missing`, and raises the alarm of `activity` for the rest.
    pub(super) async fn report_missing_objects(&self, activity: &'static str, missing: StoredObjects) -> Result<()> {
        let alarms = &self.get_store()?.alarms;
        let [local, evicted] = self.control.fetch_state().await?.divide_by_eviction(missing);
        let advice = "Put the objects back, or run `splitpath release-lost-data --objects`";
        alarms.set_alarm(
            activity,
            (!evicted.is_empty()).then(|| format!("the store lacks {evicted}. {advice}")),
        );
        if !local.is_empty() {
            alarms.report_replacement(&anyhow::anyhow!("the store lacked {local}"));
            self.propose_store_command(ObjectStoreCommand::RepeatUploads(local))
                .await?;
        }
        Ok(())
    }

    async fn find_lost_objects(self) -> Result<Option<LostObjects>> {
        let state = self.control.fetch_state().await?;
        if state.object_store.retention_ms.is_none() {
            return Ok(None);
        }
        let lacks_store = MemberStores::fetch_settings(&self.environment, &state)
            .await
            .is_store_abandoned();
        if lacks_store || MemberStores::is_marker_lost(&self.environment, &state).await {
            return Ok(describe_lost_store(&state));
        }
        // With another URL, this node would find everything missing.
        *self.checked_prefixes.lock() = None;
        let prefixes = self.check_writable().await?;
        let references = self
            .read_references(&state, &self.list_blob_keys(&prefixes).await?)
            .await?;
        let mut missing = StoredObjects {
            manifests: references.incomplete_manifests,
            ..StoredObjects::default()
        };
        for &stream in state.object_store.streams.keys() {
            let mut sequences = state.get_stored_sequences(stream);
            for prefix in prefixes.list_all() {
                sequences = subtract_objects(&sequences, &self.list_log_objects(prefix, stream).await?);
            }
            missing.batches.insert(stream, sequences);
        }
        let state = self.control.fetch_state().await?;
        let [_, lost] = state.divide_by_eviction(missing);
        if lost.is_empty() {
            return Ok(None);
        }
        let floor = self.find_intact_floor(&state, &lost).await?;
        let effect = match &floor {
            Some((time_ms, _)) if *time_ms == state.processing.live.get_floor().0 => "Retention stays".to_owned(),
            Some((time_ms, _)) => format!("The time before {} leaves retention", format_time(*time_ms)),
            None => "All time that only the store had leaves retention".to_owned(),
        };
        Ok(Some(LostObjects {
            description: format!("The store lacks {lost}. {effect}, and no report changes."),
            command: ObjectStoreCommand::ReleaseObjects { lost, floor },
        }))
    }

    /// Returns the time and position of the oldest checkpoint from which corrections need nothing of `lost`.
    async fn find_intact_floor(
        &self,
        state: &ClusterState,
        lost: &StoredObjects,
    ) -> Result<Option<(u64, Arc<LogPosition>)>> {
        let live = &state.processing.live;
        let is_intact = |(_, checkpoint): &(u64, &Arc<Checkpoint>)| {
            (checkpoint.list_manifests()).all(|manifest| !lost.manifests.contains(&manifest.blob.digest))
        };
        let candidates = Vec::from_iter(live.list_usable_checkpoints().filter(is_intact));
        let (mut indexes, mut floor) = (0..candidates.len(), None);
        while !indexes.is_empty() {
            let index = indexes.start.midpoint(indexes.end);
            let (time_ms, checkpoint) = candidates[index];
            let checkpoint = Checkpoint {
                position: self.read_position(checkpoint).await?,
                ..Checkpoint::default()
            };
            match (lost.batches.iter())
                .all(|(&stream, lost)| lost.is_disjoint(&checkpoint.get_needed_sequences(stream)))
            {
                true => (indexes.end, floor) = (index, Some((time_ms, checkpoint.position))),
                false => indexes.start = index + 1,
            }
        }
        Ok(floor)
    }

    /// Returns the position of `checkpoint`, which the control state lacks once it is evicted.
    pub async fn read_position(&self, checkpoint: &Checkpoint) -> Result<Arc<LogPosition>> {
        match checkpoint.manifest.as_ref().filter(|_| checkpoint.is_evicted) {
            Some(manifest) => Ok(self.read_manifest(manifest).await?.position),
            None => Ok(checkpoint.position.clone()),
        }
    }
}

/// Returns the release of all evicted data.
fn describe_lost_store(state: &ClusterState) -> Option<LostObjects> {
    let streams = state.object_store.streams.keys();
    let [_, lost] = state.divide_by_eviction(StoredObjects {
        batches: streams
            .map(|&stream| (stream, state.get_stored_sequences(stream)))
            .collect(),
        manifests: state
            .processing
            .list_manifests()
            .map(|manifest| manifest.blob.digest)
            .collect(),
    });
    let lost_data = LostData {
        blobs: lost.manifests.clone(),
        batches: lost.batches.clone(),
        ..LostData::default()
    };
    let until_ms = lost_data.find_retained_from_ms(state);
    let effect = match until_ms > state.processing.get_joinable_from_ms() {
        true => format!("The time before {} leaves retention", format_time(until_ms)),
        false => "Retention stays".to_owned(),
    };
    (!lost.is_empty()).then(|| LostObjects {
        description: format!("No node finds the cluster's object store, which has the only copy of {lost}. {effect}."),
        command: ObjectStoreCommand::ReleaseObjects { lost, floor: None },
    })
}

/// Returns those of `sequences` that none of `objects` has.
pub(super) fn subtract_objects(sequences: &SequenceSet, objects: &ListedObjects) -> SequenceSet {
    sequences.difference(&objects.iter().map(|(name, _)| name.sequences.clone()).collect())
}
