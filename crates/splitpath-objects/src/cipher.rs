//! Authenticated encryption of an object, in segments that can be read separately.
//!
//! An object is a header and the segments of its content, each sealed with AES-256-GCM under its index as the nonce.
//! HKDF-SHA-256 derives the object's key from the store's key, the header and the object's name. So no nonce repeats
//! under one key, and a changed header, a moved segment or a renamed object fails its tag. No I/O.

use anyhow::{Context, Result};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::hmac;
use splitpath_runtime::Host;
use std::ops::Range;

/// Ends with the format version.
pub const FORMAT_MAGIC: &[u8; 8] = b"SPOBJ\0\0\x01";
const KEY_ID_BYTES: usize = 8;
const SALT_BYTES: usize = 32;
/// The magic, the key's identifier, the salt, and the little-endian `u64` length of the content.
pub(crate) const HEADER_BYTES: usize = FORMAT_MAGIC.len() + KEY_ID_BYTES + SALT_BYTES + 8;
pub(crate) const SEGMENT_BYTES: usize = 64 << 10;
pub(crate) const SEALED_SEGMENT_BYTES: usize = SEGMENT_BYTES + MAX_TAG_LEN;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecryptionError {
    #[error("it is damaged")]
    Damaged,
    #[error("it was encrypted with another key than that of `key_file`")]
    OtherKey,
}

/// The secret from which the key of each object is derived.
#[derive(Clone, PartialEq, Eq)]
pub struct StoreKey([u8; 32]);

impl StoreKey {
    pub fn generate(host: &dyn Host) -> Self {
        Self(generate_bytes(host))
    }

    /// Parses the result of [`Self::format_text`].
    pub fn from_text(text: &str) -> Result<Self> {
        let digits = text.trim().chars().map(|digit| Some(digit.to_digit(16)? as u8));
        let digits = digits.collect::<Option<Vec<_>>>().filter(|digits| digits.len() == 64);
        let digits = digits.context("expected a key of 64 hexadecimal digits")?;
        Ok(Self(std::array::from_fn(|index| {
            digits[2 * index] << 4 | digits[2 * index + 1]
        })))
    }

    pub fn format_text(&self) -> String {
        self.0.iter().map(|byte| format!("{byte:02x}")).collect::<String>() + "\n"
    }

    /// Tells a wrong key from damage.
    fn compute_id(&self) -> [u8; KEY_ID_BYTES] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), b"splitpath key id");
        *tag.as_ref().first_chunk().expect("a tag has 32 bytes")
    }
}

pub(crate) fn generate_bytes(host: &dyn Host) -> [u8; 32] {
    let words: [_; 4] = std::array::from_fn(|_| host.generate_random().to_le_bytes());
    std::array::from_fn(|index| words[index / 8][index % 8])
}

/// The key and the content length of one object.
pub(crate) struct ObjectCipher {
    key: LessSafeKey,
    length: u64,
}

impl ObjectCipher {
    /// `stored` is the object `name`, or a prefix of it. Nothing is authenticated until a segment is decrypted.
    pub fn from_header(key: &StoreKey, name: &str, stored: &[u8]) -> Result<Self, DecryptionError> {
        let header: &[u8; HEADER_BYTES] = stored.first_chunk().ok_or(DecryptionError::Damaged)?;
        let fields = header.strip_prefix(FORMAT_MAGIC).ok_or(DecryptionError::Damaged)?;
        // With a matching identifier, the key is derived from the stored header. Otherwise a valid tag under the
        // expected header shows that only the identifier is damaged.
        let expected_header = [FORMAT_MAGIC, &key.compute_id(), &fields[KEY_ID_BYTES..]].concat();
        let secret = Salt::new(HKDF_SHA256, &expected_header).extract(&key.0);
        let info = [name.as_bytes()];
        let material = secret.expand(&info, &AES_256_GCM).expect("HKDF yields 32 bytes");
        let cipher = Self {
            key: LessSafeKey::new(material.into()),
            length: u64::from_le_bytes(*header.last_chunk().expect("the header ends with the length")),
        };
        if cipher.length > u32::MAX.into() {
            return Err(DecryptionError::Damaged);
        }
        if expected_header == header {
            return Ok(cipher);
        }
        let first_range = cipher.locate_range(&(0..0));
        let first_segment = stored.get(first_range.start as usize..first_range.end as usize);
        match first_segment.is_some_and(|segment| cipher.decrypt_range(&(0..0), segment).is_ok()) {
            true => Err(DecryptionError::Damaged),
            false => Err(DecryptionError::OtherKey),
        }
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Returns the indexes of the segments that cover `range` of the content: at least one, which may be empty.
    fn find_segments(range: &Range<u64>) -> Range<u64> {
        let first_index = range.start / SEGMENT_BYTES as u64;
        first_index..range.end.div_ceil(SEGMENT_BYTES as u64).max(first_index + 1)
    }

    /// Returns the stored bytes that `decrypt_range` needs for `range` of the content.
    pub fn locate_range(&self, range: &Range<u64>) -> Range<u64> {
        let Range { start, end } = Self::find_segments(range);
        let get_offset = |index: u64| {
            HEADER_BYTES as u64 + (index * SEGMENT_BYTES as u64).min(self.length) + index * MAX_TAG_LEN as u64
        };
        get_offset(start)..get_offset(end)
    }

    pub fn decrypt_range(&self, range: &Range<u64>, stored: &[u8]) -> Result<Vec<u8>, DecryptionError> {
        let location = self.locate_range(range);
        if stored.len() as u64 != location.end - location.start || range.end > self.length {
            return Err(DecryptionError::Damaged);
        }
        let segments = Self::find_segments(range);
        let mut content = Vec::with_capacity(stored.len());
        for (index, segment) in segments.clone().zip(stored.chunks(SEALED_SEGMENT_BYTES)) {
            let start = content.len();
            content.extend_from_slice(segment);
            let opened = (self.key).open_in_place(create_nonce(index), Aad::empty(), &mut content[start..]);
            let length = opened.map_err(|_| DecryptionError::Damaged)?.len();
            content.truncate(start + length);
        }
        content.drain(..(range.start - segments.start * SEGMENT_BYTES as u64) as usize);
        content.truncate((range.end - range.start) as usize);
        Ok(content)
    }
}

fn create_nonce(segment_index: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&segment_index.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// Returns the stored form of the object `name`, whose content is the concatenation of `parts`.
pub(crate) fn encrypt_object(
    key: &StoreKey,
    name: &str,
    salt: [u8; SALT_BYTES],
    parts: &[impl AsRef<[u8]>],
) -> Vec<u8> {
    let length: usize = parts.iter().map(|part| part.as_ref().len()).sum();
    let mut stored = [
        &FORMAT_MAGIC[..],
        &key.compute_id(),
        &salt,
        &(length as u64).to_le_bytes(),
    ]
    .concat();
    let cipher = ObjectCipher::from_header(key, name, &stored).expect("an object has less than 4 GiB");
    let range = 0..length as u64;
    stored.reserve_exact(cipher.locate_range(&range).end as usize - HEADER_BYTES);
    let mut parts = parts.iter().map(AsRef::as_ref);
    let mut unread: &[u8] = &[];
    for index in ObjectCipher::find_segments(&range) {
        let start = stored.len();
        let end = start + SEGMENT_BYTES.min(length - index as usize * SEGMENT_BYTES);
        while stored.len() < end {
            if unread.is_empty() {
                unread = parts.next().expect("the parts have `length` bytes");
            }
            let taken;
            (taken, unread) = unread.split_at(unread.len().min(end - stored.len()));
            stored.extend_from_slice(taken);
        }
        let tag = (cipher.key).seal_in_place_separate_tag(create_nonce(index), Aad::empty(), &mut stored[start..]);
        stored.extend_from_slice(tag.expect("a segment is below the limit of AES-GCM").as_ref());
    }
    stored
}

pub(crate) fn decrypt_object(key: &StoreKey, name: &str, stored: &[u8]) -> Result<Vec<u8>, DecryptionError> {
    let cipher = ObjectCipher::from_header(key, name, stored)?;
    cipher.decrypt_range(&(0..cipher.length), &stored[HEADER_BYTES..])
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;

    const KEY: StoreKey = StoreKey([1; 32]);

    #[test]
    fn detects_every_flipped_bit_and_truncation_as_damage() {
        for content in [&b""[..], b"192.0.2.1"] {
            let stored = encrypt_object(&KEY, "name", [2; 32], &[content]);
            assert_eq!(decrypt_object(&KEY, "name", &stored).unwrap(), content);
            for index in 0..stored.len() {
                let truncated = decrypt_object(&KEY, "name", &stored[..index]);
                assert_eq!(truncated, Err(DecryptionError::Damaged), "truncation at {index}");
                for bit in 0..8 {
                    let mut damaged = stored.clone();
                    damaged[index] ^= 1 << bit;
                    let result = decrypt_object(&KEY, "name", &damaged);
                    assert_eq!(result, Err(DecryptionError::Damaged), "bit {bit} of byte {index}");
                }
            }
        }
    }

    #[test]
    fn refuses_another_key_another_name_and_moved_segments() {
        let mut stored = encrypt_object(&KEY, "name", [2; 32], &[vec![0; 2 * SEGMENT_BYTES]]);
        let other_key = StoreKey([3; 32]);
        assert_eq!(
            decrypt_object(&other_key, "name", &stored),
            Err(DecryptionError::OtherKey)
        );
        assert_eq!(decrypt_object(&KEY, "other", &stored), Err(DecryptionError::Damaged));
        stored[HEADER_BYTES..].rotate_left(SEALED_SEGMENT_BYTES);
        assert_eq!(decrypt_object(&KEY, "name", &stored), Err(DecryptionError::Damaged));
    }

    #[test]
    fn key_text_has_exactly_64_hexadecimal_digits() {
        let key = StoreKey(std::array::from_fn(|index| 7 * index as u8));
        assert!(StoreKey::from_text(&key.format_text()).unwrap() == key);
        for text in ["", &"a".repeat(63), &"a".repeat(65), &"g".repeat(64)] {
            assert!(StoreKey::from_text(text).is_err(), "{text}");
        }
    }

    proptest::proptest! {
        #[test]
        fn any_range_decrypts_to_that_of_the_content(
            lengths in vec(proptest::prop_oneof![0..3usize, SEGMENT_BYTES - 1..=SEGMENT_BYTES, 0..99_999usize], 0..5),
            bounds: [proptest::sample::Index; 2],
        ) {
            let mut random = fastrand::Rng::with_seed(0);
            let parts = Vec::from_iter(lengths.iter().map(|&length| Vec::from_iter((0..length).map(|_| random.u8(..)))));
            let content = parts.concat();
            let stored = encrypt_object(&KEY, "name", [2; 32], &parts);
            assert_eq!(decrypt_object(&KEY, "name", &stored).unwrap(), content);
            proptest::prop_assume!(!content.is_empty());
            let [first, last] = bounds.map(|bound| bound.index(content.len()));
            let (start, end) = (first.min(last), first.max(last) + 1);
            let cipher = ObjectCipher::from_header(&KEY, "name", &stored).unwrap();
            let range = start as u64..end as u64;
            let location = cipher.locate_range(&range);
            let decrypted = cipher.decrypt_range(&range, &stored[location.start as usize..location.end as usize]);
            assert_eq!(decrypted.unwrap(), content[start..end]);
        }
    }
}
