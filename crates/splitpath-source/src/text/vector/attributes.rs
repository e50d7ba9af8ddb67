//! Remembers the parsed attributes of each spelling of their seven columns. Traffic has few such spellings.

use super::group::{MAX_ROW_COUNT, RowGroup};
use super::lanes::VECTOR_BYTES;
use crate::text::column::Column;
use fearless_simd::prelude::*;
use fearless_simd::{i16x32, u8x64};
use splitpath_record::{Attributes, AttributesKey, Record};

pub(super) const ATTRIBUTE_COLUMNS: [Column; 7] = {
    use Column::*;
    [Protocol, Direction, TcpFlags, Role, Inspected, AppProtocol, ContentType]
};
const MAX_ENTRY_COUNT: usize = 2048;
/// Two spellings with one slot replace each other, which costs only time.
const SLOT_COUNT: usize = 1 << 14;
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const HASH_WEIGHTS: [i16; VECTOR_BYTES / 2] = {
    let mut weights = [0; _];
    let mut index = 0;
    while index < VECTOR_BYTES / 2 {
        weights[index] = ((index as u64 + 1).wrapping_mul(HASH_MULTIPLIER).wrapping_pow(5) >> 48) as i16 | 1;
        index += 1;
    }
    weights
};

/// The text of each attribute span of a row and a line feed, which no field has. Zeros follow.
type Spelling = [u8; VECTOR_BYTES];

pub(super) struct AttributeEntry {
    spelling: Spelling,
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

/// The spellings of a group's rows, and the attributes of the spellings that were parsed.
#[repr(C, align(64))]
pub(super) struct AttributesCache {
    /// A row that overflows its spelling writes into later ones, before these are set.
    spellings: [Spelling; MAX_ROW_COUNT + 2],
    slots: [u16; MAX_ROW_COUNT],
    is_complete: [bool; MAX_ROW_COUNT],
    /// Indexes into `entries`: for each row, and for each slot.
    row_entry_indexes: [u16; MAX_ROW_COUNT],
    entry_indexes: Box<[u16; SLOT_COUNT]>,
    entries: Vec<AttributeEntry>,
}

impl AttributesCache {
    pub fn new() -> Self {
        Self {
            spellings: [[0; _]; _],
            slots: [0; _],
            is_complete: [false; _],
            row_entry_indexes: [0; _],
            entry_indexes: Box::new([0; _]),
            entries: Vec::new(),
        }
    }

    /// Clears `is_usual` for the rows whose spelling is new.
    #[inline(always)]
    pub fn find_entries<S: Simd>(&mut self, simd: S, group: &RowGroup, is_usual: &mut [bool]) {
        if self.entries.len() >= MAX_ENTRY_COUNT {
            self.entries.clear();
        }
        let row_count = is_usual.len().min(MAX_ROW_COUNT);
        for row in 0..row_count {
            let output = self.spellings[row..][..3].as_flattened_mut();
            let mut length = 0;
            for &(location, field_count) in &group.attribute_spans {
                let bounds = group.get_span_bounds(location, field_count, row);
                output[length..][..VECTOR_BYTES].copy_from_slice(group.get_bytes_after::<VECTOR_BYTES>(bounds.before));
                length = VECTOR_BYTES.min(length + bounds.get_length()) + 1;
                output[length - 1] = b'\n';
            }
            output[length..][..VECTOR_BYTES].fill(0);
            self.is_complete[row] = length <= VECTOR_BYTES;
        }
        // In the same loop, each load would wait for the several stores that it covers.
        for (row, is_usual) in is_usual[..row_count].iter_mut().enumerate() {
            let words: i16x32<S> = u8x64::from_slice(simd, &self.spellings[row]).bitcast();
            let sum = words
                .pairwise_dot_product(i16x32::from_slice(simd, &HASH_WEIGHTS))
                .reduce_sum();
            self.slots[row] =
                (u64::from(sum.cast_unsigned()).wrapping_mul(HASH_MULTIPLIER) >> (64 - SLOT_COUNT.ilog2())) as u16;
            match self.find_entry_index(row) {
                Some(index) if self.is_complete[row] => self.row_entry_indexes[row] = index,
                _ => *is_usual = false,
            }
        }
    }

    #[inline(always)]
    fn find_entry_index(&self, row: usize) -> Option<u16> {
        let index = self.entry_indexes[usize::from(self.slots[row])];
        (self.entries.get(usize::from(index))?.spelling == self.spellings[row]).then_some(index)
    }

    /// `row` must be usual.
    #[inline(always)]
    pub fn get_entry(&self, row: usize) -> &AttributeEntry {
        &self.entries[usize::from(self.row_entry_indexes[row])]
    }

    /// `record` is that of `row`.
    pub fn insert_entry(&mut self, row: usize, record: &Record) {
        if !self.is_complete[row] || self.find_entry_index(row).is_some() {
            return;
        }
        let entry = AttributeEntry {
            spelling: self.spellings[row],
            key: AttributesKey::create_unique(),
            scalars: Attributes::from_packed(Attributes::pack_scalars(record), &[], &[]),
            app_protocol: record.app_protocol.into(),
            content_type: record.content_type.into(),
        };
        self.entry_indexes[usize::from(self.slots[row])] = self.entries.len() as u16;
        self.entries.push(entry);
    }
}
