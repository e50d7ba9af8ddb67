//! Converts the many time elements to Unix milliseconds.

use super::columns::{FlowColumns, Rejections};
use crate::element::Target;
use crate::message::ExportTime;
use crate::values::{CHUNK_ROW_COUNT, ColumnValue, GROUP_ROW_COUNT, RowChunk, Values};
use splitpath_record::RecordColumns;
use splitpath_record::time::{MAX_TIME_MS, MIN_TIME_MS};

const START_TARGETS: [Target; 5] = [
    Target::StartMilliseconds,
    Target::StartNtp,
    Target::StartTimeval,
    Target::StartSeconds,
    Target::StartDelta,
];
const END_TARGETS: [Target; 5] = [
    Target::EndMilliseconds,
    Target::EndNtp,
    Target::EndTimeval,
    Target::EndSeconds,
    Target::EndDelta,
];
/// From 1900 to 1970.
const NTP_EPOCH_OFFSET_SECONDS: u32 = 2_208_988_800;

/// Exporters that see packets out of order, or read two clocks, can end a flow slightly before its start.
pub(super) const MAX_INVERSION_MS: u64 = 60_000;
/// The clocks of a line card and of the exporting process can differ by less than this.
const MAX_FUTURE_MS: u64 = 5 * 60_000;

#[inline(always)]
pub(super) fn are_times_valid(start_ms: u64, end_ms: u64) -> bool {
    (MIN_TIME_MS <= start_ms) & (start_ms <= end_ms) & (end_ms < MAX_TIME_MS)
}

/// `boot_ms` is the boot time from the exporter's options.
#[inline(always)]
pub(super) fn read_times(chunk: &RowChunk, export: ExportTime, boot_ms: Option<u64>, columns: &mut FlowColumns) {
    let row_count = chunk.get_padded_row_count();
    let stated_starts = &mut columns.stated_starts;
    let starts_ms = &mut columns.records.start_ms;
    let ends_ms = &mut columns.records.end_ms;
    let has_ends = read_absolute_times(chunk, END_TARGETS, export, ends_ms)
        || read_uptimes(chunk, Target::EndUptime, export, boot_ms, ends_ms);
    let has_starts = read_absolute_times(chunk, START_TARGETS, export, stated_starts)
        || match chunk.has_target(Target::EndUptime) {
            true => subtract_ages(chunk, ends_ms, stated_starts),
            false => read_uptimes(chunk, Target::StartUptime, export, boot_ms, stated_starts),
        };
    if !has_ends {
        derive_ends(chunk, has_starts.then_some(stated_starts), export, ends_ms);
    }
    if has_starts {
        chunk.fill_groups(starts_ms, |group, lane| stated_starts[group * GROUP_ROW_COUNT + lane]);
    } else {
        if !chunk.read_or_zero(Target::DurationMilliseconds, starts_ms, u64::from_field) {
            convert_times(chunk, Target::DurationMicroseconds, starts_ms, |duration| {
                duration / 1000
            });
        }
        (0..row_count).for_each(|index| starts_ms[index] = ends_ms[index].saturating_sub(starts_ms[index]));
    }
    columns.has_starts = chunk.read_values(Target::StartUptime, stated_starts, u64::from_field) || has_starts;
    if chunk.merge_bits(|index| u64::from(!are_times_valid(starts_ms[index], ends_ms[index])).wrapping_neg()) != 0 {
        repair_times(&mut starts_ms[..chunk.row_count()], ends_ms, &mut columns.rejections);
    }
}

#[inline(never)]
fn derive_ends(chunk: &RowChunk, starts_ms: Option<&[u64; CHUNK_ROW_COUNT]>, export: ExportTime, ends_ms: &mut [u64]) {
    for (index, end_ms) in ends_ms[..chunk.get_padded_row_count()].iter_mut().enumerate() {
        let values = chunk.get_row(index);
        let start_ms = starts_ms.map(|starts_ms| starts_ms[index]);
        *end_ms = match start_ms.zip(get_duration_ms(values)) {
            Some((start_ms, duration_ms)) => start_ms.saturating_add(duration_ms),
            None => values
                .get_integer(Target::EventTime)
                .or_else(|| values.get_integer(Target::EventNtp).map(convert_ntp_time))
                .or_else(|| Some(values.get_integer(Target::EventSeconds)?.saturating_mul(1000)))
                .unwrap_or(export.unix_ms)
                .max(start_ms.unwrap_or(0)),
        };
    }
}

#[cold]
fn repair_times(starts_ms: &mut [u64], ends_ms: &[u64], rejections: &mut Rejections) {
    for (index, (start_ms, &end_ms)) in starts_ms.iter_mut().zip(ends_ms).enumerate() {
        if start_ms.wrapping_sub(end_ms) <= MAX_INVERSION_MS {
            *start_ms = end_ms;
        }
        if !are_times_valid(*start_ms, end_ms) {
            let cause = format!("expected start <= end in the years 2000 to 2099, got {start_ms} and {end_ms} Unix ms");
            rejections.reject_row(index, &cause);
        }
    }
}

#[inline(always)]
fn read_absolute_times(chunk: &RowChunk, targets: [Target; 5], export: ExportTime, times_ms: &mut [u64]) -> bool {
    let [milliseconds, ntp, timeval, seconds, delta] = targets;
    chunk.read_values(milliseconds, times_ms, u64::from_field)
        || chunk.has_target(ntp) && convert_times(chunk, ntp, times_ms, convert_ntp_time)
        || chunk.has_target(timeval) && read_timevals(chunk, timeval, times_ms)
        || chunk.has_target(seconds) && convert_times(chunk, seconds, times_ms, |time| time.saturating_mul(1000))
        || chunk.has_target(delta)
            && convert_times(chunk, delta, times_ms, |age| {
                export.unix_ms.saturating_sub(age.div_ceil(1000))
            })
}

#[inline(never)]
fn convert_times(chunk: &RowChunk, target: Target, times_ms: &mut [u64], convert: impl Fn(u64) -> u64) -> bool {
    chunk.read_column(target, times_ms, |field, time_ms| {
        *time_ms = convert(field.to_integer())
    })
}

#[inline(never)]
fn read_timevals(chunk: &RowChunk, target: Target, times_ms: &mut [u64]) -> bool {
    chunk.read_column(target, times_ms, |field, time_ms| {
        let timeval = field.as_bytes().try_into().map_or(0, u128::from_be_bytes);
        *time_ms = ((timeval >> 64) as u64)
            .saturating_mul(1000)
            .saturating_add(timeval as u64 / 1000);
    })
}

fn get_duration_ms(values: Values) -> Option<u64> {
    (values.get_integer(Target::DurationMilliseconds))
        .or_else(|| Some(values.get_integer(Target::DurationMicroseconds)? / 1000))
}

/// Returns whether the rows have their ends only in an uptime that nothing relates to the export time.
#[inline(always)]
pub(super) fn lacks_boot_time(chunk: &RowChunk, export: ExportTime, boot_ms: Option<u64>) -> bool {
    chunk.has_target(Target::EndUptime)
        && export.uptime_ms.is_none()
        && boot_ms.is_none()
        && !END_TARGETS
            .iter()
            .chain([&Target::BootTime])
            .any(|&target| chunk.has_target(target))
}

/// Returns whether nothing but the export time dates the rows.
#[inline(always)]
pub(super) fn lacks_times(chunk: &RowChunk) -> bool {
    use Target::*;
    let others = [StartUptime, EndUptime, EventTime, EventNtp, EventSeconds];
    let targets = [START_TARGETS, END_TARGETS, others];
    !(targets.as_flattened().iter()).fold(false, |has_any, &target| has_any | chunk.has_target(target))
}

/// Makes estimates of the rows whose stated end is long after `now_ms`. Returns the longest duration of those.
#[inline(always)]
pub(super) fn mark_future_rows(chunk: &RowChunk, now_ms: u64, records: &mut RecordColumns) -> Option<u64> {
    let is_future = |index: usize| records.end_ms[index] > now_ms + MAX_FUTURE_MS;
    if chunk.merge_bits(|index| u64::from(is_future(index)).wrapping_neg()) == 0
        || !END_TARGETS
            .iter()
            .chain([&Target::EndUptime])
            .any(|&target| chunk.has_target(target))
    {
        return None;
    }
    std::hint::cold_path();
    let mark_row = |index: usize| {
        (records.is_estimate[index], records.is_estimate[CHUNK_ROW_COUNT + index]) = (true, true);
        records.end_ms[index].saturating_sub(records.start_ms[index])
    };
    (0..chunk.row_count())
        .filter(|&index| is_future(index))
        .map(mark_row)
        .max()
}

/// Returns false if the template lacks `target`, or nothing relates its uptimes to the export time.
#[inline(always)]
fn read_uptimes(
    chunk: &RowChunk,
    target: Target,
    export: ExportTime,
    boot_ms: Option<u64>,
    times_ms: &mut [u64],
) -> bool {
    let to_export_uptime = |boot_ms: u64| export.unix_ms.wrapping_sub(boot_ms) as u32;
    let common_uptime = export.uptime_ms.or(boot_ms.map(to_export_uptime));
    let has_anchor = common_uptime.is_some() || chunk.has_target(Target::BootTime) || target == Target::EndUptime;
    if !has_anchor || !chunk.read_values(target, times_ms, u64::from_field) {
        return false;
    }
    let mut export_uptimes = [common_uptime.unwrap_or(0); CHUNK_ROW_COUNT];
    if common_uptime.is_none() {
        // With no other anchor, the flow is taken to end at the export time.
        chunk.read_values(target, &mut export_uptimes, u32::from_field);
    }
    if export.uptime_ms.is_none() {
        chunk.read_column(Target::BootTime, &mut export_uptimes, |field, export_uptime| {
            if let boot_ms @ 1.. = field.to_integer() {
                *export_uptime = to_export_uptime(boot_ms);
            }
        });
    }
    for (time_ms, export_uptime) in times_ms[..chunk.get_padded_row_count()].iter_mut().zip(&export_uptimes) {
        // The signed difference is right across the wrap after 49.7 days.
        let offset_ms = (*time_ms as u32).wrapping_sub(*export_uptime).cast_signed();
        *time_ms = export.unix_ms.saturating_add_signed(offset_ms.into());
    }
    true
}

/// Derives the starts from the difference of the two uptimes. Returns false if the template has no start in uptime.
#[inline(always)]
fn subtract_ages(chunk: &RowChunk, ends_ms: &[u64], starts_ms: &mut [u64]) -> bool {
    let mut start_uptimes = [0; CHUNK_ROW_COUNT];
    let mut end_uptimes = [0; CHUNK_ROW_COUNT];
    let has_starts = chunk.read_values(Target::StartUptime, &mut start_uptimes, u32::from_field);
    chunk.read_values(Target::EndUptime, &mut end_uptimes, u32::from_field);
    for index in 0..chunk.get_padded_row_count() {
        // The age is unsigned, because a flow can be older than half of the uptime's range.
        let shifted_age_ms = end_uptimes[index]
            .wrapping_add(MAX_INVERSION_MS as u32)
            .wrapping_sub(start_uptimes[index]);
        starts_ms[index] = ends_ms[index]
            .saturating_add(MAX_INVERSION_MS)
            .saturating_sub(shifted_age_ms.into());
    }
    has_starts
}

pub(super) fn convert_ntp_time(timestamp: u64) -> u64 {
    let seconds = ((timestamp >> 32) as u32).wrapping_sub(NTP_EPOCH_OFFSET_SECONDS);
    // Exporters truncate the binary fraction, so it is rounded to microseconds before it is truncated here.
    let microseconds = (u64::from(timestamp as u32) * 1_000_000 + (1 << 31)) >> 32;
    u64::from(seconds) * 1000 + microseconds / 1000
}
