//! Lets successive runs of one tap use different kinds of source.

use crate::files::{AbandonedCheck, LiveCheck, add_live_marks, cancel_live_retractions};
use crate::live::spool_position::{apply_file_state, decode_progress};
use crate::live::{mark_unsent_input, take_open_losses};
use crate::shared_position::{SourceKind, decode_shared_position, encode_shared_position};
use anyhow::Result;
use bytes::Bytes;
use splitpath_record::{
    BatchBuilder, DatedQuality, LedgerStatus, LedgerStore, PipeSpool, ResendCheck, Source, SourceProgress,
    SourceQuality, TapDiagnostics,
};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

/// Saves a source's position beside those of the other kinds. A live tap that is stopped to send a file of late
/// records then continues without repeating its spool.
pub struct SharedPositionSource {
    kind: SourceKind,
    source: Box<dyn Source>,
    positions: BTreeMap<SourceKind, Bytes>,
    resumed_watermark_ms: u64,
    is_repeatable: bool,
    /// The last read has ended the repeatable input of an earlier process.
    is_at_restart: bool,
    store: Option<Arc<dyn LedgerStore>>,
    /// Set for a spool.
    live_check: Option<LiveCheck>,
    /// Precedes the first read of another kind of source.
    abandoned_check: Option<AbandonedCheck>,
    /// The ledger with the withdrawals that a stopped live tap may not have read, until the first read.
    unapplied_status: Option<LedgerStatus>,
    /// The spool that another kind of source leaves unread, until its unsaved input is reported.
    unread_spool: Option<PathBuf>,
}

impl SharedPositionSource {
    pub fn new(kind: SourceKind, source: impl Source + 'static) -> Self {
        Self {
            kind,
            source: Box::new(source),
            positions: BTreeMap::new(),
            resumed_watermark_ms: 0,
            is_repeatable: false,
            is_at_restart: false,
            store: None,
            live_check: None,
            abandoned_check: None,
            unapplied_status: None,
            unread_spool: None,
        }
    }

    /// States whether a spool's input can deliver again what an earlier run has received, as a pipe can.
    pub fn with_repeatable_input(self, is_repeatable: bool) -> Self {
        Self { is_repeatable, ..self }
    }

    /// Names the spool directory of a source that is no spool.
    pub fn with_unread_spool(self, unread_spool: Option<PathBuf>) -> Self {
        Self { unread_spool, ..self }
    }

    /// A live run holds its watermark while it waits for a template, or for sequence numbers that disprove a gap.
    /// Another kind of source cannot read those, so it reports a loss in the intervals that it may close.
    fn report_open_losses(&mut self, builder: &mut BatchBuilder) -> Result<()> {
        let Some(position) = self.positions.get_mut(&SourceKind::Spool) else {
            return Ok(());
        };
        let interruptions = decode_progress(position)?.list_interruptions(true);
        let losses = take_open_losses(position)?;
        if !losses.dated_quality.is_empty() {
            (interruptions.into_iter()).for_each(|closure| builder.add_closure(closure));
        }
        if let Some(path) = self.unread_spool.take() {
            let times_ms = mark_unsent_input(&path, position)?;
            if !times_ms.is_empty()
                && let Some(history) = add_live_marks(&encode_shared_position(&self.positions), &times_ms)?
            {
                self.positions.insert(SourceKind::LiveSample, history);
            }
            for time_ms in times_ms.ranges() {
                tracing::warn!(
                    "{} has unsaved input, whose intervals are partial; a run with a listener or --stdin sends it",
                    path.display()
                );
                builder.add_quality(time_ms.clone(), SourceQuality::new_mark());
            }
        }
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
    fn attach_ledger(&mut self, store: Arc<dyn LedgerStore>) {
        self.source.attach_ledger(store.clone());
        self.store = Some(store);
    }

    fn set_cluster_version(&mut self, cluster_version: u8) {
        self.source.set_cluster_version(cluster_version);
    }

    fn set_batch_sequence(&mut self, sequence: u64) {
        if let Some(check) = &mut self.live_check {
            check.batch_sequence = sequence;
        }
    }

    fn limit_batch_interval(&mut self, max_interval: std::time::Duration) {
        self.source.limit_batch_interval(max_interval);
    }

    fn set_retention_floor(&mut self, floor_ms: u64) {
        self.source.set_retention_floor(floor_ms);
    }

    fn set_cluster_time(&mut self, cluster_ms: u64) {
        self.source.set_cluster_time(cluster_ms);
    }

    fn get_diagnostics(&self) -> TapDiagnostics {
        self.source.get_diagnostics()
    }

    fn record_late_batch(&mut self, sequence: u64, from_ms: u64) -> Result<()> {
        self.source.record_late_batch(sequence, from_ms)
    }

    fn find_lost_late_ms(&mut self, lost: &std::ops::Range<splitpath_record::BatchNumber>) -> Result<Option<u64>> {
        self.source.find_lost_late_ms(lost)
    }

    fn has_spool(&self) -> bool {
        self.source.has_spool()
    }

    fn get_pipe_spool(&self) -> Option<PipeSpool> {
        self.source.get_pipe_spool()
    }

    fn create_resend_check(&self) -> Option<ResendCheck> {
        let can_resend = self.source.create_resend_check()?;
        Some(Arc::new(move |spool, position| {
            decode_shared_position(position)
                .is_ok_and(|mut positions| can_resend(spool, &positions.remove(&SourceKind::Spool).unwrap_or_default()))
        }))
    }

    fn has_reached_barrier(&mut self, barrier_id: u64) -> bool {
        self.source.has_reached_barrier(barrier_id)
    }

    fn finish_run(&mut self) -> Result<()> {
        self.source.finish_run()
    }

    fn set_exporters(&mut self, exporters: Arc<splitpath_record::LinkExporters>) -> Result<()> {
        self.source.set_exporters(exporters)
    }

    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        self.positions = decode_shared_position(position)?;
        self.resumed_watermark_ms = watermark_ms;
        self.positions.remove(&SourceKind::Transitions);
        match (self.store.clone(), self.kind) {
            (None, _) => {}
            (Some(store), SourceKind::Spool) => {
                self.live_check = Some(LiveCheck::new(store, self.is_repeatable, watermark_ms)?)
            }
            (Some(store), _) => {
                let start = store.get_run_start();
                self.unapplied_status = (!start.is_supplement).then_some(start.status);
                self.abandoned_check = AbandonedCheck::new(store)?;
            }
        }
        let mut position = self.positions.entry(self.kind).or_default().clone();
        if self.kind == SourceKind::Spool
            && let Some(file_state) = self.positions.remove(&SourceKind::FileState)
        {
            position = apply_file_state(&position, &file_state)?;
        }
        self.source.resume_from(&position, watermark_ms)
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        if let Some(check) = &mut self.abandoned_check
            && !check.poll_marks(builder, self.positions.entry(SourceKind::LiveSample).or_default())
        {
            return Ok(SourceProgress::default());
        }
        self.abandoned_check = None;
        if let Some(status) = self.unapplied_status.take()
            && let Some(history) = cancel_live_retractions(&encode_shared_position(&self.positions), &status, builder)?
        {
            self.positions.insert(SourceKind::LiveSample, history);
        }
        if let Some(check) = self.live_check.as_mut().filter(|_| self.is_at_restart) {
            check.include_saved_batches()?;
        }
        let mut progress = self.source.read_records(builder, max_record_count)?;
        self.is_at_restart = self.is_repeatable && progress.is_at_restart;
        progress.is_awaiting_save |= self.is_at_restart;
        if self.kind != SourceKind::Spool && progress.watermark_ms > self.resumed_watermark_ms {
            self.report_open_losses(builder)?;
        }
        if let Some(check) = &mut self.live_check {
            check.follow_ledger()?;
            if progress.is_at_restart || progress.record_count > 0 && self.source.is_in_earlier_run() {
                // The input of this process begins a new batch.
                progress.is_awaiting_save |= check.exclude_unpositioned_time() && progress.is_at_restart;
            }
            if check.schedule_concurrent_check() {
                progress.is_awaiting_save = true;
                progress.is_finished = false;
            }
            self.positions
                .insert(SourceKind::LiveSample, check.encode_position(builder));
        }
        if let Some(file_state) = self.source.take_file_state().filter(|_| self.store.is_some()) {
            self.positions.insert(SourceKind::FileState, file_state);
        }
        self.positions.insert(self.kind, progress.position);
        Ok(SourceProgress {
            position: encode_shared_position(&self.positions),
            ..progress
        })
    }

    fn check_batch(&mut self, builder: &mut BatchBuilder) {
        if let Some(check) = &mut self.live_check {
            check.check_batch(builder, &*self.source);
        }
    }

    fn take_last_messages(&mut self) -> Vec<splitpath_record::MessageRange> {
        self.source.take_last_messages()
    }

    fn needs_checkpoint(&self) -> bool {
        self.source.needs_checkpoint()
    }

    fn restore_checkpoint(&mut self, checkpoint: &[u8]) {
        self.source.restore_checkpoint(checkpoint);
    }

    fn encode_checkpoint(&self, is_final: bool) -> Option<Vec<u8>> {
        self.source.encode_checkpoint(is_final)
    }

    fn follow_position(&mut self, position: &[u8]) -> Result<Vec<DatedQuality>> {
        self.positions = decode_shared_position(position)?;
        self.source
            .follow_position(self.positions.entry(self.kind).or_default())
    }

    fn take_missed_input(&mut self) -> Vec<u8> {
        self.source.take_missed_input()
    }

    fn lacks_input(&self) -> bool {
        self.source.lacks_input()
    }

    fn add_forwarded_input(&mut self, input: &[u8]) {
        self.source.add_forwarded_input(input);
    }

    fn release_saved(&mut self, position: &[u8]) -> Result<()> {
        let positions = decode_shared_position(position)?;
        positions
            .get(&self.kind)
            .map_or(Ok(()), |position| self.source.release_saved(position))
    }
}
