//! Changes the schedule of the rules.

use super::correction::CorrectionKind;
use super::correction_start::{list_stale_policies, start_dry_run};
use super::policies::{LabelPolicy, PolicySchedule, RuleSchedule};
use super::rule_sources::{NetworksChange, RuleSources, register_sources};
use super::rules::{RULE_PERIOD_KEY_PREFIX, get_rules_at};
use super::state::ProcessingState;
use crate::effect::Effect;
use crate::encoding::encode_with_version;
use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_record::time::{INTERVAL_MS, MAX_TIME_MS, format_time};
use std::collections::BTreeSet;
use std::sync::Arc;

/// The size of all rule texts in the Raft state.
const MAX_TEXT_BYTES: usize = 12 << 20;

const MAX_SCHEDULE_LENGTH: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RuleChangeMode {
    /// Rejected if it would affect event time that is already planned.
    Activate,
    /// A correction applies the rules to the planned event time.
    Reclassify,
    /// Computes a reclassification without changing anything.
    DryRun { id: u64 },
}

/// Puts `text` in force for the flows that start in `from_ms..until_ms`. The proposer has checked that it parses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RuleChange {
    /// The number of changes that must have preceded this one.
    pub change_index: u64,
    pub mode: RuleChangeMode,
    pub text: Arc<str>,
    pub from_ms: u64,
    pub until_ms: Option<u64>,
}

/// Returns the policy of the live track's next step, and the time by which that step must end. New time may be shed.
pub fn get_next_step_policy(state: &ClusterState) -> (LabelPolicy, u64) {
    let ProcessingState {
        live,
        rules,
        counted_until_ms,
        ..
    } = &state.processing;
    let settings = &state.settings.join;
    let start_ms = live.planned_until_ms;
    if start_ms < *counted_until_ms {
        return (
            rules.applied.get_policy(start_ms),
            rules.applied.get_period_end_ms(start_ms).min(*counted_until_ms),
        );
    }
    let policies = PolicySchedule::from_rules(&rules.schedule, settings);
    (policies.get_policy(start_ms), policies.get_period_end_ms(start_ms))
}

/// Returns the first interval whose flows can still be reclassified.
pub fn get_reclassifiable_from_ms(state: &ClusterState) -> u64 {
    let (floor_ms, _) = state.processing.live.get_floor();
    let frozen_until_ms = if Effect::FrozenLabels.applies_at(state.cluster_version) {
        state.processing.released.frozen_until_ms
    } else {
        0
    };
    floor_ms
        .saturating_sub(state.settings.join.get_lookahead_ms())
        .max(state.processing.expired.until_ms)
        .next_multiple_of(INTERVAL_MS)
        .max(frozen_until_ms)
}

/// Removes the rules that ended an hour before the retention floor, and the texts that nothing refers to.
///
/// From cluster version 4 on, each removed period becomes a document, for the records that arrive past retention.
pub(super) fn drop_unused_rules(state: &mut ClusterState) {
    let oldest_ms = state.processing.get_rules_retained_from_ms();
    if Effect::RuleHistory.applies_at(state.cluster_version) {
        let schedule = &state.processing.rules.schedule;
        for (digest, (&end_ms, _)) in schedule.values().zip(schedule.range(..=oldest_ms).skip(1)) {
            let key = format!("{RULE_PERIOD_KEY_PREFIX}{end_ms:020}");
            (state.documents).insert(key, encode_with_version(state.cluster_version, &(end_ms, digest)));
        }
    }
    state.processing.drop_rules_before(oldest_ms);
}

impl ProcessingState {
    fn drop_rules_before(&mut self, oldest_ms: u64) {
        let schedule = &mut self.rules.schedule;
        let oldest_rules = get_rules_at(schedule, oldest_ms);
        *schedule = schedule.split_off(&(oldest_ms + 1));
        schedule.insert(0, oldest_rules);
        self.rules.applied.drop_before(oldest_ms);
        let schedules = self.rules.replaced_schedule.iter().chain([&self.rules.schedule]);
        let mut used: BTreeSet<_> = schedules.flat_map(RuleSchedule::values).copied().collect();
        let corrected = self
            .corrections
            .iter()
            .filter_map(|correction| correction.get_new_policies(&self.rules.applied));
        used.extend(
            corrected
                .chain([self.rules.applied.clone()])
                .flat_map(|policies| policies.list_rules(0..u64::MAX)),
        );
        used.extend(self.live.steps.iter().map(|step| step.rules));
        self.rules.sources.retain(|digest, _| used.contains(digest));
        used.extend(self.rules.sources.values().map(|sources| sources.text));
        self.rules.texts.retain(|digest, _| used.contains(digest));
    }
}

/// A change of the rules or of the network table. It keeps the other of the two in each period.
struct ScheduleChange<F> {
    change_index: u64,
    mode: RuleChangeMode,
    from_ms: u64,
    until_ms: Option<u64>,
    change_sources: F,
}

impl<F: Fn(RuleSources) -> RuleSources> ScheduleChange<F> {
    fn check_times(&self, state: &ClusterState) -> Result<(), Rejection> {
        let is_invalid = |time_ms: &u64| !time_ms.is_multiple_of(INTERVAL_MS) || *time_ms > MAX_TIME_MS;
        let from = format_time(self.from_ms);
        let retained_from_ms = get_reclassifiable_from_ms(state);
        if let Some(time_ms) = self.until_ms.into_iter().chain([self.from_ms]).find(is_invalid) {
            Err(Rejection::Invalid(format!(
                "{} is not the start of a 5-minute interval before 2100",
                format_time(time_ms)
            )))
        } else if let Some(until_ms) = self.until_ms.filter(|&until_ms| until_ms <= self.from_ms) {
            Err(Rejection::Invalid(format!(
                "the end {} is not after the start {from}",
                format_time(until_ms)
            )))
        } else if self.from_ms < retained_from_ms {
            Err(Rejection::Invalid(format!(
                "{from} is past retention: the log starts at {}",
                format_time(retained_from_ms)
            )))
        } else {
            Ok(())
        }
    }

    fn apply_to_schedule(&self, state: &mut ClusterState, mut schedule: RuleSchedule) -> RuleSchedule {
        for time_ms in self.until_ms.into_iter().chain([self.from_ms]) {
            schedule.insert(time_ms, get_rules_at(&schedule, time_ms));
        }
        for (_, digest) in schedule.range_mut(self.from_ms..self.until_ms.unwrap_or(u64::MAX)) {
            let sources = (self.change_sources)(state.processing.rules.get_sources(*digest));
            *digest = register_sources(state, sources);
        }
        let mut previous = None;
        schedule.retain(|_, digest| previous.replace(*digest) != Some(*digest));
        schedule
    }
}

pub(super) fn change_rules(state: &mut ClusterState, change: RuleChange) -> Result<(), Rejection> {
    let text = Digest::from_content(change.text.as_bytes());
    let schedule_change = ScheduleChange {
        change_index: change.change_index,
        mode: change.mode,
        from_ms: change.from_ms,
        until_ms: change.until_ms,
        change_sources: |sources| RuleSources { text, ..sources },
    };
    state.processing.rules.texts.insert(text, change.text);
    change_schedule(state, schedule_change)
}

pub(super) fn change_networks(state: &mut ClusterState, change: NetworksChange) -> Result<(), Rejection> {
    let NetworksChange {
        change_index,
        networks,
        from_ms,
    } = change;
    let schedule_change = ScheduleChange {
        change_index,
        mode: if is_retroactive(state, from_ms) {
            RuleChangeMode::Reclassify
        } else {
            RuleChangeMode::Activate
        },
        from_ms,
        until_ms: None,
        change_sources: |sources| RuleSources { networks, ..sources },
    };
    change_schedule(state, schedule_change)
}

fn change_schedule(
    state: &mut ClusterState,
    change: ScheduleChange<impl Fn(RuleSources) -> RuleSources>,
) -> Result<(), Rejection> {
    change.check_times(state)?;
    let schedule = change.apply_to_schedule(state, state.processing.rules.schedule.clone());
    let replaced = state.processing.rules.replaced_schedule.clone();
    let changed_replaced = replaced.map(|replaced| change.apply_to_schedule(state, replaced));
    let rules = &state.processing.rules;
    // An activation must outlast the cancellation of a reclassification that has the same rules.
    let changes_replaced_schedule = Effect::RuleHistory.applies_at(state.cluster_version)
        && change.mode == RuleChangeMode::Activate
        && changed_replaced != rules.replaced_schedule;
    if let RuleChangeMode::DryRun { id } = change.mode {
        start_dry_run(state, id, PolicySchedule::from_rules(&schedule, &state.settings.join))?;
    } else if schedule != rules.schedule || changes_replaced_schedule {
        replace_schedule(state, &change, schedule, changed_replaced)?;
    }
    drop_unused_rules(state);
    let rules = &state.processing.rules;
    let text_bytes: usize = rules.texts.values().map(|text| text.len()).sum();
    if text_bytes > MAX_TEXT_BYTES || rules.schedule.len() > MAX_SCHEDULE_LENGTH {
        return Err(Rejection::Invalid(format!(
            "the retained log would have {} rule periods with {text_bytes} bytes of rules; the limits are \
             {MAX_SCHEDULE_LENGTH} and {MAX_TEXT_BYTES}",
            rules.schedule.len()
        )));
    }
    Ok(())
}

/// Whether some flows that start from `from_ms` on are labelled already.
fn is_retroactive(state: &ClusterState, from_ms: u64) -> bool {
    from_ms.saturating_add(state.settings.join.get_lookahead_ms()) < state.processing.counted_until_ms
        || from_ms < state.archive.published_until_ms
}

/// `schedule` and `changed_replaced` are the results of `change` for the state's `schedule` and `replaced_schedule`.
fn replace_schedule<F>(
    state: &mut ClusterState,
    change: &ScheduleChange<F>,
    schedule: RuleSchedule,
    changed_replaced: Option<RuleSchedule>,
) -> Result<(), Rejection> {
    let is_retroactive = is_retroactive(state, change.from_ms);
    let processing = &mut state.processing;
    if change.change_index != processing.rules.change_count {
        return Err(Rejection::Invalid("the rules were changed concurrently".into()));
    }
    if is_retroactive && change.mode == RuleChangeMode::Activate {
        return Err(Rejection::Invalid(format!(
            "flows from {} are already labelled; choose a later time, or use `splitpath rules reclassify`",
            format_time(change.from_ms)
        )));
    }
    let rules = &mut processing.rules;
    let replaced_schedule = match rules.replaced_schedule.take() {
        replaced if is_retroactive => replaced.or_else(|| Some(rules.schedule.clone())),
        replaced
            if Effect::RuleHistory.applies_at(state.cluster_version) && change.mode == RuleChangeMode::Reclassify =>
        {
            replaced
        }
        _ => changed_replaced,
    };
    rules.change_count += 1;
    rules.schedule = schedule;
    // A running correction would publish labels that are already out of date.
    processing.drop_corrections(|correction| is_retroactive && matches!(*correction.kind, CorrectionKind::Policies(_)));
    let needs_correction = list_stale_policies(state)
        .iter()
        .any(|(_, has_other_rules)| *has_other_rules);
    state.processing.rules.replaced_schedule = replaced_schedule.filter(|_| needs_correction);
    Ok(())
}
