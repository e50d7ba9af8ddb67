//! IPFIX and NetFlow datagrams, each after a big-endian 16-bit length, give only valid records.

#![no_main]

use splitpath_fuzz::{SEED_TIME_MS, assert_valid_record};
use splitpath_netflow::{Collector, CollectorSettings, Defect, Exporter, Output, RecordOutput};
use splitpath_record::Record;

struct CheckedOutput;

impl RecordOutput for CheckedOutput {
    fn emit_record(&mut self, record: &Record) {
        assert_valid_record(record);
    }
}

impl Output for CheckedOutput {
    fn report_defect(&mut self, _defect: &Defect) {}
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut collector, mut input) = (Collector::new(CollectorSettings::default()), input);
    while let Some((length, rest)) = input.split_first_chunk() {
        let datagram;
        (datagram, input) = rest.split_at(rest.len().min(u16::from_be_bytes(*length).into()));
        collector.decode_message(Exporter::Local, datagram, SEED_TIME_MS, &mut CheckedOutput);
    }
    collector.close_exporter(Exporter::Local, &mut CheckedOutput);
});
