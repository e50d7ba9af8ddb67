//! The interface between a tap's sender and its input.

use crate::source_progress::SourceProgress;
use crate::{BatchBuilder, DatedQuality, LedgerStore, LinkExporters, MessageRange, TapDiagnostics};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The epoch of a batch's stream, and its sequence in that stream.
pub type BatchNumber = (u32, u64);

/// Identifies the spool of a live stream that reads a pipe. Piped text has no sequence numbers, so only this spool, or a
/// node that has not restarted, can prove where the stream ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PipeSpool {
    pub run_id: u64,
    /// The run id and the index of the spool's oldest segment when the stream was opened.
    pub first_segment: (u64, u32),
}

/// Returns whether a source has all input that the given spool has received after the given position.
pub type ResendCheck = Arc<dyn Fn(PipeSpool, &[u8]) -> bool + Send + Sync>;

/// A resumable sequence of records. Its methods may block, so the sender calls them on a blocking thread.
pub trait Source: Send {
    /// Called once, before `resume_from`. A method that has made a request returns without its answer, and is called
    /// again once that has arrived: `read_records` within the same batch, and `check_batch` and `finish_run` at once.
    fn attach_ledger(&mut self, _store: Arc<dyn LedgerStore>) {}

    /// Called before `resume_from`. Every tap of a cluster with this version must be able to read the positions.
    fn set_cluster_version(&mut self, _cluster_version: u8) {}

    /// Called before `resume_from` with the link's declarations, and for a live source again when they have changed.
    fn set_exporters(&mut self, _exporters: Arc<LinkExporters>) -> Result<()> {
        Ok(())
    }

    /// Called for a live source when the log's first time has advanced. The source deletes the addresses that it wrote earlier.
    fn set_retention_floor(&mut self, _floor_ms: u64) {}

    /// Called before each read with the time of the cluster's clock, if that bounds the watermark.
    fn set_cluster_time(&mut self, _cluster_ms: u64) {}

    /// Shortens the time for which a spool collects input before a read gets it.
    fn limit_batch_interval(&mut self, _max_interval: std::time::Duration) {}

    /// Called before each read with the number of the stream's earlier batches.
    fn set_batch_sequence(&mut self, _sequence: u64) {}

    /// Continues after the last saved batch, which had `position` and `watermark_ms`. Called before the first read,
    /// and again if unsaved batches are discarded. `position` is empty and `watermark_ms` is 0 for a new tap.
    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()>;

    /// Returns the last message of each open stream, if the position of `resume_from` has a format of 0.4.0 or earlier.
    fn take_last_messages(&mut self) -> Vec<MessageRange> {
        Vec::new()
    }

    /// Returns whether `restore_checkpoint` must be called between `resume_from` and the first read.
    fn needs_checkpoint(&self) -> bool {
        false
    }

    /// Gives the source the latest stored result of `encode_checkpoint`, which can be from any earlier run of the tap.
    fn restore_checkpoint(&mut self, _checkpoint: &[u8]) {}

    /// Returns the state that is too large for a position, or `None` if the stored one must stay. Called every few seconds,
    /// and with `is_final` once the last read is saved.
    fn encode_checkpoint(&self, _is_final: bool) -> Option<Vec<u8>> {
        None
    }

    /// Pushes up to about `max_record_count` records into `builder`. A live source waits at most 1 s for input.
    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress>;

    /// Called after the last read of each batch. May remove records that are already saved from `builder`.
    fn check_batch(&mut self, _builder: &mut BatchBuilder) {}

    /// Returns whether recent records come from running totals. The first one of a flow includes all its earlier bytes.
    fn has_running_totals(&self) -> bool {
        false
    }

    /// Returns a superset of the ends of the recent records that are no running totals, but can have the start of one that
    /// this source has not read.
    fn list_unlinked_delta_ends(&self) -> crate::SequenceSet {
        crate::SequenceSet::default()
    }

    /// Whether the last read has ended within input that an earlier process had received.
    fn is_in_earlier_run(&self) -> bool {
        false
    }

    /// Returns whether the source receives input before it is read.
    fn has_spool(&self) -> bool {
        false
    }

    /// Returns `None` unless the source spools a pipe. Called before the stream is opened.
    fn get_pipe_spool(&self) -> Option<PipeSpool> {
        None
    }

    /// Returns `None` unless the source has a spool. Called before the tap's previous stream is sealed.
    fn create_resend_check(&self) -> Option<ResendCheck> {
        None
    }

    /// Called before a live batch is sent whose records, from `from_ms` on, are later than the stream's earlier ones.
    fn record_late_batch(&mut self, _sequence: u64, _from_ms: u64) -> Result<()> {
        Ok(())
    }

    /// Returns the least `from_ms` of the recorded batches in `lost` whose input the source does not send again.
    fn find_lost_late_ms(&mut self, _lost: &std::ops::Range<BatchNumber>) -> Result<Option<u64>> {
        Ok(None)
    }

    /// Returns the state of the link that a later live run continues, if a file has changed it since the last call.
    fn take_file_state(&mut self) -> Option<bytes::Bytes> {
        None
    }

    /// Returns whether the reads so far cover all input that was received before the first call with `barrier_id`.
    fn has_reached_barrier(&mut self, _barrier_id: u64) -> bool {
        true
    }

    /// Reports that all records up to `position` are saved, so that a spool can delete them.
    fn release_saved(&mut self, _position: &[u8]) -> Result<()> {
        Ok(())
    }

    /// Tells a standby's source, which is never read, that another process has saved its own input up to `position`.
    ///
    /// Returns the losses that only this process knows of. They must be saved before the next call.
    fn follow_position(&mut self, _position: &[u8]) -> Result<Vec<DatedQuality>> {
        Ok(Vec::new())
    }

    /// Returns the input that `follow_position` has found the other process to lack.
    fn take_missed_input(&mut self) -> Vec<u8> {
        Vec::new()
    }

    /// Returns whether a standby may have input for `add_forwarded_input`.
    fn lacks_input(&self) -> bool {
        false
    }

    /// Takes the concatenated results of a standby's `take_missed_input`, which can repeat earlier ones.
    fn add_forwarded_input(&mut self, _input: &[u8]) {}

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
