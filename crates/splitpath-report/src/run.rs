//! Runs: the cells that differ only in their class. They stay encoded in memory, at about 8 bytes instead of 64.
//!
//! A cell is the postcard encoding of its class and counters. See journal/design/totals.md.

use std::borrow::Cow;

use crate::{ClassId, Counters};

/// The bit of each byte of a varint that announces another byte.
const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;
/// A run is summed once it has grown by this factor, and by `MIN_UNSUMMED_BYTES`.
const GROWTH_FACTOR: usize = 4;
const MIN_UNSUMMED_BYTES: usize = 32 << 10;
pub(crate) const TYPICAL_CELL_BYTES: usize = 8;

/// Addends in the order of their addition.
#[derive(Clone, Debug, Default)]
pub(crate) struct CellRun {
    encoded: Vec<u8>,
    /// The cells in this prefix of `encoded` are not zero, and have distinct classes.
    summed_length: usize,
}

impl CellRun {
    /// Returns `None` unless `encoded` consists of cells whose classes are below `class_count`.
    pub fn from_encoded(encoded: &[u8], class_count: usize) -> Option<Self> {
        let mut remaining = encoded;
        let mut previous_class = None;
        let mut is_summed = true;
        while !remaining.is_empty() {
            let (class, counters) = take_cell(&mut remaining).filter(|(class, _)| class.index() < class_count)?;
            is_summed &= previous_class.replace(class) < Some(class) && !counters.is_zero();
        }
        Some(Self {
            encoded: encoded.to_vec(),
            summed_length: if is_summed { encoded.len() } else { 0 },
        })
    }

    pub fn as_addends(&self) -> &[u8] {
        &self.encoded
    }

    pub fn add_cell(&mut self, class: ClassId, counters: Counters) {
        self.add_cells(&[(class, counters)]);
    }

    pub fn add_cells(&mut self, cells: &[(ClassId, Counters)]) {
        self.encoded.reserve(cells.len() * TYPICAL_CELL_BYTES);
        for &(class, counters) in cells {
            push_cell(&mut self.encoded, class, counters);
        }
        self.limit_growth(&mut RunAdder::default());
    }

    /// Adds `other`, whose class `i` is `class_ids[i]` here. `None` keeps the classes.
    pub fn add_run(&mut self, other: &Self, class_ids: Option<&[ClassId]>, adder: &mut RunAdder) {
        let stays_summed = self.encoded.is_empty() && other.is_summed();
        match class_ids {
            Some(class_ids) => renumber_cells(&other.encoded, class_ids, &mut self.encoded),
            None => self.encoded.extend_from_slice(&other.encoded),
        }
        if stays_summed {
            self.summed_length = self.encoded.len();
        }
        self.limit_growth(adder);
    }

    /// Returns one encoded cell for each class whose sum is not zero.
    pub fn sum_cells(&self, adder: &mut RunAdder) -> Cow<'_, [u8]> {
        if self.is_summed() {
            return Cow::Borrowed(&self.encoded);
        }
        for (class, counters) in iter_cells(&self.encoded[..]) {
            adder.add_cell(class, counters);
        }
        let mut summed = Vec::new();
        adder.drain_cells(|class, counters| push_cell(&mut summed, class, counters));
        Cow::Owned(summed)
    }

    pub fn to_summed(&self, adder: &mut RunAdder) -> Self {
        let encoded = self.sum_cells(adder).into_owned();
        Self {
            summed_length: encoded.len(),
            encoded,
        }
    }

    fn is_summed(&self) -> bool {
        self.summed_length == self.encoded.len()
    }

    fn limit_growth(&mut self, adder: &mut RunAdder) {
        if self.encoded.len() > GROWTH_FACTOR * self.summed_length + MIN_UNSUMMED_BYTES {
            *self = self.to_summed(adder);
        }
    }
}

/// Sums the cells of one run at a time, in an array that is indexed by class and stays in the cache.
#[derive(Default)]
pub(crate) struct RunAdder {
    sums: Vec<Counters>,
    /// One bit for each element of `sums` that has been added to.
    used_bits: Vec<u64>,
}

impl RunAdder {
    #[inline(always)]
    pub fn add_cell(&mut self, class: ClassId, counters: Counters) {
        let index = class.index();
        if index >= self.sums.len() {
            self.used_bits.resize(index / 64 + 1, 0);
            self.sums.resize(64 * self.used_bits.len(), Counters::default());
        }
        self.sums[index] += counters;
        self.used_bits[index / 64] |= 1 << (index % 64);
    }

    /// Removes all sums, and visits those that are not zero in ascending order of class.
    #[inline]
    pub fn drain_cells(&mut self, mut visit_cell: impl FnMut(ClassId, Counters)) {
        for (word_index, bits) in self.used_bits.iter_mut().enumerate() {
            while *bits != 0 {
                let index = 64 * word_index + bits.trailing_zeros() as usize;
                *bits &= *bits - 1;
                let sum = std::mem::take(&mut self.sums[index]);
                if !sum.is_zero() {
                    visit_cell(ClassId::from_index(index), sum);
                }
            }
        }
    }
}

/// Decodes `encoded`, which has been validated.
pub(crate) fn iter_cells(encoded: impl AsRef<[u8]>) -> impl Iterator<Item = (ClassId, Counters)> {
    CellIterator { encoded, offset: 0 }
}

/// Unlike `std::iter::from_fn`, it is inlined, so that a cell stays in registers.
struct CellIterator<T> {
    encoded: T,
    offset: usize,
}

impl<T: AsRef<[u8]>> Iterator for CellIterator<T> {
    type Item = (ClassId, Counters);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let encoded = self.encoded.as_ref();
        let mut remaining = Some(&encoded[self.offset..]).filter(|remaining| !remaining.is_empty())?;
        let cell = take_cell(&mut remaining).expect("the run was validated");
        self.offset = encoded.len() - remaining.len();
        Some(cell)
    }
}

/// Appends the cells of `encoded` to `output`, with `class_ids[i]` in place of class `i`.
pub(crate) fn renumber_cells(encoded: &[u8], class_ids: &[ClassId], output: &mut Vec<u8>) {
    output.reserve(encoded.len());
    for (class, counters) in iter_cells(encoded) {
        push_cell(output, class_ids[class.index()], counters);
    }
}

/// The lengths of counters are unpredictable, so varints of up to 8 bytes take no branch per byte.
#[inline(always)]
pub(crate) fn push_cell(output: &mut Vec<u8>, class: ClassId, counters: Counters) {
    /// The continuation bits of a varint, by the index of its last byte.
    const CONTINUATIONS: [u64; 8] = {
        let (mut words, mut index) = ([0; _], 1);
        while index < words.len() {
            words[index] = CONTINUATION_BITS >> (8 * (8 - index));
            index += 1;
        }
        words
    };

    let [bytes, packets, flows] =
        [counters.bytes, counters.packets, counters.flows].map(|value| value << 1 ^ value >> 127);
    if (bytes | packets | flows) >> 56 != 0 {
        return push_long_cell(output, class, counters);
    }
    let start = output.len();
    output.extend_from_slice(&[0; 32]);
    let window: &mut [u8; 32] = output.last_chunk_mut().expect("it was just appended");
    let mut length = 0;
    for value in [class.index() as u64, bytes as u64, packets as u64, flows as u64] {
        let word = spread_varint(value);
        let last_byte_index = (word | 1).ilog2() as usize / 8;
        window[length..][..8].copy_from_slice(&(word | CONTINUATIONS[last_byte_index]).to_le_bytes());
        length += last_byte_index + 1;
    }
    output.truncate(start + length);
}

/// Consumes one cell of `input`. Returns `None` if it is malformed.
#[inline(always)]
pub(crate) fn take_cell(input: &mut &[u8]) -> Option<(ClassId, Counters)> {
    if let Some(window) = input.first_chunk()
        && let Some(([class, bytes, packets, flows], length)) = decode_short_cell(window)
    {
        *input = &input[length..];
        let to_signed = |value: u64| i128::from((value >> 1).cast_signed() ^ -(value & 1).cast_signed());
        let counters = Counters {
            bytes: to_signed(bytes),
            packets: to_signed(packets),
            flows: to_signed(flows),
        };
        return Some((ClassId::from_index(u32::try_from(class).ok()? as usize), counters));
    }
    let (cell, remaining) = split_long_cell(input)?;
    *input = remaining;
    Some(cell)
}

/// Returns the four varints at the start of `window` and their length, if that is at most 16 and none exceeds 8 bytes.
///
/// It finds all four ends at once, so that decoding one varint does not wait for the previous one.
#[inline(always)]
fn decode_short_cell(window: &[u8; 24]) -> Option<([u64; 4], usize)> {
    /// A product with this has the highest bit of each byte of the other factor in its highest byte.
    const GATHERING_FACTOR: u64 = 0x0002_0408_1020_4081;

    let load_word = |offset: usize| u64::from_le_bytes(*window[offset % 16..].first_chunk().expect("8 bytes remain"));
    let find_ends = |offset| (!load_word(offset) & CONTINUATION_BITS).wrapping_mul(GATHERING_FACTOR) >> 56;
    let mut end_bits = find_ends(0) | find_ends(8) << 8;
    let mut values = [0; 4];
    let mut offset = 0;
    for value in &mut values {
        let end = end_bits.trailing_zeros() as usize + 1;
        let excess_bits = 8 * 8usize.checked_sub(end - offset)?;
        *value = compact_varint(load_word(offset) & u64::MAX >> excess_bits);
        end_bits &= end_bits - 1;
        offset = end;
    }
    Some((values, offset))
}

/// Removes the continuation bits of a varint whose other bytes are zero.
#[inline(always)]
fn compact_varint(mut word: u64) -> u64 {
    word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4
}

#[cold]
fn split_long_cell(input: &[u8]) -> Option<((ClassId, Counters), &[u8])> {
    postcard::take_from_bytes(input).ok()
}

/// Inverse of `compact_varint`, for a `value` below 2^56.
#[inline(always)]
fn spread_varint(value: u64) -> u64 {
    let mut word = value & 0x0fff_ffff | value >> 28 << 32;
    // Each addition shifts the selected bits, by two and by one.
    word += 3 * (word & 0x0fff_c000_0fff_c000);
    word + (word & 0x3f80_3f80_3f80_3f80)
}

#[cold]
fn push_long_cell(output: &mut Vec<u8>, class: ClassId, counters: Counters) {
    postcard::to_extend(&(class, counters), output).expect("a vector accepts every write");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_have_the_postcard_encoding_at_every_length() {
        let magnitudes = (0..127).flat_map(|shift| [(1i128 << shift) - 1, 1 << shift, (i128::MAX / 7) >> shift]);
        let values = magnitudes
            .flat_map(|value| [value, -value])
            .chain([i128::MIN, i128::MAX]);
        let create_cell = |(index, bytes): (usize, i128)| {
            (
                ClassId::from_index(index.pow(3)),
                Counters {
                    bytes,
                    packets: bytes / 1000,
                    flows: !bytes,
                },
            )
        };
        let cells: Vec<_> = values.enumerate().map(create_cell).collect();
        let mut encoded = Vec::new();
        let mut expected = Vec::new();
        for &(class, counters) in &cells {
            push_cell(&mut encoded, class, counters);
            expected.extend(postcard::to_vec(&(class, counters)).unwrap());
        }
        assert_eq!(encoded, expected);
        assert_eq!(Vec::from_iter(iter_cells(&encoded)), cells);
        assert!(CellRun::from_encoded(&encoded, usize::MAX).is_some());
        assert!(CellRun::from_encoded(&encoded[..encoded.len() - 1], usize::MAX).is_none());
        assert!(CellRun::from_encoded(&encoded, 1).is_none());
    }

    #[test]
    fn repeated_additions_take_bounded_memory() {
        let mut run = CellRun::default();
        let class = ClassId::from_index(70);
        (0..100_000).for_each(|_| {
            run.add_cell(
                class,
                Counters {
                    bytes: 3,
                    packets: -2,
                    flows: 1,
                },
            )
        });
        assert!(run.as_addends().len() < 2 * MIN_UNSUMMED_BYTES);
        let expected = Counters {
            bytes: 300_000,
            packets: -200_000,
            flows: 100_000,
        };
        assert_eq!(
            Vec::from_iter(iter_cells(run.sum_cells(&mut RunAdder::default()))),
            [(class, expected)]
        );
    }
}
