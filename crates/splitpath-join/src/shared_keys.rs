//! The keys of a slice that occur more than once: in its entries, in its lookahead or among the live flows.

use crate::entry::Entry;
use crate::flow::Flow;
use crate::frame::Frame;
use crate::grouping::{Column, Grouper, Item};
use crate::head::select_pair_server_side;
use crate::key::FlowKey;
use crate::key_join::KeyJoin;
use crate::live_flows::FlowRun;
use crate::prefetch::{prefetch_element, prefetch_front, prefetch_item};
use crate::summary::{NameTable, Origin, Summary};
use std::collections::BTreeMap;

/// An item's names are prefetched this many items ahead, its bytes twice as many, and its offset three times as many.
const PREFETCH_DISTANCE: usize = 12;
/// The number of split flows per slice and frame from which clock offsets are estimated.
const CLOCK_SAMPLES_PER_FRAME: usize = 512;

/// A frame or a run of live flows. The frames come first, so a frame's source index is its own index.
struct Source<'a> {
    slice_start_ms: u64,
    offsets: &'a [u32],
    encoded: &'a [u8],
    /// For a run, its index among those of its partition.
    run_index: Option<u32>,
}

impl<'a> Source<'a> {
    #[inline(always)]
    fn get_bytes(&self, item: &Item) -> &'a [u8] {
        &self.encoded[self.offsets[item.item_index as usize] as usize..]
    }

    #[inline(always)]
    fn get_entry(&self, item: &Item) -> Entry<'a> {
        Entry::from_prefix(self.get_bytes(item)).expect("the frame was validated")
    }
}

/// A live flow that the slice has continued or ended.
pub(crate) struct Removal {
    pub partition: u16,
    pub run_index: u32,
    pub flow_index: u32,
}

pub(crate) struct SharedKeys<'a> {
    /// For each frame of the slice, whether each entry is one of `items`.
    pub is_entry_shared: Vec<Vec<bool>>,
    sources: Vec<Source<'a>>,
    /// Groups of equal fingerprint, in partition order.
    items: Vec<Item>,
    /// Each partition that has items, with their count.
    item_counts: Vec<(u16, usize)>,
}

impl<'a> SharedKeys<'a> {
    /// The first `slice_frame_count` of `frames` are the slice, and the others its lookahead.
    #[inline(never)]
    pub fn find_all(
        frames: &'a [Frame],
        slice_frame_count: usize,
        live_flows: &'a BTreeMap<u16, Vec<FlowRun>>,
    ) -> Self {
        let slice_frames = &frames[..slice_frame_count];
        let mut partitions: Vec<u16> =
            slice_frames.iter().flat_map(|frame| &frame.partitions).map(|(partition, _)| *partition).collect();
        partitions.sort();
        partitions.dedup();
        let mut sources: Vec<_> = (frames.iter())
            .map(|frame| Source {
                slice_start_ms: frame.slice_start_ms,
                offsets: &frame.entry_offsets,
                encoded: &frame.encoded,
                run_index: None,
            })
            .collect();
        let mut unread_partitions: Vec<_> = frames.iter().map(|frame| frame.partitions.iter().peekable()).collect();
        let collect_columns = |partition: u16| {
            let runs = live_flows.get(&partition).map_or(&[][..], Vec::as_slice);
            let mut columns = Vec::with_capacity(frames.len() + runs.len());
            for ((source_index, frame), unread) in (0..).zip(frames).zip(&mut unread_partitions) {
                while unread.next_if(|(other, _)| *other < partition).is_some() {}
                if let Some((_, entries)) = unread.next_if(|(other, _)| *other == partition) {
                    let fingerprints = &frame.fingerprints[entries.clone()];
                    columns.push(Column { source_index, first_item_index: entries.start as u32, fingerprints });
                }
            }
            for (run_index, FlowRun { slice_start_ms, fingerprints, offsets, encoded, .. }) in (0..).zip(runs) {
                columns.push(Column { source_index: sources.len() as u32, first_item_index: 0, fingerprints });
                sources.push(Source { slice_start_ms: *slice_start_ms, offsets, encoded, run_index: Some(run_index) });
            }
            columns.iter().for_each(|column| prefetch_front(column.fingerprints));
            (partition, columns)
        };
        let (mut grouper, mut items, mut item_counts) = (Grouper::default(), Vec::new(), Vec::new());
        let mut is_entry_shared: Vec<_> =
            slice_frames.iter().map(|frame| vec![false; frame.fingerprints.len()]).collect();
        let mut inputs = partitions.into_iter().map(collect_columns).peekable();
        while let Some((partition, columns)) = inputs.next() {
            // Collecting the next partition's columns now prefetches them.
            inputs.peek();
            let earlier_item_count = items.len();
            let slice_column_count =
                columns.partition_point(|column| (column.source_index as usize) < slice_frame_count);
            grouper.find_groups(&columns, slice_column_count, &mut items);
            for item in &items[earlier_item_count..] {
                if let Some(is_shared) = is_entry_shared.get_mut(item.source_index as usize) {
                    is_shared[item.item_index as usize] = true;
                }
            }
            item_counts
                .extend((items.len() > earlier_item_count).then_some((partition, items.len() - earlier_item_count)));
        }
        Self { is_entry_shared, sources, items, item_counts }
    }

    /// Joins every shared key. `name_tables` and `origins` have an element for each frame.
    #[inline(never)]
    pub fn join_all(&self, key_join: &mut KeyJoin, name_tables: &[NameTable], origins: &[Vec<Origin>]) -> Vec<Removal> {
        let mut join = GroupJoin {
            sources: &self.sources,
            origins,
            summaries: Vec::new(),
            removals: Vec::new(),
            clock_sample_budget: CLOCK_SAMPLES_PER_FRAME * self.is_entry_shared.len(),
        };
        let mut position = 0;
        for &(partition, item_count) in &self.item_counts {
            for group in
                self.items[position..][..item_count].chunk_by(|left, right| left.fingerprint == right.fingerprint)
            {
                let key = self.get_key(&group[0]);
                let mut is_one_key = true;
                self.prefetch_after(position, name_tables);
                for (item, position) in group[1..].iter().zip(position + 1..) {
                    self.prefetch_after(position, name_tables);
                    is_one_key &= self.get_key(item) == key;
                }
                position += group.len();
                if is_one_key {
                    join.join_key(key_join, partition, key, group);
                    continue;
                }
                let mut colliding_items = group.to_vec();
                colliding_items.sort_by_key(|item| self.get_key(item));
                for items in colliding_items.chunk_by(|left, right| self.get_key(left) == self.get_key(right)) {
                    if (items[0].source_index as usize) < self.is_entry_shared.len() {
                        join.join_key(key_join, partition, self.get_key(&items[0]), items);
                    }
                }
            }
            key_join.new_runs.iter_mut().for_each(|builder| builder.end_fragment(partition));
        }
        join.removals
    }

    #[inline(always)]
    fn get_key(&self, item: &Item) -> FlowKey<'a> {
        let source = &self.sources[item.source_index as usize];
        match source.run_index {
            None => source.get_entry(item).key(),
            Some(_) => Flow::decode_key(source.get_bytes(item)).expect("a run holds valid flows"),
        }
    }

    #[inline(always)]
    fn prefetch_after(&self, position: usize, name_tables: &[NameTable]) {
        let Some(items) = self.items.get(position..=position + 3 * PREFETCH_DISTANCE) else { return };
        let get_item = |distance: usize| (&items[distance], &self.sources[items[distance].source_index as usize]);
        let (item, source) = get_item(3 * PREFETCH_DISTANCE);
        prefetch_element(source.offsets, item.item_index as usize);
        let (item, source) = get_item(2 * PREFETCH_DISTANCE);
        prefetch_item(source.get_bytes(item), 0);
        let (item, source) = get_item(PREFETCH_DISTANCE);
        if let Some(names) = name_tables.get(item.source_index as usize) {
            source.get_entry(item).get_name_indexes().into_iter().for_each(|index| names.prefetch_name(index));
        }
    }
}

struct GroupJoin<'a> {
    sources: &'a [Source<'a>],
    origins: &'a [Vec<Origin<'a>>],
    summaries: Vec<Summary<'a>>,
    removals: Vec<Removal>,
    clock_sample_budget: usize,
}

impl GroupJoin<'_> {
    /// Joins all `items` of `key`, of which the first is an entry of the slice.
    #[inline(never)]
    fn join_key(&mut self, key_join: &mut KeyJoin, partition: u16, key: FlowKey, items: &[Item]) {
        self.summaries.clear();
        let (mut flow, mut is_within_slice) = (None, true);
        for item in items {
            let source = &self.sources[item.source_index as usize];
            is_within_slice &= source.slice_start_ms == key_join.slice_start_ms;
            if let Some(run_index) = source.run_index {
                flow = Flow::decode(source.get_bytes(item), source.slice_start_ms).map(|(_, flow)| flow);
                self.removals.push(Removal { partition, run_index, flow_index: item.item_index });
                continue;
            }
            for record in source.get_entry(item).records() {
                self.summaries.push(Summary::new(
                    record,
                    &self.origins[item.source_index as usize],
                    source.slice_start_ms,
                ));
            }
        }
        if self.summaries.len() != 2 || !is_within_slice {
            return key_join.join_records(key, items[0].fingerprint, flow, &mut self.summaries);
        }
        let halves = [0, 1].map(|side| &self.summaries[side ^ self.summaries[0].side()]);
        key_join.join_pair(key, items[0].fingerprint, halves[0], halves[1]);
        if self.clock_sample_budget > 0
            && halves[0].side() != halves[1].side()
            && halves[0].origin.tap != halves[1].origin.tap
        {
            self.clock_sample_budget -= 1;
            let server_side = select_pair_server_side(halves);
            let (server, client) = (halves[server_side], halves[1 - server_side]);
            let delay_ms = server.start_ms.wrapping_sub(client.start_ms) as i32;
            key_join.clock_samples.add_flow(client.origin.tap, server.origin.tap, delay_ms);
        }
    }
}
