//! Computes most of the totals of a step before its input is complete.
//!
//! A step of one slice counts an earlier slice, and its own input is only that slice's lookahead. Totals are a sum over
//! keys. So the earlier slice can be counted with the lookahead that has arrived, and only those of its keys that get further
//! input are counted again. No function here changes the joiner's flows or totals.

use crate::entry::FrameEntry;
use crate::frame::IndexedFrame;
use crate::key::Fingerprint;
use crate::parallel::{choose_thread_count, map_in_parallel};
use crate::prefetch::prefetch_item;
use crate::{JoinInput, Joiner, KeyFilter, KeyHash, KeySet, SlicePolicy};
use hashbrown::HashMap;
use splitpath_record::PartitionSet;
use splitpath_record::time::SLICE_MS;
use splitpath_report::Totals;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// A changed key has several entries, and is selected and counted twice. A preview therefore saves nothing if more than
/// one key per this many entries has changed.
const MAX_CHANGED_DIVISOR: usize = 20;
/// Fewer changed keys take no noticeable time.
const MIN_CHANGED_LIMIT: usize = 1 << 14;

/// The totals that a joiner would have after one more slice, if that had no further input.
pub struct StepPreview {
    time_ms: Range<u64>,
    partitions: PartitionSet,
    policy: SlicePolicy,
    /// The input so far, with resolved names, by [`get_frame_address`].
    frames: BTreeMap<usize, IndexedFrame>,
    totals: Totals,
}

impl StepPreview {
    /// Returns the totals. Those that are later completed from this preview are then only the difference from them.
    pub fn take_totals(&mut self) -> Totals {
        std::mem::take(&mut self.totals)
    }
}

/// The totals after a step, without what that step adds for `changed_keys`.
pub struct PartialTotals {
    policy: SlicePolicy,
    changed_keys: KeySet,
    totals: Totals,
}

/// Identifies a frame and its clones, as long as one of them exists.
fn get_frame_address(frame: &IndexedFrame) -> usize {
    frame.encoded.as_ptr().addr()
}

impl Joiner {
    /// Counts the step of the next slice, whose input so far is `input`. Returns `None` if that step counts nothing,
    /// or does not fit into memory.
    pub fn preview_step(&mut self, mut input: JoinInput, policy: &SlicePolicy) -> Option<StepPreview> {
        self.time_ms.checked_sub(self.settings.get_lookahead_ms())?;
        if self.needs_passes(self.get_joined_until_ms() + SLICE_MS) || !input.spilled_frames.is_empty() {
            return None;
        }
        input.frames.retain(|frame| frame.slice_start_ms == self.time_ms);
        let own_count = self.frames.len();
        let mut frames = std::mem::take(&mut self.frames);
        frames.append(&mut input.frames);
        let mut totals = self.preview_slice(&mut frames, policy);
        let input_frames = frames.split_off(own_count);
        self.frames = frames;
        totals.merge(&self.peek_totals());
        Some(StepPreview {
            time_ms: self.time_ms..self.time_ms + SLICE_MS,
            partitions: self.partitions.clone(),
            policy: policy.clone(),
            frames: input_frames
                .into_iter()
                .map(|frame| (get_frame_address(&frame), frame))
                .collect(),
            totals,
        })
    }

    /// Subtracts from `preview` the keys that differ with the complete `input`, or that a patch is about to replace.
    /// Returns `None` if `preview` is for another step than that to `end_ms` with `policy`, or would save no time.
    pub fn subtract_changes(
        &mut self,
        preview: StepPreview,
        input: &mut JoinInput,
        end_ms: u64,
        policy: &SlicePolicy,
        patched_keys: Vec<KeyHash>,
    ) -> Option<PartialTotals> {
        let is_same_step = preview.time_ms == (self.time_ms..end_ms)
            && preview.partitions == self.partitions
            && Arc::ptr_eq(&preview.policy.rules, &policy.rules)
            && preview.policy.is_shed == policy.is_shed;
        if !is_same_step || self.has_spilled_state() || !input.spilled_frames.is_empty() {
            return None;
        }
        let mut dropped_frames = preview.frames.clone();
        let mut changed_frames = Vec::new();
        for frame in &mut input.frames {
            match dropped_frames.remove(&get_frame_address(frame)) {
                Some(resolved) => *frame = resolved,
                None => changed_frames.push(&*frame),
            }
        }
        changed_frames.extend(dropped_frames.values());
        let slice_frames = Vec::from_iter(
            self.frames
                .iter()
                .filter(|frame| frame.slice_start_ms == self.get_joined_until_ms()),
        );
        let mut changed_keys = patched_keys;
        changed_keys.extend(self.list_affected_keys(&slice_frames, &changed_frames));
        // The preview lacked the measured volumes of heads with combined records.
        changed_keys.extend(input.frames.iter().flat_map(|frame| &frame.combined_keys));
        if changed_keys.len() > MIN_CHANGED_LIMIT.max(count_entries(&slice_frames) / MAX_CHANGED_DIVISOR) {
            return None;
        }
        let changed_keys = KeySet::from_iter(changed_keys);
        let mut outdated = self.preview_keys(&changed_keys, preview.frames.values(), policy);
        outdated.negate_cells();
        let mut totals = preview.totals;
        totals.merge(&outdated);
        Some(PartialTotals {
            policy: preview.policy,
            changed_keys,
            totals,
        })
    }

    /// Returns what [`take_totals`](Self::take_totals) will return after `input` has been processed, unless a
    /// patch has caused a spill since `subtract_changes`.
    pub fn complete_totals(&mut self, mut partial: PartialTotals, input: &JoinInput) -> Option<Totals> {
        if self.has_spilled_state() {
            return None;
        }
        let own_heads = self.measured_heads.clone();
        self.measured_heads.append(input.measured_heads.clone());
        partial
            .totals
            .merge(&self.preview_keys(&partial.changed_keys, &input.frames, &partial.policy));
        self.measured_heads = own_heads;
        Some(partial.totals)
    }

    /// Returns the keys for which a record of `lookahead` may lie in a head that a record of `slice` begins.
    fn list_affected_keys(&self, slice: &[&IndexedFrame], lookahead: &[&IndexedFrame]) -> Vec<KeyHash> {
        let threads = &mut vec![(); choose_thread_count(count_entries(slice), 0)];
        let keys = map_in_parallel(
            threads,
            Vec::from_iter(self.partitions.iter()).into_iter(),
            |(), partition| {
                let create_key = |fingerprint| KeyHash { partition, fingerprint };
                let fingerprints = lookahead
                    .iter()
                    .flat_map(|frame| &frame.fingerprints[find_entries(frame, partition)]);
                let lookahead_keys: KeyFilter = fingerprints.copied().map(create_key).collect();
                let mut head_ends_ms = HashMap::<Fingerprint, u64>::new();
                visit_starts(
                    slice,
                    partition,
                    |&fingerprint| lookahead_keys.contains(create_key(fingerprint)),
                    |fingerprint, start_ms| {
                        let end_ms = head_ends_ms.entry(fingerprint).or_default();
                        *end_ms = (start_ms + self.settings.join_window_ms).max(*end_ms);
                    },
                );
                let mut keys = Vec::new();
                visit_starts(
                    lookahead,
                    partition,
                    |fingerprint| head_ends_ms.contains_key(fingerprint),
                    |fingerprint, start_ms| {
                        keys.extend((start_ms <= head_ends_ms[&fingerprint]).then(|| create_key(fingerprint)));
                    },
                );
                keys.sort_unstable();
                keys.dedup();
                keys
            },
        );
        keys.concat()
    }

    /// Returns what a step with `input_frames` adds for `keys`.
    fn preview_keys<'a>(
        &mut self,
        keys: &KeySet,
        input_frames: impl IntoIterator<Item = &'a IndexedFrame>,
        policy: &SlicePolicy,
    ) -> Totals {
        let mut frames = Vec::from_iter(input_frames);
        frames.extend(&self.frames);
        let threads = &mut vec![(); choose_thread_count(count_entries(&frames), 0)];
        let hash_seed = self.hash_seed;
        let selected = map_in_parallel(threads, frames.into_iter(), |(), frame| {
            let selected = frame.select_keys(keys)?;
            // Otherwise all names of the frame would be resolved.
            Some(if selected.resolved_names.is_none() {
                selected.compact_entries(hash_seed)
            } else {
                selected
            })
        });
        self.preview_slice(&mut Vec::from_iter(selected.into_iter().flatten()), policy)
    }
}

fn count_entries(frames: &[&IndexedFrame]) -> usize {
    frames.iter().map(|frame| frame.entry_count()).sum()
}

/// Returns the indexes of the entries of `partition`.
fn find_entries(frame: &IndexedFrame, partition: u16) -> Range<usize> {
    let index = frame
        .partitions
        .binary_search_by_key(&partition, |(partition, _)| *partition);
    let entries = index.map_or(0..0, |index| frame.partitions[index].1.clone());
    entries.start as usize..entries.end as usize
}

/// Calls `visit_start` with the fingerprint and the start of each record of `partition` whose key `is_selected`.
fn visit_starts(
    frames: &[&IndexedFrame],
    partition: u16,
    is_selected: impl Fn(&Fingerprint) -> bool,
    mut visit_start: impl FnMut(Fingerprint, u64),
) {
    let mut selected = Vec::new();
    for frame in frames {
        let entries = find_entries(frame, partition);
        for (fingerprint, location) in frame.fingerprints[entries.clone()]
            .iter()
            .zip(&frame.entry_locations[entries])
        {
            if is_selected(fingerprint) {
                let encoded = &frame.encoded[location.get_offset()..];
                prefetch_item(encoded, 0);
                selected.push((*fingerprint, frame.slice_start_ms, encoded));
            }
        }
    }
    for (fingerprint, slice_start_ms, encoded) in selected {
        for record in FrameEntry::from_prefix(encoded)
            .expect("the frame was validated")
            .records()
        {
            visit_start(fingerprint, slice_start_ms + u64::from(record.start_offset_ms));
        }
    }
}
