//! The section of a block that tells from which record each piece was cut. Only the check for repeated input reads it.
//!
//! It has a count (4 bytes), and a little-endian word for each piece of a cut record: 48 bits of the piece's hash, and its
//! [`record_tag`](RecordDigest::record_tag).

use crate::time::INTERVAL_MS;
use crate::{RecordDigest, mix_words};

const TAG_MASK: u64 = u16::MAX as u64;

fn hash_piece(piece: &RecordDigest) -> u64 {
    let time_hash = mix_words(piece.end_ms, u64::from(piece.duration_ms) << 2 | piece.direction as u64);
    mix_words(mix_words(piece.key_hash, piece.byte_count), time_hash) & !TAG_MASK
}

/// Returns the word of a `piece` that has a tag.
pub(super) fn encode_tag_word(piece: &RecordDigest) -> [u8; 8] {
    (hash_piece(piece) | u64::from(piece.record_tag)).to_le_bytes()
}

/// Consumes the section at the front of `input`, and returns its words.
pub(super) fn read_tag_words<'a>(input: &mut &'a [u8]) -> Option<&'a [[u8; 8]]> {
    let count = u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?);
    Some(input.split_off(..count as usize * 8)?.as_chunks().0)
}

/// Sets the tags of `pieces`, which has either all copies of a piece of a block, or none. `words` are those of its section.
pub(super) fn assign_tags(words: Option<&[[u8; 8]]>, pieces: &mut [RecordDigest]) {
    let touches_boundary = |piece: &&mut RecordDigest| {
        piece.duration_ms > 0
            && (piece.end_ms.is_multiple_of(INTERVAL_MS) || piece.get_start_ms().is_multiple_of(INTERVAL_MS))
    };
    let pieces = pieces.iter_mut().filter(touches_boundary);
    let Some(words) = words else {
        return pieces.for_each(|piece| piece.record_tag = RecordDigest::UNKNOWN_TAG);
    };
    let mut pieces = Vec::from_iter(pieces.map(|piece| (hash_piece(piece), piece)));
    pieces.sort_by_key(|&(hash, _)| hash);
    for word in words.iter().map(|&word| u64::from_le_bytes(word)) {
        let index = pieces.partition_point(|(hash, piece)| (*hash, piece.record_tag == 0) < (word & !TAG_MASK, true));
        if let Some((_, piece)) = pieces.get_mut(index).filter(|(hash, _)| *hash == word & !TAG_MASK) {
            piece.record_tag = word as u16;
        }
    }
}
