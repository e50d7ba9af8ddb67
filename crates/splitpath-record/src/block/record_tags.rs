//! The trailer of a block, which tells from which record each piece was cut. Only the check for repeated input reads it.
//!
//! It has a little-endian word for each piece of a cut record: 48 bits of the piece's hash, and the
//! [`record_tag`](RecordDigest::record_tag). The last 4 bytes are the number of words plus 1. The blocks of 0.2.0 end with
//! their zero padding instead, and its readers ignore the trailer.

use crate::time::INTERVAL_MS;
use crate::{RecordDigest, mix_words};

const TAG_MASK: u64 = u16::MAX as u64;

fn hash_piece(piece: &RecordDigest) -> u64 {
    let time_hash = mix_words(piece.end_ms, u64::from(piece.duration_ms) << 2 | piece.direction as u64);
    mix_words(mix_words(piece.key_hash, piece.byte_count), time_hash) & !TAG_MASK
}

pub(super) fn append_piece(trailer: &mut Vec<u8>, piece: &RecordDigest) {
    trailer.extend((hash_piece(piece) | u64::from(piece.record_tag)).to_le_bytes());
}

pub(super) fn finish_trailer(trailer: &mut Vec<u8>) {
    trailer.extend(((trailer.len() / 8) as u32 + 1).to_le_bytes());
}

/// Returns `None` if the block that ends with `block_end` has no trailer.
fn find_words(block_end: &[u8]) -> Option<&[[u8; 8]]> {
    let (rest, count) = block_end.split_last_chunk()?;
    let words = rest.as_rchunks().1;
    words.get(
        words
            .len()
            .checked_sub(u32::from_le_bytes(*count).checked_sub(1)? as usize)?..,
    )
}

/// Sets the tags of `pieces`, which has either all copies of a piece of the block that ends with `block_end`, or none.
pub(super) fn assign_tags(block_end: &[u8], pieces: &mut [RecordDigest]) {
    let touches_boundary = |piece: &&mut RecordDigest| {
        piece.duration_ms > 0
            && (piece.end_ms.is_multiple_of(INTERVAL_MS) || piece.get_start_ms().is_multiple_of(INTERVAL_MS))
    };
    let pieces = pieces.iter_mut().filter(touches_boundary);
    let Some(words) = find_words(block_end) else {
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
