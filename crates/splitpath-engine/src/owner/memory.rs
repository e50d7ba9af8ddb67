//! Keeps a worker within its quota while the disk cannot take the excess.
//!
//! A worker whose partitions do not fit then takes fewer at a time. It produces each output for those, drops them, and
//! loads the next ones from the last checkpoint. That repeats work, but the node makes progress instead of crashing.

use crate::join_budget::QuotaExceeded;
use splitpath_record::{PARTITION_COUNT, PartitionSet};
use std::sync::atomic::{AtomicUsize, Ordering};

/// The memory that the input of one step takes.
#[derive(Default)]
pub(crate) struct InputQuota {
    used_bytes: AtomicUsize,
}

impl InputQuota {
    /// Fails if the input then exceeds its share of `join_bytes`.
    pub fn add_bytes(&self, size_bytes: usize, join_bytes: usize) -> Result<(), QuotaExceeded> {
        /// The joined step, its lookahead and the prefetched one.
        const HELD_STEP_COUNT: usize = 3;
        let max_bytes = join_bytes / HELD_STEP_COUNT;
        let used_bytes = self.used_bytes.fetch_add(size_bytes, Ordering::Relaxed) + size_bytes;
        if used_bytes > max_bytes {
            return Err(QuotaExceeded(max_bytes));
        }
        Ok(())
    }
}

/// How many partitions a worker takes at a time.
pub(super) struct PartitionLimit {
    max_count: usize,
    /// The event time of the last excess. The limit stays until no replay can reach that time again.
    exceeded_at_ms: u64,
    /// Whether twice the partitions would have fitted in every step of the current pass.
    has_spare_capacity: bool,
}

impl PartitionLimit {
    pub const NONE: Self = Self {
        max_count: PARTITION_COUNT as usize,
        exceeded_at_ms: 0,
        has_spare_capacity: true,
    };

    /// Returns the `pending` partitions to work on. Those that are `loaded` come first.
    pub fn select_partitions(&self, pending: &PartitionSet, loaded: &PartitionSet) -> PartitionSet {
        if pending.len() <= self.max_count {
            return pending.clone();
        }
        pending
            .intersection(loaded)
            .iter()
            .chain(pending.difference(loaded).iter())
            .take(self.max_count)
            .collect()
    }

    pub fn allows_count(&self, partition_count: usize) -> bool {
        partition_count <= self.max_count
    }

    /// Notes that `partition_count` partitions did not fit at `time_ms`.
    pub fn record_excess(&mut self, partition_count: usize, time_ms: u64) {
        *self = Self {
            max_count: partition_count.div_ceil(2),
            exceeded_at_ms: time_ms.max(self.exceeded_at_ms),
            has_spare_capacity: true,
        };
    }

    /// Notes that twice the partitions would fit, while replays start at `checkpoint_ms`.
    pub fn record_spare_capacity(&mut self, checkpoint_ms: u64) {
        if checkpoint_ms > self.exceeded_at_ms {
            *self = Self {
                max_count: Self::NONE.max_count.min(2 * self.max_count),
                exceeded_at_ms: checkpoint_ms,
                ..*self
            };
        }
    }

    /// Notes that twice the partitions would not fit.
    pub fn record_high_usage(&mut self) {
        self.has_spare_capacity = false;
    }

    /// Notes that `partition_count` partitions are dropped for the next pass. One hot key must not keep the passes over
    /// all other partitions small.
    pub fn finish_pass(&mut self, partition_count: usize) {
        if std::mem::replace(&mut self.has_spare_capacity, true) {
            self.max_count = self.max_count.max(2 * partition_count).min(Self::NONE.max_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_doubles_after_a_pass_with_spare_capacity() {
        let mut limit = PartitionLimit::NONE;
        limit.record_excess(2, 60_000);
        limit.record_high_usage();
        limit.finish_pass(1);
        assert!(!limit.allows_count(2));
        limit.finish_pass(1);
        assert!(limit.allows_count(2) && !limit.allows_count(3));
    }

    #[test]
    fn limit_halves_on_an_excess_and_doubles_once_per_later_checkpoint() {
        let mut limit = PartitionLimit::NONE;
        let pending = (0..100).into();
        let loaded = (90..200).into();
        limit.record_excess(100, 60_000);
        limit.record_excess(50, 30_000);
        limit.record_spare_capacity(60_000);
        assert_eq!(
            limit.select_partitions(&pending, &loaded),
            (0..15).chain(90..100).collect()
        );
        limit.record_spare_capacity(90_000);
        limit.record_spare_capacity(90_000);
        assert_eq!(limit.select_partitions(&pending, &loaded).len(), 50);
    }
}
