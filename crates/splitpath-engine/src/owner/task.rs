//! Decides what an owner has to do next. No I/O and no clock.

use splitpath_record::{NodeId, PartitionSet};
use splitpath_state::processing::{OutputKind, OwnerOutput, PartitionCommits, Track};
use std::ops::Range;

/// An output that is pending with this node.
#[derive(Clone, Debug)]
pub(super) struct OwnerTask {
    pub kind: OutputKind,
    /// For totals, the span as far as it is planned. For live flows, the empty range at the checkpoint's time.
    pub time_ms: Range<u64>,
    pub partitions: PartitionSet,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum OwnerAction {
    LoadCheckpoint(PartitionSet),
    JoinStep,
    StoreLiveFlows,
    Wait,
}

impl OwnerTask {
    /// Returns the next action of an owner whose `shards` have these times and partitions.
    pub fn choose_action<'a>(
        &self,
        shards: impl Iterator<Item = (u64, &'a PartitionSet)>,
        is_uploading: bool,
    ) -> OwnerAction {
        let mut missing = self.partitions.clone();
        let mut is_behind = false;
        for (time_ms, partitions) in shards.filter(|(_, partitions)| !partitions.is_disjoint(&self.partitions)) {
            missing = missing.difference(partitions);
            is_behind |= time_ms < self.time_ms.end;
        }
        match self.kind {
            _ if !missing.is_empty() => OwnerAction::LoadCheckpoint(missing),
            _ if is_behind => OwnerAction::JoinStep,
            OutputKind::LiveFlows if !is_uploading => OwnerAction::StoreLiveFlows,
            _ => OwnerAction::Wait,
        }
    }

    /// Leaves out gained partitions if one of `shards` has a preview of the step at `previewed_start_ms`. With them, its
    /// preview and its prefetched input would be useless.
    pub fn narrow_to_preview<'a>(
        mut self,
        mut shards: impl Iterator<Item = (u64, &'a PartitionSet)>,
        previewed_start_ms: Option<u64>,
    ) -> Self {
        if let Some((time_ms, partitions)) = shards.find(|&(time_ms, _)| Some(time_ms) == previewed_start_ms)
            && self.time_ms.contains(&time_ms)
            && partitions.is_subset(&self.partitions)
        {
            self.partitions = partitions.clone();
        }
        self
    }

    /// Whether this task needs nothing from the unfinished join of the `committed` task, and is at least as urgent.
    pub fn may_precede_join(&self, committed: &Self) -> bool {
        self.get_output() <= committed.get_output() && self.partitions.is_disjoint(&committed.partitions)
    }

    /// Whether this task's live flows are stored only once `upload` has finished. Gained partitions of the same checkpoint
    /// are queued behind it instead, so that the owner can go on to the next step.
    pub fn must_follow_upload(&self, upload: &Self, is_work_divided: bool) -> bool {
        is_work_divided || self.get_output() != upload.get_output()
    }

    pub fn get_output(&self) -> OwnerOutput {
        OwnerOutput {
            time_ms: self.time_ms.end,
            kind: self.kind,
        }
    }
}

/// Returns the earliest output of `track` that is pending with `node`, apart from what `upload` is about to commit.
pub(super) fn find_task(track: &Track, node: NodeId, upload: Option<&OwnerTask>) -> Option<OwnerTask> {
    let create_task = |kind, time_ms, coverage: &PartitionCommits| {
        let mut task = OwnerTask {
            kind,
            time_ms,
            partitions: coverage.pending.get(&node)?.clone(),
        };
        if let Some(upload) = upload.filter(|upload| upload.get_output() == task.get_output()) {
            task.partitions = task.partitions.difference(&upload.partitions);
        }
        Some(task).filter(|task| !task.partitions.is_empty())
    };
    let totals = track
        .spans
        .iter()
        .find_map(|span| create_task(OutputKind::Totals, span.time_ms.clone(), &span.totals));
    let live_flows = track
        .checkpoints
        .range(track.get_recovery_checkpoint().0..)
        .find_map(|(&time_ms, checkpoint)| {
            create_task(OutputKind::LiveFlows, time_ms..time_ms, &checkpoint.live_flows)
        });
    totals.into_iter().chain(live_flows).min_by_key(OwnerTask::get_output)
}

/// Whether `node` has to store a checkpoint other than that at `time_ms`. It then waits for the upload of that one.
pub(super) fn has_other_checkpoint(track: &Track, node: NodeId, time_ms: u64) -> bool {
    let mut unfinished = track.checkpoints.range(track.get_recovery_checkpoint().0..);
    unfinished.any(|(&other_ms, checkpoint)| other_ms != time_ms && checkpoint.live_flows.pending.contains_key(&node))
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::time::SLICE_MS;
    use splitpath_state::processing::StepBoundary;
    use splitpath_state::processing::testing::StateFixture;

    #[test]
    fn totals_precede_live_flows_whose_upload_is_not_repeated() {
        let mut fixture = StateFixture::default();
        fixture.plan_step(SLICE_MS, StepBoundary::Checkpoint).unwrap();
        let totals = find_task(&fixture.state.processing.live, 1, None).unwrap();
        fixture
            .commit_part(1, totals.get_output(), totals.partitions.clone())
            .unwrap();
        let live_flows = find_task(&fixture.state.processing.live, 1, None).unwrap();
        assert_eq!(
            [totals.kind, live_flows.kind],
            [OutputKind::Totals, OutputKind::LiveFlows]
        );
        assert!(find_task(&fixture.state.processing.live, 1, Some(&live_flows)).is_none());
    }

    #[test]
    fn previewed_partitions_are_committed_before_gained_ones_and_joined_after_them() {
        let create_task = |kind, time_ms, partitions: Range<u16>| OwnerTask {
            kind,
            time_ms,
            partitions: partitions.into(),
        };
        let span_ms = 0..2 * SLICE_MS;
        let closing = create_task(OutputKind::Totals, span_ms.clone(), 0..8);
        for (task, shard, previewed_start_ms, expected) in [
            (&closing, 0..4, Some(SLICE_MS), 0..4),
            (&closing, 0..4, None, 0..8),
            (&closing, 0..4, Some(0), 0..8),
            (&closing, 0..9, Some(SLICE_MS), 0..8),
            (
                &create_task(OutputKind::Totals, 0..SLICE_MS, 0..8),
                0..4,
                Some(SLICE_MS),
                0..8,
            ),
        ] {
            let shard = PartitionSet::from(shard);
            let narrowed = (task.clone()).narrow_to_preview([(SLICE_MS, &shard)].into_iter(), previewed_start_ms);
            assert_eq!(narrowed.partitions, expected.into());
        }
        let committed = create_task(OutputKind::Totals, span_ms.clone(), 0..4);
        for (task, expected) in [
            (create_task(OutputKind::Totals, span_ms.clone(), 4..8), true),
            (create_task(OutputKind::LiveFlows, SLICE_MS..SLICE_MS, 4..8), true),
            (create_task(OutputKind::Totals, span_ms.clone(), 0..8), false),
            (
                create_task(OutputKind::LiveFlows, span_ms.end..span_ms.end, 4..8),
                false,
            ),
        ] {
            assert_eq!(task.may_precede_join(&committed), expected, "{task:?}");
        }
    }

    #[test]
    fn gained_partitions_are_loaded_and_joined_before_live_flows_are_stored() {
        let task = OwnerTask {
            kind: OutputKind::LiveFlows,
            time_ms: SLICE_MS..SLICE_MS,
            partitions: (0..8).into(),
        };
        let [owned, gained, other] = [0..4, 4..8, 8..9].map(PartitionSet::from);
        for (second_shard, is_uploading, expected) in [
            ((0, &other), false, OwnerAction::LoadCheckpoint(gained.clone())),
            ((0, &gained), true, OwnerAction::JoinStep),
            ((SLICE_MS, &gained), true, OwnerAction::Wait),
            ((SLICE_MS, &gained), false, OwnerAction::StoreLiveFlows),
        ] {
            assert_eq!(
                task.choose_action([(SLICE_MS, &owned), second_shard].into_iter(), is_uploading),
                expected
            );
        }
    }

    #[test]
    fn upload_that_waits_for_a_report_never_blocks_its_owner() {
        let mut fixture = StateFixture::default();
        fixture.plan_step(SLICE_MS, StepBoundary::Checkpoint).unwrap();
        assert!(!has_other_checkpoint(&fixture.state.processing.live, 1, SLICE_MS));
        fixture.plan_step(2 * SLICE_MS, StepBoundary::Checkpoint).unwrap();
        assert!(has_other_checkpoint(&fixture.state.processing.live, 1, SLICE_MS));
        let [upload, gained, next] =
            [(SLICE_MS, 0..4), (SLICE_MS, 4..8), (2 * SLICE_MS, 0..8)].map(|(time_ms, partitions)| OwnerTask {
                kind: OutputKind::LiveFlows,
                time_ms: time_ms..time_ms,
                partitions: partitions.into(),
            });
        assert!(!gained.must_follow_upload(&upload, false));
        assert!(gained.must_follow_upload(&upload, true) && next.must_follow_upload(&upload, false));
    }
}
