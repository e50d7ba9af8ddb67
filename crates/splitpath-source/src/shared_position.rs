//! Lets successive runs of one tap use different kinds of source.

use crate::live::take_pending_times;
use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{BatchBuilder, LedgerStore, Source, SourceProgress, SourceQuality, TapDiagnostics};
use std::collections::BTreeMap;

const POSITION_TAG: &[u8] = b"S\x01";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SourceKind {
    Files,
    Spool,
    Directory,
}

/// Decodes a position that begins with `tag`. A new tap's empty position gives the default.
pub(crate) fn decode_position<T: serde::de::DeserializeOwned + Default>(tag: &[u8], position: &[u8]) -> Result<T> {
    if position.is_empty() {
        return Ok(T::default());
    }
    let content =
        position.strip_prefix(tag).context("the tap's saved position is from another kind or version of source")?;
    postcard::from_bytes(content).context("the tap's saved position is invalid")
}

pub(crate) fn encode_position(tag: &[u8], position: &impl Serialize) -> Bytes {
    let mut encoded = tag.to_vec();
    postcard::to_extend(position, &mut encoded).expect("a position is serializable");
    encoded.into()
}

/// Returns the position of each kind of source in a tap's `position`.
pub(crate) fn split_position(position: &Bytes) -> Result<Vec<Bytes>> {
    if !position.starts_with(POSITION_TAG) {
        return Ok(vec![position.clone()]);
    }
    Ok(decode_position::<BTreeMap<SourceKind, Bytes>>(POSITION_TAG, position)?.into_values().collect())
}

/// Saves a source's position beside those of the other kinds. A live tap that is stopped to send a file of late
/// records then continues without repeating its spool.
pub struct SharedPositionSource {
    kind: SourceKind,
    source: Box<dyn Source>,
    positions: BTreeMap<SourceKind, Bytes>,
    resumed_watermark_ms: u64,
}

impl SharedPositionSource {
    pub fn new(kind: SourceKind, source: impl Source + 'static) -> Self {
        Self { kind, source: Box::new(source), positions: BTreeMap::new(), resumed_watermark_ms: 0 }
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
            builder.add_quality(time_ms, SourceQuality { undecodable_sets: 1, ..SourceQuality::default() });
        }
        Ok(())
    }
}

impl Source for SharedPositionSource {
    fn attach_ledger(&mut self, store: Box<dyn LedgerStore>) {
        self.source.attach_ledger(store);
    }

    fn get_diagnostics(&self) -> TapDiagnostics {
        self.source.get_diagnostics()
    }

    fn finish_run(&mut self) -> Result<()> {
        self.source.finish_run()
    }

    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        self.positions = decode_position(POSITION_TAG, position)?;
        self.resumed_watermark_ms = watermark_ms;
        self.source.resume_from(self.positions.entry(self.kind).or_default(), watermark_ms)
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let progress = self.source.read_records(builder, max_record_count)?;
        if self.kind != SourceKind::Spool && progress.watermark_ms > self.resumed_watermark_ms {
            self.report_pending_data(builder)?;
        }
        self.positions.insert(self.kind, progress.position);
        Ok(SourceProgress { position: encode_position(POSITION_TAG, &self.positions), ..progress })
    }

    fn follow_position(&mut self, position: &[u8]) -> Result<()> {
        self.positions = decode_position(POSITION_TAG, position)?;
        self.source.follow_position(self.positions.entry(self.kind).or_default())
    }

    fn release_saved(&mut self, position: &[u8]) -> Result<()> {
        let positions: BTreeMap<SourceKind, Bytes> = decode_position(POSITION_TAG, position)?;
        positions.get(&self.kind).map_or(Ok(()), |position| self.source.release_saved(position))
    }
}
