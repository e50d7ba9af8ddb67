//! Branch-free reading and writing of little-endian bit fields.

/// The zero bytes after a bit stream, which let a reader load whole words at any position.
pub(super) const PADDING_BYTES: usize = 8;
/// The widest field that fits in one word at any bit offset.
pub(super) const MAX_NARROW_WIDTH: u32 = 56;

/// `LOW_BIT_MASKS[n]` has the low `min(n, 64)` bits set.
static LOW_BIT_MASKS: [u64; 128] = {
    let mut masks = [u64::MAX; 128];
    let mut width = 0;
    while width < 64 {
        masks[width] = (1 << width) - 1;
        width += 1;
    }
    masks
};

/// Returns the low `width` bits of `value`. `width` is below 128.
#[inline(always)]
pub(super) fn keep_low_bits(value: u64, width: u32) -> u64 {
    value & LOW_BIT_MASKS[width as usize % 128]
}

/// Returns the number of significant bits in `value`.
#[inline(always)]
pub(super) fn get_bit_length(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// Appends bit fields to a buffer that has room for them and for one more word.
pub(super) struct BitWriter<'a> {
    buffer: &'a mut [u8],
    byte_count: usize,
    pending_bits: u64,
    pending_width: u32,
}

impl<'a> BitWriter<'a> {
    pub fn new(buffer: &'a mut [u8]) -> Self {
        Self { buffer, byte_count: 0, pending_bits: 0, pending_width: 0 }
    }

    /// Appends `value`, which has no bit set at or above `width`. `width` is at most 56.
    #[inline(always)]
    pub fn write_bits(&mut self, value: u64, width: u32) {
        debug_assert!(width <= MAX_NARROW_WIDTH && value >> width == 0);
        let word = self.pending_bits | value << self.pending_width;
        self.buffer[self.byte_count..self.byte_count + 8].copy_from_slice(&word.to_le_bytes());
        let total_width = self.pending_width + width;
        self.byte_count += (total_width / 8) as usize;
        self.pending_bits = word >> (total_width & !7);
        self.pending_width = total_width % 8;
    }

    /// Like `write_bits`, for a `width` of up to 64.
    #[inline(always)]
    pub fn write_wide_bits(&mut self, value: u64, width: u32) {
        self.write_bits(value & u64::from(u32::MAX), width.min(32));
        self.write_bits(value >> 32, width.saturating_sub(32));
    }

    /// Returns the bytes written.
    pub fn into_bytes(self) -> &'a [u8] {
        &self.buffer[..self.byte_count + usize::from(self.pending_width > 0)]
    }
}

/// Reads bit fields from a padded stream. Reads past its end give 0 and make `is_overrun` true.
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit_offset: 0 }
    }

    /// Reads a field of up to 56 bits.
    #[inline(always)]
    pub fn read_bits(&mut self, width: u32) -> u64 {
        keep_low_bits(self.read_unmasked_bits(width), width)
    }

    /// Like `read_bits`, but leaves arbitrary bits above the field.
    #[inline(always)]
    pub fn read_unmasked_bits(&mut self, width: u32) -> u64 {
        let byte_offset = self.bit_offset / 8;
        let word = self.bytes.get(byte_offset..byte_offset + PADDING_BYTES).and_then(|bytes| bytes.try_into().ok());
        let value = word.map_or(0, u64::from_le_bytes) >> (self.bit_offset % 8);
        self.bit_offset += width as usize;
        value
    }

    /// Reads a field of up to 64 bits.
    #[inline(always)]
    pub fn read_wide_bits(&mut self, width: u32) -> u64 {
        self.read_bits(width.min(32)) | self.read_bits(width.saturating_sub(32)) << 32
    }

    #[inline(always)]
    pub fn is_overrun(&self) -> bool {
        self.bit_offset.div_ceil(8) + PADDING_BYTES > self.bytes.len()
    }
}
