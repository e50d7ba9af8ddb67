//! Finds the links whose traffic several contracts bill at one time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use splitpath_record::{ALL_TIME_MS, LinkSettings};

use super::contract::Contract;

/// Returns, for each link that is ever in a group, the names under which it can be billed, with their times. Its own
/// name comes first.
fn list_billing_names(settings: &LinkSettings) -> BTreeMap<&str, Vec<(&str, Range<u64>)>> {
    let mut names = BTreeMap::new();
    for (group, members) in &settings.groups {
        for (time_ms, links) in members.iter_periods(ALL_TIME_MS) {
            for link in links {
                let entries = names
                    .entry(link.as_str())
                    .or_insert_with(|| vec![(link.as_str(), ALL_TIME_MS)]);
                entries.push((group.as_str(), time_ms.clone()));
            }
        }
    }
    names
}

/// Returns the other links and groups that ever have a link in common with the link or group `name`.
pub(super) fn list_overlapping_names<'a>(settings: &'a LinkSettings, name: &str) -> BTreeSet<&'a str> {
    let related = list_billing_names(settings).into_values();
    let related = related.filter(|entries| entries.iter().any(|(other, _)| *other == name));
    (related.flatten().map(|(other, _)| other))
        .filter(|&other| other != name)
        .collect()
}

/// Returns a warning for each link and each two of `contracts` that bill it at one time. With a `name`, the link or
/// one of the contracts must have it.
pub(super) fn describe_double_billing(
    settings: &LinkSettings,
    contracts: &BTreeMap<String, Contract>,
    name: Option<&str>,
) -> Vec<String> {
    let mut warnings = BTreeSet::new();
    for (link, entries) in list_billing_names(settings) {
        let billed_periods = entries.into_iter().flat_map(|(billed_name, time_ms)| {
            let contract = contracts.get(billed_name).into_iter();
            contract
                .flat_map(move |contract| contract.iter_periods(time_ms.clone()))
                .map(move |(time_ms, _)| (billed_name, time_ms))
        });
        let billed_periods = Vec::from_iter(billed_periods);
        for (index, (first, first_ms)) in billed_periods.iter().enumerate() {
            for (second, second_ms) in &billed_periods[index + 1..] {
                if first_ms.start.max(second_ms.start) < first_ms.end.min(second_ms.end)
                    && name.is_none_or(|name| [link, first, second].contains(&name))
                {
                    let first_contract = match *first == link {
                        true => "its own contract".to_owned(),
                        false => format!("the contract of group {first:?}"),
                    };
                    warnings.insert(format!(
                        "Link {link:?} is billed twice: under {first_contract}, and under that of group {second:?}."
                    ));
                }
            }
        }
    }
    warnings.into_iter().collect()
}
