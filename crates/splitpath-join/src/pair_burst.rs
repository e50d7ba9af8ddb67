//! Joins the most common flows: those that consist of one record from each side.
//!
//! They are labelled, stored and counted in bursts. All arithmetic is done for eight flows at once. The table look-ups
//! are short loops without unpredictable branches, in which the cache misses of several flows overlap.

use crate::accumulator::AdditionColumns;
use crate::boundary::BoundaryLanes;
use crate::flow::{FlowExtension, PackedBoundary, get_base_time_ms};
use crate::flow_id::FlowId;
use crate::head::{compute_volume, label_pair};
use crate::key::{Fingerprint, FlowKey};
use crate::key_join::KeyJoin;
use crate::label::{Label, Labeller};
use crate::record_lanes::RecordLanes;
use crate::summary::NarrowRecord;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x8};
use splitpath_classify::MatchedFeatures;
use splitpath_record::lanes::{LANE_COUNT, create_indexes, iter_bits};
use std::hint::select_unpredictable;

const BURST_LENGTH: usize = u64::BITS as usize;
/// Stands for the label of a flow that needs more than the classifier's shortcut.
const UNDECIDED: u32 = u32::MAX;

/// Two records of a key that has no live flow, and no further records in the slice or its lookahead.
#[derive(Clone, Copy)]
pub(crate) struct RecordPair<'a> {
    pub key: FlowKey<'a>,
    pub fingerprint: Fingerprint,
    pub tile_index: u32,
    /// In order of side.
    pub halves: [NarrowRecord<'a>; 2],
}

impl<'a> RecordPair<'a> {
    /// Returns `key`, with a length that the compiler knows.
    #[inline(always)]
    fn get_key<const IS_IPV6: bool>(&self) -> FlowKey<'a> {
        FlowKey::take_from(&mut self.key.as_bytes(), IS_IPV6).expect("the key has the burst's address family")
    }
}

/// What has been computed for each pair of a burst.
struct BurstColumns {
    labels: [u32; BURST_LENGTH],
    /// The low and the high word of each `PackedBoundary`.
    boundaries: [[u32; BURST_LENGTH]; 2],
    /// From the slice's base time.
    expiry_offsets_ms: [u32; BURST_LENGTH],
    additions: [AdditionColumns<BURST_LENGTH>; 2],
}

/// Each has a bit for each pair of a burst.
#[derive(Default)]
struct BurstMasks {
    /// The records may not be one flow, or their order depends on the text of their names.
    irregular: u64,
    /// The second side has the flow's first record.
    reversed: u64,
    /// The flow must remember its taps.
    split: u64,
    undecided: u64,
    live: u64,
    has_name_digest: [u64; 2],
}

/// A faster `KeyJoin::join_records` for the pairs of one address family.
pub(crate) struct PairQueue<'a, const IS_IPV6: bool> {
    pub pairs: Vec<RecordPair<'a>>,
    columns: Box<BurstColumns>,
}

impl<const IS_IPV6: bool> Default for PairQueue<'_, IS_IPV6> {
    fn default() -> Self {
        Self {
            pairs: Vec::new(),
            columns: Box::new(BurstColumns {
                labels: [0; _],
                boundaries: [[0; _]; _],
                expiry_offsets_ms: [0; _],
                additions: [AdditionColumns::ZEROS; _],
            }),
        }
    }
}

impl<const IS_IPV6: bool> PairQueue<'_, IS_IPV6> {
    #[inline(always)]
    pub fn join_full_bursts(&mut self, key_join: &mut KeyJoin) {
        while let Some(pairs) = self.pairs.last_chunk::<BURST_LENGTH>() {
            self.columns.join_burst::<IS_IPV6>(pairs, BURST_LENGTH, key_join);
            self.pairs.truncate(self.pairs.len() - BURST_LENGTH);
        }
    }

    pub fn join_all_pairs(&mut self, key_join: &mut KeyJoin) {
        self.join_full_bursts(key_join);
        if let Some(&padding) = self.pairs.last() {
            let pair_count = self.pairs.len();
            self.pairs.resize(pair_count.next_multiple_of(LANE_COUNT), padding);
            self.columns.join_burst::<IS_IPV6>(&self.pairs, pair_count, key_join);
            self.pairs.clear();
        }
    }
}

impl BurstColumns {
    /// Joins the first `pair_count` of `pairs`, which fill whole vectors.
    #[inline(never)]
    fn join_burst<const IS_IPV6: bool>(&mut self, pairs: &[RecordPair], pair_count: usize, key_join: &mut KeyJoin) {
        if !key_join.labeller.is_shed() {
            self.classify_pairs::<IS_IPV6>(&pairs[..pair_count], key_join.labeller);
        }
        let mut masks = dispatch!(Level::new(), simd => self.evaluate_pairs(simd, pairs, pair_count, key_join));
        self.classify_undecided::<IS_IPV6>(pairs, masks.undecided, key_join);
        for additions in &self.additions {
            key_join.cells.prefetch_cells(additions, &self.labels[..pair_count]);
        }
        masks.split = self.count_sparse_cells::<IS_IPV6>(&pairs[..pair_count], &masks, key_join);
        self.store_flows::<IS_IPV6>(pairs, &masks, key_join);
        for additions in &self.additions {
            key_join.cells.add_columns(additions, &self.labels[..pair_count]);
        }
        let tile_index = key_join.tile_index;
        for pair in iter_bits(masks.irregular).map(|index| &pairs[index]) {
            key_join.tile_index = pair.tile_index;
            key_join.join_records(
                pair.key,
                pair.fingerprint,
                None,
                None,
                &mut pair.halves.map(NarrowRecord::decode_record),
            );
        }
        key_join.tile_index = tile_index;
    }

    /// Sets `labels` as if each pair were inspected and not split, and its first side were the server.
    #[inline(always)]
    fn classify_pairs<const IS_IPV6: bool>(&mut self, pairs: &[RecordPair], labeller: &Labeller) {
        let labels = &mut self.labels;
        labeller.try_classify_flows::<BURST_LENGTH, _>(
            pairs,
            #[inline(always)]
            |pair @ RecordPair {
                 halves: [server, client],
                 ..
             }| MatchedFeatures {
                server: pair.get_key::<IS_IPV6>().get_endpoint(0),
                server_name: client.server_name.or(server.server_name).get_match(),
                client_half: &client.origin.half_match,
                server_half: &server.origin.half_match,
            },
            #[inline(always)]
            move |index, label, is_decided| labels[index] = select_unpredictable(is_decided, label.0, UNDECIDED),
        );
    }

    /// Completes `labels` where it can, and sets all other columns.
    #[inline(always)]
    fn evaluate_pairs<S: Simd>(
        &mut self,
        simd: S,
        pairs: &[RecordPair],
        pair_count: usize,
        key_join: &KeyJoin,
    ) -> BurstMasks {
        let base_ms = get_base_time_ms(key_join.slice_ms.start);
        let settings = key_join.settings;
        let lookahead_end_ms = (key_join.lookahead_end_ms - base_ms) as i32;
        let is_shed = u32x8::splat(simd, key_join.labeller.is_shed().into()).simd_ne(0);
        let mut masks = BurstMasks::default();
        for (start, pairs) in (0..BURST_LENGTH)
            .step_by(LANE_COUNT)
            .zip(pairs.as_chunks::<LANE_COUNT>().0)
        {
            let lanes = start..start + LANE_COUNT;
            let first = RecordLanes::load_records(
                simd,
                base_ms,
                #[inline(always)]
                |lane| &pairs[lane].halves[0],
            );
            let second = RecordLanes::load_records(
                simd,
                base_ms,
                #[inline(always)]
                |lane| &pairs[lane].halves[1],
            );
            let is_pair = create_indexes(simd, start).cast_signed().simd_lt(pair_count as i32);
            let (is_reversed, needs_names) = second.is_before(&first);
            let is_regular = is_pair
                & first.sides.simd_lt(second.sides)
                & !needs_names
                & (first.starts_ms - second.starts_ms)
                    .abs()
                    .simd_le(settings.join_window_ms as i32);
            self.additions[0].set_lanes(start, &first, is_regular, !is_reversed);
            self.additions[1].set_lanes(start, &second, is_regular, is_reversed);

            let labels = u32x8::from_slice(simd, &self.labels[lanes.clone()]);
            let is_bypassed = first.is_bypassed() | second.is_bypassed();
            let is_undecided = labels.simd_eq(UNDECIDED) | first.is_client() | second.is_server();
            let labels = Label::mark_split_lanes(labels, first.get_taps().simd_ne(second.get_taps()));
            let labels = (is_shed | is_undecided).select(u32x8::splat(simd, Label::SHED.0), labels);
            let labels = is_bypassed.select(u32x8::splat(simd, Label::BYPASSED.0), labels);
            labels.store_slice(&mut self.labels[lanes.clone()]);

            let boundary = BoundaryLanes::from_halves(&first, &second);
            let expiries_ms = boundary.get_expiries_ms(simd, &settings);
            expiries_ms
                .cast_unsigned()
                .store_slice(&mut self.expiry_offsets_ms[lanes.clone()]);
            for (words, column) in PackedBoundary::pack_lanes(&boundary)
                .into_iter()
                .zip(&mut self.boundaries)
            {
                words.store_slice(&mut column[lanes.clone()]);
            }

            masks.reversed |= is_reversed.to_bitmask() << start;
            masks.irregular |= (is_pair & !is_regular).to_bitmask() << start;
            masks.undecided |= (is_regular & is_undecided & !(is_bypassed | is_shed)).to_bitmask() << start;
            masks.live |= (is_regular & expiries_ms.simd_ge(lookahead_end_ms)).to_bitmask() << start;
            for side in 0..2 {
                masks.has_name_digest[side] |= boundary.has_name_digest[side].to_bitmask() << start;
            }
        }
        masks
    }

    #[inline(never)]
    fn classify_undecided<const IS_IPV6: bool>(&mut self, pairs: &[RecordPair], mask: u64, key_join: &mut KeyJoin) {
        for index in iter_bits(mask) {
            let pair = &pairs[index];
            let halves = [pair.halves[0].decode_record(), pair.halves[1].decode_record()];
            let head_end_ms = halves[0].start_ms.min(halves[1].start_ms) + key_join.settings.join_window_ms;
            let get_volumes = || {
                [
                    compute_volume(&halves[0], head_end_ms),
                    compute_volume(&halves[1], head_end_ms),
                ]
            };
            self.labels[index] = label_pair::<false>(
                pair.get_key::<IS_IPV6>(),
                halves.each_ref(),
                get_volumes,
                key_join.labeller,
            )
            .0;
        }
    }

    /// Counts the regular pairs by reverse link and by remote AS. Returns those that are counted by reverse link.
    #[inline(never)]
    fn count_sparse_cells<const IS_IPV6: bool>(
        &self,
        pairs: &[RecordPair],
        masks: &BurstMasks,
        key_join: &mut KeyJoin,
    ) -> u64 {
        let sparse = &mut key_join.cells.sparse;
        let regular_mask = !masks.irregular & u64::MAX >> (BURST_LENGTH - pairs.len());
        let get_first_side = |index: usize| (masks.reversed >> index & 1) as usize;
        if sparse.has_networks() {
            for index in iter_bits(regular_mask) {
                let (pair, label) = (&pairs[index], Label(self.labels[index]));
                let halves = [pair.halves[0].decode_record(), pair.halves[1].decode_record()];
                sparse.add_pair_to_network(pair.get_key::<IS_IPV6>(), &halves, label, get_first_side(index));
            }
        }
        if !sparse.has_flow_dimensions() {
            return 0;
        }
        let split_bits = (0..)
            .zip(self.labels)
            .map(|(index, label)| u64::from(Label(label).is_split()) << index);
        let split_mask = regular_mask & split_bits.fold(0, |mask, bit| mask | bit);
        for index in iter_bits(split_mask) {
            let (halves, label) = (&pairs[index].halves, Label(self.labels[index]));
            for side in 0..2 {
                let (record, is_first) = (halves[side].decode_record(), side == get_first_side(index));
                sparse.add_to_reverse_link(&record, halves[1 - side].origin.tap, label, is_first);
            }
        }
        split_mask
    }

    #[inline(never)]
    fn store_flows<const IS_IPV6: bool>(&self, pairs: &[RecordPair], masks: &BurstMasks, key_join: &mut KeyJoin) {
        let base_ms = get_base_time_ms(key_join.slice_ms.start);
        let identifier = key_join.identifier;
        let named_mask = masks.live & (masks.has_name_digest[0] | masks.has_name_digest[1] | masks.split);
        // In this order, the branch on a flow's extension is predictable.
        let ordered_masks = [masks.live & !named_mask, named_mask];
        let digests = &mut [FlowId::default(); BURST_LENGTH];
        if IS_IPV6 {
            let indexes = iter_bits(ordered_masks[0]).chain(iter_bits(ordered_masks[1]));
            identifier.compute_digests::<BURST_LENGTH>(indexes.map(|index| pairs[index].key), digests);
        }
        let mut digests = digests.iter();
        for (mask, is_named) in ordered_masks.into_iter().zip([false, true]) {
            for (index, &digest) in iter_bits(mask).zip(&mut digests) {
                let pair = &pairs[index];
                let key = pair.get_key::<IS_IPV6>();
                let id = if IS_IPV6 { digest } else { identifier.compute_id(key) };
                let get_name_digest = |side: usize| {
                    pair.halves[side].server_name.get_digest() * (masks.has_name_digest[side] >> index & 1)
                };
                let extension = FlowExtension {
                    label: Label(self.labels[index]),
                    name_digests: if is_named { [0, 1].map(get_name_digest) } else { [0; 2] },
                    split_taps: (is_named && masks.split >> index & 1 == 1)
                        .then(|| pair.halves.map(|half| half.origin.tap)),
                    kept_key: identifier.create_identity(key, pair.fingerprint, id).kept_key,
                    pending_join: None,
                };
                let [low, high] = self.boundaries.each_ref().map(|column| u64::from(column[index]));
                let row = PackedBoundary(high << u32::BITS | low).encode_row(id, extension.label);
                let expiry_ms = base_ms + u64::from(self.expiry_offsets_ms[index]);
                (key_join.select_run(pair.tile_index, expiry_ms)).push_row(pair.fingerprint, row, extension, expiry_ms);
            }
        }
    }
}
