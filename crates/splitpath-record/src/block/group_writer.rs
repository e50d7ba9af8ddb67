//! Sorts the staged records of a block into [groups](super::groups), and packs them.

use super::bits::{BitWriter, PADDING_BYTES, count_bits};
use super::groups::{GroupsHeader, NAME_COLUMN, TAG_COLUMN, compute_seed_check, touches_boundary};
use super::layout::{BitSpan, IPV4_WORD_COUNT, IPV6_WORD_COUNT, KeyEncoding, MAX_ROW_BYTES, RowLayout};
use super::pairing::{EntryOffsets, Pairing};
use super::row_writer::write_run;
use super::staging::{SortItem, StagedRecords, StagedView};
use super::statistics::{BlockStatistics, SAMPLE_RECORD_COUNT, create_ipv4_spans};
use crate::time::INTERVAL_MS;
use crate::{PARTITION_COUNT, TapCounters};
use fearless_simd::{Level, dispatch};
use splitpath_limits::get_limits;

/// The search for a group's hot keys ends after this many records that had none.
const MAX_MISS_COUNT: usize = 3;
/// A hot key has at least this fraction of the records that remain in its group, which bounds the search.
const HOT_KEY_DIVISOR: usize = 8;

/// What the groups of a block are written from.
pub(super) struct StagedBlock<'a> {
    pub records: &'a StagedRecords,
    /// The IPv4 and the IPv6 records.
    pub families: &'a [Vec<SortItem>; 2],
    pub slice_start_ms: u64,
    pub attributes_count: u32,
    pub server_name_count: u32,
    pub has_tags: bool,
}

/// The part of a block after its dictionaries. Its allocations are reused.
#[derive(Default)]
pub(super) struct PackedGroups {
    pub entry_count: usize,
    pub counters: TapCounters,
    header: Vec<u8>,
    name_indexes: Vec<u8>,
    tags: Vec<u8>,
    groups: Vec<u8>,
}

impl PackedGroups {
    pub fn list_sections(&self) -> [&[u8]; 5] {
        [
            &self.header,
            &self.name_indexes,
            &self.tags,
            &self.groups,
            &[0; PADDING_BYTES],
        ]
    }
}

/// The records of one address family, sorted by group.
#[derive(Default)]
struct SortedFamily {
    items: Vec<SortItem>,
    /// The index of each group's first item, and then the number of items.
    starts: Vec<u32>,
    /// A group with this many items is *heavy*. It is searched for hot keys, and does not widen the address spans.
    heavy_item_count: usize,
}

/// Returns the number of a block's records from which a key or a partition is hot.
fn get_hot_record_count() -> usize {
    (get_limits().hot_key_entry_count / 8).max(3)
}

impl SortedFamily {
    #[inline(never)]
    fn sort_items(&mut self, items: &[SortItem], group_shift: u32) {
        let group_count = usize::from(PARTITION_COUNT) >> group_shift;
        self.starts.clear();
        self.starts.resize(group_count + 2, 0);
        let starts = &mut self.starts[..];
        for item in items {
            starts[(item.get_partition() >> group_shift) + 2] += 1;
        }
        (2..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        self.items.resize(items.len(), SortItem::default());
        let sorted = &mut self.items[..];
        for &item in items {
            let cursor = &mut starts[(item.get_partition() >> group_shift) + 1];
            sorted[*cursor as usize] = item;
            *cursor += 1;
        }
        self.heavy_item_count = items.len() / group_count + get_hot_record_count();
    }

    #[inline(always)]
    fn get_indexes(&self, group_index: usize) -> std::ops::Range<usize> {
        self.starts[group_index] as usize..self.starts[group_index + 1] as usize
    }
}

/// Scratch space for all blocks of a tap.
#[derive(Default)]
pub(super) struct GroupWriter {
    families: [SortedFamily; 2],
    pairing: Pairing,
    rows: Vec<u8>,
}

/// The state of a block while its groups are written.
struct BlockOutput<'a> {
    header: GroupsHeader,
    packed: &'a mut PackedGroups,
    staged: StagedView<'a>,
    /// The used part of `PackedGroups::name_indexes`.
    name_bytes: usize,
    /// The start of the slice in its interval, if the block has tags.
    slice_offset_ms: Option<u64>,
}

impl GroupWriter {
    /// Replaces `packed` with the groups of `block`, which has a record.
    pub fn pack_groups(&mut self, block: &StagedBlock, packed: &mut PackedGroups) {
        let record_count = block.families[0].len() + block.families[1].len();
        let layout = self.choose_layout(block, record_count, &mut packed.counters);
        packed.entry_count = 0;
        packed.tags.clear();
        packed.groups.clear();
        let max_name_bytes = record_count * layout.get_name_index_bytes() + size_of::<u32>();
        packed.name_indexes.resize(max_name_bytes, 0);
        let mut output = BlockOutput {
            header: GroupsHeader {
                layout,
                seed_check: compute_seed_check(block.records.hash_seed),
                ..GroupsHeader::default()
            },
            packed,
            staged: block.records.get_view(),
            name_bytes: 0,
            slice_offset_ms: block.has_tags.then_some(block.slice_start_ms % INTERVAL_MS),
        };
        dispatch!(Level::new(), _ => for group_index in 0..layout.count_groups() {
            self.write_group(group_index, &layout, &mut output);
        });
        let mut header = output.header;
        let name_bytes = output.name_bytes;
        packed.name_indexes.truncate(name_bytes);
        for (kind, column) in [(NAME_COLUMN, &packed.name_indexes), (TAG_COLUMN, &packed.tags)] {
            (header.columns).extend((!column.is_empty()).then_some((kind, column.len() as u32)));
        }
        packed.header.clear();
        postcard::to_extend(&header, &mut packed.header).expect("a Vec accepts any header");
    }

    /// Also sorts `families`, and sets `counters`.
    fn choose_layout(&mut self, block: &StagedBlock, record_count: usize, counters: &mut TapCounters) -> RowLayout {
        let mut layout = RowLayout {
            group_shift: RowLayout::choose_group_shift(record_count) as u8,
            attributes_width: count_bits(u64::from(block.attributes_count) - 1) as u8,
            name_index_bytes: count_bits(block.server_name_count.into()).div_ceil(16) as u8 * 2,
            ..RowLayout::default()
        };
        let mut statistics = BlockStatistics::default();
        let group_shift = layout.get_group_shift();
        let ([word], [varying_bits]) = self.measure_family::<IPV4_WORD_COUNT>(block, group_shift, &mut statistics);
        layout.spans.ipv4 = create_ipv4_spans(word, varying_bits);
        let (words, varying_bits) = self.measure_family::<IPV6_WORD_COUNT>(block, group_shift, &mut statistics);
        layout.spans.ipv6 = std::array::from_fn(|index| BitSpan::new(words[index], varying_bits[index]));
        statistics.complete_layout(&mut layout);
        *counters = statistics.counters;
        layout
    }

    /// Sorts one family, and returns the result of `BlockStatistics::add_records`.
    #[inline(never)]
    fn measure_family<const N: usize>(
        &mut self,
        block: &StagedBlock,
        group_shift: u32,
        statistics: &mut BlockStatistics,
    ) -> ([u64; N], [u64; N]) {
        let items = &block.families[usize::from(N != IPV4_WORD_COUNT)];
        let family = &mut self.families[usize::from(N != IPV4_WORD_COUNT)];
        let staged = block.records.get_view();
        family.sort_items(items, group_shift);
        let is_narrow =
            |item: SortItem| family.get_indexes(item.get_partition() >> group_shift).len() < family.heavy_item_count;
        let addresses = statistics.add_records::<N>(items, staged, is_narrow);
        let sample = &family.items[..items.len().min(SAMPLE_RECORD_COUNT)];
        let [_, pairs] = self.pairing.list_entries::<N>(sample, staged);
        statistics.add_sample::<N>(sample, pairs, staged);
        addresses
    }

    #[inline(always)]
    fn write_group(&mut self, group_index: usize, layout: &RowLayout, output: &mut BlockOutput) {
        let [ipv4, ipv6] = &mut self.families;
        let record_count = ipv4.get_indexes(group_index).len() + ipv6.get_indexes(group_index).len();
        if self.rows.len() < record_count * MAX_ROW_BYTES + PADDING_BYTES {
            self.rows.resize(record_count * MAX_ROW_BYTES + PADDING_BYTES, 0);
        }
        let (first_entry_index, first_name_offset) = (output.packed.entry_count, output.name_bytes);
        let mut bits = BitWriter::new(&mut self.rows);
        output.write_family::<IPV4_WORD_COUNT>(&mut bits, layout, ipv4, group_index, &mut self.pairing);
        let first_ipv6_index = output.packed.entry_count;
        output.write_family::<IPV6_WORD_COUNT>(&mut bits, layout, ipv6, group_index, &mut self.pairing);
        output.header.ipv6_entry_count += (output.packed.entry_count - first_ipv6_index) as u32;
        let rows = bits.finish();
        let name_count = (output.name_bytes - first_name_offset).checked_div(layout.get_name_index_bytes());
        let counts = [rows.len(), output.packed.entry_count - first_entry_index];
        for count in counts.into_iter().chain(name_count) {
            postcard::to_extend(&(count as u32), &mut output.packed.groups).expect("a Vec accepts any count");
        }
        output.packed.groups.extend_from_slice(rows);
    }
}

impl BlockOutput<'_> {
    #[inline(always)]
    fn write_family<const N: usize>(
        &mut self,
        bits: &mut BitWriter,
        layout: &RowLayout,
        family: &mut SortedFamily,
        group_index: usize,
        pairing: &mut Pairing,
    ) {
        const MAX_PREFETCHED_COUNT: usize = 128;
        let staged = self.staged;
        let indexes = family.get_indexes(group_index);
        let next_indexes = family.get_indexes(group_index + 1);
        for item in family.items[next_indexes].iter().take(MAX_PREFETCHED_COUNT) {
            staged.prefetch_record::<N>(item.offset);
        }
        let is_heavy = indexes.len() >= family.heavy_item_count;
        let mut items = &mut family.items[indexes];
        // A block's only group has no others to exceed.
        if is_heavy || layout.count_groups() == 1 {
            list_hot_partitions(items, &mut self.header.hot_partitions);
        }
        while !items.is_empty() {
            let (item_count, encoding) = match is_heavy {
                true => gather_hot_key::<N>(items, staged),
                false => (items.len(), KeyEncoding::Narrow),
            };
            let run_items;
            (run_items, items) = items.split_at_mut(item_count);
            let [singles, pairs] = pairing.list_entries::<N>(run_items, staged);
            write_run::<N, false>(bits, layout, encoding, singles, staged);
            write_run::<N, true>(bits, layout, encoding, pairs, staged);
            self.packed.entry_count += singles.len() + pairs.len();
            if layout.name_index_bytes > 0 || self.slice_offset_ms.is_some() {
                self.append_columns::<N>(layout, singles, pairs);
            }
        }
    }

    #[inline(never)]
    fn append_columns<const N: usize>(&mut self, layout: &RowLayout, singles: &[EntryOffsets], pairs: &[EntryOffsets]) {
        let staged = self.staged;
        let offsets = singles.iter().map(|offsets| &offsets[0]).chain(pairs.as_flattened());
        if layout.name_index_bytes > 0 {
            let column = &mut self.packed.name_indexes[..];
            self.name_bytes = offsets.clone().fold(self.name_bytes, |length, &offset| {
                let index = staged.get_record::<N>(offset).get_server_name_index();
                column[length..length + 4].copy_from_slice(&index.to_le_bytes());
                length + usize::from(index != 0) * layout.get_name_index_bytes()
            });
        }
        if let Some(slice_offset_ms) = self.slice_offset_ms {
            offsets.for_each(|&offset| {
                let record = staged.get_record::<N>(offset);
                if touches_boundary(slice_offset_ms + record.get_start_offset_ms(), record.get_duration_ms()) {
                    self.packed.tags.extend(staged.get_tag::<N>(offset).to_le_bytes());
                }
            });
        }
    }
}

#[inline(never)]
fn list_hot_partitions(items: &[SortItem], output: &mut Vec<(u16, u32)>) {
    let min_count = get_hot_record_count();
    if items.len() >= min_count {
        let mut partitions = Vec::from_iter(items.iter().map(|item| item.get_partition() as u16));
        partitions.sort_unstable();
        let runs = partitions.chunk_by(u16::eq).filter(|run| run.len() >= min_count);
        output.extend(runs.map(|run| (run[0], run.len() as u32)));
    }
}

/// Moves the items of one hot key to the front of `items`, if it finds one. Returns the number of items to write next,
/// and their encoding.
#[inline(never)]
fn gather_hot_key<const N: usize>(items: &mut [SortItem], staged: StagedView) -> (usize, KeyEncoding) {
    let min_count = (items.len() / HOT_KEY_DIVISOR).max(get_hot_record_count());
    for attempt in 1..=MAX_MISS_COUNT {
        let candidate = items[items.len() * attempt / (MAX_MISS_COUNT + 1)];
        if items.iter().filter(|item| item.hash ^ candidate.hash <= 1).count() < min_count {
            continue;
        }
        let record = staged.get_record::<N>(candidate.offset);
        let mut others = Vec::new();
        let mut hot_count = 0;
        for index in 0..items.len() {
            if staged.get_record(items[index].offset).has_same_key(record) {
                items[hot_count] = items[index];
                hot_count += 1;
            } else {
                others.push(items[index]);
            }
        }
        items[hot_count..].copy_from_slice(&others);
        // The key's records can have two inside endpoints.
        if 2 * hot_count >= min_count {
            return (hot_count, KeyEncoding::Shared);
        }
    }
    (items.len(), KeyEncoding::Full)
}
