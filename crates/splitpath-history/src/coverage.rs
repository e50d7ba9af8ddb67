//! Checks that each version's rows and withdrawn bytes are exactly the bytes of the batches that it names.

use crate::{Event, Promise, TimedEvent, Violations, has_pending_records, name_version};
use splitpath_record::time::format_time;
use splitpath_report::HourReport;
use std::collections::BTreeMap;

/// What one batch contributes to one hour.
struct Contribution<'a> {
    tap: &'a str,
    epoch: u32,
    sequence: u64,
    bytes: i128,
}

pub(crate) fn check_named_batches<'a>(
    events: &[TimedEvent],
    reports: impl Iterator<Item = &'a HourReport>,
    violations: &mut Violations,
) {
    let contributions = collect_contributions(events);
    for report in reports {
        let is_named = |batch: &&Contribution| {
            let mut ranges = report
                .batches
                .iter()
                .filter(|range| range.tap == batch.tap && range.stream == batch.epoch);
            ranges.any(|range| (range.start_sequence..range.end_sequence).contains(&batch.sequence))
        };
        let named_batches = contributions.get(&report.hour).into_iter().flatten().filter(is_named);
        let expected: i128 = named_batches.map(|batch| batch.bytes).sum();
        let actual = report.total_bytes
            + report
                .taps
                .iter()
                .map(|tap| tap.withdrawn_bytes - tap.added_bytes)
                .sum::<i128>();
        if actual > expected || (actual < expected && !has_pending_records(report)) {
            let description = format!(
                "{} has {actual} bytes, but names batches with {expected}",
                name_version(report)
            );
            violations.add_violation(Promise::Counting, description);
        }
    }
}

fn collect_contributions(events: &[TimedEvent]) -> BTreeMap<String, Vec<Contribution<'_>>> {
    let mut tap_names = BTreeMap::new();
    let mut hours: BTreeMap<u64, Vec<Contribution>> = BTreeMap::new();
    for TimedEvent { event, .. } in events {
        match event {
            Event::StreamOpened { tap, stream, .. } => _ = tap_names.insert(stream.tap, tap.as_str()),
            &Event::BatchSent {
                stream,
                sequence,
                ref batch,
            } => {
                let tap = tap_names.get(&stream.tap).copied().unwrap_or_default();
                for (start_ms, counters) in &batch.counters {
                    let bytes = counters.total.bytes.cast_signed();
                    hours.entry(*start_ms).or_default().push(Contribution {
                        tap,
                        epoch: stream.epoch,
                        sequence,
                        bytes,
                    });
                }
            }
            _ => {}
        }
    }
    hours
        .into_iter()
        .map(|(start_ms, contributions)| (format_time(start_ms), contributions))
        .collect()
}
