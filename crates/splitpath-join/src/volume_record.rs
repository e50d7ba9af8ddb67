//! What a holder keeps of the records that it has combined.

use splitpath_record::BlockRecord;
use std::collections::BTreeMap;

/// The fields of a record on which a volume depends.
#[derive(Clone, Copy)]
pub(crate) struct VolumeRecord {
    pub byte_count: u64,
    pub duration_ms: u32,
    pub start_offset_ms: u16,
    pub side: u8,
}

impl From<&BlockRecord> for VolumeRecord {
    #[inline(always)]
    fn from(record: &BlockRecord) -> Self {
        Self {
            byte_count: record.byte_count,
            duration_ms: record.duration_ms,
            start_offset_ms: record.start_offset_ms as u16,
            side: record.side,
        }
    }
}

/// All records that one scatter buffer had of each key that it combined.
pub(crate) type RecordsByKey = BTreeMap<Vec<u8>, Vec<VolumeRecord>>;
