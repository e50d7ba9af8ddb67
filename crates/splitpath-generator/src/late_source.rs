//! A source that delivers some of its records behind its watermark.

use crate::{GeneratorSource, Trace, TruthHandle};
use anyhow::Result;
use splitpath_record::{BatchBuilder, Record, Source, SourceProgress};
use std::sync::Arc;

/// Which records of a tap are late, and by how much event time.
#[derive(Clone, Copy, Debug)]
pub struct Lateness {
    /// One in this many records is late.
    pub divisor: u64,
    pub delay_ms: u64,
}

impl Lateness {
    pub(crate) fn selects_record(&self, record: &Record) -> bool {
        record.start_ms.is_multiple_of(self.divisor)
    }
}

/// Reads one tap of a trace twice: once for the on-time records and the watermark, and with a delay for the rest.
pub struct LateSource {
    on_time: GeneratorSource,
    delayed: GeneratorSource,
    lateness: Lateness,
}

impl LateSource {
    pub fn new(trace: &Arc<Trace>, tap_index: usize, lateness: Lateness) -> Self {
        let [on_time, delayed] = [(); 2].map(|()| GeneratorSource::new(trace.clone(), tap_index));
        Self {
            on_time,
            delayed,
            lateness,
        }
    }

    pub fn get_truth_handle(&self) -> TruthHandle {
        self.on_time.get_truth_handle()
    }
}

impl Source for LateSource {
    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        let (on_time_position, delayed_position) = position.split_at(position.len() / 2);
        self.on_time.resume_from(on_time_position, watermark_ms)?;
        self.delayed.resume_from(delayed_position, watermark_ms)
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let lateness @ Lateness { delay_ms, .. } = self.lateness;
        let mut push_record = |record: &Record, is_late: bool| {
            if lateness.selects_record(record) == is_late {
                builder.push(record);
            }
        };
        let on_time = self
            .on_time
            .read_until(u64::MAX, max_record_count, |record| push_record(record, false));
        let limit_ms = if on_time.is_finished {
            u64::MAX
        } else {
            on_time.watermark_ms - delay_ms
        };
        let delayed = self
            .delayed
            .read_until(limit_ms, max_record_count, |record| push_record(record, true));
        Ok(SourceProgress {
            // Skipped records count too, so that the tap's rate also spreads the last late records over time.
            record_count: on_time.record_count.max(delayed.record_count),
            position: [on_time.position, delayed.position].concat().into(),
            is_finished: delayed.is_finished && on_time.is_finished,
            ..on_time
        })
    }
}
