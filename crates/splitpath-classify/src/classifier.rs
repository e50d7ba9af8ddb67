//! Finds the first rule that matches a flow.

use crate::attribute_index::AttributeRows;
use crate::regex_index::RegexCaches;
use crate::rule_set::CompiledRule;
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
}

impl Classifier {
    pub fn new(rule_set: Arc<RuleSet>) -> Self {
        Self { regex_caches: rule_set.patterns.create_caches(), rule_set }
    }

    pub fn rule_set(&self) -> &Arc<RuleSet> {
        &self.rule_set
    }

    /// Returns the class of the first rule that matches `features`, or [`OTHER_CLASS`].
    pub fn classify(&mut self, features: &Features) -> ClassIndex {
        let rule_set = &*self.rule_set;
        let flow = Flow { rule_set, features, attribute_rows: rule_set.attributes.find_rows(features) };
        let mut best_rule = flow.find_attribute_rule();
        let name = features.server_name;
        if rule_set.first_name_rule < best_rule && !name.is_empty() {
            rule_set.names.find_rules(name, |rules| {
                best_rule = find_lower_rule(rules, best_rule, |index| {
                    flow.is_eligible(index)
                        && (!flow.get_rule(index).needs_pattern_check
                            || rule_set.patterns.is_match(index, name, &mut self.regex_caches))
                });
            });
        }
        if rule_set.first_prefix_rule < best_rule {
            let rules = rule_set.prefixes.find_rules(features.server.address);
            best_rule = find_lower_rule(rules, best_rule, |index| {
                !flow.get_rule(index).needs_prefix_check && flow.is_eligible(index)
            });
        }
        if rule_set.first_pattern_rule < best_rule && !name.is_empty() {
            best_rule = rule_set
                .patterns
                .find_first_rule(name, best_rule, &mut self.regex_caches, |index| flow.is_eligible(index));
        }
        rule_set.rules.get(usize::from(best_rule)).map_or(OTHER_CLASS, |rule| rule.class)
    }
}

/// Returns the first of the ascending `candidates` that is below `best_rule` and matches, or else `best_rule`.
#[inline]
fn find_lower_rule(
    candidates: &[RuleIndex],
    best_rule: RuleIndex,
    mut is_match: impl FnMut(RuleIndex) -> bool,
) -> RuleIndex {
    candidates
        .iter()
        .copied()
        .take_while(|&index| index < best_rule)
        .find(|&index| is_match(index))
        .unwrap_or(best_rule)
}

/// One flow with its attribute rows.
struct Flow<'a> {
    rule_set: &'a RuleSet,
    features: &'a Features<'a>,
    attribute_rows: AttributeRows,
}

impl Flow<'_> {
    #[inline]
    fn get_rule(&self, index: RuleIndex) -> &CompiledRule {
        &self.rule_set.rules[usize::from(index)]
    }

    /// Checks the rules that no index proposes, 64 at a time. Returns `RuleIndex::MAX` if none matches.
    #[inline]
    fn find_attribute_rule(&self) -> RuleIndex {
        for (word_index, rules) in self.rule_set.attribute_rules.chunks(64).enumerate() {
            let mut word = self.rule_set.attributes.intersect_rows(self.attribute_rows, word_index);
            while let Some(&rule) = rules.get(word.trailing_zeros() as usize) {
                if self.is_volume_match(rule) {
                    return rule;
                }
                word &= word - 1;
            }
        }
        RuleIndex::MAX
    }

    /// Returns whether the conditions hold that are neither about the name nor checked by the rule's index.
    #[inline]
    fn is_eligible(&self, index: RuleIndex) -> bool {
        let Self { rule_set, features, attribute_rows } = *self;
        let rule = self.get_rule(index);
        let column = usize::from(rule.attribute_column);
        rule_set.attributes.intersect_rows(attribute_rows, column / 64) >> (column % 64) & 1 == 1
            && self.is_volume_match(index)
            && (!rule.needs_prefix_check
                || rule_set.prefixes.find_rules(features.server.address).binary_search(&index).is_ok())
    }

    #[inline]
    fn is_volume_match(&self, index: RuleIndex) -> bool {
        let volume = self.get_rule(index).volume.as_ref();
        volume.is_none_or(|volume| volume.is_satisfied(self.features.server_volume, self.features.total_volume))
    }
}
