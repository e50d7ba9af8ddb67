//! The exporters and interfaces that a tap process has seen, from which an operator writes its mappings.

use super::mapping::{Interface, LinkOptions};
use hashbrown::HashMap;
use splitpath_record::{Address, ExporterActivity, InterfaceActivity};
use std::cmp::Reverse;
use std::hash::Hash;
use std::net::IpAddr;

/// Further exporters or interfaces are not counted.
const MAX_ENTRY_COUNT: usize = 1 << 14;
/// The number of exporters, and of interfaces, that are listed. Those with the most bytes come first.
const MAX_LISTED_COUNT: usize = 256;

#[derive(Clone, Default)]
pub(super) struct ActivityTable {
    exporter_bytes: HashMap<Option<Address>, u128>,
    /// The bytes that entered and left by each interface.
    interface_bytes: HashMap<Interface, [u128; 2]>,
}

#[inline]
fn find_counters<K: Eq + Hash, V: Default>(counters: &mut HashMap<K, V>, key: K) -> Option<&mut V> {
    if counters.len() < MAX_ENTRY_COUNT { Some(counters.entry(key).or_default()) } else { counters.get_mut(&key) }
}

impl ActivityTable {
    pub fn add_exporter_bytes(&mut self, exporter: Option<Address>, byte_count: u128) {
        if let Some(total) = find_counters(&mut self.exporter_bytes, exporter) {
            *total += byte_count;
        }
    }

    #[inline]
    pub fn add_interface_bytes(&mut self, interfaces: &[Option<Interface>; 2], byte_count: u64) {
        for (side, interface) in interfaces.iter().enumerate() {
            if let Some(totals) = interface.and_then(|key| find_counters(&mut self.interface_bytes, key)) {
                totals[side] += u128::from(byte_count);
            }
        }
    }

    pub fn list_exporters(&self, options: &LinkOptions, tap_name: &str) -> Vec<ExporterActivity> {
        let mut interfaces = Vec::from_iter(&self.interface_bytes);
        interfaces.sort_by_cached_key(|&(interface, [in_bytes, out_bytes])| {
            let is_unmapped = options.find_link_name(interface, tap_name).is_none();
            (is_unmapped, Reverse(in_bytes + out_bytes), interface.index, interface.vlan)
        });
        interfaces.truncate(MAX_LISTED_COUNT);
        let describe_interface = |&(interface, &[in_bytes, out_bytes]): &(&Interface, &[u128; 2])| {
            let vlan_suffix = interface.vlan.map(|vlan| format!(".{vlan}")).unwrap_or_default();
            let link = options.find_link_name(interface, tap_name).map(str::to_owned);
            InterfaceActivity { interface: format!("{}{vlan_suffix}", interface.index), link, in_bytes, out_bytes }
        };
        let describe_exporter = |(&exporter, &bytes): (&Option<Address>, _)| ExporterActivity {
            exporter: exporter.map(|address| IpAddr::from(address).to_string()).unwrap_or_default(),
            bytes,
            quiet_seconds: None,
            interfaces: interfaces.iter().filter(|(key, _)| key.exporter == exporter).map(describe_interface).collect(),
        };
        let mut exporters = Vec::from_iter(&self.exporter_bytes);
        exporters.sort_by_key(|&(exporter, bytes)| (Reverse(bytes), exporter.map(IpAddr::from)));
        exporters.into_iter().take(MAX_LISTED_COUNT).map(describe_exporter).collect()
    }
}
