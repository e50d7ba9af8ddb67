//! The 95th percentile, utilisation and the busy hour.

use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Direction, LinkSettings, TapId};
use splitpath_report::range::{Statement, StatementQuery};
use splitpath_report::testing::{START_MS, add_flow, create_hour, run_query};
use splitpath_report::{Counters, FlowOutcome, HourContent, ReportVersion};

use crate::{build_versions, parse_options};

const GBIT: i128 = 1_000_000_000;
/// The bytes of one interval at 1 Gbit/s.
const GBIT_INTERVAL_BYTES: u64 = 37_500_000_000;

/// A link, a direction, and the rate in Gbit/s by interval index.
type Load = (TapId, Direction, fn(u64) -> u64);

fn build_hours(hour_count: u64, loads: &[Load]) -> Vec<ReportVersion> {
    build_versions((0..hour_count).map(|hour_index| {
        let mut content = HourContent::new(START_MS + hour_index * HOUR_MS);
        for (index, &(tap, direction, get_rate)) in
            (0..12).flat_map(|index| loads.iter().map(move |load| (index, load)))
        {
            let bytes = get_rate(hour_index * 12 + index) * GBIT_INTERVAL_BYTES;
            add_flow(&mut content, index * INTERVAL_MS, (tap, direction), ("video", "video"), bytes);
        }
        content
    }))
}

fn query_statement(versions: &[ReportVersion], range: &str, options: &str) -> Statement {
    let links = LinkSettings {
        version: 1,
        capacities: [("link0".into(), 40 * GBIT as u64), ("link1".into(), 15 * GBIT as u64)].into(),
        groups: [("peer".into(), ["link0".into(), "link1".into()].into())].into(),
    };
    run_query(StatementQuery { range: parse_options(range), options: parse_options(options) }, versions, links).unwrap()
}

fn list_billable_rates(statement: &Statement) -> Vec<(&str, i128)> {
    statement.usage.iter().map(|usage| (usage.name.as_str(), usage.billable_bits_per_second)).collect()
}

#[test]
fn one_burst_per_hour_sets_the_percentile() {
    let versions = build_hours(720, &[(0, Direction::In, |index| if index % 12 == 5 { 10 } else { 1 })]);
    let statement = query_statement(&versions, "--from 2027-01-01 --to 2027-01-31", "--link link0");
    assert_eq!((statement.sample_count, statement.discarded_sample_count), (8640, 432));
    assert_eq!(list_billable_rates(&statement), [("link0", 10 * GBIT)]);
    assert_eq!(statement.usage[0].inbound.mean_bits_per_second, 1_750_000_000);
    assert_eq!(statement.usage[0].p95_utilisation_percent, Some(25.0));
}

#[test]
fn group_is_summed_before_its_percentile() {
    let loads: [Load; 3] = [
        (0, Direction::In, |index| if index % 25 == 0 { 10 } else { 1 }),
        (1, Direction::In, |index| if index % 25 == 1 { 10 } else { 1 }),
        (2, Direction::In, |_| 100),
    ];
    let versions = build_hours(100, &loads);
    let statement = query_statement(&versions, "--from 2027-01-01", "--link peer");
    assert_eq!(list_billable_rates(&statement), [("link0", GBIT), ("link1", GBIT), ("peer", 11 * GBIT)]);
    assert_eq!(
        (statement.usage[2].p95_utilisation_percent, statement.usage[2].bytes),
        (Some(20.0), statement.total_bytes)
    );
    let total = query_statement(&versions, "--from 2027-01-01", "").usage.pop().unwrap();
    assert_eq!((total.billable_bits_per_second, total.capacity_bits_per_second), (111 * GBIT, None));
}

#[test]
fn exactly_five_percent_of_the_samples_are_discarded() {
    let versions = build_hours(10, &[(0, Direction::In, |index| index + 1)]);
    assert_eq!(query_statement(&versions, "", "").usage[0].billable_bits_per_second, 114 * GBIT);
}

#[test]
fn empty_hours_are_zero_samples_and_unpublished_hours_are_no_samples() {
    let versions = build_hours(1, &[(0, Direction::In, |_| 1)]);
    let unpublished = query_statement(&versions, "--day 2027-01-01", "");
    assert_eq!((unpublished.sample_count, unpublished.usage[0].billable_bits_per_second), (12, GBIT));
    let empty = query_statement(&versions, "--from 2026-12-31", "");
    assert_eq!((empty.sample_count, empty.usage[0].billable_bits_per_second), (300, 0));
    assert_eq!(query_statement(&versions, "--day 2027-02-01", "").sample_count, 0);
}

#[test]
fn each_direction_rule_has_its_own_result() {
    let loads: [Load; 2] = [
        (0, Direction::In, |index| if index % 25 == 0 { 10 } else { 2 }),
        (0, Direction::Out, |index| if index % 25 == 1 { 20 } else { 3 }),
    ];
    let versions = build_hours(25, &loads);
    for (rule, expected) in [("in", 2), ("out", 3), ("max", 3), ("max-per-interval", 10), ("sum", 13)] {
        let statement = query_statement(&versions, "--from 2027-01-01", &format!("--direction-rule {rule}"));
        assert_eq!(statement.usage[0].billable_bits_per_second, expected * GBIT, "{rule}");
    }
}

#[test]
fn busy_hour_slides_across_clock_hours() {
    let versions = build_hours(4, &[(0, Direction::Unknown, |index| if (15..27).contains(&index) { 8 } else { 1 })]);
    let usage = query_statement(&versions, "--time-zone Asia/Shanghai", "").usage.remove(0);
    let busy_hour = usage.busy_hour.unwrap();
    assert_eq!((busy_hour.start.as_str(), busy_hour.bits_per_second), ("2027-01-01T09:15:00+08:00", 8 * GBIT));
    assert_eq!((usage.billable_bits_per_second, usage.peak_utilisation_percent), (8 * GBIT, Some(20.0)));
}

#[test]
fn bypassed_and_shed_bytes_are_separate_per_link() {
    let mut content = create_hour(START_MS, 100);
    add_flow(&mut content, 0, (1, Direction::In), ("video", "video"), 100);
    content.totals.add_outcome(START_MS, 0, FlowOutcome::Bypassed, Counters { bytes: 30, ..Default::default() });
    content.totals.add_outcome(START_MS, 1, FlowOutcome::Shed, Counters { bytes: 40, ..Default::default() });
    let usage = query_statement(&build_versions([content]), "", "--link peer").usage;
    let outcomes: Vec<_> =
        usage.iter().map(|usage| (usage.outcomes.bypassed_bytes, usage.outcomes.shed_bytes)).collect();
    assert_eq!(outcomes, [(30, 0), (0, 40), (30, 40)]);
}
