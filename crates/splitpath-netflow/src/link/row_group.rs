//! Sums up the rows of a run that have one route and address family, so that one decision can apply to them all.

use crate::values::{CHUNK_ROW_COUNT, collect_bits};
use fearless_simd::prelude::*;
use fearless_simd::{mask64x8, u64x8};
use splitpath_record::column_lanes::{GROUP_COUNT, load_group};
use splitpath_record::{ROW_CAPACITY, RecordColumns, SelectedRow};
use std::ops::Range;

/// A bit for each row index.
pub(crate) type RowBits = u128;

const _: () = assert!(ROW_CAPACITY == RowBits::BITS as usize);

/// From this many rows on, vector instructions sum them up faster.
const MIN_VECTOR_ROW_COUNT: u32 = 12;

#[inline(always)]
pub(crate) fn collect_row_bits(rows: &[SelectedRow]) -> RowBits {
    let mut is_listed = [false; ROW_CAPACITY];
    rows.iter().for_each(|row| is_listed[row.index()] = true);
    let [forward_bits, reverse_bits] = [
        collect_bits(|index| is_listed[index]),
        collect_bits(|index| is_listed[CHUNK_ROW_COUNT + index]),
    ];
    RowBits::from(forward_bits) | RowBits::from(reverse_bits) << CHUNK_ROW_COUNT
}

#[inline(always)]
pub(crate) fn has_row(bits: &[u8; GROUP_COUNT], index: usize) -> bool {
    bits[index / 8] >> (index % 8) & 1 != 0
}

/// Calls `visit_group` with the index of each group of `column_lanes` from the first row of `bits` to the last one.
#[inline(always)]
pub(crate) fn visit_groups(bits: RowBits, mut visit_group: impl FnMut(usize)) {
    for group_index in bits.trailing_zeros() as usize / 8..GROUP_COUNT - bits.leading_zeros() as usize / 8 {
        visit_group(group_index);
    }
}

/// Returns those rows of `bits` that are in the result of `select_lanes` for their group.
#[inline(always)]
pub(crate) fn filter_rows<S: Simd>(bits: RowBits, select_lanes: impl Fn(usize) -> mask64x8<S>) -> RowBits {
    let mut selected = [0; GROUP_COUNT];
    visit_groups(
        bits,
        #[inline(always)]
        |group_index| selected[group_index] = select_lanes(group_index).to_bitmask() as u8,
    );
    bits & RowBits::from_le_bytes(selected)
}

/// The bounds and sums of one or more rows.
pub(crate) struct RowGroup {
    pub bits: RowBits,
    /// From the earliest start to the latest end.
    pub time_ms: Range<u64>,
    pub max_start_ms: u64,
    pub min_end_ms: u64,
    pub max_duration_ms: u64,
    pub min_packet_count: u64,
    pub byte_count: u128,
}

/// Calls `visit_row` with the index of each row of `bits`, in ascending order.
#[inline(always)]
pub(crate) fn visit_rows(bits: RowBits, mut visit_row: impl FnMut(usize)) {
    for (offset, mut word) in [(0, bits as u64), (u64::BITS, (bits >> u64::BITS) as u64)] {
        while word != 0 {
            visit_row((offset + word.trailing_zeros()) as usize % ROW_CAPACITY);
            word &= word - 1;
        }
    }
}

impl RowGroup {
    #[inline(always)]
    pub fn from_row(columns: &RecordColumns, index: usize) -> Self {
        let (start_ms, end_ms) = (columns.start_ms[index], columns.end_ms[index]);
        Self {
            bits: 1 << index,
            time_ms: start_ms..end_ms,
            max_start_ms: start_ms,
            min_end_ms: end_ms,
            max_duration_ms: end_ms - start_ms,
            min_packet_count: columns.packet_counts[index],
            byte_count: columns.byte_counts[index].into(),
        }
    }

    /// `bits` must not be 0.
    #[inline(always)]
    pub fn from_rows<S: Simd>(simd: S, columns: &RecordColumns, bits: RowBits) -> Self {
        if bits.count_ones() >= MIN_VECTOR_ROW_COUNT {
            return Self::from_many_rows(simd, columns, bits);
        }
        let mut group = Self {
            bits,
            ..Self::from_row(columns, bits.trailing_zeros() as usize % ROW_CAPACITY)
        };
        visit_rows(
            bits & (bits - 1),
            #[inline(always)]
            |index| {
                let row = Self::from_row(columns, index);
                group.time_ms = group.time_ms.start.min(row.time_ms.start)..group.time_ms.end.max(row.time_ms.end);
                group.max_start_ms = group.max_start_ms.max(row.max_start_ms);
                group.min_end_ms = group.min_end_ms.min(row.min_end_ms);
                group.max_duration_ms = group.max_duration_ms.max(row.max_duration_ms);
                group.min_packet_count = group.min_packet_count.min(row.min_packet_count);
                group.byte_count += row.byte_count;
            },
        );
        group
    }

    #[inline(always)]
    fn from_many_rows<S: Simd>(simd: S, columns: &RecordColumns, bits: RowBits) -> Self {
        let [mut min_starts_ms, mut min_ends_ms, mut min_packet_counts] = [u64x8::splat(simd, u64::MAX); 3];
        let [
            mut max_starts_ms,
            mut max_ends_ms,
            mut max_durations_ms,
            mut low_sums,
            mut high_sums,
        ] = [u64x8::splat(simd, 0); 5];
        let group_bits = bits.to_le_bytes();
        visit_groups(
            bits,
            #[inline(always)]
            |group_index| {
                let is_row = mask64x8::from_bitmask(simd, group_bits[group_index].into());
                let starts_ms = load_group(simd, &columns.start_ms, group_index);
                let ends_ms = load_group(simd, &columns.end_ms, group_index);
                let packet_counts = load_group(simd, &columns.packet_counts, group_index);
                let byte_counts = load_group(simd, &columns.byte_counts, group_index);
                min_starts_ms = is_row.select(min_starts_ms.min(starts_ms), min_starts_ms);
                max_starts_ms = is_row.select(max_starts_ms.max(starts_ms), max_starts_ms);
                min_ends_ms = is_row.select(min_ends_ms.min(ends_ms), min_ends_ms);
                max_ends_ms = is_row.select(max_ends_ms.max(ends_ms), max_ends_ms);
                max_durations_ms = is_row.select(max_durations_ms.max(ends_ms - starts_ms), max_durations_ms);
                min_packet_counts = is_row.select(min_packet_counts.min(packet_counts), min_packet_counts);
                low_sums = is_row.select(low_sums + (byte_counts & u64::from(u32::MAX)), low_sums);
                high_sums = is_row.select(high_sums + (byte_counts >> u32::BITS), high_sums);
            },
        );
        Self {
            bits,
            time_ms: min_starts_ms.reduce_min()..max_ends_ms.reduce_max(),
            max_start_ms: max_starts_ms.reduce_max(),
            min_end_ms: min_ends_ms.reduce_min(),
            max_duration_ms: max_durations_ms.reduce_max(),
            min_packet_count: min_packet_counts.reduce_min(),
            byte_count: u128::from(low_sums.reduce_sum()) + (u128::from(high_sums.reduce_sum()) << u32::BITS),
        }
    }
}
