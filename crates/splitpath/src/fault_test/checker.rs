//! Checks recorded histories against the promises.

use super::Workload;
use super::history_file::{Entry, Line, read_lines};
use super::measurements::summarize_phases;
use anyhow::{Result, ensure};
use splitpath_history::{Event, Expectation, TimedEvent, check_history, is_shed, is_unjoined};
use splitpath_record::JoinSettings;
use std::collections::BTreeMap;
use std::path::PathBuf;

const MAX_PRINTED_VIOLATION_COUNT: usize = 50;

/// Prints the measurements, and fails if a promise is violated.
pub fn check_histories(workload: &Workload, paths: &[PathBuf]) -> Result<()> {
    let mut lines = Vec::new();
    for path in paths {
        lines.extend(read_lines(path)?);
    }
    let trace = workload.create_trace()?;
    let truth = workload.compute_truth()?;
    let expectation = Expectation {
        tap_names: trace.tap_names().to_vec(),
        join_window_ms: JoinSettings::default().join_window_ms,
        report_json: truth.format_report(),
        allows_corrections: workload.causes_corrections(),
    };
    println!("{}", summarize_phases(&lines, truth.hours.keys().copied(), expectation.join_window_ms).to_text());

    let has_log_expired = lines.iter().any(|line| matches!(line.entry, Entry::FloorAdvanced { .. }));
    let convert_line = |Line { time_ms, entry }| match entry {
        Entry::Event(event) => Some(TimedEvent { time_ms, event }),
        _ => None,
    };
    let events: Vec<_> = lines.into_iter().filter_map(convert_line).collect();
    let mut violations = check_history(&events, &expectation);
    let inexact_hours = if has_log_expired { list_inexact_hours(&events) } else { Vec::new() };
    if !inexact_hours.is_empty() {
        println!(
            "Rows are not compared: the log expired before the correction of {inexact_hours:?}, as their reports say."
        );
        violations.retain(|violation| !violation.is_row_difference());
    }
    violations.iter().take(MAX_PRINTED_VIOLATION_COUNT).for_each(|violation| println!("{violation}"));
    ensure!(violations.is_empty(), "the history has {} violations", violations.len());
    println!(
        "No violation in {} events. The {} of {} hours with {} flows equal the ground truth.",
        events.len(),
        if inexact_hours.is_empty() { "reports" } else { "totals" },
        truth.hours.len(),
        truth.compute_total().flows
    );
    Ok(())
}

/// Returns the hours whose latest version says that it has shed bytes or records that could not be joined.
fn list_inexact_hours(events: &[TimedEvent]) -> Vec<&str> {
    let reads = events.iter().filter_map(|entry| match &entry.event {
        Event::ReportsRead { reports, .. } => Some(reports),
        _ => None,
    });
    let mut versions: Vec<_> = reads.flatten().collect();
    versions.sort_by_key(|report| report.version);
    let latest_versions: BTreeMap<_, _> = versions.into_iter().map(|report| (report.hour.as_str(), report)).collect();
    latest_versions
        .into_iter()
        .filter(|(_, report)| is_shed(report) || is_unjoined(report))
        .map(|(hour, _)| hour)
        .collect()
}
