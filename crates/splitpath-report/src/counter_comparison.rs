//! Compares one hour of a link's flows with its router's interface counters. See journal/design/interface-counters.md.

use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{CounterSamples, Direction, LinkSettings};
use std::collections::{BTreeMap, BTreeSet};

const DEFAULT_TOLERANCE_PERCENT: f64 = 3.0;
/// An Ethernet header with its checksum, and three VLAN tags or MPLS labels.
const MAX_FRAMING_BYTES: f64 = 30.0;
/// Two consecutive intervals may differ by this much, or by the link's tolerance if that is more.
const WINDOW_TOLERANCE_PERCENT: f64 = 10.0;
/// The bytes of N sampled packets have a relative standard deviation of about 1.3 / sqrt(N). This allows three of those.
const SAMPLING_ERROR_FACTOR: f64 = 4.0;
/// Bounds the number of samples on a link that starts few flows, such as one with only the reply halves.
const MAX_PACKETS_PER_SAMPLE: f64 = 65_536.0;
/// Without this limit, the few records that a failed meter leaves would explain any loss.
const MAX_SAMPLING_ERROR: f64 = 0.5;
/// A link with this tolerance has no mismatch, even if its flows are several times its counters.
const UNLIMITED_TOLERANCE_PERCENT: f64 = 100.0;

/// The counted records of one link and interval. The arrays are indexed by the discriminant of a `Direction`.
#[derive(Clone, Copy, Default)]
pub struct FlowSample {
    pub bytes: [i128; 3],
    pub packets: [i128; 3],
    /// The flows that start in the interval. Each has at least one sampled packet.
    pub flow_count: i128,
    /// Some bytes were scaled up from a sampled source.
    pub is_estimate: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub struct ComparisonSettings {
    pub tolerance_percent: f64,
    /// The longest record, whose bytes are spread evenly over its duration.
    pub active_timeout_ms: u64,
}

impl ComparisonSettings {
    /// Returns the settings of `link` at the start of an hour. Records last at most one interval, unless a profile
    /// declares a longer active timeout.
    pub fn from_links(links: &LinkSettings, link: &str, hour_start_ms: u64) -> Self {
        let tolerance = (links.counter_tolerances.get(link)).and_then(|timeline| *timeline.get_value(hour_start_ms)?);
        let profiles = (links.exporters.get(link)).and_then(|exporters| exporters.profiles.get_value(hour_start_ms));
        let timeouts_ms = (profiles.into_iter().flatten()).filter_map(|(_, profile)| profile.active_timeout_ms);
        Self {
            tolerance_percent: tolerance.map_or(DEFAULT_TOLERANCE_PERCENT, |hundredths| f64::from(hundredths) / 100.0),
            active_timeout_ms: timeouts_ms.fold(INTERVAL_MS, u64::max),
        }
    }

    /// The operator has declared that the counters say nothing about the flows.
    pub fn accepts_any_difference(self) -> bool {
        self.tolerance_percent >= UNLIMITED_TOLERANCE_PERCENT
    }
}

/// The sums over the intervals of an hour that have counters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CounterComparison {
    /// `Unknown` stands for the sum of both, if some records have no direction.
    pub direction: Direction,
    pub counter_bytes: i128,
    pub flow_bytes: i128,
    /// The part of `counter_bytes` that the link layer explains.
    pub framing_bytes: i128,
    /// The starts of the intervals that the sums cover.
    pub compared_ms: BTreeSet<u64>,
    /// The starts of the intervals that the difference makes partial.
    pub mismatched_ms: BTreeSet<u64>,
}

impl CounterComparison {
    /// Negative if the flows lack bytes. `None` if only they have any.
    pub fn compute_difference_percent(&self) -> Option<f64> {
        let difference = self.flow_bytes + self.framing_bytes - self.counter_bytes;
        let percent = 100.0 * difference as f64 / self.counter_bytes.max(1) as f64;
        (self.counter_bytes > 0 || difference == 0).then(|| (percent * 100.0).round() / 100.0)
    }
}

/// One interval and direction.
struct SamplePair {
    start_ms: u64,
    counter_bytes: i128,
    counter_packets: Option<i128>,
    flow_bytes: i128,
    flow_packets: i128,
    flow_count: i128,
    is_estimate: bool,
}

fn sum_pairs(pairs: &[SamplePair], get_value: impl Fn(&SamplePair) -> i128) -> f64 {
    pairs.iter().map(get_value).sum::<i128>() as f64
}

/// Returns the ratio of the link layer's bytes to the flows' IP bytes.
///
/// With the router's packet counts it follows from the mean packet sizes, which a loss does not change. Without them,
/// the framing explains as much of the difference as it can.
fn estimate_framing_ratio(pairs: &[SamplePair]) -> f64 {
    let counter_bytes = sum_pairs(pairs, |pair| pair.counter_bytes);
    let flow_bytes = sum_pairs(pairs, |pair| pair.flow_bytes);
    let flow_packets = sum_pairs(pairs, |pair| pair.flow_packets);
    let counter_packets = pairs.iter().map(|pair| pair.counter_packets).sum::<Option<i128>>();
    let (packet_count, framing_bytes) = match counter_packets.filter(|&count| count > 0).map(|count| count as f64) {
        Some(count) if flow_packets > 0.0 => (flow_packets, counter_bytes / count - flow_bytes / flow_packets),
        Some(count) => (count, (counter_bytes - flow_bytes) / count),
        None => (flow_packets, (counter_bytes - flow_bytes) / flow_packets.max(1.0)),
    };
    packet_count * framing_bytes.clamp(0.0, MAX_FRAMING_BYTES) / flow_bytes.max(1.0)
}

/// Returns the difference in `pairs` that neither the framing nor sampling explains.
fn compute_unexplained_bytes(pairs: &[SamplePair], framing_ratio: f64) -> f64 {
    let counter_bytes = sum_pairs(pairs, |pair| pair.counter_bytes);
    let difference = sum_pairs(pairs, |pair| pair.flow_bytes) * (1.0 + framing_ratio) - counter_bytes;
    let estimated_bytes = sum_pairs(pairs, |pair| {
        i128::from(pair.is_estimate) * pair.flow_bytes.max(pair.counter_bytes)
    });
    let min_sample_count = sum_pairs(pairs, |pair| pair.flow_packets) / MAX_PACKETS_PER_SAMPLE;
    let sample_count = sum_pairs(pairs, |pair| pair.flow_count).max(min_sample_count).max(1.0);
    difference.abs() - estimated_bytes * (SAMPLING_ERROR_FACTOR / sample_count.sqrt()).min(MAX_SAMPLING_ERROR)
}

/// Returns how many bytes long records can move into or out of the two intervals of `window`. They average the rate
/// over their duration, so they move nothing while the counters are steady.
fn compute_spread_bytes(pairs: &[SamplePair], window: &[SamplePair; 2], active_timeout_ms: u64) -> f64 {
    let reach_ms = active_timeout_ms.next_multiple_of(INTERVAL_MS);
    let reached_ms = window[0].start_ms.saturating_sub(reach_ms)..=window[1].start_ms + reach_ms;
    let reached = pairs.iter().filter(|pair| reached_ms.contains(&pair.start_ms));
    let byte_counts = reached.map(|pair| pair.counter_bytes);
    let variation = byte_counts.clone().max().unwrap_or(0) - byte_counts.min().unwrap_or(0);
    variation as f64 * active_timeout_ms.min(2 * INTERVAL_MS) as f64 / INTERVAL_MS as f64
}

fn compare_direction(direction: Direction, pairs: &[SamplePair], settings: ComparisonSettings) -> CounterComparison {
    let framing_ratio = estimate_framing_ratio(pairs);
    let mut mismatched_ms = BTreeSet::new();
    // A part of an hour may differ by as many bytes as the whole hour, because its edges have the same error.
    let hour_bytes = sum_pairs(pairs, |pair| pair.counter_bytes) * (HOUR_MS / INTERVAL_MS) as f64 / pairs.len() as f64;
    if compute_unexplained_bytes(pairs, framing_ratio) > hour_bytes * settings.tolerance_percent / 100.0 {
        mismatched_ms.extend(pairs.iter().map(|pair| pair.start_ms));
    }
    let window_percent = WINDOW_TOLERANCE_PERCENT.max(settings.tolerance_percent);
    for window in pairs
        .array_windows()
        .filter(|[first, second]| first.start_ms + INTERVAL_MS == second.start_ms)
    {
        let allowed_bytes = sum_pairs(window, |pair| pair.counter_bytes) * window_percent / 100.0
            + compute_spread_bytes(pairs, window, settings.active_timeout_ms);
        if compute_unexplained_bytes(window, framing_ratio) > allowed_bytes {
            mismatched_ms.extend(window.iter().map(|pair| pair.start_ms));
        }
    }
    if settings.accepts_any_difference() {
        mismatched_ms.clear();
    }
    let flow_bytes = pairs.iter().map(|pair| pair.flow_bytes).sum::<i128>();
    CounterComparison {
        direction,
        counter_bytes: pairs.iter().map(|pair| pair.counter_bytes).sum(),
        flow_bytes,
        framing_bytes: (flow_bytes as f64 * framing_ratio).round() as i128,
        compared_ms: pairs.iter().map(|pair| pair.start_ms).collect(),
        mismatched_ms,
    }
}

/// Compares the intervals of `counters`, which are in one hour. `flows` is by the start of the interval too.
pub fn compare_counters(
    counters: &CounterSamples,
    flows: &BTreeMap<u64, FlowSample>,
    settings: ComparisonSettings,
) -> Vec<CounterComparison> {
    let mut counters = counters.clone();
    // A counter that can have wrapped twice says nothing. The framing can double the bytes of small packets.
    counters.retain(|start_ms, counter| {
        let flow_bytes = flows
            .get(start_ms)
            .map_or(0, |flow| flow.bytes[0] + flow.bytes[1].max(flow.bytes[2]));
        (counter.wrap_byte_count).is_none_or(|wrap_byte_count| 2 * flow_bytes < i128::from(wrap_byte_count))
    });
    let has_undirected_bytes = flows.values().any(|flow| flow.bytes[Direction::Unknown as usize] > 0);
    let directions = match has_undirected_bytes {
        _ if counters.is_empty() => &[][..],
        true => &[Direction::Unknown],
        false => &[Direction::In, Direction::Out],
    };
    let compare_samples = |&direction: &Direction| {
        let select_flows = |counts: [i128; 3]| match direction {
            Direction::Unknown => counts.iter().sum(),
            _ => counts[direction as usize],
        };
        let select_counter = |[inbound, outbound]: [u64; 2]| select_flows([0, inbound.into(), outbound.into()]);
        let pairs = Vec::from_iter(counters.iter().map(|(&start_ms, counter)| {
            let flow = flows.get(&start_ms).copied().unwrap_or_default();
            SamplePair {
                start_ms,
                counter_bytes: select_counter(counter.byte_counts),
                counter_packets: counter.packet_counts.map(select_counter),
                flow_bytes: select_flows(flow.bytes),
                flow_packets: select_flows(flow.packets),
                flow_count: flow.flow_count,
                is_estimate: flow.is_estimate,
            }
        }));
        compare_direction(direction, &pairs, settings)
    };
    directions.iter().map(compare_samples).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::CounterSample;

    const PACKET_BYTES: i128 = 700;
    const FRAMING_BYTES: i128 = 18;

    /// The inbound packets of each interval, in thousands. The flows have `flow_count` flows per interval, if sampled.
    struct Hour {
        counted: Vec<i128>,
        exported: Vec<i128>,
        has_packet_counters: bool,
        sampled_flow_count: Option<i128>,
        tolerance_percent: f64,
    }

    fn create_hour(counted: &[i128], exported: &[i128]) -> Hour {
        Hour {
            counted: counted.to_vec(),
            exported: exported.to_vec(),
            has_packet_counters: true,
            sampled_flow_count: None,
            tolerance_percent: 3.0,
        }
    }

    impl Hour {
        fn compare_inbound(&self) -> CounterComparison {
            let starts_ms = (0..).step_by(INTERVAL_MS as usize);
            let create_counter = |count: &i128| CounterSample {
                byte_counts: [(count * 1000 * (PACKET_BYTES + FRAMING_BYTES)) as u64, 0],
                packet_counts: self.has_packet_counters.then_some([*count as u64 * 1000, 0]),
                ..CounterSample::default()
            };
            let create_flow = |count: &i128| FlowSample {
                bytes: [0, count * 1000 * PACKET_BYTES, 0],
                packets: [0, count * 1000, 0],
                flow_count: self.sampled_flow_count.unwrap_or(1),
                is_estimate: self.sampled_flow_count.is_some(),
            };
            let counters = starts_ms.clone().zip(self.counted.iter().map(create_counter)).collect();
            let flows = starts_ms.zip(self.exported.iter().map(create_flow)).collect();
            let settings = ComparisonSettings {
                tolerance_percent: self.tolerance_percent,
                active_timeout_ms: INTERVAL_MS,
            };
            let [inbound, outbound] = compare_counters(&counters, &flows, settings).try_into().unwrap();
            assert_eq!(
                (outbound.mismatched_ms.len(), outbound.compute_difference_percent()),
                (0, Some(0.0))
            );
            inbound
        }

        fn list_mismatches(&self) -> Vec<u64> {
            Vec::from_iter(
                self.compare_inbound()
                    .mismatched_ms
                    .iter()
                    .map(|start_ms| start_ms / INTERVAL_MS),
            )
        }
    }

    #[test]
    fn framing_is_no_difference() {
        for has_packet_counters in [true, false] {
            let hour = Hour {
                has_packet_counters,
                ..create_hour(&[100; 12], &[100; 12])
            };
            let comparison = hour.compare_inbound();
            assert_eq!(comparison.framing_bytes, 1_200_000 * FRAMING_BYTES);
            assert_eq!(comparison.compute_difference_percent(), Some(0.0));
            assert!(comparison.mismatched_ms.is_empty());
        }
    }

    #[test]
    fn hour_beyond_the_tolerance_is_a_mismatch_in_both_senses() {
        for (exported, expected_count) in [(96, 12), (98, 0), (102, 0), (104, 12)] {
            let mismatches = create_hour(&[100; 12], &[exported; 12]).list_mismatches();
            assert_eq!(mismatches.len(), expected_count, "{exported}");
        }
        assert_eq!(
            create_hour(&[100; 12], &[96; 12])
                .compare_inbound()
                .compute_difference_percent(),
            Some(-4.0)
        );
    }

    #[test]
    fn ten_minutes_are_a_mismatch_although_their_hour_is_not() {
        let mut exported = [100; 12];
        exported[4..6].fill(88);
        assert_eq!(create_hour(&[100; 12], &exported).list_mismatches(), [4, 5]);
        assert_eq!(create_hour(&[100; 2], &[88; 2]).list_mismatches(), [0, 1]);
        assert_eq!(create_hour(&[100; 2], &[92; 2]).list_mismatches(), [0; 0]);
    }

    #[test]
    fn burst_that_long_records_spread_is_no_mismatch() {
        let (mut counted, mut exported) = ([100; 12], [100; 12]);
        counted[5] = 400;
        exported[4..7].fill(200);
        assert_eq!(create_hour(&counted, &exported).list_mismatches(), [0; 0]);
    }

    #[test]
    fn loss_is_a_mismatch_on_a_sampled_link_that_starts_no_flow() {
        for (counted, exported) in [(100, 1), (100_000, 70_000)] {
            let hour = Hour {
                sampled_flow_count: Some(0),
                ..create_hour(&[counted; 12], &[exported; 12])
            };
            assert_eq!(hour.list_mismatches().len(), 12, "{exported} of {counted}");
        }
    }

    #[test]
    fn full_tolerance_accepts_any_difference() {
        for (tolerance_percent, expected_count) in [(99.0, 12), (100.0, 0)] {
            let hour = Hour {
                tolerance_percent,
                ..create_hour(&[100; 12], &[500; 12])
            };
            assert_eq!(hour.list_mismatches().len(), expected_count);
        }
    }

    #[test]
    fn sampling_explains_a_difference_only_among_few_flows() {
        for (flow_count, expected_count) in [(100, 0), (1_000_000, 12)] {
            let hour = Hour {
                sampled_flow_count: Some(flow_count),
                ..create_hour(&[100; 12], &[92; 12])
            };
            assert_eq!(hour.list_mismatches().len(), expected_count);
        }
    }
}
