//! Finds what an owner has to produce next.

use splitpath_control::state::processing::{Coverage, Output, OutputKind, Track};
use splitpath_record::{NodeId, PartitionSet};
use std::ops::Range;

/// An output that is pending with this node.
#[derive(Clone, Debug)]
pub(super) struct Task {
    pub kind: OutputKind,
    /// For totals, the span as far as it is planned. For live flows, the empty range at the checkpoint's time.
    pub time_ms: Range<u64>,
    pub partitions: PartitionSet,
}

impl Task {
    pub fn get_output(&self) -> Output {
        Output { time_ms: self.time_ms.end, kind: self.kind }
    }
}

/// Returns the earliest output of `track` that is pending with `node`, apart from what `upload` is about to commit.
pub(super) fn find_task(track: &Track, node: NodeId, upload: Option<&Task>) -> Option<Task> {
    let create_task = |kind, time_ms, coverage: &Coverage| {
        let mut task = Task { kind, time_ms, partitions: coverage.pending.get(&node)?.clone() };
        if let Some(upload) = upload.filter(|upload| upload.get_output() == task.get_output()) {
            task.partitions = task.partitions.difference(&upload.partitions);
        }
        Some(task).filter(|task| !task.partitions.is_empty())
    };
    let totals =
        track.spans.iter().find_map(|span| create_task(OutputKind::Totals, span.time_ms.clone(), &span.totals));
    let live_flows = track.checkpoints.range(track.get_recovery_checkpoint().0..).find_map(|(&time_ms, checkpoint)| {
        create_task(OutputKind::LiveFlows, time_ms..time_ms, &checkpoint.live_flows)
    });
    totals.into_iter().chain(live_flows).min_by_key(Task::get_output)
}
