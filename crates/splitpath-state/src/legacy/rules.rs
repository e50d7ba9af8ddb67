//! Frozen: changes of the rules. `None` rejects a command.

use super::processing::{DryRunV1, ProcessingStateV1, get_rules_at};
use super::track::CauseV1;
use serde::Deserialize;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, MAX_TIME_MS};
use splitpath_record::{Digest, JoinSettings};
use std::collections::BTreeSet;
use std::sync::Arc;

const MAX_TEXT_BYTES: usize = 12 << 20;
const MAX_SCHEDULE_LENGTH: usize = 256;

#[derive(PartialEq, Deserialize)]
pub enum RuleChangeModeV1 {
    Activate,
    Reclassify,
    DryRun { id: u64 },
}

#[derive(Deserialize)]
pub struct RuleChangeV1 {
    change_index: u64,
    mode: RuleChangeModeV1,
    text: Arc<str>,
    from_ms: u64,
    until_ms: Option<u64>,
}

impl ProcessingStateV1 {
    pub fn change_rules(
        &mut self,
        change: RuleChangeV1,
        published_until_ms: u64,
        settings: &JoinSettings,
    ) -> Option<()> {
        let RuleChangeV1 {
            change_index,
            mode,
            text,
            from_ms,
            until_ms,
        } = change;
        let is_valid = |time_ms: u64| time_ms.is_multiple_of(INTERVAL_MS) && time_ms <= MAX_TIME_MS;
        let affected_ms = from_ms.checked_add(settings.get_lookahead_ms())?;
        if !is_valid(from_ms)
            || until_ms.is_some_and(|until_ms| !is_valid(until_ms) || until_ms <= from_ms)
            || affected_ms < self.live.get_floor_ms()
        {
            return None;
        }
        let digest = Digest::from_content(text.as_bytes());
        let mut schedule = self.rules.schedule.clone();
        if let Some(until_ms) = until_ms {
            schedule.insert(until_ms, get_rules_at(&schedule, until_ms)?);
        }
        schedule.retain(|time_ms, _| !(from_ms..until_ms.unwrap_or(u64::MAX)).contains(time_ms));
        schedule.insert(from_ms, digest);
        let mut previous = None;
        schedule.retain(|_, digest| previous.replace(*digest) != Some(*digest));
        self.rules.texts.insert(digest, text);
        if let RuleChangeModeV1::DryRun { id } = mode {
            if self.get_dry_run().is_none_or(|run| run.id != id) {
                self.correction.take_if(|correction| correction.dry_run.is_some());
                self.start_correction(affected_ms, Some(DryRunV1 { id, schedule }), settings)?;
            }
        } else if schedule != self.rules.schedule {
            let is_retroactive = affected_ms < self.live.planned_until_ms || from_ms < published_until_ms;
            if change_index != self.rules.change_count || is_retroactive && mode == RuleChangeModeV1::Activate {
                return None;
            }
            for track in self.list_tracks_mut() {
                if affected_ms < track.planned_until_ms {
                    track.mark_stale(CauseV1::ChangedRules, affected_ms, track.planned_until_ms - 1);
                }
                if is_retroactive && let Some(republication) = &mut track.republication {
                    republication.causes.insert(CauseV1::ChangedRules);
                }
            }
            (self.rules.change_count, self.rules.schedule) = (change_index + 1, schedule);
        }
        self.drop_unused_rules()?;
        let text_bytes: usize = self.rules.texts.values().map(|text| text.len()).sum();
        (text_bytes <= MAX_TEXT_BYTES && self.rules.schedule.len() <= MAX_SCHEDULE_LENGTH).then_some(())
    }

    pub fn discard_dry_run(&mut self, id: u64) -> Option<()> {
        if self.get_dry_run().is_some_and(|run| run.id == id) {
            self.correction = None;
            self.drop_unused_rules()?;
        }
        Some(())
    }

    pub fn drop_unused_rules(&mut self) -> Option<()> {
        let schedule = &mut self.rules.schedule;
        let oldest_ms = self.live.get_floor_ms().saturating_sub(HOUR_MS);
        schedule.insert(0, get_rules_at(schedule, oldest_ms)?);
        schedule.retain(|&time_ms, _| time_ms == 0 || time_ms > oldest_ms);
        let mut used = BTreeSet::from_iter(schedule.values().copied());
        used.extend(self.get_dry_run().into_iter().flat_map(|run| run.schedule.values()));
        used.extend(
            self.list_tracks_mut()
                .flat_map(|track| &track.steps)
                .map(|step| step.rules),
        );
        self.rules.texts.retain(|digest, _| used.contains(digest));
        Some(())
    }
}
