//! The memory of the joins of one node: live work and corrections.
//!
//! They reserve their flows and frames from one pool, and spill the rest to the disk. While the disk refuses that, each
//! has a quota, and takes fewer partitions at a time if it exceeds that.

use crate::services::Services;
use splitpath_join::{JoinMemory, Joiner};
use splitpath_record::PartitionSet;

/// Flows or records exceed their quota, and cannot be spilled.
#[derive(Debug, thiserror::Error)]
#[error("a join exceeds its quota of {0} bytes of memory")]
pub(crate) struct QuotaExceeded(pub usize);

/// The work that a join belongs to.
#[derive(Clone, Copy)]
pub(crate) enum JoinRole {
    Owner,
    Corrector,
}

impl Services {
    pub fn get_join_memory(&self, role: JoinRole) -> JoinMemory {
        JoinMemory {
            pool: self.memory_pool.clone(),
            store: self.spill_files.clone(),
            pass_bytes: match role {
                JoinRole::Owner => self.memory_budget.get_pass_bytes(),
                JoinRole::Corrector => self.memory_budget.get_correction_pass_bytes(),
            },
        }
    }

    /// Returns a joiner without flows at `time_ms`.
    pub fn create_joiner(&self, role: JoinRole, partitions: PartitionSet, time_ms: u64) -> Joiner {
        let settings = &self.control.get_state().settings;
        Joiner::new(settings.join, settings.hash_seed, partitions, time_ms)
            .with_digest_secret(settings.digest_secret)
            .with_memory(self.get_join_memory(role))
    }

    /// Returns the memory in which `role` must join `partitions`. There is no such limit while the disk takes the
    /// excess, or for one partition, which cannot be divided.
    pub fn get_join_quota(&self, role: JoinRole, partitions: &PartitionSet) -> usize {
        match role {
            _ if partitions.len() <= 1 || self.spill_files.is_available() => usize::MAX,
            JoinRole::Corrector => self.memory_budget.get_correction_bytes(*self.live_join_bytes.lock()),
            JoinRole::Owner => self.memory_budget.get_join_bytes(),
        }
    }

    /// Fails if `joiner` takes over half of its quota. The rest is for its input, or the other join of a correction.
    pub fn check_join_quota(&self, role: JoinRole, joiner: &Joiner) -> Result<(), QuotaExceeded> {
        let max_bytes = self.get_join_quota(role, joiner.partitions()) / 2;
        if joiner.memory_bytes() > max_bytes {
            return Err(QuotaExceeded(max_bytes));
        }
        Ok(())
    }

    /// Returns how many differing keys a correction keeps in memory at a time. Their lists are never spilled.
    pub fn get_differing_key_limit(&self) -> usize {
        /// The copies of a key in a stage's lists and in its `KeySet`.
        const BYTES_PER_KEY: usize = 48;
        self.memory_budget.get_correction_pass_bytes() / BYTES_PER_KEY
    }
}
