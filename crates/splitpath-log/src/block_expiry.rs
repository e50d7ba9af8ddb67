//! Empties the expired blocks of batches that must stay for their later ones.
//!
//! A record with a future date keeps its batch until that time. The other records of the batch must not stay that long,
//! and nor must that record once it is withdrawn.

use bytes::Bytes;
use splitpath_record::time::{INTERVAL_MS, SLICE_MS, align_down};
use splitpath_record::{Batch, BlockInfo, Closure, CoverageEvidence, DatedQuality, SequenceSet, SourceQuality};
use std::ops::Range;

/// Replaces the source position of a batch with expired blocks. No source accepts it.
const EXPIRED_POSITION: &[u8] = b"expired";

/// The batches of one stream that are retained only for their blocks from `floor_ms` on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockExpiry {
    pub sequences: SequenceSet,
    pub floor_ms: u64,
    /// No tap resumes from the position of a batch before this one.
    pub resumable_sequence: u64,
    /// The stored proof has the evidence of the batches before this one, so they lose it with their expired blocks.
    pub unproven_sequence: u64,
    /// The blocks of these times are expired too, in the batches before this sequence.
    pub withdrawn: Vec<(u64, Range<u64>)>,
}

impl BlockExpiry {
    /// Returns the expired prefix of `blocks`, which are those of one batch in slice order.
    ///
    /// Consecutive intervals that reach the floor stay, since such a batch usually expires soon, without a rewrite.
    fn select_expired_blocks<'a>(&self, blocks: &'a [BlockInfo]) -> &'a [BlockInfo] {
        let mut retained_from_ms = align_down(self.floor_ms, INTERVAL_MS);
        for (index, block) in blocks.iter().enumerate().rev() {
            if block.slice_start_ms < retained_from_ms {
                return &blocks[..=index];
            }
            let interval_ms = align_down(block.slice_start_ms, INTERVAL_MS);
            retained_from_ms = retained_from_ms.min(interval_ms.saturating_sub(INTERVAL_MS));
        }
        &[]
    }

    /// Returns for each of `blocks`, which are those of the batch `sequence`, whether it is expired.
    pub(crate) fn list_expiry_flags(&self, sequence: u64, blocks: &[BlockInfo]) -> Vec<bool> {
        let prefix_length = match self.sequences.contains(sequence) {
            true => self.select_expired_blocks(blocks).len(),
            false => 0,
        };
        let is_expired = |(index, block): (usize, &BlockInfo)| {
            index < prefix_length
                || (self.withdrawn.iter())
                    .any(|(end, time_ms)| sequence < *end && time_ms.contains(&block.slice_start_ms))
        };
        blocks.iter().enumerate().map(is_expired).collect()
    }

    /// The blocks stay in the header with the length 0, so that a reader with an outdated floor fails. Their time gets a
    /// mark, which counts only if a forced quorum returns to an earlier floor, or loses their withdrawal.
    pub fn empty_expired_blocks(&self, sequence: u64, Batch { header, payload }: &mut Batch) {
        let prefix = self.select_expired_blocks(&header.blocks);
        let mut marked_ms = SequenceSet::default();
        if self.sequences.contains(sequence) {
            if prefix.iter().any(|block| block.length > 0) {
                marked_ms.insert_range(prefix[0].slice_start_ms..prefix[prefix.len() - 1].slice_start_ms + SLICE_MS);
            }
            if sequence < self.resumable_sequence && (!prefix.is_empty() || header.blocks.is_empty()) {
                header.source_position = Bytes::from_static(EXPIRED_POSITION);
            }
        }
        let flags = self.list_expiry_flags(sequence, &header.blocks);
        if !flags.contains(&true) {
            return;
        }
        if sequence < self.resumable_sequence {
            header.source_position = Bytes::from_static(EXPIRED_POSITION);
        }
        if sequence < self.unproven_sequence && !header.evidence.is_empty() {
            // Only a forced quorum that returns to an earlier proof reads this.
            header.evidence = CoverageEvidence {
                closures: vec![Closure::LostBatch],
                ..CoverageEvidence::default()
            };
        }
        let mut retained = Vec::new();
        for (block, is_expired) in header.blocks.iter_mut().zip(flags) {
            let content = payload.split_to(block.length as usize);
            if !is_expired {
                retained.push(content);
            } else if !content.is_empty() {
                marked_ms.insert_range(block.slice_start_ms..block.slice_start_ms + SLICE_MS);
                (block.length, block.checksum) = (0, crc32fast::hash(&[]));
            }
        }
        *payload = retained.concat().into();
        header
            .quality
            .extend(marked_ms.ranges().iter().map(|time_ms| DatedQuality {
                time_ms: time_ms.clone(),
                quality: SourceQuality::new_mark(),
            }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_loses_its_evidence_only_with_a_block_and_after_the_proof_has_it() {
        let expiry = BlockExpiry {
            sequences: SequenceSet::default(),
            floor_ms: 0,
            resumable_sequence: 0,
            unproven_sequence: 1,
            withdrawn: vec![(2, 0..SLICE_MS)],
        };
        for (sequence, slice_start_ms, expected) in [
            (0, 0, Closure::LostBatch),
            (0, SLICE_MS, Closure::Stop),
            (1, 0, Closure::Stop),
        ] {
            let mut batch = Batch::default();
            batch.header.evidence.closures.push(Closure::Stop);
            batch.header.blocks.push(BlockInfo {
                slice_start_ms,
                ..BlockInfo::default()
            });
            expiry.empty_expired_blocks(sequence, &mut batch);
            assert_eq!(batch.header.evidence.closures, [expected]);
        }
    }
}
