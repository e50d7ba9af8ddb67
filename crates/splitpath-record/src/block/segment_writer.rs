//! Transposes entries into the columns of one segment, and packs them.

use super::column::COLUMN_CAPACITY;
use super::layout::{
    COMMON_PORTS, ColumnCounts, Columns, HIGH_PORT_SHIFT, IS_INSIDE_SECOND, IS_IPV6, IS_PAIR, IS_SENDER_SECOND,
    PORT_CODE_SHIFT, SegmentHeader, encode_difference,
};
use super::mantissa::{MantissaWriter, PADDING_BYTES};
use crate::{Address, Direction, Record};

#[derive(Clone, Copy, Default)]
pub(super) struct PendingRecord {
    pub attributes_index: u32,
    pub server_name_index: u32,
    pub start_offset_ms: u32,
    pub duration_ms: u32,
    pub byte_count: u64,
    pub packet_count: u64,
}

/// The flow key of a record, as its source and destination, and its direction.
#[derive(Clone, Copy, Default)]
#[repr(align(8))]
pub(super) struct PendingKey {
    addresses: [Address; 2],
    ports: [u16; 2],
    pub protocol: u8,
    direction: Direction,
}

impl PendingKey {
    #[inline(always)]
    pub fn new(record: &Record) -> Self {
        Self {
            addresses: [record.source.address, record.destination.address],
            ports: [record.source.port, record.destination.port],
            protocol: record.protocol,
            direction: record.direction,
        }
    }

    #[inline(always)]
    fn is_reverse_of(&self, other: &Self) -> bool {
        self.addresses[0] == other.addresses[1]
            && self.addresses[1] == other.addresses[0]
            && self.ports == [other.ports[1], other.ports[0]]
            && self.protocol == other.protocol
            && (self.ports[0] != self.ports[1] || self.addresses[0] != self.addresses[1])
    }
}

/// An entry that may still get its second record.
pub(super) struct PendingEntry {
    /// That of the first record.
    pub key: PendingKey,
    pub is_pair: bool,
    records: [PendingRecord; 2],
}

impl PendingEntry {
    #[inline(always)]
    pub fn new(key: &PendingKey, record: &PendingRecord) -> Self {
        Self { key: *key, is_pair: false, records: [*record, PendingRecord::default()] }
    }

    /// Adds `record` and returns true if it is the missing half of this entry.
    #[inline(always)]
    pub fn try_pair(&mut self, key: &PendingKey, record: &PendingRecord) -> bool {
        let is_match = !self.is_pair && self.key.is_reverse_of(key);
        if is_match {
            (self.records[1], self.is_pair) = (*record, true);
        }
        is_match
    }
}

/// The scratch space for packing segments.
pub(super) struct SegmentWriter {
    columns: Box<Columns>,
    mantissas: Box<[u8; COLUMN_CAPACITY * 2 * size_of::<u64>() + PADDING_BYTES]>,
}

impl Default for SegmentWriter {
    fn default() -> Self {
        Self { columns: Columns::allocate(), mantissas: Box::new([0; _]) }
    }
}

impl SegmentWriter {
    /// Appends a segment of 1 to `SEGMENT_ENTRY_COUNT` entries to `output`.
    pub fn write_segment(&mut self, entries: &[PendingEntry], output: &mut Vec<u8>) {
        let (columns, mut mantissas) = (&mut *self.columns, MantissaWriter::new(&mut *self.mantissas));
        let mut header = SegmentHeader { is_ordered_by_end: is_ordered_by_end(entries), ..SegmentHeader::default() };
        let duration_mask = header.get_duration_mask();
        let get_time = |record: &PendingRecord| record.start_offset_ms + (record.duration_ms & duration_mask);
        header.base_time_ms = get_time(&entries[0].records[0]);
        let (mut counts, mut previous_time_ms) = (ColumnCounts::default(), header.base_time_ms);
        for entry in entries {
            let [first, second] = &entry.records;
            write_key(entry, columns, &mut counts);
            columns.time_differences.set_value(counts.entries, encode_difference(get_time(first), previous_time_ms));
            previous_time_ms = get_time(first);
            columns.durations.set_value(counts.entries, first.duration_ms);
            write_record(first, columns, &mut counts, &mut mantissas);
            counts.entries += 1;
            if entry.is_pair {
                let [start_differences, duration_differences] = &mut columns.pair_differences;
                start_differences
                    .set_value(counts.pairs, encode_difference(second.start_offset_ms, first.start_offset_ms));
                duration_differences.set_value(counts.pairs, encode_difference(second.duration_ms, first.duration_ms));
                write_record(second, columns, &mut counts, &mut mantissas);
                counts.pairs += 1;
            }
        }
        let mantissas = mantissas.into_bytes();
        (header.counts, header.mantissa_length) = (counts, mantissas.len());
        postcard::to_extend(&header, output).expect("a Vec accepts any header");
        for (column, value_count, encoding) in columns.iter_stored(&header.counts) {
            column.pack_values(value_count, encoding, output);
        }
        output.extend_from_slice(mantissas);
    }
}

/// Returns whether, in a sample, consecutive entries differ less in `end` than in `start`.
fn is_ordered_by_end(entries: &[PendingEntry]) -> bool {
    const SAMPLE_SIZE: usize = 16;
    let (mut start_distances, mut end_distances) = (0, 0);
    for neighbours in entries.windows(2).take(SAMPLE_SIZE) {
        let [earlier, later] = [neighbours[0].records[0], neighbours[1].records[0]];
        start_distances |= earlier.start_offset_ms.abs_diff(later.start_offset_ms);
        end_distances |=
            (earlier.start_offset_ms + earlier.duration_ms).abs_diff(later.start_offset_ms + later.duration_ms);
    }
    end_distances < start_distances
}

#[inline(always)]
fn write_key(entry: &PendingEntry, columns: &mut Columns, counts: &mut ColumnCounts) {
    let ([source, destination], [source_port, destination_port]) = (&entry.key.addresses, entry.key.ports);
    let is_sender_second = if source_port == destination_port {
        source.as_octets() > destination.as_octets()
    } else {
        source_port > destination_port
    };
    // Without a direction, the endpoint with the higher port is taken as the inside one.
    let is_inside_second =
        (entry.key.direction == Direction::Unknown) | ((entry.key.direction == Direction::Out) == is_sender_second);
    let is_ipv4 = source.is_ipv4() & destination.is_ipv4();
    let low_port = source_port.min(destination_port);
    let port_code: u32 = (0..).zip(COMMON_PORTS).map(|(code, port)| code * u32::from(port == low_port)).sum();
    let flags = u32::from(entry.is_pair) * IS_PAIR
        + u32::from(!is_ipv4) * IS_IPV6
        + u32::from(is_sender_second) * IS_SENDER_SECOND
        + u32::from(is_inside_second) * IS_INSIDE_SECOND;
    let high_port = u32::from(source_port.max(destination_port));
    columns.prefixes.set_value(counts.entries, flags | port_code << PORT_CODE_SHIFT | high_port << HIGH_PORT_SHIFT);
    columns.explicit_ports.set_value(counts.explicit_ports, low_port.into());
    counts.explicit_ports += usize::from(port_code == 0);

    let inside_index = usize::from(is_sender_second != is_inside_second);
    let get_word = |order: usize, word_index: usize| {
        u32::from_be_bytes(entry.key.addresses[inside_index ^ order].0.as_chunks().0[word_index])
    };
    if is_ipv4 {
        for (order, column) in columns.ipv4_addresses.iter_mut().enumerate() {
            column.set_value(counts.count_ipv4_entries(), get_word(order, 3));
        }
    } else {
        for (index, column) in columns.ipv6_words.as_flattened_mut().iter_mut().enumerate() {
            column.set_value(counts.ipv6_entries, get_word(index / 4, index % 4));
        }
        counts.ipv6_entries += 1;
    }
}

#[inline(always)]
fn write_record(
    record: &PendingRecord,
    columns: &mut Columns,
    counts: &mut ColumnCounts,
    mantissas: &mut MantissaWriter,
) {
    let (record_index, has_name) = (counts.count_records(), record.server_name_index != 0);
    columns.attributes.set_value(record_index, record.attributes_index << 1 | u32::from(has_name));
    columns.server_name_indexes.set_value(counts.server_names, record.server_name_index);
    counts.server_names += usize::from(has_name);
    let (byte_length, packet_length) = mantissas.write_counters(record.byte_count, record.packet_count);
    columns.counter_lengths[0].set_value(record_index, byte_length);
    columns.counter_lengths[1].set_value(record_index, packet_length);
}
