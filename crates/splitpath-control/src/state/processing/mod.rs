//! The progress from saved batches to published hours.
//!
//! The coordinator plans [`Step`]s, owners commit the totals of [`Span`]s and the live flows of [`Checkpoint`]s, and
//! the coordinator sums the commits and publishes closed hours. All of this happens within a [`Track`].

mod correction;
mod coverage;
mod plan;
mod stored_data;
#[cfg(test)]
mod tests;
mod track;

pub use correction::Correction;
pub use coverage::{Coverage, Part};
pub use plan::{Boundary, InputCounters, LogPosition, Plan, Step, StreamPosition, StreamRead};
pub use stored_data::BlobPurpose;
pub use track::{Checkpoint, ClosedHours, Output, OutputKind, Revision, Span, SpanSum, Track, get_closed_until_ms};

use super::archive::{self, ArchiveCommand};
use super::streams::StreamStatus;
use super::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::{NodeId, StreamId};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessingState {
    pub live: Track,
    pub correction: Option<Correction>,
    /// For each stream, the longest saved prefix that any plan has taken into account.
    planned_batch_counts: BTreeMap<StreamId, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProcessingCommand {
    /// Changes the track of `revision`. Rejected if that track has been replaced.
    Track { revision: Revision, change: TrackChange },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TrackChange {
    Plan(Plan),
    /// Adds an owner's parts of an output. The first commit of a partition by its pending owner wins.
    Commit {
        owner: NodeId,
        output: Output,
        parts: Vec<Part>,
    },
    Sum(SpanSum),
    /// Publishes closed hours. A correction also replaces the live track, in the same entry.
    Publish(ArchiveCommand),
    /// Starts the correction of the live track.
    StartCorrection,
}

impl ProcessingState {
    /// Returns the live track, and then the correction if one is running.
    pub fn list_tracks(&self) -> impl Iterator<Item = &Track> {
        std::iter::once(&self.live).chain(self.correction.as_ref().map(|correction| &correction.track))
    }

    pub fn find_track(&self, revision: Revision) -> Option<&Track> {
        self.list_tracks().find(|track| track.revision == revision)
    }

    /// Returns how many batches of `stream` may have reached a result. They are all saved.
    pub fn get_planned_batch_count(&self, stream: StreamId) -> u64 {
        self.planned_batch_counts.get(&stream).copied().unwrap_or(0)
    }

    fn list_tracks_mut(&mut self) -> impl Iterator<Item = &mut Track> {
        std::iter::once(&mut self.live).chain(self.correction.as_mut().map(|correction| &mut correction.track))
    }
}

/// Gives the unfinished work of nodes that own no partitions any more to the new owners.
pub(crate) fn reassign_pending(state: &mut ClusterState) {
    state.processing.list_tracks_mut().for_each(|track| track.reassign_pending(&state.membership.assignment));
}

/// Fails if `position` reaches beyond a seal.
fn record_position(state: &mut ClusterState, position: &LogPosition) -> Result<(), Rejection> {
    for (&stream_id, &StreamPosition { batch_count, .. }) in position {
        let is_readable = state.streams.streams.get(&stream_id).is_some_and(|stream| {
            stream.status != StreamStatus::Sealed || batch_count <= stream.saved_prefix.batch_count
        });
        if !is_readable {
            return Err(Rejection(format!("stream {stream_id} does not have {batch_count} batches")));
        }
        let planned_count = state.processing.planned_batch_counts.entry(stream_id).or_default();
        *planned_count = batch_count.max(*planned_count);
    }
    Ok(())
}

fn change_track(state: &mut ClusterState, revision: Revision, change: TrackChange) -> Result<(), Rejection> {
    let track = state.processing.list_tracks_mut().find(|track| track.revision == revision);
    let track = track.ok_or_else(|| Rejection(format!("revision {revision} has been replaced")))?;
    match change {
        TrackChange::Plan(plan) => {
            let position = plan.position.clone();
            track.extend_plan(plan, &state.membership.assignment, &state.settings.join)?;
            record_position(state, &position)?;
        }
        TrackChange::Commit { owner, output, parts } => {
            track.get_coverage_mut(output)?.add_parts(owner, parts)?;
            track.drop_checkpointed_steps();
        }
        TrackChange::Sum(sum) => track.record_sum(sum, &state.settings.join)?,
        TrackChange::Publish(publication) => publish_hours(state, revision, publication)?,
        TrackChange::StartCorrection => correction::start_correction(state, revision)?,
    }
    Ok(())
}

fn publish_hours(state: &mut ClusterState, revision: Revision, publication: ArchiveCommand) -> Result<(), Rejection> {
    if revision != state.processing.live.revision {
        correction::finish_correction(state)?;
    }
    let until_ms = publication.next.published_until_ms;
    let limit_ms = get_publishable_until_ms(state);
    if until_ms > limit_ms {
        return Err(Rejection(format!("published_until_ms is {until_ms}, but hours are complete until {limit_ms}")));
    }
    state.processing.live.closed_hours.retain(|hours| hours.until_ms > until_ms);
    archive::apply(state, publication)
}

/// Returns the end of the last hour that the live track has summed and may publish.
pub fn get_publishable_until_ms(state: &ClusterState) -> u64 {
    let live = &state.processing.live;
    let closed_until_ms = get_closed_until_ms(live.summed_until_ms, &state.settings.join);
    closed_until_ms.min(live.withheld_from_ms.unwrap_or(u64::MAX)).max(state.archive.published_until_ms)
}

pub(crate) fn apply(state: &mut ClusterState, command: ProcessingCommand) -> Result<(), Rejection> {
    match command {
        ProcessingCommand::Track { revision, change } => change_track(state, revision, change),
    }
}
