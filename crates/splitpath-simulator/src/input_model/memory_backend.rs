//! Saves the batches of the real sources in memory, in place of the sender and the nodes.

use super::backend::{Backend, Statements, TapKind, TapProcess};
use super::driver::SYNC_PERIOD_MS;
use super::link::SimulatedLink;
use super::saved_log::{LogEntry, LogSummary};
use anyhow::Result;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use splitpath_proof::Rule;
use splitpath_record::{Batch, BatchBuilder, Closure, LinkExporters, Source, SourceProgress};
use splitpath_runtime::NEWEST_CLUSTER_VERSION;
use splitpath_source::testing::MemoryLedger;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// A crash in this time discards a batch that the source has completed.
const SAVE_LATENCY: Duration = Duration::from_millis(10);
const POLL_PERIOD: Duration = Duration::from_millis(SYNC_PERIOD_MS);

#[derive(Default)]
struct SavedState {
    ledger: MemoryLedger,
    log: Vec<LogEntry>,
    position: bytes::Bytes,
    watermark_ms: u64,
    checkpoint: Vec<u8>,
    forwarded_input: Vec<u8>,
}

#[derive(Clone)]
pub(super) struct MemoryBackend {
    exporters: Arc<LinkExporters>,
    state: Arc<Mutex<SavedState>>,
    /// Held by the process that saves.
    writer_lock: Arc<tokio::sync::Mutex<()>>,
}

impl SavedState {
    fn resume_source(&self, source: &mut dyn Source) -> Result<BatchBuilder> {
        self.ledger.resume_source(source, &self.position, self.watermark_ms)?;
        if source.needs_checkpoint() {
            source.restore_checkpoint(&self.checkpoint);
        }
        Ok(BatchBuilder::new(self.watermark_ms))
    }

    fn save_batch(&mut self, batch: Batch) {
        self.ledger.save_batch(&batch);
        self.position = batch.header.source_position.clone();
        self.watermark_ms = batch.header.watermark_ms;
        self.log.push(LogEntry::Batch(batch.into()));
    }

    /// Passes the active tap's position to the standby's `source`, and takes what only the standby has.
    fn follow_position(&mut self, source: &mut dyn Source) -> Result<()> {
        let losses = source.follow_position(&self.position)?;
        self.forwarded_input.extend(source.take_missed_input());
        if !losses.is_empty() {
            let mut builder = BatchBuilder::new(self.watermark_ms);
            builder.add_standby_losses(losses);
            self.log
                .push(LogEntry::Batch(builder.finish(&SourceProgress::default()).into()));
        }
        Ok(())
    }
}

impl MemoryBackend {
    pub fn new(link: &SimulatedLink) -> Self {
        Self {
            exporters: link.exporters.clone(),
            state: Arc::default(),
            writer_lock: Arc::default(),
        }
    }

    fn create_source(&self, process: &TapProcess) -> Result<Box<dyn Source>> {
        let mut source = (process.create_source)();
        source.set_cluster_version(NEWEST_CLUSTER_VERSION);
        source.set_exporters(self.exporters.clone())?;
        Ok(source)
    }

    async fn run_process(self, process: TapProcess) -> Result<()> {
        let mut follower = self.create_source(&process)?;
        let _writer = loop {
            match self.writer_lock.try_lock() {
                Ok(guard) => break guard,
                Err(_) if process.kind == TapKind::Standby => self.state.lock().follow_position(&mut *follower)?,
                Err(error) => return Err(error.into()),
            }
            if process
                .stop_waiting
                .run_until_cancelled(sleep(POLL_PERIOD))
                .await
                .is_none()
            {
                return Ok(());
            }
        };
        drop(follower);
        let mut source = self.create_source(&process)?;
        self.save_batches(&mut *source, &process).await?;
        if let Some(checkpoint) = source.encode_checkpoint(true) {
            self.state.lock().checkpoint = checkpoint;
        }
        source.finish_run()
    }

    async fn save_batches(&self, source: &mut dyn Source, process: &TapProcess) -> Result<()> {
        let mut builder = self.state.lock().resume_source(source)?;
        loop {
            let progress = source.read_records(&mut builder, process.max_batch_records)?;
            source.check_batch(&mut builder);
            if process.until_ms == Some(progress.watermark_ms) {
                builder.add_closure(Closure::Until);
            }
            let batch = builder.finish(&progress);
            sleep(SAVE_LATENCY).await;
            let is_idle = {
                let state = &mut *self.state.lock();
                let is_idle = progress.position == state.position || progress.record_count == 0;
                state.save_batch(batch);
                source.release_saved(&state.position)?;
                if let Some(checkpoint) = source.encode_checkpoint(false) {
                    state.checkpoint = checkpoint;
                }
                let forwarded_input = std::mem::take(&mut state.forwarded_input);
                if source.lacks_input() {
                    source.add_forwarded_input(&forwarded_input);
                }
                is_idle && !progress.is_awaiting_save && !progress.is_at_restart
            };
            if progress.is_finished {
                return Ok(());
            }
            if is_idle && process.kind != TapKind::Files {
                process.stop_waiting.run_until_cancelled(sleep(POLL_PERIOD)).await;
            }
        }
    }
}

impl Backend for MemoryBackend {
    fn run_tap(&self, process: TapProcess) -> BoxFuture<'static, Result<()>> {
        self.clone().run_process(process).boxed()
    }

    async fn withdraw_records(&self, time_ms: Range<u64>) -> Result<()> {
        let mut state = self.state.lock();
        state.ledger.withdraw_records(time_ms.clone());
        state.log.push(LogEntry::Withdrawal(time_ms));
        Ok(())
    }

    /// As after `release-lost-data`, the intervals of its records are marked. Its ranges and marks are lost.
    fn lose_batch(&self, selector: usize) {
        let SavedState { log, ledger, .. } = &mut *self.state.lock();
        let has_records = |entry: &&mut LogEntry| matches!(entry, LogEntry::Batch(batch) if !batch.payload.is_empty());
        let mut batches = Vec::from_iter(log.iter_mut().filter(has_records));
        if let Some(index) = selector.checked_rem(batches.len()) {
            *batches[index] = LogEntry::LostBatch(ledger.lose_batch(index).ranges().to_vec());
        }
    }

    async fn read_statements(&self) -> Result<Statements> {
        let summary = LogSummary::from_log(&self.state.lock().log)?;
        let compute_statement = |disabled_rules: &[Rule]| summary.compute_statement(&self.exporters, disabled_rules);
        Ok(Statements {
            actual: compute_statement(&[]),
            without_rule: Vec::from_iter(Rule::ALL.iter().map(|&rule| (rule, compute_statement(&[rule])))),
        })
    }
}
