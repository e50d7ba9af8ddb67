//! Finds exporters whose deltas may be running totals: their records repeat a start, and their counters only grow.

use super::{extend_range, get_record_times};
use crate::continuation::MAX_ACTIVE_TIMEOUT_MS;
use serde::{Deserialize, Serialize};
use splitpath_record::{ExportStream, Record};
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;

/// The number of halves whose counters are compared, of all exporters.
const SAMPLE_COUNT: usize = 256;
/// A total decreases only at a wrap or reset, and a delta about every second time.
const DECREASE_WEIGHT: i8 = 4;
/// Random deltas reach this score with a probability of 3e-5.
const DECISIVE_SCORE: i8 = 16;
/// Beyond this, the stream with the lowest score is removed.
const MAX_STREAM_COUNT: usize = 512;

/// The latest record of one half.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct HalfSample {
    fingerprint: u64,
    end_ms: u64,
    byte_count: u64,
    /// The record has repeated the start of its predecessor.
    is_continuation: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct GrowthEvidence {
    score: i8,
    has_decreased: bool,
    /// Covers the records with a repeated start that are neither reported nor followed by evidence of deltas.
    undecided_ms: Option<Range<u64>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct GrowingDeltas {
    /// A direct-mapped table, which is empty until the first open half.
    samples: Vec<Option<HalfSample>>,
    streams: BTreeMap<ExportStream, GrowthEvidence>,
}

impl GrowingDeltas {
    /// Takes a record that another one may continue. `fingerprint` identifies its half.
    #[inline(always)]
    pub fn add_first_record(&mut self, fingerprint: u64, record: &Record) {
        self.insert_sample(fingerprint, record, false);
    }

    /// Takes a record that repeats the start of the one that ended at `previous_end_ms`.
    #[inline(never)]
    pub fn add_continuation(&mut self, stream: ExportStream, fingerprint: u64, record: &Record, previous_end_ms: u64) {
        let previous = (self.insert_sample(fingerprint, record, true))
            .filter(|sample| (sample.fingerprint, sample.end_ms) == (fingerprint, previous_end_ms));
        if self.streams.len() >= MAX_STREAM_COUNT
            && !self.streams.contains_key(&stream)
            && let Some((&lowest, _)) = self.streams.iter().min_by_key(|(_, evidence)| evidence.score)
        {
            self.streams.remove(&lowest);
        }
        let evidence = self.streams.entry(stream).or_default();
        extend_range(&mut evidence.undecided_ms, get_record_times(record));
        match previous.map(|previous| record.byte_count.cmp(&previous.byte_count)) {
            Some(Ordering::Greater) => evidence.score = evidence.score.saturating_add(1).min(2 * DECISIVE_SCORE),
            Some(Ordering::Less) => {
                (evidence.score, evidence.has_decreased) = (evidence.score.saturating_sub(DECREASE_WEIGHT), true);
                evidence.undecided_ms.take_if(|_| evidence.score <= 0);
            }
            // Both an idle total and a steady delta repeat their value.
            Some(Ordering::Equal) | None => {}
        }
    }

    /// Returns the sample that was in the slot of `fingerprint`.
    #[inline(always)]
    fn insert_sample(&mut self, fingerprint: u64, record: &Record, is_continuation: bool) -> Option<HalfSample> {
        self.samples.resize(SAMPLE_COUNT, None);
        let slot = &mut self.samples[(fingerprint >> 32) as usize % SAMPLE_COUNT];
        let previous = *slot;
        if previous.is_none_or(|other| {
            other.fingerprint == fingerprint
                || is_continuation && !other.is_continuation
                || other.end_ms.abs_diff(record.end_ms) > MAX_ACTIVE_TIMEOUT_MS
        }) {
            *slot = Some(HalfSample {
                fingerprint,
                end_ms: record.end_ms,
                byte_count: record.byte_count,
                is_continuation,
            });
        }
        previous
    }

    /// Must follow the removal of all deltas' predecessors, without which no sample is compared.
    pub fn clear_samples(&mut self) {
        self.samples = Vec::new();
    }

    /// Returns the times of the new records of `stream` that may be totals.
    #[inline]
    pub fn take_ambiguous_times(&mut self, stream: ExportStream) -> Option<Range<u64>> {
        let evidence = self.streams.get_mut(&stream)?;
        evidence.undecided_ms.take_if(|_| evidence.score >= DECISIVE_SCORE)
    }

    /// Like `take_ambiguous_times`, for all streams, if no further records may come. Any growth is then evidence.
    pub fn take_final_times(&mut self) -> impl Iterator<Item = (ExportStream, Range<u64>)> {
        (self.streams.iter_mut())
            .filter(|(_, evidence)| evidence.score > 0 && !evidence.has_decreased)
            .filter_map(|(stream, evidence)| Some((*stream, evidence.undecided_ms.take()?)))
    }
}
