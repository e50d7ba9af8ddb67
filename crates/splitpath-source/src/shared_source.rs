//! Lets successive runs of one tap use different kinds of source.

use crate::files::LiveSampler;
use crate::live::take_pending_times;
use crate::position_encoding::encode_position;
use crate::shared_position::{POSITION_TAG, SourceKind, decode_shared_position};
use anyhow::Result;
use bytes::Bytes;
use splitpath_record::{BatchBuilder, LedgerStore, Source, SourceProgress, SourceQuality, TapDiagnostics};
use std::collections::BTreeMap;

/// Saves a source's position beside those of the other kinds. A live tap that is stopped to send a file of late
/// records then continues without repeating its spool.
pub struct SharedPositionSource {
    kind: SourceKind,
    source: Box<dyn Source>,
    positions: BTreeMap<SourceKind, Bytes>,
    resumed_watermark_ms: u64,
    /// Set for a spool.
    sampler: Option<LiveSampler>,
}

impl SharedPositionSource {
    pub fn new(kind: SourceKind, source: impl Source + 'static) -> Self {
        Self {
            kind,
            source: Box::new(source),
            positions: BTreeMap::new(),
            resumed_watermark_ms: 0,
            sampler: None,
        }
    }

    /// A live run holds its watermark for data that waits for a template or options. Another kind of source cannot
    /// read that data, so it reports a loss in the intervals that it may close.
    fn report_pending_data(&mut self, builder: &mut BatchBuilder) -> Result<()> {
        if let Some(position) = self.positions.get_mut(&SourceKind::Spool)
            && let Some(mut time_ms) = take_pending_times(position)?
        {
            tracing::warn!("the tap's spool has data that waits for a template or options; its intervals are partial");
            if self.resumed_watermark_ms > 0 {
                time_ms.start = time_ms.start.min(self.resumed_watermark_ms);
            }
            builder.add_quality(
                time_ms,
                SourceQuality {
                    undecodable_sets: 1,
                    ..SourceQuality::default()
                },
            );
        }
        Ok(())
    }
}

impl Source for SharedPositionSource {
    fn attach_ledger(&mut self, store: Box<dyn LedgerStore>) {
        match self.kind {
            SourceKind::Spool => self.sampler = Some(LiveSampler::new(store)),
            _ => self.source.attach_ledger(store),
        }
    }

    fn get_diagnostics(&self) -> TapDiagnostics {
        self.source.get_diagnostics()
    }

    fn finish_run(&mut self) -> Result<()> {
        self.sampler.iter_mut().for_each(LiveSampler::finish_run);
        self.source.finish_run()
    }

    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        self.positions = decode_shared_position(position)?;
        self.resumed_watermark_ms = watermark_ms;
        if let Some(sampler) = &mut self.sampler {
            sampler.resume_from(self.positions.entry(SourceKind::LiveSample).or_default(), watermark_ms)?;
        }
        self.source
            .resume_from(self.positions.entry(self.kind).or_default(), watermark_ms)
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let progress = self.source.read_records(builder, max_record_count)?;
        if self.kind != SourceKind::Spool && progress.watermark_ms > self.resumed_watermark_ms {
            self.report_pending_data(builder)?;
        }
        if let Some(sampler) = &mut self.sampler {
            let position = sampler.add_records(&builder.take_sampled_records(), progress.record_count);
            self.positions.insert(SourceKind::LiveSample, position);
        }
        self.positions.insert(self.kind, progress.position);
        Ok(SourceProgress {
            position: encode_position(POSITION_TAG, &self.positions),
            ..progress
        })
    }

    fn follow_position(&mut self, position: &[u8]) -> Result<()> {
        self.positions = decode_shared_position(position)?;
        self.source
            .follow_position(self.positions.entry(self.kind).or_default())
    }

    fn release_saved(&mut self, position: &[u8]) -> Result<()> {
        let positions = decode_shared_position(position)?;
        if let Some((sampler, position)) = self.sampler.as_mut().zip(positions.get(&SourceKind::LiveSample)) {
            sampler.release_saved(position)?;
        }
        positions
            .get(&self.kind)
            .map_or(Ok(()), |position| self.source.release_saved(position))
    }
}
