//! Turns the condition `server_as` into one on prefixes, so that it costs nothing per flow.

use crate::NetworkList;
use crate::parser::RuleDefinition;
use anyhow::{Result, ensure};
use ipnet::IpNet;
use std::collections::BTreeSet;

/// Of all rules together.
const MAX_RESOLVED_PREFIX_COUNT: usize = 1 << 20;

/// Limits the `server_prefixes` of each rule to its networks. Without `networks`, such a rule matches nothing.
pub(crate) fn resolve_networks(rules: &mut [RuleDefinition], networks: Option<&NetworkList>) -> Result<()> {
    let numbers = BTreeSet::from_iter(rules.iter().flat_map(|rule| &rule.server_as_numbers).copied());
    let prefixes = networks.map(|list| list.list_prefixes(|number| numbers.contains(&number)));
    let prefixes = prefixes.unwrap_or_default();
    let mut prefix_count = 0;
    for rule in rules.iter_mut().filter(|rule| !rule.server_as_numbers.is_empty()) {
        let own_numbers = BTreeSet::from_iter(&rule.server_as_numbers);
        let own_prefixes = own_numbers.iter().filter_map(|number| prefixes.get(number));
        prefix_count += own_prefixes.clone().map(Vec::len).sum::<usize>();
        ensure!(
            prefix_count <= MAX_RESOLVED_PREFIX_COUNT,
            "{}: the networks in server_as have over {MAX_RESOLVED_PREFIX_COUNT} prefixes in all rules together",
            rule.description
        );
        let own_prefixes = own_prefixes.flatten().copied();
        rule.server_prefixes = match IpNet::aggregate(&rule.server_prefixes) {
            allowed if allowed.is_empty() => own_prefixes.collect(),
            allowed => own_prefixes
                .flat_map(|prefix| intersect_prefix(prefix, &allowed))
                .collect(),
        };
        rule.has_empty_list |= rule.server_prefixes.is_empty();
    }
    Ok(())
}

/// Returns the parts of `prefix` that lie in the ascending, disjoint prefixes `allowed`.
fn intersect_prefix(prefix: IpNet, allowed: &[IpNet]) -> impl Iterator<Item = IpNet> {
    let start = allowed.partition_point(|other| other.broadcast() < prefix.network());
    let overlapping = (allowed[start..].iter()).take_while(move |other| other.network() <= prefix.broadcast());
    overlapping.map(move |&other| if other.contains(&prefix) { prefix } else { other })
}
