//! The flows that pass a router, and the bytes that they truly add to each interval.

use super::stream::{EXPORT_PERIOD_MS, StreamSettings, TRAFFIC_MS};
use crate::random::choose_value;
use fastrand::Rng;
use splitpath_record::Direction;
use splitpath_record::time::INTERVAL_MS;
use std::collections::BTreeMap;
use std::ops::Range;

/// By the start of the interval, and then indexed by the discriminant of a `Direction`.
pub(super) type IntervalBytes = BTreeMap<u64, [u64; 3]>;

/// What one entry of a router's cache has metered between two of its exports.
#[derive(Clone, Debug)]
pub(super) struct FlowSegment {
    /// Unique within its stream.
    pub flow_index: u16,
    pub flow_start_ms: u64,
    pub time_ms: Range<u64>,
    /// `None` for traffic between two other interfaces of the router.
    pub direction: Option<Direction>,
    pub is_tcp: bool,
    pub is_last: bool,
    /// The sampled bytes and packets of this segment.
    pub deltas: [u64; 2],
    /// The same since `flow_start_ms`.
    pub totals: [u64; 2],
}

/// Returns the parts of `flow_ms` that get a cache entry each.
fn split_flow(flow_ms: Range<u64>, stream: &StreamSettings) -> Vec<Range<u64>> {
    let restart_ms = (stream.restart.iter()).map(|restart| restart.downtime_ms.end..restart.downtime_ms.end);
    // Each packet is exported under the rate of its own time, so the flow is silent from the last export to the change.
    let flush_ms = (stream.rate_change.iter()).map(|change| change.time_ms - EXPORT_PERIOD_MS..change.time_ms);
    let mut parts_ms = vec![flow_ms];
    for pause_ms in restart_ms.chain(flush_ms) {
        let split_part = |part_ms: Range<u64>| {
            [
                part_ms.start..part_ms.end.min(pause_ms.start),
                part_ms.start.max(pause_ms.end)..part_ms.end,
            ]
        };
        parts_ms = parts_ms.into_iter().flat_map(split_part).collect();
    }
    parts_ms.retain(|part_ms| !part_ms.is_empty());
    parts_ms
}

pub(super) fn generate_segments(random: &mut Rng, stream: &StreamSettings, has_interfaces: bool) -> Vec<FlowSegment> {
    let mut flows_ms = Vec::new();
    for _ in 0..stream.flow_count {
        let start_ms = random.u64(TRAFFIC_MS);
        let end_ms = (start_ms + choose_value(random, &[5000, 5000, 100_000, 900_000])).min(TRAFFIC_MS.end);
        if !stream.idle_ms.contains(&start_ms) {
            flows_ms.extend(split_flow(start_ms..end_ms, stream));
        }
    }
    let mut segments = Vec::new();
    for (flow_ms, flow_index) in flows_ms.into_iter().zip(0..) {
        let direction = match has_interfaces {
            true => choose_value(random, &[Some(Direction::In), Some(Direction::Out), None]),
            false => Some(Direction::Unknown),
        };
        let is_tcp = random.bool();
        let mut totals = [0; 2];
        for start_ms in flow_ms.clone().step_by(stream.active_timeout_ms as usize) {
            let end_ms = flow_ms.end.min(start_ms + stream.active_timeout_ms);
            let packet_count = random.u64(10..1000);
            let deltas = [packet_count * random.u64(100..1400) + random.u64(..100), packet_count];
            totals = [0, 1].map(|index| totals[index] + deltas[index]);
            segments.push(FlowSegment {
                flow_index,
                flow_start_ms: flow_ms.start,
                time_ms: start_ms..end_ms,
                direction,
                is_tcp,
                is_last: end_ms == flow_ms.end,
                deltas,
                totals,
            });
        }
    }
    segments
}

/// Adds `segment` to `truth`, prorated by time, whether or not the router exports it.
pub(super) fn add_true_bytes(truth: &mut IntervalBytes, segment: &FlowSegment, stream: &StreamSettings) {
    let Some(direction) = segment.direction else { return };
    let step_ms = stream.get_step_ms(stream.find_next_export_ms(segment.time_ms.end));
    let [start_ms, end_ms] =
        [segment.time_ms.start, segment.time_ms.end].map(|time_ms| time_ms.saturating_add_signed(step_ms));
    let byte_count = segment.deltas[0] * u64::from(stream.get_sampling_interval(segment.time_ms.start));
    let count_bytes_before =
        |time_ms: u64| byte_count * (time_ms.clamp(start_ms, end_ms) - start_ms) / (end_ms - start_ms);
    for interval_ms in (start_ms / INTERVAL_MS * INTERVAL_MS..end_ms).step_by(INTERVAL_MS as usize) {
        truth.entry(interval_ms).or_default()[direction as usize] +=
            count_bytes_before(interval_ms + INTERVAL_MS) - count_bytes_before(interval_ms);
    }
}
