//! LZ4 compression of a block's server names.
//!
//! It saves about 3.7 bytes per record for 14 ns, which a network between machines repays and loopback does not. So
//! it is used for real-time batches, and for other blocks that would exceed the storage target. See
//! journal/design/block-format.md and journal/design/decoder-speed.md.

use std::borrow::Cow;

/// About 40 bytes per flow.
const TARGET_RECORD_BYTES: usize = 19;
/// A batch with fewer records was ended by its interval, and so is a real-time one.
const FULL_BATCH_RECORD_COUNT: usize = 1 << 16;
/// Shorter dictionaries save too little to repay the compressor's fixed cost.
const MIN_DICTIONARY_BYTES: usize = 512;
/// Bounds the memory that a block can make a reader allocate.
const MAX_COMPRESSION_RATIO: usize = 16;

/// Returns `dictionary` compressed, if that is worthwhile for a block of `block_length` bytes.
pub(super) fn compress_names(
    dictionary: &[u8],
    block_length: usize,
    record_count: usize,
    batch_record_count: usize,
) -> Option<Vec<u8>> {
    let is_small_enough =
        batch_record_count >= FULL_BATCH_RECORD_COUNT && block_length <= record_count * TARGET_RECORD_BYTES;
    if is_small_enough || dictionary.len() < MIN_DICTIONARY_BYTES {
        return None;
    }
    let compressed = lz4_flex::block::compress(dictionary);
    (compressed.len() + 1..=compressed.len() * MAX_COMPRESSION_RATIO)
        .contains(&dictionary.len())
        .then_some(compressed)
}

/// Returns the dictionary of `length` bytes that `stored` holds. It is compressed unless it has that length.
pub(super) fn decompress_names(stored: &[u8], length: usize) -> Option<Cow<'_, [u8]>> {
    if stored.len() == length {
        return Some(stored.into());
    }
    let mut dictionary = (length <= stored.len() * MAX_COMPRESSION_RATIO).then(|| vec![0; length])?;
    (lz4_flex::block::decompress_into(stored, &mut dictionary).ok()? == length).then_some(dictionary.into())
}
