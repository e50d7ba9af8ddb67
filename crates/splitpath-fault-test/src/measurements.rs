//! Derives save latency, report delay and partition movement from a history.

use crate::history_file::{HistoryEntry, Line};
use splitpath_history::Event;
use splitpath_record::TapId;
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_report::output::{Sheet, Value};
use std::collections::{BTreeMap, BTreeSet};

/// The name of the time before the first recorded phase.
const DEFAULT_PHASE: &str = "all";
const COLUMNS: &[&str] = &[
    "phase",
    "count",
    "batches",
    "p99_save_ms",
    "worst_save_ms",
    "worst_report_ms",
    "partitions_moved",
    "versions",
    "shed_versions",
    "floor_advances",
];

#[derive(Default)]
struct PhaseMeasurements {
    count: u64,
    save_latencies_us: Vec<u64>,
    /// From the last watermark that closes an hour to the first read of its report.
    worst_report_delay_ms: u64,
    moved_partition_count: u64,
    version_count: u64,
    shed_version_count: u64,
    floor_advance_count: u64,
}

/// Returns one row per phase name. `hours` are the starts of the hours that have records.
pub fn summarize_phases(lines: &[Line], hours: impl Iterator<Item = u64>, join_window_ms: u64) -> Sheet {
    let mut lines: Vec<_> = lines.iter().collect();
    lines.sort_by_key(|line| line.time_ms);
    let hours_by_closing_watermark: BTreeMap<_, _> = hours
        .map(|hour| (hour + HOUR_MS + join_window_ms, format_time(hour)))
        .collect();

    let mut phases: BTreeMap<&str, PhaseMeasurements> = BTreeMap::new();
    let mut phase_name = DEFAULT_PHASE;
    let mut moved_total = 0;
    let mut highest_floor_ms = 0;
    let mut watermarks: BTreeMap<TapId, u64> = BTreeMap::new();
    let mut closings = BTreeMap::new();
    let mut seen_versions = BTreeSet::new();
    for Line { time_ms, entry } in lines {
        if let HistoryEntry::Phase(name) = entry {
            phase_name = name;
        }
        let phase = phases.entry(phase_name).or_default();
        match entry {
            HistoryEntry::Phase(_) => phase.count += 1,
            HistoryEntry::SaveLatency { microseconds } => phase.save_latencies_us.push(*microseconds),
            HistoryEntry::MovedPartitions { total_count } => {
                phase.moved_partition_count += total_count.saturating_sub(moved_total);
                moved_total = moved_total.max(*total_count);
            }
            HistoryEntry::FloorAdvanced { floor_ms } => {
                phase.floor_advance_count += u64::from(*floor_ms > highest_floor_ms);
                highest_floor_ms = highest_floor_ms.max(*floor_ms);
            }
            HistoryEntry::Event(Event::BatchSent { stream, batch, .. }) => {
                let watermark_ms = watermarks.entry(stream.tap).or_default();
                let open_hours = hours_by_closing_watermark.range(*watermark_ms + 1..);
                let closed_hours = open_hours.take_while(|(closing_ms, _)| **closing_ms <= batch.end.watermark_ms);
                closings.extend(closed_hours.map(|(_, hour)| (hour, (*time_ms, phase_name))));
                *watermark_ms = batch.end.watermark_ms;
            }
            HistoryEntry::Event(Event::ReportsRead { reports, .. }) => {
                for report in reports
                    .iter()
                    .filter(|report| seen_versions.insert((&report.hour, report.version)))
                {
                    phase.version_count += 1;
                    phase.shed_version_count += u64::from(report.taps.iter().any(|tap| tap.outcomes.shed_bytes > 0));
                }
                for (closed_at_ms, name) in reports.iter().filter_map(|report| closings.remove(&report.hour)) {
                    let worst_ms = &mut phases.entry(name).or_default().worst_report_delay_ms;
                    *worst_ms = (time_ms - closed_at_ms).max(*worst_ms);
                }
            }
            HistoryEntry::Event(_) => {}
        }
    }
    Sheet::new("phases", COLUMNS, phases.into_iter().map(format_row))
}

fn format_row((name, mut phase): (&str, PhaseMeasurements)) -> Vec<Value> {
    phase.save_latencies_us.sort_unstable();
    let batch_count = phase.save_latencies_us.len();
    let get_latency_ms = |rank| {
        phase
            .save_latencies_us
            .iter()
            .nth_back(rank)
            .map_or(0, |latency| latency.div_ceil(1000))
    };
    let counts = [
        phase.count.max(1),
        batch_count as u64,
        get_latency_ms(batch_count / 100),
        get_latency_ms(0),
        phase.worst_report_delay_ms,
        phase.moved_partition_count,
        phase.version_count,
        phase.shed_version_count,
        phase.floor_advance_count,
    ];
    std::iter::once(name.into())
        .chain(counts.map(|count| Value::Count(count.into())))
        .collect()
}
