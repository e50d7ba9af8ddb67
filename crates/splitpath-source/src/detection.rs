//! Chooses the decoder for the format of an input.

use crate::Defects;
use crate::decoder::{DecodeOptions, DecodeResult, Decoder};
use crate::invalid_record::InvalidRecord;
use crate::ipfix_file::IpfixDecoder;
use crate::link_decoder::LinkDecoder;
use crate::scan_output::ScanOutput;
use crate::text::{CsvDecoder, JsonDecoder, RowLimiter};
use crate::trace::{TRACE_MAGIC, TraceDecoder};
use crate::unsupported_format::UnsupportedFormat;
use splitpath_netflow::{Collector, ExportedRun, ExporterOptions, RecordOutput, is_ipfix};
use splitpath_record::{Record, StatedAssumption};

/// Returns the decoder for a stream that begins with `leading_bytes`, which holds at least its first non-blank line.
pub fn create_decoder(leading_bytes: &[u8], options: &DecodeOptions) -> Box<dyn Decoder> {
    Box::new(LinkDecoder::new(create_format_decoder(leading_bytes, options), options))
}

/// Like [`create_decoder`], but the decoder emits the records of all links, as they are in the input.
pub(crate) fn create_format_decoder(leading_bytes: &[u8], options: &DecodeOptions) -> Box<dyn Decoder> {
    let decoder: Box<dyn Decoder> = match leading_bytes.trim_ascii_start() {
        _ if is_ipfix(leading_bytes) => return Box::new(IpfixDecoder::new(options.exporter.clone())),
        _ if leading_bytes.starts_with(TRACE_MAGIC) => Box::new(TraceDecoder::default()),
        _ if let Some(format) = UnsupportedFormat::detect(leading_bytes) => Box::new(format),
        [b'{' | b'[', ..] => Box::new(RowLimiter::new(JsonDecoder::new(options))),
        _ => Box::new(RowLimiter::new(CsvDecoder::new(options))),
    };
    match options.exporter.to_arguments().into_iter().next() {
        Some(argument) => Box::new(ExporterOptionCheck {
            decoder,
            argument,
            offset: 0,
        }),
        None => decoder,
    }
}

/// Makes the records invalid that have not passed through exporter semantics, so that `argument` had no effect.
struct ExporterOptionCheck {
    decoder: Box<dyn Decoder>,
    argument: String,
    offset: u64,
}

impl Decoder for ExporterOptionCheck {
    fn decode_unit(&mut self, input: &[u8], is_last: bool, output: &mut dyn RecordOutput) -> DecodeResult {
        let mut output = ObservationFilter {
            output,
            rejected_bytes: None,
        };
        let offset = self.offset;
        let length = self.decoder.decode_unit(input, is_last, &mut output)?;
        self.offset += length as u64;
        let byte_count @ Some(_) = output.rejected_bytes else {
            return Ok(length);
        };
        let cause = format!(
            "{} cannot take effect; it applies only to IPFIX, NetFlow and nfdump input",
            self.argument
        );
        Err(Box::new(InvalidRecord {
            location: format!("byte {offset}"),
            cause,
            length,
            byte_count,
            time_ms: None,
            fragment_time_ms: None,
        }))
    }

    fn scan_unit(&mut self, input: &[u8], is_last: bool, output: &mut ScanOutput) -> DecodeResult {
        self.decoder.scan_unit(input, is_last, output)
    }

    fn set_exporter_options(&mut self, options: &ExporterOptions) {
        self.decoder.set_exporter_options(options);
    }

    fn swap_collector(&mut self, collector: &mut Collector) {
        self.decoder.swap_collector(collector);
    }

    fn take_defects(&mut self) -> Defects {
        self.decoder.take_defects()
    }
}

/// Forwards the records that have observations, and sums the bytes of the others.
struct ObservationFilter<'a> {
    output: &'a mut dyn RecordOutput,
    rejected_bytes: Option<u64>,
}

impl RecordOutput for ObservationFilter<'_> {
    fn emit_record(&mut self, record: &Record) {
        self.rejected_bytes = Some(self.rejected_bytes.unwrap_or(0).saturating_add(record.byte_count));
    }

    fn emit_exported_run(&mut self, run: &ExportedRun) {
        self.output.emit_exported_run(run);
    }

    fn state_assumption(&mut self, stated: StatedAssumption) {
        self.output.state_assumption(stated);
    }
}
