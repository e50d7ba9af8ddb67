//! Reads the unsaved records of one file into batches.

use super::comparison::FilePlan;
use super::content::LeadingBytes;
use super::entry::{EntryKind, FileEntry, FileSummary, MAX_RANGE_COUNT, UNMARKED_ID};
use super::reader::FileReader;
use super::repeated_evidence::Novelty;
use crate::Defects;
use crate::sink::{RecordFilter, RecordSink};
use crate::tally::RecordTally;
use anyhow::Result;
use splitpath_record::{
    BatchBuilder, Closure, CoverageEvidence, DatedQuality, Record, SequenceSet, SourceQuality, mix_words,
};
use std::cell::Cell;
use std::ops::Range;

/// Bounds the time of a step that finds no new records.
const MAX_STEP_UNIT_COUNT: usize = 1 << 17;

/// The first file of the queue, while it is read.
pub(super) struct OpenFile {
    pub reader: FileReader,
    pub leading_bytes: LeadingBytes,
    pub tally: RecordTally,
    pub plan: FilePlan,
    pub options_digest: u64,
    pub withdrawal_count: usize,
    pub pushed_count: u64,
    /// The file has made or lifted a mark.
    pub has_marks: bool,
    /// The builder has rejected records that `tally` has, because they are in the future.
    pub has_rejected_records: bool,
    /// See [`Novelty::apply_to`].
    pub changed_ms: SequenceSet,
    /// Of the unit that is being read, whose records can need several batches.
    pub unit_novelty: Cell<Novelty>,
}

impl OpenFile {
    /// Reads until `builder` is full. Returns false at the end of the file.
    pub fn read_records(&mut self, builder: &mut BatchBuilder, piece_limit: usize) -> Result<bool> {
        let Self {
            reader,
            tally,
            plan,
            changed_ms,
            unit_novelty,
            ..
        } = self;
        let previous_count = tally.record_count;
        let rejection_count = builder.count_future_rejections();
        let mut skipped_count = 0;
        let create_mark = |time_ms| DatedQuality {
            time_ms,
            quality: SourceQuality::new_mark(),
        };
        let mut unreported_marks = Vec::from_iter(
            std::mem::take(&mut plan.displaced_ms)
                .ranges()
                .iter()
                .cloned()
                .map(create_mark),
        );
        let mut has_more = Ok(true);
        let is_file_saved = plan.repeats.is_file_saved;
        let has_repeats = plan.repeats.has_effect();
        let mut filter_record = |record: &Record, builder: &mut BatchBuilder| {
            let repeated_count = plan.repeats.repeated_count;
            let is_pushed = plan.repeats.push_unsaved_pieces(record, builder);
            skipped_count += u64::from(!is_pushed);
            unit_novelty.update(|novelty| Novelty {
                has_saved_pieces: novelty.has_saved_pieces || plan.repeats.repeated_count > repeated_count,
                has_new_pieces: novelty.has_new_pieces || is_pushed,
            });
        };
        let filter = has_repeats.then_some::<&mut RecordFilter>(&mut filter_record);
        let mut sink = RecordSink::new(builder, piece_limit, tally, filter);
        for _ in 0..MAX_STEP_UNIT_COUNT {
            if !matches!(has_more, Ok(true)) || sink.is_full() {
                break;
            }
            // A run has no defects, so it can cross the end of the reported part.
            let offset = reader.records.input.consumed_length();
            has_more = reader.read_units(&mut sink);
            if reader.overflow.is_empty() {
                let mut novelty = unit_novelty.take();
                if let Some(evidence) = reader.records.get_evidence().filter(|_| !is_file_saved) {
                    // Without `filter_record`, which is set for each step, the records are new.
                    novelty.has_new_pieces |= !has_repeats;
                    novelty.apply_to(evidence, changed_ms);
                    sink.builder.add_evidence(evidence);
                }
            }
            if is_file_saved || offset < plan.reported_length {
                let mut dated_quality = reader.records.take_defects().dated_quality;
                dated_quality.retain(|dated| dated.quality.loss_marks != 0);
                reader.defects = Defects::default();
                if !is_file_saved && offset >= plan.marked_length {
                    unreported_marks.append(&mut dated_quality);
                }
            }
        }
        if let Some(evidence) = reader.records.get_evidence().filter(|_| !reader.overflow.is_empty()) {
            // The saved part of the message needs its assumptions even if the rest never follows.
            if unit_novelty.get().has_new_pieces || !has_repeats {
                sink.builder.add_evidence(&mut CoverageEvidence {
                    assumptions: evidence.assumptions.clone(),
                    ..<_>::default()
                });
            }
            let times_ms = evidence.ranges.iter().filter_map(|range| range.record_time_ms.clone());
            let Range { start, end } = changed_ms.intersection(&times_ms.collect()).get_bounds();
            if start < end {
                sink.builder.add_closure(Closure::PartialMessage {
                    start_ms: start,
                    end_ms: end,
                });
            }
        }
        self.has_rejected_records |= sink.builder.count_future_rejections() > rejection_count;
        self.reader.defects.dated_quality.append(&mut unreported_marks);
        self.pushed_count += self.tally.record_count - previous_count - skipped_count;
        has_more
    }

    /// Returns the entry with `summary`, and with the records of the tally if all of them are saved.
    pub fn take_entry(&mut self, summary: FileSummary) -> FileEntry {
        match self.has_rejected_records {
            true => self.summarize_read_part().into(),
            false => FileEntry {
                summary,
                digests: std::mem::take(&mut self.tally.digests),
                records: std::mem::take(&mut self.tally.records),
            },
        }
    }

    pub fn summarize_read_part(&self) -> FileSummary {
        // Only the log then tells which records of the file are saved.
        if self.has_rejected_records {
            return FileSummary {
                kind: EntryKind::Unidentified,
                record_count: u64::MAX,
                time_ms: self.tally.get_time_ms().limit_range_count(MAX_RANGE_COUNT),
                withdrawal_count: self.withdrawal_count,
                ..FileSummary::default()
            };
        }
        let prefix = self.reader.records.input.compute_prefix();
        FileSummary {
            record_count: self.tally.record_count,
            id: mix_words(prefix.digest ^ self.withdrawal_count as u64, self.tally.record_count),
            half_sum: self.tally.half_sum,
            time_unit_ms: self.tally.get_time_unit_ms(),
            parameters: [
                self.tally.digests_from_ms,
                self.options_digest,
                self.tally.get_max_start_ms(),
                0,
            ],
            time_ms: self.tally.get_time_ms().limit_range_count(MAX_RANGE_COUNT),
            content: Some([self.leading_bytes.compute_prefix(prefix.length), prefix]),
            withdrawal_count: self.withdrawal_count,
            continued_ids: Vec::from_iter((!self.has_marks).then_some(UNMARKED_ID)),
            ..FileSummary::default()
        }
    }
}
