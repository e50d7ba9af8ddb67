//! Measures disk use, and decides which writes a node that is filling up still accepts.

use crate::Storage;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_runtime::WorkClass;
use std::sync::atomic::Ordering;

/// Above this share of the capacity, the coordinator shortens retention.
const RETENTION_PERCENT: u64 = 70;
/// Above this share, the node refuses [`WritePriority::Ordinary`] batches.
const ORDINARY_PERCENT: u64 = 85;
/// Above this share, the node refuses all batches.
const REQUIRED_PERCENT: u64 = 95;

/// The disk use of one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    pub log_bytes: u64,
    pub blob_bytes: u64,
    /// The disk budget, or the space that the file system has for log and blobs if that is less.
    pub capacity_bytes: u64,
}

impl DiskUsage {
    pub fn get_used_bytes(&self) -> u64 {
        self.log_bytes + self.blob_bytes
    }

    /// Returns how much retention should free on this node.
    pub fn get_excess_bytes(&self) -> u64 {
        self.get_used_bytes().saturating_sub(take_percent(self.capacity_bytes, RETENTION_PERCENT))
    }

    /// Whether the node refuses the batches that processing does not wait for.
    pub fn is_full(&self) -> bool {
        self.get_used_bytes() >= take_percent(self.capacity_bytes, ORDINARY_PERCENT)
    }
}

fn take_percent(byte_count: u64, percent: u64) -> u64 {
    byte_count / 100 * percent
}

#[derive(Clone, Copy)]
pub(crate) enum WritePriority {
    /// A repair copy, or a batch of a tap that is ahead of another.
    Ordinary,
    /// A batch without which processing cannot go on, and so cannot free any space.
    Required,
    /// Totals and checkpoints. The budget does not limit them, because they are what lets the log expire.
    Blob,
}

impl Storage {
    pub fn get_disk_usage(&self) -> DiskUsage {
        let usable_bytes = self.file_system_bytes.load(Ordering::Relaxed).saturating_sub(self.config.reserve_bytes);
        DiskUsage {
            log_bytes: self.log.get_disk_bytes(),
            blob_bytes: self.blob_store.get_disk_bytes(),
            capacity_bytes: usable_bytes.min(self.config.disk_budget_bytes.unwrap_or(u64::MAX)),
        }
    }

    /// Updates `file_system_bytes`, which changes when other programs use the file system.
    pub(crate) async fn measure_file_system(&self) -> Result<()> {
        let storage = self.clone();
        let measure_bytes = move || {
            let used_bytes = storage.get_disk_usage().get_used_bytes();
            storage
                .environment
                .disk
                .get_available_bytes(&storage.directory)
                .map(|free_bytes| free_bytes.saturating_add(used_bytes))
        };
        let byte_count = self.environment.run_blocking(WorkClass::Io, measure_bytes).await;
        self.file_system_bytes.store(byte_count.context("cannot measure the free disk space")?, Ordering::Relaxed);
        Ok(())
    }

    /// Fails if the node has no room for `byte_count` more bytes at `priority`.
    pub(crate) fn admit_write(&self, priority: WritePriority, byte_count: u64) -> Result<()> {
        let usage = self.get_disk_usage();
        let DiskUsage { log_bytes, capacity_bytes, .. } = usage;
        let (used_bytes, reserve_bytes) = (usage.get_used_bytes(), self.config.reserve_bytes);
        let file_system_bytes = self.file_system_bytes.load(Ordering::Relaxed);
        let batch_limit = take_percent(file_system_bytes.saturating_sub(reserve_bytes), REQUIRED_PERCENT);
        let (is_within_budget, limit_bytes) = match priority {
            WritePriority::Ordinary => (!usage.is_full(), batch_limit),
            WritePriority::Required => (log_bytes < take_percent(capacity_bytes, REQUIRED_PERCENT), batch_limit),
            WritePriority::Blob => (true, file_system_bytes.saturating_sub(reserve_bytes / 2)),
        };
        let is_admitted = is_within_budget && used_bytes + byte_count <= limit_bytes;
        self.counters.lock().refused_write_count += u64::from(!is_admitted);
        ensure!(is_admitted, "the disk is full: log and blobs use {used_bytes} of {capacity_bytes} bytes");
        Ok(())
    }
}
