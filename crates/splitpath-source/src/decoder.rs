//! The interface of input formats, and their detection.

use crate::ipfix_file::IpfixDecoder;
use crate::link_decoder::LinkDecoder;
use crate::sink::RecordSink;
use crate::text::{CsvDecoder, JsonDecoder, RowLimiter};
use crate::trace::{TRACE_MAGIC, TraceDecoder};
use crate::{Defects, SubscriberPrefixes};
use jiff::tz::TimeZone;
use splitpath_netflow::{Collector, ExporterOptions, LinkOptions, Observation, RecordOutput, is_ipfix};
use splitpath_record::Record;

/// The largest row, object or frame. A reader refuses input if a decoder needs more bytes than this to continue.
pub const MAX_UNIT_BYTES: usize = 1 << 20;

/// A unit of input that is not a valid record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{location}: {cause}")]
pub struct InvalidRecord {
    /// The line and column, or the byte offset in a binary format.
    pub location: String,
    pub cause: String,
    /// The number of bytes to skip to continue with the next unit.
    pub length: usize,
    /// The record's `bytes` value, if it is readable.
    pub byte_count: Option<u64>,
}

/// The length of the decoded unit, or 0 if the input does not hold a whole unit.
pub type DecodeResult = Result<usize, Box<InvalidRecord>>;

/// Decodes one input stream, one unit at a time. A unit is a row, an object or a message, with any number of records.
pub trait Decoder: Send {
    /// Decodes the unit at the front of `input`, and passes its valid, normalised records to `output`.
    ///
    /// `is_last` says that no bytes follow `input`, so that an incomplete unit is an error. A call that returns 0 or an
    /// error emits no record.
    fn decode_unit(&mut self, input: &[u8], is_last: bool, output: &mut dyn RecordOutput) -> DecodeResult;

    /// A faster `decode_unit` for many units. Decodes leading valid units until `sink` is full or one needs
    /// `decode_unit`, and returns their length.
    fn decode_run(&mut self, _input: &[u8], _sink: &mut RecordSink) -> usize {
        0
    }

    /// Like `decode_unit`, but only lowers `min_start_ms` to the records' earliest start. It may skip validation and
    /// cover several units, even beyond `input`. A decoder is used either for scanning or for decoding.
    fn scan_unit(&mut self, input: &[u8], is_last: bool, min_start_ms: &mut u64) -> DecodeResult {
        self.decode_unit(input, is_last, &mut |record: &Record| *min_start_ms = record.start_ms.min(*min_start_ms))
    }

    /// Exchanges the decoder's exporter state with `collector`: before the first unit, to continue the tap's earlier
    /// files, and after the last, to take the state back. Formats without such state leave `collector` as it is.
    fn swap_collector(&mut self, _collector: &mut Collector) {}

    /// For a decoder that emits only one link's records, returns the latest start of all links that may become a
    /// watermark, and the number of outliers after it. A link without records then delays no report.
    fn find_latest_input_start(&self, _clock_ms: u64) -> Option<(u64, u64)> {
        None
    }

    /// Returns the defects since the last call that did not make their unit invalid.
    fn take_defects(&mut self) -> Defects {
        Defects::default()
    }
}

/// What the input itself does not say about how to read it.
#[derive(Clone, Debug, Default)]
pub struct DecodeOptions {
    /// The zone of times that have no UTC offset. Without it they are invalid.
    pub time_zone: Option<TimeZone>,
    pub exporter: ExporterOptions,
    pub link: LinkOptions,
    /// Applies only if `link` has no mappings, which give every selected record a direction.
    pub subscriber_prefixes: Option<SubscriberPrefixes>,
}

/// Returns the decoder for a stream that begins with `head`, which holds at least its first non-blank line.
pub fn create_decoder(head: &[u8], options: &DecodeOptions) -> Box<dyn Decoder> {
    Box::new(LinkDecoder::new(create_format_decoder(head, options), options))
}

/// Like [`create_decoder`], but the decoder emits the records of all links, as they are in the input.
pub(crate) fn create_format_decoder(head: &[u8], options: &DecodeOptions) -> Box<dyn Decoder> {
    let decoder: Box<dyn Decoder> = match head.trim_ascii_start() {
        _ if is_ipfix(head) => return Box::new(IpfixDecoder::new(options.exporter.clone())),
        _ if head.starts_with(TRACE_MAGIC) => Box::new(TraceDecoder::default()),
        [b'{' | b'[', ..] => Box::new(RowLimiter::new(JsonDecoder::new(options))),
        _ => Box::new(RowLimiter::new(CsvDecoder::new(options))),
    };
    match options.exporter.to_arguments().into_iter().next() {
        Some(argument) => Box::new(ExporterOptionCheck { decoder, argument, offset: 0 }),
        None => decoder,
    }
}

/// Makes the records invalid that have not passed through exporter semantics, so that `argument` had no effect.
struct ExporterOptionCheck {
    decoder: Box<dyn Decoder>,
    argument: String,
    offset: u64,
}

/// Forwards the records that have observations, and sums the bytes of the others.
struct CheckedOutput<'a> {
    output: &'a mut dyn RecordOutput,
    rejected_bytes: Option<u64>,
}

impl RecordOutput for CheckedOutput<'_> {
    fn emit_records(&mut self, records: &[Record], observations: &[Observation]) {
        if observations.is_empty() {
            let byte_counts = records.iter().map(|record| record.byte_count);
            self.rejected_bytes = byte_counts.chain(self.rejected_bytes).reduce(u64::saturating_add);
        } else {
            self.output.emit_records(records, observations);
        }
    }
}

impl Decoder for ExporterOptionCheck {
    fn decode_unit(&mut self, input: &[u8], is_last: bool, output: &mut dyn RecordOutput) -> DecodeResult {
        let mut output = CheckedOutput { output, rejected_bytes: None };
        let (offset, length) = (self.offset, self.decoder.decode_unit(input, is_last, &mut output)?);
        self.offset += length as u64;
        let byte_count @ Some(_) = output.rejected_bytes else { return Ok(length) };
        let cause = format!("{} cannot take effect; it applies only to IPFIX, NetFlow and nfdump input", self.argument);
        Err(Box::new(InvalidRecord { location: format!("byte {offset}"), cause, length, byte_count }))
    }

    fn scan_unit(&mut self, input: &[u8], is_last: bool, min_start_ms: &mut u64) -> DecodeResult {
        self.decoder.scan_unit(input, is_last, min_start_ms)
    }

    fn swap_collector(&mut self, collector: &mut Collector) {
        self.decoder.swap_collector(collector);
    }

    fn take_defects(&mut self) -> Defects {
        self.decoder.take_defects()
    }
}
