//! Makes a row beyond the size limit one invalid record, after which a text decoder continues.

use crate::scan_output::ScanOutput;
use crate::{DecodeResult, Decoder, Defects, InvalidRecord, MAX_UNIT_BYTES, RecordSink};
use memchr::memchr2;
use splitpath_netflow::{Collector, ExporterOptions, RecordOutput};

pub(crate) trait TextDecoder: Decoder {
    /// Returns the number of the next line, from 1.
    fn get_line_number(&self) -> usize;
}

pub(crate) struct RowLimiter<D> {
    decoder: D,
    /// The input continues an oversized line.
    is_skipping: bool,
}

impl<D: TextDecoder> RowLimiter<D> {
    pub fn new(decoder: D) -> Self {
        Self {
            decoder,
            is_skipping: false,
        }
    }

    /// Returns the length of the first line. Its terminator is left to the decoder, which counts lines.
    fn skip_line(&mut self, input: &[u8]) -> usize {
        let end = memchr2(b'\n', b'\r', input);
        self.is_skipping = end.is_none();
        end.unwrap_or(input.len())
    }

    #[inline]
    fn read_unit(&mut self, input: &[u8], decode: impl FnOnce(&mut D) -> DecodeResult) -> DecodeResult {
        if self.is_skipping
            && let length @ 1.. = self.skip_line(input)
        {
            return Ok(length);
        }
        match decode(&mut self.decoder) {
            Ok(0) if input.len() >= MAX_UNIT_BYTES => Err(Box::new(InvalidRecord {
                location: format!("line {}", self.decoder.get_line_number()),
                cause: format!("the record exceeds {MAX_UNIT_BYTES} bytes"),
                length: self.skip_line(input).max(1),
                byte_count: None,
                time_ms: None,
                fragment_time_ms: None,
            })),
            result => result,
        }
    }
}

impl<D: TextDecoder> Decoder for RowLimiter<D> {
    fn decode_unit(&mut self, input: &[u8], is_last: bool, output: &mut dyn RecordOutput) -> DecodeResult {
        self.read_unit(input, |decoder| decoder.decode_unit(input, is_last, output))
    }

    fn decode_run(&mut self, input: &[u8], sink: &mut RecordSink) -> usize {
        if self.is_skipping {
            0
        } else {
            self.decoder.decode_run(input, sink)
        }
    }

    fn scan_unit(&mut self, input: &[u8], is_last: bool, output: &mut ScanOutput) -> DecodeResult {
        self.read_unit(input, |decoder| decoder.scan_unit(input, is_last, output))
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
