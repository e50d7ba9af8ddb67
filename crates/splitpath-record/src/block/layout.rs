//! The layout of the rows of a [page](super::page).
//!
//! A row has a value in each *column* of its shape. The page stores a `ColumnSpan` for each, and a row has only the bits
//! that vary within the page. Numbers with a heavy tail have their bit length in a column, and their *mantissa*, which is
//! their bits below the leading 1, in a bit stream. A *unit* of up to `UNIT_ROW_COUNT` rows is read and written as vectors:
//!
//! | part | content |
//! |---|---|
//! | word planes | for each 32 bits of the concatenated columns, one word for each row |
//! | byte planes | the same for each 8 further bits |
//! | bit planes | for each remaining bit, a 16-bit mask of the rows. A unit has one more byte plane instead if that is no larger |
//! | excess | only with wide counters: a postcard list of `CounterExcess` |
//! | ports | the 16-bit lower port of each row whose code is `EXPLICIT_PORT_CODE` |
//! | mantissas | each row's duration plus 1 and, for a pair, its two differences; then each row's packets and bytes; then those of the second records |

use crate::PARTITION_COUNT;
use crate::lanes::iter_bits;
use crate::time::{INTERVAL_MS, SLICE_MS};
use std::ops::Range;

pub const UNIT_ROW_COUNT: usize = 16;
pub(super) const MAX_PAGE_UNIT_COUNT: usize = 16;
pub(super) const MAX_PAGE_ROW_COUNT: usize = MAX_PAGE_UNIT_COUNT * UNIT_ROW_COUNT;
pub(super) const PARTITION_BITS: u32 = PARTITION_COUNT.ilog2();

/// The number of 64-bit words in both addresses of a key.
pub(super) const IPV4_WORD_COUNT: usize = 1;
pub(super) const IPV6_WORD_COUNT: usize = 4;

pub(super) const MAX_ATTRIBUTES_WIDTH: u32 = 19;
/// A counter's further bits are its excess.
pub const NARROW_PACKET_WIDTH: u32 = 16;
pub const NARROW_BYTE_WIDTH: u32 = 28;
/// The bit lengths of a duration plus 1, and of the zigzag differences of a pair's starts and durations.
pub(super) const MAX_TIME_LENGTHS: [u32; 3] = [
    (INTERVAL_MS + 1).ilog2() + 1,
    (2 * SLICE_MS).ilog2() + 1,
    (2 * INTERVAL_MS).ilog2() + 1,
];
/// The mantissas of one row that are adjacent fit into a word at any bit offset.
const _: () = assert!(MAX_TIME_LENGTHS[0] + MAX_TIME_LENGTHS[1] + MAX_TIME_LENGTHS[2] - 3 <= u64::BITS - 8);
/// Added to the difference of two bit lengths.
pub(super) const LENGTH_BIAS: u32 = 32;

/// The codes of the lower port: an explicit port, each of `COMMON_PORTS`, and then every port.
pub(super) const EXPLICIT_PORT_CODE: u32 = 0;
pub(super) const COMMON_PORTS: [u32; 3] = [443, 53, 80];
pub(super) const FIRST_LITERAL_PORT_CODE: u32 = 1 + COMMON_PORTS.len() as u32;

/// The codes of a server name, beside 0 for none. Each `OWN_NAME_CODE` has a value in the block's column of names.
pub(super) const OWN_NAME_CODE: u32 = 1;
pub(super) const FIRST_RECORD_NAME_CODE: u32 = 2;

/// The indexes of the columns, in stored order. A pair's records are in order of side.
pub(super) mod column {
    /// For the inside and the outside address, the most significant word first. IPv4 has only the last.
    pub const ADDRESSES: [[usize; 4]; 2] = [[0, 1, 2, 3], [4, 5, 6, 7]];
    /// Only the columns before this one have a shift.
    pub const IS_INSIDE_SECOND: usize = 8;
    pub const PORT_CODE: usize = 9;
    pub const HIGH_PORT: usize = 10;
    /// The first has the key's protocol.
    pub const ATTRIBUTES: [usize; 2] = [11, 20];
    /// The keys need no column from this one on.
    pub const FIRST_OF_RECORDS: usize = TIME;
    /// The first record's start or end, as an offset in the slice.
    pub const TIME: usize = 12;
    /// Only a single record has it.
    pub const SIDE: usize = 13;
    /// See `MAX_TIME_LENGTHS`.
    pub const TIME_LENGTHS: [usize; 3] = [14, 18, 19];
    pub const NAME_CODES: [usize; 2] = [15, 21];
    /// The second is relative to the first.
    pub const PACKET_LENGTHS: [usize; 2] = [16, 22];
    /// Relative to the bit length of the record's packets.
    pub const BYTE_LENGTHS: [usize; 2] = [17, 23];
    /// See `EntryShape::remote_as_count`.
    pub const REMOTE_AS_NUMBERS: [usize; 2] = [24, 25];
    pub const COUNT: usize = 26;
}

/// The most word planes of a unit.
pub(super) const MAX_PLANE_COUNT: usize = 16;

/// The row and the record, as twice the former plus the latter, and the excess of its packets and of its bytes.
pub(super) type CounterExcess = (u8, [u64; 2]);

/// What all entries of a page have in common.
#[derive(Clone, Copy, Default)]
pub struct EntryShape {
    pub is_ipv6: bool,
    pub is_pair: bool,
    /// The remote AS numbers of an entry: 0 if all are 0, 1 if its records share one, and otherwise 2.
    pub remote_as_count: u8,
}

impl EntryShape {
    #[inline(always)]
    pub fn get_record_count(self) -> usize {
        1 + usize::from(self.is_pair)
    }

    /// Returns the indexes of the shape's columns, ascending.
    #[inline(always)]
    pub(super) fn iter_columns(self) -> impl Iterator<Item = usize> {
        self.iter_columns_in(0..column::COUNT)
    }

    #[inline(always)]
    pub(super) fn iter_columns_in(self, indexes: Range<usize>) -> impl Iterator<Item = usize> {
        let ipv4_bits = 1 << column::ADDRESSES[0][3] | 1 << column::ADDRESSES[1][3];
        let address_bits: u32 = if self.is_ipv6 { 0xff } else { ipv4_bits };
        let record_bits = match self.is_pair {
            true => (1 << column::REMOTE_AS_NUMBERS[0]) - 1 - (1 << column::SIDE),
            false => (1 << column::TIME_LENGTHS[1]) - 1,
        };
        let remote_as_bits = ((1 << self.remote_as_count) - 1) << column::REMOTE_AS_NUMBERS[0];
        iter_bits(
            u64::from(address_bits | record_bits & !0xff | remote_as_bits)
                & ((1 << indexes.end) - (1 << indexes.start)),
        )
    }
}

/// A column's value is `base` plus its `width` stored bits, shifted left by `shift`.
///
/// It is encoded as a byte with the width and with a 2-bit index into `BASE_LENGTHS`, the shift if the column can have
/// one, and the little-endian base.
#[derive(Clone, Copy, Default)]
pub(super) struct ColumnSpan {
    pub base: u32,
    pub shift: u32,
    pub width: u32,
}

const BASE_LENGTHS: [usize; 4] = [0, 1, 2, 4];
const BASE_LENGTH_SHIFT: u32 = 6;

impl ColumnSpan {
    /// Returns the span of values from `min` to `max`, which differ only in `varying_bits`.
    #[inline(always)]
    pub fn new(column_index: usize, [min, max]: [u32; 2], varying_bits: u32) -> Self {
        let shift = varying_bits.trailing_zeros() % u32::BITS * u32::from(column_index < column::IS_INSIDE_SECOND);
        Self {
            base: min,
            shift,
            width: u32::BITS - ((max - min) >> shift).leading_zeros(),
        }
    }

    #[inline(always)]
    pub fn write_to(self, column_index: usize, output: &mut Vec<u8>) {
        let length_index = (u32::BITS - self.base.leading_zeros()).div_ceil(8).min(3);
        output.push((self.width | length_index << BASE_LENGTH_SHIFT) as u8);
        if column_index < column::IS_INSIDE_SECOND {
            output.push(self.shift as u8);
        }
        let length = output.len() + BASE_LENGTHS[length_index as usize];
        output.extend_from_slice(&self.base.to_le_bytes());
        output.truncate(length);
    }

    /// Inverts `write_to` at `offset` of `input`, and advances `offset`. The width can exceed a word.
    #[inline(always)]
    pub fn read_from(column_index: usize, input: &[u8], offset: &mut usize) -> Self {
        let bits = u64::from_le_bytes(load_padded(input, *offset));
        let has_shift = column_index < column::IS_INSIDE_SECOND;
        let base_offset = 1 + usize::from(has_shift);
        let base_length = BASE_LENGTHS[usize::from(bits as u8 >> BASE_LENGTH_SHIFT)];
        *offset += base_offset + base_length;
        Self {
            base: ((bits >> (8 * base_offset)) % (1 << (8 * base_length))) as u32,
            shift: (bits >> 8) as u32 % u32::BITS * u32::from(has_shift),
            width: bits as u32 % (1 << BASE_LENGTH_SHIFT),
        }
    }
}

/// The planes of a unit.
#[derive(Clone, Copy)]
pub(super) struct PlaneCounts {
    pub word_count: usize,
    pub byte_count: usize,
    pub bit_count: usize,
}

impl PlaneCounts {
    /// Returns those of `row_count` rows with `row_width` bits each.
    #[inline(always)]
    pub fn new(row_width: u32, row_count: usize) -> Self {
        let bit_count = (row_width % u8::BITS) as usize;
        let is_rounded = bit_count * size_of::<u16>() >= row_count;
        Self {
            word_count: (row_width / u32::BITS) as usize,
            byte_count: (row_width % u32::BITS / u8::BITS) as usize + usize::from(is_rounded),
            bit_count: if is_rounded { 0 } else { bit_count },
        }
    }

    #[inline(always)]
    pub fn count_bytes(self, row_count: usize) -> usize {
        (self.word_count * size_of::<u32>() + self.byte_count) * row_count + self.bit_count * size_of::<u16>()
    }
}

/// Returns `N` bytes from `offset` of `input` on, with zeros for those past its end.
#[inline(always)]
pub(super) fn load_padded<const N: usize>(input: &[u8], offset: usize) -> [u8; N] {
    #[cold]
    #[inline(never)]
    fn copy_rest<const N: usize>(rest: &[u8]) -> [u8; N] {
        let mut padded = [0; N];
        padded[..rest.len()].copy_from_slice(rest);
        padded
    }
    let rest = input.get(offset..).unwrap_or_default();
    match rest.first_chunk() {
        Some(bytes) => *bytes,
        None => copy_rest(rest),
    }
}

/// A flow key without its protocol, as it is staged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct StoredKey<const N: usize> {
    /// The lower port in the low half.
    pub ports: u32,
    pub is_inside_second: bool,
    /// The inside address first, and the most significant word of each first. Two IPv4 addresses share a word, with the
    /// inside one in the low half.
    pub addresses: [u64; N],
}
