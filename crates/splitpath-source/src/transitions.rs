//! Keeps the `InputTransitions` of a link in its shared position.

use crate::live::spool_position::decode_progress;
use crate::position_encoding::{decode_position, encode_position};
use crate::shared_position::SourceKind;
use anyhow::Result;
use bytes::Bytes;
use splitpath_netflow::{ExportProgress, InputTransitions};
use splitpath_record::with_schema_version;
use std::collections::BTreeMap;

const POSITION_TAG: &[u8] = b"T\x01";
const SCHEMA_VERSION: u8 = 4;

/// Also returns the progress of the live input.
pub(crate) fn decode_transitions(
    positions: &BTreeMap<SourceKind, Bytes>,
) -> Result<(InputTransitions, ExportProgress)> {
    let get_part = |kind| positions.get(&kind).map_or(&[][..], |part| part);
    Ok((
        with_schema_version(SCHEMA_VERSION, || {
            decode_position(POSITION_TAG, get_part(SourceKind::Transitions))
        })?,
        decode_progress(get_part(SourceKind::Spool))?,
    ))
}

pub(crate) fn update_transitions<T>(
    positions: &mut BTreeMap<SourceKind, Bytes>,
    update: impl FnOnce(&mut InputTransitions, &ExportProgress) -> T,
) -> Result<T> {
    let (mut transitions, progress) = decode_transitions(positions)?;
    let result = update(&mut transitions, &progress);
    let encoded = with_schema_version(SCHEMA_VERSION, || encode_position(POSITION_TAG, &transitions));
    positions.insert(SourceKind::Transitions, encoded);
    Ok(result)
}
