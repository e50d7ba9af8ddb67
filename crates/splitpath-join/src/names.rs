//! What the join derives from each server name of a frame, once.

use crate::dictionary::ValueBounds;
use crate::label::Labeller;
use crate::prefetch::{STREAM_PREFETCH_BYTES, prefetch_element, prefetch_front};
use splitpath_classify::{NameMatch, NameWindow, RuleSet};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Copy)]
pub(crate) struct ResolvedName {
    pub digest: u64,
    pub name_match: NameMatch,
}

/// A frame keeps the text of its names, so that they can be resolved again when the rules change.
pub(crate) struct ResolvedNames {
    /// `None` if classification was shed.
    rules: Option<Arc<RuleSet>>,
    pub names: Box<[ResolvedName]>,
}

impl ResolvedNames {
    /// Without a `labeller`, only the digests are valid.
    #[inline(never)]
    pub fn new(bounds: &ValueBounds, buffer: &[u8], hash_seed: u64, mut labeller: Option<&mut Labeller>) -> Self {
        prefetch_front(&buffer[bounds.iter_ranges().next().unwrap_or_default().start..]);
        let mut names = Vec::with_capacity(bounds.value_count());
        for range in bounds.iter_ranges() {
            prefetch_element(buffer, range.start + STREAM_PREFETCH_BYTES);
            let name_match = match &mut labeller {
                Some(labeller) => labeller.match_name(&NameWindow::new(&buffer[..range.end], range.start)),
                None => NameMatch::default(),
            };
            let digest = compute_name_digest(&buffer[range], hash_seed);
            names.push(ResolvedName { digest, name_match });
        }
        Self {
            names: names.into(),
            rules: labeller.and_then(|labeller| labeller.get_rules().cloned()),
        }
    }

    pub fn is_valid_for(&self, labeller: Option<&Labeller>) -> bool {
        labeller
            .and_then(Labeller::get_rules)
            .is_none_or(|rules| self.rules.as_ref().is_some_and(|own| Arc::ptr_eq(own, rules)))
    }
}

/// Returns a keyed 64-bit hash of `name`, or 0 if it is empty. An idle flow keeps this, not the name.
#[inline]
fn compute_name_digest(name: &[u8], hash_seed: u64) -> u64 {
    if name.is_empty() {
        0
    } else {
        xxh3_64_with_seed(name, hash_seed).max(1)
    }
}
