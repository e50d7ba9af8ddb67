//! The section of a checkpoint of version 1 that version 2 no longer writes.

use crate::live_flows::REMOVED;
use crate::{append_value, take_value};

/// Converts an indexed run to the content of a run section. Returns `None` if `input` is invalid.
///
/// The run is its group, slice, expiry and flow count, a 32-bit fingerprint and then an offset per flow, and the flows.
pub(crate) fn unpack_run_v1(mut input: &[u8]) -> Option<Vec<u8>> {
    let (_group, slice_start_ms, expiry_ms, flow_count): (u16, u64, u64, u32) = take_value(&mut input)?;
    let mut take_column = || {
        Some(
            input
                .split_off(..4 * flow_count as usize)?
                .as_chunks()
                .0
                .iter()
                .copied()
                .map(u32::from_le_bytes),
        )
    };
    let fingerprints = take_column()?;
    let starts = take_column()?.map(|offset| offset as usize);
    let ends = starts.clone().skip(1).chain([input.len()]);
    let mut output = Vec::with_capacity(input.len());
    append_value(&mut output, &(slice_start_ms..expiry_ms));
    for (_, (start, end)) in fingerprints
        .zip(starts.zip(ends))
        .filter(|&(fingerprint, _)| fingerprint != REMOVED)
    {
        output.extend_from_slice(input.get(start..end)?);
    }
    Some(output)
}
