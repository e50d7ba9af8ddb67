//! What has fewer than two copies, and how full the disks are.

use crate::{DiskUsage, ObjectStoreStatus};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicationStatus {
    /// The retained batches with fewer than two copies on nodes that are up and not draining. While two zones have
    /// such nodes, the copies in one zone count as one.
    pub under_replicated_batch_count: u64,
    /// The names of the taps that those batches belong to.
    pub under_replicated_taps: BTreeSet<String>,
    pub under_replicated_blob_count: u64,
    /// The under-replicated batches that no reachable node has.
    pub unavailable_batch_count: u64,
    pub unavailable_blob_count: u64,
    /// The names of the members that are down or did not respond. Their copies are not counted.
    pub unreachable_nodes: Vec<String>,
    /// By node name.
    pub disks: BTreeMap<String, DiskUsage>,
    /// Conditions that need an operator's attention.
    pub alarms: Vec<String>,
    /// How many of their two complete copies the reports and documents lack. The caller asks the archive for it.
    pub missing_archive_copy_count: u64,
    /// The names of the nodes whose read errors may hide some of the unavailable data.
    pub unreadable_nodes: Vec<String>,
    #[serde(with = "splitpath_record::since_v5", default)]
    pub object_store: Option<ObjectStoreStatus>,
}

impl ReplicationStatus {
    /// Whether everything retained has two copies on nodes that are up and not draining.
    pub fn is_fully_replicated(&self) -> bool {
        self.under_replicated_batch_count == 0
            && self.under_replicated_blob_count == 0
            && self.missing_archive_copy_count == 0
    }
}

impl fmt::Display for ReplicationStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.is_fully_replicated() {
            return write!(formatter, "all retained data has two");
        }
        if self.missing_archive_copy_count > 0 {
            write!(formatter, "the reports and documents have fewer than two; ")?;
        }
        write!(
            formatter,
            "{} blobs and {} batches (of taps {:?}) have fewer than two; {} and {} of them are on no reachable node",
            self.under_replicated_blob_count,
            self.under_replicated_batch_count,
            self.under_replicated_taps,
            self.unavailable_blob_count,
            self.unavailable_batch_count,
        )
    }
}
