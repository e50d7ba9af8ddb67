//! Joins a *band*: adjacent tiles of one slice.
//!
//! Only the keys that occur more than once are joined tile by tile. The *unshared* entries follow frame by frame, while
//! they are still in the cache. Small tiles thus share their bursts.

use crate::entry::{FrameEntry, Shape};
use crate::grouping::{FingerprintColumn, PAIR_WEIGHT, SINGLE_WEIGHT, SetPattern, find_patterns, is_large_tile};
use crate::key::PARTITIONS_PER_GROUP;
use crate::key_join::KeyJoin;
use crate::pair_burst::{PairQueue, RecordPair};
use crate::run_builder::RunBuilder;
use crate::summary::RecordDecoder;
use crate::tile_join::{Tile, TileBuffers, TileJoin, TileOutput};
use splitpath_record::lanes::iter_bits;

/// A run typically gets one flow for this many entries of its tile.
const ENTRIES_PER_RESERVED_FLOW: usize = 4;

/// One tile's entries in a frame of the slice.
#[derive(Clone, Copy)]
struct GroupedColumn<'a> {
    column: FingerprintColumn<'a>,
    tile_index: u32,
    first_pattern_index: usize,
}

/// One thread's state for the bands of one slice.
#[repr(align(128))]
pub(crate) struct BandJoin<'a> {
    tile_join: TileJoin<'a>,
    tile_buffers: TileBuffers<'a>,
    columns_by_frame: Vec<Vec<GroupedColumn<'a>>>,
    /// See `Grouper::patterns`.
    patterns: Vec<SetPattern>,
}

impl<'a> BandJoin<'a> {
    pub fn new(tile_join: TileJoin<'a>) -> Self {
        Self {
            columns_by_frame: vec![Vec::new(); tile_join.slice_frame_count],
            tile_join,
            tile_buffers: TileBuffers::default(),
            patterns: Vec::new(),
        }
    }

    /// Returns the group and the output of each of `tiles`.
    pub fn join_band(&mut self, tiles: &[Tile<'a>]) -> Vec<(u16, TileOutput)> {
        let KeyJoin { new_runs, slice_ms, .. } = &mut self.tile_join.key_join;
        new_runs.resize_with(new_runs.len().max(tiles.len()), || {
            [slice_ms.start; _].map(RunBuilder::new)
        });
        self.patterns.clear();
        let outputs = Vec::from_iter((0..).zip(tiles).map(|(index, tile)| self.join_shared_keys(index, tile)));
        // `find_patterns` reads this far past a column.
        self.patterns.extend([0; u64::BITS as usize]);
        self.join_unshared_entries();
        let outputs = tiles.iter().zip(outputs).zip(&mut self.tile_join.key_join.new_runs);
        Vec::from_iter(outputs.map(|((tile, mut output), builders)| {
            let group = tile.partitions.start / PARTITIONS_PER_GROUP;
            output
                .new_runs
                .extend(builders.iter_mut().filter_map(|builder| builder.take_run(group)));
            (group, output)
        }))
    }

    fn join_shared_keys(&mut self, tile_index: u32, tile: &Tile<'a>) -> TileOutput {
        self.tile_join.key_join.tile_index = tile_index;
        let entry_count: usize = tile.slice_columns.iter().map(|column| column.fingerprints.len()).sum();
        for builder in &mut self.tile_join.key_join.new_runs[tile_index as usize] {
            builder.reserve_flows(entry_count / ENTRIES_PER_RESERVED_FLOW);
        }
        let output = self.tile_join.join_tile(tile, &mut self.tile_buffers);
        let mut first_pattern_index = self.patterns.len();
        for &column in &tile.slice_columns {
            self.columns_by_frame[column.source_index as usize].push(GroupedColumn {
                column,
                tile_index,
                first_pattern_index,
            });
            first_pattern_index += column.fingerprints.len();
        }
        let patterns = &self.tile_buffers.grouper.patterns[1..][..entry_count];
        self.patterns.extend_from_slice(patterns);
        output
    }

    fn join_unshared_entries(&mut self) {
        let TileJoin { key_join, decoders, .. } = &mut self.tile_join;
        let TileBuffers {
            ipv4_pairs, ipv6_pairs, ..
        } = &mut self.tile_buffers;
        let columns = self.columns_by_frame.iter().flatten();
        // A large tile has evicted its own entries.
        let is_cached = !is_large_tile(self.patterns.len());
        let mut later_columns = columns.clone().skip(2);
        let mut later_chunks = columns
            .clone()
            .flat_map(|grouped| grouped.iter_starts().map(move |start| (grouped, start)))
            .skip(1);
        for grouped in columns {
            if !is_cached {
                later_columns.next().inspect(|later| later.column.prefetch_index());
            }
            let decoder = &decoders[grouped.column.source_index as usize];
            let patterns = &self.patterns[grouped.first_pattern_index..];
            for start in grouped.iter_starts() {
                if !is_cached && let Some((later, later_start)) = later_chunks.next() {
                    later.column.prefetch_entries(later_start);
                }
                grouped.join_entries(start, &patterns[start..], decoder, ipv4_pairs, key_join);
                grouped.join_entries(start, &patterns[start..], decoder, ipv6_pairs, key_join);
            }
        }
        ipv4_pairs.join_all_pairs(key_join);
        ipv6_pairs.join_all_pairs(key_join);
        self.columns_by_frame.iter_mut().for_each(Vec::clear);
    }
}

impl<'a> GroupedColumn<'a> {
    /// Returns the first index of each 64 entries.
    fn iter_starts(&self) -> impl Iterator<Item = usize> + use<> {
        (0..self.column.fingerprints.len()).step_by(u64::BITS as usize)
    }

    /// Joins the unshared entries of one address family among the 64 from `start` on, or adds them to `pairs`.
    #[inline(never)]
    fn join_entries<const IS_IPV6: bool>(
        &self,
        start: usize,
        patterns: &[SetPattern],
        decoder: &'a RecordDecoder<'a>,
        pairs: &mut PairQueue<'a, IS_IPV6>,
        key_join: &mut KeyJoin,
    ) {
        let fingerprints = &self.column.fingerprints[start..];
        let locations = &self.column.locations[start..][..fingerprints.len()];
        let select_entries = |weight: SetPattern| {
            let pattern = weight + SetPattern::from(IS_IPV6);
            find_patterns(patterns, fingerprints.len(), pattern..=pattern)
        };
        let get_entry = |index: usize, is_pair: bool| {
            FrameEntry::from_offset(
                Shape::from_layout(IS_IPV6, is_pair),
                decoder.encoded,
                locations[index].get_offset(),
            )
        };
        key_join.tile_index = self.tile_index;
        for index in iter_bits(select_entries(SINGLE_WEIGHT)) {
            let entry = get_entry(index, false);
            key_join.join_single(entry.key(), fingerprints[index], decoder.decode_record(entry, 0));
        }
        let mut pair_bits = select_entries(PAIR_WEIGHT);
        // With a known length, the vector checks its capacity only once.
        pairs.pairs.extend((0..pair_bits.count_ones()).map(|_| {
            let index = pair_bits.trailing_zeros() as usize;
            pair_bits &= pair_bits - 1;
            let entry = get_entry(index, true);
            RecordPair {
                key: entry.key(),
                fingerprint: fingerprints[index],
                tile_index: self.tile_index,
                halves: [decoder.resolve_record(entry, 0), decoder.resolve_record(entry, 1)],
            }
        }));
        pairs.join_full_bursts(key_join);
    }
}
