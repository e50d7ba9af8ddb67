//! The saved counters by minute, which the leader reads from the holders on demand. A query reads only the batches
//! that were saved since the previous one.

use super::Coordinator;
use crate::provisional::ReadMinuteBytes;
use anyhow::Result;
use splitpath_record::time::HOUR_MS;
use splitpath_record::{Direction, DirectionBytes, SequenceSet, StreamId, TapId};
use splitpath_report::provisional::{MinuteSeries, add_direction_bytes};
use splitpath_state::ClusterState;
use splitpath_state::processing::BlockSelection;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;

/// A read continues for this long after its query has given up, so that a later query finds its result.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) type MinuteCache = parking_lot::Mutex<BTreeMap<StreamId, Arc<Mutex<StreamMinutes>>>>;

/// What the first `batch_count` batches of a stream have in `time_ms`.
#[derive(Default)]
pub(super) struct StreamMinutes {
    /// It ends with an hour, when the next query starts again with its own range. That bounds its size.
    time_ms: Range<u64>,
    batch_count: u64,
    skipped_sequences: SequenceSet,
    /// The batches at which a withdrawal or a move ends.
    withdrawal_bounds: Vec<u64>,
    /// By the first sequence of each part that `withdrawal_bounds` divide the batches into.
    parts: BTreeMap<u64, MinuteSeries>,
}

impl StreamMinutes {
    /// Starts again unless the cached batches are still valid and cover `time_ms`.
    fn discard_if_outdated(&mut self, state: &ClusterState, stream: StreamId, time_ms: &Range<u64>) {
        let skipped_sequences = state.processing.get_skipped_sequences(stream);
        let withdrawals = state.processing.withdrawals.entries.iter();
        let mut withdrawal_bounds = Vec::from_iter(withdrawals.map(|entry| entry.get_batch_count(stream)));
        withdrawal_bounds.extend([0, u64::MAX]);
        withdrawal_bounds.sort_unstable();
        withdrawal_bounds.dedup();
        let known = &state.streams.streams[&stream];
        if time_ms.start < self.time_ms.start
            || time_ms.end > self.time_ms.end
            || skipped_sequences != self.skipped_sequences
            || withdrawal_bounds != self.withdrawal_bounds
            || known.has_known_end() && known.saved_prefix.batch_count < self.batch_count
        {
            *self = Self {
                time_ms: time_ms.start..time_ms.end.next_multiple_of(HOUR_MS),
                skipped_sequences,
                withdrawal_bounds,
                ..Self::default()
            };
        }
    }

    /// Returns the minutes in `time_ms` that are not withdrawn, each with the link on which it counts.
    fn list_minutes(&self, state: &ClusterState, stream: StreamId, time_ms: &Range<u64>) -> LinkMinutes {
        let mut minutes = LinkMinutes::new();
        for (&sequence, part) in &self.parts {
            for (&minute_ms, &bytes) in part.range(time_ms.clone()) {
                if let Some(attribution) = (state.processing.withdrawals).find_attribution(stream, sequence, minute_ms)
                {
                    let get_bytes = |direction| bytes[attribution.convert_direction(direction) as usize];
                    let directions = [Direction::Unknown, Direction::In, Direction::Out];
                    minutes.push((attribution.tap, minute_ms, directions.map(get_bytes)));
                }
            }
        }
        minutes
    }
}

type LinkMinutes = Vec<(TapId, u64, DirectionBytes)>;

impl Coordinator {
    /// Returns what at least the first `batch_count` batches of `stream` have in `time_ms`, which are whole intervals.
    pub(super) async fn read_stream_minutes(
        self: Arc<Self>,
        state: Arc<ClusterState>,
        (stream, batch_count): (StreamId, u64),
        time_ms: Range<u64>,
    ) -> Result<LinkMinutes> {
        if list_needed_sequences(&state, stream, time_ms.start, 0..batch_count).is_empty() {
            self.minute_cache.lock().remove(&stream);
            return Ok(Vec::new());
        }
        let entry = self.minute_cache.lock().entry(stream).or_default().clone();
        let mut cached = entry.lock_owned().await;
        let update = async move {
            cached.discard_if_outdated(&state, stream, &time_ms);
            self.read_new_batches(&state, stream, batch_count, &mut cached).await;
            cached.list_minutes(&state, stream, &time_ms)
        };
        Ok(tokio::spawn(tokio::time::timeout(UPDATE_TIMEOUT, update)).await??)
    }

    /// `cached` stays consistent if this is cancelled.
    async fn read_new_batches(&self, state: &ClusterState, stream: StreamId, end: u64, cached: &mut StreamMinutes) {
        for bounds in cached.withdrawal_bounds.windows(2) {
            let unread = cached.batch_count.max(bounds[0])..end.min(bounds[1]);
            if unread.is_empty() {
                continue;
            }
            let sequences = list_needed_sequences(state, stream, cached.time_ms.start, unread.clone());
            let holder = (self.inventories.borrow()).choose_holder(state, stream, &sequences, &BTreeMap::new());
            let create_request = |sequences| {
                ReadMinuteBytes(BlockSelection {
                    stream,
                    sequences,
                    time_ms: cached.time_ms.clone(),
                })
            };
            let pages = self
                .services
                .fetch_pages(stream, sequences, holder, create_request)
                .await;
            let part = cached.parts.entry(bounds[0]).or_default();
            for (minute_ms, bytes) in pages.into_iter().flat_map(|(minutes, _)| minutes) {
                add_direction_bytes(part.entry(minute_ms).or_default(), bytes);
            }
            cached.batch_count = unread.end;
        }
    }
}

/// Returns those of `sequences` that can have records from `from_ms` on, without the retained history before it.
fn list_needed_sequences(state: &ClusterState, stream: StreamId, from_ms: u64, sequences: Range<u64>) -> SequenceSet {
    let known = &state.streams.streams[&stream];
    if known.has_known_end() && known.saved_prefix.totals.time_ms.end <= from_ms {
        return SequenceSet::default();
    }
    let (_, checkpoint) = state.processing.live.find_restart_checkpoint(from_ms);
    checkpoint.get_needed_sequences(stream).intersection(&sequences.into())
}
