//! Little-endian bit streams, with fields of a given width and exponential-Golomb codes.
//!
//! The code of order `k` for `value` is that of `n = value + 2^k`, whose *mantissa* is its bits below the leading 1: a
//! zero for each bit by which the mantissa is wider than `k`, a one, and the mantissa.

/// The bytes that must follow a stream, so that two words can be loaded at any position.
pub const PADDING_BYTES: usize = 16;
/// The bits that fit in one word at any bit offset.
const MAX_WORD_WIDTH: u32 = 56;

/// `width` is below 64.
#[inline(always)]
pub(super) fn keep_low_bits(value: u64, width: u32) -> u64 {
    value & !u64::MAX.wrapping_shl(width)
}

#[inline(always)]
pub(super) fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// Returns the mantissa width of a `value` below 2^63 in the code of `order`.
#[inline(always)]
pub(super) fn measure_mantissa(value: u64, order: u32) -> u32 {
    63 ^ (value + (1 << order)).leading_zeros()
}

/// The orders of two consecutive codes, each below 32. The width of the first mantissa is added to the second order.
pub(super) type CounterOrders = [u8; 2];

#[derive(Clone, Copy, Default)]
struct WritePosition {
    byte_count: usize,
    pending_bits: u64,
    pending_width: u32,
}

/// Appends to a buffer that has space for the stream and for `PADDING_BYTES`.
pub(super) struct BitWriter<'a> {
    buffer: &'a mut [u8],
    position: WritePosition,
}

impl<'a> BitWriter<'a> {
    #[inline(always)]
    pub fn new(buffer: &'a mut [u8]) -> Self {
        Self {
            buffer,
            position: WritePosition::default(),
        }
    }

    /// `value` is below 2^`width`. The widths between two calls of `flush` sum to at most `MAX_WORD_WIDTH`.
    #[inline(always)]
    pub fn write_bits(&mut self, value: u64, width: u32) {
        self.position.pending_bits |= value << self.position.pending_width;
        self.position.pending_width += width;
    }

    #[inline(always)]
    pub fn flush(&mut self) {
        let position = &mut self.position;
        let offset = position.byte_count as u32 as usize;
        self.buffer[offset..offset + 8].copy_from_slice(&position.pending_bits.to_le_bytes());
        position.byte_count += position.pending_width as usize / 8;
        position.pending_bits >>= position.pending_width & MAX_WORD_WIDTH;
        position.pending_width %= 8;
    }

    /// Like `write_bits` and `flush` for a `width` up to 64. It must follow a `flush`.
    #[inline(always)]
    pub fn write_word(&mut self, value: u64, width: u32) {
        let excess_bits = value >> 1 >> (63 - self.position.pending_width);
        let has_excess = self.position.pending_width + width >= u64::BITS;
        self.write_bits(value, width);
        self.flush();
        self.position.pending_bits =
            std::hint::select_unpredictable(has_excess, excess_bits, self.position.pending_bits);
    }

    /// Like `write_bits`, for the code of `value`, whose mantissa has `width`.
    #[inline(always)]
    fn write_code(&mut self, value: u64, order: u32, width: u32) {
        self.position.pending_width += width - order;
        self.write_bits(keep_low_bits((value + (1 << order)) << 1 | 1, width + 1), width + 1);
    }

    /// Writes the code of a `value` below 2^24, whose `order` is at most 24, and calls `flush`.
    #[inline(always)]
    pub fn write_small_number(&mut self, value: u64, order: u32) {
        self.write_code(value, order, measure_mantissa(value, order));
        self.flush();
    }

    /// Writes the codes of any two values. It must follow a `flush`, and ends with one.
    #[inline(always)]
    pub fn write_counters(&mut self, [first, second]: [u64; 2], orders: CounterOrders) {
        if (first | second) >> u32::BITS == 0 {
            let first_width = measure_mantissa(first, u32::from(orders[0]));
            let second_order = u32::from(orders[1]) + first_width;
            let second_width = measure_mantissa(second, second_order);
            if 2 * (first_width + second_width + 1) - u32::from(orders[0]) - second_order <= MAX_WORD_WIDTH {
                self.write_code(first, u32::from(orders[0]), first_width);
                self.write_code(second, second_order, second_width);
                return self.flush();
            }
        }
        self.position = write_long_counters(self.buffer, self.position, first, second, orders);
    }

    fn write_long_code(&mut self, value: u64, order: u32) -> u32 {
        let number = u128::from(value) + (1 << order);
        let width = number.ilog2();
        self.write_word(0, width - order);
        self.write_word(1, 1);
        self.write_word((number - (1 << width)) as u64, width);
        width
    }

    /// Returns the stream.
    #[inline(always)]
    pub fn finish(mut self) -> &'a [u8] {
        self.flush();
        &self.buffer[..self.position.byte_count + usize::from(self.position.pending_width > 0)]
    }
}

/// Takes the parts of a writer, so that the caller's can stay in registers.
#[cold]
#[inline(never)]
fn write_long_counters(
    buffer: &mut [u8],
    position: WritePosition,
    first: u64,
    second: u64,
    orders: CounterOrders,
) -> WritePosition {
    let mut writer = BitWriter { buffer, position };
    let first_width = writer.write_long_code(first, u32::from(orders[0]));
    writer.write_long_code(second, 63.min(u32::from(orders[1]) + first_width));
    writer.position
}

/// Reads a padded stream. Any input gives some values, and reads near the end of `bytes` give zero bits.
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
    loaded_bits: u64,
}

impl<'a> BitReader<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            bit_offset: 0,
            loaded_bits: 0,
        }
    }

    #[inline(always)]
    fn load_bytes<const N: usize>(&self) -> [u8; N] {
        let offset = self.bit_offset / 8;
        match self.bytes.get(offset..offset + N).and_then(<[u8]>::first_chunk) {
            Some(bytes) => *bytes,
            None => {
                std::hint::cold_path();
                [0; N]
            }
        }
    }

    /// Makes the next `MAX_WORD_WIDTH` bits available to `read_bits` and `read_code`.
    #[inline(always)]
    pub fn refill(&mut self) {
        self.loaded_bits = u64::from_le_bytes(self.load_bytes()) >> (self.bit_offset % 8);
    }

    #[inline(always)]
    pub fn read_bits(&mut self, width: u32) -> u64 {
        let value = keep_low_bits(self.loaded_bits, width);
        self.loaded_bits = self.loaded_bits.wrapping_shr(width);
        self.bit_offset += width as usize;
        value
    }

    /// Reads up to 64 bits. It needs no `refill` before it, but `read_bits` needs one after it.
    #[inline(always)]
    pub fn read_word(&mut self, width: u32) -> u64 {
        let bits = (u128::from_le_bytes(self.load_bytes()) >> (self.bit_offset % 8)) as u64;
        self.bit_offset += width as usize;
        bits & !u64::MAX.unbounded_shl(width)
    }

    /// Returns the value of a code, and the width of its mantissa.
    #[inline(always)]
    pub fn read_code(&mut self, order: u32) -> (u64, u32) {
        let zero_count = self.loaded_bits.trailing_zeros();
        self.read_bits(zero_count + 1);
        let width = zero_count + order;
        let number = self.read_bits(width) | 1_u64.wrapping_shl(width);
        (number.wrapping_sub(1_u64.wrapping_shl(order)), width)
    }

    /// Inverts `BitWriter::write_counters`. Like `read_word`, it does its own `refill`.
    #[inline(always)]
    pub fn read_counters(&mut self, orders: CounterOrders) -> [u64; 2] {
        let start_offset = self.bit_offset;
        self.refill();
        let (mut first, first_width) = self.read_code(u32::from(orders[0]));
        let (mut second, _) = self.read_code(u32::from(orders[1]) + first_width);
        if self.bit_offset - start_offset > MAX_WORD_WIDTH as usize {
            (first, second, self.bit_offset) = read_long_counters(self.bytes, start_offset, orders);
        }
        [first, second]
    }

    fn read_long_code(&mut self, order: u32) -> (u64, u32) {
        let zero_count = self.read_word(u64::BITS).trailing_zeros();
        self.bit_offset = self.bit_offset - 63 + zero_count as usize;
        let width = u64::BITS.min(zero_count + order);
        let number = u128::from(self.read_word(width)) + (1 << width);
        ((number - (1 << order)) as u64, width)
    }

    #[inline(always)]
    pub fn count_consumed_bytes(&self) -> usize {
        self.bit_offset.div_ceil(8)
    }
}

/// Also returns the bit offset after the codes.
#[cold]
#[inline(never)]
fn read_long_counters(bytes: &[u8], bit_offset: usize, orders: CounterOrders) -> (u64, u64, usize) {
    let mut reader = BitReader {
        bit_offset,
        ..BitReader::new(bytes)
    };
    let (first, first_width) = reader.read_long_code(u32::from(orders[0]));
    let (second, _) = reader.read_long_code(63.min(u32::from(orders[1]) + first_width));
    (first, second, reader.bit_offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_and_words_of_every_size_round_trip_at_every_offset() {
        let mut random = fastrand::Rng::with_seed(0);
        for _ in 0..100_000 {
            let [first, second, word] = [(); 3].map(|()| {
                let bits = random.u64(..) | [0, u64::MAX][random.usize(..4) / 3];
                bits.unbounded_shr(random.u32(..=64))
            });
            let orders = [random.u8(..32), random.u8(..32)];
            let offset_width = random.u32(..8);
            let mut buffer = [u8::MAX; 48 + PADDING_BYTES];
            let mut writer = BitWriter::new(&mut buffer);
            writer.write_word(0, offset_width);
            writer.write_counters([first, second], orders);
            writer.write_word(word, count_bits(word));
            let length = writer.finish().len();
            let mut reader = BitReader::new(&buffer[..length + PADDING_BYTES]);
            reader.read_word(offset_width);
            let actual = (reader.read_counters(orders), reader.read_word(count_bits(word)));
            assert_eq!(
                (actual, reader.count_consumed_bytes()),
                (([first, second], word), length)
            );
        }
    }
}
