//! Finds a record's block and attributes index with one look-up.

use super::AttributesKey;
use super::pairing::HASH_MULTIPLIER;
use super::staging::StagedAttributes;
use crate::time::{INTERVAL_MS, SLICE_MS, align_down};

const SLOT_BITS: u32 = 12;

/// Identifies a block in its batch: twice the slice number, plus 1 for late records.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlockKey(u64);

impl BlockKey {
    #[inline(always)]
    pub fn new(start_ms: u64, watermark_ms: u64) -> Self {
        Self(start_ms / SLICE_MS * 2 + u64::from(start_ms < watermark_ms))
    }

    pub fn get_slice_start_ms(self) -> u64 {
        self.0 / 2 * SLICE_MS
    }

    pub fn is_late(self) -> bool {
        self.0 % 2 == 1
    }
}

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct CachedPlacement {
    attributes_key: AttributesKey,
    /// One more than the end of the block's interval, or 0 in an unused slot.
    end_limit_ms: u64,
    /// The key of a valid record's block has 29 bits.
    block_key: u32,
    writer_index: u32,
    attributes: StagedAttributes,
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

impl PlacementCache {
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
        (slot.attributes_key == attributes_key && slot.block_key == block_key.0 as u32 && end_ms < slot.end_limit_ms)
            .then_some((slot.writer_index as usize, slot.attributes))
    }

    pub fn insert_placement(
        &mut self,
        block_key: BlockKey,
        attributes_key: AttributesKey,
        writer_index: usize,
        attributes: StagedAttributes,
    ) {
        let slot_index = get_slot_index(block_key, attributes_key);
        if self.slots[slot_index].end_limit_ms == 0 {
            self.used_slot_indexes.push(slot_index);
        }
        self.slots[slot_index] = CachedPlacement {
            attributes_key,
            end_limit_ms: align_down(block_key.get_slice_start_ms(), INTERVAL_MS) + INTERVAL_MS + 1,
            block_key: block_key.0 as u32,
            writer_index: writer_index as u32,
            attributes,
        };
    }

    pub fn clear(&mut self) {
        for slot_index in self.used_slot_indexes.drain(..) {
            self.slots[slot_index].end_limit_ms = 0;
        }
    }
}
