//! The reading side of the spool: decodes synced entries into records, and deletes the segments that are saved.

use super::intake::{Intake, IntakeHandle};
use super::spool_directory::SegmentId;
use super::spool_entry::Entry;
use super::spool_position::{POSITION_TAG, SpoolPosition};
use super::spool_reader::{Frame, SegmentReader};
use super::{LiveInputs, LiveOptions, POLL_TIMEOUT};
use crate::defects::CollectorOutput;
use crate::shared_position::{decode_position, encode_position};
use crate::trace::TraceDecoder;
use crate::{Decoder, Defects};
use anyhow::{Context, Result, bail};
use splitpath_netflow::{Collector, Defect, Output};
use splitpath_record::{BatchBuilder, Record, Source, SourceProgress};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// A snapshot is due after this many times its own size of input.
const SNAPSHOT_SPACING_FACTOR: u64 = 16;
/// Bounds the time of a read that finds no records.
const MAX_READ_FRAME_COUNT: usize = 8192;

/// The records of sockets and standard input. It receives from the moment that it is opened.
pub struct SpoolSource {
    intake: Arc<Intake>,
    /// Set by `resume_from`.
    cursor: Option<Cursor>,
}

impl SpoolSource {
    pub fn open(options: LiveOptions, inputs: LiveInputs) -> Result<Self> {
        Ok(Self { intake: Intake::start(options, inputs)?, cursor: None })
    }

    pub fn get_intake_handle(&self) -> IntakeHandle {
        IntakeHandle(self.intake.clone())
    }

    fn describe_failure(&self) -> String {
        format!("spool {}", self.intake.directory.path.display())
    }
}

impl Drop for SpoolSource {
    fn drop(&mut self) {
        // The intake has logged any failure.
        let _ = self.get_intake_handle().stop_intake();
        // The finished threads may hold the directory a moment longer.
        let _ = self.intake.directory.handle.unlock();
    }
}

impl Source for SpoolSource {
    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        let cursor = Cursor::open(self.intake.clone(), decode_position(POSITION_TAG, position)?, watermark_ms);
        self.cursor = Some(cursor.with_context(|| self.describe_failure())?);
        Ok(())
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let cursor = self.cursor.as_mut().context("read_records was called before resume_from")?;
        cursor.read_records(builder, max_record_count).with_context(|| self.describe_failure())
    }

    fn release_saved(&mut self, position: &[u8]) -> Result<()> {
        let Intake { directory, synced, .. } = &*self.intake;
        let last_offset =
            decode_position::<SpoolPosition>(POSITION_TAG, position)?.get_last_offset().unwrap_or_default();
        let mut segments: Vec<SegmentId> = synced.lock().segment_lengths.keys().copied().collect();
        segments.truncate(segments.binary_search(&last_offset.segment).map_or(0, |index| index + 1));
        let kept_index = segments.iter().rposition(|&segment| directory.get_snapshot_path(segment).exists());
        for &segment in &segments[..kept_index.unwrap_or(0)] {
            directory.delete_segment(segment).with_context(|| self.describe_failure())?;
            synced.lock().segment_lengths.remove(&segment);
        }
        Ok(())
    }
}

/// Decodes the spool from its oldest snapshot. Entries that are already saved only rebuild the decoder's state.
struct Cursor {
    intake: Arc<Intake>,
    reader: SegmentReader,
    collector: Collector,
    position: SpoolPosition,
    watermark_ms: u64,
    /// The saved batches cover input that this spool's state lacks.
    is_state_stale: bool,
    bytes_until_snapshot: u64,
    has_read_all: bool,
}

impl Cursor {
    fn open(intake: Arc<Intake>, mut position: SpoolPosition, watermark_ms: u64) -> Result<Self> {
        let (directory, lengths) = (&intake.directory, intake.synced.lock().segment_lengths.clone());
        if let Some(SegmentId { run_id, .. }) =
            lengths.keys().find(|segment| segment.run_id != intake.run_id && !position.identifies_run(segment.run_id))
        {
            bail!(
                "the files {run_id}-* are older than the runs that the cluster lists for this tap, and may already be saved; move them away"
            );
        }
        position.remove_old_runs(&lengths);
        let mut is_state_stale =
            position.get_last_offset().is_some_and(|end| lengths.get(&end.segment) < Some(&end.offset));
        let mut collector = Collector::new(intake.options.to_collector_settings());
        // A segment before the first snapshot is either saved and half deleted, or has not been read.
        let has_snapshot = |segment| directory.get_snapshot_path(segment).exists();
        let (&segment, _) = (lengths
            .iter()
            .find(|&(&segment, &offset)| has_snapshot(segment) || !position.covers_segment(segment, offset)))
        .context("it has no segment")?;
        match directory.read_snapshot(segment) {
            Ok(snapshot) => collector = snapshot,
            Err(_) if !has_snapshot(segment) && !position.covers_segment(segment, 1) => {
                _ = directory.write_snapshot(segment, &collector)?
            }
            Err(error) => {
                tracing::error!(
                    "cannot read {}, so the templates must come again: {error:#}",
                    directory.get_snapshot_path(segment).display()
                );
                is_state_stale = true;
            }
        }
        let reader = SegmentReader::open(directory, segment)?;
        Ok(Self {
            intake,
            reader,
            collector,
            position,
            watermark_ms,
            is_state_stale,
            bytes_until_snapshot: 0,
            has_read_all: false,
        })
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let piece_limit = builder.record_count().saturating_add(max_record_count);
        let (mut record_count, mut frame_count, mut defects) = (0, 0, Defects::default());
        while !builder.is_full(piece_limit) && frame_count < MAX_READ_FRAME_COUNT {
            let Some(frame) = self.reader.read_frame()? else {
                if self.find_more_input(frame_count == 0)? { continue } else { break }
            };
            frame_count += 1;
            let is_new = self.position.advance_to(frame.end);
            if is_new && std::mem::take(&mut self.is_state_stale) {
                self.position.state_resets.insert(frame.end, self.intake.clock.get_time_ms());
            }
            let mut emit_record = |record: &Record| {
                if is_new {
                    record_count += 1;
                    builder.push(record);
                }
            };
            let defects = if is_new { &mut defects } else { &mut Defects::default() };
            let mut output = CollectorOutput { records: &mut emit_record, defects, source: &"spool" };
            if let Some(&reset_ms) = self.position.state_resets.get(&frame.end) {
                self.collector.mark_history_incomplete(reset_ms, &mut output);
            }
            let watermark_ms = decode_frame(frame, &mut self.collector, &self.intake.options, output)?;
            self.watermark_ms = self.watermark_ms.max(watermark_ms.filter(|_| is_new).unwrap_or(0));
        }
        defects.quality += defects.dated_quality.drain(..).map(|dated| dated.quality).sum();
        Ok(SourceProgress {
            record_count,
            watermark_ms: self.watermark_ms,
            position: encode_position(POSITION_TAG, &self.position),
            quality: self.intake.reject_file.record_defects(defects),
            completed_fraction: None,
            is_finished: self.has_read_all,
        })
    }

    /// Extends the reader's segment or moves to the next one. Returns false if there is no more synced input.
    fn find_more_input(&mut self, may_wait: bool) -> Result<bool> {
        let segment = self.reader.end.segment;
        let mut synced = self.intake.synced.lock();
        let is_at_end = synced.segment_lengths.last_key_value() == Some((&segment, &self.reader.synced_length));
        self.has_read_all = is_at_end && synced.is_finished;
        if is_at_end && may_wait && !synced.is_finished {
            self.intake.synced_changed.wait_for(&mut synced, POLL_TIMEOUT);
        }
        let length = synced.segment_lengths[&segment];
        let mut later_segments =
            synced.segment_lengths.range((Bound::Excluded(segment), Bound::Unbounded)).map(|(&segment, _)| segment);
        let (next_segment, is_next_last) = (later_segments.next(), later_segments.next().is_none());
        drop(synced);
        let has_grown = std::mem::replace(&mut self.reader.synced_length, length) < length;
        let Some(next_segment) = next_segment.filter(|_| !has_grown) else { return Ok(has_grown) };

        let directory = &self.intake.directory;
        self.bytes_until_snapshot = self.bytes_until_snapshot.saturating_sub(length);
        let needs_space = is_next_last && self.intake.is_spool_full.load(Ordering::Acquire);
        if self.bytes_until_snapshot == 0 || next_segment.index == 0 || needs_space {
            self.bytes_until_snapshot =
                directory.write_snapshot(next_segment, &self.collector)? * SNAPSHOT_SPACING_FACTOR;
        } else {
            // An earlier run may have left one that lacks a state reset.
            directory.delete_snapshot(next_segment)?;
        }
        self.reader = SegmentReader::open(directory, next_segment)?;
        Ok(true)
    }
}

/// Returns the watermark that holds after `frame`, if it states one.
fn decode_frame(
    frame: Frame,
    collector: &mut Collector,
    options: &LiveOptions,
    mut output: CollectorOutput,
) -> Result<Option<u64>> {
    let Frame { entry, mut payload, .. } = frame;
    match entry {
        None => {
            output.report_defect(&Defect::from_undecodable(&format!("{} bytes are damaged", payload.len()), payload))
        }
        Some(Entry::Start(settings)) => {
            collector.close_interrupted_streams(&mut output);
            collector.settings = settings;
        }
        Some(Entry::Message { exporter, received_ms }) => {
            let CollectorOutput { records, defects, .. } = output;
            collector.decode_message(
                exporter,
                payload,
                received_ms,
                &mut CollectorOutput { records, defects, source: &exporter },
            );
        }
        Some(Entry::Closed(closed)) => collector.close_exporter(closed, &mut output),
        Some(Entry::Records) => {
            let mut decoder = TraceDecoder::default();
            while let length @ 1.. = decoder.decode_unit(payload, true, output.records)? {
                payload = &payload[length..];
            }
        }
        Some(Entry::Defects(quality)) => output.defects.quality += quality,
        Some(Entry::Drained(time_ms)) => {
            return Ok(Some(options.compute_watermark_ms(collector.expire_pending_sets(time_ms, &mut output))));
        }
        Some(Entry::End(watermark_ms)) => {
            collector.expire_pending_sets(u64::MAX, &mut output);
            return Ok(Some(watermark_ms));
        }
    }
    Ok(None)
}
