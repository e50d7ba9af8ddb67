//! Measures the size and cost of one tap's real-time batches, with records in order of start and in order of export.
//! Takes the options of `splitpath generate`. `--duration` should exceed the export timeout by some minutes.

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use splitpath_generator::{Trace, TraceSettings};
use splitpath_record::{BatchBuilder, BlockReader, Record, SourceProgress};
use std::time::Duration;

const SAMPLE_MS: u64 = 10_000;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    settings: TraceSettings,
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .expect("a CPU time is not negative")
}

fn main() -> anyhow::Result<()> {
    let trace = Trace::new(Arguments::parse().settings)?;
    let TraceSettings {
        start_ms,
        duration_ms,
        export_timeout_ms,
        ..
    } = *trace.settings();
    // The generator ends all connections shortly before the trace ends.
    let sample_end_ms = duration_ms.saturating_sub(30_000).max(SAMPLE_MS);
    let sample_ms = start_ms + sample_end_ms - SAMPLE_MS..start_ms + sample_end_ms;
    for order in ["start", "export"] {
        let get_time_ms = |record: &Record| {
            if order == "start" {
                record.start_ms
            } else {
                record.end_ms
            }
        };
        let mut records = Vec::new();
        let first_ms = sample_end_ms.saturating_sub(export_timeout_ms + 2 * SAMPLE_MS);
        let mut text = Vec::new();
        trace.generate_records(0, first_ms..sample_end_ms, |record| {
            if sample_ms.contains(&get_time_ms(record)) {
                let evidence = [record.app_protocol, record.server_name, record.content_type].map(<[u8]>::to_vec);
                records.push((
                    Record {
                        app_protocol: &[],
                        server_name: &[],
                        content_type: &[],
                        ..*record
                    },
                    evidence,
                ));
            }
        });
        records.sort_by_key(|(record, _)| get_time_ms(record));
        records.iter().for_each(|(_, evidence)| text.extend(evidence.concat()));
        let mut unread_text = &text[..];
        let records = Vec::from_iter(records.iter().map(|(record, evidence)| {
            let [app_protocol, server_name, content_type] = evidence
                .each_ref()
                .map(|value| unread_text.split_off(..value.len()).expect("it was appended"));
            Record {
                app_protocol,
                server_name,
                content_type,
                ..*record
            }
        }));
        let flow_count = trace.settings().flows_per_second * trace.get_link_share(0) * SAMPLE_MS as f64 / 1000.0;
        for interval_ms in [10, 50, 100, 250, 1000] {
            let batches =
                records.chunk_by(|left, right| get_time_ms(left) / interval_ms == get_time_ms(right) / interval_ms);
            print!("{order} order, {interval_ms} ms: ");
            measure_batches(batches, flow_count)?;
        }
    }
    Ok(())
}

fn measure_batches<'a>(batches: impl Iterator<Item = &'a [Record<'a>]>, flow_count: f64) -> anyhow::Result<()> {
    let mut builder = BatchBuilder::new(0);
    let start_time = read_cpu_time();
    let batches = Vec::from_iter(batches.map(|records| {
        records.iter().for_each(|record| builder.push(record));
        builder.finish(&SourceProgress::default())
    }));
    let nanoseconds = (read_cpu_time() - start_time).as_nanos() as usize;
    let mut stored_bytes = 0;
    let mut record_count = 0;
    let mut key_count = 0;
    let mut block_count = 0;
    for batch in &batches {
        let mut payload = batch.payload.clone();
        stored_bytes += postcard::to_vec(&batch.header)?.len() + payload.len();
        block_count += batch.header.blocks.len();
        for info in &batch.header.blocks {
            record_count += info.record_count as usize;
            key_count += BlockReader::parse(&payload.split_to(info.length as usize))?.entry_count();
        }
    }
    let [stored_bytes, records, keys, nanoseconds] =
        [stored_bytes, record_count, key_count, nanoseconds].map(|total| total as f64 / flow_count);
    println!(
        "per flow {stored_bytes:.1} bytes, {records:.2} records, {keys:.2} keys, {nanoseconds:.0} ns; \
         per batch {} records, {} blocks",
        record_count / batches.len(),
        block_count / batches.len()
    );
    Ok(())
}
