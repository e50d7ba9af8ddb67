//! Encodes the rows of a stripe as [entries](crate::entry). Vectors build their 16-byte *pieces*, which overlap in an entry.

use crate::entry::{BYTE_COUNT_SHIFT, DURATION_SHIFT, IS_TCP, NARROW_RECORD_BYTES, REMOTE_AS_BYTES, SIDE_SHIFT, Shape};
use crate::key::{Fingerprint, FlowKey, IPV4_KEY_BYTES, IPV6_KEY_BYTES};
use crate::padded::append_prefixes;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};
use splitpath_record::lanes::store_rows;
use splitpath_record::{
    MAX_STRIPE_ROW_COUNT, MAX_STRIPE_UNIT_COUNT, RecordFields, RowColumns, UNIT_ROW_COUNT, protocol,
};

const PIECE_BYTES: usize = 16;

/// One piece of each row.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Pieces([[[u8; PIECE_BYTES]; UNIT_ROW_COUNT]; MAX_STRIPE_UNIT_COUNT]);

impl Pieces {
    #[inline(always)]
    fn get_piece(&self, row_index: usize) -> &[u8; PIECE_BYTES] {
        &self.0.as_flattened()[row_index]
    }
}

#[derive(Default)]
pub(crate) struct EntryPieces {
    /// The start of the entry. Its last two bytes are right only for IPv4, and only if the records were unpacked.
    front: Pieces,
    /// The first and the last bytes of what an IPv6 key has in addition.
    ipv6: [Pieces; 2],
    /// Each ends with its record.
    records: [Pieces; 2],
}

/// Returns the words from the middle of `low` to the middle of `high`.
#[inline(always)]
fn join_halves<S: Simd>(low: u32x16<S>, high: u32x16<S>) -> u32x16<S> {
    low >> u16::BITS | high << u16::BITS
}

#[inline(always)]
fn count_units(rows: &RowColumns) -> usize {
    rows.row_count.div_ceil(UNIT_ROW_COUNT).min(MAX_STRIPE_UNIT_COUNT)
}

impl EntryPieces {
    /// Sets the shapes and the keys.
    #[inline(never)]
    pub fn encode_keys(&mut self, rows: &RowColumns) {
        let shape = Shape::from_rows(rows.shape);
        let [first, second] = &rows.addresses;
        dispatch!(Level::new(), simd => for index in 0..count_units(rows) {
            let (protocols, ports) = (rows.protocols.load_unit(simd, index), rows.ports.load_unit(simd, index));
            let shapes = u32x16::splat(simd, shape.0.into());
            let shapes = protocols.simd_eq(u32::from(protocol::TCP)).select(shapes | u32::from(IS_TCP), shapes);
            let last_words = [first[3].load_unit(simd, index), second[3].load_unit(simd, index)];
            self.front.0[index] = store_rows([
                shapes | protocols << u8::BITS | ports << u16::BITS,
                join_halves(ports, last_words[0]),
                join_halves(last_words[0], last_words[1]),
                join_halves(last_words[1], rows.records[0].attributes_indexes.load_unit(simd, index)),
            ]);
            if rows.shape.is_ipv6 {
                let middle = [first[2].load_unit(simd, index), second[0].load_unit(simd, index)];
                self.ipv6[0].0[index] =
                    store_rows([first[0].load_unit(simd, index), first[1].load_unit(simd, index), middle[0], middle[1]]);
                self.ipv6[1].0[index] =
                    store_rows([middle[0], middle[1], second[1].load_unit(simd, index), second[2].load_unit(simd, index)]);
            }
        });
    }

    #[inline(never)]
    pub fn encode_records(&mut self, rows: &RowColumns) {
        for (pieces, records) in (self.records.iter_mut().zip(&rows.records)).take(rows.shape.get_record_count()) {
            dispatch!(Level::new(), simd => for index in 0..count_units(rows) {
                pieces.0[index] = store_rows(encode_fields(simd, records, index));
            });
        }
    }

    /// Calls `encode_keys`, and sets the `fingerprints` and the `partitions` of the rows.
    pub fn hash_keys(
        &mut self,
        rows: &RowColumns,
        hash_seed: u64,
        fingerprints: &mut [Fingerprint],
        partitions: &mut [u16],
    ) {
        self.encode_keys(rows);
        if rows.shape.is_ipv6 {
            return hash_ipv6_keys(self, hash_seed, fingerprints, partitions);
        }
        let get_key =
            |index| FlowKey::take_from(&mut &self.front.get_piece(index)[1..], false).expect("a piece has an IPv4 key");
        hash_rows(get_key, hash_seed, fingerprints, partitions);
    }

    /// Writes the shape and the key of a row. For IPv4, it also writes the two bytes after them.
    #[inline(always)]
    fn write_key(&self, is_ipv6: bool, row_index: usize, entry: &mut [u8]) {
        entry[..PIECE_BYTES].copy_from_slice(self.front.get_piece(row_index));
        if is_ipv6 {
            entry[1 + IPV4_KEY_BYTES..][..PIECE_BYTES].copy_from_slice(self.ipv6[0].get_piece(row_index));
            entry[1 + IPV6_KEY_BYTES - PIECE_BYTES..][..PIECE_BYTES].copy_from_slice(self.ipv6[1].get_piece(row_index));
        }
    }

    /// `layout` is that of the rows, and `entry` has its length without remote AS numbers.
    #[inline(always)]
    pub fn write_entry(&self, layout: Shape, row_index: usize, entry: &mut [u8]) {
        // Each piece replaces the unused start of the one after it.
        for record_index in (0..layout.record_count()).rev() {
            let end = layout.get_record_offset(record_index) + NARROW_RECORD_BYTES;
            entry[end - PIECE_BYTES..end].copy_from_slice(self.records[record_index].get_piece(row_index));
        }
        self.write_key(layout.is_ipv6(), row_index, entry);
    }

    /// Like `write_entry`, at the end of `output`, and with the remote AS numbers of `rows`.
    #[inline(always)]
    pub fn append_entry(&self, layout: Shape, rows: &RowColumns, row_index: usize, output: &mut Vec<u8>) {
        const IPV6_FRONT_BYTES: usize = IPV6_KEY_BYTES - IPV4_KEY_BYTES - PIECE_BYTES;
        let get_record = |index: usize| &self.records[index].get_piece(row_index)[PIECE_BYTES - NARROW_RECORD_BYTES..];
        let get_number = |index: usize| u64::from(rows.records[index].remote_as_numbers.get_value(row_index));
        let numbers = (get_number(0) | get_number(1) << u32::BITS).to_le_bytes();
        let parts = [
            (&self.front.get_piece(row_index)[..], 1 + IPV4_KEY_BYTES),
            select_part(layout.is_ipv6(), self.ipv6[0].get_piece(row_index), IPV6_FRONT_BYTES),
            select_part(layout.is_ipv6(), self.ipv6[1].get_piece(row_index), PIECE_BYTES),
            (get_record(0), NARROW_RECORD_BYTES),
            select_part(layout.record_count() == 2, get_record(1), NARROW_RECORD_BYTES),
            (&numbers, REMOTE_AS_BYTES * usize::from(rows.shape.remote_as_count)),
        ];
        append_prefixes(output, parts);
    }
}

/// Returns an argument of `append_prefixes`, which is empty unless `is_selected`.
#[inline(always)]
fn select_part(is_selected: bool, part: &[u8], length: usize) -> (&[u8], usize) {
    if is_selected { (part, length) } else { (&[], 0) }
}

/// Inverts `NarrowFields::decode_lanes`, for one unit.
#[inline(always)]
fn encode_fields<S: Simd>(simd: S, records: &RecordFields, index: usize) -> [u32x16<S>; 4] {
    const BYTE_COUNT_OFFSET: u32 = BYTE_COUNT_SHIFT - DURATION_SHIFT;
    let byte_counts = records.byte_counts.load_unit(simd, index);
    [
        records.attributes_indexes.load_unit(simd, index) << u16::BITS,
        records.server_name_indexes.load_unit(simd, index)
            | records.start_offsets_ms.load_unit(simd, index) << u16::BITS,
        records.durations_ms.load_unit(simd, index)
            | records.sides.load_unit(simd, index) << (SIDE_SHIFT - DURATION_SHIFT)
            | byte_counts << BYTE_COUNT_OFFSET,
        byte_counts >> (u32::BITS - BYTE_COUNT_OFFSET) | records.packet_counts.load_unit(simd, index) << u16::BITS,
    ]
}

#[inline(always)]
fn hash_rows<'a>(
    get_key: impl Fn(usize) -> FlowKey<'a>,
    hash_seed: u64,
    fingerprints: &mut [Fingerprint],
    partitions: &mut [u16],
) {
    dispatch!(Level::new(), _ => {
        for (index, (fingerprint, partition)) in (0..MAX_STRIPE_ROW_COUNT).zip(fingerprints.iter_mut().zip(partitions)) {
            let hash = get_key(index).compute_hash(hash_seed);
            (*fingerprint, *partition) = (hash.fingerprint, hash.partition);
        }
    });
}

/// Hashing a key directly after its pieces were stored would defeat store forwarding.
#[inline(never)]
fn hash_ipv6_keys(pieces: &EntryPieces, hash_seed: u64, fingerprints: &mut [Fingerprint], partitions: &mut [u16]) {
    let mut keys = [[0; (1 + IPV6_KEY_BYTES).next_multiple_of(8)]; MAX_STRIPE_ROW_COUNT];
    for (index, key) in keys.iter_mut().enumerate().take(partitions.len()) {
        pieces.write_key(true, index, key);
    }
    let get_key = |index: usize| FlowKey::take_from(&mut &keys[index][1..], true).expect("the array has an IPv6 key");
    hash_rows(get_key, hash_seed, fingerprints, partitions);
}
