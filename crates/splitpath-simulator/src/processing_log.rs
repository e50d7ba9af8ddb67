//! Follows the control state, which drops what has left retention.

use splitpath_record::time::HOUR_MS;
use splitpath_record::{Digest, SequenceSet};
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    BlockSelection, CorrectionKind, CorrectionPhase, PolicySchedule, Revision, Withdrawals, list_stale_policies,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct ProcessingLog {
    /// The newest state that any node has had.
    pub state: Arc<ClusterState>,
    /// The text of the rules in force from each event time on.
    pub schedule: BTreeMap<u64, Arc<str>>,
    /// Like `schedule`, but with the accepted rules in `unreclassified_ms`. It labels the records past retention.
    pub accepted_schedule: BTreeMap<u64, Arc<str>>,
    /// Every text that the operator has proposed.
    rule_texts: BTreeMap<Digest, Arc<str>>,
    /// The start times of the flows that keep their labels because a loss has ended their reclassification.
    pub unreclassified_ms: SequenceSet,
    /// The blocks that arrived below the retention floor, by the correction that joined them with each other.
    pub unjoined_blocks: Vec<UnjoinedGroup>,
    /// Oldest first, with those that have left the control state.
    pub withdrawals: Withdrawals,
    /// The names of the taps whose ledger has lost every copy of its templates and running totals.
    pub lost_exporter_states: BTreeSet<String>,
}

pub(crate) struct UnjoinedGroup {
    correction_id: Revision,
    /// If the correction was dropped, a later group has them again.
    pub blocks: Vec<BlockSelection>,
    /// The withdrawals that preceded the count.
    pub withdrawals: Withdrawals,
}

impl ProcessingLog {
    pub fn get_floor_ms(&self) -> u64 {
        self.state.processing.live.get_floor().0
    }

    pub fn record_rules(&mut self, text: &str) {
        self.rule_texts
            .insert(Digest::from_content(text.as_bytes()), text.into());
    }

    /// Starts again after a restore, whose state may use any earlier rules.
    pub fn forget_states(&mut self) {
        *self = Self {
            rule_texts: std::mem::take(&mut self.rule_texts),
            lost_exporter_states: std::mem::take(&mut self.lost_exporter_states),
            ..Self::default()
        };
    }

    /// Ignores `state` unless it is the newest.
    pub fn record_state(&mut self, state: Arc<ClusterState>) {
        if state.version <= self.state.version {
            return;
        }
        for withdrawal in &state.processing.withdrawals.entries {
            if self
                .withdrawals
                .entries
                .iter()
                .all(|known| known.request != withdrawal.request)
            {
                self.withdrawals.entries.push(withdrawal.clone());
            }
        }
        let previous = std::mem::replace(&mut self.state, state.clone());
        for (previous_tap, tap) in previous.streams.taps.values().zip(state.streams.taps.values()) {
            let [had_state, has_state] =
                [previous_tap, tap].map(|tap| tap.ledger.value.content.exporter_state.is_some());
            self.lost_exporter_states
                .extend((had_state && !has_state).then(|| tap.name.clone()));
        }
        let rules = &state.processing.rules;
        let kept_from_ms = self.get_floor_ms().saturating_sub(HOUR_MS);
        if let Some((_, first_digest)) = rules.schedule.range(..=kept_from_ms).next_back() {
            let periods = [(&kept_from_ms, first_digest)]
                .into_iter()
                .chain(rules.schedule.range(kept_from_ms..))
                .map(|(time_ms, digest)| (*time_ms, self.rule_texts[digest].clone()));
            for schedule in [&mut self.schedule, &mut self.accepted_schedule] {
                schedule.retain(|time_ms, _| *time_ms < kept_from_ms);
                schedule.extend(periods.clone());
            }
        }
        // `state` has dropped the rules before `kept_from_ms`.
        let floor_ms = self.get_floor_ms();
        let kept_input_ms = (kept_from_ms + state.settings.join.get_lookahead_ms()).min(floor_ms);
        self.keep_applied_rules(&previous, previous.processing.live.get_floor().0..kept_input_ms);
        self.keep_applied_rules(&state, kept_input_ms..floor_ms);
        for correction in state
            .processing
            .corrections
            .iter()
            .filter(|correction| correction.is_expired())
        {
            if self
                .unjoined_blocks
                .last()
                .is_none_or(|group| group.correction_id != correction.id)
            {
                let blocks = correction
                    .get_late_blocks()
                    .iter()
                    .map(|late| late.blocks.clone())
                    .collect();
                let mut withdrawals = self.withdrawals.clone();
                withdrawals
                    .entries
                    .retain(|withdrawal| withdrawal.index < correction.withdrawal_count);
                self.unjoined_blocks.push(UnjoinedGroup {
                    correction_id: correction.id,
                    blocks,
                    withdrawals,
                });
            }
        }
    }

    /// A loss of the log can end a reclassification, so the expired `input_ms` keep the rules that were applied.
    fn keep_applied_rules(&mut self, state: &ClusterState, input_ms: Range<u64>) {
        let rules = &state.processing.rules;
        let lookahead_ms = state.settings.join.get_lookahead_ms();
        let scheduled = PolicySchedule::from_rules(&rules.schedule, &state.settings.join);
        let differences = rules.applied.list_differences(&scheduled, input_ms);
        for (time_ms, _) in differences.into_iter().filter(|(_, has_other_rules)| *has_other_rules) {
            let [start_ms, end_ms] = [time_ms.start, time_ms.end].map(|time_ms| time_ms.saturating_sub(lookahead_ms));
            self.unreclassified_ms.insert_range(start_ms..end_ms);
            self.schedule.insert(
                start_ms,
                self.rule_texts[&rules.applied.get_policy(time_ms.start).rules].clone(),
            );
            self.schedule.insert(
                end_ms,
                self.rule_texts[&scheduled.get_policy(time_ms.end).rules].clone(),
            );
        }
    }

    pub fn has_late_correction(&self) -> bool {
        let mut corrections = self.state.processing.corrections.iter();
        corrections.any(|correction| matches!(*correction.kind, CorrectionKind::LateRecords(_)))
    }

    /// Returns the names of the unfinished activities.
    pub fn list_activities(&self) -> Vec<&'static str> {
        let processing = &self.state.processing;
        let stale = list_stale_policies(&self.state);
        let is_running = |is_selected: fn(&CorrectionKind) -> bool| {
            processing
                .corrections
                .iter()
                .any(|correction| is_selected(&correction.kind))
        };
        select_names([
            (
                "a correction",
                is_running(|kind| !matches!(kind, CorrectionKind::DryRun { .. })),
            ),
            (
                "a dry run",
                is_running(|kind| matches!(kind, CorrectionKind::DryRun { .. })),
            ),
            (
                "a reclassification",
                stale.iter().any(|(_, has_other_rules)| *has_other_rules),
            ),
            (
                "a count past retention",
                processing.list_uncounted_blocks().any(|late| late.is_expired),
            ),
            ("a withdrawal", processing.withdrawals.find_pending_from_ms().is_some()),
            (
                "unrestored shedding",
                stale.iter().any(|(_, has_other_rules)| !has_other_rules),
            ),
        ])
    }

    /// Returns the names of the changes from the newest state to `state`, if that is newer.
    pub fn list_transitions(&self, state: &ClusterState) -> Vec<&'static str> {
        if state.version <= self.state.version {
            return Vec::new();
        }
        let old = &self.state.processing;
        let new = &state.processing;
        let find_successor = |id| new.corrections.iter().find(|correction| correction.id == id);
        let has_finished = old
            .corrections
            .iter()
            .any(|old| matches!(old.phase, CorrectionPhase::Publishing) && find_successor(old.id).is_none());
        let is_truncated = old
            .corrections
            .iter()
            .any(|old| find_successor(old.id).is_some_and(|new| new.revision != old.revision));
        let mut new_stages = old
            .corrections
            .iter()
            .filter(|old| old.get_stage().is_none())
            .filter_map(|old| find_successor(old.id)?.get_stage());
        let new_step = new
            .live
            .steps
            .back()
            .filter(|_| new.counted_until_ms > old.counted_until_ms);
        select_names([
            ("finished correction", has_finished),
            ("interrupted correction", is_truncated),
            (
                "stage in evicted time",
                new_stages
                    .clone()
                    .any(|stage| stage.plan.time_ms.start < new.local_floor_ms),
            ),
            ("filtered stage", new_stages.clone().any(|stage| stage.plan.is_filtered)),
            (
                "shared scan",
                new_stages.clone().any(|stage| stage.plan.shared_scan.is_some()),
            ),
            (
                "replay of late records",
                new.live.revision != old.live.revision
                    && new.list_uncounted_blocks().count() == 0
                    && old.list_uncounted_blocks().count() > 0,
            ),
            ("distributed stage", new_stages.any(|stage| stage.plan.is_distributed)),
            ("patched step", new_step.is_some_and(|step| !step.patches.is_empty())),
            ("replay", new.live.revision != old.live.revision),
            (
                "rebalancing",
                state.membership.assignment != self.state.membership.assignment,
            ),
            (
                "late records",
                new.list_uncounted_blocks().count() > old.list_uncounted_blocks().count(),
            ),
            ("shedding", new_step.is_some_and(|step| step.is_shed)),
            ("rule change", new.rules.change_count > old.rules.change_count),
            ("eviction", new.local_floor_ms > old.local_floor_ms),
            (
                "log gap",
                new.live.get_last_gap_end_ms() > old.live.get_last_gap_end_ms(),
            ),
            ("log expiry", new.live.get_floor().0 > old.live.get_floor().0),
        ])
    }
}

fn select_names<const N: usize>(conditions: [(&'static str, bool); N]) -> Vec<&'static str> {
    conditions
        .into_iter()
        .filter_map(|(name, is_true)| is_true.then_some(name))
        .collect()
}
