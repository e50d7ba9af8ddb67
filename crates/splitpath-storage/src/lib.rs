//! Replicated storage of batches and blobs: the services of one node on top of its log.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod batch_reads;
mod batch_transfer;
mod blob_broadcast;
mod blob_relay;
mod blobs;
mod budget;
mod cleanup;
mod config;
mod disk_probe;
mod forwarded_input;
mod ledger_service;
mod manifests;
mod object_store;
pub mod protocol;
mod repair;
mod saved_prefixes;
mod scrub;
mod startup;
mod status;
mod status_service;
mod storage;
mod stream_service;

pub use budget::DiskUsage;
pub use config::StorageConfig;
pub use ledger_service::copy_ledger_blobs;
pub use object_store::{LostObjects, MemberStores, ObjectStoreStatus, fetch_lost_objects};
#[doc(hidden)]
pub use repair::benchmark::prepare_repair_round;
pub use repair::loss::BlockingLoss;
pub use saved_prefixes::fetch_saved_prefix;
pub use splitpath_log::{
    AccessKind, DISK_HANG_TIMEOUT, DiskMonitor, HANG_CHECK_INTERVAL, StoredBlock, StreamInventory, create_hang_error,
};
pub use status::ReplicationStatus;
pub use status_service::{fetch_replication_status, fetch_storage_status, fetch_unavailable_times};
pub use storage::{Inventory, Storage, StorageCounters};
