//! The block header, and the column encodings whose parameters it holds.

use super::bits::{BitReader, BitWriter, MAX_NARROW_WIDTH, get_bit_length, keep_low_bits};
use serde::{Deserialize, Serialize};

pub(super) const FORMAT_VERSION: u8 = 1;

/// Entry flag: the entry has two records, one from each side.
pub(super) const IS_PAIR: u8 = 1;
/// Entry flag: an address is not IPv4, so the entry uses the second set of address columns.
pub(super) const IS_IPV6: u8 = 2;
/// Entry flag: the second of the sorted endpoints sent the first record.
pub(super) const IS_SENDER_SECOND: u8 = 4;
/// Entry flag: the second of the sorted endpoints is inside the tapped network, so its address is stored first.
pub(super) const IS_INSIDE_SECOND: u8 = 8;
pub(super) const FLAGS_WIDTH: u32 = 4;

/// The lower port of an entry is stored as an index into this table. Index 0 is followed by the port itself.
pub(super) const COMMON_PORTS: [u16; 4] = [0, 443, 53, 80];
pub(super) const PORT_CODE_WIDTH: u32 = 2;
/// The flags, the code of the lower port, and the higher port.
pub(super) const ENTRY_PREFIX_WIDTH: u32 = FLAGS_WIDTH + PORT_CODE_WIDTH + u16::BITS;

/// A record's attributes index, server name index, time, duration, byte count and packet count.
///
/// The time of an entry's first record is the zigzag difference from the previous entry's, in start or in end. The time
/// and duration of a second record are zigzag differences from the first record's start and duration.
pub(super) type RecordNumbers = [u64; 6];

/// The high and low words of the inside address, then of the outside address.
pub(super) type AddressWords = [u64; 4];

#[derive(Serialize, Deserialize)]
pub(super) struct BlockHeader {
    pub slice_start_ms: u64,
    pub entry_count: u32,
    pub record_count: u32,
    /// The time differences between entries are those of `end`, by which exporters order records, not of `start`.
    pub is_ordered_by_end: bool,
    pub attributes_count: u32,
    /// The size of the dictionary of `app_protocol` and `content_type` values.
    pub term_count: u32,
    /// Excludes the empty name, which is not stored.
    pub server_name_count: u32,
    /// For IPv4 and for IPv6 entries.
    pub address_columns: [[AddressColumn; 4]; 2],
    /// For the first and for the second record of an entry.
    pub number_columns: [NumberColumns; 2],
}

/// Stores only the span of bits in which the column's values differ.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct AddressColumn {
    common_bits: u64,
    shift: u8,
    width: u8,
}

impl AddressColumn {
    /// `any_set` has the bits that are 1 in some value, and `any_clear` those that are 0 in some value.
    pub fn new(any_set: u64, any_clear: u64) -> Self {
        let varying_bits = any_set & any_clear;
        let shift = varying_bits.trailing_zeros() % u64::BITS;
        Self {
            common_bits: any_set & !any_clear,
            shift: shift as u8,
            width: get_bit_length(varying_bits >> shift) as u8,
        }
    }

    pub fn is_valid(&self) -> bool {
        self.shift < 64 && self.width <= 64
    }

    /// `IS_WIDE` must be true unless the column is known to be at most 56 bits wide.
    #[inline(always)]
    fn write_word<const IS_WIDE: bool>(&self, writer: &mut BitWriter, word: u64) {
        let (value, width) = ((word ^ self.common_bits) >> self.shift, self.width.into());
        if IS_WIDE { writer.write_wide_bits(value, width) } else { writer.write_bits(value, width) }
    }

    #[inline(always)]
    fn read_word<const IS_WIDE: bool>(&self, reader: &mut BitReader) -> u64 {
        let value =
            if IS_WIDE { reader.read_wide_bits(self.width.into()) } else { reader.read_bits(self.width.into()) };
        value << self.shift ^ self.common_bits
    }
}

impl BlockHeader {
    /// Returns how long after a record's start the time lies whose differences are stored.
    #[inline(always)]
    pub fn get_time_offset(&self, duration_ms: u32) -> u32 {
        duration_ms * u32::from(self.is_ordered_by_end)
    }

    /// The high words of IPv4 entries are 0, so their columns are skipped.
    #[inline(always)]
    pub fn write_addresses(&self, writer: &mut BitWriter, flags: u8, words: AddressWords) {
        let [ipv4_columns, ipv6_columns] = &self.address_columns;
        if flags & IS_IPV6 == 0 {
            ipv4_columns[1].write_word::<false>(writer, words[1]);
            ipv4_columns[3].write_word::<false>(writer, words[3]);
        } else {
            for (column, word) in ipv6_columns.iter().zip(words) {
                column.write_word::<true>(writer, word);
            }
        }
    }

    #[inline(always)]
    pub fn read_addresses(&self, reader: &mut BitReader, flags: u8) -> AddressWords {
        let [ipv4_columns, ipv6_columns] = &self.address_columns;
        if flags & IS_IPV6 == 0 {
            return [0, ipv4_columns[1].read_word::<false>(reader), 0, ipv4_columns[3].read_word::<false>(reader)];
        }
        let mut words = AddressWords::default();
        for (column, word) in ipv6_columns.iter().zip(&mut words) {
            *word = column.read_word::<true>(reader);
        }
        words
    }
}

/// Stores the bit length of each number, then each number without its leading 1 bit.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct NumberColumns {
    length_widths: [u8; 6],
}

impl NumberColumns {
    /// `any_set` is the bitwise OR of each column.
    pub fn new(any_set: RecordNumbers) -> Self {
        Self { length_widths: any_set.map(|bits| get_bit_length(get_bit_length(bits).into()) as u8) }
    }

    pub fn is_valid(&self) -> bool {
        self.length_widths.iter().all(|&width| width <= 7)
    }

    #[inline(always)]
    pub fn write_numbers(&self, writer: &mut BitWriter, numbers: RecordNumbers) {
        let (mut lengths, mut lengths_width) = (0, 0);
        for (number, width) in numbers.into_iter().zip(self.length_widths) {
            lengths |= u64::from(get_bit_length(number)) << lengths_width;
            lengths_width += u32::from(width);
        }
        writer.write_bits(lengths, lengths_width);
        for group in numbers.as_chunks::<3>().0 {
            let (mut mantissas, mut group_width) = (0, 0);
            for &number in group {
                let (mantissa, width) = split_mantissa(number);
                mantissas |= mantissa.wrapping_shl(group_width);
                group_width += width;
            }
            if group_width <= MAX_NARROW_WIDTH {
                writer.write_bits(mantissas, group_width);
            } else {
                std::hint::cold_path();
                for &number in group {
                    let (mantissa, width) = split_mantissa(number);
                    writer.write_wide_bits(mantissa, width);
                }
            }
        }
    }

    #[inline(always)]
    pub fn read_numbers(&self, reader: &mut BitReader) -> RecordNumbers {
        let mut lengths = reader.read_unmasked_bits(self.length_widths.iter().sum::<u8>().into());
        let mut numbers = RecordNumbers::default();
        for (group, length_widths) in
            numbers.as_chunks_mut::<3>().0.iter_mut().zip(self.length_widths.as_chunks::<3>().0)
        {
            let shapes = length_widths.map(|length_width| {
                let length = keep_low_bits(lengths, length_width.into());
                lengths >>= length_width;
                &NUMBER_SHAPES[length as usize % NUMBER_SHAPES.len()]
            });
            let group_width = shapes[0].mantissa_width + shapes[1].mantissa_width + shapes[2].mantissa_width;
            if group_width <= MAX_NARROW_WIDTH {
                let mut mantissas = reader.read_unmasked_bits(group_width);
                for (number, shape) in group.iter_mut().zip(shapes) {
                    *number = mantissas & shape.mantissa_mask | shape.leading_bit;
                    mantissas >>= shape.mantissa_width;
                }
            } else {
                std::hint::cold_path();
                for (number, shape) in group.iter_mut().zip(shapes) {
                    *number = reader.read_wide_bits(shape.mantissa_width) | shape.leading_bit;
                }
            }
        }
        numbers
    }
}

/// Returns the bits of `number` below its leading 1, and how many there are.
#[inline(always)]
fn split_mantissa(number: u64) -> (u64, u32) {
    let width = (number | 1).ilog2();
    (number & !(1 << width), width)
}

/// How to rebuild a number from its mantissa.
#[derive(Clone, Copy)]
struct NumberShape {
    leading_bit: u64,
    mantissa_mask: u64,
    mantissa_width: u32,
}

/// The shape for each bit length. The invalid lengths above 64 decode as 0.
static NUMBER_SHAPES: [NumberShape; 128] = {
    let mut shapes = [NumberShape { leading_bit: 0, mantissa_mask: 0, mantissa_width: 0 }; 128];
    let mut width = 0;
    while width < 64 {
        shapes[width as usize + 1] =
            NumberShape { leading_bit: 1 << width, mantissa_mask: (1 << width) - 1, mantissa_width: width };
        width += 1;
    }
    shapes
};

/// Returns `value - base` as an unsigned number that is small when the difference is.
#[inline(always)]
pub(super) fn encode_difference(value: u32, base: u32) -> u32 {
    let difference = value.wrapping_sub(base) as i32;
    (difference << 1 ^ difference >> 31) as u32
}

/// Inverts `encode_difference`.
#[inline(always)]
pub(super) fn decode_difference(encoded: u32, base: u32) -> u32 {
    base.wrapping_add(encoded >> 1 ^ (encoded & 1).wrapping_neg())
}
