//! Estimates each tap's clock offset from flows whose halves were seen by different taps.
//!
//! The server half starts after the client half by the reply delay plus the difference of the two taps' clocks. A tap
//! sees the server half of some flows and the client half of others, so the reply delay cancels in the mean of the two.

use serde::{Deserialize, Serialize};
use splitpath_record::{JoinSettings, TapId};
use std::collections::VecDeque;

/// The number of recent samples that are kept for each tap and role.
const MAX_SAMPLE_COUNT: usize = 64;
/// A tap with fewer samples has no estimate.
const MIN_SAMPLE_COUNT: usize = 16;
const REFINEMENT_ROUND_COUNT: usize = 4;
/// An offset above the join window divided by this gets a warning.
const WARNING_DIVISOR: u64 = 6;

/// By how much a tap's clock is ahead of the median tap's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockOffset {
    pub tap: TapId,
    pub offset_ms: i64,
}

impl ClockOffset {
    /// Returns whether the offset is so large a part of the join window that halves may soon fail to meet.
    pub fn exceeds_warning_threshold(&self, settings: &JoinSettings) -> bool {
        self.offset_ms.unsigned_abs() > settings.join_window_ms / WARNING_DIVISOR
    }
}

#[derive(Clone, Copy)]
struct OffsetSample {
    other_tap: TapId,
    /// The start of this tap's half minus the start of the other half.
    difference_ms: i32,
}

/// The most recent samples of each tap, as the observer of the client half and of the server half.
#[derive(Clone, Default)]
pub struct ClockSamples(Vec<[VecDeque<OffsetSample>; 2]>);

impl ClockSamples {
    /// Adds a flow whose server half started `delay_ms` after its client half.
    pub(crate) fn add_flow(&mut self, client_tap: TapId, server_tap: TapId, delay_ms: i32) {
        self.0.resize_with(
            self.0.len().max(usize::from(client_tap.max(server_tap)) + 1),
            Default::default,
        );
        for (role, tap, other_tap, difference_ms) in [
            (0, client_tap, server_tap, -delay_ms),
            (1, server_tap, client_tap, delay_ms),
        ] {
            let samples = &mut self.0[usize::from(tap)][role];
            samples.truncate(MAX_SAMPLE_COUNT - 1);
            samples.push_front(OffsetSample {
                other_tap,
                difference_ms,
            });
        }
    }

    /// Returns the offset of each tap that has enough samples, in tap order.
    pub fn estimate_offsets(&self) -> Vec<ClockOffset> {
        let has_estimate = |&tap: &usize| self.0[tap].iter().map(VecDeque::len).sum::<usize>() >= MIN_SAMPLE_COUNT;
        let mut taps: Vec<usize> = (0..self.0.len()).filter(has_estimate).collect();
        let mut offsets_ms = vec![0; self.0.len()];
        // The most deviant tap is solved first, so that its partners do not absorb a part of its offset.
        taps.sort_by_cached_key(|&tap| {
            -self.0[tap]
                .iter()
                .flatten()
                .map(|sample| i64::from(sample.difference_ms))
                .sum::<i64>()
                .abs()
        });
        for &tap in std::iter::repeat_n(&taps, REFINEMENT_ROUND_COUNT).flatten() {
            let get_estimate =
                |sample: &OffsetSample| i64::from(sample.difference_ms) + offsets_ms[usize::from(sample.other_tap)];
            let medians: Vec<i64> = self.0[tap]
                .iter()
                .filter_map(|samples| compute_median(samples.iter().map(get_estimate)))
                .collect();
            offsets_ms[tap] = medians.iter().sum::<i64>() / medians.len() as i64;
        }
        let reference_ms = compute_median(taps.iter().map(|&tap| offsets_ms[tap])).unwrap_or_default();
        taps.sort_unstable();
        taps.into_iter()
            .map(|tap| ClockOffset {
                tap: tap as TapId,
                offset_ms: offsets_ms[tap] - reference_ms,
            })
            .collect()
    }
}

fn compute_median(values: impl Iterator<Item = i64>) -> Option<i64> {
    let mut values: Vec<i64> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
