//! Sums up the rows of a run that have one route and address family, so that one decision can apply to them all.

use splitpath_record::{ROW_CAPACITY, RecordColumns};
use std::ops::Range;

/// A bit for each row index.
pub(super) type RowBits = u128;

const _: () = assert!(ROW_CAPACITY == RowBits::BITS as usize);

/// The bounds and sums of one or more rows.
pub(super) struct RowGroup {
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
pub(super) fn visit_rows(bits: RowBits, mut visit_row: impl FnMut(usize)) {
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
    pub fn from_rows(columns: &RecordColumns, bits: RowBits) -> Self {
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
}
