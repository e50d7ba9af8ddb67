//! Syncs the intake's buffer to segments, in groups. No method waits, so a thread or the simulator can drive it.

use super::clock::LiveClock;
use super::intake::Intake;
use super::spool_directory::SegmentId;
use super::spool_entry::{Entry, RunSettings, append_frame};
use anyhow::{Context, Result, ensure};
use splitpath_netflow::Exporter;
use splitpath_record::SourceQuality;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// Kept free for a snapshot, without which no segment can be deleted, and for a node on the same disk.
const RESERVED_DISK_BYTES: u64 = 512 << 20;
/// A smaller spool may use the reserve. Otherwise the full spool of a tap that is ahead would stop the tap that the
/// cluster waits for, and neither could ever continue.
const GUARANTEED_SPOOL_BYTES: u64 = 8 << 20;

/// The writing side of a spool.
pub struct SpoolWriter {
    pub(super) intake: Arc<Intake>,
    clock: LiveClock,
    segment: SegmentId,
    length: u64,
    /// The frames that are taken from the buffer, and not yet synced.
    group: Vec<u8>,
    /// A failed write may have left a part of `group` in the segment, so the group must not move to another one.
    is_group_placed: bool,
    has_reached_until: bool,
}

impl SpoolWriter {
    pub(super) fn begin_run(intake: Arc<Intake>) -> Result<Self> {
        let Intake { options, clock, run_id, started_ms, .. } = &*intake;
        let (collector, mappings) = (options.to_collector_settings(), options.decode.link.mappings().to_vec());
        let entry = Entry::Start(RunSettings { collector, mappings, started_ms: *started_ms });
        let (clock, segment) = (*clock, SegmentId { run_id: *run_id, index: 0 });
        let mut writer = Self {
            intake,
            clock,
            segment,
            length: 0,
            group: Vec::new(),
            is_group_placed: false,
            has_reached_until: false,
        };
        writer.sync_entry(&entry)?;
        Ok(writer)
    }

    /// Buffers one IPFIX or NetFlow message that arrives now.
    pub fn append_message(&self, exporter: Exporter, message: &[u8]) {
        self.intake.append_entry(&Entry::Message { exporter, received_ms: self.clock.get_time_ms() }, message);
    }

    /// Buffers the records of a whole binary trace.
    pub fn append_trace(&self, trace: &[u8]) {
        self.intake.append_entry(&Entry::Records, trace);
    }

    /// States that all input that arrived before `drained_ms` is buffered, which advances the watermark.
    pub fn append_drained_time(&mut self, drained_ms: u64) {
        let (intake, mut quality) = (&self.intake, SourceQuality::default());
        if self.clock.check_agreement(intake.host.get_wall_time_ms(), &mut quality) {
            intake.append_entry(&Entry::Drained(drained_ms), &[]);
            if Some(intake.options.compute_watermark_ms(drained_ms)) == intake.options.until_ms {
                self.has_reached_until = true;
                intake.request_stop();
            }
        }
        intake.append_defects(quality);
    }

    /// Syncs the group that an earlier call left, or else the buffer. Returns false, and keeps the group, while the spool
    /// is full. After an error, the next call writes the group again.
    pub fn sync_group(&mut self) -> Result<bool> {
        if self.group.is_empty() {
            std::mem::swap(&mut self.group, &mut self.intake.buffer.lock().frames);
            self.intake.buffer_changed.notify_all();
        }
        if self.group.is_empty() {
            return Ok(true);
        }
        if !self.is_group_placed
            && let Err(error) = self.check_space()
        {
            if !self.intake.is_spool_full.swap(true, Ordering::AcqRel) {
                tracing::warn!("the spool is full: {error:#}; streams wait, and datagrams are dropped and counted");
                self.end_segment();
            }
            if self.length == 0 {
                // A segment can be deleted only when an entry of a later one is saved.
                self.sync_entry(&Entry::Defects(SourceQuality::default()))?;
            }
            return Ok(false);
        }
        self.intake.is_spool_full.store(false, Ordering::Release);
        if self.length >= self.intake.get_segment_bytes() {
            self.end_segment();
        }
        self.is_group_placed = true;
        (self.length, self.is_group_placed) = (self.sync_frames(&self.group)?, false);
        self.group.clear();
        Ok(true)
    }

    /// Syncs the rest of the input, whatever the limits, and ends the sources. Unless the intake was stopped early, the
    /// final watermark follows.
    pub fn finish_input(&mut self) -> Result<()> {
        let is_complete = self.has_reached_until || !self.intake.is_stopping();
        let until_ms = self.intake.options.until_ms.filter(|_| is_complete);
        if until_ms.is_some() || !self.intake.options.is_standby {
            self.intake.append_entry(&Entry::Stopped, &[]);
        }
        if let Some(until_ms) = until_ms {
            self.intake.append_entry(&Entry::End(until_ms), &[]);
        }
        self.intake.request_stop();
        self.group.append(&mut self.intake.buffer.lock().frames);
        let result = self.sync_group().inspect_err(|error| self.intake.record_failure(error));
        self.intake.synced.lock().is_finished = true;
        self.intake.synced_changed.notify_all();
        result.map(drop)
    }

    /// A tap that is stopping may exceed the limits, so that it loses nothing that it has received.
    fn check_space(&self) -> Result<()> {
        let Intake { options, directory, synced, .. } = &*self.intake;
        if !self.intake.is_stopping() {
            let (used_bytes, max_bytes) =
                (synced.lock().segment_lengths.values().sum::<u64>(), options.max_spool_bytes);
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

    fn end_segment(&mut self) {
        if self.length > 0 {
            (self.segment.index, self.length) = (self.segment.index + 1, 0);
        }
    }

    fn sync_entry(&mut self, entry: &Entry) -> Result<()> {
        let mut frame = Vec::new();
        append_frame(&mut frame, self.segment.run_id, entry, &[]);
        self.length = self.sync_frames(&frame)?;
        Ok(())
    }

    /// Returns the new length of the segment.
    fn sync_frames(&self, frames: &[u8]) -> Result<u64> {
        let Intake { directory, synced, synced_changed, .. } = &*self.intake;
        (directory.write_frames(self.segment, self.length, frames))
            .with_context(|| format!("cannot write to the spool {}", directory.path.display()))?;
        let length = self.length + frames.len() as u64;
        synced.lock().segment_lengths.insert(self.segment, length);
        synced_changed.notify_all();
        Ok(length)
    }
}
