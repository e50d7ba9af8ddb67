//! The runs of checkpoints of versions 1 and 2, which have each flow's whole key and no fingerprint.
//!
//! Version 2 is still written until the cluster has a digest secret. Its run is the slice and the expiry, and then the
//! flows. A flow is a layout byte, the key, three time offsets in one word, the side flags, the label, the non-zero name
//! digests and, while it waits for its second side, a postcard `PendingJoin`.

use crate::boundary::FlowBoundary;
use crate::flow::{Flow, MAX_TIME_OFFSET_MS, PendingJoin, get_base_time_ms};
use crate::key::{FlowKey, IPV4_KEY_BYTES, KeyHash, PARTITIONS_PER_GROUP};
use crate::label::Label;
use crate::live_flows::{FlowRun, REMOVED};
use crate::run_builder::RunBuilder;
use crate::slice_join::MAX_TILE_ENTRY_COUNT;
use crate::summary::HAS_TCP_FLAGS;
use crate::{Joiner, append_value, take_array, take_value};
use splitpath_record::PartitionSet;
use splitpath_record::time::MAX_TIME_MS;
use std::ops::Range;

/// Layout bits 0 and 1 say whether each side has a name digest, and bits 4 and 5 whether it lacks `HAS_TCP_FLAGS`.
const IS_IPV6: u8 = 4;
const HAS_PENDING_JOIN: u8 = 8;
const TIME_OFFSET_BITS: usize = 21;

/// Appends `run`, which has the keys of its IPv6 flows, as a run of version 2.
pub(crate) fn write_run_v2(run: &FlowRun, output: &mut Vec<u8>) {
    append_value(output, &(run.slice_start_ms..run.expiry_ms));
    let base_ms = get_base_time_ms(run.slice_start_ms);
    for (_, stored) in run.iter_flows() {
        let (flow, kept_key) = stored.decode_flow(run.slice_start_ms).expect("a run holds valid flows");
        let key = kept_key.map_or(&stored.row[..IPV4_KEY_BYTES], FlowKey::as_bytes);
        let FlowBoundary {
            start_ms,
            side_end_ms,
            side_flags,
            name_digests,
            ..
        } = flow.boundary;
        let layout = u8::from(name_digests[0] != 0)
            | u8::from(name_digests[1] != 0) << 1
            | (u8::from(kept_key.is_some()) * IS_IPV6)
            | (u8::from(flow.pending_join.is_some()) * HAS_PENDING_JOIN)
            | !side_flags[0] & HAS_TCP_FLAGS
            | (!side_flags[1] & HAS_TCP_FLAGS) << 1;
        let times_ms = [start_ms, side_end_ms[0], side_end_ms[1]].into_iter();
        let offsets = times_ms.rfold(0, |word, time_ms| word << TIME_OFFSET_BITS | (time_ms - base_ms));
        output.push(layout);
        output.extend_from_slice(key);
        output.extend(offsets.to_le_bytes());
        output.push(side_flags[0] & 15 | side_flags[1] << 4);
        output.extend(flow.label.0.to_le_bytes());
        let name_digests = name_digests.into_iter().filter(|&digest| digest != 0);
        output.extend(name_digests.flat_map(u64::to_le_bytes));
        if let Some(pending_join) = &flow.pending_join {
            append_value(output, pending_join);
        }
    }
}

/// Removes a flow of version 2 from the front of `input`. Returns `None` if it is invalid.
#[inline(always)]
fn take_flow_v2<'a>(input: &mut &'a [u8], slice_start_ms: u64) -> Option<(FlowKey<'a>, Flow<'a>)> {
    let [layout] = take_array(input)?;
    let key = FlowKey::take_from(input, layout & IS_IPV6 != 0)?;
    let offsets = u64::from_le_bytes(take_array(input)?);
    let offsets_ms = [0, 1, 2].map(|index| (offsets >> (index * TIME_OFFSET_BITS)) % (1 << TIME_OFFSET_BITS));
    let [start_ms, side_end_ms @ ..] = offsets_ms.map(|offset_ms| get_base_time_ms(slice_start_ms) + offset_ms);
    let [flags, label @ ..] = take_array::<5>(input)?;
    let mut name_digests = [0; 2];
    for side in (0..2).filter(|side| layout >> side & 1 == 1) {
        name_digests[side] = u64::from_le_bytes(take_array(input)?);
    }
    let pending_join = match layout & HAS_PENDING_JOIN {
        0 => None,
        _ => Some(PendingJoin::take_from(input)?),
    };
    let tcp_flag_bits = if key.is_tcp() { !layout } else { 0 };
    let boundary = FlowBoundary {
        is_tcp: key.is_tcp(),
        start_ms,
        side_end_ms,
        side_flags: [
            flags & 15 | tcp_flag_bits & HAS_TCP_FLAGS,
            flags >> 4 | tcp_flag_bits >> 1 & HAS_TCP_FLAGS,
        ],
        name_digests,
    };
    let flow = Flow {
        boundary,
        label: Label(u32::from_le_bytes(label)),
        split_taps: None,
        pending_join,
    };
    let is_valid = offsets_ms.iter().all(|&offset_ms| offset_ms <= MAX_TIME_OFFSET_MS);
    is_valid.then_some((key, flow))
}

/// Returns `run` with only the selected flows, or nothing if it has none. Returns `None` if it is invalid.
pub(crate) fn filter_run_v2(run: &[u8], hash_seed: u64, is_selected: impl Fn(KeyHash) -> bool) -> Option<Vec<u8>> {
    let mut input = run;
    let lifetime_ms = take_value::<Range<u64>>(&mut input).filter(|time_ms| time_ms.start < MAX_TIME_MS)?;
    let header = &run[..run.len() - input.len()];
    let mut output = Vec::new();
    while !input.is_empty() {
        let encoded = input;
        let (key, _) = take_flow_v2(&mut input, lifetime_ms.start)?;
        if is_selected(key.compute_hash(hash_seed)) {
            if output.is_empty() {
                output.extend_from_slice(header);
            }
            output.extend_from_slice(&encoded[..encoded.len() - input.len()]);
        }
    }
    Some(output)
}

impl Joiner {
    /// Adds those flows of a run of version 2 that belong to `partitions`, and translates their labels by
    /// `class_indexes`. Returns `None` if `input` is invalid.
    pub(crate) fn restore_run_v2(
        &mut self,
        mut input: &[u8],
        class_indexes: &[u32],
        partitions: &PartitionSet,
    ) -> Option<()> {
        let lifetime_ms =
            take_value::<Range<u64>>(&mut input).filter(|time_ms| time_ms.start < self.get_joined_until_ms())?;
        let mut builder = RunBuilder::new(lifetime_ms.start);
        let mut previous_partition = 0;
        while !input.is_empty() {
            let (key, mut flow) = take_flow_v2(&mut input, lifetime_ms.start)?;
            let KeyHash { partition, fingerprint } = key.compute_hash(self.hash_seed);
            if !partitions.contains(partition) {
                continue;
            }
            // Every tile probes a whole run, so a large run that is sorted by partition is divided.
            let width = if builder.flow_count() >= MAX_TILE_ENTRY_COUNT {
                1
            } else {
                PARTITIONS_PER_GROUP
            };
            if partition / width != previous_partition / width {
                self.add_run(builder.take_run(previous_partition / PARTITIONS_PER_GROUP));
            }
            previous_partition = partition;
            flow.label = flow.label.translate_class(class_indexes)?;
            let identity = (self.identifier).create_identity(key, fingerprint, self.identifier.compute_id(key));
            builder.push_flow(identity, &flow, lifetime_ms.end);
        }
        self.add_run(builder.take_run(previous_partition / PARTITIONS_PER_GROUP));
        Some(())
    }
}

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
