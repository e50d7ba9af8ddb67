//! Each link's state and current rate.

use serde::{Deserialize, Serialize};
use splitpath_record::time::{MINUTE_MS, align_down};
use splitpath_record::{Direction, DirectionBytes, TapId};
use utoipa::ToSchema;

use super::{MinuteSeries, ProvisionalPlan};
use crate::units::{compute_percent, compute_rate};

/// The utilisation that raises an alarm.
pub const HIGH_UTILIZATION_PERCENT: f64 = 90.0;
/// An exporter with an active timeout of 60 s has sent a minute's records this long after its end.
const EXPORT_DELAY_MS: u64 = 75_000;
/// An older minute gives no current rate. It exceeds the default `--max-delay` with the largest extra delay.
pub(super) const MAX_RATE_AGE_MS: u64 = 18 * MINUTE_MS;

/// What a link's tap is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum LinkState {
    /// Its live tap is running.
    Live,
    /// Its live tap is running, and the link's records have stopped.
    Silent,
    /// Like `silent`, during a declared outage.
    Outage,
    /// Its live tap is not running, or has never started. Its traffic is unknown.
    Stopped,
    /// It is fed by commands that send files.
    Files,
}

/// What the cluster knows of one link.
pub struct LinkCounters {
    pub tap: TapId,
    pub name: String,
    pub state: LinkState,
    /// `minutes` has at least the batches up to this watermark.
    pub watermark_ms: u64,
    pub capacity_bits_per_second: Option<u64>,
    /// Covers [`ProvisionalPlan::get_counted_ms`]. `None` if the counters could not be read.
    pub minutes: Option<MinuteSeries>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProvisionalLink {
    pub link: String,
    pub state: LinkState,
    /// The watermark, rounded down to the step. Only late records change the time before it. Null without a watermark.
    pub complete_until: Option<String>,
    /// All bytes of the range, whatever the filters. Null if the counters could not be read.
    pub bytes: Option<i128>,
    /// The part of `bytes` before `complete_until`.
    pub complete_bytes: Option<i128>,
    pub capacity_bits_per_second: Option<u64>,
    /// Null if it is unknown, or the range does not include the present.
    pub rate: Option<LinkRate>,
}

/// The rates of the latest minute whose records have probably been exported.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkRate {
    /// Start of the minute.
    pub time: String,
    /// The watermark has passed the minute. Otherwise the rates are lower bounds.
    pub is_complete: bool,
    pub in_bits_per_second: i128,
    pub out_bits_per_second: i128,
    pub unknown_bits_per_second: i128,
    /// Of the busier direction. Bytes without a direction are spread so that it is lowest. Null without a capacity.
    pub utilization_percent: Option<f64>,
}

impl LinkCounters {
    pub(super) fn summarize_link(&self, plan: &ProvisionalPlan) -> ProvisionalLink {
        let time_ms = &plan.range.time_ms;
        let complete_until_ms = align_down(self.watermark_ms, plan.unit_ms);
        let sum_bytes_before = |end_ms: u64| {
            let minutes = self.minutes.as_ref()?;
            let selected = minutes.range(time_ms.start..end_ms.clamp(time_ms.start, time_ms.end));
            Some(selected.flat_map(|(_, bytes)| bytes).sum::<u128>().cast_signed())
        };
        ProvisionalLink {
            link: self.name.clone(),
            state: self.state,
            complete_until: (complete_until_ms > 0 && self.minutes.is_some())
                .then(|| plan.range.format_local_time(complete_until_ms)),
            bytes: sum_bytes_before(u64::MAX),
            complete_bytes: sum_bytes_before(complete_until_ms),
            capacity_bits_per_second: self.capacity_bits_per_second,
            rate: (self.find_rate_minute(plan.now_ms).filter(|_| plan.includes_present()))
                .map(|(minute_ms, bytes)| self.compute_rates(plan, minute_ms, bytes)),
        }
    }

    /// Returns the minute that stands for the present, with its bytes.
    fn find_rate_minute(&self, now_ms: u64) -> Option<(u64, DirectionBytes)> {
        let minutes = self.minutes.as_ref()?;
        let complete_until_ms = align_down(self.watermark_ms.min(now_ms), MINUTE_MS);
        let exported_until_ms = align_down(now_ms.saturating_sub(EXPORT_DELAY_MS), MINUTE_MS);
        let end_ms = match self.state {
            LinkState::Stopped => return None,
            LinkState::Silent | LinkState::Outage => {
                return Some((align_down(now_ms, MINUTE_MS) - MINUTE_MS, DirectionBytes::default()));
            }
            // Input that comes in rotated files, or from a backlog, has not reached that minute yet.
            LinkState::Live if minutes.range(exported_until_ms..).next().is_some() => {
                exported_until_ms.max(complete_until_ms)
            }
            LinkState::Live | LinkState::Files => complete_until_ms,
        };
        let minute_ms = end_ms.checked_sub(MINUTE_MS)?;
        let oldest_ms = now_ms.saturating_sub(MAX_RATE_AGE_MS + MINUTE_MS);
        // A tap has seen only a part of its first minute.
        let has_earlier_bytes = minute_ms > oldest_ms && minutes.range(oldest_ms..minute_ms).next().is_some();
        has_earlier_bytes.then(|| (minute_ms, minutes.get(&minute_ms).copied().unwrap_or_default()))
    }

    fn compute_rates(&self, plan: &ProvisionalPlan, minute_ms: u64, bytes: DirectionBytes) -> LinkRate {
        let [in_rate, out_rate, unknown_rate] = [Direction::In, Direction::Out, Direction::Unknown]
            .map(|direction| compute_rate(bytes[direction as usize].cast_signed(), MINUTE_MS));
        let busier_rate = in_rate.max(out_rate).max((in_rate + out_rate + unknown_rate) / 2);
        LinkRate {
            time: plan.range.format_local_time(minute_ms),
            is_complete: minute_ms + MINUTE_MS <= self.watermark_ms,
            in_bits_per_second: in_rate,
            out_bits_per_second: out_rate,
            unknown_bits_per_second: unknown_rate,
            utilization_percent: (self.capacity_bits_per_second)
                .map(|capacity| compute_percent(busier_rate, capacity.into())),
        }
    }
}
