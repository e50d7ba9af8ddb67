//! Joins one slice, a partition at a time: collects each key's entries, live flow and lookahead.

use crate::entry::Entry;
use crate::flow::Flow;
use crate::frame::Frame;
use crate::grouping::{Grouper, Item};
use crate::key::{Fingerprint, FlowKey};
use crate::key_join::KeyJoin;
use crate::live_flows::FlowRun;
use crate::prefetch::{prefetch_front, prefetch_item};
use crate::summary::{NameTable, Origin, Summary};
use std::collections::BTreeMap;

/// An item's bytes are prefetched twice this many items ahead, and its names this many.
const PREFETCH_DISTANCE: usize = 12;

/// Joins the slice of `key_join`. `frames` holds that slice and its lookahead.
pub(crate) fn join_slice(
    key_join: KeyJoin,
    hash_seed: u64,
    frames: &[Frame],
    live_flows: &mut BTreeMap<u16, Vec<FlowRun>>,
) {
    let slice_start_ms = key_join.slice_start_ms;
    let name_tables: Vec<_> = (frames.iter())
        .map(|frame| match NameTable::new(frame, hash_seed) {
            names if frame.slice_start_ms == slice_start_ms => names.resolve_names(key_join.labeller),
            names => names,
        })
        .collect();
    let origins: Vec<_> =
        name_tables.iter().map(|names| Origin::decode_all(names, key_join.labeller, key_join.accumulator)).collect();
    let mut frame_order: Vec<usize> = (0..frames.len()).collect();
    frame_order.sort_by_key(|&frame_index| frames[frame_index].slice_start_ms);
    let slice_frames = frames.iter().filter(|frame| frame.slice_start_ms == slice_start_ms);
    let mut partitions: Vec<u16> =
        slice_frames.flat_map(|frame| &frame.partitions).map(|(partition, _)| *partition).collect();
    partitions.sort();
    partitions.dedup();

    let mut unread_partitions: Vec<_> = frames.iter().map(|frame| frame.partitions.iter().peekable()).collect();
    let collect_columns = |&partition: &u16| {
        let runs = live_flows.get(&partition).map_or(&[][..], Vec::as_slice);
        let mut columns = Vec::with_capacity(frames.len() + runs.len());
        for &index in &frame_order {
            let (frame, unread) = (&frames[index], &mut unread_partitions[index]);
            while unread.next_if(|(other, _)| *other < partition).is_some() {}
            columns.extend(unread.next_if(|(other, _)| *other == partition).map(|(_, entries)| Column {
                slice_start_ms: frame.slice_start_ms,
                fingerprints: &frame.fingerprints[entries.clone()],
                offsets: &frame.entry_offsets[entries.clone()],
                encoded: &frame.encoded,
                source: Source::Frame(&name_tables[index], &origins[index]),
            }));
        }
        columns.extend(runs.iter().enumerate().map(Column::from_run));
        columns.iter().for_each(|column| prefetch_front(column.fingerprints));
        (partition, columns)
    };
    let mut join = PartitionJoin { key_join, summaries: Vec::new(), removed_flows: Vec::new() };
    let (mut grouper, mut located_items, mut updates) = (Grouper::default(), Vec::new(), Vec::new());
    let mut inputs = partitions.iter().map(collect_columns).peekable();
    while let Some((partition, columns)) = inputs.next() {
        // Collecting the next partition's columns now prefetches them.
        inputs.peek();
        let slice_column_count = columns.iter().take_while(|column| column.slice_start_ms == slice_start_ms).count();
        columns[..slice_column_count].iter().for_each(|column| prefetch_front(column.offsets));
        let (items, unique_count) =
            grouper.group_items(columns.iter().map(|column| column.fingerprints), slice_column_count);
        located_items.clear();
        located_items.extend(
            items.iter().map(|&item| (item, columns[item.column_index as usize].offsets[item.item_index as usize])),
        );
        updates.push((partition, join.join_partition(&columns, &located_items, unique_count)));
    }
    for (partition, update) in updates {
        update.apply_to(live_flows.entry(partition).or_default());
    }
}

/// The entries of one partition in one frame, or a run of its live flows.
struct Column<'a, 'b> {
    slice_start_ms: u64,
    fingerprints: &'b [Fingerprint],
    offsets: &'b [u32],
    encoded: &'b [u8],
    source: Source<'a>,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Frame(&'a NameTable<'a>, &'a [Origin<'a>]),
    Run { run_index: usize },
}

impl<'b> Column<'_, 'b> {
    fn from_run((run_index, run): (usize, &'b FlowRun)) -> Self {
        let FlowRun { fingerprints, offsets, encoded, .. } = run;
        Self { slice_start_ms: run.slice_start_ms, fingerprints, offsets, encoded, source: Source::Run { run_index } }
    }

    #[inline(always)]
    fn get_entry(&self, offset: u32) -> Entry<'b> {
        Entry::from_prefix(&self.encoded[offset as usize..]).expect("the frame was validated")
    }

    #[inline(always)]
    fn get_key(&self, offset: u32) -> FlowKey<'b> {
        match self.source {
            Source::Frame(..) => self.get_entry(offset).key(),
            Source::Run { .. } => Flow::decode_key(&self.encoded[offset as usize..]).expect("a run holds valid flows"),
        }
    }
}

/// An item and its offset in its column's bytes.
type LocatedItem = (Item, u32);

/// The changes of one partition's live flows.
struct RunUpdate {
    /// The run index and flow index of each live flow that the slice has continued or ended.
    removed_flows: Vec<(usize, usize)>,
    new_runs: [FlowRun; 2],
}

impl RunUpdate {
    fn apply_to(self, runs: &mut Vec<FlowRun>) {
        for (run_index, flow_index) in self.removed_flows {
            runs[run_index].remove_flow(flow_index);
        }
        runs.extend(self.new_runs.into_iter().filter(|run| run.flow_count() > 0));
    }
}

struct PartitionJoin<'a, 'b> {
    key_join: KeyJoin<'b>,
    summaries: Vec<Summary<'a>>,
    removed_flows: Vec<(usize, usize)>,
}

impl<'a> PartitionJoin<'a, '_> {
    /// `items` and `unique_count` come from `Grouper::group_items`.
    #[inline(never)]
    fn join_partition(&mut self, columns: &[Column<'a, '_>], items: &[LocatedItem], unique_count: usize) -> RunUpdate {
        let slice_start_ms = self.key_join.slice_start_ms;
        self.key_join.new_runs.iter_mut().for_each(|run| run.reset_for(slice_start_ms));
        let mut prefetcher = Prefetcher { columns, items, item_index: 0 };
        (0..2 * PREFETCH_DISTANCE).for_each(|_| prefetcher.prefetch_next());
        for &(item, offset) in &items[..unique_count] {
            prefetcher.prefetch_next();
            let column = &columns[item.column_index as usize];
            let Source::Frame(_, origins) = column.source else { unreachable!("a unique item is an entry") };
            let entry = column.get_entry(offset);
            let decode_summary =
                |record_index| Summary::new(entry.decode_record(record_index), origins, slice_start_ms);
            match entry.shape().record_count() {
                1 => self.key_join.join_single(entry.key(), item.fingerprint, decode_summary(0)),
                _ => {
                    self.key_join.join_pair(entry.key(), item.fingerprint, &mut [decode_summary(0), decode_summary(1)])
                }
            }
        }
        let get_key = |&(item, offset): &LocatedItem| columns[item.column_index as usize].get_key(offset);
        for group in items[unique_count..].chunk_by(|left, right| left.0.fingerprint == right.0.fingerprint) {
            group.iter().for_each(|_| prefetcher.prefetch_next());
            let key = get_key(&group[0]);
            if group[1..].iter().all(|item| get_key(item) == key) {
                self.join_key(key, columns, group);
                continue;
            }
            let mut colliding_items = group.to_vec();
            colliding_items.sort_by_key(get_key);
            for items in colliding_items.chunk_by(|left, right| get_key(left) == get_key(right)) {
                if columns[items[0].0.column_index as usize].slice_start_ms == slice_start_ms {
                    self.join_key(get_key(&items[0]), columns, items);
                }
            }
        }
        RunUpdate {
            removed_flows: self.removed_flows.drain(..).as_slice().to_vec(),
            new_runs: self.key_join.new_runs.clone(),
        }
    }

    /// Joins all `items` of `key`, of which the first is an entry of the slice.
    #[inline(never)]
    fn join_key(&mut self, key: FlowKey, columns: &[Column<'a, '_>], items: &[LocatedItem]) {
        self.summaries.clear();
        let (mut flow, mut is_within_slice) = (None, true);
        for &(item, offset) in items {
            let column = &columns[item.column_index as usize];
            is_within_slice &= column.slice_start_ms == self.key_join.slice_start_ms;
            match column.source {
                Source::Frame(_, origins) => {
                    for record in column.get_entry(offset).records() {
                        self.summaries.push(Summary::new(record, origins, column.slice_start_ms));
                    }
                }
                Source::Run { run_index } => {
                    flow =
                        Flow::decode(&column.encoded[offset as usize..], column.slice_start_ms).map(|(_, flow)| flow);
                    self.removed_flows.push((run_index, item.item_index as usize));
                }
            }
        }
        let fingerprint = items[0].0.fingerprint;
        match self.summaries.as_mut_slice().try_into() {
            Ok(pair) if is_within_slice => self.key_join.join_pair(key, fingerprint, pair),
            _ => self.key_join.join_records(key, fingerprint, flow, &mut self.summaries),
        }
    }
}

/// Runs ahead of the join through one partition's items.
struct Prefetcher<'a> {
    columns: &'a [Column<'a, 'a>],
    items: &'a [LocatedItem],
    item_index: usize,
}

impl Prefetcher<'_> {
    #[inline(always)]
    fn prefetch_next(&mut self) {
        if let Some(&(item, offset)) = self.items.get(self.item_index) {
            prefetch_item(self.columns[item.column_index as usize].encoded, offset as usize);
        }
        if let Some(&(item, offset)) = self.items.get(self.item_index.wrapping_sub(PREFETCH_DISTANCE))
            && let column = &self.columns[item.column_index as usize]
            && let Source::Frame(names, _) = column.source
        {
            column.get_entry(offset).get_name_indexes().into_iter().for_each(|index| names.prefetch_name(index));
        }
        self.item_index += 1;
    }
}
