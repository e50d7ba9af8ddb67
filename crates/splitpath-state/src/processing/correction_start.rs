//! Starts and cancels corrections.

use super::correction::{Correction, CorrectionKind, CorrectionPhase};
use super::late_blocks::LateBlocks;
use super::policies::PolicySchedule;
use super::state::{ProcessingState, TrackState};
use super::track::Revision;
use super::withdrawal::Withdrawal;
use super::withdrawal_changes::cancel_withdrawals;
use crate::effect::Effect;
use crate::{ClusterState, Conflict, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use splitpath_record::time::INTERVAL_MS;
use std::collections::BTreeSet;
use std::mem::discriminant;
use std::ops::Range;
use std::sync::Arc;

/// The second one is for an hour that closes while the first one runs.
const MAX_CORRECTION_COUNT: usize = 2;

/// The pending changes that a new correction takes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CorrectionScope {
    /// The queued blocks within retention whose `time_ms` starts at one of these times.
    LateRecords(BTreeSet<u64>),
    ExpiredRecords,
    Withdrawals,
    Policies,
    /// Like `ExpiredRecords`, but the queued blocks keep waiting for those that are sent with them.
    Masks,
    /// Like `Withdrawals`, from this time on. It runs beside a correction of earlier time. Before cluster version 6,
    /// the time must be a result of `find_independent_from_ms`.
    WithdrawalsFrom(u64),
}

/// Returns the retained periods that were not labelled as the rule schedule says, and whether their rules differ.
pub fn list_stale_policies(state: &ClusterState) -> Vec<(Range<u64>, bool)> {
    let processing = &state.processing;
    let rules = &state.processing.rules;
    let expected = PolicySchedule::from_rules(&rules.schedule, &state.settings.join);
    let readable_ms = SequenceSet::from(processing.live.get_floor().0..processing.counted_until_ms)
        .difference(&state.list_unreadable_times());
    (readable_ms.ranges().iter())
        .flat_map(|time_ms| rules.applied.list_differences(&expected, time_ms.clone()))
        .collect()
}

fn get_bounds(ranges: impl Iterator<Item = Range<u64>>) -> Option<Range<u64>> {
    ranges
        .filter(|range| !range.is_empty())
        .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
}

impl ProcessingState {
    fn take_late_blocks(&mut self, is_taken: impl Fn(&LateBlocks) -> bool) -> (Option<Range<u64>>, Vec<LateBlocks>) {
        let taken: Vec<_> = Arc::make_mut(&mut self.late_blocks)
            .extract_if(.., |late| is_taken(late))
            .collect();
        (get_bounds(taken.iter().map(|late| late.slices_ms.clone())), taken)
    }

    fn add_correction(&mut self, kind: CorrectionKind, time_ms: Range<u64>, reason: String) {
        let revision = self.allocate_revision();
        let withdrawal_count = self.withdrawals.total_count;
        let kind = Arc::new(kind);
        let results = Vec::new();
        let phase = CorrectionPhase::Planning { is_final: false };
        let correction = Correction {
            id: revision,
            revision,
            kind,
            time_ms,
            reason,
            withdrawal_count,
            started_at_ms: None,
            results,
            phase,
            cancellation: None,
        };
        self.corrections.push(Arc::new(correction));
    }

    /// Ends the corrections that `is_dropped` selects, without any effect. Their changes are pending again.
    pub(super) fn drop_corrections(&mut self, is_dropped: impl Fn(&Correction) -> bool) {
        for correction in Vec::from_iter(self.corrections.extract_if(.., |correction| is_dropped(correction))) {
            correction
                .get_late_blocks()
                .iter()
                .for_each(|late| self.push_late_blocks(late.clone()));
        }
    }

    /// Whether `correction` is a dry run or restores labels. Corrections that change counts do not wait for those.
    pub fn is_preemptible(&self, correction: &Correction) -> bool {
        match *correction.kind {
            CorrectionKind::DryRun { .. } => true,
            CorrectionKind::Policies(_) => self.rules.replaced_schedule.is_none(),
            _ => false,
        }
    }

    /// Whether an operator's command caused `correction`.
    pub fn is_cancellable(&self, correction: &Correction) -> bool {
        match *correction.kind {
            CorrectionKind::Withdrawals | CorrectionKind::DryRun { .. } => true,
            CorrectionKind::Policies(_) => self.rules.replaced_schedule.is_some(),
            CorrectionKind::LateRecords(_) | CorrectionKind::ExpiredRecords(_) => false,
        }
    }
}

pub(super) fn start_correction(state: &mut ClusterState, scope: CorrectionScope) -> Result<(), Conflict> {
    let stale = list_stale_policies(state);
    let processing = &mut state.processing;
    let list_reasons = |withdrawals: &[Withdrawal], is_pending: fn(&&Withdrawal) -> bool| {
        Vec::from_iter(withdrawals.iter().filter(is_pending).map(Withdrawal::format_reason))
    };
    let allows_second = matches!(
        scope,
        CorrectionScope::LateRecords(_) | CorrectionScope::WithdrawalsFrom(_)
    );
    let (kind, time_ms, reasons) = match scope {
        CorrectionScope::LateRecords(starts_ms) => {
            let (time_ms, late) =
                processing.take_late_blocks(|late| !late.is_expired && starts_ms.contains(&late.blocks.time_ms.start));
            (
                CorrectionKind::LateRecords(late),
                time_ms,
                vec!["late records".to_owned()],
            )
        }
        CorrectionScope::ExpiredRecords | CorrectionScope::Masks => {
            let takes_blocks = scope == CorrectionScope::ExpiredRecords;
            let (time_ms, late) = processing.take_late_blocks(|late| late.is_expired && takes_blocks);
            let mut reasons = list_reasons(&processing.withdrawals.entries, |entry| entry.is_mask_pending);
            reasons.extend(time_ms.as_ref().map(|_| super::reasons::EXPIRED_REASON.to_owned()));
            (
                CorrectionKind::ExpiredRecords(late),
                reasons.first().map(|_| time_ms.unwrap_or_default()),
                reasons,
            )
        }
        CorrectionScope::Withdrawals | CorrectionScope::WithdrawalsFrom(_) => {
            let from_ms = if let CorrectionScope::WithdrawalsFrom(from_ms) = scope {
                from_ms
            } else {
                0
            };
            let may_divide = state.cluster_version >= 6 && from_ms.is_multiple_of(INTERVAL_MS);
            if from_ms > 0 && !may_divide && processing.withdrawals.find_independent_from_ms(from_ms) != Some(from_ms) {
                return Err(Conflict::Correction);
            }
            let mut entries = processing.withdrawals.entries.clone();
            entries.retain_mut(|entry| {
                entry.pending_ms.start = entry.pending_ms.start.max(from_ms);
                !entry.pending_ms.is_empty()
            });
            let time_ms = get_bounds(entries.iter().map(|entry| entry.pending_ms.clone()));
            (CorrectionKind::Withdrawals, time_ms, list_reasons(&entries, |_| true))
        }
        CorrectionScope::Policies => {
            let is_shed = stale
                .iter()
                .any(|(time_ms, _)| processing.rules.applied.get_policy(time_ms.start).is_shed);
            let has_other_rules = stale.iter().any(|(_, has_other_rules)| *has_other_rules);
            let reasons = [
                has_other_rules.then_some("reclassification"),
                is_shed.then_some("shed labels restored"),
            ];
            let policies = PolicySchedule::from_rules(&processing.rules.schedule, &state.settings.join);
            let time_ms = get_bounds(stale.into_iter().map(|(time_ms, _)| time_ms));
            (
                CorrectionKind::Policies(policies),
                time_ms,
                reasons.into_iter().flatten().map(str::to_owned).collect(),
            )
        }
    };
    let max_count = if allows_second { MAX_CORRECTION_COUNT } else { 1 };
    let running = processing
        .corrections
        .iter()
        .filter(|running| discriminant(&*running.kind) == discriminant(&kind));
    let is_allowed = running.count() < max_count && processing.get_track_state() != TrackState::Replaying;
    let time_ms = time_ms.filter(|_| is_allowed).ok_or(Conflict::Correction)?;
    if Effect::ExpiredCorrections.applies_at(state.cluster_version) && matches!(kind, CorrectionKind::ExpiredRecords(_))
    {
        // The records of a gap do not keep the time before it from being reclassified.
        let first_gap_ms = processing
            .live
            .list_gaps()
            .next()
            .map_or(u64::MAX, |gap_ms| gap_ms.start);
        let end_ms = match time_ms.end > first_gap_ms {
            true => time_ms
                .end
                .min(processing.get_joinable_from_ms().next_multiple_of(INTERVAL_MS)),
            false => time_ms.end,
        };
        processing.expired.until_ms = processing.expired.until_ms.max(end_ms);
    }
    processing.add_correction(kind, time_ms, reasons.join(", "));
    Ok(())
}

/// Starts a correction that compares the published hours with those under `policies`. It replaces another dry run.
pub(super) fn start_dry_run(state: &mut ClusterState, id: u64, policies: PolicySchedule) -> Result<(), Rejection> {
    let processing = &mut state.processing;
    if processing.find_dry_run(id).is_some() {
        return Ok(());
    }
    processing.drop_corrections(|correction| correction.get_dry_run_id().is_some());
    let has_long_correction = processing
        .corrections
        .iter()
        .any(|correction| correction.get_late_blocks().is_empty());
    if has_long_correction || processing.get_track_state() == TrackState::Replaying {
        return Err(Rejection::Invalid(
            "a correction is running; `splitpath status` shows its progress".into(),
        ));
    }
    let (floor_ms, _) = processing.live.get_floor();
    let until_ms = processing
        .counted_until_ms
        .min(state.archive.published_until_ms + state.settings.join.get_lookahead_ms());
    let differences = processing.rules.applied.list_differences(&policies, floor_ms..until_ms);
    let from_ms = differences
        .first()
        .map_or(until_ms.max(floor_ms), |(time_ms, _)| time_ms.start);
    let kind = CorrectionKind::DryRun { id, policies };
    processing.add_correction(kind, from_ms..until_ms.max(from_ms), "dry run".to_owned());
    Ok(())
}

/// Ends the correction `id`, and undoes the operator's command that caused it.
pub(super) fn cancel_correction(state: &mut ClusterState, id: Revision) -> Result<(), Rejection> {
    let processing = &mut state.processing;
    let correction = processing
        .corrections
        .iter()
        .find(|correction| correction.id == id && processing.is_cancellable(correction));
    let correction = correction
        .cloned()
        .ok_or_else(|| Rejection::Invalid("the correction has already ended".into()))?;
    processing.drop_corrections(|correction| correction.id == id);
    match *correction.kind {
        CorrectionKind::Withdrawals => {
            // A second one can apply some of the same withdrawals.
            processing.drop_corrections(|other| matches!(*other.kind, CorrectionKind::Withdrawals));
            cancel_withdrawals(state, &correction)?
        }
        CorrectionKind::Policies(_) => {
            processing.rules.schedule = processing.rules.replaced_schedule.take().expect("it is cancellable");
            processing.rules.change_count += 1;
        }
        _ => {}
    }
    Ok(())
}
