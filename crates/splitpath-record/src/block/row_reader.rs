//! Unpacks and validates the rows of [`layout`](super::layout).

use super::bits::{BitReader, keep_low_bits};
use super::groups::EntryGroup;
use super::layout::{
    AddressSpans, COMMON_PORTS, IPV4_WORD_COUNT, IPV6_WORD_COUNT, KeyEncoding, RUN_KIND_WIDTH, RUN_LENGTH_ORDER,
    RowLayout, StoredKey, decode_difference,
};
use super::staging::swap_if;
use super::{BlockEntry, BlockRecord};
use crate::time::{INTERVAL_MS, SLICE_MS};
use crate::{Address, Endpoint};
use std::net::Ipv4Addr;

/// Reads the groups of one block.
#[derive(Clone, Copy)]
pub struct RowReader<'a> {
    /// It must be valid.
    pub layout: &'a RowLayout,
    /// For each attributes index of the rows, the index that the records get, and the protocol.
    pub attributes: &'a [(u32, u8)],
    /// Includes the empty name.
    pub server_name_count: usize,
}

/// The position in a group's rows, and in its server name indexes.
struct GroupCursor<'a> {
    bits: BitReader<'a>,
    name_indexes: &'a [u8],
    name_offset: usize,
}

impl RowReader<'_> {
    /// Calls `visit_entry` with each entry of `group`, up to the first invalid one. `name_indexes` begins with those of
    /// the group, and 2 more bytes follow them. `visit_entry` is inlined for each address family and record count.
    #[inline(always)]
    pub fn read_group(
        self,
        group: &EntryGroup,
        name_indexes: &[u8],
        mut visit_entry: impl FnMut(&BlockEntry),
    ) -> Option<()> {
        let cursor = &mut GroupCursor {
            bits: BitReader::new(group.rows),
            name_indexes,
            name_offset: 0,
        };
        let mut remaining_count = u64::from(group.entry_count);
        while remaining_count > 0 {
            cursor.bits.refill();
            let kind = cursor.bits.read_bits(RUN_KIND_WIDTH);
            let row_count = cursor.bits.read_code(RUN_LENGTH_ORDER).0.checked_add(1)?;
            remaining_count = remaining_count.checked_sub(row_count)?;
            let encoding = *[KeyEncoding::Narrow, KeyEncoding::Full, KeyEncoding::Shared].get(kind as usize >> 2)?;
            match kind % 4 {
                0 => self.read_run::<IPV4_WORD_COUNT, false>(cursor, encoding, row_count, &mut visit_entry),
                1 => self.read_run::<IPV6_WORD_COUNT, false>(cursor, encoding, row_count, &mut visit_entry),
                2 => self.read_run::<IPV4_WORD_COUNT, true>(cursor, encoding, row_count, &mut visit_entry),
                _ => self.read_run::<IPV6_WORD_COUNT, true>(cursor, encoding, row_count, &mut visit_entry),
            }?;
        }
        let name_bytes = group.name_count as usize * self.layout.get_name_index_bytes();
        (cursor.bits.count_consumed_bytes() == group.row_bytes && cursor.name_offset == name_bytes).then_some(())
    }

    #[inline(always)]
    fn read_run<const N: usize, const IS_PAIR: bool>(
        self,
        cursor: &mut GroupCursor,
        encoding: KeyEncoding,
        row_count: u64,
        visit_entry: &mut impl FnMut(&BlockEntry),
    ) -> Option<()> {
        let layout = self.layout;
        let spans = layout.get_spans(encoding);
        let mut shared_key = None;
        if encoding == KeyEncoding::Shared {
            cursor.bits.refill();
            shared_key = Some(read_key::<N>(&mut cursor.bits, spans));
        }
        for _ in 0..row_count {
            cursor.bits.refill();
            let (mut first, protocol) = self.read_attributes(cursor)?;
            let mut second = first;
            if IS_PAIR {
                (second, _) = self.read_attributes(cursor)?;
                second.side = 1;
                cursor.bits.refill();
            } else {
                first.side = cursor.bits.read_bits(1) as u8;
            }
            let bits = &mut cursor.bits;
            let duration_width = bits.read_bits(layout.duration_length_width.into()) as u32;
            let time_ms = bits.read_bits(layout.time_width.into()) + u64::from(layout.time_base_ms);
            bits.refill();
            let duration_ms = (bits.read_bits(duration_width) | 1 << duration_width) - 1;
            let start_ms = time_ms.wrapping_sub(duration_ms & layout.get_duration_mask());
            (start_ms < SLICE_MS && duration_ms <= INTERVAL_MS).then_some(())?;
            (first.start_offset_ms, first.duration_ms) = (start_ms as u32, duration_ms as u32);
            let key = match shared_key {
                Some(key) => key,
                None => read_key(bits, spans),
            };
            if IS_PAIR {
                second.start_offset_ms = read_time(bits, layout.difference_orders[0], start_ms, SLICE_MS - 1)?;
                second.duration_ms = read_time(bits, layout.difference_orders[1], duration_ms, INTERVAL_MS)?;
            }
            [first.packet_count, first.byte_count] = bits.read_counters(layout.counter_orders);
            if IS_PAIR {
                [second.packet_count, second.byte_count] = bits.read_counters(layout.counter_orders);
            }
            visit_entry(&BlockEntry {
                protocol,
                endpoints: restore_endpoints(key)?,
                is_ipv6: N != IPV4_WORD_COUNT,
                is_pair: IS_PAIR,
                records: [first, if IS_PAIR { second } else { first }],
            });
        }
        Some(())
    }

    /// Returns a record with only its dictionary indexes, and its protocol.
    #[inline(always)]
    fn read_attributes(self, cursor: &mut GroupCursor) -> Option<(BlockRecord, u8)> {
        let index = cursor.bits.read_bits(self.layout.attributes_width.into());
        let &(attributes_index, protocol) = self.attributes.get(index as usize)?;
        let mut record = BlockRecord {
            attributes_index,
            ..BlockRecord::default()
        };
        if self.layout.name_index_bytes > 0 {
            let length = cursor.bits.read_bits(1) as usize * self.layout.get_name_index_bytes();
            let bytes = cursor.name_indexes.get(cursor.name_offset..)?.first_chunk()?;
            cursor.name_offset += length;
            record.server_name_index = keep_low_bits(u32::from_le_bytes(*bytes).into(), 8 * length as u32) as u32;
            ((record.server_name_index as usize) < self.server_name_count).then_some(())?;
        }
        Some((record, protocol))
    }
}

/// Reads a difference from `base_ms`. Returns `None` if the result exceeds `max_ms`.
#[inline(always)]
fn read_time(bits: &mut BitReader, order: u8, base_ms: u64, max_ms: u64) -> Option<u32> {
    bits.refill();
    let time_ms = decode_difference(bits.read_code(order.into()).0, base_ms);
    (time_ms <= max_ms).then_some(time_ms as u32)
}

/// Takes up to 35 of the loaded bits.
#[inline(always)]
fn read_key<const N: usize>(bits: &mut BitReader, spans: &AddressSpans) -> StoredKey<N> {
    let prefix = bits.read_bits(19);
    let port_code = prefix as usize % COMMON_PORTS.len();
    let low_port = bits.read_bits(16 * u32::from(port_code == 0)) as u32 | u32::from(COMMON_PORTS[port_code]);
    let mut addresses = [0; N];
    if N == IPV4_WORD_COUNT {
        let [inside, outside] = spans.ipv4;
        let word = bits.read_word(u32::from(inside.width) + u32::from(outside.width));
        addresses[0] = inside.restore_word(keep_low_bits(word, inside.width.into()))
            | outside.restore_word(word.wrapping_shr(inside.width.into())) << 32;
    } else {
        for (word, span) in addresses.iter_mut().zip(spans.ipv6) {
            *word = span.restore_word(bits.read_word(span.width.into()));
        }
    }
    StoredKey {
        ports: low_port | ((prefix >> 3) as u32) << 16,
        is_inside_second: prefix & 4 != 0,
        addresses,
    }
}

/// Returns `None` if an IPv6 key has only IPv4 addresses, which would give one flow two keys.
#[inline(always)]
fn restore_endpoints<const N: usize>(key: StoredKey<N>) -> Option<[Endpoint; 2]> {
    let [first, second] = match key.addresses[..] {
        [inside_high, inside_low, outside_high, outside_low] => {
            if inside_high | outside_high == 0 && inside_low >> 32 == 0xffff && outside_low >> 32 == 0xffff {
                return None;
            }
            let inside = u128::from(inside_high) << 64 | u128::from(inside_low);
            let outside = u128::from(outside_high) << 64 | u128::from(outside_low);
            let [first, second] = swap_if(key.is_inside_second, [inside, outside]);
            [first.to_be_bytes(), second.to_be_bytes()]
        }
        _ => {
            let word = key.addresses[0].rotate_left(32 * u32::from(key.is_inside_second));
            let to_octets = |bits: u64| Ipv4Addr::from_bits(bits as u32).to_ipv6_mapped().octets();
            [to_octets(word), to_octets(word >> 32)]
        }
    };
    let to_endpoint = |octets, port: u32| Endpoint {
        address: Address(octets),
        port: port as u16,
    };
    Some([to_endpoint(first, key.ports), to_endpoint(second, key.ports >> 16)])
}
