//! Decides which pieces of a file are already saved, or why that cannot be told. No I/O.
//!
//! The log decides wherever it is retained. The ledger decides for the part of a file that has the bytes of a sent
//! one, and past retention for the records of which it has digests.

use super::entry::{EntryKind, FileEntry};
use super::matcher::{MIN_CHANGED_RECORD_COUNT, MatchSummary, PieceMatch, PieceMatcher};
use super::refusal::{Conflicts, RefusalCause};
use crate::tally::{RecordTally, digest_record};
use splitpath_record::{BatchBuilder, Ledger, MAX_TIME_UNIT_MS, PieceDigest, Record, SequenceSet};
use std::collections::BTreeMap;
use std::sync::Arc;

/// States that the file's first `record_count` records are those of `entry`.
pub(super) struct SentPrefix {
    pub record_count: u64,
    pub entry: Arc<FileEntry>,
}

/// The pieces of a file that are already saved.
#[derive(Default)]
pub(super) struct RepeatedPieces {
    /// One bit per piece, in file order.
    words: Vec<u64>,
    pub is_file_saved: bool,
    /// A file that is sent again can lack the earlier record which gave an interim record its start.
    pub min_start_ms: u64,
    next_index: usize,
}

impl RepeatedPieces {
    fn limit_start<'a>(&self, record: &Record<'a>) -> Record<'a> {
        Record {
            start_ms: record.start_ms.max(self.min_start_ms).min(record.end_ms),
            ..*record
        }
    }

    fn insert_piece(&mut self, index: usize) {
        self.words.resize(self.words.len().max(index / 64 + 1), 0);
        self.words[index / 64] |= 1 << (index % 64);
    }

    fn contains_piece(&self, index: usize) -> bool {
        self.is_file_saved
            || self
                .words
                .get(index / 64)
                .is_some_and(|word| word >> (index % 64) & 1 == 1)
    }

    /// Returns whether the remaining records must pass through `push_unsaved_pieces`.
    pub fn has_effect(&self) -> bool {
        self.is_file_saved || self.min_start_ms > 0 || self.next_index < 64 * self.words.len()
    }

    /// Pushes what is not saved of the file's next record. Returns whether it pushed anything.
    pub fn push_unsaved_pieces(&mut self, record: &Record, builder: &mut BatchBuilder) -> bool {
        let record = self.limit_start(record);
        let previous_count = builder.record_count();
        let mut index = self.next_index;
        record.cut_at_intervals(|_| self.next_index += 1);
        if (index..self.next_index).any(|index| self.contains_piece(index)) {
            record.cut_at_intervals(|piece| {
                if !self.contains_piece(index) {
                    builder.push(piece);
                }
                index += 1;
            });
        } else {
            builder.push(&record);
        }
        builder.record_count() > previous_count
    }
}

/// What the ledger says about the pieces of one entry.
struct EntryStatus {
    entry: Arc<FileEntry>,
    /// The number of the file's first records that are the entry's.
    prefix_count: Option<u64>,
    /// Where its pieces may still count, and where they certainly do.
    counted_ms: SequenceSet,
    intact_ms: SequenceSet,
}

/// Gets all records of a file once for each range of key hashes.
pub(super) struct RepeatCheck {
    statuses: Vec<EntryStatus>,
    /// Indexes into `statuses`.
    prefix_indexes: Vec<usize>,
    /// The sorted digests of the entries past retention, with the entry's index, and whether a record has matched.
    digests: Vec<(u64, u32, bool)>,
    /// The time of all withdrawals and losses.
    changed_ms: SequenceSet,
    pub has_running_totals: bool,
    pub is_resent: bool,
    pub repeats: RepeatedPieces,
    pub conflicts: Conflicts,
    /// Of the current pass.
    tally: RecordTally,
    pieces: Vec<(PieceDigest, PieceMatch)>,
    /// The records that are saved as they are, and those with a piece that is not.
    pub equal_count: u64,
    new_count: u64,
    /// The entries, by index, with a digest near that of a new record past retention, the least distance, and the
    /// times of those records.
    near_entries: BTreeMap<usize, (u64, Conflicts)>,
}

impl RepeatCheck {
    pub fn new(ledger: &Ledger, entries: &[Arc<FileEntry>], prefixes: &[SentPrefix]) -> Self {
        let statuses = Vec::from_iter(entries.iter().map(|entry| {
            let prefix = prefixes.iter().find(|prefix| Arc::ptr_eq(&prefix.entry, entry));
            EntryStatus {
                entry: entry.clone(),
                prefix_count: prefix.map(|prefix| prefix.record_count),
                counted_ms: entry.summary.get_counted_ms(ledger),
                intact_ms: (entry.summary.time_ms).difference(&ledger.get_changed_ms(entry.summary.withdrawal_count)),
            }
        }));
        Self {
            prefix_indexes: (0..statuses.len())
                .filter(|&index| statuses[index].prefix_count.is_some())
                .collect(),
            statuses,
            digests: Vec::new(),
            changed_ms: ledger.get_changed_ms(0),
            has_running_totals: false,
            is_resent: false,
            repeats: RepeatedPieces::default(),
            conflicts: Conflicts::default(),
            tally: RecordTally::default(),
            pieces: Vec::new(),
            equal_count: 0,
            new_count: 0,
            near_entries: Default::default(),
        }
    }

    /// Returns a time before which every record ends that the ledger must decide on.
    pub fn begin_pass(&mut self, retained_from_ms: u64) -> u64 {
        let mut end_bound_ms = 0;
        self.digests.clear();
        for (EntryStatus { entry, counted_ms, .. }, index) in self.statuses.iter().zip(0..) {
            if !counted_ms.is_disjoint(&(0..retained_from_ms).into()) {
                self.digests
                    .extend(entry.digests.iter().map(|&digest| (digest, index, false)));
                end_bound_ms = end_bound_ms.max(entry.summary.time_ms.get_bounds().end + MAX_TIME_UNIT_MS);
            }
        }
        self.digests.sort_unstable();
        self.tally = RecordTally::with_digests_from(0);
        self.repeats.next_index = 0;
        end_bound_ms
    }

    pub fn add_record(&mut self, record: &Record, matcher: &mut PieceMatcher) {
        let record = self.repeats.limit_start(record);
        let record_index = self.tally.record_count;
        let first_index = self.repeats.next_index;
        self.tally.add_record(&record);
        self.pieces.clear();
        record.cut_at_intervals(|piece| self.pieces.push((PieceDigest::from_piece(piece), PieceMatch::New)));
        self.repeats.next_index += self.pieces.len();
        let key_hash = self.pieces[0].0.key_hash;
        if !matcher.key_hashes.contains(&key_hash) {
            return;
        }
        // Two records can have an equal piece by chance. A saved record would have all its pieces in the log.
        let is_missing = |(piece, _): &(PieceDigest, _)| {
            let start_ms = piece.get_start_ms();
            start_ms >= matcher.retained_from_ms
                && !self.changed_ms.contains(start_ms)
                && matcher.find_equal_piece(piece).is_none()
        };
        let is_other_record = self.pieces.len() > 1 && self.pieces.iter().any(is_missing);
        for (piece, found) in &mut self.pieces {
            if !is_other_record || matcher.find_equal_piece(piece).is_none() {
                *found = matcher.match_piece(piece);
            }
        }
        let is_expired = record.start_ms < matcher.retained_from_ms;
        let digest = digest_record(key_hash, record.byte_count, record.end_ms);
        let digest_indexes = if is_expired {
            self.match_digest(digest)
        } else {
            Vec::new()
        };
        // The pieces of a record are saved together, so a retained one tells about the expired ones.
        let (last, last_match) = self.pieces[self.pieces.len() - 1];
        let is_last_decisive =
            last.get_start_ms() >= matcher.retained_from_ms && !self.changed_ms.contains(last.get_start_ms());
        let mut saved_count = 0;
        for (&(piece, found), index) in self.pieces.iter().zip(first_index..) {
            let start_ms = piece.get_start_ms();
            let is_retained = start_ms >= matcher.retained_from_ms;
            let is_intact = |&index: &usize| self.statuses[index].intact_ms.contains(start_ms);
            let is_in_prefix = |&&index: &&usize| Some(record_index) < self.statuses[index].prefix_count;
            let is_saved = found != PieceMatch::New
                || self.prefix_indexes.iter().filter(is_in_prefix).any(is_intact)
                || !is_retained && digest_indexes.iter().any(is_intact)
                || !is_retained && last_match != PieceMatch::New && !self.changed_ms.contains(start_ms);
            if is_saved {
                self.repeats.insert_piece(index);
                saved_count += 1;
            } else if is_retained {
                matcher.find_similar_piece(&piece);
                if self.has_running_totals {
                    matcher.find_overlapping_pieces(&piece, self.is_resent);
                }
            } else if (self.has_running_totals || !is_last_decisive || last_match != PieceMatch::New)
                && self
                    .statuses
                    .iter()
                    .any(|status| status.may_hide_piece(start_ms, &record))
            {
                self.conflicts.add_time(RefusalCause::UnidentifiedRecords, start_ms);
            }
        }
        if saved_count == 0 {
            matcher.find_other_start(&last, record.byte_count);
            if is_expired {
                self.find_near_digests(digest, record.start_ms);
            }
        }
        self.equal_count += u64::from(saved_count == self.pieces.len() && last_match != PieceMatch::OtherDirection);
        self.new_count += u64::from(saved_count < self.pieces.len());
    }

    /// Consumes one copy of `digest` from each entry that has one left, and returns the indexes of those entries.
    fn match_digest(&mut self, digest: u64) -> Vec<usize> {
        let mut entry_indexes = Vec::new();
        let mut index = self.digests.partition_point(|other| other.0 < digest);
        while let Some(&(_, entry_index, _)) = self.digests.get(index).filter(|other| other.0 == digest) {
            // Consuming the last free copy keeps the order.
            let free_end = self
                .digests
                .partition_point(|&other| other < (digest, entry_index, true));
            if free_end > index {
                self.digests[free_end - 1].2 = true;
                entry_indexes.push(entry_index as usize);
            }
            index = self
                .digests
                .partition_point(|&other| other <= (digest, entry_index, true));
        }
        entry_indexes
    }

    /// Notes the entries that have the key and bytes of a new record, with the same or a nearby end.
    fn find_near_digests(&mut self, digest: u64, start_ms: u64) {
        let first_index = self
            .digests
            .partition_point(|other| other.0 <= digest.saturating_sub(MAX_TIME_UNIT_MS));
        let later = self.digests[first_index..]
            .iter()
            .take(MIN_CHANGED_RECORD_COUNT as usize);
        for &(other, index, _) in later.take_while(|other| other.0.abs_diff(digest) < MAX_TIME_UNIT_MS) {
            let status = &self.statuses[index as usize];
            if other == digest && status.intact_ms.contains(start_ms) && !status.is_resumed() {
                self.conflicts.add_time(RefusalCause::FurtherCopies, start_ms);
            } else if other != digest && status.counted_ms.contains(start_ms) && status.prefix_count.is_none() {
                let (distance_ms, conflicts) = self
                    .near_entries
                    .entry(index as usize)
                    .or_insert((u64::MAX, Conflicts::default()));
                *distance_ms = other.abs_diff(digest).min(*distance_ms);
                conflicts.add_time(RefusalCause::RoundedTimes, start_ms);
            }
        }
    }

    /// Returns whether another file that counts in `time_ms` has a record of this one, or `None` if digests are missing.
    fn has_overlapping_entry(&mut self, time_ms: &SequenceSet) -> Option<bool> {
        self.tally.digests.sort_unstable();
        let mut has_all_digests = self.tally.digests_from_ms == 0;
        for status in &self.statuses {
            if status.prefix_count.is_none() && !status.counted_ms.is_disjoint(time_ms) {
                if (status.entry.digests.iter()).any(|digest| self.tally.digests.binary_search(digest).is_ok()) {
                    return Some(true);
                }
                has_all_digests &= status.entry.get_digests_from_ms() == 0;
            }
        }
        has_all_digests.then_some(false)
    }

    pub fn finish(mut self, mut summary: MatchSummary) -> (RepeatedPieces, Conflicts) {
        // The equal rows of one file all count, wherever a crash divides them.
        let repeats_only_prefix =
            (self.statuses.iter()).any(|status| status.is_resumed() && status.prefix_count >= Some(self.equal_count));
        let has_sent_prefix = !self.prefix_indexes.is_empty();
        // A file that is sent again after a withdrawal equals its own remaining pieces. Only the ledger tells whether
        // the changed pieces are from a corrected version of it or from unrelated files.
        let has_withdrawn_prefix = (self.statuses.iter())
            .any(|status| status.prefix_count.is_some() && status.counted_ms != status.entry.summary.time_ms);
        let has_other_version = match has_withdrawn_prefix {
            true => self.has_overlapping_entry(summary.get_changed_ms()),
            false => None,
        };
        if has_other_version == Some(false) {
            summary.discard_chance_changes();
        }
        let found = if repeats_only_prefix {
            summary.certain
        } else {
            summary.into_conflicts(has_sent_prefix && has_other_version != Some(true))
        };
        let time_unit_ms = self.tally.get_time_unit_ms();
        self.near_entries.retain(|&index, (distance_ms, _)| {
            let entry_unit_ms = self.statuses[index].entry.summary.time_unit_ms;
            entry_unit_ms != time_unit_ms && *distance_ms < entry_unit_ms.max(time_unit_ms)
        });
        for Conflicts { cause, intervals_ms } in self.near_entries.values().map(|(_, near)| near).chain([&found]) {
            cause.inspect(|&cause| self.conflicts.add_times(cause, intervals_ms));
        }
        let file_ms = self.tally.get_time_ms();
        for status in self.statuses.iter().filter(|status| status.prefix_count.is_none()) {
            let entry = &status.entry.summary;
            let has_same_halves = entry.record_count >= MIN_CHANGED_RECORD_COUNT
                && self.tally.digests_from_ms == 0
                && (entry.record_count, entry.half_sum) == (self.tally.record_count, self.tally.half_sum);
            let has_most_records = status.intact_ms == entry.time_ms
                && entry.time_ms.is_subset(&file_ms)
                && (entry.record_count.div_ceil(2)..entry.record_count).contains(&self.equal_count);
            if self.new_count > 0 && !has_sent_prefix && (has_most_records || has_same_halves && self.equal_count == 0)
            {
                self.conflicts
                    .add_times(RefusalCause::ChangedRecords, &status.counted_ms);
            }
        }
        self.repeats.next_index = 0;
        (self.repeats, self.conflicts)
    }
}

impl EntryStatus {
    fn is_resumed(&self) -> bool {
        self.prefix_count.is_some() && self.entry.summary.kind == EntryKind::Interrupted
    }

    /// Returns whether it is unknown if the entry counts the piece at `start_ms` of `record`.
    fn may_hide_piece(&self, start_ms: u64, record: &Record) -> bool {
        let summary = &self.entry.summary;
        let is_identified = self.prefix_count.is_some() || record.end_ms >= self.entry.get_digests_from_ms();
        self.counted_ms.contains(start_ms)
            && !summary.precedes_record(record)
            && !(is_identified && self.intact_ms.contains(start_ms))
    }
}
