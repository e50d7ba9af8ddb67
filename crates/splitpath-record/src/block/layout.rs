//! The layout of a block's rows.
//!
//! A group's rows are in *runs* of one address family, with one record each or with two. A run begins with its
//! [kind](RUN_KIND_WIDTH), the code of its row count minus 1 and, for `KeyEncoding::Shared`, the key. A row has:
//!
//! | field | bits |
//! |---|---|
//! | for each record, the attributes index, and whether it has a server name | `attributes_width`; 1 if the block has names |
//! | the side of a single record. A pair is in order of side | 1 |
//! | the mantissa width of the first duration plus 1; the first start or end; that mantissa | `duration_length_width`; `time_width`; up to 18 |
//! | the key: the code of the lower port, whether the second endpoint is inside, the higher port, the lower one if its code is 0 | 2, 1, 16, 16 |
//! | the words of the inside address, then those of the outside one | their spans |
//! | for a pair, the zigzag differences of the second start and duration | two codes |
//! | for each record, the packets and the bytes | two codes |

use super::bits::{CounterOrders, count_bits};
use crate::PARTITION_COUNT;
use serde::{Deserialize, Serialize};

/// A group has at least this many records on average, and less than twice as many.
const GROUP_RECORD_COUNT: usize = 48;
pub(super) const PARTITION_BITS: u32 = PARTITION_COUNT.ilog2();

/// The number of 64-bit words in both addresses of a key.
pub(super) const IPV4_WORD_COUNT: usize = 1;
pub(super) const IPV6_WORD_COUNT: usize = 4;

/// 1 for IPv6, plus 2 for pairs, plus 4 times the `KeyEncoding`.
pub(super) const RUN_KIND_WIDTH: u32 = 4;
pub(super) const RUN_LENGTH_ORDER: u32 = 4;
/// The lower port is stored as an index into this table, or as index 0 and an explicit port.
pub(super) const COMMON_PORTS: [u16; 4] = [0, 443, 53, 80];
pub(super) const MAX_ATTRIBUTES_WIDTH: u32 = 19;
const MAX_TIME_WIDTH: u8 = 19;
pub(super) const MAX_ORDER: u8 = 31;
/// An upper bound of a row and of a run's header.
pub(super) const MAX_ROW_BYTES: usize = 192;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeyEncoding {
    /// The addresses have the spans of the layout.
    Narrow,
    Full,
    /// All rows have the key in the run's header.
    Shared,
}

/// The bits of an address word that vary within a block. The others are those of `base`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct BitSpan {
    pub base: u64,
    pub shift: u8,
    pub width: u8,
}

impl BitSpan {
    /// Returns the span of words that differ from `word` only in `varying_bits`.
    pub const fn new(word: u64, varying_bits: u64) -> Self {
        let shift = varying_bits.trailing_zeros() % u64::BITS;
        let width = u64::BITS - (varying_bits >> shift).leading_zeros();
        Self {
            base: word & !(!u64::MAX.unbounded_shl(width) << shift),
            shift: shift as u8,
            width: width as u8,
        }
    }

    #[inline(always)]
    pub fn extract_bits(self, word: u64) -> u64 {
        (word ^ self.base).wrapping_shr(self.shift.into())
    }

    #[inline(always)]
    pub fn restore_word(self, bits: u64) -> u64 {
        bits.wrapping_shl(self.shift.into()) | self.base
    }

    fn is_within(self, word_width: u32) -> bool {
        (u32::from(self.shift) + u32::from(self.width)).max(count_bits(self.base)) <= word_width
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct AddressSpans {
    pub ipv4: [BitSpan; 2],
    pub ipv6: [BitSpan; IPV6_WORD_COUNT],
}

impl AddressSpans {
    pub const FULL: Self = Self {
        ipv4: [BitSpan::new(0, u32::MAX as u64); _],
        ipv6: [BitSpan::new(0, u64::MAX); _],
    };
}

/// What a reader needs beside the dictionaries, for any groups of one block.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct RowLayout {
    /// A group has 2 to the power of this many partitions.
    pub(super) group_shift: u8,
    pub(super) attributes_width: u8,
    /// The size of a value in the column of server name indexes: 2 or 4, or 0 if the block has no names.
    pub(super) name_index_bytes: u8,
    /// A row's time is the end of its first record, not its start. It is stored relative to `time_base_ms`.
    pub(super) is_time_end: bool,
    pub(super) time_base_ms: u32,
    pub(super) time_width: u8,
    pub(super) duration_length_width: u8,
    /// The orders of the codes of the start difference and the duration difference.
    pub(super) difference_orders: [u8; 2],
    /// The same for the packets, and for the bytes beyond the packets' mantissa width.
    pub(super) counter_orders: CounterOrders,
    pub(super) spans: AddressSpans,
}

impl RowLayout {
    /// Returns the `group_shift` with which a block of `record_count` records is written.
    pub fn choose_group_shift(record_count: usize) -> u32 {
        PARTITION_BITS.saturating_sub((record_count / GROUP_RECORD_COUNT).max(1).ilog2())
    }

    /// Returns the number of low bits of a partition that do not affect its group.
    #[inline(always)]
    pub fn get_group_shift(&self) -> u32 {
        self.group_shift.into()
    }

    pub fn count_groups(&self) -> usize {
        usize::from(PARTITION_COUNT) >> self.group_shift
    }

    #[inline(always)]
    pub fn get_name_index_bytes(&self) -> usize {
        self.name_index_bytes.into()
    }

    /// No other method may be called unless this returns true.
    pub fn is_valid(&self) -> bool {
        let mut orders = self.difference_orders.into_iter().chain(self.counter_orders);
        self.get_group_shift() <= PARTITION_BITS
            && u32::from(self.attributes_width) <= MAX_ATTRIBUTES_WIDTH
            && [0, 2, 4].contains(&self.name_index_bytes)
            && self.time_width <= MAX_TIME_WIDTH
            && self.duration_length_width <= 5
            && orders.all(|order| order <= MAX_ORDER)
            && self.spans.ipv4.iter().all(|span| span.is_within(u32::BITS))
            && self.spans.ipv6.iter().all(|span| span.is_within(u64::BITS))
    }

    #[inline(always)]
    pub(super) fn get_spans(&self, encoding: KeyEncoding) -> &AddressSpans {
        match encoding {
            KeyEncoding::Narrow => &self.spans,
            _ => &AddressSpans::FULL,
        }
    }

    /// A row's time is its start offset plus its duration masked with this.
    #[inline(always)]
    pub(super) fn get_duration_mask(&self) -> u64 {
        u64::from(self.is_time_end).wrapping_neg()
    }
}

/// A flow key without its protocol, as a row stores it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct StoredKey<const N: usize> {
    /// The lower port in the low half.
    pub ports: u32,
    pub is_inside_second: bool,
    /// The inside address first, and the most significant word of each first. Two IPv4 addresses share a word, with the
    /// inside one in the low half.
    pub addresses: [u64; N],
}

/// Returns `value - base` as an unsigned (zigzag) number that is small when the difference is.
#[inline(always)]
pub(super) fn encode_difference(value: u64, base: u64) -> u64 {
    let difference = value.wrapping_sub(base) as i64;
    (difference << 1 ^ difference >> 63) as u64
}

/// Inverts `encode_difference`.
#[inline(always)]
pub(super) fn decode_difference(encoded: u64, base: u64) -> u64 {
    base.wrapping_add(encoded >> 1 ^ (encoded & 1).wrapping_neg())
}
