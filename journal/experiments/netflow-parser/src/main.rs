//! Times netflow_parser, which only parses, against the collector, which also converts, on the same IPFIX messages.

use splitpath_generator::{Trace, TraceSettings};
use splitpath_netflow::testing::TestExporter;
use splitpath_netflow::{Collector, Defect, Exporter, Output};
use splitpath_record::Record;
use std::hint::black_box;
use std::time::Instant;

struct RecordCounter(usize);

impl Output for RecordCounter {
    fn emit_record(&mut self, _: &Record) {
        self.0 += 1;
    }

    fn report_defect(&mut self, defect: &Defect) {
        panic!("{defect:?}");
    }
}

fn main() {
    let trace = Trace::new(TraceSettings { tap_count: 1, ..TraceSettings::default() }).unwrap();
    let mut records = Vec::new();
    trace.generate_records(0, 0..trace.settings().duration_ms, |record| {
        let [app_protocol, server_name, content_type] =
            [record.app_protocol, record.server_name, record.content_type].map(|text| &*text.to_vec().leak());
        records.push(Record { app_protocol, server_name, content_type, ..*record });
    });
    records.sort();
    let mut exporter = TestExporter::new(10, 0);
    let mut messages = vec![exporter.encode_record_templates()];
    messages.extend(records.chunks(20).map(|chunk| exporter.encode_records(chunk)));
    println!("{} bytes per record", messages.concat().len() / records.len());
    for _ in 0..3 {
        let (mut parser, started_at) = (netflow_parser::NetflowParser::default(), Instant::now());
        messages.iter().for_each(|message| assert_eq!(black_box(parser.parse_bytes(message)).packets.len(), 1));
        println!("netflow_parser: {:?} per record", started_at.elapsed() / records.len() as u32);
        let (mut collector, mut counter, started_at) = (Collector::default(), RecordCounter(0), Instant::now());
        messages.iter().for_each(|message| collector.decode_message(Exporter::Local, message, 0, &mut counter));
        println!("collector: {:?} per record", started_at.elapsed() / counter.0 as u32);
    }
}
