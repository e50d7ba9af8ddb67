//! The counters by minute and direction in a batch's header.

use proptest::prelude::*;
use proptest::sample::select;
use splitpath_record::time::{INTERVAL_MS, MIN_TIME_MS, MINUTE_MS, align_down};
use splitpath_record::{Batch, BatchBuilder, BatchHeader, Direction, DirectionBytes, Record, SourceProgress};
use std::collections::BTreeMap;

fn build_batch(records: &[Record]) -> Batch {
    let mut builder = BatchBuilder::new(MIN_TIME_MS + MINUTE_MS);
    records.iter().for_each(|record| builder.push(record));
    builder.finish(&SourceProgress::default())
}

fn sum_minutes(header: &BatchHeader) -> BTreeMap<u64, DirectionBytes> {
    let mut sums = BTreeMap::<u64, DirectionBytes>::new();
    for (minute_ms, bytes) in header.blocks.iter().flat_map(|block| block.iter_minutes()) {
        let sum = sums.entry(minute_ms).or_default();
        *sum = std::array::from_fn(|index| sum[index] + bytes[index]);
    }
    sums
}

fn create_record(start_ms: u64, duration_ms: u64, byte_count: u64, direction: Direction) -> Record<'static> {
    Record {
        start_ms,
        end_ms: start_ms + duration_ms,
        byte_count,
        direction,
        ..Record::default()
    }
}

prop_compose! {
    fn generate_record()(
        offset_ms in prop_oneof![0..2 * INTERVAL_MS, (0..10u64).prop_map(|minute| minute * MINUTE_MS)],
        duration_ms in prop_oneof![0..3u64, 0..3 * INTERVAL_MS, (0..7u64).prop_map(|minute| minute * MINUTE_MS)],
        (bytes, shift) in (any::<u64>(), 1..64),
        direction in select(&[Direction::Unknown, Direction::In, Direction::Out][..]),
    ) -> Record<'static> {
        create_record(MIN_TIME_MS + offset_ms, duration_ms, bytes >> shift, direction)
    }
}

proptest! {
    #[test]
    fn each_record_is_divided_in_proportion_to_its_time(records in prop::collection::vec(generate_record(), 1..200)) {
        let mut expected = BTreeMap::<u64, DirectionBytes>::new();
        for record in &records {
            let count_bytes_before = |time_ms: u64| match time_ms {
                _ if time_ms <= record.start_ms => 0,
                _ if time_ms >= record.end_ms => u128::from(record.byte_count),
                _ => u128::from(record.byte_count) * u128::from(time_ms - record.start_ms)
                    / u128::from(record.end_ms - record.start_ms),
            };
            for minute_ms in (align_down(record.start_ms, MINUTE_MS)..=record.end_ms).step_by(MINUTE_MS as usize) {
                if let bytes @ 1.. = count_bytes_before(minute_ms + MINUTE_MS) - count_bytes_before(minute_ms) {
                    expected.entry(minute_ms).or_default()[record.direction as usize] += bytes;
                }
            }
        }
        let header = build_batch(&records).header;
        prop_assert_eq!(sum_minutes(&header), expected);
        let decoded: BatchHeader = postcard::from_bytes(&postcard::to_vec(&header).unwrap()).unwrap();
        prop_assert_eq!(sum_minutes(&decoded), sum_minutes(&header));
        prop_assert_eq!(decoded, header);
    }
}

#[test]
fn batch_of_cluster_version_4_has_its_bytes_in_the_first_minute_without_a_direction() {
    let mut batch = build_batch(&[create_record(MIN_TIME_MS + 30_000, MINUTE_MS, 1001, Direction::In)]);
    let expected = [(MIN_TIME_MS, [0, 500, 0]), (MIN_TIME_MS + MINUTE_MS, [0, 501, 0])];
    assert_eq!(sum_minutes(&batch.header), expected.into());
    batch.convert_to_block_version_4();
    assert_eq!(sum_minutes(&batch.header), [(MIN_TIME_MS, [1001, 0, 0])].into());
}
