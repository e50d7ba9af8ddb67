//! The entry of one tap in the registry.

use super::decoder_checkpoint::DecoderBlobs;
use super::file_ledger::LedgerState;
use super::tap_changes::{TapChange, TapChangeKind, find_inactive_periods};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, MAX_TIME_MS, align_down};
use splitpath_record::{SavedPrefix, SequenceSet, SourceQuality, TapId};
use std::collections::BTreeMap;

const RECENT_FENCE_MS: u64 = 600_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tap {
    pub name: String,
    /// The epoch of the tap's next stream.
    pub next_epoch: u32,
    /// The end of the tap's last sealed stream that was no supplement, with the highest watermark of all its seals.
    pub last_seal: SavedPrefix,
    /// Oldest first. Empty for a tap that has been active since the cluster was created.
    pub changes: Vec<TapChange>,
    pub ledger: LedgerState,
    /// The sum over the sealed supplements, which `last_seal` leaves out.
    pub supplement_quality: SourceQuality,
    /// The cluster's clock when the latest running processes found their stream fenced, by epoch.
    pub fence_times_ms: BTreeMap<u32, u64>,
    /// The latest live stream, if it was fenced only because its writer was silent. That writer may still have input,
    /// so files do not advance the watermark, and it may open another stream.
    #[serde(with = "splitpath_record::since_v4")]
    pub interrupted_epoch: Option<u32>,
    #[serde(with = "splitpath_record::since_v4")]
    pub decoder_checkpoint: DecoderBlobs,
    /// The time that had closed without this tap, but was not published, when the tap was added or restored for it.
    #[serde(with = "splitpath_record::since_v4")]
    pub closed_before_activation_ms: SequenceSet,
    /// The live track's ready time when the tap was last added or restored. Until it advances, the tap may be behind it.
    #[serde(with = "splitpath_record::since_v4")]
    pub ready_at_activation_ms: u64,
    /// The first link of the latest tap process that fed this link and others from one export.
    #[serde(with = "splitpath_record::since_v5")]
    pub first_link: Option<TapId>,
}

impl Tap {
    /// Returns the intervals to which files or moves can have added records, if the tap has inactive time.
    pub fn find_imported_ms(&self) -> SequenceSet {
        if self.changes.is_empty() {
            return SequenceSet::default();
        }
        let ledger = &self.ledger.value;
        let file_ms = (ledger.content.pages.iter()).flat_map(|page| page.time_ms.ranges());
        let moved_ms = ledger.incoming_moves.iter().map(|(time_ms, _)| time_ms);
        let times_ms = (file_ms.chain(moved_ms)).map(|time_ms| time_ms.start..time_ms.end.min(MAX_TIME_MS));
        SequenceSet::from_iter(times_ms).align_ranges(INTERVAL_MS)
    }

    /// Returns the empty prefix with which the tap's next stream starts.
    pub fn get_resume_point(&self) -> SavedPrefix {
        SavedPrefix {
            batch_count: 0,
            totals: Default::default(),
            ..self.last_seal.clone()
        }
    }

    /// Counts the running processes that were fenced in the 10 minutes before `now_ms`.
    pub fn count_recent_fences(&self, now_ms: u64) -> usize {
        self.fence_times_ms
            .values()
            .filter(|time_ms| now_ms.abs_diff(**time_ms) < RECENT_FENCE_MS)
            .count()
    }

    pub fn get_retirement_ms(&self) -> Option<u64> {
        self.changes
            .last()
            .filter(|change| change.kind == TapChangeKind::Retired)
            .map(|change| change.time_ms)
    }

    pub fn is_pending(&self) -> bool {
        self.changes == [TapChange::PENDING]
    }

    /// Returns the first event time from `saved_watermark_ms` on for which reports wait for this tap, if there is one.
    pub fn get_awaited_from_ms(&self, saved_watermark_ms: u64) -> Option<u64> {
        let inactive_periods = find_inactive_periods(&self.changes);
        let current = (inactive_periods.iter_periods(saved_watermark_ms..u64::MAX))
            .find(|(period_ms, _)| period_ms.start == saved_watermark_ms);
        Some(current.map_or(saved_watermark_ms, |(period_ms, _)| period_ms.end)).filter(|&from_ms| from_ms < u64::MAX)
    }

    /// Returns the event time in which reports do not wait for this tap.
    pub(super) fn get_inactive_ms(&self) -> SequenceSet {
        let periods = find_inactive_periods(&self.changes);
        periods
            .iter_periods(0..u64::MAX)
            .map(|(period_ms, _)| period_ms)
            .collect()
    }

    /// Returns a sentence for each change within the hour, and for each cause for which it has not waited for this tap.
    pub fn list_hour_notes(&self, hour_start_ms: u64) -> impl Iterator<Item = String> {
        let hour_ms = SequenceSet::from(hour_start_ms..hour_start_ms + HOUR_MS);
        let has_inactive_time = !self.get_inactive_ms().is_disjoint(&hour_ms);
        let closing_note = (!self.closed_before_activation_ms.is_disjoint(&hour_ms)).then(|| {
            format!(
                "this hour closed before reports waited for tap {}, so it may lack its records",
                self.name
            )
        });
        let change_notes = self.changes.iter().enumerate().filter_map(move |(index, change)| {
            let note = format!("tap {} was {change}", self.name);
            if change.kind != TapChangeKind::Retired {
                return (align_down(change.time_ms, HOUR_MS) == hour_start_ms).then_some(note);
            }
            let ends_later = |next: &TapChange| next.kind == TapChangeKind::Restored && next.time_ms > hour_start_ms;
            (has_inactive_time
                && change.time_ms < hour_start_ms + HOUR_MS
                && self.changes.get(index + 1).is_none_or(ends_later))
            .then(|| note + ", so this hour does not wait for its later records")
        });
        change_notes.chain(closing_note)
    }
}
