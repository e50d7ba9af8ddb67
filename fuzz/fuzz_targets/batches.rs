//! A block as a tap may send it, through the decoder, the scatter and the join.

#![no_main]

use splitpath_fuzz::{HASH_SEED, POLICY, create_joiner, drain_joiner};
use splitpath_join::Scatter;
use splitpath_record::{BlockReader, PartitionSet, decode_block};

libfuzzer_sys::fuzz_target!(|block: &[u8]| {
    if decode_block(block, |_| ()).is_err() {
        return;
    }
    let slice_start_ms = BlockReader::parse(block).unwrap().slice_start_ms();
    let (mut scatter, mut joiner) = (Scatter::new(HASH_SEED), create_joiner(slice_start_ms));
    scatter.add_block(0, block).unwrap();
    let input = scatter.finish().extract(&PartitionSet::all()).concat();
    joiner
        .process_slices([(slice_start_ms, vec![input.into()])].into(), &POLICY)
        .unwrap();
    drain_joiner(joiner);
});
