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
    for min_group_count in [usize::MAX, 0] {
        let mut scatter = Scatter::new(HASH_SEED).forward_blocks(min_group_count);
        let mut joiner = create_joiner(slice_start_ms);
        scatter.add_block(0, &block.to_vec().into()).unwrap();
        let input = scatter.finish().unwrap().extract(&PartitionSet::all()).concat();
        let result = joiner.process_slices([(slice_start_ms, vec![input.into()])].into(), &POLICY);
        // Only the owner of a forwarded row finds that it is in the wrong group.
        assert!(result.is_ok() || min_group_count == 0);
        drain_joiner(joiner);
    }
});
