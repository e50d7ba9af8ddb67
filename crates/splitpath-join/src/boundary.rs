//! Where one flow of a key ends and the next begins: idle timeouts and port reuse.

use crate::record_lanes::RecordLanes;
use crate::summary::{HAS_TCP_FLAGS, IS_PAST_HANDSHAKE, IS_PRESENT, RecordSummary};
use fearless_simd::prelude::*;
use fearless_simd::{i32x8, mask32x8, u32x8};
use splitpath_record::JoinSettings;
use splitpath_record::lanes::has_flag;
use splitpath_record::tcp_flags::{FIN, RST};
use std::hint::select_unpredictable;
use std::ops::{BitAnd, BitOr};

/// A non-TCP flow that ends sooner than this after its start is a request and its reply.
pub(crate) const MAX_REQUEST_DURATION_MS: u64 = 1000;

/// What decides whether a later record continues a flow. The arrays are indexed by side.
#[derive(Clone, Copy, Default)]
pub(crate) struct FlowBoundary {
    pub is_tcp: bool,
    pub start_ms: u64,
    pub side_end_ms: [u64; 2],
    pub side_flags: [u8; 2],
    /// The digest of each side's earliest server name, or 0 if it has none or `HAS_TCP_FLAGS`.
    pub name_digests: [u64; 2],
}

impl FlowBoundary {
    #[inline(always)]
    pub fn new(is_tcp: bool, start_ms: u64) -> Self {
        Self {
            is_tcp,
            start_ms,
            ..Self::default()
        }
    }

    /// Records are added in order of start, then of server name.
    #[inline(always)]
    pub fn add_record(&mut self, record: &RecordSummary) {
        let side = record.side();
        self.side_end_ms[side] = self.side_end_ms[side].max(record.end_ms);
        self.side_flags[side] |= record.side_flags;
        if self.side_flags[side] & HAS_TCP_FLAGS != 0 {
            self.name_digests[side] = 0;
        } else if self.name_digests[side] == 0 {
            self.name_digests[side] = record.server_name().get_digest();
        }
    }

    #[inline(always)]
    fn has_side(&self, side: usize) -> bool {
        self.side_flags[side] & IS_PRESENT != 0
    }

    /// Returns the latest start of a record that can continue the flow.
    #[inline(always)]
    pub fn get_expiry_ms(&self, settings: &JoinSettings) -> u64 {
        let [first, second] = self.side_flags;
        let is_open = combine_closing_flags(u32::from(first), u32::from(second)) == u32::from(IS_PRESENT);
        let is_request = !self.is_tcp & (self.end_ms() < self.start_ms + MAX_REQUEST_DURATION_MS);
        let open_timeout_ms = select_unpredictable(is_request, settings.request_timeout_ms, settings.idle_timeout_ms);
        self.end_ms() + select_unpredictable(is_open, open_timeout_ms, settings.join_window_ms)
    }

    /// Returns whether the `simultaneous` records, which have equal starts, begin a new flow.
    #[inline(always)]
    pub fn is_ended_by(&self, simultaneous: &[RecordSummary], settings: &JoinSettings) -> bool {
        simultaneous[0].start_ms > self.get_expiry_ms(settings)
            || simultaneous.iter().any(|record| self.is_port_reuse(record))
    }

    /// Adds the sorted `records` up to one that begins a new flow, and returns their number.
    #[inline(always)]
    pub fn add_continuing_records(&mut self, records: &[RecordSummary], settings: &JoinSettings) -> usize {
        let mut added_count = 0;
        for (index, record) in records.iter().enumerate() {
            if record.start_ms > self.start_ms && self.is_ended_by(std::slice::from_ref(record), settings) {
                break;
            }
            // Records with equal starts go together.
            if records
                .get(index + 1)
                .is_none_or(|next| next.start_ms != record.start_ms)
            {
                records[added_count..index + 1]
                    .iter()
                    .for_each(|record| self.add_record(record));
                added_count = index + 1;
            }
        }
        added_count
    }

    /// Returns whether `records` continue the flow and leave the same boundary, in whichever order they are added.
    #[inline(always)]
    pub fn is_continued_by(&self, records: &[RecordSummary], settings: &JoinSettings) -> bool {
        let mut first_start_ms = u64::MAX;
        let mut last_start_ms = 0;
        let mut may_reuse_port = false;
        for record in records {
            (first_start_ms, last_start_ms) = (first_start_ms.min(record.start_ms), last_start_ms.max(record.start_ms));
            let has_tcp_flags = (record.side_flags | self.side_flags[record.side()]) & HAS_TCP_FLAGS != 0;
            let name_digest = record.server_name().get_digest();
            may_reuse_port |= record.origin.has_syn
                | (!has_tcp_flags & (name_digest != 0) & (name_digest != self.name_digests[record.side()]));
        }
        // No timeout is shorter than the join window, so only the first record can follow one.
        !may_reuse_port
            & (first_start_ms <= self.get_expiry_ms(settings))
            & (last_start_ms <= first_start_ms.max(self.end_ms()) + settings.join_window_ms)
    }

    #[inline(always)]
    pub fn end_ms(&self) -> u64 {
        self.side_end_ms[0].max(self.side_end_ms[1])
    }

    #[inline(always)]
    fn is_port_reuse(&self, record: &RecordSummary) -> bool {
        let side = record.side();
        let has_ended = self.end_ms() < record.start_ms;
        if record.side_flags & HAS_TCP_FLAGS == 0 {
            let name_digest = self.name_digests[side];
            return has_ended
                && name_digest != 0
                && !record.server_name().is_empty()
                && name_digest != record.server_name().get_digest();
        }
        let is_side_established = self.side_flags[side] & IS_PAST_HANDSHAKE != 0;
        let is_closing = (self.side_flags[0] | self.side_flags[1]) & (FIN | RST) != 0;
        record.origin.has_syn
            && self.has_side(side)
            && (self.side_end_ms[side] < record.start_ms && is_side_established || has_ended && is_closing)
    }
}

/// Returns exactly `IS_PRESENT` if the flow with these side flags has two sides and is not closed.
#[inline(always)]
fn combine_closing_flags<T>(first: T, second: T) -> T
where
    T: Copy + BitAnd<Output = T> + BitOr<Output = T> + BitAnd<u32, Output = T>,
{
    first & second & u32::from(IS_PRESENT | FIN) | (first | second) & u32::from(RST)
}

/// Like a `FlowBoundary`, for eight flows that have one record from each side.
pub(crate) struct BoundaryLanes<S: Simd> {
    pub is_tcp: mask32x8<S>,
    pub starts_ms: i32x8<S>,
    pub side_ends_ms: [i32x8<S>; 2],
    pub side_flags: [u32x8<S>; 2],
    pub has_name_digest: [mask32x8<S>; 2],
}

impl<S: Simd> BoundaryLanes<S> {
    #[inline(always)]
    pub fn from_halves(first: &RecordLanes<S>, second: &RecordLanes<S>) -> Self {
        Self {
            is_tcp: first.is_tcp(),
            starts_ms: first.starts_ms.min(second.starts_ms),
            side_ends_ms: [first.ends_ms, second.ends_ms],
            side_flags: [first.side_flags, second.side_flags],
            has_name_digest: [
                first.has_name & !has_flag(first.side_flags, HAS_TCP_FLAGS),
                second.has_name & !has_flag(second.side_flags, HAS_TCP_FLAGS),
            ],
        }
    }

    #[inline(always)]
    pub fn get_expiries_ms(&self, simd: S, settings: &JoinSettings) -> i32x8<S> {
        let ends_ms = self.side_ends_ms[0].max(self.side_ends_ms[1]);
        let is_open = combine_closing_flags(self.side_flags[0], self.side_flags[1]).simd_eq(u32::from(IS_PRESENT));
        let is_request = !self.is_tcp & ends_ms.simd_lt(self.starts_ms + MAX_REQUEST_DURATION_MS as i32);
        let open_timeouts_ms = is_request.select(
            i32x8::splat(simd, settings.request_timeout_ms as i32),
            i32x8::splat(simd, settings.idle_timeout_ms as i32),
        );
        ends_ms + is_open.select(open_timeouts_ms, i32x8::splat(simd, settings.join_window_ms as i32))
    }
}
