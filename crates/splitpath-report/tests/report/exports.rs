//! Exactness of every export, read back with independent parsers.

use std::io::Cursor;

use calamine::{Data, Reader, Xlsx};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{Direction, LinkSettings};
use splitpath_report::HourContent;
use splitpath_report::output::{Format, Report, render_report};
use splitpath_report::range::{StatementQuery, TrafficQuery, TrafficReport};
use splitpath_report::testing::{START_MS, add_flow, run_query};

use crate::{build_versions, parse_options};

const FORMULA_LABEL: &str = "=1+1";

/// Eight cells of `cell_bytes` each.
fn create_hours(cell_bytes: u64) -> impl Iterator<Item = HourContent> {
    (0..2).map(move |index| {
        let mut content = HourContent::new(START_MS + index * HOUR_MS);
        for (link, label) in [(0, Direction::In), (1, Direction::Out)]
            .into_iter()
            .zip([FORMULA_LABEL, "web"])
        {
            add_flow(&mut content, 0, link, (label, "first"), cell_bytes);
            add_flow(&mut content, HOUR_MS / 2, link, ("web", "second"), cell_bytes);
        }
        content
    })
}

fn query_traffic(cell_bytes: u64, options: &str) -> TrafficReport {
    let query = TrafficQuery {
        options: parse_options(options),
        ..Default::default()
    };
    run_query(
        query,
        &build_versions(create_hours(cell_bytes)),
        LinkSettings::default(),
    )
    .unwrap()
}

fn read_xlsx_column(report: &impl Report, sheet: &str, column: &str) -> Vec<Data> {
    let mut workbook = Xlsx::new(Cursor::new(render_report(report, Format::Xlsx).unwrap())).unwrap();
    assert!(workbook.worksheet_formula(sheet).unwrap().is_empty());
    let cells = workbook.worksheet_range(sheet).unwrap();
    let index = cells.headers().unwrap().iter().position(|name| name == column).unwrap();
    cells.rows().skip(1).map(|row| row[index].clone()).collect()
}

fn read_csv_column(report: &impl Report, column: &str) -> Vec<String> {
    let mut reader = csv::Reader::from_reader(Cursor::new(render_report(report, Format::Csv).unwrap()));
    let index = reader
        .headers()
        .unwrap()
        .iter()
        .position(|name| name == column)
        .unwrap();
    reader
        .records()
        .map(|record| record.unwrap()[index].to_owned())
        .collect()
}

fn sum_integers(cells: &[impl ToString]) -> i128 {
    cells.iter().map(|cell| cell.to_string().parse::<i128>().unwrap()).sum()
}

#[test]
fn every_grouping_and_export_has_the_same_exact_total() {
    for cell_bytes in [1001, 900_000_000_000_001, (1 << 53) + 1, i64::MAX as u64] {
        let expected = 8 * i128::from(cell_bytes);
        for options in [
            "",
            "--group-by application",
            "--group-by link,direction",
            "--step 5m --group-by label,link",
        ] {
            let report = query_traffic(cell_bytes, options);
            let parsed: TrafficReport = serde_json::from_slice(&render_report(&report, Format::Json).unwrap()).unwrap();
            assert_eq!(
                (parsed.total_bytes, parsed.rows.iter().map(|row| row.bytes).sum()),
                (expected, expected)
            );
            assert_eq!(sum_integers(&read_csv_column(&report, "bytes")), expected);
            let cells = read_xlsx_column(&report, "Traffic", "bytes");
            assert_eq!(sum_integers(&cells), expected);
            assert!(
                cells
                    .iter()
                    .all(|cell| matches!(cell, Data::String(_)) == (cell_bytes > 1001)),
                "{cells:?}"
            );
            assert_eq!(
                sum_integers(&read_xlsx_column(&report, "Summary", "value")[..1]),
                expected
            );
        }
        let versions = build_versions(create_hours(cell_bytes));
        let statement = run_query(StatementQuery::default(), &versions, LinkSettings::default()).unwrap();
        assert_eq!(read_csv_column(&statement, "kind"), ["link", "link", "total"]);
        assert_eq!(sum_integers(&read_csv_column(&statement, "bytes")[..2]), expected);
        assert_eq!(
            sum_integers(&read_xlsx_column(&statement, "Statement", "bytes")[2..]),
            expected
        );
        assert_eq!(
            sum_integers(&read_xlsx_column(&statement, "Traffic", "bytes")),
            expected
        );
    }
}

#[test]
fn label_that_looks_like_a_formula_stays_text() {
    let report = query_traffic(1, "");
    assert_eq!(
        read_xlsx_column(&report, "Traffic", "label")[1],
        Data::String(FORMULA_LABEL.to_owned())
    );
    assert_eq!(read_csv_column(&report, "label")[1], format!("'{FORMULA_LABEL}"));
}

#[test]
fn export_has_its_range_filters_completeness_and_numeric_samples() {
    let report = query_traffic(1, "--link link1 --label web");
    for (column, expected) in [
        ("link_filter", "link1"),
        ("label_filter", "web"),
        ("to", "2027-01-01T02:00:00Z"),
        ("time_zone", "UTC"),
        ("is_complete", "false"),
        ("unmeasured_sample_count", "20"),
    ] {
        assert_eq!(read_csv_column(&report, column), [expected]);
    }
    let query = StatementQuery {
        options: parse_options("--link link0 --samples"),
        ..Default::default()
    };
    let statement = run_query(
        query,
        &build_versions(create_hours(22_500_000_000_000_000)),
        LinkSettings::default(),
    )
    .unwrap();
    let rates = read_xlsx_column(&statement, "Samples", "in_bits_per_second");
    assert_eq!((rates.len(), &rates[..2]), (24, &[Data::Float(6e14), Data::Empty][..]));
}

#[test]
fn text_of_many_diffs_starts_with_their_total_and_stays_short() {
    use splitpath_report::testing::{START_MS, create_hour};

    let create_diff = |index: u64| {
        let [old, new] = [1000, 1001 + index].map(|bytes| create_hour(START_MS + index * 3_600_000, bytes));
        splitpath_report::HourDiff::new((1, &old), (2, &new))
    };
    let diffs: Vec<_> = (0..100).map(create_diff).collect();
    let text = splitpath_report::output::Report::to_text(&diffs[..]);
    let (totals, hours) = text.split_once("Hour 2027-01-04T23").unwrap();
    assert!(
        totals.starts_with("Total of 100 hours") && totals.contains("5,050"),
        "{text}"
    );
    assert_eq!(hours.matches("Hour ").count(), 4);
}
