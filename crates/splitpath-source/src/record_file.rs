//! Runs a decoder over one file.

use crate::input::InputWindow;
use crate::scan_output::ScanOutput;
use crate::sink::RecordSink;
use crate::{DecodeOptions, DecodeResult, Decoder, Defects, create_decoder};
use anyhow::Result;
use splitpath_netflow::{Collector, RecordOutput};
use splitpath_record::CoverageEvidence;

/// The number of bytes from which the format is detected.
pub(crate) const LEADING_BYTES: usize = 512;
/// Vector parsers leave the end of a window to the scalar ones, so a shorter window is extended first.
const MIN_RUN_BYTES: usize = 1024;

pub(crate) struct RecordFile {
    pub input: InputWindow,
    decoder: Box<dyn Decoder>,
}

impl RecordFile {
    pub fn new(mut input: InputWindow, options: &DecodeOptions) -> Result<Self> {
        while input.window().len() < LEADING_BYTES && !input.is_at_end() {
            input.extend_window()?;
        }
        Ok(Self {
            decoder: create_decoder(input.window(), options),
            input,
        })
    }

    /// Decodes and consumes the next unit. Returns false at the end of the file. An invalid unit is not consumed.
    #[inline]
    pub fn read_unit(&mut self, output: &mut dyn RecordOutput) -> Result<bool> {
        self.consume_unit(|decoder, input| decoder.decode_unit(input.window(), input.is_at_end(), output))
    }

    /// Reads valid units until `sink` is full or one needs `read_unit`. Returns whether it read any.
    #[inline]
    pub fn read_run(&mut self, sink: &mut RecordSink) -> Result<bool> {
        if self.input.window().len() < MIN_RUN_BYTES && !self.input.is_at_end() {
            self.input.extend_window()?;
        }
        let length = self.decoder.decode_run(self.input.window(), sink);
        self.input.consume_bytes(length);
        Ok(length > 0)
    }

    /// Like `read_unit`, but only adds to `output`. See [`Decoder::scan_unit`].
    #[inline]
    pub fn scan_unit(&mut self, output: &mut ScanOutput) -> Result<bool> {
        self.consume_unit(|decoder, input| decoder.scan_unit(input.window(), input.is_at_end(), output))
    }

    /// See [`Decoder::swap_collector`].
    pub fn swap_collector(&mut self, collector: &mut Collector) {
        self.decoder.swap_collector(collector);
    }

    pub fn find_latest_input_start(&self, clock_ms: u64) -> Option<(u64, u64)> {
        self.decoder.find_latest_input_start(clock_ms)
    }

    /// See [`Decoder::get_evidence`].
    pub fn get_evidence(&mut self) -> Option<&mut CoverageEvidence> {
        self.decoder.get_evidence()
    }

    pub fn take_defects(&mut self) -> Defects {
        self.decoder.take_defects()
    }

    #[inline]
    fn consume_unit(&mut self, mut decode: impl FnMut(&mut dyn Decoder, &InputWindow) -> DecodeResult) -> Result<bool> {
        loop {
            let length = decode(self.decoder.as_mut(), &self.input)?;
            if length > 0 || self.input.is_at_end() {
                self.input.consume_bytes(length);
                return Ok(length > 0);
            }
            self.input.extend_window()?;
        }
    }
}
