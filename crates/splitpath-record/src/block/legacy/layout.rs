//! The columns of a row group.

use super::column::{COLUMN_CAPACITY, ColumnBuffer, Encoding};
use serde::{Deserialize, Serialize};

/// The largest number of entries in a row group. Its columns then fit in the L1 cache.
pub(super) const ROW_GROUP_ENTRY_COUNT: usize = COLUMN_CAPACITY / 2;

/// Entry flag: the entry has two records, one from each side.
pub(super) const IS_PAIR: u32 = 1;
/// Entry flag: an address is not IPv4.
pub(super) const IS_IPV6: u32 = 2;
/// Entry flag: the second of the sorted endpoints sent the first record.
pub(super) const IS_SENDER_SECOND: u32 = 4;
/// Entry flag: the second of the sorted endpoints is inside the tapped network, so its address is stored first.
pub(super) const IS_INSIDE_SECOND: u32 = 8;

/// The lower port of an entry is stored as an index into this table, or as index 0 and an explicit port.
pub(super) const COMMON_PORTS: [u16; 4] = [0, 443, 53, 80];
pub(super) const PORT_CODE_SHIFT: u32 = 4;
pub(super) const HIGH_PORT_SHIFT: u32 = 6;
/// Every entry takes at least this many bits, which bounds the entry count of a block by its length.
pub const ENTRY_PREFIX_WIDTH: u8 = 22;

/// Precedes a row group's columns, which its mantissa stream follows.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RowGroupHeader {
    pub counts: ColumnCounts,
    /// The time differences between entries are those of `end`, by which exporters order records, not of `start`.
    pub is_ordered_by_end: bool,
    /// The time from which the first entry's differs, as an offset in the slice.
    pub base_time_ms: u32,
    pub mantissa_length: usize,
}

impl RowGroupHeader {
    /// An entry's time is its first record's start offset plus its duration masked with this.
    #[inline(always)]
    pub fn get_duration_mask(&self) -> u32 {
        if self.is_ordered_by_end { u32::MAX } else { 0 }
    }
}

/// The number of values in each group of columns, or written or read so far.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ColumnCounts {
    pub entries: usize,
    pub explicit_ports: usize,
    pub ipv6_entries: usize,
    pub pairs: usize,
    pub server_names: usize,
}

impl ColumnCounts {
    pub fn is_valid(&self) -> bool {
        (1..=ROW_GROUP_ENTRY_COUNT).contains(&self.entries) && self.ipv6_entries.max(self.pairs) <= self.entries
    }

    #[inline(always)]
    pub fn count_ipv4_entries(&self) -> usize {
        self.entries - self.ipv6_entries
    }

    #[inline(always)]
    pub fn count_records(&self) -> usize {
        self.entries + self.pairs
    }
}

/// The unpacked columns of one row group.
pub(super) struct Columns {
    /// Per entry: the flags, the code of the lower port, and the higher port.
    pub prefixes: ColumnBuffer,
    /// Per entry: the difference between its first record's time and the previous entry's.
    pub time_differences: ColumnBuffer,
    /// Per entry: the duration of its first record.
    pub durations: ColumnBuffer,
    pub explicit_ports: ColumnBuffer,
    /// The inside and the outside address.
    pub ipv4_addresses: [ColumnBuffer; 2],
    /// The four words of the inside address, then of the outside address.
    pub ipv6_words: [[ColumnBuffer; 4]; 2],
    /// Per pair: the differences of the second record's start and duration from the first's.
    pub pair_differences: [ColumnBuffer; 2],
    /// Per record: twice the attributes index, plus 1 if the record has a server name.
    pub attributes: ColumnBuffer,
    /// Per record: the bit lengths of the byte count and the packet count. The bits below their leading 1 are in the
    /// mantissa stream, since heavy tails would make every chunk wide.
    pub counter_lengths: [ColumnBuffer; 2],
    pub server_name_indexes: ColumnBuffer,
}

impl Columns {
    pub fn allocate() -> Box<Self> {
        // This makes the program write every page. A masked vector load from a page that was never touched takes
        // hundreds of cycles, each time.
        let zeros = std::hint::black_box(ColumnBuffer::ZEROS);
        Box::new(Self {
            prefixes: zeros,
            time_differences: zeros,
            durations: zeros,
            explicit_ports: zeros,
            ipv4_addresses: [zeros; _],
            ipv6_words: [[zeros; _]; _],
            pair_differences: [zeros; _],
            attributes: zeros,
            counter_lengths: [zeros; _],
            server_name_indexes: zeros,
        })
    }

    /// Yields the columns that have values, in stored order, each with its value count and encoding.
    pub fn iter_stored(&mut self, counts: &ColumnCounts) -> impl Iterator<Item = (&mut ColumnBuffer, usize, Encoding)> {
        use Encoding::{MinWidth, VaryingBits};
        use std::slice::from_mut;
        let groups = [
            (
                from_mut(&mut self.prefixes),
                counts.entries,
                MinWidth(ENTRY_PREFIX_WIDTH),
            ),
            (from_mut(&mut self.time_differences), counts.entries, MinWidth(0)),
            (from_mut(&mut self.durations), counts.entries, MinWidth(0)),
            (from_mut(&mut self.explicit_ports), counts.explicit_ports, MinWidth(0)),
            (&mut self.ipv4_addresses, counts.count_ipv4_entries(), VaryingBits),
            (self.ipv6_words.as_flattened_mut(), counts.ipv6_entries, VaryingBits),
            (&mut self.pair_differences, counts.pairs, MinWidth(0)),
            (from_mut(&mut self.attributes), counts.count_records(), MinWidth(0)),
            (&mut self.counter_lengths, counts.count_records(), MinWidth(0)),
            (
                from_mut(&mut self.server_name_indexes),
                counts.server_names,
                MinWidth(0),
            ),
        ];
        groups
            .into_iter()
            .filter(|&(_, value_count, _)| value_count > 0)
            .flat_map(|(columns, value_count, encoding)| {
                columns.iter_mut().map(move |column| (column, value_count, encoding))
            })
    }
}

/// Returns `value - base` as an unsigned (zigzag) number that is small when the difference is.
#[inline(always)]
pub(super) fn encode_difference(value: u32, base: u32) -> u32 {
    let difference = value.wrapping_sub(base) as i32;
    (difference << 1 ^ difference >> 31) as u32
}
