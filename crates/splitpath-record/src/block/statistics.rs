//! Chooses the layout of a block's rows from its records.

use super::bits::{count_bits, measure_mantissa};
use super::layout::{BitSpan, MAX_ORDER, RowLayout, encode_difference};
use super::pairing::EntryOffsets;
use super::staging::{SortItem, StagedView};
use crate::TapCounters;

/// The orders of the codes are chosen from this many records of each address family.
pub(super) const SAMPLE_RECORD_COUNT: usize = 128;

#[derive(Default)]
pub(super) struct BlockStatistics {
    pub counters: TapCounters,
    /// The complement of the minimum, and the maximum, of the start offsets and of the end offsets.
    time_bounds_ms: [[u64; 2]; 2],
    max_duration_ms: u64,
    /// The packets and the bytes of the sample's records.
    sampled_counters: Vec<[u64; 2]>,
    /// The encoded differences of the sample's pairs.
    sampled_differences: Vec<[u64; 2]>,
}

impl BlockStatistics {
    /// Adds the records of `items`. Returns the addresses of one that `is_narrow`, and the bits in which others differ.
    #[inline(always)]
    pub fn add_records<const N: usize>(
        &mut self,
        items: &[SortItem],
        staged: StagedView,
        is_narrow: impl Fn(SortItem) -> bool,
    ) -> ([u64; N], [u64; N]) {
        const PREFETCH_DISTANCE: usize = 32;
        let first = items.iter().find(|&&item| is_narrow(item));
        let reference = first.map_or([0; N], |item| staged.get_record(item.offset).get_key().addresses);
        let mut varying_bits = [0; N];
        let (mut counters, mut bounds_ms, mut max_duration_ms) =
            (self.counters, self.time_bounds_ms, self.max_duration_ms);
        for (index, &item) in items.iter().enumerate() {
            if let Some(later) = items.get(index + PREFETCH_DISTANCE) {
                staged.prefetch_record::<N>(later.offset);
            }
            let record = staged.get_record::<N>(item.offset);
            counters.packets += u128::from(record.get_counters()[0]);
            counters.bytes += u128::from(record.get_counters()[1]);
            let start_ms = record.get_start_offset_ms();
            for (bounds_ms, time_ms) in bounds_ms
                .iter_mut()
                .zip([start_ms, start_ms + record.get_duration_ms()])
            {
                *bounds_ms = [bounds_ms[0].max(!time_ms), bounds_ms[1].max(time_ms)];
            }
            max_duration_ms = max_duration_ms.max(record.get_duration_ms());
            let mask = u64::from(is_narrow(item)).wrapping_neg();
            for ((bits, word), reference) in varying_bits.iter_mut().zip(record.get_key().addresses).zip(reference) {
                *bits |= (word ^ reference) & mask;
            }
        }
        (self.counters, self.time_bounds_ms, self.max_duration_ms) = (counters, bounds_ms, max_duration_ms);
        (reference, varying_bits)
    }

    pub fn add_sample<const N: usize>(&mut self, items: &[SortItem], pairs: &[EntryOffsets], staged: StagedView) {
        let counters = items
            .iter()
            .map(|item| staged.get_record::<N>(item.offset).get_counters());
        self.sampled_counters.extend(counters);
        self.sampled_differences.extend(pairs.iter().map(|offsets| {
            let [first, second] = offsets.map(|offset| staged.get_record::<N>(offset));
            [
                encode_difference(second.get_start_offset_ms(), first.get_start_offset_ms()),
                encode_difference(second.get_duration_ms(), first.get_duration_ms()),
            ]
        }));
    }

    /// Sets the times and the orders of `layout`. The block must have a record.
    pub fn complete_layout(&self, layout: &mut RowLayout) {
        let widths = (self.time_bounds_ms).map(|[min_complement, max_ms]| count_bits(max_ms - !min_complement));
        layout.is_time_end = widths[1] < widths[0];
        layout.time_base_ms = !self.time_bounds_ms[usize::from(layout.is_time_end)][0] as u32;
        layout.time_width = widths[usize::from(layout.is_time_end)] as u8;
        layout.duration_length_width = count_bits(measure_mantissa(self.max_duration_ms, 0).into()) as u8;
        let differences = &self.sampled_differences;
        layout.difference_orders =
            [0, 1].map(|index| choose_order(differences.iter().map(|values| count_bits(values[index]))));
        let packet_order = choose_order(self.sampled_counters.iter().map(|values| count_bits(values[0])));
        let byte_widths = self.sampled_counters.iter().map(|&[packet_count, byte_count]| {
            count_bits(byte_count).saturating_sub(measure_mantissa(packet_count.min(1 << 62), packet_order.into()))
        });
        layout.counter_orders = [packet_order, choose_order(byte_widths)];
    }
}

/// Returns the median of `widths`, which is near the order with the shortest codes.
fn choose_order(widths: impl ExactSizeIterator<Item = u32>) -> u8 {
    let mut remaining_count = widths.len().div_ceil(2);
    let mut counts = [0_u16; MAX_ORDER as usize + 1];
    widths.for_each(|width| counts[width.min(MAX_ORDER.into()) as usize] += 1);
    let median = counts.iter().position(|&count| {
        remaining_count = remaining_count.saturating_sub(count.into());
        remaining_count == 0
    });
    median.unwrap_or_default() as u8
}

/// Returns the spans of the inside and the outside address, from the results of `BlockStatistics::add_records`.
pub(super) fn create_ipv4_spans(reference: u64, varying_bits: u64) -> [BitSpan; 2] {
    let get_half = |word: u64, shift: u32| u64::from((word >> shift) as u32);
    [0, 32].map(|shift| BitSpan::new(get_half(reference, shift), get_half(varying_bits, shift)))
}
