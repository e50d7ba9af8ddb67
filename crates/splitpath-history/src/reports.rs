//! Checks the readers' side of a history against the saved batches and the ground truth.

use crate::batches::SavedBatches;
use crate::coverage::check_named_batches;
use crate::{Event, Expectation, Promise, SentBatch, TimedEvent, Violations, name_version};
use splitpath_classify::OVERLOAD_LABEL;
use splitpath_generator::compare_reports;
use splitpath_record::TapCounters;
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_report::HourReport;
use std::collections::BTreeMap;

const RESTORATION_REASON: &str = "shed labels restored";

/// The versions of one hour by number, each with the time of its first read.
type Versions<'a> = BTreeMap<u32, (u64, &'a HourReport)>;

struct Read<'a> {
    requested_at_ms: u64,
    completed_at_ms: u64,
    reports: &'a [HourReport],
}

/// What the taps saved for one hour.
struct SavedHour<'a> {
    start_ms: u64,
    taps: BTreeMap<&'a str, TapCounters>,
}

pub(crate) fn check_reports(
    events: &[TimedEvent],
    saved_batches: &SavedBatches,
    expectation: &Expectation,
    violations: &mut Violations,
) {
    let mut reads = Vec::new();
    let mut retired_at_ms = BTreeMap::new();
    let mut moved_at_ms = BTreeMap::new();
    for TimedEvent { time_ms, event } in events {
        match event {
            Event::ReportsRead {
                requested_at_ms,
                reports,
            } => {
                reads.push(Read {
                    requested_at_ms: *requested_at_ms,
                    completed_at_ms: *time_ms,
                    reports,
                });
            }
            Event::RetirementRequested { tap } => _ = retired_at_ms.entry(tap).or_insert(*time_ms),
            Event::MoveRequested { to_taps } => {
                for tap in to_taps {
                    moved_at_ms.entry(tap.as_str()).or_insert(*time_ms);
                }
            }
            _ => {}
        }
    }
    reads.sort_by_key(|read| read.completed_at_ms);
    let hours = collect_versions(&reads, violations);
    check_reads_are_current(&reads, &hours, violations);
    check_named_batches(
        events,
        hours.values().flat_map(Versions::values).map(|(_, report)| *report),
        violations,
    );

    let mut saved_hours = sum_by_hour(saved_batches);
    let mut latest_reports = Vec::new();
    for (hour, versions) in &hours {
        let Some((_, &(_, latest))) = versions.last_key_value() else {
            continue;
        };
        latest_reports.push(latest);
        check_version_chain(versions, expectation, violations);
        let saved_hour = saved_hours.remove(*hour);
        check_final_counters(latest, saved_hour.as_ref(), violations);
        for &(read_at_ms, report) in versions.values() {
            check_totals(report, violations);
            check_added_counters(report, read_at_ms, &moved_at_ms, violations);
            check_shedding(report, latest, violations);
            let Some(saved_hour) = &saved_hour else { continue };
            let is_awaited = |tap: &&String| retired_at_ms.get(tap).is_none_or(|time_ms| *time_ms > read_at_ms);
            for tap in expectation.tap_names.iter().filter(is_awaited) {
                let closing_ms = saved_hour.start_ms + HOUR_MS + expectation.join_window_ms;
                let batches = saved_batches.get(tap.as_str()).map_or(&[][..], Vec::as_slice);
                // The watermarks are not sorted if the tap has resumed before lost batches.
                let closing_index = batches
                    .iter()
                    .take_while(|(_, batch)| batch.end.watermark_ms < closing_ms)
                    .count();
                if batches
                    .get(closing_index)
                    .is_none_or(|(sent_at_ms, _)| *sent_at_ms > read_at_ms)
                {
                    let description = format!("{} precedes the watermark of tap {tap}", name_version(report));
                    violations.add_violation(Promise::Publication, description);
                }
                let later_batches = batches.get(closing_index + 1..).unwrap_or_default();
                check_required_bytes(report, tap, saved_hour, later_batches, violations);
            }
        }
    }
    for hour in saved_hours.keys() {
        violations.add_violation(Promise::Counting, format!("{hour} has saved records, but no report"));
    }
    let actual_json = serde_json::to_string(&latest_reports).expect("reports are serializable");
    let differences = compare_reports(&expectation.report_json, &actual_json);
    for difference in differences.unwrap_or_else(|error| vec![format!("{error:#}")]) {
        violations.add_violation(Promise::Joining, difference);
    }
}

/// Groups the reports by hour, and checks that a version never changes.
fn collect_versions<'a>(reads: &[Read<'a>], violations: &mut Violations) -> BTreeMap<&'a str, Versions<'a>> {
    let mut hours: BTreeMap<&str, Versions> = BTreeMap::new();
    for read in reads {
        for report in read.reports {
            let versions = hours.entry(&report.hour).or_default();
            let (_, previous) = versions.entry(report.version).or_insert((read.completed_at_ms, report));
            if std::mem::replace(previous, report) != report {
                violations.add_violation(Promise::Publication, format!("{} has changed", name_version(report)));
            }
        }
    }
    hours
}

/// Checks that no read lacks a version that an earlier read has returned.
fn check_reads_are_current(reads: &[Read], hours: &BTreeMap<&str, Versions>, violations: &mut Violations) {
    for &(first_read_ms, expected) in hours.values().flat_map(Versions::values) {
        let is_current = |report: &HourReport| report.hour == expected.hour && report.version >= expected.version;
        let is_stale = |read: &&Read| read.requested_at_ms > first_read_ms && !read.reports.iter().any(is_current);
        if let Some(read) = reads.iter().find(is_stale) {
            let name = name_version(expected);
            let time_ms = read.requested_at_ms;
            let description = format!("{name} was read at {first_read_ms} ms, but is missing at {time_ms} ms");
            violations.add_violation(Promise::Publication, description);
        }
    }
}

fn check_version_chain(versions: &Versions, expectation: &Expectation, violations: &mut Violations) {
    for (_, report) in versions.values().filter(|(_, report)| report.version > 1) {
        let name = name_version(report);
        let previous = versions
            .range(..report.version)
            .next_back()
            .map(|(_, &(_, previous))| previous);
        let is_first = expectation.allows_skipped_numbers && report.previous_digest.is_none() && previous.is_none();
        if !expectation.allows_corrections && !is_first {
            violations.add_violation(Promise::Publication, format!("{name} is unexpected: {}", report.reason));
        }
        if previous.is_some_and(|previous| Some(&previous.digest) != report.previous_digest.as_ref()) {
            violations.add_violation(
                Promise::Publication,
                format!("{name} does not name its predecessor's digest"),
            );
        }
        let earlier_taps = previous.into_iter().flat_map(|previous| &previous.taps);
        for row in earlier_taps
            .filter(|row| row.bytes + row.withdrawn_bytes - row.added_bytes > get_saved_bytes(report, &row.tap))
        {
            violations.add_violation(Promise::Counting, format!("{name} has lost bytes of tap {}", row.tap));
        }
    }
}

fn sum_by_hour<'a>(saved_batches: &SavedBatches<'a>) -> BTreeMap<String, SavedHour<'a>> {
    let mut hours: BTreeMap<u64, BTreeMap<&str, TapCounters>> = BTreeMap::new();
    for (tap, batches) in saved_batches {
        for (start_ms, counters) in batches.iter().flat_map(|(_, batch)| &batch.counters) {
            *hours.entry(*start_ms).or_default().entry(tap).or_default() += counters.total;
        }
    }
    hours
        .into_iter()
        .map(|(start_ms, taps)| (format_time(start_ms), SavedHour { start_ms, taps }))
        .collect()
}

fn check_totals(report: &HourReport, violations: &mut Violations) {
    let row_sums = report
        .rows
        .iter()
        .fold((0, 0), |sum, row| (sum.0 + row.bytes, sum.1 + row.packets));
    let tap_sums = report
        .taps
        .iter()
        .fold((0, 0), |sum, tap| (sum.0 + tap.bytes, sum.1 + tap.packets));
    let totals = (report.total_bytes, report.total_packets);
    if row_sums != totals || tap_sums != totals {
        let name = name_version(report);
        let description = format!("{name} has totals {totals:?}, row sums {row_sums:?} and tap sums {tap_sums:?}");
        violations.add_violation(Promise::Counting, description);
    }
}

/// Checks that only the destinations of earlier moves have added counters, which the other checks subtract.
fn check_added_counters(
    report: &HourReport,
    read_at_ms: u64,
    moved_at_ms: &BTreeMap<&str, u64>,
    violations: &mut Violations,
) {
    for row in &report.taps {
        let is_destination = moved_at_ms
            .get(row.tap.as_str())
            .is_some_and(|time_ms| *time_ms <= read_at_ms);
        if (row.added_bytes, row.added_packets) != (0, 0) && !is_destination {
            let description = format!("{} adds to tap {} without a move", name_version(report), row.tap);
            violations.add_violation(Promise::Counting, description);
        }
    }
}

/// Checks that the latest version has exactly what the taps saved.
fn check_final_counters(report: &HourReport, saved_hour: Option<&SavedHour>, violations: &mut Violations) {
    let is_nonzero = |(_, counters): &(&str, [u128; 2])| *counters != [0, 0];
    let saved = saved_hour.iter().flat_map(|hour| &hour.taps);
    // A report does not state the withdrawn packets.
    let has_withdrawn = |tap: &str| {
        report
            .taps
            .iter()
            .any(|row| row.tap == tap && row.withdrawn_bytes + row.added_bytes > 0)
    };
    let select_counters = |tap, bytes, packets| (tap, [bytes, if has_withdrawn(tap) { 0 } else { packets }]);
    let expected: Vec<_> = saved
        .map(|(tap, sum)| select_counters(*tap, sum.bytes, sum.packets))
        .filter(is_nonzero)
        .collect();
    let reported = report.taps.iter().map(|row| {
        select_counters(
            row.tap.as_str(),
            (row.bytes + row.withdrawn_bytes - row.added_bytes).cast_unsigned(),
            row.packets.cast_unsigned(),
        )
    });
    let actual: Vec<_> = reported.filter(is_nonzero).collect();
    if actual != expected {
        let description = format!(
            "{} has the counters {actual:?}, but the taps saved {expected:?}",
            name_version(report)
        );
        violations.add_violation(Promise::Counting, description);
    }
}

fn get_saved_bytes(report: &HourReport, tap: &str) -> i128 {
    report
        .taps
        .iter()
        .find(|row| row.tap == tap)
        .map_or(0, |row| row.bytes + row.withdrawn_bytes - row.added_bytes)
}

/// Checks that a version lacks at most the late bytes of `later_batches`, which follow the tap's closing watermark.
fn check_required_bytes(
    report: &HourReport,
    tap: &str,
    saved_hour: &SavedHour,
    later_batches: &[(u64, &SentBatch)],
    violations: &mut Violations,
) {
    let saved_bytes = saved_hour.taps.get(tap).map_or(0, |counters| counters.bytes);
    let later_counters = later_batches
        .iter()
        .filter_map(|(_, batch)| batch.counters.get(&saved_hour.start_ms));
    let expected = saved_bytes - later_counters.map(|counters| counters.late_bytes).sum::<u128>()..=saved_bytes;
    let actual = get_saved_bytes(report, tap).cast_unsigned();
    if !expected.contains(&actual) {
        let description = format!(
            "{} has {actual} bytes of tap {tap}, expected {expected:?}",
            name_version(report)
        );
        violations.add_violation(Promise::Counting, description);
    }
}

/// Checks that a version differs from the latest one of the same records and rules only by its shed bytes.
fn check_shedding(report: &HourReport, latest: &HourReport, violations: &mut Violations) {
    let sum_shed_bytes = |report: &HourReport| report.taps.iter().map(|tap| tap.outcomes.shed_bytes).sum::<i128>();
    let has_same_input = (latest.version, latest.reason.as_str()) == (report.version + 1, RESTORATION_REASON)
        && report.batches == latest.batches;
    let shed_bytes = sum_shed_bytes(report);
    let get_bytes = |report: &HourReport, label: &str| {
        report
            .rows
            .iter()
            .find(|row| row.label == label)
            .map_or(0, |row| row.bytes)
    };
    if shed_bytes > get_bytes(report, OVERLOAD_LABEL) {
        let description = format!(
            "{} has shed {shed_bytes} bytes, more than its overload row",
            name_version(report)
        );
        violations.add_violation(Promise::Overload, description);
    }
    if shed_bytes == 0 || !has_same_input || sum_shed_bytes(latest) > 0 {
        return;
    }
    for row in report
        .rows
        .iter()
        .filter(|row| row.label != OVERLOAD_LABEL && row.bytes > get_bytes(latest, &row.label))
    {
        let description = format!(
            "shedding has added bytes to row {} of {}",
            row.label,
            name_version(report)
        );
        violations.add_violation(Promise::Overload, description);
    }
}
