//! Joins the same keys with and without a change of their input or rules.
//!
//! Totals are a sum over keys, so the difference of two joins of the changed keys is the difference of two full joins.
//! A key whose input, rules and state are equal in both adds nothing, whether or not that state is the true one.

use crate::boundary::MAX_REQUEST_DURATION_MS;
use crate::flow::Flow;
use crate::frame::IndexedFrame;
use crate::key::{FlowKey, PARTITIONS_PER_GROUP};
use crate::label::ClassTable;
use crate::live_flows::FlowRun;
use crate::{JoinError, JoinInput, Joiner, KeyHash, KeySet, append_value, check_version};
use splitpath_record::time::SLICE_MS;
use splitpath_record::{BlockReader, PARTITION_COUNT};
use splitpath_report::Totals;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub(crate) const KEY_LIST_VERSION: u8 = 1;
pub const ENCODED_KEY_BYTES: usize = 6;

/// Two joiners at one event time. The caller gives each its input.
pub struct JoinDifference {
    /// Without and with the change.
    pub joiners: [Joiner; 2],
    pub changed_keys: ChangedKeys,
}

/// The keys of the records that only one joiner has, and that may not be joined yet.
#[derive(Default)]
pub struct ChangedKeys {
    /// Shares its frames with that joiner.
    input: JoinInput,
    /// Each with its last slice.
    patched_keys: Vec<(u64, KeyHash)>,
}

impl JoinDifference {
    /// Starts both joins from the state of `old`, without its totals.
    pub fn new(mut old: Joiner) -> Result<Self, JoinError> {
        old.take_totals();
        let mut new = Joiner::new(old.settings, old.hash_seed, old.partitions.clone(), old.time_ms);
        new.identifier = old.identifier.clone();
        new.memory = old.memory.clone();
        old.start_checkpoint().try_for_each(|part| new.restore(&part?.1))?;
        Ok(Self {
            joiners: [old, new],
            changed_keys: ChangedKeys::default(),
        })
    }

    /// Notes that the state of `keys` was replaced in one joiner, perhaps with other unjoined records.
    pub fn record_patched_keys(&mut self, keys: &[KeyHash]) {
        let slice_ms = self.joiners[0].time_ms.saturating_sub(SLICE_MS);
        self.changed_keys
            .patched_keys
            .extend(keys.iter().map(|&key| (slice_ms, key)));
    }

    /// Notes that only one joiner gets `input`.
    pub fn record_changed_input(&mut self, input: &JoinInput) {
        self.changed_keys = self.select_unjoined_changes();
        self.changed_keys.input.append(input.clone());
    }

    fn select_unjoined_changes(&self) -> ChangedKeys {
        let joined_until_ms = self.joiners[0].get_joined_until_ms();
        let mut input = self.changed_keys.input.clone();
        input.frames.retain(|frame| frame.slice_start_ms >= joined_until_ms);
        input
            .spilled_frames
            .retain(|frame| frame.slice_start_ms >= joined_until_ms);
        let patched_keys = self.changed_keys.patched_keys.iter().copied();
        let patched_keys = patched_keys
            .filter(|&(slice_ms, _)| slice_ms >= joined_until_ms)
            .collect();
        ChangedKeys { input, patched_keys }
    }

    /// Returns the sorted keys for which equal further input could still give different totals, and the partitions that
    /// it has searched. Those begin at `first_partition`, and end early once they have `target_count` such keys.
    pub fn list_differing_keys(
        &self,
        first_partition: u16,
        target_count: usize,
    ) -> Result<(Vec<KeyHash>, Range<u16>), JoinError> {
        let ChangedKeys {
            input,
            mut patched_keys,
        } = self.select_unjoined_changes();
        patched_keys.sort_unstable_by_key(|&(_, key)| key);
        let mut keys = Vec::new();
        let mut searched = first_partition..first_partition;
        while searched.end < PARTITION_COUNT && (keys.is_empty() || keys.len() < target_count) {
            let group = searched.end / PARTITIONS_PER_GROUP;
            // The digests of a whole group of spilled flows may not fit into memory.
            let is_spilled = self
                .joiners
                .iter()
                .any(|joiner| joiner.spilled_runs.contains_key(&group));
            let partitions = searched.end..if is_spilled {
                searched.end + 1
            } else {
                (group + 1) * PARTITIONS_PER_GROUP
            };
            searched.end = partitions.end;
            let mut digests = Vec::new();
            for joiner in &self.joiners {
                joiner.append_flow_digests(partitions.clone(), &mut digests)?;
            }
            digests.sort_unstable();
            let unique_digests = digests.chunk_by(PartialEq::eq).filter(|equal| equal.len() == 1);
            let mut added = Vec::from_iter(unique_digests.map(|unique| unique[0].0));
            let [start, end] = [partitions.start, partitions.end]
                .map(|partition| patched_keys.partition_point(|(_, key)| key.partition < partition));
            added.extend(patched_keys[start..end].iter().map(|&(_, key)| key));
            input.visit_keys(partitions, self.joiners[0].hash_seed, |_, key| added.push(key))?;
            added.sort_unstable();
            added.dedup();
            keys.append(&mut added);
        }
        Ok((keys, searched))
    }

    pub fn retain_keys(&mut self, keys: &KeySet) -> Result<(), JoinError> {
        self.joiners
            .iter_mut()
            .try_for_each(|joiner| joiner.retain_keys(|key| keys.contains(key)))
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
    /// Appends the digests of the live flows of `partitions`, which lie in one group.
    fn append_flow_digests(&self, partitions: Range<u16>, digests: &mut Vec<(KeyHash, u128)>) -> Result<(), JoinError> {
        let group = partitions.start / PARTITIONS_PER_GROUP;
        for run in self.live_flows.get(&group).into_iter().flatten() {
            self.append_run_digests(run, &partitions, &self.classes, digests);
        }
        let mut classes = ClassTable::default();
        for spilled in self.spilled_runs.get(&group).into_iter().flatten() {
            let flows = spilled.find_flows(&partitions.clone().into(), |_| true)?;
            if let Some(run) = spilled.load_flows(&flows, &mut classes)? {
                self.append_run_digests(&run, &partitions, &classes, digests);
            }
        }
        Ok(())
    }

    /// Appends, for each flow of `partitions` in `run`, a digest of all that decides the effect of later records.
    fn append_run_digests(
        &self,
        run: &FlowRun,
        partitions: &Range<u16>,
        classes: &ClassTable,
        digests: &mut Vec<(KeyHash, u128)>,
    ) {
        let joined_until_ms = self.get_joined_until_ms();
        let mut encoded = Vec::new();
        for (hash, stored) in run.iter_selected(|hash| partitions.contains(&hash.partition)) {
            let (flow, _) = stored
                .decode_flow(run.slice_start_ms)
                .expect("a joiner's flows are valid");
            let Flow {
                boundary,
                label,
                split_taps,
                pending_join,
            } = flow;
            let expiry_ms = boundary.get_expiry_ms(&self.settings);
            if expiry_ms < joined_until_ms {
                continue;
            }
            // How far earlier times are rounded up depends on how the slices were grouped.
            let times_ms = [boundary.start_ms, boundary.side_end_ms[0], boundary.side_end_ms[1]]
                .map(|time_ms| time_ms.max(joined_until_ms.saturating_sub(MAX_REQUEST_DURATION_MS)));
            let class = (&classes.names()[label.class_index()], label.get_outcomes());
            let sides = (boundary.side_flags, boundary.name_digests);
            encoded.clear();
            let counted_networks = pending_join.as_ref().map(|join| &join.counted_networks);
            append_value(&mut encoded, &(split_taps, counted_networks));
            append_value(
                &mut encoded,
                &(stored.get_id().0, expiry_ms, times_ms, sides, class, pending_join),
            );
            digests.push((hash, xxh3_128_with_seed(&encoded, self.hash_seed)));
        }
    }
}

impl JoinInput {
    /// Calls `visit_key` with the start of the slice and the key of each entry of `partitions`.
    fn visit_keys(
        &self,
        partitions: Range<u16>,
        hash_seed: u64,
        mut visit_key: impl FnMut(u64, KeyHash),
    ) -> Result<(), JoinError> {
        let mut visit_frame = |frame: &IndexedFrame| {
            frame
                .iter_hashes_of(partitions.clone())
                .for_each(|key| visit_key(frame.slice_start_ms, key))
        };
        self.frames.iter().for_each(&mut visit_frame);
        for spilled in &self.spilled_frames {
            spilled
                .load_frame(&partitions.clone().into(), hash_seed)?
                .iter()
                .for_each(&mut visit_frame);
        }
        Ok(())
    }

    /// Returns the start of the slice and the key of each entry.
    pub fn list_keys(&self, hash_seed: u64) -> Result<Vec<(u64, KeyHash)>, JoinError> {
        let mut keys = Vec::new();
        self.visit_keys(0..PARTITION_COUNT, hash_seed, |slice_ms, key| {
            keys.push((slice_ms, key))
        })?;
        Ok(keys)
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
