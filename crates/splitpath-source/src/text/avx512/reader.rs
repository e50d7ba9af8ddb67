//! Parses a group of rows ahead, and emits them one at a time.
//!
//! One row is a long chain of dependent vector instructions. In a loop over a group, the chains of several rows overlap,
//! and no mispredicted branch waits for one.

use super::address::parse_address;
use super::integers::Integers;
use super::layout::{GroupSplitter, MAX_GROUP_ROW_COUNT, RowBounds};
use super::vector::{RowText, Window, build_mask, is_supported, load_vector, match_byte, match_range};
use crate::RecordSink;
use crate::text::column::{Column, Fields};
use crate::text::field::Field;
use crate::text::record_parser::RecordParser;
use splitpath_record::{Address, Record};
use std::arch::x86_64::*;
use std::ops::Range;

/// A shorter group does not repay its search for separators. The portable path then gets the next rows.
const MIN_GROUP_ROW_COUNT: usize = 2;
const PORTABLE_ROW_COUNT: usize = 8;

#[derive(Clone, Copy, Default)]
struct RowValues {
    integers: Integers,
    addresses: [Option<Address>; 2],
    is_evidence_normalized: bool,
}

/// It exists only on a processor that has the required instructions.
pub(in crate::text) struct VectorReader<S> {
    splitter: S,
    bounds: [RowBounds; MAX_GROUP_ROW_COUNT],
    values: [RowValues; MAX_GROUP_ROW_COUNT],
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
                values: [RowValues::default(); _],
                unread_rows: 0..0,
                portable_row_count: 0,
            })
        })
    }

    /// Emits the record of the first row and returns its length, after which the next `input` must begin. Returns `None`
    /// if the row needs the portable path.
    #[inline(always)]
    pub fn decode_row(
        &mut self,
        input: &[u8],
        parser: &mut RecordParser,
        emit_record: impl FnOnce(&Record),
    ) -> Option<usize> {
        if self.unread_rows.is_empty() {
            self.unread_rows = 0..self.split_group(input);
            // SAFETY: `new` has checked the processor's features.
            unsafe { self.parse_group(input) };
        }
        let index = self.unread_rows.next()? % MAX_GROUP_ROW_COUNT;
        if let Some(window) = self.splitter.get_window(input, index)
            && let row = (ParsedRow { window, bounds: &self.bounds[index], values: &self.values[index] })
            && parser.parse_standard_record(&row, emit_record).is_ok()
        {
            return Some(row.bounds.length);
        }
        self.unread_rows = 0..0;
        None
    }

    /// Decodes leading rows until `sink` is full or one needs the portable path. Returns their length and number.
    #[inline(always)]
    pub fn decode_run(&mut self, input: &[u8], parser: &mut RecordParser, sink: &mut RecordSink) -> (usize, usize) {
        let (mut unread, mut row_count) = (input, 0);
        while !sink.is_full()
            && let Some(length) = self.decode_row(
                unread,
                parser,
                #[inline(always)]
                |record| sink.push_record(record),
            )
        {
            (unread, row_count) = (&unread[length..], row_count + 1);
        }
        (input.len() - unread.len(), row_count)
    }

    /// Lowers `min_start_ms` to the starts of some leading rows, and returns their length.
    pub fn scan_rows(&mut self, input: &[u8], parser: &mut RecordParser, min_start_ms: &mut u64) -> usize {
        let row_count = self.split_group(input);
        let mut offset = 0;
        for (index, bounds) in self.bounds[..row_count].iter().enumerate() {
            let Some(window) = self.splitter.get_window(&input[offset..], index) else { break };
            let field = bounds.get_field(window, Column::Start);
            let Ok(start_ms) = parser.times.parse_field(field) else { break };
            *min_start_ms = start_ms.min(*min_start_ms);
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

    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
    fn parse_group(&mut self, input: &[u8]) {
        let mut offset = 0;
        for (index, (bounds, values)) in self.bounds[..self.unread_rows.end].iter().zip(&mut self.values).enumerate() {
            let window = self.splitter.get_window(&input[offset..], index).expect("a split row has a window");
            let load_field = |column: Column| {
                let field = bounds.get_field(window, column);
                (load_vector(field.tail.first_chunk().expect("a vector follows each offset")), field.length)
            };
            let [starts, lengths] =
                [bounds.starts, bounds.lengths].map(|bytes| _mm512_castsi128_si512(bytemuck::must_cast(bytes)));
            values.integers = Integers::parse(&RowText::load(window), _mm512_add_epi8(starts, lengths), lengths);
            values.is_evidence_normalized = true;
            for column in [Column::AppProtocol, Column::ServerName, Column::ContentType] {
                let (text, length) = load_field(column);
                let mut changed_bytes = match_range(text, b'A', b'Z') | match_range(text, 0, b' ');
                if column == Column::ServerName {
                    changed_bytes |= match_byte(text, b':') | match_byte(text, b'.') & !(build_mask(length) >> 1);
                }
                values.is_evidence_normalized &= changed_bytes.trailing_zeros() as usize >= length;
            }
            for (address, column) in
                values.addresses.iter_mut().zip([Column::SourceAddress, Column::DestinationAddress])
            {
                let (text, length) = load_field(column);
                *address = parse_address(text, length);
            }
            offset += bounds.length;
        }
    }
}

struct ParsedRow<'a> {
    window: &'a Window,
    bounds: &'a RowBounds,
    values: &'a RowValues,
}

impl<'a> Fields<'a> for ParsedRow<'a> {
    #[inline(always)]
    fn get_field(&self, column: Column) -> Field<'a> {
        self.bounds.get_field(self.window, column)
    }

    #[inline(always)]
    fn get_parsed_integer(&self, column: Column) -> Option<u64> {
        self.values.integers.get_value(column)
    }

    #[inline(always)]
    fn get_parsed_address(&self, column: Column) -> Option<&Address> {
        self.values.addresses[usize::from(column == Column::DestinationAddress)].as_ref()
    }

    #[inline(always)]
    fn is_evidence_normalized(&self) -> bool {
        self.values.is_evidence_normalized
    }
}
