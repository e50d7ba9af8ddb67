//! Parses a group of rows ahead, and emits them one at a time.
//!
//! One field is a long chain of dependent instructions. In a loop over a column, the chains of several rows overlap, and
//! no mispredicted branch waits for one.

use super::address::parse_addresses;
use super::attributes::SpellingCache;
use super::group::{GroupSplitter, MAX_GROUP_BYTES, MAX_ROW_COUNT, RowGroup};
use super::integers::parse_integers;
use super::lanes::{VECTOR_BYTES, match_range};
use crate::RecordSink;
use crate::scan_output::ScanOutput;
use crate::text::column::{Column, Fields};
use crate::text::field::TextField;
use crate::text::record_parser::RecordParser;
use crate::text::time::convert_unix_time;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use splitpath_record::time::{MAX_TIME_MS, MIN_TIME_MS};
use splitpath_record::{Address, AttributesKey, Endpoint, MAX_RECORD_DURATION_MS, Record, protocol};
use std::ops::Range;

/// Less input does not repay the loops over all columns.
const MIN_GROUP_BYTES: usize = 512;
/// After a group with fewer rows, the scalar parser gets the next `SCALAR_ROW_COUNT` rows.
const MIN_GROUP_ROW_COUNT: usize = 2;
const SCALAR_ROW_COUNT: usize = 8;

/// The values of a group's rows. Those of a row that is not usual have no meaning.
struct GroupValues {
    /// The starts and the ends. An invalid time is 0.
    times_ms: [[u64; MAX_ROW_COUNT]; 2],
    byte_counts: [u64; MAX_ROW_COUNT],
    packet_counts: [u64; MAX_ROW_COUNT],
    /// Those of the sources and of the destinations, like `addresses`.
    ports: [[u64; MAX_ROW_COUNT]; 2],
    addresses: [[Address; MAX_ROW_COUNT]; 2],
    is_usual: [bool; MAX_ROW_COUNT],
}

impl GroupValues {
    #[inline(always)]
    fn parse_times<S: Simd>(&mut self, simd: S, group: &RowGroup, row_count: usize, parser: &mut RecordParser) {
        for (column, times_ms) in [Column::Start, Column::End].into_iter().zip(&mut self.times_ms) {
            parse_integers::<S, 2>(simd, group, column, row_count, times_ms);
            let times_ms = &mut times_ms[..row_count];
            if !times_ms.iter().fold(true, |are_ms, value| {
                are_ms & (MIN_TIME_MS..MAX_TIME_MS).contains(value)
            }) {
                convert_times(group, column, times_ms, parser);
            }
        }
    }

    #[inline(always)]
    fn parse_other_columns<S: Simd>(&mut self, simd: S, group: &RowGroup, row_count: usize) {
        let [source_ports, destination_ports] = &mut self.ports;
        for (column, values) in [
            (Column::Bytes, &mut self.byte_counts),
            (Column::Packets, &mut self.packet_counts),
            (Column::SourcePort, source_ports),
            (Column::DestinationPort, destination_ports),
        ] {
            parse_integers::<S, 1>(simd, group, column, row_count, values);
        }
        let is_usual = &mut self.is_usual[..row_count];
        for (row, is_usual) in is_usual.iter_mut().enumerate() {
            let start_ms = self.times_ms[0][row];
            let duration_ms = self.times_ms[1][row].wrapping_sub(start_ms);
            let port_bits = self.ports[0][row] | self.ports[1][row];
            // Each term is negative if its value is unusual. 0 bytes can stem from an empty field.
            let terms = start_ms.wrapping_sub(1)
                | duration_ms
                | MAX_RECORD_DURATION_MS.wrapping_sub(duration_ms)
                | self.byte_counts[row].wrapping_sub(1)
                | self.packet_counts[row]
                | (port_bits >> 16).wrapping_neg();
            *is_usual = terms.cast_signed() >= 0;
        }
        for (column, addresses) in [Column::SourceAddress, Column::DestinationAddress]
            .into_iter()
            .zip(&mut self.addresses)
        {
            parse_addresses(simd, group, column, addresses, is_usual);
        }
        let location = group.columns[Column::ServerName as usize];
        for (row, is_usual) in is_usual.iter_mut().enumerate() {
            let bounds = group.get_bounds(location, row);
            let name = u8x64::from_slice(simd, group.get_bytes_after::<VECTOR_BYTES>(bounds.before));
            let changed_bytes = match_range(name, b':', b'Z') | match_range(name, 0, b' ');
            if (changed_bytes.trailing_zeros() as usize) < bounds.get_length()
                || group.get_bytes_near(bounds.end, -1) == b"."
            {
                *is_usual = false;
            }
        }
    }
}

/// Replaces the results of `parse_integers` with milliseconds.
#[inline(never)]
fn convert_times(group: &RowGroup, column: Column, values: &mut [u64], parser: &mut RecordParser) {
    for (row, value) in values.iter_mut().enumerate() {
        let time_ms = match *value {
            u64::MAX => parser.times.parse_field(group.get_field(column, row)),
            number => convert_unix_time(number, 0),
        };
        *value = time_ms.unwrap_or(0);
    }
}

pub(in crate::text) struct VectorReader<G> {
    level: Level,
    splitter: G,
    group: RowGroup,
    values: GroupValues,
    attributes: SpellingCache,
    /// The indexes of the parsed rows that begin the next input.
    unread_rows: Range<usize>,
    /// The number of rows before the next attempt to split a group.
    scalar_row_count: usize,
    /// The size of the next group. It shrinks while unusual rows end the groups early.
    group_bytes: usize,
}

impl<G: GroupSplitter> VectorReader<G> {
    pub fn new(splitter: G) -> Box<Self> {
        Box::new(Self {
            level: Level::new(),
            splitter,
            group: RowGroup::new(),
            values: GroupValues {
                times_ms: [[0; _]; _],
                byte_counts: [0; _],
                packet_counts: [0; _],
                ports: [[0; _]; _],
                addresses: [[Address::default(); _]; _],
                is_usual: [false; _],
            },
            attributes: SpellingCache::new(),
            unread_rows: 0..0,
            scalar_row_count: 0,
            group_bytes: MAX_GROUP_BYTES,
        })
    }

    /// Emits the record of the first row and returns its length, after which the next `input` must begin. Returns
    /// `None` if the row needs the scalar parser.
    pub fn decode_row(
        &mut self,
        input: &[u8],
        parser: &mut RecordParser,
        emit_record: &mut dyn FnMut(&Record),
    ) -> Option<usize> {
        if self.unread_rows.is_empty() {
            self.read_group(input, parser);
        }
        let row = self.unread_rows.next()?;
        if self.values.is_usual[row] {
            emit_record(&self.get_usual_record(row).0);
        } else if !self.emit_unusual_row(row, parser, emit_record) {
            return None;
        }
        Some(self.measure_rows(row..row + 1))
    }

    /// Decodes leading rows until `sink` is full or one is invalid. Returns their length and number.
    pub fn decode_run(&mut self, input: &[u8], parser: &mut RecordParser, sink: &mut RecordSink) -> (usize, usize) {
        if self.unread_rows.is_empty() {
            self.read_group(input, parser);
        }
        let first_row = self.unread_rows.start;
        while !self.unread_rows.is_empty() && !sink.is_full() {
            let start = self.unread_rows.start;
            let is_usual = bytemuck::cast_slice(&self.values.is_usual[self.unread_rows.clone()]);
            let rows = start..start + memchr::memchr(0, is_usual).unwrap_or(is_usual.len());
            if rows.is_empty() {
                let is_valid = self.emit_unusual_row(start, parser, &mut |record| {
                    sink.push_record(record, AttributesKey::pack_record(record))
                });
                self.unread_rows.start += usize::from(is_valid);
                continue;
            }
            let times_ms = self.values.times_ms.each_ref().map(|times_ms| &times_ms[rows.clone()]);
            self.unread_rows.start += dispatch!(self.level, _simd =>
                sink.push_records(times_ms, #[inline(always)] |index| self.get_usual_record(start + index)));
        }
        let rows = first_row..self.unread_rows.start;
        (self.measure_rows(rows.clone()), rows.len())
    }

    #[inline(always)]
    fn get_usual_record(&self, row: usize) -> (Record<'_>, Option<AttributesKey>) {
        let row = row % MAX_ROW_COUNT;
        let values = &self.values;
        let entry = self.attributes.get_entry(row);
        let attributes = entry.get_attributes();
        let get_endpoint = |side: usize| Endpoint {
            address: values.addresses[side][row],
            port: values.ports[side][row] as u16 * u16::from(protocol::has_ports(attributes.protocol)),
        };
        let record = Record {
            start_ms: values.times_ms[0][row],
            end_ms: values.times_ms[1][row],
            protocol: attributes.protocol,
            source: get_endpoint(0),
            destination: get_endpoint(1),
            byte_count: values.byte_counts[row],
            packet_count: values.packet_counts[row],
            direction: attributes.direction,
            tcp_flags: attributes.tcp_flags,
            role: attributes.role,
            is_bypassed: attributes.is_bypassed,
            is_estimate: false,
            as_numbers: [0; 2],
            app_protocol: attributes.app_protocol,
            server_name: self.group.get_field(Column::ServerName, row).as_bytes(),
            content_type: attributes.content_type,
        };
        (record, Some(entry.key))
    }

    /// Returns whether the row is valid. If not, the scalar parser continues, so the rest of the group is dropped.
    #[inline(never)]
    fn emit_unusual_row(
        &mut self,
        row: usize,
        parser: &mut RecordParser,
        emit_record: &mut dyn FnMut(&Record),
    ) -> bool {
        let result = parser.parse_standard_record(
            &GroupRow {
                group: &self.group,
                row,
            },
            |record| {
                self.attributes.insert_entry(row, record);
                emit_record(record);
            },
        );
        if result.is_err() {
            self.unread_rows.end = 0;
        }
        result.is_ok()
    }

    /// Adds some leading rows to `output`, and returns their length.
    pub fn scan_rows(&mut self, input: &[u8], parser: &mut RecordParser, output: &mut ScanOutput) -> usize {
        let row_count = self.split_group(input);
        dispatch!(self.level, simd => self.values.parse_times(simd, &self.group, row_count, parser));
        let [starts_ms, ends_ms] = &self.values.times_ms;
        let valid_count = (0..row_count)
            .take_while(|&row| starts_ms[row].min(ends_ms[row]) > 0)
            .count();
        let bound_ms = output.candidate_ends_ms.get_bounds().end;
        let mut first_row = 0;
        while first_row < valid_count {
            let later_count = ends_ms[first_row..valid_count]
                .iter()
                .take_while(|&&end_ms| end_ms >= bound_ms)
                .count();
            let row = first_row + later_count;
            let times_ms = starts_ms[first_row..row].iter().zip(&ends_ms[first_row..row]);
            output
                .times_ms
                .extend(times_ms.map(|(&start_ms, &end_ms)| start_ms..end_ms));
            if row < valid_count {
                let fields = GroupRow {
                    group: &self.group,
                    row,
                };
                output.add_row(starts_ms[row]..ends_ms[row], |emit_record| {
                    _ = parser.parse_standard_record(&fields, emit_record)
                });
            }
            first_row = row + 1;
        }
        self.measure_rows(0..valid_count)
    }

    /// Returns the length of `rows` in the input.
    #[inline(always)]
    fn measure_rows(&self, rows: Range<usize>) -> usize {
        let get_start = |row: usize| self.group.row_ends[..row].last().map_or(0, |&end| usize::from(end));
        get_start(rows.end) - get_start(rows.start)
    }

    /// Fills `group`, and returns the number of rows.
    fn split_group(&mut self, input: &[u8]) -> usize {
        if self.scalar_row_count > 0 || input.len() < MIN_GROUP_BYTES {
            self.scalar_row_count = self.scalar_row_count.saturating_sub(1);
            return 0;
        }
        let text = &input[..input.len().min(self.group_bytes)];
        let row_count = dispatch!(self.level, simd => self.splitter.split_rows(simd, text, &mut self.group));
        if row_count < MIN_GROUP_ROW_COUNT {
            self.scalar_row_count = SCALAR_ROW_COUNT;
        }
        self.group_bytes = MAX_GROUP_BYTES.min(MAX_GROUP_BYTES / 4 + 2 * self.measure_rows(0..row_count));
        row_count
    }

    #[inline(never)]
    fn read_group(&mut self, input: &[u8], parser: &mut RecordParser) {
        let row_count = self.split_group(input);
        self.unread_rows = 0..row_count;
        if row_count > 0 {
            let Self {
                level,
                group,
                values,
                attributes,
                ..
            } = self;
            dispatch!(*level, simd => values.parse_times(simd, group, row_count, parser));
            dispatch!(*level, simd => values.parse_other_columns(simd, group, row_count));
            dispatch!(*level, simd => attributes.find_entries(simd, group, &mut values.is_usual[..row_count]));
        }
    }
}

struct GroupRow<'a> {
    group: &'a RowGroup,
    row: usize,
}

impl<'a> Fields<'a> for GroupRow<'a> {
    #[inline(always)]
    fn get_field(&self, column: Column) -> TextField<'a> {
        self.group.get_field(column, self.row)
    }
}
