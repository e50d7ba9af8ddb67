//! The keys of a slice that occur more than once: in its entries, in its lookahead or among the live flows.

use crate::entry::Entry;
use crate::flow::Flow;
use crate::frame::{Frame, merge_adjacent_partitions};
use crate::grouping::{Column, Grouper, Item};
use crate::head::select_pair_server_side;
use crate::key::{FlowKey, PARTITIONS_PER_GROUP};
use crate::key_join::KeyJoin;
use crate::live_flows::{EncodedFlows, FlowRun};
use crate::prefetch::{prefetch_element, prefetch_item, prefetch_value};
use crate::summary::{NameTable, Origin, Summary};
use std::collections::BTreeMap;

/// An item's dictionary values are prefetched this many items ahead, its bytes twice as many, and its offset three times as many.
const PREFETCH_DISTANCE: usize = 12;
const MAX_BATCH_ENTRY_COUNT: usize = 4096;
/// The number of split flows per slice and frame from which clock offsets are estimated.
const CLOCK_SAMPLES_PER_FRAME: usize = 512;

/// A frame or a run of live flows. The frames come first, so a frame's source index is its own index.
struct Source<'a> {
    slice_start_ms: u64,
    offsets: &'a [u32],
    encoded: &'a [u8],
    /// For a run, its index among those of its group.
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
    pub group: u16,
    pub run_index: u32,
    pub flow_index: u32,
}

pub(crate) struct SharedKeys<'a> {
    /// For each frame of the slice, whether each entry is one of `items`.
    pub is_entry_shared: Vec<Vec<bool>>,
    sources: Vec<Source<'a>>,
    /// Sequences of equal fingerprint, in partition order.
    items: Vec<Item>,
    /// The group and the item count of each batch of partitions.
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
        let mut sources: Vec<_> = (frames.iter())
            .map(|frame| Source {
                slice_start_ms: frame.slice_start_ms,
                offsets: &frame.entry_offsets,
                encoded: &frame.encoded,
                run_index: None,
            })
            .collect();
        let mut unread_partitions: Vec<_> = frames.iter().map(|frame| &frame.partitions[..]).collect();
        let (mut grouper, mut columns, mut items, mut item_counts) =
            (Grouper::default(), Vec::new(), Vec::new(), Vec::new());
        let mut is_entry_shared: Vec<_> =
            slice_frames.iter().map(|frame| vec![false; frame.fingerprints.len()]).collect();
        let batch_width = choose_batch_width(slice_frames);
        while let Some(partition) =
            unread_partitions[..slice_frame_count].iter().filter_map(|unread| Some(unread.first()?.0)).min()
        {
            let (group, batch_end) = (partition / PARTITIONS_PER_GROUP, (partition + 1).next_multiple_of(batch_width));
            columns.clear();
            for ((source_index, frame), unread) in (0..).zip(frames).zip(&mut unread_partitions) {
                let [start, end] =
                    [partition, batch_end].map(|bound| unread.iter().take_while(|(other, _)| *other < bound).count());
                columns.extend(
                    merge_adjacent_partitions(&unread[start..end])
                        .map(|(_, entries)| Column::new(source_index, &frame.fingerprints, entries)),
                );
                *unread = &unread[end..];
            }
            for (run_index, run) in (0..).zip(live_flows.get(&group).into_iter().flatten()) {
                columns.push(Column::new(
                    sources.len() as u32,
                    &run.fingerprints,
                    run.find_flows(partition..batch_end),
                ));
                let EncodedFlows { offsets, encoded } = &*run.flows;
                sources.push(Source {
                    slice_start_ms: run.slice_start_ms,
                    offsets,
                    encoded,
                    run_index: Some(run_index),
                });
            }
            let earlier_item_count = items.len();
            let slice_column_count =
                columns.partition_point(|column| (column.source_index as usize) < slice_frame_count);
            grouper.find_matches(&columns, slice_column_count, &mut items);
            for item in &items[earlier_item_count..] {
                if let Some(is_shared) = is_entry_shared.get_mut(item.source_index as usize) {
                    is_shared[item.item_index as usize] = true;
                }
            }
            item_counts.push((group, items.len() - earlier_item_count));
        }
        Self { is_entry_shared, sources, items, item_counts }
    }

    /// Joins every shared key. `name_tables` and `origins` have an element for each frame.
    #[inline(never)]
    pub fn join_all(&self, key_join: &mut KeyJoin, name_tables: &[NameTable], origins: &[Vec<Origin>]) -> Vec<Removal> {
        let mut join = SharedKeyJoin {
            sources: &self.sources,
            origins,
            summaries: Vec::new(),
            removals: Vec::new(),
            clock_sample_budget: CLOCK_SAMPLES_PER_FRAME * self.is_entry_shared.len(),
        };
        let mut position = 0;
        for &(group, item_count) in &self.item_counts {
            for matches in
                self.items[position..][..item_count].chunk_by(|left, right| left.fingerprint == right.fingerprint)
            {
                let key = self.get_key(&matches[0]);
                let mut is_one_key = true;
                self.prefetch_after(position, name_tables, origins);
                for (item, position) in matches[1..].iter().zip(position + 1..) {
                    self.prefetch_after(position, name_tables, origins);
                    is_one_key &= self.get_key(item) == key;
                }
                position += matches.len();
                if is_one_key {
                    join.join_key(key_join, group, key, matches);
                    continue;
                }
                let mut colliding_items = matches.to_vec();
                colliding_items.sort_by_key(|item| self.get_key(item));
                for items in colliding_items.chunk_by(|left, right| self.get_key(left) == self.get_key(right)) {
                    if (items[0].source_index as usize) < self.is_entry_shared.len() {
                        join.join_key(key_join, group, self.get_key(&items[0]), items);
                    }
                }
            }
            key_join.new_runs.iter_mut().for_each(|builder| builder.end_fragment(group));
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
    fn prefetch_after(&self, position: usize, name_tables: &[NameTable], origins: &[Vec<Origin>]) {
        let Some(items) = self.items.get(position..=position + 3 * PREFETCH_DISTANCE) else { return };
        let get_item = |distance: usize| (&items[distance], &self.sources[items[distance].source_index as usize]);
        let (item, source) = get_item(3 * PREFETCH_DISTANCE);
        prefetch_element(source.offsets, item.item_index as usize);
        let (item, source) = get_item(2 * PREFETCH_DISTANCE);
        prefetch_item(source.get_bytes(item), 0);
        let (item, source) = get_item(PREFETCH_DISTANCE);
        if let Some(names) = name_tables.get(item.source_index as usize) {
            for [attributes_index, server_name_index] in source.get_entry(item).get_dictionary_indexes() {
                prefetch_value(&origins[item.source_index as usize], attributes_index.into());
                names.prefetch_name(server_name_index.into());
            }
        }
    }
}

/// Returns how many partitions are matched at once: a power of two, at most a group, whose filter fits in the cache.
fn choose_batch_width(slice_frames: &[Frame]) -> u16 {
    let entry_count: usize = slice_frames.iter().map(|frame| frame.fingerprints.len()).sum();
    let partition_count = slice_frames.iter().map(|frame| frame.owned_partitions.len()).max().unwrap_or_default();
    1 << (MAX_BATCH_ENTRY_COUNT * partition_count / entry_count).clamp(1, PARTITIONS_PER_GROUP.into()).ilog2()
}

struct SharedKeyJoin<'a> {
    sources: &'a [Source<'a>],
    origins: &'a [Vec<Origin<'a>>],
    summaries: Vec<Summary<'a>>,
    removals: Vec<Removal>,
    clock_sample_budget: usize,
}

impl SharedKeyJoin<'_> {
    /// Joins all `items` of `key`, of which the first is an entry of the slice.
    #[inline(never)]
    fn join_key(&mut self, key_join: &mut KeyJoin, group: u16, key: FlowKey, items: &[Item]) {
        self.summaries.clear();
        let (mut flow, mut is_within_slice) = (None, true);
        for item in items {
            let source = &self.sources[item.source_index as usize];
            is_within_slice &= key_join.slice_ms.contains(&source.slice_start_ms);
            if let Some(run_index) = source.run_index {
                flow = Flow::decode(source.get_bytes(item), source.slice_start_ms).map(|(_, flow)| flow);
                self.removals.push(Removal { group, run_index, flow_index: item.item_index });
                continue;
            }
            let origins = &self.origins[item.source_index as usize];
            Summary::append_entry(source.get_entry(item), origins, source.slice_start_ms, &mut self.summaries);
        }
        if self.summaries.len() != 2 || !is_within_slice || self.summaries.iter().any(|record| record.is_combined) {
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
