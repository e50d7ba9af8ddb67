//! Spreads the prefetch of a slice over the time until its step (journal/design/prefetch.md).
//!
//! Taps delay their watermarks, so most of a slice is saved before its prefetch may start. Reading it at once would
//! saturate the links for seconds, and delay saving.

use crate::catalog::StreamInput;
use crate::protocol::SliceIndex;
use splitpath_record::StreamId;
use splitpath_record::time::SLICE_MS;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// The last chunk is due after this share of the time between the last two steps.
const PACED_SHARE: f64 = 0.6;

/// The input of one stream and slice.
#[derive(Default)]
struct ChunkedInput {
    size_bytes: u64,
    /// For each full chunk, the sequence after it and the size of the input before that sequence.
    chunk_ends: Vec<(u64, u64)>,
}

#[derive(Default)]
pub(super) struct PrefetchPace {
    /// By the start of the slice.
    inputs: BTreeMap<u64, BTreeMap<StreamId, ChunkedInput>>,
    last_step_at: Option<Instant>,
    period: Duration,
}

impl PrefetchPace {
    /// Adds the `index` of the next batches of `stream`.
    pub fn add_index(&mut self, stream: StreamId, index: &SliceIndex, chunk_bytes: u64) {
        for (&slice_ms, extent) in index {
            let input = self.inputs.entry(slice_ms).or_default().entry(stream).or_default();
            input.size_bytes += extent.size_bytes;
            let chunked_bytes = input.chunk_ends.last().map_or(0, |&(_, size_bytes)| size_bytes);
            if input.size_bytes >= chunked_bytes + chunk_bytes {
                input.chunk_ends.push((extent.sequences.end, input.size_bytes));
            }
        }
    }

    pub fn record_step(&mut self, end_ms: u64, now: Instant) {
        self.inputs = self.inputs.split_off(&end_ms);
        let step_interval = now - self.last_step_at.replace(now).unwrap_or(now);
        self.period = step_interval.min(Duration::from_millis(SLICE_MS)).mul_f64(PACED_SHARE);
    }

    /// Returns the part of `unread`, which is input of the slice at `slice_ms`, that is due at `now`.
    pub fn limit_input(&self, slice_ms: u64, unread: StreamInput, now: Instant) -> StreamInput {
        let (stream, sequences, unread_bytes) = &unread;
        let input = self.inputs.get(&slice_ms).and_then(|inputs| inputs.get(stream));
        // A new leader knows only the batches that were saved after its election.
        let input = input.filter(|input| input.size_bytes >= *unread_bytes);
        let Some((input, step_at)) = input.zip(self.last_step_at).filter(|_| !self.period.is_zero()) else {
            return unread;
        };
        // The multiples of the golden ratio are spread evenly, so the taps take turns.
        let phase = (f64::from(stream.tap) * std::f64::consts::GOLDEN_RATIO).fract();
        let chunk_count = input.chunk_ends.len();
        let due_count = (chunk_count as f64 * (now - step_at).div_duration_f64(self.period) + phase) as usize;
        let (end_sequence, due_bytes) = if due_count < chunk_count {
            input.chunk_ends[..due_count].last().copied().unwrap_or_default()
        } else {
            (u64::MAX, input.size_bytes)
        };
        let first_sequence = sequences.get_bounds().start;
        let read_end = input
            .chunk_ends
            .iter()
            .rfind(|&&(sequence, _)| sequence <= first_sequence);
        let read_bytes = read_end.map_or(0, |&(_, size_bytes)| size_bytes);
        (
            *stream,
            sequences.intersection(&(0..end_sequence).into()),
            due_bytes.saturating_sub(read_bytes),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::SliceExtent;

    const STREAM: StreamId = StreamId { tap: 0, epoch: 0 };

    #[test]
    fn saved_slice_becomes_due_chunk_by_chunk() {
        let mut pace = PrefetchPace::default();
        for (sequence, size_bytes) in (0..).zip([6, 6, 10, 1, 1, 9, 2]) {
            let extent = SliceExtent {
                sequences: sequence..sequence + 1,
                size_bytes,
                ..SliceExtent::default()
            };
            pace.add_index(STREAM, &SliceIndex::from([(2 * SLICE_MS, extent)]), 10);
        }
        let start = Instant::now();
        let whole_input = (STREAM, (0..7).into(), 35);
        pace.record_step(SLICE_MS, start);
        assert_eq!(pace.limit_input(2 * SLICE_MS, whole_input.clone(), start), whole_input);

        let step_at = start + Duration::from_secs(100);
        pace.record_step(2 * SLICE_MS, step_at);
        for (elapsed_seconds, expected_sequences, expected_bytes) in [
            (5, 0..0, 0),
            (7, 0..2, 12),
            (8, 2..2, 0),
            (13, 2..3, 10),
            (13, 0..3, 22),
            (19, 3..7, 13),
        ] {
            let unread = (STREAM, (expected_sequences.start..7).into(), 0);
            assert_eq!(
                pace.limit_input(2 * SLICE_MS, unread, step_at + Duration::from_secs(elapsed_seconds)),
                (STREAM, expected_sequences.into(), expected_bytes)
            );
        }
        pace.record_step(3 * SLICE_MS, step_at);
        assert!(pace.inputs.is_empty());
    }

    #[test]
    fn slice_that_was_saved_before_the_election_is_due_with_its_whole_size() {
        let mut pace = PrefetchPace::default();
        let late_extent = SliceExtent {
            sequences: 40..41,
            size_bytes: 1,
            ..SliceExtent::default()
        };
        pace.add_index(STREAM, &SliceIndex::from([(2 * SLICE_MS, late_extent)]), 10);
        let step_at = Instant::now() + Duration::from_secs(30);
        pace.record_step(SLICE_MS, Instant::now());
        pace.record_step(2 * SLICE_MS, step_at);
        let whole_input = (STREAM, (0..41).into(), 35);
        assert_eq!(
            pace.limit_input(2 * SLICE_MS, whole_input.clone(), step_at),
            whole_input
        );
    }
}
