//! Frames that do not fit into memory. They are divided by partition, so that a pass reads only its own.

use super::memory::{JoinMemory, Reservation};
use super::store::{Extent, SpillLifetime};
use crate::frame::IndexedFrame;
use crate::{JoinError, KeyHash};
use bytes::Bytes;
use splitpath_limits::get_limits;
use splitpath_record::PartitionSet;
use std::sync::Arc;

/// A frame is divided into pieces of this fraction of a page. Each repeats the common values of the dictionaries.
const PIECES_PER_PAGE: usize = 64;

#[derive(Clone)]
pub(crate) struct SpilledFrame {
    pub slice_start_ms: u64,
    /// The partitions that have entries and are read.
    pub partitions: PartitionSet,
    /// A superset of `partitions` with few ranges.
    pub owned_partitions: PartitionSet,
    /// The average memory of a partition's entries, once they are loaded.
    pub partition_bytes: usize,
    pub combined_keys: Vec<KeyHash>,
    pub extent: Extent,
}

impl SpilledFrame {
    /// Returns the pieces of `frame`, unless the store refuses them.
    fn write_frame(frame: &IndexedFrame, memory: &JoinMemory) -> Option<Vec<Self>> {
        let entry_bytes = frame.memory_bytes() / frame.entry_count();
        let max_entry_count = get_limits().target_page_bytes / PIECES_PER_PAGE / entry_bytes + 1;
        let mut entry_count = 0;
        let ranges = frame.partitions.split_inclusive(|(_, entries)| {
            entry_count += entries.len();
            let is_full = entry_count >= max_entry_count;
            entry_count *= usize::from(!is_full);
            is_full
        });
        let pieces = Vec::from_iter(ranges.map(|range| {
            let mut piece = frame.clone();
            piece.retain_partitions(&(range[0].0..range[range.len() - 1].0 + 1).into());
            piece
        }));
        let contents = Vec::from_iter(pieces.iter().map(IndexedFrame::encode_read_entries));
        let lengths = contents.iter().map(Bytes::len);
        let extents = Extent::write_extents(&*memory.store, &contents.concat(), lengths, SpillLifetime::Short)?;
        let describe_piece = |(piece, extent): (IndexedFrame, Extent)| {
            let partitions = PartitionSet::from_iter(piece.partitions.iter().map(|&(partition, _)| partition));
            let entry_count: usize = piece.partitions.iter().map(|(_, entries)| entries.len()).sum();
            let mut combined_keys = piece.combined_keys;
            combined_keys.retain(|key| partitions.contains(key.partition));
            Self {
                slice_start_ms: piece.slice_start_ms,
                partition_bytes: entry_count * entry_bytes / partitions.len(),
                partitions,
                owned_partitions: piece.owned_partitions,
                combined_keys,
                extent,
            }
        };
        Some(pieces.into_iter().zip(extents).map(describe_piece).collect())
    }

    /// Returns the memory of the frame once it is loaded.
    pub fn get_loaded_bytes(&self) -> usize {
        self.partition_bytes * self.partitions.len()
    }

    /// Stops reading the partitions outside `partitions`. Returns whether any entries remain.
    pub fn retain_partitions(&mut self, partitions: &PartitionSet) -> bool {
        self.partitions = self.partitions.intersection(partitions);
        self.owned_partitions = self.owned_partitions.intersection(partitions);
        !self.partitions.is_empty()
    }

    /// Returns a frame that holds only the entries of `partitions`, unless there are none.
    pub fn load_frame(&self, partitions: &PartitionSet, hash_seed: u64) -> Result<Option<IndexedFrame>, JoinError> {
        let selected = self.partitions.intersection(partitions);
        if selected.is_empty() {
            return Ok(None);
        }
        let mut frame = IndexedFrame::take_from(&mut self.extent.read_content()?.into(), hash_seed)?;
        frame.retain_partitions(&selected);
        frame.owned_partitions = self.owned_partitions.intersection(partitions);
        Ok(Some(frame.compact_entries(hash_seed)))
    }
}

/// Reserves the memory of those `frames` that have no reservation yet, or else moves them to `spilled_frames`.
pub(crate) fn reserve_or_spill_frames(
    frames: &mut Vec<IndexedFrame>,
    spilled_frames: &mut Vec<SpilledFrame>,
    memory: &JoinMemory,
) {
    let reservation = memory
        .pool
        .try_reserve(count_unreserved_bytes(frames))
        .unwrap_or_else(|| {
            frames.retain(|frame| {
                let pieces = (frame.reservation.is_none()).then(|| SpilledFrame::write_frame(frame, memory));
                pieces.flatten().map(|pieces| spilled_frames.extend(pieces)).is_none()
            });
            memory.pool.force_reserve(count_unreserved_bytes(frames))
        });
    attach_reservation(frames, reservation);
}

pub(crate) fn count_unreserved_bytes(frames: &[IndexedFrame]) -> usize {
    let unreserved = frames.iter().filter(|frame| frame.reservation.is_none());
    unreserved.map(IndexedFrame::memory_bytes).sum()
}

/// Gives `reservation` to all `frames` that have none, as the frames of one response share one allocation.
pub(crate) fn attach_reservation(frames: &mut [IndexedFrame], reservation: Reservation) {
    let reservation = Arc::new(reservation);
    for frame in frames {
        frame.reservation.get_or_insert_with(|| reservation.clone());
    }
}
