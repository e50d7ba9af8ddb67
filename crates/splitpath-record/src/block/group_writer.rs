//! Sorts and pairs the staged records of a block, and separates those of hot keys.

use super::layout::{EntryShape, IPV4_WORD_COUNT, IPV6_WORD_COUNT, PARTITION_BITS};
use super::page_writer::{EntryRun, PackedPages, PageWriter, StagedSource};
use super::pages::{PagesHeader, compute_seed_check};
use super::pairing::{EntryOffsets, Pairing};
use super::staging::{SortItem, StagedRecords, StagedView};
use crate::PARTITION_COUNT;
use crate::time::INTERVAL_MS;
use splitpath_limits::get_limits;

/// A group has at least this many records on average, and less than twice as many.
const GROUP_RECORD_COUNT: usize = 32;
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
    pub server_name_count: u32,
    pub has_tags: bool,
}

/// The records of one address family, sorted by group.
#[derive(Default)]
struct SortedFamily {
    items: Vec<SortItem>,
    /// The index of each group's first item, and then the number of items.
    starts: Vec<u32>,
    /// A group with this many items is *heavy*. It is searched for hot keys.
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
    family: SortedFamily,
    pairing: Pairing,
    /// The singles and the pairs of one family that have no hot key, and the first partition of each one's group.
    entries: [Vec<EntryOffsets>; 2],
    group_starts: [Vec<u16>; 2],
    pages: PageWriter,
}

impl GroupWriter {
    /// Replaces `packed` with the pages of `block`, which has a record.
    pub fn pack_groups(&mut self, block: &StagedBlock, packed: &mut PackedPages) {
        let record_count = block.families[0].len() + block.families[1].len();
        let group_shift = PARTITION_BITS.saturating_sub((record_count / GROUP_RECORD_COUNT).max(1).ilog2());
        let mut header = PagesHeader {
            name_index_bytes: (u32::BITS - block.server_name_count.leading_zeros()).div_ceil(u16::BITS) as u8 * 2,
            seed_check: compute_seed_check(block.records.hash_seed),
            ..PagesHeader::default()
        };
        let source = &StagedSource {
            staged: block.records.get_view(),
            name_index_bytes: header.name_index_bytes.into(),
            tagged_slice_offset_ms: block.has_tags.then_some((block.slice_start_ms % INTERVAL_MS) as u32),
        };
        packed.clear();
        let hot_partitions = &mut header.hot_partitions;
        self.write_family::<IPV4_WORD_COUNT>(source, &block.families[0], group_shift, hot_partitions, packed);
        self.write_family::<IPV6_WORD_COUNT>(source, &block.families[1], group_shift, hot_partitions, packed);
        packed.write_header(header);
    }

    #[inline(never)]
    fn write_family<const N: usize>(
        &mut self,
        source: &StagedSource,
        items: &[SortItem],
        group_shift: u32,
        hot_partitions: &mut Vec<(u16, u32)>,
        packed: &mut PackedPages,
    ) {
        const MAX_PREFETCHED_COUNT: usize = 128;
        if items.is_empty() {
            return;
        }
        let (family, staged) = (&mut self.family, source.staged);
        family.sort_items(items, group_shift);
        self.entries.iter_mut().for_each(Vec::clear);
        self.group_starts.iter_mut().for_each(Vec::clear);
        let get_shape = |index: usize| EntryShape {
            is_ipv6: N != IPV4_WORD_COUNT,
            is_pair: index == 1,
        };
        for group_index in 0..usize::from(PARTITION_COUNT) >> group_shift {
            let indexes = family.get_indexes(group_index);
            for item in family.items[family.get_indexes(group_index + 1)]
                .iter()
                .take(MAX_PREFETCHED_COUNT)
            {
                staged.prefetch_record::<N>(item.offset);
            }
            let is_heavy = indexes.len() >= family.heavy_item_count;
            let mut items = &mut family.items[indexes];
            // A block's only group has no others to exceed.
            if is_heavy || group_shift == PARTITION_BITS {
                list_hot_partitions(items, hot_partitions);
            }
            while is_heavy && let Some(hot_count) = gather_hot_key::<N>(items, staged) {
                let hot_items;
                (hot_items, items) = items.split_at_mut(hot_count);
                for (index, entries) in self
                    .pairing
                    .list_entries::<N>(hot_items, staged)
                    .into_iter()
                    .enumerate()
                {
                    let run = EntryRun {
                        shape: get_shape(index),
                        entries,
                        group_shift: 0,
                        get_partition: &|_| hot_items[0].get_partition() as u16,
                        has_one_key: true,
                    };
                    self.pages.write_entries(source, &run, packed);
                }
            }
            for (index, entries) in self.pairing.list_entries::<N>(items, staged).into_iter().enumerate() {
                self.entries[index].extend_from_slice(entries);
                self.group_starts[index].resize(self.entries[index].len(), (group_index << group_shift) as u16);
            }
        }
        for (index, (entries, group_starts)) in self.entries.iter().zip(&self.group_starts).enumerate() {
            let run = EntryRun {
                shape: get_shape(index),
                entries,
                group_shift,
                get_partition: &|entry_index| group_starts[entry_index],
                has_one_key: false,
            };
            self.pages.write_entries(source, &run, packed);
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

/// Moves the items of one hot key to the front of `items`, if it finds one, and returns their number.
#[inline(never)]
fn gather_hot_key<const N: usize>(items: &mut [SortItem], staged: StagedView) -> Option<usize> {
    let min_count = (items.len() / HOT_KEY_DIVISOR).max(get_hot_record_count());
    for attempt in 1..=MAX_MISS_COUNT {
        let candidate = *items.get(items.len() * attempt / (MAX_MISS_COUNT + 1))?;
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
            return Some(hot_count);
        }
    }
    None
}
