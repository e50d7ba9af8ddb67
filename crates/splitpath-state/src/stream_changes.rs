//! Applies the commands of streams. They also depend on the progress of processing.

use super::processing::get_closed_until_ms;
use super::streams::{COPY_COUNT, StreamKind, StreamStatus, StreamsCommand, Tap, check_position};
use super::tap_changes::{TapChange, TapChangeKind};
use super::tap_registry::change_tap;
use super::{ClusterState, Rejection};
use crate::effect::Effect;
use splitpath_record::{NodeId, SavedPrefix, SequenceSet, StreamId, TapId};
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

/// Records that the writer of `stream_id`, which is unsealed, has ended at `saved_prefix`.
fn end_run(state: &mut ClusterState, stream_id: StreamId, saved_prefix: SavedPrefix) -> Result<(), Rejection> {
    check_position(&saved_prefix)?;
    let planned_count = state.processing.get_planned_batch_count(stream_id);
    let stream = state
        .streams
        .streams
        .get_mut(&stream_id)
        .expect("the stream is unsealed");
    let known_count = planned_count.max(stream.saved_prefix.batch_count);
    if saved_prefix.batch_count < known_count {
        return Err(Rejection::Invalid(format!(
            "stream {stream_id} cannot end after {} batches, because {known_count} are saved",
            saved_prefix.batch_count
        )));
    }
    stream.is_paused = true;
    stream.zones.clear();
    stream.saved_prefix.extend_to(&saved_prefix);
    let kind = stream.kind;
    let tap = state.streams.get_tap_mut(stream_id.tap)?;
    tap.ledger.release_sealed_holder(stream_id, &saved_prefix);
    if saved_prefix.batch_count > 0 {
        let watermark_ms = tap.last_seal.watermark_ms.max(saved_prefix.watermark_ms);
        if kind != StreamKind::Supplement {
            tap.last_seal = saved_prefix;
        }
        tap.last_seal.watermark_ms = watermark_ms;
    }
    Ok(())
}

impl ClusterState {
    /// Returns the longest known prefix of `stream` whose batches are all planned.
    pub fn find_planned_prefix(&self, stream: StreamId) -> Option<&SavedPrefix> {
        Some(&self.streams.streams.get(&stream)?.saved_prefix)
            .filter(|prefix| prefix.batch_count <= self.processing.get_planned_batch_count(stream))
            .or(self.processing.planned_prefixes.get(&stream))
    }

    /// Precedes each command that can extend a saved prefix of `tap` by unplanned batches.
    fn keep_planned_prefixes(&mut self, tap: TapId) {
        for (stream_id, stream) in self.streams.list_unsealed_streams(tap) {
            let prefix = &stream.saved_prefix;
            let is_planned = prefix.batch_count <= self.processing.get_planned_batch_count(stream_id);
            if Effect::PlannedPrefixes.applies_at(self.cluster_version) && is_planned && prefix.batch_count > 0 {
                let prefix = SavedPrefix {
                    source_position: Default::default(),
                    ..prefix.clone()
                };
                self.processing.planned_prefixes.insert(stream_id, prefix);
            }
        }
    }

    /// Has no effect unless the stream is paused.
    pub(crate) fn seal_paused_stream(&mut self, stream_id: StreamId) {
        let Some(stream) = self
            .streams
            .streams
            .get_mut(&stream_id)
            .filter(|stream| stream.is_paused)
        else {
            return;
        };
        stream.is_paused = false;
        stream.status = StreamStatus::Sealed;
        if Effect::CompactStreams.applies_at(self.cluster_version) {
            stream.saved_prefix.source_position = Default::default();
        }
        if stream.saved_prefix.batch_count == 0 {
            self.streams.streams.remove(&stream_id);
        } else if stream.kind == StreamKind::Supplement {
            let tap = self.streams.taps.get_mut(&stream_id.tap).expect("a stream has a tap");
            tap.supplement_quality += stream.saved_prefix.cumulative_quality;
        }
    }
}

fn seal_stream(state: &mut ClusterState, stream_id: StreamId, saved_prefix: SavedPrefix) -> Result<(), Rejection> {
    check_position(&saved_prefix)?;
    if state
        .streams
        .get_unsealed_mut(stream_id)?
        .is_some_and(|stream| !stream.is_paused)
    {
        end_run(state, stream_id, saved_prefix)?;
    }
    state.seal_paused_stream(stream_id);
    Ok(())
}

/// Has no effect once the stream has ended, or has another writer than `writer_id`.
fn pause_stream(
    state: &mut ClusterState,
    stream_id: StreamId,
    writer_id: u64,
    saved_prefix: SavedPrefix,
) -> Result<(), Rejection> {
    let is_newest = state.streams.get_tap_mut(stream_id.tap)?.next_epoch.checked_sub(1) == Some(stream_id.epoch);
    let stream = state.streams.get_unsealed_mut(stream_id)?;
    let Some(stream) = stream.filter(|stream| stream.writer_id == writer_id && !stream.is_paused) else {
        return Ok(());
    };
    if is_newest
        && stream.status == StreamStatus::Open
        && stream.kind != StreamKind::Live
        && saved_prefix.batch_count > 0
    {
        end_run(state, stream_id, saved_prefix)
    } else {
        seal_stream(state, stream_id, saved_prefix)
    }
}

fn change_registry(
    state: &mut ClusterState,
    name: &str,
    change_index: usize,
    change: TapChange,
) -> Result<(), Rejection> {
    let is_repeated = state
        .streams
        .find_tap(name)
        .is_some_and(|tap| change_index < state.streams.taps[&tap].changes.len());
    let TapChange { kind, time_ms, .. } = change;
    let known_tap = state.streams.find_tap(name).map(|tap| &state.streams.taps[&tap]);
    let inactive_ms = known_tap.map_or_else(|| (0..u64::MAX).into(), Tap::get_inactive_ms);
    change_tap(&mut state.streams, name, change_index, change, state.cluster_version)?;
    if Effect::RetirementSchedules.applies_at(state.cluster_version) && !is_repeated && kind != TapChangeKind::Retired {
        let tap = state.streams.require_tap(name)?;
        super::tap_changes::repeat_scheduled_retirements(&mut state.streams.get_tap_mut(tap)?.changes);
        state.record_tap_activation(tap, time_ms..u64::MAX);
        record_closed_hours(state, tap, &inactive_ms)?;
    } else if Effect::RetirementSchedules.applies_at(state.cluster_version) && !is_repeated {
        // A postponed retirement activates the tap too.
        let tap = state.streams.require_tap(name)?;
        for active_ms in inactive_ms
            .difference(&state.streams.taps[&tap].get_inactive_ms())
            .ranges()
        {
            state.record_tap_activation(tap, active_ms.clone());
            record_closed_hours(state, tap, &inactive_ms)?;
        }
    }
    if !Effect::Documents.applies_at(state.cluster_version) {
        state.links.record_inactive_periods(&state.streams);
    } else if !is_repeated {
        let version = state.get_next_links_version();
        let tap = &state.streams.taps[&state.streams.require_tap(name)?];
        state.links.write_inactive_periods(version, tap, &mut state.documents);
    }
    Ok(())
}

/// Records the unpublished hours that closed before `tap` became active in them. It was inactive in `inactive_ms`.
fn record_closed_hours(state: &mut ClusterState, tap: TapId, inactive_ms: &SequenceSet) -> Result<(), Rejection> {
    let tap = state.streams.get_tap_mut(tap)?;
    let closed_until_ms = get_closed_until_ms(state.processing.live.ready_until_ms, &state.settings.join);
    let unpublished_ms = state.archive.published_until_ms.min(closed_until_ms)..closed_until_ms;
    let closed_ms = inactive_ms
        .difference(&tap.get_inactive_ms())
        .intersection(&unpublished_ms.into());
    tap.closed_before_activation_ms = tap.closed_before_activation_ms.union(&closed_ms);
    tap.ready_at_activation_ms = state.processing.live.ready_until_ms;
    // Discards a watermark that the planner has computed without `tap`, and a publication that lacks the note.
    state.processing.live.plan_count += 1;
    state.processing.sums_version += 1;
    Ok(())
}

pub(crate) fn apply_command(state: &mut ClusterState, command: StreamsCommand) -> Result<(), Rejection> {
    if let Some(tap) = command.get_authorized_tap() {
        state.keep_planned_prefixes(tap);
    }
    match command {
        StreamsCommand::Open {
            stream,
            kind,
            writer_id,
            eligible,
            zones,
        } => {
            check_eligible(&eligible)?;
            if let Some((paused, _)) = state
                .streams
                .find_paused_stream(stream.tap)
                .filter(|(paused, _)| *paused < stream)
            {
                state.seal_paused_stream(paused);
            }
            state.streams.open_stream(stream, kind, writer_id, eligible, zones)?;
        }
        StreamsCommand::Pause {
            stream,
            writer_id,
            saved_prefix,
        } => pause_stream(state, stream, writer_id, saved_prefix)?,
        StreamsCommand::Continue {
            stream: stream_id,
            previous_writer_id,
            writer_id,
            eligible,
            zones,
        } => {
            check_eligible(&eligible)?;
            match state.streams.get_unsealed_mut(stream_id)? {
                Some(stream) if stream.writer_id == writer_id => {}
                Some(stream) if stream.is_paused && stream.writer_id == previous_writer_id => {
                    stream.is_paused = false;
                    stream.writer_id = writer_id;
                    stream.eligible_version = stream.get_next_writer_version();
                    stream.eligible = eligible;
                    stream.zones = zones;
                }
                _ => {
                    let name = &state.streams.taps[&stream_id.tap].name;
                    return Err(Rejection::Invalid(format!(
                        "another process has opened a stream of tap {name:?}"
                    )));
                }
            }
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
        StreamsCommand::Fence { stream, is_temporary } => {
            state.seal_paused_stream(stream);
            if let Some(entry) = state.streams.get_unsealed_mut(stream)? {
                let has_live_writer = entry.kind == StreamKind::Live && entry.status == StreamStatus::Open;
                entry.status = StreamStatus::Fenced;
                if has_live_writer && is_temporary {
                    state.streams.get_tap_mut(stream.tap)?.interrupted_epoch = Some(stream.epoch);
                }
            }
        }
        StreamsCommand::Seal { stream, saved_prefix } => seal_stream(state, stream, saved_prefix)?,
        StreamsCommand::SealAfterLoss {
            stream,
            saved_prefix,
            wall_time_ms,
            damaged_from_ms,
        } => {
            let unsealed = state.streams.get_unsealed_mut(stream)?;
            let kind = unsealed.as_ref().map(|stream| stream.kind);
            let marked_ms =
                (unsealed.as_ref()).map(|stream| stream.announced_marks.find_later_ms(saved_prefix.batch_count));
            let late_from_ms = unsealed.and_then(|stream| stream.find_late_from_ms(&saved_prefix));
            let late_from_ms = late_from_ms.into_iter().chain(damaged_from_ms).min();
            seal_stream(state, stream, saved_prefix)?;
            // Files are read again from the position of the seal.
            if kind == Some(StreamKind::Live) {
                state.report_lost_end(stream, late_from_ms, &marked_ms.unwrap_or_default(), wall_time_ms);
            }
        }
        StreamsCommand::AnnounceLateRecords { stream, announcement } => {
            state.streams.get_open_mut(stream)?.add_late_announcement(announcement);
        }
        StreamsCommand::AnnounceMarks { stream, announcement } => {
            (state.streams.get_open_mut(stream)?.announced_marks).add_announcement(announcement);
        }
        StreamsCommand::SetFirstLink { stream, first_link } => {
            if let Some(tap) = state.streams.taps.get_mut(&stream.tap) {
                tap.first_link = Some(first_link);
            }
        }
        StreamsCommand::SetPipeSpool { stream, spool } => {
            if let Some(stream) = state.streams.get_unsealed_mut(stream)? {
                stream.pipe_spool = Some(spool);
            }
        }
        StreamsCommand::ExtendRestoreMarks {
            stream,
            restore_number,
            from_ms,
        } => state.extend_restore_marks(stream.tap, restore_number, from_ms),
        StreamsCommand::ExtendSavedPrefixes(prefixes) => {
            prefixes
                .keys()
                .for_each(|stream| state.keep_planned_prefixes(stream.tap));
            prefixes
                .iter()
                .try_for_each(|(&stream, prefix)| state.streams.extend_saved_prefix(stream, prefix))?;
        }
        StreamsCommand::ChangeTap {
            name,
            change_index,
            change,
        } => change_registry(state, &name, change_index, change)?,
        StreamsCommand::LockLedger { stream, version } => {
            state.streams.get_open_mut(stream)?;
            let tap = state.streams.get_tap_mut(stream.tap)?;
            tap.ledger.acquire_lock(stream, version, &tap.last_seal.source_position);
        }
        StreamsCommand::ReserveTimes {
            stream,
            version,
            time_ms,
        } => {
            state.streams.get_open_mut(stream)?;
            let tap = state.streams.get_tap_mut(stream.tap)?;
            tap.ledger.reserve_times(stream, version, &time_ms);
        }
        StreamsCommand::RequestLedgerRelease { stream, version } => {
            state.streams.get_tap_mut(stream.tap)?.ledger.request_release(version);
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
        StreamsCommand::CommitDecoderCheckpoint { stream, version, blobs } => {
            state.streams.get_open_mut(stream)?;
            state
                .streams
                .get_tap_mut(stream.tap)?
                .commit_checkpoint(version, blobs)?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Command;
    use crate::processing::ProcessingCommand;
    use crate::processing::testing::StateFixture;

    /// Sends files beside the fixture's live stream.
    const SUPPLEMENT: StreamId = StreamId { tap: 0, epoch: 1 };

    fn create_pause(writer_id: u64, batch_count: u64) -> Command {
        let saved_prefix = SavedPrefix {
            batch_count,
            source_position: "position".into(),
            ..SavedPrefix::default()
        };
        Command::Streams(StreamsCommand::Pause {
            stream: SUPPLEMENT,
            writer_id,
            saved_prefix,
        })
    }

    fn create_continuation(previous_writer_id: u64, writer_id: u64) -> Command {
        Command::Streams(StreamsCommand::Continue {
            stream: SUPPLEMENT,
            previous_writer_id,
            writer_id,
            eligible: [2, 3].into(),
            zones: Default::default(),
        })
    }

    /// Writer 1 has paused [`SUPPLEMENT`] after 5 batches.
    fn create_paused_fixture() -> StateFixture {
        let mut fixture = StateFixture::default();
        let open = StreamsCommand::Open {
            stream: SUPPLEMENT,
            kind: StreamKind::Supplement,
            writer_id: 1,
            eligible: [1, 2].into(),
            zones: Default::default(),
        };
        for command in [
            Command::RaiseClusterVersion(3),
            Command::Streams(open),
            create_pause(1, 5),
        ] {
            fixture.apply_command(command).unwrap();
        }
        fixture
    }

    #[test]
    fn one_writer_continues_a_paused_stream_and_delayed_commands_have_no_effect() {
        let mut fixture = create_paused_fixture();
        fixture.apply_command(create_continuation(1, 2)).unwrap();
        let expected = fixture.state.streams.clone();
        fixture.apply_command(create_continuation(1, 3)).unwrap_err();
        let change = StreamsCommand::SetEligible {
            stream: SUPPLEMENT,
            eligible_version: 1,
            eligible: [1, 3].into(),
            zones: Default::default(),
            saved_prefix: SavedPrefix::default(),
        };
        for command in [create_continuation(1, 2), create_pause(1, 5), Command::Streams(change)] {
            fixture.apply_command(command).unwrap();
        }
        assert_eq!(fixture.state.streams, expected);
        fixture.apply_command(create_pause(2, 9)).unwrap();
        fixture.apply_command(create_continuation(1, 3)).unwrap_err();
    }

    #[test]
    fn fence_or_restore_seals_a_paused_stream_without_its_position() {
        for command in [
            Command::Streams(StreamsCommand::Fence {
                stream: SUPPLEMENT,
                is_temporary: false,
            }),
            Command::Processing(ProcessingCommand::RecordRestore { wall_time_ms: 1 }),
        ] {
            let mut fixture = create_paused_fixture();
            fixture.apply_command(command).unwrap();
            let stream = &fixture.state.streams.streams[&SUPPLEMENT];
            assert_eq!(stream.status, StreamStatus::Sealed);
            assert_eq!(
                stream.saved_prefix,
                SavedPrefix {
                    batch_count: 5,
                    ..SavedPrefix::default()
                }
            );
            fixture.apply_command(create_continuation(1, 2)).unwrap_err();
        }
    }
}
