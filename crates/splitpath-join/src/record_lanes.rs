//! Eight decoded records, in vectors.

use crate::entry::NarrowFields;
use crate::summary::{DIRECTION_BITS, IS_BYPASSED, IS_CLIENT, IS_PAST_HANDSHAKE, IS_SERVER, IS_TCP, NarrowRecord};
use fearless_simd::prelude::*;
use fearless_simd::{i32x8, mask32x8, u32x8};
use splitpath_record::lanes::{has_flag, transpose_words};

/// Like a `RecordSummary`, for eight `NarrowRecord`s. Times are offsets from a base time.
pub(crate) struct RecordLanes<S: Simd> {
    pub starts_ms: i32x8<S>,
    pub ends_ms: i32x8<S>,
    pub byte_counts: u32x8<S>,
    pub packet_counts: u32x8<S>,
    pub sides: i32x8<S>,
    pub side_flags: u32x8<S>,
    pub has_name: mask32x8<S>,
    pub row_offsets: u32x8<S>,
    link_orders: i32x8<S>,
    origin_flags: u32x8<S>,
    /// The index of the frame, and that of the server name in it.
    name_indexes: [u32x8<S>; 2],
}

impl<S: Simd> RecordLanes<S> {
    #[inline(always)]
    pub fn load_records<'a, 'b: 'a>(simd: S, base_ms: u64, get_record: impl Fn(usize) -> &'a NarrowRecord<'b>) -> Self {
        let fields = NarrowFields::decode_lanes(
            simd,
            #[inline(always)]
            |lane| get_record(lane).fields,
        );
        let [row_offsets, link_orders, side_flags, origin_flags] = transpose_words(
            simd,
            #[inline(always)]
            |lane| get_record(lane).origin.words,
        );
        let [slice_starts_ms, frame_indexes, ..] = transpose_words(
            simd,
            #[inline(always)]
            |lane| get_record(lane).server_name.decoder.words,
        );
        let starts_ms = slice_starts_ms - base_ms as u32 + fields.start_offsets_ms;
        let has_name = fields.server_name_indexes.simd_ne(0);
        Self {
            starts_ms: starts_ms.cast_signed(),
            ends_ms: (starts_ms + fields.durations_ms).cast_signed(),
            byte_counts: fields.byte_counts,
            packet_counts: fields.packet_counts,
            sides: fields.sides.cast_signed(),
            side_flags: side_flags | (has_name.to_vector().cast_unsigned() & u32::from(IS_PAST_HANDSHAKE)),
            has_name,
            row_offsets,
            link_orders: link_orders.cast_signed(),
            origin_flags,
            name_indexes: [frame_indexes, fields.server_name_indexes],
        }
    }

    /// Returns the result of `RecordSummary::is_before`, and the lanes where it would need the text of the names.
    #[inline(always)]
    pub fn is_before(&self, other: &Self) -> (mask32x8<S>, mask32x8<S>) {
        let own_orders = (self.starts_ms << 1) - self.has_name.to_vector();
        let other_orders = (other.starts_ms << 1) - other.has_name.to_vector();
        let is_tied = own_orders.simd_eq(other_orders);
        let is_same_name =
            self.name_indexes[0].simd_eq(other.name_indexes[0]) & self.name_indexes[1].simd_eq(other.name_indexes[1]);
        let is_before = own_orders.simd_lt(other_orders) | (is_tied & self.link_orders.simd_lt(other.link_orders));
        (is_before, is_tied & self.has_name & !is_same_name)
    }

    #[inline(always)]
    pub fn get_taps(&self) -> i32x8<S> {
        self.link_orders >> DIRECTION_BITS
    }

    #[inline(always)]
    pub fn is_tcp(&self) -> mask32x8<S> {
        has_flag(self.origin_flags, IS_TCP)
    }

    #[inline(always)]
    pub fn is_bypassed(&self) -> mask32x8<S> {
        has_flag(self.origin_flags, IS_BYPASSED)
    }

    #[inline(always)]
    pub fn is_client(&self) -> mask32x8<S> {
        has_flag(self.origin_flags, IS_CLIENT)
    }

    #[inline(always)]
    pub fn is_server(&self) -> mask32x8<S> {
        has_flag(self.origin_flags, IS_SERVER)
    }
}
