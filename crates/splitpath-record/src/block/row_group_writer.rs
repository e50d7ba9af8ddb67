//! Transposes staged records into the columns of one row group, and packs them.
//!
//! The first loop sorts the indexes of entries into lists without a branch. Each later loop takes one list, so that
//! none depends on whether an entry is a pair or IPv6.

use super::column::{COLUMN_CAPACITY, ColumnBuffer};
use super::layout::{
    COMMON_PORTS, ColumnCounts, Columns, HIGH_PORT_SHIFT, IS_INSIDE_SECOND, IS_IPV6, IS_PAIR, IS_SENDER_SECOND,
    PORT_CODE_SHIFT, ROW_GROUP_ENTRY_COUNT, RowGroupHeader, encode_difference,
};
use super::mantissa::{MantissaWriter, PADDING_BYTES};
use super::pairing::PairingTable;
use super::staging::{RecordRing, RingView, SECOND_HALF, StagedRecord, StagedReferences, UNPAIRED};
use crate::Direction;
use std::ops::Range;

/// In records. Those that are packed have usually left the L2 cache.
const PREFETCH_DISTANCE: usize = 64;

/// Indexes into the ring.
struct IndexLists {
    /// The first record of each entry.
    entries: ColumnBuffer,
    /// Twice the index, plus 1 if the destination is the inside endpoint. For IPv4 entries, then for IPv6 entries.
    addresses: [ColumnBuffer; 2],
    pairs: ColumnBuffer,
    records: ColumnBuffer,
}

/// The scratch space for packing row groups.
pub(super) struct RowGroupWriter {
    lists: Box<IndexLists>,
    columns: Box<Columns>,
    mantissas: Box<[u8; COLUMN_CAPACITY * 2 * size_of::<u64>() + PADDING_BYTES]>,
}

impl Default for RowGroupWriter {
    fn default() -> Self {
        let zeros = ColumnBuffer::ZEROS;
        let lists = Box::new(IndexLists {
            entries: zeros,
            addresses: [zeros; _],
            pairs: zeros,
            records: zeros,
        });
        Self {
            lists,
            columns: Columns::allocate(),
            mantissas: Box::new([0; _]),
        }
    }
}

impl RowGroupWriter {
    /// Appends a row group with the first entries of `unpacked`, if it has any, and removes them from that range.
    /// Returns their number.
    pub fn write_row_group(
        &mut self,
        ring: &mut RecordRing,
        unpacked: &mut Range<usize>,
        pairing: &mut PairingTable,
        output: &mut Vec<u8>,
    ) -> usize {
        let ((records, references), mut entry_count) = (&ring.borrow_with_references(), 0);
        while entry_count < ROW_GROUP_ENTRY_COUNT
            && let Some(index) = unpacked.next()
        {
            self.lists.entries.set_value(entry_count, index as u32);
            entry_count += usize::from(references[index].partner_distance != SECOND_HALF);
        }
        if entry_count == 0 {
            return 0;
        }
        let mut header = RowGroupHeader::default();
        header.counts.entries = entry_count;
        self.write_keys(records, references, &mut header.counts);
        self.write_times(records, &mut header);
        self.write_addresses(records, &header.counts);
        self.write_pairs(records, references, header.counts.pairs, pairing);
        self.write_records(records, references, &mut header);
        postcard::to_extend(&header, output).expect("a Vec accepts any header");
        for (column, value_count, encoding) in self.columns.iter_stored(&header.counts) {
            column.pack_values(value_count, encoding, output);
        }
        output.extend_from_slice(&self.mantissas[..header.mantissa_length]);
        entry_count
    }

    /// Writes the prefixes and ports, and fills the other index lists.
    #[inline(never)]
    fn write_keys(
        &mut self,
        records: &RingView,
        references: &RingView<StagedReferences>,
        total_counts: &mut ColumnCounts,
    ) {
        let (lists, columns, mut counts) = (&mut *self.lists, &mut *self.columns, ColumnCounts::default());
        for &index in lists.entries.list_values(total_counts.entries) {
            let (record, partner_distance) = (&records[index as usize], references[index as usize].partner_distance);
            records.prefetch_record(index as usize + PREFETCH_DISTANCE);
            records.prefetch_record((index + partner_distance) as usize);
            references.prefetch_record((index + partner_distance) as usize);
            let ([source, destination], [source_port, destination_port]) = (&record.addresses, record.ports);
            let is_sender_second = if source_port == destination_port {
                source.as_octets() > destination.as_octets()
            } else {
                source_port > destination_port
            };
            // Without a direction, the endpoint with the higher port is taken as the inside one.
            let is_inside_second =
                (record.direction == Direction::Unknown) | ((record.direction == Direction::Out) == is_sender_second);
            let is_ipv6 = !(source.is_ipv4() & destination.is_ipv4());
            let is_pair = partner_distance != UNPAIRED;
            let low_port = source_port.min(destination_port);
            let port_code: u32 = (0..)
                .zip(COMMON_PORTS)
                .map(|(code, port)| code * u32::from(port == low_port))
                .sum();
            let flags = u32::from(is_pair) * IS_PAIR
                + u32::from(is_ipv6) * IS_IPV6
                + u32::from(is_sender_second) * IS_SENDER_SECOND
                + u32::from(is_inside_second) * IS_INSIDE_SECOND;
            let high_port = u32::from(source_port.max(destination_port));
            columns.prefixes.set_value(
                counts.entries,
                flags | port_code << PORT_CODE_SHIFT | high_port << HIGH_PORT_SHIFT,
            );
            columns.explicit_ports.set_value(counts.explicit_ports, low_port.into());
            let address_index = index << 1 | u32::from(is_sender_second != is_inside_second);
            lists.addresses[0].set_value(counts.count_ipv4_entries(), address_index);
            lists.addresses[1].set_value(counts.ipv6_entries, address_index);
            lists.pairs.set_value(counts.pairs, index);
            lists.records.set_value(counts.count_records(), index);
            lists
                .records
                .set_value(counts.count_records() + 1, index + partner_distance);
            counts.entries += 1;
            counts.explicit_ports += usize::from(port_code == 0);
            counts.ipv6_entries += usize::from(is_ipv6);
            counts.pairs += usize::from(is_pair);
        }
        *total_counts = counts;
    }

    #[inline(never)]
    fn write_times(&mut self, records: &RingView, header: &mut RowGroupHeader) {
        let (indexes, columns) = (
            self.lists.entries.list_values(header.counts.entries),
            &mut *self.columns,
        );
        header.is_ordered_by_end = is_ordered_by_end(records, indexes);
        let duration_mask = header.get_duration_mask();
        let get_time = |record: &StagedRecord| u32::from(record.start_offset_ms) + (record.duration_ms & duration_mask);
        header.base_time_ms = get_time(&records[indexes[0] as usize]);
        let mut previous_time_ms = header.base_time_ms;
        for (entry_index, &index) in indexes.iter().enumerate() {
            let record = &records[index as usize];
            let time_ms = get_time(record);
            columns.durations.set_value(entry_index, record.duration_ms);
            columns
                .time_differences
                .set_value(entry_index, encode_difference(time_ms, previous_time_ms));
            previous_time_ms = time_ms;
        }
    }

    #[inline(never)]
    fn write_addresses(&mut self, records: &RingView, counts: &ColumnCounts) {
        let ([ipv4_indexes, ipv6_indexes], columns) = (&self.lists.addresses, &mut *self.columns);
        let get_word = |address_index: u32, order: usize, word_index: usize| {
            let address = &records[address_index as usize / 2].addresses[(address_index as usize % 2) ^ order];
            u32::from_be_bytes(address.0.as_chunks().0[word_index])
        };
        for (value_index, &address_index) in ipv4_indexes.list_values(counts.count_ipv4_entries()).iter().enumerate() {
            for (order, column) in columns.ipv4_addresses.iter_mut().enumerate() {
                column.set_value(value_index, get_word(address_index, order, 3));
            }
        }
        for (value_index, &address_index) in ipv6_indexes.list_values(counts.ipv6_entries).iter().enumerate() {
            for (index, column) in columns.ipv6_words.as_flattened_mut().iter_mut().enumerate() {
                column.set_value(value_index, get_word(address_index, index / 4, index % 4));
            }
        }
    }

    #[inline(never)]
    fn write_pairs(
        &mut self,
        records: &RingView,
        references: &RingView<StagedReferences>,
        pair_count: usize,
        pairing: &mut PairingTable,
    ) {
        let [start_differences, duration_differences] = &mut self.columns.pair_differences;
        let (mut distances, window_record_count) = (pairing.distances, pairing.window_record_count);
        for (pair_index, &index) in self.lists.pairs.list_values(pair_count).iter().enumerate() {
            let (first, partner_distance) = (&records[index as usize], references[index as usize].partner_distance);
            let second = &records[(index + partner_distance) as usize];
            let start_difference = encode_difference(second.start_offset_ms.into(), first.start_offset_ms.into());
            start_differences.set_value(pair_index, start_difference);
            duration_differences.set_value(pair_index, encode_difference(second.duration_ms, first.duration_ms));
            distances.count_pair(partner_distance as usize, window_record_count);
        }
        pairing.distances = distances;
    }

    #[inline(never)]
    fn write_records(
        &mut self,
        records: &RingView,
        references: &RingView<StagedReferences>,
        header: &mut RowGroupHeader,
    ) {
        let (columns, mut mantissas) = (&mut *self.columns, MantissaWriter::new(&mut *self.mantissas));
        let mut name_count = 0;
        for (record_index, &index) in self
            .lists
            .records
            .list_values(header.counts.count_records())
            .iter()
            .enumerate()
        {
            let record = &records[index as usize];
            let name_index = references[index as usize].server_name_index;
            let has_name = name_index != 0;
            columns
                .attributes
                .set_value(record_index, record.attributes_index << 1 | u32::from(has_name));
            columns.server_name_indexes.set_value(name_count, name_index);
            name_count += usize::from(has_name);
            let (byte_length, packet_length) = mantissas.write_counters(record.byte_count, record.packet_count);
            columns.counter_lengths[0].set_value(record_index, byte_length);
            columns.counter_lengths[1].set_value(record_index, packet_length);
        }
        (header.counts.server_names, header.mantissa_length) = (name_count, mantissas.into_bytes().len());
    }
}

/// Returns whether, in a sample, consecutive entries differ less in `end` than in `start`.
fn is_ordered_by_end(records: &RingView, indexes: &[u32]) -> bool {
    const SAMPLE_SIZE: usize = 16;
    let (mut start_distances, mut end_distances) = (0, 0);
    for neighbours in indexes.windows(2).take(SAMPLE_SIZE) {
        let [earlier, later] = [&records[neighbours[0] as usize], &records[neighbours[1] as usize]];
        let get_end = |record: &StagedRecord| u32::from(record.start_offset_ms) + record.duration_ms;
        start_distances |= u32::from(earlier.start_offset_ms.abs_diff(later.start_offset_ms));
        end_distances |= get_end(earlier).abs_diff(get_end(later));
    }
    end_distances < start_distances
}
