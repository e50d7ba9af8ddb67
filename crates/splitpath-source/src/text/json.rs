//! JSON Lines, or one JSON array of objects.

use super::column::{Column, Dialect, Fields};
use super::json_object::{Object, ObjectError, ObjectSplitter};
use super::nfdump::{NO_RECORDS_LINE, NfdumpReader};
use super::record_parser::{FieldError, RecordParser, describe_row};
use super::row_limit::TextDecoder;
use super::vector::{JsonSplitter, VectorReader};
use crate::scan_output::ScanOutput;
use crate::{DecodeOptions, DecodeResult, Decoder, Defects, InvalidRecord, RecordSink};
use memchr::memchr;
use splitpath_netflow::{Collector, ExporterOptions, RecordOutput};

pub(crate) struct JsonDecoder {
    splitter: ObjectSplitter,
    /// Set once the dialect is known to be the standard one.
    vector_reader: Option<Box<VectorReader<JsonSplitter>>>,
    parser: RecordParser,
    nfdump: NfdumpReader,
    /// The number of the current line, from 1.
    line_number: usize,
    is_in_array: bool,
    is_dialect_known: bool,
}

impl JsonDecoder {
    pub fn new(options: &DecodeOptions) -> Self {
        Self {
            splitter: ObjectSplitter::new(Dialect::default()),
            parser: RecordParser::new(options.time_zone.clone()),
            nfdump: NfdumpReader::new(options),
            vector_reader: None,
            line_number: 1,
            is_in_array: false,
            is_dialect_known: false,
        }
    }

    /// Passes the next object to `parse_object`, or skips one byte between objects.
    #[inline(always)]
    fn read_object(
        &mut self,
        input: &[u8],
        is_last: bool,
        parse_object: impl FnOnce(&mut RecordParser, &mut NfdumpReader, &Object) -> Result<(), FieldError>,
    ) -> DecodeResult {
        if input.first() != Some(&b'{') {
            return self.read_separator(input, is_last);
        }
        if !self.is_dialect_known {
            self.detect_dialect(input);
        }
        let object = match self.splitter.split_object(input) {
            Ok(object) => object,
            Err(_)
                if let Some(offset) = find_truncation(input, is_last)
                    && (self.is_in_array || has_several_lines(&input[..offset])) =>
            {
                return self
                    .reject_line(input, offset, "the rest of the object")
                    .map_err(|mut invalid| {
                        invalid.length = input.len();
                        invalid
                    });
            }
            Err(ObjectError::Incomplete) if !is_last => return Ok(0),
            Err(ObjectError::Incomplete) => {
                return self.reject_line(input, input.trim_ascii_end().len(), "the rest of the object");
            }
            Err(_) if !is_last && memchr(b'\n', input).is_none() => return Ok(0),
            Err(ObjectError::Syntax { offset, expected }) => return self.reject_line(input, offset, expected),
        };
        let terminator_length = usize::from(input.get(object.length) == Some(&b'\n'));
        let line_number = self.line_number;
        let length = object.length + terminator_length;
        self.line_number += object.newline_count + terminator_length;
        parse_object(&mut self.parser, &mut self.nfdump, &object)
            .map(|()| length)
            .map_err(|error| {
                if let Some(cause) = self.nfdump.rejection_cause.take() {
                    return describe_row(&mut self.parser, &object, line_number, cause, length);
                }
                error.describe_record(
                    &mut self.parser,
                    &object,
                    format!(
                        "line {line_number}, column {}",
                        object.dialect().format_name(error.column)
                    ),
                    length,
                )
            })
    }

    /// Adopts the first dialect in which the object at the front of `input` has a source address.
    #[cold]
    fn detect_dialect(&mut self, input: &[u8]) {
        for dialect in Dialect::ALL {
            let mut splitter = ObjectSplitter::new(dialect);
            if splitter.split_object(input).is_ok_and(|object| {
                [Column::SourceAddress, Column::SourceIpv6Address]
                    .into_iter()
                    .any(|column| object.get_field(column).length > 0)
            }) {
                (self.splitter, self.is_dialect_known) = (splitter, true);
                self.vector_reader = (dialect == Dialect::Standard).then(|| VectorReader::new(JsonSplitter::new()));
                return;
            }
        }
    }

    fn read_separator(&mut self, input: &[u8], is_last: bool) -> DecodeResult {
        match input.first() {
            None if is_last && std::mem::take(&mut self.is_in_array) => return self.reject_line(input, 0, "']'"),
            None => return Ok(0),
            Some(b'\n') => self.line_number += 1,
            Some(b' ' | b'\t' | b'\r' | b',') => {}
            Some(b'[') if !self.is_in_array => self.is_in_array = true,
            Some(b']') => self.is_in_array = false,
            Some(_) if input.starts_with(NO_RECORDS_LINE) => {
                self.is_in_array = false;
                return Ok(NO_RECORDS_LINE.len());
            }
            Some(_) if !is_last && memchr(b'\n', input).is_none() => return Ok(0),
            Some(_) => return self.reject_line(input, 0, "'{'"),
        }
        Ok(1)
    }

    /// Reports a syntax error at `offset`. Only the first line is invalid, so that a live source continues after it.
    #[cold]
    fn reject_line(&mut self, input: &[u8], offset: usize, expected: &str) -> DecodeResult {
        let lines = input[..offset].split(|&byte| byte == b'\n').zip(self.line_number..);
        let (line, line_number) = lines.last().expect("split yields at least one item");
        self.line_number += 1;
        Err(Box::new(InvalidRecord {
            location: format!("line {line_number}, column {}", line.len() + 1),
            cause: format!("invalid JSON: expected {expected}"),
            length: memchr(b'\n', input).map_or(input.len(), |end| end + 1),
            byte_count: None,
            time_ms: None,
            fragment_time_ms: None,
        }))
    }
}

/// Returns the length of the object that begins `input`, if it is incomplete and only the end of the file or zeros follow it.
#[cold]
fn find_truncation(input: &[u8], is_last: bool) -> Option<usize> {
    let written = &input[..input.iter().rposition(|&byte| byte != 0)? + 1];
    let is_truncated = (is_last || written.len() < input.len())
        && memchr(b'{', &written[1..]).is_none()
        && matches!(
            ObjectSplitter::new(Dialect::default()).split_object(written),
            Err(ObjectError::Incomplete)
        );
    is_truncated.then(|| written.trim_ascii_end().len())
}

/// `object` begins with a brace, and has no trailing white space.
fn has_several_lines(object: &[u8]) -> bool {
    object == b"{" || object.contains(&b'\n')
}

/// Returns whether the last bytes of a file are the first lines of an object that has several.
pub(crate) fn is_unfinished_object(input: &[u8]) -> bool {
    input.starts_with(b"{") && find_truncation(input, true).is_some_and(|length| has_several_lines(&input[..length]))
}

impl TextDecoder for JsonDecoder {
    fn get_line_number(&self) -> usize {
        self.line_number
    }
}

impl Decoder for JsonDecoder {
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
        self.read_object(input, is_last, |parser, nfdump, object| match object.dialect() {
            Dialect::Standard => parser.parse_standard_record(object, |record| output.emit_record(record)),
            Dialect::Nfdump => nfdump.decode_row(parser, object, output),
        })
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
        self.read_object(input, is_last, |parser, nfdump, object| match object.dialect() {
            Dialect::Standard => parser.scan_record(object, output),
            Dialect::Nfdump => nfdump.scan_row(parser, object, output),
        })
    }
}
