//! Parses a group of rows ahead, and emits them one at a time.
//!
//! One row is a long chain of dependent vector instructions. In a loop over a group, the chains of several rows
//! overlap, and no mispredicted branch waits for one.

use super::address::parse_addresses;
use super::attributes::{AttributesCache, RawAttributes};
use super::integers::Integers;
use super::layout::{GroupSplitter, MAX_GROUP_ROW_COUNT, RowBounds};
use super::vector::{RowText, RowWindow, build_mask, is_supported, load_vector, match_byte, match_range};
use crate::RecordSink;
use crate::text::column::{Column, Fields};
use crate::text::field::TextField;
use crate::text::record_parser::RecordParser;
use splitpath_record::{Address, Attributes, AttributesKey, Record};
use std::arch::x86_64::*;
use std::ops::Range;

/// A shorter group does not repay its search for separators. The portable path then gets the next rows.
const MIN_GROUP_ROW_COUNT: usize = 2;
const PORTABLE_ROW_COUNT: usize = 8;

#[derive(Clone, Copy)]
struct RowValues {
    raw_attributes: RawAttributes,
    attributes_hash: u64,
    /// `spelling` is complete.
    has_raw_attributes: bool,
    integers: Integers,
    addresses: [Address; 2],
    has_addresses: bool,
    is_name_normalized: bool,
}

/// It exists only on a processor that has the required instructions.
pub(in crate::text) struct VectorReader<S> {
    splitter: S,
    bounds: [RowBounds; MAX_GROUP_ROW_COUNT],
    values: [RowValues; MAX_GROUP_ROW_COUNT],
    attributes: AttributesCache,
    /// The indexes of the parsed rows that begin the next input.
    unread_rows: Range<usize>,
    /// The number of rows before the next attempt to split a group.
    portable_row_count: usize,
}

impl<S: GroupSplitter> VectorReader<S> {
    pub(super) fn new(splitter: S) -> Option<Box<Self>> {
        is_supported().then(|| {
            Box::new(Self {
                splitter,
                bounds: [RowBounds::default(); _],
                values: [RowValues {
                    raw_attributes: RawAttributes::EMPTY,
                    attributes_hash: 0,
                    has_raw_attributes: false,
                    integers: Integers::default(),
                    addresses: <_>::default(),
                    has_addresses: false,
                    is_name_normalized: false,
                }; _],
                attributes: AttributesCache::default(),
                unread_rows: 0..0,
                portable_row_count: 0,
            })
        })
    }

    /// Emits the record of the first row and returns its length, after which the next `input` must begin. Returns
    /// `None` if the row needs the portable path.
    pub fn decode_row(
        &mut self,
        input: &[u8],
        parser: &mut RecordParser,
        emit_record: &mut dyn FnMut(&Record),
    ) -> Option<usize> {
        self.emit_row(input, parser, |record, _| emit_record(record))
    }

    /// Decodes leading rows until `sink` is full or one needs the portable path. Returns their length and number.
    pub fn decode_run(&mut self, input: &[u8], parser: &mut RecordParser, sink: &mut RecordSink) -> (usize, usize) {
        // SAFETY: `new` has checked the processor's features.
        unsafe { self.emit_rows(input, parser, sink) }
    }

    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
    fn emit_rows(&mut self, input: &[u8], parser: &mut RecordParser, sink: &mut RecordSink) -> (usize, usize) {
        let (mut unread, mut row_count) = (input, 0);
        while !sink.is_full()
            && let Some(length) = self.emit_row(
                unread,
                parser,
                #[inline(always)]
                |record, key| sink.push_record(record, key),
            )
        {
            (unread, row_count) = (&unread[length..], row_count + 1);
        }
        (input.len() - unread.len(), row_count)
    }

    #[inline(always)]
    fn emit_row(
        &mut self,
        input: &[u8],
        parser: &mut RecordParser,
        emit_record: impl FnOnce(&Record, Option<AttributesKey>),
    ) -> Option<usize> {
        if self.unread_rows.is_empty() {
            self.read_group(input);
        }
        let index = self.unread_rows.next()? % MAX_GROUP_ROW_COUNT;
        let (bounds, values) = (&self.bounds[index], &self.values[index]);
        let entry = self
            .attributes
            .find_entry(&values.raw_attributes, values.attributes_hash)
            .filter(|_| values.has_raw_attributes);
        let is_valid = match (self.splitter.get_window(input, index), entry) {
            (Some(window), Some(entry)) => {
                let row = ParsedRow {
                    window,
                    bounds,
                    values,
                    attributes: Some(entry.get_attributes()),
                };
                parser
                    .parse_standard_record(
                        &row,
                        #[inline(always)]
                        |record| emit_record(record, Some(entry.key)),
                    )
                    .is_ok()
            }
            (Some(window), None) => emit_new_raw_attributes(
                &ParsedRow {
                    window,
                    bounds,
                    values,
                    attributes: None,
                },
                &mut self.attributes,
                parser,
                emit_record,
            ),
            (None, _) => false,
        };
        if !is_valid {
            self.unread_rows = 0..0;
        }
        is_valid.then_some(bounds.length)
    }

    /// Appends the times of some leading rows to `times_ms`, and returns their length.
    pub fn scan_rows(&mut self, input: &[u8], parser: &mut RecordParser, times_ms: &mut Vec<Range<u64>>) -> usize {
        let row_count = self.split_group(input);
        let mut offset = 0;
        for (index, bounds) in self.bounds[..row_count].iter().enumerate() {
            let Some(window) = self.splitter.get_window(&input[offset..], index) else {
                break;
            };
            let [Ok(start_ms), Ok(end_ms)] =
                [Column::Start, Column::End].map(|column| parser.times.parse_field(bounds.get_field(window, column)))
            else {
                break;
            };
            times_ms.push(start_ms..end_ms);
            offset += bounds.length;
        }
        offset
    }

    /// Fills `bounds`, and returns the number of rows.
    fn split_group(&mut self, input: &[u8]) -> usize {
        if self.portable_row_count > 0 {
            self.portable_row_count -= 1;
            return 0;
        }
        // SAFETY: `new` has checked the processor's features.
        let row_count = unsafe { self.splitter.split_rows(input, &mut self.bounds) };
        if row_count < MIN_GROUP_ROW_COUNT {
            self.portable_row_count = PORTABLE_ROW_COUNT;
        }
        row_count
    }

    #[inline(never)]
    fn read_group(&mut self, input: &[u8]) {
        self.unread_rows = 0..self.split_group(input);
        let (mut windows, mut unread) = ([&[0; _]; MAX_GROUP_ROW_COUNT], input);
        for index in self.unread_rows.clone() {
            windows[index] = self
                .splitter
                .get_window(unread, index)
                .expect("a split row has a window");
            unread = &unread[self.bounds[index].length..];
        }
        // SAFETY: `new` has checked the processor's features.
        unsafe { parse_rows(&windows[..self.unread_rows.end], &self.bounds, &mut self.values) };
    }
}

#[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
fn parse_rows(windows: &[&RowWindow], bounds: &[RowBounds], values: &mut [RowValues]) {
    for ((&window, bounds), values) in windows.iter().zip(bounds).zip(values) {
        let load_field = |column: Column| {
            let field = bounds.get_field(window, column);
            (
                load_vector(field.tail.first_chunk().expect("a vector follows each offset")),
                field.length,
            )
        };
        let [starts, lengths] =
            [bounds.starts, bounds.lengths].map(|bytes| _mm512_castsi128_si512(bytemuck::must_cast(bytes)));
        let text = RowText::load(window);
        values.integers = Integers::parse(&text, _mm512_add_epi8(starts, lengths), lengths);
        (values.raw_attributes, values.has_raw_attributes) = RawAttributes::gather(&text, starts, lengths);
        values.attributes_hash = values.raw_attributes.compute_hash();
        let (name, length) = load_field(Column::ServerName);
        let changed_bytes = match_range(name, b'A', b'Z')
            | match_range(name, 0, b' ')
            | match_byte(name, b':')
            | match_byte(name, b'.') & !(build_mask(length) >> 1);
        values.is_name_normalized = changed_bytes.trailing_zeros() as usize >= length;
        let (source, destination) = (
            load_field(Column::SourceAddress),
            load_field(Column::DestinationAddress),
        );
        let addresses = parse_addresses([source.0, destination.0], [source.1, destination.1]);
        (values.addresses, values.has_addresses) = (addresses.unwrap_or_default(), addresses.is_some());
    }
}

/// Returns whether the row is valid.
#[cold]
#[inline(never)]
fn emit_new_raw_attributes(
    row: &ParsedRow,
    cache: &mut AttributesCache,
    parser: &mut RecordParser,
    emit_record: impl FnOnce(&Record, Option<AttributesKey>),
) -> bool {
    let result = parser.parse_standard_record(row, |record| {
        if row.values.has_raw_attributes {
            cache.insert_entry(row.values.raw_attributes, row.values.attributes_hash, record);
        }
        emit_record(record, None);
    });
    result.is_ok()
}

struct ParsedRow<'a> {
    window: &'a RowWindow,
    bounds: &'a RowBounds,
    values: &'a RowValues,
    attributes: Option<Attributes<'a>>,
}

impl<'a> Fields<'a> for ParsedRow<'a> {
    #[inline(always)]
    fn get_field(&self, column: Column) -> TextField<'a> {
        self.bounds.get_field(self.window, column)
    }

    #[inline(always)]
    fn get_parsed_integer(&self, column: Column) -> Option<u64> {
        self.values.integers.get_value(column)
    }

    #[inline(always)]
    fn get_parsed_address(&self, column: Column) -> Option<&Address> {
        self.values
            .has_addresses
            .then(|| &self.values.addresses[usize::from(column == Column::DestinationAddress)])
    }

    #[inline(always)]
    fn get_parsed_attributes(&self) -> Option<Attributes<'a>> {
        self.attributes
    }

    #[inline(always)]
    fn is_name_normalized(&self) -> bool {
        self.values.is_name_normalized
    }
}
