//! Merging and encoding of totals.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use splitpath_record::Direction;
use splitpath_record::time::INTERVAL_MS;
use splitpath_report::{Counters, FlowOutcome, Interval, Totals, decode_concatenated};

/// Interval index, tap, class index and bytes.
type TestDelta = (u64, u16, u8, i64);

fn generate_deltas() -> impl Strategy<Value = Vec<TestDelta>> {
    prop::collection::vec((0..30u64, 0..3u16, 0..5u8, any::<i64>()), 0..60)
}

fn sum_deltas<'a>(deltas: impl IntoIterator<Item = &'a TestDelta>, sign: i128) -> Totals {
    let mut totals = Totals::default();
    for &(interval, tap, class, bytes) in deltas {
        let class = totals.intern_class(&format!("label{}", class / 2), &format!("application{class}"));
        let delta = Counters {
            bytes: sign * i128::from(bytes),
            packets: sign,
            flows: 0,
        };
        totals.add_traffic(interval * INTERVAL_MS, tap, Direction::In, class, delta);
        totals.add_outcome(interval * INTERVAL_MS, tap, FlowOutcome::Matched, delta);
    }
    totals
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn encoding_depends_only_on_the_sums(kept in generate_deltas(), cancelled in generate_deltas()) {
        let mut merged = sum_deltas(&cancelled, 1);
        merged.merge(&Totals::decode(&sum_deltas(kept.iter().rev(), 1).encode()).unwrap());
        merged.merge(&sum_deltas(&cancelled, -1));
        prop_assert_eq!(merged.encode(), sum_deltas(&kept, 1).encode());
        let expected_bytes: i128 = kept.iter().map(|delta| i128::from(delta.3)).sum();
        prop_assert_eq!(merged.iter_traffic().map(|cell| cell.2.bytes).sum::<i128>(), expected_bytes);
    }

    #[test]
    fn encoded_parts_sum_to_the_totals(deltas in generate_deltas(), max_cell_count in 1..10usize) {
        let (totals, mut merged) = (sum_deltas(&deltas, 1), Totals::default());
        let parts = totals.encode_parts(max_cell_count);
        let is_small = parts.len() == 1 && parts[0].len() <= max_cell_count * splitpath_report::MAX_CELL_BYTES / 2;
        for part in parts {
            let part = Totals::decode(&part).unwrap();
            prop_assert!(is_small || part.iter_traffic().count() <= max_cell_count);
            merged.merge(&part);
        }
        prop_assert_eq!(merged, totals);
    }

    #[test]
    fn encoding_of_some_taps_has_exactly_their_cells(deltas in generate_deltas()) {
        let expected = sum_deltas(deltas.iter().filter(|delta| delta.1 != 1), 1).encode();
        prop_assert_eq!(sum_deltas(&deltas, 1).encode_taps(|tap| tap != 1), expected);
    }

    #[test]
    fn ended_intervals_and_the_rest_sum_to_the_totals(deltas in generate_deltas()) {
        let (mut rest, end) = (sum_deltas(&deltas, 1), Interval::from_time_ms(9 * INTERVAL_MS));
        prop_assert!(rest.take_traffic_before(end, 1 << 20).is_none());
        let ended = rest.take_traffic_before(end, 0).unwrap();
        prop_assert!(ended.iter_traffic().all(|(key, ..)| key.interval < end));
        prop_assert!(rest.iter_traffic().all(|(key, ..)| key.interval >= end));
        let mut merged = Totals::default();
        for part in decode_concatenated(&[ended.encode(), rest.encode()].concat()).unwrap() {
            merged.merge(&part);
        }
        prop_assert_eq!(merged, sum_deltas(&deltas, 1));
    }

    #[test]
    fn hours_partition_the_cells(deltas in generate_deltas()) {
        let totals = sum_deltas(&deltas, 1);
        let mut merged = Totals::default();
        for (hour_start_ms, hour) in totals.split_by_hour() {
            prop_assert!(hour.iter_traffic().all(|(key, ..)| key.interval.hour_start_ms() == hour_start_ms));
            merged.merge(&hour);
        }
        prop_assert_eq!(merged, totals);
    }

    #[test]
    fn damaged_input_is_refused_or_usable(deltas in generate_deltas(), index: prop::sample::Index, byte: u8) {
        let mut encoded = sum_deltas(&deltas, 1).encode();
        prop_assert!(Totals::decode(&encoded[..index.index(encoded.len())]).is_err());
        *index.get_mut(&mut encoded) = byte;
        if let Ok(totals) = Totals::decode(&encoded) {
            prop_assert_eq!(Totals::decode(&totals.encode()).unwrap(), totals);
        }
    }
}

#[test]
fn many_small_cells_are_one_part_while_their_size_allows_it() {
    let mut totals = Totals::default();
    let class = totals.intern_class("video", "video");
    let counters = Counters {
        bytes: 1500,
        packets: 1,
        flows: 1,
    };
    (0..1000).for_each(|tap| totals.add_traffic(0, tap, Direction::In, class, counters));
    assert_eq!(totals.encode_parts(500), [totals.encode()]);
    assert_eq!(totals.encode_parts(50).len(), 20);
}
