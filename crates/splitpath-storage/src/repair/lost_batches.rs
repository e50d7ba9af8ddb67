//! Derives the bytes and event times of lost batches from the running totals of the batches around them.

use super::inventories::NodeInventories;
use crate::Storage;
use anyhow::Result;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use splitpath_record::time::format_time;
use splitpath_record::{BatchHeader, SavedPrefix, SequenceSet, StreamId, StreamTotals};
use splitpath_runtime::{Request, Router, define_rpc};
use splitpath_state::ClusterState;
use splitpath_state::processing::{BlockSelection, ReportedLoss, StreamPosition};
use splitpath_state::streams::StreamKind;
use std::ops::Range;

/// Bounds the index rows in memory while their counters are summed.
const WINDOW_BATCH_COUNT: u64 = 4096;
/// Further ranges of lost batches of one stream are described as one.
const MAX_RANGE_COUNT: usize = 32;
/// `status` and repair do not wait longer for the object store.
const STORE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// Returns the sum of the tap's byte counters of the selected blocks.
#[derive(Serialize, Deserialize)]
struct CountBytes(BlockSelection);

define_rpc!(CountBytes => u128, method = 232, lane = Control, access = Node);

#[derive(Serialize, Deserialize)]
struct ReadBatchHeader {
    stream: StreamId,
    sequence: u64,
}

define_rpc!(ReadBatchHeader => BatchHeader, method = 234, lane = Bulk, access = Node);

pub(super) fn register_handlers(storage: &Storage, router: &Router) {
    let status_storage = storage.clone();
    router.register_handler(move |request| status_storage.clone().serve_unavailable_times(request));
    let count_storage = storage.clone();
    let header_storage = storage.clone();
    router.register_handler(move |request| count_storage.clone().serve_byte_count(request));
    router.register_handler(
        move |Request {
                  header: ReadBatchHeader { stream, sequence },
                  ..
              }| {
            let storage = header_storage.clone();
            async move { storage.read_header(stream, sequence).await }
        },
    );
}

/// Returns the longest known saved prefix of `stream`, as its batch count and totals.
pub(super) fn find_saved_totals(
    state: &ClusterState,
    inventories: &NodeInventories,
    stream: StreamId,
) -> (u64, StreamTotals) {
    let committed = &state.streams.streams[&stream].saved_prefix;
    let inventories = inventories
        .values()
        .filter_map(|inventory| inventory.log.streams.get(&stream));
    let longest = inventories
        .filter(|inventory| inventory.saved_count > committed.batch_count)
        .max_by_key(|inventory| inventory.saved_count);
    longest.map_or((committed.batch_count, committed.totals.clone()), |inventory| {
        (inventory.saved_count, inventory.saved_totals.clone())
    })
}

/// Returns whether the batches of `stream` between `previous` and `next` may have reported a loss. `None` stands for
/// the start or the end of the stream.
fn has_lost_marks(
    state: &ClusterState,
    inventories: &NodeInventories,
    stream: StreamId,
    previous: Option<&BatchHeader>,
    next: Option<&BatchHeader>,
) -> bool {
    let entry = &state.streams.streams[&stream];
    // A stream continues the counters of the tap's previous one, unless either is a supplement.
    let earlier = state
        .streams
        .list_streams(stream.tap)
        .filter(|(id, other)| *id < stream && ![entry.kind, other.kind].contains(&StreamKind::Supplement));
    let initial = earlier.last().map(|(_, other)| other.saved_prefix.cumulative_quality);
    let mut expected = previous
        .map(|header| header.cumulative_quality)
        .or(initial)
        .unwrap_or_default();
    let copies = inventories
        .values()
        .filter_map(|inventory| inventory.log.streams.get(&stream));
    let longest = copies
        .filter(|copy| copy.saved_count > entry.saved_prefix.batch_count)
        .max_by_key(|copy| copy.saved_count);
    let mut actual = longest.map_or(entry.saved_prefix.cumulative_quality, |copy| copy.saved_quality);
    if let Some(next) = next {
        next.quality.iter().for_each(|dated| expected += dated.quality);
        actual = next.cumulative_quality;
    }
    actual.to_losses() != expected.to_losses()
}

/// Returns the header that a batch without content would have at the end of `prefix`.
fn create_empty_header(prefix: &SavedPrefix) -> BatchHeader {
    BatchHeader {
        watermark_ms: prefix.watermark_ms,
        cumulative_quality: prefix.cumulative_quality,
        totals: prefix.totals.clone(),
        ..BatchHeader::default()
    }
}

/// The blocks of a stream that the reports keep without reading them again.
struct CountedInput {
    /// The first `batch_count` batches lack no record before this time.
    until_ms: u64,
    batch_count: u64,
    /// The plan has waited for the tap from this time on, so later batches have only late records up to `until_ms`.
    awaited_from_ms: u64,
}

/// Consecutive lost batches.
struct LostRange {
    sequences: Range<u64>,
    /// The header of the preceding batch, or the default if that is unknown.
    previous: BatchHeader,
    /// Upper bounds of the totals after the last lost batch.
    totals: StreamTotals,
    /// A bound on the times of the marks that the batches had, or 0 if they had none.
    marked_until_ms: u64,
}

impl LostRange {
    /// Returns the event times at which the reports may lack marks of these batches. Their own times are lost.
    fn get_marked_time_ms(&self, counted: &CountedInput) -> Range<u64> {
        self.previous
            .watermark_ms
            .max(counted.until_ms)
            .min(self.marked_until_ms)..self.marked_until_ms
    }

    /// Returns the event times at which the reports may lack records of these batches.
    fn get_missing_time_ms(&self, counted: &CountedInput) -> Range<u64> {
        let before = &self.previous.totals;
        let after = &self.totals;
        if after.byte_count == before.byte_count {
            return 0..0;
        }
        let on_time_ms = self.previous.watermark_ms.max(after.time_ms.start);
        let is_awaited = on_time_ms >= counted.awaited_from_ms;
        let mut start_ms = on_time_ms.max(if is_awaited { counted.until_ms } else { 0 });
        if after.late_block_count > before.late_block_count {
            // Lateness is relative to the end of the stream at each block, so only earlier batches bound it.
            let late_ms = before.time_ms.end.saturating_sub(after.max_lateness_ms);
            start_ms = start_ms.min(late_ms.max(after.time_ms.start));
        }
        let is_counted = self.sequences.end <= counted.batch_count;
        start_ms.max(if is_counted { counted.until_ms } else { 0 })..after.time_ms.end
    }
}

/// `is_frozen`: the published hours stay as they are, instead of being recomputed from the checkpoint at `start_ms`.
fn find_counted_input(state: &ClusterState, stream: StreamId, start_ms: u64, is_frozen: bool) -> CountedInput {
    let processing = &state.processing;
    let tap = &state.streams.taps[&stream.tap];
    let mut batch_count = processing.live.checkpoints[&start_ms]
        .position
        .get(&stream)
        .map_or(0, |read| read.batch_count);
    let frozen_until_ms = if is_frozen {
        state.archive.published_until_ms
    } else {
        processing.released.frozen_until_ms
    };
    if is_frozen {
        let read_count = processing.get_published_batch_count(stream);
        batch_count = if frozen_until_ms >= start_ms {
            read_count
        } else {
            read_count.min(batch_count)
        };
    }
    let batch_count = processing
        .get_uncounted_sequences(stream)
        .iter()
        .take(1)
        .fold(batch_count, u64::min);
    let awaited_from_ms = tap
        .get_retirement_ms()
        .map_or(tap.changes.last().map_or(0, |change| change.time_ms), |_| u64::MAX);
    CountedInput {
        until_ms: start_ms.max(frozen_until_ms),
        batch_count,
        awaited_from_ms,
    }
}

/// Returns the event times at which the published hours are known to have every record of the batches `sequences`.
///
/// A block of a planned batch in a published hour is either counted there or queued as a late block. The running totals
/// cannot show this, since they do not say which batches had the late blocks.
fn find_published_times_ms(state: &ClusterState, stream: StreamId, sequences: &Range<u64>) -> SequenceSet {
    let processing = &state.processing;
    if sequences.end > processing.get_planned_batch_count(stream) {
        return SequenceSet::default();
    }
    let sequences = SequenceSet::from(sequences.clone());
    let uncounted_ms: SequenceSet = processing
        .list_uncounted_blocks()
        .filter(|late| late.blocks.stream == stream && !late.blocks.sequences.is_disjoint(&sequences))
        .map(|late| late.slices_ms.clone())
        .collect();
    let until_ms = processing
        .republished_from_ms
        .unwrap_or(state.archive.published_until_ms);
    SequenceSet::from(0..until_ms).difference(&uncounted_ms)
}

/// Returns the event times at which a release of the batches `sequences` could remove records from the reports.
pub(crate) fn find_uncounted_times_ms(
    state: &ClusterState,
    inventories: &NodeInventories,
    stream: StreamId,
    sequences: &Range<u64>,
) -> SequenceSet {
    let (batch_count, totals) = find_saved_totals(state, inventories, stream);
    let time_ms = if batch_count < sequences.end {
        0..u64::MAX
    } else {
        totals.time_ms
    };
    SequenceSet::from(time_ms).difference(&find_published_times_ms(state, stream, sequences))
}

/// Returns the ranges in which the batches `needed` are described.
fn divide_lost_batches(state: &ClusterState, stream: StreamId, mut needed: SequenceSet) -> Vec<Range<u64>> {
    if let Some(range) = needed.ranges().get(MAX_RANGE_COUNT) {
        needed.insert_range(range.start..needed.get_bounds().end);
    }
    // The published hours are known to have the late records only of planned batches.
    let planned = needed.take_before(state.find_planned_prefix(stream).map_or(0, |prefix| prefix.batch_count));
    [planned.ranges(), needed.ranges()].concat()
}

impl Storage {
    /// Returns one note for each range of time that may lack records of the batches `lost`, or one without a time.
    pub(super) async fn describe_lost_batches(
        &self,
        state: &ClusterState,
        inventories: &NodeInventories,
        stream: StreamId,
        lost: &SequenceSet,
        start_ms: u64,
        is_frozen: bool,
    ) -> Result<Vec<ReportedLoss>> {
        let checkpoint = &state.processing.live.checkpoints[&start_ms];
        let mut counted = find_counted_input(state, stream, start_ms, is_frozen);
        // A tap that was retired has late blocks that are ahead of its own watermark, and so has a supplement.
        if state.streams.streams[&stream].kind == StreamKind::Supplement
            || !lost.is_disjoint(&state.processing.get_uncounted_sequences(stream))
        {
            counted.awaited_from_ms = u64::MAX;
        }
        let uncounted = checkpoint
            .get_needed_sequences(stream)
            .union(&(counted.batch_count..u64::MAX).into());
        let parts = divide_lost_batches(state, stream, lost.intersection(&uncounted));
        let ranges = parts
            .iter()
            .map(|range| self.read_lost_range(state, inventories, stream, range));
        let ranges = try_join_all(ranges).await?;
        let mut times_ms = SequenceSet::default();
        for (range, sequences) in ranges.iter().zip(&parts) {
            let mut missing_ms = SequenceSet::from(range.get_missing_time_ms(&counted))
                .difference(&range.totals.gaps_ms)
                .union(&range.get_marked_time_ms(&counted).into());
            if range.marked_until_ms > 0 {
                let announced_ms = state.streams.streams[&stream].announced_marks.find_marked_ms(sequences);
                // An announcement needs cluster version 4 and a leader. Without one, the marks can precede the watermark.
                if announced_ms.is_empty() {
                    let start_ms = range.totals.time_ms.start.max(state.archive.published_until_ms);
                    missing_ms.insert_range(start_ms..range.previous.watermark_ms.min(range.totals.time_ms.end));
                }
                missing_ms = missing_ms.union(&announced_ms);
            }
            times_ms = times_ms.union(&missing_ms.difference(&find_published_times_ms(state, stream, sequences)));
        }

        let (batch_count, totals) = find_saved_totals(state, inventories, stream);
        let position = checkpoint.position.get(&stream).cloned().unwrap_or_default();
        let byte_count = totals.byte_count.saturating_sub(
            self.count_kept_bytes(inventories, stream, position, batch_count, start_ms)
                .await?,
        );
        let mut text = format!(
            "{} of batches {:?} of tap {:?} (stream {}) are lost, with {}{byte_count} bytes",
            lost.len(),
            lost.get_bounds(),
            state.streams.taps[&stream.tap].name,
            stream.epoch,
            if batch_count < lost.get_bounds().end {
                "at least "
            } else {
                ""
            },
        );
        if is_frozen && start_ms.max(totals.time_ms.start) < state.archive.published_until_ms {
            text += ", less what the published hours have counted";
        }
        let create_note = |time_ms: Range<u64>| {
            let period = format!(
                "; records between {} and {} may be missing",
                format_time(time_ms.start),
                format_time(time_ms.end)
            );
            ReportedLoss {
                taps: vec![stream.tap],
                text: text.clone() + if time_ms.is_empty() { "" } else { &period },
                time_ms,
            }
        };
        Ok(times_ms
            .ranges()
            .iter()
            .cloned()
            .chain(times_ms.is_empty().then_some(0..0))
            .map(create_note)
            .collect())
    }

    async fn read_lost_range(
        &self,
        state: &ClusterState,
        inventories: &NodeInventories,
        stream: StreamId,
        sequences: &Range<u64>,
    ) -> Result<LostRange> {
        let find_prefix =
            |batch_count| (state.find_planned_prefix(stream)).filter(|prefix| prefix.batch_count == batch_count);
        let previous = match sequences.start.checked_sub(1) {
            Some(sequence) => self
                .fetch_header(inventories, stream, sequence)
                .await?
                .or_else(|| find_prefix(sequences.start).map(create_empty_header))
                .unwrap_or_default(),
            None => BatchHeader::default(),
        };
        let (batch_count, mut totals) = find_saved_totals(state, inventories, stream);
        let next = self.fetch_header(inventories, stream, sequences.end).await?;
        // Marks are near the records around them, but a live stream's last ones can follow a long silence.
        let is_live = state.streams.streams[&stream].kind == StreamKind::Live;
        let is_bounded = !is_live || next.is_some();
        let next = next.or_else(|| find_prefix(sequences.end).map(create_empty_header));
        let known = Some(&previous).filter(|previous| **previous != BatchHeader::default());
        let has_marks = has_lost_marks(state, inventories, stream, known, next.as_ref());
        if let Some(next) = next {
            totals = next.totals;
            totals.byte_count -= next
                .blocks
                .iter()
                .map(|block| block.counters.bytes)
                .sum::<u128>()
                .min(totals.byte_count);
            let late_block_count = next.blocks.iter().filter(|block| block.is_late).count() as u64;
            totals.late_block_count = totals.late_block_count.saturating_sub(late_block_count);
        } else if batch_count < sequences.end && is_live {
            // Nothing is known about the last batches. Those of files are sent again.
            (totals.byte_count, totals.time_ms.end) = (u128::MAX, self.environment.host.get_wall_time_ms());
            totals.late_block_count += u64::from(totals.late_block_count > 0);
            totals.gaps_ms = SequenceSet::default();
        }
        Ok(LostRange {
            sequences: sequences.clone(),
            marked_until_ms: match has_marks {
                false => 0,
                true if is_bounded && totals.time_ms.end > previous.watermark_ms => totals.time_ms.end,
                true => self.environment.host.get_wall_time_ms(),
            },
            previous,
            totals,
        })
    }

    /// Returns `None` if neither a node nor the object store has the batch.
    async fn fetch_header(
        &self,
        inventories: &NodeInventories,
        stream: StreamId,
        sequence: u64,
    ) -> Result<Option<BatchHeader>> {
        let holder = inventories.iter().find(|(_, inventory)| {
            inventory
                .log
                .streams
                .get(&stream)
                .is_some_and(|inventory| inventory.held.contains(sequence))
        });
        let Some((&node, _)) = holder else {
            // Without the header, the marks are wider.
            let header = tokio::time::timeout(STORE_TIMEOUT, self.find_stored_header(stream, sequence)).await;
            return Ok(header.ok().and_then(Result::ok).flatten());
        };
        Ok(Some(
            self.call_node(node, &ReadBatchHeader { stream, sequence }, Vec::new())
                .await?
                .0,
        ))
    }

    /// Returns the bytes of the first `batch_count` batches that are before `position` or still stored.
    async fn count_kept_bytes(
        &self,
        inventories: &NodeInventories,
        stream: StreamId,
        position: StreamPosition,
        batch_count: u64,
        start_ms: u64,
    ) -> Result<u128> {
        let mut byte_count = position.consumed_bytes;
        for (mut uncounted, from_ms) in [
            (position.remaining, start_ms),
            ((position.batch_count..batch_count).into(), 0),
        ] {
            for (&node, inventory) in inventories {
                let held = inventory
                    .log
                    .streams
                    .get(&stream)
                    .map(|inventory| inventory.held.intersection(&uncounted));
                let Some(sequences) = held.filter(|sequences| !sequences.is_empty()) else {
                    continue;
                };
                uncounted = uncounted.difference(&sequences);
                let request = CountBytes(BlockSelection {
                    stream,
                    sequences,
                    time_ms: from_ms..u64::MAX,
                });
                byte_count += self.call_node(node, &request, Vec::new()).await?.0;
            }
            let stored = uncounted.intersection(&self.control.get_state().get_stored_sequences(stream));
            let count_bytes = |_, header: &BatchHeader| {
                let blocks = header.blocks.iter().filter(|block| block.slice_start_ms >= from_ms);
                vec![blocks.map(|block| block.counters.bytes).sum::<u128>()]
            };
            // Without these, the note overstates the loss.
            let counts = tokio::time::timeout(STORE_TIMEOUT, self.list_stored_rows(stream, &stored, None, count_bytes));
            byte_count += counts.await.into_iter().flatten().flatten().sum::<u128>();
        }
        Ok(byte_count)
    }

    async fn serve_byte_count(self, request: Request<CountBytes>) -> Result<u128> {
        let CountBytes(BlockSelection {
            stream,
            mut sequences,
            time_ms,
        }) = request.header;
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
    use splitpath_state::Command;
    use splitpath_state::processing::LateBlocks;
    use splitpath_state::processing::testing::{STREAM, StateFixture};
    use splitpath_state::streams::StreamsCommand;

    #[test]
    fn lost_batches_are_divided_at_last_planned_prefix() {
        let mut fixture = StateFixture::default();
        for version in [3, 4] {
            fixture.apply_command(Command::RaiseClusterVersion(version)).unwrap();
        }
        fixture.state.archive.published_until_ms = 100;
        fixture.state.processing.planned_batch_counts.insert(STREAM, 6);
        for batch_count in [3, 5, 8, 12] {
            let prefix = SavedPrefix {
                batch_count,
                ..SavedPrefix::default()
            };
            let command = StreamsCommand::ExtendSavedPrefixes([(STREAM, prefix)].into());
            fixture.apply_command(Command::Streams(command)).unwrap();
        }
        let state = &fixture.state;
        let parts = divide_lost_batches(state, STREAM, [0..1, 2..9, 10..12].into_iter().collect());
        assert_eq!(parts, [0..1, 2..5, 5..9, 10..12]);
        let is_published = |part| find_published_times_ms(state, STREAM, part).contains(99);
        assert_eq!(
            Vec::from_iter(parts.iter().map(is_published)),
            [true, true, false, false]
        );

        let scattered = (0..40).map(|index| 2 * index..2 * index + 1).collect();
        let parts = divide_lost_batches(state, STREAM, scattered);
        assert_eq!(parts[MAX_RANGE_COUNT - 1..], [62..63, 64..79]);
    }

    #[test]
    fn published_times_exclude_unplanned_batches_queued_blocks_and_uncorrected_hours() {
        let stream = StreamId { tap: 0, epoch: 0 };
        let mut state = ClusterState::default();
        state.archive.published_until_ms = 100;
        state.processing.planned_batch_counts.insert(stream, 7);
        state.processing.late_blocks = vec![LateBlocks {
            intervals_ms: None,
            blocks: BlockSelection {
                stream,
                sequences: (5..6).into(),
                time_ms: 0..100,
            },
            slices_ms: 20..30,
            is_expired: false,
            withheld_hour_ms: None,
            queued_at_ms: 0..=0,
        }]
        .into();
        assert_eq!(find_published_times_ms(&state, stream, &(0..5)), (0..100).into());
        assert_eq!(
            find_published_times_ms(&state, stream, &(0..7)).ranges(),
            [0..20, 30..100]
        );
        assert!(find_published_times_ms(&state, stream, &(0..8)).is_empty());
        state.processing.republished_from_ms = Some(50);
        assert_eq!(find_published_times_ms(&state, stream, &(0..5)), (0..50).into());
    }

    #[test]
    fn missing_time_covers_only_what_the_lost_batches_can_hold() {
        let before = StreamTotals {
            byte_count: 5,
            time_ms: 10..60,
            late_block_count: 1,
            max_lateness_ms: 40,
            ..StreamTotals::default()
        };
        let previous = BatchHeader {
            watermark_ms: 50,
            totals: before.clone(),
            ..BatchHeader::default()
        };
        let get_time_ms = |byte_count, late_block_count, batch_count, awaited_from_ms| {
            let totals = StreamTotals {
                byte_count,
                time_ms: 10..90,
                late_block_count,
                ..before.clone()
            };
            let range = LostRange {
                sequences: 3..7,
                marked_until_ms: 0,
                previous: previous.clone(),
                totals,
            };
            range.get_missing_time_ms(&CountedInput {
                until_ms: 70,
                batch_count,
                awaited_from_ms,
            })
        };
        assert_eq!(get_time_ms(5, 1, 0, 0), 0..0);
        assert_eq!(get_time_ms(9, 1, 0, 0), 70..90);
        assert_eq!(get_time_ms(9, 1, 0, u64::MAX), 50..90);
        assert_eq!(get_time_ms(9, 2, 0, 0), 20..90);
        assert_eq!(get_time_ms(9, 2, 3, 0), 20..90);
        assert_eq!(get_time_ms(9, 2, 5, 0), 20..90);
        assert_eq!(get_time_ms(9, 2, 7, u64::MAX), 70..90);
    }
}
