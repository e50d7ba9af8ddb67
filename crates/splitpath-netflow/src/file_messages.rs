//! The messages that files have delivered, which tell a repeated, a late and a continuing file apart.
//!
//! Files come in any order and may repeat each other, so they fall into different sessions. The messages of all of
//! them are therefore listed here, by their sequence numbers and export times.

mod undated_messages;
mod undecoded_files;

use crate::message::ExportMessage;
use crate::removed_marks::{LiveGaps, WithdrawnGap};
use crate::sequence::{MessageSummary, SequenceTracker};
use serde::{Deserialize, Serialize};
use splitpath_record::{DatedQuality, SequenceSet, UntilV4, mix_words};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use undated_messages::UndatedMessages;
use undecoded_files::UndecodedFiles;

/// Beyond this many ranges, the oldest is dropped.
const MAX_ENTRY_COUNT: usize = 256;

/// The first and the last of some consecutive messages.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MessageRange {
    domain: u32,
    first: MessageSummary,
    last: MessageSummary,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FileMessages {
    /// The latest comes first.
    received_ranges: VecDeque<MessageRange>,
    marked_gaps: UntilV4<VecDeque<(MessageRange, DatedQuality)>>,
    #[serde(with = "splitpath_record::since_v4")]
    withdrawn_gaps: UntilV4<VecDeque<WithdrawnGap>>,
    #[serde(with = "splitpath_record::since_v4")]
    live_gaps: UntilV4<LiveGaps>,
    #[serde(with = "splitpath_record::since_v4")]
    file_ranges: UntilV4<VecDeque<MessageRange>>,
    #[serde(with = "splitpath_record::since_v4")]
    pub undecoded_files: UndecodedFiles,
    #[serde(with = "splitpath_record::since_v4")]
    repeated_intervals: UntilV4<SequenceSet>,
    #[serde(with = "splitpath_record::since_v5")]
    pub undated_messages: UndatedMessages,
}

impl MessageRange {
    fn covers_range(&self, domain: u32, [first, last]: [MessageSummary; 2]) -> bool {
        self.domain == domain && self.first.precedes(first) && last.precedes(self.last)
    }
}

impl FileMessages {
    /// Returns the first one of the consecutive messages that end with `message`.
    pub fn add_message(&mut self, domain: u32, message: MessageSummary, sequence: &SequenceTracker) -> MessageSummary {
        let is_continued =
            |range: &MessageRange| range.last.precedes(message) && sequence.is_consecutive(range.last, message);
        let mut ranges = self
            .received_ranges
            .iter()
            .enumerate()
            .filter(|(_, range)| range.domain == domain);
        // The files of routers with one domain id alternate. Only a step by a known count identifies an older range.
        let continued = ranges.next().filter(|(_, range)| is_continued(range)).or_else(|| {
            ranges.find(|(_, range)| {
                is_continued(range)
                    && range.last.sequence != message.sequence
                    && !range.last.counts.is_incomplete
                    && !message.counts.is_incomplete
            })
        });
        match continued
            .map(|(index, _)| index)
            .and_then(|index| self.received_ranges.remove(index))
        {
            Some(range) => self.received_ranges.push_front(MessageRange { last: message, ..range }),
            None => {
                self.received_ranges.truncate(MAX_ENTRY_COUNT - 1);
                self.received_ranges.push_front(MessageRange {
                    domain,
                    first: message,
                    last: message,
                });
            }
        }
        self.received_ranges[0].first
    }

    /// Returns the least and the greatest export time.
    pub fn get_export_times_ms(&self) -> Option<[u64; 2]> {
        (self.received_ranges.iter())
            .map(|range| [range.first.time.unix_ms, range.last.time.unix_ms])
            .reduce(|left, right| [left[0].min(right[0]), left[1].max(right[1])])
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

    /// For a `message` that is in no range, returns whether a range of its domain has other numbers at its time.
    pub fn has_concurrent_sequence(&self, message: &ExportMessage) -> bool {
        self.received_ranges.iter().any(|MessageRange { domain, first, last }| {
            *domain == message.domain
                && message.sequence > 0
                && (first.time.unix_ms + 1..last.time.unix_ms).contains(&message.time.unix_ms)
        })
    }

    pub fn contains_messages(&self, file: &Self) -> bool {
        file.received_ranges.iter().all(|new| {
            // Overlapping files have a range each.
            let extend_message = |known: &MessageSummary| {
                (self.received_ranges.iter())
                    .find(|range| range.covers_range(new.domain, [*known; 2]) && !range.last.precedes(*known))
                    .map(|range| range.last)
            };
            let mut starts = std::iter::successors(Some(new.first), extend_message).take(MAX_ENTRY_COUNT);
            starts.any(|known| {
                (self.received_ranges.iter()).any(|range| range.covers_range(new.domain, [known, new.last]))
            })
        })
    }

    /// Returns whether `file` has messages, and a range ends at or after one of its ranges.
    pub fn reaches_messages(&self, file: &Self) -> bool {
        file.received_ranges.iter().any(|new| {
            (self.received_ranges.iter()).any(|range| range.domain == new.domain && new.last.precedes(range.last))
        })
    }

    pub fn list_domains(&self) -> BTreeSet<u32> {
        self.received_ranges.iter().map(|range| range.domain).collect()
    }

    pub fn contains_message(&self, domain: u32, message: MessageSummary) -> bool {
        (self.received_ranges.iter())
            .any(|range| range.domain == domain && range.first.precedes(message) && message.precedes(range.last))
    }

    /// Hashes the first message of the latest range of each domain of `file`, whose messages are the latest ones.
    pub fn compute_sequence_id(&self, file: &Self) -> Option<u64> {
        let domains = file.list_domains();
        let ranges =
            (domains.into_iter()).filter_map(|domain| self.received_ranges.iter().find(|range| range.domain == domain));
        let hash_range = |MessageRange { domain, first, .. }: &MessageRange| {
            mix_words(u64::from(*domain) << 32 | u64::from(first.sequence), first.time.unix_ms)
        };
        ranges.map(hash_range).reduce(mix_words)
    }

    /// For the messages of one file, returns an even id of their first numbers, and odd ids of the numbers that can
    /// follow. The ids of one boundary differ only in bit 0. Returns none unless the numbers advance.
    pub fn compute_boundary_ids(&self) -> Option<[u64; 3]> {
        let mut spans = BTreeMap::new();
        for range in &self.received_ranges {
            spans.entry(range.domain).or_insert(*range).first = range.first;
        }
        let is_covered =
            |range: &MessageRange| spans[&range.domain].covers_range(range.domain, [range.first, range.last]);
        let hash_numbers = |get_number: &dyn Fn(&MessageRange) -> u32| {
            let words = spans
                .values()
                .map(|span| u64::from(span.domain) << 32 | u64::from(get_number(span)));
            words.fold(0, mix_words)
        };
        let get_next_number = |span: &MessageRange| span.last.sequence.wrapping_add(span.last.counts.flow_count);
        (self.received_ranges.len() < MAX_ENTRY_COUNT
            && self.received_ranges.iter().all(is_covered)
            && spans.values().any(|span| span.first.sequence != span.last.sequence))
        .then(|| {
            [
                hash_numbers(&|span| span.first.sequence) & !1,
                hash_numbers(&get_next_number) | 1,
                hash_numbers(&|span| get_next_number(span).wrapping_add(span.last.counts.options_count)) | 1,
            ]
        })
    }

    /// Returns whether each range of `file` has the next number of a range whose numbers advance, and overlaps none.
    pub fn is_continued_by(&self, file: &Self) -> bool {
        file.received_ranges.iter().all(|new| {
            let ranges = || self.received_ranges.iter().filter(|range| range.domain == new.domain);
            ranges().any(|MessageRange { first, last, .. }| {
                let step = new.first.sequence.wrapping_sub(last.sequence);
                first.sequence != last.sequence
                    && [
                        last.counts.flow_count,
                        last.counts.flow_count + last.counts.options_count,
                    ]
                    .contains(&step)
            }) && !ranges().any(|range| range.first.precedes(new.last) && new.first.precedes(range.last))
        })
    }

    /// Takes the messages that `later`, which continues this list, has received.
    pub fn copy_messages(&mut self, later: &Self) {
        self.received_ranges.clone_from(&later.received_ranges);
        self.undated_messages.clone_from(&later.undated_messages);
    }

    /// Returns the messages on both sides of each gap between two ranges of `domain`.
    pub fn iter_gaps(&self, domain: u32, sequence: &SequenceTracker) -> impl Iterator<Item = [MessageSummary; 2]> {
        let ranges = (self.received_ranges.iter()).filter(move |range| range.domain == domain);
        ranges.clone().filter_map(move |MessageRange { last, .. }| {
            let starts = ranges.clone().map(|range| range.first);
            let next = (starts.filter(|next| last.precedes(*next) && last.time.unix_ms < next.time.unix_ms))
                .min_by_key(|next| (next.time.unix_ms, next.sequence.wrapping_sub(last.sequence)))?;
            Some([*last, next]).filter(|&bounds| !self.is_filled(domain, bounds, sequence))
        })
    }

    /// Returns the messages on both sides of the gap that lacks `message`.
    pub fn find_gap(
        &self,
        domain: u32,
        message: MessageSummary,
        sequence: &SequenceTracker,
    ) -> Option<[MessageSummary; 2]> {
        if self.contains_message(domain, message) {
            return None;
        }
        (self.iter_gaps(domain, sequence))
            .find(|[previous, next]| previous.precedes(message) && message.precedes(*next))
    }

    pub fn remove_withdrawn_times(&mut self, withdrawn_ms: &SequenceSet) {
        self.undated_messages.remove_times(withdrawn_ms);
        self.undecoded_files.remove_withdrawn_times(withdrawn_ms);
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
}
