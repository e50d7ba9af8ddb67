//! The `[storage]` table of a node's configuration.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

const SEGMENT_BYTES_RANGE: RangeInclusive<u64> = 1 << 10..=256 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// A log segment is sealed once it has this size.
    pub segment_bytes: u64,
    /// Reads and writes of at least this size bypass the page cache. See `journal/segment-io.md`.
    pub min_direct_io_bytes: u64,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self { segment_bytes: 64 << 20, min_direct_io_bytes: 64 << 10 }
    }
}

impl StorageConfig {
    pub(crate) fn check_limits(&self) -> Result<()> {
        let Self { segment_bytes, .. } = self;
        ensure!(
            SEGMENT_BYTES_RANGE.contains(segment_bytes),
            "storage.segment_bytes must be in {SEGMENT_BYTES_RANGE:?}, got {segment_bytes}"
        );
        Ok(())
    }
}
