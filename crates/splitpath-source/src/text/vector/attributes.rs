//! Remembers the parsed attributes of each spelling of their seven columns. Traffic has few such spellings.

use super::group::{MAX_ROW_COUNT, RowGroup};
use crate::text::column::Column;
use fearless_simd::prelude::*;
use fearless_simd::{i16x16, i32x8, u8x32};
use splitpath_record::{Attributes, AttributesKey, Record};

pub(super) const ATTRIBUTE_COLUMNS: [Column; 7] = {
    use Column::*;
    [Protocol, Direction, TcpFlags, Role, Inspected, AppProtocol, ContentType]
};
/// This many first columns fit in one span together.
pub(super) const SHORT_COLUMN_COUNT: usize = 5;
const SPAN_BYTES: usize = 32;
const MAX_SPAN_COUNT: usize = ATTRIBUTE_COLUMNS.len();
const MAX_ENTRY_COUNT: usize = 2048;
/// Two spellings with one slot replace each other, which costs only time.
const SLOT_COUNT: usize = 1 << 14;
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
static HASH_WEIGHTS: [i16; MAX_SPAN_COUNT * SPAN_BYTES / 2] = {
    let mut weights = [0; _];
    let mut index = 0;
    while index < MAX_SPAN_COUNT * SPAN_BYTES / 2 {
        weights[index] = ((index as u64 + 1).wrapping_mul(HASH_MULTIPLIER).wrapping_pow(5) >> 48) as i16 | 1;
        index += 1;
    }
    weights
};

/// From `SPAN_BYTES - length` on, it selects the first `length` bytes.
static LENGTH_MASKS: [[u8; SPAN_BYTES]; 2] = [[u8::MAX; _], [0; _]];

/// The text of one attribute span, XORed with the line feed that no field has, and then zeros.
type SpanText = [u8; SPAN_BYTES];

#[repr(align(32))]
pub(super) struct AttributeEntry {
    spelling: [SpanText; MAX_SPAN_COUNT],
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
pub(super) struct SpellingCache {
    spellings: [[SpanText; MAX_ROW_COUNT]; MAX_SPAN_COUNT],
    slots: [u16; MAX_ROW_COUNT],
    is_complete: [bool; MAX_ROW_COUNT],
    /// Indexes into `entries`: for each row, and for each slot.
    row_entry_indexes: [u16; MAX_ROW_COUNT],
    entry_indexes: Box<[u16; SLOT_COUNT]>,
    entries: Vec<AttributeEntry>,
}

impl SpellingCache {
    pub fn new() -> Self {
        Self {
            spellings: [[[0; _]; _]; _],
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
        self.is_complete.fill(true);
        for (&(location, field_count), texts) in group.attribute_spans.iter().zip(&mut self.spellings) {
            for (row, output) in texts[..row_count].iter_mut().enumerate() {
                let bounds = group.get_span_bounds(location, field_count, row);
                let Some(mask_offset) = SPAN_BYTES.checked_sub(bounds.get_length()) else {
                    self.is_complete[row] = false;
                    is_usual[row] = false;
                    continue;
                };
                let mask = u8x32::from_slice(simd, &LENGTH_MASKS.as_flattened()[mask_offset..][..SPAN_BYTES]);
                ((u8x32::from_slice(simd, group.get_bytes_after::<SPAN_BYTES>(bounds.before)) ^ b'\n') & mask)
                    .store_slice(output);
            }
        }
        // Unused spans are zero, so a constant count, whose loops are unrolled, may exceed the true one.
        match group.attribute_spans.len() {
            ..=4 => self.look_up_spellings::<S, 4>(simd, &mut is_usual[..row_count]),
            _ => self.look_up_spellings::<S, MAX_SPAN_COUNT>(simd, &mut is_usual[..row_count]),
        }
    }

    #[inline(always)]
    fn look_up_spellings<S: Simd, const SPAN_COUNT: usize>(&mut self, simd: S, is_usual: &mut [bool]) {
        for (row, is_usual) in is_usual.iter_mut().enumerate() {
            let mut sums = i32x8::splat(simd, 0);
            for (texts, weights) in self.spellings[..SPAN_COUNT]
                .iter()
                .zip(HASH_WEIGHTS.chunks_exact(SPAN_BYTES / 2))
            {
                let words: i16x16<S> = u8x32::from_slice(simd, &texts[row]).bitcast();
                sums += words.pairwise_dot_product(i16x16::from_slice(simd, weights));
            }
            let slot =
                u64::from(sums.reduce_sum().cast_unsigned()).wrapping_mul(HASH_MULTIPLIER) >> (64 - SLOT_COUNT.ilog2());
            let index = self.entry_indexes[slot as usize];
            self.slots[row] = slot as u16;
            self.row_entry_indexes[row] = index;
            let Some(entry) = self.entries.get(usize::from(index)) else {
                *is_usual = false;
                continue;
            };
            let mut differences = u8x32::splat(simd, 0);
            for (texts, known) in self.spellings[..SPAN_COUNT].iter().zip(&entry.spelling) {
                differences |= u8x32::from_slice(simd, &texts[row]) ^ u8x32::from_slice(simd, known);
            }
            *is_usual &= differences.simd_eq(0).all_true();
        }
    }

    /// `row` must be usual.
    #[inline(always)]
    pub fn get_entry(&self, row: usize) -> &AttributeEntry {
        &self.entries[usize::from(self.row_entry_indexes[row])]
    }

    /// `record` is that of `row`.
    pub fn insert_entry(&mut self, row: usize, record: &Record) {
        let spelling = self.spellings.each_ref().map(|texts| texts[row]);
        let index = &mut self.entry_indexes[usize::from(self.slots[row])];
        if !self.is_complete[row]
            || self
                .entries
                .get(usize::from(*index))
                .is_some_and(|entry| entry.spelling == spelling)
        {
            return;
        }
        let entry = AttributeEntry {
            spelling,
            key: AttributesKey::create_unique(),
            scalars: Attributes::from_packed(Attributes::pack_scalars(record), &[], &[]),
            app_protocol: record.app_protocol.into(),
            content_type: record.content_type.into(),
        };
        *index = self.entries.len() as u16;
        self.entries.push(entry);
    }
}
