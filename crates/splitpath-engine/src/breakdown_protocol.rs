//! The two scans that a breakdown requests from holders.

use crate::protocol::HolderPage;
use serde::{Deserialize, Serialize};
use splitpath_breakdown::KeySample;
use splitpath_runtime::define_rpc;
use splitpath_state::processing::BlockSelection;
use std::ops::Range;

/// Returns a sample of the keys of `selection` whose priority exceeds `threshold`.
#[derive(Serialize, Deserialize)]
pub(crate) struct SampleKeys {
    pub selection: BlockSelection,
    pub hash_seed: u64,
    pub threshold: f64,
}

define_rpc!(SampleKeys => HolderPage<KeySample>, method = 371, lane = Bulk, access = Node);

/// Returns, as the body, the records of `selection` that have one of `key_hashes`.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchSampledRecords {
    pub selection: BlockSelection,
    pub hash_seed: u64,
    pub key_hashes: Vec<u64>,
    pub range_ms: Range<u64>,
    /// Decides the direction of the records, and so which address is a subscriber's.
    #[serde(with = "splitpath_record::since_v5")]
    pub attribution: splitpath_record::Attribution,
}

define_rpc!(FetchSampledRecords => HolderPage<()>, method = 372, lane = Bulk, access = Node);
