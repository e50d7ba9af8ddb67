//! Joins one slice, in bands of partitions that the threads take in turn.

use crate::accumulator::Accumulator;
use crate::band_join::BandJoin;
use crate::flow_id::FlowIdentifier;
use crate::frame::IndexedFrame;
use crate::grouping::FingerprintColumn;
use crate::head_volumes::MeasuredHeads;
use crate::key::PARTITIONS_PER_GROUP;
use crate::key_join::KeyJoin;
use crate::label::Labeller;
use crate::live_flows::FlowRun;
use crate::parallel::map_in_parallel;
use crate::summary::OriginTable;
use crate::tile_join::{Tile, TileJoin, TileOutput};
use splitpath_record::{JoinSettings, PARTITION_COUNT};
use std::collections::BTreeMap;
use std::ops::Range;

pub(crate) const MAX_TILE_ENTRY_COUNT: usize = 8192;
/// Each tile of a band has its own builders of runs, which the next band reuses.
const MAX_BAND_TILE_COUNT: usize = 16;
/// The number of split flows per slice and link from which clock offsets are estimated.
const CLOCK_SAMPLES_PER_LINK: usize = 256;

/// The input of the join of one slice.
pub(crate) struct SliceJoin<'a> {
    pub settings: JoinSettings,
    pub slice_ms: Range<u64>,
    /// The slice, and then its lookahead. Their names are resolved.
    pub frames: &'a [IndexedFrame],
    pub measured_heads: &'a MeasuredHeads,
    pub live_flows: &'a BTreeMap<u16, Vec<FlowRun>>,
    pub identifier: &'a FlowIdentifier,
}

impl SliceJoin<'_> {
    /// Counts the slice in `accumulator`, with a thread for each of `labellers`. Returns each tile's group and output.
    pub fn join_tiles(&self, labellers: &mut [Labeller], accumulator: &mut Accumulator) -> Vec<(u16, TileOutput)> {
        let mut has_stated_networks = self.frames.iter().any(|frame| frame.has_remote_as);
        let origins = OriginTable::new(self.frames, |tap, attributes| {
            has_stated_networks |= attributes.remote_as != 0;
            let half_match =
                labellers[0].match_half(attributes.protocol, attributes.app_protocol, attributes.content_type);
            (half_match, accumulator.find_row((tap, attributes.direction)))
        });
        let decoders = origins.create_decoders();
        let slice_frames = &self.frames[..self
            .frames
            .partition_point(|frame| frame.slice_start_ms < self.slice_ms.end)];
        let entry_count = slice_frames.iter().map(IndexedFrame::entry_count).sum();
        let tiles = self.list_tiles(slice_frames, entry_count);
        let max_split_flow_count = (CLOCK_SAMPLES_PER_LINK * accumulator.link_count()).div_ceil(tiles.len());
        let matrices = accumulator.get_matrices(labellers.len().min(tiles.len()));
        let create_thread_state = |(labeller, cells)| {
            let key_join = KeyJoin {
                settings: self.settings,
                slice_ms: self.slice_ms.clone(),
                lookahead_end_ms: self.slice_ms.end + self.settings.get_lookahead_ms(),
                measured_heads: self.measured_heads,
                identifier: self.identifier,
                labeller,
                cells,
                new_runs: Vec::new(),
                tile_index: 0,
            };
            key_join.cells.sparse.set_stated_networks(has_stated_networks);
            BandJoin::new(TileJoin::new(key_join, &decoders, max_split_flow_count))
        };
        let mut states: Vec<_> = labellers.iter_mut().zip(matrices).map(create_thread_state).collect();
        let band_count = entry_count
            .div_ceil(MAX_TILE_ENTRY_COUNT)
            .max(tiles.len().div_ceil(MAX_BAND_TILE_COUNT))
            .next_multiple_of(states.len())
            .min(tiles.len());
        let get_band = |index| &tiles[index * tiles.len() / band_count..(index + 1) * tiles.len() / band_count];
        let outputs = map_in_parallel(&mut states, (0..band_count).map(get_band), BandJoin::join_band);
        outputs.into_iter().flatten().collect()
    }

    /// Returns each tile that has some of the `entry_count` entries of `slice_frames`. All tiles have one width: a
    /// power of two, at most a group.
    fn list_tiles(&self, slice_frames: &[IndexedFrame], entry_count: usize) -> Vec<Tile<'_>> {
        let partition_count = slice_frames
            .iter()
            .map(|frame| frame.owned_partitions.len())
            .max()
            .unwrap_or_default();
        let width_log2 = (MAX_TILE_ENTRY_COUNT * partition_count / entry_count)
            .clamp(1, PARTITIONS_PER_GROUP.into())
            .ilog2();
        let create_tile = |index: u16| Tile {
            partitions: index << width_log2..(index + 1) << width_log2,
            slice_columns: Vec::new(),
            lookahead_columns: Vec::new(),
            runs: &[],
        };
        let mut tiles = Vec::from_iter((0..PARTITION_COUNT >> width_log2).map(create_tile));
        for (source_index, frame) in (0..).zip(self.frames) {
            let is_lookahead = frame.slice_start_ms >= self.slice_ms.end;
            let adjacent_partitions = frame
                .partitions
                .chunk_by(|left, right| (left.0 ^ right.0) >> width_log2 == 0 && left.1.end == right.1.start);
            for partitions in adjacent_partitions {
                let tile = &mut tiles[usize::from(partitions[0].0 >> width_log2)];
                let columns = match is_lookahead {
                    true if tile.slice_columns.is_empty() => continue,
                    true => &mut tile.lookahead_columns,
                    false => &mut tile.slice_columns,
                };
                if columns.is_empty() {
                    columns.reserve(
                        slice_frames
                            .len()
                            .min(2 * (entry_count << width_log2) / partition_count),
                    );
                }
                let entries = partitions[0].1.start as usize..partitions[partitions.len() - 1].1.end as usize;
                columns.push(FingerprintColumn {
                    source_index,
                    first_item_index: entries.start as u32,
                    fingerprints: &frame.fingerprints[entries.clone()],
                    locations: &frame.entry_locations[entries],
                    encoded: &frame.encoded,
                });
            }
        }
        tiles.retain(|tile| !tile.slice_columns.is_empty());
        for tile in &mut tiles {
            let group = tile.partitions.start / PARTITIONS_PER_GROUP;
            tile.runs = self.live_flows.get(&group).map_or(&[], Vec::as_slice);
        }
        tiles
    }
}
