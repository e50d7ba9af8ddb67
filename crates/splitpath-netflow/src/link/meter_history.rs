//! Tracks the event times that the counted records of an interface pair span, and the dropped records in their gaps.
//!
//! A dropped record is a copy only if counted records span its end. Any other one stays listed until they do, until its
//! gap is assigned to its meter, or until the gap is reported as a pause. None of this depends on the order of the input.

use super::findings::LinkFindings;
use super::held_copies::HeldCopy;
use super::row_group::RowGroup;
use serde::{Deserialize, Serialize};
use splitpath_record::{Record, SequenceSet};
use std::collections::BTreeMap;
use std::ops::Range;

/// Two meters can stamp the same packet with times that differ by this much.
const MAX_TIME_DIFFERENCE_MS: u64 = 2000;
/// Two meters sample independently, so one of them can report a few records in a row by chance.
pub(super) const MIN_UNMATCHED_COUNT: u64 = 32;
const SLOT_MS: u64 = 5000;
/// A shorter gap is closed.
const MIN_GAP_MS: u64 = SLOT_MS;
/// Counted records that are less than this apart span the time between them.
pub(super) const MIN_PAUSE_MS: u64 = MIN_GAP_MS + 2 * MAX_TIME_DIFFERENCE_MS;
/// How much later than its other records the counted meter can export one, in addition to its longest duration.
const MAX_EXPORT_DELAY_MS: u64 = 5 * 60_000;
/// The counted meter was removed if only the other one reports for this long. It exceeds a usable active timeout.
pub(super) const METER_TIMEOUT_MS: u64 = 10 * 60_000;
/// The most that the time between two dropped records adds to the duration for which their meter has reported.
const MAX_STEP_MS: u64 = 60_000;
/// Further records are added to the preceding slot.
const MAX_SLOT_COUNT: usize = 1024;
const MAX_PAUSE_COUNT: usize = 64;
/// Bounds the size of a position.
const MAX_SUMMARY_GAP_COUNT: usize = 4;

fn join_ranges(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.min(right.start)..left.end.max(right.end)
}

/// The sum of dropped records. The counts are signed, because it can be the difference between two taps' sums.
#[derive(Clone, Serialize, Deserialize)]
struct DroppedTraffic {
    start_ms: u64,
    ends_ms: Range<u64>,
    record_count: i64,
    byte_count: i128,
    packet_count: i128,
    /// The greatest common divisor of the packet counts if the records are sampled, and otherwise 1.
    sampling_interval: u64,
}

fn compute_gcd(left: u64, right: u64) -> u64 {
    left.checked_rem(right)
        .map_or(left, |remainder| compute_gcd(right, remainder))
}

impl DroppedTraffic {
    fn from_record(record: &Record) -> Self {
        Self {
            start_ms: record.start_ms,
            ends_ms: record.end_ms..record.end_ms + 1,
            record_count: 1,
            byte_count: record.byte_count.into(),
            packet_count: record.packet_count.max(1).into(),
            sampling_interval: if record.is_estimate {
                record.packet_count.max(1)
            } else {
                1
            },
        }
    }

    /// `sign` is 1 or -1.
    fn add_traffic(&mut self, other: &Self, sign: i64) {
        self.start_ms = self.start_ms.min(other.start_ms);
        self.ends_ms = join_ranges(&self.ends_ms, &other.ends_ms);
        self.record_count += sign * other.record_count;
        self.byte_count += i128::from(sign) * other.byte_count;
        self.packet_count += i128::from(sign) * other.packet_count;
        self.sampling_interval = compute_gcd(self.sampling_interval, other.sampling_interval);
    }

    fn overlaps_range(&self, time_ms: &Range<u64>) -> bool {
        self.ends_ms.start < time_ms.end && time_ms.start < self.ends_ms.end
    }

    fn report_rejection(&self, findings: &mut LinkFindings) {
        let time_ms = self.start_ms..(self.ends_ms.end - 1).max(self.start_ms + 1);
        findings.add_dropped_records(time_ms, self.record_count.max(1) as u64, self.byte_count.max(0) as u128);
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct DroppedSlot {
    traffic: DroppedTraffic,
    held: Vec<HeldCopy>,
}

/// The part of a `MeterHistory` that another tap needs to continue it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct HistorySummary {
    counted_ms: SequenceSet,
    dropped: Vec<DroppedTraffic>,
    min_packet_count: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct MeterHistory {
    counted_ms: SequenceSet,
    /// The dropped records that end at any other time, by the number of their end's slot since the Unix epoch.
    slots: BTreeMap<u64, DroppedSlot>,
    /// For each gap, what the previous tap has dropped and `slots` lacks.
    inherited: Vec<DroppedTraffic>,
    /// The reported pauses. A record that is dropped there is rejected at once, as when its file is sent again.
    paused_ms: SequenceSet,
    /// The fewest packets of a counted record, which is at least its sampling interval.
    min_packet_count: Option<u64>,
    /// The size of the held copies.
    pub held_bytes: usize,
}

impl MeterHistory {
    pub fn get_counted_times(&self) -> &SequenceSet {
        &self.counted_ms
    }

    pub fn get_start_ms(&self) -> Option<u64> {
        Some(self.counted_ms.ranges().first()?.start)
    }

    /// Returns about the latest time that either meter has reported.
    pub fn get_end_ms(&self) -> u64 {
        let dropped_ms = self
            .slots
            .last_key_value()
            .map_or(0, |(_, slot)| slot.traffic.ends_ms.end);
        dropped_ms.max(self.counted_ms.union(&self.paused_ms).get_bounds().end)
    }

    /// Returns the gap before the range `index` of `counted_ms`. The last gap ends at `u64::MAX`.
    fn get_gap(&self, index: usize) -> Range<u64> {
        let ranges = self.counted_ms.ranges();
        ranges[..index].last().map_or(0, |range| range.end)..ranges.get(index).map_or(u64::MAX, |range| range.start)
    }

    #[inline(always)]
    fn count_ranges_until(&self, time_ms: u64) -> usize {
        self.counted_ms.ranges().partition_point(|range| range.start <= time_ms)
    }

    /// Returns `None` if counted records span `time_ms`.
    #[inline(always)]
    pub fn find_gap(&self, time_ms: u64) -> Option<Range<u64>> {
        Some(self.get_gap(self.count_ranges_until(time_ms))).filter(|gap| gap.contains(&time_ms))
    }

    /// Returns whether there is no pause, and one counted range has the starts of `group`, or with `includes_ends` all its times.
    #[inline]
    pub fn covers_group(&self, group: &RowGroup, includes_ends: bool) -> bool {
        let last_ms = if includes_ends {
            group.time_ms.end
        } else {
            group.max_start_ms
        };
        self.paused_ms.is_empty()
            && (self.counted_ms).find_first_missing(group.time_ms.start.saturating_sub(MAX_TIME_DIFFERENCE_MS))
                > last_ms
    }

    /// Returns whether it is time for `report_pauses`, because the counted times have reached another slot.
    #[inline(always)]
    pub fn add_counted_record(&mut self, time_ms: &Range<u64>, packet_count: u64, max_range_count: usize) -> bool {
        self.min_packet_count = Some(self.min_packet_count.unwrap_or(u64::MAX).min(packet_count.max(1)));
        let time_ms = time_ms.start.saturating_sub(MAX_TIME_DIFFERENCE_MS)..time_ms.end + MAX_TIME_DIFFERENCE_MS + 1;
        let (missing_ms, end_ms) = (self.counted_ms.find_first_missing(time_ms.start), time_ms.end);
        if missing_ms >= end_ms {
            return false;
        }
        let is_new_slot = missing_ms == time_ms.start || missing_ms / SLOT_MS < end_ms / SLOT_MS;
        if !self.paused_ms.is_empty() {
            self.paused_ms = self.paused_ms.difference(&time_ms.clone().into());
        }
        self.insert_counted_range(time_ms);
        if self.counted_ms.ranges().len() > max_range_count {
            // The gaps just before this record can still get dropped records.
            let end_index = self.count_ranges_until(end_ms);
            let recent_indexes = end_index.saturating_sub(max_range_count / 2)..end_index;
            let gaps = (1..self.counted_ms.ranges().len()).map(|index| (index, self.get_gap(index)));
            let closed = gaps.min_by_key(|(index, gap)| {
                let is_needed = recent_indexes.contains(index) || self.has_significant_traffic(gap);
                (is_needed, gap.end - gap.start)
            });
            self.insert_counted_range(closed.expect("max_range_count is positive").1);
        }
        is_new_slot
    }

    pub fn insert_counted_range(&mut self, time_ms: Range<u64>) {
        let is_short = |gap: &Range<u64>| gap.end - gap.start < MIN_GAP_MS;
        self.counted_ms.insert_range(time_ms.clone());
        let index = self.count_ranges_until(time_ms.start);
        for gap in [self.get_gap(index - 1), self.get_gap(index)]
            .into_iter()
            .filter(is_short)
        {
            self.counted_ms.insert_range(gap);
        }
        self.remove_matched(self.counted_ms.ranges()[self.count_ranges_until(time_ms.start) - 1].clone());
    }

    fn remove_matched(&mut self, counted_ms: Range<u64>) {
        self.take_dropped(&counted_ms, |traffic| {
            join_ranges(&traffic.ends_ms, &counted_ms) == counted_ms
        });
    }

    #[inline(always)]
    pub fn is_paused(&self, time_ms: u64) -> bool {
        self.paused_ms.contains(time_ms)
    }

    pub fn add_pauses(&mut self, time_ms: &SequenceSet) {
        self.paused_ms = self.paused_ms.union(time_ms).limit_range_count(MAX_PAUSE_COUNT);
    }

    /// Adds a record that ends in a gap. `is_followed` states that the previous tap has dropped it too.
    pub fn add_dropped_record(&mut self, record: &Record, is_held: bool, is_followed: bool) {
        let traffic = DroppedTraffic::from_record(record);
        if is_followed {
            subtract_traffic(&mut self.inherited, &traffic);
        }
        let mut number = record.end_ms / SLOT_MS;
        if self.slots.len() >= MAX_SLOT_COUNT {
            let nearest = self.slots.range(..=number).next_back().or(self.slots.first_key_value());
            number = nearest.map_or(number, |(number, _)| *number);
        }
        let slot = (self.slots.entry(number))
            .and_modify(|slot| slot.traffic.add_traffic(&traffic, 1))
            .or_insert(DroppedSlot {
                traffic,
                held: Vec::new(),
            });
        if is_held {
            self.held_bytes += slot.held.push_mut(HeldCopy::from_record(record)).get_memory_bytes();
        }
    }

    /// Adds dropped records of which only the sums are known.
    pub fn add_inherited_records(&mut self, time_ms: &Range<u64>, record_count: u64, byte_count: u128) {
        self.inherited.push(DroppedTraffic {
            start_ms: time_ms.start,
            ends_ms: time_ms.start..time_ms.end + 1,
            record_count: record_count as i64,
            byte_count: byte_count as i128,
            packet_count: record_count.into(),
            sampling_interval: 1,
        });
    }

    pub fn discard_held_copies(&mut self, time_ms: &Range<u64>) {
        for (_, slot) in self.slots.range_mut(get_slot_numbers(time_ms)) {
            self.held_bytes -= sum_memory_bytes(&std::mem::take(&mut slot.held));
        }
    }

    fn iter_dropped(&self, gap: &Range<u64>) -> impl Iterator<Item = &DroppedTraffic> {
        let own = self.slots.range(get_slot_numbers(gap)).map(|(_, slot)| &slot.traffic);
        own.chain(&self.inherited).filter(|traffic| traffic.overlaps_range(gap))
    }

    fn has_significant_traffic(&self, gap: &Range<u64>) -> bool {
        let packet_count: i128 = self.iter_dropped(gap).map(|traffic| traffic.packet_count).sum();
        // The interval can have risen since the smallest counted record.
        let sampling_interval = self
            .iter_dropped(gap)
            .map(|traffic| traffic.sampling_interval)
            .fold(0, compute_gcd);
        packet_count / i128::from(MIN_UNMATCHED_COUNT)
            >= self.min_packet_count.unwrap_or(1).max(sampling_interval).into()
    }

    fn take_dropped(
        &mut self,
        time_ms: &Range<u64>,
        is_selected: impl Fn(&DroppedTraffic) -> bool,
    ) -> Vec<DroppedSlot> {
        let is_taken = |traffic: &DroppedTraffic| traffic.overlaps_range(time_ms) && is_selected(traffic);
        let own = self
            .slots
            .extract_if(get_slot_numbers(time_ms), |_, slot| is_taken(&slot.traffic));
        let mut slots = Vec::from_iter(own.map(|(_, slot)| slot));
        self.held_bytes -= slots.iter().map(|slot| sum_memory_bytes(&slot.held)).sum::<usize>();
        let inherited = self.inherited.extract_if(.., |traffic| is_taken(traffic));
        slots.extend(inherited.map(|traffic| DroppedSlot {
            traffic,
            held: Vec::new(),
        }));
        slots
    }

    /// Returns the held records that lie in `gap`, whose meter is now counted there, and rejects the other dropped ones.
    pub fn restore_copies(&mut self, gap: &Range<u64>, findings: &mut LinkFindings) -> Vec<HeldCopy> {
        for traffic in self.inherited.clone() {
            // The two taps have decoded different records.
            self.discard_held_copies(&traffic.ends_ms);
        }
        let mut restored = Vec::new();
        for DroppedSlot { mut traffic, mut held } in self.take_dropped(gap, |_| true) {
            // Input can be piped in twice.
            held.sort_unstable();
            held.dedup();
            held.retain(|copy| copy.times_ms.iter().all(|time_ms| gap.contains(time_ms)));
            for copy in &held {
                traffic.add_traffic(&DroppedTraffic::from_record(&copy.to_record()), -1);
            }
            if traffic.record_count != 0 || traffic.byte_count != 0 {
                traffic.report_rejection(findings);
                self.add_pauses(&SequenceSet::from(traffic.ends_ms).widen_ranges(MIN_PAUSE_MS));
            }
            restored.append(&mut held);
        }
        restored
    }

    /// Rejects the dropped records that can no longer get their originals, now that the counted meter, whose longest
    /// record lasts `max_duration_ms`, has reached `now_ms`.
    pub fn report_pauses(&mut self, now_ms: u64, max_duration_ms: u64, findings: &mut LinkFindings) {
        if self.slots.is_empty() && self.inherited.is_empty() {
            return;
        }
        for index in 0..=self.counted_ms.ranges().len() {
            let gap = self.get_gap(index);
            let is_due = gap.end.saturating_add(max_duration_ms + MAX_EXPORT_DELAY_MS) < now_ms;
            if !findings.missing_files.contains_time(gap.start.midpoint(gap.end))
                && let Some(pause_ms) = self.find_pause(&gap, is_due, max_duration_ms)
            {
                for slot in self.take_dropped(&gap, |_| true) {
                    slot.traffic.report_rejection(findings);
                }
                for range in pause_ms.ranges() {
                    findings.add_mark(range.clone());
                }
                self.add_pauses(&pause_ms);
            } else if is_due {
                self.discard_held_copies(&gap);
                if self.slots.len() > MAX_SLOT_COUNT / 2 && !self.has_significant_traffic(&gap) {
                    self.take_dropped(&gap, |_| true);
                }
            }
        }
    }

    /// Returns the time in which the counted meter has paused, if the dropped records of `gap` show one. They can
    /// also be copies that lead or lag the originals in a missing file or message, which has its own mark.
    fn find_pause(&self, gap: &Range<u64>, is_due: bool, max_duration_ms: u64) -> Option<SequenceSet> {
        let mut ends_ms = SequenceSet::from_iter(self.iter_dropped(gap).map(|traffic| traffic.ends_ms.clone()));
        if ends_ms.is_empty() {
            return None;
        }
        let gap_ms = SequenceSet::from(gap.clone());
        let reported_ms = gap_ms.intersection(&self.paused_ms);
        if reported_ms.is_empty() && !self.has_significant_traffic(gap) {
            return None;
        }
        ends_ms = ends_ms.union(&reported_ms);
        let silences_ms = gap_ms.difference(&ends_ms.widen_ranges(SLOT_MS / 2));
        let is_short = |silence: &Range<u64>| silence.end - silence.start <= (gap.end - gap.start) / 2;
        let max_lag_ms = max_duration_ms + if is_due { MAX_EXPORT_DELAY_MS } else { METER_TIMEOUT_MS };
        let spanned_ms = ends_ms.widen_ranges(MAX_STEP_MS / 2);
        let pause_ms = if is_due && silences_ms.ranges().iter().all(is_short) {
            gap_ms
        } else if spanned_ms.len() > max_lag_ms + MAX_STEP_MS {
            spanned_ms.intersection(&gap_ms)
        } else {
            return None;
        };
        Some(pause_ms.widen_ranges(MAX_TIME_DIFFERENCE_MS))
    }

    /// Keeps the last two gaps, which can still get dropped records, and those that may be pauses.
    pub fn create_summary(&self) -> HistorySummary {
        let gaps = (0..=self.counted_ms.ranges().len())
            .rev()
            .map(|index| self.get_gap(index));
        let gaps = gaps
            .enumerate()
            .filter(|(age, gap)| *age < 2 || self.has_significant_traffic(gap));
        let gaps_ms = SequenceSet::from_iter(gaps.map(|(_, gap)| gap).take(MAX_SUMMARY_GAP_COUNT));
        let sum_traffic = |gap: &Range<u64>| {
            let mut dropped = self.iter_dropped(gap);
            let mut sum = dropped.next()?.clone();
            dropped.for_each(|traffic| sum.add_traffic(traffic, 1));
            sum.ends_ms = sum.ends_ms.start.max(gap.start)..sum.ends_ms.end.min(gap.end);
            Some(sum)
        };
        HistorySummary {
            counted_ms: SequenceSet::from(0..u64::MAX).difference(&gaps_ms),
            dropped: gaps_ms.ranges().iter().filter_map(sum_traffic).collect(),
            min_packet_count: self.min_packet_count,
        }
    }

    /// Continues the history of the previous tap. Keeps the held copies that it has neither matched nor reported.
    pub fn apply_summary(&mut self, summary: &HistorySummary) {
        for range in summary.counted_ms.ranges() {
            self.remove_matched(range.clone());
        }
        self.counted_ms = summary.counted_ms.clone();
        self.inherited = summary.dropped.clone();
        self.min_packet_count = summary.min_packet_count;
        for slot in self.slots.values() {
            subtract_traffic(&mut self.inherited, &slot.traffic);
        }
    }
}

fn get_slot_numbers(time_ms: &Range<u64>) -> Range<u64> {
    time_ms.start / SLOT_MS..time_ms.end.div_ceil(SLOT_MS)
}

fn sum_memory_bytes(copies: &[HeldCopy]) -> usize {
    copies.iter().map(HeldCopy::get_memory_bytes).sum()
}

fn subtract_traffic(sums: &mut Vec<DroppedTraffic>, traffic: &DroppedTraffic) {
    sums.retain_mut(|sum| {
        if traffic.overlaps_range(&sum.ends_ms) {
            sum.add_traffic(traffic, -1);
        }
        sum.record_count != 0 || sum.byte_count != 0
    });
}
