//! Appends the intake's buffer to segments, in groups. No method waits, so a thread or the simulator can drive it.

use super::clock::LiveClock;
use super::intake::{FrameGroup, Intake};
use super::recent_frames::PlacedGroup;
use super::spool_directory::SpoolSegmentId;
use super::spool_entry::{FRAME_PREFIX_BYTES, RunSettings, SpoolEntry, write_frame};
use super::spool_position::SpoolOffset;
use anyhow::{Context, Result, ensure};
use splitpath_netflow::Exporter;
use splitpath_record::SourceQuality;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// Kept free for a snapshot, without which no segment can be deleted, and for a node on the same disk.
const RESERVED_DISK_BYTES: u64 = 512 << 20;
/// A smaller spool may use the reserve. Otherwise the full spool of a tap that is ahead would stop the tap that the
/// cluster waits for, and neither could ever continue.
const GUARANTEED_SPOOL_BYTES: u64 = 8 << 20;
/// A deferred segment ends at this fraction of the usual size, so that its slots are soon free again.
const DEFERRED_SEGMENT_DIVISOR: u64 = 16;
/// Each deferred group occupies a slot of the staging file, however small it is. Beyond the first count, they must have
/// half of a deferred segment's size on average.
const DEFERRED_GROUP_COUNTS: RangeInclusive<usize> = 8..=32;

/// The writing side of a spool.
pub struct SpoolWriter {
    pub(super) intake: Arc<Intake>,
    clock: LiveClock,
    /// The end of the last group.
    end: SpoolOffset,
    /// The next delivery. A failed write may have left a part of it on the disk, so it must not move or change.
    groups: Vec<PlacedGroup>,
    /// All of `groups` may be deferred.
    is_deferring: bool,
    /// The number of frames up to `end`.
    frame_count: u64,
    /// The monotonic time at which the buffer was last emptied.
    taken_ms: u64,
    /// The input of `groups` has arrived after this time, but for the usual pause of a receiver.
    arrival_ms: u64,
    has_reached_until: bool,
}

impl SpoolWriter {
    pub(super) fn begin_run(intake: Arc<Intake>) -> Result<Self> {
        let Intake {
            options,
            clock,
            run_id,
            started_ms,
            ..
        } = &*intake;
        let collector = options.to_collector_settings();
        let mappings = options.decode.link.mappings().to_vec();
        let entry = SpoolEntry::Start(RunSettings {
            collector,
            mappings,
            started_ms: *started_ms,
        });
        let clock = clock.clone();
        let segment = SpoolSegmentId {
            run_id: *run_id,
            index: 0,
        };
        let encoded_entry = entry.encode();
        let mut frame = vec![0; FRAME_PREFIX_BYTES + encoded_entry.len()];
        write_frame(&mut frame, *run_id, &encoded_entry, &[]);
        let group = PlacedGroup {
            start: SpoolOffset { segment, offset: 0 },
            frames: frame.into(),
        };
        let now_ms = clock.get_monotonic_ms();
        let mut writer = Self {
            intake,
            clock,
            end: group.get_end(),
            groups: vec![group],
            is_deferring: false,
            frame_count: 0,
            taken_ms: now_ms,
            arrival_ms: now_ms,
            has_reached_until: false,
        };
        writer.deliver_groups()?;
        Ok(writer)
    }

    /// From here on, buffered input survives a crash of the process. Needs the real file system.
    ///
    /// With `defers_writes`, the caller must call `write_overdue_input` at each `get_write_deadline_ms`.
    pub fn create_staging_file(&mut self, defers_writes: bool) -> std::io::Result<()> {
        self.intake.create_staging_file()?;
        self.intake.defers_writes.store(defers_writes, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the monotonic time at which deferred groups are overdue, unless they are saved by then.
    pub(super) fn get_write_deadline_ms(&self) -> u64 {
        let deferred_count = self.intake.directory.recent_frames.lock().iter_deferred_groups().len();
        match deferred_count {
            0 => u64::MAX,
            _ => self.intake.synced.lock().unsaved.find_write_deadline_ms(),
        }
    }

    pub fn write_overdue_input(&self) -> Result<()> {
        if self.clock.get_monotonic_ms() >= self.get_write_deadline_ms() {
            self.write_deferred_groups()?;
        }
        Ok(())
    }

    fn write_deferred_groups(&self) -> Result<()> {
        (self.intake.directory.write_deferred_groups()).with_context(|| self.describe_failure())
    }

    fn describe_failure(&self) -> String {
        format!("cannot write to the spool {}", self.intake.directory.path.display())
    }

    fn get_deferred_segment_bytes(&self) -> u64 {
        self.intake.get_segment_bytes() / DEFERRED_SEGMENT_DIVISOR
    }

    fn can_defer_groups(&self, groups: &VecDeque<FrameGroup>) -> bool {
        let intake = &self.intake;
        let deadline_ms = intake.synced.lock().unsaved.find_write_deadline_ms();
        let recent_frames = intake.directory.recent_frames.lock();
        let deferred_sizes = recent_frames.iter_deferred_groups().map(|group| group.frames.len());
        let sizes = Vec::from_iter(deferred_sizes.chain(groups.iter().map(FrameGroup::get_size_bytes)));
        let max_count = 2 * sizes.iter().sum::<usize>() / self.get_deferred_segment_bytes() as usize;
        // More remain only if snapshots are large and therefore rare, and the input would be written later anyway.
        let deferred_bytes = sizes[..sizes.len() - groups.len()].iter().sum::<usize>() as u64;
        intake.defers_writes.load(Ordering::Relaxed)
            && deferred_bytes < intake.get_segment_bytes()
            && !intake.is_stopping()
            && self.clock.get_monotonic_ms() < deadline_ms
            && sizes.len() <= max_count.clamp(*DEFERRED_GROUP_COUNTS.start(), *DEFERRED_GROUP_COUNTS.end())
    }

    /// Must precede the run's input.
    pub(super) fn append_exporter_name(&self) {
        if let Some(name) = self.intake.options.decode.exporter.exporter_name.clone() {
            self.intake.append_entry(&SpoolEntry::ExporterName(name), &[]);
        }
    }

    /// Buffers one IPFIX or NetFlow message that arrives now.
    pub fn append_message(&self, exporter: Exporter, message: &[u8]) {
        self.intake.append_messages([(exporter, message)]);
    }

    /// Buffers the end of a connection or pipe that its sender has closed.
    pub fn close_exporter(&self, exporter: Exporter) {
        self.intake.append_entry(&SpoolEntry::Closed(exporter), &[]);
    }

    /// Buffers the records of a whole binary trace.
    pub fn append_trace(&self, trace: &[u8]) {
        self.intake.append_entry(&SpoolEntry::Records, trace);
    }

    /// States that all input that arrived before `drained_ms` is buffered, which advances the watermark.
    pub fn append_drained_time(&mut self, drained_ms: u64) {
        let intake = &self.intake;
        let mut quality = SourceQuality::default();
        if self.clock.check_agreement(intake.host.get_wall_time_ms(), &mut quality)
            && intake.append_drained_time(drained_ms)
            && Some(intake.options.compute_watermark_ms(drained_ms)) == intake.options.until_ms
        {
            self.has_reached_until = true;
            intake.request_stop();
        }
        intake.append_defects(quality);
    }

    /// Delivers the buffer to the readers. Returns false while the spool is full. After an error, the next call repeats the write.
    pub fn sync_group(&mut self) -> Result<bool> {
        self.deliver_groups()?;
        let now_ms = self.clock.get_monotonic_ms();
        if self.intake.buffer.lock().groups.is_empty() {
            self.taken_ms = now_ms;
            return Ok(true);
        }
        let space = self.check_space();
        let was_full = self.intake.is_spool_full.swap(space.is_err(), Ordering::AcqRel);
        let groups = match &space {
            Err(_) if was_full => return Ok(false),
            Err(error) => {
                tracing::warn!("the spool is full: {error:#}; streams wait, and datagrams are dropped and counted");
                // A segment can be deleted only when an entry of a later one is saved.
                [self.intake.buffer.lock().create_empty_group(self.frame_count)].into()
            }
            Ok(()) => {
                let mut buffer = self.intake.buffer.lock();
                self.intake.buffer_changed.notify_all();
                let extra_pause_ms = self.intake.extra_pause_ms.load(Ordering::Relaxed);
                self.arrival_ms = std::mem::replace(&mut self.taken_ms, now_ms).saturating_sub(extra_pause_ms);
                std::mem::take(&mut buffer.groups)
            }
        };
        self.is_deferring = self.can_defer_groups(&groups);
        if self.is_deferring && self.end.offset >= self.get_deferred_segment_bytes() {
            self.begin_segment();
        }
        groups.into_iter().for_each(|group| self.place_group(group));
        self.deliver_groups().map(|()| space.is_ok())
    }

    fn begin_segment(&mut self) {
        if self.end.offset > 0 {
            self.end.segment.index += 1;
            self.end.offset = 0;
        }
    }

    fn place_group(&mut self, mut group: FrameGroup) {
        if group.get_size_bytes() == 0 || self.end.offset >= self.intake.get_segment_bytes() {
            self.begin_segment();
        }
        self.is_deferring = self.is_deferring && group.commit_placement(self.end);
        self.frame_count = group.frame_count;
        let group = PlacedGroup {
            start: self.end,
            frames: group.into_bytes(self.end),
        };
        self.end = group.get_end();
        self.groups.push(group);
    }

    /// Syncs the rest of the input, whatever the limits, and ends the sources. Unless the intake was stopped early, the
    /// final watermark follows.
    pub fn finish_input(&mut self) -> Result<()> {
        let is_complete = self.has_reached_until || !self.intake.is_stopping();
        let until_ms = self.intake.options.until_ms.filter(|_| is_complete);
        if until_ms.is_some() || !self.intake.options.is_standby {
            self.intake.append_entry(&SpoolEntry::Stopped, &[]);
        }
        if let Some(until_ms) = until_ms {
            self.intake.append_entry(&SpoolEntry::End(until_ms), &[]);
        }
        self.intake.request_stop();
        let result = self
            .sync_group()
            .and_then(|_| self.write_deferred_groups())
            .and_then(|()| Ok(self.intake.delete_staging_file()?))
            .inspect_err(|error| self.intake.record_failure(error));
        self.intake.synced.lock().is_finished = true;
        self.intake.synced_changed.notify_all();
        result
    }

    /// A tap that is stopping may exceed the limits, so that it loses nothing that it has received.
    fn check_space(&self) -> Result<()> {
        let Intake {
            options,
            directory,
            synced,
            ..
        } = &*self.intake;
        if !self.intake.is_stopping() {
            let used_bytes = synced.lock().segment_lengths.values().sum::<u64>();
            let max_bytes = options.max_spool_bytes;
            ensure!(used_bytes < max_bytes, "it has reached its limit of {max_bytes} bytes");
            let reserved_bytes = RESERVED_DISK_BYTES.min(max_bytes);
            ensure!(
                used_bytes < GUARANTEED_SPOOL_BYTES.min(max_bytes / 4)
                    || directory.get_available_bytes()? > reserved_bytes,
                "its disk has less than {reserved_bytes} bytes free"
            );
        }
        Ok(())
    }

    /// Defers or writes `groups`, and passes them to the readers.
    fn deliver_groups(&mut self) -> Result<()> {
        if self.groups.is_empty() {
            return Ok(());
        }
        let Intake {
            directory,
            synced,
            synced_changed,
            ..
        } = &*self.intake;
        if self.is_deferring {
            directory.recent_frames.lock().add_deferred_groups(&self.groups);
        } else {
            self.write_deferred_groups()?;
            directory
                .write_groups(&self.groups)
                .with_context(|| self.describe_failure())?;
            directory.recent_frames.lock().add_written_groups(&self.groups);
        }
        let mut synced = synced.lock();
        let ends = self.groups.drain(..).map(|group| group.get_end());
        synced.segment_lengths.extend(ends.map(|end| (end.segment, end.offset)));
        synced.unsaved.add_delivery(self.end, self.arrival_ms);
        synced.frame_count = self.frame_count;
        synced_changed.notify_all();
        Ok(())
    }
}
