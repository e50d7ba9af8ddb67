//! The unpacked rows of a stripe.

use super::layout::{EntryShape, NARROW_BYTE_WIDTH, NARROW_PACKET_WIDTH, UNIT_ROW_COUNT};
use super::{BlockEntry, BlockRecord, MAX_BURST_LENGTH};
use crate::lanes::UnitLanes;
use crate::{Address, Endpoint};
use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use std::net::Ipv4Addr;
use std::ops::Range;

/// The columns of this many units stay in the L1 cache.
pub const MAX_STRIPE_UNIT_COUNT: usize = 8;
pub const MAX_STRIPE_ROW_COUNT: usize = MAX_STRIPE_UNIT_COUNT * UNIT_ROW_COUNT;

/// A word for each row of a stripe, and arbitrary ones after them.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Column(pub(super) [UnitLanes; MAX_STRIPE_UNIT_COUNT]);

impl Column {
    pub(super) const ZEROS: Self = Self([[0; _]; _]);

    #[inline(always)]
    pub fn load_unit<S: Simd>(&self, simd: S, unit_index: usize) -> u32x16<S> {
        u32x16::load_array_ref(simd, &self.0[unit_index])
    }

    #[inline(always)]
    pub(super) fn store_unit<S: Simd>(&mut self, unit_index: usize, values: u32x16<S>) {
        values.store_array(&mut self.0[unit_index]);
    }

    #[inline(always)]
    pub fn get_value(&self, row_index: usize) -> u32 {
        self.0.as_flattened()[row_index]
    }

    #[inline(always)]
    pub(super) fn list_values_mut(&mut self, row_count: usize) -> &mut [u32] {
        &mut self.0.as_flattened_mut()[..row_count]
    }
}

/// Like a `BlockRecord` for each row, without the excess of its counters.
#[derive(Default)]
pub struct RecordFields {
    pub sides: Column,
    pub start_offsets_ms: Column,
    pub durations_ms: Column,
    pub byte_counts: Column,
    pub packet_counts: Column,
    pub attributes_indexes: Column,
    pub server_name_indexes: Column,
    pub remote_as_numbers: Column,
}

impl RecordFields {
    #[inline(always)]
    fn get_record(&self, row_index: usize) -> BlockRecord {
        BlockRecord {
            side: self.sides.get_value(row_index) as u8,
            start_offset_ms: self.start_offsets_ms.get_value(row_index),
            duration_ms: self.durations_ms.get_value(row_index),
            byte_count: self.byte_counts.get_value(row_index).into(),
            packet_count: self.packet_counts.get_value(row_index).into(),
            attributes_index: self.attributes_indexes.get_value(row_index),
            server_name_index: self.server_name_indexes.get_value(row_index),
            remote_as: self.remote_as_numbers.get_value(row_index),
        }
    }
}

#[derive(Default)]
pub struct RowColumns {
    pub shape: EntryShape,
    pub row_count: usize,
    pub protocols: Column,
    /// The first endpoint's in the low half.
    pub ports: Column,
    /// By endpoint. As little-endian words, they are the bytes of an `Address`. IPv4 has only the last.
    pub addresses: [[Column; 4]; 2],
    /// In order of side.
    pub records: [RecordFields; 2],
    /// Like a `CounterExcess`, for all rows, ascending.
    pub(super) excess: Vec<(usize, [u64; 2])>,
}

impl RowColumns {
    /// Returns the index of each row with wide counters.
    #[inline]
    pub fn iter_wide_rows(&self) -> impl Iterator<Item = usize> {
        let rows = self.excess.chunk_by(|left, right| left.0 / 2 == right.0 / 2);
        rows.map(|excess| excess[0].0 / 2)
    }

    /// Returns whether all rows have one key.
    #[inline]
    pub fn has_one_key(&self) -> bool {
        let address_columns =
            (self.addresses.iter()).flat_map(|words| &words[if self.shape.is_ipv6 { 0 } else { 3 }..]);
        [&self.ports, &self.protocols]
            .into_iter()
            .chain(address_columns)
            .all(|column| {
                let values = &column.0.as_flattened()[..self.row_count];
                values.iter().fold(0, |bits, value| bits | value ^ column.get_value(0)) == 0
            })
    }

    /// Calls `visit_record` with each record, and returns true, unless some have wide counters.
    #[inline(always)]
    pub fn try_visit_records(&self, mut visit_record: impl FnMut(BlockRecord)) -> bool {
        if self.excess.is_empty() {
            for records in &self.records[..self.shape.get_record_count()] {
                (0..self.row_count.min(MAX_STRIPE_ROW_COUNT)).for_each(|index| visit_record(records.get_record(index)));
            }
        }
        self.excess.is_empty()
    }

    /// Appends all entries to `burst`, and passes that to `visit_burst` whenever it is full. The caller must pass the rest.
    pub(super) fn extend_burst(&self, burst: &mut Vec<BlockEntry>, visit_burst: &mut dyn FnMut(&[BlockEntry])) {
        let mut start = 0;
        while start < self.row_count {
            let end = self.row_count.min(start + MAX_BURST_LENGTH - burst.len());
            self.append_entries(std::mem::replace(&mut start, end)..end, burst);
            if burst.len() == MAX_BURST_LENGTH {
                visit_burst(burst);
                burst.clear();
            }
        }
    }

    /// Returns the entry of one row. The records must have been unpacked.
    pub fn decode_entry(&self, row_index: usize) -> BlockEntry {
        let mut entries = Vec::with_capacity(1);
        self.append_entries(row_index..row_index + 1, &mut entries);
        entries[0]
    }

    /// Appends the entries of `row_indexes` to `output`. The records must have been unpacked.
    #[inline(never)]
    fn append_entries(&self, row_indexes: Range<usize>, output: &mut Vec<BlockEntry>) {
        assert!(row_indexes.end <= MAX_STRIPE_ROW_COUNT, "row_indexes exceed a stripe");
        let first_index = output.len();
        match (self.shape.is_ipv6, self.shape.is_pair) {
            (false, false) => output.extend(row_indexes.clone().map(|index| self.get_entry::<false, false>(index))),
            (false, true) => output.extend(row_indexes.clone().map(|index| self.get_entry::<false, true>(index))),
            (true, false) => output.extend(row_indexes.clone().map(|index| self.get_entry::<true, false>(index))),
            (true, true) => output.extend(row_indexes.clone().map(|index| self.get_entry::<true, true>(index))),
        }
        for &(position, [packet_excess, byte_excess]) in &self.excess {
            if row_indexes.contains(&(position / 2)) {
                let record = &mut output[first_index + position / 2 - row_indexes.start].records[position % 2];
                record.packet_count |= packet_excess << NARROW_PACKET_WIDTH;
                record.byte_count |= byte_excess << NARROW_BYTE_WIDTH;
            }
        }
    }

    #[inline(always)]
    fn get_entry<const IS_IPV6: bool, const IS_PAIR: bool>(&self, row_index: usize) -> BlockEntry {
        let mut endpoints = [Endpoint::default(); 2];
        for (side, endpoint) in endpoints.iter_mut().enumerate() {
            let mut octets = Ipv4Addr::UNSPECIFIED.to_ipv6_mapped().octets();
            let words = octets.as_chunks_mut().0.iter_mut().zip(&self.addresses[side]);
            for (bytes, column) in words.skip(if IS_IPV6 { 0 } else { 3 }) {
                *bytes = column.get_value(row_index).to_le_bytes();
            }
            *endpoint = Endpoint {
                address: Address(octets),
                port: (self.ports.get_value(row_index) >> (16 * side)) as u16,
            };
        }
        BlockEntry {
            protocol: self.protocols.get_value(row_index) as u8,
            endpoints,
            is_ipv6: IS_IPV6,
            is_pair: IS_PAIR,
            remote_as_count: self.shape.remote_as_count,
            records: [
                self.records[0].get_record(row_index),
                self.records[usize::from(IS_PAIR)].get_record(row_index),
            ],
        }
    }
}
