//! Measures the CPU time of the tap's stages on one file, without a cluster: `measure_input FILE [BATCH_RECORD_COUNT]`.

use anyhow::{Context, Result};
use jiff::tz::TimeZone;
use rustix::time::{ClockId, clock_gettime};
use splitpath_record::{BatchBuilder, BlockReader, Source};
use splitpath_source::testing::MemoryLedger;
use splitpath_source::{DecodeOptions, FileOptions, FileSource, read_file_records};
use std::hint::black_box;
use std::path::PathBuf;
use std::time::Duration;

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .expect("a CPU time is not negative")
}

fn add_elapsed<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start = read_cpu_time();
    let result = operation();
    *total += read_cpu_time() - start;
    result
}

fn main() -> Result<()> {
    let path = PathBuf::from(
        std::env::args()
            .nth(1)
            .context("usage: measure_input FILE [BATCH_RECORD_COUNT]")?,
    );
    let batch_record_count = std::env::args().nth(2).map_or(Ok(65_536), |count| count.parse())?;
    let [mut scan, mut parse, mut read, mut encode, mut decode] = [Duration::ZERO; _];
    let mut record_count = 0;
    let mut entry_count = 0;
    let mut payload_bytes = 0;

    add_elapsed(&mut parse, || {
        read_file_records(
            &path,
            &DecodeOptions {
                time_zone: Some(TimeZone::UTC),
                ..DecodeOptions::default()
            },
            |_| {
                record_count += 1;
                Ok(())
            },
        )
    })?;
    let options = FileOptions {
        decode: DecodeOptions {
            time_zone: Some(TimeZone::UTC),
            ..DecodeOptions::default()
        },
        ..FileOptions::default()
    };
    let mut source = FileSource::open([&path], options)?;
    MemoryLedger::default().resume_source(&mut source, &Default::default(), 0)?;
    let mut builder = BatchBuilder::new(0);
    let mut is_finished = false;
    // The first read scans the start times.
    add_elapsed(&mut scan, || source.read_records(&mut builder, 1))?;
    while !is_finished {
        let progress = add_elapsed(&mut read, || source.read_records(&mut builder, batch_record_count))?;
        let mut batch = add_elapsed(&mut encode, || builder.finish(&progress));
        is_finished = progress.is_finished;
        payload_bytes += batch.payload.len();
        for info in batch.header.blocks {
            let block = batch.payload.split_to(info.length as usize);
            add_elapsed(&mut decode, || {
                BlockReader::parse(&block)?.for_each_entry(|entry| {
                    black_box(entry);
                    entry_count += 1;
                })
            })?;
        }
    }

    let divide_by_records = |total: usize| total as f64 / f64::from(record_count);
    print!("ns/record:");
    let stages = [
        ("scan", scan),
        ("parse", parse),
        ("parse+push", read),
        ("encode", encode),
    ];
    for (stage, total) in stages
        .into_iter()
        .chain([("tap", scan + read + encode), ("decode", decode)])
    {
        print!(" {stage}={:.1}", divide_by_records(total.as_nanos() as usize));
    }
    println!(
        " bytes/record={:.2} keys/record={:.3}",
        divide_by_records(payload_bytes),
        divide_by_records(entry_count)
    );
    Ok(())
}
