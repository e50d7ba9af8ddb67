//! Repeating past event time: beside the live track as a correction, or by rewinding the live track itself.

use super::ProcessingState;
use super::rules::RuleSchedule;
use super::track::{Revision, Track, get_closed_until_ms};
use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::JoinSettings;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

/// Why planned event time is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    LateRecords,
    ChangedRules,
    ShedLabels,
    DataLoss,
    Withdrawal,
}

impl Cause {
    /// Returns the reason that a report version states. Each withdrawal has its own.
    fn get_reason(self) -> Option<&'static str> {
        match self {
            Self::LateRecords => Some("late records"),
            Self::ChangedRules => Some("reclassification"),
            Self::ShedLabels => Some("shed labels restored"),
            Self::DataLoss => Some("recomputed after data loss"),
            Self::Withdrawal => None,
        }
    }
}

/// Late records that were saved while their hour was open. Version 1 waits for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withholding {
    /// The first hour that the track must not publish.
    pub hour_ms: u64,
    /// No such record starts before this time.
    pub from_ms: u64,
}

/// Published hours that a track recomputes. It publishes all their changes at once, before any new hour.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Republication {
    pub from_ms: u64,
    pub causes: BTreeSet<Cause>,
}

impl Republication {
    pub fn get_hours_ms(&self, state: &ClusterState) -> Range<u64> {
        let from_ms = self.from_ms.max(state.processing.released.frozen_until_ms);
        from_ms.min(state.archive.published_until_ms)..state.archive.published_until_ms
    }

    pub fn format_reason(&self, state: &ClusterState) -> String {
        let withdrawals = state.processing.withdrawals.entries.iter().filter(|entry| entry.is_correction_pending);
        let reasons = self.causes.iter().filter_map(|cause| cause.get_reason()).map(str::to_owned);
        Vec::from_iter(reasons.chain(withdrawals.map(|entry| entry.format_reason()))).join(", ")
    }
}

/// A second track that repeats past event time, and then replaces the live track.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Correction {
    pub track: Track,
    /// The last checkpoint that both tracks share.
    pub start_ms: u64,
    /// How far the live track was planned when the correction started.
    pub target_ms: u64,
    /// If set, the correction only shows the effect of other rules, and is then discarded.
    pub dry_run: Option<DryRun>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DryRun {
    /// Chosen at random by the client.
    pub id: u64,
    pub schedule: RuleSchedule,
}

impl Correction {
    /// Returns the share, from 0 to 1, of the input up to the end of `live` that the correction has summed.
    pub fn get_completed_fraction(&self, live: &Track) -> f64 {
        let start = self.track.checkpoints.range(..=self.start_ms).next_back();
        let start_bytes = start.map_or(0, |(_, checkpoint)| checkpoint.planned_bytes);
        let summed_bytes = self.track.planned_bytes - self.track.spans.iter().map(|span| span.byte_count).sum::<u64>();
        (summed_bytes - start_bytes) as f64 / (live.planned_bytes.max(summed_bytes) - start_bytes).max(1) as f64
    }

    /// Whether the correction has reached its target and has recomputed every published hour.
    pub fn is_caught_up(&self, state: &ClusterState) -> bool {
        self.track.summed_until_ms >= self.target_ms && self.track.has_summed_published_hours(state)
    }
}

impl Track {
    pub fn has_summed_published_hours(&self, state: &ClusterState) -> bool {
        get_closed_until_ms(self.summed_until_ms, &state.settings.join) >= state.archive.published_until_ms
    }

    /// Returns the first planned time whose result is out of date because of `cause`.
    pub fn get_stale_from_ms(&self, cause: Cause) -> Option<u64> {
        self.stale_times_ms.get(&cause).map(|times_ms| *times_ms.start())
    }

    /// Returns the causes that a repetition of the time from `start_ms` on deals with.
    fn list_causes_from(&self, start_ms: u64) -> impl Iterator<Item = Cause> {
        self.stale_times_ms.iter().filter(move |(_, times_ms)| *times_ms.end() >= start_ms).map(|(&cause, _)| cause)
    }

    pub(super) fn mark_stale(&mut self, cause: Cause, times_ms: RangeInclusive<u64>) {
        let known_ms = self.stale_times_ms.entry(cause).or_insert(times_ms.clone());
        *known_ms = *known_ms.start().min(times_ms.start())..=*known_ms.end().max(times_ms.end());
    }

    pub(super) fn withhold_hours(&mut self, added: Withholding) {
        let known = self.withholding.get_or_insert(added);
        *known = Withholding { hour_ms: known.hour_ms.min(added.hour_ms), from_ms: known.from_ms.min(added.from_ms) };
    }

    /// Returns a track that continues from the newest usable checkpoint at or before `from_ms`, or else the oldest.
    fn branch_at(&self, revision: Revision, from_ms: u64, settings: &JoinSettings) -> Self {
        let from_ms = from_ms.max(self.get_floor().0);
        let checkpoints = self.list_usable_checkpoints().filter(|&(time_ms, _)| time_ms <= from_ms);
        let mut track =
            Self::from_checkpoints(revision, checkpoints.map(|(key, value)| (key, value.clone())).collect());
        let start_ms = track.planned_until_ms;
        let closed_until_ms = get_closed_until_ms(start_ms, settings);
        let mut republication = Republication { from_ms: closed_until_ms, causes: BTreeSet::new() };
        if let Some(inherited) = &self.republication {
            republication = Republication { from_ms: inherited.from_ms.min(closed_until_ms), ..inherited.clone() };
        }
        for (&cause, times_ms) in &self.stale_times_ms {
            if *times_ms.start() < start_ms {
                track.mark_stale(cause, *times_ms.start()..=(start_ms - 1).min(*times_ms.end()));
            }
        }
        republication.causes.extend(self.list_causes_from(start_ms));
        track.skipped = self.skipped.clone();
        track.skipped.retain_times(|until_ms| until_ms <= start_ms);
        Self {
            ready_until_ms: self.ready_until_ms,
            closed_hours: self.closed_hours.iter().filter(|hours| hours.until_ms <= closed_until_ms).cloned().collect(),
            withholding: self.withholding.filter(|withholding| withholding.from_ms < start_ms),
            republication: Some(republication),
            ..track
        }
    }
}

/// Starts a correction of the event time from `from_ms` on.
pub(super) fn start_correction(
    state: &mut ClusterState,
    from_ms: u64,
    dry_run: Option<DryRun>,
) -> Result<(), Rejection> {
    let processing = &mut state.processing;
    if processing.correction.is_some() {
        return Err(Rejection::Invalid("a correction is running; `splitpath status` shows its progress".into()));
    }
    let revision = processing.allocate_revision();
    let track = processing.live.branch_at(revision, from_ms, &state.settings.join);
    let (start_ms, target_ms) = (track.planned_until_ms, processing.live.planned_until_ms);
    processing.correction = Some(Correction { track, start_ms, target_ms, dry_run });
    Ok(())
}

/// Adds the causes that have arisen since a correction started to the reason that its versions will state.
pub(super) fn update_causes(processing: &mut ProcessingState) {
    if let Some(correction) = &mut processing.correction
        && let Some(republication) = &mut correction.track.republication
    {
        republication.causes.extend(processing.live.list_causes_from(correction.start_ms));
    }
}

/// Makes the correction the live track.
pub(super) fn finish_correction(state: &mut ClusterState) -> Result<(), Rejection> {
    let correction = state.processing.correction.take();
    let correction = correction.filter(|correction| correction.dry_run.is_none() && correction.is_caught_up(state));
    state.processing.live =
        correction.ok_or_else(|| Rejection::Invalid("the correction cannot be published".into()))?.track;
    Ok(())
}

/// Discards the work of all tracks after the live track's newest usable checkpoint at or before `from_ms`.
pub(super) fn rewind_live_track(state: &mut ClusterState, from_ms: u64, cause: Cause) {
    let (processing, settings) = (&mut state.processing, &state.settings.join);
    let revision = processing.allocate_revision();

    processing.live = processing.live.branch_at(revision, from_ms, settings);
    if let Some(republication) = &mut processing.live.republication {
        republication.causes.insert(cause);
    }
    // The live track will now read more batches for the repeated time. A correction that kept its own steps for that
    // time could later replace a version by one with fewer records.
    let start_ms = processing.live.planned_until_ms;
    let Some(mut correction) = processing.correction.take().filter(|correction| correction.start_ms < start_ms) else {
        return;
    };
    if correction.track.planned_until_ms > start_ms {
        correction.track = correction.track.branch_at(processing.allocate_revision(), start_ms, settings);
    } else {
        // The planner sees a conflict and surveys the log again.
        correction.track.plan_count += 1;
        correction.track.withholding.take_if(|withholding| withholding.from_ms >= start_ms);
    }
    processing.correction = Some(Correction { target_ms: correction.target_ms.min(start_ms), ..correction });
}
