//! Joins one slice in three passes.
//!
//! 1. By partition, from fingerprints alone: find the entries whose key also occurs elsewhere.
//! 2. By frame: join all other entries, while the frame's dictionaries and its taps' counters are in the cache.
//! 3. By partition: join the shared keys.

use crate::entry::Entry;
use crate::frame::Frame;
use crate::key_join::KeyJoin;
use crate::live_flows::FlowRun;
use crate::prefetch::{STREAM_PREFETCH_BYTES, prefetch_element, prefetch_front};
use crate::run_builder::RunBuilder;
use crate::shared_keys::SharedKeys;
use crate::summary::{NameTable, Origin, Summary};
use std::collections::BTreeMap;

/// Joins the slice of `key_join`. `frames` holds that slice and then its lookahead. Returns the flows that
/// outlive the slice, and removes their earlier versions from `live_flows`.
pub(crate) fn join_slice(
    mut key_join: KeyJoin,
    hash_seed: u64,
    frames: &[Frame],
    live_flows: &mut BTreeMap<u16, Vec<FlowRun>>,
) -> [RunBuilder; 2] {
    let slice_frame_count = frames.partition_point(|frame| frame.slice_start_ms < key_join.slice_ms.end);
    let name_tables: Vec<_> = frames.iter().map(|frame| NameTable::new(frame, hash_seed)).collect();
    let shared_keys = SharedKeys::find_all(frames, slice_frame_count, live_flows);
    let mut origins = Vec::with_capacity(frames.len());
    for (frame_index, (frame, names)) in frames.iter().zip(&name_tables).enumerate() {
        origins.push(Origin::decode_all(names, |tap, attributes| {
            (key_join.labeller.match_half(attributes), key_join.accumulator.find_row((tap, attributes.direction)))
        }));
        if let Some(is_shared) = shared_keys.is_entry_shared.get(frame_index) {
            names.resolve_names(key_join.labeller);
            join_unshared_entries(&mut key_join, frame, &origins[frame_index], is_shared);
        }
    }
    let removals = shared_keys.join_all(&mut key_join, &name_tables, &origins);
    for removals in removals.chunk_by(|left, right| left.group == right.group) {
        let runs = live_flows.entry(removals[0].group).or_default();
        removals.iter().for_each(|removal| runs[removal.run_index as usize].remove_flow(removal.flow_index as usize));
    }
    key_join.new_runs
}

#[inline(never)]
fn join_unshared_entries(key_join: &mut KeyJoin, frame: &Frame, origins: &[Origin], is_shared: &[bool]) {
    for (group, entries) in frame.iter_groups() {
        // The next group has about as many entries.
        let later_fingerprints = &frame.fingerprints[entries.end..];
        prefetch_front(&later_fingerprints[..entries.len().min(later_fingerprints.len())]);
        prefetch_element(&frame.entry_offsets, entries.end);
        for index in entries.filter(|&index| !is_shared[index]) {
            let (fingerprint, unread) =
                (frame.fingerprints[index], &frame.encoded[frame.entry_offsets[index] as usize..]);
            prefetch_element(unread, STREAM_PREFETCH_BYTES);
            Entry::visit_prefix(
                unread,
                #[inline(always)]
                |entry| {
                    let first = Summary::new(entry.decode_record(0), origins, frame.slice_start_ms);
                    if entry.shape().record_count() == 1 {
                        return key_join.join_single(entry.key(), fingerprint, first);
                    }
                    let second = Summary::new(entry.decode_record(1), origins, frame.slice_start_ms);
                    key_join.join_pair(entry.key(), fingerprint, &first, &second);
                },
            )
            .expect("the frame was validated");
        }
        key_join.new_runs.iter_mut().for_each(|builder| builder.end_fragment(group));
    }
}
