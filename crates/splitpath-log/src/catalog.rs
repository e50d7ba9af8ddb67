//! What the log knows in memory about its segments and streams.

use crate::BlockExpiry;
use crate::damage::DamagedBatches;
use crate::frame::{FrameBounds, LogEntry};
use crate::index::{SegmentIndex, SegmentSummary, StreamSummary};
use crate::inventory::StreamInventory;
use crate::segment::SegmentId;
use crate::sequence_index::SequenceIndex;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{SavedPrefix, SequenceSet, StreamId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tokio::sync::watch;

/// The number of segments that an expiry changes while it holds the locks of the log.
pub(crate) const SEGMENTS_PER_LOCK: usize = 512;

pub(crate) enum Segment {
    /// The active segment, or one whose index file could not be written.
    IndexInMemory(Box<SegmentIndex>),
    IndexOnDisk {
        length: u64,
        index_bytes: u64,
        streams: Vec<(StreamId, StreamSummary)>,
    },
}

impl Segment {
    pub fn from_summary(summary: &SegmentSummary, index_bytes: u64) -> Self {
        Self::IndexOnDisk {
            length: summary.length,
            index_bytes,
            streams: summary.streams.clone().into_iter().collect(),
        }
    }

    /// Returns the end offset of the last synced frame.
    pub fn get_length(&self) -> u64 {
        match self {
            Self::IndexInMemory(index) => index.summary.length,
            Self::IndexOnDisk { length, .. } => *length,
        }
    }

    /// Returns the size of the segment's files.
    pub fn get_disk_bytes(&self) -> u64 {
        self.get_length()
            + if let Self::IndexOnDisk { index_bytes, .. } = self {
                *index_bytes
            } else {
                0
            }
    }

    pub fn list_held(&self) -> Vec<(StreamId, SequenceSet)> {
        let streams = self.list_streams().filter(|(_, summary)| !summary.held.is_empty());
        streams
            .map(|(stream, summary)| (*stream, summary.held.clone()))
            .collect()
    }

    pub fn has_batches(&self) -> bool {
        self.list_streams().any(|(_, summary)| !summary.held.is_empty())
    }

    pub fn find_stream(&self, stream: StreamId) -> Option<&StreamSummary> {
        let mut streams = self.list_streams();
        streams.find_map(|(other, summary)| (*other == stream).then_some(summary))
    }

    fn find_stream_mut(&mut self, stream: StreamId) -> Option<&mut StreamSummary> {
        match self {
            Self::IndexInMemory(index) => index.summary.streams.get_mut(&stream),
            Self::IndexOnDisk { streams, .. } => {
                (streams.iter_mut()).find_map(|(other, summary)| (*other == stream).then_some(summary))
            }
        }
    }

    pub fn list_streams(&self) -> impl Iterator<Item = (&StreamId, &StreamSummary)> {
        let (in_memory, on_disk) = match self {
            Self::IndexInMemory(index) => (Some(&index.summary.streams), &[][..]),
            Self::IndexOnDisk { streams, .. } => (None, &streams[..]),
        };
        in_memory
            .into_iter()
            .flatten()
            .chain(on_disk.iter().map(|(stream, summary)| (stream, summary)))
    }
}

#[derive(Default)]
pub(crate) struct StreamState {
    pub held: SequenceSet,
    pub saved_prefix: SavedPrefix,
    /// The batch count of the longest saved prefix on disk, and the newest segment that has it.
    pub stored_prefix: Option<(u64, SegmentId)>,
    /// The sequence after the last batch that has ceased to be held since the log was opened.
    pub lost_until: u64,
}

#[derive(Default)]
pub(crate) struct SegmentCatalog {
    segments: BTreeMap<SegmentId, Segment>,
    /// The held batches of `segments`.
    pub sequence_index: SequenceIndex,
    /// The size of the files of `segments`.
    pub disk_bytes: u64,
    /// Those of `segments` that hold no batch.
    pub empty_segments: BTreeSet<SegmentId>,
    pub streams: BTreeMap<StreamId, StreamState>,
    /// The segments with expired batches that have not been considered for deletion yet.
    pub shrunk_segments: BTreeSet<SegmentId>,
    /// The segments that keep expired batches on disk, because most of their content is retained.
    pub partly_expired_segments: BTreeSet<SegmentId>,
    /// The expired blocks whose segments were last added to `shrunk_segments`.
    pub expired_blocks: BTreeMap<StreamId, BlockExpiry>,
    /// The segments whose last scan had read errors.
    pub unreadable_segments: BTreeSet<SegmentId>,
    pub damaged_batches: DamagedBatches,
    /// How often each of `unreadable_segments` has been scanned again.
    pub rescan_counts: BTreeMap<SegmentId, u32>,
    /// See [`Log::subscribe`](crate::Log::subscribe).
    pub changes: watch::Sender<()>,
}

impl SegmentCatalog {
    pub fn get_segments(&self) -> &BTreeMap<SegmentId, Segment> {
        &self.segments
    }

    /// Returns those of `sequences` that segment `id` holds.
    pub fn find_held(&self, id: SegmentId, stream: StreamId, sequences: &SequenceSet) -> SequenceSet {
        let summary = self.segments[&id].find_stream(stream);
        summary.map_or_else(SequenceSet::default, |summary| summary.held.intersection(sequences))
    }

    pub fn describe_streams(&self) -> BTreeMap<StreamId, StreamInventory> {
        let describe_stream = |state: &StreamState| StreamInventory {
            held: state.held.clone(),
            late: SequenceSet::default(),
            saved_count: state.saved_prefix.batch_count,
            saved_watermark_ms: state.saved_prefix.watermark_ms,
            saved_totals: state.saved_prefix.totals.clone(),
            saved_quality: state.saved_prefix.cumulative_quality,
        };
        self.streams
            .iter()
            .map(|(stream, state)| (*stream, describe_stream(state)))
            .collect()
    }

    /// See [`Log::limit_block_count`](crate::Log::limit_block_count).
    pub fn limit_block_count(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: &Range<u64>,
        max_block_count: u64,
    ) -> SequenceSet {
        let mut block_counts = BTreeMap::<u64, u64>::new();
        let mut counted_segments = BTreeSet::new();
        let (mut previous_start, mut counted_block_count) = (0, 0);
        for (start, id) in self.sequence_index.list_entries(stream, sequences) {
            // The segments with the first batches before `start` are all counted.
            if std::mem::replace(&mut previous_start, start) != start
                && counted_block_count > max_block_count
                && block_counts.len() > 1
                && block_counts
                    .last_key_value()
                    .is_some_and(|(&sequence, _)| sequence < start)
            {
                break;
            }
            if counted_segments.insert(id)
                && let Some(first_sequence) = self.find_held(id, stream, sequences).iter().next()
                && let Some(summary) = self.segments[&id].find_stream(stream)
            {
                let block_count = summary.estimate_row_count(time_ms);
                *block_counts.entry(first_sequence).or_default() += block_count;
                counted_block_count += block_count;
            }
        }
        let mut total_count = 0;
        let excluded = block_counts.into_iter().enumerate().find(|&(index, (_, block_count))| {
            total_count += block_count;
            index > 0 && total_count > max_block_count
        });
        sequences.intersection(&(0..excluded.map_or(u64::MAX, |(_, (sequence, _))| sequence)).into())
    }

    pub fn is_held(&self, stream: StreamId, sequence: u64) -> bool {
        self.streams
            .get(&stream)
            .is_some_and(|state| state.held.contains(sequence))
    }

    /// Adopts `prefix` if it is longer than the known saved prefix of `stream`.
    pub fn extend_saved_prefix(&mut self, stream: StreamId, prefix: &SavedPrefix) {
        let state = self.streams.entry(stream).or_default();
        if prefix.batch_count <= state.saved_prefix.batch_count {
            return;
        }
        let previous = std::mem::replace(&mut state.saved_prefix, prefix.clone());
        if previous.watermark_ms / SLICE_MS != prefix.watermark_ms / SLICE_MS {
            self.changes.send_replace(());
        }
    }

    /// Adopts a `prefix` that segment `id` has on disk.
    pub fn add_stored_prefix(&mut self, id: SegmentId, stream: StreamId, prefix: &SavedPrefix) {
        self.extend_saved_prefix(stream, prefix);
        let state = self.streams.entry(stream).or_default();
        state.stored_prefix = state.stored_prefix.max(Some((prefix.batch_count, id)));
    }

    /// Removes the batches of `removed` from about [`SEGMENTS_PER_LOCK`] segments. Once none is held, it also removes
    /// the streams that `removed` covers completely, and returns true.
    pub fn remove_next_batches(&mut self, removed: &BTreeMap<StreamId, SequenceSet>) -> bool {
        let mut segment_count = 0;
        for (&stream, sequences) in removed {
            let held = self
                .streams
                .get(&stream)
                .map(|state| state.held.intersection(sequences));
            if let Some(held) = held.filter(|held| !held.is_empty()) {
                let sequences = self
                    .sequence_index
                    .limit_segment_count(stream, &held, SEGMENTS_PER_LOCK);
                segment_count += self.remove_batches(stream, &sequences);
                if segment_count >= SEGMENTS_PER_LOCK || sequences != held {
                    return false;
                }
            }
        }
        self.damaged_batches
            .retain(|(stream, sequence), _| removed.get(stream).is_none_or(|removed| !removed.contains(*sequence)));
        self.streams
            .retain(|stream, _| removed.get(stream).is_none_or(|sequences| sequences.len() < u64::MAX));
        self.changes.send_replace(());
        true
    }

    /// Removes the held `sequences` from all segments, and returns the number of visited segments.
    fn remove_batches(&mut self, stream: StreamId, sequences: &SequenceSet) -> usize {
        let ids = self.sequence_index.find_segments(stream, sequences);
        for &id in &ids {
            let segment = self
                .segments
                .get_mut(&id)
                .expect("the index has only existing segments");
            let summary = segment.find_stream_mut(stream);
            if let Some(summary) = summary.filter(|summary| !summary.held.is_disjoint(sequences)) {
                self.sequence_index.remove_batches(stream, &summary.held, id);
                summary.held = summary.held.difference(sequences);
                self.sequence_index.insert_batches(stream, &summary.held, id);
                self.shrunk_segments.insert(id);
                self.empty_segments.extend((!segment.has_batches()).then_some(id));
            }
        }
        self.record_lost_batches(stream, sequences);
        ids.len()
    }

    /// Records that no segment holds `sequences` any more.
    fn record_lost_batches(&mut self, stream: StreamId, sequences: &SequenceSet) {
        if let Some(state) = self.streams.get_mut(&stream).filter(|_| !sequences.is_empty()) {
            state.held = state.held.difference(sequences);
            state.lost_until = state.lost_until.max(sequences.get_bounds().end);
        }
    }

    /// Adds, replaces or, with `None`, removes segment `id`. The caller signals any change of the held batches.
    pub fn set_segment(&mut self, id: SegmentId, segment: Option<Segment>) {
        let previous = self.segments.remove(&id);
        self.disk_bytes -= previous.as_ref().map_or(0, Segment::get_disk_bytes);
        self.empty_segments.remove(&id);
        let previously_held = previous.as_ref().map(Segment::list_held).unwrap_or_default();
        for (stream, held) in &previously_held {
            self.sequence_index.remove_batches(*stream, held, id);
        }
        if let Some(segment) = segment {
            for (stream, held) in segment.list_held() {
                self.sequence_index.insert_batches(stream, &held, id);
                let state = self.streams.entry(stream).or_default();
                held.ranges()
                    .iter()
                    .for_each(|range| state.held.insert_range(range.clone()));
            }
            self.disk_bytes += segment.get_disk_bytes();
            self.empty_segments.extend((!segment.has_batches()).then_some(id));
            self.segments.insert(id, segment);
        }
        for (stream, mut lost) in previously_held {
            for other_id in self.sequence_index.find_segments(stream, &lost) {
                lost = lost.difference(&self.find_held(other_id, stream, &lost));
            }
            self.record_lost_batches(stream, &lost);
        }
    }

    /// Removes a segment whose batches are all expired or moved.
    pub fn remove_segment(&mut self, id: SegmentId) {
        self.set_segment(id, None);
        self.shrunk_segments.remove(&id);
        self.partly_expired_segments.remove(&id);
        self.unreadable_segments.remove(&id);
        self.changes.send_replace(());
    }

    /// Indexes a synced frame of the active segment.
    pub fn add_frame(&mut self, id: SegmentId, entry: &LogEntry, bounds: FrameBounds) {
        let segment = self
            .segments
            .entry(id)
            .or_insert_with(|| Segment::IndexInMemory(Box::default()));
        let Segment::IndexInMemory(index) = segment else {
            unreachable!("a sealed segment is never appended to")
        };
        self.disk_bytes += bounds.end - index.summary.length;
        id.with_schema(|| index.add_frame(entry, bounds));
        match entry {
            LogEntry::SavedPrefix { stream, prefix } => {
                self.empty_segments.extend((!segment.has_batches()).then_some(id));
                self.add_stored_prefix(id, *stream, prefix);
            }
            &LogEntry::Batch { stream, sequence, .. } => {
                self.empty_segments.remove(&id);
                self.sequence_index
                    .insert_batches(stream, &(sequence..sequence + 1).into(), id);
                let state = self.streams.entry(stream).or_default();
                if sequence != state.held.get_bounds().end || sequence < state.saved_prefix.batch_count {
                    self.changes.send_replace(());
                }
                state.held.insert_range(sequence..sequence + 1);
            }
        }
    }
}
