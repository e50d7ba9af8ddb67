//! Rebuilds the entries of one row group from its stored columns, eight at a time.

use super::column::{COLUMN_CAPACITY, ColumnBuffer};
use super::layout::{
    COMMON_PORTS, ColumnCounts, Columns, HIGH_PORT_SHIFT, IS_INSIDE_SECOND, IS_IPV6, IS_PAIR, IS_SENDER_SECOND,
    PORT_CODE_SHIFT, RowGroupHeader,
};
use super::mantissa::{MantissaReader, PADDING_BYTES};
use crate::lanes::{LANE_COUNT, count_selected, create_indexes, has_flag, keep_selected, sum_prefixes};
use crate::time::{INTERVAL_MS, SLICE_MS};
use crate::{Address, Endpoint};
use crate::{BlockEntry, BlockRecord};
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, mask32x8, u32x8};
use std::cell::Cell;

/// The first three words of an IPv4-mapped address.
const IPV4_MAPPED_WORDS: [u32; 3] = [0, 0, 0xffff];

/// Decoded entries, whose values are in the ranges of [`BlockRecord`].
///
/// An entry has two *slots*: its two records in order of side, or its only record twice.
pub(super) struct RowGroup {
    pub entry_count: usize,
    pub record_count: usize,
    pub protocols: ColumnBuffer,
    /// Per entry: the first endpoint's port, and the second's in the high 16 bits.
    pub ports: ColumnBuffer,
    /// Per entry and endpoint. The most significant word comes first.
    pub address_words: [[ColumnBuffer; 4]; 2],
    /// Per entry: bit n is the side of slot n.
    pub sides: ColumnBuffer,
    /// Per entry and slot, like the next two.
    pub start_offsets_ms: [ColumnBuffer; 2],
    pub durations_ms: [ColumnBuffer; 2],
    pub record_indexes: [ColumnBuffer; 2],
    /// Per record, like the next two.
    pub attributes_indexes: ColumnBuffer,
    pub server_name_indexes: ColumnBuffer,
    /// The bytes and the packets.
    pub counters: [[u64; COLUMN_CAPACITY]; 2],
}

impl RowGroup {
    /// Returns the ascending endpoints of an entry.
    #[inline(always)]
    fn get_endpoints(&self, entry_index: usize) -> [Endpoint; 2] {
        let mut endpoints = [Endpoint::default(); 2];
        for (side, endpoint) in endpoints.iter_mut().enumerate() {
            let mut address = Address::default();
            for (bytes, words) in address.0.as_chunks_mut().0.iter_mut().zip(&self.address_words[side]) {
                *bytes = words.get_value(entry_index).to_be_bytes();
            }
            *endpoint = Endpoint {
                address,
                port: (self.ports.get_value(entry_index) >> (16 * side)) as u16,
            };
        }
        endpoints
    }

    #[inline(always)]
    fn get_record(&self, entry_index: usize, slot: usize) -> BlockRecord {
        let index = self.record_indexes[slot].get_value(entry_index) as usize % COLUMN_CAPACITY;
        BlockRecord {
            side: (self.sides.get_value(entry_index) >> slot) as u8 & 1,
            start_offset_ms: self.start_offsets_ms[slot].get_value(entry_index),
            duration_ms: self.durations_ms[slot].get_value(entry_index),
            byte_count: self.counters[0][index],
            packet_count: self.counters[1][index],
            attributes_index: self.attributes_indexes.get_value(index),
            server_name_index: self.server_name_indexes.get_value(index),
            remote_as: 0,
        }
    }

    #[inline(always)]
    pub fn get_entry(&self, index: usize) -> BlockEntry {
        let endpoints = self.get_endpoints(index);
        BlockEntry {
            protocol: self.protocols.get_value(index) as u8,
            endpoints,
            is_ipv6: !endpoints.iter().all(|endpoint| endpoint.address.is_ipv4()),
            is_pair: self.record_indexes[0].get_value(index) != self.record_indexes[1].get_value(index),
            remote_as_count: 0,
            records: [self.get_record(index, 0), self.get_record(index, 1)],
        }
    }
}

/// Holds one row group at a time.
pub(super) struct RowGroupReader {
    stored: Box<Columns>,
    decoded: Box<RowGroup>,
}

thread_local! {
    /// A reader has over 100 KiB, whose initialization would cost more than decoding a small block.
    static IDLE_READER: Cell<Option<RowGroupReader>> = const { Cell::new(None) };
}

impl RowGroupReader {
    /// Calls `read_block` with a reader that holds arbitrary values.
    #[inline(always)]
    pub fn with_reused<T>(read_block: impl FnOnce(&mut Self) -> T) -> T {
        let mut reader = IDLE_READER.take().unwrap_or_else(Self::new);
        let result = read_block(&mut reader);
        IDLE_READER.set(Some(reader));
        result
    }

    #[cold]
    fn new() -> Self {
        let zeros = ColumnBuffer::ZEROS;
        Self {
            stored: Columns::allocate(),
            decoded: Box::new(RowGroup {
                entry_count: 0,
                record_count: 0,
                protocols: zeros,
                ports: zeros,
                address_words: [[zeros; _]; _],
                sides: zeros,
                start_offsets_ms: [zeros; _],
                durations_ms: [zeros; _],
                record_indexes: [zeros; _],
                attributes_indexes: zeros,
                server_name_indexes: zeros,
                counters: [[0; _]; _],
            }),
        }
    }

    /// Consumes the row group at the front of `input`. Returns `None` if it is invalid. `protocols` has the protocol
    /// of each attributes index of the block.
    #[inline(never)]
    pub fn load_row_group(
        &mut self,
        input: &mut &[u8],
        protocols: &[u8],
        server_name_count: usize,
    ) -> Option<&RowGroup> {
        let header: RowGroupHeader;
        (header, *input) = postcard::take_from_bytes(input).ok()?;
        if !header.counts.is_valid() {
            return None;
        }
        for (column, value_count, encoding) in self.stored.iter_stored(&header.counts) {
            column.unpack_values(value_count, encoding, input)?;
        }
        let mantissas = *input;
        mantissas.get(..header.mantissa_length.checked_add(PADDING_BYTES)?)?;
        *input = &input[header.mantissa_length..];
        let Self { stored, decoded } = self;
        decoded.entry_count = header.counts.entries;
        decoded.record_count = header.counts.count_records();
        let counts =
            dispatch!(Level::new(), simd => resolve_columns(simd, stored, &header, server_name_count, decoded))?;
        resolve_protocols(protocols, decoded)?;
        let attributes_indexes = decoded.attributes_indexes.list_values(decoded.record_count);
        let max_attributes_index = dispatch!(Level::new(), _ => attributes_indexes.iter().copied().fold(0, u32::max));
        let mut mantissas = MantissaReader::new(mantissas);
        let lengths = &stored.counter_lengths;
        dispatch!(Level::new(), simd => mantissas.read_all_counters(simd, lengths, decoded.record_count, &mut decoded.counters));
        let is_valid = counts == header.counts
            && (max_attributes_index as usize) < protocols.len()
            && mantissas.consumed_length() == header.mantissa_length;
        is_valid.then_some(decoded)
    }
}

/// Returns `None` if an attributes index is out of range.
#[inline(never)]
fn resolve_protocols(protocols: &[u8], decoded: &mut RowGroup) -> Option<()> {
    let record_indexes = decoded.record_indexes[0].list_values(decoded.entry_count);
    for (protocol, &record_index) in decoded
        .protocols
        .list_values_mut(decoded.entry_count)
        .iter_mut()
        .zip(record_indexes)
    {
        *protocol = u32::from(*protocols.get(decoded.attributes_indexes.get_value(record_index as usize) as usize)?);
    }
    Some(())
}

/// Returns how many values the entries take from each column, or `None` if a value is out of range.
#[inline(always)]
fn resolve_columns<S: Simd>(
    simd: S,
    stored: &Columns,
    header: &RowGroupHeader,
    server_name_count: usize,
    decoded: &mut RowGroup,
) -> Option<ColumnCounts> {
    Some(ColumnCounts {
        entries: decoded.entry_count,
        explicit_ports: resolve_ports(simd, stored, decoded),
        ipv6_entries: resolve_addresses(simd, stored, decoded),
        pairs: resolve_slots(simd, stored, header, decoded)?,
        server_names: resolve_dictionary_indexes(simd, stored, server_name_count, decoded)?,
    })
}

#[inline(always)]
fn swap_selected<S: Simd>(mask: mask32x8<S>, first: u32x8<S>, second: u32x8<S>) -> [u32x8<S>; 2] {
    [mask.select(second, first), mask.select(first, second)]
}

/// Inverts the zigzag encoding of a difference.
#[inline(always)]
fn decode_differences<S: Simd>(encoded: u32x8<S>) -> u32x8<S> {
    (encoded >> 1) ^ has_flag(encoded, 1u32).to_vector().cast_unsigned()
}

/// Returns the number of explicit ports.
#[inline(always)]
fn resolve_ports<S: Simd>(simd: S, stored: &Columns, decoded: &mut RowGroup) -> usize {
    let entry_count = decoded.entry_count;
    let mut explicit_count = 0;
    for start in (0..entry_count).step_by(LANE_COUNT) {
        let prefixes = stored.prefixes.load_lanes(simd, start);
        let codes = (prefixes >> PORT_CODE_SHIFT) & (COMMON_PORTS.len() as u32 - 1);
        let is_explicit = codes.simd_eq(0) & create_indexes(simd, start).simd_lt(entry_count as u32);
        let mut low_ports = stored
            .explicit_ports
            .load_lanes(simd, explicit_count)
            .expand(is_explicit)
            & 0xffff;
        explicit_count += count_selected(is_explicit);
        for (code, port) in (0..).zip(COMMON_PORTS) {
            low_ports |= keep_selected(codes.simd_eq(code), u32x8::splat(simd, port.into()));
        }
        decoded
            .ports
            .store_lanes(start, low_ports | (prefixes >> HIGH_PORT_SHIFT) << 16);
    }
    explicit_count
}

/// Also sets the sides. Returns the number of IPv6 entries.
#[inline(always)]
fn resolve_addresses<S: Simd>(simd: S, stored: &Columns, decoded: &mut RowGroup) -> usize {
    let entry_count = decoded.entry_count;
    let mut ipv6_count = 0;
    for start in (0..entry_count).step_by(LANE_COUNT) {
        let prefixes = stored.prefixes.load_below(simd, start, entry_count);
        let is_ipv6 = has_flag(prefixes, IS_IPV6);
        let ports = decoded.ports.load_lanes(simd, start);
        let mut differing_bits = (ports ^ (ports << 16)) >> 16;
        for word_index in 0..4 {
            let mut words = [ports; 2];
            for (index, word) in words.iter_mut().enumerate() {
                *word = stored.ipv6_words[index][word_index]
                    .load_lanes(simd, ipv6_count)
                    .expand(is_ipv6)
                    | match IPV4_MAPPED_WORDS.get(word_index) {
                        Some(&mapped) => keep_selected(!is_ipv6, u32x8::splat(simd, mapped)),
                        None => stored.ipv4_addresses[index]
                            .load_lanes(simd, start - ipv6_count)
                            .expand(!is_ipv6),
                    };
            }
            let [first, second] = swap_selected(has_flag(prefixes, IS_INSIDE_SECOND), words[0], words[1]);
            decoded.address_words[0][word_index].store_lanes(start, first);
            decoded.address_words[1][word_index].store_lanes(start, second);
            differing_bits |= first ^ second;
        }
        ipv6_count += count_selected(is_ipv6);
        let single_sides = keep_selected(has_flag(prefixes, IS_SENDER_SECOND), u32x8::splat(simd, 0b11));
        let sides = has_flag(prefixes, IS_PAIR).select(u32x8::splat(simd, 0b10), single_sides);
        // A flow between identical endpoints has one side only.
        decoded
            .sides
            .store_lanes(start, keep_selected(differing_bits.simd_ne(0), sides));
    }
    ipv6_count
}

/// Returns the number of pairs, or `None` if a time is out of range.
#[inline(always)]
fn resolve_slots<S: Simd>(simd: S, stored: &Columns, header: &RowGroupHeader, decoded: &mut RowGroup) -> Option<usize> {
    let entry_count = decoded.entry_count;
    let mut pair_count = 0;
    let mut time_ms = header.base_time_ms;
    let [mut max_starts_ms, mut max_durations_ms] = [u32x8::splat(simd, 0); 2];
    for start in (0..entry_count).step_by(LANE_COUNT) {
        let indexes = create_indexes(simd, start);
        let is_entry = indexes.cast_signed().simd_lt(entry_count as i32);
        let prefixes = keep_selected(is_entry, stored.prefixes.load_lanes(simd, start));
        let is_pair = has_flag(prefixes, IS_PAIR);
        let is_swapped = has_flag(prefixes, IS_SENDER_SECOND);
        let times_ms = sum_prefixes(decode_differences(stored.time_differences.load_lanes(simd, start))) + time_ms;
        time_ms = times_ms[LANE_COUNT - 1];
        let durations_ms = stored.durations.load_lanes(simd, start);
        let starts_ms = times_ms - (durations_ms & header.get_duration_mask());
        for (first, differences, outputs, maximum) in [
            (
                starts_ms,
                &stored.pair_differences[0],
                &mut decoded.start_offsets_ms,
                &mut max_starts_ms,
            ),
            (
                durations_ms,
                &stored.pair_differences[1],
                &mut decoded.durations_ms,
                &mut max_durations_ms,
            ),
        ] {
            let second = first + decode_differences(differences.load_lanes(simd, pair_count).expand(is_pair));
            *maximum = maximum.max(keep_selected(is_entry, first.max(second)));
            store_slots(outputs, start, swap_selected(is_swapped, first, second));
        }
        let second_indexes = indexes + sum_prefixes(prefixes & IS_PAIR) + pair_count as u32;
        let record_indexes = swap_selected(is_swapped, second_indexes - (prefixes & IS_PAIR), second_indexes);
        store_slots(&mut decoded.record_indexes, start, record_indexes);
        pair_count += count_selected(is_pair);
    }
    (u64::from(max_starts_ms.reduce_max()) < SLICE_MS && u64::from(max_durations_ms.reduce_max()) <= INTERVAL_MS)
        .then_some(pair_count)
}

#[inline(always)]
fn store_slots<S: Simd>(columns: &mut [ColumnBuffer; 2], start: usize, values: [u32x8<S>; 2]) {
    columns[0].store_lanes(start, values[0]);
    columns[1].store_lanes(start, values[1]);
}

/// Returns the number of records with a server name, or `None` if a name's index is out of range.
#[inline(always)]
fn resolve_dictionary_indexes<S: Simd>(
    simd: S,
    stored: &Columns,
    server_name_count: usize,
    decoded: &mut RowGroup,
) -> Option<usize> {
    let record_count = decoded.record_count;
    let mut named_count = 0;
    let mut max_indexes = u32x8::splat(simd, 0);
    for start in (0..record_count).step_by(LANE_COUNT) {
        let attributes = stored.attributes.load_below(simd, start, record_count);
        let has_name = has_flag(attributes, 1u32);
        let name_indexes = stored
            .server_name_indexes
            .load_lanes(simd, named_count)
            .expand(has_name);
        named_count += count_selected(has_name);
        max_indexes = max_indexes.max(name_indexes);
        decoded.server_name_indexes.store_lanes(start, name_indexes);
        decoded.attributes_indexes.store_lanes(start, attributes >> 1);
    }
    ((max_indexes.reduce_max() as usize) < server_name_count).then_some(named_count)
}
