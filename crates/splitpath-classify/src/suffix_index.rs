//! Maps a server name to the rules that name it or one of its parent domains.

use crate::RuleIndex;
use hashbrown::HashMap;

#[derive(Default)]
struct Domain {
    rules: Vec<RuleIndex>,
    has_subdomains: bool,
}

/// A trie of domains, stored as one hash map with an entry for each suffix.
pub(crate) struct SuffixIndex {
    domains: HashMap<Box<[u8]>, Domain>,
    /// The number of trailing labels that are too few for any rule, and so need no probe.
    skipped_label_count: usize,
}

impl SuffixIndex {
    pub fn build<'a>(names: impl Iterator<Item = (&'a Vec<u8>, RuleIndex)>) -> Self {
        let mut domains = HashMap::<Box<[u8]>, Domain>::new();
        let mut skipped_label_count = usize::MAX;
        for (name, rule) in names {
            skipped_label_count = skipped_label_count.min(iterate_suffixes(name).count() - 1);
            for suffix in iterate_suffixes(name) {
                let domain = domains.entry(suffix.into()).or_default();
                if suffix.len() == name.len() {
                    domain.rules.push(rule);
                } else {
                    domain.has_subdomains = true;
                }
            }
        }
        Self {
            domains,
            skipped_label_count,
        }
    }

    /// Calls `visit_rules` with the ascending rules of each listed domain that is `name` or a parent of it.
    #[inline]
    pub fn find_rules(&self, name: &[u8], mut visit_rules: impl FnMut(&[RuleIndex])) {
        for suffix in iterate_suffixes(name).skip(self.skipped_label_count) {
            let Some(domain) = self.domains.get(suffix) else { return };
            visit_rules(&domain.rules);
            if !domain.has_subdomains {
                return;
            }
        }
    }
}

/// Returns the suffixes of `name` that start at a label, shortest first.
#[inline]
fn iterate_suffixes(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut unread = Some(name);
    std::iter::from_fn(move || {
        let dot_index = unread?.iter().rposition(|&byte| byte == b'.');
        unread = dot_index.map(|index| &name[..index]);
        Some(&name[dot_index.map_or(0, |index| index + 1)..])
    })
}
