//! The `server_name_regex` conditions.
//!
//! One automaton for thousands of patterns thrashes its state cache on names that never repeat. So each pattern is
//! indexed by a literal that all of its matches contain, and runs only on the names that contain that literal.

use crate::RuleIndex;
use crate::parser::RuleDefinition;
use aho_corasick::{AhoCorasick, AhoCorasickKind};
use anyhow::{Context, Result, ensure};
use regex_automata::meta::{Cache, Config, Regex};
use regex_automata::nfa::thompson::WhichCaptures;
use regex_automata::{Input, MatchKind, PatternSet};
use regex_syntax::hir::{Hir, HirKind};
use std::collections::BTreeMap;

/// The limit on the compiled size of all patterns together.
const MAX_COMPILED_BYTES: usize = 256 << 20;
/// The limit on each rule's lazily built automaton.
const RULE_CACHE_BYTES: usize = 256 << 10;
/// Above this total literal length, the literal automaton uses its compact representation.
const MAX_DFA_LITERAL_BYTES: usize = 256 << 10;
/// A shorter literal occurs in too many names to be a filter.
const MIN_LITERAL_BYTES: usize = 3;

/// Every match of a pattern contains at least one of these literals.
type LiteralAlternatives<'a> = Vec<&'a [u8]>;

pub(crate) struct RegexIndex {
    regex_by_rule: Vec<Option<Regex>>,
    literal_automaton: AhoCorasick,
    rules_by_literal: Vec<Vec<RuleIndex>>,
    /// The patterns without a required literal, as one automaton.
    unfiltered_regex: Regex,
    unfiltered_rules: Vec<RuleIndex>,
}

/// The mutable search state of one classifier.
pub(crate) struct RegexCaches {
    cache_by_rule: Vec<Option<Box<Cache>>>,
    unfiltered_cache: Cache,
    unfiltered_matches: PatternSet,
}

impl RegexIndex {
    /// Compiles the patterns of all `rules`, and indexes those of the rules without a `server_name`.
    pub fn build(rules: &[RuleDefinition]) -> Result<Self> {
        let patterns: Vec<_> = (rules.iter().zip(0..))
            .filter(|(rule, _)| rule.server_names.is_empty())
            .flat_map(|(rule, index)| rule.server_name_patterns.iter().map(move |pattern| (pattern, index)))
            .map(|(pattern, index)| (pattern, index, extract_required_literals(pattern)))
            .collect();
        let mut literal_counts = BTreeMap::<&[u8], usize>::new();
        for literal in patterns.iter().flat_map(|(_, _, choices)| choices).flatten() {
            *literal_counts.entry(literal).or_default() += 1;
        }
        let mut rules_by_literal = BTreeMap::<&[u8], Vec<RuleIndex>>::new();
        let (mut unfiltered_patterns, mut unfiltered_rules) = (Vec::new(), Vec::new());
        for (pattern, rule, choices) in &patterns {
            let rarest_choice = choices.iter().min_by_key(|choice| {
                let count = choice.iter().map(|literal| literal_counts[literal]).max();
                (count, std::cmp::Reverse(get_min_length(choice)))
            });
            for literal in rarest_choice.into_iter().flatten() {
                rules_by_literal.entry(literal).or_default().push(*rule);
            }
            if rarest_choice.is_none() {
                unfiltered_patterns.push(*pattern);
                unfiltered_rules.push(*rule);
            }
        }
        let literal_bytes: usize = rules_by_literal.keys().map(|literal| literal.len()).sum();
        let kind = (literal_bytes <= MAX_DFA_LITERAL_BYTES).then_some(AhoCorasickKind::DFA);
        Ok(Self {
            regex_by_rule: compile_rules(rules)?,
            literal_automaton: AhoCorasick::builder().kind(kind).prefilter(false).build(rules_by_literal.keys())?,
            rules_by_literal: rules_by_literal.into_values().collect(),
            unfiltered_regex: Regex::builder()
                .configure(create_config().match_kind(MatchKind::All).nfa_size_limit(Some(MAX_COMPILED_BYTES)))
                .build_many_from_hir(&unfiltered_patterns)
                .context("server_name_regex: cannot combine the patterns that have no literal")?,
            unfiltered_rules,
        })
    }

    pub fn create_caches(&self) -> RegexCaches {
        RegexCaches {
            cache_by_rule: vec![None; self.regex_by_rule.len()],
            unfiltered_cache: self.unfiltered_regex.create_cache(),
            unfiltered_matches: PatternSet::new(self.unfiltered_rules.len()),
        }
    }

    /// Replaces `candidates` with the indexed rules whose patterns may match `name`, ascending.
    pub fn find_candidates(&self, name: &[u8], caches: &mut RegexCaches, candidates: &mut Vec<RuleIndex>) {
        candidates.clear();
        for literal in self.literal_automaton.find_overlapping_iter(name) {
            candidates.extend(&self.rules_by_literal[literal.pattern().as_usize()]);
        }
        if !self.unfiltered_rules.is_empty() {
            let RegexCaches { unfiltered_cache, unfiltered_matches, .. } = caches;
            unfiltered_matches.clear();
            self.unfiltered_regex.which_overlapping_matches_with(
                unfiltered_cache,
                &Input::new(name),
                unfiltered_matches,
            );
            candidates.extend(unfiltered_matches.iter().map(|pattern| self.unfiltered_rules[pattern.as_usize()]));
        }
        candidates.sort_unstable();
        candidates.dedup();
    }

    /// Returns whether a pattern of `rule` matches `name`. No pattern matches an empty name.
    pub fn is_match(&self, rule: RuleIndex, name: &[u8], caches: &mut RegexCaches) -> bool {
        let Some(regex) = &self.regex_by_rule[usize::from(rule)] else { return false };
        let cache = caches.cache_by_rule[usize::from(rule)].get_or_insert_with(|| Box::new(regex.create_cache()));
        !name.is_empty() && regex.search_half_with(cache, &Input::new(name).earliest(true)).is_some()
    }
}

fn create_config() -> Config {
    Config::new().utf8_empty(false).which_captures(WhichCaptures::Implicit)
}

fn compile_rules(rules: &[RuleDefinition]) -> Result<Vec<Option<Regex>>> {
    let mut builder = Regex::builder();
    builder.configure(create_config().auto_prefilter(false).onepass(false).hybrid_cache_capacity(RULE_CACHE_BYTES));
    let mut compiled_bytes = 0;
    let mut compile_patterns = |patterns: &[Hir]| {
        if patterns.is_empty() {
            return Ok(None);
        }
        let regex = builder.build_many_from_hir(patterns)?;
        compiled_bytes += regex.memory_usage();
        ensure!(compiled_bytes <= MAX_COMPILED_BYTES, "the file's patterns compile to over {MAX_COMPILED_BYTES} bytes");
        Ok(Some(regex))
    };
    let compile_rule = |rule: &RuleDefinition| {
        compile_patterns(&rule.server_name_patterns).with_context(|| format!("{}: server_name_regex", rule.description))
    };
    rules.iter().map(compile_rule).collect()
}

fn get_min_length(literals: &LiteralAlternatives) -> Option<usize> {
    literals.iter().map(|literal| literal.len()).min()
}

/// Returns independent requirements: any one of them is a sufficient filter for `pattern`.
fn extract_required_literals(pattern: &Hir) -> Vec<LiteralAlternatives<'_>> {
    match pattern.kind() {
        HirKind::Literal(literal) if literal.0.len() >= MIN_LITERAL_BYTES => vec![vec![&literal.0]],
        HirKind::Capture(capture) => extract_required_literals(&capture.sub),
        HirKind::Repetition(repetition) if repetition.min > 0 => extract_required_literals(&repetition.sub),
        HirKind::Concat(parts) => parts.iter().flat_map(extract_required_literals).collect(),
        HirKind::Alternation(branches) => {
            let choices: Option<Vec<_>> = branches
                .iter()
                .map(|branch| extract_required_literals(branch).into_iter().max_by_key(get_min_length))
                .collect();
            choices.map(|choices| choices.concat()).into_iter().collect()
        }
        _ => Vec::new(),
    }
}
