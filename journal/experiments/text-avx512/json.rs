//! Finds the values of flat JSON objects that take one line each and have no escapes.
//!
//! A line is separated into its values, which then form a row as in CSV, and its *line pattern*: the keys and
//! punctuation. Each distinct line pattern is parsed once.

use super::VectorReader;
use super::layout::{FieldLayout, GroupSplitter, MAX_GROUP_ROW_COUNT, RowBounds, compute_starts};
use super::vector::{
    BYTE_INDEXES, MAX_ROW_BYTES, RowText, RowWindow, VECTOR_BYTES, build_mask, load_vector, match_byte, match_range,
    splat_byte,
};
use crate::text::column::{Column, Dialect, STANDARD_COLUMN_COUNT};
use std::arch::x86_64::*;

const GROUP_LINE_COUNT: usize = 16;
const MAX_LINE_BYTES: usize = 1024;
/// Writers that omit empty values have a line pattern for each set of keys.
const MAX_LINE_PATTERN_COUNT: usize = 32;

pub(in crate::text) struct JsonSplitter {
    /// The values of each line of the group, `MAX_ROW_BYTES` apart.
    values: [u8; (GROUP_LINE_COUNT + 1) * MAX_ROW_BYTES],
    /// Those of the current line.
    value_ends: [u8; MAX_ROW_BYTES + VECTOR_BYTES],
    line_pattern: [u8; MAX_LINE_BYTES + VECTOR_BYTES],
    /// `None` for a line pattern that needs the portable path.
    layouts: Vec<(Vec<u8>, Option<FieldLayout>)>,
}

/// The lengths of a line and its parts.
struct LineLengths {
    line: usize,
    /// With one separator after each value.
    values: usize,
    line_pattern: usize,
}

impl VectorReader<JsonSplitter> {
    pub fn for_json() -> Option<Box<Self>> {
        Self::new(JsonSplitter {
            values: [0; _],
            value_ends: [0; _],
            line_pattern: [0; _],
            layouts: Vec::new(),
        })
    }
}

impl GroupSplitter for JsonSplitter {
    #[inline(always)]
    fn get_window<'a>(&'a self, _input: &'a [u8], row_index: usize) -> Option<&'a RowWindow> {
        self.values.get(row_index * MAX_ROW_BYTES..)?.first_chunk()
    }

    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt,pclmulqdq")]
    unsafe fn split_rows(&mut self, mut input: &[u8], rows: &mut [RowBounds; MAX_GROUP_ROW_COUNT]) -> usize {
        for (index, row) in rows[..GROUP_LINE_COUNT].iter_mut().enumerate() {
            let Some(bounds) = self.split_line(input, index) else {
                return index;
            };
            (*row, input) = (bounds, &input[bounds.length..]);
        }
        GROUP_LINE_COUNT
    }
}

impl JsonSplitter {
    #[inline]
    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt,pclmulqdq")]
    fn split_line(&mut self, input: &[u8], row_index: usize) -> Option<RowBounds> {
        let lengths = self.separate_line(input, row_index)?;
        let layout = self.find_layout(lengths.line_pattern)?;
        let text = RowText::load(self.get_window(input, row_index)?);
        let mut ends = load_vector(self.value_ends.first_chunk()?);
        let starts = compute_starts(ends);
        let first_bytes = text.gather_bytes(starts);
        let mut is_valid = match_range(first_bytes, b'0', b'9');
        for byte in *b"\"tf" {
            is_valid |= match_byte(first_bytes, byte);
        }
        let all_fields = build_mask(layout.field_count);
        if is_valid & all_fields != all_fields {
            let mut is_null = match_byte(_mm512_sub_epi8(ends, starts), 4);
            for (offset, byte) in (0..).zip(*b"null") {
                is_null &= match_byte(text.gather_bytes(_mm512_add_epi8(starts, splat_byte(offset))), byte);
            }
            ends = _mm512_mask_mov_epi8(ends, is_null, starts);
            is_valid |= is_null;
        }
        let (starts, ends) = layout.remove_quotes(&text, lengths.values, starts, ends)?;
        (is_valid & all_fields == all_fields).then(|| layout.order_by_column(starts, ends, lengths.line))
    }

    /// Fills `values`, `value_ends` and `line_pattern`. A value runs from a colon outside strings, and one optional
    /// space, to the next comma or closing brace outside strings.
    #[inline]
    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt,pclmulqdq")]
    fn separate_line(&mut self, input: &[u8], row_index: usize) -> Option<LineLengths> {
        let values = &mut self.values[row_index * MAX_ROW_BYTES..];
        let (mut lengths, mut value_count) = (
            LineLengths {
                line: 0,
                values: 0,
                line_pattern: 0,
            },
            0,
        );
        let (mut strings, mut members, mut colons, mut refused) = (0, 0, 0, 0);
        for chunk in input.as_chunks().0.iter().take(MAX_LINE_BYTES / VECTOR_BYTES) {
            let chunk = load_vector(chunk);
            let newlines = match_byte(chunk, b'\n');
            let line = newlines ^ newlines.wrapping_sub(1);
            strings = toggle_at_bits(match_byte(chunk, b'"'), strings);
            let follows_colon = colons >> 63;
            colons = match_byte(chunk, b':') & !strings;
            let separators = (match_byte(chunk, b',') | match_byte(chunk, b'}')) & !strings & line;
            members = toggle_at_bits(colons | separators, members);
            let spaces = match_byte(chunk, b' ') & (colons << 1 | follows_colon);
            let value_bytes = members & !(colons | spaces) & line;
            refused |= match_byte(chunk, b'\\') & line | match_range(chunk, 0, b' ') & value_bytes & !strings;
            refused |= newlines & value_bytes;

            let (kept, line_pattern) = (value_bytes | separators, !(value_bytes | spaces) & line);
            let offsets = _mm512_add_epi8(BYTE_INDEXES, splat_byte(lengths.values as u8));
            append_bytes(
                &mut self.value_ends,
                &mut value_count,
                offsets,
                _pext_u64(separators, kept),
            );
            append_bytes(values, &mut lengths.values, chunk, kept);
            append_bytes(&mut self.line_pattern, &mut lengths.line_pattern, chunk, line_pattern);
            lengths.line += line.count_ones() as usize;
            if refused != 0 || lengths.values > MAX_ROW_BYTES {
                return None;
            }
            if newlines != 0 {
                return Some(lengths);
            }
        }
        None
    }

    #[inline(always)]
    fn find_layout(&mut self, line_pattern_length: usize) -> Option<FieldLayout> {
        let line_pattern = &self.line_pattern[..line_pattern_length];
        if let Some(&(_, layout)) = self.layouts.iter().find(|(known, _)| known == line_pattern) {
            return layout;
        }
        self.layouts.truncate(MAX_LINE_PATTERN_COUNT - 1);
        self.layouts
            .push_mut((line_pattern.to_vec(), parse_line_pattern(line_pattern)))
            .1
    }
}

/// Returns a mask that changes at each bit of `toggles`, and begins as `previous` ends.
#[inline]
#[target_feature(enable = "pclmulqdq")]
fn toggle_at_bits(toggles: u64, previous: u64) -> u64 {
    let product = _mm_clmulepi64_si128::<0>(_mm_cvtsi64_si128(toggles.cast_signed()), _mm_set1_epi8(-1));
    (_mm_cvtsi128_si64(product) ^ previous.cast_signed() >> 63).cast_unsigned()
}

/// Writes the selected `bytes` at `length`, and arbitrary ones up to a whole vector.
#[inline]
#[target_feature(enable = "avx512vbmi2,popcnt")]
fn append_bytes(output: &mut [u8], length: &mut usize, bytes: __m512i, selection: u64) {
    let selected = _mm512_maskz_compress_epi8(selection, bytes);
    output[*length..][..VECTOR_BYTES].copy_from_slice(bytemuck::bytes_of(&selected));
    *length += selection.count_ones() as usize;
}

/// Parses a line pattern such as `{"start":, "end":}`. Only the portable path knows whether absent ports are valid.
#[cold]
fn parse_line_pattern(line_pattern: &[u8]) -> Option<FieldLayout> {
    let members = line_pattern.strip_prefix(b"{")?;
    let members = members.strip_suffix(b"}\n").or(members.strip_suffix(b"}\r\n"))?;
    let (mut field_indexes, mut field_count) = ([u16::MAX; STANDARD_COLUMN_COUNT], 0);
    for member in members.split(|&byte| byte == b',') {
        let key = member
            .strip_prefix(b" ")
            .unwrap_or(member)
            .strip_prefix(b"\"")?
            .strip_suffix(b"\":")?;
        if key.contains(&b'"') {
            return None;
        }
        if let Some(column) = Dialect::Standard.find_column(key) {
            field_indexes[column as usize] = field_count;
        }
        field_count += 1;
    }
    let has_ports = [Column::SourcePort, Column::DestinationPort]
        .iter()
        .all(|&port| field_indexes[port as usize] < field_count);
    FieldLayout::new(field_count.into(), &field_indexes).filter(|_| has_ports)
}
