//! Packs entries into the columns of one row group.

use super::layout::{
    COMMON_PORTS, Columns, HIGH_PORT_SHIFT, IS_INSIDE_SECOND, IS_IPV6, IS_PAIR, IS_SENDER_SECOND, PORT_CODE_SHIFT,
    RowGroupHeader, encode_difference,
};
use super::mantissa::{MantissaWriter, PADDING_BYTES};
use crate::block::staging::is_inside_second;
use crate::{Attributes, BlockEntry};

/// Appends a row group of `entries` to `output`. `columns` is scratch space.
pub(super) fn write_row_group(
    entries: &[BlockEntry],
    attributes: &[Attributes],
    columns: &mut Columns,
    output: &mut Vec<u8>,
) {
    let mut header = RowGroupHeader::default();
    let mut mantissa_buffer = vec![0; entries.len() * 4 * size_of::<u64>() + PADDING_BYTES];
    let mut mantissas = MantissaWriter::new(&mut mantissa_buffer);
    let counts = &mut header.counts;
    let mut previous_start_ms = 0;
    for entry in entries {
        let first = &entry.records()[0];
        let is_inside_second = is_inside_second(attributes[first.attributes_index as usize].direction, first.side == 1);
        let [low_port, high_port] = entry.endpoints.map(|endpoint| endpoint.port);
        let port_code = COMMON_PORTS.iter().position(|&port| port == low_port).unwrap_or(0) as u32;
        if port_code == 0 {
            columns.explicit_ports.set_value(counts.explicit_ports, low_port.into());
            counts.explicit_ports += 1;
        }
        let prefix = (u32::from(entry.is_pair) * IS_PAIR)
            | (u32::from(entry.is_ipv6) * IS_IPV6)
            | (u32::from(first.side) * IS_SENDER_SECOND)
            | (u32::from(is_inside_second) * IS_INSIDE_SECOND)
            | port_code << PORT_CODE_SHIFT
            | u32::from(high_port) << HIGH_PORT_SHIFT;
        columns.prefixes.set_value(counts.entries, prefix);
        let time_difference = encode_difference(first.start_offset_ms, previous_start_ms);
        previous_start_ms = first.start_offset_ms;
        columns.time_differences.set_value(counts.entries, time_difference);
        columns.durations.set_value(counts.entries, first.duration_ms);
        for order in 0..2 {
            let address = entry.endpoints[order ^ usize::from(is_inside_second)].address;
            let words = [96, 64, 32, 0].map(|shift| (u128::from_be_bytes(address.0) >> shift) as u32);
            if entry.is_ipv6 {
                let word_columns = columns.ipv6_words[order].iter_mut();
                (word_columns.zip(words)).for_each(|(column, word)| column.set_value(counts.ipv6_entries, word));
            } else {
                columns.ipv4_addresses[order].set_value(counts.count_ipv4_entries(), words[3]);
            }
        }
        for (record, index) in entry.records().iter().zip(counts.count_records()..) {
            let has_name = record.server_name_index != 0;
            (columns.attributes).set_value(index, record.attributes_index << 1 | u32::from(has_name));
            let (byte_length, packet_length) = mantissas.write_counters(record.byte_count, record.packet_count);
            columns.counter_lengths[0].set_value(index, byte_length);
            columns.counter_lengths[1].set_value(index, packet_length);
            (columns.server_name_indexes).set_value(counts.server_names, record.server_name_index);
            counts.server_names += usize::from(has_name);
        }
        if let [_, second] = entry.records() {
            let [starts, durations] = &mut columns.pair_differences;
            starts.set_value(
                counts.pairs,
                encode_difference(second.start_offset_ms, first.start_offset_ms),
            );
            durations.set_value(counts.pairs, encode_difference(second.duration_ms, first.duration_ms));
            counts.pairs += 1;
        }
        counts.ipv6_entries += usize::from(entry.is_ipv6);
        counts.entries += 1;
    }
    let mantissas = mantissas.into_bytes();
    header.mantissa_length = mantissas.len();
    postcard::to_extend(&header, output).expect("a Vec accepts any header");
    for (column, value_count, encoding) in columns.iter_stored(&header.counts) {
        column.pack_values(value_count, encoding, output);
    }
    output.extend_from_slice(mantissas);
}
