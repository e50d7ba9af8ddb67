//! Marks the silence before an exporter's restart that begins a file.
//!
//! Some writers number each file from 0, so only a sequence that has continued from file to file can restart.

use super::{FileGaps, MAX_BACKFILL_GAP_MS, MAX_ENTRY_COUNT, MessageRange};
use crate::profile::ExporterProfile;
use crate::sequence::{MessageSummary, SequenceTracker};
use crate::{Defect, DefectKind, Output};
use splitpath_record::{DatedQuality, SequenceSet, SourceQuality};

impl MessageRange {
    /// For a gap, returns whether its numbers begin again, or are too far apart for `MessageSummary::precedes`.
    pub(super) fn is_restart(&self) -> bool {
        self.first.time.unix_ms < self.last.time.unix_ms && !self.first.precedes(self.last)
    }

    pub(super) fn overlaps_times(&self, other: &Self) -> bool {
        self.domain == other.domain
            && self.first.time.unix_ms < other.last.time.unix_ms
            && other.first.time.unix_ms < self.last.time.unix_ms
    }
}

fn is_next_message(previous: MessageSummary, next: MessageSummary, sequence: &SequenceTracker) -> bool {
    next.sequence > 0 && previous.precedes(next) && sequence.is_consecutive(previous, next)
}

impl FileGaps {
    /// Adds the messages that one session has had in one file.
    pub fn add_file_range(&mut self, domain: u32, [first, last]: [MessageSummary; 2]) {
        let range = MessageRange { domain, first, last };
        self.file_ranges.retain(|known| !known.has_same_bounds(&range));
        self.file_ranges.truncate(MAX_ENTRY_COUNT - 1);
        self.file_ranges.push_front(range);
    }

    /// Returns whether a file reaches into `gap`, or adjoins a bound, which shows that the bounds are from two routers.
    fn is_outdated_restart(&self, gap: &MessageRange, sequence: &SequenceTracker) -> bool {
        self.file_ranges
            .iter()
            .filter(|file| file.domain == gap.domain)
            .any(|file| {
                file.overlaps_times(gap)
                    || file.last.time.unix_ms > gap.first.time.unix_ms
                        && is_next_message(gap.first, file.first, sequence)
                    || file.first.time.unix_ms < gap.last.time.unix_ms && is_next_message(file.last, gap.last, sequence)
            })
    }

    /// Returns the gap before `file`, if that begins with a restart.
    fn find_restart_gap(&self, file: &MessageRange, sequence: &SequenceTracker) -> Option<MessageRange> {
        let domain = file.domain;
        let files = || self.file_ranges.iter().filter(|other| other.domain == domain);
        let previous = files()
            .filter(|other| other.first.time.unix_ms < file.first.time.unix_ms)
            .max_by_key(|other| (other.last.time.unix_ms, other.last.sequence))?;
        let gap = MessageRange {
            domain,
            first: previous.last,
            last: file.first,
        };
        let silence_ms = gap.first.time.unix_ms..gap.last.time.unix_ms;
        let has_continued = || {
            previous.first.sequence > 0
                // Such a file is from another exporter, to which `file` can belong too.
                && !files().any(|other| other.first.sequence == 0 && other.overlaps_times(previous))
                && files().any(|next| {
                    next.first.precedes(previous.first) && files().any(|other| is_next_message(other.last, next.first, sequence) && other.first.sequence != next.first.sequence)
                })
        };
        let is_forward_step =
            gap.last.sequence > 0 && gap.last.sequence.wrapping_sub(gap.first.sequence).cast_signed() > 0;
        let mut live_bounds = [&self.live_gaps.starts, &self.live_gaps.ends]
            .into_iter()
            .filter_map(|bounds| bounds.get(&domain));
        (gap.is_restart()
            && !live_bounds.any(|message| silence_ms.contains(&message.time.unix_ms))
            && !self.is_outdated_restart(&gap, sequence)
            && (is_forward_step || has_continued()))
        .then_some(gap)
    }

    /// Lifts the marks of the outdated restarts of `domain`, and marks what remains.
    pub fn update_restart_marks(
        &mut self,
        domain: u32,
        sequence: &SequenceTracker,
        profile: &ExporterProfile,
        output: &mut dyn Output,
    ) {
        let is_outdated = |gaps: &Self, gap: &MessageRange| {
            gap.domain == domain && gap.is_restart() && gaps.is_outdated_restart(gap, sequence)
        };
        self.retract_gaps(is_outdated, output);
        let files = self.file_ranges.iter().filter(|file| file.domain == domain);
        for gap in Vec::from_iter(files.filter_map(|file| self.find_restart_gap(file, sequence))) {
            if self.is_known_gap(domain, [gap.first, gap.last]) {
                continue;
            }
            // No number shows that messages are missing, and input of another format can cover the middle of a long silence.
            let (start_ms, end_ms) = (gap.first.time.unix_ms, gap.last.time.unix_ms);
            let margin_ms = MAX_BACKFILL_GAP_MS.min(end_ms - start_ms);
            let ends_ms = [start_ms..start_ms + margin_ms, end_ms - margin_ms..end_ms];
            let marked_ms = SequenceSet::from_iter(
                ends_ms
                    .into_iter()
                    .filter_map(|export_ms| profile.estimate_event_times(export_ms)),
            );
            for time_ms in marked_ms.ranges().iter().cloned() {
                let quality = SourceQuality::new_mark();
                output.report_defect(&Defect {
                    kind: DefectKind::Loss(&quality),
                    cause: &format!("domain {domain} has restarted between two files"),
                    content: &[],
                    time_ms: Some(time_ms.clone()),
                });
                self.add_gap(domain, [gap.first, gap.last], DatedQuality { time_ms, quality });
            }
        }
    }
}
