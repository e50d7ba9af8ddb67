//! Times the generator and the classifier on the first tap of a trace. Takes the options of `splitpath generate`.

use clap::Parser;
use splitpath_classify::{Classifier, Features, RuleSet};
use splitpath_generator::{GeneratorSource, Trace, TraceSettings};
use splitpath_record::Direction;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

const MAX_CLASSIFIED_FLOW_COUNT: usize = 2_000_000;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    settings: TraceSettings,
}

fn main() -> anyhow::Result<()> {
    let trace = Arc::new(Trace::new(Arguments::parse().settings)?);
    for read_size in [1024, 32_768] {
        let mut source = GeneratorSource::new(trace.clone(), 0);
        let start = Instant::now();
        while !source
            .read_until(u64::MAX, read_size, |record| _ = black_box(record))
            .is_finished
        {}
        let flow_count = source.get_truth_handle().compute_truth().compute_total().flows;
        println!(
            "generate, {read_size} records per read: {} ns/flow",
            start.elapsed().as_nanos() / u128::from(flow_count)
        );
    }
    measure_classifier(&trace)
}

fn measure_classifier(trace: &Trace) -> anyhow::Result<()> {
    let mut flows = Vec::new();
    trace.generate_records(0, 0..trace.settings().duration_ms, |record| {
        if record.direction == Direction::Out
            && !record.server_name.is_empty()
            && flows.len() < MAX_CLASSIFIED_FLOW_COUNT
        {
            flows.push((
                record.protocol,
                record.destination,
                record.server_name.to_vec(),
                record.app_protocol.to_vec(),
            ));
        }
    });
    let start = Instant::now();
    let mut classifier = Classifier::new(Arc::new(RuleSet::parse(&trace.format_rules())?));
    println!(
        "compile {} rules: {:?}",
        classifier.rule_set().rule_count(),
        start.elapsed()
    );
    let start = Instant::now();
    for &(protocol, server, ref server_name, ref app_protocol) in &flows {
        black_box(classifier.classify(&Features {
            protocol,
            server,
            server_name,
            client_protocol: app_protocol,
            server_protocol: app_protocol,
            content_type: b"",
            server_volume: 9000,
            total_volume: 10_000,
        }));
    }
    println!(
        "classify: {} ns/named flow",
        start.elapsed().as_nanos() / flows.len() as u128
    );
    Ok(())
}
