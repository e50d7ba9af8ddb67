//! Measures disk use, and decides which writes a node that is filling up still accepts.

use crate::Storage;
use crate::budget::{DiskUsage, ORDINARY_PERCENT, REQUIRED_PERCENT, WritePriority, take_percent};
use anyhow::{Context, Result, ensure};
use splitpath_runtime::WorkClass;
use splitpath_state::ClusterState;
use splitpath_state::streams::COPY_COUNT;
use std::path::PathBuf;
use std::sync::atomic::Ordering;

/// A blob leaves this multiple of its size free, so that totals still fit once the large parts of a checkpoint do not.
const BLOB_MARGIN_FACTOR: u64 = 8;

impl Storage {
    pub fn get_disk_usage(&self) -> DiskUsage {
        let usable_bytes = self
            .file_system_bytes
            .load(Ordering::Relaxed)
            .saturating_sub(self.config.reserve_bytes);
        let budget_bytes = self.config.disk_budget_bytes.unwrap_or(u64::MAX);
        DiskUsage {
            log_bytes: self.log.get_disk_bytes(),
            blob_bytes: self.blob_store.get_disk_bytes(),
            checkpoint_bytes: self.checkpoint_bytes.load(Ordering::Relaxed),
            capacity_bytes: usable_bytes.min(budget_bytes.saturating_sub(self.spill_bytes.load(Ordering::Relaxed))),
        }
    }

    /// Returns the directory for the temporary files of flows that exceed the memory budget.
    pub fn get_spill_directory(&self) -> PathBuf {
        self.directory.join("spill")
    }

    /// Takes `size_bytes` for such a file from the capacity. Fails if the node would then refuse batches.
    pub fn reserve_spill_space(&self, size_bytes: u64) -> Result<()> {
        let mut usage = self.get_disk_usage();
        usage.capacity_bytes = usage.capacity_bytes.saturating_sub(size_bytes);
        ensure!(!usage.is_full(), usage.describe_full_disk());
        self.spill_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let subtract_size = |total_bytes: u64| Some(total_bytes.saturating_sub(size_bytes));
        _ = (self.file_system_bytes).fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract_size);
        Ok(())
    }

    /// Inverts `reserve_spill_space`. The next measurement of the file system finds the freed space.
    pub fn release_spill_space(&self, size_bytes: u64) {
        self.spill_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
    }

    pub(crate) fn record_checkpoint_size(&self, state: &ClusterState) {
        let total_bytes = state.processing.live.get_recovery_checkpoint().1.get_live_flow_bytes() * COPY_COUNT as u64;
        self.checkpoint_bytes.store(
            total_bytes / state.membership.assignment.len().max(1) as u64,
            Ordering::Relaxed,
        );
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
        let size_bytes = self.environment.run_blocking(WorkClass::Io, measure_bytes).await;
        self.file_system_bytes.store(
            size_bytes.context("cannot measure the free disk space")?,
            Ordering::Relaxed,
        );
        Ok(())
    }

    /// Fails if the node has no space for `size_bytes` more bytes at `priority`.
    pub(crate) fn admit_write(&self, priority: WritePriority, size_bytes: u64) -> Result<()> {
        let usage = self.get_disk_usage();
        let (is_within_budget, reserve_bytes) = match priority {
            WritePriority::Ordinary => (!usage.is_full(), self.config.reserve_bytes),
            WritePriority::Required | WritePriority::FutureDated => {
                let headroom_bytes = match priority {
                    WritePriority::FutureDated => take_percent(usage.capacity_bytes, 100 - ORDINARY_PERCENT),
                    _ => 0,
                };
                let has_space = usage.get_committed_bytes() < take_percent(usage.capacity_bytes, REQUIRED_PERCENT);
                // If the log holds only input that is not ready, a refusal would never end.
                (
                    has_space || self.control.get_state().processing.is_drained(),
                    self.config.reserve_bytes.saturating_add(headroom_bytes),
                )
            }
            WritePriority::Blob => {
                let reserve_bytes = self.config.reserve_bytes;
                (
                    true,
                    reserve_bytes.min(reserve_bytes / 2 + size_bytes * BLOB_MARGIN_FACTOR),
                )
            }
        };
        let limit_bytes = self
            .file_system_bytes
            .load(Ordering::Relaxed)
            .saturating_sub(reserve_bytes);
        let is_admitted = is_within_budget && usage.get_used_bytes() + size_bytes <= limit_bytes;
        self.counters.lock().refused_write_count += u64::from(!is_admitted);
        ensure!(is_admitted, usage.describe_full_disk());
        Ok(())
    }
}
