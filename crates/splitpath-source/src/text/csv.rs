//! CSV with a header. The header decides the delimiter; title, blank and comment rows are skipped.

use super::address::parse_address;
use super::column::{Column, Dialect, Fields};
use super::csv_header::{Header, join_names};
use super::csv_row::{CsvRow, RowError, RowSplitter};
use super::field::TextField;
use super::nfdump::{NO_RECORDS_LINE, NfdumpReader, SUMMARY_LINE, SUMMARY_ROW_COUNT};
use super::record_parser::{FieldError, RecordParser, describe_row};
use super::row_limit::TextDecoder;
use super::vector::{CsvSplitter, VectorReader};
use crate::scan_output::ScanOutput;
use crate::sink::RecordSink;
use crate::{DecodeOptions, DecodeResult, Decoder, Defects, InvalidRecord, MAX_UNIT_BYTES};
use memchr::{memchr, memchr2};
use splitpath_netflow::{Collector, ExporterOptions, RecordOutput};
use splitpath_record::MAX_RECORD_DURATION_MS;
use std::ops::Range;

const BYTE_ORDER_MARK: &str = "\u{feff}";
const DELIMITERS: [u8; 4] = *b",;\t|";

struct RowFields<'a> {
    row: CsvRow<'a>,
    header: &'a Header,
}

impl<'a> Fields<'a> for RowFields<'a> {
    #[inline(always)]
    fn get_field(&self, column: Column) -> TextField<'a> {
        self.row.get_field(self.header.get_field_index(column))
    }
}

/// Returns the event times of a `row` with the wrong number of fields. The fields before the error are at the indexes of
/// `header`, and those after it at the same distance from the end. Two joined rows have times of both kinds.
fn read_misaligned_times(parser: &mut RecordParser, row: CsvRow, header: &Header) -> Option<Range<u64>> {
    let shifts = [0, row.field_count() as isize - header.field_count as isize];
    let times_ms = shifts.into_iter().filter_map(|shift| {
        let [start_ms, end_ms] = [Column::Start, Column::End].map(|column| {
            // nfdump can state a duration instead of the end.
            let column = if header.get_field_index(column) < header.field_count {
                column
            } else {
                Column::Start
            };
            let index = header.get_field_index(column).checked_add_signed(shift)?;
            parser.times.parse_field(row.get_field(index)).ok()
        });
        Some(start_ms?..end_ms?).filter(|time_ms| time_ms.start <= time_ms.end)
    });
    (times_ms.reduce(|first, second| first.start.min(second.start)..first.end.max(second.end)))
        .filter(|time_ms| time_ms.end - time_ms.start <= MAX_RECORD_DURATION_MS)
}

/// Returns whether the surplus fields of `row` can come from unquoted thousands separators in its bytes, as in `1,200`.
fn may_have_split_bytes(row: CsvRow, header: &Header) -> bool {
    let index = header.get_field_index(Column::Bytes);
    let [first, second] = [index, index + 1].map(|index| row.get_field(index).trim_whitespace());
    (1..=3).contains(&first.len()) && second.len() == 3 && first.iter().chain(second).all(u8::is_ascii_digit)
}

/// Returns whether `row` has an IP address. Such a row is never skipped as a title or comment.
fn has_address(row: CsvRow) -> bool {
    row.iter_fields().any(|field| parse_address(field).is_some())
}

pub(crate) struct CsvDecoder {
    splitter: RowSplitter,
    parser: RecordParser,
    nfdump: NfdumpReader,
    header: Option<Header>,
    /// Set if `header` has the standard dialect.
    vector_reader: Option<Box<VectorReader<CsvSplitter>>>,
    /// The number of the next line, from 1.
    line_number: usize,
    /// The first line that was skipped as a title while no header is known.
    title_line_number: Option<usize>,
    /// The last line of the latest nfdump footer, or 0.
    footer_line_number: usize,
    /// The first line after the header that is not skipped.
    first_row_line_number: usize,
    /// A row after the header has had blank surplus fields, so that is how their writer ends a row.
    has_padded_rows: bool,
}

impl CsvDecoder {
    pub fn new(options: &DecodeOptions) -> Self {
        let parser = RecordParser::new(options.time_zone.clone());
        Self {
            splitter: RowSplitter::default(),
            parser,
            header: None,
            nfdump: NfdumpReader::new(options),
            vector_reader: None,
            line_number: 1,
            title_line_number: None,
            footer_line_number: 0,
            first_row_line_number: 0,
            has_padded_rows: false,
        }
    }

    fn set_header(&mut self, header: Header) {
        let RowSplitter {
            delimiter, terminator, ..
        } = self.splitter;
        self.vector_reader = CsvSplitter::new(delimiter, terminator, header.field_count, &header.field_indexes)
            .filter(|_| header.dialect == Dialect::Standard)
            .map(VectorReader::new);
        self.splitter.evidence_indexes =
            [Column::AppProtocol, Column::ServerName, Column::ContentType].map(|column| header.get_field_index(column));
        self.header = Some(header);
        (self.first_row_line_number, self.has_padded_rows) = (self.line_number, false);
    }

    #[inline(never)]
    fn decode_scalar_row(&mut self, input: &[u8], is_last: bool, output: &mut dyn RecordOutput) -> DecodeResult {
        self.read_row(input, is_last, |parser, nfdump, fields| match fields.header.dialect {
            Dialect::Standard => parser.parse_standard_record(fields, |record| output.emit_record(record)),
            Dialect::Nfdump => nfdump.decode_row(parser, fields, output),
        })
    }

    /// Passes the next row to `parse_row` if it has the header's fields.
    #[inline(always)]
    fn read_row(
        &mut self,
        input: &[u8],
        is_last: bool,
        parse_row: impl FnOnce(&mut RecordParser, &mut NfdumpReader, &RowFields) -> Result<(), FieldError>,
    ) -> DecodeResult {
        let Some(header) = &self.header else {
            return self.find_header(input, is_last);
        };
        let mut field_error = None;
        let has_commas = self.splitter.delimiter == b',';
        if !header.may_hide_comment(input)
            && let Ok(Some(row)) = self.splitter.split_row(input, is_last)
            && (row.field_count() == header.field_count
                || row.field_count() > header.field_count && row.is_blank_from(header.field_count) && {
                    self.has_padded_rows = self.has_padded_rows
                        || !has_commas
                        || self.line_number == self.first_row_line_number
                        || !may_have_split_bytes(row, header);
                    self.has_padded_rows
                })
        {
            field_error = parse_row(&mut self.parser, &mut self.nfdump, &RowFields { row, header }).err();
            if field_error.is_none() {
                self.line_number += row.line_count;
                return Ok(row.length);
            }
        }
        self.read_irregular_row(input, is_last, field_error)
    }

    /// Skips a blank row or a comment, adopts the header of a concatenated file, or reports the row as invalid.
    #[cold]
    fn read_irregular_row(&mut self, input: &[u8], is_last: bool, field_error: Option<FieldError>) -> DecodeResult {
        // A concatenated file can begin with one.
        if input.starts_with(BYTE_ORDER_MARK.as_bytes()) {
            return Ok(BYTE_ORDER_MARK.len());
        }
        let has_line = is_last || input.len() >= MAX_UNIT_BYTES || input.contains(&self.splitter.terminator);
        let row = match self.splitter.split_row(input, is_last) {
            Ok(Some(row)) => row,
            Ok(None) => return Ok(0),
            Err(_) if !has_line => return Ok(0),
            Err(error) => return Err(self.reject_line(input, &error)),
        };
        let line_number = self.line_number;
        let length = row.length;
        self.line_number += row.line_count;
        if !has_address(row) {
            let first_field = row.get_field(0).trim_whitespace();
            if first_field.eq_ignore_ascii_case(SUMMARY_LINE) {
                self.footer_line_number = line_number + SUMMARY_ROW_COUNT;
            }
            if row.is_blank_from(0)
                || first_field.starts_with(b"#")
                || first_field == NO_RECORDS_LINE
                || line_number <= self.footer_line_number
            {
                if line_number == self.first_row_line_number {
                    self.first_row_line_number = self.line_number;
                }
                return Ok(length);
            }
            if let Some(header) = Header::parse(row) {
                self.set_header(header.map_err(|cause| build_line_error(line_number, cause, length))?);
                return Ok(length);
            }
        }
        let header = self.header.as_ref().expect("read_row has found the header");
        Err(match field_error {
            Some(_) if let Some(cause) = self.nfdump.rejection_cause.take() => {
                describe_row(&mut self.parser, &RowFields { row, header }, line_number, cause, length)
            }
            Some(error) => {
                let column_number = header.get_field_index(error.column) + 1;
                let location = format!(
                    "line {line_number}, column {column_number} ({})",
                    header.dialect.format_name(error.column)
                );
                let mut invalid = error.describe_record(&mut self.parser, &RowFields { row, header }, location, length);
                // A zeroed block can join two rows so that the number of fields is right.
                if input[..length].contains(&0) {
                    invalid.fragment_time_ms = invalid.time_ms.take();
                }
                invalid
            }
            None if header.may_hide_comment(input) => {
                let cause = "the row begins with # and has an address; delete it, or quote its first field";
                build_line_error(line_number, cause.to_owned(), length)
            }
            None => {
                let location = format!(
                    "line {line_number}, column {}",
                    row.field_count().min(header.field_count) + 1
                );
                let cause = format!(
                    "expected {} fields as in the header, got {}",
                    header.field_count,
                    row.field_count()
                );
                Box::new(InvalidRecord {
                    location,
                    cause,
                    length,
                    byte_count: None,
                    time_ms: None,
                    fragment_time_ms: read_misaligned_times(&mut self.parser, row, header),
                })
            }
        })
    }

    /// Reports only the first line of a row that cannot be split, so that a live source continues after it.
    fn reject_line(&mut self, input: &[u8], error: &RowError) -> Box<InvalidRecord> {
        let location = format!("line {}, column {}", self.line_number, error.field_index + 1);
        let length = memchr(self.splitter.terminator, input).map_or(input.len(), |end| end + 1);
        self.line_number += 1;
        Box::new(InvalidRecord {
            location,
            cause: error.cause.to_owned(),
            length,
            byte_count: None,
            time_ms: None,
            fragment_time_ms: None,
        })
    }

    /// Reads one line before the first record, and tries it as the header with each delimiter.
    #[cold]
    fn find_header(&mut self, input: &[u8], is_last: bool) -> DecodeResult {
        let report_missing_header = |line_number, length| {
            let cause = format!(
                "expected a CSV header with the columns {}",
                join_names(Dialect::Standard, Column::list_required())
            );
            Err(build_line_error(line_number, cause, length))
        };
        let end = memchr2(b'\n', b'\r', input).unwrap_or(input.len());
        let carriage_return_count = input[end..].iter().take_while(|&&byte| byte == b'\r').count();
        let length;
        (self.splitter.terminator, length) = match input.get(end + carriage_return_count) {
            Some(b'\n') => (b'\n', end + carriage_return_count + 1),
            Some(_) => (b'\r', end + carriage_return_count),
            None if !is_last => return Ok(0),
            None if input.is_empty() => {
                return self
                    .title_line_number
                    .take()
                    .map_or(Ok(0), |line_number| report_missing_header(line_number, 0));
            }
            None => (b'\n', input.len()),
        };
        let line_number = self.line_number;
        self.line_number += if self.splitter.terminator == b'\r' {
            carriage_return_count
        } else {
            1
        };
        for delimiter in DELIMITERS {
            self.splitter.delimiter = delimiter;
            let Ok(Some(row)) = self.splitter.split_row(&input[..end], true) else {
                continue;
            };
            if let Some(header) = Header::parse(row) {
                self.set_header(header.map_err(|cause| build_line_error(line_number, cause, length))?);
                break;
            }
            if row.field_count() >= Column::list_required().count() && has_address(row) {
                return report_missing_header(line_number, length);
            }
            if !row.is_blank_from(0) && &input[..end] != NO_RECORDS_LINE {
                self.title_line_number.get_or_insert(line_number);
            }
        }
        Ok(length)
    }
}

fn build_line_error(line_number: usize, cause: String, length: usize) -> Box<InvalidRecord> {
    Box::new(InvalidRecord {
        location: format!("line {line_number}"),
        cause,
        length,
        byte_count: None,
        time_ms: None,
        fragment_time_ms: None,
    })
}

impl TextDecoder for CsvDecoder {
    fn get_line_number(&self) -> usize {
        self.line_number
    }
}

impl Decoder for CsvDecoder {
    fn decode_unit(&mut self, input: &[u8], is_last: bool, output: &mut dyn RecordOutput) -> DecodeResult {
        if is_last && input.is_empty() {
            self.nfdump.collector.state_final_assumptions(output);
        }
        if let Some(reader) = &mut self.vector_reader
            && let Some(length) = reader.decode_row(input, &mut self.parser, &mut |record| output.emit_record(record))
        {
            self.line_number += 1;
            return Ok(length);
        }
        self.decode_scalar_row(input, is_last, output)
    }

    fn decode_run(&mut self, input: &[u8], sink: &mut RecordSink) -> usize {
        let Some(reader) = &mut self.vector_reader else {
            return 0;
        };
        let (length, row_count) = reader.decode_run(input, &mut self.parser, sink);
        self.line_number += row_count;
        length
    }

    fn set_exporter_options(&mut self, options: &ExporterOptions) {
        self.nfdump.collector.settings.options.clone_from(options);
    }

    fn swap_collector(&mut self, collector: &mut Collector) {
        self.nfdump.collector.swap_state(collector);
    }

    fn take_defects(&mut self) -> Defects {
        self.nfdump.take_defects()
    }

    fn scan_unit(&mut self, input: &[u8], is_last: bool, output: &mut ScanOutput) -> DecodeResult {
        if let Some(reader) = &mut self.vector_reader
            && let length @ 1.. = reader.scan_rows(input, &mut self.parser, output)
        {
            return Ok(length);
        }
        self.read_row(input, is_last, |parser, nfdump, fields| match fields.header.dialect {
            Dialect::Standard => parser.scan_record(fields, output),
            Dialect::Nfdump => nfdump.scan_row(parser, fields, output),
        })
    }
}
