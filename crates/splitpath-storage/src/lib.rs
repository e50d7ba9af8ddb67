//! Replicated storage of batches and blobs: the services of one node on top of its log.

mod batch_transfer;
mod blobs;
mod config;
pub mod protocol;
mod storage;
mod stream_service;

pub use config::StorageConfig;
pub use splitpath_log::{Inventory, StoredBlock, StreamInventory};
pub use storage::Storage;
