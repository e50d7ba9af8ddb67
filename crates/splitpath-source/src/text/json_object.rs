//! Splits a JSON object into fields.
//!
//! Consecutive objects mostly have the same keys in the same order, so the text before each value is compared with
//! that of the previous object instead of being parsed. Escaped strings and nested values go through `serde_json`.

use super::column::{COLUMN_COUNT, Column, Dialect, Fields};
use super::field::{TextField, match_byte, match_range};
use bytes::Bytes;
use memchr::{memchr_iter, memchr3};
use serde::de::{DeserializeOwned, IgnoredAny};

/// The number of different prefixes remembered for each member index.
const MAX_PREFIX_VARIANT_COUNT: usize = 8;
const MAX_MEMBER_COUNT: usize = 1024;
const MAX_PREFIX_BYTES: usize = 1024;

pub(super) enum ObjectError {
    /// The input ends inside the object.
    Incomplete,
    Syntax {
        offset: usize,
        expected: &'static str,
    },
}

/// The text from the end of one value to the start of the next, such as `, "src_ip": `.
struct MemberPrefix {
    text: Vec<u8>,
    newline_count: usize,
    column: Option<Column>,
}

/// Where a column's value is.
#[derive(Clone, Copy, Default)]
enum ValueLocation {
    #[default]
    Absent,
    InInput {
        offset: u32,
        length: u32,
    },
    Unescaped,
}

pub(super) struct ObjectSplitter {
    dialect: Dialect,
    /// The prefixes seen at each member index.
    prefixes: Vec<Vec<MemberPrefix>>,
    values: [ValueLocation; COLUMN_COUNT],
    unescaped_values: [Bytes; COLUMN_COUNT],
}

pub(super) struct Object<'a> {
    input: &'a [u8],
    splitter: &'a ObjectSplitter,
    pub length: usize,
    pub newline_count: usize,
}

impl<'a> Fields<'a> for Object<'a> {
    #[inline(always)]
    fn is_missing(&self, column: Column) -> bool {
        matches!(self.splitter.values[column as usize], ValueLocation::Absent)
    }

    #[inline(always)]
    fn get_field(&self, column: Column) -> TextField<'a> {
        match self.splitter.values[column as usize] {
            ValueLocation::Absent => TextField::EMPTY,
            ValueLocation::InInput { offset, length } => TextField {
                tail: &self.input[offset as usize..],
                length: length as usize,
            },
            ValueLocation::Unescaped => TextField::from_value(&self.splitter.unescaped_values[column as usize]),
        }
    }
}

impl Object<'_> {
    pub fn dialect(&self) -> Dialect {
        self.splitter.dialect
    }
}

impl ObjectSplitter {
    pub fn new(dialect: Dialect) -> Self {
        Self {
            dialect,
            prefixes: Vec::new(),
            values: [ValueLocation::Absent; _],
            unescaped_values: [const { Bytes::new() }; _],
        }
    }

    /// Splits the object at the front of `input`.
    pub fn split_object<'a>(&'a mut self, input: &'a [u8]) -> Result<Object<'a>, ObjectError> {
        self.values.fill(ValueLocation::Absent);
        let mut offset = 0;
        let mut newline_count = 0;
        for member_index in 0..MAX_MEMBER_COUNT {
            let rest = &input[offset..];
            let known = self
                .prefixes
                .get(member_index)
                .and_then(|known| known.iter().find(|prefix| rest.starts_with(&prefix.text)));
            let prefix = match (known, rest.trim_ascii_start()) {
                (Some(prefix), _) => prefix,
                (None, [b'}', after_object @ ..]) if member_index > 0 => {
                    let length = input.len() - after_object.len();
                    newline_count += input[offset..length].iter().filter(|&&byte| byte == b'\n').count();
                    return Ok(Object {
                        input,
                        splitter: self,
                        length,
                        newline_count,
                    });
                }
                (None, _) => self.parse_prefix(input, offset, member_index)?,
            };
            newline_count += prefix.newline_count;
            let value_offset = offset + prefix.text.len();
            let column = prefix.column;
            offset = self.read_value(input, value_offset, column, &mut newline_count)?;
        }
        Err(ObjectError::Syntax {
            offset,
            expected: "fewer than 1024 keys",
        })
    }

    #[cold]
    fn parse_prefix(&mut self, input: &[u8], start: usize, member_index: usize) -> Result<&MemberPrefix, ObjectError> {
        let (opening, expected) = if member_index == 0 {
            (b'{', "'{'")
        } else {
            (b',', "',' or '}'")
        };
        let key_offset = skip_token(
            input,
            skip_token(input, start, opening, expected)?,
            b'"',
            "a quoted key",
        )? - 1;
        let (key, key_end) = deserialize_value::<Bytes>(input, key_offset)?;
        let end = skip_whitespace(input, skip_token(input, key_end, b':', "':'")?);
        if end - start > MAX_PREFIX_BYTES {
            return Err(ObjectError::Syntax {
                offset: key_offset,
                expected: "a key of less than 1024 bytes",
            });
        }
        if member_index == self.prefixes.len() {
            self.prefixes.push(Vec::new());
        }
        let variants = &mut self.prefixes[member_index];
        let text = input[start..end].to_vec();
        variants.truncate(MAX_PREFIX_VARIANT_COUNT - 1);
        variants.insert(
            0,
            MemberPrefix {
                newline_count: count_newlines(&text),
                text,
                column: self.dialect.find_column(&key),
            },
        );
        Ok(&variants[0])
    }

    /// Stores the value at `offset` for `column`, and returns its end.
    #[inline(always)]
    fn read_value(
        &mut self,
        input: &[u8],
        offset: usize,
        column: Option<Column>,
        newline_count: &mut usize,
    ) -> Result<usize, ObjectError> {
        let (start, length, end) = match &input[offset..] {
            [b'"', text @ ..] => match find_string_end(text) {
                Some(length) if text[length] == b'"' => (offset + 1, length, offset + length + 2),
                Some(length) if text[length] == b'\n' => {
                    return Err(ObjectError::Syntax {
                        offset: offset + 1 + length,
                        expected: "a closing quote",
                    });
                }
                Some(_) => return self.read_escaped_string(input, offset, column),
                None => return Err(ObjectError::Incomplete),
            },
            [b'n', b'u', b'l', b'l', ..] => (offset, 0, offset + 4),
            text @ [b'0'..=b'9' | b'-' | b't' | b'f', ..] => {
                let length = find_literal_end(text).ok_or(ObjectError::Incomplete)?;
                (offset, length, offset + length)
            }
            _ => return self.read_general_value(input, offset, column, newline_count),
        };
        if let Some(column) = column {
            self.values[column as usize] = ValueLocation::InInput {
                offset: start as u32,
                length: length as u32,
            };
        }
        Ok(end)
    }

    #[inline(never)]
    fn read_escaped_string(
        &mut self,
        input: &[u8],
        offset: usize,
        column: Option<Column>,
    ) -> Result<usize, ObjectError> {
        let (value, end) = deserialize_value(input, offset)?;
        if count_newlines(&input[offset..end]) > 0 {
            return Err(ObjectError::Syntax {
                offset,
                expected: "a closing quote",
            });
        }
        if let Some(column) = column {
            self.unescaped_values[column as usize] = value;
            self.values[column as usize] = ValueLocation::Unescaped;
        }
        Ok(end)
    }

    /// Reads a value after more whitespace, or a nested value. Nested evidence is ignored.
    #[inline(never)]
    fn read_general_value(
        &mut self,
        input: &[u8],
        offset: usize,
        column: Option<Column>,
        newline_count: &mut usize,
    ) -> Result<usize, ObjectError> {
        let start = skip_whitespace(input, offset);
        if start > offset {
            *newline_count += count_newlines(&input[offset..start]);
            return self.read_value(input, start, column, newline_count);
        }
        let (IgnoredAny, end) = deserialize_value(input, offset)?;
        *newline_count += count_newlines(&input[offset..end]);
        if let Some(column) = column.filter(|column| !column.is_evidence()) {
            self.values[column as usize] = ValueLocation::InInput {
                offset: offset as u32,
                length: (end - offset) as u32,
            };
        }
        Ok(end)
    }
}

/// Finds the first quote, backslash or newline.
#[inline(always)]
fn find_string_end(text: &[u8]) -> Option<usize> {
    let find_ends = |window| match_byte::<16>(window, b'"') | match_byte(window, b'\\') | match_byte(window, b'\n');
    match text.first_chunk().map(find_ends) {
        Some(ends @ 1..) => Some(ends.trailing_zeros() as usize),
        _ => memchr3(b'"', b'\\', b'\n', text),
    }
}

/// Finds the first comma, closing brace or whitespace.
#[inline(always)]
fn find_literal_end(text: &[u8]) -> Option<usize> {
    let find_ends = |window| match_byte::<16>(window, b',') | match_byte(window, b'}') | match_range(window, 0, b' ');
    match text.first_chunk().map(find_ends) {
        Some(ends @ 1..) => Some(ends.trailing_zeros() as usize),
        _ => text.iter().position(|byte| matches!(byte, b',' | b'}' | 0..=b' ')),
    }
}

fn count_newlines(text: &[u8]) -> usize {
    memchr_iter(b'\n', text).count()
}

fn skip_whitespace(input: &[u8], offset: usize) -> usize {
    input.len() - input[offset..].trim_ascii_start().len()
}

/// Returns the offset after `token`, which must be the first byte from `offset` that is not whitespace.
fn skip_token(input: &[u8], offset: usize, token: u8, expected: &'static str) -> Result<usize, ObjectError> {
    let token_offset = skip_whitespace(input, offset);
    match input.get(token_offset) {
        Some(&byte) if byte == token => Ok(token_offset + 1),
        Some(_) => Err(ObjectError::Syntax { offset, expected }),
        None => Err(ObjectError::Incomplete),
    }
}

/// Returns the JSON value at `offset` and its end.
fn deserialize_value<T: DeserializeOwned>(input: &[u8], offset: usize) -> Result<(T, usize), ObjectError> {
    let mut values = serde_json::Deserializer::from_slice(&input[offset..]).into_iter();
    match values.next() {
        Some(Ok(value)) => Ok((value, offset + values.byte_offset())),
        Some(Err(error)) if !error.is_eof() => Err(ObjectError::Syntax {
            offset,
            expected: "a JSON value",
        }),
        _ => Err(ObjectError::Incomplete),
    }
}
