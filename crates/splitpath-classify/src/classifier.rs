//! Finds the first rule that matches a flow.

use crate::attribute_index::AttributeRows;
use crate::regex_index::RegexCaches;
use crate::{ClassIndex, OTHER_CLASS, RuleIndex, RuleSet};
use splitpath_record::Endpoint;
use std::sync::Arc;

/// What the rules see of a two-sided flow's head. The evidence is normalised as in a record.
#[derive(Clone, Copy, Debug, Default)]
pub struct Features<'a> {
    pub protocol: u8,
    pub server: Endpoint,
    /// The client half's name, else the server half's.
    pub server_name: &'a [u8],
    pub client_protocol: &'a [u8],
    pub server_protocol: &'a [u8],
    /// From the server half.
    pub content_type: &'a [u8],
    /// The bytes that the server sent in the flow's first join window. 0 for a late join.
    pub server_volume: u128,
    /// The volume of both sides. 0 for a late join.
    pub total_volume: u128,
}

/// A rule set with the scratch memory of one thread. Results never depend on earlier calls.
pub struct Classifier {
    rule_set: Arc<RuleSet>,
    regex_caches: RegexCaches,
    candidates: Vec<RuleIndex>,
}

impl Classifier {
    pub fn new(rule_set: Arc<RuleSet>) -> Self {
        Self { regex_caches: rule_set.patterns.create_caches(), candidates: Vec::new(), rule_set }
    }

    pub fn rule_set(&self) -> &Arc<RuleSet> {
        &self.rule_set
    }

    /// Returns the class of the first rule that matches `features`, or [`OTHER_CLASS`].
    pub fn classify(&mut self, features: &Features) -> ClassIndex {
        let rule_set = &*self.rule_set;
        let mut search = Search {
            rule_set,
            features,
            attribute_rows: rule_set.attributes.find_rows(features),
            regex_caches: &mut self.regex_caches,
            best_rule: RuleIndex::MAX,
        };
        search.check_attribute_rules();
        let name = features.server_name;
        if rule_set.first_name_rule < search.best_rule && !name.is_empty() {
            rule_set.names.find_rules(name, |rules| search.check_candidates(rules));
        }
        if rule_set.first_prefix_rule < search.best_rule {
            let rules = rule_set.prefixes.find_rules(features.server.address).iter();
            search.check_candidates(rules.filter(|&&rule| !rule_set.rules[usize::from(rule)].needs_prefix_check));
        }
        if rule_set.first_pattern_rule < search.best_rule && !name.is_empty() {
            rule_set.patterns.find_candidates(name, search.regex_caches, &mut self.candidates);
            search.check_candidates(&self.candidates);
        }
        rule_set.rules.get(usize::from(search.best_rule)).map_or(OTHER_CLASS, |rule| rule.class)
    }
}

/// The search for one flow's lowest matching rule.
struct Search<'a> {
    rule_set: &'a RuleSet,
    features: &'a Features<'a>,
    attribute_rows: AttributeRows,
    regex_caches: &'a mut RegexCaches,
    best_rule: RuleIndex,
}

impl Search<'_> {
    /// Checks the rules that no index proposes, 64 at a time.
    #[inline]
    fn check_attribute_rules(&mut self) {
        for (word_index, rules) in self.rule_set.attribute_rules.chunks(64).enumerate() {
            let mut word = self.rule_set.attributes.intersect_rows(self.attribute_rows, word_index);
            while let Some(&rule) = rules.get(word.trailing_zeros() as usize) {
                if self.is_volume_match(rule) {
                    self.best_rule = rule;
                    return;
                }
                word &= word - 1;
            }
        }
    }

    /// Checks the ascending `candidates` that an index proposed.
    #[inline]
    fn check_candidates<'a>(&mut self, candidates: impl IntoIterator<Item = &'a RuleIndex>) {
        for &rule in candidates {
            if rule >= self.best_rule || self.is_match(rule) {
                self.best_rule = self.best_rule.min(rule);
                return;
            }
        }
    }

    #[inline]
    fn is_match(&mut self, index: RuleIndex) -> bool {
        let Self { rule_set, features, .. } = *self;
        let rule = &rule_set.rules[usize::from(index)];
        let column = usize::from(rule.attribute_column);
        rule_set.attributes.intersect_rows(self.attribute_rows, column / 64) >> (column % 64) & 1 == 1
            && self.is_volume_match(index)
            && (!rule.needs_prefix_check
                || rule_set.prefixes.find_rules(features.server.address).binary_search(&index).is_ok())
            && (!rule.has_patterns || rule_set.patterns.is_match(index, features.server_name, self.regex_caches))
    }

    #[inline]
    fn is_volume_match(&self, index: RuleIndex) -> bool {
        let volume = self.rule_set.rules[usize::from(index)].volume.as_ref();
        volume.is_none_or(|volume| volume.is_satisfied(self.features.server_volume, self.features.total_volume))
    }
}
