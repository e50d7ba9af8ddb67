//! The state that the receivers, the writer and the readers of one spool share.

mod frame_group;
mod staging_file;
mod staging_recovery;
mod staging_slot;

use super::clock::LiveClock;
use super::reject_file::RejectFile;
use super::spool_directory::{RUN_ID_RANDOM_BITS, SpoolDirectory, SpoolSegmentId};
use super::spool_entry::SpoolEntry;
use super::spool_position::SpoolOffset;
use super::unsaved_deliveries::UnsavedDeliveries;
use super::{LiveOptions, POLL_TIMEOUT};
use anyhow::{Result, ensure};
pub(super) use frame_group::FrameGroup;
use frame_group::MAX_GROUP_BYTES;
use parking_lot::{Condvar, Mutex};
use splitpath_netflow::{Exporter, ExporterOptions};
use splitpath_record::SequenceSet;
use splitpath_record::SourceQuality;
use splitpath_runtime::Host;
use staging_file::StagingFile;
pub(super) use staging_file::get_staging_path;
pub(super) use staging_recovery::append_staged_messages;
use staging_recovery::recover_staged_frames;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

const MIN_SPOOL_BYTES: u64 = 64 << 10;
pub(super) const MAX_SEGMENT_BYTES: u64 = 32 << 20;
/// A delivery becomes one batch, whose fixed cost is then about 2% of its total.
const DEFERRED_DELIVERY_GROUP_COUNT: usize = 3;
/// With more links than this, each of which has a batch, a delivery is twice as large. A still larger one could not be
/// saved before it has to be written.
const MAX_SMALL_DELIVERY_LINK_COUNT: usize = 16;
/// A receiver that waits this long for buffer space is overrun: its socket will soon drop datagrams.
const OVERRUN_TIMEOUT_MS: u64 = 250;
/// An overrun interrupts saving, which must go on if the standby is missing or overrun too.
const MIN_OVERRUN_INTERVAL_MS: u64 = 300_000;
/// `status` lists no further exporters.
const MAX_LISTED_EXPORTER_COUNT: usize = 512;
/// The limit of UDP, and of the length field of IPFIX.
const MAX_MESSAGE_BYTES: usize = u16::MAX as usize;
/// A `SpoolEntry::Message` of an IPv6 exporter has up to 32 bytes.
const MAX_MESSAGE_ENTRY_BYTES: usize = 48;

/// What the readers may read.
pub(super) struct SyncedState {
    pub segment_lengths: BTreeMap<SpoolSegmentId, u64>,
    /// How many of `IntakeBuffer::frame_count` are synced.
    pub frame_count: u64,
    pub unsaved: UnsavedDeliveries,
    /// Without one, nothing changes while a reader waits.
    pub has_writer_thread: bool,
    pub is_finished: bool,
}

pub(super) struct IntakeBuffer {
    /// The frames that the writer has not taken yet.
    pub groups: VecDeque<FrameGroup>,
    /// The number of frames appended in this run.
    pub frame_count: u64,
    /// The monotonic time of the latest overrun, or 0.
    overrun_ms: u64,
    /// The time just after the clock's latest step.
    stepped_ms: Option<u64>,
    staging_file: StagingFile,
    /// The arrival time of each exporter's latest message.
    arrival_times_ms: BTreeMap<IpAddr, u64>,
}

impl IntakeBuffer {
    pub fn get_size_bytes(&self) -> usize {
        self.groups.iter().map(FrameGroup::get_size_bytes).sum()
    }

    /// Returns a group without frames that follows the first `frame_count` ones.
    pub fn create_empty_group(&mut self, frame_count: u64) -> FrameGroup {
        FrameGroup::new(&mut self.staging_file, frame_count, 0)
    }

    /// Returns the last group, which has space for a frame of `content_bytes`.
    #[inline]
    fn open_group(&mut self, content_bytes: usize) -> &mut FrameGroup {
        if self.groups.back().is_none_or(|group| !group.has_space(content_bytes)) {
            self.commit_frames();
            self.groups
                .push_back(FrameGroup::new(&mut self.staging_file, self.frame_count, content_bytes));
        }
        self.groups.back_mut().expect("a group was just added")
    }

    #[inline]
    fn append_frame(&mut self, run_id: u64, encoded_entry: &[u8], payload: &[u8]) {
        self.open_group(encoded_entry.len() + payload.len())
            .append_frame(run_id, encoded_entry, payload);
        self.frame_count += 1;
    }

    fn record_arrival(&mut self, exporter: Exporter, received_ms: u64) {
        if let Some(address) = exporter.get_address()
            && (self.arrival_times_ms.len() < MAX_LISTED_EXPORTER_COUNT || self.arrival_times_ms.contains_key(&address))
        {
            self.arrival_times_ms.insert(address, received_ms);
        }
    }

    fn commit_frames(&mut self) {
        self.groups.back_mut().into_iter().for_each(FrameGroup::commit_frames);
    }
}

fn compute_segment_bytes(options: &LiveOptions) -> u64 {
    (options.max_spool_bytes / 16).min(MAX_SEGMENT_BYTES)
}

/// About 5 MB.
pub(super) fn get_min_backlog_bytes() -> u64 {
    splitpath_limits::get_limits().target_batch_bytes as u64 / 4
}

fn compute_group_bytes(options: &LiveOptions) -> usize {
    MAX_GROUP_BYTES.min(compute_segment_bytes(options) as usize)
}

/// The datagrams and connections of senders that are not allowed, since the process started.
#[derive(Clone, Copy)]
pub(super) struct Refusals {
    pub count: u64,
    pub latest_address: IpAddr,
    /// A monotonic time.
    pub latest_ms: u64,
}

pub(super) struct Intake {
    pub options: LiveOptions,
    pub directory: SpoolDirectory,
    pub reject_file: RejectFile,
    pub refusals: Mutex<Option<Refusals>>,
    pub host: Arc<dyn Host>,
    pub clock: LiveClock,
    pub started_ms: u64,
    pub run_id: u64,
    pub buffer: Mutex<IntakeBuffer>,
    pub buffer_changed: Condvar,
    pub synced: Mutex<SyncedState>,
    pub synced_changed: Condvar,
    /// Asks the readers for a snapshot at the last segment, so that all others can be deleted once they are saved.
    pub is_spool_full: AtomicBool,
    /// Input that is saved in time is not written to a segment.
    pub defers_writes: AtomicBool,
    /// The number of groups that then make a delivery.
    deferred_group_count: AtomicUsize,
    /// By how much the longest pause of any receiver has exceeded the usual limit.
    pub extra_pause_ms: AtomicU64,
    /// Overrides a longer `LiveInputs::sync_interval`.
    pub max_sync_interval: OnceLock<std::time::Duration>,
    /// The monotonic time at which the receivers were told to stop.
    pub stopped_ms: OnceLock<u64>,
    /// The withdrawn time of all links, once each has opened a stream.
    pub withdrawn_ms: OnceLock<SequenceSet>,
    /// The options with the profiles of the first link, once that has fetched them. They apply to piped rows.
    pub declared_options: Mutex<Option<ExporterOptions>>,
    /// The first error of a receiver or the writer.
    failure: OnceLock<String>,
}

/// Stops a [`SpoolSource`](super::SpoolSource)'s receivers from another thread.
#[derive(Clone)]
pub struct IntakeHandle(pub(super) Arc<Intake>);

impl IntakeHandle {
    /// Returns when the queued input is read and synced. The source then ends after the last entry.
    /// Fails if a receiver or the spool had failed, which also ends the source.
    pub fn stop_intake(&self) -> Result<()> {
        let intake = &self.0;
        intake.request_stop();
        let is_writing = |synced: &mut SyncedState| synced.has_writer_thread && !synced.is_finished;
        intake.synced_changed.wait_while(&mut intake.synced.lock(), is_writing);
        intake
            .failure
            .get()
            .map_or(Ok(()), |failure| Err(anyhow::Error::msg(failure.clone())))
    }
}

impl Intake {
    pub fn new(options: LiveOptions, directory: SpoolDirectory, host: Arc<dyn Host>) -> Result<Self> {
        let max_bytes = options.max_spool_bytes;
        ensure!(
            max_bytes >= MIN_SPOOL_BYTES,
            "the spool limit must be at least {MIN_SPOOL_BYTES} bytes, got {max_bytes}"
        );
        let mut segment_lengths = directory.recover_segments()?;
        let started_ms = host.get_wall_time_ms();
        recover_staged_frames(&directory, &mut segment_lengths)?;
        directory.delete_orphaned_snapshots(&segment_lengths)?;
        let min_run_id = segment_lengths
            .last_key_value()
            .map_or(0, |(segment, _)| segment.run_id + 1);
        let staging_file = StagingFile::new(compute_group_bytes(&options));
        Ok(Self {
            options,
            reject_file: RejectFile::new(&directory),
            refusals: Mutex::default(),
            directory,
            clock: LiveClock::starting_at(started_ms),
            started_ms,
            // The random bits tell apart the runs that two hosts of one tap start in the same millisecond.
            run_id: min_run_id.max(started_ms << RUN_ID_RANDOM_BITS)
                + host.generate_random() % (1 << RUN_ID_RANDOM_BITS),
            host,
            buffer: Mutex::new(IntakeBuffer {
                groups: VecDeque::new(),
                frame_count: 0,
                overrun_ms: 0,
                stepped_ms: None,
                staging_file,
                arrival_times_ms: BTreeMap::new(),
            }),
            buffer_changed: Condvar::new(),
            synced: Mutex::new(SyncedState {
                segment_lengths,
                frame_count: 0,
                unsaved: UnsavedDeliveries::default(),
                has_writer_thread: false,
                is_finished: false,
            }),
            synced_changed: Condvar::new(),
            is_spool_full: AtomicBool::new(false),
            defers_writes: AtomicBool::new(false),
            deferred_group_count: AtomicUsize::new(DEFERRED_DELIVERY_GROUP_COUNT),
            extra_pause_ms: AtomicU64::new(0),
            max_sync_interval: OnceLock::new(),
            stopped_ms: OnceLock::new(),
            withdrawn_ms: OnceLock::new(),
            declared_options: Mutex::default(),
            failure: OnceLock::new(),
        })
    }

    /// From here on, buffered input survives a crash of the process. Needs the real file system.
    pub fn create_staging_file(&self) -> std::io::Result<()> {
        self.buffer.lock().staging_file = StagingFile::create(&self.directory, compute_group_bytes(&self.options))?;
        Ok(())
    }

    pub fn delete_staging_file(&self) -> std::io::Result<()> {
        self.buffer.lock().staging_file.delete_file(&self.directory)
    }

    pub fn set_link_count(&self, link_count: usize) {
        let factor = 1 + usize::from(link_count > MAX_SMALL_DELIVERY_LINK_COUNT);
        (self.deferred_group_count).store(factor * DEFERRED_DELIVERY_GROUP_COUNT, Ordering::Relaxed);
    }

    /// Returns whether `buffer` must be delivered without waiting for the end of the sync interval.
    pub fn is_group_full(&self, buffer: &IntakeBuffer) -> bool {
        let group_count = if self.defers_writes.load(Ordering::Relaxed) {
            self.deferred_group_count.load(Ordering::Relaxed)
        } else {
            1
        };
        buffer.get_size_bytes()
            >= (group_count * compute_group_bytes(&self.options)).min(self.get_segment_bytes() as usize)
    }

    pub fn request_stop(&self) {
        self.stopped_ms.get_or_init(|| self.clock.get_monotonic_ms());
        self.buffer_changed.notify_all();
    }

    pub fn is_stopping(&self) -> bool {
        self.stopped_ms.get().is_some()
    }

    pub fn record_failure(&self, error: &anyhow::Error) {
        tracing::error!("the tap stops receiving: {error:#}");
        self.failure.get_or_init(|| format!("{error:#}"));
        self.request_stop();
    }

    /// Returns the delivered length of each segment.
    pub fn list_segments(&self) -> BTreeMap<SpoolSegmentId, u64> {
        self.synced.lock().segment_lengths.clone()
    }

    /// Returns whether so much delivered input follows `offset` that each link should not decode it for itself.
    pub fn has_backlog(&self, offset: SpoolOffset) -> bool {
        let synced = self.synced.lock();
        let end_bytes: u64 = (synced.segment_lengths.range(offset.segment..))
            .map(|(_, length)| length)
            .sum();
        end_bytes.saturating_sub(offset.offset) > get_min_backlog_bytes()
    }

    pub fn list_arrival_times_ms(&self) -> BTreeMap<IpAddr, u64> {
        self.buffer.lock().arrival_times_ms.clone()
    }

    /// Also the limit of the buffer.
    pub fn get_segment_bytes(&self) -> u64 {
        compute_segment_bytes(&self.options)
    }

    /// Waits while the buffer is full. A receiver calls this before it reads more input.
    pub fn wait_for_buffer_space(&self) {
        let mut buffer = self.buffer.lock();
        let started_ms = self.clock.get_monotonic_ms();
        while buffer.get_size_bytes() as u64 >= self.get_segment_bytes() && !self.is_stopping() {
            self.buffer_changed.wait_for(&mut buffer, POLL_TIMEOUT);
            let now_ms = self.clock.get_monotonic_ms();
            if now_ms >= (started_ms + OVERRUN_TIMEOUT_MS).max(buffer.overrun_ms + MIN_OVERRUN_INTERVAL_MS) {
                buffer.overrun_ms = now_ms;
            }
        }
    }

    /// Lets the next overrun count at once, because another process is known to be able to save.
    pub fn clear_overrun(&self) {
        self.buffer.lock().overrun_ms = 0;
    }

    pub fn get_overrun_ms(&self) -> u64 {
        self.buffer.lock().overrun_ms
    }

    pub fn append_entry(&self, entry: &SpoolEntry, payload: &[u8]) {
        let buffer = &mut *self.buffer.lock();
        buffer.append_frame(self.run_id, &entry.encode(), payload);
        self.commit_frames(buffer);
    }

    /// Steps the clock if `wall_ms` has stepped to `cluster_ms`. The buffer's lock orders the step among the entries.
    pub fn follow_confirmed_step(&self, wall_ms: u64, cluster_ms: u64) {
        let buffer = &mut *self.buffer.lock();
        if !self.is_stopping()
            && let Some(step) = self.clock.follow_confirmed_step(wall_ms, cluster_ms)
        {
            buffer.stepped_ms = Some(step.to_ms);
            (buffer.arrival_times_ms.values_mut()).for_each(|time_ms| step.shift_time(time_ms));
            buffer.append_frame(self.run_id, &SpoolEntry::ClockStep(step).encode(), &[]);
            self.commit_frames(buffer);
        }
    }

    /// Returns false, without an entry, if `drained_ms` was read before the clock's latest step.
    pub fn append_drained_time(&self, drained_ms: u64) -> bool {
        let buffer = &mut *self.buffer.lock();
        let is_current =
            (buffer.stepped_ms).is_none_or(|time_ms| (time_ms..=self.clock.get_time_ms()).contains(&drained_ms));
        if is_current {
            buffer.append_frame(self.run_id, &SpoolEntry::Drained(drained_ms).encode(), &[]);
            self.commit_frames(buffer);
        }
        is_current
    }

    /// Appends IPFIX or NetFlow `messages`, each with its sender.
    pub fn append_messages<'a>(&self, messages: impl IntoIterator<Item = (Exporter, &'a [u8])>) {
        let mut messages = messages.into_iter();
        let Ok(()) = self.receive_messages::<Infallible>(|space| {
            Ok(messages.next().map(|(exporter, message)| {
                space[..message.len()].copy_from_slice(message);
                (exporter, message.len())
            }))
        });
    }

    /// Appends the messages that `receive_message` writes to the front of its `MAX_MESSAGE_BYTES`, until it returns no
    /// sender and length.
    pub fn receive_messages<E>(
        &self,
        mut receive_message: impl FnMut(&mut [u8]) -> Result<Option<(Exporter, usize)>, E>,
    ) -> Result<(), E> {
        let buffer = &mut *self.buffer.lock();
        let received_ms = self.clock.get_time_ms();
        let mut previous_exporter = None;
        let mut entry_buffer = [0; MAX_MESSAGE_ENTRY_BYTES];
        let mut encoded_entry: &[u8] = &[];
        let result = loop {
            let group = buffer.open_group(MAX_MESSAGE_ENTRY_BYTES + MAX_MESSAGE_BYTES);
            let space = group.get_content_space();
            let offset = encoded_entry.len();
            let (exporter, length) = match receive_message(&mut space[offset..][..MAX_MESSAGE_BYTES]) {
                Ok(Some(message)) => message,
                result => break result.map(drop),
            };
            let is_new_exporter = previous_exporter.replace(exporter) != Some(exporter);
            if is_new_exporter {
                encoded_entry = postcard::to_slice(&SpoolEntry::Message { exporter, received_ms }, &mut entry_buffer)
                    .expect("the entry fits");
                space.copy_within(offset..offset + length, encoded_entry.len());
            }
            group.complete_frame(self.run_id, encoded_entry, length);
            buffer.frame_count += 1;
            if is_new_exporter {
                buffer.record_arrival(exporter, received_ms);
            }
        };
        // The writer would begin a new segment for an empty group.
        buffer.groups.pop_back_if(|group| group.get_size_bytes() == 0);
        self.commit_frames(buffer);
        result
    }

    fn commit_frames(&self, buffer: &mut IntakeBuffer) {
        buffer.commit_frames();
        if self.is_group_full(buffer) {
            self.buffer_changed.notify_all();
        }
    }

    pub fn append_defects(&self, quality: SourceQuality) {
        if quality != SourceQuality::default() {
            self.append_entry(&SpoolEntry::Defects(quality), &[]);
        }
    }
}
