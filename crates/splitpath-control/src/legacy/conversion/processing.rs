//! Converts the tracks, the rules and the records past retention. The blobs that they refer to stay as they are.

use super::collections::{convert_items, convert_values};
use crate::legacy::processing::{BlockSelectionV1, CorrectionV1, ProcessingStateV1, RulesStateV1, UnjoinedV1};
use crate::legacy::track::{
    BoundaryV1, CauseV1, CheckpointV1, ClosedHoursV1, CoverageV1, InputCountersV1, LogPositionV1, SpanV1, StepV1,
    StreamPositionV1, StreamReadV1, TrackV1,
};
use crate::state::processing::{
    BlockSelection, Boundary, Cause, Checkpoint, ClosedHours, Correction, Coverage, DryRun, InputCounters, LogPosition,
    Part, ProcessingState, Republication, RulesState, Span, Step, StreamPosition, StreamRead, Track, Unjoined,
    Withholding,
};
use std::sync::Arc;

impl From<ProcessingStateV1> for ProcessingState {
    fn from(old: ProcessingStateV1) -> Self {
        let RulesStateV1 { change_count, schedule, texts } = old.rules;
        let UnjoinedV1 { pending, sums, version } = old.unjoined;
        Self {
            live: old.live.into(),
            correction: old.correction.map(Into::into),
            rules: RulesState { change_count, schedule, texts },
            unjoined: Unjoined { pending: convert_items(pending), sums, version, ..Unjoined::default() },
            losses: (&old.released).into(),
            released: old.released.into(),
            last_revision: old.last_revision,
            withdrawals: Default::default(),
            unpublished: Default::default(),
            planned_batch_counts: old.planned_batch_counts,
        }
    }
}

impl From<BlockSelectionV1> for BlockSelection {
    fn from(BlockSelectionV1 { stream, sequences, time_ms }: BlockSelectionV1) -> Self {
        Self { stream, sequences, time_ms }
    }
}

impl From<CorrectionV1> for Correction {
    fn from(CorrectionV1 { track, start_ms, target_ms, dry_run }: CorrectionV1) -> Self {
        let dry_run = dry_run.map(|old| DryRun { id: old.id, schedule: old.schedule });
        Self { track: track.into(), start_ms, target_ms, dry_run }
    }
}

impl From<TrackV1> for Track {
    fn from(old: TrackV1) -> Self {
        let convert_hours = |ClosedHoursV1 { until_ms, sums }| ClosedHours { until_ms, sums };
        Self {
            revision: old.revision,
            plan_count: old.plan_count,
            ready_until_ms: old.ready_until_ms,
            planned_until_ms: old.planned_until_ms,
            summed_until_ms: old.summed_until_ms,
            planned_bytes: old.planned_bytes,
            position: convert_position(old.position),
            steps: old.steps.into_iter().map(|step| Arc::new(step.into())).collect(),
            prefetch: None,
            skipped: Default::default(),
            spans: old.spans.into_iter().map(|span| Arc::new(span.into())).collect(),
            checkpoints: old.checkpoints.into_iter().map(|(time_ms, old)| (time_ms, Arc::new(old.into()))).collect(),
            open_hours: old.open_hours,
            closed_hours: old.closed_hours.into_iter().map(convert_hours).collect(),
            stale_times_ms: old.stale_times_ms.into_iter().map(|(cause, times_ms)| (cause.into(), times_ms)).collect(),
            withholding: old.withholding.map(|old| Withholding { hour_ms: old.hour_ms, from_ms: old.from_ms }),
            republication: old.republication.map(|old| Republication {
                from_ms: old.from_ms,
                causes: old.causes.into_iter().map(Into::into).collect(),
            }),
        }
    }
}

fn convert_position(old: LogPositionV1) -> Arc<LogPosition> {
    Arc::new(convert_values(Arc::unwrap_or_clone(old)))
}

impl From<StreamPositionV1> for StreamPosition {
    fn from(StreamPositionV1 { batch_count, remaining, consumed_bytes }: StreamPositionV1) -> Self {
        Self { batch_count, remaining, consumed_bytes }
    }
}

impl From<CauseV1> for Cause {
    fn from(old: CauseV1) -> Self {
        match old {
            CauseV1::LateRecords => Self::LateRecords,
            CauseV1::ChangedRules => Self::ChangedRules,
            CauseV1::ShedLabels => Self::ShedLabels,
            CauseV1::DataLoss => Self::DataLoss,
        }
    }
}

impl From<StepV1> for Step {
    fn from(StepV1 { time_ms, reads, byte_count, rules, is_shed, boundary }: StepV1) -> Self {
        let convert_read = |StreamReadV1 { stream, sequences, holder }| StreamRead {
            stream,
            sequences,
            holder,
            other_zone_holder: None,
        };
        let boundary = match boundary {
            BoundaryV1::None => Boundary::None,
            BoundaryV1::Commit => Boundary::Commit,
            BoundaryV1::Checkpoint => Boundary::Checkpoint,
        };
        Self { time_ms, reads: reads.iter().cloned().map(convert_read).collect(), byte_count, rules, is_shed, boundary }
    }
}

impl From<SpanV1> for Span {
    fn from(SpanV1 { time_ms, is_ended, byte_count, counters, position, totals }: SpanV1) -> Self {
        let (counters, position, totals) = (counters.into(), convert_position(position), totals.into());
        Self { time_ms, is_ended, byte_count, counters, position, totals }
    }
}

impl From<InputCountersV1> for InputCounters {
    fn from(old: InputCountersV1) -> Self {
        let mut counters = Self { traffic: old.traffic, quality: convert_values(old.quality), ..Self::default() };
        counters.quality.values_mut().for_each(|quality| quality.loss_marks = quality.has_loss().into());
        counters
    }
}

impl From<CheckpointV1> for Checkpoint {
    fn from(old: CheckpointV1) -> Self {
        let CheckpointV1 { position, wall_time_ms, planned_bytes, has_all_records, live_flows, open_hours } = old;
        let (position, live_flows) = (convert_position(position), live_flows.into());
        Self { position, wall_time_ms, planned_bytes, has_all_records, live_flows, open_hours }
    }
}

impl From<CoverageV1> for Coverage {
    fn from(CoverageV1 { pending, parts }: CoverageV1) -> Self {
        Self { pending, parts: parts.into_iter().map(|(partitions, blob)| Part { partitions, blob }).collect() }
    }
}
