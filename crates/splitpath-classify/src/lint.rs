//! Finds valid rules that have no effect.

use crate::parser::{RuleDefinition, parse_rules};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Returns a warning for each name with a wildcard, and for each rule or name that one earlier rule always precedes.
/// An invalid `text` has none.
pub fn list_rule_warnings(text: &str) -> Vec<String> {
    let rules = parse_rules(text).unwrap_or_default();
    let mut warnings = Vec::new();
    // By server name. A rule without names has the empty one.
    let mut earlier_rules = BTreeMap::<&[u8], Vec<&RuleDefinition>>::new();
    for rule in &rules {
        if rule.has_empty_list {
            warnings.push(format!(
                "{}: it has an empty list, and so matches nothing",
                rule.description
            ));
            continue;
        }
        let names = rule.server_names.iter().map(Vec::as_slice);
        let names: Vec<_> = names.chain(rule.server_names.is_empty().then_some(&[][..])).collect();
        for &name in &names {
            let subject = match name {
                [] => "it".to_owned(),
                _ => format!("server_name {:?}", String::from_utf8_lossy(name)),
            };
            let mut candidates = iter_suffixes(name)
                .filter_map(|suffix| earlier_rules.get(suffix))
                .flatten();
            if name.contains(&b'*') {
                warnings.push(format!(
                    "{}: in {subject}, * is no wildcard; a name already matches its subdomains",
                    rule.description
                ));
            } else if let Some(earlier) = candidates.find(|earlier| covers_other_conditions(earlier, rule)) {
                warnings.push(format!(
                    "{}: {subject} has no effect, because {} matches the same flows first",
                    rule.description, earlier.description
                ));
            }
        }
        names
            .into_iter()
            .for_each(|name| earlier_rules.entry(name).or_default().push(rule));
    }
    warnings
}

/// Returns `name`, its parent domains and the empty name.
fn iter_suffixes(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    (0..=name.len())
        .filter(|&index| index == 0 || index == name.len() || name[index - 1] == b'.')
        .map(|index| &name[index..])
}

/// Whether the conditions of `earlier`, apart from `server_name`, hold for every flow that `later` matches.
fn covers_other_conditions(earlier: &RuleDefinition, later: &RuleDefinition) -> bool {
    let contains_range = |outer: &RangeInclusive<u16>, inner: &RangeInclusive<u16>| {
        outer.contains(inner.start()) && outer.contains(inner.end())
    };
    covers_list(&earlier.server_ports, &later.server_ports, contains_range)
        && covers_list(&earlier.protocols, &later.protocols, contains_range)
        && covers_list(&earlier.server_prefixes, &later.server_prefixes, |outer, inner| {
            outer.contains(inner)
        })
        && covers_list(
            &earlier.server_name_patterns,
            &later.server_name_patterns,
            PartialEq::eq,
        )
        && covers_list(&earlier.server_as_numbers, &later.server_as_numbers, PartialEq::eq)
        && covers_list(&earlier.client_protocols, &later.client_protocols, PartialEq::eq)
        && covers_list(&earlier.server_protocols, &later.server_protocols, PartialEq::eq)
        && covers_list(&earlier.content_types, &later.content_types, |outer, inner| {
            inner.starts_with(outer)
        })
        && earlier
            .volume
            .is_none_or(|outer| later.volume.is_some_and(|inner| outer.covers(&inner)))
}

/// An empty list is an absent condition.
fn covers_list<T>(outer: &[T], inner: &[T], contains: impl Fn(&T, &T) -> bool) -> bool {
    outer.is_empty()
        || !inner.is_empty()
            && inner
                .iter()
                .all(|inner| outer.iter().any(|outer| contains(outer, inner)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rules_without_effect_get_a_warning() {
        for (first, second, expected) in [
            ("server_port = 1", "server_name = '*.example.net'", Some("no wildcard")),
            ("server_port = 1", "server_port = []", Some("empty list")),
            (
                "server_name = 'example.net'",
                "server_name = ['x.org', 'a.Example.net']",
                Some("\"a.example.net\" has no effect"),
            ),
            (
                "server_port = '1-9'",
                "server_port = 5\nserver_name = 'x.org'",
                Some("because rule 1"),
            ),
            (
                "server_prefix = '10.0.0.0/8'",
                "server_prefix = '10.1.0.0/16'",
                Some("because rule 1"),
            ),
            ("min_bytes = 5", "min_bytes = 9", Some("because rule 1")),
            ("min_bytes = 9", "min_bytes = 5", None),
            ("server_name = 'example.net'", "server_name = 'anexample.net'", None),
            ("server_name = 'a.example.net'", "server_name = 'example.net'", None),
            ("server_port = 5\nprotocol = 'tcp'", "server_port = 5", None),
            ("server_port = '1-9'", "server_port = [5, 10]", None),
        ] {
            let warnings = list_rule_warnings(&format!(
                "[[rule]]\nlabel = 'a'\n{first}\n[[rule]]\nlabel = 'b'\n{second}"
            ));
            assert_eq!(warnings.len(), usize::from(expected.is_some()), "{second}");
            assert!(
                expected.is_none_or(|expected| warnings[0].contains(expected)),
                "{warnings:?}"
            );
        }
        assert_eq!(list_rule_warnings(crate::DEFAULT_RULES), [""; 0]);
    }
}
