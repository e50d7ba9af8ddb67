//! Finds packets that both meters have counted, because their two records have different choices of meter.
//!
//! One meter can state an interface as 0, or have the packets in the reverse half of a record. Such records are mostly
//! no copies, as for a router's own traffic, so only equal flows are evidence.

use super::copy_filter::Meter;
use super::findings::LinkFindings;
use super::record_signature::{MIN_DECISIVE_BYTES, RecordSignature};
use crate::MeteringPoint;
use splitpath_record::{Address, Direction, Record, mix_words};
use std::ops::Range;

const SAMPLE_COUNT: usize = 1 << 14;
/// A sample waits this long for the other meter's record. On a busy link, further flows are not sampled meanwhile.
const SAMPLE_LIFETIME_MS: u64 = 2 * 60_000;
/// Matches that can be chance are evidence only if they have about one part in this many of the samples, or of their bytes.
const MATCH_WEIGHT: u64 = 16;
/// The same for the matches that distinct connections can have steadily: those of pings, or of a remote endpoint alone.
const WEAK_MATCH_WEIGHT: u64 = 2;
/// For the samples and for their bytes.
const MIN_DECISIVE_SCORES: [u64; 2] = [16 * MATCH_WEIGHT, MIN_DECISIVE_BYTES * MATCH_WEIGHT];

#[derive(Clone, Copy)]
struct FlowSample {
    signature: RecordSignature,
    meter: Meter,
    /// It has the property for which its table exists.
    is_ambiguous: bool,
}

/// What the two records of a match in one table share.
#[derive(Clone, Copy, PartialEq)]
enum SampleKey {
    Flow,
    /// For NAT between the meters.
    RemoteEndpointAndBytes,
    /// For NAT between meters with different active timeouts.
    RemoteEndpoint,
}

impl SampleKey {
    fn hash_signature(self, signature: &RecordSignature) -> u64 {
        match self {
            Self::Flow => signature.flow_hash,
            Self::RemoteEndpointAndBytes => mix_words(signature.remote_hash, signature.byte_count),
            Self::RemoteEndpoint => signature.remote_hash,
        }
    }

    fn is_match(self, sample: &FlowSample, other: &FlowSample) -> bool {
        let (left, right) = (&sample.signature, &other.signature);
        let is_two_way = |sample: &FlowSample| sample.meter.is_reverse && !sample.meter.has_unknown_interface;
        sample.meter.point != other.meter.point
            && sample.meter.pair_index != other.meter.pair_index
            && (sample.is_ambiguous || other.is_ambiguous)
            && left.has_equal_rate(right)
            && match self {
                Self::RemoteEndpoint => left.count_equal_times(right) == 1,
                _ if left.is_icmp && (is_two_way(sample) || is_two_way(other)) => left.is_exact_copy(right),
                _ => true,
            }
    }
}

/// A direct-mapped table, which is empty until the first ambiguous record.
#[derive(Clone, Default)]
struct SampleTable {
    samples: Vec<Option<FlowSample>>,
    /// See `MIN_DECISIVE_SCORES`.
    scores: [u64; 2],
    /// Covers the matches that are not yet marked.
    matched_ms: Option<Range<u64>>,
}

impl SampleTable {
    fn find_sample(&self, key: SampleKey, signature: &RecordSignature) -> Option<FlowSample> {
        let hash = key.hash_signature(signature);
        (self.samples.get(hash as usize % SAMPLE_COUNT)?).filter(|other| key.hash_signature(&other.signature) == hash)
    }

    fn add_sample(&mut self, key: SampleKey, sample: FlowSample, findings: &mut LinkFindings) {
        self.samples.resize(SAMPLE_COUNT, None);
        let RecordSignature {
            times_ms: [start_ms, end_ms],
            byte_count,
            ..
        } = sample.signature;
        let index = key.hash_signature(&sample.signature) as usize % SAMPLE_COUNT;
        let previous = self.find_sample(key, &sample.signature);
        let is_kept = |other: FlowSample| {
            other.signature.times_ms[1].abs_diff(end_ms) < SAMPLE_LIFETIME_MS
                && (other.is_ambiguous || !sample.is_ambiguous)
        };
        // Many flows share a remote endpoint, so the size of one such match proves nothing.
        let identifies_flow = key != SampleKey::RemoteEndpoint;
        let weights = [1, byte_count * u64::from(identifies_flow)];
        if let Some(original) = previous.filter(|other| key.is_match(&sample, other)) {
            let is_ping = sample.signature.is_icmp && (sample.meter.is_reverse || original.meter.is_reverse);
            let added_scores = match identifies_flow && !is_ping {
                true => weights.map(|weight| weight.saturating_mul(MATCH_WEIGHT)),
                false => [WEAK_MATCH_WEIGHT, 0],
            };
            self.add_match(start_ms..end_ms, added_scores, findings);
            // A router's own flow never has the key of a forwarded one.
            let lacks_input =
                |meter: Meter| meter.has_unknown_interface && meter.point == MeteringPoint::Egress && !meter.is_reverse;
            if added_scores[1] >= MIN_DECISIVE_SCORES[1]
                || key == SampleKey::Flow && (lacks_input(sample.meter) || lacks_input(original.meter))
            {
                findings.add_mark(start_ms..end_ms);
            }
            if !identifies_flow {
                return;
            }
        } else if previous.is_none() && self.samples[index].is_some_and(is_kept) {
            return;
        } else if sample.is_ambiguous {
            self.scores = [0, 1].map(|index| self.scores[index].saturating_sub(weights[index]));
            self.matched_ms.take_if(|_| self.scores == [0; 2]);
        }
        self.samples[index] = Some(sample);
    }

    fn add_match(&mut self, time_ms: Range<u64>, added_scores: [u64; 2], findings: &mut LinkFindings) {
        let is_recent = |earlier_ms: &Range<u64>| time_ms.end.abs_diff(earlier_ms.end) <= SAMPLE_LIFETIME_MS;
        if self.matched_ms.take_if(|earlier_ms| !is_recent(earlier_ms)).is_some() {
            self.scores = [0; 2];
        }
        self.scores = [0, 1].map(|index| {
            added_scores[index]
                .saturating_add(self.scores[index])
                .min(4 * MIN_DECISIVE_SCORES[index])
        });
        let earlier_ms = self.matched_ms.take().unwrap_or(time_ms.clone());
        let matched_ms = earlier_ms.start.min(time_ms.start)..earlier_ms.end.max(time_ms.end);
        if (0..2).any(|index| self.scores[index] >= MIN_DECISIVE_SCORES[index]) {
            findings.add_mark(matched_ms);
        } else {
            self.matched_ms = Some(matched_ms);
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct CrossPairDetector {
    /// One for each `SampleKey`.
    tables: [SampleTable; 3],
    has_reverse_halves: bool,
    /// The flows of the pairs in which only one point has reported.
    single_meter_table: SampleTable,
    /// Whether such a pair has had the ingress and the egress point, for inbound and for outbound records.
    has_single_points: [[bool; 2]; 2],
}

impl CrossPairDetector {
    /// Must precede the forward halves of the first two-way records.
    pub fn enable_reverse_halves(&mut self) {
        self.has_reverse_halves = true;
    }

    /// Returns the sampled records of the pair `pair_index` that resemble `signature`.
    pub fn iter_candidates(
        &self,
        signature: RecordSignature,
        pair_index: usize,
    ) -> impl Iterator<Item = RecordSignature> {
        [SampleKey::Flow, SampleKey::RemoteEndpointAndBytes]
            .into_iter()
            .filter_map(move |key| self.tables[key as usize].find_sample(key, &signature))
            .filter(move |sample| sample.meter.pair_index as usize == pair_index)
            .map(|sample| sample.signature)
    }

    /// Returns whether a sampled half has the remote endpoint and the bytes of `record`, in the opposite direction.
    pub fn has_symmetric_half(&self, record: &Record, exporter: Option<Address>) -> bool {
        let opposite_half = Record {
            source: record.destination,
            destination: record.source,
            direction: match record.direction {
                Direction::In => Direction::Out,
                _ => Direction::In,
            },
            ..*record
        };
        let key = SampleKey::RemoteEndpointAndBytes;
        (self.tables[key as usize].find_sample(key, &RecordSignature::new(&opposite_half, exporter))).is_some()
    }

    /// Like `check_record`, for a pair without copies. Its other meter may state another VLAN id or opposite interface.
    #[inline(always)]
    pub fn check_single_meter(
        &mut self,
        record: &Record,
        exporter: Option<Address>,
        meter: Meter,
        findings: &mut LinkFindings,
    ) {
        if meter.has_unknown_interface || meter.is_reverse || meter.is_dropped {
            return;
        }
        let side = usize::from(record.direction == Direction::Out);
        self.has_single_points[side][meter.point as usize] = true;
        if self.has_single_points[side] == [true; 2] {
            let mut signature = RecordSignature::new(record, exporter);
            // Multicast leaves by several interfaces of one link.
            signature.flow_hash = mix_words(signature.flow_hash, meter.interface_indexes[side].into());
            let sample = FlowSample {
                signature,
                meter,
                is_ambiguous: true,
            };
            self.single_meter_table.add_sample(SampleKey::Flow, sample, findings);
        }
    }

    /// Takes a counted record with its direction, and marks it if the other meter's record of its flow was counted too.
    #[inline(always)]
    pub fn check_record(
        &mut self,
        record: &Record,
        exporter: Option<Address>,
        meter: Meter,
        findings: &mut LinkFindings,
    ) {
        self.has_reverse_halves |= meter.is_reverse;
        let flows = &mut self.tables[SampleKey::Flow as usize];
        let samples_flows = meter.has_unknown_interface || self.has_reverse_halves || !flows.samples.is_empty();
        if !samples_flows {
            return;
        }
        let signature = RecordSignature::new(record, exporter);
        let create_sample = |is_ambiguous| FlowSample {
            signature,
            meter,
            is_ambiguous,
        };
        flows.add_sample(
            SampleKey::Flow,
            create_sample(meter.has_unknown_interface || meter.is_reverse),
            findings,
        );
        if self.has_reverse_halves && !signature.has_equal_ports() {
            for key in [SampleKey::RemoteEndpointAndBytes, SampleKey::RemoteEndpoint] {
                self.tables[key as usize].add_sample(key, create_sample(meter.is_reverse), findings);
            }
        }
    }
}
