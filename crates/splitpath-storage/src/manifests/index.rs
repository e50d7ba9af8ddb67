//! The blobs that manifests list, in a form that is cheap to keep in memory and to search.

use super::IndexTable;
use splitpath_record::{BlobRef, Digest, NodeId};
use splitpath_state::ClusterState;
use splitpath_state::processing::Manifest;
use splitpath_state::streams::COPY_COUNT;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

struct IndexEntry {
    digest: Digest,
    length: u32,
    /// Indexes of [`ManifestIndex::nodes`]. A blob with fewer holders repeats the last one.
    holders: [u16; COPY_COUNT],
}

/// The blobs of one manifest.
pub(crate) struct ManifestIndex {
    /// In order of digest.
    entries: Vec<IndexEntry>,
    /// The holders of all entries, in ascending order.
    nodes: Vec<NodeId>,
    /// The entries that name this node as a holder.
    own_digests: Vec<Digest>,
}

impl ManifestIndex {
    pub fn new(manifest: &Manifest, own_id: NodeId) -> Self {
        let holders = manifest.list_blobs().flat_map(|blob| &blob.holders);
        let nodes = Vec::from_iter(BTreeSet::from_iter(holders.copied()));
        let create_entry = |blob: &BlobRef| IndexEntry {
            digest: blob.digest,
            length: blob.length as u32,
            holders: std::array::from_fn(|index| {
                let holder = blob.holders.get(index).or(blob.holders.last());
                holder
                    .and_then(|node| nodes.binary_search(node).ok())
                    .map_or(u16::MAX, |index| index as u16)
            }),
        };
        let mut entries = Vec::from_iter(manifest.list_blobs().map(create_entry));
        entries.sort_unstable_by_key(|entry| entry.digest);
        entries.shrink_to_fit();
        let own_index = nodes.binary_search(&own_id).ok().map(|index| index as u16);
        let own_entries =
            (entries.iter()).filter(|entry| own_index.is_some_and(|index| entry.holders.contains(&index)));
        let own_digests = own_entries.map(|entry| entry.digest).collect();
        Self {
            entries,
            nodes,
            own_digests,
        }
    }

    fn create_reference(&self, entry: &IndexEntry) -> BlobRef {
        let mut holders = Vec::from_iter(
            entry
                .holders
                .iter()
                .filter_map(|&index| self.nodes.get(usize::from(index)).copied()),
        );
        holders.dedup();
        BlobRef {
            digest: entry.digest,
            length: entry.length.into(),
            holders,
        }
    }

    fn find_entries(&self, digest: Digest) -> impl Iterator<Item = &IndexEntry> {
        let first_index = self.entries.partition_point(|entry| entry.digest < digest);
        (self.entries[first_index..].iter()).take_while(move |entry| entry.digest == digest)
    }
}

/// The indexes of the local manifests of one control state, by the manifest's digest.
#[derive(Clone, Default)]
pub(crate) struct ManifestIndexes {
    indexes: BTreeMap<Digest, Arc<ManifestIndex>>,
    /// A manifest without an index may list any blob.
    pub unread_digests: BTreeSet<Digest>,
}

impl ManifestIndexes {
    pub(super) fn new(state: &ClusterState, table: &IndexTable) -> Self {
        let mut result = Self::default();
        for digest in state
            .processing
            .list_local_manifests()
            .map(|manifest| manifest.blob.digest)
        {
            match table.get(&digest) {
                Some(Some(index)) => drop(result.indexes.insert(digest, index.clone())),
                _ => drop(result.unread_digests.insert(digest)),
            }
        }
        result
    }

    /// Returns the blobs that name this node as a holder.
    pub fn list_own_blobs(&self) -> impl Iterator<Item = &Digest> {
        self.indexes.values().flat_map(|index| &index.own_digests)
    }

    /// Returns the digests of the manifests that list the blob `digest`.
    pub fn find_manifests(&self, digest: Digest) -> impl Iterator<Item = Digest> {
        let indexes = self.indexes.iter();
        indexes.filter_map(move |(&manifest, index)| index.find_entries(digest).next().map(|_| manifest))
    }

    pub fn may_list_blob(&self, digest: Digest) -> bool {
        !self.unread_digests.is_empty() || self.find_manifests(digest).next().is_some()
    }

    /// Returns every reference to the blob `digest`.
    pub fn find_blobs(&self, digest: Digest) -> impl Iterator<Item = BlobRef> {
        (self.indexes.values())
            .flat_map(move |index| index.find_entries(digest).map(|entry| index.create_reference(entry)))
    }

    /// Returns the first holders of every reference to the blob `digest`. A node does not report such a copy as
    /// additional, although the reference of another manifest may not name it.
    pub fn find_holders(&self, digest: Digest) -> impl Iterator<Item = NodeId> {
        self.find_blobs(digest).flat_map(|blob| blob.holders)
    }

    /// Returns the blobs that lack first holders with different values of `get_domain`, which is `None` for a node
    /// whose copies do not count.
    pub fn list_exposed_blobs(&self, get_domain: impl Fn(NodeId) -> Option<u64>) -> Vec<BlobRef> {
        let mut blobs = Vec::new();
        for index in self.indexes.values() {
            let domains = Vec::from_iter(index.nodes.iter().map(|&node| get_domain(node)));
            let is_exposed = |entry: &&IndexEntry| {
                let [first, second] = entry
                    .holders
                    .map(|index| domains.get(usize::from(index)).copied().flatten());
                first.is_none() || second.is_none() || first == second
            };
            blobs.extend((index.entries.iter().filter(is_exposed)).map(|entry| index.create_reference(entry)));
        }
        blobs
    }
}
