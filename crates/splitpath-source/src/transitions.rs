//! Keeps the `InputTransitions` of a link in its shared position.

use crate::live::spool_position::decode_progress;
use crate::position_encoding::{decode_position, encode_position};
use crate::shared_position::SourceKind;
use anyhow::Result;
use bytes::Bytes;
use splitpath_netflow::{ExportProgress, InputTransitions};
use std::collections::BTreeMap;

const POSITION_TAG: &[u8] = b"T\x01";

/// Also returns the progress of the live input.
pub(crate) fn decode_transitions(
    positions: &BTreeMap<SourceKind, Bytes>,
) -> Result<(InputTransitions, ExportProgress)> {
    let get_part = |kind| positions.get(&kind).map_or(&[][..], |part| part);
    Ok((
        decode_position(POSITION_TAG, get_part(SourceKind::Transitions))?,
        decode_progress(get_part(SourceKind::Spool))?,
    ))
}

pub(crate) fn update_transitions<T>(
    positions: &mut BTreeMap<SourceKind, Bytes>,
    update: impl FnOnce(&mut InputTransitions, &ExportProgress) -> T,
) -> Result<T> {
    let (mut transitions, progress) = decode_transitions(positions)?;
    let result = update(&mut transitions, &progress);
    positions.insert(SourceKind::Transitions, encode_position(POSITION_TAG, &transitions));
    Ok(result)
}
