//! A completed preview has the totals of the step itself, whatever part of the input it saw.

use crate::harness::{HASH_SEED, POLICY, START_MS, build_blocks};
use crate::strategies::{generate_hot_key, generate_records, generate_settings};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use splitpath_join::{JoinInput, Joiner, Scatter, measure_heads};
use splitpath_record::PartitionSet;
use splitpath_record::time::SLICE_MS;

/// When the frame of a block reaches the owner.
#[derive(Clone, Copy, Debug)]
enum Arrival {
    BeforePreview,
    AfterPreview,
    /// Before the preview, in a read that the step does not repeat, and then again.
    Twice,
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 300, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn completed_preview_equals_the_step(
        records in prop_oneof![generate_records(), generate_hot_key()],
        settings in generate_settings(),
        batch_size in 1..6usize,
        arrivals in prop::collection::vec(
            prop::sample::select(&[Arrival::BeforePreview, Arrival::AfterPreview, Arrival::Twice][..]),
            1..5,
        ),
        has_patches: bool,
    ) {
        let mut joiner = Joiner::new(settings, HASH_SEED, PartitionSet::all(), START_MS);
        for (slice_ms, blocks) in build_blocks(&records, batch_size) {
            joiner.advance_to(slice_ms, &POLICY).unwrap();
            let mut prefetched = JoinInput::default();
            let mut input = JoinInput::default();
            for ((tap, block), arrival) in blocks.iter().zip(arrivals.iter().cycle()) {
                let read_block = || {
                    let mut scatter = Scatter::new(HASH_SEED).combine_hot_keys(2);
                    scatter.add_block(*tap, block).unwrap();
                    let frames = scatter.finish().unwrap().extract(&PartitionSet::all()).concat();
                    let mut read = JoinInput::default();
                    read.add_frames(HASH_SEED, slice_ms, frames.into()).unwrap();
                    read
                };
                let read = read_block();
                match arrival {
                    Arrival::BeforePreview => prefetched.append(read.clone()),
                    Arrival::AfterPreview => {}
                    Arrival::Twice => prefetched.append(read_block()),
                }
                input.append(read);
            }
            let preview = joiner.preview_step(prefetched, &POLICY).unwrap();

            let end_ms = slice_ms + SLICE_MS;
            let patched_keys = Vec::from_iter(joiner.iter_keys().take(has_patches.into()));
            let partial = joiner.subtract_changes(preview, &mut input, end_ms, &POLICY, patched_keys.clone());
            joiner.retain_keys(|key| !patched_keys.contains(&key)).unwrap();
            for (tap, heads) in joiner.list_unmeasured_heads(&input).unwrap() {
                let tap_blocks = blocks.iter().filter(|block| block.0 == tap).map(|(_, block)| &block[..]);
                input.add_volumes(&heads, &measure_heads(HASH_SEED, &heads, tap_blocks).unwrap());
            }
            let actual = joiner.complete_totals(partial.unwrap(), &input).unwrap();
            joiner.process_input(input, end_ms, &POLICY).unwrap();
            prop_assert_eq!(actual, joiner.take_totals());
        }
    }
}
