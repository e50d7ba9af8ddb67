//! Sorts and pairs the staged records of a block, and separates those of hot keys.

use super::layout::{EntryShape, IPV4_WORD_COUNT, IPV6_WORD_COUNT, PARTITION_BITS};
use super::page_writer::{EntryRun, PackedPages, PageWriter, StagedSource};
use super::pages::{PagesHeader, compute_seed_check};
use super::pairing::{EntryOffsets, Pairing};
use super::sorted_entries::{SortedEntries, get_partition};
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

/// Returns the number of a block's records from which a key or a partition is hot.
fn get_hot_record_count() -> usize {
    (get_limits().hot_key_entry_count / 8).max(3)
}

/// Scratch space for all blocks of a tap.
#[derive(Default)]
pub(super) struct GroupWriter {
    pairing: Pairing,
    /// The singles and the pairs of one family.
    sorted: [SortedEntries; 2],
    hot_entries: Vec<EntryOffsets>,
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
            has_remote_as: block.records.has_remote_as,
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
        if items.is_empty() {
            return;
        }
        let staged = source.staged;
        (self.pairing).list_entries::<N>(items, group_shift, staged, &mut self.sorted);
        let get_shape = |index: usize| EntryShape {
            is_ipv6: N != IPV4_WORD_COUNT,
            is_pair: index == 1,
            remote_as_count: u8::from(source.has_remote_as) * (1 + index as u8),
        };
        let group_count = usize::from(PARTITION_COUNT) >> group_shift;
        let heavy_record_count = items.len() / group_count + get_hot_record_count();
        for group_index in 0..group_count {
            let is_heavy = count_records(&self.sorted, group_index) >= heavy_record_count;
            // A block's only group has no others to exceed.
            if is_heavy || group_count == 1 {
                list_hot_partitions(&self.sorted, group_index, group_shift, hot_partitions);
            }
            while is_heavy && let Some(hot) = find_hot_key::<N>(&self.sorted, group_index, staged) {
                let record = staged.get_record::<N>(hot.offset);
                for (index, sorted) in self.sorted.iter_mut().enumerate() {
                    sorted.remove_entries(group_index, &mut self.hot_entries, |[offset, _], hash| {
                        hash ^ hot.hash <= 1 && staged.get_record(offset).has_same_key(record)
                    });
                    let run = EntryRun {
                        shape: get_shape(index),
                        entries: &self.hot_entries,
                        group_shift: 0,
                        get_partition: &|_| get_partition(hot.hash) as u16,
                        has_one_key: true,
                    };
                    self.pages.write_entries(source, &run, packed);
                }
            }
        }
        for (index, sorted) in self.sorted.iter_mut().enumerate() {
            let (entries, hashes) = sorted.join_groups();
            let run = EntryRun {
                shape: get_shape(index),
                entries,
                group_shift,
                get_partition: &|entry_index| get_partition(hashes[entry_index]) as u16,
                has_one_key: false,
            };
            self.pages.write_entries(source, &run, packed);
        }
    }
}

#[inline(always)]
fn count_records([singles, pairs]: &[SortedEntries; 2], group_index: usize) -> usize {
    singles.count_entries(group_index) + 2 * pairs.count_entries(group_index)
}

#[inline(never)]
fn list_hot_partitions(
    sorted: &[SortedEntries; 2],
    group_index: usize,
    group_shift: u32,
    output: &mut Vec<(u16, u32)>,
) {
    let min_count = get_hot_record_count();
    if count_records(sorted, group_index) >= min_count {
        let first_partition = group_index << group_shift;
        let mut record_counts = vec![0; 1 << group_shift];
        for (sorted, record_count) in sorted.iter().zip(1..) {
            let (_, hashes) = sorted.get_group(group_index);
            (hashes.iter()).for_each(|&hash| record_counts[get_partition(hash) - first_partition] += record_count);
        }
        let partitions = (first_partition as u16..).zip(record_counts);
        output.extend(partitions.filter(|&(_, record_count)| record_count as usize >= min_count));
    }
}

/// Returns a record of a hot key in the group, if it finds one.
#[inline(never)]
fn find_hot_key<const N: usize>(
    sorted: &[SortedEntries; 2],
    group_index: usize,
    staged: StagedView,
) -> Option<SortItem> {
    let min_count = (count_records(sorted, group_index) / HOT_KEY_DIVISOR).max(get_hot_record_count());
    let [singles, pairs] = sorted.each_ref().map(|sorted| sorted.get_group(group_index));
    let (entries, hashes) = if singles.0.len() > 2 * pairs.0.len() {
        singles
    } else {
        pairs
    };
    (1..=MAX_MISS_COUNT).find_map(|attempt| {
        let index = entries.len() * attempt / (MAX_MISS_COUNT + 1);
        let ([offset, _], hash) = (*entries.get(index)?, hashes[index]);
        let count_hashes = |hashes: &[u32]| hashes.iter().filter(|&&other| other ^ hash <= 1).count();
        let record = staged.get_record::<N>(offset);
        let records = singles
            .0
            .iter()
            .map(|offsets| &offsets[0])
            .chain(pairs.0.as_flattened());
        let mut equal_records = records.filter(|&&other| staged.get_record(other).has_same_key(record));
        // The key's records can have two inside endpoints.
        let is_hot = count_hashes(singles.1) + 2 * count_hashes(pairs.1) >= min_count
            && equal_records.nth(min_count.div_ceil(2) - 1).is_some();
        is_hot.then_some(SortItem { hash, offset })
    })
}
