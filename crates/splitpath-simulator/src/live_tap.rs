//! A tap that receives datagrams into the real spool, and the same as one of a pair of standbys.
//!
//! A host's socket keeps every datagram until the spool has synced it, so the reports must still be exact.

use crate::export::{Burst, DatagramKind, create_decode_options};
use crate::machine::MachineIndex;
use crate::world::SharedWorld;
use anyhow::Result;
use splitpath_control::ControlClient;
use splitpath_record::time::DAY_MS;
use splitpath_record::{BatchBuilder, DatedQuality, Source, SourceProgress, TapDiagnostics};
use splitpath_source::live::{LiveOptions, SpoolSource, SpoolWriter};
use splitpath_source::{SharedPositionSource, SourceKind};
use splitpath_tap::{TapConfig, TapEvent, TapObserver, run_resuming_tap, run_standby_tap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

const SYNC_INTERVAL: Duration = Duration::from_millis(100);
/// A standby leaves the first burst in its socket for up to this long, so that it can miss an announcement.
const MAX_STANDBY_DELAY_MS: u64 = 8000;
/// The export to a pair of standbys lasts beyond the faults, so that both hosts receive the same last bursts.
const MIN_STANDBY_EXPORT_MS: u64 = 60_000;
const MAX_GROUP_BURST_COUNT: usize = 8;

pub(crate) struct SimulatedLiveInput {
    pub bursts: Vec<Burst>,
    /// The bursts after this time have no records.
    pub duration_ms: u64,
    pub max_spool_bytes: u64,
    /// A second host that receives the same datagrams.
    pub standby_machine: Option<MachineIndex>,
    /// The cluster has saved the first burst.
    pub has_saved_input: AtomicBool,
}

#[derive(Clone)]
pub(crate) struct LiveTap {
    pub world: SharedWorld,
    pub input: Arc<SimulatedLiveInput>,
    /// The bursts that have left the host's socket. It outlives the process.
    pub received_count: Arc<AtomicUsize>,
}

impl LiveTap {
    pub async fn run_process(self, client: ControlClient, config: TapConfig, observer: TapObserver) -> Result<()> {
        let environment = client.environment().clone();
        let is_standby = self.input.standby_machine.is_some();
        let options = LiveOptions {
            tap_name: config.name.clone(),
            spool_directory: "/spool".into(),
            max_spool_bytes: self.input.max_spool_bytes,
            max_delay_ms: 0,
            declared_delay: None,
            template_timeout_ms: 10_000,
            until_ms: Some(self.world.lock().wall_start_ms + DAY_MS),
            is_standby,
            decode: create_decode_options(),
        };
        let (spool, writer) =
            SpoolSource::open_unthreaded(options, environment.disk.clone(), environment.host.clone())?;
        let spool = parking_lot::Mutex::new(spool);
        let tap = self.clone();
        let create_source = || {
            Box::new(SharedPositionSource::new(
                SourceKind::Spool,
                EventTimeSource {
                    spool: spool.lock().clone(),
                    tap: tap.clone(),
                },
            )) as Box<dyn Source>
        };
        let has_opened_stream = Arc::new(AtomicBool::new(!is_standby));
        let receive_datagrams = self.receive_datagrams(writer, config.name.clone(), has_opened_stream.clone());
        let input = self.input.clone();
        let observer: TapObserver = Arc::new(move |event| {
            match event {
                TapEvent::StreamOpened { .. } => has_opened_stream.store(true, Ordering::Relaxed),
                TapEvent::BatchSaved { record_count: 1.., .. } => input.has_saved_input.store(true, Ordering::Relaxed),
                _ => {}
            }
            observer(event);
        });
        let save_records = async {
            if is_standby {
                run_standby_tap(environment, client, config, create_source, observer, Default::default()).await
            } else {
                run_resuming_tap(environment, client, config, create_source, observer).await
            }
        };
        futures::future::try_join(receive_datagrams, save_records)
            .await
            .map(drop)
    }

    async fn receive_datagrams(
        &self,
        mut writer: SpoolWriter,
        tap_name: String,
        has_opened_stream: Arc<AtomicBool>,
    ) -> Result<()> {
        while !has_opened_stream.load(Ordering::Relaxed)
            && !self.input.has_saved_input.load(Ordering::Relaxed)
            && self.world.lock().now_ms < MAX_STANDBY_DELAY_MS
        {
            tokio::time::sleep(SYNC_INTERVAL).await;
        }
        let bursts = &self.input.bursts;
        // One more burst proves to a restarted process that it has missed nothing.
        let started_ms = self.world.lock().now_ms;
        let min_end_ms = self.input.standby_machine.map_or(0, |_| MIN_STANDBY_EXPORT_MS);
        let end_ms = self.input.duration_ms.max(started_ms).max(min_end_ms);
        let last_index = bursts.partition_point(|burst| burst.sent_at_ms <= end_ms);
        let mut received_count = self.received_count.load(Ordering::Relaxed);
        while received_count <= last_index {
            tokio::time::sleep(SYNC_INTERVAL).await;
            received_count += self.append_due_bursts(&mut writer, &bursts[received_count..], started_ms);
            while !writer.sync_group()? {
                self.world.lock().count_event("full spool");
                self.world.lock().full_spool_taps.insert(tap_name.clone());
                tokio::time::sleep(SYNC_INTERVAL).await;
            }
            self.received_count.store(received_count, Ordering::Relaxed);
        }
        writer.finish_input()
    }

    /// Returns how many of `bursts` it has appended.
    fn append_due_bursts(&self, writer: &mut SpoolWriter, bursts: &[Burst], started_ms: u64) -> usize {
        let mut world = self.world.lock();
        let due_count = bursts
            .partition_point(|burst| burst.sent_at_ms <= world.now_ms)
            .min(MAX_GROUP_BURST_COUNT);
        for burst in &bursts[..due_count] {
            let (mut reordered, ordered): (Vec<_>, Vec<_>) = burst
                .datagrams
                .iter()
                .partition(|datagram| datagram.kind == DatagramKind::Reordered);
            world.random.shuffle(&mut reordered);
            for datagram in ordered.into_iter().chain(reordered) {
                if datagram.kind == DatagramKind::Announcement && self.input.has_saved_input.load(Ordering::Relaxed) {
                    world.count_event("standby without the sampling rate");
                } else {
                    writer.append_message(datagram.exporter, &datagram.content);
                }
            }
        }
        let drained_ms = bursts
            .get(due_count)
            .map_or(world.now_ms, |next| next.sent_at_ms.min(world.now_ms));
        let wall_time_ms = world.wall_start_ms + drained_ms;
        drop(world);
        // A socket is never empty before its process has started. The tap would take that for a step of its clock.
        if drained_ms >= started_ms {
            writer.append_drained_time(wall_time_ms);
        }
        due_count
    }
}

/// A trace of many minutes is sent within seconds, so the spool's watermark, an arrival time, becomes an event time.
struct EventTimeSource {
    spool: SpoolSource,
    tap: LiveTap,
}

impl Source for EventTimeSource {
    fn resume_from(&mut self, position: &[u8], _watermark_ms: u64) -> Result<()> {
        self.spool.resume_from(position, 0)
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let progress = self.spool.read_records(builder, max_record_count)?;
        let read_until_ms = progress
            .watermark_ms
            .saturating_sub(self.tap.world.lock().wall_start_ms);
        let last_burst = self
            .tap
            .input
            .bursts
            .iter()
            .rfind(|burst| burst.sent_at_ms < read_until_ms);
        Ok(SourceProgress {
            watermark_ms: last_burst.map_or(0, |burst| burst.watermark_ms),
            ..progress
        })
    }

    fn release_saved(&mut self, position: &[u8]) -> Result<()> {
        self.spool.release_saved(position)
    }

    fn needs_checkpoint(&self) -> bool {
        self.spool.needs_checkpoint()
    }

    fn restore_checkpoint(&mut self, checkpoint: &[u8]) {
        self.spool.restore_checkpoint(checkpoint);
    }

    fn encode_checkpoint(&self, is_final: bool) -> Option<Vec<u8>> {
        self.spool.encode_checkpoint(is_final)
    }

    fn follow_position(&mut self, position: &[u8]) -> Result<Vec<DatedQuality>> {
        self.spool.follow_position(position)
    }

    fn get_diagnostics(&self) -> TapDiagnostics {
        self.spool.get_diagnostics()
    }
}
