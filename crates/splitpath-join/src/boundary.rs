//! Where one flow of a key ends and the next begins: idle timeouts and port reuse.

use crate::summary::{HAS_TCP_FLAGS, IS_PAST_HANDSHAKE, IS_PRESENT, RecordSummary};
use splitpath_record::JoinSettings;
use splitpath_record::tcp_flags::{FIN, RST, SYN};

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

    /// Returns the boundary of a flow with exactly one record from each side.
    #[inline(always)]
    pub fn from_halves(is_tcp: bool, first: &RecordSummary, second: &RecordSummary) -> Self {
        Self {
            is_tcp,
            start_ms: first.start_ms.min(second.start_ms),
            side_end_ms: [first.end_ms, second.end_ms],
            side_flags: [first.side_flags, second.side_flags],
            name_digests: [first, second].map(|half| {
                if half.side_flags & HAS_TCP_FLAGS != 0 {
                    0
                } else {
                    half.server_name().get_digest()
                }
            }),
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
    pub fn has_side(&self, side: usize) -> bool {
        self.side_flags[side] & IS_PRESENT != 0
    }

    /// Returns the latest start of a record that can continue the flow.
    #[inline(always)]
    pub fn get_expiry_ms(&self, settings: &JoinSettings) -> u64 {
        let [first, second] = self.side_flags;
        let is_open = first & second & (IS_PRESENT | FIN) | (first | second) & RST == IS_PRESENT;
        let is_request = !self.is_tcp & (self.end_ms() < self.start_ms + MAX_REQUEST_DURATION_MS);
        let open_timeout_ms = if is_request {
            settings.request_timeout_ms
        } else {
            settings.idle_timeout_ms
        };
        self.end_ms()
            + if is_open {
                open_timeout_ms
            } else {
                settings.join_window_ms
            }
    }

    /// Returns whether the `simultaneous` records, which have equal starts, begin a new flow.
    #[inline(always)]
    pub fn is_ended_by(&self, simultaneous: &[RecordSummary], settings: &JoinSettings) -> bool {
        simultaneous[0].start_ms > self.get_expiry_ms(settings)
            || simultaneous.iter().any(|record| self.is_port_reuse(record))
    }

    /// Returns whether `records` continue the flow and leave the same boundary, in whichever order they are added.
    #[inline(always)]
    pub fn is_continued_by(&self, records: &[RecordSummary], settings: &JoinSettings) -> bool {
        let (mut first_start_ms, mut last_start_ms, mut may_reuse_port) = (u64::MAX, 0, false);
        for record in records {
            (first_start_ms, last_start_ms) = (first_start_ms.min(record.start_ms), last_start_ms.max(record.start_ms));
            let has_tcp_flags = (record.side_flags | self.side_flags[record.side()]) & HAS_TCP_FLAGS != 0;
            let name_digest = record.server_name().get_digest();
            may_reuse_port |= (record.origin.attributes.tcp_flags & SYN != 0)
                | (!has_tcp_flags & (name_digest != 0) & (name_digest != self.name_digests[record.side()]));
        }
        // No timeout is shorter than the join window, so only the first record can follow one.
        !may_reuse_port
            & (first_start_ms <= self.get_expiry_ms(settings))
            & (last_start_ms <= first_start_ms.max(self.end_ms()) + settings.join_window_ms)
    }

    #[inline(always)]
    fn end_ms(&self) -> u64 {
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
        record.origin.attributes.tcp_flags & SYN != 0
            && self.has_side(side)
            && (self.side_end_ms[side] < record.start_ms && is_side_established || has_ended && is_closing)
    }
}
