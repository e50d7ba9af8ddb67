//! IPFIX messages stored back to back (RFC 5655).
//!
//! Broken framing stops the reader. Other defects are counted like those of a live exporter, because the file is the
//! exporter's output and cannot be repaired with an editor.

use crate::defects::CollectorOutput;
use crate::{DecodeResult, Decoder, Defects, InvalidRecord};
use splitpath_netflow::{Collector, CollectorSettings, Exporter, ExporterOptions, RecordOutput, read_ipfix_frame};

pub(crate) struct IpfixDecoder {
    collector: Collector,
    defects: Defects,
    offset: u64,
}

impl IpfixDecoder {
    pub fn new(options: ExporterOptions) -> Self {
        let collector = Collector::new(CollectorSettings {
            options,
            ..CollectorSettings::default()
        });
        Self {
            collector,
            defects: Defects::default(),
            offset: 0,
        }
    }
}

impl Decoder for IpfixDecoder {
    fn decode_unit(&mut self, input: &[u8], is_last: bool, records: &mut dyn RecordOutput) -> DecodeResult {
        let offset = self.offset;
        let location = format_args!("byte {offset}");
        let reject_rest = |cause| {
            Box::new(InvalidRecord {
                location: location.to_string(),
                cause,
                length: input.len(),
                byte_count: None,
                time_ms: None,
                fragment_time_ms: None,
            })
        };
        let frame = match read_ipfix_frame(input).map_err(|error| reject_rest(error.to_string()))? {
            // The last message also releases the data that still waits, so it must be known to be the last.
            Some(frame) if is_last || frame.message.len() < input.len() => frame,
            None if is_last && !input.is_empty() => {
                return Err(reject_rest("the last IPFIX message is truncated".to_owned()));
            }
            _ => return Ok(0),
        };
        let output = &mut CollectorOutput {
            records,
            defects: &mut self.defects,
            source: &location,
        };
        self.collector.decode_file_message(&frame, output);
        if frame.message.len() == input.len() {
            self.collector.close_exporter(Exporter::Local, output);
        }
        self.offset += frame.message.len() as u64;
        Ok(frame.message.len())
    }

    fn swap_collector(&mut self, collector: &mut Collector) {
        self.collector.swap_state(collector);
    }

    fn take_defects(&mut self) -> Defects {
        std::mem::take(&mut self.defects)
    }
}
