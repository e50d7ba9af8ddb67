//! Lifts the mark of a sequence gap once a later file delivers its messages.
//!
//! Files come in any order and may repeat each other, so they fall into different sessions. The messages of all of
//! them are therefore listed here, by their sequence numbers and export times.

mod restarts;
mod undated_messages;
mod undecoded_files;

use crate::handover::MAX_TRANSITION_MS;
use crate::live_gaps::{LiveGap, LiveGaps};
use crate::message::ExportMessage;
use crate::sequence::{MessageSummary, SequenceGap, SequenceTracker};
use crate::{Defect, DefectKind, Output};
use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{DatedQuality, SequenceSet, SourceQuality, mix_words};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use undated_messages::UndatedMessages;
use undecoded_files::UndecodedFiles;

/// Of message ranges, and of gaps. Beyond it, gaps that mark the same intervals are merged, and else the oldest keeps its mark.
const MAX_ENTRY_COUNT: usize = 256;
/// A file that ends earlier than this before the live input is presumed to be followed by other files, in any format.
const MAX_BACKFILL_GAP_MS: u64 = 2 * INTERVAL_MS;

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
    #[serde(with = "splitpath_record::since_v4")]
    withdrawn_gaps: VecDeque<WithdrawnGap>,
    #[serde(with = "splitpath_record::since_v4")]
    pub live_gaps: LiveGaps,
    /// The messages of each file and session. The latest comes first.
    #[serde(with = "splitpath_record::since_v4")]
    file_ranges: VecDeque<MessageRange>,
    #[serde(with = "splitpath_record::since_v4")]
    pub undecoded_files: UndecodedFiles,
    /// The intervals in which different files have had the same records, so that two sequences can be of one router.
    #[serde(with = "splitpath_record::since_v4")]
    repeated_intervals: SequenceSet,
    #[serde(with = "splitpath_record::since_v5")]
    pub undated_messages: UndatedMessages,
}

/// A part of the mark of an unfilled gap that a withdrawal has removed.
#[derive(Clone, Serialize, Deserialize)]
struct WithdrawnGap {
    gap: MessageRange,
    time_ms: Range<u64>,
    /// A file that borders on the gap was sent again, and has restored the mark.
    is_marked: bool,
}

impl MessageRange {
    fn covers_range(&self, domain: u32, [first, last]: [MessageSummary; 2]) -> bool {
        self.domain == domain && self.first.precedes(first) && last.precedes(self.last)
    }

    fn has_same_bounds(&self, other: &Self) -> bool {
        self.covers_range(other.domain, [other.first, other.last])
            && other.covers_range(self.domain, [self.first, self.last])
    }

    fn report_mark(&self, DatedQuality { time_ms, quality }: DatedQuality, output: &mut dyn Output) {
        let state = if quality.is_retraction() {
            "have arrived"
        } else {
            "are still missing"
        };
        output.report_defect(&Defect {
            kind: DefectKind::Loss(&quality),
            cause: &format!(
                "the messages before sequence number {} of domain {} {state}",
                self.last.sequence, self.domain
            ),
            content: &[],
            time_ms: Some(time_ms),
        });
    }
}

impl WithdrawnGap {
    fn set_marked(&mut self, is_marked: bool, output: &mut dyn Output) {
        if std::mem::replace(&mut self.is_marked, is_marked) != is_marked {
            let mark = SourceQuality::new_mark();
            let quality = if is_marked { mark } else { mark.to_retraction() };
            let time_ms = self.time_ms.clone();
            self.gap.report_mark(DatedQuality { time_ms, quality }, output);
        }
    }
}

impl FileGaps {
    /// Returns the domain and the event times of each open gap.
    pub fn iter_marked_times(&self) -> impl Iterator<Item = (u32, Range<u64>)> {
        self.marked_gaps
            .iter()
            .map(|(gap, mark)| (gap.domain, mark.time_ms.clone()))
    }

    pub fn add_message(&mut self, domain: u32, message: MessageSummary, sequence: &SequenceTracker) {
        self.live_gaps.add_message(message);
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

    /// Returns the first export time from `from_ms` on at which `domain` has `sequence_count` ranges with disjoint
    /// numbers. Repeated messages of one router cannot give those.
    pub fn find_concurrency_start(&self, domain: u32, sequence_count: usize, from_ms: u64) -> Option<u64> {
        let mut ranges = Vec::from_iter(self.received_ranges.iter().filter(|range| range.domain == domain));
        ranges.retain(|range| range.first.sequence < range.last.sequence);
        ranges.sort_by_key(|range| range.last.sequence);
        let has_all_sequences = |time_ms: &u64| {
            let mut last_number = None;
            let concurrent = ranges.iter().filter(|MessageRange { first, last, .. }| {
                let is_counted =
                    (first.time.unix_ms..last.time.unix_ms).contains(time_ms) && last_number < Some(first.sequence);
                last_number = last_number.max(is_counted.then_some(last.sequence));
                is_counted
            });
            concurrent.count() >= sequence_count
        };
        let starts_ms = ranges.iter().map(|range| range.first.time.unix_ms.max(from_ms));
        starts_ms.filter(has_all_sequences).min()
    }

    /// Returns the ranges of `domain`. One that begins within another, because its file was repeated, is a part of that.
    /// With `requires_file_start`, it must begin exactly where a file of that range does.
    fn merge_repeated_ranges(&self, domain: u32, requires_file_start: bool) -> Vec<MessageRange> {
        let has_file_start = |earlier: &MessageRange, first: MessageSummary| {
            first.precedes(earlier.first)
                || self.file_ranges.iter().any(|file| {
                    file.last.sequence.wrapping_add(file.last.counts.flow_count) == first.sequence
                        && file.last.precedes(first)
                        && earlier.covers_range(file.domain, [file.first, file.last])
                })
        };
        let mut ranges = Vec::from_iter(self.received_ranges.iter().filter(|range| range.domain == domain));
        ranges.sort_by_key(|range| range.first.time.unix_ms);
        let mut merged = Vec::<MessageRange>::new();
        for range in ranges {
            let repeated = merged.iter_mut().find(|earlier| {
                earlier.covers_range(domain, [range.first; 2])
                    && (!requires_file_start || has_file_start(earlier, range.first))
            });
            match repeated {
                Some(earlier) if earlier.last.precedes(range.last) => earlier.last = range.last,
                Some(earlier) if range.last.precedes(earlier.last) => {}
                _ => merged.push(*range),
            }
        }
        merged
    }

    /// Returns the intervals in which `domain` has two ranges at once, and the whole ones in which those are certainly
    /// from two routers, because they end at about the same time with contradictory numbers.
    pub fn find_shared_intervals(&self, domain: u32) -> [SequenceSet; 2] {
        let [mut possible, mut certain] = <[SequenceSet; 2]>::default();
        // The range of a second router can begin within the numbers of the first, and must remain in `possible`.
        let ranges = self.merge_repeated_ranges(domain, true);
        for (index, left) in ranges.iter().enumerate() {
            for right in ranges[..index].iter().filter(|right| left.overlaps_times(right)) {
                let start_ms = left.first.time.unix_ms.max(right.first.time.unix_ms);
                let end_ms = left.last.time.unix_ms.min(right.last.time.unix_ms);
                possible.insert_range(start_ms / INTERVAL_MS..end_ms / INTERVAL_MS + 1);
            }
        }
        let ranges = self.merge_repeated_ranges(domain, false);
        for (index, left) in ranges.iter().enumerate() {
            for right in ranges[..index].iter().filter(|right| left.overlaps_times(right)) {
                let start_ms = left.first.time.unix_ms.max(right.first.time.unix_ms);
                let end_ms = left.last.time.unix_ms.min(right.last.time.unix_ms);
                if left.last.time.unix_ms.abs_diff(right.last.time.unix_ms) < INTERVAL_MS
                    && !left.last.precedes(right.last)
                    && !right.last.precedes(left.last)
                    && start_ms.div_ceil(INTERVAL_MS) < end_ms / INTERVAL_MS
                {
                    certain.insert_range(start_ms.div_ceil(INTERVAL_MS)..end_ms / INTERVAL_MS);
                }
            }
        }
        [possible, certain.difference(&self.repeated_intervals)]
    }

    pub fn add_repeated_times(&mut self, time_ms: &SequenceSet) {
        let intervals =
            (time_ms.ranges().iter()).map(|range| range.start / INTERVAL_MS..range.end.div_ceil(INTERVAL_MS));
        self.repeated_intervals =
            (self.repeated_intervals.union(&intervals.collect())).limit_range_count(MAX_ENTRY_COUNT);
    }

    pub fn contains_messages(&self, file: &Self) -> bool {
        (file.received_ranges.iter())
            .all(|new| (self.received_ranges.iter()).any(|range| range.covers_range(new.domain, [new.first, new.last])))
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

    pub fn contains_predecessor(&self, domain: u32, message: MessageSummary, sequence: &SequenceTracker) -> bool {
        (self.received_ranges.iter()).any(|range| {
            range.domain == domain && range.last.precedes(message) && sequence.is_consecutive(range.last, message)
        })
    }

    /// Takes the messages that `later`, which continues this list, has received.
    pub fn copy_messages(&mut self, later: &Self) {
        self.received_ranges.clone_from(&later.received_ranges);
        self.file_ranges.clone_from(&later.file_ranges);
        self.undated_messages.clone_from(&later.undated_messages);
        self.live_gaps.borders.clone_from(&later.live_gaps.borders);
    }

    /// Adds the ranges of `other` that overlap a known gap.
    pub fn add_missing_messages(&mut self, other: &Self) {
        for range in &other.received_ranges {
            if self.iter_known_gaps().any(|gap| {
                gap.domain == range.domain && gap.first.precedes(range.last) && range.first.precedes(gap.last)
            }) {
                self.received_ranges.truncate(MAX_ENTRY_COUNT - 1);
                self.received_ranges.push_back(*range);
            }
        }
    }

    fn iter_known_gaps(&self) -> impl Iterator<Item = &MessageRange> {
        let withdrawn = self.withdrawn_gaps.iter().map(|withdrawn| &withdrawn.gap);
        self.marked_gaps.iter().map(|(gap, _)| gap).chain(withdrawn)
    }

    /// Restores the withdrawn marks that `later` has restored.
    pub fn copy_restored_marks(&mut self, later: &Self, output: &mut dyn Output) {
        for own in &mut self.withdrawn_gaps {
            if (later.withdrawn_gaps.iter()).any(|other| other.is_marked && other.gap.has_same_bounds(&own.gap)) {
                own.set_marked(true, output);
            }
        }
    }

    /// Makes the marks final that `later` no longer lists.
    pub fn copy_final_marks(&mut self, later: &Self) {
        (self.marked_gaps).retain(|(own, _)| later.marked_gaps.iter().any(|(other, _)| other.has_same_bounds(own)));
    }

    /// Restores the withdrawn marks of the gaps that `message` borders on or lies in.
    pub fn restore_marks(&mut self, domain: u32, message: MessageSummary, output: &mut dyn Output) {
        for withdrawn in &mut self.withdrawn_gaps {
            let gap = withdrawn.gap;
            if gap.covers_range(domain, [message; 2])
                || gap.is_restart() && [gap.first.digest, gap.last.digest].contains(&message.digest)
            {
                withdrawn.set_marked(true, output);
            }
        }
    }

    /// Makes the marks final of the gaps in which `message` is missing. Returns whether there were any.
    pub fn finalize_marks(&mut self, domain: u32, message: MessageSummary) -> bool {
        let gap_count = self.marked_gaps.len();
        if !self.contains_message(domain, message) {
            (self.marked_gaps).retain(|(gap, _)| !gap.covers_range(domain, [message; 2]));
        }
        self.marked_gaps.len() < gap_count
    }

    /// Returns whether `bounds` lie in a gap that was marked before.
    pub fn is_known_gap(&self, domain: u32, bounds: [MessageSummary; 2]) -> bool {
        self.iter_known_gaps().any(|gap| gap.covers_range(domain, bounds))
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
            first.time.unix_ms < last.time.unix_ms
                && !sequence.is_consecutive(first, last)
                && !self.is_known_gap(domain, [first, last])
        };
        let mut previous = find_nearest(&|range| [range.last, latest.first]);
        if let Some(&end) = self.live_gaps.ends.get(&domain)
            && end.precedes(latest.first)
            && latest.first.time.unix_ms <= end.time.unix_ms + MAX_TRANSITION_MS
            && ranges
                .clone()
                .all(|range| range.last.time.unix_ms <= end.time.unix_ms || latest.first.precedes(range.first))
            && previous.is_none_or(|[first, last]| !sequence.is_consecutive(first, last))
        {
            previous = Some([end, latest.first]);
        }
        let live_gap = (self.live_gaps.starts.get(&domain))
            .filter(|start| {
                latest.last.precedes(**start) && start.time.unix_ms <= latest.last.time.unix_ms + MAX_BACKFILL_GAP_MS
            })
            .filter(|start| !self.reaches_live_start(domain, **start))
            .map(|&(mut start)| {
                // It has waited for its template. Its counts matter only if its number includes its own records.
                if start.counts.is_incomplete && !sequence.counts_own_records() {
                    (start.counts.is_incomplete, start.counts.flow_count) = (false, start.counts.flow_count.max(1));
                }
                [latest.last, start]
            });
        let nearest = [previous, find_nearest(&|range| [latest.last, range.first]).or(live_gap)];
        let gaps = nearest.into_iter().flatten().filter(is_new_gap);
        let describe_gap = |[first, last]: [MessageSummary; 2]| {
            let mut gap = sequence.describe_gap(first, last);
            // Some writers begin every file with 0, and their numbers do not give the distance to a live message.
            if latest.first.sequence == 0 && live_gap.is_some_and(|[_, start]| start.sequence == last.sequence) {
                (gap.quality.lost_records, gap.quality.lost_messages) = (0, 0);
            }
            gap
        };
        gaps.map(describe_gap).collect()
    }

    pub fn add_gap(&mut self, domain: u32, [first, last]: [MessageSummary; 2], mark: DatedQuality) {
        self.marked_gaps
            .push_front((MessageRange { domain, first, last }, mark));
        if self.marked_gaps.len() > MAX_ENTRY_COUNT {
            self.merge_gaps();
            self.marked_gaps.truncate(MAX_ENTRY_COUNT);
        }
    }

    /// Replaces the gaps of one sequence that mark the same intervals by one gap with the sum of their marks.
    fn merge_gaps(&mut self) {
        let mut merged = Vec::<(MessageRange, DatedQuality)>::new();
        let mut indexes = BTreeMap::<_, usize>::new();
        for (gap, mark) in self.marked_gaps.drain(..).rev() {
            let Range { start, end } = mark.time_ms;
            let key = (
                gap.domain,
                start / INTERVAL_MS,
                end.max(start + 1).div_ceil(INTERVAL_MS),
            );
            match indexes.get(&key).map(|&index| &mut merged[index]) {
                Some((earlier, sum)) if earlier.last.precedes(gap.first) && earlier.first.precedes(gap.last) => {
                    earlier.last = gap.last;
                    sum.quality += mark.quality;
                }
                _ => {
                    indexes.insert(key, merged.len());
                    merged.push((gap, mark));
                }
            }
        }
        self.marked_gaps.extend(merged.into_iter().rev());
    }

    /// Limits the marks to what 0.3.0 has made of them: only the ends of a long gap. Retracting its middle would cancel
    /// other marks there.
    pub fn limit_legacy_marks(&mut self) {
        for (gap, mark) in std::mem::take(&mut self.marked_gaps) {
            let ends_ms = Vec::from_iter(mark.iter_earlier_intervals());
            match &ends_ms[..] {
                [first_ms, last_ms] if first_ms.end < last_ms.start => {
                    let marked_ms = SequenceSet::from_iter([0..first_ms.end, last_ms.start..u64::MAX]);
                    self.marked_gaps
                        .extend(mark.select_parts(&marked_ms).map(|part| (gap, part)));
                }
                _ => self.marked_gaps.push_back((gap, mark)),
            }
        }
    }

    /// Removes `withdrawn_ms` from the marks. Their retractions would cancel other marks there.
    pub fn remove_withdrawn_gaps(&mut self, withdrawn_ms: &SequenceSet) {
        self.undated_messages.remove_times(withdrawn_ms);
        self.undecoded_files.remove_withdrawn_times(withdrawn_ms);
        let split_time = |time_ms: &Range<u64>| {
            let time_ms = SequenceSet::from(time_ms.clone());
            [time_ms.difference(withdrawn_ms), time_ms.intersection(withdrawn_ms)]
        };
        let create_parts = |gap, time_ms: SequenceSet, is_marked| {
            let ranges = time_ms.ranges().to_vec().into_iter();
            ranges.map(move |time_ms| WithdrawnGap {
                gap,
                time_ms,
                is_marked,
            })
        };
        for WithdrawnGap {
            gap,
            time_ms,
            is_marked,
        } in std::mem::take(&mut self.withdrawn_gaps)
        {
            let [kept_ms, removed_ms] = split_time(&time_ms);
            self.withdrawn_gaps
                .extend(create_parts(gap, kept_ms, is_marked).chain(create_parts(gap, removed_ms, false)));
        }
        for (gap, mark) in std::mem::take(&mut self.marked_gaps) {
            let [kept_ms, removed_ms] = split_time(&mark.time_ms);
            if removed_ms.is_empty() {
                self.marked_gaps.push_back((gap, mark));
                continue;
            }
            let parts = mark.select_parts(&kept_ms);
            self.marked_gaps.extend(parts.map(|part| (gap, part)));
            create_parts(gap, removed_ms, false).for_each(|part| self.withdrawn_gaps.push_front(part));
        }
        self.withdrawn_gaps.truncate(MAX_ENTRY_COUNT);
    }

    /// Returns whether consecutive messages lead from one bound of `gap` past the time of the other one, but not to its
    /// number. The bounds then belong to different numberings.
    fn is_disproved(&self, gap: &MessageRange) -> bool {
        self.reaches_live_start(gap.domain, gap.last)
            || self.received_ranges.iter().any(|range| {
                range.covers_range(gap.domain, [gap.first; 2]) && range.last.time.unix_ms > gap.last.time.unix_ms
                    || range.covers_range(gap.domain, [gap.last; 2])
                        && range.first.time.unix_ms < gap.first.time.unix_ms
            })
    }

    /// Returns whether `message` is the first live one of `domain`, and files cover its time with any numbers.
    fn reaches_live_start(&self, domain: u32, message: MessageSummary) -> bool {
        let export_ms = message.time.unix_ms;
        (self.live_gaps.starts.get(&domain))
            .is_some_and(|start| (start.sequence, start.time.unix_ms) == (message.sequence, export_ms))
            && (self.received_ranges.iter()).any(|range| {
                range.domain == domain && range.first.time.unix_ms < export_ms && export_ms <= range.last.time.unix_ms
            })
    }

    /// Returns the latest message of each domain, unless two of its sequences reach into that message's interval.
    pub fn iter_last_messages(&self) -> impl Iterator<Item = (u32, MessageSummary)> {
        self.list_domains().into_iter().filter_map(|domain| {
            let mut ends =
                (self.received_ranges.iter()).filter_map(|range| (range.domain == domain).then_some(range.last));
            let last = ends.clone().max_by_key(|end| (end.time.unix_ms, end.sequence))?;
            ends.all(|end| end.precedes(last) || end.time.unix_ms + INTERVAL_MS < last.time.unix_ms)
                .then_some((domain, last))
        })
    }

    pub fn retract_filled_gaps(&mut self, domain: u32, sequence: &SequenceTracker, output: &mut dyn Output) {
        let is_filled = |gaps: &Self, gap: &MessageRange| {
            gap.domain == domain && (gaps.is_filled(domain, [gap.first, gap.last], sequence) || gaps.is_disproved(gap))
        };
        let to_range = |LiveGap { domain, gap, .. }: &LiveGap| MessageRange {
            domain: *domain,
            first: gap.bounds[0],
            last: gap.bounds[1],
        };
        let mut live_gaps = std::mem::take(&mut self.live_gaps);
        for filled in live_gaps.take_filled_gaps(|listed| is_filled(self, &to_range(listed))) {
            let mut mark = filled.gap.to_mark();
            mark.quality = mark.quality.to_retraction();
            to_range(&filled).report_mark(mark, output);
        }
        self.live_gaps = live_gaps;
        self.retract_gaps(is_filled, output);
    }

    fn retract_gaps(&mut self, is_filled: impl Fn(&Self, &MessageRange) -> bool, output: &mut dyn Output) {
        for (gap, mut mark) in std::mem::take(&mut self.marked_gaps) {
            if is_filled(self, &gap) {
                mark.quality = mark.quality.to_retraction();
                gap.report_mark(mark, output);
            } else {
                self.marked_gaps.push_back((gap, mark));
            }
        }
        for mut withdrawn in std::mem::take(&mut self.withdrawn_gaps) {
            if is_filled(self, &withdrawn.gap) {
                withdrawn.set_marked(false, output);
            } else {
                self.withdrawn_gaps.push_back(withdrawn);
            }
        }
    }
}
