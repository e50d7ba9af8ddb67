//! Decides which records of a file are already saved, or why that cannot be told.

use super::entry::{EntryKind, FileSummary};
use super::scan::FileScan;
use splitpath_record::time::{INTERVAL_MS, align_down, format_time};
use splitpath_record::{BatchBuilder, Record, SequenceSet};
use std::ops::Range;

/// Fewer records than this can have the same keys and times as those of another file, and still be new.
const MIN_RECOUNTED_RECORD_COUNT: u64 = 16;

#[derive(Clone, Copy, Debug, thiserror::Error)]
enum RefusalCause {
    #[error(
        "it repeats some records of a file that was already sent, and too little is known of that file to tell which"
    )]
    UnknownOverlap,
    #[error("it is a version of a file that was already sent, and saved records of that file have changed")]
    ChangedRecords,
    #[error("a row that was already saved as the end of a truncated file has been extended since")]
    ExtendedRow,
    #[error("it has further copies of records that are already saved")]
    FurtherCopies,
    #[error("files of its time were already sent, and the ledger cannot identify them")]
    UnidentifiedFiles,
    #[error(
        "it repeats records that the tap has received by socket or standard input, of which only a sample is known"
    )]
    LiveOverlap,
    #[error("it has records that differ from saved ones only by the rounding of their times")]
    RoundedTimes,
}

/// Why a file is not sent, and the times of the saved records that it conflicts with.
pub(super) struct FileRefusal {
    cause: RefusalCause,
    time_ms: SequenceSet,
}

impl FileRefusal {
    pub fn format_message(&self, tap_name: &str) -> String {
        let widen_range =
            |time_ms: &Range<u64>| align_down(time_ms.start, INTERVAL_MS)..time_ms.end.next_multiple_of(INTERVAL_MS);
        let intervals_ms: SequenceSet = self.time_ms.ranges().iter().map(widen_range).collect();
        let commands = intervals_ms.ranges().iter().map(|time_ms| {
            let (from, to) = (format_time(time_ms.start), format_time(time_ms.end));
            format!("`splitpath records withdraw --tap {tap_name} --from {from} --to {to} --reason TEXT`")
        });
        format!(
            "the file is refused, because {}. To replace what is saved, run {}, then send all files of that time again. \
             To add its records although some may count twice, use --allow-duplicates",
            self.cause,
            Vec::from_iter(commands).join(" and ")
        )
    }
}

/// The records of a file that are already saved. Each has the number of withdrawals before it was last saved.
#[derive(Default)]
pub(super) struct RepeatedRecords {
    /// Record counts of saved prefixes.
    prefixes: Vec<(u64, usize)>,
    /// Record indexes, ascending.
    records: Vec<(u64, usize)>,
    withdrawals_ms: Vec<Range<u64>>,
    /// The length of the file's beginning that was read before, in records and in bytes.
    pub prefix_count: u64,
    pub known_length: u64,
    repeated_count: u64,
    /// See [`FileSummary::continued_sums`].
    pub continued_sums: Vec<u64>,
    /// The earliest time of which a related file's records were withdrawn.
    pub withdrawn_from_ms: Option<u64>,
    /// Reading the file would change nothing.
    pub is_file_known: bool,
    pub refusal: Option<FileRefusal>,
}

impl RepeatedRecords {
    /// `scan` must have read the whole file.
    pub fn from_scan(scan: &FileScan, withdrawals_ms: &[Range<u64>]) -> Self {
        let file = FileSummary {
            time_ms: scan.tally.get_time_ms(),
            ..FileSummary::from_tally(&scan.tally)
        };
        let shared_records = Vec::from_iter(scan.entries.iter().map(|entry| scan.list_shared_records(entry)));
        let mut repeats = Self {
            withdrawals_ms: withdrawals_ms.to_vec(),
            known_length: scan.known_length,
            ..Self::default()
        };
        for prefix in &scan.prefix_matches {
            let entry = &scan.entries[prefix.entry_index].summary;
            repeats.prefixes.push((prefix.record_count, entry.withdrawal_count));
            repeats
                .continued_sums
                .extend((entry.kind == EntryKind::Interrupted).then_some(entry.digest_sum));
            repeats.prefix_count = repeats.prefix_count.max(prefix.record_count);
            repeats.is_file_known |= prefix.record_count == file.record_count
                && !scan.is_invalid
                && entry.kind == EntryKind::Complete
                && entry.get_counted_ms(withdrawals_ms) == entry.time_ms;
        }
        for (entry, shared) in scan
            .entries
            .iter()
            .zip(&shared_records)
            .filter(|(entry, _)| entry.has_all_digests())
        {
            let saved_copies = shared
                .iter()
                .flat_map(|(saved_count, copies)| copies.iter().take(*saved_count));
            repeats
                .records
                .extend(saved_copies.map(|&(_, index)| (index, entry.summary.withdrawal_count)));
        }
        repeats
            .records
            .sort_unstable_by_key(|&(index, withdrawal_count)| (index, std::cmp::Reverse(withdrawal_count)));
        repeats.records.dedup_by_key(|(index, _)| *index);
        let later_count = repeats
            .records
            .iter()
            .filter(|(index, _)| *index >= repeats.prefix_count)
            .count();
        repeats.repeated_count = repeats.prefix_count + later_count as u64;
        for (entry_index, shared) in shared_records.iter().enumerate() {
            repeats.check_entry(scan, &file, entry_index, shared);
        }
        repeats
    }

    /// Adds a refusal if the records that seem new may repeat or replace those of the entry.
    fn check_entry(
        &mut self,
        scan: &FileScan,
        file: &FileSummary,
        entry_index: usize,
        shared: &[(usize, &[(u64, u64)])],
    ) {
        let (entry, has_all_digests) = (
            &scan.entries[entry_index].summary,
            scan.entries[entry_index].has_all_digests(),
        );
        let is_prefix = scan
            .prefix_matches
            .iter()
            .any(|prefix| prefix.entry_index == entry_index);
        let has_same_halves = (entry.record_count, entry.half_sum) == (file.record_count, file.half_sum);
        let counted_ms = entry.get_counted_ms(&self.withdrawals_ms);
        let withdrawn_from_ms = entry.time_ms.difference(&counted_ms).iter().next();
        if is_prefix || has_same_halves || !shared.is_empty() {
            self.withdrawn_from_ms = self.withdrawn_from_ms.into_iter().chain(withdrawn_from_ms).min();
        }
        let shared_count = shared
            .iter()
            .map(|(saved_count, copies)| copies.len().min(*saved_count) as u64)
            .sum::<u64>();
        let copy_indexes = || {
            shared
                .iter()
                .flat_map(|(_, copies)| copies.iter().map(|&(_, index)| index))
        };
        let is_changed = match entry.kind {
            // The operator has withdrawn what was wrong, and sends the corrected file.
            _ if is_prefix || withdrawn_from_ms.is_some() => false,
            EntryKind::Live if !has_same_halves => false,
            EntryKind::Legacy => {
                (entry.record_count, entry.time_ms.get_bounds().start)
                    == (file.record_count, file.time_ms.get_bounds().start)
            }
            _ if has_same_halves && entry.record_count >= MIN_RECOUNTED_RECORD_COUNT => true,
            _ => has_all_digests && (entry.record_count.div_ceil(2)..entry.record_count).contains(&shared_count),
        };
        let common_ms = counted_ms.intersection(&file.time_ms);
        let is_new = |index| self.find_withdrawal_count(index).is_none();
        let (cause, time_ms) = match entry.kind {
            _ if self.repeated_count == file.record_count => return,
            _ if scan.truncated_entry_index == Some(entry_index) && withdrawn_from_ms.is_none() => {
                (RefusalCause::ExtendedRow, counted_ms)
            }
            _ if is_changed => (RefusalCause::ChangedRecords, counted_ms),
            EntryKind::Unidentified if self.prefix_count == 0 => (RefusalCause::UnidentifiedFiles, common_ms),
            // Equal rows of one file all count, wherever a crash divides them.
            EntryKind::Interrupted if is_prefix => return,
            // The times of a sample need not cover the pieces of all the records that the file repeats.
            EntryKind::Live
                if !has_all_digests
                    && !common_ms.is_empty()
                    && copy_indexes().any(|index| index >= self.prefix_count) =>
            {
                (RefusalCause::LiveOverlap, file.time_ms.clone())
            }
            _ if !has_all_digests && copy_indexes().any(|index| index >= self.prefix_count) => {
                (RefusalCause::UnknownOverlap, common_ms)
            }
            _ if copy_indexes().any(is_new) => (RefusalCause::FurtherCopies, common_ms),
            _ if scan.list_rounded_copies(&scan.entries[entry_index]).any(is_new) => {
                let unit_ms = file.time_unit_ms.max(entry.time_unit_ms);
                let widen_range = |range: &Range<u64>| range.start.saturating_sub(unit_ms)..range.end + unit_ms;
                let file_ms = file.time_ms.ranges().iter().map(widen_range).collect();
                (RefusalCause::RoundedTimes, counted_ms.intersection(&file_ms))
            }
            _ => return,
        };
        if !time_ms.is_empty() {
            let refusal = self.refusal.get_or_insert(FileRefusal {
                cause,
                time_ms: SequenceSet::default(),
            });
            refusal.time_ms = refusal.time_ms.union(&time_ms);
        }
    }

    /// Returns `None` if the record at `index` is new.
    fn find_withdrawal_count(&self, index: u64) -> Option<usize> {
        let record = self
            .records
            .binary_search_by_key(&index, |(index, _)| *index)
            .ok()
            .map(|found| &self.records[found]);
        self.prefixes
            .iter()
            .filter(|(record_count, _)| index < *record_count)
            .chain(record)
            .map(|(_, count)| *count)
            .max()
    }

    /// Returns the index after the last repeated record.
    pub fn get_end_index(&self) -> u64 {
        self.records
            .last()
            .map_or(0, |(index, _)| index + 1)
            .max(self.prefix_count)
    }

    /// Pushes the record at `index` if it is new, or else those of its pieces that were withdrawn. Returns whether it
    /// pushed anything.
    pub fn push_unsaved_pieces(&self, index: u64, record: &Record, builder: &mut BatchBuilder) -> bool {
        let previous_count = builder.record_count();
        match self.find_withdrawal_count(index) {
            None => builder.push(record),
            Some(withdrawal_count) => record.cut_at_intervals(|piece| {
                if self
                    .withdrawals_ms
                    .iter()
                    .skip(withdrawal_count)
                    .any(|time_ms| time_ms.contains(&piece.start_ms))
                {
                    builder.push(piece);
                }
            }),
        }
        builder.record_count() > previous_count
    }
}
