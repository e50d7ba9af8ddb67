//! Decides when a run has recovered, and checks its result.

use crate::cluster::SimulatedCluster;
use crate::file_tap::SimulatedFiles;
use crate::operator::RELEASE_EVENT;
use crate::reference::{compare_links_with_reference, compare_with_reference};
use crate::samples::compare_samples;
use crate::scenario::Scenario;
use crate::world::World;
use splitpath_history::{Event, Promise, TimedEvent, Violation, check_history, is_shed, is_unjoined, name_version};
use splitpath_record::SourceQuality;
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_report::HourReport;
use splitpath_report::range::parse_utc_time;
use splitpath_tap::TapConfig;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// Describes the first component that has not recovered or finished. Sets `finished_at_ms` once no input is left.
pub(crate) fn find_unfinished_work(cluster: &SimulatedCluster) -> Option<String> {
    if let Some(tap) = cluster.list_unfinished_taps().first() {
        return Some(format!("tap {tap} has not finished"));
    }
    if !cluster.operations.is_empty() {
        return Some(format!(
            "one of the operations {:?} has not finished",
            cluster.scenario.operations
        ));
    }
    let states = cluster.list_running_nodes().map(|(_, node)| node.control.get_state());
    let state = states.max_by_key(|state| state.version).unwrap_or_default();
    let mut world = cluster.world.lock();
    if cluster
        .scenario
        .features
        .disaster
        .is_some_and(|kind| !world.statistics.contains_key(&format!("{kind:?}")))
    {
        return Some("the cluster has not become ready for the disaster".into());
    }
    let member_count = cluster
        .list_running_nodes()
        .filter(|(_, node)| state.membership.is_up(node.control.node_id()))
        .count();
    if member_count + world.destroyed_nodes.len() < cluster.nodes.len() {
        return Some("a node has not rejoined the cluster".into());
    }
    if state.measure_size_bytes() > cluster.scenario.limits.max_state_bytes {
        return Some("the control state still exceeds its budget".into());
    }
    let now_ms = world.now_ms;
    let finished_at_ms = *world.finished_at_ms.get_or_insert(now_ms);
    if world.caught_up_at_ms < finished_at_ms {
        return Some("the reports are not final".into());
    }
    world.are_reports_final = true;
    if let Some(upload) =
        (cluster.scenario.object_store.as_ref()).and_then(|store| store.find_unfinished_upload(&state))
    {
        return Some(upload);
    }
    (world.redundant_at_ms < finished_at_ms).then(|| "redundancy is not restored".into())
}

/// Returns all versions, as the latest read has returned them.
fn get_last_reports(history: &[TimedEvent]) -> &[HourReport] {
    let reads = history.iter().filter_map(|entry| match &entry.event {
        Event::ReportsRead {
            requested_at_ms,
            reports,
        } => Some((*requested_at_ms, &reports[..])),
        _ => None,
    });
    reads
        .max_by_key(|(requested_at_ms, _)| *requested_at_ms)
        .map_or(&[], |(_, reports)| reports)
}

/// The last versions must equal the ground truth, unless they have other rules or the log expired before a correction.
/// The rows of such a run are compared with the reference model alone.
pub(crate) fn list_violations(world: &World, scenario: &Scenario) -> Vec<String> {
    let reports = get_last_reports(&world.history);
    let processing = &world.processing;
    if world.statistics.contains_key(RELEASE_EVENT) || scenario.features.has_destructive_disaster() {
        return list_violations_after_loss(world, scenario);
    }
    let hours = reports.chunk_by(|left, right| left.hour == right.hour);
    let has_shed_labels = hours.filter_map(<[_]>::last).any(is_shed);
    let has_expired = processing.get_floor_ms() > 0;
    let is_true_rules = |text: &Arc<str>| **text == scenario.trace.format_rules();
    let has_other_rules = !processing.schedule.values().all(is_true_rules);
    let mut violations = check_promises(world, scenario);
    if has_other_rules && (has_expired || !scenario.features.restores_true_rules)
        || has_expired && (has_shed_labels || !processing.unjoined_blocks.is_empty())
    {
        violations.retain(|violation| !violation.is_row_difference());
    }
    if scenario.features.has_withdrawals
        || scenario.features.has_moves
        || scenario.features.has_oversized_input
        || has_incomplete_export(world, scenario)
    {
        violations.retain(|violation| violation.promise != Promise::Joining);
    }
    let mut descriptions: Vec<_> = violations.iter().map(ToString::to_string).collect();
    descriptions.extend(compare_with_reference(world, reports));
    descriptions.extend(list_missing_label_notes(world, scenario));
    descriptions.extend(match scenario.features.has_moves {
        true => compare_links_with_reference(world, scenario, reports),
        false => compare_with_input(world, scenario, false),
    });
    if has_shed_labels && !has_expired {
        descriptions.push("the log is retained, but the shed labels are not restored".into());
    }
    let may_expire = scenario.features.has_short_retention || scenario.features.has_total_loss;
    if has_expired && !may_expire && !world.statistics.contains_key("FullDisk") {
        descriptions.push("the log has expired within its retention period and disk budget".into());
    }
    if scenario.features.is_single_failure {
        descriptions.extend(find_missed_deadline(&world.history));
    }
    descriptions
}

fn has_incomplete_export(world: &World, scenario: &Scenario) -> bool {
    (0..scenario.taps.len()).any(|tap_index| {
        has_lost_exporter_state(world, scenario, tap_index) || has_skipped_export(world, scenario, tap_index)
    })
}

/// Whether a tap has continued after a part of its export was refused, past retention or after a withdrawal. The next
/// part then has a sequence gap, and its running totals include bytes of other times.
fn has_skipped_export(world: &World, scenario: &Scenario, tap_index: usize) -> bool {
    let has_refusal = |files: &SimulatedFiles| files.is_export && files.has_refusal.load(Ordering::Relaxed);
    scenario.files[tap_index].as_ref().is_some_and(has_refusal)
        && (world.processing.state.processing.get_joinable_from_ms() > 0 || scenario.resent_ms[tap_index].is_some())
}

/// Whether every copy was destroyed of the templates and running totals that the next file of a tap needs.
fn has_lost_exporter_state(world: &World, scenario: &Scenario, tap_index: usize) -> bool {
    scenario.files[tap_index].as_ref().is_some_and(|files| files.is_export)
        && world
            .processing
            .lost_exporter_states
            .contains(&scenario.taps[tap_index].name)
}

/// Returns the violations of the history, except for versions that only add a loss mark, which `compare_with_input`
/// checks, and those in which a later file makes up for released batches.
fn check_promises(world: &World, scenario: &Scenario) -> Vec<Violation> {
    let expectation = splitpath_history::Expectation {
        allows_skipped_numbers: world.statistics.contains_key("ForceQuorum"),
        ..scenario.expectation.clone()
    };
    let mut violations = check_history(&world.history, &expectation);
    let count_marks = |report: &HourReport| report.taps.iter().map(|row| row.source_quality.loss_marks).sum::<u64>();
    let reports = get_last_reports(&world.history);
    for (previous, report) in reports.iter().zip(reports.iter().skip(1)) {
        // A router is silent between two bursts. If the watermark passes its last message then, the next one lifts a mark.
        let lifts_silence = report.reason == "coverage changed"
            && count_marks(previous) > count_marks(report)
            && lifts_only_silences(world, scenario, previous, report);
        if previous.rows == report.rows && (count_marks(previous) < count_marks(report) || lifts_silence) {
            let prefix = format!("{} is unexpected", name_version(report));
            violations.retain(|violation| !violation.description.starts_with(&prefix));
        }
        if (world.statistics.contains_key(RELEASE_EVENT) || has_incomplete_export(world, scenario))
            && adds_only_file_records(world, scenario, previous, report)
        {
            let description = format!("{} is unexpected: late records", name_version(report));
            violations.retain(|violation| violation.description != description);
        }
    }
    violations
}

/// Whether each tap with fewer marks in `report` than in `previous` is live, and has lost only marks of the cause `silence`.
fn lifts_only_silences(world: &World, scenario: &Scenario, previous: &HourReport, report: &HourReport) -> bool {
    let start_ms = parse_utc_time(&report.hour).expect("a valid time");
    (scenario.taps.iter().zip(&scenario.live_inputs)).all(|(tap, live_input)| {
        let [previous_count, count] = [previous, report].map(|report| {
            let row = report.taps.iter().find(|row| row.tap == tap.name);
            row.map_or(0, |row| row.source_quality.loss_marks)
        });
        previous_count <= count
            || live_input.is_some() && (world.lifted_marks).has_only_silences(&tap.name, start_ms..start_ms + HOUR_MS)
    })
}

/// Whether `report` differs from `previous` by records of file taps whose loss `previous` marks, and by no other bytes.
fn adds_only_file_records(world: &World, scenario: &Scenario, previous: &HourReport, report: &HourReport) -> bool {
    let mut has_file_records = false;
    let is_plausible = |(tap, files): (&TapConfig, &Option<_>)| {
        let [before, after] = [previous, report].map(|report| {
            report
                .taps
                .iter()
                .find(|row| row.tap == tap.name)
                .map_or(0, |row| row.bytes)
        });
        let has_loss = previous
            .taps
            .iter()
            .any(|row| row.tap == tap.name && row.source_quality.has_loss());
        let may_resend = has_loss && files.is_some() && !tap.is_live;
        // A record of an adjacent hour can complete a flow of this one, which changes only the rows.
        has_file_records |= may_resend
            && (before < after || previous.rows != report.rows && adds_late_batch(world, &tap.name, previous, report));
        before == after || before < after && may_resend
    };
    scenario.taps.iter().zip(&scenario.files).all(is_plausible) && has_file_records
}

/// Whether `report` names a batch of `tap` that has late records, and that `previous` does not name.
fn adds_late_batch(world: &World, tap: &str, previous: &HourReport, report: &HourReport) -> bool {
    world.history.iter().any(|entry| {
        let Event::BatchSent {
            stream,
            sequence,
            batch,
        } = &entry.event
        else {
            return false;
        };
        let names_batch = |report: &HourReport| {
            let mut ranges = (report.batches.iter()).filter(|range| range.tap == tap && range.stream == stream.epoch);
            ranges.any(|range| (range.start_sequence..range.end_sequence).contains(sequence))
        };
        world.processing.state.streams.taps[&stream.tap].name == tap
            && batch.counters.values().any(|counters| counters.late_bytes > 0)
            && names_batch(report)
            && !names_batch(previous)
    })
}

/// Flows that lose records can get any label, and a tap whose last batches are lost resumes before them.
fn list_violations_after_loss(world: &World, scenario: &Scenario) -> Vec<String> {
    let mut violations = check_promises(world, scenario);
    let may_resume_early = scenario.features.has_destructive_disaster();
    violations.retain(|Violation { promise, description }| match promise {
        Promise::Saving => !may_resume_early || !description.contains("resumes at"),
        Promise::Counting => description.contains("row sums") || description.contains("has lost bytes"),
        Promise::Joining => false,
        Promise::Publication | Promise::Overload => true,
    });
    let differences = compare_with_input(world, scenario, true);
    violations
        .iter()
        .map(ToString::to_string)
        .chain(differences)
        .chain(list_missing_label_notes(world, scenario))
        .collect()
}

/// Describes each hour whose reclassification was ended by a loss, but whose last version does not say so.
fn list_missing_label_notes(world: &World, scenario: &Scenario) -> impl Iterator<Item = String> {
    let reports = get_last_reports(&world.history);
    BTreeSet::from_iter(scenario.input_bytes.iter().flat_map(BTreeMap::keys).copied())
        .into_iter()
        .filter(|&start_ms| {
            !world
                .processing
                .unreclassified_ms
                .is_disjoint(&(start_ms..start_ms + HOUR_MS).into())
        })
        .map(format_time)
        .filter_map(|hour| reports.iter().rfind(|report| report.hour == hour))
        .filter(|report| {
            !report
                .notes
                .iter()
                .any(|note| note.contains("could not be reclassified"))
        })
        .map(|report| format!("{} has old labels without a note", name_version(report)))
}

/// Whether a tap had to mark a loss in `report` because it could not prove that nothing is lost.
fn is_proof_missing(world: &World, tap: &TapConfig, report: &HourReport) -> bool {
    let rows = get_last_reports(&world.history).iter().flat_map(|report| &report.taps);
    let has_only_listening_gaps = rows.filter(|row| row.tap == tap.name).all(|row| {
        !SourceQuality {
            listening_gaps: 0,
            loss_marks: 0,
            ..row.source_quality
        }
        .has_loss()
    });
    // Two former disks of one machine can have been both holders of a batch.
    let has_lost_holders = world.statistics.get("EmptyDisk") >= Some(&2)
        && report
            .notes
            .iter()
            .any(|note| note.contains(&format!("the last batches that tap {:?}", tap.name)));
    // A full spool delays the datagram whose sequence number would disprove a listening gap.
    has_only_listening_gaps && (has_lost_holders || world.full_spool_taps.contains(&tap.name))
}

/// Sums the input of a tap in the hour at `hour_ms`, once for each withdrawal that covers it, up to `max_count` times.
fn sum_withdrawable_bytes(
    world: &World,
    scenario: &Scenario,
    tap_index: usize,
    hour_ms: u64,
    max_count: usize,
) -> i128 {
    let taps = &world.processing.state.streams.taps;
    let requests = (world.processing.withdrawals.entries.iter())
        .map(|withdrawal| &withdrawal.request)
        .filter(|request| taps[&request.tap].name == scenario.taps[tap_index].name);
    let multiply_bytes = |(start_ms, byte_count): (&u64, &i128)| {
        let covering = requests.clone().filter(|request| request.time_ms.contains(start_ms));
        byte_count * covering.take(max_count).count() as i128
    };
    let intervals = scenario.interval_bytes[tap_index].range(hour_ms..hour_ms + HOUR_MS);
    intervals.map(multiply_bytes).sum()
}

/// Sums the bytes of a tap in `time_ms` that were released or reported as undecodable, and whose interval was withdrawn
/// afterwards. They are neither counted, withdrawn nor marked.
fn sum_lifted_bytes(world: &World, scenario: &Scenario, tap_index: usize, time_ms: Range<u64>) -> i128 {
    let tap = world.processing.state.streams.find_tap(&scenario.taps[tap_index].name);
    let is_withdrawn = |start_ms: u64, withdrawal_count: usize| {
        let mut later = world.processing.withdrawals.entries.iter().skip(withdrawal_count);
        time_ms.contains(&start_ms)
            && later.any(|entry| Some(entry.request.tap) == tap && entry.request.time_ms.contains(&start_ms))
    };
    let released_bytes: i128 = (world.released_blocks.iter())
        .filter(|((stream, _, _), block)| {
            Some(stream.tap) == tap && is_withdrawn(block.start_ms, block.withdrawal_count)
        })
        .map(|(_, block)| block.byte_count)
        .sum();
    let files = scenario.files[tap_index].as_ref();
    released_bytes + files.map_or(0, |files| files.sum_undecoded_bytes(is_withdrawn))
}

/// No tap may have more bytes in an hour than its input. It may have fewer only if the hour's last version marks a loss
/// of that tap, and only if `is_loss_expected` or a proof is missing may it mark one.
fn compare_with_input(world: &World, scenario: &Scenario, is_loss_expected: bool) -> Vec<String> {
    let reports = get_last_reports(&world.history);
    let mut differences = compare_samples(world, scenario);
    for (tap_index, config @ TapConfig { name: tap, .. }) in scenario.taps.iter().enumerate() {
        let input_bytes = &scenario.input_bytes[tap_index];
        let is_loss_expected = is_loss_expected
            || has_lost_exporter_state(world, scenario, tap_index)
            || has_skipped_export(world, scenario, tap_index);
        let sent_files = scenario.files[tap_index].as_ref().filter(|_| !config.is_live);
        if !is_loss_expected {
            differences.extend(world.derived_marks.list_unexpected_marks(tap));
        }
        for (&start_ms, &expected) in input_bytes {
            let hour = format_time(start_ms);
            let report = reports.iter().rfind(|report| report.hour == hour);
            let row = report.and_then(|report| report.taps.iter().find(|row| row.tap == *tap));
            let counted_bytes = row.map_or(0, |row| row.bytes);
            let withdrawn_bytes = row.map_or(0, |row| row.withdrawn_bytes);
            let sum_withdrawable = |max_count| sum_withdrawable_bytes(world, scenario, tap_index, start_ms, max_count);
            // A later file sends withdrawn records again, and each withdrawal can then take them once more.
            let is_file_tap = sent_files.is_some();
            let max_withdrawn_bytes = sum_withdrawable(if is_file_tap { usize::MAX } else { 1 });
            if withdrawn_bytes > max_withdrawn_bytes {
                differences.push(format!(
                    "{hour} has {withdrawn_bytes} withdrawn bytes of tap {tap}, expected at most {max_withdrawn_bytes}"
                ));
            }
            let mut actual = counted_bytes + withdrawn_bytes.min(sum_withdrawable(1));
            if is_file_tap {
                actual = actual.min(expected).max(counted_bytes);
            }
            let derived_count = world.derived_marks.count_intervals(tap, start_ms..start_ms + HOUR_MS);
            let remove_derived_marks = |mut quality: SourceQuality| {
                quality.loss_marks = quality.loss_marks.saturating_sub(derived_count);
                // A marked interval also states the counters of its filled gaps. `list_unexpected_marks` finds an open one.
                if derived_count > 0 {
                    quality.without_unmarked_gaps()
                } else {
                    quality
                }
            };
            let loss = (row.map(|row| remove_derived_marks(row.source_quality))).filter(|quality| quality.has_loss());
            let may_mark_loss =
                is_loss_expected || report.is_some_and(|report| is_proof_missing(world, config, report));
            // Their commands have failed with the cause. `compare_with_files` checks what sending all files again gives.
            let refused_bytes = (sent_files.filter(|_| is_loss_expected))
                .map_or(0, |files| files.sum_unsent_bytes(start_ms..start_ms + HOUR_MS));
            let lifted_bytes = sum_lifted_bytes(world, scenario, tap_index, start_ms..start_ms + HOUR_MS)
                .min((sum_withdrawable(1) - withdrawn_bytes).max(0));
            if actual > expected || (actual + refused_bytes + lifted_bytes < expected && loss.is_none()) {
                differences.push(format!(
                    "{hour} has {actual} bytes of tap {tap}, but its input has {expected}"
                ));
            } else if let Some(loss) = loss.filter(|_| !may_mark_loss) {
                differences.push(format!("{hour} marks a loss of tap {tap}: {loss:?}"));
            }
        }
    }
    differences
}

/// After a tap has sent all its files again, each record counts once, whatever was withdrawn or lost before. Only past
/// retention, beside live input or without the exporter state may a file be refused.
pub(crate) fn compare_with_files(world: &mut World, scenario: &Scenario) -> Vec<String> {
    let mut differences = Vec::new();
    for (tap_index, refusal_count) in world.refusal_counts.clone() {
        let TapConfig { name, is_live, .. } = &scenario.taps[tap_index];
        let outcome = if refusal_count > 0 {
            "refused files"
        } else {
            "resent files"
        };
        world.count_event(outcome);
        if scenario.files[tap_index].as_ref().is_some_and(|files| files.is_export) {
            for earlier in ["WithdrawRecords", "Restore", "takeover", RELEASE_EVENT] {
                if world.statistics.contains_key(earlier) {
                    world.count_event(&format!("{outcome} with running totals after {earlier}"));
                }
            }
            world.count_event(&format!("{outcome} with running totals"));
        }
        if refusal_count > 0
            && !is_live
            && !has_lost_exporter_state(world, scenario, tap_index)
            && world.processing.state.processing.get_joinable_from_ms() == 0
        {
            differences.push(format!(
                "{refusal_count} files of tap {name} were refused within retention"
            ));
        }
        for (&start_ms, &expected) in &scenario.input_bytes[tap_index] {
            let hour = format_time(start_ms);
            let report = get_last_reports(&world.history)
                .iter()
                .rfind(|report| report.hour == hour);
            let row = report.and_then(|report| report.taps.iter().find(|row| row.tap == *name));
            let actual = row.map_or(0, |row| row.bytes);
            if actual > expected || actual < expected && refusal_count == 0 {
                differences.push(format!(
                    "{hour} has {actual} bytes of tap {name}, but its resent files have {expected}"
                ));
            }
        }
    }
    differences
}

fn find_missed_deadline(history: &[TimedEvent]) -> Option<String> {
    const MAX_SAVE_LATENCY_MS: u64 = 500;
    const MAX_REPORT_LATENCY_MS: u64 = 15_000;
    let final_reports = get_last_reports(history);
    let mut sent_at_ms = BTreeMap::new();
    let mut last_save_ms = 0;
    for TimedEvent { time_ms, event } in history {
        match event {
            Event::BatchSent { stream, sequence, .. } => _ = sent_at_ms.insert((stream, sequence), time_ms),
            Event::BatchSaved { stream, sequence } => {
                last_save_ms = *time_ms;
                let latency_ms = time_ms - sent_at_ms[&(stream, sequence)];
                if latency_ms > MAX_SAVE_LATENCY_MS {
                    return Some(format!(
                        "saving batch {sequence} of stream {stream} took {latency_ms} ms"
                    ));
                }
            }
            _ => {}
        }
    }
    let is_final =
        |entry: &&TimedEvent| matches!(&entry.event, Event::ReportsRead { reports, .. } if reports == final_reports);
    let latency_ms = history.iter().find(is_final)?.time_ms.saturating_sub(last_save_ms);
    (latency_ms > MAX_REPORT_LATENCY_MS).then(|| format!("the report followed the last watermark by {latency_ms} ms"))
}

/// Counts the versions that show which features have taken effect.
pub(crate) fn count_versions(history: &[TimedEvent]) -> [(&'static str, u64); 3] {
    let count_reports = |predicate: fn(&HourReport) -> bool| {
        get_last_reports(history)
            .iter()
            .filter(|report| predicate(report))
            .count() as u64
    };
    [
        ("corrected versions", count_reports(|report| report.version > 1)),
        ("shed versions", count_reports(is_shed)),
        ("unjoined versions", count_reports(is_unjoined)),
    ]
}
