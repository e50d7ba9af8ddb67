//! The interface of input formats.

use crate::invalid_record::InvalidRecord;
use crate::scan_output::ScanOutput;
use crate::sink::RecordSink;
use crate::{Defects, SubscriberPrefixes};
use jiff::tz::TimeZone;
use splitpath_netflow::{Collector, ExporterOptions, LinkOptions, RecordOutput};
use splitpath_record::{CoverageEvidence, LinkExporters, Record};
use std::sync::Arc;

/// The largest row, object or frame. A reader refuses input if a decoder needs more bytes than this to continue.
pub const MAX_UNIT_BYTES: usize = 1 << 20;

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

    /// Like `decode_unit`, but only adds what `output` needs of each record. It may skip validation and
    /// cover several units. A decoder is used either for scanning or for decoding.
    fn scan_unit(&mut self, input: &[u8], is_last: bool, output: &mut ScanOutput) -> DecodeResult {
        self.decode_unit(input, is_last, &mut |record: &Record| output.add_record(record))
    }

    /// Exchanges the decoder's exporter state with `collector`: before the first unit, to continue the tap's earlier
    /// files, and after the last, to take the state back. Formats without such state leave `collector` as it is.
    fn swap_collector(&mut self, _collector: &mut Collector) {}

    /// Replaces the options of a text decoder by the same ones with other profiles.
    fn set_exporter_options(&mut self, _options: &ExporterOptions) {}

    /// For a decoder that emits only one link's records, returns the latest start of all links that may become a
    /// watermark, and the number of outliers after it. A link without records then delays no report.
    fn find_latest_input_start(&self, _clock_ms: u64) -> Option<(u64, u64)> {
        None
    }

    /// Returns the evidence of the last call of `decode_unit`, if it has any. The caller can take it.
    fn get_evidence(&mut self) -> Option<&mut CoverageEvidence> {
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

impl DecodeOptions {
    /// See [`ExporterOptions::set_exporters`].
    pub fn set_exporters(&mut self, exporters: Arc<LinkExporters>) -> anyhow::Result<()> {
        self.link.exporters = exporters.clone();
        self.exporter.set_exporters(exporters)
    }
}
