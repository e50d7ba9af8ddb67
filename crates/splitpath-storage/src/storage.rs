//! A node's handle to its log and to the cluster's blobs.

use crate::budget::{DiskUsage, WritePriority};
use crate::object_store::ObjectCache;
use crate::{ReplicationStatus, StorageConfig};
use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_control::Control;
use splitpath_log::{Append, BlobStore, DiskDurations, DiskMonitor, Log, StreamInventory, validate_batch};
use splitpath_objects::{EncryptedStore, Prefixes};
use splitpath_record::{Digest, NodeId, StreamId};
use splitpath_runtime::{Environment, Rpc};
use splitpath_state::ClusterState;
use splitpath_state::processing::BlobPurpose;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, timeout};

/// The timeout of a request that carries batches or a blob between nodes.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a request waits for the local control state to catch up with the sender's.
const CONTROL_STATE_TIMEOUT: Duration = Duration::from_secs(2);
/// A write that takes longer than this raises an alarm.
const WRITE_ALARM_DELAY: Duration = Duration::from_secs(10);

/// What one node stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub streams: BTreeMap<StreamId, StreamInventory>,
    pub usage: DiskUsage,
    /// See [`StorageCounters::home_tap_bytes`].
    pub home_tap_bytes: u64,
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default)]
pub struct StorageCounters {
    /// The payload bytes that taps have appended.
    pub appended_bytes: u64,
    /// The payload bytes that taps of other zones have sent.
    pub cross_zone_append_bytes: u64,
    /// The payload bytes that the taps on this node's machine have sent to it.
    pub home_tap_bytes: u64,
    pub append_count: u64,
    /// The time that those appends waited for their write and sync.
    pub append_duration: Duration,
    /// Writes that were refused for lack of space.
    pub refused_write_count: u64,
    /// Failed writes, syncs and deletions, and reads that failed or found damage.
    pub disk_error_count: u64,
    pub repaired_bytes: u64,
    pub scrubbed_bytes: u64,
    pub scrub_pass_count: u64,
}

#[derive(Clone)]
pub struct Storage(Arc<SharedStorage>);

/// The state that the clones of a [`Storage`] share.
pub struct SharedStorage {
    pub(crate) environment: Environment,
    pub(crate) directory: PathBuf,
    pub(crate) config: StorageConfig,
    pub(crate) control: Control,
    pub(crate) object_store: Option<EncryptedStore>,
    pub(crate) object_cache: ObjectCache,
    /// The prefixes whose marker this node has read.
    pub(crate) checked_prefixes: Mutex<Option<Prefixes>>,
    pub(crate) absent_backup_blobs: crate::object_store::AbsentBlobs,
    pub(crate) upload_timeout: crate::object_store::UploadTimeout,
    /// Held during the upload of an object, which takes twice its size in memory.
    pub(crate) upload_lock: tokio::sync::Mutex<()>,
    pub(crate) log: Log,
    pub(crate) blob_store: BlobStore,
    /// The commits that may yet refer to each local blob.
    pub(crate) blob_purposes: Mutex<BTreeMap<Digest, BTreeSet<BlobPurpose>>>,
    /// The blobs that this node has just fetched, or is fetching, for itself and its children in the broadcast tree.
    pub(crate) broadcast_blobs: Mutex<BTreeMap<Digest, Arc<OnceCell<Bytes>>>>,
    pub(crate) manifest_indexes: watch::Sender<crate::manifests::IndexTable>,
    /// The size of log and blobs at which the file system would be full.
    pub(crate) file_system_bytes: AtomicU64,
    /// See [`DiskUsage::checkpoint_bytes`].
    pub(crate) checkpoint_bytes: AtomicU64,
    /// The size of the files in [`Storage::get_spill_directory`].
    pub(crate) spill_bytes: AtomicU64,
    pub(crate) relay: Mutex<crate::blob_relay::RelayState>,
    pub(crate) repair_pause: Mutex<crate::repair::pause::RepairPause>,
    pub(crate) is_disk_hung: AtomicBool,
    /// When the writers of recently active streams last sent a request to this node.
    pub(crate) append_times: Mutex<BTreeMap<StreamId, Instant>>,
    pub(crate) counters: Mutex<StorageCounters>,
    pub(crate) replication_status: Mutex<Option<ReplicationStatus>>,
    /// The copies of blobs that the control state does not name, as of this node's last repair round.
    pub(crate) additional_holders: Mutex<BTreeMap<Digest, Vec<NodeId>>>,
    /// The error of each disk activity whose latest attempt failed.
    failures: Mutex<BTreeMap<&'static str, String>>,
}

impl Deref for Storage {
    type Target = SharedStorage;

    fn deref(&self) -> &SharedStorage {
        &self.0
    }
}

impl Storage {
    pub(crate) async fn open(
        environment: Environment,
        directory: PathBuf,
        config: StorageConfig,
        control: Control,
        object_store: Option<EncryptedStore>,
    ) -> Result<Self> {
        config.check_limits()?;
        Ok(Self(Arc::new(SharedStorage {
            log: Log::open(environment.clone(), directory.join("log"), config.get_log_options()).await?,
            blob_store: BlobStore::open(environment.clone(), directory.join("blobs"), config.min_direct_io_bytes)
                .await?,
            environment,
            directory,
            config,
            control,
            object_store,
            object_cache: ObjectCache::default(),
            checked_prefixes: Mutex::default(),
            absent_backup_blobs: Default::default(),
            upload_timeout: Default::default(),
            upload_lock: tokio::sync::Mutex::default(),
            blob_purposes: Mutex::default(),
            broadcast_blobs: Mutex::default(),
            manifest_indexes: watch::Sender::default(),
            file_system_bytes: AtomicU64::default(),
            checkpoint_bytes: AtomicU64::default(),
            spill_bytes: AtomicU64::default(),
            relay: Mutex::default(),
            repair_pause: Mutex::default(),
            is_disk_hung: AtomicBool::default(),
            append_times: Mutex::default(),
            counters: Mutex::default(),
            additional_holders: Mutex::default(),
            replication_status: Mutex::default(),
            failures: Mutex::default(),
        })))
    }

    pub fn get_inventory(&self) -> Inventory {
        Inventory {
            streams: self.log.describe_streams(),
            usage: self.get_disk_usage(),
            home_tap_bytes: self.counters.lock().home_tap_bytes,
        }
    }

    pub fn get_counters(&self) -> StorageCounters {
        let counters = *self.counters.lock();
        StorageCounters {
            disk_error_count: counters.disk_error_count + self.log.get_damage_count(),
            ..counters
        }
    }

    /// Returns the result of the latest repair round if this node is the leader.
    pub fn get_replication_status(&self) -> Option<ReplicationStatus> {
        self.replication_status
            .lock()
            .clone()
            .filter(|_| self.control.is_leader())
    }

    /// Returns the conditions of this node's disk that need an operator's attention.
    pub fn list_alarms(&self) -> Vec<String> {
        self.failures
            .lock()
            .iter()
            .map(|(activity, error)| format!("{activity}: {error}"))
            .chain(self.describe_read_failure())
            .chain(self.describe_hang())
            .chain(self.get_disk_usage().list_alarms())
            .chain(self.list_store_alarms())
            .collect()
    }

    fn list_store_alarms(&self) -> Vec<String> {
        match &self.object_store {
            Some(store) => store.alarms.list_messages(),
            None if self.control.get_state().object_store.retention_ms.is_some() => {
                vec!["object store: the cluster has one, but this node's configuration lacks [object_store]".into()]
            }
            None => Vec::new(),
        }
    }

    /// Raises or clears the alarm of the disk `activity`.
    pub(crate) fn record_outcome<T>(&self, activity: &'static str, result: &Result<T>) {
        let Err(error) = result else {
            self.failures.lock().remove(activity);
            return;
        };
        self.counters.lock().disk_error_count += 1;
        if self.failures.lock().insert(activity, format!("{error:#}")).is_none() {
            tracing::warn!("{activity}: {error:#}");
        }
    }

    /// Awaits `write`, and records its outcome. A hung disk returns no error, so a long wait also raises the alarm.
    pub(crate) async fn monitor_write<T>(
        &self,
        activity: &'static str,
        write: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut write = pin!(write);
        let result = match timeout(WRITE_ALARM_DELAY, &mut write).await {
            Ok(result) => result,
            Err(_) => {
                self.record_outcome::<()>(
                    activity,
                    &Err(anyhow!("the disk has not responded for {WRITE_ALARM_DELAY:?}")),
                );
                write.await
            }
        };
        self.record_outcome(activity, &result);
        result
    }

    /// Validates and syncs the batches of `append`, if there is space at `priority`.
    pub(crate) async fn store_batches(&self, append: Append, priority: WritePriority) -> Result<DiskDurations> {
        append.batches.iter().try_for_each(|(_, batch)| validate_batch(batch))?;
        let size_bytes = append.batches.iter().map(|(_, batch)| batch.payload.len() as u64).sum();
        // An empty batch only carries a watermark, which lets processing go on.
        self.admit_write(
            if size_bytes == 0 {
                WritePriority::Required
            } else {
                priority
            },
            size_bytes,
        )?;
        self.monitor_write("appending to the log", self.log.append_batches(append))
            .await
    }

    /// Returns the local control state once it satisfies `is_expected`.
    pub(crate) async fn wait_for_state(
        &self,
        is_expected: impl Fn(&ClusterState) -> bool,
    ) -> Result<Arc<ClusterState>> {
        let mut states = self.control.subscribe();
        let wait_for_state = async {
            self.control.wait_until_ready().await;
            states
                .wait_for(|state| is_expected(state))
                .await
                .ok()
                .map(|state| state.clone())
        };
        let state = timeout(CONTROL_STATE_TIMEOUT, wait_for_state).await;
        state
            .ok()
            .flatten()
            .context("the control state of this node has not caught up")
    }

    /// See [`Log::subscribe`].
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.log.subscribe()
    }

    /// Returns the monitor that tells whether this node's disk hangs. It then takes no blobs and no spilled flows.
    pub fn get_disk_monitor(&self) -> &DiskMonitor {
        self.blob_store.get_disk_monitor()
    }

    /// See [`Log::get_read_delay`].
    pub fn get_read_delay(&self) -> Duration {
        self.log.get_read_delay()
    }

    /// Fails unless `node` is this node. A node with an empty disk can reuse the address of another.
    pub(crate) fn check_identity(&self, node: NodeId) -> Result<()> {
        let own_id = self.control.node_id();
        ensure!(
            node == own_id,
            "the request is for node {node:016x}, but this is node {own_id:016x}"
        );
        Ok(())
    }

    /// Calls the member `node`.
    pub(crate) async fn call_node<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
        body: Vec<Bytes>,
    ) -> Result<(R::Response, Bytes)> {
        let member = self.control.get_state().membership.members.get(&node).cloned();
        let member = member.with_context(|| format!("node {node:016x} is not a member"))?;
        let result = self
            .environment
            .call_with_body(&member.address, request, body, TRANSFER_TIMEOUT)
            .await;
        result.with_context(|| format!("node {:?}", member.name))
    }
}

/// Sleeps for the time that `size_bytes` bytes take at `bytes_per_second`.
pub(crate) async fn pace_transfer(size_bytes: u64, bytes_per_second: u64) {
    tokio::time::sleep(Duration::from_secs_f64(size_bytes as f64 / bytes_per_second as f64)).await;
}
