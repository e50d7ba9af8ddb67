//! A column of up to `COLUMN_CAPACITY` 32-bit values, bit-packed with SIMD in chunks of 128.
//!
//! A chunk is a width byte, then `BitPacker4x` data. A chunk with fewer values omits the zero bytes at its end.

use crate::lanes::{LANE_COUNT, create_indexes, keep_selected};
use bitpacking::{BitPacker, BitPacker4x};
use fearless_simd::prelude::*;
use fearless_simd::u32x8;

pub(super) const COLUMN_CAPACITY: usize = 1024;
const CHUNK_VALUE_COUNT: usize = BitPacker4x::BLOCK_LEN;
const MAX_CHUNK_BYTES: usize = CHUNK_VALUE_COUNT * size_of::<u32>();
/// Keeps equal indexes of adjacent columns in different cache sets, and lets a vector begin at any index.
const CACHE_LINE_VALUE_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(super) enum Encoding {
    /// Each chunk has the width of its largest value, and at least this one.
    MinWidth(u8),
    /// The bits that all values share are stored once, and chunks hold only the span of bits that vary.
    VaryingBits,
}

/// Indexes wrap at the capacity, so that counts from an invalid block need no check on each access.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub(super) struct ColumnBuffer([u32; COLUMN_CAPACITY + CACHE_LINE_VALUE_COUNT]);

impl ColumnBuffer {
    pub const ZEROS: Self = Self([0; _]);

    #[inline(always)]
    pub fn get_value(&self, index: usize) -> u32 {
        self.0[index % COLUMN_CAPACITY]
    }

    #[inline(always)]
    pub fn set_value(&mut self, index: usize, value: u32) {
        self.0[index % COLUMN_CAPACITY] = value;
    }

    #[inline(always)]
    pub fn list_values(&self, value_count: usize) -> &[u32] {
        &self.0[..value_count]
    }

    #[inline(always)]
    pub fn list_values_mut(&mut self, value_count: usize) -> &mut [u32] {
        &mut self.0[..value_count]
    }

    #[inline(always)]
    pub fn load_lanes<S: Simd>(&self, simd: S, first_index: usize) -> u32x8<S> {
        u32x8::from_slice(simd, &self.0[first_index % COLUMN_CAPACITY..][..LANE_COUNT])
    }

    /// Like `load_lanes`, with 0 for the values from index `value_count` on.
    #[inline(always)]
    pub fn load_below<S: Simd>(&self, simd: S, first_index: usize, value_count: usize) -> u32x8<S> {
        let is_value = create_indexes(simd, first_index)
            .cast_signed()
            .simd_lt(value_count as i32);
        keep_selected(is_value, self.load_lanes(simd, first_index))
    }

    #[inline(always)]
    pub fn store_lanes<S: Simd>(&mut self, first_index: usize, values: u32x8<S>) {
        values.store_slice(&mut self.0[first_index % COLUMN_CAPACITY..][..LANE_COUNT]);
    }

    /// Appends the first `value_count` values to `output`, and leaves arbitrary values in the column.
    #[inline(always)]
    pub(super) fn pack_values(&mut self, value_count: usize, encoding: Encoding, output: &mut Vec<u8>) {
        let values = &mut self.0[..value_count];
        let min_width = match encoding {
            Encoding::MinWidth(width) => width,
            Encoding::VaryingBits => {
                let (any_bits, common_bits) = values
                    .iter()
                    .fold((0, u32::MAX), |(any, common), value| (any | value, common & value));
                let shift = (any_bits ^ common_bits).trailing_zeros() % u32::BITS;
                values
                    .iter_mut()
                    .for_each(|value| *value = (*value ^ common_bits) >> shift);
                output.push(shift as u8);
                output.extend_from_slice(&common_bits.to_le_bytes());
                0
            }
        };
        self.0[value_count..value_count.next_multiple_of(CHUNK_VALUE_COUNT)].fill(0);
        let packer = BitPacker4x::new();
        let mut packed = [0; MAX_CHUNK_BYTES];
        for first_index in (0..value_count).step_by(CHUNK_VALUE_COUNT) {
            let chunk = &self.0[first_index..first_index + CHUNK_VALUE_COUNT];
            let any_bits = chunk.iter().fold(0, |bits, value| bits | value);
            let width = ((u32::BITS - any_bits.leading_zeros()) as u8).max(min_width);
            packer.compress(chunk, &mut packed, width);
            output.push(width);
            output.extend_from_slice(&packed[..compute_chunk_length(value_count - first_index, width)]);
        }
    }

    /// Inverts `pack_values`, consuming the front of `input`. Returns `None` if it is invalid.
    pub(super) fn unpack_values(&mut self, value_count: usize, encoding: Encoding, input: &mut &[u8]) -> Option<()> {
        let varying_bits = match encoding {
            Encoding::MinWidth(_) => None,
            Encoding::VaryingBits => Some((
                *input.split_off_first()?,
                u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?),
            )),
        };
        let packer = BitPacker4x::new();
        for first_index in (0..value_count).step_by(CHUNK_VALUE_COUNT) {
            let chunk = self.0.get_mut(first_index..first_index + CHUNK_VALUE_COUNT)?;
            let width = *input.split_off_first().filter(|&&width| width <= 32)?;
            let packed = input.split_off(..compute_chunk_length(value_count - first_index, width))?;
            if value_count - first_index >= CHUNK_VALUE_COUNT {
                packer.decompress(packed, chunk, width);
            } else {
                let mut padded = [0; MAX_CHUNK_BYTES];
                padded[..packed.len()].copy_from_slice(packed);
                packer.decompress(&padded, chunk, width);
            }
        }
        if let Some((shift, common_bits)) = varying_bits {
            self.0[..value_count]
                .iter_mut()
                .for_each(|value| *value = value.wrapping_shl(shift.into()) ^ common_bits);
        }
        Some(())
    }
}

/// Returns the packed length of the next chunk. `BitPacker4x` interleaves four lanes of 32-bit words.
fn compute_chunk_length(remaining_value_count: usize, width: u8) -> usize {
    let values_per_lane = remaining_value_count.min(CHUNK_VALUE_COUNT).div_ceil(4);
    (values_per_lane * usize::from(width)).div_ceil(32) * 16
}
