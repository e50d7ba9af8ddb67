//! The encoding of a tap's position, which has one part for each kind of source.

use crate::position_encoding::{decode_position, encode_position};
use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_netflow::{Collector, FinalOptions};
use splitpath_record::with_schema_version;
use std::collections::BTreeMap;

const POSITION_TAG: &[u8] = b"S\x03";
/// Version 2 has the same layout, without `SourceKind::Transitions` and `SourceKind::FileState`.
const VERSION_2_TAG: &[u8] = b"S\x02";
/// Version 1 has the same layout, without `SourceKind::LiveSample`.
const VERSION_1_TAG: &[u8] = b"S\x01";
pub(crate) const FILE_STATE_TAG: &[u8] = b"K\x01";
pub(crate) const FILE_STATE_SCHEMA_VERSION: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SourceKind {
    Files,
    Spool,
    Directory,
    /// Accompanies `Spool`, and has the times of all its records.
    LiveSample,
    /// What files have left for the next run of `Spool`.
    FileState,
    /// Only 0.4.0 writes it.
    Transitions,
}

pub(crate) fn encode_file_state(state: &Collector, final_options: FinalOptions) -> Bytes {
    let points = state.link_selector.list_counted_points().remove_histories();
    let content = (&state.coverage_monitor, points, final_options);
    with_schema_version(FILE_STATE_SCHEMA_VERSION, || encode_position(FILE_STATE_TAG, &content))
}

fn find_tag(position: &[u8]) -> Option<&'static [u8]> {
    [POSITION_TAG, VERSION_2_TAG, VERSION_1_TAG]
        .into_iter()
        .find(|tag| position.starts_with(tag))
}

pub(crate) fn encode_shared_position(positions: &BTreeMap<SourceKind, Bytes>) -> Bytes {
    encode_position(POSITION_TAG, positions)
}

pub(crate) fn decode_shared_position(position: &[u8]) -> Result<BTreeMap<SourceKind, Bytes>> {
    decode_position(find_tag(position).unwrap_or(POSITION_TAG), position)
}

/// Returns the position of each kind of source in a tap's `position`.
pub(crate) fn split_position(position: &Bytes) -> Result<Vec<Bytes>> {
    if find_tag(position).is_none() {
        return Ok(vec![position.clone()]);
    }
    Ok(decode_shared_position(position)?.into_values().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_1_is_decoded_and_a_later_version_is_refused() {
        let expected = [
            (SourceKind::Files, "f"),
            (SourceKind::Spool, "s"),
            (SourceKind::Directory, "d"),
        ];
        let position = Bytes::from_static(b"S\x01\x03\x00\x01f\x01\x01s\x02\x01d");
        assert_eq!(
            decode_shared_position(&position).unwrap(),
            expected.map(|(kind, part)| (kind, Bytes::from(part))).into()
        );
        assert_eq!(split_position(&position).unwrap(), ["f", "s", "d"]);
        assert!(decode_shared_position(b"S\x04\x00").is_err());
    }
}
