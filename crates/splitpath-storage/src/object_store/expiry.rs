//! Deletes the log and the checkpoints that have left retention from the store. It runs on the leader.
//!
//! Each decision follows from a state that was committed after the object was listed.

use super::audit::{self, ListedObjects, parse_blob_key, subtract_objects};
use super::log_format::LogObjectIndex;
use super::log_reader::format_log_directory;
use super::object_name::{LogObjectName, get_interval_index, parse_stream_directory};
use crate::Storage;
use crate::cleanup::find_expired_blocks;
use anyhow::Result;
use splitpath_objects::{
    BLOBS_DIRECTORY, CONTROL_BLOBS_DIRECTORY, CONTROL_DIRECTORY, EncryptedStore, LOG_DIRECTORY, Prefixes,
};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{SequenceSet, StreamId};
use splitpath_state::ClusterState;
use splitpath_state::object_store::StoredObjects;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const LOG_ACTIVITY: &str = "deleting the expired log";
pub(super) const BLOB_ACTIVITY: &str = "deleting expired checkpoints";
/// In backup intervals: the time between two sweeps, which is an hour by default.
const SWEEP_INTERVAL_FACTOR: u32 = 240;
/// In backup intervals: the wait of a sweep before it deletes, so that the newest backup needs none of the objects.
const GRACE_PERIOD_FACTOR: u32 = 4;
/// In backup intervals: a running cluster rewrites its backup three times in this period.
const LIVENESS_TIMEOUT_FACTOR: u32 = 120;
/// An object is rewritten if it has blocks this long before the floor, and this long after it.
const TRIM_DISTANCE_MS: u64 = 2 * HOUR_MS;

pub(super) struct SweepSchedule {
    backup_interval: Duration,
    interval: Duration,
    due_at: Instant,
}

impl SweepSchedule {
    /// A short first wait keeps frequent elections from postponing expiry.
    pub fn new(store: &EncryptedStore) -> Self {
        let backup_interval = store.config.backup_interval;
        let retention = Duration::from_millis(store.config.retention_ms);
        Self {
            backup_interval,
            interval: (backup_interval * SWEEP_INTERVAL_FACTOR)
                .min(retention / 20)
                .max(backup_interval),
            due_at: Instant::now() + backup_interval * GRACE_PERIOD_FACTOR,
        }
    }

    pub fn is_due(&self) -> bool {
        Instant::now() >= self.due_at
    }

    pub fn record_result(&mut self, result: &Result<()>) {
        let retry_delay = (self.backup_interval * GRACE_PERIOD_FACTOR).min(self.interval);
        self.due_at = Instant::now() + if result.is_ok() { self.interval } else { retry_delay };
    }
}

/// A generation in which this cluster deletes what it does not need.
struct SweptPrefix {
    prefix: String,
    /// Whether this cluster reads its objects.
    is_in_lineage: bool,
    /// An object stays if it is newer, by the store's clock. Another restore may still need an inherited one.
    max_modified_ms: u64,
}

/// Returns whether the object `name` has long-expired blocks, but stays for others with a future date.
fn needs_trimming(state: &ClusterState, stream: StreamId, name: &LogObjectName) -> bool {
    let (floor_ms, floor) = state.processing.live.get_floor();
    let sequences = SequenceSet::from(name.sequences.clone());
    (floor.position.get(&stream)).is_some_and(|position| name.sequences.end <= position.batch_count)
        && name.overlaps_time(&(u64::from(name.trimmed_until) * INTERVAL_MS..floor_ms.saturating_sub(TRIM_DISTANCE_MS)))
        && name.overlaps_time(&(floor_ms.saturating_add(TRIM_DISTANCE_MS)..u64::MAX))
        && sequences.is_disjoint(&state.processing.get_uncounted_sequences(stream))
}

impl Storage {
    pub(super) async fn run_log_expiry(&self, store: &EncryptedStore) {
        let _alarms = [LOG_ACTIVITY, audit::LOG_ACTIVITY].map(|activity| store.alarms.clear_on_drop(activity));
        let mut schedule = SweepSchedule::new(store);
        loop {
            sleep_until(schedule.due_at).await;
            let result = self.sweep_log(store).await;
            store.alarms.record_outcome(LOG_ACTIVITY, &result);
            schedule.record_result(&result);
        }
    }

    /// Returns this generation and, unless another cluster with the same origin runs, the related ones.
    async fn list_swept_prefixes(&self, store: &EncryptedStore, prefixes: &Prefixes) -> Result<Vec<SweptPrefix>> {
        let find_backup_time = async |prefix: &str| {
            let backups = store.list_objects(&format!("{prefix}/{CONTROL_DIRECTORY}"), "").await?;
            anyhow::Ok(backups.iter().map(|backup| backup.modified_ms).max().unwrap_or(0))
        };
        let own_prefix = prefixes.get_newest();
        let mut swept = vec![SweptPrefix {
            prefix: own_prefix.to_owned(),
            is_in_lineage: true,
            max_modified_ms: u64::MAX,
        }];
        // No host's clock is involved, and nothing inherited expires until this cluster has a backup of its own.
        let now_ms = find_backup_time(own_prefix).await?;
        let timeout_ms = (store.config.backup_interval * LIVENESS_TIMEOUT_FACTOR).as_millis() as u64;
        let state = self.control.get_state();
        let inherited_retention_ms = (state.settings.restored).map_or(0, |restored| restored.inherited_retention_ms);
        let retention_ms = (state.object_store.retention_ms.unwrap_or(u64::MAX)).max(inherited_retention_ms);
        for prefix in store.list_directories("").await? {
            if prefix == own_prefix || !prefixes.is_related(&prefix) {
                continue;
            } else if find_backup_time(&prefix).await? + timeout_ms >= now_ms {
                // Its cluster can need the objects of any earlier generation.
                swept.truncate(1);
                break;
            }
            swept.push(SweptPrefix {
                is_in_lineage: prefixes.list_all().contains(&prefix),
                prefix,
                max_modified_ms: now_ms.saturating_sub(retention_ms),
            });
        }
        Ok(swept)
    }

    async fn delete_after_grace(&self, store: &EncryptedStore, names: Vec<String>) -> Result<()> {
        if !names.is_empty() {
            sleep(store.config.backup_interval * GRACE_PERIOD_FACTOR).await;
            tracing::info!(object_count = names.len(), "deleting expired objects");
        }
        store.delete_objects(names).await
    }

    async fn sweep_log(&self, store: &EncryptedStore) -> Result<()> {
        let earlier_state = self.control.fetch_state().await?;
        let prefixes = self.check_writable().await?;
        let swept = self.list_swept_prefixes(store, &prefixes).await?;
        let streams = earlier_state.object_store.streams.keys();
        let mut missing = StoredObjects {
            batches: streams
                .map(|&stream| (stream, earlier_state.get_stored_sequences(stream)))
                .collect(),
            ..StoredObjects::default()
        };
        let mut expired_names = Vec::new();
        // Oldest first, so that an object which is rewritten meanwhile is listed at least once.
        let unrelated = swept
            .iter()
            .filter(|swept| !swept.is_in_lineage)
            .map(|swept| &swept.prefix);
        for prefix in Vec::from_iter(prefixes.list_all().iter().rev().chain(unrelated)) {
            let directories = store.list_directories(&format!("{prefix}/{LOG_DIRECTORY}")).await?;
            for stream in Vec::from_iter(directories.iter().filter_map(|name| parse_stream_directory(name))) {
                let objects = self.list_log_objects(prefix, stream).await?;
                if let Some(sequences) = missing
                    .batches
                    .get_mut(&stream)
                    .filter(|_| prefixes.list_all().contains(prefix))
                {
                    *sequences = subtract_objects(sequences, &objects);
                }
                if let Some(swept) = swept.iter().find(|swept| swept.prefix == *prefix) {
                    expired_names.extend(self.select_expired_objects(&prefixes, swept, stream, objects).await?);
                }
            }
        }
        self.report_missing_objects(audit::LOG_ACTIVITY, missing).await?;
        self.delete_after_grace(store, expired_names).await
    }

    /// Returns the full names of those of `objects` that are expired, or that this call has rewritten.
    async fn select_expired_objects(
        &self,
        prefixes: &Prefixes,
        swept: &SweptPrefix,
        stream: StreamId,
        objects: ListedObjects,
    ) -> Result<Vec<String>> {
        let state = self.control.fetch_state().await?;
        let stored = state.get_stored_sequences(stream);
        // An upload of this generation may be committed later.
        let needed = match swept.prefix == prefixes.get_newest() {
            true => stored.union(&state.get_unstored_sequences(stream)),
            false if swept.is_in_lineage => stored.clone(),
            false => SequenceSet::default(),
        };
        let directory = format_log_directory(&swept.prefix, stream);
        let mut names = Vec::new();
        for (name, _) in objects
            .into_iter()
            .filter(|&(_, modified_ms)| modified_ms <= swept.max_modified_ms)
        {
            let kept = needed.intersection(&name.sequences.clone().into());
            let is_trimmed = !kept.is_empty() && kept.is_subset(&stored) && needs_trimming(&state, stream, &name);
            if kept.is_empty() || is_trimmed {
                let full_name = format!("{directory}/{}", name.format_text());
                if is_trimmed
                    && !self
                        .trim_object(&state, prefixes, stream, (&full_name, &name), &kept)
                        .await?
                {
                    continue;
                }
                names.push(full_name);
            }
        }
        Ok(names)
    }

    /// Writes the batches `kept` of an object again, without their expired blocks. Returns false if it is unreadable.
    async fn trim_object(
        &self,
        state: &ClusterState,
        prefixes: &Prefixes,
        stream: StreamId,
        (full_name, name): (&str, &LogObjectName),
        kept: &SequenceSet,
    ) -> Result<bool> {
        let store = self.get_store()?;
        let Some(expiry) = find_expired_blocks(state, stream, u64::MAX) else {
            return Ok(false);
        };
        let content = match store.read_object(full_name).await {
            Err(error) if splitpath_objects::is_damaged_or_missing(&error) => {
                store.alarms.report_unreadable(&format!("{error:#}"));
                return Ok(false);
            }
            result => result?,
        };
        let index = LogObjectIndex::decode(&content)?;
        for range in kept.ranges() {
            let extract_batch = |sequence| {
                let mut batch = index.extract_batch((sequence - name.sequences.start) as usize, &content)?;
                expiry.empty_expired_blocks(sequence, &mut batch);
                anyhow::Ok(batch)
            };
            let batches = range.clone().map(extract_batch).collect::<Result<_>>()?;
            let trimmed_until = get_interval_index(expiry.floor_ms);
            (self.write_log_object(prefixes, stream, range.start, batches, trimmed_until)).await?;
        }
        Ok(true)
    }

    /// Must not overlap the upload of a blob.
    pub(super) async fn sweep_blobs(&self, store: &EncryptedStore) -> Result<()> {
        let result = self.delete_unused_objects(store).await;
        store.alarms.record_outcome(BLOB_ACTIVITY, &result);
        result
    }

    async fn delete_unused_objects(&self, store: &EncryptedStore) -> Result<()> {
        let prefixes = self.check_writable().await?;
        let swept = self.list_swept_prefixes(store, &prefixes).await?;
        let mut stored_keys = Vec::new();
        let mut candidates = Vec::new();
        let related = swept.iter().map(|swept| &swept.prefix);
        for prefix in BTreeSet::from_iter(prefixes.list_all().iter().chain(related)) {
            let objects = store.list_objects(&format!("{prefix}/{BLOBS_DIRECTORY}"), "").await?;
            if prefixes.list_all().contains(prefix) {
                stored_keys.extend(objects.iter().filter_map(|object| parse_blob_key(&object.name)));
            }
            candidates.extend((swept.iter().find(|swept| swept.prefix == *prefix)).map(|swept| (swept, objects)));
        }
        stored_keys.sort_unstable();
        let state = self.control.fetch_state().await?;
        let references = self.read_references(&state, &stored_keys).await?;
        let backup_keys = BTreeSet::from_iter(state.list_backup_blobs().map(|blob| audit::get_blob_key(blob.digest)));
        let mut names = Vec::new();
        for (swept, objects) in candidates {
            let mut add_unused =
                |directory, objects: Vec<splitpath_runtime::ObjectInfo>, is_needed: &dyn Fn(_) -> bool| {
                    let old = objects
                        .into_iter()
                        .filter(|object| object.modified_ms <= swept.max_modified_ms);
                    let unused = old
                        .filter(|object| !(swept.is_in_lineage && parse_blob_key(&object.name).is_some_and(is_needed)));
                    names.extend(unused.map(|object| format!("{}/{directory}/{}", swept.prefix, object.name)));
                };
            // The blobs of an unreadable manifest are unknown, and it may be put back.
            if !references.has_unreadable_manifest {
                add_unused(BLOBS_DIRECTORY, objects, &|key| {
                    references.keys.binary_search(&key).is_ok()
                });
            }
            // The backups of this generation delete their own predecessors.
            for directory in [CONTROL_DIRECTORY, CONTROL_BLOBS_DIRECTORY] {
                if swept.prefix != prefixes.get_newest() {
                    let objects = store.list_objects(&format!("{}/{directory}", swept.prefix), "").await?;
                    add_unused(directory, objects, &|key| backup_keys.contains(&key));
                }
            }
        }
        let missing = StoredObjects {
            manifests: references.incomplete_manifests,
            ..StoredObjects::default()
        };
        self.report_missing_objects(audit::BLOB_ACTIVITY, missing).await?;
        self.delete_after_grace(store, names).await
    }
}
