//! Measures the CPU time per flow of each stage of scatter and join, on one thread, without network or disk.

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use splitpath_classify::RuleSet;
use splitpath_generator::{Trace, TraceSettings};
use splitpath_join::{Joiner, Scatter, SlicePolicy};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Batch, BatchBuilder, JoinSettings, PARTITION_COUNT, Record, SourceProgress, TapId};
use splitpath_report::Totals;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HASH_SEED: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Parser)]
struct Arguments {
    /// One record file per tap, instead of synthetic traffic
    files: Vec<PathBuf>,
    /// The rules file [default: the rules of the synthetic traffic]
    #[arg(long)]
    rules: Option<PathBuf>,
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    #[arg(long, default_value_t = 32_768)]
    batch_records: usize,
    /// Shed classification
    #[arg(long)]
    shed: bool,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    #[command(flatten)]
    trace: TraceSettings,
}

type Slices = BTreeMap<u64, Vec<(TapId, Bytes)>>;

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let trace = &Trace::new(arguments.trace.clone())?;
    let rules = arguments
        .rules
        .as_ref()
        .map_or_else(|| Ok(trace.format_rules()), std::fs::read_to_string)?;
    let policy = SlicePolicy {
        rules: Arc::new(RuleSet::parse(&rules)?),
        is_shed: arguments.shed,
    };
    let tap_count = if arguments.files.is_empty() {
        arguments.trace.tap_count
    } else {
        arguments.files.len()
    };
    let mut slices = Slices::new();
    std::thread::scope(|scope| {
        let builders: Vec<_> = (0..tap_count)
            .map(|tap| scope.spawn(move || build_batches(arguments, trace, tap)))
            .collect();
        for (tap, builder) in (0..).zip(builders) {
            for Batch { header, mut payload } in builder.join().expect("a builder thread panicked")? {
                for info in header.blocks {
                    slices
                        .entry(info.slice_start_ms)
                        .or_default()
                        .push((tap, payload.split_to(info.length as usize)));
                }
            }
        }
        anyhow::Ok(())
    })?;
    let last_slice_ms = slices.keys().next_back().copied().unwrap_or_default();
    slices.insert(last_slice_ms.next_multiple_of(HOUR_MS) + HOUR_MS, Vec::new());
    (0..arguments.runs).try_for_each(|_| measure_run(&slices, arguments.nodes, &policy))
}

fn build_batches(arguments: &Arguments, trace: &Trace, tap_index: usize) -> Result<Vec<Batch>> {
    let (mut builder, mut batches) = (BatchBuilder::new(0), Vec::new());
    let mut push_record = |record: &Record| {
        builder.push(record);
        if builder.record_count() >= arguments.batch_records {
            batches.push(builder.finish(&SourceProgress::default()));
        }
    };
    match arguments.files.get(tap_index) {
        Some(path) => splitpath_source::read_file_records(path, &Default::default(), |record| {
            push_record(record);
            Ok(())
        })?,
        None => {
            for second_ms in (0..=arguments.trace.duration_ms).step_by(1000) {
                trace.generate_records(tap_index, second_ms..second_ms + 1000, &mut push_record);
            }
        }
    }
    batches.push(builder.finish(&SourceProgress::default()));
    Ok(batches)
}

#[derive(Default)]
struct StageTimes(BTreeMap<&'static str, Duration>);

impl StageTimes {
    fn measure_stage<T>(&mut self, stage: &'static str, run_stage: impl FnOnce() -> T) -> T {
        let start = clock_gettime(ClockId::ThreadCPUTime);
        let result = run_stage();
        *self.0.entry(stage).or_default() += (clock_gettime(ClockId::ThreadCPUTime) - start)
            .try_into()
            .unwrap_or_default();
        result
    }
}

/// Takes totals and a checkpoint once per interval.
fn measure_run(slices: &Slices, node_count: usize, policy: &SlicePolicy) -> Result<()> {
    let get_bound = |node: usize| (node * usize::from(PARTITION_COUNT) / node_count) as u16;
    let mut owners: Vec<_> = (0..node_count)
        .map(|node| {
            Joiner::new(
                JoinSettings::default(),
                HASH_SEED,
                (get_bound(node)..get_bound(node + 1)).into(),
                0,
            )
        })
        .collect();
    let (mut times, mut totals) = (StageTimes::default(), Totals::default());
    let (mut frame_bytes, mut checkpoint_bytes, mut peak_state) = (0, 0, (0, 0));
    for (&slice_start_ms, blocks) in slices {
        let mut inputs = vec![Vec::new(); node_count];
        for tap_blocks in blocks.chunk_by(|left, right| left.0 == right.0) {
            let chunk = times.measure_stage("scatter", || {
                let mut scatter = Scatter::new(HASH_SEED);
                tap_blocks
                    .iter()
                    .try_for_each(|(tap, block)| scatter.add_block(*tap, block))
                    .map(|()| scatter.finish())
            })?;
            times.measure_stage("extract", || {
                inputs
                    .iter_mut()
                    .zip(&owners)
                    .for_each(|(inputs, owner)| inputs.extend(chunk.extract(owner.partitions())));
                drop(chunk);
            });
        }
        for (owner, inputs) in owners.iter_mut().zip(inputs) {
            frame_bytes += inputs.iter().map(Bytes::len).sum::<usize>();
            times.measure_stage("join", || {
                owner.process_slices([(slice_start_ms, inputs)].into(), policy)
            })?;
            peak_state = peak_state.max((owner.memory_bytes(), owner.live_flow_count()));
            if slice_start_ms.is_multiple_of(INTERVAL_MS) {
                times.measure_stage("totals", || totals.merge(&owner.take_totals()));
                checkpoint_bytes += times.measure_stage("checkpoint", || {
                    owner.start_checkpoint().map(|(_, part)| part.len()).sum::<usize>()
                });
            }
        }
    }
    let flow_count = totals
        .iter_traffic()
        .map(|(_, _, counters)| counters.flows)
        .sum::<i128>() as f64;
    let get_ns_per_flow = |time: &Duration| time.as_nanos() as f64 / flow_count;
    print!("{:.1} ns/flow (", times.0.values().map(get_ns_per_flow).sum::<f64>());
    times
        .0
        .iter()
        .for_each(|(stage, time)| print!(" {stage} {:.1}", get_ns_per_flow(time)));
    println!(
        " ), B/flow: frames {:.1}, checkpoints {:.1}; peak {} MiB, {} live of {flow_count} flows; totals {:?}",
        frame_bytes as f64 / flow_count,
        checkpoint_bytes as f64 / flow_count,
        peak_state.0 >> 20,
        peak_state.1,
        splitpath_record::Digest::from_content(&totals.encode()),
    );
    Ok(())
}
