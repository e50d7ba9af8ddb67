//! Converts the many time elements to Unix milliseconds.

use crate::element::Target;
use crate::message::ExportTime;
use crate::values::Values;
use splitpath_record::time::{MAX_TIME_MS, MIN_TIME_MS};

const START_TARGETS: [Target; 4] = [
    Target::StartMilliseconds,
    Target::StartNtp,
    Target::StartSeconds,
    Target::StartDelta,
];
const END_TARGETS: [Target; 4] = [
    Target::EndMilliseconds,
    Target::EndNtp,
    Target::EndSeconds,
    Target::EndDelta,
];
/// From 1900 to 1970.
const NTP_EPOCH_OFFSET_SECONDS: u32 = 2_208_988_800;

/// Exporters that see packets out of order, or read two clocks, can end a flow slightly before its start.
const MAX_INVERSION_MS: u64 = 60_000;

/// The times are not yet checked against the valid range.
pub(crate) struct FlowTimes {
    pub start_ms: u64,
    pub end_ms: u64,
    /// Equal in all records that state the same start. `start_ms` is not, if it is derived from a header in seconds.
    pub stated_start: Option<u64>,
}

impl FlowTimes {
    #[inline]
    pub fn is_valid(&self) -> bool {
        MIN_TIME_MS <= self.start_ms && self.start_ms <= self.end_ms && self.end_ms < MAX_TIME_MS
    }
}

/// `boot_ms` is the boot time from the exporter's options.
#[inline(always)]
pub(crate) fn read_flow_times(values: Values, export: ExportTime, boot_ms: Option<u64>) -> FlowTimes {
    let (start_uptime, end_uptime) = (
        values.get_integer(Target::StartUptime),
        values.get_integer(Target::EndUptime),
    );
    let boot_ms = values
        .get_integer(Target::BootTime)
        .filter(|&boot_ms| boot_ms > 0)
        .or(boot_ms);
    let convert_uptime = move |uptime: u64| {
        let export_uptime = export
            .uptime_ms
            .or(boot_ms.map(|boot_ms| export.unix_ms.wrapping_sub(boot_ms) as u32));
        // With no other anchor, the flow is taken to end at the export time.
        let export_uptime = export_uptime.or(end_uptime.map(|end| end as u32))?;
        // The signed difference is right across the wrap after 49.7 days.
        Some(
            export
                .unix_ms
                .saturating_add_signed((uptime as u32).wrapping_sub(export_uptime).cast_signed().into()),
        )
    };
    let end_ms = read_absolute_time(values, END_TARGETS, export).or_else(|| convert_uptime(end_uptime?));
    let start_ms = read_absolute_time(values, START_TARGETS, export).or_else(|| match end_uptime.zip(end_ms) {
        // The age is unsigned, because a flow can be older than half of the uptime's range.
        Some((end_uptime, end_ms)) => {
            let shifted_age_ms = end_uptime.wrapping_sub(start_uptime?).wrapping_add(MAX_INVERSION_MS) as u32;
            Some(
                end_ms
                    .saturating_add(MAX_INVERSION_MS)
                    .saturating_sub(shifted_age_ms.into()),
            )
        }
        None => convert_uptime(start_uptime?),
    });
    let duration_ms = values.get_integer(Target::DurationMilliseconds);
    let event_ms = values.get_integer(Target::EventTime);
    let end_ms = end_ms
        .or_else(|| Some(start_ms?.saturating_add(duration_ms?)))
        .unwrap_or_else(|| event_ms.unwrap_or(export.unix_ms).max(start_ms.unwrap_or(0)));
    FlowTimes {
        start_ms: match start_ms {
            Some(start_ms) if start_ms.wrapping_sub(end_ms) <= MAX_INVERSION_MS => end_ms,
            Some(start_ms) => start_ms,
            None => end_ms.saturating_sub(duration_ms.unwrap_or(0)),
        },
        end_ms,
        stated_start: start_uptime.or(start_ms),
    }
}

#[inline(always)]
fn read_absolute_time(values: Values, targets: [Target; 4], export: ExportTime) -> Option<u64> {
    let [milliseconds, ntp, seconds, delta] = targets;
    if values.has_target(milliseconds) {
        values.get_integer(milliseconds)
    } else if values.has_target(ntp) {
        values.get_integer(ntp).map(convert_ntp_time)
    } else if values.has_target(seconds) {
        Some(values.get_integer(seconds)?.saturating_mul(1000))
    } else {
        Some(export.unix_ms.saturating_sub(values.get_integer(delta)?.div_ceil(1000)))
    }
}

fn convert_ntp_time(timestamp: u64) -> u64 {
    let seconds = ((timestamp >> 32) as u32).wrapping_sub(NTP_EPOCH_OFFSET_SECONDS);
    // Exporters truncate the binary fraction, so it is rounded to microseconds before it is truncated here.
    let microseconds = (u64::from(timestamp as u32) * 1_000_000 + (1 << 31)) >> 32;
    u64::from(seconds) * 1000 + microseconds / 1000
}
