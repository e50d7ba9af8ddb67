//! Discards the part of a standby's spool that the active tap has saved, and finds the messages that it never had.

use super::spool_cursor::SpoolCursor;
use super::spool_decoder::EntryOutput;
use super::spool_entry::SpoolEntry;
use super::spool_reader::SpoolFrame;
use crate::Defects;
use crate::defects::CollectorOutput;
use anyhow::Result;
use splitpath_netflow::{
    ExportProgress, Exporter, Handover, MessageStatus, MissedMessageFinder, Output, report_unseen_message,
};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{DatedQuality, Record};
use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

/// Bounds the time for which a standby discards input without watching the active tap.
const MAX_DISCARDED_FRAME_COUNT: usize = 1 << 18;
/// How long a standby keeps messages that the active tap has missed. The later ones must be judged within the hour for
/// which the position lists a session.
const MAX_RETENTION_MS: u64 = 45 * 60_000;
/// It keeps them only until this much input follows, because a takeover must first decode all of it.
const MAX_FOLLOWING_BYTES: u64 = 1 << 30;
const MAX_MARKED_INTERVAL_COUNT: usize = 1024;
/// Bounds the body of one request.
const MAX_FORWARDED_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct StandbyState {
    /// The monotonic time and the spool's size when the cursor stopped at a message that the active tap has missed.
    retention_start: Option<(u64, u64)>,
    /// The cursor is at such a message.
    pub is_retaining: bool,
    /// The numbers of the latest intervals that this process has marked.
    marked_intervals: BTreeSet<u64>,
    missed_messages: MissedMessageFinder,
    /// The messages for the active tap's sequence gaps, each encoded as a pair of its sender and its bytes.
    pub forwarded_input: Vec<u8>,
}

impl StandbyState {
    /// Decodes, without output, the input that is well before `cursor.position`. Returns the losses to report.
    pub fn discard_saved_input(&mut self, cursor: &mut SpoolCursor) -> Result<Vec<DatedQuality>> {
        let end_ms = Handover::get_overlap_start_ms(&cursor.position.progress);
        let now_ms = cursor.intake.clock.get_monotonic_ms();
        let spool_bytes: u64 = cursor.intake.list_segments().values().sum();
        let (since_ms, first_spool_bytes) = self.retention_start.take().unwrap_or((now_ms, spool_bytes));
        let may_retain = now_ms < since_ms + MAX_RETENTION_MS
            && spool_bytes < (first_spool_bytes + MAX_FOLLOWING_BYTES).min(cursor.options.max_spool_bytes / 4 * 3)
            && !cursor.intake.is_spool_full.load(Ordering::Acquire);
        // The state with which this process takes over must be that of the active tap's declarations.
        if std::mem::take(&mut cursor.has_new_exporters) {
            cursor
                .decoder
                .set_exporters(cursor.options.decode.link.exporters.clone());
        }
        let mut losses = Defects::default();
        self.is_retaining = false;
        let handover = Handover::for_standby(&cursor.position.progress.add_missing_senders(&cursor.sibling_sessions));
        cursor.decoder.handover = Some(handover.continue_after(cursor.decoder.handover.take()));
        (cursor.decoder.filter.selector).follow_counted_points(&cursor.position.counted_points);
        for _ in 0..MAX_DISCARDED_FRAME_COUNT {
            let decoder = &mut cursor.decoder;
            if decoder.drained_ms >= end_ms || self.forwarded_input.len() >= MAX_FORWARDED_BYTES {
                break;
            }
            let start = cursor.reader.end;
            let Some(SpoolFrame { end, entry, payload }) = cursor.reader.read_frame()? else {
                if cursor.find_more_input(false, &[])? {
                    continue;
                }
                break;
            };
            let mut unseen_exporter = None;
            if let Some(SpoolEntry::Message { exporter, received_ms }) = entry {
                let progress = &cursor.position.progress;
                let status = (received_ms < end_ms)
                    .then(|| progress.find_message_status(&decoder.collector, (exporter, payload, received_ms)));
                if status == Some(MessageStatus::Missed) {
                    self.retention_start = Some((since_ms, first_spool_bytes));
                    self.is_retaining = may_retain;
                }
                if status.is_none() || self.is_retaining {
                    cursor.reader.unread_frame(start);
                    break;
                }
                let (scope, options) = (&cursor.position.scope, &decoder.filter.options);
                let is_unseen = status == Some(MessageStatus::Unseen)
                    && !scope.may_omit_copy(options, &decoder.collector, exporter.get_address());
                unseen_exporter = is_unseen.then_some(exporter);
                if let Some(sender) = (self.missed_messages).find_sender(progress, &decoder.collector, exporter, payload)
                    // This spool has saved the message if it was the active one then.
                    && !cursor.position.covers_segment(end.segment, end.offset)
                {
                    postcard::to_extend(&(sender, payload), &mut self.forwarded_input)?;
                }
            }
            let records = &mut |_: &Record| {};
            let output = EntryOutput {
                records,
                defects: &mut Defects::default(),
                progress: &mut ExportProgress::default(),
                is_split: false,
                is_shared: false,
            };
            decoder.decode_entry(entry, payload, &cursor.options, output)?;
            decoder.filter.findings.discard_counters();
            if let Some(exporter) = unseen_exporter {
                let (collector, progress) = (&decoder.collector, &cursor.position.progress);
                self.add_new_losses(exporter, &mut losses, |output| {
                    report_unseen_message(collector, exporter, payload, output)
                });
                self.add_new_losses(exporter, &mut losses, |output| {
                    progress.report_uncovered_time(collector, exporter, payload, output)
                });
            }
        }
        let qualities = std::mem::take(&mut losses.dated_quality);
        cursor.intake.reject_file.record_defects(losses);
        Ok(qualities)
    }

    /// Adds to `losses` what `report_loss` reports, unless its intervals are already marked.
    fn add_new_losses(&mut self, exporter: Exporter, losses: &mut Defects, report_loss: impl FnOnce(&mut dyn Output)) {
        let defects = &mut Defects::default();
        report_loss(&mut CollectorOutput {
            records: &mut |_: &Record| {},
            defects,
            source: &exporter,
        });
        if defects.dated_quality.iter().any(|dated| self.mark_intervals(dated)) {
            losses.dated_quality.append(&mut defects.dated_quality);
            losses.descriptions.append(&mut defects.descriptions);
        }
    }

    /// Returns false if all intervals of `loss` are already marked. Each report needs a stream of its own.
    fn mark_intervals(&mut self, loss: &DatedQuality) -> bool {
        while self.marked_intervals.len() > MAX_MARKED_INTERVAL_COUNT {
            self.marked_intervals.pop_first();
        }
        let previous_count = self.marked_intervals.len();
        let numbers = loss.time_ms.start / INTERVAL_MS..loss.time_ms.end.div_ceil(INTERVAL_MS);
        self.marked_intervals
            .extend(numbers.rev().take(MAX_MARKED_INTERVAL_COUNT));
        self.marked_intervals.len() > previous_count
    }
}
