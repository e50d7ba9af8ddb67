//! Joins the same keys with and without a change of their input or rules.
//!
//! Totals are a sum over keys, so the difference of two joins of the changed keys is the difference of two full joins.
//! A key whose input, rules and state are equal in both adds nothing, whether or not that state is the true one.

use crate::boundary::MAX_REQUEST_DURATION_MS;
use crate::flow::Flow;
use crate::key::FlowKey;
use crate::{JoinError, JoinInput, Joiner, KeyHash, KeySet, append_value, check_version};
use splitpath_record::BlockReader;
use splitpath_record::time::SLICE_MS;
use splitpath_report::Totals;
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub(crate) const KEY_LIST_VERSION: u8 = 1;
pub const ENCODED_KEY_BYTES: usize = 6;

/// Two joiners at one event time. The caller gives each its input.
pub struct JoinDifference {
    /// Without and with the change.
    pub joiners: [Joiner; 2],
    /// The slice and the key of each record that only one joiner has, and that may not be joined yet.
    pub changed_input: Vec<(u64, KeyHash)>,
}

impl JoinDifference {
    /// Starts both joins from the state of `old`, without its totals.
    pub fn new(mut old: Joiner) -> Result<Self, JoinError> {
        old.take_totals();
        let mut new = Joiner::new(old.settings, old.hash_seed, old.partitions.clone(), old.time_ms);
        old.start_checkpoint().try_for_each(|(_, part)| new.restore(&part))?;
        Ok(Self {
            joiners: [old, new],
            changed_input: Vec::new(),
        })
    }

    /// Notes that the state of `keys` was replaced in one joiner, perhaps with other unjoined records.
    pub fn record_patched_keys(&mut self, keys: &[KeyHash]) {
        let slice_ms = self.joiners[0].time_ms.saturating_sub(SLICE_MS);
        self.changed_input.extend(keys.iter().map(|&key| (slice_ms, key)));
    }

    /// Notes that only one joiner gets `input`.
    pub fn record_changed_input(&mut self, input: &JoinInput) {
        let joined_until_ms = self.joiners[0].get_joined_until_ms();
        self.changed_input.retain(|&(slice_ms, _)| slice_ms >= joined_until_ms);
        self.changed_input.extend(input.iter_keys());
    }

    /// Returns the sorted keys for which equal further input could still give different totals.
    pub fn list_differing_keys(&self) -> Vec<KeyHash> {
        let joined_until_ms = self.joiners[0].get_joined_until_ms();
        let unjoined = self
            .changed_input
            .iter()
            .filter(|&&(slice_ms, _)| slice_ms >= joined_until_ms);
        let mut keys: Vec<_> = unjoined.map(|&(_, key)| key).collect();
        for &group in BTreeSet::from_iter(self.joiners.iter().flat_map(|joiner| joiner.live_flows.keys())) {
            let mut digests = Vec::new();
            self.joiners
                .iter()
                .for_each(|joiner| joiner.append_flow_digests(group, &mut digests));
            digests.sort_unstable();
            keys.extend(
                digests
                    .chunk_by(PartialEq::eq)
                    .filter(|equal| equal.len() == 1)
                    .map(|unique| unique[0].0),
            );
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    pub fn retain_keys(&mut self, keys: &KeySet) {
        self.joiners
            .iter_mut()
            .for_each(|joiner| joiner.retain_keys(|key| keys.contains(key)));
    }

    /// Returns the totals with the change minus those without it, since the last call.
    pub fn take_totals(&mut self) -> Totals {
        let [mut difference, new] = self.joiners.each_mut().map(Joiner::take_totals);
        difference.negate_cells();
        difference.merge(&new);
        difference
    }
}

impl Joiner {
    /// Appends, for each live flow of `group`, a digest of all that decides the effect of later records.
    fn append_flow_digests(&self, group: u16, digests: &mut Vec<(KeyHash, u128)>) {
        let joined_until_ms = self.get_joined_until_ms();
        let mut encoded = Vec::new();
        for run in self.live_flows.get(&group).into_iter().flatten() {
            for (index, hash) in run.iter_hashes() {
                let (
                    key,
                    Flow {
                        boundary,
                        label,
                        pending_join,
                    },
                ) = Flow::decode(run.flows.get_flow(index), run.slice_start_ms).expect("a joiner's flows are valid");
                let expiry_ms = boundary.get_expiry_ms(&self.settings);
                if expiry_ms < joined_until_ms {
                    continue;
                }
                // How far earlier times are rounded up depends on how the slices were grouped.
                let times_ms = [boundary.start_ms, boundary.side_end_ms[0], boundary.side_end_ms[1]]
                    .map(|time_ms| time_ms.max(joined_until_ms.saturating_sub(MAX_REQUEST_DURATION_MS)));
                let class = (&self.classes.names()[label.class_index()], label.get_outcomes());
                let sides = (boundary.side_flags, boundary.name_digests);
                encoded.clear();
                append_value(
                    &mut encoded,
                    &(key.as_bytes(), expiry_ms, times_ms, sides, class, pending_join),
                );
                digests.push((hash, xxh3_128_with_seed(&encoded, self.hash_seed)));
            }
        }
    }
}

impl JoinInput {
    /// Returns the start of the slice and the key of each entry.
    pub fn iter_keys(&self) -> impl Iterator<Item = (u64, KeyHash)> {
        self.frames
            .iter()
            .flat_map(|frame| frame.iter_hashes().map(|key| (frame.slice_start_ms, key)))
    }
}

/// Returns the sorted, distinct keys that have records in `blocks`.
pub fn list_block_keys<'a>(
    hash_seed: u64,
    blocks: impl IntoIterator<Item = &'a [u8]>,
) -> Result<Vec<KeyHash>, JoinError> {
    let mut keys = Vec::new();
    for block in blocks {
        BlockReader::parse(block)?.for_each_entry(|entry| {
            keys.push(FlowKey::encode(entry.protocol, &entry.endpoints, &mut [0; _]).compute_hash(hash_seed));
        })?;
    }
    keys.sort_unstable();
    keys.dedup();
    Ok(keys)
}

/// Returns a version byte, and then the partition and the fingerprint of each key.
pub fn encode_keys(keys: &[KeyHash]) -> Vec<u8> {
    let fields = keys.iter().flat_map(|key| {
        key.partition
            .to_le_bytes()
            .into_iter()
            .chain(key.fingerprint.to_le_bytes())
    });
    std::iter::once(KEY_LIST_VERSION).chain(fields).collect()
}

pub fn decode_keys(mut encoded: &[u8]) -> Result<Vec<KeyHash>, JoinError> {
    check_version("key list", &mut encoded, KEY_LIST_VERSION)?;
    let (keys, []) = encoded.as_chunks::<ENCODED_KEY_BYTES>() else {
        return Err(JoinError::InvalidCheckpoint);
    };
    let decode_key = |&[low, high, fingerprint @ ..]: &[u8; ENCODED_KEY_BYTES]| KeyHash {
        partition: u16::from_le_bytes([low, high]),
        fingerprint: u32::from_le_bytes(fingerprint),
    };
    Ok(keys.iter().map(decode_key).collect())
}
