//! The default of `--max-delay`, which follows from the declared active timeouts and export delays.

use parking_lot::Mutex;
use splitpath_record::{ExportStream, LinkExporters};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Shared by the links of a tap, since a report waits for the slowest one.
#[derive(Debug, Default)]
pub struct DeclaredDelay {
    /// By `LiveOptions::get_extra_link_name`.
    exporters: Mutex<BTreeMap<Option<String>, Arc<LinkExporters>>>,
    delay_ms: Mutex<Option<u64>>,
}

impl DeclaredDelay {
    pub(super) fn set_exporters(&self, link: Option<&str>, exporters: Arc<LinkExporters>) {
        self.exporters.lock().insert(link.map(str::to_owned), exporters);
    }

    /// Returns `None` unless each profile has an active timeout, and each stream of the last update has a profile.
    pub(super) fn get_delay_ms(&self) -> Option<u64> {
        *self.delay_ms.lock()
    }

    /// `streams` are those that export records at `time_ms`.
    pub(super) fn update_delay(&self, mut streams: impl Iterator<Item = ExportStream>, time_ms: u64) {
        let links = self.exporters.lock();
        let is_declared = |stream: ExportStream| {
            (links.values()).any(|link| {
                link.find_profile(stream.exporter, Some(stream.domain), time_ms)
                    .is_some()
            })
        };
        let profiles = links
            .values()
            .filter_map(|link| link.profiles.get_value(time_ms))
            .flat_map(BTreeMap::values);
        let ages_ms = profiles.map(|profile| profile.get_max_age_ms());
        let max_age_ms = ages_ms
            .reduce(|first_ms, second_ms| Some(first_ms?.max(second_ms?)))
            .flatten();
        *self.delay_ms.lock() = max_age_ms.filter(|_| streams.all(is_declared));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::{ALL_TIME_MS, ExporterProfile};

    #[test]
    fn delay_is_the_greatest_declared_age_unless_an_exporter_lacks_one() {
        let delay = DeclaredDelay::default();
        let declare_exporter = |octet: u8, active_timeout_ms, export_delay_ms| {
            let profile = ExporterProfile {
                addresses: [[192, 0, 2, octet].into()].into(),
                active_timeout_ms,
                export_delay_ms,
                ..<_>::default()
            };
            let mut exporters = LinkExporters::default();
            exporters
                .profiles
                .set_value(ALL_TIME_MS, [("router".into(), profile)].into());
            delay.set_exporters(Some(&octet.to_string()), exporters.into());
        };
        let compute_delay_ms = |octets: &[u8]| {
            let create_stream = |&octet| ExportStream {
                exporter: Some([192, 0, 2, octet].into()),
                ..<_>::default()
            };
            delay.update_delay(octets.iter().map(create_stream), 1000);
            delay.get_delay_ms()
        };
        assert_eq!(compute_delay_ms(&[]), None);
        declare_exporter(1, Some(60_000), None);
        assert_eq!(
            [compute_delay_ms(&[1]), compute_delay_ms(&[1, 2])],
            [Some(120_000), None]
        );
        declare_exporter(2, Some(1_800_000), Some(5000));
        assert_eq!(compute_delay_ms(&[1, 2]), Some(1_805_000));
        declare_exporter(3, None, None);
        assert_eq!(compute_delay_ms(&[1, 2]), None);
    }
}
