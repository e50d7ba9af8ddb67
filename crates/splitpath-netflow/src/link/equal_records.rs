//! Finds two meters whose records do not say where they were metered: a material share of the records is there twice.

use super::record_signature::{MAX_TRANSIT_MS, MIN_DECISIVE_BYTES, RecordSignature};
use crate::ExportedRun;
use crate::ambiguity::{extend_range, get_record_times};
use splitpath_record::{Address, Assumption, Direction, Meter, Record, SelectedRow, StatedAssumption, mix_words};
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

#[derive(Clone, Copy)]
struct RecordSample {
    /// Covers the flow key, the counters and an outbound record's interface.
    hash: u64,
    times_ms: [u64; 2],
}

#[derive(Clone, Default)]
pub(super) struct EqualRecordDetector {
    /// A direct-mapped table, which is empty until the first sample.
    samples: Vec<Option<RecordSample>>,
    /// One flow in 2 to the power of this is sampled, so that a busy link costs no more than `SLOT_COUNT` samples do.
    sampling_shift: u32,
    /// The start of the current period of `SAMPLE_LIFETIME_MS`, and the number of its samples.
    period: (u64, usize),
    scores: [u64; 2],
    /// Covers the copies that are not yet reported.
    undecided_ms: Option<Range<u64>>,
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

    #[inline(never)]
    fn sample_row(&mut self, run: &ExportedRun, row: SelectedRow, assumptions: &mut Vec<StatedAssumption>) {
        let (record, observation) = (run.records.get_record(row), run.get_observation(row));
        let is_outbound = row.direction == Direction::Out;
        // Multicast leaves by several interfaces of one link.
        let interface_index = observation.egress_interface.filter(|_| is_outbound).unwrap_or(0);
        if let Some(record_time_ms) = self.add_record(&record, run.exporter, interface_index) {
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
    fn add_record(&mut self, record: &Record, exporter: Option<Address>, interface_index: u32) -> Option<Range<u64>> {
        self.update_sampling_shift(record.end_ms);
        // Single packets of one flow can be equal, and two samplers select different packets.
        if record.is_estimate || record.packet_count <= 1 && record.start_ms == record.end_ms || record.byte_count == 0
        {
            return None;
        }
        let words = [record.byte_count, record.packet_count, interface_index.into()];
        let sample = RecordSample {
            hash: words
                .into_iter()
                .fold(RecordSignature::new(record, exporter).flow_hash, mix_words),
            times_ms: [record.start_ms, record.end_ms],
        };
        self.samples.resize(SLOT_COUNT, None);
        let slot = &mut self.samples[sample.hash as usize % SLOT_COUNT];
        let weights = [1, record.byte_count];
        if slot.take_if(|other| is_copy(&sample, other)).is_none() {
            let is_waiting = |other: RecordSample| {
                other.hash != sample.hash && other.times_ms[1].abs_diff(record.end_ms) < SAMPLE_LIFETIME_MS
            };
            if !slot.is_some_and(is_waiting) {
                *slot = Some(sample);
                self.scores = [0, 1].map(|index| self.scores[index].saturating_sub(weights[index]));
                self.undecided_ms.take_if(|_| self.scores == [0; 2]);
            }
            return None;
        }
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
        self.samples = Vec::new();
    }
}

/// Consecutive records of a steady flow can be equal too, but they do not overlap.
fn is_copy(left: &RecordSample, right: &RecordSample) -> bool {
    let ([left_start_ms, left_end_ms], [right_start_ms, right_end_ms]) = (left.times_ms, right.times_ms);
    let offset_ms = (left_start_ms.abs_diff(right_start_ms)).max(left_end_ms.abs_diff(right_end_ms));
    left.hash == right.hash && offset_ms <= MAX_TRANSIT_MS.min((left_end_ms - left_start_ms) / 2 + 1)
}
