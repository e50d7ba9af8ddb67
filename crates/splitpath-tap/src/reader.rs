//! Reads the source into batches, and releases each at its scheduled time.

use crate::TapConfig;
use crate::batch_spacing::needs_more_input;
use crate::cancellation::CancellationGate;
use crate::checkpoint::CheckpointStore;
use crate::extra_delay::{ExtraDelay, split_delay};
use crate::forwarded_input::take_forwarded_input;
use crate::future_records::FutureRecordFilter;
use crate::lateness::find_risen_lateness;
use crate::ledger::{RequestSlot, describe_ledger};
use crate::pending_evidence::{PendingEvidence, split_evidence};
use crate::silence::SilenceDetector;
use crate::watermark::{WatermarkBound, check_final_watermark};
use crate::window::PendingBatch;
use anyhow::Result;
use bytes::Bytes;
use futures::future::BoxFuture;
use splitpath_archive::fetch_exporters;
use splitpath_control::{ClusterClock, ControlClient};
use splitpath_record::time::{HOUR_MS, SLICE_MS, align_down};
use splitpath_record::{
    AlarmKind, Assumption, Batch, BatchBuilder, Closure, RunStart, SequenceSet, Source, SourceProgress, SourceQuality,
    StreamId, TapDiagnostics, TapId,
};
use splitpath_runtime::{Environment, Host, NEWEST_CLUSTER_VERSION, Worker};
use splitpath_storage::protocol::SavedPrefix;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

/// The period of the empty batches with which an idle source advances its watermark.
const IDLE_BATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A source whose input comes more often reports each save with one of its next reads.
const SAVE_WAIT_TIMEOUT: Duration = Duration::from_millis(200);
const VERSION_POLL_INTERVAL: Duration = Duration::from_secs(10);
const RETENTION_POLL_INTERVAL: Duration = Duration::from_secs(60);
const EXPORTERS_RETRY_INTERVAL: Duration = Duration::from_secs(3);
const FORWARDED_INPUT_INTERVAL: Duration = Duration::from_secs(1);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than the silence after which a standby takes over.
const FINAL_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the source's part of a saved `position`.
pub(crate) fn get_source_position(position: &Bytes) -> Bytes {
    split_evidence(&split_delay(position).0).0
}

struct SourceState {
    source: Box<dyn Source>,
    requests: RequestSlot,
    builder: BatchBuilder,
    /// The batch has all its records, and waits for the source's check.
    is_batch_complete: bool,
    extra_delay: ExtraDelay,
    future_records: FutureRecordFilter,
    /// `None` unless the source receives a stream of records.
    silence: Option<SilenceDetector>,
    /// By how much the cluster's clock has lowered the last watermark of a live source.
    clock_delay_ms: u64,
    cluster_version: u8,
    /// Empty from the first batch at cluster version 5 on.
    pending_evidence: PendingEvidence,
    withdrawal_count: usize,
    /// The files are sent beside a live tap, whose messages this run does not see.
    is_supplement: bool,
}

/// When the batch under construction is complete.
#[derive(Clone, Copy)]
struct BatchLimits {
    max_record_count: u64,
    /// The first read that ends after this time completes a batch with records.
    due_at: Instant,
    /// The same for an empty batch.
    idle_due_at: Instant,
    /// The start of the batch, unless something waits for it, so that it must not wait for more input.
    spaced_from: Option<Instant>,
    /// That of the previous batch.
    previous_watermark_ms: u64,
    watermark_bound: WatermarkBound,
    /// A live source also finishes at a shutdown, which its late records still follow.
    is_live: bool,
    wall_time_ms: u64,
}

impl SourceState {
    fn set_cluster_version(&mut self, cluster_version: u8, withdrawal_count: usize) {
        self.withdrawal_count = withdrawal_count;
        self.source.set_cluster_version(cluster_version);
        self.cluster_version = cluster_version;
    }

    /// Reads once, and adds to `previous`, the progress of the current batch. Returns the batch if it is complete.
    ///
    /// Its records in `undecided_ms` get a mark.
    fn read_once(
        &mut self,
        previous: &SourceProgress,
        limits: BatchLimits,
        undecided_ms: &SequenceSet,
    ) -> Result<(SourceProgress, Option<Batch>)> {
        let mut progress = previous.clone();
        if !self.is_batch_complete {
            let remaining_count = limits.max_record_count.saturating_sub(previous.record_count);
            progress = self.source.read_records(&mut self.builder, remaining_count as usize)?;
            progress.record_count += previous.record_count;
            progress.quality += previous.quality;
            progress.spool_bytes += previous.spool_bytes;
            let is_due = progress.is_save_due
                || (progress.record_count > 0 && Instant::now() >= limits.due_at)
                || Instant::now() >= limits.idle_due_at;
            self.is_batch_complete = !self.requests.has_request()
                && (progress.is_finished
                    || progress.is_awaiting_save
                    || progress.record_count >= limits.max_record_count
                    || self.builder.is_full(limits.max_record_count as usize)
                    || is_due && !self.may_wait_for_input(&progress, limits));
        }
        if self.is_batch_complete {
            self.source.check_batch(&mut self.builder);
        }
        let is_complete = !self.requests.has_request() && std::mem::take(&mut self.is_batch_complete);
        if is_complete && !undecided_ms.is_empty() {
            for time_ms in self.builder.get_slices_ms().intersection(undecided_ms).ranges() {
                self.builder.add_quality(time_ms.clone(), SourceQuality::new_mark());
            }
        }
        if is_complete {
            let max_delay_ms = limits.watermark_bound.options.max_delay_ms;
            (self.future_records).report_rejections(&mut self.builder, &mut progress, max_delay_ms);
        }
        let batch = is_complete.then(|| self.finish_batch(&progress, limits));
        Ok((progress, batch))
    }

    /// A batch that completes a slice or reaches `--until` never waits, so no step or report is delayed.
    fn may_wait_for_input(&self, progress: &SourceProgress, limits: BatchLimits) -> bool {
        let watermark_ms = limits.watermark_bound.limit_watermark(progress.watermark_ms);
        let delayed_ms = watermark_ms.saturating_sub(self.extra_delay.get_delay_ms());
        delayed_ms / SLICE_MS <= limits.previous_watermark_ms / SLICE_MS
            && Some(watermark_ms) != limits.watermark_bound.options.until_ms
            && (limits.spaced_from).is_some_and(|started_at| needs_more_input(progress, started_at.elapsed()))
    }

    fn get_diagnostics(&self) -> TapDiagnostics {
        let mut diagnostics = self.source.get_diagnostics();
        diagnostics.extra_delay_ms = self.extra_delay.get_delay_ms();
        diagnostics.alarms.extend(self.future_records.get_alarm());
        let silence = self.silence.as_ref().filter(|_| self.cluster_version >= 5);
        diagnostics.alarms.extend(silence.and_then(SilenceDetector::get_alarm));
        if let minutes @ 1.. = self.clock_delay_ms / 60_000 {
            let message = format!(
                "the cluster's clock, which is the median of the nodes' clocks, is {minutes} min behind this tap's \
                 clock and holds its watermark back; correct the clocks of the nodes, or that of the tap's host"
            );
            diagnostics.alarms.push((AlarmKind::Processing, message));
        }
        diagnostics
    }

    fn finish_batch(&mut self, progress: &SourceProgress, limits: BatchLimits) -> Batch {
        let watermark_ms = limits.watermark_bound.limit_watermark(progress.watermark_ms);
        if limits.is_live && watermark_ms > 0 {
            self.clock_delay_ms = progress.watermark_ms.saturating_sub(watermark_ms);
        }
        let is_at_until = Some(watermark_ms) == limits.watermark_bound.options.until_ms;
        let is_final = is_at_until || progress.is_finished && !limits.is_live;
        if is_at_until {
            // A live source finishes only in a later batch, but the hours before `--until` are published at once.
            let closures = [Closure::Until, Closure::Stop]
                .into_iter()
                .take(1 + usize::from(limits.is_live));
            closures.for_each(|closure| self.builder.add_closure(closure));
        }
        let delay_ms = if is_final { 0 } else { self.extra_delay.get_delay_ms() };
        let saved_watermark_ms = watermark_ms.saturating_sub(delay_ms);
        self.pending_evidence.set_withdrawal_count(self.withdrawal_count);
        if self.cluster_version < 5 {
            let silent_before_ms = if self.is_supplement { 0 } else { saved_watermark_ms };
            self.pending_evidence.mark_unproven(&mut self.builder, silent_before_ms);
        } else {
            self.pending_evidence.save_evidence(&mut self.builder);
        }
        let position = self.pending_evidence.extend_position(&progress.position);
        let mut batch = self.builder.finish(&SourceProgress {
            watermark_ms: saved_watermark_ms,
            position: self.extra_delay.extend_position(&position),
            ..*progress
        });
        let assumptions = &mut batch.header.evidence.assumptions;
        assumptions.retain(|stated| self.cluster_version >= 6 || !stated.value.is_applied_setting());
        // Mappings are stored by the cluster's clock. A tap whose clock is ahead would seem to apply each change late.
        let lead_ms = limits.wall_time_ms.saturating_sub(limits.watermark_bound.clock_ms);
        for stated in assumptions {
            if let Assumption::AppliedMapping { started_ms, .. } = &mut stated.value {
                let (first_ms, last_ms) = stated.export_time_ms.clone().into_inner();
                stated.export_time_ms = first_ms.saturating_sub(lead_ms)..=last_ms.saturating_sub(lead_ms);
                *started_ms = started_ms.saturating_sub(lead_ms);
            }
        }
        if self.cluster_version < 5 {
            (batch.header.blocks.iter_mut()).for_each(|block| block.counters.bytes_without_packets = 0);
            batch.header.totals.gaps_ms = SequenceSet::default();
            batch.convert_to_block_version_4();
        } else if self.cluster_version < 6 {
            self.builder.convert_to_block_version_5(&mut batch);
        }
        if let Some(silence) = &mut self.silence {
            silence.add_batch(
                batch.header.blocks.last().map(|block| block.slice_start_ms),
                Instant::now(),
                limits.wall_time_ms,
            );
        }
        if !is_final {
            self.extra_delay
                .add_batch(&batch.header.blocks, watermark_ms, batch.header.watermark_ms);
        }
        batch
    }
}

pub(crate) struct SourceReader {
    worker: Worker,
    host: Arc<dyn Host>,
    input: Arc<parking_lot::Mutex<SourceState>>,
    requests: RequestSlot,
    /// The watermark and source position after the last batch.
    end: (u64, Bytes),
    sent_batch_count: u64,
    /// See [`WatermarkBound::has_live_tap`].
    has_live_tap: bool,
    saved_prefix: watch::Receiver<SavedPrefix>,
    /// `None` if the cluster's clock does not bound the watermark.
    clock: watch::Receiver<Option<ClusterClock>>,
}

impl SourceReader {
    /// `saved_prefix` starts at the point from which the stream resumes.
    pub fn new(
        environment: Environment,
        source: Box<dyn Source>,
        requests: RequestSlot,
        has_live_tap: bool,
        saved_prefix: watch::Receiver<SavedPrefix>,
        clock: watch::Receiver<Option<ClusterClock>>,
    ) -> Self {
        let resume_point = saved_prefix.borrow().clone();
        let input = Arc::new(
            SourceState {
                source,
                requests: requests.clone(),
                is_batch_complete: false,
                builder: BatchBuilder::resume_after(&resume_point),
                extra_delay: ExtraDelay::default(),
                future_records: FutureRecordFilter::default(),
                silence: None,
                clock_delay_ms: 0,
                cluster_version: 0,
                pending_evidence: PendingEvidence::default(),
                withdrawal_count: 0,
                is_supplement: false,
            }
            .into(),
        );
        let end = (resume_point.watermark_ms, resume_point.source_position);
        Self {
            host: environment.host.clone(),
            worker: Worker::start_thread(environment, "source"),
            input,
            requests,
            end,
            sent_batch_count: resume_point.batch_count,
            has_live_tap,
            saved_prefix,
            clock,
        }
    }

    /// See [`BatchBuilder::set_hash_seed`].
    pub fn set_hash_seed(&self, hash_seed: u64) {
        self.input.lock().builder.set_hash_seed(hash_seed);
    }

    /// Tells the source `cluster_version`, and returns a future that updates it until it is the newest.
    pub fn follow_cluster_version<'a>(
        &self,
        client: &'a ControlClient,
        tap: TapId,
        run_start: &RunStart,
        mut cluster_version: u8,
    ) -> impl Future<Output = ()> + use<'a> {
        let worker = self.worker.clone();
        let input = self.input.clone();
        input.lock().is_supplement = run_start.is_supplement;
        (input.lock()).set_cluster_version(cluster_version, run_start.status.ledger.count_withdrawals());
        async move {
            while cluster_version < NEWEST_CLUSTER_VERSION {
                tokio::time::sleep(VERSION_POLL_INTERVAL).await;
                let Ok(state) = client.fetch_state().await else {
                    continue;
                };
                cluster_version = state.cluster_version;
                let withdrawal_count = describe_ledger(&state, tap).ledger.count_withdrawals();
                let input = input.clone();
                worker
                    .run_blocking(move || {
                        let mut input = input.lock();
                        // A leader of 0.4.0 has not told the seed.
                        input.builder.set_hash_seed(state.settings.hash_seed);
                        input.set_cluster_version(cluster_version, withdrawal_count);
                    })
                    .await;
            }
        }
    }

    /// Returns a future that gives a live source its link's changed declarations. It requires cluster version 5.
    pub fn follow_exporters<'a>(
        &self,
        client: &'a ControlClient,
        config: &'a TapConfig,
        mut links_version: watch::Receiver<u32>,
    ) -> impl Future<Output = ()> + use<'a> {
        let (worker, input) = (self.worker.clone(), self.input.clone());
        async move {
            while links_version.changed().await.is_ok() {
                let Ok(exporters) = fetch_exporters(client, &config.name).await else {
                    links_version.mark_changed();
                    tokio::time::sleep(EXPORTERS_RETRY_INTERVAL).await;
                    continue;
                };
                let input = input.clone();
                let result = worker.run_blocking(move || input.lock().source.set_exporters(Arc::new(exporters)));
                if let Err(error) = result.await {
                    tracing::warn!("{error:#}");
                }
            }
        }
    }

    /// Returns a future that tells a live source each hour that the log has deleted.
    pub fn follow_retention<'a>(
        &self,
        client: &'a ControlClient,
        config: &'a TapConfig,
    ) -> impl Future<Output = ()> + use<'a> {
        let (worker, input) = (self.worker.clone(), self.input.clone());
        async move {
            let mut known_ms = 0;
            if !config.is_live {
                return;
            }
            loop {
                if let Ok(state) = client.fetch_state().await
                    && let floor_ms = align_down(state.processing.live.get_floor().0, HOUR_MS)
                    && std::mem::replace(&mut known_ms, floor_ms) != floor_ms
                {
                    let input = input.clone();
                    worker
                        .run_blocking(move || input.lock().source.set_retention_floor(floor_ms))
                        .await;
                }
                tokio::time::sleep(RETENTION_POLL_INTERVAL).await;
            }
        }
    }

    /// Returns a future that gives the source what a standby has forwarded for `stream`.
    pub fn follow_forwarded_input<'a>(
        &self,
        client: &'a ControlClient,
        config: &'a TapConfig,
        stream: StreamId,
    ) -> impl Future<Output = Infallible> + use<'a> {
        let (worker, input) = (self.worker.clone(), self.input.clone());
        async move {
            loop {
                config.poll_timer.wait_for_period(FORWARDED_INPUT_INTERVAL).await;
                let state = input.clone();
                if !worker.run_blocking(move || state.lock().source.lacks_input()).await {
                    continue;
                }
                for forwarded in take_forwarded_input(client, stream).await {
                    let state = input.clone();
                    worker
                        .run_blocking(move || state.lock().source.add_forwarded_input(&forwarded))
                        .await;
                }
            }
        }
    }

    /// Returns a function that reads the source's diagnostics between two reads of its records.
    pub fn create_diagnostics_reader(&self) -> impl Fn() -> BoxFuture<'static, TapDiagnostics> + use<> {
        let worker = self.worker.clone();
        let input = self.input.clone();
        move || {
            let input = input.clone();
            let worker = worker.clone();
            Box::pin(async move { worker.run_blocking(move || input.lock().get_diagnostics()).await })
        }
    }

    /// Sends batches to `output` until the source ends or fails, or `config.shutdown` is cancelled.
    pub async fn read_batches(
        &mut self,
        config: &TapConfig,
        output: mpsc::Sender<PendingBatch>,
        gate: &CancellationGate,
        mut checkpoints: CheckpointStore<'_>,
    ) -> Result<()> {
        let (watermark_ms, position) = self.end.clone();
        let follows_clock = config.is_live || config.event_time_schedule.is_some();
        let max_delay_ms = if follows_clock { config.max_extra_delay_ms } else { 0 };
        self.input.lock().extra_delay = ExtraDelay::resume_from(&position, max_delay_ms);
        let silence = config.is_live.then(|| SilenceDetector::new(config.name.clone()));
        self.access_input(move |input| {
            input.silence = silence.filter(|_| input.source.has_spool());
            input
                .source
                .resume_from(&get_source_position(&position), watermark_ms)?;
            let last_messages = input.source.take_last_messages();
            input.pending_evidence =
                PendingEvidence::resume_from(&split_delay(&position).0, watermark_ms, last_messages)?;
            anyhow::Ok(())
        })
        .await?;
        if config.is_live && self.access_input(|input| input.source.needs_checkpoint()).await {
            let checkpoint = checkpoints.read_checkpoint().await;
            self.access_input(move |input| input.source.restore_checkpoint(&checkpoint))
                .await;
        }
        let write_checkpoints = self.write_checkpoints(config, &mut checkpoints);
        tokio::select! {
            biased;
            result = self.read_until_end(config, &output, gate) => result?,
            never = write_checkpoints, if config.is_live => match never {},
        }
        self.wait_until_saved().await?;
        if config.is_live
            && let Some(checkpoint) = self.access_input(|input| input.source.encode_checkpoint(true)).await
        {
            checkpoints
                .write_checkpoint(checkpoint.into(), FINAL_CHECKPOINT_TIMEOUT)
                .await;
        }
        self.release_saved().await?;
        loop {
            self.requests.run_request().await;
            self.access_input(|input| input.source.finish_run()).await?;
            if !self.requests.has_request() {
                return Ok(());
            }
        }
    }

    /// Returns a future that stores the source's checkpoint whenever it has changed.
    fn write_checkpoints<'a, 'b>(
        &self,
        config: &'a TapConfig,
        store: &'a mut CheckpointStore<'b>,
    ) -> impl Future<Output = Infallible> + use<'a, 'b> {
        let worker = self.worker.clone();
        let input = self.input.clone();
        async move {
            loop {
                config.poll_timer.wait_for_period(CHECKPOINT_INTERVAL).await;
                let input = input.clone();
                if let Some(checkpoint) = worker
                    .run_blocking(move || input.lock().source.encode_checkpoint(false))
                    .await
                    && !store.write_checkpoint(checkpoint.into(), CHECKPOINT_TIMEOUT).await
                {
                    tokio::time::sleep(CHECKPOINT_INTERVAL).await;
                }
            }
        }
    }

    async fn wait_until_saved(&self) -> Result<()> {
        let mut saved_prefix = self.saved_prefix.clone();
        saved_prefix
            .wait_for(|prefix| prefix.batch_count == self.sent_batch_count)
            .await?;
        Ok(())
    }

    async fn read_until_end(
        &mut self,
        config: &TapConfig,
        output: &mpsc::Sender<PendingBatch>,
        gate: &CancellationGate,
    ) -> Result<()> {
        let rate = config.records_per_second.map(|rate| rate.get() as f64);
        let paced_count = rate.map_or(u64::MAX, |rate| (rate * config.batch_interval.as_secs_f64()) as u64);
        let max_record_count = paced_count.min(config.max_batch_records as u64).max(1);
        let mut schedule_start = None;
        let mut total_record_count = 0;
        let mut totals = self.saved_prefix.borrow().totals.clone();
        while !config.shutdown.is_cancelled() {
            if let Some(id) = gate.get_unacknowledged_id()
                && self
                    .access_input(move |input| input.source.has_reached_barrier(id))
                    .await
            {
                self.wait_until_saved().await?;
                gate.wait_for_decision(id).await;
            }
            let started_at = Instant::now();
            let (progress, batch) = self.read_batch(max_record_count, config, gate).await?;
            total_record_count += progress.record_count;
            let mut scheduled_at = Instant::now();
            if let Some(schedule) = &config.event_time_schedule {
                scheduled_at = schedule.get_send_time(progress.watermark_ms);
                sleep_until(scheduled_at).await;
            } else if let Some(rate) = rate {
                let offset = Duration::from_secs_f64(total_record_count as f64 / rate);
                scheduled_at = *schedule_start.get_or_insert(scheduled_at) + offset;
                sleep_until(scheduled_at).await;
            }
            let end = (batch.header.watermark_ms, batch.header.source_position.clone());
            let header = &batch.header;
            if !header.blocks.is_empty() || end != self.end || !header.quality.is_empty() || !header.evidence.is_empty()
            {
                self.end = end;
                let previous_totals = std::mem::replace(&mut totals, batch.header.totals.clone());
                if let Some(from_ms) = find_risen_lateness(&previous_totals, &batch.header).filter(|_| config.is_live) {
                    let sequence = self.sent_batch_count;
                    if let Err(error) = self
                        .access_input(move |input| input.source.record_late_batch(sequence, from_ms))
                        .await
                    {
                        tracing::warn!(
                            "a restore could lose the late records of batch {sequence} without a mark: {error:#}"
                        );
                    }
                }
                let SourceProgress {
                    record_count,
                    completed_fraction,
                    ..
                } = progress;
                output
                    .send(PendingBatch {
                        batch,
                        record_count,
                        completed_fraction,
                        scheduled_at,
                        input_age: Duration::from_millis(progress.input_age_ms),
                    })
                    .await?;
                self.sent_batch_count += 1;
            }
            if progress.is_awaiting_save {
                self.wait_until_saved().await?;
            } else if progress.is_save_due && started_at.elapsed() >= SAVE_WAIT_TIMEOUT {
                // The next read would block the source until its next input, and so report this save too late.
                timeout(SAVE_WAIT_TIMEOUT, self.wait_until_saved())
                    .await
                    .unwrap_or(Ok(()))?;
            }
            if progress.is_finished {
                if Some(progress.watermark_ms) != config.watermark.until_ms || progress.watermark_ms <= self.end.0 {
                    break;
                }
                tokio::time::sleep(check_final_watermark(progress.watermark_ms, self.get_clock_ms())?).await;
            }
        }
        Ok(())
    }

    fn get_clock_ms(&self) -> u64 {
        self.clock.borrow().map_or(u64::MAX, |clock| clock.get_time_ms())
    }

    /// Returns the saved position if it has changed since the last call.
    fn take_saved_position(&mut self) -> Result<Option<Bytes>> {
        Ok(self
            .saved_prefix
            .has_changed()?
            .then(|| get_source_position(&self.saved_prefix.borrow_and_update().source_position)))
    }

    /// Tells the source how far it is saved, if that has changed.
    async fn release_saved(&mut self) -> Result<()> {
        let Some(position) = self.take_saved_position()? else {
            return Ok(());
        };
        self.access_input(move |input| input.source.release_saved(&position))
            .await
    }

    async fn read_batch(
        &mut self,
        max_record_count: u64,
        config: &TapConfig,
        gate: &CancellationGate,
    ) -> Result<(SourceProgress, Batch)> {
        let undecided_ms = gate.get_undecided_ms();
        let started_at = Instant::now();
        let mut previous = SourceProgress::default();
        let mut first_arrival = None;
        loop {
            self.requests.run_request().await;
            let saved_position = self.take_saved_position()?;
            let limits = BatchLimits {
                max_record_count,
                // A spool delivers its input once per interval, and the margin makes each delivery one batch.
                due_at: started_at + config.batch_interval * 3 / 4,
                idle_due_at: started_at + IDLE_BATCH_INTERVAL.max(config.batch_interval) * 3 / 4,
                spaced_from: (gate.get_unacknowledged_id().is_none() && !config.shutdown.is_cancelled())
                    .then_some(started_at),
                previous_watermark_ms: self.end.0,
                watermark_bound: WatermarkBound {
                    options: config.watermark,
                    clock_ms: self.get_clock_ms(),
                    has_live_tap: self.has_live_tap,
                },
                is_live: config.is_live,
                wall_time_ms: self.host.get_wall_time_ms(),
            };
            let clock = *self.clock.borrow();
            let sequence = self.sent_batch_count;
            let undecided_ms = undecided_ms.clone();
            let read_once = move |input: &mut SourceState| {
                input.source.set_batch_sequence(sequence);
                if let Some(clock) = clock {
                    input.source.set_cluster_time(clock.get_time_ms());
                    if limits.is_live {
                        let now_ms = clock.get_time_ms().max(limits.wall_time_ms);
                        input.future_records.set_time(now_ms, &mut input.builder);
                    }
                }
                saved_position
                    .iter()
                    .try_for_each(|position| input.source.release_saved(position))?;
                input.read_once(&previous, limits, &undecided_ms)
            };
            let (mut progress, batch) = self.access_input(read_once).await?;
            if progress.record_count > 0 && progress.input_age_ms > 0 {
                let (read_at, age_ms) = *first_arrival.get_or_insert((Instant::now(), progress.input_age_ms));
                progress.input_age_ms = age_ms + read_at.elapsed().as_millis() as u64;
            }
            match batch {
                Some(batch) => return Ok((progress, batch)),
                None => previous = progress,
            }
        }
    }

    async fn access_input<T: Send + 'static>(&self, work: impl FnOnce(&mut SourceState) -> T + Send + 'static) -> T {
        let input = self.input.clone();
        self.worker.run_blocking(move || work(&mut input.lock())).await
    }
}
