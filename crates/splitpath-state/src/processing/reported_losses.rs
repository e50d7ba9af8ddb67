//! What the reports say about data that the cluster has lost.

use super::state::ProcessingState;
use super::withdrawal::Withdrawal;
use crate::streams::StreamsState;
use serde::{Deserialize, Serialize};
use splitpath_record::time::{DAY_MS, HOUR_MS, align_down};
use splitpath_record::{SequenceSet, StreamId, TapId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A loss gives versions to hours without records only this far back from its end. One wrong date can extend it by
/// decades.
const MAX_EMPTY_HOURS_MS: u64 = 366 * DAY_MS;

/// A note in the reports of the hours that overlap `time_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedLoss {
    /// The intervals of these taps in `time_ms` may lack records. Empty if only labels are affected.
    pub taps: Vec<TapId>,
    /// Starts at 0 if its start is unknown.
    pub time_ms: Range<u64>,
    pub text: String,
}

impl ReportedLoss {
    /// Converts a note of 0.1.0, which names its tap only in `text`.
    pub fn from_legacy_note(time_ms: Range<u64>, text: String, streams: &StreamsState) -> Self {
        let lacks_traffic =
            |name: &str| text.starts_with("unpublished totals") || text.contains(&format!("of tap {name:?}"));
        let taps = streams.taps.iter().filter(|(_, tap)| lacks_traffic(&tap.name));
        Self {
            taps: taps.map(|(&id, _)| id).collect(),
            time_ms,
            text,
        }
    }

    pub fn format_note(&self) -> String {
        format!("Data loss: {}.", self.text)
    }

    /// Returns the start of each hour in `hours_ms` that needs a version for this note, even if it has no records.
    pub fn list_noted_hours(&self, hours_ms: &Range<u64>) -> impl Iterator<Item = u64> + use<> {
        let start_ms = self
            .time_ms
            .start
            .max(self.time_ms.end.saturating_sub(MAX_EMPTY_HOURS_MS));
        let end_ms = if self.time_ms.is_empty() || self.time_ms.start == 0 {
            0
        } else {
            self.time_ms.end
        };
        (align_down(start_ms, HOUR_MS).max(hours_ms.start)..end_ms.min(hours_ms.end)).step_by(HOUR_MS as usize)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReportedLosses {
    pub entries: Vec<ReportedLoss>,
    /// The hours that were already published have the notes of this many entries.
    pub published_count: usize,
    /// The number of earlier entries, which have become documents.
    #[serde(with = "splitpath_record::since_v3")]
    pub archived_count: usize,
    /// The time of the expired withdrawals, by their tap and [`Withdrawal::loss_count`].
    #[serde(with = "splitpath_record::since_v4")]
    pub(crate) lifted_ms: BTreeMap<(TapId, usize), SequenceSet>,
}

impl ProcessingState {
    /// Returns the intervals of `tap` in which later withdrawals have lifted the marks of the loss with `loss_index`.
    pub fn get_lifted_ms(&self, loss_index: usize, tap: TapId) -> SequenceSet {
        let expired = self.losses.lifted_ms.range((tap, loss_index + 1)..=(tap, usize::MAX));
        let retained = (self.withdrawals.list_for_tap(tap)).filter(|withdrawal| withdrawal.loss_count > loss_index);
        (expired.map(|(_, time_ms)| time_ms.clone()))
            .chain(retained.map(Withdrawal::get_applied_ms))
            .fold(SequenceSet::default(), |lifted_ms, time_ms| lifted_ms.union(&time_ms))
    }
}

impl ReportedLosses {
    /// Returns the length of a prefix of all losses that includes each one with marks of `tap` in `time_ms`.
    pub(super) fn count_liftable(&self, tap: TapId, time_ms: Range<u64>) -> usize {
        let last_index = self.entries.iter().rposition(|loss| {
            loss.taps.contains(&tap) && loss.time_ms.start < time_ms.end && time_ms.start < loss.time_ms.end
        });
        self.archived_count + last_index.map_or(0, |index| index + 1)
    }

    pub(super) fn add_expired_withdrawal(&mut self, withdrawal: &Withdrawal) {
        if withdrawal.loss_count > 0 {
            let lifted_ms = self.lifted_ms.entry((withdrawal.request.tap, withdrawal.loss_count));
            lifted_ms.or_default().insert_range(withdrawal.request.time_ms.clone());
        }
    }

    pub fn list_unpublished(&self) -> &[ReportedLoss] {
        &self.entries[self.published_count..]
    }

    /// Returns the hours in `hours_ms` that need a version for a note, even if they have no records.
    pub fn list_noted_hours(&self, hours_ms: &Range<u64>) -> BTreeSet<u64> {
        self.entries
            .iter()
            .flat_map(|loss| loss.list_noted_hours(hours_ms))
            .collect()
    }
}

/// The losses that the operator has released.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReleasedLosses {
    /// Tracks skip these batches.
    pub(crate) batches: BTreeMap<StreamId, SequenceSet>,
    /// Lost checkpoint parts held records of these times, which were counted but not yet labelled.
    pub unlabelled_times_ms: Vec<Range<u64>>,
    /// The hours before this time were published before a release. The log lacks data of them, so no difference
    /// applies.
    pub frozen_until_ms: u64,
}

impl ReleasedLosses {
    pub fn has_batches(&self, tap: splitpath_record::TapId) -> bool {
        self.batches.keys().any(|stream| stream.tap == tap)
    }

    pub fn get_sequences(&self, stream: StreamId) -> SequenceSet {
        self.batches.get(&stream).cloned().unwrap_or_default()
    }
}

/// Returns the key of the document that has the [`ReportedLoss`] which `index` others precede.
pub fn format_loss_key(index: usize) -> String {
    format!("losses/{index:010}")
}
