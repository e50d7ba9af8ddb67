//! Damaged frames and checkpoints give an error or a result, never a panic.

use crate::harness::{
    DIGEST_SECRET, END_MS, HASH_SEED, POLICY, START_MS, build_blocks, create_joiner, process_records, scatter_blocks,
};
use crate::strategies::generate_records;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use splitpath_join::{JoinError, Joiner, compress_checkpoint, filter_checkpoint};
use splitpath_record::PartitionSet;
use splitpath_record::time::SLICE_MS;

fn generate_edits() -> impl Strategy<Value = Vec<(Index, u8)>> {
    prop::collection::vec(any::<(Index, u8)>(), 50)
}

fn replace_byte(encoded: &[u8], (index, value): (Index, u8)) -> Vec<u8> {
    let mut damaged = encoded.to_vec();
    *index.get_mut(&mut damaged) = value;
    damaged
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn frames_are_validated(records in generate_records(), edits in generate_edits(), length in any::<Index>()) {
        let (slice_start_ms, blocks) = build_blocks(&records, usize::MAX).pop_first().unwrap();
        let frames = scatter_blocks(&blocks).extract(&PartitionSet::all());
        let mut joiner = create_joiner(START_MS);
        let truncated = frames[0].slice(..1 + length.index(frames[0].len() - 1));
        prop_assert_eq!(joiner.process_slices([(slice_start_ms, vec![truncated])].into(), &POLICY), Err(JoinError::InvalidFrame));
        let wrong_slice = joiner.process_slices([(slice_start_ms + SLICE_MS, frames.clone())].into(), &POLICY);
        assert!(matches!(wrong_slice, Err(JoinError::TimeMismatch { .. })));
        joiner.process_slices([(slice_start_ms, frames.clone())].into(), &POLICY).unwrap();
        let repeated = joiner.process_slices([(slice_start_ms, frames.clone())].into(), &POLICY);
        assert!(matches!(repeated, Err(JoinError::SliceOutOfOrder { .. })));
        for edit in edits {
            let mut joiner = create_joiner(START_MS);
            if joiner.process_slices([(slice_start_ms, vec![replace_byte(&frames[0], edit).into()])].into(), &POLICY).is_ok() {
                joiner.advance_to(END_MS, &POLICY).unwrap();
                joiner.take_totals();
            }
        }
    }

    #[test]
    fn checkpoints_are_validated(mut records in generate_records(), edits in generate_edits(), cut in any::<Index>(), has_secret: bool) {
        let cut_ms = cut.get(&records).1.start_ms.next_multiple_of(SLICE_MS);
        let later_records: Vec<_> = records.extract_if(.., |(_, record)| record.start_ms >= cut_ms).collect();
        records.iter_mut().for_each(|(_, record)| record.end_ms = record.end_ms.min(cut_ms));
        let mut writer = Joiner::new(Default::default(), HASH_SEED, PartitionSet::all(), START_MS).with_digest_secret(DIGEST_SECRET.filter(|_| has_secret));
        process_records(&mut writer, &records, &POLICY);
        for part in writer.start_checkpoint().map(Result::unwrap).flat_map(|(_, part)| [compress_checkpoint(&part), part]) {
            assert!(matches!(create_joiner(END_MS).restore(&part), Err(JoinError::TimeMismatch { .. })));
            prop_assert!(create_joiner(writer.time_ms()).restore(&part[..part.len() - 1]).is_err());
            for &edit in &edits {
                drop(filter_checkpoint(&replace_byte(&part, edit).into(), HASH_SEED, &PartitionSet::all(), |_| true));
                let mut joiner = create_joiner(writer.time_ms());
                if joiner.restore(&replace_byte(&part, edit)).is_ok() {
                    process_records(&mut joiner, &later_records, &POLICY);
                    joiner.advance_to(END_MS, &POLICY).unwrap();
                    joiner.take_totals();
                }
            }
        }
    }
}
