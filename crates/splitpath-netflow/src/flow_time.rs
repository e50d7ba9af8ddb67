//! Converts the many time elements to Unix milliseconds.

use crate::element::Target;
use crate::message::ExportTime;
use crate::template::Values;

const START_TARGETS: [Target; 5] =
    [Target::StartMilliseconds, Target::StartNtp, Target::StartSeconds, Target::StartDelta, Target::StartUptime];
const END_TARGETS: [Target; 5] =
    [Target::EndMilliseconds, Target::EndNtp, Target::EndSeconds, Target::EndDelta, Target::EndUptime];
/// From 1900 to 1970.
const NTP_EPOCH_OFFSET_SECONDS: u32 = 2_208_988_800;

/// The times are not yet checked against the valid range.
pub(crate) struct FlowTimes {
    pub start_ms: u64,
    pub end_ms: u64,
    /// Equal in all records that state the same start. `start_ms` is not, if it is derived from a header in seconds.
    pub stated_start: Option<u64>,
}

#[inline]
pub(crate) fn read_flow_times(values: &Values, export: ExportTime, boot_ms: Option<u64>) -> FlowTimes {
    let uptime_ms = export.uptime_ms.or(boot_ms.map(|boot_ms| export.unix_ms.wrapping_sub(boot_ms) as u32));
    // With no other anchor, the flow is taken to end at the export time.
    let uptime_ms = uptime_ms.or(values.get_integer(Target::EndUptime).map(|end| end as u32));
    let read_time = |[milliseconds, ntp, seconds, delta, uptime]: [Target; 5]| {
        (values.get_integer(milliseconds))
            .or_else(|| values.get_integer(ntp).map(convert_ntp_time))
            .or_else(|| Some(values.get_integer(seconds)?.saturating_mul(1000)))
            .or_else(|| Some(export.unix_ms.saturating_sub(values.get_integer(delta)?.div_ceil(1000))))
            .or_else(|| {
                // The signed difference is right across the wrap after 49.7 days.
                let offset_ms = (values.get_integer(uptime)? as u32).wrapping_sub(uptime_ms?).cast_signed();
                Some(export.unix_ms.saturating_add_signed(offset_ms.into()))
            })
    };
    let (start_ms, duration_ms) = (read_time(START_TARGETS), values.get_integer(Target::DurationMilliseconds));
    let end_ms = (read_time(END_TARGETS).or_else(|| Some(start_ms?.saturating_add(duration_ms?))))
        .unwrap_or(export.unix_ms.max(start_ms.unwrap_or(0)));
    FlowTimes {
        start_ms: start_ms.unwrap_or(end_ms.saturating_sub(duration_ms.unwrap_or(0))),
        end_ms,
        stated_start: values.get_integer(Target::StartUptime).or(start_ms),
    }
}

fn convert_ntp_time(timestamp: u64) -> u64 {
    let seconds = ((timestamp >> 32) as u32).wrapping_sub(NTP_EPOCH_OFFSET_SECONDS);
    // Exporters truncate the binary fraction, so it is rounded to microseconds before it is truncated here.
    let microseconds = (u64::from(timestamp as u32) * 1_000_000 + (1 << 31)) >> 32;
    u64::from(seconds) * 1000 + microseconds / 1000
}
