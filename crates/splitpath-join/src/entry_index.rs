//! Validates the entries of a frame, and finds their fingerprints and locations.

use crate::entry::{ENTRY_WINDOW_BYTES, EntryLocation, NarrowFields, Shape};
use crate::key::{Fingerprint, FlowKey, KeyHash};
use crate::padded::get_window;
use crate::prefetch::{STREAM_PREFETCH_BYTES, prefetch_element};
use splitpath_record::time::SLICE_MS;
use wide::{i32x4, u16x8};

pub(crate) struct EntryIndex {
    pub fingerprints: Vec<Fingerprint>,
    pub locations: Vec<EntryLocation>,
    /// The keys that have combined records.
    pub combined_keys: Vec<KeyHash>,
    /// The offset after the last entry.
    pub end_offset: usize,
    /// The maximum of each 16 bits of the records' `NarrowFields`.
    max_fields: u16x8,
    scratch: [u8; ENTRY_WINDOW_BYTES],
}

impl EntryIndex {
    /// Indexes the entries from `offset` of `buffer` on. `entry_counts` has their number in each partition, and
    /// `total_count` is its sum. Returns `None` if they are invalid.
    #[inline(never)]
    pub fn build(
        buffer: &[u8],
        offset: usize,
        entry_counts: &[(u16, u32)],
        total_count: usize,
        hash_seed: u64,
    ) -> Option<Self> {
        let mut index = Self {
            fingerprints: Vec::new(),
            locations: Vec::new(),
            combined_keys: Vec::new(),
            end_offset: offset,
            max_fields: u16x8::default(),
            scratch: [0; _],
        };
        let mut all_fingerprints = vec![0; total_count];
        let mut all_locations = vec![EntryLocation::default(); total_count];
        let mut fingerprints = &mut all_fingerprints[..];
        let mut locations = &mut all_locations[..];
        for &(partition, count) in entry_counts {
            let fingerprints = fingerprints.split_off_mut(..count as usize)?;
            let locations = locations.split_off_mut(..count as usize)?;
            let mut start = 0;
            while start < fingerprints.len() {
                start = index.add_entries::<false>(buffer, partition, hash_seed, start, fingerprints, locations)?;
                start = index.add_entries::<true>(buffer, partition, hash_seed, start, fingerprints, locations)?;
            }
        }
        index.fingerprints = all_fingerprints;
        index.locations = all_locations;
        (index.end_offset <= buffer.len().min(EntryLocation::MAX_OFFSET)).then_some(index)
    }

    /// Fills `fingerprints` and `locations` from `start` on, up to an entry of the other family. Returns its index.
    #[inline(always)]
    fn add_entries<const IS_IPV6: bool>(
        &mut self,
        buffer: &[u8],
        partition: u16,
        hash_seed: u64,
        start: usize,
        fingerprints: &mut [Fingerprint],
        locations: &mut [EntryLocation],
    ) -> Option<usize> {
        let mut offset = self.end_offset;
        let mut max_fields = self.max_fields;
        let mut excess_durations = i32x4::default();
        let mut index = start;
        let locations = &mut locations[..fingerprints.len()];
        while index < fingerprints.len() {
            let bytes = get_window(buffer, offset as u32, &mut self.scratch);
            let shape = Shape(bytes[0]);
            if shape.is_ipv6() != IS_IPV6 {
                break;
            }
            prefetch_element(bytes, STREAM_PREFETCH_BYTES);
            let first_fields = NarrowFields::from_offset(bytes, 1 + FlowKey::get_length(IS_IPV6))?;
            let hash = FlowKey::take_from(&mut &bytes[1..], IS_IPV6)?.compute_hash(hash_seed);
            (hash.partition == partition).then_some(())?;
            for fields in [
                first_fields,
                NarrowFields::from_offset(bytes, shape.get_outer_record_offsets()[1])?,
            ] {
                excess_durations |= fields.detect_excess_duration();
                max_fields = max_fields.max(bytemuck::must_cast::<_, u16x8>(*fields.0));
            }
            fingerprints[index] = hash.fingerprint;
            locations[index] = EntryLocation::new(offset, shape.to_narrow_layout());
            if shape.is_unusual() {
                std::hint::cold_path();
                locations[index] = EntryLocation::new(offset, shape);
                if shape.is_combined() && self.combined_keys.last() != Some(&hash) {
                    self.combined_keys.push(hash);
                }
            }
            offset += shape.entry_length();
            index += 1;
        }
        self.end_offset = offset;
        self.max_fields = max_fields;
        excess_durations
            .to_array()
            .iter()
            .all(|&word| word >= 0)
            .then_some(index)
    }

    /// Returns whether all records start in their slice, and refer to dictionaries of these sizes.
    pub fn is_in_range(&self, attributes_count: usize, server_name_count: usize) -> bool {
        let maximums = NarrowFields(bytemuck::must_cast_ref(&self.max_fields)).decode_record();
        u64::from(maximums.start_offset_ms) < SLICE_MS
            && (maximums.attributes_index as usize) < attributes_count
            && (maximums.server_name_index as usize) < server_name_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::FrameEntry;
    use splitpath_record::BlockRecord;
    use splitpath_record::time::INTERVAL_MS;

    #[test]
    fn each_field_is_valid_up_to_its_limit() {
        let key = FlowKey::take_from(&mut &[7; 13][..], false).unwrap();
        let is_valid = |record: BlockRecord| {
            let buffer = &mut [0; _];
            let entry = FrameEntry::encode_single(key, &record, false, buffer);
            EntryIndex::build(entry.as_bytes(), 0, &[(key.compute_hash(1).partition, 1)], 1, 1)
                .is_some_and(|index| index.is_in_range(3, 40_000))
        };
        let largest = BlockRecord {
            side: 1,
            start_offset_ms: SLICE_MS as u32 - 1,
            duration_ms: INTERVAL_MS as u32,
            byte_count: u64::MAX,
            packet_count: u64::MAX,
            attributes_index: 2,
            server_name_index: 39_999,
            remote_as: u32::MAX,
        };
        assert!(is_valid(largest));
        let increments: [fn(&mut BlockRecord); _] = [
            |record| record.start_offset_ms += 1,
            |record| record.duration_ms += 1,
            |record| record.attributes_index += 1,
            |record| record.server_name_index += 1,
        ];
        for increment in increments {
            let mut record = largest;
            increment(&mut record);
            assert!(!is_valid(record), "{record:?}");
        }
    }
}
