//! The little-endian bit stream of counter mantissas: each counter's bits below its leading 1.

use super::column::{COLUMN_CAPACITY, ColumnBuffer};
use crate::lanes::{LANE_COUNT, sum_prefixes};
use fearless_simd::prelude::*;
use fearless_simd::{u32x8, u64x8};

/// The bytes that must follow a stream, so that a reader can load a whole word at any position.
pub(super) const PADDING_BYTES: usize = 8;
/// The widest field that fits in one word at any bit offset.
const MAX_FIELD_WIDTH: u32 = 56;

/// The parts of the numbers of one bit length.
#[derive(Clone, Copy)]
struct NumberShape {
    leading_bit: u64,
    mantissa_mask: u64,
    mantissa_width: u32,
}

/// The shape for each bit length. The invalid lengths above 64 decode as 0.
static NUMBER_SHAPES: [NumberShape; 256] = {
    let mut shapes = [NumberShape {
        leading_bit: 0,
        mantissa_mask: 0,
        mantissa_width: 0,
    }; 256];
    let mut width = 0;
    while width < 64 {
        shapes[width as usize + 1] = NumberShape {
            leading_bit: 1 << width,
            mantissa_mask: (1 << width) - 1,
            mantissa_width: width,
        };
        width += 1;
    }
    shapes
};

#[inline(always)]
fn get_shape(bit_length: u32) -> &'static NumberShape {
    &NUMBER_SHAPES[usize::from(bit_length as u8)]
}

/// Appends mantissas to a buffer that has space for them and for `PADDING_BYTES`.
pub(super) struct MantissaWriter<'a> {
    buffer: &'a mut [u8],
    byte_count: u32,
    pending_bits: u64,
    pending_width: u32,
}

impl<'a> MantissaWriter<'a> {
    pub fn new(buffer: &'a mut [u8]) -> Self {
        Self {
            buffer,
            byte_count: 0,
            pending_bits: 0,
            pending_width: 0,
        }
    }

    /// Appends the mantissas of two counters, and returns their bit lengths.
    #[inline(always)]
    pub fn write_counters(&mut self, first: u64, second: u64) -> (u32, u32) {
        let lengths = (u64::BITS - first.leading_zeros(), u64::BITS - second.leading_zeros());
        let first_width = get_shape(lengths.0).mantissa_width;
        let second_width = get_shape(lengths.1).mantissa_width;
        let first = first & get_shape(lengths.0).mantissa_mask;
        let second = second & get_shape(lengths.1).mantissa_mask;
        if first_width + second_width <= MAX_FIELD_WIDTH {
            self.write_field(first | second << first_width, first_width + second_width);
        } else {
            std::hint::cold_path();
            for (mantissa, width) in [(first, first_width), (second, second_width)] {
                self.write_field(mantissa & u64::from(u32::MAX), width.min(32));
                self.write_field(mantissa >> 32, width.saturating_sub(32));
            }
        }
        lengths
    }

    #[inline(always)]
    fn write_field(&mut self, value: u64, width: u32) {
        let word = self.pending_bits | value << self.pending_width;
        let offset = self.byte_count as usize;
        self.buffer[offset..offset + 8].copy_from_slice(&word.to_le_bytes());
        let total_width = self.pending_width + width;
        self.byte_count += total_width / 8;
        self.pending_bits = word >> (total_width & !7);
        self.pending_width = total_width % 8;
    }

    /// Returns the bytes written.
    #[inline(always)]
    pub fn into_bytes(self) -> &'a [u8] {
        &self.buffer[..self.byte_count as usize + usize::from(self.pending_width > 0)]
    }
}

/// Reads mantissas from a padded stream. Reads past its end give zero bits.
pub(super) struct MantissaReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
}

impl<'a> MantissaReader<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit_offset: 0 }
    }

    /// Reads `record_count` values of both columns of `counters`, whose bit `lengths` are given.
    #[inline(always)]
    pub fn read_all_counters<S: Simd>(
        &mut self,
        simd: S,
        lengths: &[ColumnBuffer; 2],
        record_count: usize,
        counters: &mut [[u64; COLUMN_CAPACITY]; 2],
    ) {
        let [first_counters, second_counters] =
            counters.each_mut().map(|column| column.as_chunks_mut::<LANE_COUNT>().0);
        for (start, (firsts, seconds)) in (0..record_count)
            .step_by(LANE_COUNT)
            .zip(first_counters.iter_mut().zip(second_counters))
        {
            let first_lengths = lengths[0].load_below(simd, start, record_count);
            let second_lengths = lengths[1].load_below(simd, start, record_count);
            if let Some([first, second]) = self.try_read_lanes(simd, first_lengths, second_lengths) {
                first.store_array(firsts);
                second.store_array(seconds);
            } else {
                std::hint::cold_path();
                for lane in 0..LANE_COUNT {
                    (firsts[lane], seconds[lane]) = self.read_counters(first_lengths[lane], second_lengths[lane]);
                }
            }
        }
    }

    /// Like eight calls of `read_counters`. Reads nothing if a pair's mantissas exceed a field, or near the stream's end.
    #[inline(always)]
    fn try_read_lanes<S: Simd>(
        &mut self,
        simd: S,
        first_lengths: u32x8<S>,
        second_lengths: u32x8<S>,
    ) -> Option<[u64x8<S>; 2]> {
        const MAX_BYTES: usize = LANE_COUNT * size_of::<u64>();
        let first_widths = first_lengths.max(1) - 1;
        let widths = first_widths + second_lengths.max(1) - 1;
        if first_lengths
            .max(second_lengths)
            .max(widths)
            .simd_gt(MAX_FIELD_WIDTH)
            .any_true()
        {
            return None;
        }
        let bytes = self
            .bytes
            .get(self.bit_offset / 8..)?
            .first_chunk::<{ MAX_BYTES + PADDING_BYTES }>()?;
        let ends = sum_prefixes(widths);
        let starts = ends - widths + (self.bit_offset % 8) as u32;
        self.bit_offset += ends[LANE_COUNT - 1] as usize;
        let byte_offsets = starts >> 3;
        let words = u64x8::from_fn(
            simd,
            #[inline(always)]
            |lane| {
                u64::from_le_bytes(
                    *bytes[byte_offsets[lane] as usize % MAX_BYTES..]
                        .first_chunk()
                        .expect("the padding is a word"),
                )
            },
        );
        let bits = words >> widen_lanes(starts & 7);
        Some([
            add_leading_bits(bits, first_lengths),
            add_leading_bits(bits >> widen_lanes(first_widths), second_lengths),
        ])
    }

    /// Reads two counters of the given bit lengths.
    #[inline(always)]
    fn read_counters(&mut self, first_length: u32, second_length: u32) -> (u64, u64) {
        let first_shape = get_shape(first_length);
        let second_shape = get_shape(second_length);
        let total_width = first_shape.mantissa_width + second_shape.mantissa_width;
        let (first, second) = if total_width <= MAX_FIELD_WIDTH {
            let bits = self.read_field(total_width);
            (bits, bits >> first_shape.mantissa_width)
        } else {
            std::hint::cold_path();
            (
                self.read_wide_field(first_shape.mantissa_width),
                self.read_wide_field(second_shape.mantissa_width),
            )
        };
        (
            first & first_shape.mantissa_mask | first_shape.leading_bit,
            second & second_shape.mantissa_mask | second_shape.leading_bit,
        )
    }

    /// Leaves arbitrary bits above `width`.
    #[inline(always)]
    fn read_field(&mut self, width: u32) -> u64 {
        let offset = self.bit_offset / 8;
        let word = self
            .bytes
            .get(offset..offset + 8)
            .and_then(|bytes| bytes.try_into().ok());
        let value = word.map_or(0, u64::from_le_bytes) >> (self.bit_offset % 8);
        self.bit_offset += width as usize;
        value
    }

    #[inline(always)]
    fn read_wide_field(&mut self, width: u32) -> u64 {
        self.read_field(width.min(32)) & u64::from(u32::MAX) | self.read_field(width.saturating_sub(32)) << 32
    }

    #[inline(always)]
    pub fn consumed_length(&self) -> usize {
        self.bit_offset.div_ceil(8)
    }
}

#[inline(always)]
fn widen_lanes<S: Simd>(values: u32x8<S>) -> u64x8<S> {
    let (low, high) = values.widen();
    low.combine(high)
}

/// Returns the numbers of bit `lengths` whose mantissas are the low bits of `bits`.
#[inline(always)]
fn add_leading_bits<S: Simd>(bits: u64x8<S>, lengths: u32x8<S>) -> u64x8<S> {
    let bounds = u64x8::splat(bits.simd, 1) << widen_lanes(lengths);
    (bits | bounds >> 1) & (bounds - 1)
}
