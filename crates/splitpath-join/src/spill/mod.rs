//! Keeps a joiner within its memory by *spilling* frames and live flows to a store that the caller provides.
//!
//! Both are immutable, so each is written once. No result depends on what was spilled.

mod frames;
mod memory;
mod passes;
mod runs;
mod store;

pub(crate) use frames::{SpilledFrame, attach_reservation, count_unreserved_bytes, reserve_or_spill_frames};
pub use memory::Reservation;
pub use memory::{JoinMemory, MemoryPool};
pub(crate) use runs::SpilledRun;
pub use store::{SpillBuffer, SpillLifetime, SpillStore};

use crate::label::ClassTable;
use crate::live_flows::{FlowRun, SHORT_LIFETIME_MS};
use crate::{JoinError, Joiner, KeyHash, KeySet};
use splitpath_limits::get_limits;
use splitpath_record::PartitionSet;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The group of a run, and its index among that group's runs.
type RunIndex = (u16, usize);

impl Joiner {
    /// Returns whether any of the joiner's flows or frames are in the store.
    pub fn has_spilled_state(&self) -> bool {
        !self.spilled_runs.is_empty() || !self.spilled_frames.is_empty()
    }

    /// Reserves the memory of all new flows and frames, and spills until the pool has `headroom_bytes` for input.
    ///
    /// Flows go first: a slice reads all of a frame twice, but only the fingerprint of an idle flow.
    pub(crate) fn limit_memory(&mut self, headroom_bytes: usize) {
        let Some(memory) = self.memory.clone() else { return };
        self.sparse_reservation = Some(memory.pool.force_reserve(self.accumulator.count_sparse_bytes()));
        for run in self.live_flows.values().flatten() {
            (run.flows.reservation).get_or_init(|| memory.pool.force_reserve(run.memory_bytes()));
        }
        let excess_bytes = memory
            .pool
            .get_excess_bytes(headroom_bytes + count_unreserved_bytes(&self.frames));
        if excess_bytes > 0 {
            self.spill_runs(self.select_spilled_runs(excess_bytes), &memory);
        }
        reserve_or_spill_frames(&mut self.frames, &mut self.spilled_frames, &memory);
    }

    /// Returns runs of about `size_bytes` in all. The oldest long-lived flows are the least likely to continue.
    fn select_spilled_runs(&self, mut size_bytes: usize) -> Vec<(SpillLifetime, RunIndex)> {
        let mut candidates = Vec::new();
        for (&group, runs) in &self.live_flows {
            // Spilling a run that a snapshot shares would free nothing.
            let unshared = (0..).zip(runs).filter(|(_, run)| Arc::strong_count(&run.flows) == 1);
            candidates.extend(unshared.map(|(index, run)| {
                let lifetime = match run.expiry_ms >= self.time_ms + SHORT_LIFETIME_MS {
                    true => SpillLifetime::Long,
                    false => SpillLifetime::Short,
                };
                (lifetime, run.slice_start_ms, (group, index), run.memory_bytes())
            }));
        }
        candidates.sort_unstable();
        let selected = candidates.into_iter().map_while(|(lifetime, _, index, run_bytes)| {
            let is_needed = size_bytes > 0;
            size_bytes = size_bytes.saturating_sub(run_bytes);
            is_needed.then_some((lifetime, index))
        });
        selected.collect()
    }

    /// Moves the `selected` runs to the store, up to the first buffer that it refuses.
    fn spill_runs(&mut self, selected: Vec<(SpillLifetime, RunIndex)>, memory: &JoinMemory) {
        if *self.spilled_class_names != *self.classes.names() {
            self.spilled_class_names = self.classes.names().into();
        }
        let get_run = |&(_, (group, index)): &(_, RunIndex)| &self.live_flows[&group][index];
        let max_buffer_bytes = get_limits().target_page_bytes.min(memory.pass_bytes) / 4;
        let mut buffer_bytes = 0;
        let buffers = selected.chunk_by(|last, next| {
            buffer_bytes += get_run(last).memory_bytes();
            // A buffer is freed with its last run, and the idle flows of an earlier slice outlast those that continue.
            let is_same_slice = get_run(last).slice_start_ms == get_run(next).slice_start_ms;
            let is_continued = last.0 == next.0 && is_same_slice && buffer_bytes < max_buffer_bytes;
            buffer_bytes *= usize::from(is_continued);
            is_continued
        });
        let mut written = BTreeSet::new();
        for buffer in buffers {
            let runs = Vec::from_iter(buffer.iter().map(get_run));
            let Some(spilled) = SpilledRun::write_runs(&runs, &self.spilled_class_names, buffer[0].0, memory) else {
                break;
            };
            written.extend(buffer.iter().map(|&(_, index)| index));
            for run in spilled {
                self.spilled_runs.entry(run.get_group()).or_default().push(run);
            }
        }
        for (group, index) in written.into_iter().rev() {
            self.live_flows.entry(group).or_default().remove(index);
        }
    }

    /// Returns copies of the spilled flows of `keys`. Their labels refer to no table of the caller.
    pub(crate) fn copy_spilled_flows(&self, keys: &KeySet) -> Result<Vec<FlowRun>, JoinError> {
        let mut classes = ClassTable::default();
        let mut copies = Vec::new();
        for run in self.spilled_runs.values().flatten() {
            let flows = run.find_flows(keys.partitions(), |key| keys.contains(key))?;
            copies.extend(run.load_flows(&flows, &mut classes)?);
        }
        Ok(copies)
    }

    /// Like [`Joiner::retain_keys`], for the spilled flows and frames of `partitions`.
    pub(crate) fn retain_spilled_keys(
        &mut self,
        partitions: &PartitionSet,
        is_kept: impl Fn(KeyHash) -> bool,
    ) -> Result<(), JoinError> {
        for run in self.spilled_runs.values_mut().flatten() {
            let flows = run.find_flows(partitions, |key| !is_kept(key))?;
            run.remove_flows(&flows);
        }
        let Some(memory) = &self.memory else { return Ok(()) };
        let affected = Vec::from_iter(
            self.spilled_frames
                .extract_if(.., |frame| !frame.partitions.is_disjoint(partitions)),
        );
        for spilled in affected {
            let Some(frame) = spilled.load_frame(&self.partitions, self.hash_seed)? else {
                continue;
            };
            match frame.select_entries(&self.partitions, &is_kept) {
                Some(kept) if kept.entry_count() == frame.entry_count() => self.spilled_frames.push(spilled),
                kept => {
                    let mut frames = Vec::from_iter(kept.map(|kept| kept.compact_entries(self.hash_seed)));
                    reserve_or_spill_frames(&mut frames, &mut self.spilled_frames, memory);
                    self.frames.append(&mut frames);
                }
            }
        }
        Ok(())
    }
}
