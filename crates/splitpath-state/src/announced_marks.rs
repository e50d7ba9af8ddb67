//! The times of a stream's marks. If their batches are lost, nothing else shows which intervals lack input.

use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use std::ops::Range;

/// Beyond this number, the oldest announcements are merged.
const MAX_ANNOUNCEMENT_COUNT: usize = 8;
const MAX_RANGE_COUNT: usize = 8;

/// The batches from the start of `sequences` up to the next announcement have marks only in `time_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkAnnouncement {
    /// Includes the batches that were the first to have those marks.
    pub sequences: Range<u64>,
    pub time_ms: SequenceSet,
}

impl MarkAnnouncement {
    pub fn merge_later(&mut self, later: &Self) {
        self.sequences.end = later.sequences.end;
        self.time_ms = self.time_ms.union(&later.time_ms).limit_range_count(MAX_RANGE_COUNT);
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnnouncedMarks(Vec<MarkAnnouncement>);

impl AnnouncedMarks {
    /// A repeated or delayed announcement has no effect.
    pub(super) fn add_announcement(&mut self, mut announcement: MarkAnnouncement) {
        if self
            .0
            .last()
            .is_none_or(|last| last.sequences.end < announcement.sequences.end)
        {
            announcement.time_ms = announcement.time_ms.limit_range_count(MAX_RANGE_COUNT);
            self.0.push(announcement);
        }
        if self.0.len() > MAX_ANNOUNCEMENT_COUNT {
            let second = self.0.remove(1);
            self.0[0].merge_later(&second);
        }
    }

    /// Returns a superset of the times of the marks in the batches `sequences`.
    pub fn find_marked_ms(&self, sequences: &Range<u64>) -> SequenceSet {
        let first_index = self
            .0
            .iter()
            .rposition(|entry| entry.sequences.start <= sequences.start);
        let entries = self.0[first_index.unwrap_or(0)..].iter();
        collect_times(entries.filter(|entry| entry.sequences.start < sequences.end))
    }

    /// Returns the times that a batch after the first `batch_count` may have been the first to mark.
    pub(super) fn find_later_ms(&self, batch_count: u64) -> SequenceSet {
        collect_times(self.0.iter().filter(|entry| entry.sequences.end > batch_count))
    }
}

fn collect_times<'a>(entries: impl Iterator<Item = &'a MarkAnnouncement>) -> SequenceSet {
    entries.flat_map(|entry| entry.time_ms.ranges()).cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_announcements_still_cover_their_batches() {
        let mut marks = AnnouncedMarks::default();
        for index in (0..20).chain([3]) {
            marks.add_announcement(MarkAnnouncement {
                sequences: 2 * index..2 * index + 1,
                time_ms: (10 * index..10 * index + 1).into(),
            });
        }
        for sequence in 0..40 {
            assert!(
                marks
                    .find_marked_ms(&(sequence..sequence + 1))
                    .contains(sequence / 2 * 10)
            );
        }
        assert_eq!(marks.find_marked_ms(&(37..38)), (180..181).into());
        assert_eq!(marks.find_later_ms(37), (190..191).into());
    }
}
