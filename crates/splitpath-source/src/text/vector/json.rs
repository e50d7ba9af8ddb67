//! Finds the values of flat JSON objects that take one line each, and have no escapes and no commas in strings.
//!
//! A program writes its lines in few ways. A trie remembers the text around their values, so that a member is compared
//! and not parsed.

use super::attributes::ATTRIBUTE_COLUMNS;
use super::group::{BoundsLocation, FieldBounds, GroupSplitter, MAX_ROW_COUNT, RowGroup};
use super::lanes::build_mask;
use crate::text::column::{Column, Dialect};
use fearless_simd::prelude::*;
use fearless_simd::u8x32;
use std::ops::Range;

/// Of a key with its punctuation, and of a value that is no string.
const MAX_TOKEN_BYTES: usize = 32;
/// The trie is cleared at this size, and at this many siblings.
const MAX_PATTERN_COUNT: usize = 4096;
const MAX_SIBLING_COUNT: usize = 64;
const NO_PATTERN: u16 = u16::MAX;
/// Only the scalar parser knows whether absent ports are valid.
const PORT_COLUMNS: u32 = 1 << Column::SourcePort as u32 | 1 << Column::DestinationPort as u32;

/// The text around the value of a member, and a node of the trie.
#[repr(align(64))]
struct MemberPattern {
    /// Begins with a text such as `{"start":` or ` "role": "`. `prefix_mask` has a bit for each of its bytes.
    prefix: [u8; MAX_TOKEN_BYTES],
    prefix_mask: u32,
    prefix_length: u8,
    /// The bytes after the value, up to the comma or line feed. `suffix_length` does not count that one.
    suffix: u32,
    suffix_mask: u32,
    suffix_length: u8,
    is_string: bool,
    is_last: bool,
    column: Option<Column>,
    /// Of the line up to this member's end, like `quote_count`.
    present_columns: u32,
    quote_count: u16,
    first_child_index: u16,
    sibling_index: u16,
}

impl MemberPattern {
    fn parse(group: &RowGroup, member: FieldBounds, parent: Option<&Self>) -> Option<Self> {
        let prefix = group.get_bytes_after::<MAX_TOKEN_BYTES>(member.before);
        let key = match parent {
            None => prefix.strip_prefix(b"{")?,
            Some(_) => prefix.strip_prefix(b" ").unwrap_or(prefix),
        };
        let key = key.strip_prefix(b"\"")?;
        let (name, after_name) = key.split_at(memchr::memchr(b'"', key)?);
        let value = after_name.strip_prefix(b"\":")?;
        let value = value.strip_prefix(b" ").unwrap_or(value);
        let is_string = value.starts_with(b"\"");
        let prefix_length = MAX_TOKEN_BYTES - value.len() + usize::from(is_string);

        let tail = get_member_tail(group, member);
        let suffix = [&b"\","[..], b"\"}\n", b"\"}\r\n"]
            .map(|suffix| &suffix[usize::from(!is_string)..])
            .into_iter()
            .find(|suffix| tail.ends_with(suffix))?;
        let suffix_mask = u32::MAX << (8 * (tail.len() - suffix.len()));
        let column = Dialect::Standard.find_column(name);
        Some(Self {
            prefix: *prefix,
            prefix_mask: build_mask(prefix_length) as u32,
            prefix_length: prefix_length as u8,
            suffix: u32::from_le_bytes(tail) & suffix_mask,
            suffix_mask,
            suffix_length: suffix.len() as u8 - 1,
            is_string,
            is_last: suffix.ends_with(b"\n"),
            column,
            present_columns: parent.map_or(0, |parent| parent.present_columns)
                | column.map_or(0, |column| 1 << column as u32),
            quote_count: parent.map_or(0, |parent| parent.quote_count) + if is_string { 4 } else { 2 },
            first_child_index: NO_PATTERN,
            sibling_index: NO_PATTERN,
        })
    }

    /// Returns the bounds of the value, if `member` has this pattern.
    #[inline(always)]
    fn match_member<S: Simd>(&self, simd: S, group: &RowGroup, member: FieldBounds) -> Option<FieldBounds> {
        let text = u8x32::from_slice(simd, group.get_bytes_after::<MAX_TOKEN_BYTES>(member.before));
        let equal_bits = text.simd_eq(u8x32::from_slice(simd, &self.prefix)).to_bitmask() as u32;
        let suffix = u32::from_le_bytes(get_member_tail(group, member)) & self.suffix_mask;
        let value = FieldBounds {
            before: member.before + u16::from(self.prefix_length),
            end: member.end.wrapping_sub(self.suffix_length.into()),
        };
        if (!equal_bits & self.prefix_mask) | (suffix ^ self.suffix) != 0 || value.before >= value.end {
            None
        } else if self.is_string {
            Some(value)
        } else {
            check_literal(simd, group, value)
        }
    }
}

/// Returns the last bytes of `member`, with its separator.
#[inline(always)]
fn get_member_tail(group: &RowGroup, member: FieldBounds) -> [u8; 4] {
    *group.get_bytes_near(member.end, -3)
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

pub(in crate::text) struct JsonSplitter {
    /// The first pattern and its siblings are those of a line's first member.
    patterns: Vec<MemberPattern>,
}

impl JsonSplitter {
    pub fn new() -> Self {
        Self { patterns: Vec::new() }
    }

    /// Stores the values of the line that begins `member_indexes`. Returns the index after its last member, and the
    /// number of quotes around its keys and values.
    #[inline(always)]
    fn split_line<S: Simd>(
        &mut self,
        simd: S,
        group: &mut RowGroup,
        row: usize,
        member_indexes: Range<usize>,
    ) -> Option<(usize, usize)> {
        group.clear_stored_bounds(row);
        let mut parent_index = NO_PATTERN;
        let mut pattern_index = 0;
        for member_index in member_indexes {
            let member = group.get_bounds(BoundsLocation::new(member_index, 0), 0);
            let (pattern, value) = loop {
                let Some(pattern) = self.patterns.get(usize::from(pattern_index)) else {
                    pattern_index = self.insert_pattern(simd, group, member, parent_index)?;
                    continue;
                };
                match pattern.match_member(simd, group, member) {
                    Some(value) => break (pattern, value),
                    None => pattern_index = pattern.sibling_index,
                }
            };
            if let Some(column) = pattern.column {
                group.store_bounds(column as usize, row, value);
            }
            if pattern.is_last {
                group.row_ends[row] = member.end;
                let has_ports = pattern.present_columns & PORT_COLUMNS == PORT_COLUMNS;
                return has_ports.then_some((member_index + 1, pattern.quote_count.into()));
            }
            parent_index = std::mem::replace(&mut pattern_index, pattern.first_child_index);
        }
        None
    }

    /// Adds the pattern of `member` after the other children of its parent, and returns its index.
    #[cold]
    #[inline(never)]
    fn insert_pattern<S: Simd>(
        &mut self,
        simd: S,
        group: &RowGroup,
        member: FieldBounds,
        parent_index: u16,
    ) -> Option<u16> {
        let parent = self.patterns.get(usize::from(parent_index));
        let pattern = MemberPattern::parse(group, member, parent)?;
        pattern.match_member(simd, group, member)?;
        let first_sibling_index = parent.map_or(0, |parent| usize::from(parent.first_child_index));
        let last_sibling = std::iter::successors(Some(first_sibling_index), |&index| {
            Some(self.patterns.get(index)?.sibling_index.into())
        })
        .take_while(|&index| index < self.patterns.len())
        .zip(1..)
        .last();
        let new_index = self.patterns.len() as u16;
        if self.patterns.len() == MAX_PATTERN_COUNT || matches!(last_sibling, Some((_, MAX_SIBLING_COUNT))) {
            self.patterns.clear();
            return None;
        } else if let Some((sibling_index, _)) = last_sibling {
            self.patterns[sibling_index].sibling_index = new_index;
        } else if let Some(parent) = self.patterns.get_mut(usize::from(parent_index)) {
            parent.first_child_index = new_index;
        }
        self.patterns.push(pattern);
        Some(new_index)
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
