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

impl AttributesKey {
    /// Returns a key that no other call returns. The caller may use it for one combination of attributes.
    pub fn create_unique() -> Self {
        static KEY_COUNT: AtomicU64 = AtomicU64::new(0);
        Self(KEY_COUNT.fetch_add(1, Ordering::Relaxed).rotate_left(32) | IS_UNIQUE)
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
