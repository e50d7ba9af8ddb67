//! The dictionaries of a block's attributes.

use super::dictionary::Dictionary;
use super::pairing::HASH_MULTIPLIER;
use super::{Attributes, AttributesKey};
use crate::Record;

const SLOT_BITS: u32 = 12;

/// A direct-mapped table from a block and a key to an attributes index.
pub(super) struct AttributesCache(Box<[CachedAttributes; 1 << SLOT_BITS]>);

#[derive(Clone, Copy, Default)]
struct CachedAttributes {
    key: AttributesKey,
    /// 0 in an unused slot.
    block_id: u64,
    index: u32,
}

impl Default for AttributesCache {
    fn default() -> Self {
        Self(Box::new([CachedAttributes::default(); _]))
    }
}

impl AttributesCache {
    #[inline(always)]
    fn get_slot_index(key: AttributesKey, block_id: u64) -> usize {
        ((key.0 ^ block_id << 12).wrapping_mul(HASH_MULTIPLIER) >> (64 - SLOT_BITS)) as usize
    }

    #[inline(always)]
    pub fn find_index(&self, key: AttributesKey, block_id: u64) -> Option<u32> {
        let slot = &self.0[Self::get_slot_index(key, block_id)];
        (slot.key == key && slot.block_id == block_id).then_some(slot.index)
    }

    pub fn insert_index(&mut self, key: AttributesKey, block_id: u64, index: u32) {
        self.0[Self::get_slot_index(key, block_id)] = CachedAttributes { key, block_id, index };
    }
}

#[derive(Default)]
pub(super) struct AttributesDictionary {
    /// The values of `app_protocol` and `content_type`.
    pub terms: Dictionary,
    pub combinations: Dictionary,
}

impl AttributesDictionary {
    pub fn clear(&mut self) {
        self.terms.clear();
        self.combinations.clear();
    }

    /// Returns the attributes index of `record`.
    pub fn intern_attributes(&mut self, record: &Record) -> u32 {
        let [protocol, tcp_flags, enumerations] = Attributes::pack_scalars(record);
        let app_protocol = self.terms.intern_value(record.app_protocol).to_le_bytes();
        let content_type = self.terms.intern_value(record.content_type).to_le_bytes();
        self.combinations
            .intern_value([[protocol, tcp_flags, enumerations, 0], app_protocol, content_type].as_flattened())
    }
}
