//! The keys of attributes that do not fit in one word.

use super::dictionary::is_same_text;
use super::{Attributes, AttributesKey};
use crate::Record;
use hashbrown::{DefaultHashBuilder, HashTable};
use std::hash::{BuildHasher, Hasher};

/// A table with this many keys is emptied.
const MAX_KEY_COUNT: usize = 4096;

struct LongKey {
    key: AttributesKey,
    hash: u64,
    /// `app_protocol` and `content_type`.
    texts: [Box<[u8]>; 2],
}

/// One look-up here replaces three in the dictionaries of a block.
#[derive(Default)]
pub(crate) struct LongKeyTable {
    hasher: DefaultHashBuilder,
    keys: HashTable<LongKey>,
}

impl LongKeyTable {
    /// Returns `key`, or else a key for the attributes of `record`.
    #[inline(always)]
    pub fn complete_key(&mut self, key: Option<AttributesKey>, record: &Record) -> AttributesKey {
        // A cold closure is not inlined, and would force the caller's record from registers into memory.
        match key {
            Some(key) => key,
            None => (self.intern_texts(record.app_protocol, record.content_type))
                .combine_with(AttributesKey::from_scalars(Attributes::pack_scalars(record))),
        }
    }

    /// Returns the key of attributes that have only these texts.
    #[cold]
    #[inline(never)]
    pub fn intern_texts(&mut self, app_protocol: &[u8], content_type: &[u8]) -> AttributesKey {
        if app_protocol.is_empty() && content_type.is_empty() {
            return AttributesKey::default();
        }
        let texts = [app_protocol, content_type].map(|text| &text[..text.len().min(u8::MAX.into())]);
        let mut hasher = self.hasher.build_hasher();
        texts.into_iter().for_each(|text| hasher.write(text));
        let hash = hasher.finish();
        let is_match =
            |known: &LongKey| is_same_text(&known.texts[0], texts[0]) && is_same_text(&known.texts[1], texts[1]);
        if let Some(known) = self.keys.find(hash, is_match) {
            return known.key;
        }
        if self.keys.len() == MAX_KEY_COUNT {
            self.keys.clear();
        }
        let key = AttributesKey::create_unique();
        let texts = texts.map(Box::from);
        self.keys
            .insert_unique(hash, LongKey { key, hash, texts }, |known| known.hash);
        key
    }
}
