//! A one-word identity of a record's attributes, by which a block finds them in its dictionary.

use super::Attributes;
use crate::Record;
use std::hint::select_unpredictable;
use std::sync::atomic::{AtomicU64, Ordering};

/// Records with equal keys have equal [`Attributes`]. The reverse need not hold.
///
/// The low four bytes of a packed key are the scalars and the length of `app_protocol`; the high ones are its text.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct AttributesKey(pub(super) u64);

const MAX_PACKED_LENGTH: usize = 4;
/// In the length byte, these separate the three kinds of key.
const IS_PREFIX: u32 = 0x40 << 24;
const IS_UNIQUE: u64 = 0x80 << 24;
/// Spare bits of the scalars. With them, the records of one key also agree on `BlockWriter::count_inexact_bytes`.
pub(super) const IS_ESTIMATE: u64 = 0x20 << 16;
pub(super) const LACKS_PACKETS: u64 = 0x40 << 16;

impl AttributesKey {
    /// Returns a key that no other call returns. The caller may use it for one combination of attributes.
    pub fn create_unique() -> Self {
        static KEY_COUNT: AtomicU64 = AtomicU64::new(0);
        // The count has 39 bits, and leaves those of the scalars clear.
        let count = KEY_COUNT.fetch_add(1, Ordering::Relaxed);
        Self(count << 32 | count >> 32 << 24 | IS_UNIQUE)
    }

    /// Returns the key of attributes without text. `scalars` is the result of `Attributes::pack_scalars`.
    #[inline(always)]
    pub(crate) fn from_scalars(scalars: [u8; 3]) -> Self {
        Self(u64::from(scalars[0]) | u64::from(scalars[1]) << 8 | u64::from(scalars[2]) << 16)
    }

    /// Returns the key of attributes that have the values of both. Each value must be the default in one of them.
    #[inline(always)]
    pub(crate) fn combine_with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Returns `None` unless the attributes of `record` fit in one word.
    #[inline(always)]
    pub fn pack_record(record: &Record) -> Option<Self> {
        let length = record.app_protocol.len();
        if length > MAX_PACKED_LENGTH || !record.content_type.is_empty() {
            return None;
        }
        // These four indexes cover every byte of a value of 1 to 4 bytes, without a branch on its length.
        let text = select_unpredictable(length == 0, &[0][..], record.app_protocol);
        let last = text.len() - 1;
        let [protocol, tcp_flags, enumerations] = Attributes::pack_scalars(record);
        let text_bits = u32::from_le_bytes([text[0], text[last / 2], text[text.len() / 2], text[last]]);
        let scalar_bits = u32::from_le_bytes([protocol, tcp_flags, enumerations, length as u8]);
        Some(Self(u64::from(text_bits) << 32 | u64::from(scalar_bits)))
    }

    /// Like `pack_record` for a record without a content type. `header` is `pack_scalars` and the length of
    /// `app_protocol`, with which `text` begins.
    #[inline(always)]
    pub fn pack_prefix(header: [u8; 4], text: [u8; 4]) -> Option<Self> {
        let length = usize::from(header[3]);
        (length <= MAX_PACKED_LENGTH).then(|| {
            let text_bits = u64::from(u32::from_le_bytes(text)) & ((1 << (8 * length)) - 1);
            Self(text_bits << 32 | u64::from(u32::from_le_bytes(header) | IS_PREFIX))
        })
    }
}
