//! Joins one slice, in tiles of partitions that the threads take in turn.

use crate::accumulator::Accumulator;
use crate::frame::IndexedFrame;
use crate::grouping::FingerprintColumn;
use crate::head_volumes::MeasuredHeads;
use crate::key::PARTITIONS_PER_GROUP;
use crate::key_join::KeyJoin;
use crate::label::Labeller;
use crate::live_flows::{FlowRun, RunBuilder};
use crate::parallel::map_in_parallel;
use crate::summary::OriginTable;
use crate::tile_join::{TileBuffers, TileJoin, TileOutput};
use splitpath_record::{JoinSettings, PARTITION_COUNT};
use std::collections::BTreeMap;
use std::ops::Range;

pub(crate) const MAX_TILE_ENTRY_COUNT: usize = 8192;
/// The number of split flows per slice and link from which clock offsets are estimated.
const CLOCK_SAMPLES_PER_LINK: usize = 256;

/// The input of the join of one slice.
pub(crate) struct SliceJoin<'a> {
    pub settings: JoinSettings,
    pub hash_seed: u64,
    pub slice_ms: Range<u64>,
    /// The slice, and then its lookahead. Their names are resolved.
    pub frames: &'a [IndexedFrame],
    pub measured_heads: &'a MeasuredHeads,
    pub live_flows: &'a BTreeMap<u16, Vec<FlowRun>>,
}

impl SliceJoin<'_> {
    /// Counts the slice in `accumulator`, with a thread for each of `labellers`. Returns each tile's group and output.
    pub fn join_tiles(&self, labellers: &mut [Labeller], accumulator: &mut Accumulator) -> Vec<(u16, TileOutput)> {
        let origins = OriginTable::new(self.frames, |tap, attributes| {
            let half_match =
                labellers[0].match_half(attributes.protocol, attributes.app_protocol, attributes.content_type);
            (half_match, accumulator.find_row((tap, attributes.direction)))
        });
        let (decoders, tiles) = (origins.create_decoders(self.hash_seed), self.list_tiles());
        let max_split_flow_count = (CLOCK_SAMPLES_PER_LINK * accumulator.link_count()).div_ceil(tiles.len());
        let matrices = accumulator.get_matrices(labellers.len().min(tiles.len()));
        let create_thread_state = |(labeller, cells)| {
            let key_join = KeyJoin {
                settings: self.settings,
                slice_ms: self.slice_ms.clone(),
                lookahead_end_ms: self.slice_ms.end + self.settings.get_lookahead_ms(),
                measured_heads: self.measured_heads,
                labeller,
                cells,
                new_runs: [self.slice_ms.start; _].map(RunBuilder::new),
            };
            (
                TileJoin::new(key_join, self.frames, &decoders, max_split_flow_count),
                TileBuffers::default(),
            )
        };
        let mut states: Vec<_> = labellers.iter_mut().zip(matrices).map(create_thread_state).collect();
        map_in_parallel(
            &mut states,
            tiles.into_iter(),
            |(tile_join, buffers), (partitions, columns)| {
                let group = partitions.start / PARTITIONS_PER_GROUP;
                let runs = self.live_flows.get(&group).map_or(&[][..], Vec::as_slice);
                (group, tile_join.join_tile(partitions, &columns, runs, buffers))
            },
        )
    }

    /// Returns the partitions and columns of each tile that has entries in the slice. All tiles have one width: a power
    /// of two, at most a group.
    fn list_tiles(&self) -> Vec<(Range<u16>, Vec<FingerprintColumn<'_>>)> {
        let frames = || {
            self.frames
                .iter()
                .take_while(|frame| frame.slice_start_ms < self.slice_ms.end)
        };
        let entry_count: usize = frames().map(IndexedFrame::entry_count).sum();
        let partition_count = frames()
            .map(|frame| frame.owned_partitions.len())
            .max()
            .unwrap_or_default();
        let width_log2 = (MAX_TILE_ENTRY_COUNT * partition_count / entry_count)
            .clamp(1, PARTITIONS_PER_GROUP.into())
            .ilog2();
        let mut tile_columns = vec![Vec::new(); usize::from(PARTITION_COUNT >> width_log2)];
        for (source_index, frame) in (0..).zip(self.frames) {
            let is_lookahead = frame.slice_start_ms >= self.slice_ms.end;
            let adjacent_partitions = frame
                .partitions
                .chunk_by(|left, right| (left.0 ^ right.0) >> width_log2 == 0 && left.1.end == right.1.start);
            for partitions in adjacent_partitions {
                let columns = &mut tile_columns[usize::from(partitions[0].0 >> width_log2)];
                if columns.is_empty() {
                    if is_lookahead {
                        continue;
                    }
                    columns.reserve(self.frames.len().min(2 * (entry_count << width_log2) / partition_count));
                }
                let entries = partitions[0].1.start as usize..partitions[partitions.len() - 1].1.end as usize;
                columns.push(FingerprintColumn::new(source_index, &frame.fingerprints, entries));
            }
        }
        let tiles = (0..).zip(tile_columns).filter(|(_, columns)| !columns.is_empty());
        tiles
            .map(|(index, columns)| (index << width_log2..(index + 1) << width_log2, columns))
            .collect()
    }
}
