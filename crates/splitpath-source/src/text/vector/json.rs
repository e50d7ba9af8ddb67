//! Finds the values of flat JSON objects that take one line each, and have no escapes and no commas in strings.

use super::attributes::ATTRIBUTE_COLUMNS;
use super::group::{BoundsLocation, FieldBounds, GroupSplitter, MAX_ROW_COUNT, RowGroup};
use super::lanes::build_mask;
use crate::text::column::{Column, Dialect, STANDARD_COLUMN_COUNT};
use fearless_simd::prelude::*;
use fearless_simd::u8x32;

/// Of a key with its punctuation, and of a value that is no string.
const MAX_TOKEN_BYTES: usize = 32;
const KEY_SLOT_BITS: u32 = 10;
/// Only the scalar parser knows whether absent ports are valid.
const PORT_COLUMNS: u32 = 1 << Column::SourcePort as u32 | 1 << Column::DestinationPort as u32;

/// A parsed text such as `{"start":` or ` "end":`.
#[derive(Clone, Copy, Default)]
struct MemberKey {
    /// Continues with other bytes after the colon.
    text: [u8; MAX_TOKEN_BYTES],
    column: Option<Column>,
}

pub(in crate::text) struct JsonSplitter {
    /// A direct-mapped cache.
    keys: Box<[MemberKey; 1 << KEY_SLOT_BITS]>,
}

impl JsonSplitter {
    pub fn new() -> Self {
        Self {
            keys: Box::new([MemberKey::default(); _]),
        }
    }

    /// Stores the values of the line that begins `member_indexes`. Returns the index after its last member, and the
    /// number of quotes around its keys and values.
    #[inline(always)]
    fn split_line<S: Simd>(
        &mut self,
        simd: S,
        group: &mut RowGroup,
        row: usize,
        member_indexes: std::ops::Range<usize>,
    ) -> Option<(usize, usize)> {
        for column_index in 0..STANDARD_COLUMN_COUNT {
            group.store_bounds(column_index, row, FieldBounds::EMPTY);
        }
        let before_line = group.get_separator(member_indexes.start);
        let mut before = before_line;
        let mut quote_count = 0;
        let mut present_columns = 0;
        for member_index in member_indexes {
            let separator = group.get_separator(member_index + 1);
            let is_last = group.get_byte(separator) == b'\n';
            let mut end = separator;
            if is_last {
                end -= 1 + u16::from(group.get_byte(end - 1) == b'\r');
            }
            let (column, mut colon) = self.find_key(simd, group, before)?;
            colon += u16::from(group.get_byte(colon + 1) == b' ');
            if colon + 1 >= end || (group.get_byte(before + 1) == b'{') != (before == before_line) {
                return None;
            }
            let (mut value, removed_count) = group.remove_quotes(FieldBounds { before: colon, end });
            quote_count += 2 + removed_count;
            if removed_count == 0 {
                value = check_literal(simd, group, value)?;
            }
            if let Some(column) = column {
                group.store_bounds(column as usize, row, value);
                present_columns |= 1 << column as u32;
            }
            if is_last {
                group.row_ends[row] = separator;
                let is_valid = group.get_byte(end) == b'}' && present_columns & PORT_COLUMNS == PORT_COLUMNS;
                return is_valid.then_some((member_index + 1, quote_count));
            }
            before = separator;
        }
        None
    }

    /// Returns the column of the member after the offset `before`, and the offset of its colon.
    #[inline(always)]
    fn find_key<S: Simd>(&mut self, simd: S, group: &RowGroup, before: u16) -> Option<(Option<Column>, u16)> {
        let text = group.get_bytes_after::<MAX_TOKEN_BYTES>(before);
        let vector = u8x32::from_slice(simd, text);
        let length = vector.simd_eq(b':').to_bitmask().trailing_zeros() as usize + 1;
        let word = u64::from_le_bytes(*group.get_bytes_after(before)) & build_mask(8 * length);
        let key = &mut self.keys
            [((word ^ length as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - KEY_SLOT_BITS)) as usize];
        if (vector
            .simd_eq(u8x32::from_slice(simd, &key.text))
            .to_bitmask()
            .trailing_ones() as usize)
            < length
        {
            *key = MemberKey {
                column: parse_key(text.get(..length)?)?,
                text: *text,
            };
        }
        Some((key.column, before + length as u16))
    }
}

impl GroupSplitter for JsonSplitter {
    #[inline(always)]
    fn split_rows<S: Simd>(&mut self, simd: S, text: &[u8], group: &mut RowGroup) -> usize {
        if group.attribute_spans.is_empty() {
            group.columns = std::array::from_fn(BoundsLocation::from_stored);
            group.attribute_spans = ATTRIBUTE_COLUMNS
                .map(|column| (group.columns[column as usize], 1))
                .to_vec();
        }
        group.set_text(&text[..memchr::memchr(b'\\', text).unwrap_or(text.len())], b'\n');
        let separators = group.find_separators(simd, b',', b'\n');
        let mut quote_counts = [0; MAX_ROW_COUNT];
        let mut member_index = 0;
        let mut row_count = 0;
        while row_count < MAX_ROW_COUNT
            && let Some(line) = self.split_line(simd, group, row_count, member_index..separators.count)
        {
            (member_index, quote_counts[row_count]) = line;
            row_count += 1;
        }
        group.count_rows_without_excess(b'"', separators.quote_count, &quote_counts[..row_count])
    }
}

/// Returns the bounds of a number, `true` or `false`, or empty ones for `null`.
#[inline(always)]
fn check_literal<S: Simd>(simd: S, group: &RowGroup, value: FieldBounds) -> Option<FieldBounds> {
    let text = group.get_bytes_after::<MAX_TOKEN_BYTES>(value.before);
    let vector = u8x32::from_slice(simd, text);
    let usual_bytes = (vector - b'.').simd_le(b'9' - b'.') | (vector - b'a').simd_le(b'z' - b'a');
    match text {
        _ if (usual_bytes.to_bitmask().trailing_ones() as usize) < value.get_length() => None,
        [b'0'..=b'9' | b't' | b'f', ..] => Some(value),
        [b'n', b'u', b'l', b'l', ..] if value.get_length() == 4 => Some(FieldBounds::EMPTY),
        _ => None,
    }
}

/// Returns the column that `text` names, if it has the form of a [`MemberKey`].
#[cold]
fn parse_key(text: &[u8]) -> Option<Option<Column>> {
    let ([b'{' | b' ', b'"', name @ .., b'"', b':'] | [b'"', name @ .., b'"', b':']) = text else {
        return None;
    };
    (!name.contains(&b'"')).then(|| Dialect::Standard.find_column(name))
}
