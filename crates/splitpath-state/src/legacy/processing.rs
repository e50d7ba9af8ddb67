//! Frozen: the processing state, its plans and its corrections. `None` rejects a command.

use super::membership::AssignmentV1;
use super::streams::{StreamStatusV1, StreamsStateV1};
use super::track::{
    CauseV1, InputCountersV1, LogPositionV1, PrefetchV1, StepV1, TrackV1, WithholdingV1, get_closed_until_ms,
};
use serde::Deserialize;
use splitpath_record::{BlobRef, Digest, JoinSettings, SequenceSet, StreamId};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

pub type RuleScheduleV1 = BTreeMap<u64, Digest>;

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct RulesStateV1 {
    pub change_count: u64,
    pub schedule: RuleScheduleV1,
    pub texts: BTreeMap<Digest, Arc<str>>,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct DryRunV1 {
    pub id: u64,
    pub schedule: RuleScheduleV1,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct CorrectionV1 {
    pub track: TrackV1,
    pub start_ms: u64,
    pub target_ms: u64,
    pub dry_run: Option<DryRunV1>,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct BlockSelectionV1 {
    pub stream: StreamId,
    pub sequences: SequenceSet,
    pub time_ms: Range<u64>,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct UnjoinedV1 {
    pub pending: Vec<BlockSelectionV1>,
    pub sums: Vec<BlobRef>,
    pub version: u64,
}

pub type LossNoteV1 = (Range<u64>, String);

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct ReleasedLossesV1 {
    pub batches: BTreeMap<StreamId, SequenceSet>,
    pub notes: Vec<LossNoteV1>,
    pub unlabelled_times_ms: Vec<Range<u64>>,
    pub frozen_until_ms: u64,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct ProcessingStateV1 {
    pub live: TrackV1,
    pub correction: Option<CorrectionV1>,
    pub rules: RulesStateV1,
    pub unjoined: UnjoinedV1,
    pub released: ReleasedLossesV1,
    pub last_revision: u64,
    pub planned_batch_counts: BTreeMap<StreamId, u64>,
}

#[derive(Deserialize)]
pub struct PlanV1 {
    plan_index: u64,
    wall_time_ms: u64,
    ready_until_ms: u64,
    position: LogPositionV1,
    late_slices_ms: Option<RangeInclusive<u64>>,
    has_expired_slices: bool,
    step: Option<(StepV1, InputCountersV1)>,
    prefetch: Option<PrefetchV1>,
}

pub fn get_rules_at(schedule: &RuleScheduleV1, time_ms: u64) -> Option<Digest> {
    Some(*schedule.range(..=time_ms).next_back()?.1)
}

impl UnjoinedV1 {
    pub fn add_pending(&mut self, stream: StreamId, sequences: Range<u64>, time_ms: Range<u64>) {
        if sequences.is_empty() || time_ms.is_empty() {
            return;
        }
        match self
            .pending
            .iter_mut()
            .find(|pending| pending.stream == stream && pending.time_ms == time_ms)
        {
            Some(pending) => pending.sequences.insert_range(sequences),
            None => self.pending.push(BlockSelectionV1 {
                stream,
                sequences: sequences.into(),
                time_ms,
            }),
        }
    }
}

impl ProcessingStateV1 {
    pub fn list_tracks_mut(&mut self) -> impl Iterator<Item = &mut TrackV1> {
        [&mut self.live]
            .into_iter()
            .chain(self.correction.iter_mut().map(|correction| &mut correction.track))
    }

    pub fn find_track_mut(&mut self, revision: u64) -> Option<&mut TrackV1> {
        self.list_tracks_mut().find(|track| track.revision == revision)
    }

    pub fn get_dry_run(&self) -> Option<&DryRunV1> {
        self.correction.as_ref()?.dry_run.as_ref()
    }

    pub fn get_joinable_from_ms(&self) -> u64 {
        self.live.get_floor_ms().max(self.released.frozen_until_ms)
    }

    pub fn extend_plan(
        &mut self,
        revision: u64,
        mut plan: PlanV1,
        streams: &StreamsStateV1,
        assignment: &AssignmentV1,
        settings: &JoinSettings,
    ) -> Option<()> {
        Arc::make_mut(&mut plan.position).retain(|stream, _| streams.streams.contains_key(stream));
        let floor_ms = self.get_joinable_from_ms();
        let is_live = revision == self.live.revision;
        let has_expired_blocks = self.find_track_mut(revision)?.planned_until_ms < floor_ms
            || plan.has_expired_slices
            || plan
                .late_slices_ms
                .as_ref()
                .is_some_and(|slices_ms| *slices_ms.start() < floor_ms);
        for (&id, position) in plan.position.iter() {
            let stream = &streams.streams[&id];
            if stream.status == StreamStatusV1::Sealed && position.batch_count > stream.saved_prefix.batch_count {
                return None;
            }
            let planned_count = self.planned_batch_counts.entry(id).or_default();
            if has_expired_blocks {
                self.unjoined
                    .add_pending(id, *planned_count..position.batch_count, 0..floor_ms);
            }
            *planned_count = position.batch_count.max(*planned_count);
        }
        let hour_ms = get_closed_until_ms(self.live.ready_until_ms, settings);
        let track = self
            .find_track_mut(revision)
            .filter(|track| track.plan_count == plan.plan_index)?;
        track.plan_count += 1;
        track.position = plan.position;
        track.prefetch = plan.prefetch.or(track.prefetch.take()).filter(|_| plan.step.is_none());
        let late_ms = plan
            .late_slices_ms
            .map(|slices_ms| (floor_ms.max(*slices_ms.start()), *slices_ms.end()));
        let late_ms = late_ms.filter(|(first_ms, last_ms)| first_ms <= last_ms);
        if let Some((first_ms, last_ms)) = late_ms {
            track.mark_stale(CauseV1::LateRecords, first_ms, last_ms);
        }
        for track in self
            .list_tracks_mut()
            .filter(|track| is_live || track.revision == revision)
        {
            track.ready_until_ms = track.ready_until_ms.max(plan.ready_until_ms);
            if let Some((first_ms, _)) = late_ms.filter(|&(_, last_ms)| last_ms >= hour_ms) {
                let from_ms = hour_ms.max(first_ms);
                let known = track.withholding.get_or_insert(WithholdingV1 { hour_ms, from_ms });
                (known.hour_ms, known.from_ms) = (known.hour_ms.min(hour_ms), known.from_ms.min(from_ms));
            }
        }
        if let Some(step) = plan.step {
            self.check_step_rules(&step.0, is_live, settings)?;
            let original = self.live.checkpoints.range(step.0.time_ms.end..).next();
            let wall_time_ms = original.map_or(plan.wall_time_ms, |(_, checkpoint)| checkpoint.wall_time_ms);
            self.find_track_mut(revision)?
                .append_step(step, wall_time_ms, assignment)?;
        }
        if let Some(CorrectionV1 {
            track: TrackV1 {
                republication: Some(republication),
                ..
            },
            start_ms,
            ..
        }) = &mut self.correction
        {
            republication.causes.extend(self.live.list_causes_from(*start_ms));
        }
        Some(())
    }

    fn check_step_rules(&self, step: &StepV1, is_live: bool, settings: &JoinSettings) -> Option<()> {
        let schedule = self
            .get_dry_run()
            .filter(|_| !is_live)
            .map_or(&self.rules.schedule, |run| &run.schedule);
        let from_ms = step.time_ms.start.saturating_sub(settings.get_lookahead_ms());
        let until_ms = step.time_ms.end.saturating_sub(settings.get_lookahead_ms());
        let is_uniform = schedule
            .keys()
            .all(|time_ms| !(from_ms + 1..until_ms).contains(time_ms));
        (is_uniform && step.rules == get_rules_at(schedule, from_ms)?).then_some(())
    }

    pub fn start_correction(&mut self, from_ms: u64, dry_run: Option<DryRunV1>, settings: &JoinSettings) -> Option<()> {
        self.last_revision += 1;
        let track = self.live.branch_at(self.last_revision, from_ms, settings)?;
        let start_ms = track.planned_until_ms;
        let target_ms = self.live.planned_until_ms;
        self.correction
            .replace(CorrectionV1 {
                track,
                start_ms,
                target_ms,
                dry_run,
            })
            .is_none()
            .then_some(())
    }

    pub fn rewind_live_track(&mut self, from_ms: u64, cause: CauseV1, settings: &JoinSettings) -> Option<()> {
        self.last_revision += 1;
        self.live = self.live.branch_at(self.last_revision, from_ms, settings)?;
        self.live.republication.as_mut()?.causes.insert(cause);
        let start_ms = self.live.planned_until_ms;
        self.correction.take_if(|correction| correction.start_ms >= start_ms);
        if let Some(CorrectionV1 { track, target_ms, .. }) = &mut self.correction {
            *target_ms = start_ms.min(*target_ms);
            if track.planned_until_ms > start_ms {
                self.last_revision += 1;
                *track = track.branch_at(self.last_revision, start_ms, settings)?;
            } else {
                track.plan_count += 1;
                track.withholding.take_if(|withholding| withholding.from_ms >= start_ms);
            }
        }
        Some(())
    }

    /// Publishes `hours_ms`, which starts at the end of the published hours, from the track of `revision`.
    pub fn publish_hours(&mut self, revision: u64, hours_ms: Range<u64>, settings: &JoinSettings) -> Option<()> {
        if revision != self.live.revision {
            let CorrectionV1 {
                track,
                target_ms,
                dry_run,
                ..
            } = self.correction.take()?;
            self.live = (dry_run.is_none() && track.summed_until_ms >= target_ms).then_some(track)?;
        }
        let closed_until_ms = get_closed_until_ms(self.live.summed_until_ms, settings);
        let withheld_ms = self
            .live
            .withholding
            .map_or(u64::MAX, |withholding| withholding.hour_ms);
        self.live.republication = None;
        self.live.closed_hours.retain(|hours| hours.until_ms > hours_ms.end);
        (closed_until_ms >= hours_ms.start && hours_ms.end <= closed_until_ms.min(withheld_ms).max(hours_ms.start))
            .then_some(())
    }
}
