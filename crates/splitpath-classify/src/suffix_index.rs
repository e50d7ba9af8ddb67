//! Maps a server name to the rules that name it or one of its parent domains.

use crate::RuleIndex;
use crate::name_match::NameMatch;
use hashbrown::{DefaultHashBuilder, HashTable};
use std::hash::{BuildHasher, Hasher};
use wide::u8x16;

/// Up to this many bytes at the end of a name are searched, hashed and compared without a branch on their number.
const TAIL_BYTES: usize = 32;
/// `TAIL_BYTES` of these from offset `n` select the last `n` bytes of a tail.
static BYTE_MASKS: [[u8; TAIL_BYTES]; 2] = [[0; _], [u8::MAX; _]];

/// A server name, with the bytes before it.
#[derive(Clone, Copy)]
pub struct NameWindow<'a> {
    pub(crate) name: &'a [u8],
    /// Ends like `name`.
    tail: [u8; TAIL_BYTES],
}

impl<'a> NameWindow<'a> {
    /// Returns the name from offset `start` of `text` on.
    #[inline(always)]
    pub fn new(text: &'a [u8], start: usize) -> Self {
        let tail = text.last_chunk().copied().unwrap_or_else(|| {
            let mut tail = [0; _];
            tail[TAIL_BYTES - text.len()..].copy_from_slice(text);
            tail
        });
        Self {
            name: &text[start..],
            tail,
        }
    }

    /// Returns the suffixes that start at a label, shortest first.
    #[inline(always)]
    fn iter_suffix_lengths(&self) -> impl Iterator<Item = usize> {
        let vectors: [u8x16; 2] = bytemuck::must_cast(self.tail);
        let [low_bits, high_bits] = vectors.map(|bytes| bytes.simd_eq(u8x16::splat(b'.')).to_bitmask());
        let name = self.name;
        // Bit n stands for the suffix of `TAIL_BYTES - n` bytes.
        let start_bit = (1u64 << TAIL_BYTES).unbounded_shr(name.len() as u32);
        let mut bits = u64::from(low_bits | high_bits << 16) << 1 | start_bit;
        let mut next_length = 0;
        std::iter::from_fn(move || {
            let unread = &name[..name.len().checked_sub(next_length)?];
            let length = match bits.checked_ilog2() {
                Some(bit_index) => {
                    bits ^= 1 << bit_index;
                    TAIL_BYTES - bit_index as usize
                }
                None => {
                    name.len()
                        - unread
                            .iter()
                            .rposition(|&byte| byte == b'.')
                            .map_or(0, |index| index + 1)
                }
            };
            next_length = length + 1;
            Some(length)
        })
    }

    #[inline(always)]
    fn get_suffix(&self, length: usize) -> SuffixKey<&'a [u8]> {
        let masks = BYTE_MASKS.as_flattened()[length.min(TAIL_BYTES)..].first_chunk::<TAIL_BYTES>();
        let [tail, masks] = [&self.tail, masks.expect("the offset is in range")]
            .map(|bytes| bytemuck::must_cast::<_, [u128; 2]>(*bytes));
        SuffixKey {
            tail: [tail[0] & masks[0], tail[1] & masks[1]],
            text: &self.name[self.name.len() - length..],
        }
    }
}

struct SuffixKey<T> {
    /// The last bytes of `text`, after zeros.
    tail: [u128; 2],
    text: T,
}

impl<T: AsRef<[u8]>> SuffixKey<T> {
    #[inline(always)]
    fn compute_hash(&self, hasher: &DefaultHashBuilder) -> u64 {
        let mut hasher = hasher.build_hasher();
        hasher.write_u128(self.tail[0]);
        hasher.write_u128(self.tail[1]);
        if self.text.as_ref().len() > TAIL_BYTES {
            hasher.write(self.text.as_ref());
        }
        hasher.finish()
    }

    #[inline(always)]
    fn is_equal_to(&self, other: &SuffixKey<&[u8]>) -> bool {
        let text = self.text.as_ref();
        self.tail == other.tail && text.len() == other.text.len() && (text.len() <= TAIL_BYTES || text == other.text)
    }
}

pub(crate) struct Domain {
    key: SuffixKey<Box<[u8]>>,
    /// The first rules of this domain and its parents, unless one of their rules also has a pattern.
    pub name_match: Option<NameMatch>,
    has_subdomains: bool,
    /// An index into `SuffixIndex::listings`.
    listing_index: u32,
}

struct DomainListing {
    rules: Vec<RuleIndex>,
    /// It is lower than this listing's own index.
    parent_index: Option<usize>,
}

/// A trie of domains, stored as one hash table with an entry for each suffix.
pub(crate) struct SuffixIndex {
    domains: HashTable<Domain>,
    listings: Vec<DomainListing>,
    hasher: DefaultHashBuilder,
    /// The number of trailing labels that are too few for any rule, and so need no probe.
    skipped_label_count: usize,
}

impl SuffixIndex {
    pub fn build<'a>(
        names: impl Iterator<Item = (&'a Vec<u8>, RuleIndex)>,
        has_pattern: impl Fn(RuleIndex) -> bool,
    ) -> Self {
        let mut domains = HashTable::<Domain>::new();
        let mut listings = Vec::new();
        let hasher = DefaultHashBuilder::default();
        let mut skipped_label_count = usize::MAX;
        for (name, rule) in names {
            let window = NameWindow::new(name, 0);
            skipped_label_count = skipped_label_count.min(window.iter_suffix_lengths().count() - 1);
            let mut parent_index = None;
            for length in window.iter_suffix_lengths() {
                let key = window.get_suffix(length);
                let entry = domains.entry(
                    key.compute_hash(&hasher),
                    |domain| domain.key.is_equal_to(&key),
                    |domain| domain.key.compute_hash(&hasher),
                );
                let create_domain = || {
                    listings.push(DomainListing {
                        rules: Vec::new(),
                        parent_index,
                    });
                    Domain {
                        key: SuffixKey {
                            tail: key.tail,
                            text: key.text.into(),
                        },
                        name_match: None,
                        has_subdomains: false,
                        listing_index: listings.len() as u32 - 1,
                    }
                };
                let domain = entry.or_insert_with(create_domain).into_mut();
                domain.has_subdomains |= length < name.len();
                listings[domain.listing_index as usize]
                    .rules
                    .extend((length == name.len()).then_some(rule));
                parent_index = Some(domain.listing_index as usize);
            }
        }
        let mut name_matches = Vec::<Option<NameMatch>>::new();
        for DomainListing { rules, parent_index } in &listings {
            let inherited = parent_index.map_or(Some(NameMatch::default()), |index| name_matches[index]);
            let inherited = inherited.filter(|_| !rules.iter().copied().any(&has_pattern));
            name_matches
                .push(inherited.map(|inherited| NameMatch::from_rules(&mut [&inherited.0[..], rules].concat())));
        }
        for domain in &mut domains {
            domain.name_match = name_matches[domain.listing_index as usize];
        }
        Self {
            domains,
            listings,
            hasher,
            skipped_label_count,
        }
    }

    /// Returns the longest domain that is the name of `window` or a parent of it.
    #[inline(always)]
    pub fn find_domain(&self, window: &NameWindow) -> Option<&Domain> {
        let mut longest = None;
        for (label_index, length) in window.iter_suffix_lengths().enumerate() {
            if label_index >= self.skipped_label_count {
                let key = window.get_suffix(length);
                let domain = self
                    .domains
                    .find(key.compute_hash(&self.hasher), |domain| domain.key.is_equal_to(&key));
                longest = domain.or(longest);
                if domain.is_none_or(|domain| !domain.has_subdomains) {
                    break;
                }
            }
        }
        longest
    }

    /// Returns the rules of `domain` and of its parents.
    pub fn iter_rules(&self, domain: &Domain) -> impl Iterator<Item = RuleIndex> {
        let own = &self.listings[domain.listing_index as usize];
        std::iter::successors(Some(own), |listing| {
            listing.parent_index.map(|index| &self.listings[index])
        })
        .flat_map(|listing| listing.rules.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn index_equals_comparison_of_suffixes(text in "[ab.\0]{0,90}", starts in prop::collection::vec(0..90usize, 0..12)) {
            let text = text.as_bytes();
            let domains = Vec::from_iter(starts.iter().filter_map(|&start| text.get(start..)).map(Vec::from));
            let index = SuffixIndex::build(domains.iter().zip(0..), |_| false);
            for start in 0..text.len() {
                let is_match = |domain: &[u8]| text[start..].strip_suffix(domain).is_some_and(|rest| matches!(rest, [] | [.., b'.']));
                let expected = Vec::from_iter((0..).zip(&domains).filter(|(_, domain)| is_match(domain)).map(|(rule, _)| rule));
                let domain = index.find_domain(&NameWindow::new(text, start));
                let mut actual = Vec::from_iter(domain.into_iter().flat_map(|domain| index.iter_rules(domain)));
                let name_match = NameMatch::from_rules(&mut actual);
                assert_eq!(actual, expected);
                assert_eq!(domain.and_then(|domain| domain.name_match).unwrap_or_default().0, name_match.0);
            }
        }
    }
}
