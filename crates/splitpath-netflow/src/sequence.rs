//! Reads sequence numbers: tells loss from reordering, duplicates and restarts.

use crate::message::{ExportMessage, ExportTime, IPFIX_VERSION};
use serde::{Deserialize, Serialize};
pub(crate) use splitpath_record::ContentDigest;
use splitpath_record::{Numbering, SourceQuality, mix_words};
use std::ops::Range;
use twox_hash::XxHash3_64;

/// How long a gap stays open for reordered messages.
const REORDER_TIMEOUT_MS: u64 = 2000;
/// With more open gaps than this, the oldest is reported at once.
const MAX_OPEN_GAP_COUNT: usize = 64;
/// A larger step forward is a new numbering, not a loss.
const MAX_GAP_LENGTH: u32 = 1 << 27;
/// A step back to a number below this is the start of a new numbering.
const MAX_INITIAL_SEQUENCE: u32 = 1 << 16;
/// The largest step back that reordering explains within one second of export time.
const MAX_REORDER_DISTANCE: u32 = 4096;
/// No observation domain exports this many records or messages.
const MAX_NUMBERS_PER_SECOND: u64 = 1 << 21;
/// An exporter that restarts is silent for at least this long, unless its new numbers show the restart.
const MIN_RESTART_SILENCE_MS: u64 = 30_000;
/// After this many consecutive messages from before the expected number, they are the new numbering.
const MAX_OUT_OF_SEQUENCE_COUNT: u8 = 64;

/// An IPFIX exporter has a numbering of its own after this many steps that fit only that.
const MIN_NUMBERING_SCORE: u8 = 8;
const MAX_OTHER_BOOT_COUNT: usize = 3;
const MAX_STANDARD_SCORE: i8 = 8;

/// The data records of one message.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RecordCounts {
    pub flow_count: u32,
    pub options_count: u32,
    /// A set was not decoded, so the counts are too low.
    pub is_incomplete: bool,
    #[serde(with = "splitpath_record::since_v4")]
    pub template_count: u32,
}

impl std::ops::AddAssign for RecordCounts {
    fn add_assign(&mut self, other: Self) {
        self.flow_count += other.flow_count;
        self.options_count += other.options_count;
        self.template_count += other.template_count;
        self.is_incomplete |= other.is_incomplete;
    }
}

impl RecordCounts {
    /// Exporters differ in whether they count options records.
    fn is_step(self, step: u32) -> bool {
        step == self.flow_count || step == self.flow_count + self.options_count
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MessageSummary {
    pub sequence: u32,
    pub counts: RecordCounts,
    pub time: ExportTime,
    /// Zero if it comes from a position, or from the state of an earlier release.
    #[serde(with = "splitpath_record::since_v4")]
    pub digest: ContentDigest,
}

/// Covers the sets, the domain, the number and the export time of `message`.
pub(crate) fn digest_content(message: &ExportMessage) -> ContentDigest {
    let seed = mix_words(
        u64::from(message.domain) << 32 | u64::from(message.sequence),
        message.time.unix_ms,
    );
    let [digest @ .., _, _] = mix_words(seed, XxHash3_64::oneshot(message.body)).to_le_bytes();
    digest
}

impl MessageSummary {
    /// Returns whether `other` is this message or a later one of its sequence.
    pub fn precedes(self, other: Self) -> bool {
        let is_ordered = match other.sequence.wrapping_sub(self.sequence) {
            // An IPFIX message without records has the number of the next one or, with `own-records`, the previous one.
            0 => self.counts.flow_count <= other.counts.flow_count || self.time.unix_ms < other.time.unix_ms,
            step => step < MAX_GAP_LENGTH,
        };
        is_ordered && self.time.unix_ms <= other.time.unix_ms
    }
}

/// Consecutive messages after a gap.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct MessageSpan {
    first: MessageSummary,
    last: MessageSummary,
    /// When the gap was first seen.
    received_ms: u64,
    message_count: u64,
}

/// What a message says about the exporter's state since its previous message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Discontinuity {
    /// So much is missing that a restart cannot be excluded.
    LongSilence,
    /// The uptime or the sequence numbers begin again.
    Restart,
}

/// Messages that did not arrive.
pub(crate) struct SequenceGap {
    pub quality: SourceQuality,
    pub cause: String,
    /// The messages on both sides.
    pub bounds: [MessageSummary; 2],
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SequenceTracker {
    version: u16,
    /// The last message before which no gap is open.
    settled: Option<MessageSummary>,
    /// The later messages, in sequence order. A gap precedes each span.
    spans: Vec<MessageSpan>,
    /// Above 0 if IPFIX numbers count the earlier records, as the standard says. Below 0 if they include the message's
    /// own records, as softflowd's do.
    standard_score: i8,
    out_of_sequence_count: u8,
    /// The number of latest steps that only counting messages, or only counting template records too, explains.
    #[serde(with = "splitpath_record::since_v4")]
    numbering_scores: [u8; 2],
    /// A message with records has had another number than its predecessor.
    #[serde(with = "splitpath_record::since_v4")]
    is_counting: bool,
    /// The latest step after options records has not counted them.
    #[serde(with = "splitpath_record::since_v5")]
    omits_options: bool,
    /// The latest step after flow records was 0.
    #[serde(with = "splitpath_record::since_v5")]
    is_constant: bool,
    /// That of the exporter's profile at the latest message. It overrides the scores.
    #[serde(with = "splitpath_record::since_v5")]
    pub declared_numbering: Option<Numbering>,
    /// One time for each earlier boot time of messages with consecutive numbers, the latest first. The templates, the
    /// options and the data of one exporter can each have an uptime of their own.
    #[serde(with = "splitpath_record::since_v5")]
    other_boot_times: Vec<ExportTime>,
    /// The end of the range of the newest message, if a numbering that proved wrong has put it after that message's numbers.
    #[serde(with = "splitpath_record::since_v5")]
    raised_end: Option<u32>,
}

impl SequenceTracker {
    pub fn new(version: u16) -> Self {
        Self {
            version,
            ..Self::default()
        }
    }

    /// Returns the last message before which no gap is open.
    pub fn get_settled(&self) -> Option<MessageSummary> {
        self.settled
    }

    /// Returns whether the data message with the number `sequence` has arrived, or was reported as lost.
    pub fn contains_number(&self, sequence: u32) -> bool {
        let compare_with = |message: MessageSummary| sequence.wrapping_sub(message.sequence).cast_signed();
        // An IPFIX message without records has the number of the next one.
        let is_up_to = |last: MessageSummary| {
            let has_own_number = self.version == 9 || last.counts.is_incomplete || last.counts.flow_count > 0;
            compare_with(last) < i32::from(has_own_number)
        };
        self.settled.is_some_and(is_up_to)
            || self
                .spans
                .iter()
                .any(|span| compare_with(span.first) >= 0 && is_up_to(span.last))
    }

    pub fn get_newest(&self) -> Option<MessageSummary> {
        self.spans.last().map(|span| span.last).or(self.settled)
    }

    /// Returns how many numbers are missing before `message`, or `None` if it cannot be a later one of this sequence.
    pub fn measure_distance(&self, message: &ExportMessage) -> Option<u32> {
        self.count_missing_numbers(message)
            .filter(|_| self.may_share_boot(message))
    }

    /// Like `measure_distance`, whatever the uptime of `message`.
    pub fn count_missing_numbers(&self, message: &ExportMessage) -> Option<u32> {
        let newest = self.get_newest()?;
        let step = message.sequence.wrapping_sub(newest.sequence);
        let distance = match self.version {
            9 => step.checked_sub(1)?,
            _ if self.counts_messages() => step.checked_sub(1)?,
            _ if self.explains_step(newest.counts, step) => 0,
            _ => step.checked_sub(newest.counts.flow_count)?,
        };
        (distance == 0 || distance < MAX_GAP_LENGTH && newest.time.unix_ms <= message.time.unix_ms).then_some(distance)
    }

    /// Returns whether `sequence` is after all earlier numbers, so that its message cannot be a duplicate.
    pub fn is_ahead(&self, sequence: u32) -> bool {
        self.get_newest()
            .is_some_and(|newest| sequence.wrapping_sub(newest.sequence).cast_signed() > 0)
    }

    /// Returns how far the number of `message` is from the newest one, in either direction.
    pub fn measure_offset(&self, message: &ExportMessage) -> u32 {
        self.get_newest().map_or(0, |newest| {
            message
                .sequence
                .wrapping_sub(newest.sequence)
                .cast_signed()
                .unsigned_abs()
        })
    }

    pub fn may_share_boot(&self, message: &ExportMessage) -> bool {
        let newest_time = self.get_newest().map(|newest| newest.time);
        (newest_time.iter().chain(&self.other_boot_times)).any(|time| time.may_share_boot(message.time))
    }

    /// Returns whether an open gap lacks `message`.
    pub fn is_awaited(&self, message: &ExportMessage) -> bool {
        self.may_share_boot(message)
            && !self.spans.is_empty()
            && !self.is_ahead(message.sequence)
            && !self.contains_number(message.sequence)
    }

    /// Returns whether neither loss, reordering nor a restart explains `message`, so that another exporter has sent it.
    pub fn is_from_other_exporter(&self, message: &ExportMessage) -> bool {
        let Some(newest) = self.get_newest() else {
            return false;
        };
        let offset = self.measure_offset(message);
        let elapsed_ms = message.time.unix_ms.abs_diff(newest.time.unix_ms);
        let is_unrelated = match (newest.time.uptime_ms, message.time.uptime_ms) {
            // A step of the exporter's clock changes its boot time, but not its uptime.
            (Some(newest_ms), Some(uptime_ms)) if offset > 1 && !self.may_share_boot(message) => {
                let step_ms = uptime_ms.wrapping_sub(newest_ms).cast_signed();
                // After a reboot, the clock can be behind by any time.
                let is_set_back = step_ms < 0
                    && message.time.unix_ms < newest.time.unix_ms
                    && message.sequence < MAX_INITIAL_SEQUENCE;
                u64::from(step_ms.unsigned_abs()) > elapsed_ms * u64::from(!is_set_back) + MIN_RESTART_SILENCE_MS
            }
            _ => u64::from(offset) > (elapsed_ms / 1000 + 1) * MAX_NUMBERS_PER_SECOND,
        };
        is_unrelated && !self.is_restart(message, false)
    }

    /// Returns whether `message`, which is no duplicate, has an earlier number than reordering explains.
    pub fn is_interleaved(&self, message: &ExportMessage) -> bool {
        self.settled.is_some_and(|settled| {
            let distance = settled.sequence.wrapping_sub(message.sequence);
            distance.cast_signed() > 0
                && (distance > MAX_REORDER_DISTANCE || message.time.unix_ms > settled.time.unix_ms)
        })
    }

    /// With `allows_any_uptime`, a new numbering is a restart even if its uptime is too long for a reboot.
    fn is_restart(&self, message: &ExportMessage, allows_any_uptime: bool) -> bool {
        let Some((settled, newest)) = self.settled.zip(self.get_newest()) else {
            return false;
        };
        let Some(silence_ms) = message.time.unix_ms.checked_sub(newest.time.unix_ms) else {
            return false;
        };
        let step = message.sequence.wrapping_sub(settled.sequence);
        let is_renumbered = step >= MAX_GAP_LENGTH;
        let is_same_boot = self.may_share_boot(message);
        let has_rebooted = !is_same_boot
            && message
                .time
                .uptime_ms
                .is_some_and(|uptime_ms| u64::from(uptime_ms) <= silence_ms + MIN_RESTART_SILENCE_MS)
            && (is_renumbered
                || message.time.uptime_ms < newest.time.uptime_ms && (step != 1 || message.sequence == 0));
        let is_initial =
            message.sequence < MAX_INITIAL_SEQUENCE && (silence_ms > 0 || step.wrapping_neg() > MAX_REORDER_DISTANCE);
        has_rebooted
            || is_renumbered
                && (allows_any_uptime || is_same_boot)
                && (is_initial || silence_ms >= MIN_RESTART_SILENCE_MS)
    }

    pub fn find_discontinuity(&self, message: &ExportMessage, max_silence_ms: u64) -> Option<Discontinuity> {
        let settled = self.settled?;
        let newest = self.get_newest()?;
        let silence_ms = message.time.unix_ms.checked_sub(newest.time.unix_ms)?;
        let step = message.sequence.wrapping_sub(settled.sequence);
        if self.is_restart(message, true) {
            Some(Discontinuity::Restart)
        } else {
            (silence_ms > max_silence_ms
                && !self.counts_own_records()
                && step > 0
                && self.measure_distance(message) != Some(0))
            .then_some(Discontinuity::LongSilence)
        }
    }

    /// Returns whether the number of an IPFIX message includes its own records.
    pub fn counts_own_records(&self) -> bool {
        self.version == IPFIX_VERSION && self.get_standard_score() < 0
    }

    /// Whether the step after `previous` can be evidence of `own-records`. After a message without flows, a lost or
    /// overtaken one with as many records as the next gives the same step, and the messages of a router mostly have as many.
    fn may_count_own_records(&self, previous: MessageSummary) -> bool {
        self.counts_own_records() || previous.counts.flow_count > 0
    }

    fn get_standard_score(&self) -> i8 {
        match self.declared_numbering {
            Some(Numbering::Standard | Numbering::Messages) => MAX_STANDARD_SCORE,
            Some(Numbering::OwnRecords) => -MAX_STANDARD_SCORE,
            Some(Numbering::PerFile | Numbering::None) | None => self.standard_score,
        }
    }

    fn counts_messages(&self) -> bool {
        match self.declared_numbering {
            Some(Numbering::Messages) => true,
            Some(Numbering::Standard | Numbering::OwnRecords) => false,
            Some(Numbering::PerFile | Numbering::None) | None => self.numbering_scores[0] >= MIN_NUMBERING_SCORE,
        }
    }

    /// Returns whether messages with records have equal numbers, so that a missing one leaves no gap.
    pub fn has_constant_number(&self) -> bool {
        self.is_constant
    }

    /// Returns the numbers that `message` takes, as far as the steps so far tell what the exporter counts.
    #[inline]
    pub fn compute_numbers(&self, MessageSummary { sequence, counts, .. }: MessageSummary) -> Range<u32> {
        let counts_templates = self.numbering_scores[1] >= MIN_NUMBERING_SCORE;
        let length = counts.flow_count
            + counts.options_count * u32::from(!self.omits_options)
            + counts.template_count * u32::from(counts_templates);
        match self.version {
            _ if self.is_constant => sequence..sequence,
            version if version == 9 || self.counts_messages() => sequence..sequence.wrapping_add(1),
            IPFIX_VERSION if self.counts_own_records() => sequence.wrapping_sub(length)..sequence,
            _ => sequence..sequence.wrapping_add(length),
        }
    }

    /// Whether `next` repeats the newest number, but has an earlier export time or follows a message that is out of
    /// sequence. It can then belong to the numbering on the other side of a reboot, so its step of 0 is no evidence of
    /// continuity, or of what the exporter counts.
    #[inline]
    fn may_continue_other_numbering(&self, next: MessageSummary) -> bool {
        self.get_newest().is_some_and(|newest| {
            newest.sequence == next.sequence
                && (self.out_of_sequence_count > 0 || next.time.unix_ms < newest.time.unix_ms)
        })
    }

    /// Returns the end of the range of the newest message, if no message is missing between that and `next`. It differs
    /// from the start of the numbers of `next` while the numbering is still being learned.
    #[inline]
    pub fn find_common_number(&self, next: MessageSummary) -> Option<u32> {
        let newest = self
            .get_newest()
            .filter(|_| !self.may_continue_other_numbering(next))
            .filter(|&newest| self.is_proven_step(newest, next))?;
        Some(self.raised_end.unwrap_or_else(|| self.compute_numbers(newest).end))
    }

    /// Returns the range of the inserted `message`, from `previous_end` if that is given. It never goes backwards.
    #[inline]
    pub fn continue_numbers(&mut self, message: MessageSummary, previous_end: Option<u32>) -> Range<u32> {
        let numbers = self.compute_numbers(message);
        let start = previous_end.unwrap_or(numbers.start);
        let end = start.wrapping_add_signed(numbers.end.wrapping_sub(start).cast_signed().max(0));
        if self.get_newest().is_some_and(|newest| newest.digest == message.digest) {
            self.raised_end = (end != numbers.end).then_some(end);
        }
        start..end
    }

    /// Returns the range of `message`, which was just inserted, given the result of `find_common_number` before that.
    /// Returns `None` for an overtaken message without numbers, which would lie inside the range of its neighbours.
    #[inline]
    pub fn assign_numbers(&mut self, message: MessageSummary, common_number: Option<u32>) -> Option<Range<u32>> {
        let Some(newest) = self.get_newest().filter(|newest| newest.digest != message.digest) else {
            return Some(self.continue_numbers(message, common_number));
        };
        let [numbers, newest_numbers] = [message, newest].map(|message| self.compute_numbers(message));
        if numbers.start != numbers.end || message.counts.flow_count > 0 {
            return Some(numbers);
        }
        let end = self.raised_end.unwrap_or(numbers.end);
        (newest_numbers.end == numbers.end && newest.time.unix_ms <= message.time.unix_ms).then_some(end..end)
    }

    /// Like `is_consecutive`, but false if the counts or the numbers leave that open.
    #[inline]
    pub fn is_proven_step(&self, previous: MessageSummary, next: MessageSummary) -> bool {
        let are_counted = self.version == 9 || !previous.counts.is_incomplete && !next.counts.is_incomplete;
        are_counted && self.is_consecutive(previous, next) && !self.is_repetition(previous, next)
    }

    /// Returns whether `next` has the number of the flow records of `previous` for another reason than a constant numbering.
    /// A takeover decodes a message again if the previous tap has saved only a part of it.
    fn is_repetition(&self, previous: MessageSummary, next: MessageSummary) -> bool {
        let identify_message = |message: MessageSummary| (message.time.unix_ms, message.counts.flow_count);
        previous.sequence == next.sequence
            && previous.counts.flow_count.min(next.counts.flow_count) > 0
            && (self.is_counting
                || matches!(
                    self.declared_numbering,
                    Some(Numbering::Standard | Numbering::OwnRecords | Numbering::Messages)
                )
                || identify_message(previous) == identify_message(next)
                    && [next.digest, ContentDigest::default()].contains(&previous.digest))
    }

    fn explains_step(&self, counts: RecordCounts, step: u32) -> bool {
        let counts_templates = self.numbering_scores[1] >= MIN_NUMBERING_SCORE;
        counts.is_step(step) || counts_templates && counts.is_step(step.wrapping_sub(counts.template_count))
    }

    /// Returns whether `message`, which is no duplicate, has the number of other flow records.
    pub fn repeats_number(&self, message: MessageSummary) -> bool {
        self.version != 5
            && self.is_counting
            && message.counts.flow_count > 0
            && (self.get_newest())
                .is_some_and(|newest| newest.sequence == message.sequence && newest.counts.flow_count > 0)
    }

    /// Returns whether `message` has the number of flow records that were exported well before it. Under the standard
    /// numbering only a restart explains that, whose later numbers then continue the old ones.
    pub fn reuses_number(&self, message: MessageSummary) -> bool {
        self.declared_numbering == Some(Numbering::Standard)
            && self.get_newest().is_some_and(|newest| {
                newest.sequence == message.sequence
                    && newest.counts.flow_count > 0
                    && newest.time.unix_ms + MIN_RESTART_SILENCE_MS <= message.time.unix_ms
            })
    }

    pub fn update_messages(&mut self, update_message: impl FnMut(&mut MessageSummary)) {
        let later = self.spans.iter_mut().flat_map(|span| [&mut span.first, &mut span.last]);
        self.settled.iter_mut().chain(later).for_each(update_message);
    }

    pub fn is_consecutive(&self, previous: MessageSummary, next: MessageSummary) -> bool {
        let step = next.sequence.wrapping_sub(previous.sequence);
        let explains_step = |counts: RecordCounts| counts.is_incomplete || self.explains_step(counts, step);
        match self.version {
            // Some exporters send the same number in every message.
            _ if step == 0 => true,
            9 => step == 1,
            _ if self.counts_messages() => step == 1,
            IPFIX_VERSION => {
                let score = self.get_standard_score();
                score > -4 && explains_step(previous.counts)
                    || score <= 0 && self.may_count_own_records(previous) && explains_step(next.counts)
            }
            _ => explains_step(previous.counts),
        }
    }

    pub fn update_score(&mut self, previous: MessageSummary, next: MessageSummary) {
        if !previous.counts.is_incomplete && !next.counts.is_incomplete {
            let step = next.sequence.wrapping_sub(previous.sequence);
            let is_own_step = next.counts.is_step(step) && (step == 0 || self.may_count_own_records(previous));
            let change = i8::from(previous.counts.is_step(step)) - i8::from(is_own_step);
            self.standard_score = (self.standard_score + change).clamp(-MAX_STANDARD_SCORE, MAX_STANDARD_SCORE);
            let counted = if self.counts_own_records() {
                next.counts
            } else {
                previous.counts
            };
            if counted.options_count > 0 && counted.is_step(step) {
                self.omits_options = step == counted.flow_count;
            }
            self.is_constant = step == 0
                && (self.is_constant
                    || previous.counts.flow_count > 0
                        && next.counts.flow_count > 0
                        && !self.is_repetition(previous, next));
            let counts = previous.counts;
            let is_standard = counts.is_step(step) || next.counts.is_step(step);
            self.is_counting |=
                step > 0 && counts.flow_count > 0 && if self.version == 9 { step == 1 } else { is_standard };
            // Whether the step fits each numbering, and whether it tells that from the standard one.
            let evidence = [
                (step == 1, counts.flow_count > 1),
                (
                    counts.is_step(step.wrapping_sub(counts.template_count)),
                    counts.template_count > 0,
                ),
            ];
            for (score, (is_fitting, is_distinct)) in self.numbering_scores.iter_mut().zip(evidence) {
                if is_distinct && self.version == IPFIX_VERSION {
                    *score = match (is_fitting, is_standard) {
                        (true, false) => (*score + 1).min(2 * MIN_NUMBERING_SCORE),
                        (false, true) => score.saturating_sub(MIN_NUMBERING_SCORE / 2),
                        _ => *score,
                    };
                }
            }
        }
    }

    pub fn insert_message(&mut self, message: MessageSummary, received_ms: u64) {
        let Some(settled) = self.settled else {
            self.settled = Some(message);
            return;
        };
        let get_order = |message: MessageSummary| {
            (
                message.sequence.wrapping_sub(settled.sequence),
                message.counts.flow_count > 0,
            )
        };
        if get_order(message).0 >= MAX_GAP_LENGTH || get_order(message) < get_order(settled) {
            self.out_of_sequence_count = self
                .out_of_sequence_count
                .saturating_add(u8::from(message.sequence != settled.sequence));
            if self.out_of_sequence_count > MAX_OUT_OF_SEQUENCE_COUNT && self.spans.is_empty() {
                (self.settled, self.out_of_sequence_count) = (Some(message), 0);
            }
            return;
        }
        let is_ambiguous_step = self.may_continue_other_numbering(message);
        self.out_of_sequence_count = 0;
        let index = self
            .spans
            .partition_point(|span| get_order(span.first) <= get_order(message));
        let previous = index.checked_sub(1).map_or(settled, |index| self.spans[index].last);
        if get_order(message) < get_order(previous) {
            return;
        }
        let mut span = MessageSpan {
            first: message,
            last: message,
            received_ms,
            message_count: 1,
        };
        if let Some(&next) = self.spans.get(index) {
            span.received_ms = next.received_ms;
            if self.is_consecutive(message, next.first) {
                (span.last, span.message_count) = (next.last, next.message_count + 1);
                self.spans.remove(index);
            }
        }
        match index.checked_sub(1) {
            _ if !self.is_consecutive(previous, message) => self.spans.insert(index, span),
            None => self.settled = Some(span.last),
            Some(index) => {
                self.spans[index].last = span.last;
                self.spans[index].message_count += span.message_count;
            }
        }
        if !is_ambiguous_step {
            self.update_score(previous, message);
        }
        if !previous.time.may_share_boot(message.time)
            && previous.sequence != message.sequence
            && self.is_proven_step(previous, message)
        {
            self.other_boot_times.retain(|time| !time.may_share_boot(previous.time));
            self.other_boot_times.insert(0, previous.time);
            self.other_boot_times.truncate(MAX_OTHER_BOOT_COUNT);
        }
    }

    /// Returns the messages on both sides of the oldest open gap.
    pub fn get_oldest_gap_bounds(&self) -> Option<[MessageSummary; 2]> {
        Some([self.settled?, self.spans.first()?.first])
    }

    /// Returns when the oldest open gap was first seen.
    pub fn get_oldest_gap_ms(&self) -> Option<u64> {
        self.spans.first().map(|span| span.received_ms)
    }

    /// Returns when each open gap was first seen.
    pub fn iter_gap_times(&mut self) -> impl Iterator<Item = &mut u64> {
        self.spans.iter_mut().map(|span| &mut span.received_ms)
    }

    /// Closes the oldest gap if it is overdue at `now_ms` and at least `min_later_count` messages follow it.
    pub fn take_overdue_gap(&mut self, now_ms: u64, min_later_count: u64) -> Option<SequenceGap> {
        let is_overdue = now_ms.saturating_sub(self.get_oldest_gap_ms()?) >= REORDER_TIMEOUT_MS
            && self.spans.iter().map(|span| span.message_count).sum::<u64>() >= min_later_count;
        if !is_overdue && self.spans.len() <= MAX_OPEN_GAP_COUNT {
            return None;
        }
        let MessageSpan { first: next, last, .. } = self.spans.remove(0);
        let previous = self.settled.replace(last)?;
        // Later steps have shown the numbering, which `may_count_own_records` had left open.
        if previous.counts.flow_count == 0 && self.counts_own_records() && self.is_proven_step(previous, next) {
            return self.take_overdue_gap(now_ms, min_later_count);
        }
        Some(self.describe_gap(previous, next))
    }

    pub fn describe_gap(&self, previous: MessageSummary, next: MessageSummary) -> SequenceGap {
        let step = u64::from(next.sequence.wrapping_sub(previous.sequence));
        let mut quality = SourceQuality {
            sequence_gaps: 1,
            ..SourceQuality::default()
        };
        match (self.version, previous.counts) {
            (version, _) if version == 9 || self.counts_messages() => quality.lost_messages = step.saturating_sub(1),
            _ if self.counts_own_records() => quality.lost_records = step.saturating_sub(next.counts.flow_count.into()),
            (_, counts) => {
                quality.lost_records = step.saturating_sub((counts.flow_count + counts.options_count).into())
            }
        }
        let cause = format!("sequence number {} follows {}", next.sequence, previous.sequence);
        SequenceGap {
            quality,
            cause,
            bounds: [previous, next],
        }
    }
}
