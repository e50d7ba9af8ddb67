//! Decoding of blocks. Any input gives entries or an error, in time and memory linear in its size.

use super::bits::BitReader;
use super::dictionary::read_values;
use super::layout::{
    BlockHeader, COMMON_PORTS, ENTRY_PREFIX_WIDTH, FLAGS_WIDTH, FORMAT_VERSION, IS_INSIDE_SECOND, IS_PAIR,
    IS_SENDER_SECOND, PORT_CODE_WIDTH, decode_difference,
};
use super::{Attributes, BlockEntry, BlockRecord};
use crate::time::{INTERVAL_MS, MAX_TIME_MS, SLICE_MS};
use crate::{Address, Record};

/// The reason why a block cannot be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("block format version is {0}, expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("block header or dictionary is truncated or invalid")]
    InvalidHeader,
    #[error("block entry {0} is truncated or has a value out of range")]
    InvalidEntry(u32),
}

/// A parsed block header with its dictionaries, which borrow from the encoded block.
pub struct BlockReader<'a> {
    header: BlockHeader,
    attributes: Vec<Attributes<'a>>,
    server_names: Vec<&'a [u8]>,
    entries: &'a [u8],
}

impl<'a> BlockReader<'a> {
    /// Parses the header and the dictionaries. The caller verifies `BlockInfo::checksum`.
    pub fn parse(block: &'a [u8]) -> Result<Self, BlockError> {
        match block {
            [FORMAT_VERSION, body @ ..] => Self::parse_body(body).ok_or(BlockError::InvalidHeader),
            [version, ..] => Err(BlockError::UnsupportedVersion(*version)),
            [] => Err(BlockError::InvalidHeader),
        }
    }

    fn parse_body(body: &'a [u8]) -> Option<Self> {
        let (header, mut input) = postcard::take_from_bytes::<BlockHeader>(body).ok()?;
        let entry_count = u64::from(header.entry_count);
        let is_valid = header.slice_start_ms < MAX_TIME_MS
            && header.slice_start_ms.is_multiple_of(SLICE_MS)
            && entry_count * u64::from(ENTRY_PREFIX_WIDTH) <= input.len() as u64 * 8
            && (entry_count..=2 * entry_count).contains(&header.record_count.into())
            && header.address_columns.as_flattened().iter().all(|column| column.is_valid())
            && header.number_columns.iter().all(|columns| columns.is_valid());
        if !is_valid {
            return None;
        }
        let (mut terms, mut packed_attributes, mut server_names) = (Vec::new(), Vec::new(), vec![&[][..]]);
        read_values(&mut input, header.term_count, &mut terms)?;
        read_values(&mut input, header.attributes_count, &mut packed_attributes)?;
        read_values(&mut input, header.server_name_count, &mut server_names)?;
        let get_term = |index: [u8; 4]| terms.get(u32::from_le_bytes(index) as usize).copied();
        let unpack_attributes = |packed: &[u8]| match *packed.as_chunks::<4>().0 {
            [[scalars @ .., _], app_protocol, content_type] => {
                Some(Attributes::from_packed(scalars, get_term(app_protocol)?, get_term(content_type)?))
            }
            _ => None,
        };
        let attributes = packed_attributes.into_iter().map(unpack_attributes).collect::<Option<_>>()?;
        Some(Self { header, attributes, server_names, entries: input })
    }

    #[inline]
    pub fn slice_start_ms(&self) -> u64 {
        self.header.slice_start_ms
    }

    #[inline]
    pub fn entry_count(&self) -> usize {
        self.header.entry_count as usize
    }

    #[inline]
    pub fn record_count(&self) -> usize {
        self.header.record_count as usize
    }

    /// Returns the block's distinct attribute combinations.
    #[inline]
    pub fn attributes(&self) -> &[Attributes<'a>] {
        &self.attributes
    }

    /// Returns the block's distinct server names. Index 0 is the empty name.
    #[inline]
    pub fn server_names(&self) -> &[&'a [u8]] {
        &self.server_names
    }

    /// Calls `visit_entry` with each entry, up to the first invalid one.
    #[inline]
    pub fn for_each_entry(&self, mut visit_entry: impl FnMut(&BlockEntry)) -> Result<(), BlockError> {
        let mut reader = BitReader::new(self.entries);
        let (mut entry, mut time_ms) = (BlockEntry::default(), 0);
        for entry_index in 0..self.header.entry_count {
            let flags = self.read_key(&mut reader, &mut entry);
            let mut first = self.read_record(&mut reader, 0, u8::from(flags & IS_SENDER_SECOND != 0));
            time_ms = decode_difference(first.start_offset_ms, time_ms);
            first.start_offset_ms = time_ms.wrapping_sub(self.header.get_time_offset(first.duration_ms));
            let mut is_valid = self.is_in_range(&first);
            entry.records[0] = first;
            entry.is_pair = flags & IS_PAIR != 0;
            if entry.is_pair {
                let mut second = self.read_record(&mut reader, 1, first.side ^ 1);
                second.start_offset_ms = decode_difference(second.start_offset_ms, first.start_offset_ms);
                second.duration_ms = decode_difference(second.duration_ms, first.duration_ms);
                is_valid &= self.is_in_range(&second);
                entry.records[1] = second;
            }
            if !is_valid || reader.is_overrun() {
                return Err(BlockError::InvalidEntry(entry_index));
            }
            entry.protocol = self.attributes[first.attributes_index as usize].protocol;
            visit_entry(&entry);
        }
        Ok(())
    }

    /// Reads the endpoints into `entry` and returns the entry flags.
    #[inline(always)]
    fn read_key(&self, reader: &mut BitReader, entry: &mut BlockEntry) -> u8 {
        let prefix = reader.read_bits(ENTRY_PREFIX_WIDTH);
        let flags = prefix as u8;
        let common_port = COMMON_PORTS[(prefix >> FLAGS_WIDTH) as usize % COMMON_PORTS.len()];
        entry.endpoints[0].port = common_port | reader.read_bits(u16::BITS * u32::from(common_port == 0)) as u16;
        entry.endpoints[1].port = (prefix >> (FLAGS_WIDTH + PORT_CODE_WIDTH)) as u16;
        let words = self.header.read_addresses(reader, flags);
        let inside_index = usize::from(flags & IS_INSIDE_SECOND != 0);
        for order in 0..2 {
            let address = u128::from(words[2 * order]) << 64 | u128::from(words[2 * order + 1]);
            entry.endpoints[inside_index ^ order].address = Address(address.to_be_bytes());
        }
        flags
    }

    #[inline(always)]
    fn read_record(&self, reader: &mut BitReader, record_index: usize, side: u8) -> BlockRecord {
        let [attributes_index, server_name_index, start_offset_ms, duration_ms, byte_count, packet_count] =
            self.header.number_columns[record_index].read_numbers(reader);
        BlockRecord {
            side,
            start_offset_ms: start_offset_ms as u32,
            duration_ms: duration_ms as u32,
            byte_count,
            packet_count,
            attributes_index: attributes_index as u32,
            server_name_index: server_name_index as u32,
        }
    }

    #[inline(always)]
    fn is_in_range(&self, record: &BlockRecord) -> bool {
        u64::from(record.start_offset_ms) < SLICE_MS
            && u64::from(record.duration_ms) <= INTERVAL_MS
            && (record.attributes_index as usize) < self.attributes.len()
            && (record.server_name_index as usize) < self.server_names.len()
    }
}

/// Calls `visit_record` with each record of `block`, in no particular order.
pub fn decode_block<'a>(block: &'a [u8], mut visit_record: impl FnMut(&Record<'a>)) -> Result<(), BlockError> {
    let reader = BlockReader::parse(block)?;
    reader.for_each_entry(|entry| {
        for record in entry.records() {
            let attributes = &reader.attributes[record.attributes_index as usize];
            let start_ms = reader.slice_start_ms() + u64::from(record.start_offset_ms);
            visit_record(&Record {
                start_ms,
                end_ms: start_ms + u64::from(record.duration_ms),
                protocol: entry.protocol,
                source: entry.endpoints[usize::from(record.side)],
                destination: entry.endpoints[usize::from(record.side ^ 1)],
                byte_count: record.byte_count,
                packet_count: record.packet_count,
                direction: attributes.direction,
                tcp_flags: attributes.tcp_flags,
                role: attributes.role,
                is_bypassed: attributes.is_bypassed,
                app_protocol: attributes.app_protocol,
                server_name: reader.server_names[record.server_name_index as usize],
                content_type: attributes.content_type,
            });
        }
    })
}
