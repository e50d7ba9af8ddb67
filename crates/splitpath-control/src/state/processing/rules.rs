//! Which rules label the flows that start at each event time.

use super::correction::{Cause, DryRun, start_correction};
use super::{ProcessingState, Revision, Step};
use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, MAX_TIME_MS, format_time};
use splitpath_record::{Digest, JoinSettings};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The size of all rule texts in the Raft state.
const MAX_TEXT_BYTES: usize = 12 << 20;
const MAX_SCHEDULE_LENGTH: usize = 256;

/// The rules in force from each time on. It has an entry at time 0.
pub type RuleSchedule = BTreeMap<u64, Digest>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RulesState {
    pub change_count: u64,
    pub schedule: RuleSchedule,
    /// The TOML of every rule set that a schedule or a step refers to.
    pub texts: BTreeMap<Digest, Arc<str>>,
}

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

impl RulesState {
    pub(crate) fn new(text: &str) -> Self {
        let digest = Digest::from_content(text.as_bytes());
        Self { change_count: 0, schedule: [(0, digest)].into(), texts: [(digest, text.into())].into() }
    }
}

/// Returns the rules that `schedule` has in force at `time_ms`.
pub fn get_rules_at(schedule: &RuleSchedule, time_ms: u64) -> Digest {
    *schedule.range(..=time_ms).next_back().expect("a schedule starts at time 0").1
}

/// Fails unless `schedule` has the rules of `step` in force for all flows that the step labels.
pub(super) fn check_step(schedule: &RuleSchedule, step: &Step, settings: &JoinSettings) -> Result<(), Rejection> {
    let [from_ms, until_ms] =
        [step.time_ms.start, step.time_ms.end].map(|time_ms| time_ms.saturating_sub(settings.get_lookahead_ms()));
    let is_uniform = schedule.range(from_ms + 1..).next().is_none_or(|(&time_ms, _)| time_ms >= until_ms);
    let is_valid = is_uniform && step.rules == get_rules_at(schedule, from_ms);
    is_valid.then_some(()).ok_or_else(|| Rejection::Invalid("the rules were changed while the step was planned".into()))
}

/// Returns the first interval whose flows can still be reclassified.
pub fn get_reclassifiable_from_ms(state: &ClusterState) -> u64 {
    let (floor_ms, _) = state.processing.live.get_floor();
    floor_ms.saturating_sub(state.settings.join.get_lookahead_ms()).next_multiple_of(INTERVAL_MS)
}

impl ProcessingState {
    /// Returns the schedule that the new steps of `revision` follow.
    pub fn get_rule_schedule(&self, revision: Revision) -> &RuleSchedule {
        let correction = self.correction.as_ref().filter(|correction| correction.track.revision == revision);
        correction.and_then(|correction| correction.dry_run.as_ref()).map_or(&self.rules.schedule, |run| &run.schedule)
    }

    /// Removes the rules that ended an hour before the retention floor, and the texts that nothing refers to.
    pub(super) fn drop_unused_rules(&mut self) {
        let (schedule, oldest_ms) = (&mut self.rules.schedule, self.live.get_floor().0.saturating_sub(HOUR_MS));
        let oldest_rules = get_rules_at(schedule, oldest_ms);
        *schedule = schedule.split_off(&(oldest_ms + 1));
        schedule.insert(0, oldest_rules);
        let mut used = BTreeSet::new();
        for track in self.list_tracks() {
            used.extend(self.get_rule_schedule(track.revision).values().copied());
            used.extend(track.steps.iter().map(|step| step.rules));
        }
        self.rules.texts.retain(|digest, _| used.contains(digest));
    }
}

impl RuleChange {
    fn check_times(&self, state: &ClusterState) -> Result<(), Rejection> {
        let is_invalid = |time_ms: &u64| !time_ms.is_multiple_of(INTERVAL_MS) || *time_ms > MAX_TIME_MS;
        let (from, retained_from_ms) = (format_time(self.from_ms), get_reclassifiable_from_ms(state));
        if let Some(time_ms) = self.until_ms.into_iter().chain([self.from_ms]).find(is_invalid) {
            Err(Rejection::Invalid(format!(
                "{} is not the start of a 5-minute interval before 2100",
                format_time(time_ms)
            )))
        } else if let Some(until_ms) = self.until_ms.filter(|&until_ms| until_ms <= self.from_ms) {
            Err(Rejection::Invalid(format!("the end {} is not after the start {from}", format_time(until_ms))))
        } else if self.from_ms < retained_from_ms {
            Err(Rejection::Invalid(format!(
                "{from} is past retention: the log starts at {}",
                format_time(retained_from_ms)
            )))
        } else {
            Ok(())
        }
    }

    fn apply_to_schedule(&self, original: &RuleSchedule, digest: Digest) -> RuleSchedule {
        let mut schedule = original.clone();
        schedule.retain(|time_ms, _| !(self.from_ms..self.until_ms.unwrap_or(u64::MAX)).contains(time_ms));
        schedule.insert(self.from_ms, digest);
        schedule.extend(self.until_ms.map(|until_ms| (until_ms, get_rules_at(original, until_ms))));
        let mut previous = None;
        schedule.retain(|_, digest| previous.replace(*digest) != Some(*digest));
        schedule
    }
}

pub(super) fn change_rules(state: &mut ClusterState, change: RuleChange) -> Result<(), Rejection> {
    change.check_times(state)?;
    let (digest, rules) = (Digest::from_content(change.text.as_bytes()), &mut state.processing.rules);
    let schedule = change.apply_to_schedule(&rules.schedule, digest);
    rules.texts.insert(digest, change.text.clone());
    if let RuleChangeMode::DryRun { id } = change.mode {
        if state.processing.find_dry_run(id).is_none() {
            state.processing.correction.take_if(|correction| correction.dry_run.is_some());
            let from_ms = get_first_affected_ms(state, change.from_ms);
            start_correction(state, from_ms, Some(DryRun { id, schedule }))?;
        }
    } else if schedule != rules.schedule {
        replace_schedule(state, &change, schedule)?;
    }
    state.processing.drop_unused_rules();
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

/// Returns the input time at which owners label the flows that start at `from_ms`.
fn get_first_affected_ms(state: &ClusterState, from_ms: u64) -> u64 {
    from_ms + state.settings.join.get_lookahead_ms()
}

fn replace_schedule(state: &mut ClusterState, change: &RuleChange, schedule: RuleSchedule) -> Result<(), Rejection> {
    let affected_ms = get_first_affected_ms(state, change.from_ms);
    let processing = &mut state.processing;
    if change.change_index != processing.rules.change_count {
        return Err(Rejection::Invalid("the rules were changed concurrently".into()));
    }
    let is_retroactive =
        affected_ms < processing.live.planned_until_ms || change.from_ms < state.archive.published_until_ms;
    if is_retroactive && change.mode == RuleChangeMode::Activate {
        return Err(Rejection::Invalid(format!(
            "flows from {} are already labelled; choose a later time, or use `splitpath rules reclassify`",
            format_time(change.from_ms)
        )));
    }
    for track in processing.list_tracks_mut() {
        if affected_ms < track.planned_until_ms {
            track.mark_stale(Cause::ChangedRules, affected_ms..=track.planned_until_ms - 1);
        }
        if let Some(republication) = track.republication.as_mut().filter(|_| is_retroactive) {
            republication.causes.insert(Cause::ChangedRules);
        }
    }
    processing.rules.change_count += 1;
    processing.rules.schedule = schedule;
    Ok(())
}
