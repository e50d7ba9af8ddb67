//! The dictionaries of a frame: byte strings with 16-bit indexes.
//!
//! The encoding is the value count, each value's length, and the concatenated values.

use crate::take_array;
use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};
use std::hash::BuildHasher;

pub(crate) const MAX_VALUE_COUNT: usize = u16::MAX as usize;
const UNUSED_INDEX: u16 = u16::MAX;

/// The start offset of each value in a buffer, and the end offset of the last.
pub(crate) struct ValueBounds(Vec<u32>);

impl ValueBounds {
    /// Removes an encoded dictionary from the front of `input`, which is a suffix of `buffer`.
    pub fn take_from<'a>(input: &mut &'a [u8], buffer: &'a [u8]) -> Option<Self> {
        let value_count = usize::from(u16::from_le_bytes(take_array(input)?));
        let lengths = input.split_off(..2 * value_count)?.as_chunks().0;
        let mut bounds = Vec::with_capacity(value_count + 1);
        let mut offset = u32::try_from(buffer.len() - input.len()).ok()?;
        bounds.push(offset);
        for &length in lengths {
            offset = offset.checked_add(u16::from_le_bytes(length).into())?;
            bounds.push(offset);
        }
        *input = buffer.get(offset as usize..)?;
        Some(Self(bounds))
    }

    #[inline(always)]
    pub fn value_count(&self) -> usize {
        self.0.len() - 1
    }

    #[inline(always)]
    pub fn get_value<'a>(&self, buffer: &'a [u8], index: usize) -> &'a [u8] {
        &buffer[self.0[index] as usize..self.0[index + 1] as usize]
    }
}

/// Numbers distinct values in order of first appearance, so the random hash seed does not affect the encoding.
pub(crate) struct Interner {
    hasher: DefaultHashBuilder,
    indexes: HashTable<u16>,
    bounds: ValueBounds,
    buffer: Vec<u8>,
}

impl Default for Interner {
    fn default() -> Self {
        Self { hasher: Default::default(), indexes: HashTable::new(), bounds: ValueBounds(vec![0]), buffer: Vec::new() }
    }
}

impl Interner {
    pub fn has_room_for(&self, value_count: usize) -> bool {
        self.bounds.value_count() + value_count <= MAX_VALUE_COUNT
    }

    /// Returns the index of `value`, and adds it if it is new. The caller has checked that there is room.
    #[inline]
    pub fn intern_value(&mut self, value: &[u8]) -> u16 {
        let Self { hasher, indexes, bounds, buffer } = self;
        let get_value = |index: &u16| bounds.get_value(buffer, usize::from(*index));
        let rehash = |index: &u16| hasher.hash_one(get_value(index));
        match indexes.entry(hasher.hash_one(value), |index| get_value(index) == value, rehash) {
            Entry::Occupied(slot) => *slot.get(),
            Entry::Vacant(slot) => {
                let index = bounds.value_count() as u16;
                buffer.extend_from_slice(value);
                bounds.0.push(buffer.len() as u32);
                *slot.insert(index).get()
            }
        }
    }
}

/// The values of an interner that one frame uses, renumbered in order of first use.
pub(crate) struct DictionarySubset<'a> {
    interner: &'a Interner,
    subset_indexes: Vec<u16>,
    used_indexes: Vec<u16>,
}

impl<'a> DictionarySubset<'a> {
    pub fn new(interner: &'a Interner) -> Self {
        Self { interner, subset_indexes: vec![UNUSED_INDEX; interner.bounds.value_count()], used_indexes: Vec::new() }
    }

    /// Returns the index in the subset of the interner's value at `index`.
    #[inline(always)]
    pub fn translate_index(&mut self, index: u16) -> u16 {
        let subset_index = &mut self.subset_indexes[usize::from(index)];
        if *subset_index == UNUSED_INDEX {
            *subset_index = self.used_indexes.len() as u16;
            self.used_indexes.push(index);
        }
        *subset_index
    }

    pub fn write_to(&self, output: &mut Vec<u8>) {
        let Interner { bounds, buffer, .. } = self.interner;
        let values = self.used_indexes.iter().map(|&index| bounds.get_value(buffer, index.into()));
        output.extend((self.used_indexes.len() as u16).to_le_bytes());
        output.extend(values.clone().flat_map(|value| (value.len() as u16).to_le_bytes()));
        values.for_each(|value| output.extend_from_slice(value));
    }
}
