//! Stages the rows of a [`RecordRun`]: vector instructions compute their words, and one short loop copies those.
//!
//! It covers the rows that need no check, cut or new placement. The result equals that of `BlockWriter::add_record`, which
//! takes the others. See journal/design/vector-staging.md.

use super::attributes_key::{IS_ESTIMATE, LACKS_PACKETS};
use super::placement::{PlacementCache, compute_slot_indexes};
use super::staging::{
    DURATION_SHIFT, HAS_EXTENSION, INSIDE_SECOND_SHIFT, ITEM_HASH_SHIFT, SIDE_SHIFT, SortItem, StagedRecords,
};
use super::writer::BlockWriter;
use super::writer_set::RecordLocation;
use super::{Attributes, AttributesKey, LongKeyTable};
use crate::column_lanes::{GROUP_COUNT, find_ipv4_lanes, load_addresses, load_group};
use crate::key_lanes::{EndpointLanes, KeyLanes};
use crate::lanes::LANE_COUNT;
use crate::prefetch_element;
use crate::quality::{MIN_OVERSIZED_BYTES, MIN_PACKET_BYTES};
use crate::time::{INTERVAL_MS, MINUTE_MS, SLICE_MS};
use crate::{Direction, ROW_CAPACITY, Record, RecordColumns, RecordRun, SelectedRow};
use fearless_simd::prelude::*;
use fearless_simd::{f64x8, mask64x8, u64x8};

/// No block has this key.
const NO_BLOCK: u64 = u64::MAX;
/// Two cache lines.
const ITEM_PREFETCH_DISTANCE: usize = 16;
const IS_IPV6: u64 = 1 << 32;

/// A word for each row of the columns.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct WordColumn([[u64; LANE_COUNT]; GROUP_COUNT]);

impl WordColumn {
    #[inline(always)]
    fn get_word(&self, index: usize) -> u64 {
        self.0.as_flattened()[index]
    }

    #[inline(always)]
    fn store_group<S: Simd>(&mut self, group_index: usize, words: u64x8<S>) {
        words.store_array(&mut self.0[group_index]);
    }
}

pub(crate) struct PreparedRows {
    /// Of a row that a run has twice, only the last direction is prepared.
    directions: [Direction; ROW_CAPACITY],
    /// The part of `attributes_keys` that is not text.
    scalars: [u32; ROW_CAPACITY],
    /// `NO_BLOCK` for a row that `stage_rows` does not accept.
    block_keys: WordColumn,
    attributes_keys: WordColumn,
    slot_indexes: WordColumn,
    /// The bytes in the minute of the start, and in the next one.
    minute_bytes: [WordColumn; 2],
    /// `SortItem::hash`, and `IS_IPV6`.
    hashes: WordColumn,
    /// The staged words. `fields` lacks the attributes.
    ports: WordColumn,
    fields: WordColumn,
    addresses: [WordColumn; 4],
    /// Only set if the columns have AS numbers.
    remote_as_numbers: [u32; ROW_CAPACITY],
    /// In the order of the rows of the latest `stage_rows`.
    locations: [RecordLocation; ROW_CAPACITY],
}

impl Default for PreparedRows {
    fn default() -> Self {
        Self {
            directions: [Direction::Unknown; _],
            scalars: [0; _],
            block_keys: WordColumn::default(),
            attributes_keys: WordColumn::default(),
            slot_indexes: WordColumn::default(),
            minute_bytes: Default::default(),
            hashes: WordColumn::default(),
            ports: WordColumn::default(),
            fields: WordColumn::default(),
            addresses: Default::default(),
            remote_as_numbers: [0; _],
            locations: [RecordLocation::default(); _],
        }
    }
}

#[inline(always)]
fn load_endpoints<S: Simd>(simd: S, columns: &RecordColumns, side: usize, group_index: usize) -> EndpointLanes<S> {
    EndpointLanes {
        ports: load_group(simd, &columns.ports[side], group_index),
        addresses: load_addresses(simd, &columns.addresses[side], group_index),
    }
}

#[inline(always)]
fn swap_lanes<S: Simd>(is_swapped: mask64x8<S>, first: u64x8<S>, second: u64x8<S>) -> [u64x8<S>; 2] {
    [is_swapped.select(second, first), is_swapped.select(first, second)]
}

/// Returns `bit` in the lanes of `mask`, and 0 in the others.
#[inline(always)]
fn to_bits<S: Simd>(mask: mask64x8<S>, bit: u64) -> u64x8<S> {
    mask.to_vector().cast_unsigned() & bit
}

/// Returns the number of each period of `period_ms` that contains a valid time.
#[inline(always)]
fn divide_times<S: Simd>(times_ms: f64x8<S>, period_ms: u64) -> u64x8<S> {
    // The half keeps a multiple of `period_ms` from being rounded down to the previous period.
    ((times_ms + 0.5) * (1.0 / period_ms as f64)).to_int()
}

impl PreparedRows {
    /// Prepares the at most `ROW_CAPACITY` rows of `run`. Those that start before `watermark_ms` are late.
    #[inline(always)]
    pub fn prepare_run<S: Simd>(
        &mut self,
        simd: S,
        run: RecordRun,
        watermark_ms: u64,
        hash_seed: u64,
        long_keys: &mut LongKeyTable,
    ) {
        let RecordRun { columns, rows, .. } = run;
        rows.iter().for_each(|row| self.directions[row.index()] = row.direction);
        self.pack_scalars(columns);
        if columns.has_as_numbers {
            self.select_remote_as_numbers(columns);
        }
        if !run.text.is_empty() {
            for index in rows.iter().map(|row| row.index()) {
                let text_key = run.pack_texts(index).unwrap_or_else(|| {
                    let [app_protocol, content_type] = [columns.app_protocols[index], columns.content_types[index]];
                    long_keys.intern_texts(run.get_text(app_protocol), run.get_text(content_type))
                });
                self.attributes_keys.0.as_flattened_mut()[index] = text_key.0;
            }
        }
        let mut group_bits = (rows.iter()).fold(0_u16, |bits, row| bits | 1 << (row.index() / LANE_COUNT));
        while group_bits != 0 {
            let group_index = group_bits.trailing_zeros() as usize % GROUP_COUNT;
            self.prepare_placements(simd, run, group_index, watermark_ms);
            self.prepare_words(simd, columns, group_index, hash_seed);
            group_bits &= group_bits - 1;
        }
    }

    /// A loop over the whole capacity compiles to a few vector instructions.
    #[inline(always)]
    fn pack_scalars(&mut self, columns: &RecordColumns) {
        for index in 0..ROW_CAPACITY {
            let key = AttributesKey::from_scalars(Attributes::pack_scalars(&Record {
                protocol: columns.protocols[index],
                tcp_flags: columns.tcp_flags[index],
                direction: self.directions[index],
                role: columns.roles[index],
                is_bypassed: columns.is_bypassed[index],
                ..Record::default()
            }));
            self.scalars[index] = key.0 as u32 | (IS_ESTIMATE as u32 * u32::from(columns.is_estimate[index]));
        }
    }

    /// `Record::get_remote_as` for the whole capacity, in a form that compiles to vector instructions.
    #[inline(always)]
    fn select_remote_as_numbers(&mut self, columns: &RecordColumns) {
        for index in 0..ROW_CAPACITY {
            let get_mask = |direction| u32::from(self.directions[index] == direction).wrapping_neg();
            self.remote_as_numbers[index] = columns.as_numbers[0][index] & get_mask(Direction::In)
                | columns.as_numbers[1][index] & get_mask(Direction::Out);
        }
    }

    #[inline(always)]
    fn prepare_placements<S: Simd>(&mut self, simd: S, run: RecordRun, group_index: usize, watermark_ms: u64) {
        let starts_ms = load_group(simd, &run.columns.start_ms, group_index);
        let ends_ms = load_group(simd, &run.columns.end_ms, group_index);
        let byte_counts = load_group(simd, &run.columns.byte_counts, group_index);
        let packet_counts = load_group(simd, &run.columns.packet_counts, group_index);
        let float_starts_ms: f64x8<S> = starts_ms.to_float();
        let minute_ends_ms = (divide_times(float_starts_ms, MINUTE_MS) + 1) * MINUTE_MS;
        let interval_ends_ms = (divide_times(float_starts_ms, INTERVAL_MS) + 1) * INTERVAL_MS;
        // These counts exclude `may_be_impossible`.
        let is_accepted = (byte_counts | packet_counts).simd_lt(MIN_OVERSIZED_BYTES)
            & (byte_counts.simd_ge(packet_counts * MIN_PACKET_BYTES)
                | packet_counts.simd_eq(1) & byte_counts.simd_gt(0))
            & ends_ms.simd_le(interval_ends_ms.min(minute_ends_ms + MINUTE_MS))
            & starts_ms.simd_ge(SLICE_MS);
        let block_keys = divide_times(float_starts_ms, SLICE_MS) << 1 | to_bits(starts_ms.simd_lt(watermark_ms), 1);
        let mut attributes_keys =
            load_group(simd, &self.scalars, group_index) | to_bits(packet_counts.simd_eq(0), LACKS_PACKETS);
        if !run.text.is_empty() {
            attributes_keys |= u64x8::load_array(simd, self.attributes_keys.0[group_index]);
        }
        self.block_keys
            .store_group(group_index, block_keys | to_bits(!is_accepted, NO_BLOCK));
        self.attributes_keys.store_group(group_index, attributes_keys);
        self.slot_indexes
            .store_group(group_index, compute_slot_indexes(block_keys, attributes_keys));
        // The product is below 2^53, so the quotient is rounded like that of integers.
        let products: f64x8<S> = (byte_counts * (minute_ends_ms - starts_ms)).to_float();
        let durations_ms: f64x8<S> = (ends_ms - starts_ms).to_float();
        let first_bytes = ends_ms
            .simd_gt(minute_ends_ms)
            .select((products / durations_ms).to_int(), byte_counts);
        self.minute_bytes[0].store_group(group_index, first_bytes);
        self.minute_bytes[1].store_group(group_index, byte_counts - first_bytes);
    }

    #[inline(always)]
    fn prepare_words<S: Simd>(&mut self, simd: S, columns: &RecordColumns, group_index: usize, hash_seed: u64) {
        let source = load_endpoints(simd, columns, 0, group_index);
        let destination = load_endpoints(simd, columns, 1, group_index);
        let ([source_front, source_back], [destination_front, destination_back]) =
            (source.addresses, destination.addresses);
        let is_ipv4 = find_ipv4_lanes(source.addresses) & find_ipv4_lanes(destination.addresses);
        let has_greater_address = source_front.swap_bytes().simd_gt(destination_front.swap_bytes())
            | source_front.simd_eq(destination_front) & source_back.swap_bytes().simd_gt(destination_back.swap_bytes());
        let is_sender_second =
            source.ports.simd_gt(destination.ports) | source.ports.simd_eq(destination.ports) & has_greater_address;
        let ports = swap_lanes(is_sender_second, source.ports, destination.ports);
        let fronts = swap_lanes(is_sender_second, source_front, destination_front);
        let backs = swap_lanes(is_sender_second, source_back, destination_back);
        let get_endpoints = |index: usize| EndpointLanes {
            ports: ports[index],
            addresses: [fronts[index], backs[index]],
        };
        let scalars = load_group(simd, &self.scalars, group_index);
        let keys = KeyLanes::new(scalars & 0xff, [get_endpoints(0), get_endpoints(1)]);
        let directions = scalars >> 16 & 3;
        let is_inside_second =
            directions.simd_eq(Direction::Unknown as u64) | directions.simd_eq(Direction::In as u64) ^ is_sender_second;
        let [inside_back, outside_back] = swap_lanes(is_inside_second, backs[0].swap_bytes(), backs[1].swap_bytes());
        let mut first_words = inside_back & u64::from(u32::MAX) | outside_back << 32;
        let mut hashes = first_words;
        if is_ipv4.any_true() {
            hashes = keys.hash_ipv4_keys(hash_seed);
        }
        if is_ipv4.any_false() {
            let [inside_front, outside_front] =
                swap_lanes(is_inside_second, fronts[0].swap_bytes(), fronts[1].swap_bytes());
            hashes = is_ipv4.select(hashes, keys.hash_ipv6_keys(hash_seed));
            first_words = is_ipv4.select(first_words, inside_front);
            // `Endpoint` orders two addresses of different families by their octets.
            let is_mixed = find_ipv4_lanes(source.addresses) ^ find_ipv4_lanes(destination.addresses);
            let block_keys = u64x8::load_array(simd, self.block_keys.0[group_index]);
            (self.block_keys).store_group(
                group_index,
                block_keys | to_bits(is_mixed & source.ports.simd_eq(destination.ports), NO_BLOCK),
            );
            self.addresses[1].store_group(group_index, inside_back);
            self.addresses[2].store_group(group_index, outside_front);
            self.addresses[3].store_group(group_index, outside_back);
        }
        let hashes = hashes >> ITEM_HASH_SHIFT & u64::from(u32::MAX - 1);
        self.hashes.store_group(
            group_index,
            hashes | to_bits(is_sender_second, 1) | to_bits(!is_ipv4, IS_IPV6),
        );
        self.addresses[0].store_group(group_index, first_words);
        self.ports.store_group(group_index, ports[0] | ports[1] << 16);
        let starts_ms = load_group(simd, &columns.start_ms, group_index);
        let durations_ms = load_group(simd, &columns.end_ms, group_index) - starts_ms;
        let sides = to_bits(is_sender_second, 1 << SIDE_SHIFT) | to_bits(is_inside_second, 1 << INSIDE_SECOND_SHIFT);
        self.fields
            .store_group(group_index, starts_ms + (durations_ms << DURATION_SHIFT | sides));
    }

    /// Returns `None` if `row` is prepared in another direction.
    pub fn find_attributes_key(&self, row: SelectedRow) -> Option<AttributesKey> {
        (self.directions[row.index()] == row.direction)
            .then(|| AttributesKey(self.attributes_keys.get_word(row.index())))
    }

    /// Stages the leading rows of `run`, without their names, and returns their locations. It also stops where a list
    /// has to grow, so that the loop has no call and keeps its values in registers. `HAS_REMOTE_AS` is the columns'
    /// `has_as_numbers`.
    #[inline(never)]
    pub(super) fn stage_rows<const HAS_REMOTE_AS: bool>(
        &mut self,
        RecordRun { columns, rows, .. }: RecordRun,
        placements: &mut PlacementCache,
        writers: &mut [BlockWriter],
        records: &mut StagedRecords,
    ) -> &[RecordLocation] {
        let rows = &rows[..rows.len().min(ROW_CAPACITY)];
        records.has_remote_as |= HAS_REMOTE_AS;
        let staged_count = records.append_records(
            rows.len(),
            #[inline(always)]
            |words| {
                for (position, &row) in rows.iter().enumerate() {
                    let index = row.index();
                    let (block_key, attributes_key) =
                        (self.block_keys.get_word(index), self.attributes_keys.get_word(index));
                    let Some(slot) =
                        (placements.match_slot(self.slot_indexes.get_word(index), block_key, attributes_key))
                            .filter(|_| self.directions[index] == row.direction)
                    else {
                        return position;
                    };
                    let (hash, offset, writer_index) =
                        (self.hashes.get_word(index), words.word_count, slot.writer_index);
                    let items = writers[writer_index as usize].get_items(hash & IS_IPV6 != 0);
                    if items.len() == items.capacity() {
                        return position;
                    }
                    prefetch_element(items, items.len() + ITEM_PREFETCH_DISTANCE);
                    items.push(SortItem {
                        hash: hash as u32,
                        offset,
                    });
                    self.locations[position] = RecordLocation {
                        writer_index,
                        record_offset: offset,
                    };
                    slot.byte_sums[0] += self.minute_bytes[0].get_word(index);
                    slot.byte_sums[1] += self.minute_bytes[1].get_word(index);
                    let (ports, fields) = (
                        self.ports.get_word(index),
                        self.fields.get_word(index).wrapping_add(slot.attributes.0)
                            | (u64::from(HAS_REMOTE_AS) * HAS_EXTENSION),
                    );
                    let (packets, bytes) = (columns.packet_counts[index], columns.byte_counts[index]);
                    let get_address = |word_index: usize| self.addresses[word_index].get_word(index);
                    if hash & IS_IPV6 == 0 {
                        words.write_words([ports, fields, packets, bytes, get_address(0)]);
                    } else {
                        let [first, second, third, fourth] =
                            [get_address(0), get_address(1), get_address(2), get_address(3)];
                        words.write_words([ports, fields, packets, bytes, first, second, third, fourth]);
                    }
                    if HAS_REMOTE_AS {
                        words.write_words([self.remote_as_numbers[index].into()]);
                    }
                }
                rows.len()
            },
        );
        &self.locations[..staged_count]
    }
}
