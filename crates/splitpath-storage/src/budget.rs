//! A node's disk use, and the shares of its capacity at which it acts.

use serde::{Deserialize, Serialize};

/// Above this share of the capacity, the coordinator shortens retention.
const RETENTION_PERCENT: u64 = 70;
/// From this share on, retention no longer waits for uploads to the object store.
const UNSTORED_PERCENT: u64 = 80;
/// Above this share, the node refuses [`WritePriority::Ordinary`] batches.
pub(crate) const ORDINARY_PERCENT: u64 = 85;
/// Above this share, the node refuses all batches for as long as processing can free space without them.
pub(crate) const REQUIRED_PERCENT: u64 = 95;
/// A checkpoint is deleted only after the next one is stored, which may be larger.
const CHECKPOINT_RESERVE_PERCENT: u64 = 225;
/// The live flows of a backlog are unknown until it is processed, so this share of the capacity is always reserved.
const MIN_CHECKPOINT_RESERVE_PERCENT: u64 = 25;
/// Limits that share. On a larger disk, the space above [`ORDINARY_PERCENT`] is enough.
const MAX_UNMEASURED_RESERVE_BYTES: u64 = 4 << 30;
/// The floor's checkpoint, the last and the next one of both tracks, and some log.
const CHECKPOINTS_PER_CORRECTION: u64 = 6;

/// The disk use of one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    pub log_bytes: u64,
    pub blob_bytes: u64,
    /// A node's average share of the newest checkpoint, with its copies.
    pub checkpoint_bytes: u64,
    /// The disk budget, or the space that the file system has for log and blobs if that is less.
    pub capacity_bytes: u64,
}

impl DiskUsage {
    pub fn get_used_bytes(&self) -> u64 {
        self.log_bytes + self.blob_bytes
    }

    /// Returns the used space, and the space that the next checkpoint needs even after retention has freed all it can.
    pub fn get_committed_bytes(&self) -> u64 {
        self.log_bytes + self.blob_bytes.max(self.get_checkpoint_reserve_bytes())
    }

    fn get_checkpoint_reserve_bytes(&self) -> u64 {
        let min_bytes = take_percent(self.capacity_bytes, MIN_CHECKPOINT_RESERVE_PERCENT);
        take_percent(self.checkpoint_bytes, CHECKPOINT_RESERVE_PERCENT).max(min_bytes.min(MAX_UNMEASURED_RESERVE_BYTES))
    }

    /// Returns the size of the log at which even the shortest retention exceeds its share of the capacity.
    pub fn get_log_space_bytes(&self) -> u64 {
        take_percent(self.capacity_bytes, RETENTION_PERCENT).saturating_sub(self.get_checkpoint_reserve_bytes())
    }

    /// Whether the checkpoints that a disk must hold would take over half of it, with `size_bytes` of each on this node.
    pub fn is_small_for_checkpoint(&self, size_bytes: u64) -> bool {
        size_bytes * CHECKPOINTS_PER_CORRECTION > self.capacity_bytes / 2
    }

    /// Returns how much retention should free on this node.
    pub fn get_excess_bytes(&self) -> u64 {
        self.get_committed_bytes()
            .saturating_sub(take_percent(self.capacity_bytes, RETENTION_PERCENT))
    }

    /// Whether the node must soon refuse batches unless it deletes some.
    pub fn is_nearly_full(&self) -> bool {
        self.get_committed_bytes() >= take_percent(self.capacity_bytes, UNSTORED_PERCENT)
    }

    /// Whether the node refuses the batches that processing does not wait for.
    pub fn is_full(&self) -> bool {
        self.get_committed_bytes() >= take_percent(self.capacity_bytes, ORDINARY_PERCENT)
    }

    pub(crate) fn list_alarms(&self) -> impl Iterator<Item = String> + use<> {
        let capacity_bytes = self.capacity_bytes;
        let minimum_bytes = self.checkpoint_bytes * CHECKPOINTS_PER_CORRECTION;
        let full = self
            .is_full()
            .then(|| format!("{}, so taps that are ahead must wait", self.describe_full_disk()));
        let small = (capacity_bytes < minimum_bytes).then(|| {
            format!("the disk budget is {capacity_bytes} bytes, but a correction at this load needs {minimum_bytes}")
        });
        full.into_iter().chain(small)
    }

    pub(crate) fn describe_full_disk(&self) -> String {
        let committed_bytes = self.get_committed_bytes();
        let capacity_bytes = self.capacity_bytes;
        format!("the disk is full (log and checkpoints need {committed_bytes} of {capacity_bytes} bytes)")
    }
}

pub(crate) fn take_percent(size_bytes: u64, percent: u64) -> u64 {
    size_bytes / 100 * percent
}

#[derive(Clone, Copy)]
pub(crate) enum WritePriority {
    /// A repair copy, or a batch of a tap that is ahead of another.
    Ordinary,
    /// A batch without which processing cannot go on, and so cannot free any space.
    Required,
    /// Such a batch that advances no watermark, and frees nothing until its date. It leaves space for those that do.
    FutureDated,
    /// Totals and checkpoints. The budget does not limit them, because they are what lets the log expire.
    Blob,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_leaves_space_for_the_next_checkpoint() {
        let usage = DiskUsage {
            log_bytes: 4000,
            blob_bytes: 2000,
            checkpoint_bytes: 2000,
            capacity_bytes: 10_000,
        };
        assert_eq!(
            (usage.get_excess_bytes(), usage.is_full(), usage.list_alarms().count()),
            (1500, true, 2)
        );
        let while_storing = DiskUsage {
            blob_bytes: 4000,
            ..usage
        };
        assert_eq!(while_storing.get_excess_bytes(), 1500);
        let without_live_flows = DiskUsage {
            checkpoint_bytes: 0,
            ..usage
        };
        assert_eq!(
            (
                without_live_flows.get_excess_bytes(),
                without_live_flows.list_alarms().count()
            ),
            (0, 0)
        );
        assert!(
            DiskUsage {
                log_bytes: 6000,
                blob_bytes: 0,
                ..without_live_flows
            }
            .is_full()
        );
    }
}
