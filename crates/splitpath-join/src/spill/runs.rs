//! Runs of live flows that do not fit into memory. One bit of each flow stays there.
//!
//! A slice reads a run's fingerprints, and only those pages of its flows in which one of them matches.

use super::memory::{JoinMemory, Reservation};
use super::store::{Extent, SpillLifetime};
use crate::flow::FlowRow;
use crate::flow_columns::FlowColumns;
use crate::key::Fingerprint;
use crate::label::{ClassKey, ClassTable};
use crate::live_flows::{FlowRun, create_key_hash};
use crate::run_builder::RunBuilder;
use crate::{JoinError, KeyHash};
use splitpath_limits::get_limits;
use splitpath_record::PartitionSet;
use std::sync::Arc;

/// A page of flows is this fraction of a page of records: 8 KiB. Reading it costs about as much as the system call.
const FLOW_PAGE_DIVISOR: usize = 1024;

#[derive(Clone)]
pub(crate) struct SpilledRun {
    /// Those of one group. The flows of other partitions are no longer read.
    pub partitions: PartitionSet,
    pub expiry_ms: u64,
    slice_start_ms: u64,
    /// A bit for each flow that a later slice has loaded, or a patch has replaced.
    removed_bits: Vec<u64>,
    /// The number of flows that are not removed.
    pub flow_count: usize,
    content: Arc<RunContent>,
}

struct RunContent {
    group: u16,
    /// The table to which the labels refer. The joiner's own changes at a merge or compaction.
    class_names: Arc<[ClassKey]>,
    fingerprints: Extent,
    /// Each with the index of its first flow.
    pages: Vec<(usize, Extent)>,
    _reservation: Reservation,
}

impl SpilledRun {
    /// Writes the flows of `runs` that are not removed as one buffer. Returns `None` if the store refuses it.
    pub fn write_runs(
        runs: &[&FlowRun],
        class_names: &Arc<[ClassKey]>,
        lifetime: SpillLifetime,
        memory: &JoinMemory,
    ) -> Option<Vec<Self>> {
        let page_bytes = get_limits().target_page_bytes / FLOW_PAGE_DIVISOR;
        let mut content = Vec::with_capacity(runs.iter().map(|run| run.memory_bytes()).sum());
        // All fingerprints come first, so that a slice reads them sequentially.
        let mut lengths = Vec::from_iter(runs.iter().map(|run| run.flow_count() * size_of::<Fingerprint>()));
        for (hash, _) in runs.iter().flat_map(|run| run.iter_flows()) {
            content.extend_from_slice(&hash.fingerprint.to_le_bytes());
        }
        let mut write_pages = |run: &&FlowRun| {
            let flows = Vec::from_iter(run.iter_flows().map(|(_, flow)| flow));
            let mut size_bytes = 0;
            let pages = flows.split_inclusive(|flow| {
                size_bytes += size_of::<FlowRow>() + flow.extension.len();
                let is_full = size_bytes >= page_bytes;
                size_bytes *= usize::from(!is_full);
                is_full
            });
            let mut written_count = 0;
            Vec::from_iter(pages.map(|page| {
                let page_start = content.len();
                FlowColumns::write_flows(page, &mut content);
                lengths.push(content.len() - page_start);
                written_count += page.len();
                written_count - page.len()
            }))
        };
        let first_indexes = Vec::from_iter(runs.iter().map(&mut write_pages));
        let mut fingerprints = Extent::write_extents(&*memory.store, &content, lengths, lifetime)?;
        let mut extents = fingerprints.split_off(runs.len()).into_iter();
        let spilled = runs.iter().zip(fingerprints).zip(first_indexes);
        let spilled = spilled.map(|((run, fingerprints), first_indexes)| {
            let pages = Vec::from_iter(first_indexes.into_iter().zip(&mut extents));
            let removed_bits = vec![0; run.flow_count().div_ceil(u64::BITS as usize)];
            // A snapshot copies all but the content.
            let copied_bytes = size_of::<Self>() + size_of_val(&removed_bits[..]);
            let memory_bytes = 2 * copied_bytes + size_of::<RunContent>() + size_of_val(&pages[..]);
            Self {
                partitions: run.partitions.clone().into(),
                expiry_ms: run.expiry_ms,
                slice_start_ms: run.slice_start_ms,
                removed_bits,
                flow_count: run.flow_count(),
                content: Arc::new(RunContent {
                    group: run.get_group(),
                    class_names: class_names.clone(),
                    fingerprints,
                    pages,
                    _reservation: memory.pool.force_reserve(memory_bytes),
                }),
            }
        });
        Some(spilled.collect())
    }

    pub fn get_group(&self) -> u16 {
        self.content.group
    }

    /// Returns the size of the flows' encodings, including the removed ones.
    pub fn get_encoded_bytes(&self) -> usize {
        let page_bytes: usize = self.content.pages.iter().map(|(_, page)| page.get_length()).sum();
        page_bytes + self.content.fingerprints.get_length()
    }

    /// Returns whether most flows are removed, so that the others no longer justify the run's disk space.
    pub fn needs_compaction(&self) -> bool {
        let written_count = self.content.fingerprints.get_length() / size_of::<Fingerprint>();
        self.flow_count > 0 && 2 * self.flow_count < written_count
    }

    /// See [`FlowRun::is_live_at`].
    pub fn is_live_at(&self, time_ms: u64) -> bool {
        self.expiry_ms >= time_ms && self.flow_count > 0 && !self.partitions.is_empty()
    }

    /// Returns the index and the fingerprint of each flow of `partitions` whose key `is_selected`, ascending.
    #[inline]
    pub fn find_flows(
        &self,
        partitions: &PartitionSet,
        is_selected: impl Fn(KeyHash) -> bool,
    ) -> Result<Vec<(usize, Fingerprint)>, JoinError> {
        let partitions = self.partitions.intersection(partitions);
        let mut found = Vec::new();
        if partitions.is_empty() {
            return Ok(found);
        }
        let fingerprints = self.content.fingerprints.read_content()?;
        for (index, &encoded) in fingerprints.as_chunks().0.iter().enumerate() {
            let fingerprint = Fingerprint::from_le_bytes(encoded);
            let hash = create_key_hash(self.get_group(), fingerprint);
            if is_selected(hash)
                && self.removed_bits[index / 64] >> (index % 64) & 1 == 0
                && partitions.contains(hash.partition)
            {
                found.push((index, fingerprint));
            }
        }
        Ok(found)
    }

    /// Removes `flows`, which `find_flows` has just returned.
    pub fn remove_flows(&mut self, flows: &[(usize, Fingerprint)]) {
        self.flow_count -= flows.len();
        for (index, _) in flows {
            self.removed_bits[index / 64] |= 1 << (index % 64);
        }
    }

    /// Returns a run of the `flows` from `find_flows`, unless there are none. Its labels refer to `classes`.
    pub fn load_flows(
        &self,
        mut flows: &[(usize, Fingerprint)],
        classes: &mut ClassTable,
    ) -> Result<Option<FlowRun>, JoinError> {
        let RunContent { pages, class_names, .. } = &*self.content;
        let mut builder = RunBuilder::new(self.slice_start_ms);
        builder.reserve_flows(flows.len());
        let mut last_translation = None;
        let mut translate_label = |label| {
            last_translation.take_if(|(last_label, _)| *last_label != label);
            Some(
                last_translation
                    .get_or_insert_with(|| (label, classes.import_label(label, class_names)))
                    .1,
            )
        };
        while let Some(&(index, _)) = flows.first() {
            let (first_index, page) = &pages[pages.partition_point(|&(first_index, _)| first_index <= index) - 1];
            let page = page.read_content()?;
            let columns = FlowColumns::take_from(&mut &page[..]).expect("a page matches its checksum");
            let flow_count = flows.partition_point(|&(index, _)| index < first_index + columns.rows.len());
            for &(index, fingerprint) in flows.split_off(..flow_count).unwrap_or_default() {
                let flow = columns.get_flow(index - first_index);
                (builder.import_flow(fingerprint, flow, self.expiry_ms, &mut translate_label))
                    .expect("a run holds valid flows");
            }
        }
        Ok(builder.take_run(self.get_group()))
    }
}
