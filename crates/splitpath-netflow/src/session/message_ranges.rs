//! Gives each message its range, once all its sets are decoded.

use super::{PendingSet, Session, SessionContext};
use crate::sequence::{ContentDigest, MessageSummary, RecordCounts};
use serde::{Deserialize, Serialize};
use splitpath_record::{Assumption, MessageRange};
use std::ops::Range;

/// The message of a pending set. Each of its sets has a copy, and the one that is decoded last gives the range.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SetOrigin {
    /// With the counts of the sets that had a template when it arrived.
    message: MessageSummary,
    /// `None` if they depend on the other sets.
    numbers: Option<Range<u32>>,
    clock_step_silence_ms: Option<u64>,
    /// Those of the sets that have got their template since.
    pub late_counts: RecordCounts,
}

impl SetOrigin {
    /// Returns the range of the message while a part of it is not decoded.
    fn get_empty_numbers(&self) -> Range<u32> {
        let start = (self.numbers.as_ref()).map_or(self.message.sequence, |numbers| numbers.start);
        start..start
    }
}

/// How a message relates to the newest one before it.
pub(super) struct MessageStart {
    /// See `SequenceTracker::find_common_number`.
    pub common_number: Option<u32>,
    /// That of the message, or of the first one of a run that it ends.
    pub first_digest: ContentDigest,
    pub clock_step_silence_ms: Option<u64>,
    /// No earlier message of the session had flow records.
    pub has_first_flows: bool,
}

impl Session {
    /// Takes a `message` that `sequence` has taken, and of which the last `waiting_set_count` pending sets are a part.
    #[inline]
    pub(super) fn finish_message(
        &mut self,
        message: MessageSummary,
        start: MessageStart,
        waiting_set_count: usize,
        context: &mut SessionContext,
    ) {
        let is_first = !std::mem::replace(&mut self.has_ranges, true);
        let numbers = self.sequence.assign_numbers(message, start.common_number);
        let mut origin = SetOrigin {
            message,
            numbers: numbers.clone(),
            clock_step_silence_ms: start.clock_step_silence_ms,
            late_counts: RecordCounts::default(),
        };
        if waiting_set_count > 0 {
            let first_index = self.pending_sets.len().saturating_sub(waiting_set_count);
            if (self.pending_sets.range(first_index..)).any(|set| set.uncounted_sequence.is_some()) {
                origin.numbers = None;
            }
            origin.message.counts.is_incomplete = false;
            for set in self.pending_sets.range_mut(first_index..) {
                set.origin = Some(origin.clone());
            }
            // The proof must begin here even if the sets are never decoded. Otherwise no gap would follow them.
            // Files come in any order, so an empty range of one could join a later file that begins with the same number.
            let numbers = (is_first && context.file_messages.is_none()).then(|| origin.get_empty_numbers());
            return self.report_range(&origin, start.first_digest, numbers, context);
        }
        self.report_range(&origin, start.first_digest, numbers, context);
        if self.sequence.counts_own_records() {
            self.report_first_numbers(context);
        } else if start.has_first_flows && start.common_number.is_none() {
            self.first_flow_message = Some(message);
        }
    }

    /// Lets the proof begin at the newest message, if a release without ranges has read it.
    #[cold]
    pub fn report_earlier_end(&mut self, context: &mut SessionContext) {
        if let Some(newest) = self.sequence.get_newest()
            && !std::mem::replace(&mut self.has_ranges, true)
            && !newest.counts.is_incomplete
        {
            let (end, destination) = (self.sequence.compute_numbers(newest).end, &mut context.destination);
            let range = MessageRange::from_message(destination.stream, end..end, newest.time.unix_ms, <_>::default());
            destination.output.finish_message(&range, true);
        }
    }

    /// The range of `first_flow_message` has started at its number, which has now proved to be the end of its own ones.
    #[inline]
    fn report_first_numbers(&mut self, context: &mut SessionContext) {
        if let Some(first) = self.first_flow_message.take() {
            let (numbers, destination) = (self.sequence.compute_numbers(first), &mut context.destination);
            let range = MessageRange::from_message(destination.stream, numbers, first.time.unix_ms, <_>::default());
            destination.output.finish_message(&range, true);
        }
    }

    /// Follows each attempt to decode `set`, which is not in the queue. The other sets of its message are the last ones
    /// of `pending_sets`, or `next_set` and those after it.
    #[cold]
    pub(super) fn finish_set(
        &mut self,
        set: &PendingSet,
        next_set: Option<&mut PendingSet>,
        context: &mut SessionContext,
    ) {
        let Some(origin) = &set.origin else {
            return;
        };
        let mut neighbours = self.pending_sets.back_mut().into_iter().chain(next_set);
        let sibling = neighbours
            .find_map(|set| (set.origin.as_mut()).filter(|other| other.message.digest == origin.message.digest));
        let numbers = match sibling {
            _ if !set.content.is_empty() => None,
            Some(sibling) => {
                sibling.late_counts += origin.late_counts;
                None
            }
            None if origin.late_counts.is_incomplete => None,
            None => Some((origin.numbers.clone()).unwrap_or_else(|| self.compute_late_numbers(origin))),
        };
        self.report_range(origin, origin.message.digest, numbers, context);
    }

    /// Like `finish_set`, for the oldest set, whose remaining content is given up.
    #[cold]
    pub(super) fn finish_expired_set(&mut self, mut set: PendingSet, context: &mut SessionContext) {
        if let Some(origin) = &mut set.origin {
            origin.late_counts.is_incomplete |= !std::mem::take(&mut set.content).is_empty();
        }
        let mut later_sets = std::mem::take(&mut self.pending_sets);
        self.finish_set(&set, later_sets.front_mut(), context);
        self.pending_sets = later_sets;
    }

    /// The steps between messages without a template could not show the numbering when they arrived.
    fn compute_late_numbers(&mut self, origin: &SetOrigin) -> Range<u32> {
        let mut message = origin.message;
        message.counts += origin.late_counts;
        let previous =
            (self.last_late_message).filter(|&(previous, _)| self.sequence.is_proven_step(previous, message));
        if let Some((previous, _)) = previous {
            self.sequence.update_score(previous, message);
        }
        let numbers = self.sequence.continue_numbers(message, previous.map(|(_, end)| end));
        self.last_late_message = Some((message, numbers.end));
        numbers
    }

    /// `numbers` is `None` while a part of the message is not decoded.
    #[inline]
    fn report_range(
        &self,
        origin: &SetOrigin,
        first_digest: ContentDigest,
        numbers: Option<Range<u32>>,
        context: &mut SessionContext,
    ) {
        let (message, destination) = (origin.message, &mut context.destination);
        if self.sequence.has_constant_number() {
            destination.assume(Assumption::Unnumbered, message.time.unix_ms);
        }
        let is_complete = numbers.is_some();
        let numbers = numbers.unwrap_or_else(|| origin.get_empty_numbers());
        let range = MessageRange {
            clock_step_silence_ms: origin.clock_step_silence_ms,
            has_saved_records: std::mem::take(&mut destination.interim_table.has_repeated_total),
            record_time_ms: destination.interim_table.uncounted_ms.take(),
            digests: [first_digest, message.digest],
            max_age_ms: self.metadata.get_longest_timeout_ms(context.process).unwrap_or(0),
            continuation_ms: self.profile.estimate_continuation_ms(),
            ..MessageRange::from_message(destination.stream, numbers, message.time.unix_ms, message.digest)
        };
        destination.output.finish_message(&range, is_complete);
    }
}
