//! Keeps the original records of the hot keys of recent chunks, so that measuring a head needs no second scan.

use crate::protocol::HolderPage;
use parking_lot::Mutex;
use splitpath_join::HotKeyRecords;
use splitpath_state::processing::BlockSelection;
use std::collections::VecDeque;
use std::sync::Arc;

/// The size charged for a small entry. It bounds the number of entries.
const MIN_ENTRY_BYTES: usize = 16 << 10;

type ChunkRecords = Arc<HolderPage<HotKeyRecords>>;

pub(super) struct HotKeyCache {
    capacity_bytes: usize,
    /// The records of the first chunk of each selection with their size, oldest first.
    entries: Mutex<VecDeque<(BlockSelection, ChunkRecords, usize)>>,
}

impl HotKeyCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            entries: Mutex::default(),
        }
    }

    pub fn insert_records(&self, selection: &BlockSelection, records: HolderPage<HotKeyRecords>) {
        let size_bytes = records.content.memory_bytes();
        if !(1..=self.capacity_bytes).contains(&size_bytes) {
            return;
        }
        let mut entries = self.entries.lock();
        entries.push_back((selection.clone(), records.into(), size_bytes.max(MIN_ENTRY_BYTES)));
        let mut total_bytes: usize = entries.iter().map(|(.., size_bytes)| size_bytes).sum();
        while let Some((.., size_bytes)) = entries.pop_front_if(|_| total_bytes > self.capacity_bytes) {
            total_bytes -= size_bytes;
        }
    }

    pub fn find_records(&self, selection: &BlockSelection) -> Option<ChunkRecords> {
        let entries = self.entries.lock();
        let entry = entries.iter().rfind(|(other, ..)| other == selection);
        entry.map(|(_, records, _)| records.clone())
    }
}
