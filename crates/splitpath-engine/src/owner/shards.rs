//! The live flows that an owner has in memory.
//!
//! There is normally one shard. Partitions that a node gains start as a second shard at the last checkpoint, and are
//! merged into the first once they have caught up.

use super::task::OwnerTask;
use anyhow::Result;
use splitpath_join::Joiner;
use splitpath_record::PartitionSet;
use splitpath_state::processing::OutputKind;

/// The live flows of some partitions at one event time, with their totals since the start of the current span.
pub(super) struct Shard {
    pub joiner: Joiner,
    /// The joiner holds no totals, so partitions can be removed from it.
    pub is_at_span_start: bool,
}

/// Shards with disjoint partitions, in strictly ascending order of time.
#[derive(Default)]
pub(super) struct Shards(Vec<Shard>);

impl Shards {
    /// Drops what `task` makes useless.
    ///
    /// Afterwards, each shard either has no partition of `task`, or has only such partitions and can produce its
    /// output.
    pub fn prepare_task(&mut self, task: &OwnerTask, checkpoint_ms: u64) {
        self.0.retain_mut(
            |Shard {
                 joiner,
                 is_at_span_start,
             }| {
                let time_ms = joiner.time_ms();
                let end_ms = task.time_ms.end;
                if time_ms < end_ms && *is_at_span_start && !joiner.partitions().is_subset(&task.partitions) {
                    joiner.retain(&task.partitions);
                }
                let has_taken_totals = time_ms == end_ms && *is_at_span_start && task.kind == OutputKind::Totals;
                let is_usable =
                    time_ms <= end_ms && !has_taken_totals && joiner.partitions().is_subset(&task.partitions);
                let is_ahead = time_ms >= end_ms && joiner.partitions().is_disjoint(&task.partitions);
                time_ms >= checkpoint_ms && !joiner.partitions().is_empty() && (is_usable || is_ahead)
            },
        );
    }

    /// Drops the shards that were created before the cluster had a digest secret.
    pub fn drop_keyed_shards(&mut self) {
        self.0.retain(|shard| shard.joiner.has_digest_secret());
    }

    /// Yields the time and the partitions of each shard.
    pub fn iter_positions(&self) -> impl Iterator<Item = (u64, &PartitionSet)> {
        self.0
            .iter()
            .map(|shard| (shard.joiner.time_ms(), shard.joiner.partitions()))
    }

    /// Adds `shard`, merging it with a shard at the same time.
    pub fn insert_shard(&mut self, shard: Shard) -> Result<()> {
        match self
            .0
            .binary_search_by_key(&shard.joiner.time_ms(), |other| other.joiner.time_ms())
        {
            Ok(index) => self.0[index].joiner.merge(shard.joiner)?,
            Err(index) => self.0.insert(index, shard),
        }
        Ok(())
    }

    pub fn list_partitions(&self) -> PartitionSet {
        self.0.iter().fold(PartitionSet::default(), |partitions, shard| {
            partitions.union(shard.joiner.partitions())
        })
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0.iter().map(|shard| shard.joiner.memory_bytes()).sum()
    }

    pub fn has_spilled_state(&self) -> bool {
        self.0.iter().any(|shard| shard.joiner.has_spilled_state())
    }

    /// Drops the shards that have no partition of `task`.
    pub fn drop_other_shards(&mut self, task: &OwnerTask) {
        self.0
            .retain(|shard| !shard.joiner.partitions().is_disjoint(&task.partitions));
    }

    pub fn get_earliest(&self, task: &OwnerTask) -> &Shard {
        &self.0[self.find_earliest_index(task)]
    }

    pub fn take_earliest(&mut self, task: &OwnerTask) -> Shard {
        self.0.remove(self.find_earliest_index(task))
    }

    pub fn take_at(&mut self, time_ms: u64) -> Option<Shard> {
        self.0.extract_if(.., |shard| shard.joiner.time_ms() == time_ms).next()
    }

    fn find_earliest_index(&self, task: &OwnerTask) -> usize {
        let index = self
            .0
            .iter()
            .position(|shard| !shard.joiner.partitions().is_disjoint(&task.partitions));
        index.expect("the partitions of the task are loaded")
    }
}
