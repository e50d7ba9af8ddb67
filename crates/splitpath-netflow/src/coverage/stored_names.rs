//! Makes the monitor expect the name by which `links apply` has selected an interface.

use super::findings::{AnnouncedName, CoverageFindings, escape_name};
use super::monitor::CoverageMonitor;
use splitpath_record::time::INTERVAL_MS;
use std::net::IpAddr;

/// The name of a stored interface.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredName {
    /// `None` for any exporter.
    pub exporter: Option<IpAddr>,
    pub index: u32,
    pub name: String,
    /// When the link's interfaces were stored.
    pub since_ms: u64,
}

impl CoverageFindings {
    /// Puts each stored name before the first announcements of its index, as if the exporter had announced it.
    pub(crate) fn add_stored_names(&mut self, stored_names: &[StoredName], monitor: &CoverageMonitor) {
        if self.0.values().all(|findings| findings.interface_names.is_empty()) {
            return;
        }
        for stored in stored_names {
            let expected = escape_name(stored.name.as_bytes());
            // The subinterfaces of one index can be stored with several names, and two domains can name it differently.
            let is_stored = |name: &AnnouncedName| {
                let mut siblings = stored_names.iter().filter(|other| other.index == stored.index);
                siblings.any(|other| other.name == name.name || escape_name(other.name.as_bytes()) == name.name)
            };
            let domains = self
                .0
                .keys()
                .filter(|domain| stored.exporter.is_none_or(|address| domain.exporter == Some(address)));
            for domain in Vec::from_iter(domains.copied()) {
                let mut of_exporter = self.0.iter().filter(|(other, _)| other.exporter == domain.exporter);
                let is_known = monitor.has_interface_name(domain.exporter, stored.index)
                    || of_exporter.any(|(_, other)| {
                        (other.interface_names.get(&stored.index))
                            .is_some_and(|names| names.first().is_some_and(is_stored))
                    });
                let names = self
                    .0
                    .get_mut(&domain)
                    .and_then(|findings| findings.interface_names.get_mut(&stored.index));
                if let Some(names) = names.filter(|names| !is_known && !names.is_empty()) {
                    let interval = names[0].interval.min(stored.since_ms / INTERVAL_MS);
                    let name = expected.clone();
                    names.insert(0, AnnouncedName { name, interval });
                }
            }
        }
    }
}
