//! Encoding of blocks: collects the records of one slice, pairs opposite halves, and packs them.

use super::Attributes;
use super::compression::compress_names;
use super::dictionary::Dictionary;
use super::layout::{BlockHeader, FORMAT_VERSION, SEGMENT_ENTRY_COUNT};
use super::mantissa::PADDING_BYTES;
use super::names::{NameDictionary, NameTable};
use super::pairing::{HASH_MULTIPLIER, PairingTable};
use super::segment_writer::{PendingEntry, PendingKey, PendingRecord, SegmentWriter};
use crate::{BlockInfo, Record, TapCounters};
use std::hint::select_unpredictable;

const MAX_SPARE_SEGMENT_COUNT: usize = 128;
const ATTRIBUTES_SLOT_BITS: u32 = 10;

/// Direct-mapped caches and scratch space shared by the blocks of a batch. A collision costs only size or time.
pub(super) struct WriterCaches {
    pub pairing: PairingTable,
    pub names: NameTable,
    attributes: Box<[CachedAttributes; 1 << ATTRIBUTES_SLOT_BITS]>,
    segment_writer: SegmentWriter,
    /// Empty segment buffers. The last one was used most recently, so it is likely in the CPU cache.
    spare_segments: Vec<Vec<PendingEntry>>,
}

#[derive(Clone, Copy, Default)]
struct CachedAttributes {
    key: u64,
    /// 0 in an unused slot.
    block_id: u64,
    index: u32,
}

impl Default for WriterCaches {
    fn default() -> Self {
        Self {
            pairing: PairingTable::default(),
            names: NameTable::default(),
            attributes: Box::new([CachedAttributes::default(); _]),
            segment_writer: SegmentWriter::default(),
            spare_segments: Vec::new(),
        }
    }
}

/// Accumulates one block. Its allocations are reused after `start_block`.
#[derive(Default)]
pub(super) struct BlockWriter {
    pub block_id: u64,
    info: BlockInfo,
    entry_count: usize,
    packed_entry_count: usize,
    packed_segments: Vec<u8>,
    /// The entries after the packed ones. All segments but the last are full.
    pending_segments: Vec<Vec<PendingEntry>>,
    terms: Dictionary,
    attributes: Dictionary,
    pub server_names: NameDictionary,
    /// Set by `close_block`.
    compressed_names: Option<Vec<u8>>,
}

impl BlockWriter {
    /// Empties the writer. `block_id` is not 0, and is unique among the blocks that share a `WriterCaches`.
    pub fn start_block(&mut self, block_id: u64, slice_start_ms: u64, is_late: bool) {
        self.block_id = block_id;
        self.info = BlockInfo { slice_start_ms, is_late, ..BlockInfo::default() };
        (self.entry_count, self.packed_entry_count) = (0, 0);
        self.packed_segments.clear();
        self.terms.clear();
        self.attributes.clear();
        self.server_names.clear();
        self.compressed_names = None;
    }

    /// Counts a record of this block, and returns its stored form, still without the server name.
    #[inline(always)]
    pub fn count_record(&mut self, record: &Record, caches: &mut WriterCaches) -> PendingRecord {
        self.info.record_count += 1;
        if record.is_estimate {
            self.info.estimated_bytes += u128::from(record.byte_count);
        }
        self.info.counters += TapCounters { bytes: record.byte_count.into(), packets: record.packet_count.into() };

        PendingRecord {
            attributes_index: self.find_attributes(record, caches),
            server_name_index: 0,
            start_offset_ms: (record.start_ms - self.info.slice_start_ms) as u32,
            duration_ms: (record.end_ms - record.start_ms) as u32,
            byte_count: record.byte_count,
            packet_count: record.packet_count,
        }
    }

    /// Adds `record` to the entry of its other half, or to a new entry.
    #[inline(always)]
    pub fn add_record(&mut self, key: &PendingKey, key_hash: u64, record: &PendingRecord, caches: &mut WriterCaches) {
        let candidate_index = caches.pairing.get_candidate(key_hash);
        if self.get_pending_entry(candidate_index).is_some_and(|entry| entry.try_pair(key, record)) {
            return caches.pairing.count_pair(self.entry_count - candidate_index);
        }
        if self.entry_count.is_multiple_of(SEGMENT_ENTRY_COUNT) {
            self.start_segment(caches);
        }
        self.pending_segments.last_mut().expect("a segment was started").push(PendingEntry::new(key, record));
        caches.pairing.insert_entry(key_hash, self.entry_count);
        self.entry_count += 1;
    }

    /// Loads the pending entry at `entry_index`, or without a branch the last one. The result is arbitrary.
    #[inline(always)]
    pub fn preload_entry(&mut self, entry_index: usize) -> u8 {
        let entry_index = entry_index.max(self.packed_entry_count).min(self.entry_count.wrapping_sub(1));
        self.get_pending_entry(entry_index).map_or(0, |entry| entry.key.protocol ^ u8::from(entry.is_pair))
    }

    #[inline(always)]
    fn get_pending_entry(&mut self, entry_index: usize) -> Option<&mut PendingEntry> {
        let segment_index = entry_index.wrapping_sub(self.packed_entry_count) / SEGMENT_ENTRY_COUNT;
        self.pending_segments.get_mut(segment_index)?.get_mut(entry_index % SEGMENT_ENTRY_COUNT)
    }

    /// Packs the segments that have left the pairing window, and adds an empty one.
    #[cold]
    fn start_segment(&mut self, caches: &mut WriterCaches) {
        self.pack_segments(caches.pairing.window_entry_count().div_ceil(SEGMENT_ENTRY_COUNT), caches);
        self.pending_segments.push(caches.spare_segments.pop().unwrap_or_default());
    }

    /// Packs all pending segments but the last `retained_count`.
    fn pack_segments(&mut self, retained_count: usize, caches: &mut WriterCaches) {
        for mut entries in self.pending_segments.drain(..self.pending_segments.len().saturating_sub(retained_count)) {
            caches.segment_writer.write_segment(&entries, &mut self.packed_segments);
            self.packed_entry_count += entries.len();
            entries.clear();
            if caches.spare_segments.len() < MAX_SPARE_SEGMENT_COUNT {
                caches.spare_segments.push(entries);
            }
        }
    }

    /// Returns the attributes index of `record`, from the cache if its attributes fit in one word.
    #[inline(always)]
    fn find_attributes(&mut self, record: &Record, caches: &mut WriterCaches) -> u32 {
        let length = record.app_protocol.len();
        if length > 4 || !record.content_type.is_empty() {
            return self.intern_attributes(record);
        }
        // These four indexes cover every byte of a value of 1 to 4 bytes, without a branch on its length.
        let text = select_unpredictable(length == 0, &[0][..], record.app_protocol);
        let last = text.len() - 1;
        let [protocol, tcp_flags, enumerations] = Attributes::pack_scalars(record);
        let text_bits = u32::from_le_bytes([text[0], text[last / 2], text[text.len() / 2], text[last]]);
        let scalar_bits = u32::from_le_bytes([protocol, tcp_flags, enumerations, length as u8]);
        let key = u64::from(text_bits) << 32 | u64::from(scalar_bits);
        let hash = (key ^ self.block_id << 27).wrapping_mul(HASH_MULTIPLIER);
        let slot = &mut caches.attributes[(hash >> (64 - ATTRIBUTES_SLOT_BITS)) as usize];
        if slot.key != key || slot.block_id != self.block_id {
            *slot = CachedAttributes { key, block_id: self.block_id, index: self.intern_attributes(record) };
        }
        slot.index
    }

    #[inline(never)]
    fn intern_attributes(&mut self, record: &Record) -> u32 {
        let [protocol, tcp_flags, enumerations] = Attributes::pack_scalars(record);
        let app_protocol = self.terms.intern_value(record.app_protocol).to_le_bytes();
        let content_type = self.terms.intern_value(record.content_type).to_le_bytes();
        self.attributes
            .intern_value([[protocol, tcp_flags, enumerations, 0], app_protocol, content_type].as_flattened())
    }

    /// Packs the remaining entries, and returns an upper bound of the block's length.
    pub fn close_block(&mut self, caches: &mut WriterCaches) -> usize {
        const MAX_HEADER_BYTES: usize = 46;
        self.pack_segments(0, caches);
        let sum_lengths = |writer: &Self| writer.list_sections().iter().map(|section| section.len()).sum::<usize>();
        self.compressed_names =
            compress_names(self.server_names.as_bytes(), sum_lengths(self), self.info.record_count as usize);
        MAX_HEADER_BYTES + sum_lengths(self)
    }

    fn get_stored_names(&self) -> &[u8] {
        self.compressed_names.as_deref().unwrap_or(self.server_names.as_bytes())
    }

    fn list_sections(&self) -> [&[u8]; 5] {
        [
            self.terms.as_bytes(),
            self.attributes.as_bytes(),
            self.get_stored_names(),
            &self.packed_segments,
            &[0; PADDING_BYTES],
        ]
    }

    /// Appends the closed block to `output`.
    pub fn write_block(&self, output: &mut Vec<u8>) -> BlockInfo {
        let block_offset = output.len();
        let header = self.build_header();
        output.push(FORMAT_VERSION);
        postcard::to_extend(&header, output).expect("a Vec accepts any header");
        self.list_sections().into_iter().for_each(|section| output.extend_from_slice(section));
        let block = &output[block_offset..];
        BlockInfo { length: block.len() as u32, checksum: crc32fast::hash(block), ..self.info }
    }

    fn build_header(&self) -> BlockHeader {
        BlockHeader {
            slice_start_ms: self.info.slice_start_ms,
            entry_count: self.entry_count as u32,
            record_count: self.info.record_count,
            attributes_count: self.attributes.value_count(),
            term_count: self.terms.value_count(),
            server_name_count: self.server_names.name_count(),
            names_length: self.server_names.as_bytes().len() as u32,
            stored_names_length: self.get_stored_names().len() as u32,
        }
    }
}
