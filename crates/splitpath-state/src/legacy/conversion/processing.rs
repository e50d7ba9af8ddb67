//! Converts the tracks, the rules and the records past retention. The blobs that they refer to stay as they are.

use super::collections::convert_values;
use super::released_losses::convert_notes;
use crate::legacy::processing::{BlockSelectionV1, ProcessingStateV1, RulesStateV1, UnjoinedV1};
use crate::legacy::track::{
    BoundaryV1, CheckpointV1, ClosedHoursV1, CoverageV1, InputCountersV1, LogPositionV1, SpanV1, StepV1,
    StreamPositionV1, StreamReadV1, TrackV1,
};
use crate::processing::{
    BlockSelection, Checkpoint, ClosedHours, ExpiredCounts, InputCounters, LateBlocks, LogPosition, Part,
    PartitionCommits, PlanStep, PolicySchedule, ProcessingState, REJOINED_SUMS_VERSION, RulesState, Span, StepBoundary,
    StreamPosition, StreamRead, Track, get_closed_until_ms,
};
use crate::streams::StreamsState;
use splitpath_record::JoinSettings;
use std::sync::Arc;

/// The old results come from a join that divided flows differently, and the old state does not say which blocks and
/// rules they have. No difference from them can be computed. So the live track repeats the retained log once, with all
/// saved blocks and the current rules, and replaces its hours.
pub(super) fn convert_processing(
    old: ProcessingStateV1,
    settings: &JoinSettings,
    streams: &StreamsState,
    published_until_ms: u64,
) -> ProcessingState {
    let mut republished_from_ms = old.live.republication.as_ref().map_or(u64::MAX, |hours| hours.from_ms);
    let RulesStateV1 {
        change_count,
        schedule,
        texts,
    } = old.rules;
    let applied = PolicySchedule::from_rules(&schedule, settings).drop_from(old.live.planned_until_ms);
    let UnjoinedV1 { pending, sums, version } = old.unjoined;
    let convert_pending = |BlockSelectionV1 {
                               stream,
                               sequences,
                               time_ms,
                           }| LateBlocks {
        withheld_hour_ms: (time_ms.end > published_until_ms).then_some(published_until_ms),
        slices_ms: time_ms.clone(),
        intervals_ms: None,
        blocks: BlockSelection {
            stream,
            sequences,
            time_ms,
        },
        is_expired: true,
        queued_at_ms: 0..=0,
    };
    let mut state = ProcessingState {
        manifest_count: 0,
        log_retention_ms: 0,
        network_sums: Arc::default(),
        local_floor_ms: 0,
        planned_prefixes: Default::default(),
        counted_until_ms: old.live.planned_until_ms,
        live: old.live.into(),
        late_blocks: Arc::new(pending.into_iter().map(convert_pending).collect()),
        corrections: Vec::new(),
        rules: RulesState {
            change_count,
            schedule,
            applied,
            replaced_schedule: None,
            texts,
            known_from_ms: None,
            sources: Default::default(),
            dimensions_from_ms: None,
        },
        expired: ExpiredCounts {
            until_ms: 0,
            sums,
            consumed: Default::default(),
        },
        losses: convert_notes(&old.released, streams),
        released: old.released.into(),
        withdrawals: Default::default(),
        sums_version: version + REJOINED_SUMS_VERSION,
        republished_from_ms: None,
        last_revision: old.last_revision,
        published_batch_counts: old.planned_batch_counts.clone(),
        planned_batch_counts: old.planned_batch_counts,
    };
    state.restart_live_track(0, settings);
    let floor_hour_ms = get_closed_until_ms(state.live.planned_until_ms, settings);
    republished_from_ms = republished_from_ms.min(floor_hour_ms);
    republished_from_ms = republished_from_ms.max(state.released.frozen_until_ms);
    if republished_from_ms < published_until_ms {
        state.republished_from_ms = Some(republished_from_ms);
    }
    state
}

impl From<TrackV1> for Track {
    fn from(old: TrackV1) -> Self {
        let convert_hours = |ClosedHoursV1 { until_ms, sums }| ClosedHours { until_ms, sums };
        Self {
            moved_partitions: Default::default(),
            revision: old.revision,
            plan_count: old.plan_count,
            ready_until_ms: old.ready_until_ms,
            planned_until_ms: old.planned_until_ms,
            summed_until_ms: old.summed_until_ms,
            planned_bytes: old.planned_bytes,
            position: convert_position(old.position),
            steps: old.steps.into_iter().map(|step| Arc::new(step.into())).collect(),
            prefetch: None,
            spans: old.spans.into_iter().map(|span| Arc::new(span.into())).collect(),
            checkpoints: old
                .checkpoints
                .into_iter()
                .map(|(time_ms, old)| (time_ms, Arc::new(old.into())))
                .collect(),
            open_hours: old.open_hours,
            closed_hours: old.closed_hours.into_iter().map(convert_hours).collect(),
            patches: Vec::new(),
        }
    }
}

fn convert_position(old: LogPositionV1) -> Arc<LogPosition> {
    Arc::new(convert_values(Arc::unwrap_or_clone(old)))
}

impl From<StreamPositionV1> for StreamPosition {
    fn from(
        StreamPositionV1 {
            batch_count,
            remaining,
            consumed_bytes,
        }: StreamPositionV1,
    ) -> Self {
        Self {
            batch_count,
            remaining,
            consumed_bytes,
        }
    }
}

impl From<StepV1> for PlanStep {
    fn from(
        StepV1 {
            time_ms,
            reads,
            size_bytes,
            rules,
            is_shed,
            boundary,
        }: StepV1,
    ) -> Self {
        let convert_read = |StreamReadV1 {
                                stream,
                                sequences,
                                holder,
                            }| StreamRead {
            stream,
            sequences,
            holder,
            other_zone_holder: None,
            moved: None,
        };
        let boundary = match boundary {
            BoundaryV1::None => StepBoundary::None,
            BoundaryV1::Commit => StepBoundary::Commit,
            BoundaryV1::Checkpoint => StepBoundary::Checkpoint,
        };
        Self {
            time_ms,
            reads: reads.iter().cloned().map(convert_read).collect(),
            size_bytes,
            rules,
            is_shed,
            boundary,
            patches: Vec::new(),
        }
    }
}

impl From<SpanV1> for Span {
    fn from(
        SpanV1 {
            time_ms,
            is_ended,
            size_bytes,
            counters,
            position,
            totals,
        }: SpanV1,
    ) -> Self {
        let counters = counters.into();
        let position = convert_position(position);
        let totals = totals.into();
        Self {
            time_ms,
            is_ended,
            size_bytes,
            counters,
            position,
            totals,
        }
    }
}

impl From<InputCountersV1> for InputCounters {
    fn from(old: InputCountersV1) -> Self {
        let mut counters = Self {
            traffic: convert_values(old.traffic),
            quality: convert_values(old.quality),
            ..Self::default()
        };
        counters
            .quality
            .values_mut()
            .for_each(|quality| quality.loss_marks = quality.has_loss().into());
        counters
    }
}

impl From<CheckpointV1> for Checkpoint {
    fn from(old: CheckpointV1) -> Self {
        let CheckpointV1 {
            position,
            wall_time_ms,
            planned_bytes,
            live_flows,
            open_hours,
            ..
        } = old;
        let position = convert_position(position);
        let live_flows = live_flows.into();
        Self {
            position,
            wall_time_ms,
            planned_bytes,
            live_flows,
            manifest: None,
            is_evicted: false,
            gap_from_ms: None,
            patches: Vec::new(),
            open_hours,
        }
    }
}

impl From<CoverageV1> for PartitionCommits {
    fn from(CoverageV1 { pending, parts }: CoverageV1) -> Self {
        Self {
            pending,
            parts: parts
                .into_iter()
                .map(|(partitions, blob)| Part { partitions, blob })
                .collect(),
        }
    }
}
