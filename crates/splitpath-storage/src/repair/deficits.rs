//! Finds the retained data that has fewer than two copies on active nodes, or has both in one of several zones.

use super::blob_locations::list_additional_holders;
use super::inventories::NodeInventories;
use crate::manifests::ManifestIndexes;
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, Digest, NodeId, SequenceSet, StreamId};
use splitpath_state::streams::{COPY_COUNT, StreamStatus};
use splitpath_state::{ClusterState, Member, MembershipState};
use std::collections::{BTreeMap, BTreeSet};

/// The data that had been saved before the inventories were requested. Nodes respond at different times, so newer data
/// may seem to have too few copies.
#[derive(Default)]
pub(crate) struct SavedData {
    pub batch_counts: BTreeMap<StreamId, u64>,
    /// Held batches that a writer may have saved just before it stopped, without telling any node.
    tails: BTreeMap<StreamId, SequenceSet>,
    blobs: BTreeSet<(Digest, Vec<NodeId>)>,
    pub manifests: ManifestIndexes,
}

impl SavedData {
    /// Returns the length of the longest saved prefix of each stream.
    pub fn count_batches(state: &ClusterState, inventories: &NodeInventories) -> BTreeMap<StreamId, u64> {
        let streams = &state.streams.streams;
        let mut batch_counts = BTreeMap::new();
        for (&stream_id, stream) in streams {
            batch_counts.insert(
                stream_id,
                stream
                    .saved_prefix
                    .batch_count
                    .max(state.processing.get_planned_batch_count(stream_id)),
            );
        }
        for (stream_id, inventory) in inventories.values().flat_map(|inventory| &inventory.log.streams) {
            if streams
                .get(stream_id)
                .is_some_and(|stream| stream.status != StreamStatus::Sealed)
            {
                batch_counts
                    .entry(*stream_id)
                    .and_modify(|count| *count = inventory.saved_count.max(*count));
            }
        }
        batch_counts
    }

    pub fn new(state: &ClusterState, manifests: ManifestIndexes, earlier_inventories: &NodeInventories) -> Self {
        let streams = &state.streams.streams;
        let batch_counts = Self::count_batches(state, earlier_inventories);
        let mut tails = BTreeMap::<_, SequenceSet>::new();
        for inventory in earlier_inventories.values() {
            for (stream_id, copy) in &inventory.log.streams {
                let Some(stream) = streams.get(stream_id).filter(|stream| !stream.has_known_end()) else {
                    continue;
                };
                let has_lost_node = stream
                    .eligible
                    .iter()
                    .any(|node| !state.membership.members.contains_key(node));
                if has_lost_node || inventory.silent_streams.contains(stream_id) {
                    let tail = tails.entry(*stream_id).or_default();
                    *tail = tail.union(&copy.held.difference(&(0..batch_counts[stream_id]).into()));
                }
            }
        }
        Self {
            batch_counts,
            tails,
            blobs: state
                .list_blobs()
                .map(|blob| (blob.digest, blob.holders.clone()))
                .collect(),
            manifests,
        }
    }

    fn has_blob(&self, blob: &BlobRef) -> bool {
        self.blobs.contains(&(blob.digest, blob.holders.clone()))
            || self.manifests.find_blobs(blob.digest).any(|saved| saved == *blob)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StoredData {
    Batches { stream: StreamId, sequences: SequenceSet },
    Blob(BlobRef),
}

/// Data with too few copies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Deficit {
    pub data: StoredData,
    /// The responding nodes, draining ones included, that hold all of `data`. No other holds any of it.
    pub holders: Vec<NodeId>,
    /// The next report, or the recovery of an owner, needs `data`.
    pub is_urgent: bool,
}

/// Returns the deficits of `saved`, urgent ones first. `state` must not be older than that of any node in `inventories`,
/// which may have deleted what has expired since.
pub(crate) fn find_deficits(
    state: &ClusterState,
    manifests: &ManifestIndexes,
    saved: &SavedData,
    inventories: &NodeInventories,
) -> Vec<Deficit> {
    let has_too_few_copies = create_deficit_check(&state.membership);
    let mut deficits = find_blob_deficits(state, manifests, saved, inventories);
    let mut copies: BTreeMap<StreamId, Vec<(NodeId, &SequenceSet)>> = BTreeMap::new();
    for (&node, inventory) in inventories {
        inventory
            .log
            .streams
            .iter()
            .for_each(|(stream, inventory)| copies.entry(*stream).or_default().push((node, &inventory.held)));
    }
    for (&stream, &batch_count) in saved
        .batch_counts
        .iter()
        .filter(|entry| state.streams.streams.contains_key(entry.0))
    {
        let mut retained = SequenceSet::from(0..batch_count);
        if let Some(tail) = saved
            .tails
            .get(&stream)
            .filter(|_| !state.streams.streams[&stream].has_known_end())
        {
            // Without any copy, such a batch is not known to be lost.
            for (_, held) in copies.get(&stream).into_iter().flatten() {
                retained = retained.union(&tail.intersection(held));
            }
        }
        let retained = retained.difference(&state.processing.get_expired_sequences(stream));
        let retained = retained.difference(&state.object_store.get_evicted(stream));
        let mut groups = vec![(retained, Vec::new())];
        for (node, held) in copies.remove(&stream).unwrap_or_default() {
            let split_group = |(sequences, holders): (SequenceSet, Vec<NodeId>)| {
                [
                    (sequences.intersection(held), [&holders[..], &[node]].concat()),
                    (sequences.difference(held), holders),
                ]
            };
            groups = groups.into_iter().flat_map(split_group).collect();
            groups.retain(|(sequences, holders)| !sequences.is_empty() && has_too_few_copies(holders));
        }
        for (sequences, holders) in groups {
            let urgent = sequences.intersection(&state.processing.get_unprocessed_sequences(stream));
            let parts = [(sequences.difference(&urgent), false), (urgent, true)];
            for (sequences, is_urgent) in parts.into_iter().filter(|(sequences, _)| !sequences.is_empty()) {
                deficits.push(Deficit {
                    data: StoredData::Batches { stream, sequences },
                    holders: holders.clone(),
                    is_urgent,
                });
            }
        }
    }
    deficits.sort_by_key(|deficit| (!deficit.is_urgent, deficit.holders.len()));
    deficits
}

/// Returns the blobs of `manifests` whose first holders alone may be too few. It is cheap for all others.
fn list_suspect_blobs(
    state: &ClusterState,
    manifests: &ManifestIndexes,
    inventories: &NodeInventories,
) -> Vec<BlobRef> {
    let members = &state.membership.members;
    let has_two_zones = state.membership.has_two_zones();
    let mut first_nodes_by_zone = BTreeMap::new();
    let mut domains = BTreeMap::new();
    for (&node, member) in members
        .iter()
        .filter(|(node, member)| member.is_active() && inventories.contains_key(node))
    {
        let zone_domain = *first_nodes_by_zone.entry(&member.profile.zone).or_insert(node);
        domains.insert(node, if has_two_zones { zone_domain } else { node });
    }
    let mut blobs = manifests.list_exposed_blobs(|node| domains.get(&node).copied());
    let missing_blobs = inventories.values().flat_map(|inventory| &inventory.missing_blobs);
    blobs.extend(missing_blobs.flat_map(|&digest| manifests.find_blobs(digest)));
    blobs
}

fn find_blob_deficits(
    state: &ClusterState,
    manifests: &ManifestIndexes,
    saved: &SavedData,
    inventories: &NodeInventories,
) -> Vec<Deficit> {
    let additional_holders = list_additional_holders(inventories);
    let urgent: BTreeSet<_> = state.processing.list_recovery_blobs().map(|blob| blob.digest).collect();
    let has_too_few_copies = create_deficit_check(&state.membership);
    let suspect_blobs = list_suspect_blobs(state, manifests, inventories);
    let mut visited = BTreeSet::new();
    let mut deficits = Vec::new();
    for blob in state.list_blobs().chain(&suspect_blobs) {
        let has_copy = |node: &NodeId| {
            inventories
                .get(node)
                .is_some_and(|inventory| !inventory.missing_blobs.contains(&blob.digest))
        };
        let mut holders = Vec::from_iter(blob.holders.iter().copied().filter(has_copy));
        holders.extend(additional_holders.get(&blob.digest).into_iter().flatten());
        holders.sort_unstable();
        holders.dedup();
        if !has_too_few_copies(&holders) || !saved.has_blob(blob) || !visited.insert(blob.digest) {
            continue;
        }
        holders.extend(manifests.find_holders(blob.digest).filter(has_copy));
        holders.sort_unstable();
        holders.dedup();
        if has_too_few_copies(&holders) {
            let mut digests = manifests.find_manifests(blob.digest).chain([blob.digest]);
            deficits.push(Deficit {
                data: StoredData::Blob(blob.clone()),
                holders,
                is_urgent: digests.any(|digest| urgent.contains(&digest)),
            });
        }
    }
    deficits
}

/// Returns a function that tells whether data on the given holders needs another copy. The members are scanned once.
fn create_deficit_check(membership: &MembershipState) -> impl Fn(&[NodeId]) -> bool {
    let has_two_zones = membership.has_two_zones();
    move |holders| {
        let is_active = |node: &&NodeId| membership.members.get(node).is_some_and(Member::is_active);
        holders.iter().filter(is_active).count() < COPY_COUNT
            || has_two_zones && !membership.spans_zones(holders.iter().copied())
    }
}
