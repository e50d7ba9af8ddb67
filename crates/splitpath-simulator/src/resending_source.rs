//! A tap that sends withdrawn records again.

use anyhow::Result;
use fastrand::Rng;
use splitpath_generator::{GeneratorSource, TraceSettings};
use splitpath_record::time::{INTERVAL_MS, align_down};
use splitpath_record::{BatchBuilder, Record, Source, SourceProgress};
use std::ops::Range;

/// Returns one to three intervals of the trace.
pub(crate) fn choose_intervals(random: &mut Rng, settings: &TraceSettings) -> Range<u64> {
    let start_ms = align_down(settings.start_ms + random.u64(..settings.duration_ms), INTERVAL_MS);
    start_ms..start_ms + random.u64(1..=3) * INTERVAL_MS
}

/// After the end of `original`, delivers the records of `time_ms` a second time.
pub(crate) struct ResendingSource {
    pub original: Box<dyn Source>,
    pub repeated: GeneratorSource,
    pub time_ms: Range<u64>,
}

impl Source for ResendingSource {
    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        let positions: [Vec<u8>; 2] = if position.is_empty() {
            Default::default()
        } else {
            postcard::from_bytes(position)?
        };
        self.original.resume_from(&positions[0], watermark_ms)?;
        self.repeated.resume_from(&positions[1], watermark_ms)
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let original = self.original.read_records(builder, max_record_count)?;
        let mut record_count = original.record_count;
        let mut push_piece = |piece: &Record| {
            if self.time_ms.contains(&piece.start_ms) {
                builder.push(piece);
                record_count += 1;
            }
        };
        let limit_ms = if original.is_finished { u64::MAX } else { 0 };
        let repeated = self.repeated.read_until(limit_ms, max_record_count, |record| {
            record.cut_at_intervals(&mut push_piece)
        });
        Ok(SourceProgress {
            record_count,
            position: postcard::to_vec(&[&original.position[..], &repeated.position[..]])?.into(),
            is_finished: original.is_finished && repeated.is_finished,
            ..original
        })
    }
}
