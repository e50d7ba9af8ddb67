//! The engine's tunables.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::time::DAY_MS;
use splitpath_runtime::{Host, MemoryBudget};
use std::time::Duration;

/// Planned spans cannot be shed, so a span must take a fraction of the maximum lag.
const MIN_SPANS_PER_LAG: u32 = 8;
/// Limits a span if the input becomes costlier than the owners have measured.
const SPAN_BYTES_PER_LAG_MS: u64 = 512;

/// Sizes are stored log bytes per owner, unless stated otherwise. The leader's values apply, except for chunks, the
/// cache and memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EngineConfig {
    /// The input that an owner fetches at once. A single slice may exceed it.
    pub step_bytes: u64,
    /// The input after which owners commit their totals.
    pub commit_bytes: u64,
    /// The wall time after which the next step ends with a commit.
    pub commit_interval_ms: u64,
    /// The input after which owners store their live flows. It is multiplied if they exceed 256 MiB.
    pub checkpoint_bytes: u64,
    /// The wall time after which the next step ends with a checkpoint.
    pub checkpoint_interval_ms: u64,
    /// The input of one stream that a holder hashes at once. A single batch may exceed it, and the end of a read by half.
    pub chunk_bytes: u64,
    /// The memory in which a holder keeps hashed chunks until every owner has fetched its share.
    pub scatter_cache_bytes: u64,
    /// The memory of the whole node. The default is three quarters of what the machine or its control group allows.
    pub memory_budget_bytes: Option<u64>,
    /// The shortest time between the starts of two corrections for late records. One starts after a pause of half of
    /// it.
    pub correction_interval_ms: u64,
    /// Classification is shed for slices that have waited longer than this for CPU.
    pub max_classification_lag_ms: u64,
    /// The age after which the log and checkpoints are deleted. The disk budget can shorten it.
    pub retention_ms: u64,
}

impl Default for EngineConfig {
    fn default() -> Self {
        Self {
            step_bytes: 4 << 20,
            commit_bytes: 256 << 20,
            commit_interval_ms: 60_000,
            checkpoint_bytes: 1 << 30,
            checkpoint_interval_ms: 600_000,
            chunk_bytes: 8 << 20,
            scatter_cache_bytes: 128 << 20,
            memory_budget_bytes: None,
            correction_interval_ms: 10_000,
            max_classification_lag_ms: 600_000,
            retention_ms: 3 * DAY_MS,
        }
    }
}

impl EngineConfig {
    pub fn get_memory_budget(&self, host: &dyn Host) -> MemoryBudget {
        match self.memory_budget_bytes {
            Some(total_bytes) => MemoryBudget {
                total_bytes: total_bytes as usize,
            },
            None => MemoryBudget::from_available_bytes(host.get_available_memory_bytes()),
        }
    }

    pub(crate) fn get_commit_bytes(&self) -> u64 {
        self.commit_bytes
            .min(self.max_classification_lag_ms * SPAN_BYTES_PER_LAG_MS)
    }

    /// Returns the longest time that owners should need for one span.
    pub(crate) fn get_max_span_duration(&self) -> Duration {
        Duration::from_millis(self.max_classification_lag_ms) / MIN_SPANS_PER_LAG
    }

    pub(crate) fn get_commit_interval(&self) -> Duration {
        Duration::from_millis(self.commit_interval_ms).min(self.get_max_span_duration())
    }

    pub(crate) fn check_limits(&self) -> Result<()> {
        const MAX_BYTES: u64 = 1 << 40;
        /// The smallest share of a [`MemoryBudget`] is a sixteenth, and must not be 0.
        const MIN_MEMORY_BUDGET_BYTES: u64 = 16;

        let budget_bytes = self.memory_budget_bytes.unwrap_or(MAX_BYTES);
        ensure!(
            (MIN_MEMORY_BUDGET_BYTES..=MAX_BYTES).contains(&budget_bytes),
            "engine.memory_budget_bytes must be in {MIN_MEMORY_BUDGET_BYTES}..={MAX_BYTES}, got {budget_bytes}"
        );
        for (name, value, maximum) in [
            ("step_bytes", self.step_bytes, 1 << 30),
            ("commit_bytes", self.commit_bytes, MAX_BYTES),
            ("commit_interval_ms", self.commit_interval_ms, DAY_MS),
            ("checkpoint_bytes", self.checkpoint_bytes, MAX_BYTES),
            ("checkpoint_interval_ms", self.checkpoint_interval_ms, DAY_MS),
            ("chunk_bytes", self.chunk_bytes, 8 << 20),
            ("scatter_cache_bytes", self.scatter_cache_bytes, MAX_BYTES),
            ("correction_interval_ms", self.correction_interval_ms, DAY_MS),
            (
                "max_classification_lag_ms",
                self.max_classification_lag_ms,
                365 * DAY_MS,
            ),
            ("retention_ms", self.retention_ms, 3650 * DAY_MS),
        ] {
            ensure!(
                (1..=maximum).contains(&value),
                "engine.{name} must be in 1..={maximum}, got {value}"
            );
        }
        Ok(())
    }
}
