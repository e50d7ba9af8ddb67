//! A live flow and its compact encoding, which is the same in memory, in spill files and in checkpoints.
//!
//! A flow is a *row*: its id, and a state word with two time offsets, both sides' flags, whether it is TCP and its
//! label. Some flows also have an *extension*: a layout byte, and then those that it names of a wide label,
//! each side's name digest, the taps of a split flow, the kept key, and a postcard `PendingJoin` and its networks.

use crate::boundary::{BoundaryLanes, FlowBoundary, MAX_REQUEST_DURATION_MS};
use crate::flow_id::{FLOW_ID_BYTES, FlowId};
use crate::head::FlowHead;
use crate::key::FlowKey;
use crate::label::Label;
use crate::padded::append_prefixes;
use crate::summary::{HAS_TCP_FLAGS, Link};
use crate::{append_value, take_array, take_value};
use fearless_simd::prelude::*;
use fearless_simd::u32x8;
use serde::{Deserialize, Serialize};
use splitpath_record::TapId;
use splitpath_record::lanes::keep_selected;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, MAX_TIME_MS, align_down};
use splitpath_report::{Counters, UNKNOWN_VALUE};
use std::hint::select_unpredictable;

const TIME_OFFSET_BITS: u32 = 20;
/// From the base time of a run.
pub(crate) const MAX_TIME_OFFSET_MS: u64 = (1 << TIME_OFFSET_BITS) - 1;
const _: () = assert!(MAX_REQUEST_DURATION_MS + 2 * INTERVAL_MS <= MAX_TIME_OFFSET_MS);
const SIDE_FLAG_BITS: u32 = HAS_TCP_FLAGS.ilog2() + 1;
const SIDE_FLAGS_SHIFT: u32 = 2 * TIME_OFFSET_BITS;
const IS_TCP_SHIFT: u32 = SIDE_FLAGS_SHIFT + 2 * SIDE_FLAG_BITS;
const LABEL_SHIFT: u32 = IS_TCP_SHIFT + 1;
const ROW_LABEL_BITS: u32 = u64::BITS - LABEL_SHIFT;

/// Bits 0 and 1 of an extension's layout say whether each side has a name digest.
const HAS_WIDE_LABEL: u8 = 4;
const HAS_KEPT_KEY: u8 = 8;
const HAS_PENDING_JOIN: u8 = 16;
const HAS_SPLIT_TAPS: u8 = 32;
const HAS_PENDING_NETWORKS: u8 = 64;

/// No flow has 2^40 records in an interval, so a larger stored counter is corrupt.
const MAX_STORED_COUNTER: i128 = 1 << 104;

pub(crate) type FlowRow = [u8; FLOW_ID_BYTES + size_of::<u64>()];

pub(crate) struct Flow<'a> {
    pub boundary: FlowBoundary,
    pub label: Label,
    /// Of a split flow: the tap of each side's first record.
    pub split_taps: Option<[TapId; 2]>,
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
    counted: Vec<CountedCell<Link>>,
    /// The part of `counted` that has a remote AS, also by that.
    #[serde(skip)]
    pub counted_networks: Vec<CountedCell<(Link, u32)>>,
}

/// The start of an interval, a key and its counters.
type CountedCell<K> = (u64, K, Counters);

fn add_to_cell<K: Copy + PartialEq>(cells: &mut Vec<CountedCell<K>>, time_ms: u64, key: K, counters: Counters) {
    let interval_start_ms = align_down(time_ms, INTERVAL_MS);
    match cells
        .iter_mut()
        .rfind(|cell| (cell.0, cell.1) == (interval_start_ms, key))
    {
        Some((_, _, sum)) => *sum += counters,
        None => cells.push((interval_start_ms, key, counters)),
    }
}

fn is_valid_cell<K>(&(time_ms, _, Counters { bytes, packets, flows }): &CountedCell<K>) -> bool {
    time_ms < MAX_TIME_MS
        && [bytes, packets, flows]
            .iter()
            .all(|sum| (0..MAX_STORED_COUNTER).contains(sum))
}

impl<'a> PendingJoin<'a> {
    #[inline(never)]
    pub fn take_from(input: &mut &'a [u8]) -> Option<Box<Self>> {
        take_value(input).filter(Self::is_valid).map(Box::new)
    }

    #[inline(never)]
    fn take_networks_from(&mut self, input: &mut &[u8]) -> Option<()> {
        self.counted_networks = take_value(input)?;
        let is_valid = |cell: &CountedCell<(Link, u32)>| is_valid_cell(cell) && cell.1.1 != UNKNOWN_VALUE;
        self.counted_networks.iter().all(is_valid).then_some(())
    }

    /// Notes the `counters` of a record that starts at `time_ms`, and has the remote AS `network`.
    pub fn add_counters(&mut self, time_ms: u64, link: Link, network: u32, counters: Counters) {
        if (self.counted.first()).is_some_and(|cell| cell.0 < align_down(time_ms, HOUR_MS)) {
            self.retain_hour(time_ms);
        }
        add_to_cell(&mut self.counted, time_ms, link, counters);
        if network != UNKNOWN_VALUE {
            add_to_cell(&mut self.counted_networks, time_ms, (link, network), counters);
        }
    }

    /// Drops the counters of the hours before that of `time_ms`, and returns the rest.
    pub fn retain_hour(&mut self, time_ms: u64) -> &[CountedCell<Link>] {
        let hour_start_ms = align_down(time_ms, HOUR_MS);
        self.counted.retain(|cell| cell.0 >= hour_start_ms);
        self.counted_networks.retain(|cell| cell.0 >= hour_start_ms);
        &self.counted
    }

    fn is_valid(&self) -> bool {
        self.counted.iter().all(is_valid_cell)
    }
}

/// A row's state word without the label.
///
/// The times of a TCP flow are the ends of its sides, and those of any other flow its start and its end. No decision
/// of a `FlowBoundary` needs the rest.
#[derive(Clone, Copy, Default)]
pub(crate) struct PackedBoundary(pub u64);

impl PackedBoundary {
    /// The flow's last record starts at most an interval after `slice_start_ms`.
    #[inline(always)]
    pub fn pack_boundary(boundary: &FlowBoundary, slice_start_ms: u64) -> Self {
        let FlowBoundary { is_tcp, side_flags, .. } = *boundary;
        let times_ms = [
            select_unpredictable(is_tcp, boundary.side_end_ms[0], boundary.start_ms),
            select_unpredictable(is_tcp, boundary.side_end_ms[1], boundary.end_ms()),
        ];
        let offsets = times_ms.map(|time_ms| time_ms.saturating_sub(get_base_time_ms(slice_start_ms)));
        let flags = u64::from(side_flags[0]) | u64::from(side_flags[1]) << SIDE_FLAG_BITS;
        Self(
            offsets[0] | offsets[1] << TIME_OFFSET_BITS | flags << SIDE_FLAGS_SHIFT | u64::from(is_tcp) << IS_TCP_SHIFT,
        )
    }

    /// Like `pack_boundary`, for times that are offsets from the slice's base time. Returns the low and the high words.
    #[inline(always)]
    pub fn pack_lanes<S: Simd>(boundary: &BoundaryLanes<S>) -> [u32x8<S>; 2] {
        let BoundaryLanes {
            is_tcp,
            starts_ms,
            side_ends_ms,
            side_flags,
            ..
        } = *boundary;
        let first = is_tcp.select(side_ends_ms[0], starts_ms).cast_unsigned();
        let second = (is_tcp.select(side_ends_ms[1], side_ends_ms[0].max(side_ends_ms[1]))).cast_unsigned();
        [
            first | second << TIME_OFFSET_BITS,
            second >> (u32::BITS - TIME_OFFSET_BITS)
                | (side_flags[0] | side_flags[1] << SIDE_FLAG_BITS) << (SIDE_FLAGS_SHIFT - u32::BITS)
                | keep_selected(is_tcp, 1 << (IS_TCP_SHIFT - u32::BITS)),
        ]
    }

    #[inline(always)]
    fn unpack_boundary(self, slice_start_ms: u64) -> FlowBoundary {
        let get_bits = |shift: u32, bit_count: u32| (self.0 >> shift) % (1 << bit_count);
        let base_ms = get_base_time_ms(slice_start_ms);
        let [first_ms, second_ms] = [0, TIME_OFFSET_BITS].map(|shift| base_ms + get_bits(shift, TIME_OFFSET_BITS));
        let is_tcp = get_bits(IS_TCP_SHIFT, 1) == 1;
        FlowBoundary {
            is_tcp,
            start_ms: select_unpredictable(is_tcp, base_ms, first_ms),
            side_end_ms: [select_unpredictable(is_tcp, first_ms, second_ms), second_ms],
            side_flags: [0, SIDE_FLAG_BITS].map(|shift| get_bits(SIDE_FLAGS_SHIFT + shift, SIDE_FLAG_BITS) as u8),
            name_digests: [0; 2],
        }
    }

    #[inline(always)]
    pub fn encode_row(self, id: FlowId, label: Label) -> FlowRow {
        let state = self.0 | u64::from(label.0) << LABEL_SHIFT;
        let mut row = FlowRow::default();
        // Each part is one store.
        row[..8].copy_from_slice(&(id.0 as u64).to_le_bytes());
        row[8..12].copy_from_slice(&((id.0 >> 64) as u32).to_le_bytes());
        row[12] = (id.0 >> 96) as u8;
        row[FLOW_ID_BYTES..].copy_from_slice(&state.to_le_bytes());
        row
    }
}

/// What a row has no room for.
#[derive(Clone, Copy)]
pub(crate) struct FlowExtension<'a> {
    pub label: Label,
    pub name_digests: [u64; 2],
    pub split_taps: Option<[TapId; 2]>,
    pub kept_key: Option<FlowKey<'a>>,
    pub pending_join: Option<&'a PendingJoin<'a>>,
}

impl FlowExtension<'_> {
    /// Returns 0 if the flow needs no extension.
    #[inline(always)]
    pub fn get_layout(&self) -> u8 {
        u8::from(self.name_digests[0] != 0)
            | u8::from(self.name_digests[1] != 0) << 1
            | (u8::from(self.label.0 >> ROW_LABEL_BITS != 0) * HAS_WIDE_LABEL)
            | (u8::from(self.kept_key.is_some()) * HAS_KEPT_KEY)
            | (u8::from(self.pending_join.is_some()) * HAS_PENDING_JOIN)
            | (u8::from(self.split_taps.is_some()) * HAS_SPLIT_TAPS)
            | (u8::from(self.pending_join.is_some_and(|join| !join.counted_networks.is_empty())) * HAS_PENDING_NETWORKS)
    }

    #[inline(always)]
    pub fn write_to(&self, output: &mut Vec<u8>) {
        let layout = self.get_layout();
        let get_length = |bit: u8, length: usize| usize::from(layout & bit != 0) * length;
        append_prefixes(
            output,
            [
                (&[layout], 1),
                (
                    &self.label.0.to_le_bytes(),
                    get_length(HAS_WIDE_LABEL, size_of::<u32>()),
                ),
                (&self.name_digests[0].to_le_bytes(), get_length(1, size_of::<u64>())),
                (&self.name_digests[1].to_le_bytes(), get_length(2, size_of::<u64>())),
                (
                    self.split_taps
                        .unwrap_or_default()
                        .map(TapId::to_le_bytes)
                        .as_flattened(),
                    get_length(HAS_SPLIT_TAPS, size_of::<[TapId; 2]>()),
                ),
            ],
        );
        if let Some(key) = self.kept_key {
            output.extend_from_slice(key.as_bytes());
        }
        if let Some(pending_join) = self.pending_join {
            append_value(output, pending_join);
            if layout & HAS_PENDING_NETWORKS != 0 {
                append_value(output, &pending_join.counted_networks);
            }
        }
    }
}

/// An encoded flow.
#[derive(Clone, Copy)]
pub(crate) struct StoredFlow<'a> {
    pub row: &'a FlowRow,
    /// Empty if it has none.
    pub extension: &'a [u8],
}

impl<'a> StoredFlow<'a> {
    #[inline(always)]
    pub fn get_id(self) -> FlowId {
        FlowId::from_prefix(self.row)
    }

    #[inline(always)]
    fn get_state(self) -> u64 {
        u64::from_le_bytes(*self.row.last_chunk().expect("a row ends with a state word"))
    }

    /// Returns the label, unless the flow has an extension.
    #[inline(always)]
    pub fn get_plain_label(self) -> Option<Label> {
        (self.extension.is_empty()).then_some(Label((self.get_state() >> LABEL_SHIFT) as u32))
    }

    /// Returns the flow and its kept key, or `None` if the extension is invalid. `slice_start_ms` is that of its run.
    #[inline(always)]
    pub fn decode_flow(self, slice_start_ms: u64) -> Option<(Flow<'a>, Option<FlowKey<'a>>)> {
        let mut flow = Flow {
            boundary: PackedBoundary(self.get_state()).unpack_boundary(slice_start_ms),
            label: Label((self.get_state() >> LABEL_SHIFT) as u32),
            split_taps: None,
            pending_join: None,
        };
        let mut kept_key = None;
        if let Some((&layout, mut input)) = self.extension.split_first() {
            if layout & HAS_WIDE_LABEL != 0 {
                flow.label = Label(u32::from_le_bytes(take_array(&mut input)?));
            }
            for side in (0..2).filter(|side| layout >> side & 1 == 1) {
                flow.boundary.name_digests[side] = u64::from_le_bytes(take_array(&mut input)?);
            }
            if layout & HAS_SPLIT_TAPS != 0 {
                flow.split_taps = Some([take_array(&mut input)?, take_array(&mut input)?].map(TapId::from_le_bytes));
            }
            if layout & HAS_KEPT_KEY != 0 {
                kept_key = Some(FlowKey::take_from(&mut input, true)?);
            }
            if layout & HAS_PENDING_JOIN != 0 {
                flow.pending_join = Some(PendingJoin::take_from(&mut input)?);
            }
            if layout & HAS_PENDING_NETWORKS != 0 {
                flow.pending_join.as_mut()?.take_networks_from(&mut input)?;
            }
        }
        Some((flow, kept_key))
    }
}

/// Earlier times are stored as this time. That changes no decision: they are before every later record's start, and a
/// flow that started by then is too long to be a request.
#[inline(always)]
pub(crate) fn get_base_time_ms(slice_start_ms: u64) -> u64 {
    slice_start_ms.saturating_sub(MAX_REQUEST_DURATION_MS)
}
