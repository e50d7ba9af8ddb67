//! Finds two meters whose records do not say where they were metered: a material share of the records is there twice.
//!
//! See journal/design/ambiguous-input.md.

use super::record_signature::{MAX_TRANSIT_MS, MIN_DECISIVE_BYTES, RecordSignature};
use crate::ExportedRun;
use crate::ambiguity::{extend_range, get_record_times};
use crate::continuation::HEADER_JITTER_MS;
use splitpath_record::{
    Address, Assumption, Direction, Meter, Record, RecordColumns, SelectedRow, StatedAssumption, mix_words,
};
use std::net::IpAddr;
use std::ops::Range;

const SLOT_COUNT: usize = 1 << 14;
/// A sample waits this long for the other meter's record, and evidence expires after it.
const SAMPLE_LIFETIME_MS: u64 = 2 * 60_000;
/// Copies are material if they are one in this many of the sampled records, or have that share of their bytes.
const COPY_WEIGHT: u64 = 64;
/// For the records and for their bytes. Fewer copies can be flows that differ only in a field that is not exported.
const DECISIVE_SCORES: [u64; 2] = [8 * COPY_WEIGHT, MIN_DECISIVE_BYTES * COPY_WEIGHT];
const PORT_HASH_MULTIPLIER: u16 = 0x9e37;

/// One in this many bytes must have a second sampler's record. Small flows mostly have one record or none.
const SAMPLED_COPY_WEIGHT: i128 = 8;
/// The same for single packets. An exporter with one record per packet has equal ones by chance, but also triples.
const PACKET_COPY_WEIGHT: i128 = 3;
/// The number of sampled or single-packet copies whose share is judged at once.
const WINDOW_COPY_COUNT: u32 = 16;

/// A flow key with more records than this within `DENSE_WINDOW_MS` of one record's end stands for many flows, as that
/// of a tunnel can. Its records are equal by chance, so they prove nothing.
const MAX_KEY_RECORD_COUNT: u32 = 8;
const DENSE_WINDOW_MS: u64 = 1000;
const KEY_SLOT_COUNT: usize = 1 << 10;

/// The latest sampled records of one flow key.
#[derive(Clone, Copy, Default)]
struct KeyDensity {
    hash: u64,
    /// The end of the first of the `record_count` records.
    window_ms: u64,
    record_count: u32,
    /// The key is dense for the records that end before this.
    dense_until_ms: u64,
}

impl KeyDensity {
    /// Takes a record of the key with `hash`. Returns whether that key is dense.
    fn add_record(&mut self, hash: u64, end_ms: u64) -> bool {
        let is_dense = end_ms < self.dense_until_ms && self.dense_until_ms <= end_ms + 2 * SAMPLE_LIFETIME_MS;
        if self.hash != hash {
            if is_dense {
                return false;
            }
            *self = Self {
                hash,
                ..Self::default()
            };
        }
        if end_ms.abs_diff(self.window_ms) > DENSE_WINDOW_MS {
            (self.window_ms, self.record_count) = (end_ms, 0);
        }
        self.record_count += 1;
        if self.record_count > MAX_KEY_RECORD_COUNT {
            (self.dense_until_ms, self.record_count) = (end_ms + SAMPLE_LIFETIME_MS, 0);
            return true;
        }
        is_dense
    }
}

/// Selects the test for a copy.
#[derive(Clone, Copy, PartialEq)]
enum RecordKind {
    Exact,
    SinglePacket,
    /// Two samplers select different packets, so their counters and times differ.
    Sampled,
}

#[derive(Clone, Copy)]
struct RecordSample {
    /// Covers the flow key, the kind, an outbound record's interface and, unless they are sampled, the counters.
    hash: u64,
    times_ms: [u64; 2],
    byte_count: u64,
    /// 0 if it is unknown.
    ingress_index: u32,
    /// It is the copy of an earlier single packet, and remains only to find a third one.
    is_copy: bool,
}

/// The samples since the first of some sampled or single-packet copies.
#[derive(Clone, Default)]
struct CopyWindow {
    /// The weighted bytes of the copies, minus those of the other samples.
    balance: i128,
    copy_count: u32,
    /// The previous window has had a material share of copies.
    is_confirmed: bool,
    /// Covers the copies that are not yet reported.
    undecided_ms: Option<Range<u64>>,
}

impl CopyWindow {
    fn add_distinct_bytes(&mut self, byte_count: i128) {
        if self.copy_count > 0 || self.is_confirmed {
            self.balance -= byte_count;
        }
    }

    /// Returns the times of the copies that `record` proves.
    fn add_copy(&mut self, record: &Record, weight: i128) -> Option<Range<u64>> {
        self.balance += weight * i128::from(record.byte_count);
        self.copy_count += 1;
        extend_range(&mut self.undecided_ms, get_record_times(record));
        let is_complete = self.copy_count == WINDOW_COPY_COUNT;
        let proven_ms = (self.undecided_ms).take_if(|_| self.balance > 0 && (is_complete || self.is_confirmed));
        if is_complete {
            *self = Self {
                is_confirmed: proven_ms.is_some(),
                ..Self::default()
            };
        }
        proven_ms
    }
}

#[derive(Clone, Default)]
pub(super) struct EqualRecordDetector {
    /// A direct-mapped table, which is empty until the first sample.
    samples: Vec<Option<RecordSample>>,
    /// Like `samples`.
    key_densities: Vec<KeyDensity>,
    /// One flow in 2 to the power of this is sampled, so that a busy link costs no more than `SLOT_COUNT` samples do.
    sampling_shift: u32,
    /// The start of the current period of `SAMPLE_LIFETIME_MS`, and the number of its samples.
    period: (u64, usize),
    scores: [u64; 2],
    /// Covers the exact copies that are not yet reported.
    undecided_ms: Option<Range<u64>>,
    window: CopyWindow,
}

impl EqualRecordDetector {
    /// Takes the counted `rows` of `run`. If they prove copies, appends the assumption that those are distinct packets.
    #[inline]
    pub fn add_run(&mut self, run: &ExportedRun, rows: &[SelectedRow], assumptions: &mut Vec<StatedAssumption>) {
        let [source_ports, destination_ports] = &run.records.columns.ports;
        for &row in rows {
            let port_bits = source_ports[row.index()] ^ destination_ports[row.index()];
            if port_bits.wrapping_mul(PORT_HASH_MULTIPLIER) <= u16::MAX >> self.sampling_shift {
                self.sample_row(run, row, assumptions);
            }
        }
    }

    /// Returns whether the row `index`, whose ports are in the sample, can prove a copy.
    #[inline]
    fn select_key(&mut self, columns: &RecordColumns, index: usize) -> bool {
        let ports = [0, 1].map(|side| u64::from(columns.ports[side][index]));
        let addresses = [0, 1].map(|side| u128::from_ne_bytes(columns.addresses[side][index].0));
        let words = addresses
            .into_iter()
            .flat_map(|address| [address as u64, (address >> 64) as u64]);
        let hash = words.fold(ports[0] << 16 | ports[1], mix_words);
        // Equal ports, as those of a protocol without any, are in every sample.
        if ports[0] == ports[1] && hash > u64::MAX >> self.sampling_shift {
            return false;
        }
        self.key_densities.resize(KEY_SLOT_COUNT, KeyDensity::default());
        !self.key_densities[hash as usize % KEY_SLOT_COUNT].add_record(hash, columns.end_ms[index])
    }

    #[inline(never)]
    fn sample_row(&mut self, run: &ExportedRun, row: SelectedRow, assumptions: &mut Vec<StatedAssumption>) {
        if !self.select_key(run.records.columns, row.index()) {
            return;
        }
        let (record, observation) = (run.records.get_record(row), run.get_observation(row));
        let is_outbound = row.direction == Direction::Out;
        // Multicast leaves by several interfaces of one link.
        let egress_index = observation.egress_interface.filter(|_| is_outbound).unwrap_or(0);
        let ingress_index = observation.ingress_interface.unwrap_or(0);
        if let Some(record_time_ms) = self.add_record(&record, run.exporter, [ingress_index, egress_index]) {
            assumptions.push(StatedAssumption {
                stream: run.stream,
                export_time_ms: record.end_ms..=record.end_ms,
                record_time_ms,
                value: Assumption::Meter {
                    is_outbound,
                    is_ipv6: IpAddr::from(record.source.address).is_ipv6(),
                    compatible: Meter::Both.to_bit(),
                },
            });
        }
    }

    /// Returns the times of the copies that `record` proves.
    fn add_record(
        &mut self,
        record: &Record,
        exporter: Option<Address>,
        [ingress_index, egress_index]: [u32; 2],
    ) -> Option<Range<u64>> {
        self.update_sampling_shift(record.end_ms);
        if record.byte_count == 0 {
            return None;
        }
        let kind = RecordKind::from_record(record);
        let counts =
            [record.byte_count, record.packet_count].map(|count| count * u64::from(kind != RecordKind::Sampled));
        let words = counts.into_iter().chain([u64::from(egress_index) << 2 | kind as u64]);
        let sample = RecordSample {
            hash: words.fold(RecordSignature::new(record, exporter).flow_hash, mix_words),
            times_ms: [record.start_ms, record.end_ms],
            byte_count: record.byte_count,
            ingress_index,
            is_copy: false,
        };
        self.samples.resize(SLOT_COUNT, None);
        let slot = &mut self.samples[sample.hash as usize % SLOT_COUNT];
        let Some(original) = slot.take_if(|other| other.hash == sample.hash && kind.is_copy(&sample, other)) else {
            let is_waiting = |other: RecordSample| {
                other.hash != sample.hash
                    && !other.is_copy
                    && other.times_ms[1].abs_diff(record.end_ms) < SAMPLE_LIFETIME_MS
            };
            if !slot.is_some_and(is_waiting) {
                *slot = Some(sample);
                self.add_distinct_record(record, kind);
            }
            return None;
        };
        match kind {
            RecordKind::Exact => self.add_exact_copy(record),
            RecordKind::Sampled => self.window.add_copy(record, SAMPLED_COPY_WEIGHT),
            RecordKind::SinglePacket => {
                *slot = Some(RecordSample {
                    is_copy: true,
                    ..sample
                });
                if original.is_copy {
                    (self.window).add_distinct_bytes(PACKET_COPY_WEIGHT * i128::from(record.byte_count));
                    return None;
                }
                self.window.add_copy(record, PACKET_COPY_WEIGHT)
            }
        }
    }

    fn add_distinct_record(&mut self, record: &Record, kind: RecordKind) {
        self.window.add_distinct_bytes(record.byte_count.into());
        if kind == RecordKind::Exact {
            let weights = [1, record.byte_count];
            self.scores = [0, 1].map(|index| self.scores[index].saturating_sub(weights[index]));
            self.undecided_ms.take_if(|_| self.scores == [0; 2]);
        }
    }

    /// Returns the times of the copies that `record` proves.
    fn add_exact_copy(&mut self, record: &Record) -> Option<Range<u64>> {
        let weights = [1, record.byte_count];
        self.scores = [0, 1].map(|index| {
            (weights[index].saturating_mul(COPY_WEIGHT))
                .saturating_add(self.scores[index])
                .min(2 * DECISIVE_SCORES[index])
        });
        extend_range(&mut self.undecided_ms, get_record_times(record));
        (self.undecided_ms).take_if(|_| (0..2).any(|index| self.scores[index] >= DECISIVE_SCORES[index]))
    }

    fn update_sampling_shift(&mut self, end_ms: u64) {
        let (start_ms, sample_count) = &mut self.period;
        *sample_count += 1;
        if *sample_count > SLOT_COUNT {
            self.sampling_shift = (self.sampling_shift + 1).min(u16::BITS - 1);
        } else if end_ms < *start_ms + SAMPLE_LIFETIME_MS {
            return;
        } else if *sample_count < SLOT_COUNT / 4 {
            self.sampling_shift = self.sampling_shift.saturating_sub(1);
        }
        self.period = (end_ms, 0);
    }

    /// Removes the samples, because the next input may repeat their records without counting them again.
    pub fn clear_samples(&mut self) {
        (self.samples, self.key_densities) = (Vec::new(), Vec::new());
    }
}

impl RecordKind {
    fn from_record(record: &Record) -> Self {
        // The packet count of a sampled record is scaled.
        if record.start_ms == record.end_ms && (record.packet_count <= 1 || record.is_estimate) {
            Self::SinglePacket
        } else if record.is_estimate {
            Self::Sampled
        } else {
            Self::Exact
        }
    }

    /// Takes two samples with equal hashes.
    fn is_copy(self, left: &RecordSample, right: &RecordSample) -> bool {
        let ([left_start_ms, left_end_ms], [right_start_ms, right_end_ms]) = (left.times_ms, right.times_ms);
        let offset_ms = (left_start_ms.abs_diff(right_start_ms)).max(left_end_ms.abs_diff(right_end_ms));
        let durations_ms = [left_end_ms - left_start_ms, right_end_ms - right_start_ms];
        // Consecutive records of a steady flow can be equal too, but they do not overlap.
        let has_equal_times = offset_ms <= MAX_TRANSIT_MS.min(durations_ms[0] / 2 + 1);
        // Load balancing by packet divides one flow among several interfaces.
        let has_same_ingress =
            left.ingress_index == right.ingress_index || left.ingress_index.min(right.ingress_index) == 0;
        match self {
            Self::Exact => has_equal_times,
            Self::SinglePacket => has_same_ingress && offset_ms <= MAX_TRANSIT_MS,
            Self::Sampled => {
                let overlap_ms = (left_end_ms.min(right_end_ms)).saturating_sub(left_start_ms.max(right_start_ms));
                let is_concurrent = overlap_ms > HEADER_JITTER_MS.max(durations_ms[0].min(durations_ms[1]) / 2);
                // The parts of a flow with two types of service mostly have very different rates.
                let left_rate = u128::from(left.byte_count) * u128::from(durations_ms[1]);
                let right_rate = u128::from(right.byte_count) * u128::from(durations_ms[0]);
                has_same_ingress
                    && (has_equal_times || is_concurrent)
                    && left_rate.max(right_rate) <= 2 * left_rate.min(right_rate)
            }
        }
    }
}
