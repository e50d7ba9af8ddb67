//! Splits CSV input into rows and fields.
//!
//! Quoting follows RFC 4180 strictly, because a lenient reader lets one stray quote hide all later rows. Clients
//! choose the evidence, and simple writers do not escape it, so there a stray quote is an ordinary character.

use super::address::parse_address;
use super::field::{TextField, match_byte};
use crate::MAX_UNIT_BYTES;
use memchr::{memchr, memchr_iter, memchr2};

const CHUNK_BYTES: usize = 64;
/// Delimiter offsets are extracted in groups of this size, which avoids a branch on their number.
const EXTRACTION_GROUP_SIZE: usize = 12;
/// A record has at least this many fields, two of which are addresses.
const MIN_RECORD_FIELD_COUNT: usize = 8;
const MAX_FIELD_COUNT: usize = 2048;
/// Leaves space for the delimiters of one chunk after `MAX_FIELD_COUNT` is checked.
const OFFSET_CAPACITY: usize = MAX_FIELD_COUNT + 2 * CHUNK_BYTES;

/// One row. Its fields are separated by one byte each in `text`.
#[derive(Clone, Copy)]
pub(super) struct CsvRow<'a> {
    text: &'a [u8],
    /// The offset of each field, then one more than the end of the last.
    field_offsets: &'a [u32],
    /// The input bytes that the row takes, with its terminator.
    pub length: usize,
    pub line_count: usize,
}

impl<'a> CsvRow<'a> {
    #[inline(always)]
    pub fn field_count(&self) -> usize {
        self.field_offsets.len() - 1
    }

    /// Returns an empty field if `index` is out of range.
    #[inline(always)]
    pub fn get_field(&self, index: usize) -> TextField<'a> {
        match self.field_offsets.get(index..index + 2) {
            Some(&[start, next]) => TextField {
                tail: &self.text[start as usize..],
                length: (next - start - 1) as usize,
            },
            _ => TextField::EMPTY,
        }
    }

    pub fn iter_fields(self) -> impl Iterator<Item = TextField<'a>> {
        (0..self.field_count()).map(move |index| self.get_field(index))
    }

    /// Returns whether all fields from `first_index` on are blank.
    pub fn is_blank_from(&self, first_index: usize) -> bool {
        self.iter_fields()
            .skip(first_index)
            .all(|field| field.trim_whitespace().is_empty())
    }
}

pub(super) struct RowError {
    pub field_index: usize,
    pub cause: &'static str,
}

pub(super) struct RowSplitter {
    pub delimiter: u8,
    pub terminator: u8,
    /// The field indexes of the evidence columns.
    pub evidence_indexes: [usize; 3],
    field_offsets: Box<[u32; OFFSET_CAPACITY]>,
    unquoted_text: Vec<u8>,
}

impl Default for RowSplitter {
    fn default() -> Self {
        Self {
            delimiter: b',',
            terminator: b'\n',
            evidence_indexes: [usize::MAX; _],
            field_offsets: Box::new([0; _]),
            unquoted_text: Vec::new(),
        }
    }
}

impl RowSplitter {
    /// Returns the first row of `input`, or `None` if it is incomplete or `input` is empty.
    #[inline(always)]
    pub fn split_row<'a>(&'a mut self, input: &'a [u8], is_last: bool) -> Result<Option<CsvRow<'a>>, RowError> {
        match self.split_unquoted_row(input) {
            Some((field_count, length)) => Ok(Some(CsvRow {
                text: input,
                field_offsets: &self.field_offsets[..=field_count],
                length,
                line_count: 1,
            })),
            None => self.split_general_row(input, is_last),
        }
    }

    /// The fast path for a row without quotes that ends within whole chunks. Returns its field count and length.
    #[inline(always)]
    fn split_unquoted_row(&mut self, input: &[u8]) -> Option<(usize, usize)> {
        let mut field_count = 1;
        for (chunk_index, chunk) in input.as_chunks::<CHUNK_BYTES>().0.iter().enumerate() {
            let chunk_offset = chunk_index * CHUNK_BYTES;
            let terminators = match_byte(chunk, self.terminator);
            let row_mask = terminators.wrapping_sub(1) & !terminators;
            if match_byte(chunk, b'"') & row_mask != 0 || field_count > MAX_FIELD_COUNT {
                return None;
            }
            let mut delimiters = match_byte(chunk, self.delimiter) & row_mask;
            let mut output_index = field_count;
            field_count += delimiters.count_ones() as usize;
            loop {
                for offset in &mut self.field_offsets[output_index..output_index + EXTRACTION_GROUP_SIZE] {
                    *offset = chunk_offset as u32 + 1 + delimiters.trailing_zeros();
                    delimiters &= delimiters.wrapping_sub(1);
                }
                if delimiters == 0 {
                    break;
                }
                output_index += EXTRACTION_GROUP_SIZE;
            }
            if terminators != 0 {
                let end = chunk_offset + terminators.trailing_zeros() as usize;
                self.field_offsets[field_count] = end as u32 + u32::from(input[..end].last() != Some(&b'\r'));
                return Some((field_count, end + 1));
            }
        }
        None
    }

    /// Copies the row's fields to `unquoted_text` one at a time.
    #[inline(never)]
    fn split_general_row(&mut self, input: &[u8], is_last: bool) -> Result<Option<CsvRow<'_>>, RowError> {
        if input.is_empty() {
            return Ok(None);
        }
        self.unquoted_text.clear();
        let mut rest = input;
        for field_index in 0..MAX_FIELD_COUNT {
            if rest.first() == Some(&b'"') {
                match self.take_quoted_value(&mut rest, is_last || input.len() >= MAX_UNIT_BYTES) {
                    Ok(true) => {}
                    Ok(false) => return Ok(None),
                    // Without a terminator, the file may be cut inside a properly quoted value.
                    Err(_) if self.evidence_indexes.contains(&field_index) && rest.contains(&self.terminator) => {
                        self.unquoted_text.truncate(self.field_offsets[field_index] as usize);
                    }
                    Err(cause) => return Err(RowError { field_index, cause }),
                }
            }
            let end = match memchr2(self.delimiter, self.terminator, rest) {
                Some(end) => end,
                None if is_last => rest.len(),
                None => return Ok(None),
            };
            let is_row_end = rest.get(end) != Some(&self.delimiter);
            let value = rest[..end]
                .strip_suffix(b"\r")
                .filter(|_| is_row_end)
                .unwrap_or(&rest[..end]);
            self.unquoted_text.extend_from_slice(value);
            self.unquoted_text.push(self.delimiter);
            self.field_offsets[field_index + 1] = self.unquoted_text.len() as u32;
            rest = rest.get(end + 1..).unwrap_or_default();
            if is_row_end {
                let line_count = 1 + memchr_iter(self.terminator, &self.unquoted_text).count();
                self.unquoted_text.extend_from_slice(TextField::EMPTY.tail);
                let field_offsets = &self.field_offsets[..field_index + 2];
                let length = input.len() - rest.len();
                return Ok(Some(CsvRow {
                    text: &self.unquoted_text,
                    field_offsets,
                    length,
                    line_count,
                }));
            }
        }
        Err(RowError {
            field_index: MAX_FIELD_COUNT,
            cause: "the row has too many fields",
        })
    }

    /// Moves the quoted value at the front of `input` to `unquoted_text`. Returns false if it needs more input.
    fn take_quoted_value(&mut self, input: &mut &[u8], is_last: bool) -> Result<bool, &'static str> {
        let mut rest = *input;
        if copy_quoted_value(&mut rest, &mut self.unquoted_text).is_none() {
            return if is_last || self.spans_records(input) {
                Err("the opening quote has no closing quote")
            } else {
                Ok(false)
            };
        }
        if self.spans_records(&input[..input.len() - rest.len()]) {
            return Err("the opening quote has no closing quote");
        }
        if !rest[..memchr2(self.delimiter, self.terminator, rest).unwrap_or(rest.len())]
            .trim_ascii()
            .is_empty()
        {
            return Err("text follows the closing quote");
        }
        *input = rest;
        Ok(true)
    }

    /// Returns whether the quoted `text` has a line break and the fields of a whole record.
    fn spans_records(&self, text: &[u8]) -> bool {
        let fields = text.split(|&byte| byte == self.delimiter || byte == self.terminator);
        text.contains(&self.terminator)
            && fields.clone().nth(MIN_RECORD_FIELD_COUNT).is_some()
            && fields
                .filter(|field| parse_address(TextField::from_value(field)).is_some())
                .nth(1)
                .is_some()
    }
}

/// Moves the quoted value at the front of `input` to `output`. Returns `None` if it has no closing quote.
fn copy_quoted_value(input: &mut &[u8], output: &mut Vec<u8>) -> Option<()> {
    loop {
        let length = memchr(b'"', &input[1..])?;
        output.extend_from_slice(&input[1..=length]);
        *input = &input[length + 2..];
        if input.first() != Some(&b'"') {
            return Some(());
        }
        output.push(b'"');
    }
}
