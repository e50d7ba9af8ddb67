//! Reads the unsaved records of one file into batches.

use super::entry::FileSummary;
use super::ledger::LedgerRound;
use super::reader::FileReader;
use super::repeats::RepeatedRecords;
use super::scan::LeadingBytes;
use crate::sink::{RecordFilter, RecordSink};
use crate::tally::RecordTally;
use anyhow::Result;
use splitpath_record::{BatchBuilder, Record};

/// Bounds the time of a step that finds no new records.
const MAX_STEP_UNIT_COUNT: usize = 1 << 17;

/// The first file of the queue, while it is read.
pub(super) struct OpenFile {
    pub reader: FileReader,
    pub leading_bytes: LeadingBytes,
    pub tally: RecordTally,
    pub repeats: RepeatedRecords,
    /// The file continues the exporter state of resent files.
    pub is_resent: bool,
    pub pushed_count: u64,
}

impl OpenFile {
    /// Reads until `builder` is full. Returns false at the end of the file.
    pub fn read_records(&mut self, builder: &mut BatchBuilder, piece_limit: usize) -> Result<bool> {
        let Self {
            reader, tally, repeats, ..
        } = self;
        let (previous_count, mut skipped_count, mut has_more) = (tally.record_count, 0, Ok(true));
        let mut filter_record = |record: &Record, tally: &RecordTally, builder: &mut BatchBuilder| {
            skipped_count += u64::from(!repeats.push_unsaved_pieces(tally.record_count - 1, record, builder));
        };
        let filter = (previous_count < repeats.get_end_index()).then_some::<&mut RecordFilter>(&mut filter_record);
        let mut sink = RecordSink::new(builder, piece_limit, tally, filter);
        for _ in 0..MAX_STEP_UNIT_COUNT {
            if !matches!(has_more, Ok(true)) || sink.is_full() {
                break;
            }
            let is_reported = repeats.withdrawn_from_ms.is_none()
                && (sink.tally.record_count < repeats.prefix_count
                    || reader.records.input.consumed_length() < repeats.known_length);
            has_more = reader.read_units(&mut sink, !is_reported);
            if is_reported {
                drop((reader.records.take_defects(), std::mem::take(&mut reader.defects)));
            }
        }
        self.pushed_count += self.tally.record_count - previous_count - skipped_count;
        has_more
    }

    pub fn summarize_read_part(&self, round: &LedgerRound) -> FileSummary {
        let prefix = self.reader.records.input.compute_prefix();
        FileSummary {
            content: self
                .reader
                .overflow
                .is_empty()
                .then(|| [self.leading_bytes.compute_prefix(prefix.length), prefix]),
            continued_sums: self.repeats.continued_sums.clone(),
            withdrawal_count: round.get_withdrawals_ms().len(),
            ..FileSummary::from_tally(&self.tally)
        }
    }
}
