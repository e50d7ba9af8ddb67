//! Encoding of blocks: collects the records of one slice, pairs opposite halves, and packs them.

use super::Attributes;
use super::bits::{BitWriter, PADDING_BYTES};
use super::dictionary::Dictionary;
use super::layout::{
    AddressColumn, BlockHeader, COMMON_PORTS, ENTRY_PREFIX_WIDTH, FLAGS_WIDTH, FORMAT_VERSION, IS_INSIDE_SECOND,
    IS_IPV6, IS_PAIR, IS_SENDER_SECOND, NumberColumns, PORT_CODE_WIDTH, RecordNumbers, encode_difference,
};
use super::pairing::{HASH_MULTIPLIER, PairingTable};
use crate::time::INTERVAL_MS;
use crate::{Address, BlockInfo, Direction, Record, TapCounters};
use std::hint::select_unpredictable;

/// An upper bound of the encoded size of an entry.
const MAX_ENTRY_BYTES: usize = 128;
const ATTRIBUTES_SLOT_BITS: u32 = 10;

/// Direct-mapped caches and scratch space shared by the blocks of a batch. A collision costs only size or time.
pub(crate) struct WriterCaches {
    pairing: PairingTable,
    attributes: Box<[CachedAttributes; 1 << ATTRIBUTES_SLOT_BITS]>,
    packed_entries: Vec<u8>,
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
            attributes: Box::new([CachedAttributes::default(); _]),
            packed_entries: Vec::new(),
        }
    }
}

/// The narrow form of `RecordNumbers`.
#[derive(Clone, Copy, Default)]
struct PendingRecord {
    attributes_index: u32,
    server_name_index: u32,
    start_offset_ms: u32,
    duration_ms: u32,
    byte_count: u64,
    packet_count: u64,
}

impl PendingRecord {
    #[inline(always)]
    fn to_numbers(self) -> RecordNumbers {
        [
            self.attributes_index.into(),
            self.server_name_index.into(),
            self.start_offset_ms.into(),
            self.duration_ms.into(),
            self.byte_count,
            self.packet_count,
        ]
    }
}

struct PendingEntry {
    /// The first record's source and destination.
    addresses: [Address; 2],
    ports: [u16; 2],
    protocol: u8,
    flags: u8,
    records: [PendingRecord; 2],
}

impl PendingEntry {
    /// Returns the values of the four address columns.
    #[inline(always)]
    fn get_address_words(&self) -> [u64; 4] {
        let inside_index = usize::from((self.flags & IS_SENDER_SECOND != 0) != (self.flags & IS_INSIDE_SECOND != 0));
        let inside = u128::from_be_bytes(self.addresses[inside_index].0);
        let outside = u128::from_be_bytes(self.addresses[inside_index ^ 1].0);
        [(inside >> 64) as u64, inside as u64, (outside >> 64) as u64, outside as u64]
    }

    #[inline(always)]
    fn is_unpaired_reverse_of(&self, record: &Record) -> bool {
        self.flags & IS_PAIR == 0
            && self.addresses[0] == record.destination.address
            && self.addresses[1] == record.source.address
            && self.ports == [record.destination.port, record.source.port]
            && self.protocol == record.protocol
            && record.source != record.destination
    }
}

/// Accumulates one block. Its allocations are reused after `start_block`.
#[derive(Default)]
pub(crate) struct BlockWriter {
    block_id: u64,
    info: BlockInfo,
    entries: Vec<PendingEntry>,
    terms: Dictionary,
    attributes: Dictionary,
    server_names: Dictionary,
}

impl BlockWriter {
    /// Empties the writer. `block_id` is not 0, and is unique among the blocks that share a `WriterCaches`.
    pub fn start_block(&mut self, block_id: u64, slice_start_ms: u64, is_late: bool) {
        self.block_id = block_id;
        self.info = BlockInfo { slice_start_ms, is_late, ..BlockInfo::default() };
        self.entries.clear();
        self.terms.clear();
        self.attributes.clear();
        self.server_names.clear();
    }

    /// Adds a record that starts in this block's slice and crosses no interval boundary.
    #[inline]
    pub fn push_record(&mut self, record: &Record, caches: &mut WriterCaches) {
        self.info.record_count += 1;
        self.info.counters += TapCounters { bytes: record.byte_count.into(), packets: record.packet_count.into() };
        let entry_count = self.entries.len();
        let candidate_index = caches.pairing.replace_entry(record, entry_count);
        let mut pending = PendingRecord {
            attributes_index: self.find_attributes(record, caches),
            server_name_index: match record.server_name {
                [] => 0,
                name => self.server_names.intern_value(name) + 1,
            },
            start_offset_ms: (record.start_ms - self.info.slice_start_ms) as u32,
            duration_ms: (record.end_ms - record.start_ms) as u32,
            byte_count: record.byte_count,
            packet_count: record.packet_count,
        };
        if let Some(entry) = self.entries.get_mut(candidate_index)
            && entry.is_unpaired_reverse_of(record)
        {
            pending.start_offset_ms = encode_difference(pending.start_offset_ms, entry.records[0].start_offset_ms);
            pending.duration_ms = encode_difference(pending.duration_ms, entry.records[0].duration_ms);
            entry.records[1] = pending;
            entry.flags |= IS_PAIR;
            caches.pairing.count_pair(entry_count - candidate_index);
        } else {
            self.entries.push(PendingEntry {
                addresses: [record.source.address, record.destination.address],
                ports: [record.source.port, record.destination.port],
                protocol: record.protocol,
                flags: compute_flags(record),
                records: [pending, PendingRecord::default()],
            });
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

    /// Appends the encoded block to `output`.
    pub fn write_block(&self, output: &mut Vec<u8>, caches: &mut WriterCaches) -> BlockInfo {
        caches.pairing.adjust_size();
        let block_offset = output.len();
        let header = self.build_header();
        output.push(FORMAT_VERSION);
        postcard::to_extend(&header, output).expect("a Vec accepts any header");
        for dictionary in [&self.terms, &self.attributes, &self.server_names] {
            output.extend_from_slice(dictionary.as_bytes());
        }
        let capacity = (self.entries.len() + 1) * MAX_ENTRY_BYTES;
        if caches.packed_entries.len() < capacity {
            caches.packed_entries = vec![0; capacity.next_power_of_two()];
        }
        let mut writer = BitWriter::new(&mut caches.packed_entries);
        let mut previous_time_ms = 0;
        for entry in &self.entries {
            write_entry(&mut writer, &header, entry, &mut previous_time_ms);
        }
        output.extend_from_slice(writer.into_bytes());
        output.extend_from_slice(&[0; PADDING_BYTES]);
        let block = &output[block_offset..];
        BlockInfo { length: block.len() as u32, checksum: crc32fast::hash(block), ..self.info }
    }

    /// Returns whether, in a sample, consecutive entries differ less in `end` than in `start`.
    fn is_ordered_by_end(&self) -> bool {
        const SAMPLE_SIZE: usize = 32;
        let votes = self.entries.windows(2).step_by(self.entries.len() / SAMPLE_SIZE + 1).map(|entries| {
            let [earlier, later] = [entries[0].records[0], entries[1].records[0]];
            let end_distance =
                (earlier.start_offset_ms + earlier.duration_ms).abs_diff(later.start_offset_ms + later.duration_ms);
            earlier.start_offset_ms.abs_diff(later.start_offset_ms).cmp(&end_distance) as i32
        });
        votes.sum::<i32>() > 0
    }

    fn build_header(&self) -> BlockHeader {
        let (mut any_set, mut any_clear) = ([[0; 4]; 2], [[0; 4]; 2]);
        // The time differences of first records are not known yet, so their column allows the largest possible one.
        let widest_time = PendingRecord { start_offset_ms: 2 * INTERVAL_MS as u32, ..PendingRecord::default() };
        let mut number_bits = [widest_time.to_numbers(), RecordNumbers::default()];
        for entry in &self.entries {
            let family = usize::from(entry.flags & IS_IPV6 != 0);
            for (column, word) in entry.get_address_words().into_iter().enumerate() {
                any_set[family][column] |= word;
                any_clear[family][column] |= !word;
            }
            for (bits, record) in number_bits.iter_mut().zip(&entry.records) {
                bits.iter_mut().zip(record.to_numbers()).for_each(|(bits, number)| *bits |= number);
            }
        }
        BlockHeader {
            slice_start_ms: self.info.slice_start_ms,
            entry_count: self.entries.len() as u32,
            record_count: self.info.record_count,
            is_ordered_by_end: self.is_ordered_by_end(),
            attributes_count: self.attributes.value_count(),
            term_count: self.terms.value_count(),
            server_name_count: self.server_names.value_count(),
            address_columns: [0, 1].map(|family: usize| {
                std::array::from_fn(|column| AddressColumn::new(any_set[family][column], any_clear[family][column]))
            }),
            number_columns: number_bits.map(NumberColumns::new),
        }
    }
}

/// Returns the flags of an entry whose only record is `record`.
#[inline(always)]
fn compute_flags(record: &Record) -> u8 {
    let is_sender_second = record.source > record.destination;
    // Without a direction, the endpoint with the higher port is taken as the inside one.
    let is_inside_second =
        (record.direction == Direction::Unknown) | ((record.direction == Direction::Out) == is_sender_second);
    let is_ipv4 = record.source.address.is_ipv4() & record.destination.address.is_ipv4();
    (u8::from(!is_ipv4) * IS_IPV6)
        | (u8::from(is_sender_second) * IS_SENDER_SECOND)
        | (u8::from(is_inside_second) * IS_INSIDE_SECOND)
}

#[inline(always)]
fn write_entry(writer: &mut BitWriter, header: &BlockHeader, entry: &PendingEntry, previous_time_ms: &mut u32) {
    let (low_port, high_port) = (entry.ports[0].min(entry.ports[1]), entry.ports[0].max(entry.ports[1]));
    let port_code: u64 = (0..).zip(COMMON_PORTS).map(|(code, port)| code * u64::from(port == low_port)).sum();
    let prefix =
        u64::from(entry.flags) | port_code << FLAGS_WIDTH | u64::from(high_port) << (FLAGS_WIDTH + PORT_CODE_WIDTH);
    let (explicit_port, port_width) = select_unpredictable(port_code == 0, (u64::from(low_port), u16::BITS), (0, 0));
    writer.write_bits(prefix | explicit_port << ENTRY_PREFIX_WIDTH, ENTRY_PREFIX_WIDTH + port_width);
    header.write_addresses(writer, entry.flags, entry.get_address_words());
    let mut first = entry.records[0];
    let time_ms = first.start_offset_ms + header.get_time_offset(first.duration_ms);
    first.start_offset_ms = encode_difference(time_ms, std::mem::replace(previous_time_ms, time_ms));
    header.number_columns[0].write_numbers(writer, first.to_numbers());
    if entry.flags & IS_PAIR != 0 {
        header.number_columns[1].write_numbers(writer, entry.records[1].to_numbers());
    }
}
