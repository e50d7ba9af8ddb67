//! The interface between a tap's sender and its input.

use crate::{BatchBuilder, LedgerStore, SourceQuality, TapDiagnostics};
use anyhow::Result;
use bytes::Bytes;

/// A resumable sequence of records. Its methods may block, so the sender calls them on a blocking thread.
pub trait Source: Send {
    /// Called once, before `resume_from`. Only sources of files use the ledger.
    fn attach_ledger(&mut self, _store: Box<dyn LedgerStore>) {}

    /// Continues after the last saved batch, which had `position` and `watermark_ms`. Called before the first read,
    /// and again if unsaved batches are discarded. `position` is empty and `watermark_ms` is 0 for a new tap.
    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()>;

    /// Pushes up to about `max_record_count` records into `builder`. A live source waits at most 1 s for input.
    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress>;

    /// Reports that all records up to `position` are saved, so that a spool can delete them.
    fn release_saved(&mut self, _position: &[u8]) -> Result<()> {
        Ok(())
    }

    /// Tells a standby's source, which is never read, that another process has saved its own input up to `position`.
    fn follow_position(&mut self, _position: &[u8]) -> Result<()> {
        Ok(())
    }

    /// Called after the last read, once all its records are saved, unless a method has failed.
    fn finish_run(&mut self) -> Result<()> {
        Ok(())
    }

    /// Returns what `status` shows about the input. Called about once per second, and after the last read.
    fn get_diagnostics(&self) -> TapDiagnostics {
        TapDiagnostics::default()
    }
}

/// The error of a read whose source is about to lose input that a standby has a copy of. A new source can continue.
#[derive(Debug, thiserror::Error)]
#[error("the spool does not keep up with the input, because its disk is slow or full")]
pub struct InputOverrunError;

/// The state of a source after a read.
#[derive(Clone, Debug, Default)]
pub struct SourceProgress {
    /// The number of records that this read pushed, before interval cuts.
    pub record_count: u64,
    /// The source has no more records with `start_ms` below this.
    pub watermark_ms: u64,
    /// Identifies the next unread record. Opaque to everything but the source.
    pub position: Bytes,
    /// The defects that this read found, and whose time is unknown. They get the time range of the batch's records.
    /// Those with a known time go to [`BatchBuilder::add_quality`] instead.
    pub quality: SourceQuality,
    /// The fraction of a finite source that has been read, from 0 to 1.
    pub completed_fraction: Option<f64>,
    pub is_finished: bool,
}
