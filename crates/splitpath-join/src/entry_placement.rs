//! Unpacks pages into entries that are sorted by partition, in two passes.
//!
//! The first hashes the keys and counts the entries of each *slot*: a partition and a shape. The second writes each entry
//! once, at its final offset.

use crate::entry::{EntryLocation, FrameEntry, MAX_ENTRY_BYTES, REMOTE_AS_BYTES, Shape, copy_indexes, encode_entry};
use crate::entry_lanes::EntryPieces;
use crate::frame::{FrameHeader, IndexedFrame};
use crate::key::{Fingerprint, KeyHash};
use crate::prefetch::prefetch_element;
use bytes::Bytes;
use splitpath_record::{
    MAX_STRIPE_ROW_COUNT, PARTITION_COUNT, Page, PageContext, PageReader, PartitionSet, RowColumns, RowPart,
    UNIT_ROW_COUNT, Unit,
};

/// A partition has a slot for each narrow shape, with IPv4 first, and one for the entries that are not from vectors.
const SLOTS_PER_PARTITION: u16 = 5;
const ENCODED_SLOT: u16 = 4;

/// A plain frame, and its index.
pub(crate) struct SortedEntries {
    pub encoded: Bytes,
    pub entry_counts: Vec<(u16, u32)>,
    pub fingerprints: Vec<Fingerprint>,
    pub locations: Vec<EntryLocation>,
}

/// A number of entries in the low half, and their size in the high half. One addition advances both.
#[derive(Clone, Copy, Default)]
struct Cursor(u64);

impl Cursor {
    /// Adds one entry, and returns the previous number and size.
    #[inline(always)]
    fn advance(&mut self, entry_bytes: usize) -> (usize, usize) {
        let previous = *self;
        self.0 += 1 + ((entry_bytes as u64) << u32::BITS);
        previous.get_counts()
    }

    #[inline(always)]
    fn get_counts(self) -> (usize, usize) {
        (self.0 as u32 as usize, (self.0 >> u32::BITS) as usize)
    }
}

/// The result of the first pass.
pub(crate) struct EntryCounter<'a> {
    pages: &'a [(Page<'a>, PageContext<'a>)],
    plain: &'a IndexedFrame,
    partitions: &'a PartitionSet,
    hash_seed: u64,
    /// By partition. Those outside `partitions` share the slots from 0 on, whose entries are dropped.
    first_slots: Box<[u16; PARTITION_COUNT as usize]>,
    /// By slot, without the entries of `ENCODED_SLOT`.
    slot_sizes: Vec<Cursor>,
    /// For each row, in the order of `pages`. A row with wide counters is dropped, and is in `wide_entries`.
    fingerprints: Vec<Fingerprint>,
    slots: Vec<u16>,
    wide_entries: Vec<(KeyHash, [u8; MAX_ENTRY_BYTES])>,
    pieces: Box<EntryPieces>,
}

impl<'a> EntryCounter<'a> {
    /// Counts the entries of `partitions` in `pages`. Returns `None` if a key is invalid or misplaced.
    pub fn count_entries(
        pages: &'a [(Page<'a>, PageContext<'a>)],
        plain: &'a IndexedFrame,
        partitions: &'a PartitionSet,
        hash_seed: u64,
    ) -> Option<Self> {
        let mut first_slots = Box::new([0; _]);
        for (partition, rank) in partitions.iter().zip(1..) {
            first_slots[usize::from(partition)] = rank * SLOTS_PER_PARTITION;
        }
        let row_count = pages.iter().map(|(page, _)| page.count_rows()).sum();
        let mut counter = Self {
            pages,
            plain,
            partitions,
            hash_seed,
            first_slots,
            slot_sizes: vec![Cursor::default(); (1 + partitions.len()) * usize::from(SLOTS_PER_PARTITION)],
            fingerprints: Vec::with_capacity(row_count),
            slots: Vec::with_capacity(row_count),
            wide_entries: Vec::new(),
            pieces: Box::default(),
        };
        PageReader::with_reused(|reader| {
            pages.iter().enumerate().try_for_each(|(index, (page, context))| {
                pages.get(index + 1).inspect(|(next, _)| next.prefetch_bytes());
                reader.read_stripes(
                    (page, context),
                    page.get_all_units(),
                    RowPart::Keys,
                    &mut |rows, units| counter.count_rows(rows, units),
                )
            })
        })?;
        Some(counter)
    }

    fn count_rows(&mut self, rows: &RowColumns, units: &[Unit]) -> Option<()> {
        let row_count = rows.row_count.min(MAX_STRIPE_ROW_COUNT);
        let first_index = self.slots.len();
        self.fingerprints.resize(first_index + row_count, 0);
        self.slots.resize(first_index + row_count, 0);
        let (fingerprints, slots) = (&mut self.fingerprints[first_index..], &mut self.slots[first_index..]);
        // The slots have the partitions at first.
        self.pieces.hash_keys(rows, self.hash_seed, fingerprints, slots);
        for (unit, partitions) in units.iter().zip(slots.chunks(UNIT_ROW_COUNT)) {
            let distances = partitions
                .iter()
                .map(|partition| partition.wrapping_sub(unit.partitions.start));
            (usize::from(distances.fold(0, u16::max)) < unit.partitions.len()).then_some(())?;
        }
        let slot_offset = 2 * u16::from(rows.shape.is_ipv6) + u16::from(rows.shape.is_pair);
        let (slot_sizes, first_slots) = (&mut self.slot_sizes[..], &*self.first_slots);
        let mut entry_size = Cursor::default();
        entry_size.advance(Shape::from_rows(rows.shape).entry_length());
        for slot in &mut *slots {
            *slot = first_slots[usize::from(*slot % PARTITION_COUNT)] + slot_offset;
            slot_sizes[usize::from(*slot)].0 += entry_size.0;
        }
        for row_index in rows.iter_wide_rows() {
            slot_sizes[usize::from(std::mem::take(&mut slots[row_index]))].0 -= entry_size.0;
            let entry = rows.decode_entry(row_index);
            let hash = KeyHash::from_entry(&entry, self.hash_seed);
            encode_entry(&entry, copy_indexes, &mut self.wide_entries.push_mut((hash, [0; _])).1);
        }
        Some(())
    }

    /// Calls `visit_entry` with the slot and the fingerprint of each entry that is kept, and not written from vectors.
    fn for_each_encoded_entry(&self, mut visit_entry: impl FnMut(usize, Fingerprint, FrameEntry)) {
        let wide_entries = self.wide_entries.iter().map(|(hash, encoded)| {
            (
                *hash,
                FrameEntry::from_prefix(encoded).expect("the array has a whole entry"),
            )
        });
        let plain_entries = self.plain.iter_hashes().zip(self.plain.iter_entries());
        for (hash, entry) in plain_entries.chain(wide_entries) {
            match self.first_slots[usize::from(hash.partition)] {
                0 => {}
                first_slot => visit_entry((first_slot + ENCODED_SLOT).into(), hash.fingerprint, entry),
            }
        }
    }

    /// Returns the number and the size of each slot's entries.
    fn measure_slots(&mut self) -> Vec<Cursor> {
        let mut cursors = std::mem::take(&mut self.slot_sizes);
        self.for_each_encoded_entry(|slot, _, entry| _ = cursors[slot].advance(entry.as_bytes().len()));
        cursors
    }

    /// Returns a frame with the entries and `dictionaries`, unless a record is invalid.
    pub fn place_entries(mut self, dictionaries: &[u8]) -> Option<SortedEntries> {
        let mut cursors = self.measure_slots();
        let partition_cursors = &mut cursors.as_chunks_mut::<{ SLOTS_PER_PARTITION as usize }>().0[1..];
        let entry_counts = (partition_cursors.iter()).map(|cursors| cursors.iter().map(|cursor| cursor.0 as u32).sum());
        let header = FrameHeader {
            slice_start_ms: self.plain.slice_start_ms,
            entry_counts: (self.partitions.iter().zip(entry_counts))
                .filter(|&(_, count)| count > 0)
                .collect(),
        };
        let mut encoded = header.encode(self.plain.has_remote_as);
        let mut end = Cursor((encoded.len() as u64) << u32::BITS);
        for cursor in partition_cursors.as_flattened_mut() {
            end.0 += std::mem::replace(cursor, end).0;
        }
        let (entry_count, end_offset) = end.get_counts();
        (end_offset <= EntryLocation::MAX_OFFSET).then_some(())?;
        encoded.reserve_exact(end_offset + dictionaries.len() - encoded.len());
        let mut output = SortedOutput {
            cursors,
            encoded,
            fingerprints: Vec::with_capacity(entry_count),
            locations: Vec::with_capacity(entry_count),
        };
        // In this order, each page writes to memory that has just been cleared, and is still in the cache.
        let mut first_index = 0;
        let mut order = Vec::from_iter(self.pages.iter().enumerate().map(|(index, (page, _))| {
            first_index += page.count_rows();
            (
                page.get_partitions().end,
                index as u32,
                (first_index - page.count_rows()) as u32,
            )
        }));
        order.sort_unstable();
        let mut later_partitions = self.partitions.iter().peekable();
        let mut later_slot = usize::from(SLOTS_PER_PARTITION);
        PageReader::with_reused(|reader| {
            for (position, &(end_partition, page_index, first_index)) in order.iter().enumerate() {
                if let Some(&(_, next_index, first_index)) = order.get(position + 1) {
                    self.pages[next_index as usize].0.prefetch_bytes();
                    prefetch_element(&self.slots, first_index as usize);
                    prefetch_element(&self.fingerprints, first_index as usize);
                }
                while later_partitions
                    .next_if(|&partition| partition < end_partition)
                    .is_some()
                {
                    later_slot += usize::from(SLOTS_PER_PARTITION);
                }
                output.extend_to(output.cursors.get(later_slot).copied().unwrap_or(end));
                let (page, context) = &self.pages[page_index as usize];
                let mut row_index = first_index as usize;
                reader.read_stripes(
                    (page, context),
                    page.get_all_units(),
                    RowPart::KeysAndRecords,
                    &mut |rows, _| {
                        self.pieces.encode_keys(rows);
                        self.pieces.encode_records(rows);
                        let place_rows = match (rows.shape.is_ipv6, rows.shape.is_pair) {
                            (false, false) => SortedOutput::place_rows::<false, false>,
                            (false, true) => SortedOutput::place_rows::<false, true>,
                            (true, false) => SortedOutput::place_rows::<true, false>,
                            (true, true) => SortedOutput::place_rows::<true, true>,
                        };
                        let indexes = row_index..row_index + rows.row_count;
                        row_index = indexes.end;
                        place_rows(
                            &mut output,
                            (rows, &self.pieces),
                            &self.slots[indexes.clone()],
                            &self.fingerprints[indexes],
                        );
                        Some(())
                    },
                )?;
            }
            Some(())
        })?;
        output.extend_to(end);
        self.for_each_encoded_entry(|slot, fingerprint, entry| {
            let (mut columns, bytes) = (output.get_columns(), entry.as_bytes());
            (columns.add_entry(slot, fingerprint, entry.shape(), bytes.len())).copy_from_slice(bytes);
        });
        output.encoded.extend_from_slice(dictionaries);
        Some(SortedEntries {
            encoded: output.encoded.into(),
            entry_counts: header.entry_counts,
            fingerprints: output.fingerprints,
            locations: output.locations,
        })
    }
}

/// The state of the second pass.
struct SortedOutput {
    cursors: Vec<Cursor>,
    encoded: Vec<u8>,
    fingerprints: Vec<Fingerprint>,
    locations: Vec<EntryLocation>,
}

/// A `SortedOutput` whose lengths stay in registers.
struct OutputColumns<'a> {
    cursors: &'a mut [Cursor],
    encoded: &'a mut [u8],
    fingerprints: &'a mut [Fingerprint],
    locations: &'a mut [EntryLocation],
}

impl SortedOutput {
    /// Makes space for the entries before `end`, which is not before that of an earlier call.
    fn extend_to(&mut self, end: Cursor) {
        let (entry_count, size_bytes) = end.get_counts();
        self.encoded.resize(size_bytes, 0);
        self.fingerprints.resize(entry_count, 0);
        self.locations.resize(entry_count, EntryLocation::default());
    }

    #[inline(always)]
    fn get_columns(&mut self) -> OutputColumns<'_> {
        OutputColumns {
            cursors: &mut self.cursors,
            encoded: &mut self.encoded,
            locations: &mut self.locations[..self.fingerprints.len()],
            fingerprints: &mut self.fingerprints,
        }
    }

    #[inline(never)]
    fn place_rows<const IS_IPV6: bool, const IS_PAIR: bool>(
        &mut self,
        (rows, pieces): (&RowColumns, &EntryPieces),
        slots: &[u16],
        fingerprints: &[Fingerprint],
    ) {
        let layout = Shape::from_layout(IS_IPV6, IS_PAIR);
        let remote_as_offset = layout.get_record_offset(layout.record_count());
        let entry_bytes = remote_as_offset + REMOTE_AS_BYTES * usize::from(rows.shape.remote_as_count);
        let mut columns = self.get_columns();
        for (index, (&slot, &fingerprint)) in (0..MAX_STRIPE_ROW_COUNT).zip(slots.iter().zip(fingerprints)) {
            if slot >= SLOTS_PER_PARTITION {
                let entry = columns.add_entry(slot.into(), fingerprint, layout, entry_bytes);
                let (entry, numbers) = entry.split_at_mut(remote_as_offset);
                pieces.write_entry(layout, index, entry);
                for (number, records) in numbers.as_chunks_mut().0.iter_mut().zip(&rows.records) {
                    *number = records.remote_as_numbers.get_value(index).to_le_bytes();
                }
            }
        }
    }
}

impl OutputColumns<'_> {
    /// Indexes the next entry of `slot`, and returns its bytes.
    #[inline(always)]
    fn add_entry(&mut self, slot: usize, fingerprint: Fingerprint, shape: Shape, entry_bytes: usize) -> &mut [u8] {
        let (index, offset) = self.cursors[slot].advance(entry_bytes);
        self.fingerprints[index] = fingerprint;
        self.locations[index] = EntryLocation::new(offset, shape);
        &mut self.encoded[offset..offset + entry_bytes]
    }
}
