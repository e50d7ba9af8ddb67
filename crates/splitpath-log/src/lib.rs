//! The segment log, slice index and blob files of one node. `docs/internals/storage.md` specifies the formats.
//!
//! All streams share one log, and so share each `fdatasync`. Memory holds the index of the active segment and a
//! summary of each sealed segment; the indexes of sealed segments stay on disk.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod blob_store;
mod block_expiry;
mod catalog;
mod damage;
mod disk_monitor;
mod expiry;
mod frame;
mod index;
mod inventory;
mod legacy;
mod log;
mod options;
mod pending_reads;
mod reader;
mod recovery;
mod requests;
mod segment;
mod sequence_index;
mod writer;

pub use blob_store::BlobStore;
pub use block_expiry::BlockExpiry;
pub use disk_monitor::{
    AccessKind, DISK_HANG_TIMEOUT, DiskAccess, DiskMonitor, HANG_CHECK_INTERVAL, create_hang_error,
};
pub use frame::validate_batch;
pub use inventory::StreamInventory;
pub use log::Log;
pub use options::LogOptions;
pub use reader::StoredBlock;
pub use requests::{Append, DiskDurations, Expiry};
