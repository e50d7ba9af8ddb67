//! Keeps the numbers that were issued between a backup and its restore from being issued again.
//!
//! A restored cluster cannot know those numbers, nor whether the same backup was restored before. So its version,
//! publication and bill numbers continue from the Unix time of the restore, in seconds.

use super::archive::{ArchiveState, PublicationId};
use serde::{Deserialize, Serialize};
use splitpath_record::time::MAX_TIME_MS;
use std::ops::Range;

/// The gap that a restore leaves if the clock is not past the previous restore.
const FALLBACK_GAP: u32 = 1_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Restore {
    first_number: u32,
    /// The publications in the backup.
    publication_count: u64,
    /// The starts of the hours that may have got their first version between the backup and the restore.
    hours_ms: Range<u64>,
}

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RestoreHistory(Vec<Restore>);

impl RestoreHistory {
    /// Records a restore of `archive`. No hour that starts at `unpublished_from_ms` or later can have been published.
    pub(super) fn add_restore(&mut self, archive: &ArchiveState, wall_time_ms: u64, unpublished_from_ms: u64) {
        let previous_number = self.0.last().map_or(FALLBACK_GAP, |restore| restore.first_number);
        let unix_seconds = (wall_time_ms.min(MAX_TIME_MS) / 1000) as u32;
        self.0.push(Restore {
            first_number: if unix_seconds > previous_number {
                unix_seconds
            } else {
                previous_number.saturating_add(FALLBACK_GAP)
            },
            publication_count: archive.latest_id.map_or(0, |id| id.sequence + 1),
            hours_ms: archive.published_until_ms..unpublished_from_ms,
        });
    }

    /// Returns `number` or, if that may have been issued before the last restore, the first one that was not.
    pub fn raise_number<N: From<u32> + Ord>(&self, number: N) -> N {
        number.max(self.0.last().map_or(0, |restore| restore.first_number).into())
    }

    /// Returns the number of an hour's first version. A later restore does not change it once the hour is published.
    pub fn get_first_version(&self, hour_start_ms: u64) -> u32 {
        let restore = self.0.iter().rfind(|restore| restore.hours_ms.contains(&hour_start_ms));
        restore.map_or(1, |restore| restore.first_number)
    }

    /// Returns the number by which users know a publication. The first is 1, and `None` is 0.
    pub fn get_publication_number(&self, id: Option<PublicationId>) -> u64 {
        self.get_last_number(id.map_or(0, |id| id.sequence + 1))
    }

    /// If a restore has skipped the publication `number`, returns the newest earlier one that remains.
    pub fn find_gap_start(&self, number: u64) -> Option<u64> {
        self.0.iter().find_map(|restore| {
            let kept_number = self.get_last_number(restore.publication_count);
            (kept_number < number && number < restore.first_number.into()).then_some(kept_number)
        })
    }

    fn get_last_number(&self, publication_count: u64) -> u64 {
        let restore = self
            .0
            .iter()
            .rfind(|restore| restore.publication_count < publication_count);
        restore.map_or(publication_count, |restore| {
            u64::from(restore.first_number) + publication_count - restore.publication_count - 1
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::Digest;

    const UNIX_SECONDS: u64 = 1_800_000_000;

    fn restore_backup(mut history: RestoreHistory, publication_count: u64, unix_seconds: u64) -> RestoreHistory {
        let archive = ArchiveState {
            latest_id: Some(PublicationId {
                sequence: publication_count - 1,
                digest: Digest::from_content(&[]),
            }),
            published_until_ms: publication_count,
            ..ArchiveState::default()
        };
        history.add_restore(&archive, unix_seconds * 1000, 10);
        history
    }

    #[test]
    fn each_restore_keeps_the_numbers_of_its_backup_and_skips_later_ones() {
        let first = restore_backup(RestoreHistory::default(), 2, UNIX_SECONDS);
        let second = restore_backup(first, 4, UNIX_SECONDS + 60);
        assert_eq!(
            [2, 3, 4, 5].map(|count| second.get_last_number(count)),
            [2, UNIX_SECONDS, UNIX_SECONDS + 1, UNIX_SECONDS + 60]
        );
        assert_eq!(
            [2, 3, UNIX_SECONDS + 1, UNIX_SECONDS + 2, UNIX_SECONDS + 60].map(|number| second.find_gap_start(number)),
            [None, Some(2), None, Some(UNIX_SECONDS + 1), None]
        );
        assert_eq!(
            [1, 3, 9, 10].map(|hour_start_ms| u64::from(second.get_first_version(hour_start_ms))),
            [1, UNIX_SECONDS, UNIX_SECONDS + 60, 1]
        );
    }

    #[test]
    fn clock_that_is_behind_still_leaves_a_gap() {
        let first = restore_backup(RestoreHistory::default(), 2, UNIX_SECONDS);
        assert_eq!(
            restore_backup(first, 4, 0).raise_number(7_u64),
            UNIX_SECONDS + 1_000_000
        );
    }
}
