//! Rebuilds the entries of one segment from its columns.

use super::layout::{
    COMMON_PORTS, ColumnCounts, Columns, HIGH_PORT_SHIFT, IS_INSIDE_SECOND, IS_IPV6, IS_PAIR, IS_SENDER_SECOND,
    PORT_CODE_SHIFT, SegmentHeader, decode_difference,
};
use super::mantissa::{MantissaReader, PADDING_BYTES};
use super::{BlockEntry, BlockRecord};
use crate::{Address, Endpoint};

pub(super) struct Segment<'a> {
    pub header: SegmentHeader,
    columns: &'a Columns,
    mantissas: &'a [u8],
}

impl<'a> Segment<'a> {
    /// Consumes the segment at the front of `input`, and unpacks it into `columns`. Returns `None` if it is invalid.
    pub fn unpack<'input: 'a>(input: &mut &'input [u8], columns: &'a mut Columns) -> Option<Self> {
        let header: SegmentHeader;
        (header, *input) = postcard::take_from_bytes(input).ok()?;
        if !header.counts.is_valid() {
            return None;
        }
        for (column, value_count, encoding) in columns.iter_stored(&header.counts) {
            column.unpack_values(value_count, encoding, input)?;
        }
        let mantissas = input.get(..header.mantissa_length.checked_add(PADDING_BYTES)?)?;
        *input = &input[header.mantissa_length..];
        Some(Self { header, columns, mantissas })
    }

    #[inline(always)]
    pub fn create_reader(&self) -> SegmentReader<'a> {
        SegmentReader {
            columns: self.columns,
            mantissas: MantissaReader::new(self.mantissas),
            counts: ColumnCounts::default(),
            duration_mask: self.header.get_duration_mask(),
            time_ms: self.header.base_time_ms,
        }
    }
}

pub(super) struct SegmentReader<'a> {
    columns: &'a Columns,
    mantissas: MantissaReader<'a>,
    counts: ColumnCounts,
    duration_mask: u32,
    time_ms: u32,
}

impl SegmentReader<'_> {
    /// Passes all of the next entry but its protocol to `visit_entry`, which checks the ranges of its values.
    /// `visit_entry` is inlined for each address family and record count, so that its own branches on them vanish.
    #[inline(always)]
    pub fn visit_next<T>(&mut self, visit_entry: impl FnOnce(BlockEntry) -> T) -> T {
        let prefix = self.columns.prefixes.get_value(self.counts.entries);
        match (prefix & IS_IPV6 != 0, prefix & IS_PAIR != 0) {
            (false, false) => visit_entry(self.read_entry(prefix, false, false)),
            (false, true) => visit_entry(self.read_entry(prefix, false, true)),
            (true, false) => visit_entry(self.read_entry(prefix, true, false)),
            (true, true) => visit_entry(self.read_entry(prefix, true, true)),
        }
    }

    #[inline(always)]
    fn read_entry(&mut self, prefix: u32, is_ipv6: bool, is_pair: bool) -> BlockEntry {
        let columns = self.columns;
        let mut entry =
            BlockEntry { endpoints: self.read_endpoints(prefix, is_ipv6), is_pair, ..BlockEntry::default() };
        self.time_ms = decode_difference(columns.time_differences.get_value(self.counts.entries), self.time_ms);
        let duration_ms = columns.durations.get_value(self.counts.entries);
        let start_offset_ms = self.time_ms.wrapping_sub(duration_ms & self.duration_mask);
        let side = u8::from(prefix & IS_SENDER_SECOND != 0);
        entry.records[0] = self.read_record(side, start_offset_ms, duration_ms);
        self.counts.entries += 1;
        if is_pair {
            let [start_differences, duration_differences] = &columns.pair_differences;
            entry.records[1] = self.read_record(
                side ^ 1,
                decode_difference(start_differences.get_value(self.counts.pairs), start_offset_ms),
                decode_difference(duration_differences.get_value(self.counts.pairs), duration_ms),
            );
            self.counts.pairs += 1;
        }
        entry
    }

    #[inline(always)]
    fn read_endpoints(&mut self, prefix: u32, is_ipv6: bool) -> [Endpoint; 2] {
        let (columns, counts) = (self.columns, &mut self.counts);
        let common_port = COMMON_PORTS[(prefix >> PORT_CODE_SHIFT) as usize % COMMON_PORTS.len()];
        let explicit_port = columns.explicit_ports.get_value(counts.explicit_ports) as u16;
        let low_port = std::hint::select_unpredictable(common_port == 0, explicit_port, common_port);
        counts.explicit_ports += usize::from(common_port == 0);
        let inside_index = usize::from(prefix & IS_INSIDE_SECOND != 0);
        let endpoints = [
            Endpoint { address: read_address(columns, counts, inside_index, is_ipv6), port: low_port },
            Endpoint {
                address: read_address(columns, counts, inside_index ^ 1, is_ipv6),
                port: (prefix >> HIGH_PORT_SHIFT) as u16,
            },
        ];
        counts.ipv6_entries += usize::from(is_ipv6);
        endpoints
    }

    #[inline(always)]
    fn read_record(&mut self, side: u8, start_offset_ms: u32, duration_ms: u32) -> BlockRecord {
        let (columns, record_index) = (self.columns, self.counts.count_records());
        let attributes = columns.attributes.get_value(record_index);
        let name_count = attributes & 1;
        let server_name_index = std::hint::select_unpredictable(
            name_count == 0,
            0,
            columns.server_name_indexes.get_value(self.counts.server_names),
        );
        self.counts.server_names += name_count as usize;
        let [byte_lengths, packet_lengths] = &columns.counter_lengths;
        let (byte_count, packet_count) =
            self.mantissas.read_counters(byte_lengths.get_value(record_index), packet_lengths.get_value(record_index));
        BlockRecord {
            side,
            start_offset_ms,
            duration_ms,
            byte_count,
            packet_count,
            attributes_index: attributes >> 1,
            server_name_index,
        }
    }

    /// Returns whether the entries read so far took exactly the values that `header` declares.
    #[inline(always)]
    pub fn is_at_end(&self, header: &SegmentHeader) -> bool {
        self.counts == header.counts && self.mantissas.consumed_length() == header.mantissa_length
    }
}

/// Returns the next entry's inside address if `column_index` is 0, else its outside address.
#[inline(always)]
fn read_address(columns: &Columns, counts: &ColumnCounts, column_index: usize, is_ipv6: bool) -> Address {
    let words = if is_ipv6 {
        columns.ipv6_words[column_index].each_ref().map(|column| column.get_value(counts.ipv6_entries))
    } else {
        [0, 0, 0xffff, columns.ipv4_addresses[column_index].get_value(counts.count_ipv4_entries())]
    };
    let mut address = Address::default();
    address.0.copy_from_slice(words.map(u32::to_be_bytes).as_flattened());
    address
}
