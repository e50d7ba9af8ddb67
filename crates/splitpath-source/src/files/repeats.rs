//! Decides which pieces of a file are already saved, or why that cannot be told. No I/O.
//!
//! The log decides wherever it is retained. The ledger decides for the part of a file that has the bytes of a sent
//! one, and past retention for the records of which it has digests.

use super::entry::{EntryKind, FileEntry};
use super::file_times::FileTimes;
use super::matcher::{MatchedPiece, PieceMatch, PieceMatcher, compute_evidence_checksum};
use super::record_list::build_list_matcher;
use super::refusal::{Conflicts, RefusalCause};
use super::repeated_pieces::RepeatedPieces;
use super::resemblance::{MIN_SIMILAR_COUNT, MatchSummary};
use crate::tally::{RecordTally, digest_record, get_digest_limit};
use hashbrown::HashSet;
use splitpath_netflow::FileFindings;
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{Ledger, MAX_TIME_UNIT_MS, Record, RecordDigest, SequenceSet};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// If a file continues a sequence, and has more saved records than this number or share, its writer has exported them again.
const MAX_COINCIDENCE_COUNT: usize = 2;
const MAX_COINCIDENCE_PERCENT: u64 = 10;

/// States that the file's first `record_count` records are those of `entry`.
pub(super) struct SentPrefix {
    pub record_count: u64,
    pub entry: Arc<FileEntry>,
}

/// What the ledger says about the pieces of one entry.
struct EntryStatus {
    entry: Arc<FileEntry>,
    /// The number of the file's first records that are the entry's.
    prefix_count: Option<u64>,
    /// Where its pieces may still count, and where they certainly do.
    counted_ms: SequenceSet,
    intact_ms: SequenceSet,
    /// It has other messages of the file's sequence.
    is_disjoint: bool,
}

/// Gets all records of a file once for each range of key hashes.
pub(super) struct RepeatCheck {
    statuses: Vec<EntryStatus>,
    /// Indexes into `statuses`.
    prefix_indexes: Vec<usize>,
    /// The sorted digests of the entries past retention, with the entry's index, and whether a record has matched.
    digests: Vec<(u64, u32, bool)>,
    /// The listed records that start past retention, if there are any.
    list_matcher: Option<PieceMatcher>,
    listed_pieces: Vec<MatchedPiece>,
    /// Where any saved record may be lost.
    doubtful_ms: SequenceSet,
    /// Set if the file has running totals: the streams whose totals its exporter state has not seen.
    pub unseen_epochs: Option<SequenceSet>,
    /// Before this time, that state may lack the totals of any stream or file.
    pub unknown_until_ms: u64,
    /// Set if totals are sent again: the file's start. An earlier piece is from a total that lacks its predecessor.
    pub resent_start_ms: Option<u64>,
    /// The times of the files that can have those predecessors, even if they were withdrawn or lost.
    pub earlier_files_ms: SequenceSet,
    /// The same for a total that crosses `resent_start_ms`. Its first file can begin with its flow.
    pub preceding_files_ms: SequenceSet,
    /// A live tap is running, so the entries can lack its latest records.
    pub is_supplement: bool,
    /// An exporter repeats the starts of its flows, so a record that is decoded without its predecessor begins too early.
    pub has_repeated_starts: bool,
    /// If starts are repeated before the file or in it, the streams of live input.
    pub live_epochs: SequenceSet,
    pub repeats: RepeatedPieces,
    pub conflicts: Conflicts,
    /// Of the current pass.
    tally: RecordTally,
    pieces: Vec<MatchedPiece>,
    /// The records that are saved as they are, and the first of those with a new piece.
    pub equal_count: u64,
    /// The other records whose last piece has the key and the times of a saved one.
    same_time_count: u64,
    new_records: Vec<RecordDigest>,
    /// The entries, by index, with a digest near that of a new record past retention, the least distance, and the
    /// times of those records.
    near_entries: BTreeMap<usize, (u64, Conflicts)>,
    /// The digests of all entries, whether retained or not.
    all_digests: OnceLock<HashSet<u64>>,
    /// `coincidences` has all of the file's saved records outside its counted prefixes.
    has_only_coincidences: bool,
    /// The piece indexes of each record that equals one in another message of the file's sequence.
    coincidences: Vec<Range<usize>>,
}

impl RepeatCheck {
    pub fn new(ledger: &Ledger, entries: &[Arc<FileEntry>], prefixes: &[SentPrefix]) -> Self {
        let statuses = Vec::from_iter(entries.iter().map(|entry| {
            let prefix = prefixes.iter().find(|prefix| Arc::ptr_eq(&prefix.entry, entry));
            EntryStatus {
                entry: entry.clone(),
                is_disjoint: false,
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
            list_matcher: None,
            listed_pieces: Vec::new(),
            doubtful_ms: ledger.get_doubtful_ms(0),
            unseen_epochs: None,
            unknown_until_ms: 0,
            resent_start_ms: None,
            earlier_files_ms: SequenceSet::default(),
            preceding_files_ms: SequenceSet::default(),
            is_supplement: false,
            has_repeated_starts: false,
            live_epochs: SequenceSet::default(),
            repeats: RepeatedPieces::default(),
            conflicts: Conflicts::default(),
            tally: RecordTally::default(),
            pieces: Vec::new(),
            equal_count: 0,
            same_time_count: 0,
            new_records: Vec::new(),
            near_entries: Default::default(),
            all_digests: OnceLock::new(),
            has_only_coincidences: false,
            coincidences: Vec::new(),
        }
    }

    /// Returns a time before which every record ends that the ledger must decide on.
    pub fn begin_pass(&mut self, matcher: &PieceMatcher, times: &FileTimes) -> u64 {
        let retained_from_ms = matcher.retained_from_ms;
        if *matcher.key_hashes.start() == 0 && !self.is_supplement && !times.has_running_totals {
            self.find_disjoint_entries(&times.findings);
        }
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
        self.list_matcher = (!self.digests.is_empty()).then(|| {
            let lists = (self.statuses.iter()).map(|status| (&status.entry.records, status.intact_ms.clone()));
            let file_ms = times.time_ms.widen_ranges(MAX_TIME_UNIT_MS).align_ranges(INTERVAL_MS);
            build_list_matcher(lists, &file_ms, matcher)
        });
        self.tally = RecordTally::with_digests_from(0);
        self.repeats.next_index = 0;
        end_bound_ms
    }

    /// Sets `is_disjoint` of the entries that precede or follow the file of `findings` without a gap or an overlap.
    fn find_disjoint_entries(&mut self, findings: &FileFindings) {
        let mut boundary_ids = findings.list_boundary_ids();
        while let Some(boundary_id) = boundary_ids.pop() {
            for status in &mut self.statuses {
                let ids = &status.entry.summary.continued_ids;
                if ids.contains(&(boundary_id ^ 1)) && !std::mem::replace(&mut status.is_disjoint, true) {
                    boundary_ids.extend(ids.iter().filter(|&id| id % 2 == boundary_id % 2));
                }
            }
        }
        let continued_id = findings.sequence_id.filter(|_| findings.is_continuation);
        for status in &mut self.statuses {
            status.is_disjoint |= continued_id.is_some_and(|id| status.entry.summary.continued_ids.contains(&id));
            self.has_only_coincidences |= status.is_disjoint;
        }
    }

    pub fn end_pass(&mut self, summary: &mut MatchSummary) {
        if let Some(matcher) = self.list_matcher.take() {
            matcher.add_to_summary(summary);
        }
    }

    pub fn add_record(&mut self, record: &Record, matcher: &mut PieceMatcher) {
        let lacks_predecessor = record.start_ms < self.repeats.min_start_ms;
        let record = self.repeats.limit_start(record);
        let record_index = self.tally.record_count;
        let first_index = self.repeats.next_index;
        self.tally.add_record(&record);
        record.cut_at_intervals(|_| self.repeats.next_index += 1);
        let (full_record, record) = (record, RecordDigest::from_record(&record));
        if !matcher.key_hashes.contains(&record.key_hash) {
            return;
        }
        if self.has_repeated_starts && self.match_later_start(&record, matcher) {
            (first_index..self.repeats.next_index).for_each(|index| self.repeats.insert_piece(index));
            return;
        }
        let retained_from_ms = matcher.retained_from_ms;
        let is_expired = record.get_start_ms() < retained_from_ms;
        let digest = digest_record(&record);
        // A digest lacks the start and the direction. The start of a running total depends on the exporter state.
        let trusts_digest = self.unseen_epochs.is_some()
            || is_expired && (self.list_matcher.as_ref()).is_some_and(|lists| lists.has_equal_piece(&record));
        let digest_indexes = if is_expired {
            self.match_digest(digest, trusts_digest)
        } else {
            Vec::new()
        };
        let is_listed = |start_ms| {
            let is_intact = |&index: &usize| self.statuses[index].intact_ms.contains(start_ms);
            let is_in_prefix = |&&index: &&usize| Some(record_index) < self.statuses[index].prefix_count;
            // The start of an interim delta depends on the exporter state, so it can now lie outside the entry's times.
            let has_whole_record = |&index: &usize| {
                let status = &self.statuses[index];
                self.unseen_epochs.is_none() && status.intact_ms == status.entry.summary.time_ms
            };
            self.prefix_indexes
                .iter()
                .filter(is_in_prefix)
                .any(|index| is_intact(index) || has_whole_record(index))
                || start_ms < retained_from_ms && digest_indexes.iter().any(is_intact)
        };
        // A saved running total rightly includes the increases that equal its pieces.
        let has_digest = |whole: &RecordDigest| {
            let collect_digests = || {
                self.statuses
                    .iter()
                    .flat_map(|status| &status.entry.digests)
                    .copied()
                    .collect()
            };
            self.unseen_epochs.is_none()
                && self
                    .all_digests
                    .get_or_init(collect_digests)
                    .contains(&digest_record(whole))
        };
        let has_all_digests = || {
            let mut origins = (self.statuses.iter().filter(|status| status.may_count_record(&record))).peekable();
            self.unseen_epochs.is_none()
                && !self.is_supplement
                && origins.peek().is_some()
                && origins.all(|EntryStatus { entry, .. }| {
                    !entry.digests.is_empty() && entry.get_digests_from_ms() <= record.end_ms
                })
        };
        matcher.match_record_with_digests(&record, is_listed, has_digest, has_all_digests, &mut self.pieces);
        matcher.compare_checksums(&full_record, &self.pieces);
        self.listed_pieces.clear();
        if let Some(list_matcher) = self.list_matcher.as_mut().filter(|_| is_expired) {
            let is_saved = self.pieces.iter().all(|piece| !piece.is_new());
            list_matcher.match_record(
                &record,
                |start_ms| is_saved || is_listed(start_ms),
                &mut self.listed_pieces,
            );
            list_matcher.compare_checksums(&full_record, &self.listed_pieces);
        }
        let mut prefixes = self.prefix_indexes.iter().map(|&index| &self.statuses[index]);
        // The ledger lists no evidence.
        if self
            .pieces
            .iter()
            .all(|piece| !piece.is_new() && piece.digest.get_start_ms() < retained_from_ms)
            && compute_evidence_checksum(&full_record).is_some()
            && !prefixes.clone().any(|status| Some(record_index) < status.prefix_count)
        {
            self.conflicts
                .add_time(RefusalCause::UnidentifiedRecords, record.get_start_ms());
        }
        if prefixes.any(|status| status.is_resumed() && Some(record_index) < status.prefix_count) {
            matcher.accept_further_copies(&self.pieces);
            if let Some(list_matcher) = &mut self.list_matcher {
                list_matcher.accept_further_copies(&self.listed_pieces);
            }
        }
        let last = &self.pieces[self.pieces.len() - 1];
        // The earlier pieces of a live tap's first delta can lie before the file, where the log is not read.
        if !self.live_epochs.is_empty() && last.is_new() && matcher.has_unmatched_end(&last.digest, &self.live_epochs) {
            (self.conflicts).add_time(RefusalCause::OtherStart, last.digest.get_start_ms());
        }
        // A lost batch takes only the retained pieces of its records with it.
        let is_certainly_new = last.is_new()
            && !self.doubtful_ms.contains(last.digest.get_start_ms())
            && matcher.is_decisive(&last.digest)
            && self.unseen_epochs.is_none();
        for (piece, index) in self.pieces.iter().zip(first_index..) {
            let start_ms = piece.digest.get_start_ms();
            let is_unknown = start_ms < self.unknown_until_ms;
            let may_hide_piece = |status: &EntryStatus| {
                (is_unknown || self.resent_start_ms.is_some()) && status.counted_ms.contains(start_ms)
                    || status.may_hide_piece(start_ms, &record)
            };
            if !piece.is_new() {
                // With its true start, the record was cut into other pieces.
                if lacks_predecessor && self.pieces.iter().any(MatchedPiece::is_new) {
                    self.conflicts.add_time(RefusalCause::UnknownStart, start_ms);
                }
                self.repeats.insert_piece(index);
            } else if start_ms < retained_from_ms {
                if self.statuses.iter().any(may_hide_piece) && !is_certainly_new {
                    self.conflicts.add_time(RefusalCause::UnidentifiedRecords, start_ms);
                }
            } else if is_unknown {
                let files_ms = match Some(record.end_ms) > self.resent_start_ms {
                    true => &self.preceding_files_ms,
                    false => &self.earlier_files_ms,
                };
                if Some(start_ms) < self.resent_start_ms && files_ms.contains(start_ms) {
                    self.conflicts.add_time(RefusalCause::RunningTotals, start_ms);
                }
                matcher.note_overlapping_pieces(&piece.digest, &(0..u64::MAX).into(), None);
            } else if let Some(epochs) = &self.unseen_epochs {
                matcher.note_overlapping_pieces(&piece.digest, epochs, self.resent_start_ms.and(Some(record.end_ms)));
            }
        }
        if self.has_only_coincidences && !self.pieces.iter().all(MatchedPiece::is_new) {
            self.add_coincidence(&record, record_index, first_index..self.repeats.next_index);
        }
        let has_other_direction = (self.listed_pieces.iter()).any(|piece| piece.result == PieceMatch::OtherDirection);
        let is_equal = !has_other_direction && self.pieces.iter().all(|piece| piece.result == PieceMatch::Equal);
        let last = self.pieces[self.pieces.len() - 1].digest;
        let has_saved_times = |matcher: &PieceMatcher| matcher.has_saved_times(&last);
        self.equal_count += u64::from(is_equal);
        self.same_time_count += u64::from(
            !is_equal && (has_saved_times(matcher) || self.list_matcher.as_ref().is_some_and(has_saved_times)),
        );
        if self.pieces.iter().any(MatchedPiece::is_new) && (self.new_records.len() as u64) < get_digest_limit() {
            self.new_records.push(record);
        }
        if is_expired && self.pieces.iter().all(MatchedPiece::is_new) {
            self.find_near_digests(digest, trusts_digest, record.get_start_ms());
        }
    }

    /// Consumes the saved record that is `record` with the start from its predecessor. Returns false if there is none.
    fn match_later_start(&mut self, record: &RecordDigest, matcher: &mut PieceMatcher) -> bool {
        let find_listed = || self.list_matcher.as_ref()?.find_later_start(record);
        let Some(saved) = matcher.find_later_start(record).or_else(find_listed) else {
            return false;
        };
        for matcher in [matcher].into_iter().chain(&mut self.list_matcher) {
            matcher.match_record(&saved, |_| true, &mut self.pieces);
        }
        self.equal_count += 1;
        true
    }

    /// Takes a `record` with saved pieces. It is a coincidence if only disjoint entries can have saved them.
    fn add_coincidence(&mut self, record: &RecordDigest, record_index: u64, piece_indexes: Range<usize>) {
        let origins = self.statuses.iter().filter(|status| status.may_count_record(record));
        if origins.clone().any(|status| Some(record_index) < status.prefix_count) {
            return;
        }
        let mut origins = origins.filter(|status| !status.is_resumed()).peekable();
        if self.coincidences.len() < MAX_COINCIDENCE_COUNT
            && !self.pieces.iter().any(MatchedPiece::is_new)
            && origins.peek().is_some()
            && origins.all(|status| status.is_disjoint)
        {
            self.coincidences.push(piece_indexes);
        } else {
            self.has_only_coincidences = false;
            self.coincidences.clear();
        }
    }

    /// Consumes one copy of `digest` from each entry that has one left, and returns the indexes of those entries.
    /// Unless `trusts_digest` is set, it ignores the entries that list their records.
    fn match_digest(&mut self, digest: u64, trusts_digest: bool) -> Vec<usize> {
        let mut entry_indexes = Vec::new();
        let mut index = self.digests.partition_point(|other| other.0 < digest);
        while let Some(&(_, entry_index, _)) = self.digests.get(index).filter(|other| other.0 == digest) {
            // Consuming the last free copy keeps the order.
            let free_end = self
                .digests
                .partition_point(|&other| other < (digest, entry_index, true));
            if free_end > index && (trusts_digest || self.statuses[entry_index as usize].entry.records.is_empty()) {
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
    fn find_near_digests(&mut self, digest: u64, trusts_digest: bool, start_ms: u64) {
        let first_index = self
            .digests
            .partition_point(|other| other.0 <= digest.saturating_sub(MAX_TIME_UNIT_MS));
        let later = self.digests[first_index..].iter().take(MIN_SIMILAR_COUNT as usize);
        for &(other, index, _) in later.take_while(|other| other.0.abs_diff(digest) < MAX_TIME_UNIT_MS) {
            let status = &self.statuses[index as usize];
            let is_copy = other == digest && (trusts_digest || status.entry.records.is_empty());
            if is_copy && status.intact_ms.contains(start_ms) && !status.is_resumed() {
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

    /// Returns the number of records that the file shares with `entry`, or 0 if that is unknown.
    fn count_shared_records(&self, entry: &FileEntry) -> u64 {
        if entry.get_digests_from_ms() == 0 && self.tally.digests_from_ms == 0 {
            (entry.digests.iter())
                .filter(|digest| self.tally.digests.binary_search(digest).is_ok())
                .count() as u64
        } else if self.statuses.len() == 1 {
            self.equal_count
        } else {
            0
        }
    }

    /// Returns whether the file is an edited copy of the entry of `status`: it has other counters for all of the entry's
    /// records, or has most of them and one new record for each other one. The digests of `tally` must be sorted.
    fn is_edited_copy(&self, status: &EntryStatus, file_ms: &SequenceSet) -> bool {
        let entry = &status.entry.summary;
        if self.equal_count == 0 {
            // An unchanged copy has no equal record either, if all were lost or withdrawn.
            return entry.record_count >= MIN_SIMILAR_COUNT
                && self.tally.digests_from_ms == 0
                && (entry.record_count, entry.half_sum) == (self.tally.record_count, self.tally.half_sum)
                && self.count_shared_records(&status.entry) < entry.record_count;
        } else if status.intact_ms != entry.time_ms || !entry.time_ms.is_subset(file_ms) {
            return false;
        }
        let shared_count = self.count_shared_records(&status.entry);
        let is_inside =
            |record: &&RecordDigest| entry.time_ms.contains(record.get_start_ms()) && !entry.precedes_record(record);
        // Among the many files that a merged one overlaps, a small one can have these counts by chance.
        (shared_count == self.equal_count || shared_count >= MIN_SIMILAR_COUNT)
            && (entry.record_count / 2 + 1..entry.record_count).contains(&shared_count)
            && shared_count + self.new_records.iter().filter(is_inside).count() as u64 == entry.record_count
    }

    pub fn finish(mut self, mut summary: MatchSummary, times: &FileTimes) -> (RepeatedPieces, Conflicts) {
        if (1..=times.record_count * MAX_COINCIDENCE_PERCENT / 100).contains(&(self.coincidences.len() as u64)) {
            summary.remove_cause(RefusalCause::FurtherCopies);
            (self.coincidences.drain(..).flatten()).for_each(|index| self.repeats.remove_piece(index));
        } else {
            self.conflicts.add_conflicts(&summary.changed_fields);
        }
        let prefixes = || self.prefix_indexes.iter().map(|&index| &self.statuses[index]);
        // The equal rows of one file all count, wherever a crash divides them.
        if prefixes().any(|status| status.is_resumed() && status.prefix_count >= Some(self.equal_count)) {
            summary.remove_cause(RefusalCause::FurtherCopies);
        }
        // The sequence numbers prove that the file has other messages than all saved input of its time.
        if self
            .statuses
            .iter()
            .all(|status| status.is_disjoint || status.is_resumed())
            && self.statuses.iter().any(|status| status.is_disjoint)
        {
            summary.replaced_pieces.clear();
        } else if self.equal_count + self.same_time_count >= times.record_count {
            self.conflicts.add_conflicts(&summary.patched_pieces);
        }
        // The records that were not read are new.
        let new_count = times.record_count.saturating_sub(self.equal_count);
        summary.add_conflicts(new_count, &mut self.conflicts);
        let time_unit_ms = self.tally.get_time_unit_ms();
        for (&index, (distance_ms, conflicts)) in &self.near_entries {
            let entry_unit_ms = self.statuses[index].entry.summary.time_unit_ms;
            if entry_unit_ms != time_unit_ms && *distance_ms < entry_unit_ms.max(time_unit_ms) {
                self.conflicts.add_conflicts(conflicts);
            }
        }
        if self.prefix_indexes.is_empty() && !self.new_records.is_empty() {
            self.tally.digests.sort_unstable();
            let file_ms = times.get_entry_time_ms();
            for status in &self.statuses {
                if self.is_edited_copy(status, &file_ms) {
                    self.conflicts
                        .add_times(RefusalCause::ChangedRecords, &status.counted_ms);
                }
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

    /// Returns whether the entry may still count a piece within the times of `record`.
    fn may_count_record(&self, record: &RecordDigest) -> bool {
        !self
            .counted_ms
            .is_disjoint(&(record.get_start_ms()..record.end_ms + 1).into())
    }

    /// Returns whether it is unknown if the entry counts the piece at `start_ms` of `record`.
    fn may_hide_piece(&self, start_ms: u64, record: &RecordDigest) -> bool {
        let summary = &self.entry.summary;
        // Digests alone cannot show that `record` corrects the bytes of a saved one.
        let is_listed = !self.entry.records.is_empty() && record.end_ms >= self.entry.get_digests_from_ms();
        let is_identified = self.prefix_count.is_some() || is_listed;
        self.counted_ms.contains(start_ms)
            && !summary.precedes_record(record)
            && !(is_identified && self.intact_ms.contains(start_ms))
    }
}
