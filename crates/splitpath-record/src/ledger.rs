//! The interface to a tap's ledger, in which the cluster records the files that the tap has sent.

use crate::{BlobRef, Digest, SequenceSet};
use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// The blobs whose concatenation is one value, or `None` if one of them is lost.
pub type LedgerValue = Option<Vec<BlobRef>>;

/// The encoded entries of some files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerPage {
    /// Includes all event times at which the files have records.
    pub time_ms: SequenceSet,
    pub file_count: u64,
    pub entries: LedgerValue,
}

/// What the holder of the lock replaces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerContent {
    /// In the order of sending.
    pub pages: Vec<LedgerPage>,
    /// The templates and running totals with which the next file is decoded.
    pub exporter_state: LedgerValue,
}

impl Default for LedgerContent {
    fn default() -> Self {
        Self {
            pages: Vec::new(),
            exporter_state: Some(Vec::new()),
        }
    }
}

impl LedgerContent {
    pub fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.pages
            .iter()
            .map(|page| &page.entries)
            .chain([&self.exporter_state])
            .flatten()
            .flatten()
    }

    pub fn collect_digests(&self) -> BTreeSet<Digest> {
        self.list_blobs().map(|blob| blob.digest).collect()
    }

    /// Drops each value that has a blob in `lost`.
    pub fn remove_lost_blobs(&mut self, lost: &BTreeSet<Digest>) {
        let entries = self.pages.iter_mut().map(|page| &mut page.entries);
        for value in entries.chain([&mut self.exporter_state]) {
            value.take_if(|blobs| blobs.iter().any(|blob| lost.contains(&blob.digest)));
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub content: LedgerContent,
    /// The source positions of streams that ended without a commit, each with the ledger's version at that time.
    pub uncommitted_positions: Vec<(u64, Bytes)>,
    /// The ranges of all withdrawals of the tap's records, oldest first.
    pub withdrawals_ms: Vec<Range<u64>>,
}

/// A stream's access to the ledger of its tap. The methods block, and retry transient failures.
pub trait LedgerStore: Send {
    /// Returns the tap's saved position when this stream was opened. For a supplement, it is that of the live stream.
    fn get_initial_position(&self) -> Bytes;

    /// Returns the number of the tap's withdrawals, and whether the ledger is locked or a withdrawal is in progress.
    fn fetch_status(&mut self) -> Result<(usize, bool)>;

    /// Waits until no other process of the tap is sending files. Returns the ledger's version and the ledger.
    fn lock_ledger(&mut self) -> Result<(u64, Arc<Ledger>)>;

    fn read_value(&mut self, blobs: &[BlobRef]) -> Result<Bytes>;

    /// Requires the lock.
    fn write_value(&mut self, value: Bytes) -> Result<Vec<BlobRef>>;

    /// Returns the size that the nodes' disks allow the pages, as of the last write.
    fn get_budget_bytes(&self) -> u64;

    /// Replaces the content, clears the uncommitted positions and releases the lock.
    fn commit_ledger(&mut self, content: LedgerContent) -> Result<()>;
}
