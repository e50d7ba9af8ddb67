//! Dictionaries of byte strings, each stored as a length byte and its content.

use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashMap, HashTable};
use std::hash::BuildHasher;

/// Numbers distinct values in order of first appearance, so the random hash seed does not affect the encoding.
#[derive(Default)]
pub(super) struct Dictionary {
    hasher: DefaultHashBuilder,
    slots: HashTable<Slot>,
    /// The indexes of the values of 8 bytes, such as attributes with a remote AS in version 5. A look-up does not read `encoded`.
    word_indexes: HashMap<u64, u32>,
    encoded: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Slot {
    offset: u32,
    index: u32,
}

impl Slot {
    #[inline]
    fn get_value(self, encoded: &[u8]) -> &[u8] {
        let offset = self.offset as usize;
        &encoded[offset + 1..][..usize::from(encoded[offset])]
    }
}

/// glibc's AVX-512 `memcmp` takes about 100 ns on the dangling pointer of an empty slice.
#[inline(always)]
pub(super) fn is_same_text(left: &[u8], right: &[u8]) -> bool {
    if right.is_empty() {
        left.is_empty()
    } else {
        left == right
    }
}

#[inline(always)]
fn append_value(encoded: &mut Vec<u8>, value: &[u8]) {
    encoded.push(value.len() as u8);
    encoded.extend_from_slice(value);
}

impl Dictionary {
    /// Returns the index of the first 255 bytes of `value`, and adds them if they are new.
    #[inline]
    pub fn intern_value(&mut self, value: &[u8]) -> u32 {
        let value = &value[..value.len().min(u8::MAX.into())];
        let index = self.value_count();
        let Self {
            hasher,
            slots,
            word_indexes,
            encoded,
        } = self;
        if let Ok(word) = value.try_into() {
            return *word_indexes.entry(u64::from_le_bytes(word)).or_insert_with(|| {
                append_value(encoded, value);
                index
            });
        }
        let is_match = |slot: &Slot| is_same_text(slot.get_value(encoded), value);
        match slots.entry(hasher.hash_one(value), is_match, |slot| {
            hasher.hash_one(slot.get_value(encoded))
        }) {
            Entry::Occupied(slot) => slot.get().index,
            Entry::Vacant(slot) => {
                slot.insert(Slot {
                    offset: encoded.len() as u32,
                    index,
                });
                append_value(encoded, value);
                index
            }
        }
    }

    pub fn value_count(&self) -> u32 {
        (self.slots.len() + self.word_indexes.len()) as u32
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.encoded
    }

    pub fn clear(&mut self) {
        self.slots.clear();
        self.word_indexes.clear();
        self.encoded.clear();
    }
}

/// Consumes `value_count` encoded values from the front of `input`. Returns `None` if `input` is too short.
pub(super) fn read_values<'a>(input: &mut &'a [u8], value_count: u32) -> Option<Vec<&'a [u8]>> {
    (0..value_count)
        .map(|_| {
            input
                .split_off_first()
                .and_then(|&length| input.split_off(..usize::from(length)))
        })
        .collect()
}
