//! Packs runs of staged records into the rows of [`layout`](super::layout).

use super::bits::{BitWriter, keep_low_bits, measure_mantissa};
use super::layout::{
    AddressSpans, COMMON_PORTS, IPV4_WORD_COUNT, KeyEncoding, RUN_KIND_WIDTH, RUN_LENGTH_ORDER, RowLayout, StoredKey,
    encode_difference,
};
use super::pairing::EntryOffsets;
use super::staging::{StagedRecord, StagedView};

/// Appends a run of `entries`, unless there are none. `N` is the word count of their addresses.
#[inline(always)]
pub(super) fn write_run<const N: usize, const IS_PAIR: bool>(
    bits: &mut BitWriter,
    layout: &RowLayout,
    encoding: KeyEncoding,
    entries: &[EntryOffsets],
    staged: StagedView,
) {
    let Some(&[first_offset, _]) = entries.first() else {
        return;
    };
    let kind = u64::from(N != IPV4_WORD_COUNT) | u64::from(IS_PAIR) << 1 | (encoding as u64) << 2;
    bits.write_bits(kind, RUN_KIND_WIDTH);
    bits.write_small_number(entries.len() as u64 - 1, RUN_LENGTH_ORDER);
    let spans = layout.get_spans(encoding);
    if encoding == KeyEncoding::Shared {
        write_key(bits, staged.get_record::<N>(first_offset).get_key(), spans);
    }
    for offsets in entries {
        let first = staged.get_record::<N>(offsets[0]);
        let second = staged.get_record::<N>(offsets[usize::from(IS_PAIR)]);
        write_attributes(bits, layout, first);
        if IS_PAIR {
            write_attributes(bits, layout, second);
            bits.flush();
        } else {
            bits.write_bits(first.get_side(), 1);
        }
        let duration_ms = first.get_duration_ms();
        let duration_width = measure_mantissa(duration_ms, 0);
        let time_ms = first.get_start_offset_ms() + (duration_ms & layout.get_duration_mask());
        bits.write_bits(duration_width.into(), layout.duration_length_width.into());
        bits.write_bits(time_ms - u64::from(layout.time_base_ms), layout.time_width.into());
        bits.flush();
        bits.write_bits(keep_low_bits(duration_ms + 1, duration_width), duration_width);
        match encoding {
            KeyEncoding::Shared => bits.flush(),
            _ => write_key(bits, first.get_key(), spans),
        }
        if IS_PAIR {
            let difference = encode_difference(second.get_start_offset_ms(), first.get_start_offset_ms());
            bits.write_small_number(difference, layout.difference_orders[0].into());
            let difference = encode_difference(second.get_duration_ms(), duration_ms);
            bits.write_small_number(difference, layout.difference_orders[1].into());
        }
        bits.write_counters(first.get_counters(), layout.counter_orders);
        if IS_PAIR {
            bits.write_counters(second.get_counters(), layout.counter_orders);
        }
    }
}

#[inline(always)]
fn write_attributes<const N: usize>(bits: &mut BitWriter, layout: &RowLayout, record: StagedRecord<N>) {
    bits.write_bits(record.get_attributes_index(), layout.attributes_width.into());
    if layout.name_index_bytes > 0 {
        bits.write_bits((record.get_server_name_index() != 0).into(), 1);
    }
}

/// Adds up to 35 bits before its first `flush`, and ends with one.
#[inline(always)]
fn write_key<const N: usize>(bits: &mut BitWriter, key: StoredKey<N>, spans: &AddressSpans) {
    let low_port = key.ports as u16;
    let port_code = u64::from(low_port == COMMON_PORTS[1])
        | (u64::from(low_port == COMMON_PORTS[2]) * 2)
        | (u64::from(low_port == COMMON_PORTS[3]) * 3);
    let width = 19 + 16 * u32::from(port_code == 0);
    let ports = port_code | u64::from(key.is_inside_second) << 2 | u64::from(key.ports.rotate_left(16)) << 3;
    bits.write_bits(keep_low_bits(ports, width), width);
    bits.flush();
    if N == IPV4_WORD_COUNT {
        let [inside, outside] = spans.ipv4;
        let word = inside.extract_bits(key.addresses[0] & u64::from(u32::MAX))
            | outside.extract_bits(key.addresses[0] >> 32) << inside.width;
        bits.write_word(word, u32::from(inside.width) + u32::from(outside.width));
    } else {
        for (word, span) in key.addresses.into_iter().zip(spans.ipv6) {
            bits.write_word(span.extract_bits(word), span.width.into());
        }
    }
}
