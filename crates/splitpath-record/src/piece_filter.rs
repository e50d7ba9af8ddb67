//! Selects the saved pieces that new input can repeat.

use crate::prefetch::prefetch_element;
use crate::record_digest::hash_both_directions;
use crate::time::{INTERVAL_MS, SLICE_MS};
use crate::{
    BlockError, BlockReader, Checksum, MAX_BURST_LENGTH, MAX_TIME_UNIT_MS, RecordDigest, SequenceSet, mix_words,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Bounds the size of a request.
const MAX_RANGE_COUNT: usize = 1024;

/// Selects the pieces that can be a copy or a version of a *candidate*: a new record of a time with saved records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CandidateFilter {
    slices_ms: SequenceSet,
    /// Most candidates start or end at a whole second, so their originals can have other ends.
    is_rounded: bool,
    /// A Bloom filter in 64-bit blocks, of the values of `list_hashes`.
    words: Bytes,
}

/// Returns the hashes of the key with the end, and with the bytes. They exclude most pieces of a hot key.
#[inline(always)]
fn hash_values(record: &RecordDigest) -> [u64; 2] {
    [record.end_ms, record.byte_count].map(|value| mix_words(record.key_hash, value))
}

/// Returns the hash of the key, and that of the key and the end. If the times may be rounded, the original has another end, so
/// the hash with the bytes follows.
#[inline(always)]
fn list_hashes(record: &RecordDigest, selects_all_ends: bool) -> impl Iterator<Item = u64> + use<> {
    let [end_hash, bytes_hash] = hash_values(record);
    let needs_bytes = !selects_all_ends && has_whole_second(record);
    [record.key_hash, end_hash, bytes_hash]
        .into_iter()
        .take(2 + usize::from(needs_bytes))
}

#[inline(always)]
fn has_whole_second(record: &RecordDigest) -> bool {
    record.end_ms.is_multiple_of(1000) || record.get_start_ms().is_multiple_of(1000)
}

/// Returns the index of the word that stores `hash`, and its bits in that word.
#[inline(always)]
fn locate_bits(hash: u64, word_count: usize) -> (usize, u64) {
    let mask = [0, 6, 12, 18]
        .iter()
        .fold(0, |mask, shift| mask | 1 << (hash >> shift & 63));
    ((((hash >> 32) * word_count as u64) >> 32) as usize, mask)
}

impl CandidateFilter {
    /// Returns the number of candidates up to which a filter is selective: 2,097,152.
    pub fn get_capacity() -> usize {
        splitpath_limits::get_limits().target_page_bytes / 4
    }

    pub fn new<'a>(candidates: impl Iterator<Item = &'a RecordDigest> + Clone) -> Self {
        let candidate_count = candidates.clone().count();
        // A large filter accepts more false matches, so that it misses the CPU cache less often.
        let mut words = vec![0_u64; candidate_count.min(Self::get_capacity() / 32).max(candidate_count / 4)];
        let mut slices_ms = SequenceSet::default();
        let mut minute_count = 0;
        let is_rounded = 2 * candidates.clone().filter(|record| has_whole_second(record)).count() > candidate_count;
        for record in candidates {
            for hash in list_hashes(record, is_rounded) {
                let (index, mask) = locate_bits(hash, words.len());
                words[index] |= mask;
            }
            let start_ms = record.get_start_ms();
            if slices_ms.find_first_missing(start_ms) <= record.end_ms {
                slices_ms.insert_range(start_ms / SLICE_MS * SLICE_MS..(record.end_ms / SLICE_MS + 1) * SLICE_MS);
            }
            minute_count += usize::from(record.is_rounded_to(MAX_TIME_UNIT_MS));
        }
        if 2 * minute_count > candidate_count {
            slices_ms = slices_ms.widen_ranges(MAX_TIME_UNIT_MS);
        }
        Self {
            slices_ms: slices_ms.limit_range_count(MAX_RANGE_COUNT),
            is_rounded,
            words: words.into_iter().flat_map(u64::to_le_bytes).collect(),
        }
    }

    /// Makes the filter select the pieces of the candidates' keys whatever their ends, if `is_selected`.
    pub fn with_all_ends(mut self, is_selected: bool) -> Self {
        self.is_rounded |= is_selected;
        self
    }

    #[inline(always)]
    fn contains_hash(&self, hash: u64) -> bool {
        let words = self.words.as_chunks().0;
        let (index, mask) = locate_bits(hash, words.len());
        words
            .get(index)
            .is_some_and(|&word| u64::from_le_bytes(word) & mask == mask)
    }

    /// A piece with a time in whole seconds needs only the key of a candidate, because it may have been cut or rounded.
    #[inline(always)]
    pub fn selects_piece(&self, piece: &RecordDigest) -> bool {
        self.contains_hash(piece.key_hash)
            && (self.is_rounded
                || has_whole_second(piece)
                || hash_values(piece).into_iter().any(|hash| self.contains_hash(hash)))
            && self.slices_ms.contains(piece.get_start_ms())
    }

    /// Returns whether this filter can replace `other`, which was built from `candidates`.
    pub fn includes_filter(&self, other: &Self, candidates: &[RecordDigest]) -> bool {
        other.slices_ms.is_subset(&self.slices_ms)
            && (self.is_rounded || !other.is_rounded)
            && candidates
                .iter()
                .flat_map(|record| list_hashes(record, self.is_rounded))
                .all(|hash| self.contains_hash(hash))
    }
}

/// Selects pieces by their times alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TimeFilter {
    /// Includes the start of each slice to read.
    pub slices_ms: SequenceSet,
    /// A piece that ends at a whole minute always passes, because it may have been cut or rounded.
    pub ends_ms: SequenceSet,
}

impl TimeFilter {
    /// Selects all pieces of the intervals that overlap `time_ms`.
    pub fn from_intervals(time_ms: &SequenceSet) -> Self {
        let intervals_ms = time_ms.align_ranges(INTERVAL_MS);
        Self {
            slices_ms: intervals_ms.clone(),
            ends_ms: intervals_ms,
        }
    }
}

/// Selects the pieces in a range of key hashes that pass `times` or `candidates`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PieceFilter {
    pub times: TimeFilter,
    pub candidates: CandidateFilter,
    pub min_key_hash: u64,
    pub max_key_hash: u64,
}

impl PieceFilter {
    pub fn new(times: TimeFilter, candidates: CandidateFilter) -> Self {
        Self {
            times,
            candidates,
            min_key_hash: 0,
            max_key_hash: u64::MAX,
        }
    }

    /// Returns a set with the start of each slice to read.
    pub fn get_slices_ms(&self) -> SequenceSet {
        self.times.slices_ms.union(&self.candidates.slices_ms)
    }

    /// Returns a time after the start of each record that the filter is meant for. Without slices, that can be any.
    pub fn get_end_ms(&self) -> u64 {
        self.get_slices_ms()
            .ranges()
            .last()
            .map_or(u64::MAX, |time_ms| time_ms.end)
    }

    /// Appends the selected pieces of the block of `reader` to `pieces`.
    pub(crate) fn select_pieces(&self, reader: &BlockReader, pieces: &mut Vec<RecordDigest>) -> Result<(), BlockError> {
        let has_slice = self.times.slices_ms.contains(reader.slice_start_ms());
        let bounds_ms = self.times.ends_ms.get_bounds();
        let words = self.candidates.words.as_chunks::<8>().0;
        let first_index = pieces.len();
        let mut tags = reader.iter_record_tags();
        let mut key_hashes = [[0; 2]; MAX_BURST_LENGTH];
        reader.for_each_burst(&mut |entries| {
            // Nearly all pieces fail the first test, so a separate loop keeps several of its cache misses in flight.
            for (hashes, entry) in key_hashes.iter_mut().zip(entries) {
                *hashes = hash_both_directions(entry.protocol, &entry.endpoints);
                (hashes.iter()).for_each(|&hash| prefetch_element(words, locate_bits(hash, words.len()).0));
            }
            for (hashes, entry) in key_hashes.iter().zip(entries) {
                entry.for_each_record(|record| {
                    let record_tag = tags.take_tag(record);
                    let key_hash = hashes[usize::from(record.side) % 2];
                    let end_ms = reader.slice_start_ms() + u64::from(record.start_offset_ms + record.duration_ms);
                    let has_time = has_slice
                        && (end_ms.is_multiple_of(MAX_TIME_UNIT_MS)
                            || bounds_ms.contains(&end_ms) && self.times.ends_ms.contains(end_ms));
                    if !has_time && !self.candidates.contains_hash(key_hash) {
                        return;
                    }
                    let attributes = &reader.attributes()[record.attributes_index as usize];
                    let mut piece = RecordDigest {
                        key_hash,
                        end_ms,
                        duration_ms: record.duration_ms,
                        byte_count: record.byte_count,
                        record_tag,
                        direction: attributes.direction,
                        packet_checksum: Checksum::from_packet_count(record.packet_count),
                        evidence_checksum: Checksum::default(),
                    };
                    if (has_time || self.candidates.selects_piece(&piece))
                        && (self.min_key_hash..=self.max_key_hash).contains(&key_hash)
                    {
                        let server_name = reader.get_server_name(record.server_name_index as usize);
                        let evidence = [attributes.app_protocol, server_name, attributes.content_type];
                        piece.evidence_checksum = Checksum::from_evidence(evidence, attributes.is_bypassed);
                        pieces.push(piece);
                    }
                });
            }
        })?;
        reader.assign_legacy_tags(&mut pieces[first_index..]);
        Ok(())
    }
}
