//! The conditions on port, IP protocol, application protocols and content type.
//!
//! Each attribute maps its value to a row of a bit matrix, which has a bit for each rule that accepts the value. Rules
//! with equal conditions share a bit, so the rows stay short.

use crate::RuleIndex;
use crate::parser::RuleDefinition;
use crate::range_index::split_subranges;
use anyhow::{Result, ensure};
use hashbrown::HashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

const MAX_MATRIX_WORDS: usize = 16 << 20;

/// The conditions of one column of the matrix. An empty list accepts every value.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ColumnConditions<'a> {
    ranges: [&'a [RangeInclusive<u16>]; 2],
    texts: [&'a [Vec<u8>]; 3],
}

/// The offset of a row's first word in the matrix.
type RowOffset = u32;

/// The rules that accept the IP protocol, `app_protocol` and `content_type` of one half of a flow.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct HalfMatch {
    /// The first word of the intersection of the rows that apply to a client half.
    client_word: u64,
    /// The same for a server half. Most flows need no further field.
    server_word: u64,
    protocol: RowOffset,
    client_protocol: RowOffset,
    server_protocol: RowOffset,
    content_type: RowOffset,
}

struct TextAttribute {
    rows: HashMap<Box<[u8]>, RowOffset>,
    /// The distinct lengths of the listed values, descending.
    lengths: Vec<usize>,
    unlisted_row: RowOffset,
    empty_value_row: RowOffset,
}

impl TextAttribute {
    #[inline]
    fn find_exact_row(&self, value: &[u8]) -> RowOffset {
        self.rows.get(value).copied().unwrap_or(self.unlisted_row)
    }

    #[inline]
    fn find_prefix_row(&self, value: &[u8]) -> RowOffset {
        if value.is_empty() {
            return self.empty_value_row;
        }
        let longest_match = self
            .lengths
            .iter()
            .find_map(|&length| self.rows.get(value.get(..length)?));
        longest_match.copied().unwrap_or(self.unlisted_row)
    }
}

/// The row of each port, in pages of 256 ports. Equal adjacent pages are stored once, which keeps the table in the
/// cache.
struct PortRows {
    page_indexes: [u8; 256],
    pages: Vec<[RowOffset; 256]>,
}

impl PortRows {
    fn new(rows: &[RowOffset]) -> Self {
        let mut pages = Vec::new();
        let page_indexes = std::array::from_fn(|high_byte| {
            let page = rows.as_chunks().0[high_byte];
            pages.extend((pages.last() != Some(&page)).then_some(page));
            (pages.len() - 1) as u8
        });
        Self { page_indexes, pages }
    }

    #[inline(always)]
    fn get_row(&self, port: u16) -> RowOffset {
        let [high_byte, low_byte] = port.to_be_bytes().map(usize::from);
        self.pages[usize::from(self.page_indexes[high_byte])][low_byte]
    }
}

pub(crate) struct AttributeIndex {
    matrix: Vec<u64>,
    port_rows: PortRows,
    protocol_rows: Vec<RowOffset>,
    client_protocol: TextAttribute,
    server_protocol: TextAttribute,
    content_type: TextAttribute,
}

impl AttributeIndex {
    /// Returns the index and each rule's column. The rules in `leading_rules` get columns 0, 1, 2 and so on.
    pub fn build(rules: &[RuleDefinition], leading_rules: &[RuleIndex]) -> Result<(Self, Vec<u16>)> {
        let get_column = |index: RuleIndex| {
            let rule = &rules[usize::from(index)];
            ColumnConditions {
                ranges: [&rule.server_ports, &rule.protocols],
                texts: [&rule.client_protocols, &rule.server_protocols, &rule.content_types],
            }
        };
        let mut columns: Vec<ColumnConditions> = leading_rules.iter().copied().map(get_column).collect();
        let mut shared_columns = HashMap::new();
        let assign_column = |index: RuleIndex| {
            leading_rules.binary_search(&index).unwrap_or_else(|_| {
                *shared_columns.entry(get_column(index)).or_insert_with(|| {
                    columns.push(get_column(index));
                    columns.len() - 1
                })
            }) as u16
        };
        let column_by_rule = (0..rules.len() as RuleIndex).map(assign_column).collect();
        let mut builder = MatrixBuilder {
            columns,
            words: Vec::new(),
        };
        let index = Self {
            port_rows: PortRows::new(&builder.add_number_attribute(0, u16::MAX)?),
            protocol_rows: builder.add_number_attribute(1, u8::MAX.into())?,
            client_protocol: builder.add_text_attribute(0, false)?,
            server_protocol: builder.add_text_attribute(1, false)?,
            content_type: builder.add_text_attribute(2, true)?,
            matrix: builder.words,
        };
        Ok((index, column_by_rule))
    }

    #[inline]
    pub fn match_half(&self, protocol: u8, app_protocol: &[u8], content_type: &[u8]) -> HalfMatch {
        let client_protocol = self.client_protocol.find_exact_row(app_protocol);
        let server_rows @ [protocol, server_protocol, content_type] = [
            self.protocol_rows[usize::from(protocol)],
            self.server_protocol.find_exact_row(app_protocol),
            self.content_type.find_prefix_row(content_type),
        ];
        let client_word = self.intersect_rows([client_protocol], 0);
        let server_word = self.intersect_rows(server_rows, 0);
        HalfMatch {
            protocol,
            client_protocol,
            server_protocol,
            content_type,
            client_word,
            server_word,
        }
    }

    /// Returns a bit for each of the 64 columns from `word_index * 64` whose conditions all hold for a flow.
    #[inline(always)]
    pub fn match_columns(&self, server_port: u16, client: &HalfMatch, server: &HalfMatch, word_index: usize) -> u64 {
        let port_row = self.port_rows.get_row(server_port);
        if word_index == 0 {
            return self.intersect_rows([port_row], 0) & client.client_word & server.server_word;
        }
        let rows = [
            port_row,
            server.protocol,
            client.client_protocol,
            server.server_protocol,
            server.content_type,
        ];
        self.intersect_rows(rows, word_index)
    }

    #[inline(always)]
    fn intersect_rows<const N: usize>(&self, rows: [RowOffset; N], word_index: usize) -> u64 {
        rows.iter()
            .fold(u64::MAX, |word, &row| word & self.matrix[row as usize + word_index])
    }
}

struct MatrixBuilder<'a> {
    columns: Vec<ColumnConditions<'a>>,
    words: Vec<u64>,
}

impl MatrixBuilder<'_> {
    fn create_row(&self, is_set: impl Fn(&ColumnConditions) -> bool) -> Vec<u64> {
        let pack_word = |columns: &[ColumnConditions]| {
            columns
                .iter()
                .rfold(0, |word, column| word << 1 | u64::from(is_set(column)))
        };
        // Every row has a first word, also if there are no rules.
        self.columns
            .chunks(64)
            .map(pack_word)
            .chain(self.columns.is_empty().then_some(0))
            .collect()
    }

    /// Appends a copy of `base_row` in which `columns` are also set.
    fn append_row<'a>(&mut self, base_row: &[u64], columns: impl IntoIterator<Item = &'a u16>) -> Result<RowOffset> {
        let offset = self.words.len();
        ensure!(
            offset < MAX_MATRIX_WORDS,
            "the port and protocol index needs over {} bytes",
            MAX_MATRIX_WORDS * 8
        );
        self.words.extend(base_row);
        for &column in columns {
            self.words[offset + usize::from(column / 64)] |= 1 << (column % 64);
        }
        Ok(offset as RowOffset)
    }

    /// Returns the row of each value from 0 to `max_value`.
    fn add_number_attribute(&mut self, attribute_index: usize, max_value: u16) -> Result<Vec<RowOffset>> {
        let base_row = self.create_row(|column| column.ranges[attribute_index].is_empty());
        let mut ranges = Vec::new();
        for (column, index) in self.columns.iter().zip(0..) {
            let listed = column.ranges[attribute_index].iter();
            ranges.extend(listed.map(|range| ((*range.start()).into()..=(*range.end()).into(), index)));
        }
        let mut rows = vec![0; usize::from(max_value) + 1];
        let mut end = rows.len();
        for subrange in split_subranges(&ranges, max_value.into())?.iter().rev() {
            rows[subrange.start as usize..end].fill(self.append_row(&base_row, &subrange.rules)?);
            end = subrange.start as usize;
        }
        Ok(rows)
    }

    fn add_text_attribute(&mut self, attribute_index: usize, is_prefix_match: bool) -> Result<TextAttribute> {
        let base_row = self.create_row(|column| column.texts[attribute_index].is_empty());
        let mut columns_by_value = BTreeMap::<&[u8], Vec<u16>>::new();
        for (column, index) in self.columns.iter().zip(0..) {
            for value in column.texts[attribute_index] {
                columns_by_value.entry(value).or_default().push(index);
            }
        }
        let mut rows = HashMap::<Box<[u8]>, RowOffset>::new();
        for &value in columns_by_value.keys() {
            let min_length = if is_prefix_match { 0 } else { value.len() };
            let columns = (min_length..=value.len()).filter_map(|length| columns_by_value.get(&value[..length]));
            rows.insert(value.into(), self.append_row(&base_row, columns.flatten())?);
        }
        let lengths: BTreeSet<usize> = columns_by_value.keys().map(|value| value.len()).collect();
        let unlisted_row = self.append_row(&base_row, [])?;
        let empty_value_row = rows.get(b"".as_slice()).copied().unwrap_or(unlisted_row);
        Ok(TextAttribute {
            rows,
            lengths: lengths.into_iter().rev().collect(),
            unlisted_row,
            empty_value_row,
        })
    }
}
