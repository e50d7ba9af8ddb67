//! What the log knows in memory about its segments and streams.

use crate::BlockExpiry;
use crate::damage::DamagedBatches;
use crate::frame::{FrameBounds, LogEntry};
use crate::index::{SegmentIndex, SegmentSummary, StreamSummary};
use crate::inventory::StreamInventory;
use crate::segment::SegmentId;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{SavedPrefix, SequenceSet, StreamId};
use std::collections::{BTreeMap, BTreeSet};
use tokio::sync::watch;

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

    /// Removes the batches in `removed`, and returns whether the segment had any.
    fn remove_batches(&mut self, removed: &BTreeMap<StreamId, SequenceSet>) -> bool {
        let mut is_changed = false;
        let mut shrink_summary = |stream: &StreamId, summary: &mut StreamSummary| {
            if let Some(sequences) = removed
                .get(stream)
                .filter(|sequences| !summary.held.is_disjoint(sequences))
            {
                summary.held = summary.held.difference(sequences);
                is_changed = true;
            }
        };
        match self {
            Self::IndexInMemory(index) => index
                .summary
                .streams
                .iter_mut()
                .for_each(|entry| shrink_summary(entry.0, entry.1)),
            Self::IndexOnDisk { streams, .. } => streams
                .iter_mut()
                .for_each(|(stream, summary)| shrink_summary(stream, summary)),
        }
        is_changed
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
    pub segments: BTreeMap<SegmentId, Segment>,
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
    pub fn limit_block_count(&self, stream: StreamId, sequences: &SequenceSet, max_block_count: u64) -> SequenceSet {
        let summaries = self
            .segments
            .values()
            .flat_map(Segment::list_streams)
            .filter(|(other, _)| **other == stream);
        let mut block_counts = BTreeMap::<u64, u64>::new();
        for (_, summary) in summaries {
            if let Some(first_sequence) = summary.held.intersection(sequences).iter().next() {
                *block_counts.entry(first_sequence).or_default() += summary.block_count;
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

    /// Removes the batches in `removed`, and the streams that it covers completely.
    pub fn remove_batches(&mut self, removed: &BTreeMap<StreamId, SequenceSet>) {
        let segments = self.segments.iter_mut();
        self.shrunk_segments
            .extend(segments.filter_map(|(id, segment)| segment.remove_batches(removed).then_some(*id)));
        self.recompute_streams();
        self.damaged_batches
            .retain(|(stream, sequence), _| removed.get(stream).is_none_or(|removed| !removed.contains(*sequence)));
        self.streams
            .retain(|stream, _| removed.get(stream).is_none_or(|sequences| sequences.len() < u64::MAX));
    }

    /// Removes a segment whose batches are all expired or moved.
    pub fn remove_segment(&mut self, id: SegmentId) {
        self.segments.remove(&id);
        self.shrunk_segments.remove(&id);
        self.partly_expired_segments.remove(&id);
        self.unreadable_segments.remove(&id);
        self.recompute_streams();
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
        id.with_schema(|| index.add_frame(entry, bounds));
        match entry {
            LogEntry::SavedPrefix { stream, prefix } => self.add_stored_prefix(id, *stream, prefix),
            &LogEntry::Batch { stream, sequence, .. } => {
                let state = self.streams.entry(stream).or_default();
                if sequence != state.held.get_bounds().end || sequence < state.saved_prefix.batch_count {
                    self.changes.send_replace(());
                }
                state.held.insert_range(sequence..sequence + 1);
            }
        }
    }

    /// Recomputes the held batches from the segments.
    pub fn recompute_streams(&mut self) {
        let mut previously_held = BTreeMap::new();
        for (stream, state) in &mut self.streams {
            previously_held.insert(*stream, std::mem::take(&mut state.held));
        }
        for (stream, summary) in self
            .segments
            .values()
            .flat_map(Segment::list_streams)
            .filter(|entry| !entry.1.held.is_empty())
        {
            let state = self.streams.entry(*stream).or_default();
            summary
                .held
                .ranges()
                .iter()
                .for_each(|range| state.held.insert_range(range.clone()));
        }
        for (stream, state) in &mut self.streams {
            let lost = previously_held
                .get(stream)
                .map(|held| held.difference(&state.held))
                .unwrap_or_default();
            state.lost_until = state.lost_until.max(lost.get_bounds().end);
        }
        self.changes.send_replace(());
    }
}
