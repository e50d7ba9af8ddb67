//! Reads each link's statement, and compares its intervals with the input.

use crate::scenario::Scenario;
use crate::world::World;
use anyhow::Result;
use splitpath_archive::fetch_result;
use splitpath_control::ControlClient;
use splitpath_history::Event;
use splitpath_planning::billing::AnnotatedStatementQuery;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down, format_time};
use splitpath_report::range::{
    RangeParameters, SampleCoverage, SampleRow, StatementOptions, StatementQuery, parse_utc_time,
};
use std::collections::{BTreeMap, BTreeSet};

/// Returns the samples from the first to the last hour with input, by tap index.
pub(crate) async fn fetch_samples(client: &ControlClient, scenario: &Scenario) -> Result<Vec<Vec<SampleRow>>> {
    let hours_ms = scenario.input_bytes.iter().flat_map(|hours| hours.keys().copied());
    let range = RangeParameters {
        from: hours_ms.clone().min().map(format_time),
        to: hours_ms.max().map(|hour_ms| format_time(hour_ms + HOUR_MS)),
        ..RangeParameters::default()
    };
    let mut samples = Vec::new();
    for tap in &scenario.taps {
        let query = StatementQuery {
            range: range.clone(),
            options: StatementOptions {
                link: Some(tap.name.clone()),
                samples: true,
                ..StatementOptions::default()
            },
        };
        let statement = fetch_result(client, AnnotatedStatementQuery(query)).await?;
        samples.push(statement.samples.expect("the query asks for samples"));
    }
    Ok(samples)
}

/// Sums the saved bytes of the tap `name` that no withdrawal covers, by the start of their interval.
fn sum_remaining_bytes(world: &World, name: &str) -> BTreeMap<u64, i128> {
    let tap = world.processing.state.streams.find_tap(name);
    let saved_batches = world.history.iter().filter_map(|entry| match entry.event {
        Event::BatchSaved { stream, sequence } if Some(stream.tap) == tap => Some((stream, sequence)),
        _ => None,
    });
    let withdrawals = &world.processing.withdrawals.entries;
    let mut interval_bytes = BTreeMap::new();
    for (stream, sequence) in BTreeSet::from_iter(saved_batches) {
        for block in &world.batches[&(stream, sequence)].header.blocks {
            let start_ms = align_down(block.slice_start_ms, INTERVAL_MS);
            if !withdrawals
                .iter()
                .any(|entry| entry.has_block(stream, sequence, start_ms))
            {
                *interval_bytes.entry(start_ms).or_default() += block.counters.bytes.cast_signed();
            }
        }
    }
    interval_bytes
}

/// No interval may have more bytes than its input. A measured one may lack only withdrawn and refused records.
pub(crate) fn compare_samples(world: &World, scenario: &Scenario) -> Vec<String> {
    let mut differences = Vec::new();
    let taps = &world.processing.state.streams.taps;
    for (tap_index, tap) in scenario.taps.iter().enumerate() {
        let sent_files = scenario.files[tap_index].as_ref().filter(|_| !tap.is_live);
        let remaining_bytes = sum_remaining_bytes(world, &tap.name);
        // The operator restores a tap from the time of its retirement, so no interval is outside the link's life.
        for time in scenario.interval_bytes[tap_index].keys().copied().map(format_time) {
            if world.samples[tap_index].iter().all(|sample| sample.time != time) {
                differences.push(format!(
                    "the statement of tap {} lacks the interval at {time}",
                    tap.name
                ));
            }
        }
        for sample in &world.samples[tap_index] {
            let start_ms = parse_utc_time(&sample.time).expect("a sample has a valid time");
            let actual = sample.in_bytes + sample.out_bytes + sample.unknown_direction_bytes;
            let expected = scenario.interval_bytes[tap_index].get(&start_ms).copied().unwrap_or(0);
            let is_withdrawn = (world.processing.withdrawals.entries.iter())
                .any(|entry| taps[&entry.request.tap].name == tap.name && entry.request.time_ms.contains(&start_ms));
            let refused_bytes = sent_files.map_or(0, |files| files.sum_unsent_bytes(start_ms..start_ms + INTERVAL_MS));
            let min_bytes = if is_withdrawn {
                remaining_bytes.get(&start_ms).copied().unwrap_or(0)
            } else {
                expected - refused_bytes
            };
            let is_unproven = world.derived_marks.count_intervals(&tap.name, start_ms..start_ms + 1) > 0;
            let has_no_loss = sample.coverage == SampleCoverage::Measured || is_unproven;
            if actual > expected || has_no_loss && actual < min_bytes {
                differences.push(format!(
                    "the {:?} interval at {} has {actual} bytes of tap {}, expected {min_bytes} to {expected}",
                    sample.coverage, sample.time, tap.name
                ));
            }
        }
    }
    differences
}
