//! Hashes the keys of decoded entries, and selects those that pass a filter.

use crate::KeyFilter;
use crate::key::KeyHash;
use splitpath_record::{BlockEntry, MAX_BURST_LENGTH};

/// Calls `visit_entry` with each entry of `burst` that passes `filter`, if there is one.
#[inline(always)]
pub(crate) fn select_entries(
    burst: &[BlockEntry],
    hash_seed: u64,
    filter: Option<&KeyFilter>,
    mut visit_entry: impl FnMut(&BlockEntry, KeyHash),
) {
    // In a separate loop, the filter's cache misses overlap.
    let mut hashes = [KeyHash::default(); MAX_BURST_LENGTH];
    for (hash, entry) in hashes.iter_mut().zip(burst) {
        *hash = KeyHash::from_entry(entry, hash_seed);
        filter.inspect(|filter| filter.prefetch_key(*hash));
    }
    for (&hash, entry) in hashes.iter().zip(burst) {
        if filter.is_none_or(|filter| filter.contains(hash)) {
            visit_entry(entry, hash);
        }
    }
}
