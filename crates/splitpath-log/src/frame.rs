//! The frame format: marker (8 bytes), entry length (4), entry CRC-32 (4), entry (postcard), payload.
//!
//! The entry of a batch lists the length and CRC-32 of each block, which cover the payload.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::{Batch, BatchHeader, SavedPrefix, StreamId, framing};
use splitpath_runtime::{PermanentError, get_limits};

pub(crate) const MARKER_BYTES: usize = 8;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogEntry {
    Batch {
        stream: StreamId,
        sequence: u64,
        header: BatchHeader,
    },
    SavedPrefix {
        stream: StreamId,
        prefix: SavedPrefix,
    },
}

/// Like [`decode_checked`], for the entries of one format version.
pub(crate) type EntryDecoder = fn(&[u8]) -> Option<(LogEntry, usize)>;

/// The offsets of a frame in its segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FrameBounds {
    pub start: u64,
    pub payload_start: u64,
    pub end: u64,
}

/// Fails unless the payload of `batch` has the block lengths and checksums in its header.
pub fn validate_batch(batch: &Batch) -> Result<()> {
    let length = batch.payload.len();
    let max_length = get_limits().max_batch_bytes;
    if length > max_length {
        let cause = format!("a batch of {length} bytes exceeds the limit of {max_length}");
        return Err(PermanentError {
            cause,
            hint: "run the same release on the tap and the nodes",
        }
        .into());
    }
    ensure!(
        verify_blocks(&batch.header, &batch.payload) == Some(length),
        "a payload of {length} bytes does not match the block lengths and checksums in its header"
    );
    Ok(())
}

/// Returns the total length of the blocks of `header`, if `content` starts with them.
fn verify_blocks(header: &BatchHeader, content: &[u8]) -> Option<usize> {
    header.blocks.iter().try_fold(0, |offset, info| {
        let block = content[offset..].get(..info.length as usize)?;
        (crc32fast::hash(block) == info.checksum).then_some(offset + block.len())
    })
}

/// Appends the postcard encoding of `value` to `output`.
pub(crate) fn encode_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_extend(value, output).expect("serialization to memory cannot fail");
}

/// Appends the length, the CRC-32 and the postcard encoding of `value` to `output`.
pub(crate) fn encode_checked(value: &impl Serialize, output: &mut Vec<u8>) {
    framing::append_frame(output, 0, |output| encode_value(value, output));
}

/// Decodes the value that [`encode_checked`] wrote at the start of `content`, and returns its total length.
pub(crate) fn decode_checked<'a, T: Deserialize<'a>>(content: &'a [u8]) -> Option<(T, usize)> {
    let (encoded, rest) = framing::split_frame(content, 0)?;
    Some((postcard::from_bytes(encoded).ok()?, content.len() - rest.len()))
}

/// Returns the bytes of a frame that precede its payload.
pub(crate) fn encode_frame_header(marker: u64, entry: &LogEntry) -> Vec<u8> {
    let mut header = Vec::with_capacity(256);
    header.extend(marker.to_le_bytes());
    encode_checked(entry, &mut header);
    header
}

/// Decodes the frame at offset `start` of `content`. Returns `None` unless it is complete and intact.
pub(crate) fn decode_frame(
    marker: u64,
    decode_entry: EntryDecoder,
    content: &[u8],
    start: usize,
) -> Option<(LogEntry, FrameBounds)> {
    let (entry, entry_length) = decode_entry(content[start..].strip_prefix(&marker.to_le_bytes())?)?;
    let payload_start = start + MARKER_BYTES + entry_length;
    let end = match &entry {
        LogEntry::Batch { header, .. } => payload_start + verify_blocks(header, &content[payload_start..])?,
        LogEntry::SavedPrefix { .. } => payload_start,
    };
    Some((
        entry,
        FrameBounds {
            start: start as u64,
            payload_start: payload_start as u64,
            end: end as u64,
        },
    ))
}

/// Returns whether `content`, the rest of a segment, is only the start of a frame, as after an interrupted write.
pub(crate) fn is_truncated_frame(decode_entry: EntryDecoder, content: &[u8]) -> bool {
    let Some(content) = content.get(MARKER_BYTES..) else {
        return true;
    };
    match decode_entry(content) {
        Some((LogEntry::Batch { header, .. }, length)) => {
            length + header.blocks.iter().map(|block| block.length as usize).sum::<usize>() > content.len()
        }
        Some(_) => false,
        None => content
            .split_first_chunk()
            .is_none_or(|(length, rest)| size_of::<u32>() + u32::from_le_bytes(*length) as usize > rest.len()),
    }
}

/// Returns the intact frames of a segment. Damage loses only the frames that it touches.
pub(crate) fn scan_frames(
    marker: u64,
    decode_entry: EntryDecoder,
    content: &[u8],
) -> impl Iterator<Item = (LogEntry, FrameBounds)> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        loop {
            offset += memchr::memmem::find(&content[offset..], &marker.to_le_bytes())?;
            if let Some((entry, bounds)) = decode_frame(marker, decode_entry, content, offset) {
                offset = bounds.end as usize;
                return Some((entry, bounds));
            }
            offset += 1;
        }
    })
}
