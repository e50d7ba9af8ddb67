//! Recent counted records, among which the first record of a new class of an interface pair can find its original.

use super::copy_filter::Meter;
use super::record_signature::RecordSignature;
use splitpath_record::{Address, Direction, Record, mix_words};

const SLOT_COUNT: usize = 1 << 14;
/// A sample waits this long for the other meter's record. On a busy link, further flows are not sampled meanwhile.
const SAMPLE_LIFETIME_MS: u64 = 2 * 60_000;
/// The indexes of the tables. The second one is for NAT between the meters.
const BY_FLOW: usize = 0;
const BY_REMOTE_ENDPOINT_AND_BYTES: usize = 1;

#[derive(Clone, Copy)]
struct ClassSample {
    signature: RecordSignature,
    pair_index: u32,
}

/// Two direct-mapped tables, which are empty until the first two-way record.
#[derive(Clone, Default)]
pub(super) struct ClassSamples([Vec<Option<ClassSample>>; 2]);

fn compute_key(table_index: usize, signature: &RecordSignature) -> u64 {
    match table_index {
        BY_FLOW => signature.flow_hash,
        _ => mix_words(signature.remote_hash, signature.byte_count),
    }
}

impl ClassSamples {
    /// Must precede the forward halves of the first two-way records.
    pub fn enable_sampling(&mut self) {
        self.0.iter_mut().for_each(|table| table.resize(SLOT_COUNT, None));
    }

    #[inline(always)]
    pub fn is_enabled(&self) -> bool {
        !self.0[BY_FLOW].is_empty()
    }

    /// Takes a counted record with its direction.
    pub fn add_record(&mut self, record: &Record, exporter: Option<Address>, meter: Meter) {
        self.enable_sampling();
        let signature = RecordSignature::new(record, exporter);
        let table_count = if signature.has_equal_ports() { 1 } else { 2 };
        for (table_index, table) in self.0.iter_mut().enumerate().take(table_count) {
            let key = compute_key(table_index, &signature);
            let is_waiting = |other: ClassSample| {
                compute_key(table_index, &other.signature) != key
                    && other.signature.times_ms[1].abs_diff(record.end_ms) < SAMPLE_LIFETIME_MS
            };
            let slot = &mut table[key as usize % SLOT_COUNT];
            if !slot.is_some_and(is_waiting) {
                *slot = Some(ClassSample {
                    signature,
                    pair_index: meter.pair_index,
                });
            }
        }
    }

    fn find_sample(&self, table_index: usize, signature: &RecordSignature) -> Option<ClassSample> {
        let key = compute_key(table_index, signature);
        (self.0[table_index].get(key as usize % SLOT_COUNT)?)
            .filter(|other| compute_key(table_index, &other.signature) == key)
    }

    /// Returns the sampled records of the pair `pair_index` that resemble `signature`.
    pub fn iter_candidates(
        &self,
        signature: RecordSignature,
        pair_index: usize,
    ) -> impl Iterator<Item = RecordSignature> {
        [BY_FLOW, BY_REMOTE_ENDPOINT_AND_BYTES]
            .into_iter()
            .filter_map(move |table_index| self.find_sample(table_index, &signature))
            .filter(move |sample| sample.pair_index as usize == pair_index)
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
        let signature = RecordSignature::new(&opposite_half, exporter);
        self.find_sample(BY_REMOTE_ENDPOINT_AND_BYTES, &signature).is_some()
    }
}
