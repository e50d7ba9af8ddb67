//! Lifts the mark of a sequence gap when its datagrams arrive after it was reported.

use crate::message::ExportMessage;
use crate::sampling::SamplingTable;
use crate::sequence::MessageSummary;
use serde::{Deserialize, Serialize};
use splitpath_record::{DatedQuality, SourceQuality};
use std::collections::VecDeque;
use std::ops::Range;
use twox_hash::XxHash3_64;

/// Every second datagram of 2 s at a link's peak. Older gaps keep their marks.
const MAX_GAP_COUNT: usize = 8192;
/// The maximum lifetime of a packet in the network (RFC 793).
const MAX_DELAY_MS: u64 = 120_000;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReportedGap {
    /// The messages on both sides.
    pub bounds: [MessageSummary; 2],
    pub reported_ms: u64,
    time_ms: Range<u64>,
    lost_messages: u64,
    lost_records: u64,
}

impl ReportedGap {
    pub fn new(bounds: [MessageSummary; 2], DatedQuality { time_ms, quality }: DatedQuality, reported_ms: u64) -> Self {
        Self {
            bounds,
            reported_ms,
            time_ms,
            lost_messages: quality.lost_messages,
            lost_records: quality.lost_records,
        }
    }

    pub fn to_mark(&self) -> DatedQuality {
        DatedQuality {
            time_ms: self.time_ms.clone(),
            quality: SourceQuality {
                sequence_gaps: 1,
                lost_messages: self.lost_messages,
                lost_records: self.lost_records,
                ..SourceQuality::new_mark()
            },
        }
    }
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
    /// Returns the retractable form of `quality`, which describes the gap between `bounds`.
    pub fn add_gap(&mut self, bounds: [MessageSummary; 2], loss: DatedQuality, now_ms: u64) -> SourceQuality {
        let gap = ReportedGap::new(bounds, loss, now_ms);
        let mark = gap.to_mark();
        self.gaps.push_back(gap);
        self.gaps.drain(..self.gaps.len().saturating_sub(MAX_GAP_COUNT));
        mark.quality
    }

    pub fn iter_report_times(&mut self) -> impl Iterator<Item = &mut u64> {
        self.gaps.iter_mut().map(|gap| &mut gap.reported_ms)
    }

    pub fn has_old_gap(&self, now_ms: u64) -> bool {
        self.gaps
            .front()
            .is_some_and(|gap| gap.reported_ms + MAX_DELAY_MS < now_ms)
    }

    /// Removes a gap for which no datagram is expected at `now_ms`.
    pub fn take_old_gap(&mut self, now_ms: u64) -> Option<ReportedGap> {
        self.has_old_gap(now_ms).then(|| self.gaps.pop_front())?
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
