//! A Bloom filter of flow keys, by which holders select the records and live flows that a correction needs.
//!
//! A false positive gives both joins of a correction the same further key, which adds nothing to their difference.

use crate::difference::KEY_LIST_VERSION;
use crate::key::KeyHash;
use crate::prefetch::prefetch_element;
use crate::{JoinError, check_version, decode_keys};
use bytes::Bytes;
use splitpath_limits::get_limits;

/// The first byte of a page. A page of the previous version is a list of keys.
const FORMAT_VERSION: u8 = KEY_LIST_VERSION + 1;
/// With four bits of one word for each key, 1 in 600 other keys passes.
const BITS_PER_KEY: usize = 24;
/// A filter of few keys still has this share of a page, which makes its false positives negligible.
const MIN_SIZE_DIVISOR: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyFilter {
    /// Never empty.
    words: Vec<u64>,
}

impl KeyFilter {
    /// Returns an empty filter that is sized for `key_count` keys.
    pub fn with_capacity(key_count: usize) -> Self {
        let size_bytes = (key_count * BITS_PER_KEY / 8).max(get_limits().target_page_bytes / MIN_SIZE_DIVISOR);
        Self {
            words: vec![0; size_bytes.div_ceil(size_of::<u64>())],
        }
    }

    /// Returns the index of the word of `key`, and its bits in that word.
    #[inline(always)]
    fn locate_key(&self, key: KeyHash) -> (usize, u64) {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let mixed = (u64::from(key.partition) << 32 | u64::from(key.fingerprint)).wrapping_mul(GOLDEN_RATIO);
        // The high word of the product, from multiplications of 32 bits that vector instructions have.
        let word_count = u64::from(self.words.len() as u32);
        let index = ((mixed >> 32) * word_count + ((u64::from(mixed as u32) * word_count) >> 32)) >> 32;
        let get_bit = |shift: u32| 1 << ((key.fingerprint >> shift) % u64::BITS);
        (index as usize, get_bit(0) | get_bit(6) | get_bit(12) | get_bit(18))
    }

    #[inline(always)]
    pub fn contains(&self, key: KeyHash) -> bool {
        let (index, bits) = self.locate_key(key);
        self.words[index] & bits == bits
    }

    #[inline(always)]
    pub(crate) fn prefetch_key(&self, key: KeyHash) {
        prefetch_element(&self.words, self.locate_key(key).0);
    }

    /// Returns pages that each have a version byte and little-endian words.
    pub fn encode_pages(&self) -> Vec<Bytes> {
        let encode_page = |words: &[u64]| {
            let content = words.iter().flat_map(|word| word.to_le_bytes());
            std::iter::once(FORMAT_VERSION).chain(content).collect()
        };
        let word_count = get_limits().target_page_bytes / size_of::<u64>();
        self.words.chunks(word_count).map(encode_page).collect()
    }

    /// Inverts `encode_pages`, or builds the filter of lists from [`encode_keys`](crate::encode_keys).
    pub fn decode_pages(pages: &[Bytes]) -> Result<Self, JoinError> {
        if pages.iter().all(|page| page.starts_with(&[KEY_LIST_VERSION])) {
            let lists: Vec<_> = pages.iter().map(|page| decode_keys(page)).collect::<Result<_, _>>()?;
            return Ok(lists.into_iter().flatten().collect());
        }
        let mut words = Vec::new();
        for mut page in pages.iter().map(|page| &page[..]) {
            check_version("key filter", &mut page, FORMAT_VERSION)?;
            let (encoded_words @ [_, ..], []) = page.as_chunks() else {
                return Err(JoinError::InvalidCheckpoint);
            };
            words.extend(encoded_words.iter().copied().map(u64::from_le_bytes));
        }
        Ok(Self { words })
    }
}

impl Extend<KeyHash> for KeyFilter {
    fn extend<I: IntoIterator<Item = KeyHash>>(&mut self, keys: I) {
        for key in keys {
            let (index, bits) = self.locate_key(key);
            self.words[index] |= bits;
        }
    }
}

impl FromIterator<KeyHash> for KeyFilter {
    fn from_iter<I: IntoIterator<Item = KeyHash>>(keys: I) -> Self {
        let keys = Vec::from_iter(keys);
        let mut filter = Self::with_capacity(keys.len());
        filter.extend(keys);
        filter
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode_keys;
    use crate::key::FlowKey;
    use splitpath_limits::{Limits, set_thread_limits};
    use std::ops::Range;

    fn generate_keys(indexes: Range<u128>) -> impl Iterator<Item = KeyHash> {
        indexes.map(|index| {
            FlowKey::take_from(&mut &index.to_le_bytes()[..], false)
                .unwrap()
                .compute_hash(1)
        })
    }

    #[test]
    fn passes_all_of_its_keys_and_few_others_after_a_round_trip() {
        set_thread_limits(Limits::DEFAULT.scale_down(64));
        let keys = Vec::from_iter(generate_keys(0..100_000));
        let pages = KeyFilter::from_iter(keys.clone()).encode_pages();
        assert_eq!(pages.len(), 3);
        let filter = KeyFilter::decode_pages(&pages).unwrap();
        assert!(keys.iter().all(|&key| filter.contains(key)));
        assert!(
            generate_keys(100_000..600_000)
                .filter(|&key| filter.contains(key))
                .count()
                < 1000
        );
        assert_eq!(KeyFilter::decode_pages(&[encode_keys(&keys).into()]), Ok(filter));
    }

    #[test]
    fn rejects_a_truncated_page_and_an_unknown_version() {
        for page in [
            &[][..],
            &[FORMAT_VERSION],
            &[FORMAT_VERSION; 8],
            &[FORMAT_VERSION + 1; 9],
        ] {
            assert!(KeyFilter::decode_pages(&[Bytes::copy_from_slice(page)]).is_err());
        }
    }
}
