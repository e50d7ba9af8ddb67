//! Finds the hot keys that a file corrects without continuing them. No I/O.
//!
//! A late record of a hot key often has the times of a saved one. But the file of such a record also has records of that
//! key with new times. See journal/bugs/files/k1-small-corrections.md.

use super::refusal::{Conflicts, RefusalCause};
use hashbrown::HashMap;
use splitpath_record::{Record, RecordDigest};

#[derive(Default)]
struct PatchedKey {
    /// The file's records of this key that have the times of a saved one, minus those that `add_record` has had.
    saved_time_count: u64,
    conflicts: Conflicts,
}

/// By key hash: the hot keys with a new record that has the times of a saved record which the file lacks.
#[derive(Default)]
pub(super) struct PatchedKeys(HashMap<u64, PatchedKey>);

impl PatchedKeys {
    /// `starts_ms` are those of the saved pieces that can be replaced. Has no effect without any.
    pub fn add_key(&mut self, key_hash: u64, saved_time_count: u64, starts_ms: impl Iterator<Item = u64>) {
        let mut starts_ms = starts_ms.peekable();
        if starts_ms.peek().is_some() {
            let key = self.0.entry(key_hash).or_default();
            key.saved_time_count += saved_time_count;
            starts_ms.for_each(|start_ms| key.conflicts.add_time(RefusalCause::ChangedRecords, start_ms));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes each record of the file, after all calls of `add_key`. Removes a key once it has a record with new times.
    pub fn add_record(&mut self, record: &Record) {
        let key_hash = RecordDigest::from_record(record).key_hash;
        match self.0.get_mut(&key_hash) {
            Some(PatchedKey {
                saved_time_count: 0, ..
            }) => _ = self.0.remove(&key_hash),
            Some(key) => key.saved_time_count -= 1,
            None => {}
        }
    }

    pub fn add_to_conflicts(&self, conflicts: &mut Conflicts) {
        self.0.values().for_each(|key| conflicts.add_conflicts(&key.conflicts));
    }
}
