//! What a tap could not count exactly, and the event times that it concerns.

use crate::SequenceSet;
use crate::time::{DAY_MS, INTERVAL_MS, MAX_TIME_MS, MIN_TIME_MS, SLICE_MS, align_down};
use crate::{BlockInfo, Record};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// A `DatedQuality` marks the intervals within this distance of either end of its range, which bounds the work per row.
const MAX_MARKED_DISTANCE_MS: u64 = 31 * DAY_MS;
/// The ends of a longer loss were dated before and after a clock was set, so the time between them has not elapsed.
pub const MAX_LOSS_DURATION_MS: u64 = 366 * DAY_MS;
/// Further ranges of one batch are merged with the last one.
const MAX_BATCH_RANGE_COUNT: usize = 1 << 14;
/// Smaller records are not checked against the upper bounds, so that the check costs two comparisons per record.
pub(crate) const MIN_OVERSIZED_BYTES: u64 = 1 << 24;
/// An IPv4 header.
pub(crate) const MIN_PACKET_BYTES: u64 = 20;
/// Twice the largest packet that segmentation offload presents to a probe (Linux BIG TCP).
const MAX_PACKET_BYTES: u128 = 1 << 20;
/// 10 Tbit/s, several times the fastest Ethernet port.
const MAX_FLOW_BYTES_PER_MS: u128 = 1_250_000_000;

/// Returns whether `byte_count` cannot count `packet_count` whole IP packets. A piece of a record that was cut at an
/// interval boundary can have one packet with any share of its bytes.
#[inline(always)]
pub fn is_below_ip_size(byte_count: u64, packet_count: u64) -> bool {
    byte_count < packet_count.saturating_mul(MIN_PACKET_BYTES) && (packet_count > 1 || byte_count == 0)
}

/// Returns false for nearly all records that are real.
#[inline(always)]
pub(crate) fn may_be_impossible(byte_count: u64, packet_count: u64) -> bool {
    (byte_count >= MIN_OVERSIZED_BYTES) | is_below_ip_size(byte_count, packet_count)
}

/// An estimate can count only the payload, so it has no lower bound.
fn is_impossible(record: &Record) -> bool {
    // Exporters round times to whole seconds.
    let duration_ms = u128::from(record.end_ms - record.start_ms) + 1000;
    let byte_count = u128::from(record.byte_count);
    let packet_count = u128::from(record.packet_count);
    let is_oversized = byte_count > duration_ms * MAX_FLOW_BYTES_PER_MS
        || (packet_count > 0 && byte_count > packet_count * MAX_PACKET_BYTES);
    is_oversized && record.byte_count >= MIN_OVERSIZED_BYTES
        || is_below_ip_size(record.byte_count, record.packet_count) && !record.is_estimate
}

/// Counters of input that a tap could not count exactly. Of two cumulative values, the greater is the later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SourceQuality {
    pub rejected_records: u64,
    /// The `bytes` values of the rejected records, where readable.
    pub rejected_bytes: u128,
    /// Gaps in the sequence numbers, also those that were filled later.
    pub sequence_gaps: u64,
    pub undecodable_sets: u64,
    pub socket_drops: u64,
    /// Steps of the tap's clock. Each holds the watermark until the clock returns or the tap restarts.
    pub clock_steps: u64,
    /// Counted bytes that are not exact. A source leaves this 0 and sets `Record::is_estimate`.
    pub estimated_bytes: u128,
    /// Periods in which no tap listened, without proof that the exporters sent nothing.
    pub listening_gaps: u64,
    /// The size of the sequence gaps, where sequence numbers count messages (NetFlow v9).
    pub lost_messages: u64,
    /// The size of the sequence gaps, where they count records, plus the records that exporters report as not sent.
    pub lost_records: u64,
    /// Packets that exporters report as not metered or not sent.
    pub lost_packets: u128,
    /// Bytes that exporters report as not metered or not sent.
    pub lost_bytes: u128,
    /// Bytes of records on no mapped interface. They are not saved, and are no loss.
    pub filtered_bytes: u128,
    /// Counted records whose size or rate cannot be real. A source leaves this 0.
    pub impossible_records: u64,
    /// The bytes of those records.
    pub impossible_bytes: u128,
    /// Each loss adds 1 in every interval that the lost input can belong to. A source sets this to 1 if it may retract
    /// the loss, if no other counter describes it, or if the proof cannot find the sequence or listening gap.
    pub loss_marks: u64,
}

/// Returns the `SourceQuality` in which each counter is `$result` of that counter in `$first` and in `$second`.
macro_rules! combine_counters {
    ($first:expr, $second:expr, |$left:pat_param, $right:pat_param| $result:expr) => {
        combine_counters!($first, $second, |$left, $right| $result;
            rejected_records rejected_bytes sequence_gaps undecodable_sets socket_drops clock_steps estimated_bytes
            listening_gaps lost_messages lost_records lost_packets lost_bytes filtered_bytes impossible_records
            impossible_bytes loss_marks)
    };
    ($first:expr, $second:expr, |$left:pat_param, $right:pat_param| $result:expr; $($field:ident)*) => {
        SourceQuality { $($field: { let [$left, $right] = [$first.$field, $second.$field]; $result }),* }
    };
}

impl SourceQuality {
    /// Returns a retractable loss of unknown size.
    pub fn new_mark() -> Self {
        Self {
            loss_marks: 1,
            ..Self::default()
        }
    }

    /// Returns the counters that cancel this loss, if it was reported with `loss_marks` 1 for the same intervals.
    /// They are negative in two's complement, so that every sum of counters applies them.
    pub fn to_retraction(self) -> Self {
        combine_counters!(self, self, |count, _| count.wrapping_neg())
    }

    pub fn is_retraction(&self) -> bool {
        self.loss_marks.cast_signed() < 0
    }

    /// Returns a sum without the retractions whose losses a withdrawal has removed.
    pub fn without_retractions(self) -> Self {
        combine_counters!(self, self, |count, _| count.cast_signed().max(0).cast_unsigned())
    }

    /// Whether this only counts sequence or listening gaps. The proof decides whether their intervals are partial.
    pub fn is_gap_count(&self) -> bool {
        (self.sequence_gaps > 0 || self.listening_gaps > 0) && self.loss_marks == 0
    }

    /// Returns the sum of an interval without the counters of its gaps, unless it has a mark.
    pub fn without_unmarked_gaps(self) -> Self {
        match self.is_gap_count() {
            true => Self {
                sequence_gaps: 0,
                listening_gaps: 0,
                lost_messages: 0,
                lost_records: 0,
                ..self
            },
            false => self,
        }
    }

    /// Whether input was lost or rejected.
    pub fn has_loss(&self) -> bool {
        self.to_losses() != Self::default()
    }

    /// Returns only the counters of lost or rejected input.
    pub fn to_losses(self) -> Self {
        Self {
            clock_steps: 0,
            estimated_bytes: 0,
            filtered_bytes: 0,
            impossible_records: 0,
            impossible_bytes: 0,
            ..self
        }
    }
}

/// Wraps, since a retraction has negative counters.
impl std::ops::AddAssign for SourceQuality {
    fn add_assign(&mut self, other: Self) {
        *self = combine_counters!(self, other, |left, right| left.wrapping_add(right));
    }
}

/// Saturates, since the hours of an earlier release have no exact counters per interval.
impl std::ops::SubAssign for SourceQuality {
    fn sub_assign(&mut self, other: Self) {
        *self = combine_counters!(self, other, |left, right| left.saturating_sub(right));
    }
}

impl std::iter::Sum for SourceQuality {
    fn sum<I: Iterator<Item = Self>>(qualities: I) -> Self {
        let mut total = Self::default();
        qualities.for_each(|quality| total += quality);
        total
    }
}

/// Quality counters with the event times that the input concerned can belong to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatedQuality {
    /// One or more whole slices.
    pub time_ms: Range<u64>,
    pub quality: SourceQuality,
}

impl DatedQuality {
    /// Returns the parts of a mark or retraction in `selected_ms`. The other counters belong to its last slice.
    pub fn select_parts(&self, selected_ms: &SequenceSet) -> impl Iterator<Item = Self> {
        let mark = self.get_mark();
        let parts_ms = selected_ms.intersection(&self.time_ms.clone().into()).ranges().to_vec();
        parts_ms.into_iter().map(move |time_ms| Self {
            quality: if time_ms.end == self.time_ms.end {
                self.quality
            } else {
                mark
            },
            time_ms,
        })
    }

    /// If this loss is too long for one row to mark its middle, removes its first intervals and returns their mark.
    fn split_off_prefix(&mut self) -> Option<Self> {
        let Range { start, end } = self.time_ms;
        let prefix_end_ms = align_down(start, INTERVAL_MS) + MAX_MARKED_DISTANCE_MS;
        let has_unmarked_middle = prefix_end_ms + MAX_MARKED_DISTANCE_MS < end && self.quality.has_loss();
        (has_unmarked_middle && end - start <= MAX_LOSS_DURATION_MS).then(|| {
            self.time_ms.start = prefix_end_ms;
            Self {
                time_ms: start..prefix_end_ms,
                quality: self.get_mark(),
            }
        })
    }

    /// Returns what this adds to each slice. The last slice of `time_ms` gets the counters, and a loss marks the last
    /// slice in each interval, which is the one least likely to be processed already.
    pub fn iter_slices(&self) -> impl Iterator<Item = (u64, SourceQuality)> {
        let mark = self.get_mark();
        self.iter_earlier_intervals()
            .flat_map(|time_ms| time_ms.step_by(INTERVAL_MS as usize))
            .map(move |interval_ms| (interval_ms + INTERVAL_MS - SLICE_MS, mark))
            .chain(self.iter_last_slice())
    }

    /// Returns what a loss adds to each interval that it marks.
    pub fn get_mark(&self) -> SourceQuality {
        SourceQuality {
            loss_marks: self.quality.loss_marks.max(1),
            ..SourceQuality::default()
        }
    }

    /// Returns the ranges of whole intervals that a loss marks before the interval of its last slice.
    pub fn iter_earlier_intervals(&self) -> impl Iterator<Item = Range<u64>> {
        let start_ms = align_down(self.time_ms.start, INTERVAL_MS);
        let end_ms = align_down(self.time_ms.end - SLICE_MS, INTERVAL_MS);
        let prefix_end_ms = end_ms.min(start_ms + MAX_MARKED_DISTANCE_MS);
        let suffix_start_ms = align_down(self.time_ms.end.saturating_sub(MAX_MARKED_DISTANCE_MS), INTERVAL_MS);
        [start_ms..prefix_end_ms, suffix_start_ms.max(prefix_end_ms)..end_ms]
            .into_iter()
            .filter(|time_ms| !time_ms.is_empty() && self.quality.has_loss())
    }

    /// Returns what this adds to the last slice of `time_ms`: the mark of a loss, and the counters.
    pub fn iter_last_slice(&self) -> impl Iterator<Item = (u64, SourceQuality)> {
        let counters = SourceQuality {
            loss_marks: 0,
            ..self.quality
        };
        let mark = self.quality.has_loss().then(|| self.get_mark());
        (mark.into_iter().chain([counters])).map(|quality| (self.time_ms.end - SLICE_MS, quality))
    }
}

/// Appends the marks and retractions to `changes` after which the whole intervals `new_ms` are marked instead of `old_ms`.
pub fn append_mark_changes(old_ms: &SequenceSet, new_ms: &SequenceSet, changes: &mut Vec<DatedQuality>) {
    let mark = SourceQuality::new_mark();
    for (changed_ms, quality) in [
        (new_ms.difference(old_ms), mark),
        (old_ms.difference(new_ms), mark.to_retraction()),
    ] {
        // A row leaves out the middle of a very long range, so its retraction could differ from its marks.
        for time_ms in changed_ms.ranges() {
            changes.extend(time_ms.clone().step_by(DAY_MS as usize).map(|start_ms| DatedQuality {
                time_ms: start_ms..time_ms.end.min(start_ms + DAY_MS),
                quality,
            }));
        }
    }
}

/// The quality counters of the batch under construction.
#[derive(Default)]
pub(crate) struct BatchQuality {
    /// By the start and end of the time range, and whether they are retractable. The others of a range share one mark.
    dated: BTreeMap<(u64, u64, bool), SourceQuality>,
    pub retractions: Vec<DatedQuality>,
    /// See `SourceQuality::is_gap_count`. By the end of their slice.
    gap_counts: BTreeMap<u64, SourceQuality>,
    /// Waits for a batch with a watermark or a record, which gives it a time.
    undated: SourceQuality,
    /// The slices of the largest group in the latest batch that has records, until the watermark passes them.
    recent_time_ms: Range<u64>,
    /// That of the previous batch.
    watermark_ms: u64,
    /// All counters of the tap so far, including those that have no time yet.
    pub cumulative: SourceQuality,
}

impl BatchQuality {
    pub fn new(cumulative: SourceQuality) -> Self {
        Self {
            cumulative,
            ..Self::default()
        }
    }

    pub fn list_mark_changes(&self) -> impl Iterator<Item = DatedQuality> {
        let marks = self
            .dated
            .iter()
            .filter_map(|(&(start_ms, end_ms, is_retractable), &quality)| {
                is_retractable.then_some(DatedQuality {
                    time_ms: start_ms..end_ms,
                    quality,
                })
            });
        marks.chain(self.retractions.iter().cloned())
    }

    pub fn add_undated(&mut self, quality: SourceQuality) {
        self.cumulative += quality;
        self.undated += quality;
    }

    pub fn add_dated(&mut self, time_ms: Range<u64>, quality: SourceQuality) {
        if !quality.is_retraction() {
            self.cumulative += quality;
        }
        let time_ms = align_to_slices(time_ms);
        if quality.is_gap_count() {
            return *self.gap_counts.entry(time_ms.end).or_default() += quality;
        }
        let mut row = DatedQuality { time_ms, quality };
        while let Some(prefix) = row.split_off_prefix() {
            self.add_row(prefix);
        }
        self.add_row(row);
    }

    fn add_row(&mut self, row: DatedQuality) {
        if !row.quality.is_retraction() {
            self.insert_range(row.time_ms, row.quality);
        } else if self.retractions.len() < MAX_BATCH_RANGE_COUNT {
            self.retractions.push(row);
        }
    }

    fn insert_range(&mut self, time_ms: Range<u64>, mut quality: SourceQuality) {
        if quality == SourceQuality::default() {
            return;
        }
        let time_ms = align_to_slices(time_ms);
        let mut key = (time_ms.start, time_ms.end, quality.loss_marks > 0);
        if self.dated.len() >= MAX_BATCH_RANGE_COUNT
            && !self.dated.contains_key(&key)
            && let Some((last_key, last_quality)) = self.dated.pop_last()
        {
            key = (key.0.min(last_key.0), key.1.max(last_key.1), false);
            quality += last_quality;
            // One mark remains after all retractions.
            quality.loss_marks += u64::from(quality.loss_marks > 0);
        }
        *self.dated.entry(key).or_default() += quality;
    }

    /// Counts `piece` if it is a part of a `record` that cannot be real.
    #[inline(always)]
    pub fn check_piece(&mut self, record: &Record, piece: &Record) {
        if may_be_impossible(record.byte_count, record.packet_count) && is_impossible(record) {
            let quality = SourceQuality {
                impossible_records: 1,
                impossible_bytes: piece.byte_count.into(),
                ..SourceQuality::default()
            };
            self.add_dated(piece.start_ms..piece.start_ms, quality);
        }
    }

    /// Undoes the calls of `check_piece` for the current batch.
    pub fn remove_impossible_records(&mut self) {
        self.dated.retain(|_, quality| {
            self.cumulative.impossible_records -= std::mem::take(&mut quality.impossible_records);
            self.cumulative.impossible_bytes -= std::mem::take(&mut quality.impossible_bytes);
            *quality != SourceQuality::default()
        });
    }

    /// Returns the counters of the batch that has `blocks`. The input has reached `watermark_ms`.
    pub fn finish_batch(&mut self, blocks: &[BlockInfo], watermark_ms: u64) -> Vec<DatedQuality> {
        // The error of an impossible record has no bound.
        let impossible = self.dated.iter().filter(|(_, quality)| quality.impossible_records > 0);
        for time_ms in Vec::from_iter(impossible.map(|(&(start_ms, end_ms, _), _)| start_ms..end_ms)) {
            self.add_dated(time_ms, SourceQuality::new_mark());
        }
        // Input without a time belongs near its neighbours.
        let mut groups_ms = list_block_groups(blocks);
        let time_ms = match groups_ms.pop() {
            Some(largest_ms) => {
                self.recent_time_ms = largest_ms;
                self.recent_time_ms.clone()
            }
            _ if self.recent_time_ms.is_empty() => watermark_ms..watermark_ms,
            _ if (self.watermark_ms + 1..=watermark_ms).contains(&self.recent_time_ms.end) => {
                std::mem::take(&mut self.recent_time_ms)
            }
            _ => self.recent_time_ms.clone(),
        };
        if self.undated.has_loss() {
            (groups_ms.into_iter()).for_each(|time_ms| self.insert_range(time_ms, SourceQuality::new_mark()));
        }
        // After records that are behind the watermark, the input can have either time.
        if blocks.is_empty() && !time_ms.is_empty() && time_ms.end <= watermark_ms && self.undated.has_loss() {
            self.insert_range(watermark_ms..watermark_ms, SourceQuality::new_mark());
        }
        self.watermark_ms = watermark_ms;
        if time_ms.start > 0 {
            let quality = std::mem::take(&mut self.undated);
            self.insert_range(time_ms, quality);
        }
        let create_entry = |((start_ms, end_ms, _), quality)| DatedQuality {
            time_ms: start_ms..end_ms,
            quality,
        };
        let entries = std::mem::take(&mut self.dated).into_iter().map(create_entry);
        // Each row with a loss adds a mark, so a second row cancels that.
        let mark = SourceQuality::new_mark();
        let gap_entries = std::mem::take(&mut self.gap_counts)
            .into_iter()
            .flat_map(|(end_ms, quality)| {
                [
                    SourceQuality {
                        loss_marks: 1,
                        ..quality
                    },
                    mark.to_retraction(),
                ]
                .map(|quality| DatedQuality {
                    time_ms: end_ms - SLICE_MS..end_ms,
                    quality,
                })
            });
        entries.chain(gap_entries).chain(self.retractions.drain(..)).collect()
    }
}

/// Returns the times of the groups of `blocks` that are over `MAX_MARKED_DISTANCE_MS` apart, in ascending order of their
/// record counts. A shorter silence can be the time of the undated input itself.
fn list_block_groups(blocks: &[BlockInfo]) -> Vec<Range<u64>> {
    let mut groups = Vec::from_iter(
        blocks.chunk_by(|left, right| right.slice_start_ms <= left.slice_start_ms + MAX_MARKED_DISTANCE_MS),
    );
    groups.sort_by_cached_key(|group| group.iter().map(|block| u64::from(block.record_count)).sum::<u64>());
    let get_time_ms = |group: &[BlockInfo]| group[0].slice_start_ms..group[group.len() - 1].slice_start_ms + SLICE_MS;
    groups.into_iter().map(get_time_ms).collect()
}

/// Returns the valid slices that `time_ms` overlaps, and at least one.
fn align_to_slices(time_ms: Range<u64>) -> Range<u64> {
    let start_ms = align_down(time_ms.start.clamp(MIN_TIME_MS, MAX_TIME_MS - 1), SLICE_MS);
    start_ms..time_ms.end.clamp(start_ms + 1, MAX_TIME_MS).next_multiple_of(SLICE_MS)
}
