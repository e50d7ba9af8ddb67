//! Keeps the numbers that were issued between a backup and its restore from being issued again.
//! A forced quorum counts as the restore of the surviving voters' log.
//!
//! A restored cluster cannot know those numbers, nor whether the same backup was restored before. So its version,
//! publication and bill numbers continue from the Unix time of the restore, in seconds.

use super::archive::{ArchiveState, PublicationId};
use crate::effect::Effect;
use serde::{Deserialize, Serialize};
use splitpath_record::ClusterVersion;
use splitpath_record::time::{HOUR_MS, MAX_TIME_MS};
use splitpath_record::{BatchNumber, LedgerCommit, TapId};
use std::collections::BTreeMap;
use std::ops::Range;

/// The least gap that a restore leaves if the clock is not past the numbers in the backup.
const FALLBACK_GAP: u32 = 1_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Restore {
    first_number: u32,
    /// The publications in the backup.
    publication_count: u64,
    /// The starts of the hours that may have got their first version between the backup and the restore.
    hours_ms: Range<u64>,
    /// A forced quorum of voters that include one of every majority.
    #[serde(with = "splitpath_record::since_v4")]
    is_lossless: bool,
    /// The version and last withdrawal number of each tap's ledger in the backup, unless the restore is lossless.
    #[serde(with = "splitpath_record::since_v4")]
    ledger_versions: Option<BTreeMap<TapId, (u64, u32)>>,
    #[serde(with = "splitpath_record::since_v4")]
    forgotten_batches: BTreeMap<TapId, ForgottenBatches>,
}

/// The live batches that a tap may have saved between a backup and its restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForgottenBatches {
    pub numbers: Range<BatchNumber>,
    /// The start of the reported loss.
    pub marked_from_ms: u64,
}

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RestoreHistory(Vec<Restore>);

impl RestoreHistory {
    /// Records a restore of `archive`. No hour that starts at `unpublished_from_ms` or later can have been published.
    pub(super) fn add_restore(
        &mut self,
        archive: &ArchiveState,
        wall_time_ms: u64,
        unpublished_from_ms: u64,
        is_lossless: bool,
        cluster_version: ClusterVersion,
    ) {
        let mut previous_number = self.0.last().map_or(FALLBACK_GAP, |restore| restore.first_number);
        let unix_seconds = (wall_time_ms.min(MAX_TIME_MS) / 1000) as u32;
        let mut gap = FALLBACK_GAP;
        if Effect::RecordedRecoveries.applies_at(cluster_version) {
            let last_number = self.get_publication_number(archive.latest_id);
            previous_number = previous_number.max(last_number.try_into().unwrap_or(u32::MAX));
            // Two restores of one backup differ by the seconds between them, as they do with a right clock.
            gap += unix_seconds % FALLBACK_GAP;
        }
        self.0.push(Restore {
            first_number: if unix_seconds > previous_number {
                unix_seconds
            } else {
                previous_number.saturating_add(gap)
            },
            publication_count: archive.latest_id.map_or(0, |id| id.sequence + 1),
            hours_ms: archive.published_until_ms..unpublished_from_ms,
            is_lossless,
            ledger_versions: None,
            forgotten_batches: BTreeMap::new(),
        });
    }

    /// Moves the end of the last restore's hours from `recorded_ms` to `end_ms`, unless that changes the first version
    /// of a published hour.
    pub(super) fn move_hours_end(&mut self, published_until_ms: u64, recorded_ms: u64, end_ms: u64) {
        if let Some(Restore { hours_ms, .. }) = self.0.last_mut()
            // The hours have no end if the backup's published hours were ahead of `recorded_ms`.
            && (hours_ms.end == recorded_ms || hours_ms.end == u64::MAX && hours_ms.start <= end_ms + HOUR_MS)
            && published_until_ms <= hours_ms.end.min(end_ms).next_multiple_of(HOUR_MS).max(hours_ms.start)
        {
            hours_ms.end = end_ms;
        }
    }

    /// Returns the time from which the last restore may have lost records of `tap`, unless it is lossless.
    pub(super) fn find_lost_from_ms(&self, tap: TapId) -> Option<u64> {
        let restore = self.0.last().filter(|restore| !restore.is_lossless)?;
        let batches = restore.forgotten_batches.get(&tap);
        Some(batches.map_or(restore.hours_ms.start, |batches| batches.marked_from_ms))
    }

    /// Adds the ledger versions of its backup to the last restore.
    pub(super) fn set_ledger_versions(&mut self, versions: BTreeMap<TapId, (u64, u32)>) {
        if let Some(restore) = self.0.last_mut() {
            restore.ledger_versions = Some(versions);
        }
    }

    /// Adds `batches` to the last restore.
    pub(super) fn set_forgotten_batches(&mut self, tap: TapId, batches: ForgottenBatches) {
        if let Some(restore) = self.0.last_mut() {
            restore.forgotten_batches.insert(tap, batches);
        }
    }

    /// Returns those of each restore, with its number.
    pub fn list_forgotten_batches(&self, tap: TapId) -> Vec<(u32, ForgottenBatches)> {
        let find_batches =
            |restore: &Restore| Some((restore.first_number, restore.forgotten_batches.get(&tap)?.clone()));
        self.0.iter().filter_map(find_batches).collect()
    }

    pub(super) fn find_forgotten_batches(&mut self, restore_number: u32, tap: TapId) -> Option<&mut ForgottenBatches> {
        let restore = self
            .0
            .iter_mut()
            .find(|restore| restore.first_number == restore_number)?;
        restore.forgotten_batches.get_mut(&tap)
    }

    /// Returns [`RunStart::restores`](splitpath_record::RunStart::restores) for `tap`.
    pub fn list_restored_ledgers(&self, tap: TapId) -> Vec<LedgerCommit> {
        let describe_restore = |restore: &Restore| {
            let (ledger_version, withdrawal_number) =
                restore.ledger_versions.as_ref()?.get(&tap).copied().unwrap_or_default();
            Some(LedgerCommit {
                restore_number: restore.first_number.into(),
                ledger_version,
                withdrawal_number,
            })
        };
        self.0.iter().filter_map(describe_restore).collect()
    }

    /// Returns the event times that were unpublished in the backup and past at its restore, for each restore that can
    /// have lost records.
    pub fn list_lost_times_ms(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().filter(|restore| !restore.is_lossless).map(|restore| {
            let Range { start, end } = restore.hours_ms;
            start..if end == u64::MAX { start } else { end }
        })
    }

    /// Returns the time up to which a restore has marked the loss of a stream that was open in its backup, by `epoch`.
    pub(super) fn find_marked_until_ms(&self, epoch: u32) -> Option<u64> {
        // From cluster version 4 on, the epochs of later streams are at least `first_number`.
        let restore =
            (self.0.iter()).rfind(|restore| restore.ledger_versions.is_some() && epoch < restore.first_number)?;
        Some(restore.hours_ms.end).filter(|&end_ms| end_ms < u64::MAX)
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
        history.add_restore(&archive, unix_seconds * 1000, 10, false, 4);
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
    fn restore_skips_the_numbers_that_are_ahead_of_the_clock() {
        let first = restore_backup(RestoreHistory::default(), 2, UNIX_SECONDS);
        let last_number = first.get_last_number(100);
        let [earlier, later] = [10, 20].map(|seconds| restore_backup(first.clone(), 100, UNIX_SECONDS + seconds));
        assert!(earlier.raise_number(0_u64) > last_number);
        assert_eq!(later.raise_number(0_u64), earlier.raise_number(0_u64) + 10);
    }

    #[test]
    fn clock_that_is_behind_still_leaves_a_gap() {
        let first = restore_backup(RestoreHistory::default(), 2, UNIX_SECONDS);
        assert_eq!(
            restore_backup(first, 4, 0).raise_number(7_u64),
            UNIX_SECONDS + 1_000_001
        );
    }
}
