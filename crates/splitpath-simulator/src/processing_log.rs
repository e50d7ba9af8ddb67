//! Follows the control state, which drops what has left retention.

use splitpath_control::ClusterState;
use splitpath_control::state::processing::{BlockSelection, Cause, Withdrawals};
use splitpath_record::time::HOUR_MS;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct ProcessingLog {
    /// The newest state that any node has had.
    pub state: Arc<ClusterState>,
    /// The text of the rules in force from each event time on.
    pub schedule: BTreeMap<u64, Arc<str>>,
    /// The blocks that arrived below the retention floor.
    pub unjoined_blocks: Vec<BlockSelection>,
    /// The same blocks, by the count that joined them with each other.
    pub unjoined_groups: Vec<UnjoinedGroup>,
    /// Oldest first, with those that have left the control state.
    pub withdrawals: Withdrawals,
}

pub(crate) struct UnjoinedGroup {
    pub blocks: Vec<BlockSelection>,
    /// The withdrawals that preceded the count.
    pub withdrawals: Withdrawals,
}

impl ProcessingLog {
    pub fn get_floor_ms(&self) -> u64 {
        self.state.processing.live.get_floor().0
    }

    /// Ignores `state` unless it is the newest.
    pub fn record_state(&mut self, state: Arc<ClusterState>) {
        if state.version <= self.state.version {
            return;
        }
        let mut counted = self.state.processing.unjoined.pending.clone();
        counted.retain_mut(|blocks| {
            for pending in &state.processing.unjoined.pending {
                if (pending.stream, &pending.time_ms) == (blocks.stream, &blocks.time_ms) {
                    blocks.sequences = blocks.sequences.difference(&pending.sequences);
                }
            }
            !blocks.sequences.is_empty()
        });
        if !counted.is_empty() {
            self.unjoined_groups.push(UnjoinedGroup { blocks: counted, withdrawals: self.withdrawals.clone() });
        }
        for withdrawal in &state.processing.withdrawals.entries {
            if self.withdrawals.entries.iter().all(|known| known.request != withdrawal.request) {
                self.withdrawals.entries.push(withdrawal.clone());
            }
        }
        self.state = state.clone();
        let (rules, kept_from_ms) = (&state.processing.rules, self.get_floor_ms().saturating_sub(HOUR_MS));
        if let Some((_, first_digest)) = rules.schedule.range(..=kept_from_ms).next_back() {
            self.schedule.retain(|time_ms, _| *time_ms < kept_from_ms);
            let periods = [(&kept_from_ms, first_digest)].into_iter().chain(rules.schedule.range(kept_from_ms..));
            self.schedule.extend(periods.map(|(time_ms, digest)| (*time_ms, rules.texts[digest].clone())));
        }
        for blocks in &state.processing.unjoined.pending {
            if !self.unjoined_blocks.contains(blocks) {
                self.unjoined_blocks.push(blocks.clone());
            }
        }
    }

    /// Returns the names of the unfinished activities.
    pub fn list_activities(&self) -> Vec<&'static str> {
        let processing = &self.state.processing;
        let is_stale = |cause| processing.live.get_stale_from_ms(cause).is_some();
        select_names([
            ("a correction", processing.correction.as_ref().is_some_and(|correction| correction.dry_run.is_none())),
            ("a dry run", processing.correction.as_ref().is_some_and(|correction| correction.dry_run.is_some())),
            ("a reclassification", is_stale(Cause::ChangedRules)),
            ("a count past retention", !processing.unjoined.pending.is_empty()),
            ("a withdrawal", is_stale(Cause::Withdrawal)),
            ("unrestored shedding", is_stale(Cause::ShedLabels)),
        ])
    }

    /// Returns the names of the changes from the newest state to `state`, if that is newer.
    pub fn list_transitions(&self, state: &ClusterState) -> Vec<&'static str> {
        if state.version <= self.state.version {
            return Vec::new();
        }
        let (old, new) = (&self.state.processing, &state.processing);
        let has_grown = |cause| {
            let [old_ms, new_ms] = [old, new].map(|processing| processing.live.stale_times_ms.get(&cause));
            new_ms.is_some_and(|new_ms| {
                old_ms.is_none_or(|old_ms| new_ms.start() < old_ms.start() || new_ms.end() > old_ms.end())
            })
        };
        let was_correction =
            old.correction.as_ref().is_some_and(|correction| correction.track.revision == new.live.revision);
        select_names([
            ("finished correction", was_correction),
            ("rewind", new.live.revision != old.live.revision && !was_correction),
            ("late records", has_grown(Cause::LateRecords)),
            ("shedding", has_grown(Cause::ShedLabels)),
            ("rule change", new.rules.change_count > old.rules.change_count),
            ("log expiry", new.live.get_floor().0 > old.live.get_floor().0),
        ])
    }
}

fn select_names<const N: usize>(conditions: [(&'static str, bool); N]) -> Vec<&'static str> {
    conditions.into_iter().filter_map(|(name, is_true)| is_true.then_some(name)).collect()
}
