//! Encoding of blocks: collects the records of one slice, pairs opposite halves, and packs them.

use super::compression::compress_names;
use super::dictionary::Dictionary;
use super::layout::{BlockHeader, FORMAT_VERSION};
use super::mantissa::PADDING_BYTES;
use super::names::{NameDictionary, NameIndexCache};
use super::pairing::{GROUP_RECORD_COUNT, HASH_MULTIPLIER, PairingTable};
use super::row_group_writer::RowGroupWriter;
use super::staging::{RecordRing, StagedRecord, StagedReferences};
use super::{Attributes, AttributesKey};
use crate::{BlockInfo, Record, TapCounters};

/// Sparse input has many blocks of a few records.
const MIN_RING_CAPACITY: usize = 8;
/// Interleaved blocks defeat the hardware prefetcher, so a writer prefetches the slot that is this far ahead.
const PREFETCH_DISTANCE: usize = 8;
const ATTRIBUTES_SLOT_BITS: u32 = 11;

/// Direct-mapped caches and scratch space shared by the blocks of a batch. A collision costs only size or time.
pub(super) struct WriterCaches {
    pub pairing: PairingTable,
    pub names: NameIndexCache,
    attributes: Box<[CachedAttributes; 1 << ATTRIBUTES_SLOT_BITS]>,
    row_group_writer: RowGroupWriter,
}

#[derive(Clone, Copy, Default)]
struct CachedAttributes {
    key: AttributesKey,
    /// 0 in an unused slot.
    block_id: u64,
    index: u32,
}

impl Default for WriterCaches {
    fn default() -> Self {
        Self {
            pairing: PairingTable::default(),
            names: NameIndexCache::default(),
            attributes: Box::new([CachedAttributes::default(); _]),
            row_group_writer: RowGroupWriter::default(),
        }
    }
}

/// Accumulates one block. Its allocations are reused after `start_block`.
#[derive(Default)]
pub(super) struct BlockWriter {
    pub block_id: u64,
    info: BlockInfo,
    records: RecordRing,
    record_count: usize,
    /// The records before these indexes are counted and paired, and packed.
    paired_count: usize,
    packed_count: usize,
    /// The `record_count` at which `free_ring_slots` must be called.
    record_limit: usize,
    entry_count: usize,
    packed_row_groups: Vec<u8>,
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
        self.info = BlockInfo {
            slice_start_ms,
            is_late,
            ..BlockInfo::default()
        };
        (
            self.record_count,
            self.paired_count,
            self.packed_count,
            self.record_limit,
            self.entry_count,
        ) = (0, 0, 0, 0, 0);
        self.packed_row_groups.clear();
        self.terms.clear();
        self.attributes.clear();
        self.server_names.clear();
        self.compressed_names = None;
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.record_count == self.record_limit
    }

    /// Returns whether `free_ring_slots` would pack records, whose server names must be set by then.
    pub fn is_window_full(&self, caches: &WriterCaches) -> bool {
        self.record_count - self.packed_count >= caches.pairing.window_record_count
    }

    /// Adds a record without its server name, and returns its index. The writer must not be full.
    #[inline(always)]
    pub fn add_record(&mut self, record: &Record, key: Option<AttributesKey>, caches: &mut WriterCaches) -> usize {
        if record.is_estimate {
            self.info.estimated_bytes += u128::from(record.byte_count);
        }
        let (attributes_index, index) = (self.find_attributes(record, key, caches), self.record_count);
        let staged = StagedRecord::new(record, self.info.slice_start_ms, attributes_index);
        let (mut records, mut references) = self.records.borrow_with_references();
        caches.pairing.prefetch_slot(&staged);
        records[index] = staged;
        references[index] = StagedReferences::default();
        records.prefetch_record(index + PREFETCH_DISTANCE);
        self.record_count += 1;
        index
    }

    #[inline(always)]
    pub fn set_server_name(&mut self, record_index: usize, server_name_index: u32) {
        self.records.borrow_with_references().1[record_index].server_name_index = server_name_index;
    }

    /// Pairs the latest records, and grows the ring or packs its oldest records until it has a free slot.
    pub fn free_ring_slots(&mut self, caches: &mut WriterCaches) {
        let window_record_count = caches.pairing.window_record_count;
        if self.record_count == 0 {
            self.records
                .set_capacity(self.records.capacity().clamp(MIN_RING_CAPACITY, window_record_count));
        }
        self.pair_new_records(caches);
        if self.is_window_full(caches) {
            self.pack_row_group(caches);
        } else if self.record_count == self.records.capacity() && self.record_count < window_record_count {
            self.records.set_capacity(2 * self.record_count);
        }
        self.record_limit = (self.record_count + GROUP_RECORD_COUNT).min(self.packed_count + self.records.capacity());
    }

    fn pair_new_records(&mut self, caches: &mut WriterCaches) {
        let group = std::mem::replace(&mut self.paired_count, self.record_count)..self.record_count;
        let (records, mut counters) = (self.records.borrow_records(), self.info.counters);
        for record in group.clone().map(|index| &records[index]) {
            counters += TapCounters {
                bytes: record.byte_count.into(),
                packets: record.packet_count.into(),
            };
        }
        (self.info.counters, self.info.record_count) = (counters, self.record_count as u32);
        caches.pairing.pair_records(&mut self.records, group, self.packed_count);
    }

    fn pack_row_group(&mut self, caches: &mut WriterCaches) {
        let mut unpacked = self.packed_count..self.record_count;
        self.entry_count += caches.row_group_writer.write_row_group(
            &mut self.records,
            &mut unpacked,
            &mut caches.pairing,
            &mut self.packed_row_groups,
        );
        self.packed_count = unpacked.start;
    }

    /// Returns the attributes index of `record`, from the cache if it has a key.
    #[inline(always)]
    fn find_attributes(&mut self, record: &Record, key: Option<AttributesKey>, caches: &mut WriterCaches) -> u32 {
        let intern = |writer: &mut Self| {
            writer.intern_attributes(
                Attributes::pack_scalars(record),
                record.app_protocol,
                record.content_type,
            )
        };
        let Some(key) = key else { return intern(self) };
        let hash = (key.0 ^ self.block_id << 12).wrapping_mul(HASH_MULTIPLIER);
        let slot = &mut caches.attributes[(hash >> (64 - ATTRIBUTES_SLOT_BITS)) as usize];
        if slot.key != key || slot.block_id != self.block_id {
            *slot = CachedAttributes {
                key,
                block_id: self.block_id,
                index: intern(self),
            };
        }
        slot.index
    }

    #[cold]
    #[inline(never)]
    fn intern_attributes(&mut self, scalars: [u8; 3], app_protocol: &[u8], content_type: &[u8]) -> u32 {
        let [protocol, tcp_flags, enumerations] = scalars;
        let app_protocol = self.terms.intern_value(app_protocol).to_le_bytes();
        let content_type = self.terms.intern_value(content_type).to_le_bytes();
        self.attributes
            .intern_value([[protocol, tcp_flags, enumerations, 0], app_protocol, content_type].as_flattened())
    }

    /// Packs the remaining entries, and returns an upper bound of the block's length.
    pub fn close_block(&mut self, batch_record_count: usize, caches: &mut WriterCaches) -> usize {
        const MAX_HEADER_BYTES: usize = 46;
        self.pair_new_records(caches);
        while self.packed_count < self.record_count {
            self.pack_row_group(caches);
        }
        let sum_lengths = |writer: &Self| {
            writer
                .list_sections()
                .iter()
                .map(|section| section.len())
                .sum::<usize>()
        };
        self.compressed_names = compress_names(
            self.server_names.as_bytes(),
            sum_lengths(self),
            self.info.record_count as usize,
            batch_record_count,
        );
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
            &self.packed_row_groups,
            &[0; PADDING_BYTES],
        ]
    }

    /// Appends the closed block to `output`.
    pub fn write_block(&self, output: &mut Vec<u8>) -> BlockInfo {
        let block_offset = output.len();
        let header = self.build_header();
        output.push(FORMAT_VERSION);
        postcard::to_extend(&header, output).expect("a Vec accepts any header");
        self.list_sections()
            .into_iter()
            .for_each(|section| output.extend_from_slice(section));
        let block = &output[block_offset..];
        BlockInfo {
            length: block.len() as u32,
            checksum: crc32fast::hash(block),
            ..self.info
        }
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
