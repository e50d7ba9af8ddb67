//! A result that owners store in parts, each partition exactly once.

use super::manifest::ManifestRef;
use crate::Conflict;
use crate::membership::Assignment;
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, NodeId, PartitionSet};

/// The stored result of some partitions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub partitions: PartitionSet,
    pub blob: BlobRef,
}

/// Replaces the live flows and the unjoined records of some keys, at one event time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// Lists of the keys whose state is removed.
    pub keys: Vec<Part>,
    /// Their new state, as parts of a checkpoint.
    pub flows: Vec<Part>,
    /// If set, this has no parts, and stands for the patches of the manifest.
    #[serde(with = "splitpath_record::since_v5")]
    pub manifest: Option<ManifestRef>,
}

impl Patch {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.manifest.is_none()
    }

    /// Returns the size of the key lists.
    pub fn get_key_bytes(&self) -> u64 {
        let lengths = self.keys.iter().map(|part| part.blob.length);
        lengths
            .chain(self.manifest.iter().map(|manifest| manifest.key_bytes))
            .sum()
    }

    pub(super) fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        (self.keys.iter().chain(&self.flows).map(|part| &part.blob))
            .chain(self.manifest.iter().map(|manifest| &manifest.blob))
    }
}

/// Every partition is either in one of `parts` or pending with one owner.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionCommits {
    pub pending: Assignment,
    pub parts: Vec<Part>,
}

impl PartitionCommits {
    pub(super) fn new(assignment: &Assignment) -> Self {
        let mut pending = assignment.clone();
        pending.retain(|_, partitions| !partitions.is_empty());
        Self {
            pending,
            parts: Vec::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.pending.is_empty()
    }

    pub(super) fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.parts.iter().map(|part| &part.blob)
    }

    /// Adds all of `parts`, or none unless each of their partitions is pending with `owner`. The parts may overlap.
    pub(super) fn add_parts(&mut self, owner: NodeId, parts: Vec<Part>) -> Result<(), Conflict> {
        let mut pending = self.pending.get(&owner).cloned().unwrap_or_default();
        if parts
            .iter()
            .any(|part| part.partitions.is_empty() || !part.partitions.is_subset(&pending))
        {
            return Err(Conflict::Partitions);
        }
        for part in &parts {
            pending = pending.difference(&part.partitions);
        }
        if pending.is_empty() {
            self.pending.remove(&owner);
        } else {
            self.pending.insert(owner, pending);
        }
        self.parts.extend(parts);
        Ok(())
    }

    /// Moves the pending partitions of nodes outside `assignment` to their new owners.
    ///
    /// A node that is still an owner keeps all its pending partitions: its totals cannot be split by partition.
    pub(super) fn reassign_pending(&mut self, assignment: &Assignment) {
        let orphaned = self.take_orphaned(assignment);
        for (owner, assigned) in assignment {
            let inherited = assigned.intersection(&orphaned);
            if !inherited.is_empty() {
                let pending = self.pending.entry(*owner).or_default();
                *pending = pending.union(&inherited);
            }
        }
    }

    /// Like `reassign_pending`, but the owner with the most pending partitions inherits all.
    pub(super) fn reassign_pending_to_one(&mut self, assignment: &Assignment) {
        let orphaned = self.take_orphaned(assignment);
        let count_pending = |owner: &&NodeId| self.pending.get(owner).map(PartitionSet::len);
        if let Some(&owner) = assignment
            .keys()
            .max_by_key(count_pending)
            .filter(|_| !orphaned.is_empty())
        {
            let pending = self.pending.entry(owner).or_default();
            *pending = pending.union(&orphaned);
        }
    }

    fn take_orphaned(&mut self, assignment: &Assignment) -> PartitionSet {
        self.pending
            .extract_if(.., |owner, _| !assignment.contains_key(owner))
            .fold(PartitionSet::default(), |orphaned, (_, partitions)| {
                orphaned.union(&partitions)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_owner_inherits_the_partitions_of_all_suspected_nodes() {
        let mut assignment: Assignment = (0..8_u16)
            .map(|node| (node.into(), (node * 512..(node + 1) * 512).into()))
            .collect();
        let mut commits = PartitionCommits::new(&assignment);
        for node in [2, 7, 0] {
            assignment.remove(&node);
            commits.reassign_pending_to_one(&assignment);
        }
        assert!(
            commits
                .pending
                .values()
                .map(PartitionSet::len)
                .eq([512, 512, 512, 512, 2048])
        );
    }
}
