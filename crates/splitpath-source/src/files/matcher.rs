//! Matches whole records with the saved pieces of their tap. No I/O.

use super::refusal::{Conflicts, RefusalCause};
use super::resemblance::{MIN_SIMILAR_COUNT, MatchSummary};
use hashbrown::{HashMap, HashSet};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{
    BatchPieces, Checksum, Direction, MAX_TIME_UNIT_MS, Record, RecordDigest, SavedPieces, SequenceSet,
};
use std::ops::{Range, RangeInclusive};

/// Bounds the search for a similar piece among those of a hot key. Equal pieces are always found.
const MAX_NEIGHBOUR_COUNT: usize = 128;
/// Bounds the search for a longer saved record, in pieces on each side of the new one.
const MAX_EXTENSION_COUNT: usize = 6;
/// A key is *hot* if two of its records end less than this apart. Its times then identify no record.
const HOT_DISTANCE_MS: u64 = 1000;

/// All saved copies of one piece.
struct SavedPiece {
    digest: RecordDigest,
    /// The index of the batch with the first copy.
    batch_index: u32,
    unmatched_count: u32,
    is_matched: bool,
    /// A move has brought one of the copies from another tap, possibly without the other pieces of its record.
    is_moved: bool,
    /// The input is the rest of the file that has saved it.
    accepts_copies: bool,
    /// The new records that end within `HOT_DISTANCE_MS`.
    nearby_count: u8,
    /// Only in the first of the pieces with one key and equal times: the new records that can be versions of those.
    same_time_count: u32,
    /// How a new record resembles this piece.
    resemblance: Option<RefusalCause>,
    /// Whether any equal piece of the input has its packet count. `None` until one with a packet count is compared.
    has_equal_packets: Option<bool>,
    /// The same for its evidence.
    has_equal_evidence: Option<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PieceMatch {
    New,
    Equal,
    /// Only one of the two has a direction.
    OtherDirection,
}

/// The saved pieces of one range of key hashes. Each saved copy matches one piece of the input.
pub(super) struct PieceMatcher {
    pub key_hashes: RangeInclusive<u64>,
    pub retained_from_ms: u64,
    /// Includes every piece that was withdrawn from a saved record.
    pub withdrawn_ms: SequenceSet,
    /// The time of the moves from other taps, as far as the caller knows it.
    pub moved_ms: SequenceSet,
    /// Sorted by digest.
    pieces: Vec<SavedPiece>,
    has_unknown_tags: bool,
    indexes_by_key: HashMap<u64, Range<u32>>,
    /// Without their pieces.
    batches: Vec<BatchPieces>,
    /// The records that are either saved, or equal a part of a longer saved record.
    undecided: Conflicts,
}

impl PieceMatcher {
    pub fn new(mut saved: SavedPieces, withdrawn_ms: SequenceSet) -> Self {
        let mut pieces = Vec::new();
        for (batch, batch_index) in saved.batches.iter_mut().zip(0..) {
            let digests = std::mem::take(&mut batch.pieces).into_iter();
            pieces.extend(
                digests
                    .filter(|digest| digest.get_start_ms() >= saved.retained_from_ms)
                    .map(|digest| SavedPiece {
                        digest,
                        batch_index,
                        unmatched_count: 1,
                        is_matched: false,
                        is_moved: batch.epoch == BatchPieces::MOVED_EPOCH,
                        accepts_copies: false,
                        nearby_count: 0,
                        same_time_count: 0,
                        resemblance: None,
                        has_equal_packets: None,
                        has_equal_evidence: None,
                    }),
            );
        }
        let has_same_key = |left: &SavedPiece, right: &SavedPiece| left.digest.key_hash == right.digest.key_hash;
        pieces.sort_unstable_by_key(|piece| piece.digest.key_hash);
        for key_pieces in pieces.chunk_by_mut(has_same_key) {
            key_pieces.sort_unstable_by_key(|piece| (piece.digest, piece.batch_index));
        }
        pieces.dedup_by(|copy, first| {
            if copy.digest == first.digest && copy.digest.packet_checksum.0 != first.digest.packet_checksum.0 {
                first.digest.packet_checksum.0 = 0;
            }
            if copy.digest == first.digest && copy.digest.evidence_checksum.0 != first.digest.evidence_checksum.0 {
                first.digest.evidence_checksum.0 = 0;
            }
            first.is_moved |= copy.is_moved && copy.digest == first.digest;
            first.unmatched_count += u32::from(copy.digest == first.digest);
            copy.digest == first.digest
        });
        let mut indexes_by_key = HashMap::with_capacity(pieces.len());
        for (piece, index) in pieces.iter().zip(0..) {
            indexes_by_key.entry(piece.digest.key_hash).or_insert(index..index).end += 1;
        }
        Self {
            key_hashes: saved.filter.min_key_hash..=saved.filter.max_key_hash,
            retained_from_ms: saved.retained_from_ms,
            withdrawn_ms,
            moved_ms: SequenceSet::default(),
            has_unknown_tags: pieces
                .iter()
                .any(|piece| piece.digest.record_tag == RecordDigest::UNKNOWN_TAG),
            pieces,
            indexes_by_key,
            batches: saved.batches,
            undecided: Conflicts::default(),
        }
    }

    /// Returns the latest end in `ends_ms` that a saved piece has.
    pub fn find_latest_end(&self, ends_ms: &SequenceSet) -> Option<u64> {
        (self.pieces.iter().map(|piece| piece.digest.end_ms))
            .filter(|&end_ms| ends_ms.contains(end_ms))
            .max()
    }

    /// Returns whether the filter has selected most pieces of some batch, as it does for a copy of that batch.
    pub fn has_most_of_batch(&self) -> bool {
        let mut selected_counts = vec![0; self.batches.len()];
        (self.pieces.iter()).for_each(|piece| selected_counts[piece.batch_index as usize] += 1);
        (self.batches.iter().zip(selected_counts)).any(|(batch, count)| 2 * count > batch.total_count)
    }

    /// Returns whether the log would have `piece` if its record were saved.
    pub fn is_decisive(&self, piece: &RecordDigest) -> bool {
        piece.get_start_ms() >= self.retained_from_ms && !self.withdrawn_ms.contains(piece.get_start_ms())
    }

    /// Returns the indexes of the pieces that have the key of `record`, and end at most `distance_ms` from its end.
    fn find_pieces(&self, record: &RecordDigest, distance_ms: u64) -> Range<usize> {
        let Some(indexes) = self.indexes_by_key.get(&record.key_hash) else {
            return 0..0;
        };
        let pieces = &self.pieces[indexes.start as usize..indexes.end as usize];
        let find_index = |end_ms| indexes.start as usize + pieces.partition_point(|piece| piece.digest.end_ms < end_ms);
        find_index(record.end_ms.saturating_sub(distance_ms))..find_index(record.end_ms + distance_ms + 1)
    }

    /// Like `find_pieces`, for at most `max_count` pieces on each side of `record`.
    fn find_neighbours(&self, record: &RecordDigest, distance_ms: u64, max_count: usize) -> Range<usize> {
        let indexes = self.find_pieces(record, distance_ms);
        let middle = indexes.start + self.pieces[indexes.clone()].partition_point(|saved| saved.digest < *record);
        indexes.start.max(middle.saturating_sub(max_count))..indexes.end.min(middle + max_count)
    }

    /// Returns the index of the first saved piece with the key and the times of `piece`.
    fn find_same_times(&self, piece: &RecordDigest) -> Option<usize> {
        let indexes = self.find_pieces(piece, 0);
        let index = indexes.start
            + self.pieces[indexes.clone()].partition_point(|saved| saved.digest.duration_ms < piece.duration_ms);
        (indexes.contains(&index) && has_same_times(&self.pieces[index].digest, piece)).then_some(index)
    }

    /// Returns the index of the saved piece that equals `piece`, preferably one with a copy left.
    fn find_equal_piece(&self, piece: &RecordDigest) -> Option<usize> {
        let equal_indexes = [RecordDigest::UNKNOWN_TAG, piece.record_tag]
            .into_iter()
            .skip(usize::from(!self.has_unknown_tags))
            .flat_map(|record_tag| {
                let expected = RecordDigest { record_tag, ..*piece };
                // Only the three directions separate equal pieces in the sort order.
                self.find_neighbours(&expected, 0, 3).filter(move |&index| {
                    let saved = self.pieces[index].digest;
                    RecordDigest {
                        direction: piece.direction,
                        ..saved
                    } == expected
                        && has_same_direction(&saved, piece)
                })
            });
        equal_indexes.max_by_key(|&index| {
            let saved = &self.pieces[index];
            (saved.unmatched_count > 0, saved.digest.direction == piece.direction)
        })
    }

    pub fn has_equal_piece(&self, record: &RecordDigest) -> bool {
        record
            .list_pieces()
            .any(|piece| self.find_equal_piece(&piece).is_some())
    }

    /// Returns whether a saved piece has the key and the times of `piece`.
    pub fn has_saved_times(&self, piece: &RecordDigest) -> bool {
        self.find_same_times(piece).is_some()
    }

    /// Returns whether the times of a key identify no record, because two of its whole saved records have the same ones.
    pub fn has_coinciding_times(&self, key_hash: u64) -> bool {
        let indexes = self.indexes_by_key.get(&key_hash).cloned().unwrap_or_default();
        (self.pieces[indexes.start as usize..indexes.end as usize].array_windows()).any(|[first, second]| {
            let [first, second] = [&first.digest, &second.digest];
            has_same_times(first, second)
                && has_same_direction(first, second)
                && first.record_tag == 0
                && second.record_tag == 0
        })
    }

    /// Returns the keys with saved pieces of which one of `records` has new times.
    pub fn list_continued_keys(&self, records: &[RecordDigest]) -> HashSet<u64> {
        let mut key_hashes = HashSet::new();
        for record in records {
            if self.indexes_by_key.contains_key(&record.key_hash)
                && !key_hashes.contains(&record.key_hash)
                && (record.list_pieces().last()).is_some_and(|piece| self.find_same_times(&piece).is_none())
            {
                key_hashes.insert(record.key_hash);
            }
        }
        key_hashes
    }

    /// Returns false if `record` is new and resembles no saved piece. Unless `includes_hot_keys` is set, a record of a
    /// hot key needs an equal piece.
    pub fn has_related_piece(&self, record: &RecordDigest, includes_hot_keys: bool) -> bool {
        let indexes = self.find_pieces(record, MAX_TIME_UNIT_MS);
        match indexes.len() {
            0 => false,
            _ if !includes_hot_keys && self.pieces[indexes].windows(2).any(are_near) => self.has_equal_piece(record),
            _ => {
                !self.find_pieces(record, 0).is_empty()
                    || self.find_similar_piece(record).is_some()
                    || self.find_rounded_record(record).is_some()
            }
        }
    }

    /// Consumes a saved copy of `record`, or notes the saved pieces that it resembles. Replaces `matches` with the result
    /// for each of its pieces. `is_listed` says whether the ledger knows the piece with a given start to be saved.
    pub fn match_record(
        &mut self,
        record: &RecordDigest,
        is_listed: impl Fn(u64) -> bool,
        matches: &mut Vec<MatchedPiece>,
    ) {
        self.match_record_with_digests(record, is_listed, |_| false, || false, matches);
    }

    /// Like `match_record`. `has_digest` says whether the ledger has the digest of a whole record, and `has_all_digests`
    /// whether it would have that of `record` if that were saved.
    pub fn match_record_with_digests(
        &mut self,
        record: &RecordDigest,
        is_listed: impl Fn(u64) -> bool,
        has_digest: impl Fn(&RecordDigest) -> bool,
        has_all_digests: impl Fn() -> bool,
        matches: &mut Vec<MatchedPiece>,
    ) {
        matches.clear();
        matches.extend(record.list_pieces().map(|digest| MatchedPiece {
            equal_index: self.find_equal_piece(&digest),
            digest,
            result: PieceMatch::New,
        }));
        self.match_reversed_pieces(matches);
        let saved_pieces = matches
            .iter()
            .filter_map(|piece| Some(&self.pieces[piece.equal_index?]));
        let is_moved =
            matches.len() > 1 && (saved_pieces.clone()).any(|saved| saved.is_moved && has_own_tag(&saved.digest));
        let copy_count = if is_moved {
            // A move divides the records that cross its bounds, so only its tag identifies a piece.
            saved_pieces.map(|saved| saved.unmatched_count).max()
        } else {
            // Pieces without a tag can be those of other records. A saved record has all its decisive pieces in the log.
            let mut decisive = matches.iter().filter(|piece| self.is_decisive(&piece.digest));
            decisive.try_fold(u32::MAX, |count, piece| {
                Some(count.min(self.pieces[piece.equal_index?].unmatched_count))
            })
        };
        let count_longer_records = || self.count_longer_records(record, matches, has_digest, has_all_digests);
        let longer_count = copy_count
            .filter(|&count| count > 0)
            .map_or(Some(0), |_| count_longer_records());
        if longer_count.is_none() && !is_listed(record.get_start_ms()) {
            for piece in matches.iter() {
                self.undecided
                    .add_time(RefusalCause::PartOfLongerRecord, piece.digest.get_start_ms());
            }
            return;
        }
        let copy_count = copy_count.map(|count| count.saturating_sub(longer_count.unwrap_or(0)));
        let mut has_equal_piece = false;
        let mut has_consumed_copy = false;
        for piece in matches.iter_mut().rev() {
            let start_ms = piece.digest.get_start_ms();
            // The pieces of a record are saved together, so a retained one tells about the expired ones.
            let is_implied = !is_moved || start_ms < self.retained_from_ms && self.moved_ms.contains(start_ms);
            if is_listed(start_ms) || has_consumed_copy && is_implied && !self.withdrawn_ms.contains(start_ms) {
                piece.result = PieceMatch::Equal;
            }
            let Some((index, copy_count)) = piece.equal_index.zip(copy_count) else {
                continue;
            };
            has_equal_piece = true;
            let saved = &mut self.pieces[index];
            if copy_count > 0 && saved.unmatched_count > 0 {
                has_consumed_copy = true;
                saved.unmatched_count -= 1;
                saved.is_matched = true;
                let directions = [saved.digest.direction, piece.digest.direction];
                piece.result = match directions[0] == directions[1] || !directions.contains(&Direction::Unknown) {
                    true => PieceMatch::Equal,
                    false => PieceMatch::OtherDirection,
                };
            } else if saved.unmatched_count == 0 && !saved.accepts_copies && piece.result == PieceMatch::New {
                saved.resemblance = Some(RefusalCause::FurtherCopies);
            }
        }
        if !has_equal_piece && matches.iter().any(MatchedPiece::is_new) {
            self.note_resemblances(record, matches);
        }
    }

    /// If a reversal has changed the direction of some pieces of a saved record, adds those pieces to `matches`.
    fn match_reversed_pieces(&self, matches: &mut [MatchedPiece]) {
        let find_reversed = |piece: &RecordDigest| {
            let direction = match piece.direction {
                Direction::In => Direction::Out,
                Direction::Out => Direction::In,
                Direction::Unknown => return None,
            };
            let index = self.find_equal_piece(&RecordDigest { direction, ..*piece })?;
            has_own_tag(&self.pieces[index].digest).then_some(index)
        };
        // A hairpin has an equal record in the other direction, which has all its pieces in that direction.
        let is_single = |piece: &MatchedPiece| {
            (piece.equal_index).is_some_and(|index| has_own_tag(&self.pieces[index].digest))
                && find_reversed(&piece.digest).is_none()
        };
        if matches.iter().any(|piece| piece.equal_index.is_none()) && matches.iter().any(is_single) {
            for piece in matches {
                piece.equal_index = piece.equal_index.or_else(|| find_reversed(&piece.digest));
            }
        }
    }

    /// States that further copies of the saved pieces in `matches` are equal rows of one file.
    pub fn accept_further_copies(&mut self, matches: &[MatchedPiece]) {
        for index in matches.iter().filter_map(|piece| piece.equal_index) {
            self.pieces[index].accepts_copies = true;
        }
    }

    /// Compares the packets and the evidence of `record`, as far as it has any, with those of the saved pieces that
    /// `match_record` has put into `matches`.
    pub fn compare_checksums(&mut self, record: &Record, matches: &[MatchedPiece]) {
        let mut matches = matches.iter();
        record.cut_at_intervals(|piece| {
            let index = matches.next().and_then(|matched| matched.equal_index);
            let Some(saved) = index.map(|index| &mut self.pieces[index]) else {
                return;
            };
            if piece.packet_count > 0 && saved.digest.packet_checksum.0 > 0 {
                *saved.has_equal_packets.get_or_insert(false) |=
                    saved.digest.packet_checksum.0 == Checksum::from_packet_count(piece.packet_count).0;
            }
            if let Some(checksum) = compute_evidence_checksum(piece).filter(|_| saved.digest.evidence_checksum.0 > 0) {
                *saved.has_equal_evidence.get_or_insert(false) |= saved.digest.evidence_checksum.0 == checksum;
            }
        });
    }

    /// Returns the number of unmatched copies of a saved record that has all pieces of `record`, and further ones, or `None`
    /// if neither the tags nor the ledger tell whether such pieces belong to one record.
    fn count_longer_records(
        &self,
        record: &RecordDigest,
        matches: &[MatchedPiece],
        has_digest: impl Fn(&RecordDigest) -> bool,
        has_all_digests: impl Fn() -> bool,
    ) -> Option<u32> {
        let bounds = matches[0].equal_index.zip(matches[matches.len() - 1].equal_index);
        let Some((first_index, last_index)) = bounds.filter(|&(index, _)| {
            self.pieces[index].digest.record_tag != 0
                && (record.get_start_ms().is_multiple_of(INTERVAL_MS) || record.end_ms.is_multiple_of(INTERVAL_MS))
        }) else {
            return Some(0);
        };
        let list_extensions = |index: usize, is_forward| {
            let own = RecordDigest {
                byte_count: 0,
                ..self.pieces[index].digest
            };
            // Each item is the outermost piece so far, with the bytes of all added pieces.
            let extend = move |outer: &RecordDigest| {
                let next = self.find_adjacent_piece(outer, record, is_forward)?;
                let byte_count = next.byte_count.saturating_add(outer.byte_count);
                Some(RecordDigest { byte_count, ..next })
            };
            std::iter::successors(Some(own), extend).take(MAX_EXTENSION_COUNT + 1)
        };
        let pairs = list_extensions(first_index, false)
            .flat_map(|first| list_extensions(last_index, true).map(move |last| (first, last)));
        let count_copies = |(first, last): (RecordDigest, RecordDigest)| {
            let longer = RecordDigest {
                duration_ms: (last.end_ms - first.get_start_ms()) as u32,
                byte_count: record
                    .byte_count
                    .checked_add(first.byte_count)?
                    .checked_add(last.byte_count)?,
                record_tag: 0,
                ..last
            };
            let is_saved = match last.record_tag {
                RecordDigest::UNKNOWN_TAG => has_digest(&longer) && !has_digest(record),
                tag => tag == longer.compute_tag(),
            };
            is_saved
                .then(|| longer.list_pieces())?
                .try_fold(u32::MAX, |count, piece| {
                    Some(count.min(self.pieces[self.find_equal_piece(&piece)?].unmatched_count))
                })
        };
        let mut pairs = pairs.skip(1).peekable();
        if pairs.peek().is_none() {
            return Some(0);
        }
        // The ends of the longer record can be outside the pieces that were read.
        if has_all_digests() && !has_digest(record) {
            return Some(u32::MAX);
        }
        pairs.filter_map(count_copies).max().or(has_digest(record).then_some(0))
    }

    /// Returns a saved piece with the tag of `piece` and the rate of `record`, which meets `piece` at an interval boundary.
    fn find_adjacent_piece(
        &self,
        piece: &RecordDigest,
        record: &RecordDigest,
        is_forward: bool,
    ) -> Option<RecordDigest> {
        let (boundary_ms, distance_ms) = match is_forward {
            true => (piece.end_ms, INTERVAL_MS / 2),
            false => (piece.get_start_ms(), 0),
        };
        let middle = RecordDigest {
            end_ms: boundary_ms
                .is_multiple_of(INTERVAL_MS)
                .then_some(boundary_ms + distance_ms)?,
            ..*piece
        };
        let neighbours = self.pieces[self.find_pieces(&middle, distance_ms)].iter();
        neighbours.take(MAX_NEIGHBOUR_COUNT).map(|saved| saved.digest).find(|saved| {
            let expected_bytes =
                u128::from(record.byte_count) * u128::from(saved.duration_ms) / u128::from(record.duration_ms.max(1));
            (saved.record_tag, saved.direction) == (piece.record_tag, piece.direction)
                && (!is_forward || saved.get_start_ms() == boundary_ms)
                // Each cut rounds by less than 1 byte.
                && expected_bytes.abs_diff(saved.byte_count.into()) <= u128::from(2 + saved.duration_ms / record.duration_ms.max(1))
        })
    }

    fn note_resemblances(&mut self, record: &RecordDigest, matches: &[MatchedPiece]) {
        let mut similar = Vec::new();
        let mut is_similar = true;
        let has_decisive_piece = matches.iter().any(|piece| self.is_decisive(&piece.digest));
        let mut counted_indexes = 0..0;
        for MatchedPiece { digest, .. } in matches.iter().filter(|piece| piece.is_new()) {
            let neighbours = self.find_neighbours(digest, HOT_DISTANCE_MS - 1, 2);
            // The last two pieces of one record can be near the same saved piece.
            let previous_indexes = std::mem::replace(&mut counted_indexes, neighbours.clone());
            for index in neighbours {
                let saved = &mut self.pieces[index];
                let is_nearby = has_same_direction(&saved.digest, digest) && !previous_indexes.contains(&index);
                saved.nearby_count = saved.nearby_count.saturating_add(is_nearby.into());
            }
            match self.find_similar_piece(digest) {
                Some(found) => similar.push(found),
                None if has_decisive_piece => is_similar &= !self.is_decisive(digest),
                None => is_similar &= digest.get_start_ms() < self.retained_from_ms,
            }
        }
        // All records that span an interval have a piece with its times.
        let has_own_time = |&(index, _): &(usize, _)| {
            matches.len() == 1 || u64::from(self.pieces[index].digest.duration_ms) < INTERVAL_MS
        };
        if !is_similar || !similar.iter().any(has_own_time) || self.is_part_of_longer_record(record, matches, &similar)
        {
            similar.clear();
        }
        // `find_similar_piece` does not reach all of a hot key's pieces with equal times.
        if matches.len() == 1 || !similar.is_empty() {
            for MatchedPiece { digest, .. } in matches.iter().filter(|piece| piece.is_new()) {
                if let Some(index) = self.find_same_times(digest) {
                    self.pieces[index].same_time_count += 1;
                }
            }
        }
        if similar.is_empty() && matches.iter().all(MatchedPiece::is_new) {
            similar = (self.find_other_start(*record))
                .or_else(|| self.find_rounded_record(record))
                .unwrap_or_default();
        }
        for (index, cause) in similar {
            self.pieces[index].resemblance = Some(cause);
        }
    }

    /// Returns whether `similar` has one piece with the times of each of `matches`, and their tag shows further pieces.
    fn is_part_of_longer_record(
        &self,
        record: &RecordDigest,
        matches: &[MatchedPiece],
        similar: &[(usize, RefusalCause)],
    ) -> bool {
        let pieces = || similar.iter().map(|&(index, _)| self.pieces[index].digest);
        let whole = RecordDigest {
            byte_count: pieces().fold(0, |sum, piece| piece.byte_count.saturating_add(sum)),
            ..*record
        };
        let is_tag_shared = |tag| tag != RecordDigest::UNKNOWN_TAG && pieces().all(|piece| piece.record_tag == tag);
        let shared_tag = pieces()
            .next()
            .map(|piece| piece.record_tag)
            .filter(|&tag| is_tag_shared(tag));
        matches.len() > 1 && similar.len() == matches.len() && shared_tag.is_some_and(|tag| tag != whole.compute_tag())
    }

    /// Returns the index of an unmatched piece of which the new `piece` can be a version, and their difference.
    fn find_similar_piece(&self, piece: &RecordDigest) -> Option<(usize, RefusalCause)> {
        let mut same_time = None;
        for index in self.find_neighbours(piece, MAX_TIME_UNIT_MS, MAX_NEIGHBOUR_COUNT) {
            let SavedPiece {
                digest: saved,
                unmatched_count: 1..,
                resemblance: None,
                ..
            } = &self.pieces[index]
            else {
                continue;
            };
            if piece.byte_count == saved.byte_count
                && piece.record_tag == 0
                && is_cut_alike(piece, saved)
                && has_rounded_times(piece, saved)
            {
                return Some((index, RefusalCause::RoundedTimes));
            } else if has_same_times(piece, saved)
                && is_cut_alike(piece, saved)
                && (piece.byte_count != saved.byte_count || !has_same_direction(piece, saved))
            {
                same_time = Some((index, RefusalCause::ChangedRecords));
            }
        }
        same_time
    }

    /// Returns the pieces of an unmatched saved record that differs from the whole `record` only by rounded times.
    fn find_rounded_record(&self, record: &RecordDigest) -> Option<Vec<(usize, RefusalCause)>> {
        let is_unmatched =
            |&index: &usize| self.pieces[index].unmatched_count > 0 && self.pieces[index].resemblance.is_none();
        let mut last_indexes = self
            .find_neighbours(record, MAX_TIME_UNIT_MS, MAX_NEIGHBOUR_COUNT)
            .filter(is_unmatched);
        last_indexes.find_map(|last_index| {
            let last = self.pieces[last_index].digest;
            let mut first = last;
            let mut byte_count = last.byte_count;
            loop {
                let start_ms = first.get_start_ms();
                let whole = RecordDigest {
                    duration_ms: (last.end_ms - start_ms) as u32,
                    byte_count,
                    record_tag: 0,
                    ..last
                };
                if byte_count == record.byte_count && has_rounded_times(record, &whole) {
                    let find_piece = |piece| Some((self.find_equal_piece(&piece)?, RefusalCause::RoundedTimes));
                    if let found @ Some(_) = whole.list_pieces().map(find_piece).collect() {
                        return found;
                    }
                }
                if first.record_tag == 0
                    || first.duration_ms == 0
                    || !start_ms.is_multiple_of(INTERVAL_MS)
                    || byte_count > record.byte_count
                {
                    return None;
                }
                let previous_indexes = self.find_pieces(
                    &RecordDigest {
                        end_ms: start_ms,
                        ..last
                    },
                    0,
                );
                first = (self.pieces[previous_indexes].iter().take(MAX_NEIGHBOUR_COUNT))
                    .map(|piece| piece.digest)
                    .find(|piece| (piece.record_tag, piece.direction) == (last.record_tag, last.direction))?;
                byte_count = byte_count.saturating_add(first.byte_count);
            }
        })
    }

    /// Returns the pieces of the saved record that has the key, end and bytes of `record`, if it is the only one with
    /// that end. The start of an interim record depends on whether its collector has seen the record before it.
    fn find_other_start(&self, new: RecordDigest) -> Option<Vec<(usize, RefusalCause)>> {
        let mut record = new;
        let mut found = Vec::new();
        loop {
            let mut indexes =
                (self.find_pieces(&record, 0)).filter(|&index| self.pieces[index].digest.direction == record.direction);
            let index = indexes
                .next()
                .filter(|&index| self.pieces[index].unmatched_count > 0 && indexes.next().is_none())?;
            let saved = self.pieces[index].digest;
            record.byte_count = record.byte_count.checked_sub(saved.byte_count)?;
            record.end_ms = saved.get_start_ms();
            found.push((index, RefusalCause::OtherStart));
            if record.byte_count == 0 {
                let whole = RecordDigest {
                    duration_ms: (new.end_ms - record.end_ms) as u32,
                    ..new
                };
                let is_one_record = whole.list_pieces().all(|piece| self.find_equal_piece(&piece).is_some());
                return is_one_record.then_some(found);
            } else if saved.duration_ms == 0 || !record.end_ms.is_multiple_of(INTERVAL_MS) {
                return None;
            }
        }
    }

    /// Returns the unmatched saved record that differs from `record` only by a later start.
    pub fn find_later_start(&self, record: &RecordDigest) -> Option<RecordDigest> {
        let (first_index, _) = self.find_other_start(*record)?.pop()?;
        let duration_ms = (record.end_ms - self.pieces[first_index].digest.get_start_ms()) as u32;
        (duration_ms < record.duration_ms).then_some(RecordDigest { duration_ms, ..*record })
    }

    /// For a `record` that may be a running total without its predecessor, consumes the saved pieces that follow each
    /// other from its start, and returns the rest of it. Returns `None` if no such pieces are part of it.
    pub fn subtract_saved_increases(&mut self, record: &RecordDigest) -> Option<RecordDigest> {
        let mut start_ms = record.get_start_ms();
        let mut byte_count = record.byte_count;
        let mut indexes = Vec::new();
        for index in self.find_pieces(record, record.duration_ms.into()) {
            let saved = &self.pieces[index];
            if saved.digest.get_start_ms() == start_ms
                && saved.digest.end_ms <= record.end_ms
                && saved.unmatched_count > 0
                && has_same_direction(&saved.digest, record)
            {
                byte_count = byte_count.checked_sub(saved.digest.byte_count)?;
                start_ms = saved.digest.end_ms;
                indexes.push(index);
            }
        }
        if indexes.is_empty() || start_ms == record.end_ms && byte_count > 0 {
            return None;
        }
        indexes
            .into_iter()
            .for_each(|index| self.pieces[index].unmatched_count -= 1);
        Some(RecordDigest {
            duration_ms: (record.end_ms - start_ms) as u32,
            byte_count,
            ..*record
        })
    }

    /// For a new `piece` from a running total, notes the pieces of the streams `epochs` that may have the same bytes.
    /// Returns whether there are any.
    ///
    /// With `min_end_ms`, it also notes those of any stream that begin or end with `piece`, if their record can last until that
    /// time. A total that was saved without its predecessors includes them.
    pub fn note_overlapping_pieces(
        &mut self,
        piece: &RecordDigest,
        epochs: &SequenceSet,
        min_end_ms: Option<u64>,
    ) -> bool {
        let mut has_overlap = false;
        let neighbours = self.find_neighbours(piece, INTERVAL_MS, MAX_NEIGHBOUR_COUNT);
        for index in neighbours {
            let digest = self.pieces[index].digest;
            let shares_bound = digest.get_start_ms() == piece.get_start_ms() || digest.end_ms == piece.end_ms;
            let may_include_piece =
                shares_bound && min_end_ms.is_some_and(|end_ms| self.may_last_until(digest, end_ms));
            let saved = &mut self.pieces[index];
            if (may_include_piece || epochs.contains(self.batches[saved.batch_index as usize].epoch.into()))
                && saved.digest.get_start_ms() < piece.end_ms
                && piece.get_start_ms() < saved.digest.end_ms
                && saved.unmatched_count > 0
            {
                saved.resemblance = Some(RefusalCause::RunningTotals);
                has_overlap = true;
            }
        }
        has_overlap
    }

    /// Returns whether one of the streams `epochs` has an unmatched piece with the key, direction and end of `piece`.
    pub fn has_unmatched_end(&self, piece: &RecordDigest, epochs: &SequenceSet) -> bool {
        self.pieces[self.find_neighbours(piece, 0, MAX_NEIGHBOUR_COUNT)]
            .iter()
            .any(|saved| {
                saved.unmatched_count > 0
                    && has_same_direction(&saved.digest, piece)
                    && epochs.contains(self.batches[saved.batch_index as usize].epoch.into())
            })
    }

    /// Returns false if the pieces show that the saved record with `piece` ends before `end_ms`.
    fn may_last_until(&self, mut piece: RecordDigest, end_ms: u64) -> bool {
        while piece.end_ms < end_ms {
            if piece.record_tag == 0 || !piece.end_ms.is_multiple_of(INTERVAL_MS) {
                return false;
            }
            let later = self.pieces[self.find_neighbours(&piece, INTERVAL_MS, MAX_NEIGHBOUR_COUNT)]
                .iter()
                .map(|saved| saved.digest);
            let is_next = |next: &RecordDigest| {
                next.record_tag == piece.record_tag && next.get_start_ms() == piece.end_ms && next.duration_ms > 0
            };
            match later.rev().find(is_next) {
                Some(next) => piece = next,
                None => return true,
            }
        }
        true
    }

    /// All of the input must have been matched.
    pub fn add_to_summary(self, summary: &mut MatchSummary) {
        summary.undecided.add_conflicts(&self.undecided);
        let mut equal_counts = vec![0; self.batches.len()];
        for pieces in self
            .pieces
            .chunk_by(|left, right| left.digest.key_hash == right.digest.key_hash)
        {
            let is_hot = pieces.windows(2).any(are_near)
                || pieces
                    .iter()
                    .any(|saved| saved.nearby_count > u8::from(!saved.is_matched));
            let groups = pieces.chunk_by(|left, right| has_same_times(&left.digest, &right.digest));
            if is_hot {
                let replaced = (groups.clone()).filter(|group| {
                    (group.iter()).any(|saved| saved.resemblance == Some(RefusalCause::ChangedRecords))
                        && group.iter().any(|saved| saved.unmatched_count > 0)
                });
                for group in replaced {
                    (summary.patched_pieces).add_time(RefusalCause::ChangedRecords, group[0].digest.get_start_ms());
                }
            }
            for group in groups {
                let new_count = group[0].same_time_count;
                let unmatched_count: u32 = group.iter().map(|saved| saved.unmatched_count).sum();
                for saved in group {
                    let start_ms = saved.digest.get_start_ms();
                    equal_counts[saved.batch_index as usize] += u64::from(saved.is_matched);
                    for (is_equal, cause) in [
                        (saved.has_equal_packets, RefusalCause::OtherPackets),
                        (saved.has_equal_evidence, RefusalCause::OtherEvidence),
                    ] {
                        if saved.is_matched && is_equal == Some(false) {
                            summary.changed_fields.add_time(cause, start_ms);
                        }
                    }
                    // A copy has one new record for each saved one with the same times that it lacks.
                    let resemblance = match saved.resemblance {
                        None | Some(RefusalCause::ChangedRecords) if is_hot => {
                            (new_count == unmatched_count).then_some(RefusalCause::ChangedRecords)
                        }
                        resemblance => resemblance,
                    };
                    // A record replaces no piece that the input has too.
                    if let Some(cause) = resemblance
                        && (saved.unmatched_count > 0 || cause == RefusalCause::FurtherCopies)
                    {
                        let evidence = summary.get_evidence(&self.batches[saved.batch_index as usize]);
                        evidence.add_resemblance(cause, start_ms, is_hot);
                        // A periodic flow often differs from its previous record by less than a minute.
                        if !is_hot
                            && (saved.nearby_count > 0 || new_count > 0)
                            && (summary.replaced_pieces.len() as u64) < MIN_SIMILAR_COUNT
                        {
                            summary.replaced_pieces.push((saved.digest, cause));
                        }
                    }
                }
            }
        }
        for (batch, equal_count) in self.batches.iter().zip(equal_counts) {
            summary.get_evidence(batch).equal_count += equal_count;
        }
    }
}

/// A piece of the input.
pub(super) struct MatchedPiece {
    pub digest: RecordDigest,
    pub result: PieceMatch,
    equal_index: Option<usize>,
}

impl MatchedPiece {
    pub fn is_new(&self) -> bool {
        self.result == PieceMatch::New
    }
}

/// Returns `None` if `record` has no evidence and was inspected, as any copy through a collector without such fields.
pub(super) fn compute_evidence_checksum(record: &Record) -> Option<u32> {
    let evidence = [record.app_protocol, record.server_name, record.content_type];
    (record.is_bypassed || evidence.iter().any(|value| !value.is_empty()))
        .then(|| Checksum::from_evidence(evidence, record.is_bypassed).0)
}

/// Returns whether a `pair` of consecutive pieces shows that their key is hot.
fn are_near(pair: &[SavedPiece]) -> bool {
    let [first, second] = [&pair[0].digest, &pair[1].digest];
    let is_one_record =
        first.record_tag == second.record_tag && has_own_tag(first) && first.end_ms == second.get_start_ms();
    second.end_ms - first.end_ms < HOT_DISTANCE_MS && has_same_direction(first, second) && !is_one_record
}

/// Returns whether `piece` is a part of a record, and has the tag of that record.
fn has_own_tag(piece: &RecordDigest) -> bool {
    ![0, RecordDigest::UNKNOWN_TAG].contains(&piece.record_tag)
}

/// Returns whether both pieces can be whole records, or both parts of records.
fn is_cut_alike(new: &RecordDigest, saved: &RecordDigest) -> bool {
    saved.record_tag == RecordDigest::UNKNOWN_TAG || (new.record_tag == 0) == (saved.record_tag == 0)
}

/// Returns whether the times of one argument can be those of the other, rounded to seconds or minutes.
fn has_rounded_times(piece: &RecordDigest, saved: &RecordDigest) -> bool {
    let differs_by_rounding = |unit_ms| {
        piece.is_rounded_to(unit_ms) != saved.is_rounded_to(unit_ms)
            && piece.end_ms.abs_diff(saved.end_ms) < unit_ms
            && piece.get_start_ms().abs_diff(saved.get_start_ms()) < unit_ms
    };
    // nfdump's CSV has a rounded start and an exact duration.
    let has_whole_start = |digest: &RecordDigest| digest.get_start_ms().is_multiple_of(1000);
    [1000, MAX_TIME_UNIT_MS].into_iter().any(differs_by_rounding)
        || has_whole_start(piece) != has_whole_start(saved)
            && piece.duration_ms == saved.duration_ms
            && piece.end_ms.abs_diff(saved.end_ms) < 1000
        // nfdump swaps the times of IPFIX records with uptimes, so both become the start.
        || (piece.duration_ms == 0) != (saved.duration_ms == 0) && piece.get_start_ms() == saved.get_start_ms()
}

fn has_same_times(left: &RecordDigest, right: &RecordDigest) -> bool {
    (left.end_ms, left.duration_ms) == (right.end_ms, right.duration_ms)
}

/// An unknown direction can be either.
fn has_same_direction(left: &RecordDigest, right: &RecordDigest) -> bool {
    left.direction == right.direction || [left.direction, right.direction].contains(&Direction::Unknown)
}
