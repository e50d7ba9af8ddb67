//! Frozen: one revision's plan, commits and checkpoints. `None` rejects a command.

use super::membership::{AssignmentV1, get_share};
use serde::Deserialize;
use splitpath_record::legacy::{SourceQualityV1, TapCountersV1};
use splitpath_record::time::{HOUR_MS, align_down};
use splitpath_record::{BlobRef, Digest, JoinSettings, NodeId, PartitionSet, SequenceSet, StreamId, TapId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

const MAX_CHECKPOINT_COUNT: usize = 32;
const RECENT_CHECKPOINT_COUNT: usize = 8;

pub type LogPositionV1 = Arc<BTreeMap<StreamId, StreamPositionV1>>;

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct StreamPositionV1 {
    pub batch_count: u64,
    pub remaining: SequenceSet,
    pub consumed_bytes: u128,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct StreamReadV1 {
    pub stream: StreamId,
    pub sequences: SequenceSet,
    pub holder: NodeId,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub enum BoundaryV1 {
    None,
    Commit,
    Checkpoint,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct StepV1 {
    pub time_ms: Range<u64>,
    pub reads: Arc<[StreamReadV1]>,
    pub size_bytes: u64,
    pub rules: Digest,
    pub is_shed: bool,
    pub boundary: BoundaryV1,
}

pub type PrefetchV1 = (Range<u64>, Vec<StreamReadV1>);

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct InputCountersV1 {
    pub traffic: BTreeMap<(u64, TapId), TapCountersV1>,
    pub quality: BTreeMap<(u64, TapId), SourceQualityV1>,
}

pub type PartV1 = (PartitionSet, BlobRef);

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct CoverageV1 {
    pub pending: AssignmentV1,
    pub parts: Vec<PartV1>,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct SpanV1 {
    pub time_ms: Range<u64>,
    pub is_ended: bool,
    pub size_bytes: u64,
    pub counters: InputCountersV1,
    pub position: LogPositionV1,
    pub totals: CoverageV1,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct CheckpointV1 {
    pub position: LogPositionV1,
    pub wall_time_ms: u64,
    pub planned_bytes: u64,
    pub has_all_records: bool,
    pub live_flows: CoverageV1,
    pub open_hours: Vec<BlobRef>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum CauseV1 {
    LateRecords,
    ChangedRules,
    ShedLabels,
    DataLoss,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub struct WithholdingV1 {
    pub hour_ms: u64,
    pub from_ms: u64,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct RepublicationV1 {
    pub from_ms: u64,
    pub causes: BTreeSet<CauseV1>,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct ClosedHoursV1 {
    pub until_ms: u64,
    pub sums: Vec<BlobRef>,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct TrackV1 {
    pub revision: u64,
    pub plan_count: u64,
    pub ready_until_ms: u64,
    pub planned_until_ms: u64,
    pub summed_until_ms: u64,
    pub planned_bytes: u64,
    pub position: LogPositionV1,
    pub steps: Vec<StepV1>,
    pub prefetch: Option<PrefetchV1>,
    pub spans: VecDeque<SpanV1>,
    pub checkpoints: BTreeMap<u64, CheckpointV1>,
    pub open_hours: Vec<BlobRef>,
    pub closed_hours: Vec<ClosedHoursV1>,
    pub stale_times_ms: BTreeMap<CauseV1, RangeInclusive<u64>>,
    pub withholding: Option<WithholdingV1>,
    pub republication: Option<RepublicationV1>,
}

#[derive(Deserialize)]
pub enum OutputKindV1 {
    Totals,
    LiveFlows,
}

#[derive(Deserialize)]
pub struct CommitV1 {
    owner: NodeId,
    time_ms: u64,
    kind: OutputKindV1,
    parts: Vec<PartV1>,
}

#[derive(Deserialize)]
pub struct SpanSumV1 {
    end_ms: u64,
    open_hours: Vec<BlobRef>,
    closed_hours: Vec<BlobRef>,
}

pub fn get_closed_until_ms(time_ms: u64, settings: &JoinSettings) -> u64 {
    align_down(time_ms.saturating_sub(settings.join_window_ms), HOUR_MS)
}

pub fn get_batch_count(position: &LogPositionV1, stream: StreamId) -> u64 {
    position.get(&stream).map_or(0, |position| position.batch_count)
}

impl CheckpointV1 {
    pub fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.live_flows
            .parts
            .iter()
            .map(|(_, blob)| blob)
            .chain(&self.open_hours)
    }

    pub fn get_needed_sequences(&self, stream: StreamId) -> SequenceSet {
        let StreamPositionV1 {
            batch_count, remaining, ..
        } = self.position.get(&stream).cloned().unwrap_or_default();
        remaining.union(&(batch_count..u64::MAX).into())
    }
}

impl TrackV1 {
    pub fn get_floor_ms(&self) -> u64 {
        self.checkpoints.keys().next().copied().unwrap_or(0)
    }

    pub fn list_usable_checkpoints(&self) -> impl DoubleEndedIterator<Item = (&u64, &CheckpointV1)> {
        self.checkpoints
            .range(..=self.summed_until_ms)
            .filter(|(_, stored)| stored.live_flows.pending.is_empty())
    }

    pub fn get_recovery_ms(&self) -> u64 {
        self.list_usable_checkpoints()
            .next_back()
            .map_or(0, |(&time_ms, _)| time_ms)
    }

    pub fn is_stale_before(&self, cause: CauseV1, time_ms: u64) -> bool {
        self.stale_times_ms
            .get(&cause)
            .is_some_and(|times_ms| *times_ms.start() < time_ms)
    }

    pub fn list_causes_from(&self, start_ms: u64) -> impl Iterator<Item = CauseV1> {
        self.stale_times_ms
            .iter()
            .filter_map(move |(&cause, times_ms)| (*times_ms.end() >= start_ms).then_some(cause))
    }

    pub fn mark_stale(&mut self, cause: CauseV1, first_ms: u64, last_ms: u64) {
        let known_ms = self.stale_times_ms.entry(cause).or_insert(first_ms..=last_ms);
        *known_ms = first_ms.min(*known_ms.start())..=last_ms.max(*known_ms.end());
    }

    pub fn append_step(
        &mut self,
        (step, counters): (StepV1, InputCountersV1),
        wall_time_ms: u64,
        assignment: &AssignmentV1,
    ) -> Option<()> {
        let Range { start, end } = step.time_ms;
        if start != self.planned_until_ms || end <= start || end > self.ready_until_ms {
            return None;
        }
        if self.spans.back().is_none_or(|span| span.is_ended) {
            let totals = CoverageV1 {
                pending: assignment.clone(),
                parts: Vec::new(),
            };
            self.spans.push_back(SpanV1 {
                time_ms: start..start,
                totals,
                ..SpanV1::default()
            });
        }
        let span = self.spans.back_mut()?;
        (span.time_ms.end, span.is_ended) = (end, step.boundary != BoundaryV1::None);
        span.size_bytes += step.size_bytes;
        span.position = self.position.clone();
        counters
            .traffic
            .into_iter()
            .for_each(|(key, added)| *span.counters.traffic.entry(key).or_default() += added);
        counters
            .quality
            .into_iter()
            .for_each(|(key, added)| *span.counters.quality.entry(key).or_default() += added);
        self.planned_bytes += step.size_bytes;
        if step.boundary == BoundaryV1::Checkpoint {
            let checkpoint = self.checkpoints.entry(end).or_default();
            (checkpoint.position, checkpoint.live_flows) = (self.position.clone(), span.totals.clone());
            (checkpoint.wall_time_ms, checkpoint.planned_bytes) = (wall_time_ms, self.planned_bytes);
            checkpoint.has_all_records = !self.stale_times_ms.contains_key(&CauseV1::LateRecords);
        }
        if step.is_shed {
            self.mark_stale(CauseV1::ShedLabels, start, end - 1);
        }
        self.planned_until_ms = end;
        self.steps.push(step);
        Some(())
    }

    pub fn commit_parts(
        &mut self,
        CommitV1 {
            owner,
            time_ms,
            kind,
            parts,
        }: CommitV1,
    ) -> Option<()> {
        let coverage = match kind {
            OutputKindV1::Totals => {
                &mut self
                    .spans
                    .iter_mut()
                    .find(|span| span.is_ended && span.time_ms.end == time_ms)?
                    .totals
            }
            OutputKindV1::LiveFlows => &mut self.checkpoints.get_mut(&time_ms)?.live_flows,
        };
        let pending = coverage.pending.remove(&owner).unwrap_or_default();
        if parts
            .iter()
            .any(|(partitions, _)| partitions.is_empty() || !partitions.is_subset(&pending))
        {
            return None;
        }
        let pending = parts
            .iter()
            .fold(pending, |pending, (partitions, _)| pending.difference(partitions));
        coverage
            .pending
            .extend((!pending.is_empty()).then_some((owner, pending)));
        coverage.parts.extend(parts);
        self.drop_checkpointed_steps();
        Some(())
    }

    pub fn record_sum(&mut self, sum: SpanSumV1, settings: &JoinSettings) -> Option<()> {
        self.spans
            .pop_front_if(|span| span.time_ms.end == sum.end_ms && span.totals.pending.is_empty())?;
        let until_ms = get_closed_until_ms(sum.end_ms, settings);
        if until_ms > get_closed_until_ms(self.summed_until_ms, settings) {
            self.closed_hours.push(ClosedHoursV1 {
                until_ms,
                sums: sum.closed_hours,
            });
        }
        self.checkpoints
            .entry(sum.end_ms)
            .and_modify(|checkpoint| checkpoint.open_hours.clone_from(&sum.open_hours));
        (self.summed_until_ms, self.open_hours) = (sum.end_ms, sum.open_hours);
        self.drop_checkpointed_steps();
        Some(())
    }

    fn drop_checkpointed_steps(&mut self) {
        let recovery_ms = self.get_recovery_ms();
        self.steps.retain(|step| step.time_ms.start >= recovery_ms);
        self.checkpoints
            .retain(|&time_ms, stored| time_ms > recovery_ms || stored.live_flows.pending.is_empty());
        let usable: Vec<_> = self.list_usable_checkpoints().collect();
        if usable.len() > MAX_CHECKPOINT_COUNT
            && let Some(closest) = usable[..=usable.len() - RECENT_CHECKPOINT_COUNT]
                .windows(3)
                .min_by_key(|window| {
                    (
                        window[1].1.has_all_records,
                        window[2].1.wall_time_ms.saturating_sub(window[0].1.wall_time_ms),
                    )
                })
        {
            let time_ms = *closest[1].0;
            self.checkpoints.remove(&time_ms);
        }
    }

    pub fn reassign_pending(&mut self, assignment: &AssignmentV1) {
        let live_flows = self
            .checkpoints
            .values_mut()
            .map(|checkpoint| &mut checkpoint.live_flows);
        for CoverageV1 { pending, .. } in self.spans.iter_mut().map(|span| &mut span.totals).chain(live_flows) {
            for (_, orphaned) in Vec::from_iter(pending.extract_if(.., |owner, _| !assignment.contains_key(owner))) {
                for (&owner, assigned) in assignment
                    .iter()
                    .filter(|(_, assigned)| !assigned.is_disjoint(&orphaned))
                {
                    pending.insert(
                        owner,
                        get_share(pending, owner).union(&assigned.intersection(&orphaned)),
                    );
                }
            }
        }
    }

    /// Returns a track that continues from the newest usable checkpoint at or before `from_ms`, or else the oldest.
    pub fn branch_at(&self, revision: u64, from_ms: u64, settings: &JoinSettings) -> Option<Self> {
        let usable = self
            .list_usable_checkpoints()
            .map(|(&time_ms, checkpoint)| (time_ms, checkpoint.clone()));
        let checkpoints =
            BTreeMap::from_iter(usable.filter(|&(time_ms, _)| time_ms <= from_ms.max(self.get_floor_ms())));
        let (&start_ms, start) = checkpoints.last_key_value()?;
        let closed_until_ms = get_closed_until_ms(start_ms, settings);
        let mut republication = self.republication.clone().unwrap_or(RepublicationV1 {
            from_ms: u64::MAX,
            causes: BTreeSet::new(),
        });
        republication.from_ms = republication.from_ms.min(closed_until_ms);
        republication.causes.extend(self.list_causes_from(start_ms));
        let earlier = self
            .stale_times_ms
            .iter()
            .filter(|(_, times_ms)| *times_ms.start() < start_ms);
        Some(Self {
            revision,
            ready_until_ms: self.ready_until_ms,
            planned_until_ms: start_ms,
            summed_until_ms: start_ms,
            planned_bytes: start.planned_bytes,
            position: start.position.clone(),
            open_hours: start.open_hours.clone(),
            closed_hours: self
                .closed_hours
                .iter()
                .filter(|hours| hours.until_ms <= closed_until_ms)
                .cloned()
                .collect(),
            stale_times_ms: earlier
                .map(|(&cause, times_ms)| (cause, *times_ms.start()..=(start_ms - 1).min(*times_ms.end())))
                .collect(),
            withholding: self.withholding.filter(|withholding| withholding.from_ms < start_ms),
            republication: Some(republication),
            checkpoints,
            ..Self::default()
        })
    }
}
