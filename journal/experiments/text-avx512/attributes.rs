//! Remembers the parsed attributes of each spelling of their seven columns. Traffic has few such spellings.

use super::vector::{RowText, VECTOR_BYTES, build_vector, splat_byte};
use crate::text::column::Column;
use hashbrown::HashTable;
use splitpath_record::{Attributes, AttributesKey, Record};
use std::arch::x86_64::*;

/// The columns, and the bytes that each takes in a vector.
const LANES: [(Column, usize); 7] = {
    use Column::*;
    [
        (Protocol, 4),
        (Direction, 7),
        (TcpFlags, 3),
        (Role, 7),
        (Inspected, 5),
        (AppProtocol, 10),
        (ContentType, 28),
    ]
};
const MAX_ENTRY_COUNT: usize = 2048;
/// No field of a split row has this byte.
const PADDING: u8 = b'"';

/// Returns the column and the width of the lane that has byte `index`, and the offset of that byte in it.
const fn locate_byte(mut index: usize) -> (Column, usize, usize) {
    let mut lane_index = 0;
    while index >= LANES[lane_index].1 {
        index -= LANES[lane_index].1;
        lane_index += 1;
    }
    (LANES[lane_index].0, LANES[lane_index].1, index)
}

/// The text of a row's attributes.
#[derive(Clone, Copy)]
pub(super) struct RawAttributes(__m512i);

impl RawAttributes {
    pub const EMPTY: Self = Self(build_vector!(|_index| PADDING));

    /// `starts` and `lengths` have one byte for each [`Column`]. Also returns whether every field fits in its lane.
    #[inline]
    #[target_feature(enable = "avx512vbmi")]
    pub fn gather(text: &RowText, starts: __m512i, lengths: __m512i) -> (Self, bool) {
        let (columns, offsets) = (
            build_vector!(|index| locate_byte(index).0),
            build_vector!(|index| locate_byte(index).2),
        );
        let lengths = _mm512_permutexvar_epi8(columns, lengths);
        let bytes = text.gather_bytes(_mm512_add_epi8(_mm512_permutexvar_epi8(columns, starts), offsets));
        let padded = _mm512_mask_mov_epi8(splat_byte(PADDING), _mm512_cmplt_epu8_mask(offsets, lengths), bytes);
        (
            Self(padded),
            _mm512_cmpgt_epu8_mask(lengths, build_vector!(|index| locate_byte(index).1)) == 0,
        )
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    pub fn compute_hash(self) -> u64 {
        const WEIGHTS: __m512i =
            build_vector!(|index| (index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_pow(2) >> 56 | 1);
        let sum = _mm512_reduce_add_epi32(_mm512_madd_epi16(self.0, WEIGHTS));
        u64::from(sum.cast_unsigned())
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .rotate_left(32)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

pub(super) struct AttributeEntry {
    raw_attributes: RawAttributes,
    hash: u64,
    pub key: AttributesKey,
    /// Without its text.
    scalars: Attributes<'static>,
    app_protocol: Box<[u8]>,
    content_type: Box<[u8]>,
}

impl AttributeEntry {
    #[inline(always)]
    pub fn get_attributes(&self) -> Attributes<'_> {
        Attributes {
            app_protocol: &self.app_protocol,
            content_type: &self.content_type,
            ..self.scalars
        }
    }
}

#[derive(Default)]
pub(super) struct AttributesCache(HashTable<AttributeEntry>);

impl AttributesCache {
    #[inline(always)]
    pub fn find_entry(&self, raw_attributes: &RawAttributes, hash: u64) -> Option<&AttributeEntry> {
        self.0.find(hash, |entry| {
            bytemuck::bytes_of(&entry.raw_attributes.0) == bytemuck::bytes_of(&raw_attributes.0)
        })
    }

    /// `record` is that of a row with `spelling`, which the cache lacks.
    pub fn insert_entry(&mut self, raw_attributes: RawAttributes, hash: u64, record: &Record) {
        if self.0.len() == MAX_ENTRY_COUNT {
            self.0.clear();
        }
        let entry = AttributeEntry {
            raw_attributes,
            hash,
            key: AttributesKey::create_unique(),
            scalars: Attributes::from_packed(Attributes::pack_scalars(record), &[], &[]),
            app_protocol: record.app_protocol.into(),
            content_type: record.content_type.into(),
        };
        self.0.insert_unique(hash, entry, |entry| entry.hash);
    }
}

const _: () = assert!(locate_byte(VECTOR_BYTES - 1).2 + 1 == LANES[LANES.len() - 1].1);
