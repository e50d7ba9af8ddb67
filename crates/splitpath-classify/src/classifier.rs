//! Finds the first rule that matches a flow.

use crate::attribute_index::HalfMatch;
use crate::regex_index::RegexCaches;
use crate::rule_set::CompiledRule;
use crate::{ClassIndex, OTHER_CLASS, RuleIndex, RuleSet};
use splitpath_record::Endpoint;
use std::sync::Arc;

const NO_RULE: RuleIndex = RuleIndex::MAX;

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

/// The rules whose name conditions hold for one server name. The default is that of the empty name.
///
/// It is valid for the classifier that returned it, until [`Classifier::release_name_matches`].
#[derive(Clone, Copy, Debug, Default)]
pub struct NameMatch(u32);

/// [`Features`] whose text is already matched, so that a caller can match each distinct text once for many flows.
#[derive(Clone, Copy)]
pub struct MatchedFeatures<'a> {
    pub server: Endpoint,
    pub server_name: NameMatch,
    pub client_half: &'a HalfMatch,
    pub server_half: &'a HalfMatch,
    pub server_volume: u128,
    pub total_volume: u128,
}

/// A rule set with the scratch memory of one thread. Results never depend on earlier calls.
pub struct Classifier {
    rule_set: Arc<RuleSet>,
    regex_caches: RegexCaches,
    /// The ascending lists to which name matches point, each ended by `NO_RULE`. It starts with the empty list and
    /// with a list of each single rule.
    rule_lists: Vec<RuleIndex>,
    matched_rules: Vec<RuleIndex>,
}

impl Classifier {
    pub fn new(rule_set: Arc<RuleSet>) -> Self {
        let single_rules = (0..rule_set.rules.len() as RuleIndex).flat_map(|rule| [rule, NO_RULE]);
        let rule_lists = [NO_RULE].into_iter().chain(single_rules).collect();
        Self { regex_caches: rule_set.patterns.create_caches(), rule_set, rule_lists, matched_rules: Vec::new() }
    }

    pub fn rule_set(&self) -> &Arc<RuleSet> {
        &self.rule_set
    }

    /// Returns the class of the first rule that matches `features`, or [`OTHER_CLASS`].
    pub fn classify(&mut self, features: &Features) -> ClassIndex {
        let retained_length = self.rule_lists.len();
        let server_name = self.match_name(features.server_name);
        let class = self.classify_with_name(features, server_name);
        self.rule_lists.truncate(retained_length);
        class
    }

    /// Like `classify`, with the match of `features.server_name` in `server_name`.
    pub fn classify_with_name(&self, features: &Features, server_name: NameMatch) -> ClassIndex {
        let Features { protocol, server, server_volume, total_volume, .. } = *features;
        let client_half = &self.match_half(protocol, features.client_protocol, b"");
        let server_half = &self.match_half(protocol, features.server_protocol, features.content_type);
        self.classify_matched(&MatchedFeatures {
            server,
            server_name,
            client_half,
            server_half,
            server_volume,
            total_volume,
        })
    }

    #[inline]
    pub fn match_half(&self, protocol: u8, app_protocol: &[u8], content_type: &[u8]) -> HalfMatch {
        self.rule_set.attributes.match_half(protocol, app_protocol, content_type)
    }

    pub fn match_name(&mut self, name: &[u8]) -> NameMatch {
        let Self { rule_set, regex_caches, rule_lists, matched_rules } = self;
        if name.is_empty() {
            return NameMatch::default();
        }
        matched_rules.clear();
        rule_set.names.find_rules(name, |rules| {
            matched_rules.extend(rules.iter().filter(|&&rule| {
                !rule_set.rules[usize::from(rule)].needs_pattern_check
                    || rule_set.patterns.is_match(rule, name, regex_caches)
            }));
        });
        if rule_set.has_indexed_patterns {
            rule_set.patterns.find_rules(name, regex_caches, matched_rules);
        }
        match matched_rules[..] {
            [] => NameMatch::default(),
            [rule] => NameMatch(1 + 2 * u32::from(rule)),
            _ => {
                let offset = rule_lists.len();
                matched_rules.sort_unstable();
                matched_rules.dedup();
                rule_lists.extend(matched_rules.iter().chain(&[NO_RULE]));
                NameMatch(offset.try_into().expect("name matches are released before they fill 8 GiB"))
            }
        }
    }

    /// Frees the memory of all earlier name matches, which become invalid.
    pub fn release_name_matches(&mut self) {
        self.rule_lists.truncate(1 + 2 * self.rule_set.rules.len());
    }

    /// Like `classify`, for text that this classifier has matched.
    #[inline(always)]
    pub fn classify_matched(&self, features: &MatchedFeatures) -> ClassIndex {
        let rule_set = &*self.rule_set;
        let MatchedFeatures { server, client_half, server_half, .. } = *features;
        let first_word = rule_set.attributes.match_columns(server.port, client_half, server_half, 0);
        let flow = Flow { rule_set, features, first_word };
        let name_rules = &self.rule_lists[features.server_name.0 as usize..];
        let mut best_rule = flow.find_attribute_rule(find_lower_rule(
            name_rules,
            NO_RULE,
            #[inline(always)]
            |index| flow.is_eligible(index),
        ));
        if rule_set.first_prefix_rule < best_rule {
            let rules = rule_set.prefixes.find_rules(features.server.address);
            best_rule = find_lower_rule(
                rules,
                best_rule,
                #[inline(always)]
                |index| !flow.get_rule(index).needs_prefix_check && flow.is_eligible(index),
            );
        }
        rule_set.rules.get(usize::from(best_rule)).map_or(OTHER_CLASS, |rule| rule.class)
    }
}

/// Returns the first of the ascending `candidates` that is below `best_rule` and matches, or else `best_rule`.
#[inline(always)]
fn find_lower_rule(
    candidates: &[RuleIndex],
    best_rule: RuleIndex,
    mut is_match: impl FnMut(RuleIndex) -> bool,
) -> RuleIndex {
    for &index in candidates {
        if index >= best_rule || is_match(index) {
            return index.min(best_rule);
        }
    }
    best_rule
}

/// One flow that is being classified.
struct Flow<'a> {
    rule_set: &'a RuleSet,
    features: &'a MatchedFeatures<'a>,
    /// The first word of the matching attribute columns, which is the only one for most rule sets.
    first_word: u64,
}

impl Flow<'_> {
    #[inline(always)]
    fn get_word(&self, word_index: usize) -> u64 {
        if word_index == 0 {
            self.first_word
        } else {
            let MatchedFeatures { server, client_half, server_half, .. } = *self.features;
            self.rule_set.attributes.match_columns(server.port, client_half, server_half, word_index)
        }
    }

    #[inline]
    fn get_rule(&self, index: RuleIndex) -> &CompiledRule {
        &self.rule_set.rules[usize::from(index)]
    }

    /// Checks the rules that no index proposes, 64 at a time. Returns `best_rule` if no lower one matches.
    #[inline(always)]
    fn find_attribute_rule(&self, best_rule: RuleIndex) -> RuleIndex {
        for (word_index, rules) in self.rule_set.attribute_rules.chunks(64).enumerate() {
            let mut word = self.get_word(word_index);
            while let Some(&rule) = rules.get(word.trailing_zeros() as usize) {
                if rule >= best_rule || self.is_volume_match(rule) {
                    return rule.min(best_rule);
                }
                word &= word - 1;
            }
        }
        best_rule
    }

    /// Returns whether the conditions hold that are neither about the name nor checked by the rule's index.
    #[inline(always)]
    fn is_eligible(&self, index: RuleIndex) -> bool {
        let Self { rule_set, features, .. } = *self;
        let rule = self.get_rule(index);
        let column = usize::from(rule.attribute_column);
        self.get_word(column / 64) >> (column % 64) & 1 == 1
            && self.is_volume_match(index)
            && (!rule.needs_prefix_check
                || rule_set.prefixes.find_rules(features.server.address).binary_search(&index).is_ok())
    }

    #[inline(always)]
    fn is_volume_match(&self, index: RuleIndex) -> bool {
        let volume = self.get_rule(index).volume.as_ref();
        volume.is_none_or(|volume| volume.is_satisfied(self.features.server_volume, self.features.total_volume))
    }
}
