//! Finds a record's block and attributes index with one look-up.

use super::AttributesKey;
use super::pairing::HASH_MULTIPLIER;
use super::staging::StagedAttributes;
use super::writer::BlockWriter;
use crate::time::{INTERVAL_MS, SLICE_MS, align_down};
use fearless_simd::prelude::*;
use fearless_simd::u64x8;

const SLOT_BITS: u32 = 12;

/// Identifies a block in its batch: twice the slice number, plus 1 for late records.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlockKey(pub(super) u64);

impl BlockKey {
    #[inline(always)]
    pub fn new(start_ms: u64, watermark_ms: u64) -> Self {
        Self(start_ms / SLICE_MS * 2 + u64::from(start_ms < watermark_ms))
    }

    pub fn from_slice(slice_start_ms: u64, is_late: bool) -> Self {
        Self::new(slice_start_ms, slice_start_ms + u64::from(is_late))
    }

    pub fn get_slice_start_ms(self) -> u64 {
        self.0 / 2 * SLICE_MS
    }

    pub fn is_late(self) -> bool {
        self.0 % 2 == 1
    }
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct CachedPlacement {
    attributes_key: AttributesKey,
    /// One more than the end of the block's interval, or 0 in an unused slot.
    end_limit_ms: u64,
    /// 0 in an unused slot.
    block_key: u64,
    pub writer_index: u32,
    pub attributes: StagedAttributes,
    /// What `BlockWriter::add_sums` has not yet been given.
    pub byte_sums: [u64; 2],
}

impl CachedPlacement {
    /// Empties the slot.
    fn move_sums(&mut self, writers: &mut [BlockWriter]) {
        let used = std::mem::take(self);
        writers[used.writer_index as usize].add_sums(used.attributes_key, used.byte_sums);
    }
}

/// A direct-mapped table for the current batch.
pub(super) struct PlacementCache {
    slots: Box<[CachedPlacement; 1 << SLOT_BITS]>,
    used_slot_indexes: Vec<usize>,
}

impl Default for PlacementCache {
    fn default() -> Self {
        Self {
            slots: Box::new([CachedPlacement::default(); _]),
            used_slot_indexes: Vec::new(),
        }
    }
}

#[inline(always)]
fn get_slot_index(block_key: BlockKey, attributes_key: AttributesKey) -> usize {
    let hash = attributes_key.0.wrapping_mul(HASH_MULTIPLIER) >> (u64::BITS - SLOT_BITS);
    (hash + block_key.0) as usize % (1 << SLOT_BITS)
}

/// `get_slot_index` for eight records.
#[inline(always)]
pub(super) fn compute_slot_indexes<S: Simd>(block_keys: u64x8<S>, attributes_keys: u64x8<S>) -> u64x8<S> {
    (((attributes_keys * HASH_MULTIPLIER) >> (u64::BITS - SLOT_BITS)) + block_keys) & ((1 << SLOT_BITS) - 1)
}

impl PlacementCache {
    /// Returns the slot at `slot_index` if it has these keys. `block_key` must not be 0.
    #[inline(always)]
    pub fn match_slot(&mut self, slot_index: u64, block_key: u64, attributes_key: u64) -> Option<&mut CachedPlacement> {
        let slot = &mut self.slots[slot_index as usize % (1 << SLOT_BITS)];
        (slot.attributes_key.0 == attributes_key && slot.block_key == block_key).then_some(slot)
    }

    /// Returns the index of the block's writer, and the attributes in that block. Returns `None` if they are not
    /// cached, or if `end_ms` is after the block's interval.
    #[inline(always)]
    pub fn find_placement(
        &self,
        block_key: BlockKey,
        attributes_key: AttributesKey,
        end_ms: u64,
    ) -> Option<(usize, StagedAttributes)> {
        let slot = &self.slots[get_slot_index(block_key, attributes_key)];
        (slot.attributes_key == attributes_key && slot.block_key == block_key.0 && end_ms < slot.end_limit_ms)
            .then_some((slot.writer_index as usize, slot.attributes))
    }

    pub fn insert_placement(
        &mut self,
        block_key: BlockKey,
        attributes_key: AttributesKey,
        writer_index: usize,
        attributes: StagedAttributes,
        writers: &mut [BlockWriter],
    ) {
        let slot_index = get_slot_index(block_key, attributes_key);
        if self.slots[slot_index].end_limit_ms == 0 {
            self.used_slot_indexes.push(slot_index);
        } else {
            self.slots[slot_index].move_sums(writers);
        }
        self.slots[slot_index] = CachedPlacement {
            attributes_key,
            end_limit_ms: align_down(block_key.get_slice_start_ms(), INTERVAL_MS) + INTERVAL_MS + 1,
            block_key: block_key.0,
            writer_index: writer_index as u32,
            attributes,
            byte_sums: [0; 2],
        };
    }

    pub fn clear(&mut self, writers: &mut [BlockWriter]) {
        for slot_index in self.used_slot_indexes.drain(..) {
            self.slots[slot_index].move_sums(writers);
        }
    }
}
