//! A question to the log of one tap, and its answer.

use crate::{BlockError, BlockReader, PieceFilter, RecordDigest, SequenceSet};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug)]
pub struct PieceQuery {
    /// The answer extends this value by the batches after its `batch_counts`.
    pub known: SavedPieces,
    /// The epochs of the streams to read.
    pub epochs: SequenceSet,
    /// Later batches of the caller's own stream are not read.
    pub own_batch_count: u64,
    /// If another process is writing one of these streams, the answer waits until it has saved its backlog.
    pub awaited_epochs: SequenceSet,
    /// Whether the query fails after a while, instead of waiting for nodes that are down while the cluster works.
    pub has_timeout: bool,
    /// Whether the query soon fails with `UnavailableBatches` if a batch is only on nodes that are down.
    pub may_postpone: bool,
}

impl PieceQuery {
    /// Returns a query of all saved batches.
    pub fn new(filter: PieceFilter) -> Self {
        Self {
            known: SavedPieces {
                filter,
                retained_from_ms: 0,
                batch_counts: BTreeMap::new(),
                batches: Vec::new(),
            },
            epochs: (0..u64::MAX).into(),
            own_batch_count: u64::MAX,
            awaited_epochs: SequenceSet::default(),
            has_timeout: false,
            may_postpone: false,
        }
    }

    /// Returns the query for the key hashes that `answer` has left out, if there are any.
    pub fn continue_after(mut self, answer: &SavedPieces) -> Option<Self> {
        self.known.filter.min_key_hash = answer.filter.max_key_hash.checked_add(1)?;
        Some(self)
    }
}

/// The selected pieces of one batch. A batch never has the records of two files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchPieces {
    pub epoch: u32,
    pub sequence: u64,
    /// The number of the batch's pieces in the slices that were read, selected or not.
    pub total_count: u64,
    pub pieces: Vec<RecordDigest>,
}

impl BatchPieces {
    /// The `epoch` of all batches that were moved from other taps. A query reads them all or none.
    pub const MOVED_EPOCH: u32 = u32::MAX;

    pub fn from_blocks<'a>(
        epoch: u32,
        sequence: u64,
        blocks: impl Iterator<Item = &'a Bytes>,
        filter: &PieceFilter,
    ) -> Result<Self, BlockError> {
        let mut batch = Self {
            epoch,
            sequence,
            total_count: 0,
            pieces: Vec::new(),
        };
        for block in blocks {
            let reader = BlockReader::parse(block)?;
            batch.total_count += reader.record_count() as u64;
            filter.select_pieces(&reader, &mut batch.pieces)?;
        }
        Ok(batch)
    }
}

/// All saved pieces that pass `filter`, are not withdrawn, and start at or after `retained_from_ms`.
#[derive(Clone, Debug)]
pub struct SavedPieces {
    /// That of the query, with a lower `max_key_hash` if there were too many pieces.
    pub filter: PieceFilter,
    pub retained_from_ms: u64,
    /// The number of batches that were read of each stream, by epoch.
    pub batch_counts: BTreeMap<u32, u64>,
    /// They may also have pieces before `retained_from_ms`.
    pub batches: Vec<BatchPieces>,
}

impl SavedPieces {
    /// Adds `batches`, and narrows the filter until all pieces fit in 128 MiB.
    pub fn add_batches(&mut self, batches: Vec<BatchPieces>) {
        let max_count = splitpath_limits::get_limits().target_page_bytes / 2;
        self.batches
            .extend(batches.into_iter().filter(|batch| !batch.pieces.is_empty()));
        let filter = &mut self.filter;
        while self.batches.iter().map(|batch| batch.pieces.len()).sum::<usize>() > max_count
            && filter.min_key_hash < filter.max_key_hash
        {
            filter.max_key_hash = filter.min_key_hash + (filter.max_key_hash - filter.min_key_hash) / 4 * 3;
            for batch in &mut self.batches {
                batch.pieces.retain(|piece| piece.key_hash <= filter.max_key_hash);
                batch.pieces.shrink_to_fit();
            }
        }
    }
}
