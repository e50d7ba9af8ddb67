//! One tap of a trace as a resumable source.

use crate::trace_records::separate_halves;
use crate::truth::TruthAccumulator;
use crate::{GroundTruth, Trace};
use anyhow::{Context, Result};
use parking_lot::Mutex;
use splitpath_record::{BatchBuilder, Digest, Record, Source, SourceProgress};
use std::sync::Arc;

/// Changes whenever equal settings would give other records.
const POSITION_VERSION: &str = "generator-1";

/// The records of one tap in order of time. Its position is one time, so resuming takes no work.
pub struct GeneratorSource {
    truth: TruthHandle,
    /// Distinguishes this source's positions from those of other settings and taps.
    position_prefix: Vec<u8>,
    peak_records_per_ms: f64,
    /// From the start of the trace.
    pub(crate) elapsed_ms: u64,
}

/// Access to the ground truth that a [`GeneratorSource`] counts while it is read.
#[derive(Clone)]
pub struct TruthHandle {
    trace: Arc<Trace>,
    tap_index: usize,
    partial_truth: Arc<Mutex<PartialTruth>>,
}

/// The truth of the period `0..counted_ms`.
struct PartialTruth {
    accumulator: TruthAccumulator,
    counted_ms: u64,
}

impl TruthHandle {
    /// Returns the same value as [`Trace::compute_tap_truth`], but generates only what the source has not counted.
    pub fn compute_truth(&self) -> GroundTruth {
        let partial = &mut *self.partial_truth.lock();
        let counted_ms = std::mem::replace(&mut partial.counted_ms, self.trace.settings.duration_ms);
        self.trace
            .complete_truth(self.tap_index, counted_ms, &mut partial.accumulator)
    }
}

impl GeneratorSource {
    pub fn new(trace: Arc<Trace>, tap_index: usize) -> Self {
        let identity = format!("{POSITION_VERSION} {tap_index} {:?}", trace.settings);
        let partial_truth = PartialTruth {
            accumulator: TruthAccumulator::new(&trace),
            counted_ms: 0,
        };
        Self {
            position_prefix: Digest::from_content(identity.as_bytes()).0[..8].to_vec(),
            peak_records_per_ms: trace.estimate_record_rate(tap_index) / 1000.0,
            elapsed_ms: 0,
            truth: TruthHandle {
                trace,
                tap_index,
                partial_truth: Arc::new(Mutex::new(partial_truth)),
            },
        }
    }

    pub fn get_truth_handle(&self) -> TruthHandle {
        self.truth.clone()
    }

    /// Calls `emit_record` with about `max_record_count` records, and stops earlier if the watermark reaches
    /// `watermark_limit_ms`. A caller that passes its clock as that limit replays the trace in real time.
    pub fn read_until(
        &mut self,
        watermark_limit_ms: u64,
        max_record_count: usize,
        emit_record: impl FnMut(&Record),
    ) -> SourceProgress {
        self.read_halves_until(watermark_limit_ms, max_record_count, separate_halves(emit_record))
    }

    /// Like [`Self::read_until`], but passes a client's record together with the server's if the tap sees both.
    pub(crate) fn read_halves_until(
        &mut self,
        watermark_limit_ms: u64,
        max_record_count: usize,
        mut emit_halves: impl FnMut(&Record, Option<&Record>),
    ) -> SourceProgress {
        let TruthHandle {
            trace,
            tap_index,
            partial_truth,
        } = &self.truth;
        let trace_start_ms = trace.settings.start_ms;
        let duration_ms = trace.settings.duration_ms;
        let start_ms = self.elapsed_ms;
        let length_ms = ((max_record_count as f64 / self.peak_records_per_ms) as u64).clamp(1, duration_ms);
        let limit_ms = watermark_limit_ms
            .saturating_sub(trace_start_ms)
            .clamp(start_ms, duration_ms);
        let end_ms = limit_ms.min(start_ms + length_ms);

        // After a resume, only the part that continues the counted period is counted.
        let PartialTruth {
            accumulator,
            counted_ms,
        } = &mut *partial_truth.lock();
        let boundary_ms = if (start_ms..end_ms).contains(counted_ms) {
            std::mem::replace(counted_ms, end_ms)
        } else {
            end_ms
        };
        let mut record_count = 0;
        for (period_ms, truth) in [(start_ms..boundary_ms, None), (boundary_ms..end_ms, Some(accumulator))] {
            trace.generate_and_count(*tap_index, period_ms, truth, |record, reply| {
                record_count += 1 + u64::from(reply.is_some());
                emit_halves(record, reply);
            });
        }
        self.elapsed_ms = end_ms;
        let is_finished = end_ms == duration_ms;
        SourceProgress {
            record_count,
            watermark_ms: if is_finished {
                trace.get_final_watermark_ms()
            } else {
                trace_start_ms + end_ms
            },
            position: [&self.position_prefix[..], &end_ms.to_le_bytes()].concat().into(),
            completed_fraction: Some(end_ms as f64 / duration_ms as f64),
            is_finished,
            ..Default::default()
        }
    }
}

impl Source for GeneratorSource {
    fn resume_from(&mut self, position: &[u8], _watermark_ms: u64) -> Result<()> {
        let parse_position = || {
            let elapsed_ms = u64::from_le_bytes(position.strip_prefix(&self.position_prefix[..])?.try_into().ok()?);
            (elapsed_ms <= self.truth.trace.settings.duration_ms).then_some(elapsed_ms)
        };
        self.elapsed_ms = match position {
            [] => 0,
            _ => {
                parse_position().context("the tap has saved records from another source or other generator settings")?
            }
        };
        Ok(())
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        Ok(self.read_until(u64::MAX, max_record_count, |record| builder.push(record)))
    }
}
