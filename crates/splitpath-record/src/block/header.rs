//! What all versions of a block begin with.

use serde::{Deserialize, Serialize};

/// Only a block whose pages have remote AS numbers gets this version.
pub(super) const FORMAT_VERSION: u8 = 6;
/// The newest version that cluster version 5 can read. Its remote AS numbers are attributes.
pub(super) const PAGED_VERSION: u8 = 5;
/// The newest version that cluster version 4 can read.
pub(super) const TAGGED_VERSION: u8 = 4;
/// Has no record tags.
pub(super) const UNTAGGED_VERSION: u8 = 3;

#[derive(Serialize, Deserialize)]
pub(super) struct BlockHeader {
    pub slice_start_ms: u64,
    pub entry_count: u32,
    pub record_count: u32,
    pub attributes_count: u32,
    /// The size of the dictionary of `app_protocol` and `content_type` values.
    pub term_count: u32,
    /// Excludes the empty name, which is not stored.
    pub server_name_count: u32,
    /// The length of the server name dictionary.
    pub names_length: u32,
    /// Less than `names_length` if that dictionary is compressed.
    pub stored_names_length: u32,
}
