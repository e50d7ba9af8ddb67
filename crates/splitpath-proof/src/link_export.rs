//! Prints the link settings as a file for `splitpath links apply`.

use crate::link_file::describes_interfaces;
use crate::profile_file::{check_profile, format_profile_table};
use splitpath_record::{ExporterProfiles, LinkInterface, LinkSettings};
use std::collections::BTreeSet;
use toml::Value;

/// Returns the values of `settings` at `time_ms`. A profile that all links of its exporter have is at the top level.
pub fn format_link_file(settings: &LinkSettings, time_ms: u64) -> String {
    let find_input = |link: &str| settings.inputs.get(link)?.get_value(time_ms);
    let find_profiles = |link: &str| settings.exporters.get(link)?.profiles.get_value(time_ms);
    let links = settings
        .inputs
        .keys()
        .chain(settings.exporters.keys())
        .chain(settings.capacities.keys());
    let links = BTreeSet::from_iter(links);
    let mut shared = ExporterProfiles::new();
    for (name, profile) in links.iter().filter_map(|link| find_profiles(link)).flatten() {
        let is_described =
            |link: &&&String| find_input(link).is_some_and(|input| describes_interfaces(profile, &input.interfaces));
        let mut described = links.iter().filter(is_described).peekable();
        if described.peek().is_some()
            && described.all(|link| find_profiles(link).and_then(|profiles| profiles.get(name)) == Some(profile))
            && !shared.contains_key(name)
            && check_profile(name, profile, &shared).is_ok()
        {
            shared.entry(name.clone()).or_insert_with(|| profile.clone());
        }
    }
    let mut tables =
        Vec::from_iter((shared.iter()).map(|(name, profile)| format_profile_table("", name, profile, &[])));
    for link in links {
        let (path, mut lines) = (format!("link.{}", Value::from(link.as_str())), String::new());
        let interfaces = find_input(link).map_or(&[][..], |input| &input.interfaces);
        if let Some(input) = find_input(link) {
            let items = String::from_iter(interfaces.iter().map(|interface| format_interface(interface, &shared)));
            let separator = if items.is_empty() { "" } else { "\n" };
            lines += &format!(
                "tap = {}\ninterfaces = [{separator}{items}]\n",
                Value::from(input.tap.as_str())
            );
        }
        if let Some(capacity) = settings.capacities.get(link).and_then(|rates| rates.get_value(time_ms)) {
            lines += &format!("capacity = {capacity}\n");
        }
        tables.extend((!lines.is_empty()).then(|| format!("[{path}]\n{lines}")));
        for (name, profile) in find_profiles(link).into_iter().flatten() {
            if shared.get(name) != Some(profile) || !describes_interfaces(profile, interfaces) {
                tables.push(format_profile_table(&format!("{path}."), name, profile, &[]));
            }
        }
    }
    for (name, members) in &settings.groups {
        if let Some(links) = members.get_value(time_ms) {
            let links = Value::from(Vec::from_iter(links.iter().cloned()));
            tables.push(format!("[group.{}]\nlinks = {links}\n", Value::from(name.as_str())));
        }
    }
    tables.join("\n")
}

fn format_interface(interface: &LinkInterface, shared: &ExporterProfiles) -> String {
    let exporter = interface.exporter.map(|address| {
        let named = shared.iter().find(|(_, profile)| profile.addresses == [address].into());
        named.map_or(address.to_string(), |(name, _)| name.clone())
    });
    let values = [
        ("exporter", exporter.map(Value::from)),
        ("name", interface.name.clone().map(Value::from)),
        ("index", Some(interface.index.into())),
        ("vlan", interface.vlan.map(|id| u32::from(id).into())),
    ];
    let pairs = values
        .into_iter()
        .filter_map(|(key, value)| Some(format!("{key} = {}", value?)));
    format!("  {{ {} }},\n", Vec::from_iter(pairs).join(", "))
}
