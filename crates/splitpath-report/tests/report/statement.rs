//! The 95th percentile, coverage, effective dates, utilisation and the busy hour.

use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Direction, LinkChange, LinkSettings, SourceQuality, TapId};
use splitpath_report::output::{Format, render_report};
use splitpath_report::range::{Statement, StatementQuery};
use splitpath_report::testing::{START_MS, add_flow, create_hour, run_query};
use splitpath_report::{Counters, DateParameters, FlowOutcome, HourContent, Interval, ReportVersion, SectionReader};

use crate::{build_versions, parse_options};

const GBIT: i128 = 1_000_000_000;
/// The bytes of one interval at 1 Gbit/s.
const GBIT_INTERVAL_BYTES: u64 = 37_500_000_000;

/// A link, a direction, and the rate in Gbit/s by interval index. At 0 the interval has no record.
type Load = (TapId, Direction, fn(u64) -> u64);

fn build_hours(hour_count: u64, loads: &[Load]) -> Vec<ReportVersion> {
    build_versions((0..hour_count).map(|hour_index| {
        let mut content = HourContent::new(START_MS + hour_index * HOUR_MS);
        for (index, &(tap, direction, get_rate)) in
            (0..12).flat_map(|index| loads.iter().map(move |load| (index, load)))
        {
            let bytes = get_rate(hour_index * 12 + index) * GBIT_INTERVAL_BYTES;
            if bytes > 0 {
                add_flow(
                    &mut content,
                    index * INTERVAL_MS,
                    (tap, direction),
                    ("video", "video"),
                    bytes,
                );
            }
        }
        content
    }))
}

fn create_links() -> LinkSettings {
    let capacities = [("link0".into(), 40 * GBIT as u64), ("link1".into(), 15 * GBIT as u64)].into();
    LinkSettings::from_undated(
        1,
        capacities,
        [("peer".into(), ["link0".into(), "link1".into()].into())].into(),
    )
}

fn query_with_links(versions: &[ReportVersion], links: &LinkSettings, range: &str, options: &str) -> Statement {
    let query = StatementQuery {
        range: parse_options(range),
        options: parse_options(options),
    };
    run_query(query, versions, links.clone()).unwrap()
}

fn query_statement(versions: &[ReportVersion], range: &str, options: &str) -> Statement {
    query_with_links(versions, &create_links(), range, options)
}

/// Applies `change` with the command-line `dates`, when the wall time is in interval 18.
fn change_links(links: &mut LinkSettings, change: LinkChange, dates: &str) {
    let dates = parse_options::<DateParameters>(dates)
        .resolve_dates(START_MS + 18 * INTERVAL_MS + 1)
        .unwrap();
    links.apply_change(&change, dates).unwrap();
}

fn list_sample_counts(statement: &Statement) -> Vec<[u64; 3]> {
    let rows = statement.usage.iter();
    rows.map(|usage| {
        [
            usage.measured_sample_count,
            usage.partial_sample_count,
            usage.unmeasured_sample_count,
        ]
    })
    .collect()
}

fn list_billable_rates(statement: &Statement) -> Vec<(&str, i128)> {
    statement
        .usage
        .iter()
        .map(|usage| (usage.name.as_str(), usage.billable_bits_per_second.unwrap()))
        .collect()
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
    assert_eq!(
        list_billable_rates(&statement),
        [("link0", GBIT), ("link1", GBIT), ("peer", 11 * GBIT)]
    );
    assert_eq!(
        (statement.usage[2].p95_utilisation_percent, statement.usage[2].bytes),
        (Some(20.0), statement.total_bytes)
    );
    let total = query_statement(&versions, "--from 2027-01-01", "").usage.pop().unwrap();
    assert_eq!(
        (total.billable_bits_per_second, total.capacity_bits_per_second),
        (Some(111 * GBIT), None)
    );
}

#[test]
fn exactly_five_percent_of_the_samples_are_discarded() {
    let versions = build_hours(10, &[(0, Direction::In, |index| index + 1)]);
    assert_eq!(
        query_statement(&versions, "", "").usage[0].billable_bits_per_second,
        Some(114 * GBIT)
    );
}

#[test]
fn unpublished_hours_are_no_samples() {
    let versions = build_hours(1, &[(0, Direction::In, |_| 1)]);
    let statement = query_statement(&versions, "--day 2027-01-01", "--link link0");
    assert_eq!(
        (statement.sample_count, list_billable_rates(&statement)),
        (12, vec![("link0", GBIT)])
    );
    assert!(!statement.range.is_complete && !statement.usage[0].is_complete);
    let usage = query_statement(&versions, "--day 2027-02-01", "").usage.remove(0);
    assert_eq!((usage.sample_count, usage.billable_bits_per_second), (0, None));
}

/// 1 to 20 Gbit/s, 80 intervals without records, and 21 to 40 Gbit/s.
const INTERRUPTED_LOAD: Load = (0, Direction::In, |index| match index {
    0..20 => index + 1,
    20..100 => 0,
    _ => index - 79,
});

#[test]
fn unmeasured_intervals_are_samples_only_on_request_or_in_a_declared_outage() {
    let versions = build_hours(10, &[INTERRUPTED_LOAD, (1, Direction::In, |_| 5)]);
    let statement = query_statement(&versions, "", "--link peer");
    assert_eq!(
        list_billable_rates(&statement),
        [("link0", 38 * GBIT), ("link1", 5 * GBIT), ("peer", 43 * GBIT)]
    );
    assert_eq!(list_sample_counts(&statement), [[40, 0, 80], [120, 0, 0], [40, 0, 80]]);
    assert_eq!(
        statement.usage[2].billable_with_missing_as_zero_bits_per_second,
        Some(39 * GBIT)
    );
    let [gap] = &statement.range.gaps[..] else {
        panic!("{:?}", statement.range.gaps)
    };
    assert_eq!(
        [&gap.link, &gap.from, &gap.to],
        ["link0", "2027-01-01T01:40:00Z", "2027-01-01T08:20:00Z"]
    );
    let text = String::from_utf8(render_report(&statement, Format::Table).unwrap()).unwrap();
    assert!(
        text.contains("80 unmeasured") && text.contains("39.00 Gbit/s"),
        "{text}"
    );
    assert!(query_statement(&versions, "", "--link link1").range.is_complete);

    let zero_filled = query_statement(&versions, "", "--link link0 --missing zero");
    assert_eq!(
        (list_billable_rates(&zero_filled)[0].1, zero_filled.range.is_complete),
        (34 * GBIT, false)
    );
    let mut links = create_links();
    let dates = "--from 2027-01-01T09:40 --to 2027-01-01T16:20 --time-zone Asia/Shanghai";
    change_links(
        &mut links,
        LinkChange::DeclareOutage {
            links: ["link0".into()].into(),
        },
        dates,
    );
    let declared = query_with_links(&versions, &links, "", "--link link0");
    assert_eq!(
        (list_billable_rates(&declared)[0].1, declared.range.is_complete),
        (34 * GBIT, true)
    );
    change_links(
        &mut links,
        LinkChange::CancelOutage {
            links: ["link0".into()].into(),
        },
        dates,
    );
    assert_eq!(links, create_links());
}

#[test]
fn intervals_outside_a_links_life_are_no_samples() {
    let versions = build_hours(10, &[INTERRUPTED_LOAD, (1, Direction::In, |_| 5)]);
    let mut links = create_links();
    let inactive_ms = START_MS + 20 * INTERVAL_MS + 30_000..START_MS + 100 * INTERVAL_MS + 1;
    links
        .inactive_periods
        .entry("link0".into())
        .or_default()
        .set_value(inactive_ms, true);
    let statement = query_with_links(&versions, &links, "", "--link peer --missing zero");
    assert_eq!(list_sample_counts(&statement), [[40, 0, 0], [120, 0, 0], [120, 0, 0]]);
    assert_eq!(
        (list_billable_rates(&statement)[0].1, statement.range.is_complete),
        (38 * GBIT, true)
    );
}

#[test]
fn losses_estimates_and_notes_concern_only_their_link() {
    let mut content = build_hours(1, &[(0, Direction::In, |_| 1), (1, Direction::In, |_| 2)])[0]
        .read_content()
        .unwrap();
    let quality = SourceQuality {
        lost_bytes: 7,
        estimated_bytes: 9,
        loss_marks: 1,
        ..SourceQuality::default()
    };
    content
        .source_quality
        .insert((Interval::from_time_ms(START_MS), 1), quality);
    content.notes = ["tap link1 was restored", "tap link10 was added", "no tap is named"]
        .map(String::from)
        .into();
    let versions = build_versions([content]);
    let [intact, damaged] = ["--link link0", "--link link1"].map(|options| query_statement(&versions, "", options));
    assert_eq!(
        (
            intact.range.is_complete,
            intact.range.is_estimate,
            intact.range.notes.len()
        ),
        (true, false, 1)
    );
    assert_eq!(
        (
            damaged.range.is_complete,
            damaged.range.is_estimate,
            damaged.range.notes.len()
        ),
        (false, true, 2)
    );
    assert_eq!(
        (list_sample_counts(&damaged), damaged.range.source_quality),
        (vec![[11, 1, 0]], quality)
    );
    for format in [Format::Table, Format::Json, Format::Csv] {
        assert!(
            !String::from_utf8(render_report(&intact, format).unwrap())
                .unwrap()
                .contains("link1")
        );
    }
}

#[test]
fn link_without_directions_has_a_billable_rate_only_under_sum() {
    let query_rates = |loads: &[Load], options: &str| -> Vec<_> {
        let versions = build_hours(1, &[loads, &[(1, Direction::In, |_| 1)]].concat());
        let usage = query_statement(&versions, "", &format!("--link peer {options}")).usage;
        usage
            .iter()
            .map(|usage| usage.billable_bits_per_second.map(|rate| rate / GBIT))
            .collect()
    };
    let above_limit: [Load; 2] = [(0, Direction::In, |_| 998), (0, Direction::Unknown, |_| 1)];
    for rule in ["max", "max-per-interval", "in"] {
        assert_eq!(
            query_rates(&above_limit, &format!("--direction-rule {rule}")),
            [None, Some(1), None]
        );
    }
    assert_eq!(
        query_rates(&above_limit, "--direction-rule sum"),
        [999, 1, 1000].map(Some)
    );
    assert_eq!(
        query_rates(&[(0, Direction::In, |_| 999), above_limit[1]], ""),
        [999, 1, 1000].map(Some)
    );
    assert_eq!(
        query_rates(&[(0, Direction::Unknown, |_| 7)], "--undirected third-direction"),
        [7, 1, 7].map(Some)
    );
}

#[test]
fn changes_of_groups_and_capacities_do_not_reach_the_past() {
    let versions = build_hours(
        3,
        &[
            (0, Direction::In, |_| 10),
            (1, Direction::In, |_| 1),
            (2, Direction::In, |_| 100),
        ],
    );
    let mut links = create_links();
    change_links(
        &mut links,
        LinkChange::SetGroup {
            name: "peer".into(),
            links: ["link0".into(), "link2".into()].into(),
        },
        "",
    );
    let upgraded = ["link0".into(), "link2".into()].into();
    change_links(
        &mut links,
        LinkChange::SetCapacity {
            links: upgraded,
            bits_per_second: 200 * GBIT as u64,
        },
        "",
    );
    let past = "--to 2027-01-01T01:30";
    assert_eq!(
        query_with_links(&versions, &links, past, "--link peer"),
        query_statement(&versions, past, "--link peer")
    );
    assert_eq!(
        query_with_links(&versions, &links, past, "--link link2").usage[0].p95_utilisation_percent,
        Some(50.0)
    );

    let statement = query_with_links(&versions, &links, "", "--link peer");
    assert_eq!(
        list_sample_counts(&statement),
        [[36, 0, 0], [18, 0, 0], [18, 0, 0], [36, 0, 0]]
    );
    let expected_bytes = i128::from(GBIT_INTERVAL_BYTES) * (36 * 10 + 18 + 18 * 100);
    assert_eq!(
        (statement.total_bytes, statement.usage[3].bytes),
        (expected_bytes, expected_bytes)
    );
    assert_eq!(
        (
            statement.usage[0].p95_utilisation_percent,
            statement.usage[0].capacity_bits_per_second
        ),
        (Some(25.0), Some(200 * GBIT))
    );
    assert_eq!(query_with_links(&versions, &links, "", "").usage[3], statement.usage[3]);
}

#[test]
fn interval_above_capacity_counts_and_has_a_note_with_the_withdrawal_command() {
    let versions = build_hours(
        1,
        &[(
            0,
            Direction::Out,
            |index| if [2, 3, 7].contains(&index) { 41 } else { 40 },
        )],
    );
    let statement = query_statement(&versions, "", "--link link0");
    let [note] = &statement.range.notes[..] else {
        panic!("{:?}", statement.range.notes)
    };
    assert!(
        note.contains("in 3 intervals")
            && note.contains("withdraw --tap link0 --from 2027-01-01T00:10:00Z --to 2027-01-01T00:20:00Z"),
        "{note}"
    );
    assert_eq!(list_billable_rates(&statement), [("link0", 41 * GBIT)]);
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
        assert_eq!(
            statement.usage[0].billable_bits_per_second,
            Some(expected * GBIT),
            "{rule}"
        );
    }
}

#[test]
fn busy_hour_slides_across_clock_hours() {
    let versions = build_hours(
        4,
        &[(
            0,
            Direction::Unknown,
            |index| if (15..27).contains(&index) { 8 } else { 1 },
        )],
    );
    let usage = query_statement(&versions, "--time-zone Asia/Shanghai", "")
        .usage
        .remove(0);
    let busy_hour = usage.busy_hour.unwrap();
    assert_eq!(
        (busy_hour.start.as_str(), busy_hour.bits_per_second),
        ("2027-01-01T09:15:00+08:00", 8 * GBIT)
    );
    assert_eq!(
        (usage.unknown_direction.peak_time, usage.peak_utilisation_percent),
        (Some(busy_hour.start), Some(20.0))
    );
}

#[test]
fn bypassed_and_shed_bytes_are_separate_per_link() {
    let mut content = create_hour(START_MS, 100);
    add_flow(&mut content, 0, (1, Direction::In), ("video", "video"), 100);
    content.totals.add_outcome(
        START_MS,
        0,
        FlowOutcome::Bypassed,
        Counters {
            bytes: 30,
            ..Default::default()
        },
    );
    content.totals.add_outcome(
        START_MS,
        1,
        FlowOutcome::Shed,
        Counters {
            bytes: 40,
            ..Default::default()
        },
    );
    let usage = query_statement(&build_versions([content]), "", "--link peer").usage;
    let outcomes: Vec<_> = usage
        .iter()
        .map(|usage| (usage.outcomes.bypassed_bytes, usage.outcomes.shed_bytes))
        .collect();
    assert_eq!(outcomes, [(30, 0), (0, 40), (30, 40)]);
}
