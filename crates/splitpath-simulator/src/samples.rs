//! Reads each link's statement, and compares its intervals with the input.

use crate::scenario::Scenario;
use crate::world::World;
use anyhow::Result;
use splitpath_archive::fetch_result;
use splitpath_control::ControlClient;
use splitpath_control::state::tap_changes::TapChangeKind;
use splitpath_planning::billing::AnnotatedStatementQuery;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, format_time};
use splitpath_report::range::{
    RangeParameters, SampleCoverage, SampleRow, StatementOptions, StatementQuery, parse_utc_time,
};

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

/// No interval may have more bytes than its input. A measured one may lack only withdrawn and refused records.
pub(crate) fn compare_samples(world: &World, scenario: &Scenario) -> Vec<String> {
    let mut differences = Vec::new();
    let taps = &world.processing.state.streams.taps;
    for (tap_index, tap) in scenario.taps.iter().enumerate() {
        let sent_files = scenario.files[tap_index].as_ref().filter(|_| !tap.is_live);
        // A statement omits only the empty intervals of a retired tap.
        let was_retired = (taps.values().filter(|state| state.name == tap.name))
            .flat_map(|state| &state.changes)
            .any(|change| change.kind == TapChangeKind::Retired);
        for time in scenario.interval_bytes[tap_index].keys().copied().map(format_time) {
            if !was_retired && world.samples[tap_index].iter().all(|sample| sample.time != time) {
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
            let must_be_complete = sample.coverage == SampleCoverage::Measured && !is_withdrawn;
            if actual > expected || must_be_complete && actual + refused_bytes < expected {
                differences.push(format!(
                    "the {:?} interval at {} has {actual} bytes of tap {}, but its input has {expected}",
                    sample.coverage, sample.time, tap.name
                ));
            }
        }
    }
    differences
}
