use splitpath_record::time::{HOUR_MS, INTERVAL_MS, MINUTE_MS, format_time};

use super::*;
use crate::{Counters, Totals};

const START_MS: u64 = 1_799_020_800_000;
const NOW_MS: u64 = START_MS + 12 * MINUTE_MS + 20_000;
/// 1,000 bit/s.
const MINUTE_BYTES: u128 = 7500;

/// Has `MINUTE_BYTES` inbound, times the minute's index, in each of `minute_indexes`.
fn create_link(state: LinkState, watermark_ms: u64, minute_indexes: std::ops::Range<u64>) -> LinkCounters {
    let create_minute = |index| (START_MS + index * MINUTE_MS, [0, u128::from(index) * MINUTE_BYTES, 0]);
    LinkCounters {
        tap: 0,
        name: "east".into(),
        state,
        watermark_ms,
        capacity_bits_per_second: Some(20_000),
        minutes: Some(minute_indexes.map(create_minute).collect()),
    }
}

fn build_report(options: ProvisionalOptions, link: LinkCounters, joined: &[Arc<LabelSums>]) -> ProvisionalTraffic {
    let plan = options.create_plan(NOW_MS, 0).unwrap();
    plan.build_report(&[link], joined, Vec::new()).unwrap()
}

fn create_sums(cells: &[(u64, &str, i128)]) -> Arc<LabelSums> {
    let mut totals = Totals::default();
    for &(interval_index, label, bytes) in cells {
        let class = totals.intern_class(label, &bytes.to_string());
        let counters = Counters {
            bytes,
            ..Counters::default()
        };
        totals.add_traffic(
            START_MS + interval_index * INTERVAL_MS,
            0,
            Direction::In,
            class,
            counters,
        );
    }
    let mut sums = LabelSums::default();
    sums.add_totals(&totals);
    sums.into()
}

#[test]
fn bytes_that_the_join_lacks_or_still_has_after_a_withdrawal_are_pending() {
    let link = create_link(LinkState::Live, START_MS + 7 * MINUTE_MS, 1..12);
    let joined = [create_sums(&[
        (0, "video", 50_000),
        (0, "video", 20_000),
        (0, "web", 4000),
        (1, "video", 999_999),
        (3, "web", 1),
    ])];
    let report = build_report(ProvisionalOptions::default(), link, &joined);
    let rows = Vec::from_iter(report.rows.iter().map(|row| (row.label.as_deref().unwrap(), row.bytes)));
    assert_eq!(rows, [("pending", 421_000), ("video", 70_000), ("web", 4000)]);
    let link = &report.links[0];
    assert_eq!(link.complete_until, Some(format_time(START_MS + INTERVAL_MS)));
    assert_eq!(
        (report.total_bytes, link.bytes, link.complete_bytes),
        (495_000, Some(495_000), Some(75_000))
    );
}

#[test]
fn minutes_have_no_label_and_are_complete_until_the_minute_of_the_watermark() {
    let options = ProvisionalOptions {
        last: Some("2m".into()),
        step: Some(Step::Minute),
        ..ProvisionalOptions::default()
    };
    let report = build_report(options, create_link(LinkState::Live, NOW_MS - MINUTE_MS, 1..13), &[]);
    let rows = Vec::from_iter(report.rows.iter().map(|row| (row.label.is_some(), row.bits_per_second)));
    assert_eq!(rows, [(false, 10_000), (false, 11_000), (false, 12_000)]);
    assert_eq!(
        report.links[0].complete_until,
        Some(format_time(START_MS + 11 * MINUTE_MS))
    );
}

#[test]
fn rate_is_that_of_the_latest_exported_minute_and_is_never_guessed() {
    for (state, watermark_minute, minute_indexes, expected) in [
        (LinkState::Live, 3, 1..13, Some((10_000, false))),
        (LinkState::Live, 12, 1..13, Some((11_000, true))),
        (LinkState::Live, 3, 1..11, Some((2000, true))),
        (LinkState::Live, 3, 10..13, None),
        (LinkState::Silent, 3, 1..11, Some((0, false))),
        (LinkState::Stopped, 9, 1..11, None),
        (LinkState::Files, 9, 1..13, Some((8000, true))),
        (LinkState::Files, 600, 1..60, Some((11_000, true))),
    ] {
        let link = create_link(state, START_MS + watermark_minute * MINUTE_MS, minute_indexes.clone());
        let rate = build_report(ProvisionalOptions::default(), link, &[])
            .links
            .remove(0)
            .rate;
        let actual = rate.as_ref().map(|rate| (rate.in_bits_per_second, rate.is_complete));
        assert_eq!(actual, expected, "{state:?}, {watermark_minute}, {minute_indexes:?}");
        let expected_percent = expected.map(|(rate, _)| rate as f64 / 200.0);
        assert_eq!(rate.and_then(|rate| rate.utilization_percent), expected_percent);
    }
}

#[test]
fn unread_link_is_neither_complete_nor_zero() {
    let link = LinkCounters {
        minutes: None,
        ..create_link(LinkState::Live, NOW_MS, 0..0)
    };
    let report = build_report(ProvisionalOptions::default(), link, &[create_sums(&[(0, "web", 1)])]);
    let link = &report.links[0];
    assert_eq!((&link.complete_until, link.bytes, &link.rate), (&None, None, &None));
    assert!(report.rows.is_empty() && report.notes[0].contains("\"east\""));
}

#[test]
fn range_starts_with_the_retained_log() {
    let plan = ProvisionalOptions::default()
        .create_plan(NOW_MS, START_MS + 30_000)
        .unwrap();
    assert_eq!(plan.range.time_ms, START_MS + INTERVAL_MS..START_MS + 3 * INTERVAL_MS);
    assert_eq!(plan.notes.len(), 1);
    assert!(
        ProvisionalOptions::default()
            .create_plan(NOW_MS, NOW_MS + HOUR_MS)
            .is_err()
    );
}
