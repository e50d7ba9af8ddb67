//! CPU per flow of a correction's scan, against a full scatter and a stored column of key hashes.
//! Copy it to crates/splitpath-join/examples, and run it with `--preset carrier --hot-key-share 0.1 --taps 1
//! --rate 62500 --duration 150s`.

use bytes::Bytes;
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use splitpath_generator::{Trace, TraceSettings};
use splitpath_join::{KeyFilter, KeyHash, Scatter, list_block_keys};
use splitpath_record::{BatchBuilder, BlockReader, SourceProgress};
use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    trace: TraceSettings,
}

fn get_cpu_ns() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

fn main() {
    const FLOW_COUNT: f64 = 62_500.0 * 30.0;
    let trace = Trace::new(Arguments::parse().trace).unwrap();
    let mut blocks = Vec::<Bytes>::new();
    for start_ms in (90_000..120_000).step_by(250) {
        let mut builder = BatchBuilder::new(0);
        trace.generate_records(0, start_ms..start_ms + 250, |record| builder.push(record));
        let mut batch = builder.finish(&SourceProgress::default());
        for info in batch.header.blocks {
            let block = batch.payload.split_to(info.length as usize);
            blocks.extend((info.slice_start_ms == trace.settings().start_ms + 90_000).then_some(block));
        }
    }
    let columns: Vec<Vec<KeyHash>> = blocks
        .iter()
        .map(|block| list_block_keys(1, [&block[..]]).unwrap())
        .collect();
    let mut block_counts = BTreeMap::<KeyHash, usize>::new();
    columns
        .iter()
        .flatten()
        .for_each(|key| *block_counts.entry(*key).or_default() += 1);
    let hot_keys = Vec::from_iter(
        block_counts
            .iter()
            .filter(|(_, count)| **count > 100)
            .map(|(key, _)| *key),
    );
    let entry_count: usize = blocks
        .iter()
        .map(|block| BlockReader::parse(block).unwrap().entry_count())
        .sum();
    let size_bytes: usize = blocks.iter().map(Bytes::len).sum();
    println!(
        "{:.2} entries and {:.1} bytes per flow, {} hot keys",
        entry_count as f64 / FLOW_COUNT,
        size_bytes as f64 / FLOW_COUNT,
        hot_keys.len()
    );
    let create_filter = |divisor: usize, has_hot_keys: bool| {
        let mut filter = KeyFilter::with_capacity(1_000_000);
        filter.extend(block_counts.keys().copied().step_by(divisor));
        filter.extend(hot_keys.iter().copied().filter(|_| has_hot_keys));
        Arc::new(filter)
    };
    let scatter_blocks = |filter: Option<Arc<KeyFilter>>, uses_column: bool| {
        for (blocks, columns) in blocks.chunks(10).zip(columns.chunks(10)) {
            let mut scatter = Scatter::with_keys(1, filter.clone()).combine_hot_keys(512);
            for (block, column) in blocks.iter().zip(columns) {
                if !uses_column || column.iter().any(|key| filter.as_ref().unwrap().contains(*key)) {
                    scatter.add_block(0, block).unwrap();
                }
            }
            black_box(scatter.finish());
        }
    };
    let measure = |name: &str, run: &dyn Fn()| {
        let times = (0..7).map(|_| {
            let start_ns = get_cpu_ns();
            run();
            (get_cpu_ns() - start_ns) / FLOW_COUNT
        });
        println!("{name}: {:.1} ns per flow", times.fold(f64::MAX, f64::min));
    };
    measure("full scatter", &|| scatter_blocks(None, false));
    for (divisor, has_hot_keys) in [(3000, true), (3000, false), (50_000, false), (2_000_000, false)] {
        let filter = create_filter(divisor, has_hot_keys);
        let name = format!("1 key in {divisor}, hot keys {has_hot_keys}");
        measure(&format!("{name}: scan"), &|| {
            scatter_blocks(Some(filter.clone()), false)
        });
        measure(&format!("{name}: column"), &|| {
            scatter_blocks(Some(filter.clone()), true)
        });
        let groups = columns.iter().flat_map(|column| column.chunks(512));
        let hit_count = groups
            .clone()
            .filter(|group| group.iter().any(|key| filter.contains(*key)))
            .count();
        println!(
            "  {hit_count} of {} groups of 512 distinct keys are selected",
            groups.count()
        );
    }
}
