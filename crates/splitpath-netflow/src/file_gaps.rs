//! Lifts the mark of a sequence gap once a later file delivers its messages.
//!
//! Files come in any order and may repeat each other, so they fall into different sessions. The messages of all of
//! them are therefore listed here, by their sequence numbers and export times.

use crate::message::ExportMessage;
use crate::sequence::{MessageSummary, SequenceGap, SequenceTracker};
use crate::{Defect, DefectKind, Output};
use serde::{Deserialize, Serialize};
use splitpath_record::{DatedQuality, SequenceSet};
use std::collections::VecDeque;

/// Of message ranges, and of gaps. Older gaps keep their marks.
const MAX_ENTRY_COUNT: usize = 256;

/// The first and the last of some consecutive messages, or the messages on both sides of a gap.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct MessageRange {
    domain: u32,
    first: MessageSummary,
    last: MessageSummary,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileGaps {
    /// The latest comes first.
    received_ranges: VecDeque<MessageRange>,
    marked_gaps: VecDeque<(MessageRange, DatedQuality)>,
}

impl FileGaps {
    pub fn add_message(&mut self, domain: u32, message: MessageSummary, sequence: &SequenceTracker) {
        let latest = self.received_ranges.iter_mut().find(|range| range.domain == domain);
        match latest.filter(|range| range.last.precedes(message) && sequence.is_consecutive(range.last, message)) {
            Some(range) => range.last = message,
            None => {
                self.received_ranges.truncate(MAX_ENTRY_COUNT - 1);
                self.received_ranges.push_front(MessageRange {
                    domain,
                    first: message,
                    last: message,
                });
            }
        }
    }

    /// Returns the last of the consecutive messages that include `message` by both its number and its time. The number
    /// 0 is in no range, because some writers begin every file with it.
    pub fn find_range_end(&self, message: &ExportMessage) -> Option<MessageSummary> {
        let contains_message = |MessageRange { domain, first, last }: &&MessageRange| {
            *domain == message.domain
                && message.sequence > 0
                && message.sequence.wrapping_sub(first.sequence) <= last.sequence.wrapping_sub(first.sequence)
                && (first.time.unix_ms..=last.time.unix_ms).contains(&message.time.unix_ms)
        };
        self.received_ranges
            .iter()
            .find(contains_message)
            .map(|range| range.last)
    }

    pub fn contains_message(&self, domain: u32, message: MessageSummary) -> bool {
        (self.received_ranges.iter())
            .any(|range| range.domain == domain && range.first.precedes(message) && message.precedes(range.last))
    }

    pub fn contains_predecessor(&self, domain: u32, message: MessageSummary, sequence: &SequenceTracker) -> bool {
        (self.received_ranges.iter()).any(|range| {
            range.domain == domain && range.last.precedes(message) && sequence.is_consecutive(range.last, message)
        })
    }

    /// Takes the messages that `later`, which continues this list, has received.
    pub fn copy_messages(&mut self, later: Self) {
        self.received_ranges = later.received_ranges;
    }

    /// Returns whether all messages between `first` and `last` were received.
    pub fn is_filled(&self, domain: u32, [first, last]: [MessageSummary; 2], sequence: &SequenceTracker) -> bool {
        let is_reached = |known: MessageSummary, next: MessageSummary| {
            let has_counts = !known.counts.is_incomplete && !next.counts.is_incomplete;
            next.precedes(known) || has_counts && known.precedes(next) && sequence.is_consecutive(known, next)
        };
        let mut known = first;
        for _ in 0..=self.received_ranges.len() {
            if is_reached(known, last) {
                return true;
            }
            let extends_known = |range: &&MessageRange| {
                range.domain == domain
                    && is_reached(known, range.first)
                    && known.precedes(range.last)
                    && !range.last.precedes(known)
            };
            let Some(range) = self.received_ranges.iter().find(extends_known) else {
                break;
            };
            known = range.last;
        }
        false
    }

    /// Returns the unmarked gaps between the latest messages of `domain` and the nearest other ones of their sequence.
    pub fn find_adjacent_gaps(&self, domain: u32, sequence: &SequenceTracker) -> Vec<SequenceGap> {
        let mut ranges = self.received_ranges.iter().filter(|range| range.domain == domain);
        let Some(latest) = ranges.next() else {
            return Vec::new();
        };
        let find_nearest = |create_bounds: &dyn Fn(&MessageRange) -> [MessageSummary; 2]| {
            let bounds = ranges
                .clone()
                .map(create_bounds)
                .filter(|[first, last]| first.precedes(*last));
            bounds.min_by_key(|[first, last]| {
                (
                    last.time.unix_ms - first.time.unix_ms,
                    last.sequence.wrapping_sub(first.sequence),
                )
            })
        };
        let is_new_gap = |&[first, last]: &[MessageSummary; 2]| {
            let mut gaps = self.marked_gaps.iter().filter(|(gap, _)| gap.domain == domain);
            first.time.unix_ms < last.time.unix_ms
                && !sequence.is_consecutive(first, last)
                && !gaps.any(|(gap, _)| gap.first.precedes(first) && last.precedes(gap.last))
        };
        let nearest = [
            find_nearest(&|range| [range.last, latest.first]),
            find_nearest(&|range| [latest.last, range.first]),
        ];
        let gaps = nearest.into_iter().flatten().filter(is_new_gap);
        gaps.map(|[first, last]| sequence.describe_gap(first, last)).collect()
    }

    pub fn add_gap(&mut self, domain: u32, [first, last]: [MessageSummary; 2], mark: DatedQuality) {
        self.marked_gaps.truncate(MAX_ENTRY_COUNT - 1);
        self.marked_gaps
            .push_front((MessageRange { domain, first, last }, mark));
    }

    /// Makes the marks final that overlap `withdrawn_ms`. Their retractions would cancel other marks there.
    pub fn remove_withdrawn_gaps(&mut self, withdrawn_ms: &SequenceSet) {
        self.marked_gaps
            .retain(|(_, mark)| withdrawn_ms.is_disjoint(&mark.time_ms.clone().into()));
    }

    pub fn retract_filled_gaps(&mut self, domain: u32, sequence: &SequenceTracker, output: &mut dyn Output) {
        for (gap, mark) in std::mem::take(&mut self.marked_gaps) {
            if gap.domain == domain && self.is_filled(domain, [gap.first, gap.last], sequence) {
                output.report_defect(&Defect {
                    kind: DefectKind::Loss(&mark.quality.to_retraction()),
                    cause: &format!(
                        "the messages before sequence number {} of domain {domain} have arrived",
                        gap.last.sequence
                    ),
                    content: &[],
                    time_ms: Some(mark.time_ms),
                });
            } else {
                self.marked_gaps.push_back((gap, mark));
            }
        }
    }
}
