//! Applies the commands of streams. They also depend on the progress of processing.

use super::streams::{COPY_COUNT, StreamKind, StreamStatus, StreamsCommand, check_position};
use super::tap_registry::change_tap;
use super::{ClusterState, Rejection};
use splitpath_record::{NodeId, SavedPrefix, StreamId};
use std::collections::BTreeSet;

const MAX_ELIGIBLE_COUNT: usize = 12;
const MAX_FENCE_COUNT: usize = 8;

fn check_eligible(eligible: &BTreeSet<NodeId>) -> Result<(), Rejection> {
    if (COPY_COUNT..=MAX_ELIGIBLE_COUNT).contains(&eligible.len()) {
        return Ok(());
    }
    let node_count = eligible.len();
    Err(Rejection::Invalid(format!(
        "a stream needs {COPY_COUNT} to {MAX_ELIGIBLE_COUNT} eligible nodes, not {node_count}"
    )))
}

fn seal_stream(state: &mut ClusterState, stream_id: StreamId, saved_prefix: SavedPrefix) -> Result<(), Rejection> {
    check_position(&saved_prefix)?;
    let planned_count = state.processing.get_planned_batch_count(stream_id);
    let Some(stream) = state.streams.get_unsealed_mut(stream_id)? else {
        return Ok(());
    };
    let known_count = planned_count.max(stream.saved_prefix.batch_count);
    if saved_prefix.batch_count < known_count {
        return Err(Rejection::Invalid(format!(
            "stream {stream_id} cannot end after {} batches, because {known_count} are saved",
            saved_prefix.batch_count
        )));
    }
    stream.status = StreamStatus::Sealed;
    stream.zones.clear();
    stream.saved_prefix.extend_to(&saved_prefix);
    let kind = stream.kind;
    let tap = state.streams.get_tap_mut(stream_id.tap)?;
    tap.ledger.release_sealed_holder(stream_id, &saved_prefix);
    let watermark_ms = tap.last_seal.watermark_ms.max(saved_prefix.watermark_ms);
    if saved_prefix.batch_count == 0 {
        state.streams.streams.remove(&stream_id);
    } else if kind == StreamKind::Supplement {
        tap.supplement_quality += saved_prefix.cumulative_quality;
        tap.last_seal.watermark_ms = watermark_ms;
    } else {
        tap.last_seal = SavedPrefix {
            watermark_ms,
            ..saved_prefix
        };
    }
    Ok(())
}

pub(crate) fn apply_command(state: &mut ClusterState, command: StreamsCommand) -> Result<(), Rejection> {
    match command {
        StreamsCommand::Open {
            stream,
            kind,
            writer_id,
            eligible,
            zones,
        } => {
            check_eligible(&eligible)?;
            state.streams.open_stream(stream, kind, writer_id, eligible, zones)?;
        }
        StreamsCommand::SetEligible {
            stream: stream_id,
            eligible_version,
            eligible,
            zones,
            saved_prefix,
        } => {
            check_eligible(&eligible)?;
            check_position(&saved_prefix)?;
            let stream = state.streams.get_open_mut(stream_id)?;
            if eligible_version > stream.eligible_version {
                stream.eligible_version = eligible_version;
                (stream.eligible, stream.zones) = (eligible, zones);
                stream.saved_prefix.extend_to(&saved_prefix);
            }
        }
        StreamsCommand::Fence { stream } => {
            if let Some(stream) = state.streams.get_unsealed_mut(stream)? {
                stream.status = StreamStatus::Fenced;
            }
        }
        StreamsCommand::Seal { stream, saved_prefix } => seal_stream(state, stream, saved_prefix)?,
        StreamsCommand::SealAfterLoss {
            stream,
            saved_prefix,
            wall_time_ms,
        } => {
            let kind = state.streams.get_unsealed_mut(stream)?.map(|stream| stream.kind);
            seal_stream(state, stream, saved_prefix)?;
            // Files are read again from the position of the seal.
            if kind == Some(StreamKind::Live) {
                state.report_lost_end(stream.tap, wall_time_ms);
            }
        }
        StreamsCommand::ExtendSavedPrefixes(prefixes) => {
            prefixes
                .iter()
                .try_for_each(|(&stream, prefix)| state.streams.extend_saved_prefix(stream, prefix))?;
        }
        StreamsCommand::ChangeTap {
            name,
            change_index,
            change,
        } => change_tap(&mut state.streams, &name, change_index, change)?,
        StreamsCommand::LockLedger { stream, version } => {
            state.streams.get_open_mut(stream)?;
            let tap = state.streams.get_tap_mut(stream.tap)?;
            tap.ledger.acquire_lock(stream, version, &tap.last_seal.source_position);
        }
        StreamsCommand::CommitLedger {
            stream,
            version,
            content,
            saved_prefix,
        } => {
            check_position(&saved_prefix)?;
            state
                .streams
                .get_open_mut(stream)?
                .saved_prefix
                .extend_to(&saved_prefix);
            state
                .streams
                .get_tap_mut(stream.tap)?
                .ledger
                .commit_content(stream, version, content);
        }
        StreamsCommand::ReportFence { stream, time_ms } => {
            let times_ms = &mut state.streams.get_tap_mut(stream.tap)?.fence_times_ms;
            times_ms.insert(stream.epoch, time_ms);
            if times_ms.len() > MAX_FENCE_COUNT {
                times_ms.pop_first();
            }
        }
    }
    Ok(())
}
