//! The staged records of one unit, in vectors.

use super::layout::{IPV4_WORD_COUNT, IPV6_WORD_COUNT, MAX_ATTRIBUTES_WIDTH, UNIT_ROW_COUNT};
use super::staging::{
    ATTRIBUTES_SHIFT, COMMON_WORD_COUNT, DURATION_SHIFT, EXTENSION_SHIFT, INSIDE_SECOND_SHIFT, SIDE_SHIFT, StagedView,
};
use crate::lanes::load_rows;
use fearless_simd::prelude::*;
use fearless_simd::u32x16;

#[derive(Clone, Copy)]
pub(super) struct StagedLanes<S: Simd> {
    /// The lower port in the low half.
    pub ports: u32x16<S>,
    pub name_indexes: u32x16<S>,
    /// Each has the low and the high words.
    pub packet_counts: [u32x16<S>; 2],
    pub byte_counts: [u32x16<S>; 2],
    fields: [u32x16<S>; 2],
    /// Those of the inside and the outside address, if they are IPv4.
    pub ipv4_addresses: [u32x16<S>; 2],
    /// The low half of the word after those addresses.
    ipv4_extensions: u32x16<S>,
}

#[inline(always)]
fn get_row(words: &[u64], index: usize) -> [u32; 4] {
    bytemuck::must_cast([words[index], words[index + 1]])
}

impl<S: Simd> StagedLanes<S> {
    #[inline(always)]
    pub fn load_records(simd: S, staged: StagedView, offsets: &[u32; UNIT_ROW_COUNT]) -> Self {
        let mut records = [&[0; COMMON_WORD_COUNT + IPV4_WORD_COUNT + 1]; UNIT_ROW_COUNT];
        for (record, &offset) in records.iter_mut().zip(offsets) {
            *record = staged.get_words(offset);
        }
        let [ports, name_indexes, fields @ ..] = load_rows(
            simd,
            #[inline(always)]
            |lane| get_row(records[lane], 0),
        );
        let counters = load_rows(
            simd,
            #[inline(always)]
            |lane| get_row(records[lane], 2),
        );
        let [ipv4_addresses @ .., ipv4_extensions, _] = load_rows(
            simd,
            #[inline(always)]
            |lane| get_row(records[lane], COMMON_WORD_COUNT),
        );
        Self {
            ports,
            name_indexes,
            packet_counts: [counters[0], counters[1]],
            byte_counts: [counters[2], counters[3]],
            fields,
            ipv4_addresses,
            ipv4_extensions,
        }
    }

    /// Returns the words of the inside address if `address_index` is 0, or of the outside one. The most significant is first.
    #[inline(always)]
    pub fn load_ipv6_addresses(
        simd: S,
        staged: StagedView,
        offsets: &[u32; UNIT_ROW_COUNT],
        address_index: usize,
    ) -> [u32x16<S>; 4] {
        let words = load_rows(
            simd,
            #[inline(always)]
            |lane| {
                let record = staged.get_words::<{ COMMON_WORD_COUNT + IPV6_WORD_COUNT }>(offsets[lane]);
                get_row(record, COMMON_WORD_COUNT + 2 * address_index)
            },
        );
        [words[1], words[0], words[3], words[2]]
    }

    /// `offsets` are those from which the records were loaded.
    #[inline(always)]
    pub fn load_remote_as_numbers(
        &self,
        staged: StagedView,
        offsets: &[u32; UNIT_ROW_COUNT],
        is_ipv6: bool,
    ) -> u32x16<S> {
        const IPV6_END: usize = COMMON_WORD_COUNT + IPV6_WORD_COUNT;
        let (simd, mut numbers) = (self.ports.simd, self.ipv4_extensions);
        // A loop of scalar loads would compile to gathers, which are slower.
        if is_ipv6 {
            [_, _, numbers, _] = load_rows(
                simd,
                #[inline(always)]
                |lane| get_row(staged.get_words::<{ IPV6_END + 1 }>(offsets[lane]), IPV6_END - 1),
            );
        }
        (self.get_field(EXTENSION_SHIFT, 1).simd_ne(0)).select(numbers, u32x16::splat(simd, 0))
    }

    /// Returns `width` bits of the fields, from `shift` on.
    #[inline(always)]
    fn get_field(&self, shift: u32, width: u32) -> u32x16<S> {
        let bits = match shift.checked_sub(u32::BITS) {
            Some(high_shift) => self.fields[1] >> high_shift,
            None if shift + width <= u32::BITS => self.fields[0] >> shift,
            None => self.fields[0] >> shift | self.fields[1] << (u32::BITS - shift),
        };
        bits & ((1 << width) - 1)
    }

    #[inline(always)]
    pub fn get_start_offsets_ms(&self) -> u32x16<S> {
        self.get_field(0, DURATION_SHIFT)
    }

    #[inline(always)]
    pub fn get_durations_ms(&self) -> u32x16<S> {
        self.get_field(DURATION_SHIFT, SIDE_SHIFT - DURATION_SHIFT)
    }

    #[inline(always)]
    pub fn get_sides(&self) -> u32x16<S> {
        self.get_field(SIDE_SHIFT, 1)
    }

    /// Returns 1 where the second endpoint is the inside one.
    #[inline(always)]
    pub fn get_inside_sides(&self) -> u32x16<S> {
        self.get_field(INSIDE_SECOND_SHIFT, 1)
    }

    #[inline(always)]
    pub fn get_attributes_indexes(&self) -> u32x16<S> {
        self.get_field(ATTRIBUTES_SHIFT, MAX_ATTRIBUTES_WIDTH)
    }
}
