//! What a tap learns of its saved records, in order to recognise repeated input. Addresses stay in the log.

use crate::{BlockError, BlockReader, Direction, Endpoint, Record, SequenceSet};
use serde::{Deserialize, Serialize};

/// The coarsest rounding of times that is recognised. Every interval boundary is a multiple of it.
pub const MAX_TIME_UNIT_MS: u64 = 60_000;

/// Identifies a record after its cut at interval boundaries. Sorts by key, then by end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PieceDigest {
    pub key_hash: u64,
    pub end_ms: u64,
    pub duration_ms: u32,
    pub byte_count: u64,
    pub direction: Direction,
}

impl PieceDigest {
    #[inline]
    pub fn from_piece(piece: &Record) -> Self {
        Self {
            key_hash: hash_directed_key(piece.protocol, &piece.source, &piece.destination),
            end_ms: piece.end_ms,
            duration_ms: (piece.end_ms - piece.start_ms) as u32,
            byte_count: piece.byte_count,
            direction: piece.direction,
        }
    }

    #[inline]
    pub fn get_start_ms(&self) -> u64 {
        self.end_ms - u64::from(self.duration_ms)
    }
}

/// Selects saved pieces of one tap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PieceFilter {
    /// Includes the start of each slice to read.
    pub slices_ms: SequenceSet,
    /// A piece that ends at a whole minute always passes, because it may have been cut or rounded.
    pub ends_ms: SequenceSet,
    pub min_key_hash: u64,
    pub max_key_hash: u64,
}

impl PieceFilter {
    /// Appends the selected pieces of `block` to `pieces`.
    pub fn select_pieces(&self, block: &[u8], pieces: &mut Vec<PieceDigest>) -> Result<(), BlockError> {
        let reader = BlockReader::parse(block)?;
        let bounds_ms = self.ends_ms.get_bounds();
        reader.for_each_entry(|entry| {
            entry.for_each_record(|record| {
                let end_ms = reader.slice_start_ms() + u64::from(record.start_offset_ms + record.duration_ms);
                if !(bounds_ms.contains(&end_ms) && self.ends_ms.contains(end_ms)
                    || end_ms.is_multiple_of(MAX_TIME_UNIT_MS))
                {
                    return;
                }
                let side = usize::from(record.side);
                let key_hash = hash_directed_key(entry.protocol, &entry.endpoints[side], &entry.endpoints[side ^ 1]);
                if (self.min_key_hash..=self.max_key_hash).contains(&key_hash) {
                    pieces.push(PieceDigest {
                        key_hash,
                        end_ms,
                        duration_ms: record.duration_ms,
                        byte_count: record.byte_count,
                        direction: reader.attributes()[record.attributes_index as usize].direction,
                    });
                }
            })
        })
    }
}

/// A question to the log of one tap.
#[derive(Clone, Debug)]
pub struct PieceQuery {
    pub filter: PieceFilter,
    /// The epochs of the streams to read.
    pub epochs: SequenceSet,
    /// Later batches of the caller's own stream are not read.
    pub own_batch_count: u64,
    /// If another process is writing one of these streams, the answer waits until it has saved its backlog.
    pub awaited_epochs: SequenceSet,
    /// Whether the query fails after a while, instead of waiting for nodes that are down.
    pub has_timeout: bool,
}

/// All saved pieces that pass `filter`, are not withdrawn, and start at or after `retained_from_ms`.
#[derive(Debug)]
pub struct SavedPieces {
    /// That of the query, with a lower `max_key_hash` if there were too many pieces.
    pub filter: PieceFilter,
    pub retained_from_ms: u64,
    /// Each with the epoch of its stream. Earlier pieces may be among them.
    pub pieces: Vec<(PieceDigest, u32)>,
}

impl SavedPieces {
    pub fn new(filter: PieceFilter, retained_from_ms: u64) -> Self {
        Self {
            filter,
            retained_from_ms,
            pieces: Vec::new(),
        }
    }

    /// Adds `pieces` of the stream `epoch`, and narrows the filter until all pieces fit in about 160 MiB.
    pub fn add_pieces(&mut self, epoch: u32, pieces: Vec<PieceDigest>) {
        let max_count = splitpath_limits::get_limits().target_page_bytes / 2;
        self.pieces.extend(pieces.into_iter().map(|piece| (piece, epoch)));
        let filter = &mut self.filter;
        while self.pieces.len() > max_count && filter.min_key_hash < filter.max_key_hash {
            filter.max_key_hash = filter.min_key_hash + (filter.max_key_hash - filter.min_key_hash) / 4 * 3;
            self.pieces.retain(|(piece, _)| piece.key_hash <= filter.max_key_hash);
        }
    }
}

/// Ledgers store digests that include this hash, so its definition is part of their format.
#[inline(always)]
pub fn hash_directed_key(protocol: u8, source: &Endpoint, destination: &Endpoint) -> u64 {
    let source_bits = u128::from_le_bytes(source.address.0);
    let source_hash = mix_words(source_bits as u64, (source_bits >> 64) as u64);
    let destination_bits = u128::from_le_bytes(destination.address.0);
    let destination_hash = mix_words(destination_bits as u64, (destination_bits >> 64) as u64);
    let ports = u64::from(source.port) << 24 | u64::from(destination.port) << 8 | u64::from(protocol);
    mix_words(source_hash ^ ports, destination_hash)
}

/// A folded multiplication. XXH3 needs the record in memory, and the faster hash crates promise no stable output.
#[inline(always)]
pub fn mix_words(left: u64, right: u64) -> u64 {
    let product = u128::from(left ^ 0x243f_6a88_85a3_08d3) * u128::from(right ^ 0x9e37_79b9_7f4a_7c15);
    // The sum keeps the information of one word if the other makes the product 0.
    (product as u64 ^ (product >> 64) as u64).wrapping_add(left ^ right)
}
