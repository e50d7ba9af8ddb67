//! The marks of intervals that are withdrawn and sent again.

use crate::fixture::*;
use splitpath_netflow::testing::TestExporter;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Endpoint, Record, SourceQuality};
use std::net::IpAddr;
use std::ops::Range;

/// Returns an IPFIX file of the observation domain `domain` with one record for each of `minutes`.
fn encode_file(domain: u16, minutes: impl Iterator<Item = u32>) -> Vec<u8> {
    let endpoint = Endpoint {
        address: IpAddr::from([10, 0, 0, 1]).into(),
        port: domain,
    };
    let encode_minute = |minute| {
        let start_ms = HOUR_START_MS + u64::from(minute) * 60_000;
        let mut router = TestExporter {
            domain: domain.into(),
            sequence: minute,
            ..TestExporter::new(10, start_ms + 1000)
        };
        let record = Record {
            start_ms,
            end_ms: start_ms,
            protocol: 17,
            source: endpoint,
            destination: endpoint,
            byte_count: 1000,
            ..Record::default()
        };
        [router.encode_record_templates(), router.encode_records(&[record])].concat()
    };
    minutes.flat_map(encode_minute).collect()
}

fn withdraw_intervals(fixture: &mut FileFixture, intervals: Range<u64>) {
    let time_ms = HOUR_START_MS + intervals.start * INTERVAL_MS..HOUR_START_MS + intervals.end * INTERVAL_MS;
    fixture.qualities.retain(|(slice_ms, _)| !time_ms.contains(slice_ms));
    fixture.withdraw_records(time_ms);
}

/// Returns 1 for an interval that the tap or the proof marks, and -1 for one with a retraction without its mark.
fn sum_marks(fixture: &FileFixture) -> [i64; 12] {
    let mut sums = [SourceQuality::default(); 12];
    for &(slice_ms, quality) in &fixture.qualities {
        sums[(slice_ms % HOUR_MS / INTERVAL_MS) as usize] += quality;
    }
    let unproven_ms = fixture.ledger.find_unproven_ms();
    std::array::from_fn(|index| match sums[index].loss_marks.cast_signed().signum() {
        0 => unproven_ms.contains(HOUR_START_MS + index as u64 * INTERVAL_MS).into(),
        sign => sign,
    })
}

/// Also checks that no interval has a retraction without its mark, which would cancel another mark.
#[track_caller]
fn assert_marks(fixture: &FileFixture, expected_intervals: Range<usize>) {
    let expected: [i64; 12] = std::array::from_fn(|index| expected_intervals.contains(&index).into());
    assert_eq!(sum_marks(fixture), expected);
}

fn create_link_with_silent_domain() -> FileFixture {
    let mut fixture = FileFixture::new(1000);
    for (domain, minutes) in [(2, 0..20), (1, 0..40), (1, 40..50), (1, 50..60)] {
        fixture.send_file(encode_file(domain, minutes));
    }
    assert_marks(&fixture, 3..12);
    fixture
}

#[test]
fn resent_range_is_marked_until_the_silent_domain_is_sent() {
    let mut fixture = create_link_with_silent_domain();
    for _ in 0..2 {
        withdraw_intervals(&mut fixture, 8..10);
        fixture.send_file(encode_file(1, 40..50));
        assert_marks(&fixture, 3..12);
    }
    fixture.send_file(encode_file(2, 20..60));
    assert_marks(&fixture, 0..0);
}

#[test]
fn withdrawn_silence_mark_is_not_retracted() {
    let mut fixture = create_link_with_silent_domain();
    withdraw_intervals(&mut fixture, 8..10);
    fixture.send_file(encode_file(2, 20..60));
    assert_marks(&fixture, 8..10);
    fixture.send_file(encode_file(1, 40..50));
    assert_marks(&fixture, 0..0);
}

#[test]
fn withdrawn_gap_mark_is_not_retracted() {
    let mut fixture = FileFixture::new(1000);
    fixture.send_file(encode_file(1, 0..7));
    fixture.send_file(encode_file(1, 9..20));
    assert_marks(&fixture, 1..2);
    withdraw_intervals(&mut fixture, 1..2);
    fixture.send_file(encode_file(1, 0..30));
    assert_marks(&fixture, 0..0);
}

#[test]
fn withdrawn_refusal_mark_is_not_retracted() {
    let mut fixture = FileFixture::new(1000);
    fixture.send_file(format_file(1..50));
    let changed = format_file(1..50).replace(",53,20\n", ",53,999\n");
    fixture.watch_file(changed.as_bytes(), usize::MAX).unwrap_err();
    assert_marks(&fixture, 0..1);
    withdraw_intervals(&mut fixture, 0..1);
    assert!(fixture.watch_file(changed.as_bytes(), usize::MAX).unwrap());
    assert_marks(&fixture, 0..0);
}

#[test]
fn only_a_missing_file_stays_marked_after_any_order_of_files_and_withdrawals() {
    let seed_count = std::env::var("SPLITPATH_SEED_COUNT").map_or(200, |count| count.parse().unwrap());
    let mut failures = Vec::new();
    for seed in 0..seed_count {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut fixture = FileFixture::new(3);
        let paths = Vec::from_iter(
            (0..12).map(|index| fixture.write_file(&index.to_string(), encode_file(1, 5 * index..5 * index + 5))),
        );
        let missing_index = random.usize(2..10);
        let mut available_paths = paths.clone();
        available_paths.remove(missing_index);
        let mut steps = Vec::new();
        for _ in 0..random.usize(..8) {
            let first_index = random.usize(..11);
            let indexes = first_index..random.usize(first_index + 1..12);
            let is_withdrawal = random.u8(..3) == 0;
            steps.push((is_withdrawal, indexes.clone()));
            match is_withdrawal {
                true => withdraw_intervals(&mut fixture, indexes.start as u64..indexes.end as u64),
                false => fixture.run_command(&available_paths[indexes]),
            }
        }
        fixture.run_command(&available_paths);
        let sums = sum_marks(&fixture);
        fixture.run_command(&paths);
        // A withdrawn interval without records is unmeasured.
        let is_withdrawn =
            (steps.iter()).any(|(is_withdrawal, indexes)| *is_withdrawal && indexes.contains(&missing_index));
        if sums[missing_index] != 1 && !is_withdrawn
            || sums[missing_index + 1] != 1
            || sums.contains(&-1)
            || sum_marks(&fixture) != [0; 12]
        {
            failures.push(format!(
                "seed {seed}: {missing_index} {steps:?} {sums:?} {:?}",
                sum_marks(&fixture)
            ));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}
