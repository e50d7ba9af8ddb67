//! Which interfaces feed the links of a tap process. Its options and the cluster's stored mappings fill the same type.

use anyhow::{Result, bail};
use ipnet::IpNet;
use splitpath_netflow::{CoverageOptions, InterfaceMapping, LinkOptions};
use splitpath_record::LinkInterface;
use splitpath_source::live::is_exporter_allowed;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Default)]
pub struct TapSettings {
    pub name: String,
    pub mappings: Vec<InterfaceMapping>,
    pub coverage: CoverageOptions,
    /// `--subscriber-prefix` or `--field direction=` is given.
    pub has_direction_option: bool,
    /// `None` unless all input comes from sockets.
    pub allowed_exporters: Option<Vec<IpNet>>,
}

impl TapSettings {
    /// Describes each setting that cannot take effect.
    pub fn list_conflicts(&self) -> Vec<String> {
        let mut conflicts = Vec::new();
        if self.has_direction_option && !self.mappings.is_empty() {
            conflicts.push(
                "--interface gives every saved record its direction, so --subscriber-prefix and --field direction= cannot take effect".into(),
            );
        }
        for mapping in self.mappings.iter().filter(|mapping| !mapping.is_unused()) {
            if let Some((allowed, address)) = self.allowed_exporters.as_ref().zip(mapping.exporter())
                && !is_exporter_allowed(allowed, address)
            {
                conflicts.push(format!(
                    "--interface {mapping} cannot take effect, because no --allow-exporter admits that exporter"
                ));
            }
        }
        for index in self
            .coverage
            .confirmed_interfaces
            .iter()
            .map(|confirmed| confirmed.index)
        {
            if self.mappings.iter().all(|mapping| mapping.index() != index) {
                conflicts.push(format!(
                    "--confirm-interface cannot take effect, because no --interface has the index {index}"
                ));
            }
        }
        conflicts
    }

    /// Fails at the first setting that cannot take effect.
    pub fn validate_settings(&self) -> Result<()> {
        match self.list_conflicts().first() {
            Some(conflict) => bail!("{conflict}"),
            None => self.to_link_options().map(drop),
        }
    }

    pub fn to_link_options(&self) -> Result<LinkOptions> {
        let mut options = LinkOptions::new(&self.name, &self.mappings)?;
        options.coverage = self.coverage.clone();
        Ok(options)
    }

    /// Returns these settings with the `stored` interfaces of each link, and a description of each overridden option.
    pub fn override_mappings(&self, stored: &BTreeMap<&str, &[LinkInterface]>) -> (Self, Vec<String>) {
        if !stored.is_empty() && self.mappings.is_empty() && !stored.contains_key(self.name.as_str()) {
            let conflict = format!(
                "its stored links stay pending, because all records count for link {:?}; store its interfaces too",
                self.name
            );
            return (self.clone(), vec![conflict]);
        }
        let get_link = |mapping: &InterfaceMapping| mapping.link().unwrap_or(&self.name).to_owned();
        let mut mappings = Vec::new();
        for (link, interfaces) in stored {
            mappings.extend(
                interfaces
                    .iter()
                    .map(|interface| InterfaceMapping::new(interface, link)),
            );
        }
        let stored_links = BTreeMap::from_iter(mappings.iter().map(|mapping| (mapping.get_key(), get_link(mapping))));
        let mut conflicts = Vec::new();
        for option in &self.mappings {
            match (get_link(option), stored_links.get(&option.get_key())) {
                (link, Some(stored_link)) if link == *stored_link => {}
                (link, None) if !stored.contains_key(link.as_str()) => mappings.push(option.clone()),
                _ => conflicts.push(format!(
                    "the stored link configuration overrides --interface {option}; remove that option"
                )),
            }
        }
        let mapped_links = BTreeSet::from_iter(mappings.iter().map(get_link));
        let links = BTreeSet::from_iter(
            stored
                .keys()
                .map(|&link| link.to_owned())
                .chain(self.mappings.iter().map(get_link)),
        );
        mappings.extend(
            links
                .difference(&mapped_links)
                .map(|link| InterfaceMapping::new_unused(link)),
        );
        (
            Self {
                mappings,
                ..self.clone()
            },
            conflicts,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mappings that have an interface, the number of links, and the number of conflicts.
    fn override_options(options: &[&str], stored: &[(&str, &[u32])]) -> (Vec<String>, usize, usize) {
        let settings = TapSettings {
            name: "a".into(),
            mappings: options.iter().map(|option| option.parse().unwrap()).collect(),
            ..<_>::default()
        };
        let create_interface = |&index| LinkInterface {
            exporter: None,
            index,
            vlan: None,
            name: None,
        };
        let stored = stored
            .iter()
            .map(|(link, indexes)| (*link, Vec::from_iter(indexes.iter().map(create_interface))));
        let stored = Vec::from_iter(stored);
        let (settings, conflicts) = settings.override_mappings(
            &stored
                .iter()
                .map(|(link, interfaces)| (*link, &interfaces[..]))
                .collect(),
        );
        let options = settings.to_link_options().unwrap();
        let used = options.mappings().iter().filter(|mapping| !mapping.is_unused());
        (
            used.map(ToString::to_string).collect(),
            options.split_by_link().len(),
            conflicts.len(),
        )
    }

    #[test]
    fn stored_mappings_override_only_the_options_that_contradict_them() {
        let result = override_options(&["1", "2=b", "3=c", "4=d"], &[("a", &[1]), ("b", &[3, 5]), ("e", &[])]);
        assert_eq!(result, (["1", "3=b", "4=d", "5=b"].map(String::from).into(), 5, 2));
    }

    #[test]
    fn link_without_interfaces_counts_nothing_unless_it_has_no_stored_mapping() {
        assert_eq!(override_options(&[], &[("a", &[]), ("b", &[])]), (vec![], 2, 0));
        assert_eq!(override_options(&[], &[("b", &[2])]), (vec![], 1, 1));
    }
}
