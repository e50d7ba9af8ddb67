//! Ranges, time zones, groupings and filters.

use std::collections::BTreeMap;

use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Direction, LinkSettings};
use splitpath_report::output::{Format, Report, render_selection};
use splitpath_report::range::{
    Aggregator, Dimension, QueryError, RangeContext, RangeParameters, RangeQuery, TrafficOptions, TrafficQuery,
    TrafficReport, parse_utc_time,
};
use splitpath_report::testing::{START_MS, add_flow, create_dense_hour, create_hour, run_query};
use splitpath_report::{Counters, ReportVersion};

use crate::{build_versions, parse_options};

fn query_traffic(versions: &[ReportVersion], range: &str, options: &str) -> Result<TrafficReport, QueryError> {
    let query = TrafficQuery {
        range: parse_options(range),
        options: parse_options(options),
    };
    run_query(query, versions, LinkSettings::default())
}

/// 450 bytes per hour, which is 1 bit/s. Every interval is measured.
fn build_steady_hours(start: &str, hour_count: u64) -> Vec<ReportVersion> {
    let start_ms = parse_utc_time(start).unwrap();
    build_versions((0..hour_count).map(|index| {
        let mut hour = create_hour(start_ms + index * HOUR_MS, 450);
        for offset_ms in (INTERVAL_MS..HOUR_MS).step_by(INTERVAL_MS as usize) {
            add_flow(&mut hour, offset_ms, (0, Direction::In), ("video", "video"), 0);
        }
        hour
    }))
}

#[test]
fn mean_rate_is_that_of_each_link_s_measured_intervals() {
    // 75 bytes per interval are 2 bit/s. link0 has them in all 12 intervals, and link1 has ten times that in 3.
    let mut hour = create_hour(START_MS, 75);
    (1..12).for_each(|index| {
        add_flow(
            &mut hour,
            index * INTERVAL_MS,
            (0, Direction::In),
            ("video", "video"),
            75,
        )
    });
    (0..3).for_each(|index| {
        add_flow(
            &mut hour,
            index * INTERVAL_MS,
            (1, Direction::In),
            ("video", "video"),
            750,
        )
    });
    let versions = build_versions([hour]);
    for (options, expected) in [
        ("", &[22][..]),
        ("--step hour", &[22]),
        ("--link link1", &[20]),
        ("--group-by link", &[20, 2]),
        ("--link link1 --step 5m", &[20; 3]),
    ] {
        let rows = query_traffic(&versions, "", options).unwrap().rows;
        assert_eq!(
            Vec::from_iter(rows.iter().map(|row| row.bits_per_second)),
            expected,
            "{options}"
        );
    }
}

#[test]
fn free_range_is_rounded_to_intervals_and_stated() {
    let versions = build_steady_hours("2027-01-01", 26);
    let report = query_traffic(&versions, "--from 2027-01-01T00:13:07 --to 2027-01-02T00:13:07", "").unwrap();
    assert_eq!(
        [report.range.from, report.range.to],
        ["2027-01-01T00:15:00Z", "2027-01-02T00:15:00Z"]
    );
    assert_eq!(report.total_bytes, 24 * 450);
}

/// Each grouping and filter reads a different rollup. All must agree with a scan of the original cells.
#[test]
fn every_grouping_and_filter_equals_a_scan_of_the_cells() {
    let hours: Vec<_> = (0..3)
        .map(|index| create_dense_hour(START_MS + index * HOUR_MS, 3, 45))
        .collect();
    let versions = build_versions(hours.clone());
    assert!(
        versions[0].header.sections.len() >= 10,
        "the hours are too small to get rollups"
    );
    let links = LinkSettings::from_undated(
        1,
        [].into(),
        [("peer".into(), ["link1".into(), "link2".into()].into())].into(),
    );
    let range_ms = START_MS + 7 * INTERVAL_MS..START_MS + 29 * INTERVAL_MS;
    let dimensions = [
        Dimension::Label,
        Dimension::Application,
        Dimension::Link,
        Dimension::Direction,
    ];
    let filters = [
        "",
        "--label label3",
        "--application application7",
        "--link peer",
        "--link link0",
        "--direction out",
    ];
    let steps = ["--step day", "--step hour", "--step 5m"];
    let option_texts = filters
        .map(|filter| steps.map(|step| format!("{filter} {step}")))
        .concat();
    for (mask, option_text) in (0..16).flat_map(|mask| option_texts.iter().map(move |text| (mask, text))) {
        let is_grouped = |index: usize| mask >> index & 1 == 1;
        let group_by = (0..4)
            .filter(|&index| is_grouped(index))
            .map(|index| dimensions[index])
            .collect();
        let options = TrafficOptions {
            group_by,
            ..parse_options(option_text)
        };
        let mut expected = BTreeMap::<_, Counters>::new();
        for (key, class, counters) in hours.iter().flat_map(|hour| hour.totals.iter_traffic()) {
            let is_selected = range_ms.contains(&key.interval.start_ms())
                && options.label.as_ref().is_none_or(|label| *label == class.label)
                && options
                    .application
                    .as_ref()
                    .is_none_or(|application| *application == class.application)
                && options
                    .link
                    .as_ref()
                    .is_none_or(|link| (link == "peer") == (key.tap > 0))
                && options.direction.is_none_or(|_| key.direction == Direction::Out);
            if is_selected {
                let names = [
                    class.label.clone(),
                    class.application.clone(),
                    format!("link{}", key.tap),
                ];
                let names = [0, 1, 2].map(|index| is_grouped(index).then(|| names[index].as_str().into()));
                *expected
                    .entry((names, is_grouped(3).then_some(key.direction)))
                    .or_default() += counters;
            }
        }
        let range = parse_options("--from 2027-01-01T00:35 --to 2027-01-01T02:25");
        let report = run_query(TrafficQuery { range, options }, &versions, links.clone()).unwrap();
        assert_eq!(
            report.total_bytes,
            expected.values().map(|counters| counters.bytes).sum::<i128>()
        );
        let mut actual = BTreeMap::<_, Counters>::new();
        for row in report.rows {
            let counters = Counters {
                bytes: row.bytes,
                packets: row.packets,
                flows: row.flows,
            };
            *actual
                .entry(([row.label, row.application, row.link], row.direction))
                .or_default() += counters;
        }
        assert_eq!(actual, expected, "grouping {mask:04b} with {option_text}");
    }
}

#[test]
fn days_on_which_clocks_change_have_25_and_23_hours() {
    for (start, day, hour_count) in [("2027-10-30", "2027-10-31", 25), ("2027-03-27", "2027-03-28", 23)] {
        let versions = build_steady_hours(start, 96);
        let report = query_traffic(
            &versions,
            &format!("--day {day} --time-zone Europe/Berlin"),
            "--step hour",
        )
        .unwrap();
        assert_eq!(
            (report.rows.len(), report.range.versions.len()),
            (hour_count, hour_count)
        );
        let days = query_traffic(
            &versions,
            &format!("--from {start} --time-zone Europe/Berlin"),
            "--step day",
        )
        .unwrap();
        assert_eq!(
            (days.rows[1].bytes, days.rows[1].bits_per_second),
            (450 * hour_count as i128, 1)
        );
    }
    let versions = build_steady_hours("2027-10-30", 96);
    let report = query_traffic(&versions, "--day 2027-10-31 --time-zone Europe/Berlin", "--step hour").unwrap();
    let repeated_hour = [2, 3].map(|index| report.rows[index].time.as_deref().unwrap());
    assert_eq!(
        repeated_hour,
        ["2027-10-31T02:00:00+02:00", "2027-10-31T02:00:00+01:00"]
    );
}

#[test]
fn day_in_a_zone_with_a_partial_offset_divides_an_hour() {
    let versions = build_versions([create_dense_hour(START_MS + 18 * HOUR_MS, 1, 20)]);
    let count_flows = |day| {
        query_traffic(&versions, &format!("--day {day} --time-zone Asia/Kathmandu"), "")
            .unwrap()
            .total_flows
    };
    assert_eq!(["2027-01-01", "2027-01-02"].map(count_flows), [3 * 40, 9 * 40]);
}

#[test]
fn calendar_periods_have_their_bounds() {
    let versions = build_steady_hours("2027-01-01", 40 * 24);
    for (range, from, to) in [
        ("--week 2026-W53", "2026-12-28T00:00:00Z", "2027-01-04T00:00:00Z"),
        (
            "--month 2027-02 --time-zone Asia/Shanghai",
            "2027-02-01T00:00:00+08:00",
            "2027-03-01T00:00:00+08:00",
        ),
        ("--year 2027", "2027-01-01T00:00:00Z", "2028-01-01T00:00:00Z"),
        (
            "--from 1798761600 --to 2027-01-01T10:00:00+08:00",
            "2027-01-01T00:00:00Z",
            "2027-01-01T02:00:00Z",
        ),
        ("", "2027-02-09T00:00:00Z", "2027-02-10T00:00:00Z"),
    ] {
        let coverage = query_traffic(&versions, range, "").unwrap().range;
        assert_eq!((coverage.from.as_str(), coverage.to.as_str()), (from, to));
    }
    let count_days = |step| -> Vec<_> {
        query_traffic(&versions, "--year 2027", step)
            .unwrap()
            .rows
            .iter()
            .map(|row| row.flows / (24 * 12))
            .collect()
    };
    assert_eq!(count_days("--step week"), [3, 7, 7, 7, 7, 7, 2]);
    assert_eq!(count_days("--step month"), [31, 9]);
}

#[test]
fn range_names_its_empty_and_unpublished_hours() {
    let report = query_traffic(&build_steady_hours("2027-01-01T01:00", 21), "--day 2027-01-01", "").unwrap();
    assert_eq!(
        report.range.unpublished_hours,
        ["2027-01-01T22:00:00Z", "2027-01-01T23:00:00Z"]
    );
    assert_eq!(
        (
            report.range.is_complete,
            report.range.empty_hour_count,
            report.range.versions.len()
        ),
        (false, 1, 21)
    );
}

#[test]
fn invalid_queries_name_their_cause() {
    let versions = build_steady_hours("2027-01-01", 1);
    for (range, options, cause) in [
        ("--month 2027-13", "", "\"2027-13\" is not a month"),
        ("--day 2027-01-01 --year 2027", "", "only one of"),
        ("--day 2027-01-01 --to 2027-02-01", "", "cannot be combined"),
        ("--time-zone Mars/Olympus", "", "not an IANA time zone"),
        ("--from 2027-01-01T00:01 --to 2027-01-01T00:02", "", "is empty"),
        ("--from 2027-01-02 --to 2027-01-01", "", "is empty"),
        ("--from 2020-01-01", "", "exceeds the limit of 1100 days"),
        ("--year 9998", "", "outside the years"),
        ("--from yesterday", "", "\"yesterday\" is not a time"),
        ("", "--link missing", "\"missing\" is neither a link nor a group"),
    ] {
        let error = query_traffic(&versions, range, options).unwrap_err();
        assert!(error.0.contains(cause), "{error}");
    }
}

#[test]
fn oversized_result_is_refused() {
    let versions = build_versions([create_dense_hour(START_MS, 24, 900)]);
    let error = query_traffic(&versions, "", "--step 5m --group-by application,link,direction").unwrap_err();
    assert!(error.0.contains("limit of 500000 rows"), "{error}");
}

#[test]
fn small_memory_budget_lowers_the_row_limit() {
    let versions = build_versions([create_dense_hour(START_MS, 2, 30)]);
    let range = RangeParameters::default()
        .resolve_range(START_MS..START_MS + HOUR_MS)
        .unwrap();
    let context = RangeContext {
        memory_bytes: 35_000,
        ..RangeContext::new(range, u64::MAX, 1, Default::default(), [].into())
    };
    let query = TrafficQuery {
        options: parse_options("--step 5m --group-by application"),
        ..TrafficQuery::default()
    };
    let mut aggregator = query.create_aggregator(context).unwrap();
    aggregator.add_version(&versions[0]).unwrap();
    assert!(aggregator.finish().unwrap_err().0.contains("limit of 100 rows"));
}

#[test]
fn csv_in_parts_equals_the_whole_table() {
    let versions = build_versions([create_dense_hour(START_MS, 4, 100)]);
    let report = query_traffic(&versions, "", "--step 5m --group-by application,link,direction").unwrap();
    assert!(report.iter_main_sheet_parts().count() > 2);
    let [parts, whole] = [None, Some("traffic")].map(|table| render_selection(&report, Format::Csv, table).unwrap());
    assert!(parts == whole);
}
