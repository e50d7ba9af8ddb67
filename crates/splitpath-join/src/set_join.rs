//! Joins the *sets* of a tile that are more than two halves: the entries and the live flow with one fingerprint.
//!
//! It works in bursts of sets, so that the cache misses of their entries, names and flows overlap.

use crate::entry::FrameEntry;
use crate::flow::{Flow, StoredFlow};
use crate::flow_id::FlowId;
use crate::grouping::Item;
use crate::key::FlowKey;
use crate::key_join::KeyJoin;
use crate::live_flows::FlowRun;
use crate::prefetch::{prefetch_element, prefetch_item};
use crate::summary::{RecordDecoder, RecordSummary};
use std::ops::Range;

const BURST_SET_COUNT: usize = 16;
/// The number of items by which prefetches run ahead: those of a typical burst, and some more.
const PREFETCH_DISTANCE: usize = 80;

/// An item with the bytes from its start on.
#[derive(Clone, Copy)]
struct LocatedItem<'a> {
    item: &'a Item,
    bytes: &'a [u8],
}

/// A set whose entries have one key.
struct DecodedSet<'a> {
    key: FlowKey<'a>,
    /// Latest first, so a live flow is at the front.
    items: &'a [LocatedItem<'a>],
    records: Range<usize>,
}

/// The items of a tile, and their sources. A source index is that of a frame, or the number of frames plus that of a run.
#[derive(Clone, Copy)]
pub(crate) struct SetSources<'a> {
    pub items: &'a [Item],
    /// One for each frame of the slice, and then of its lookahead.
    pub decoders: &'a [RecordDecoder<'a>],
    pub slice_frame_count: usize,
    /// Those of the tile's group.
    pub runs: &'a [FlowRun],
}

impl<'a> SetSources<'a> {
    #[inline(always)]
    pub fn is_live_flow(&self, item: &Item) -> bool {
        item.source_index as usize >= self.decoders.len()
    }

    #[inline(always)]
    fn is_in_slice(&self, item: &Item) -> bool {
        (item.source_index as usize) < self.slice_frame_count
    }

    /// Returns the run of the live flow `item`, and that flow.
    #[inline(always)]
    fn get_flow(&self, item: &Item) -> (&'a FlowRun, StoredFlow<'a>) {
        let run = &self.runs[item.source_index as usize - self.decoders.len()];
        (run, run.flows.get_columns().get_flow(item.position as usize))
    }

    #[inline(always)]
    fn decode_flow(&self, item: &Item) -> Flow<'a> {
        let (run, stored) = self.get_flow(item);
        (stored.decode_flow(run.slice_start_ms).expect("a run holds valid flows")).0
    }

    /// Returns the items of `sets`, each set in reverse order. It leaves out the lookahead unless `needs_lookahead`.
    #[inline(never)]
    fn locate_items(&self, sets: &[u32], needs_lookahead: bool) -> Vec<LocatedItem<'a>> {
        const TYPICAL_SET_LENGTH: usize = 4;
        let mut located = Vec::with_capacity(TYPICAL_SET_LENGTH * sets.len());
        for &(mut item_index) in sets {
            while item_index != 0 {
                let item = &self.items[item_index as usize];
                let position = item.position as usize;
                item_index = item.previous_index;
                let bytes = match self.decoders.get(item.source_index as usize) {
                    Some(decoder) if self.is_in_slice(item) => &decoder.encoded[position..],
                    Some(_) if !needs_lookahead => continue,
                    Some(decoder) => &decoder.encoded[decoder.frame.entry_locations[position].get_offset()..],
                    None => {
                        let (_, flow) = self.get_flow(item);
                        prefetch_element(flow.extension, 0);
                        flow.row
                    }
                };
                located.push(LocatedItem { item, bytes });
            }
        }
        located
    }

    /// Appends the records of a set's `items` to `records`, and returns their key. Returns `None` if the set has several
    /// keys or live flows, or an entry has an unusual layout.
    #[inline(always)]
    fn decode_set<const IS_IPV6: bool>(
        &self,
        items: &[LocatedItem<'a>],
        records: &mut Vec<RecordSummary<'a>>,
    ) -> Option<FlowKey<'a>> {
        let key = FlowKey::take_from(&mut items.last()?.bytes.get(1..)?, IS_IPV6)?;
        let entries = &items[usize::from(self.is_live_flow(items[0].item))..];
        for LocatedItem { item, bytes } in entries.iter().rev() {
            let decoder = self.decoders.get(item.source_index as usize)?;
            FrameEntry::visit_narrow::<IS_IPV6, _>(
                bytes,
                #[inline(always)]
                |entry| {
                    decoder.append_records(entry, records);
                    entry.key().is_equal_to(key).then_some(())
                },
            )??;
        }
        Some(key)
    }
}

/// Joins the sets of one tile. Each is given by the index of its last item.
pub(crate) struct SetJoin<'a, 'b> {
    pub sources: SetSources<'b>,
    pub key_join: &'b mut KeyJoin<'a>,
    /// The run index and flow index of each live flow that the slice has continued or ended.
    pub removals: &'b mut Vec<(u32, u32)>,
}

impl<'b> SetJoin<'_, 'b> {
    /// Joins those of `sets` that only continue their live flow, without reading their lookahead. Appends the others to
    /// `rejected`.
    #[inline(never)]
    pub fn continue_flows<const IS_IPV6: bool>(&mut self, sets: &[u32], rejected: &mut Vec<u32>) {
        let sources = self.sources;
        self.visit_sets::<IS_IPV6>(
            sets,
            false,
            rejected,
            #[inline(always)]
            |join, key, id, item, records| {
                let has_lookahead = !sources.is_in_slice(&sources.items[item.previous_index as usize]);
                join.try_continue(key, id, item, records, has_lookahead)
            },
        );
    }

    /// Joins `sets`, except those with several keys or an unusual layout, which it appends to `rejected`.
    #[inline(never)]
    pub fn join_sets<const IS_IPV6: bool>(&mut self, sets: &[u32], rejected: &mut Vec<u32>) {
        let sources = self.sources;
        self.visit_sets::<IS_IPV6>(
            sets,
            true,
            rejected,
            #[inline(always)]
            |join, key, id, item, records| {
                let live_flow = sources.is_live_flow(item).then_some(item);
                join.join_key(key, id, item, live_flow, records);
                true
            },
        );
    }

    /// Calls `join_set` with the key, the id, the last item and the records of each of `sets` whose items have one key.
    /// Appends the others to `rejected`, and those for which it returns false.
    #[inline(always)]
    fn visit_sets<const IS_IPV6: bool>(
        &mut self,
        sets: &[u32],
        needs_lookahead: bool,
        rejected: &mut Vec<u32>,
        mut join_set: impl FnMut(&mut Self, FlowKey, FlowId, &Item, &mut [RecordSummary<'b>]) -> bool,
    ) {
        if sets.is_empty() {
            return;
        }
        let sources = self.sources;
        let located = sources.locate_items(sets, needs_lookahead);
        let mut upcoming = located.iter();
        let mut prefetch_items = |count| (upcoming.by_ref().take(count)).for_each(|item| prefetch_item(item.bytes, 0));
        prefetch_items(PREFETCH_DISTANCE);
        let mut located_sets = located.split_inclusive(|located| located.item.previous_index == 0);
        let mut records = Vec::with_capacity(located.len().min(2 * PREFETCH_DISTANCE));
        let mut decoded = Vec::with_capacity(BURST_SET_COUNT);
        for burst in sets.chunks(BURST_SET_COUNT) {
            records.clear();
            decoded.clear();
            for (&set, items) in burst.iter().zip(&mut located_sets) {
                let start = records.len();
                match sources.decode_set::<IS_IPV6>(items, &mut records) {
                    Some(key) => decoded.push((
                        set,
                        DecodedSet {
                            key,
                            items,
                            records: start..records.len(),
                        },
                    )),
                    None => {
                        prefetch_items(items.len());
                        rejected.push(set);
                    }
                }
            }
            let digests = &mut [FlowId::default(); BURST_SET_COUNT];
            let identifier = self.key_join.identifier;
            if IS_IPV6 {
                identifier.compute_digests::<BURST_SET_COUNT>(decoded.iter().map(|(_, set)| set.key), digests);
            }
            for (
                (
                    set,
                    DecodedSet {
                        key,
                        items,
                        records: range,
                    },
                ),
                &digest,
            ) in decoded.iter().zip(&*digests)
            {
                prefetch_items(items.len());
                let key =
                    FlowKey::take_from(&mut key.as_bytes(), IS_IPV6).expect("the key has the sets' address family");
                let id = if IS_IPV6 { digest } else { identifier.compute_id(key) };
                let last = items[0];
                let has_other_flow = sources.is_live_flow(last.item) && FlowId::from_prefix(last.bytes) != id;
                if has_other_flow || !join_set(self, key, id, last.item, &mut records[range.clone()]) {
                    rejected.push(*set);
                }
            }
        }
    }

    /// Joins `sets` of any keys and layouts.
    #[cold]
    #[inline(never)]
    pub fn join_unusual_sets(&mut self, sets: &[u32]) {
        let sources = self.sources;
        let get_entry =
            |located: &LocatedItem<'b>| FrameEntry::from_prefix(located.bytes).expect("the frame was validated");
        let get_key = |located: &LocatedItem<'b>| get_entry(located).key();
        let mut records = Vec::new();
        for items in (sources.locate_items(sets, true)).split_inclusive(|located| located.item.previous_index == 0) {
            let (flows, mut entries): (Vec<LocatedItem>, _) =
                (items.iter().rev()).partition(|located| sources.is_live_flow(located.item));
            entries.sort_by_key(get_key);
            let entries_by_key = entries.chunk_by(|left, right| get_key(left) == get_key(right));
            for entries in entries_by_key.filter(|entries| sources.is_in_slice(entries[0].item)) {
                records.clear();
                for located in entries {
                    sources.decoders[located.item.source_index as usize]
                        .append_records(get_entry(located), &mut records);
                }
                let key = get_key(&entries[0]);
                let id = self.key_join.identifier.compute_id(key);
                let live_flow = flows
                    .iter()
                    .find(|flow| FlowId::from_prefix(flow.bytes) == id)
                    .map(|flow| flow.item);
                let slice_count = records.partition_point(|record| record.start_ms < self.key_join.slice_ms.end);
                let (slice_records, has_lookahead) = (&records[..slice_count], slice_count < records.len());
                if !live_flow.is_some_and(|item| self.try_continue(key, id, item, slice_records, has_lookahead)) {
                    self.join_key(key, id, entries[0].item, live_flow, &mut records);
                }
            }
        }
    }

    /// See `KeyJoin::try_continue`. `item` is the live flow of `key`.
    #[inline(always)]
    fn try_continue(
        &mut self,
        key: FlowKey,
        id: FlowId,
        item: &Item,
        records: &[RecordSummary],
        has_lookahead: bool,
    ) -> bool {
        let identity = self.key_join.identifier.create_identity(key, item.fingerprint, id);
        let flow = &mut self.sources.decode_flow(item);
        let is_continued = self.key_join.try_continue(key, identity, flow, records, has_lookahead);
        if is_continued {
            self.remove_flow(item);
        }
        is_continued
    }

    #[inline(always)]
    fn remove_flow(&mut self, item: &Item) {
        (self.removals).push((item.source_index - self.sources.decoders.len() as u32, item.position));
    }

    /// Joins `records`, which are those of `key` in the slice and in the lookahead. `item` is any item of `key`.
    #[inline(always)]
    fn join_key(
        &mut self,
        key: FlowKey,
        id: FlowId,
        item: &Item,
        live_flow: Option<&Item>,
        records: &mut [RecordSummary<'b>],
    ) {
        let mut flow = live_flow.map(|item| {
            self.remove_flow(item);
            self.sources.decode_flow(item)
        });
        self.key_join
            .join_records(key, item.fingerprint, Some(id), flow.as_mut(), records);
    }
}
