//! The records of a ledger entry, with which a file is compared past retention as it is with the log.

use super::matcher::PieceMatcher;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use splitpath_record::{BatchPieces, Checksum, Direction, PieceFilter, PieceQuery, RecordDigest, SequenceSet};

/// This many consecutive records of a file stand for a saved batch.
const BATCH_RECORD_COUNT: usize = 16_384;

#[derive(Serialize, Deserialize)]
struct ListedRecord {
    key_hash: [u8; 8],
    /// From the end of the previous record.
    end_offset_ms: i64,
    duration_ms: u32,
    byte_count: u64,
    direction: Direction,
    packet_checksum: u8,
}

/// Whole records in file order, at about 17 bytes each.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecordList {
    pub encoded: Vec<u8>,
    last_end_ms: u64,
}

/// The result must not be extended.
impl From<Vec<u8>> for RecordList {
    fn from(encoded: Vec<u8>) -> Self {
        Self {
            encoded,
            last_end_ms: 0,
        }
    }
}

impl RecordList {
    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }

    pub fn push_record(&mut self, record: &RecordDigest) {
        let listed = ListedRecord {
            key_hash: record.key_hash.to_le_bytes(),
            end_offset_ms: record.end_ms as i64 - std::mem::replace(&mut self.last_end_ms, record.end_ms) as i64,
            duration_ms: record.duration_ms,
            byte_count: record.byte_count,
            direction: record.direction,
            packet_checksum: record.packet_checksum.0,
        };
        postcard::to_extend(&listed, &mut self.encoded).expect("a record is serializable");
    }

    pub fn iter_records(&self) -> impl Iterator<Item = RecordDigest> {
        let mut rest = &self.encoded[..];
        let mut end_ms = 0_u64;
        std::iter::from_fn(move || {
            let listed: ListedRecord;
            (listed, rest) = postcard::take_from_bytes(rest).ok()?;
            end_ms = end_ms.wrapping_add_signed(listed.end_offset_ms);
            Some(RecordDigest {
                key_hash: u64::from_le_bytes(listed.key_hash),
                end_ms,
                duration_ms: listed.duration_ms,
                byte_count: listed.byte_count,
                record_tag: 0,
                direction: listed.direction,
                packet_checksum: Checksum(listed.packet_checksum),
                evidence_checksum: Checksum::default(),
            })
        })
    }
}

/// Returns a matcher of the records of `lists` that start before the log of `log_matcher`, with their pieces that start in
/// `file_ms` and in the time given with each list.
pub(super) fn build_list_matcher<'a>(
    lists: impl Iterator<Item = (&'a RecordList, SequenceSet)>,
    file_ms: &SequenceSet,
    log_matcher: &PieceMatcher,
) -> PieceMatcher {
    let mut saved = PieceQuery::new(PieceFilter::new(<_>::default(), <_>::default())).known;
    // An entry also lists the records that were skipped as saved, so the copies of different entries do not add up.
    let mut earlier_counts = HashMap::<RecordDigest, u32>::new();
    for (list, time_ms) in lists {
        let time_ms = time_ms.intersection(file_ms);
        let mut copy_counts = HashMap::<RecordDigest, u32>::new();
        let mut records = list
            .iter_records()
            .filter(|record| record.get_start_ms() < log_matcher.retained_from_ms)
            .peekable();
        while records.peek().is_some() {
            let pieces = (records.by_ref().take(BATCH_RECORD_COUNT)).flat_map(|record| record.list_pieces());
            let mut pieces = Vec::from_iter(pieces.filter(|piece| time_ms.contains(piece.get_start_ms())));
            let total_count = pieces.len() as u64;
            pieces.retain(|piece| {
                log_matcher.key_hashes.contains(&piece.key_hash) && {
                    let copy_count = copy_counts.entry(*piece).or_default();
                    let earlier_count = earlier_counts.entry(*piece).or_default();
                    *copy_count += 1;
                    std::mem::replace(earlier_count, (*copy_count).max(*earlier_count)) < *copy_count
                }
            });
            saved.batches.push(BatchPieces {
                // No stream and no move has this epoch.
                epoch: BatchPieces::MOVED_EPOCH - 1,
                sequence: saved.batches.len() as u64,
                total_count,
                pieces,
            });
        }
    }
    PieceMatcher::new(saved, log_matcher.withdrawn_ms.clone())
}
