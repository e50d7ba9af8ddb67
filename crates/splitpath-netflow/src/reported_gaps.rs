//! Recognises the datagrams of a sequence gap that arrive after it was reported.

use crate::message::ExportMessage;
use crate::sampling::SamplingTable;
use crate::sequence::MessageSummary;
use serde::{Deserialize, Serialize};
use splitpath_record::UntilV4;
use std::collections::VecDeque;
use std::ops::Range;
use twox_hash::XxHash3_64;

/// Every second datagram of 2 s at a link's peak. The datagrams of older gaps may be repeated ones.
const MAX_GAP_COUNT: usize = 8192;
/// The maximum lifetime of a packet in the network (RFC 793).
const MAX_DELAY_MS: u64 = 120_000;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReportedGap {
    /// The messages on both sides.
    pub bounds: [MessageSummary; 2],
    pub reported_ms: u64,
    /// The event times that the records of the missing messages can have.
    pub time_ms: Range<u64>,
    lost_messages: UntilV4<u64>,
    lost_records: UntilV4<u64>,
}

/// Returns whether `message` belongs between the two `bounds`.
pub(crate) fn lacks_message(bounds @ [previous, next]: [MessageSummary; 2], message: &ExportMessage) -> bool {
    message.sequence.wrapping_sub(previous.sequence) <= next.sequence.wrapping_sub(previous.sequence)
            && (previous.time.unix_ms..=next.time.unix_ms).contains(&message.time.unix_ms)
            && next.time.may_share_boot(message.time)
            // An IPFIX message without records shares its number with a neighbour.
            && bounds.iter().all(|bound| bound.sequence != message.sequence || bound.counts.flow_count == 0)
}

/// The recent gaps of one session, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReportedGaps {
    gaps: VecDeque<ReportedGap>,
    /// A message up to this export time may need another template or sampling rate than the current one.
    pub settings_changed_ms: u64,
    rates_digest: u64,
}

impl ReportedGaps {
    pub fn add_gap(&mut self, bounds: [MessageSummary; 2], time_ms: Range<u64>, reported_ms: u64) {
        self.gaps.push_back(ReportedGap {
            bounds,
            reported_ms,
            time_ms,
            lost_messages: <_>::default(),
            lost_records: <_>::default(),
        });
        self.gaps.drain(..self.gaps.len().saturating_sub(MAX_GAP_COUNT));
    }

    /// Removes the gaps for which no datagram is expected at `now_ms`.
    pub fn discard_gaps(&mut self, now_ms: u64) {
        let old_count = (self.gaps).partition_point(|gap| gap.reported_ms + MAX_DELAY_MS < now_ms);
        self.gaps.drain(..old_count);
    }

    pub fn iter_report_times(&mut self) -> impl Iterator<Item = &mut u64> {
        self.gaps.iter_mut().map(|gap| &mut gap.reported_ms)
    }

    pub fn find_gap_index(&self, message: &ExportMessage) -> Option<usize> {
        self.gaps.iter().position(|gap| lacks_message(gap.bounds, message))
    }

    pub fn find_bounds(&self, message: &ExportMessage) -> Option<[MessageSummary; 2]> {
        Some(self.gaps[self.find_gap_index(message)?].bounds)
    }

    /// Returns the bounds of the gaps that were reported at `time_ms` or later.
    pub fn iter_bounds_since(&self, time_ms: u64) -> impl Iterator<Item = [MessageSummary; 2]> {
        let first_index = self.gaps.partition_point(|gap| gap.reported_ms < time_ms);
        self.gaps.range(first_index..).map(|gap| gap.bounds)
    }

    /// Records the sampling `tables` that hold after the message of `export_ms`.
    pub fn follow_rates(&mut self, tables: [&SamplingTable; 2], export_ms: u64) {
        let digest = XxHash3_64::oneshot(&postcard::to_vec(&tables).expect("the tables are serializable"));
        if std::mem::replace(&mut self.rates_digest, digest) != digest {
            self.settings_changed_ms = self.settings_changed_ms.max(export_ms);
        }
    }

    /// Removes the gap that lacks `message`.
    pub fn take_gap(&mut self, message: &ExportMessage) -> Option<ReportedGap> {
        self.gaps.remove(self.find_gap_index(message)?)
    }
}
