//! A live flow and its compact encoding, which is the same in memory and in checkpoints.
//!
//! The encoding is a layout byte, the key, three time offsets in one word, the side flags, the label, the non-zero
//! name digests and, for a flow that still waits for its second side, a postcard `PendingJoin`.

use crate::boundary::{BoundaryLanes, FlowBoundary, MAX_REQUEST_DURATION_MS};
use crate::head::FlowHead;
use crate::key::FlowKey;
use crate::label::Label;
use crate::padded::append_prefixes;
use crate::prefetch::{WRITE_PREFETCH_BYTES, prefetch_element};
use crate::summary::HAS_TCP_FLAGS;
use crate::summary::Link;
use crate::{append_value, take_array, take_value};
use fearless_simd::prelude::*;
use fearless_simd::u32x8;
use serde::{Deserialize, Serialize};
use splitpath_record::lanes::keep_selected;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, MAX_TIME_MS, align_down};
use splitpath_report::Counters;

/// Layout bits 0 and 1 say whether each side has a name digest, and bits 4 and 5 whether it lacks `HAS_TCP_FLAGS`.
const IS_IPV6: u8 = 4;
const HAS_PENDING_JOIN: u8 = 8;
const TIME_OFFSET_BITS: usize = 21;
const _: () = assert!(MAX_REQUEST_DURATION_MS + 2 * INTERVAL_MS < 1 << TIME_OFFSET_BITS);
/// No flow has 2^40 records in an interval, so a larger stored counter is corrupt.
const MAX_STORED_COUNTER: i128 = 1 << 104;

pub(crate) struct Flow<'a> {
    pub boundary: FlowBoundary,
    pub label: Label,
    /// Present while the flow has one side only.
    pub pending_join: Option<Box<PendingJoin<'a>>>,
}

/// What a late join needs from the records before it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PendingJoin<'a> {
    /// The evidence of all records so far.
    #[serde(borrow)]
    pub head: FlowHead<'a>,
    /// What was counted under the first label in the flow's latest hour, by interval start and link.
    counted: Vec<(u64, Link, Counters)>,
}

impl<'a> PendingJoin<'a> {
    #[inline(never)]
    fn take_from(input: &mut &'a [u8]) -> Option<Box<Self>> {
        take_value(input).filter(Self::is_valid).map(Box::new)
    }

    /// Notes the `counters` of a record that starts at `time_ms`.
    pub fn add_counters(&mut self, time_ms: u64, link: Link, counters: Counters) {
        let interval_start_ms = align_down(time_ms, INTERVAL_MS);
        match self
            .counted
            .iter_mut()
            .rfind(|cell| (cell.0, cell.1) == (interval_start_ms, link))
        {
            Some((_, _, sum)) => *sum += counters,
            None => {
                self.retain_hour(time_ms);
                self.counted.push((interval_start_ms, link, counters));
            }
        }
    }

    /// Drops the counters of the hours before that of `time_ms`, and returns the rest.
    pub fn retain_hour(&mut self, time_ms: u64) -> &[(u64, Link, Counters)] {
        self.counted
            .retain(|&(interval_start_ms, ..)| interval_start_ms >= align_down(time_ms, HOUR_MS));
        &self.counted
    }

    fn is_valid(&self) -> bool {
        self.counted
            .iter()
            .all(|&(time_ms, _, Counters { bytes, packets, flows })| {
                time_ms < MAX_TIME_MS
                    && [bytes, packets, flows]
                        .iter()
                        .all(|sum| (0..MAX_STORED_COUNTER).contains(sum))
            })
    }
}

/// The low and the high half of a flow's time offsets, its side flags, and its layout byte without `IS_IPV6`.
#[derive(Clone, Copy, Default)]
pub(crate) struct PackedState(pub [u32; 4]);

impl PackedState {
    #[inline(always)]
    fn pack_boundary(boundary: &FlowBoundary, slice_start_ms: u64, has_pending_join: bool) -> Self {
        let FlowBoundary {
            start_ms,
            side_end_ms,
            side_flags,
            name_digests,
            ..
        } = *boundary;
        let base_ms = get_base_time_ms(slice_start_ms);
        let times = [start_ms, side_end_ms[0], side_end_ms[1]];
        let offsets = times.iter().rfold(0, |word, time_ms| {
            word << TIME_OFFSET_BITS | time_ms.saturating_sub(base_ms)
        });
        let layout = u8::from(name_digests[0] != 0)
            | u8::from(name_digests[1] != 0) << 1
            | (u8::from(has_pending_join) * HAS_PENDING_JOIN)
            | !side_flags[0] & HAS_TCP_FLAGS
            | (!side_flags[1] & HAS_TCP_FLAGS) << 1;
        Self([
            offsets as u32,
            (offsets >> u32::BITS) as u32,
            (side_flags[0] & 15 | side_flags[1] << 4).into(),
            layout.into(),
        ])
    }

    /// Like `pack_boundary`, for times that are offsets from the slice's base time.
    #[inline(always)]
    pub fn pack_lanes<S: Simd>(boundary: &BoundaryLanes<S>) -> [u32x8<S>; 4] {
        const BITS: u32 = TIME_OFFSET_BITS as u32;
        let BoundaryLanes {
            starts_ms,
            side_ends_ms,
            side_flags,
            has_name_digest,
            ..
        } = *boundary;
        [
            (starts_ms | side_ends_ms[0] << BITS).cast_unsigned(),
            (side_ends_ms[0] >> (u32::BITS - BITS) | side_ends_ms[1] << (2 * BITS - u32::BITS)).cast_unsigned(),
            side_flags[0] & 15 | side_flags[1] << 4,
            keep_selected(has_name_digest[0], 1)
                | keep_selected(has_name_digest[1], 2)
                | !side_flags[0] & u32::from(HAS_TCP_FLAGS)
                | (!side_flags[1] & u32::from(HAS_TCP_FLAGS)) << 1,
        ]
    }

    /// Appends a flow up to its `PendingJoin` to `output`. The layout byte selects among `name_digests`.
    #[inline(always)]
    pub fn write_flow(&self, key: FlowKey, label: Label, name_digests: [u64; 2], output: &mut Vec<u8>) {
        let Self([low_offsets, high_offsets, side_flags, layout]) = *self;
        prefetch_element(output, output.len() + WRITE_PREFETCH_BYTES);
        let get_digest_length = |side: usize| size_of::<u64>() * (layout as usize >> side & 1);
        append_prefixes(
            output,
            [
                (&[layout as u8 | (u8::from(key.is_ipv6()) * IS_IPV6)], 1),
                (key.as_bytes(), key.as_bytes().len()),
                (
                    &(u64::from(high_offsets) << u32::BITS | u64::from(low_offsets)).to_le_bytes(),
                    8,
                ),
                (&[side_flags as u8], 1),
                (&label.0.to_le_bytes(), 4),
                (&name_digests[0].to_le_bytes(), get_digest_length(0)),
                (&name_digests[1].to_le_bytes(), get_digest_length(1)),
            ],
        );
    }
}

impl<'a> Flow<'a> {
    /// Appends the flow, whose last record starts at most an interval after `slice_start_ms`, to `output`.
    #[inline(always)]
    pub fn write_to(&self, key: FlowKey, slice_start_ms: u64, output: &mut Vec<u8>) {
        let state = PackedState::pack_boundary(&self.boundary, slice_start_ms, self.pending_join.is_some());
        state.write_flow(key, self.label, self.boundary.name_digests, output);
        if let Some(pending_join) = &self.pending_join {
            append_value(output, pending_join);
        }
    }

    /// Returns the key of the encoded flow at the front of `input`.
    #[inline(always)]
    pub fn decode_key(mut input: &[u8]) -> Option<FlowKey<'_>> {
        let [layout] = take_array(&mut input)?;
        FlowKey::take_from(&mut input, layout & IS_IPV6 != 0)
    }

    /// Inverts `write_to`. Returns `None` if `input` is invalid.
    #[inline(always)]
    pub fn decode(mut input: &'a [u8], slice_start_ms: u64) -> Option<(FlowKey<'a>, Self)> {
        Self::take_from(&mut input, slice_start_ms)
    }

    /// Like `decode`, but removes the flow from the front of `input`.
    #[inline(always)]
    pub fn take_from(input: &mut &'a [u8], slice_start_ms: u64) -> Option<(FlowKey<'a>, Self)> {
        let [layout] = take_array(input)?;
        let key = FlowKey::take_from(input, layout & IS_IPV6 != 0)?;
        Some((key, Self::take_state(input, layout, key, slice_start_ms)?))
    }

    /// Returns whether the encoded flow at the front of `input` has `key`.
    #[inline(always)]
    pub fn has_key(input: &[u8], key: FlowKey) -> bool {
        input.split_first().is_some_and(|(layout, mut rest)| {
            (layout & IS_IPV6 != 0) == key.is_ipv6()
                && FlowKey::take_from(&mut rest, key.is_ipv6()).is_some_and(|own| own.is_equal_to(key))
        })
    }

    /// A faster `decode` for a flow that has `key`.
    #[inline(always)]
    pub fn decode_with_key(input: &'a [u8], key: FlowKey, slice_start_ms: u64) -> Option<Self> {
        Self::take_state(
            &mut input.get(1 + key.as_bytes().len()..)?,
            input[0],
            key,
            slice_start_ms,
        )
    }

    /// Removes the fields that follow the key from the front of `input`.
    #[inline(always)]
    fn take_state(input: &mut &'a [u8], layout: u8, key: FlowKey, slice_start_ms: u64) -> Option<Self> {
        let offsets = u64::from_le_bytes(take_array(input)?);
        let [start_ms, side_end_ms @ ..] = [0, 1, 2].map(|index| {
            get_base_time_ms(slice_start_ms) + (offsets >> (index * TIME_OFFSET_BITS)) % (1 << TIME_OFFSET_BITS)
        });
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
        let side_flags = [
            flags & 15 | tcp_flag_bits & HAS_TCP_FLAGS,
            flags >> 4 | tcp_flag_bits >> 1 & HAS_TCP_FLAGS,
        ];
        let boundary = FlowBoundary {
            is_tcp: key.is_tcp(),
            start_ms,
            side_end_ms,
            side_flags,
            name_digests,
        };
        Some(Self {
            boundary,
            label: Label(u32::from_le_bytes(label)),
            pending_join,
        })
    }
}

/// Earlier times are stored as this time. That changes no decision: they are before every later record's start, and a
/// flow that started by then is too long to be a request.
#[inline(always)]
pub(crate) fn get_base_time_ms(slice_start_ms: u64) -> u64 {
    slice_start_ms.saturating_sub(MAX_REQUEST_DURATION_MS)
}
