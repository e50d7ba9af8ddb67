//! The dictionary of a block's server names.

use super::pairing::HASH_MULTIPLIER;
use crate::prefetch::prefetch_element;

/// Names are hashed, compared and copied in groups of this many bytes, so that most need no branch on their length.
const GROUP_BYTES: usize = 48;
const PART_BYTES: usize = 16;
const PART_SEEDS: [u64; 3] = [0xa076_1d64_78bd_642f, 0xe703_7ed1_a0b4_28db, 0x8ebc_6af0_9c88_c6e3];
const MAX_GROUP_COUNT: usize = (1 + u8::MAX as usize).div_ceil(GROUP_BYTES);
const SLOT_COUNT_LOG2: u32 = 16;
/// The part of a slot that holds a name index. The other bits hold part of the name's hash.
const NAME_INDEX_MASK: u32 = (1 << 20) - 1;

/// `GROUP_BYTES` of these from offset `GROUP_BYTES - n` select the first `n` bytes of a group.
static BYTE_MASKS: [[u8; GROUP_BYTES]; 2] = [[u8::MAX; GROUP_BYTES], [0; GROUP_BYTES]];

#[inline(always)]
fn hash_part(part: &[u8; PART_BYTES], seed: u64) -> u64 {
    let bits = u128::from_le_bytes(*part);
    let product = u128::from(bits as u64 ^ seed) * u128::from((bits >> 64) as u64 ^ HASH_MULTIPLIER);
    product as u64 ^ (product >> 64) as u64
}

/// A name as it is stored (a length byte and its content), padded with zeros to whole groups.
#[derive(Clone, Copy)]
pub(super) struct PaddedName {
    hash: u64,
    groups: [[u8; GROUP_BYTES]; MAX_GROUP_COUNT],
}

impl PaddedName {
    pub const EMPTY: Self = Self {
        hash: 0,
        groups: [[0; _]; _],
    };

    /// Copies the first 255 bytes of `name`. `block_id` separates the blocks that share a `NameIndexCache`.
    #[inline(always)]
    pub fn set_name(&mut self, name: &[u8], block_id: u64) {
        if !(PART_BYTES..GROUP_BYTES).contains(&name.len()) {
            return self.set_unusual_name(name, block_id);
        }
        self.groups[0] = [0; _];
        self.groups[0][0] = name.len() as u8;
        // Three overlapping parts cover the name without a branch on its length.
        let last_offset = name.len() - PART_BYTES;
        let mut hash = 0;
        for (offset, seed) in [0, last_offset / 2, last_offset].into_iter().zip(PART_SEEDS) {
            let part = name[offset..].first_chunk().expect("the part lies in the name");
            self.groups[0][1 + offset..][..PART_BYTES].copy_from_slice(part);
            hash ^= hash_part(part, seed);
        }
        self.hash = (hash ^ block_id).wrapping_mul(HASH_MULTIPLIER);
    }

    #[inline(never)]
    fn set_unusual_name(&mut self, name: &[u8], block_id: u64) {
        let length = name.len().min(u8::MAX.into());
        self.groups[length / GROUP_BYTES] = [0; _];
        self.groups[0][0] = length as u8;
        self.groups.as_flattened_mut()[1..=length].copy_from_slice(&name[..length]);
        let parts = &self.groups.as_flattened().as_chunks().0[..=length / PART_BYTES];
        self.hash = parts.iter().fold(block_id, |hash, part| {
            hash_part(part, hash ^ PART_SEEDS[0]).wrapping_mul(HASH_MULTIPLIER)
        });
    }

    #[inline(always)]
    fn get_stored_length(&self) -> usize {
        1 + usize::from(self.groups[0][0])
    }

    #[inline(always)]
    fn is_prefix_of(&self, stored: &[u8]) -> bool {
        let length = self.get_stored_length();
        match stored.first_chunk::<GROUP_BYTES>() {
            Some(stored) if length <= GROUP_BYTES => {
                let masks = &BYTE_MASKS.as_flattened()[GROUP_BYTES - length..][..GROUP_BYTES];
                (0..GROUP_BYTES).fold(0, |difference, index| {
                    difference | (stored[index] ^ self.groups[0][index]) & masks[index]
                }) == 0
            }
            _ => stored.starts_with(&self.groups.as_flattened()[..length]),
        }
    }
}

/// A direct-mapped table from name hash to name index. A collision only stores a name again, so chosen names cannot
/// slow a tap down, and the table needs no clearing.
pub(super) struct NameIndexCache(Box<[u32; 1 << SLOT_COUNT_LOG2]>);

impl Default for NameIndexCache {
    fn default() -> Self {
        Self(vec![0; 1 << SLOT_COUNT_LOG2].try_into().expect("the lengths are equal"))
    }
}

impl NameIndexCache {
    /// Returns the slot index and the hash tag of `name`.
    #[inline(always)]
    fn locate_name(name: &PaddedName) -> (usize, u32) {
        (
            (name.hash >> (64 - SLOT_COUNT_LOG2)) as usize,
            (name.hash >> 16) as u32 & !NAME_INDEX_MASK,
        )
    }

    #[inline(always)]
    pub fn prefetch_slot(&self, name: &PaddedName) {
        prefetch_element(&*self.0, Self::locate_name(name).0);
    }

    /// Returns the index that `name` probably has. It is out of range for most new names.
    #[inline(always)]
    fn get_candidate(&self, name: &PaddedName) -> u32 {
        let (slot_index, hash_tag) = Self::locate_name(name);
        self.0[slot_index] ^ hash_tag
    }
}

#[derive(Default)]
pub(super) struct NameDictionary {
    encoded: Vec<u8>,
    offsets: Vec<u32>,
}

impl NameDictionary {
    /// Prefetches the stored name that `intern_name` will compare, without a branch on whether there is one.
    #[inline(always)]
    pub fn prefetch_name(&self, name: &PaddedName, table: &NameIndexCache) {
        let Some(last_index) = self.offsets.len().checked_sub(1) else {
            return;
        };
        let offset = self.offsets[last_index.min(table.get_candidate(name) as usize)] as usize;
        prefetch_element(&self.encoded, offset);
        prefetch_element(&self.encoded, offset + GROUP_BYTES - 1);
    }

    /// Returns the index of `name`, and adds it unless `table` finds it.
    #[inline(always)]
    pub fn intern_name(&mut self, name: &PaddedName, table: &mut NameIndexCache) -> u32 {
        let candidate = table.get_candidate(name);
        if self
            .offsets
            .get(candidate as usize)
            .is_some_and(|&offset| name.is_prefix_of(&self.encoded[offset as usize..]))
        {
            return candidate;
        }
        let index = self.name_count();
        let offset = self.encoded.len();
        let length = name.get_stored_length();
        let (slot_index, hash_tag) = NameIndexCache::locate_name(name);
        table.0[slot_index] = hash_tag | index & NAME_INDEX_MASK;
        self.offsets.push(offset as u32);
        for group in &name.groups[..length.div_ceil(GROUP_BYTES)] {
            self.encoded.extend_from_slice(group);
        }
        self.encoded.truncate(offset + length);
        index
    }

    pub fn name_count(&self) -> u32 {
        self.offsets.len() as u32
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.encoded
    }

    pub fn clear(&mut self) {
        self.encoded.clear();
        self.offsets.clear();
    }
}
