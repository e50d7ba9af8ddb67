//! The `[storage]` table of a node's configuration.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_log::LogOptions;

/// Space is freed by whole segments, so a budget holds at least this many.
const MIN_SEGMENTS_PER_BUDGET: u64 = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// The space for the log and the blobs. `None`: whatever the file system has, less `reserve_bytes`.
    pub disk_budget_bytes: Option<u64>,
    /// The free space of the file system that batches never use. Blobs may use half; the rest is for Raft and reports.
    pub reserve_bytes: u64,
    /// A log segment is sealed once it has this size.
    pub segment_bytes: u64,
    /// Reads and writes of at least this size bypass the page cache. See `journal/design/segment-io.md`.
    pub min_direct_io_bytes: u64,
    /// How long the repair of already processed data waits for a node that is down to return.
    pub repair_delay_ms: u64,
    /// The rate at which this node receives repair copies.
    pub repair_bytes_per_second: u64,
    /// The pause before each pass that verifies all stored data.
    pub scrub_interval_ms: u64,
    pub scrub_bytes_per_second: u64,
    /// How often segments with few expired batches are compacted too. The node derives it from the retention period.
    #[serde(skip)]
    pub compaction_interval: Option<std::time::Duration>,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            disk_budget_bytes: None,
            reserve_bytes: 256 << 20,
            segment_bytes: 64 << 20,
            min_direct_io_bytes: 64 << 10,
            repair_delay_ms: 60_000,
            repair_bytes_per_second: 32 << 20,
            scrub_interval_ms: 1_800_000,
            scrub_bytes_per_second: 8 << 20,
            compaction_interval: None,
        }
    }
}

impl StorageConfig {
    pub(crate) fn check_limits(&self) -> Result<()> {
        const MAX_BYTES: u64 = 1 << 50;
        const MAX_DURATION_MS: u64 = 30 * splitpath_record::time::DAY_MS;
        for (name, value, range) in [
            (
                "disk_budget_bytes",
                self.disk_budget_bytes.unwrap_or(MAX_BYTES),
                1 << 15..=MAX_BYTES,
            ),
            ("reserve_bytes", self.reserve_bytes, 0..=MAX_BYTES),
            ("segment_bytes", self.segment_bytes, 1 << 10..=256 << 20),
            ("repair_delay_ms", self.repair_delay_ms, 0..=MAX_DURATION_MS),
            (
                "repair_bytes_per_second",
                self.repair_bytes_per_second,
                1 << 20..=MAX_BYTES,
            ),
            ("scrub_interval_ms", self.scrub_interval_ms, 100..=MAX_DURATION_MS),
            (
                "scrub_bytes_per_second",
                self.scrub_bytes_per_second,
                1 << 10..=MAX_BYTES,
            ),
        ] {
            ensure!(
                range.contains(&value),
                "storage.{name} must be in {range:?}, got {value}"
            );
        }
        Ok(())
    }

    pub(crate) fn get_log_options(&self) -> LogOptions {
        let segment_bytes = self
            .segment_bytes
            .min(self.disk_budget_bytes.unwrap_or(u64::MAX) / MIN_SEGMENTS_PER_BUDGET);
        LogOptions {
            segment_bytes,
            min_direct_io_bytes: self.min_direct_io_bytes,
        }
    }
}
