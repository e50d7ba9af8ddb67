//! Decides that data is lost, and describes what the reports would lack without it.

use super::deficits::{Deficit, StoredData};
use super::survey::Surveys;
use crate::Storage;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::ClusterState;
use splitpath_control::state::processing::{BlockSelection, LossNote, LostData, Remedy, get_closed_until_ms};
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_record::{SequenceSet, StreamId, StreamTotals};
use splitpath_runtime::{Access, Lane, Request, Rpc};

/// Bounds the index rows in memory while their counters are summed.
const WINDOW_BATCH_COUNT: u64 = 4096;

/// A loss that blocks reports, and the release that the operator can confirm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockingLoss {
    pub lost: LostData,
    /// The time of the checkpoint from which processing would resume.
    pub start_ms: u64,
    pub notes: Vec<LossNote>,
}

/// Returns the sum of the tap's byte counters of the selected blocks.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountBytes(BlockSelection);

impl Rpc for CountBytes {
    const METHOD: u16 = 232;
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Response = u128;
}

/// Returns the data without any copy. Nothing counts as lost while a member has not responded.
pub(crate) fn find_lost_data(state: &ClusterState, surveys: &Surveys, deficits: &[Deficit]) -> Option<LostData> {
    let mut lost = LostData { revision: state.processing.live.revision, ..LostData::default() };
    for deficit in deficits.iter().filter(|deficit| deficit.holders.is_empty()) {
        match &deficit.data {
            StoredData::Blob(blob) => drop(lost.blobs.insert(blob.digest)),
            StoredData::Batches { stream, sequences } => {
                let known = lost.batches.entry(*stream).or_default();
                *known = known.union(sequences);
            }
        }
    }
    let is_survey_complete = state.membership.members.keys().all(|node| surveys.contains_key(node));
    (is_survey_complete && !(lost.blobs.is_empty() && lost.batches.is_empty())).then_some(lost)
}

/// Returns the longest known saved prefix of `stream`, as its batch count and totals.
fn find_saved_totals(state: &ClusterState, surveys: &Surveys, stream: StreamId) -> (u64, StreamTotals) {
    let committed = &state.streams.streams[&stream].saved_prefix;
    let inventories = surveys.values().filter_map(|survey| survey.inventory.streams.get(&stream));
    let longest = inventories
        .filter(|inventory| inventory.saved_count > committed.batch_count)
        .max_by_key(|inventory| inventory.saved_count);
    longest.map_or((committed.batch_count, committed.totals.clone()), |inventory| {
        (inventory.saved_count, inventory.saved_totals.clone())
    })
}

/// Describes the lost blobs that processing would need to resume from `start_ms`.
fn describe_lost_blobs(state: &ClusterState, lost: &LostData, start_ms: u64, first_record_ms: u64) -> Vec<LossNote> {
    let (processing, settings) = (&state.processing, &state.settings.join);
    let checkpoint = &processing.live.checkpoints[&start_ms];
    let (time, open_from_ms) = (format_time(start_ms), get_closed_until_ms(start_ms, settings));
    let mut notes = Vec::new();
    let closed_hours = processing.live.closed_hours.iter().filter(|hours| hours.until_ms <= open_from_ms);
    let sums =
        closed_hours.flat_map(|hours| &hours.sums).chain(&checkpoint.open_hours).chain(&processing.unjoined.sums);
    if lost.contains_any(sums) {
        let from_ms = match state.archive.published_until_ms {
            0 => first_record_ms.min(open_from_ms.saturating_sub(HOUR_MS)),
            published_until_ms => published_until_ms,
        };
        notes.push(LossNote {
            time_ms: from_ms..start_ms,
            text: format!("unpublished totals of traffic before {time} are lost"),
        });
    }
    if lost.contains_any(checkpoint.list_blobs()) {
        let text =
            format!("the state of flows that were live at {time} is lost; they continue as new flows, with new labels");
        notes.push(LossNote { time_ms: open_from_ms..start_ms + settings.idle_timeout_ms, text });
    }
    notes
}

/// A release freezes the published hours, so the first unpublished hour records what they can no longer receive.
///
/// The note does not depend on the pending corrections, because more can arise before the operator confirms.
fn describe_dropped_corrections(state: &ClusterState, first_record_ms: u64) -> Option<LossNote> {
    let frozen_until_ms = state.archive.published_until_ms;
    (first_record_ms < frozen_until_ms).then(|| LossNote {
        time_ms: frozen_until_ms..frozen_until_ms + HOUR_MS,
        text: format!(
            "any late records or new labels that the hours before {} have not received yet are lost",
            format_time(frozen_until_ms)
        ),
    })
}

impl Storage {
    /// Returns `None` if `lost` can be recomputed.
    pub(crate) async fn describe_loss(
        &self,
        state: &ClusterState,
        surveys: &Surveys,
        lost: LostData,
    ) -> Result<Option<BlockingLoss>> {
        let Remedy::Release { start_ms } = lost.find_remedy(state) else { return Ok(None) };
        let mut notes = Vec::new();
        for (&stream, sequences) in &lost.batches {
            notes.push(self.describe_lost_batches(state, surveys, stream, sequences, start_ms).await?);
        }
        let times_ms = state.streams.streams.keys().map(|&stream| find_saved_totals(state, surveys, stream).1.time_ms);
        let first_record_ms = times_ms.filter(|time_ms| !time_ms.is_empty()).map(|time_ms| time_ms.start).min();
        notes.extend(describe_lost_blobs(state, &lost, start_ms, first_record_ms.unwrap_or(start_ms)));
        notes.extend(describe_dropped_corrections(state, first_record_ms.unwrap_or(start_ms)));
        Ok(Some(BlockingLoss { lost, start_ms, notes }))
    }

    /// The lost bytes are those that the tap counted, less those before the checkpoint and those still stored.
    async fn describe_lost_batches(
        &self,
        state: &ClusterState,
        surveys: &Surveys,
        stream: StreamId,
        lost: &SequenceSet,
        start_ms: u64,
    ) -> Result<LossNote> {
        let (batch_count, totals) = find_saved_totals(state, surveys, stream);
        let position = state.processing.live.checkpoints[&start_ms].position.get(&stream).cloned().unwrap_or_default();
        let mut byte_count = totals.byte_count.saturating_sub(position.consumed_bytes);
        for (mut uncounted, from_ms) in
            [(position.remaining, start_ms), ((position.batch_count..batch_count).into(), 0)]
        {
            for (&node, survey) in surveys {
                let held =
                    survey.inventory.streams.get(&stream).map(|inventory| inventory.held.intersection(&uncounted));
                let Some(sequences) = held.filter(|sequences| !sequences.is_empty()) else { continue };
                uncounted = uncounted.difference(&sequences);
                let request = CountBytes(BlockSelection { stream, sequences, time_ms: from_ms..u64::MAX });
                byte_count = byte_count.saturating_sub(self.call_node(node, &request, Vec::new()).await?.0);
            }
        }
        let time_ms = totals.time_ms.start.max(start_ms)..totals.time_ms.end.max(start_ms);
        let period = format!(" between {} and {}", format_time(time_ms.start), format_time(time_ms.end));
        let text = format!(
            "{} of batches {:?} of tap {:?} (stream {}) are lost, with {byte_count} bytes{}",
            lost.len(),
            lost.get_bounds(),
            state.streams.taps[&stream.tap].name,
            stream.epoch,
            if time_ms.is_empty() { "" } else { &period },
        );
        Ok(LossNote { time_ms, text })
    }

    pub(super) async fn serve_byte_count(self, request: Request<CountBytes>) -> Result<u128> {
        let CountBytes(BlockSelection { stream, mut sequences, time_ms }) = request.header;
        let mut byte_count = 0;
        while !sequences.is_empty() {
            let window = sequences.take_before(sequences.get_bounds().start.saturating_add(WINDOW_BATCH_COUNT));
            let blocks = self.log.list_blocks(stream, &window, time_ms.clone()).await?;
            byte_count += blocks.iter().map(|block| block.info.counters.bytes).sum::<u128>();
        }
        Ok(byte_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_unpublished_hour_records_the_corrections_that_a_release_drops() {
        let mut state = ClusterState::default();
        state.archive.published_until_ms = 2 * HOUR_MS;
        assert_eq!(describe_dropped_corrections(&state, 2 * HOUR_MS), None);
        assert_eq!(describe_dropped_corrections(&state, 0).unwrap().time_ms, 2 * HOUR_MS..3 * HOUR_MS);
    }
}
