//! Matches records with the saved pieces of their tap. No I/O.

use super::refusal::{Conflicts, RefusalCause};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{Direction, MAX_TIME_UNIT_MS, PieceDigest, SavedPieces, SequenceSet};
use std::ops::{Range, RangeInclusive};

/// Bounds the search for a similar piece among those of a hot key. Equal pieces are always found.
const MAX_NEIGHBOUR_COUNT: usize = 128;
/// Some new records resemble saved ones by chance. They are versions of them only if they, and the equal ones, are this
/// share of the input or of the saved pieces. Equal times with other bytes are common for a hot key.
const MIN_COPIED_PERCENT: u64 = 12;
const MIN_CHANGED_PERCENT: u64 = 90;
/// Without any equal piece, fewer than this are new.
pub(super) const MIN_CHANGED_RECORD_COUNT: u64 = 16;

/// All saved copies of one piece.
struct SavedPiece {
    digest: PieceDigest,
    unmatched_count: u32,
    is_live: bool,
    /// How a new piece resembles this one. It no longer matters once the input has all copies of this one too.
    resemblance: Option<RefusalCause>,
}

#[derive(Clone, Copy)]
struct Bucket {
    first_index: u32,
    /// Has the bit `key_hash % 32` of each piece, so that most new keys cost no access to the pieces.
    key_bits: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PieceMatch {
    New,
    Equal,
    /// Only one of the two has a direction.
    OtherDirection,
}

/// What the matchers of all key ranges have found.
#[derive(Default)]
pub(super) struct MatchSummary {
    saved_count: u64,
    compared_count: u64,
    matched_count: u64,
    /// The similar pieces that have the same bytes, and those that have others.
    copied_count: u64,
    copied: Conflicts,
    changed_count: u64,
    changed: Conflicts,
    /// The conflicts that need no further evidence.
    pub certain: Conflicts,
}

impl MatchSummary {
    /// Returns the intervals of the saved pieces that have the time of a new piece, but other bytes.
    pub fn get_changed_ms(&self) -> &SequenceSet {
        &self.changed.intervals_ms
    }

    /// For input whose equal pieces say nothing about the files of the changed ones. Discards the changed pieces if
    /// they are a minority of the unmatched ones.
    pub fn discard_chance_changes(&mut self) {
        if 2 * self.changed_count + self.matched_count < self.saved_count.min(self.compared_count) {
            self.changed_count = 0;
            self.changed = Conflicts::default();
        }
    }

    /// `has_sent_prefix` says that the input begins with a sent file, which explains its equal pieces.
    pub fn into_conflicts(mut self, has_sent_prefix: bool) -> Conflicts {
        let reaches_share = |similar_count: u64, percent: u64| {
            (self.matched_count + similar_count) * 100 >= percent * self.saved_count.min(self.compared_count)
        };
        if let Some(cause) = self.copied.cause
            && reaches_share(self.copied_count, MIN_COPIED_PERCENT)
        {
            self.certain.add_times(cause, &self.copied.intervals_ms);
        }
        if reaches_share(self.changed_count, MIN_CHANGED_PERCENT)
            && (self.changed_count >= MIN_CHANGED_RECORD_COUNT || self.matched_count > 0 && !has_sent_prefix)
        {
            self.certain
                .add_times(RefusalCause::ChangedRecords, &self.changed.intervals_ms);
        }
        self.certain
    }
}

/// The saved pieces of one range of key hashes. Each saved copy matches one piece of the input.
pub(super) struct PieceMatcher<'a> {
    pub key_hashes: RangeInclusive<u64>,
    pub retained_from_ms: u64,
    /// Sorted by digest.
    pieces: Vec<SavedPiece>,
    /// One for each equal part of `key_hashes`, and a last one without pieces.
    buckets: Vec<Bucket>,
    bucket_shift: u32,
    /// Every copy of a saved piece ends before this time, even with rounded times.
    pub end_bound_ms: u64,
    summary: &'a mut MatchSummary,
}

impl<'a> PieceMatcher<'a> {
    pub fn new(mut saved: SavedPieces, live_epochs: &SequenceSet, summary: &'a mut MatchSummary) -> Self {
        saved
            .pieces
            .retain(|(piece, _)| piece.get_start_ms() >= saved.retained_from_ms);
        saved.pieces.sort_unstable_by_key(|(piece, _)| piece.key_hash);
        (saved
            .pieces
            .chunk_by_mut(|left, right| left.0.key_hash == right.0.key_hash))
        .for_each(<[_]>::sort_unstable);
        summary.saved_count += saved.pieces.len() as u64;
        let copies = saved.pieces.chunk_by(|left, right| left.0 == right.0);
        let pieces = Vec::from_iter(copies.map(|copies| SavedPiece {
            digest: copies[0].0,
            unmatched_count: copies.len() as u32,
            is_live: copies.iter().any(|&(_, epoch)| live_epochs.contains(epoch.into())),
            resemblance: None,
        }));
        let key_hashes = saved.filter.min_key_hash..=saved.filter.max_key_hash;
        let hash_span = key_hashes.end() - key_hashes.start();
        let bucket_shift = (hash_span / (pieces.len() as u64 / 8 + 1)).max(1).ilog2();
        let mut buckets = Vec::new();
        let create_bucket = |first_index: usize| Bucket {
            first_index: first_index as u32,
            key_bits: 0,
        };
        for (index, piece) in pieces.iter().enumerate() {
            let bucket_index = ((piece.digest.key_hash - key_hashes.start()) >> bucket_shift) as usize;
            buckets.resize(bucket_index + 1, create_bucket(index));
            buckets[bucket_index].key_bits |= 1 << (piece.digest.key_hash % 32);
        }
        buckets.resize((hash_span >> bucket_shift) as usize + 2, create_bucket(pieces.len()));
        let ends_ms = pieces.iter().map(|piece| piece.digest.end_ms);
        let has_whole_minutes = ends_ms.clone().all(|end_ms| end_ms.is_multiple_of(MAX_TIME_UNIT_MS));
        let margin_ms = if has_whole_minutes { MAX_TIME_UNIT_MS } else { 1000 };
        Self {
            key_hashes,
            retained_from_ms: saved.retained_from_ms,
            end_bound_ms: ends_ms.max().map_or(0, |end_ms| end_ms + margin_ms),
            pieces,
            buckets,
            bucket_shift,
            summary,
        }
    }

    /// Returns the indexes of the pieces of `key_hash` that end in `ends_ms`.
    fn find_pieces(&self, key_hash: u64, ends_ms: RangeInclusive<u64>) -> Range<usize> {
        let bucket_index = ((key_hash - self.key_hashes.start()) >> self.bucket_shift) as usize;
        if *ends_ms.start() >= self.end_bound_ms || self.buckets[bucket_index].key_bits >> (key_hash % 32) & 1 == 0 {
            return 0..0;
        }
        let start = self.buckets[bucket_index].first_index as usize;
        let pieces = &self.pieces[start..self.buckets[bucket_index + 1].first_index as usize];
        let find_index = |end_ms| {
            start + pieces.partition_point(|piece| (piece.digest.key_hash, piece.digest.end_ms) < (key_hash, end_ms))
        };
        find_index(*ends_ms.start())..find_index(ends_ms.end() + 1)
    }

    /// Returns the index of the saved piece that equals `piece`, preferably one with a copy left.
    pub fn find_equal_piece(&self, piece: &PieceDigest) -> Option<usize> {
        let indexes = self.find_pieces(piece.key_hash, piece.end_ms..=piece.end_ms);
        let get_size = |digest: &PieceDigest| (digest.duration_ms, digest.byte_count);
        let candidates = &self.pieces[indexes.clone()];
        let first_index = candidates.partition_point(|saved| get_size(&saved.digest) < get_size(piece));
        let best = (candidates[first_index..].iter().zip(indexes.start + first_index..))
            .take_while(|(saved, _)| get_size(&saved.digest) == get_size(piece))
            .filter(|(saved, _)| {
                saved.digest.direction == piece.direction
                    || [saved.digest.direction, piece.direction].contains(&Direction::Unknown)
            })
            .max_by_key(|(saved, _)| (saved.unmatched_count > 0, saved.digest.direction == piece.direction));
        best.map(|(_, index)| index)
    }

    /// Consumes a saved copy of `piece`, if one is left.
    pub fn match_piece(&mut self, piece: &PieceDigest) -> PieceMatch {
        self.summary.compared_count += 1;
        match self.find_equal_piece(piece).map(|index| &mut self.pieces[index]) {
            None => PieceMatch::New,
            Some(SavedPiece { unmatched_count: 0, .. }) => {
                self.summary.copied_count += 1;
                self.summary
                    .copied
                    .add_time(RefusalCause::FurtherCopies, piece.get_start_ms());
                PieceMatch::New
            }
            Some(saved) => {
                saved.unmatched_count -= 1;
                self.summary.matched_count += 1;
                match saved.digest.direction == piece.direction {
                    true => PieceMatch::Equal,
                    false => PieceMatch::OtherDirection,
                }
            }
        }
    }

    /// Notes the saved piece, if any, of which `piece` can be a version. `piece` itself is not saved.
    pub fn find_similar_piece(&mut self, piece: &PieceDigest) {
        if piece.end_ms >= self.end_bound_ms && !piece.end_ms.is_multiple_of(MAX_TIME_UNIT_MS) {
            return;
        }
        let ends_ms = piece.end_ms.saturating_sub(MAX_TIME_UNIT_MS)..=piece.end_ms + MAX_TIME_UNIT_MS;
        let near = self.find_pieces(piece.key_hash, ends_ms);
        if near.is_empty() {
            return;
        }
        let middle = near.start + self.pieces[near.clone()].partition_point(|saved| saved.digest < *piece);
        // A key and an end identify a record only if it has no others, apart from one for the link's other direction.
        let is_time_unique = self.find_pieces(piece.key_hash, piece.end_ms..=piece.end_ms).len() <= 2;
        let first_index = near.start.max(middle.saturating_sub(MAX_NEIGHBOUR_COUNT));
        for saved in &mut self.pieces[first_index..near.end.min(middle + MAX_NEIGHBOUR_COUNT)] {
            if saved.unmatched_count > 0 && saved.resemblance.is_none() {
                saved.resemblance = find_resemblance(piece, &saved.digest)
                    .filter(|&cause| is_time_unique || cause != RefusalCause::ChangedRecords);
                if saved.resemblance.is_some() {
                    return;
                }
            }
        }
    }

    /// Notes a saved record that has the key, end and `byte_count` of the new record whose last piece is `last`. The
    /// start of an interim record depends on whether its collector has seen the record before it.
    pub fn find_other_start(&mut self, last: &PieceDigest, mut byte_count: u64) {
        let mut end_ms = last.end_ms;
        let mut indexes = Vec::new();
        while let Some(index) = (self
            .find_pieces(last.key_hash, end_ms..=end_ms)
            .take(MAX_NEIGHBOUR_COUNT))
        .filter(|&index| self.pieces[index].unmatched_count > 0 && self.pieces[index].digest.byte_count <= byte_count)
        .max_by_key(|&index| self.pieces[index].digest.byte_count)
        {
            let saved = self.pieces[index].digest;
            indexes.push(index);
            byte_count -= saved.byte_count;
            end_ms = saved.get_start_ms();
            if byte_count == 0 && saved.direction == last.direction {
                return (indexes.iter())
                    .for_each(|&index| self.pieces[index].resemblance = Some(RefusalCause::OtherStart));
            } else if saved.duration_ms == 0 || !end_ms.is_multiple_of(INTERVAL_MS) {
                return;
            }
        }
    }

    /// For a new `piece` from a running total, notes the saved pieces that may have counted the same bytes. Any
    /// overlap counts for live input, whose totals the state of the files has not seen.
    pub fn find_overlapping_pieces(&mut self, piece: &PieceDigest, is_resent: bool) {
        let indexes = self.find_pieces(piece.key_hash, piece.get_start_ms() + 1..=piece.end_ms + INTERVAL_MS);
        for saved in self.pieces[indexes].iter_mut().take(MAX_NEIGHBOUR_COUNT) {
            if (saved.is_live || is_resent) && saved.digest.get_start_ms() < piece.end_ms {
                saved.resemblance = Some(RefusalCause::RunningTotals);
            }
        }
    }

    /// Adds the resemblances to the summary. All of the input must have been matched.
    pub fn finish(self) {
        for saved in self.pieces.iter().filter(|saved| saved.unmatched_count > 0) {
            match saved.resemblance {
                Some(cause @ RefusalCause::RunningTotals) => {
                    self.summary.certain.add_time(cause, saved.digest.get_start_ms())
                }
                Some(cause @ RefusalCause::ChangedRecords) => {
                    self.summary.changed_count += 1;
                    self.summary.changed.add_time(cause, saved.digest.get_start_ms());
                }
                Some(cause) => {
                    self.summary.copied_count += 1;
                    self.summary.copied.add_time(cause, saved.digest.get_start_ms());
                }
                None => {}
            }
        }
    }
}

/// Compares two different pieces of one key.
fn find_resemblance(new: &PieceDigest, saved: &PieceDigest) -> Option<RefusalCause> {
    let is_rounded = |piece: &PieceDigest, unit_ms| {
        piece.end_ms.is_multiple_of(unit_ms) && piece.get_start_ms().is_multiple_of(unit_ms)
    };
    let differs_by_rounding = |unit_ms| {
        is_rounded(new, unit_ms) != is_rounded(saved, unit_ms)
            && new.end_ms.abs_diff(saved.end_ms) < unit_ms
            && new.get_start_ms().abs_diff(saved.get_start_ms()) < unit_ms
    };
    if new.byte_count == saved.byte_count && [1000, MAX_TIME_UNIT_MS].into_iter().any(differs_by_rounding) {
        return Some(RefusalCause::RoundedTimes);
    }
    // All pieces that were cut at one boundary have the same end.
    let has_same_time =
        new.end_ms == saved.end_ms && (new.duration_ms == saved.duration_ms || !new.end_ms.is_multiple_of(INTERVAL_MS));
    has_same_time.then_some(RefusalCause::ChangedRecords)
}
