//! The entries of the spool, and their frames: a marker, the length, a CRC-32 seeded by the run, and the entry.

use serde::{Deserialize, Serialize};
use splitpath_netflow::{CollectorSettings, Exporter};
use splitpath_record::SourceQuality;

pub(super) const FRAME_MARKER: &[u8; 4] = b"\xf5SPL";
const HEADER_BYTES: usize = 12;
/// A receiver reads at most about 1 MiB at once, so a frame that states more is damaged.
const MAX_FRAME_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub(super) enum Entry {
    /// Begins each run. The settings are spooled so that decoding a run again gives the same records.
    Start(CollectorSettings),
    /// The payload is one IPFIX or NetFlow message.
    Message {
        exporter: Exporter,
        received_ms: u64,
    },
    Closed(Exporter),
    /// The payload is a binary trace.
    Records,
    Defects(SourceQuality),
    /// All input that arrived before this time precedes the entry.
    Drained(u64),
    /// The input has ended for good, with this watermark.
    End(u64),
}

pub(super) fn append_frame(output: &mut Vec<u8>, run_id: u64, entry: &Entry, payload: &[u8]) {
    let start = output.len();
    output.resize(start + HEADER_BYTES, 0);
    postcard::to_extend(entry, output).expect("an entry is serializable");
    output.extend_from_slice(payload);
    let (header, content) = output[start..].split_at_mut(HEADER_BYTES);
    let words = [*FRAME_MARKER, (content.len() as u32).to_le_bytes(), compute_checksum(run_id, content)];
    header.copy_from_slice(words.as_flattened());
}

pub(super) fn compute_checksum(run_id: u64, content: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(run_id as u32);
    hasher.update(content);
    hasher.finalize().to_le_bytes()
}

/// Returns how many bytes [`parse_frame`] needs, as far as `input` tells.
pub(super) fn get_frame_length(input: &[u8]) -> usize {
    let length =
        input.strip_prefix(FRAME_MARKER).and_then(<[u8]>::first_chunk).map_or(0, |word| u32::from_le_bytes(*word));
    (HEADER_BYTES + length as usize).min(MAX_FRAME_BYTES)
}

/// Returns the entry and the payload of the frame at the front of `input`, unless it is damaged or incomplete.
pub(super) fn parse_frame(input: &[u8], run_id: u64) -> Option<(Entry, &[u8])> {
    let (header, content) = input.get(..get_frame_length(input))?.split_at(HEADER_BYTES);
    header.ends_with(&compute_checksum(run_id, content)).then(|| postcard::take_from_bytes(content).ok())?
}
