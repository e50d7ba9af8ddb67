//! The writing side of the spool: receivers append to a buffer, and one thread syncs it in groups.

use super::clock::{LiveClock, read_wall_clock_ms};
use super::reject_file::RejectFile;
use super::spool_directory::{SegmentId, SpoolDirectory};
use super::spool_entry::{Entry, append_frame};
use super::{LiveOptions, POLL_TIMEOUT, stream_receiver, udp_receiver};
use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, poll};
use splitpath_record::SourceQuality;
use std::collections::BTreeMap;
use std::fs::File;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant, SystemTime};

/// A crash loses the input of at most this time plus one sync.
const SYNC_INTERVAL: Duration = Duration::from_millis(20);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const WATERMARK_INTERVAL: Duration = Duration::from_secs(1);
/// The bytes of input that a kernel buffer must hold for each millisecond that its receiver pauses: one link's peak
/// with a margin of 4, since the kernel counts its own overhead.
const BUFFER_BYTES_PER_PAUSE_MS: usize = 64 << 10;
const MAX_RECEIVE_PAUSE: Duration = Duration::from_millis(5);
/// How long receivers go on reading queued input after a stop.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_SPOOL_BYTES: u64 = 64 << 10;
const MAX_SEGMENT_BYTES: u64 = 32 << 20;
/// Kept free for a snapshot, without which no segment can be deleted.
const RESERVED_DISK_BYTES: u64 = 512 << 20;

/// What a [`SpoolSource`](super::SpoolSource) receives from.
#[derive(Default)]
pub struct LiveInputs {
    /// IPFIX, NetFlow v9 or NetFlow v5.
    pub udp_sockets: Vec<UdpSocket>,
    /// IPFIX.
    pub tcp_listeners: Vec<TcpListener>,
    /// Standard input or a pipe, in any uncompressed file format.
    pub stream: Option<File>,
    /// The senders that the sockets accept. If it is empty, they accept loopback addresses only.
    pub allowed_exporters: Vec<IpNet>,
}

/// What the reader may read.
pub(super) struct SyncedState {
    pub segment_lengths: BTreeMap<SegmentId, u64>,
    pub is_finished: bool,
}

pub(super) struct Intake {
    pub options: LiveOptions,
    pub directory: SpoolDirectory,
    pub reject_file: RejectFile,
    pub clock: LiveClock,
    pub synced: Mutex<SyncedState>,
    pub synced_changed: Condvar,
    /// The first error of a receiver or the writer.
    failure: OnceLock<String>,
    /// Asks the reader for a snapshot at the last segment, so that all others can be deleted once they are saved.
    pub is_spool_full: AtomicBool,
    pub run_id: u64,
    allowed_exporters: Vec<IpNet>,
    buffer: Mutex<Vec<u8>>,
    buffer_changed: Condvar,
    /// For each running receiver, the time before which it has appended all of its input.
    drained_times_ms: Mutex<Vec<Weak<AtomicU64>>>,
    stopped_at: OnceLock<Instant>,
}

/// Stops a [`SpoolSource`](super::SpoolSource)'s receivers from another thread.
#[derive(Clone)]
pub struct IntakeHandle(pub(super) Arc<Intake>);

impl IntakeHandle {
    /// Returns when the queued input is read and synced. The source then ends after the last entry.
    /// Fails if a receiver or the spool had failed, which also ends the source.
    pub fn stop_intake(&self) -> Result<()> {
        let intake = &self.0;
        intake.stopped_at.get_or_init(Instant::now);
        intake.buffer_changed.notify_all();
        intake.synced_changed.wait_while(&mut intake.synced.lock(), |synced| !synced.is_finished);
        intake.failure.get().map_or(Ok(()), |failure| Err(anyhow::Error::msg(failure.clone())))
    }
}

impl Intake {
    pub fn start(options: LiveOptions, inputs: LiveInputs) -> Result<Arc<Self>> {
        // Datagrams queue while the spool is opened, so the receive buffers are enlarged first.
        inputs.udp_sockets.iter().try_for_each(udp_receiver::configure_socket)?;
        let max_bytes = options.max_spool_bytes;
        ensure!(
            max_bytes >= MIN_SPOOL_BYTES,
            "the spool limit must be at least {MIN_SPOOL_BYTES} bytes, got {max_bytes}"
        );
        let directory = SpoolDirectory::open(&options.spool_directory, &options.tap_name)?;
        let mut segment_lengths = directory.recover_segments()?;
        let min_run_id = segment_lengths.last_key_value().map_or(0, |(segment, _)| segment.run_id + 1);
        let run_id = min_run_id.max(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64);
        let (segment, mut frame) = (SegmentId { run_id, index: 0 }, Vec::new());
        append_frame(&mut frame, run_id, &Entry::Start(options.to_collector_settings()), &[]);
        directory
            .write_frames(segment, 0, &frame)
            .with_context(|| format!("cannot write to {}", directory.path.display()))?;
        segment_lengths.insert(segment, frame.len() as u64);
        let LiveInputs { udp_sockets, tcp_listeners, stream, allowed_exporters } = inputs;
        let follows_clock = options.until_ms.is_none() || !udp_sockets.is_empty() || !tcp_listeners.is_empty();
        let intake = Arc::new(Self {
            options,
            reject_file: RejectFile::new(&directory),
            directory,
            clock: LiveClock::new(),
            synced: Mutex::new(SyncedState { segment_lengths, is_finished: false }),
            synced_changed: Condvar::new(),
            failure: OnceLock::new(),
            is_spool_full: AtomicBool::new(false),
            run_id,
            allowed_exporters,
            buffer: Mutex::default(),
            buffer_changed: Condvar::new(),
            drained_times_ms: Mutex::default(),
            stopped_at: OnceLock::new(),
        });
        udp_sockets.into_iter().for_each(|socket| intake.spawn_receiver(socket, udp_receiver::receive_datagrams));
        tcp_listeners
            .into_iter()
            .for_each(|listener| intake.spawn_receiver(listener, stream_receiver::accept_connections));
        stream.into_iter().for_each(|stream| intake.spawn_receiver(stream, stream_receiver::receive_local_stream));
        let writer = Writer {
            intake: intake.clone(),
            clock: intake.clock,
            segment,
            length: frame.len() as u64,
            follows_clock,
            has_reached_until: false,
        };
        std::thread::spawn(move || writer.run_until_finished());
        Ok(intake)
    }

    pub fn spawn_receiver<T: Send + 'static>(
        self: &Arc<Self>,
        input: T,
        receive_input: fn(&Receiver, T) -> Result<()>,
    ) {
        let receiver = Receiver { intake: self.clone(), drained_ms: Arc::default() };
        self.drained_times_ms.lock().push(Arc::downgrade(&receiver.drained_ms));
        std::thread::spawn(move || {
            if let Err(error) = receive_input(&receiver, input) {
                receiver.intake.record_failure(&error);
            }
        });
    }

    fn record_failure(&self, error: &anyhow::Error) {
        tracing::error!("the tap stops receiving: {error:#}");
        self.failure.get_or_init(|| format!("{error:#}"));
        self.stopped_at.get_or_init(Instant::now);
    }

    pub fn is_allowed(&self, exporter: SocketAddr) -> bool {
        let address = exporter.ip().to_canonical();
        self.allowed_exporters.iter().any(|prefix| prefix.contains(&address))
            || self.allowed_exporters.is_empty() && address.is_loopback()
    }

    /// Also the limit of the buffer.
    fn get_segment_bytes(&self) -> u64 {
        (self.options.max_spool_bytes / 16).min(MAX_SEGMENT_BYTES)
    }

    /// Waits while the buffer is full.
    pub fn append_entry(&self, entry: &Entry, payload: &[u8]) {
        let mut buffer = self.buffer.lock();
        while buffer.len() as u64 >= self.get_segment_bytes() && self.stopped_at.get().is_none() {
            self.buffer_changed.wait_for(&mut buffer, POLL_TIMEOUT);
        }
        if buffer.is_empty() {
            self.buffer_changed.notify_all();
        }
        append_frame(&mut buffer, self.run_id, entry, payload);
    }

    pub fn append_defects(&self, quality: SourceQuality) {
        if quality != SourceQuality::default() {
            self.append_entry(&Entry::Defects(quality), &[]);
        }
    }
}

/// One thread that reads one input.
pub(super) struct Receiver {
    pub intake: Arc<Intake>,
    drained_ms: Arc<AtomicU64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Readiness {
    Readable,
    Idle,
    Stopped,
}

impl Receiver {
    /// Waits briefly for `input`. The caller must have appended everything that it has read.
    ///
    /// After the input is drained, it pauses for as long as a kernel buffer of `buffer_bytes` allows, so that one wake-up
    /// serves many messages.
    pub fn wait_for_input(&self, input: impl AsFd, buffer_bytes: usize) -> Result<Readiness> {
        let is_readable = |timeout: Duration| -> Result<bool> {
            let timeout = timeout.try_into()?;
            Ok(rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&timeout)))? > 0)
        };
        let (now_ms, stopped_at) = (self.intake.clock.get_time_ms(), self.intake.stopped_at.get());
        let is_buffer_full = || self.intake.buffer.lock().len() as u64 >= MAX_SEGMENT_BYTES;
        if stopped_at.is_none_or(|time| time.elapsed() < STOP_TIMEOUT && !is_buffer_full())
            && is_readable(Duration::ZERO)?
        {
            return Ok(Readiness::Readable);
        }
        if stopped_at.is_some() {
            return Ok(Readiness::Stopped);
        }
        self.drained_ms.store(now_ms, Ordering::Release);
        std::thread::sleep(
            MAX_RECEIVE_PAUSE.min(Duration::from_millis((buffer_bytes / BUFFER_BYTES_PER_PAUSE_MS) as u64)),
        );
        Ok(if is_readable(POLL_TIMEOUT)? { Readiness::Readable } else { Readiness::Idle })
    }
}

struct Writer {
    intake: Arc<Intake>,
    clock: LiveClock,
    segment: SegmentId,
    length: u64,
    follows_clock: bool,
    has_reached_until: bool,
}

impl Writer {
    fn run_until_finished(mut self) {
        if let Err(error) = self.write_groups() {
            self.intake.record_failure(&error);
        }
        self.intake.synced.lock().is_finished = true;
        self.intake.synced_changed.notify_all();
    }

    fn write_groups(&mut self) -> Result<()> {
        let (intake, mut frames, mut watermark_at) = (self.intake.clone(), Vec::new(), Instant::now());
        loop {
            intake.buffer_changed.wait_while_for(&mut intake.buffer.lock(), |buffer| buffer.is_empty(), POLL_TIMEOUT);
            std::thread::sleep(SYNC_INTERVAL);
            // The drained time is read before the buffer is taken, so that the input it covers precedes its entry.
            let drained_ms = {
                let mut times_ms = intake.drained_times_ms.lock();
                times_ms.retain(|time_ms| time_ms.strong_count() > 0);
                times_ms
                    .iter()
                    .map(|time_ms| time_ms.upgrade().map_or(0, |time_ms| time_ms.load(Ordering::Acquire)))
                    .min()
            };
            frames.clear();
            std::mem::swap(&mut frames, &mut intake.buffer.lock());
            intake.buffer_changed.notify_all();
            let Some(drained_ms) = drained_ms else {
                let is_complete = self.has_reached_until || intake.stopped_at.get().is_none();
                if let Some(until_ms) = intake.options.until_ms.filter(|_| is_complete) {
                    append_frame(&mut frames, intake.run_id, &Entry::End(until_ms), &[]);
                }
                return self.write_group(&frames);
            };
            if self.follows_clock && watermark_at.elapsed() >= WATERMARK_INTERVAL {
                watermark_at = Instant::now();
                self.append_watermark(&mut frames, drained_ms);
            }
            self.write_group(&frames)?;
        }
    }

    fn append_watermark(&mut self, frames: &mut Vec<u8>, drained_ms: u64) {
        let (Intake { options, run_id, stopped_at, .. }, mut quality) = (&*self.intake, SourceQuality::default());
        if self.clock.check_agreement(read_wall_clock_ms(), &mut quality) {
            append_frame(frames, *run_id, &Entry::Drained(drained_ms), &[]);
            if Some(options.compute_watermark_ms(drained_ms)) == options.until_ms {
                self.has_reached_until = true;
                stopped_at.get_or_init(Instant::now);
            }
        } else if quality.clock_steps > 0 {
            append_frame(frames, *run_id, &Entry::Defects(quality), &[]);
        }
    }

    fn write_group(&mut self, frames: &[u8]) -> Result<()> {
        if frames.is_empty() {
            return Ok(());
        }
        if let Err(error) = self.check_space() {
            tracing::warn!("the spool is full: {error:#}; streams wait, and datagrams are dropped and counted");
            self.intake.is_spool_full.store(true, Ordering::Release);
            // A segment can be deleted only when an entry of a later one is saved.
            let mut empty_frame = Vec::new();
            append_frame(&mut empty_frame, self.segment.run_id, &Entry::Defects(SourceQuality::default()), &[]);
            self.sync_frames(&empty_frame, true)?;
            while self.check_space().is_err() {
                std::thread::sleep(POLL_TIMEOUT);
            }
            self.intake.is_spool_full.store(false, Ordering::Release);
        }
        self.sync_frames(frames, self.length >= self.intake.get_segment_bytes())
    }

    /// A tap that is stopping may exceed the limits, so that it loses nothing that it has received.
    fn check_space(&self) -> Result<()> {
        let Intake { options: LiveOptions { max_spool_bytes, .. }, directory, synced, stopped_at, .. } = &*self.intake;
        if stopped_at.get().is_none() {
            let used_bytes: u64 = synced.lock().segment_lengths.values().sum();
            ensure!(used_bytes < *max_spool_bytes, "it has reached its limit of {max_spool_bytes} bytes");
            let reserved_bytes = RESERVED_DISK_BYTES.min(*max_spool_bytes);
            ensure!(
                directory.get_available_bytes()? > reserved_bytes,
                "its disk has less than {reserved_bytes} bytes free"
            );
        }
        Ok(())
    }

    /// Retries until `frames` are synced, or fails if the tap is stopping.
    fn sync_frames(&mut self, frames: &[u8], starts_segment: bool) -> Result<()> {
        if starts_segment {
            (self.segment.index, self.length) = (self.segment.index + 1, 0);
        }
        let Intake { directory, synced, synced_changed, stopped_at, .. } = &*self.intake;
        while let Err(error) =
            directory.write_frames(self.segment, self.length, frames).context("cannot write to the spool")
        {
            if stopped_at.get().is_some() {
                return Err(error);
            }
            tracing::warn!("{error:#}");
            std::thread::sleep(WRITE_RETRY_INTERVAL);
        }
        self.length += frames.len() as u64;
        synced.lock().segment_lengths.insert(self.segment, self.length);
        synced_changed.notify_all();
        Ok(())
    }
}
