//! Lets successive runs of one tap use different kinds of source.

use crate::files::LiveSampler;
use crate::live::take_open_losses;
use crate::position_encoding::encode_position;
use crate::shared_position::{POSITION_TAG, SourceKind, decode_shared_position};
use anyhow::Result;
use bytes::Bytes;
use splitpath_record::{BatchBuilder, DatedQuality, LedgerStore, Source, SourceProgress, TapDiagnostics};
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

    /// A live run holds its watermark while it waits for a template, or for sequence numbers that disprove a gap.
    /// Another kind of source cannot read those, so it reports a loss in the intervals that it may close.
    fn report_open_losses(&mut self, builder: &mut BatchBuilder) -> Result<()> {
        let Some(position) = self.positions.get_mut(&SourceKind::Spool) else {
            return Ok(());
        };
        let losses = take_open_losses(position)?;
        for description in losses.descriptions {
            tracing::warn!("{}; its intervals are partial", description.cause);
        }
        for mut dated in losses.dated_quality {
            // The age of records that were never decoded is unknown.
            if dated.quality.undecodable_sets > 0 && self.resumed_watermark_ms > 0 {
                dated.time_ms.start = dated.time_ms.start.min(self.resumed_watermark_ms);
            }
            builder.add_quality(dated.time_ms, dated.quality);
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

    fn set_cluster_version(&mut self, cluster_version: u8) {
        self.source.set_cluster_version(cluster_version);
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
            self.report_open_losses(builder)?;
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

    fn follow_position(&mut self, position: &[u8]) -> Result<Vec<DatedQuality>> {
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
