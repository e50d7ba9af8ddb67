//! The router interfaces that feed a link, as the cluster stores them.

use crate::{Timeline, mix_words};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

pub const MAX_VLAN_ID: u16 = 4095;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LinkInterface {
    /// Canonical. `None` for any exporter.
    pub exporter: Option<IpAddr>,
    /// The SNMP index.
    pub index: u32,
    pub vlan: Option<u16>,
    /// The name by which the operator has selected `index`.
    pub name: Option<String>,
}

/// An exporter, an index and a VLAN.
pub type InterfaceKey = (Option<IpAddr>, u32, Option<u16>);

impl LinkInterface {
    pub fn get_key(&self) -> InterfaceKey {
        (self.exporter, self.index, self.vlan)
    }
}

/// The default stands for a link that has no stored mapping.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkInput {
    /// The `--name` of the tap process that feeds the link.
    pub tap: String,
    /// Sorted. Empty if the link gets no records.
    pub interfaces: Vec<LinkInterface>,
}

/// By link. The times are those at which messages arrive at the tap.
pub type LinkInputs = BTreeMap<String, Timeline<LinkInput>>;

/// Returns the interfaces of each link that the process `tap` feeds with the input that arrives at `time_ms`.
///
/// Every kind of input is mapped by this function, and the proof checks the saved input against it.
pub fn resolve_interfaces<'a>(
    inputs: &'a LinkInputs,
    tap: &str,
    time_ms: u64,
) -> BTreeMap<&'a str, &'a [LinkInterface]> {
    let current = (inputs.iter()).filter_map(|(link, timeline)| Some((link.as_str(), timeline.get_value(time_ms)?)));
    let fed = current.filter(|(_, input)| input.tap == tap);
    fed.map(|(link, input)| (link, &input.interfaces[..])).collect()
}

/// Returns the first time after `time_ms` at which one of `inputs` changes, or `u64::MAX`.
pub fn find_next_input_change_ms(inputs: &LinkInputs, time_ms: u64) -> u64 {
    let changes_ms = inputs.values().map(|timeline| timeline.find_next_change_ms(time_ms));
    changes_ms.min().unwrap_or(u64::MAX)
}

/// Whether a mapping of `key` takes records from one of `other`: it names an exporter, or else a VLAN, that `other` lacks.
pub fn overrides_interface(key: InterfaceKey, other: InterfaceKey) -> bool {
    let get_rank = |(exporter, _, vlan): InterfaceKey| (exporter.is_some(), vlan.is_some());
    key.1 == other.1
        && get_rank(key) > get_rank(other)
        && key.0.zip(other.0).is_none_or(|(left, right)| left == right)
        && key.2.zip(other.2).is_none_or(|(left, right)| left == right)
}

/// Identifies the records that a link selects. The default stands for all records. Batches store it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MappingDigest {
    /// Of the link's interfaces.
    pub own: u64,
    /// Of the other links' interfaces that override one of those. 0 if there is none.
    pub overriding: u64,
}

impl MappingDigest {
    /// `other_keys` are those of the tap's other links.
    pub fn new(own_keys: &BTreeSet<InterfaceKey>, other_keys: impl Iterator<Item = InterfaceKey>) -> Self {
        let hash_keys = |seed: u64, keys: &BTreeSet<InterfaceKey>| {
            keys.iter().fold(seed, |digest, &(exporter, index, vlan)| {
                let address = match exporter {
                    None => u128::MAX,
                    Some(IpAddr::V4(address)) => address.to_ipv6_mapped().to_bits(),
                    Some(IpAddr::V6(address)) => address.to_bits(),
                };
                let interface = u64::from(index) << 32 | vlan.map_or(0, |id| u64::from(id) + 1);
                [(address >> 64) as u64, address as u64, interface]
                    .into_iter()
                    .fold(digest, mix_words)
                    | 1
            })
        };
        let overriding = other_keys.filter(|&key| own_keys.iter().any(|&own| overrides_interface(key, own)));
        Self {
            own: hash_keys(1, own_keys),
            overriding: hash_keys(0, &overriding.collect()),
        }
    }

    /// Returns that of the stored mapping of `link` at `time_ms`, if it has one.
    pub fn from_stored(inputs: &LinkInputs, link: &str, time_ms: u64) -> Option<Self> {
        let mut links = resolve_interfaces(inputs, &inputs.get(link)?.get_value(time_ms)?.tap, time_ms);
        let own_keys = links.remove(link)?.iter().map(LinkInterface::get_key).collect();
        Some(Self::new(
            &own_keys,
            links.into_values().flatten().map(LinkInterface::get_key),
        ))
    }
}
