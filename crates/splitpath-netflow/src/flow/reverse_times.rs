//! Reads the times that a two-way record states for its reverse half (RFC 5103).

use super::columns::FlowColumns;
use super::times::{MAX_INVERSION_MS, are_times_valid, convert_ntp_time};
use crate::element::Target;
use crate::message::ExportTime;
use crate::values::{CHUNK_ROW_COUNT, RowChunk, Values};

/// In milliseconds, in NTP format, in seconds, before the export, and in uptime.
type TimeTargets = [Target; 5];

const START_TARGETS: TimeTargets = [
    Target::ReverseStartMilliseconds,
    Target::ReverseStartNtp,
    Target::ReverseStartSeconds,
    Target::ReverseStartDelta,
    Target::ReverseStartUptime,
];
const END_TARGETS: TimeTargets = [
    Target::ReverseEndMilliseconds,
    Target::ReverseEndNtp,
    Target::ReverseEndSeconds,
    Target::ReverseEndDelta,
    Target::ReverseEndUptime,
];
const OTHER_TARGETS: [Target; 5] = [
    Target::ReverseDurationMilliseconds,
    Target::ReverseDurationMicroseconds,
    Target::ReverseEventTime,
    Target::ReverseEventNtp,
    Target::ReverseEventSeconds,
];

#[inline(always)]
pub(super) fn has_reverse_times(chunk: &RowChunk) -> bool {
    let targets = [START_TARGETS, END_TARGETS, OTHER_TARGETS];
    (targets.as_flattened().iter()).fold(false, |has_any, &target| has_any | chunk.has_target(target))
}

/// Replaces the times that the reverse halves have taken from the forward ones. `boot_ms` is from the exporter's options.
#[inline(never)]
pub(super) fn read_reverse_times(
    chunk: &RowChunk,
    export: ExportTime,
    boot_ms: Option<u64>,
    columns: &mut FlowColumns,
) {
    let records = &mut columns.records;
    for values in chunk.iter_rows() {
        let index = CHUNK_ROW_COUNT + values.index;
        if records.byte_counts[index] | records.packet_counts[index] == 0 {
            continue;
        }
        let forward_ms = [records.start_ms[index], records.end_ms[index]];
        let boot_ms = get_nonzero(values, Target::BootTime).or(boot_ms);
        let uptime_anchor = (values
            .get_integer(Target::EndUptime)
            .map(|uptime_ms| (forward_ms[1], uptime_ms)))
        .or(boot_ms.map(|boot_ms| (export.unix_ms, export.unix_ms.wrapping_sub(boot_ms))));
        let [start_ms, end_ms] =
            [START_TARGETS, END_TARGETS].map(|targets| read_time(values, targets, export, uptime_anchor));
        let end_ms = end_ms.or_else(|| read_event_time(values));
        let duration_ms = (values.get_integer(Target::ReverseDurationMilliseconds))
            .or_else(|| Some(values.get_integer(Target::ReverseDurationMicroseconds)? / 1000));
        let [mut start_ms, end_ms] = complete_times([start_ms, end_ms], duration_ms, forward_ms);
        if start_ms.wrapping_sub(end_ms) <= MAX_INVERSION_MS {
            start_ms = end_ms;
        }
        if !are_times_valid(start_ms, end_ms) {
            let cause = format!(
                "expected a reverse start <= end in the years 2000 to 2099, got {start_ms} and {end_ms} Unix ms"
            );
            columns.rejections.reject_row(values.index, &cause);
        }
        (records.start_ms[index], records.end_ms[index]) = (start_ms, end_ms);
    }
}

/// Returns the start and the end. What neither `stated_ms` nor `duration_ms` gives comes from `forward_ms`.
fn complete_times(stated_ms: [Option<u64>; 2], duration_ms: Option<u64>, forward_ms: [u64; 2]) -> [u64; 2] {
    match (stated_ms, duration_ms) {
        ([Some(start_ms), Some(end_ms)], _) => [start_ms, end_ms],
        ([None, Some(end_ms)], Some(duration_ms)) => [end_ms.saturating_sub(duration_ms), end_ms],
        ([None, Some(end_ms)], None) => [forward_ms[0].min(end_ms), end_ms],
        ([start_ms, None], _) => {
            let start_ms = start_ms.unwrap_or(forward_ms[0]);
            let end_ms = duration_ms.map(|duration_ms| start_ms.saturating_add(duration_ms));
            [start_ms, end_ms.unwrap_or(forward_ms[1].max(start_ms))]
        }
    }
}

/// An absolute time of 0 states nothing.
fn get_nonzero(values: Values, target: Target) -> Option<u64> {
    values.get_integer(target).filter(|&value| value > 0)
}

fn read_absolute_time(values: Values, [milliseconds, ntp, seconds]: [Target; 3]) -> Option<u64> {
    get_nonzero(values, milliseconds)
        .or_else(|| get_nonzero(values, ntp).map(convert_ntp_time))
        .or_else(|| Some(get_nonzero(values, seconds)?.saturating_mul(1000)))
}

fn read_event_time(values: Values) -> Option<u64> {
    let [_, _, targets @ ..] = OTHER_TARGETS;
    read_absolute_time(values, targets)
}

/// `uptime_anchor` is a Unix time, and the uptime at that time.
fn read_time(
    values: Values,
    targets: TimeTargets,
    export: ExportTime,
    uptime_anchor: Option<(u64, u64)>,
) -> Option<u64> {
    let [absolute @ .., delta, uptime] = targets;
    let convert_uptime = || {
        let (anchor_ms, anchor_uptime_ms) = uptime_anchor?;
        // The signed difference is right across the wrap after 49.7 days.
        let offset_ms = get_nonzero(values, uptime)?.wrapping_sub(anchor_uptime_ms) as i32;
        Some(anchor_ms.saturating_add_signed(offset_ms.into()))
    };
    read_absolute_time(values, absolute)
        .or_else(|| Some(export.unix_ms.saturating_sub(values.get_integer(delta)?.div_ceil(1000))))
        .or_else(convert_uptime)
}
