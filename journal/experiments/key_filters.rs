//! Compares a filtered scan of the log with a Bloom filter of each block's keys.
//!
//! Copy this file to `crates/splitpath-join/examples/`. Its options describe the trace, as for `splitpath generate`.

use bytes::Bytes;
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use splitpath_generator::{Trace, TraceSettings};
use splitpath_join::{JoinInput, KeyHash, KeySet, Scatter};
use splitpath_record::{Batch, BatchBuilder, PARTITION_COUNT, Record, SourceProgress};
use std::sync::Arc;
use std::time::Duration;

const HASH_SEED: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 8192)]
    batch_records: usize,
    #[command(flatten)]
    trace: TraceSettings,
}

/// A split-block Bloom filter, as in Parquet: a key sets one bit in each of eight adjacent words.
struct KeyFilter(Vec<[u32; 8]>);

impl KeyFilter {
    fn new(keys: &[KeyHash], bits_per_key: usize) -> Self {
        let mut filter = Self(vec![[0; 8]; (keys.len() * bits_per_key).div_ceil(256)]);
        for &key in keys {
            let (index, masks) = filter.locate_key(key);
            filter.0[index].iter_mut().zip(masks).for_each(|(word, mask)| *word |= mask);
        }
        filter
    }

    fn locate_key(&self, key: KeyHash) -> (usize, [u32; 8]) {
        let hash = (u64::from(key.fingerprint) << 12 | u64::from(key.partition)).wrapping_mul(HASH_SEED);
        let index = (key.fingerprint as usize * self.0.len()) >> 32;
        (index, std::array::from_fn(|word| 1 << ((hash >> (24 + 5 * word)) % 32)))
    }

    fn may_contain(&self, key: KeyHash) -> bool {
        let (index, masks) = self.locate_key(key);
        self.0[index].iter().zip(masks).fold(0, |missing, (word, mask)| missing | (mask & !word)) == 0
    }
}

fn measure_ns<T>(run: impl FnOnce() -> T) -> (f64, T) {
    let (start, result) = (clock_gettime(ClockId::ThreadCPUTime), run());
    (Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start).unwrap().as_nanos() as f64, result)
}

/// Returns each block with the start of its slice.
fn build_blocks(arguments: &Arguments) -> Vec<(u64, Bytes)> {
    let (trace, mut blocks) = (Trace::new(arguments.trace.clone()).unwrap(), Vec::new());
    for tap_index in 0..arguments.trace.tap_count {
        let mut builder = BatchBuilder::new(0);
        for second_ms in (0..arguments.trace.duration_ms).step_by(1000) {
            trace.generate_records(tap_index, second_ms..second_ms + 1000, |record: &Record| {
                builder.push(record);
                if builder.record_count() >= arguments.batch_records {
                    let Batch { header, mut payload, .. } = builder.finish(&SourceProgress::default());
                    for info in header.blocks {
                        blocks.push((info.slice_start_ms, payload.split_to(info.length as usize)));
                    }
                }
            });
        }
    }
    blocks.sort_by_key(|block| block.0);
    blocks
}

/// Returns the key of each entry of `blocks` that `keys` selects.
fn scan_blocks(blocks: &[&(u64, Bytes)], keys: Option<Arc<KeySet>>) -> Vec<KeyHash> {
    let mut input = JoinInput::default();
    for slice in blocks.chunk_by(|left, right| left.0 == right.0) {
        let mut scatter = Scatter::with_keys(HASH_SEED, keys.clone());
        slice.iter().for_each(|block| scatter.add_block(0, &block.1).unwrap());
        for frame in scatter.finish().extract(&(0..PARTITION_COUNT).into()) {
            input.add_frames(HASH_SEED, slice[0].0, frame).unwrap();
        }
    }
    input.iter_keys().map(|(_, key)| key).collect()
}

fn main() {
    let blocks = build_blocks(&Arguments::parse());
    let block_keys = Vec::from_iter(blocks.iter().map(|block| scan_blocks(&[block], None)));
    let all_keys = block_keys.concat();
    let (entry_count, log_bytes) = (all_keys.len() as f64, blocks.iter().map(|block| block.1.len()).sum::<usize>());
    println!("{} blocks, {entry_count} entries, {:.1} bytes per entry", blocks.len(), log_bytes as f64 / entry_count);
    for bits_per_key in [10, 16] {
        let (build_ns, filters) =
            measure_ns(|| Vec::from_iter(block_keys.iter().map(|keys| KeyFilter::new(keys, bits_per_key))));
        let share = filters.iter().map(|filter| size_of_val(&filter.0[..])).sum::<usize>() as f64 / log_bytes as f64;
        println!(
            "{bits_per_key} bits: {:.1}% of the log, built in {:.1} ns per entry",
            100.0 * share,
            build_ns / entry_count
        );
        for key_count in [1, 10, 100, 1000, 10_000, 100_000] {
            let keys = Vec::from_iter(all_keys.iter().copied().step_by(all_keys.len() / key_count).take(key_count));
            let set = Some(Arc::new(KeySet::from_iter(keys.iter().copied())));
            let (scan_ns, expected) = measure_ns(|| scan_blocks(&Vec::from_iter(&blocks), set.clone()));
            let (filtered_ns, (block_count, actual)) = measure_ns(|| {
                let has_key = |filter: &KeyFilter| keys.iter().any(|&key| filter.may_contain(key));
                let selected = blocks.iter().zip(&filters).filter(|(_, filter)| has_key(filter));
                let selected = Vec::from_iter(selected.map(|(block, _)| block));
                (selected.len(), scan_blocks(&selected, set.clone()))
            });
            assert_eq!(actual, expected);
            println!(
                "  {key_count} keys: scan {:.2} ns per entry; filters {:.2} ns, {:.1}% of the blocks",
                scan_ns / entry_count,
                filtered_ns / entry_count,
                100.0 * block_count as f64 / blocks.len() as f64
            );
        }
    }
}
