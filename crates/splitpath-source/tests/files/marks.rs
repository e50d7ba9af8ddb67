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

/// Also checks that no interval has a retraction without its mark, which would cancel another mark.
#[track_caller]
fn assert_marks(fixture: &FileFixture, expected_intervals: Range<usize>) {
    let mut sums = [SourceQuality::default(); 12];
    for &(slice_ms, quality) in &fixture.qualities {
        sums[(slice_ms % HOUR_MS / INTERVAL_MS) as usize] += quality;
    }
    let expected: [i64; 12] = std::array::from_fn(|index| expected_intervals.contains(&index).into());
    assert_eq!(sums.map(|sum| sum.loss_marks.cast_signed().signum()), expected);
}

fn create_link_with_silent_domain() -> FileFixture {
    let mut fixture = FileFixture::new(1000);
    for (domain, minutes) in [(2, 0..20), (1, 0..40), (1, 40..50), (1, 50..60)] {
        fixture.send_file(encode_file(domain, minutes));
    }
    assert_marks(&fixture, 2..12);
    fixture
}

#[test]
fn resent_range_is_marked_until_the_silent_domain_is_sent() {
    let mut fixture = create_link_with_silent_domain();
    for _ in 0..2 {
        withdraw_intervals(&mut fixture, 8..10);
        fixture.send_file(encode_file(1, 40..50));
        assert_marks(&fixture, 2..12);
    }
    fixture.send_file(encode_file(2, 20..60));
    assert_marks(&fixture, 0..0);
}

#[test]
fn withdrawn_silence_mark_is_not_retracted() {
    let mut fixture = create_link_with_silent_domain();
    withdraw_intervals(&mut fixture, 8..10);
    fixture.send_file(encode_file(2, 20..60));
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
