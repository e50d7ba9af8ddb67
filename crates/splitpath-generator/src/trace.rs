//! The services, links and load that the settings select.

use crate::TraceSettings;
use crate::catalog::ServiceCatalog;
use crate::load_curve::LoadCurve;
use crate::population::{Population, create_populations};
use crate::topology::Topology;
use anyhow::Result;
use splitpath_record::JoinSettings;
use splitpath_record::time::HOUR_MS;

/// An immutable description of all taps' traffic. Its ground truth holds for the default [`JoinSettings`].
///
/// A `tap_index` is an index into [`Trace::tap_names`].
pub struct Trace {
    pub(crate) settings: TraceSettings,
    pub(crate) catalog: ServiceCatalog,
    pub(crate) topology: Topology,
    pub(crate) load_curve: LoadCurve,
    pub(crate) populations: Vec<Population>,
}

impl Trace {
    /// Fails if a setting is out of range.
    pub fn new(settings: TraceSettings) -> Result<Self> {
        settings.check_limits()?;
        Ok(Self {
            catalog: ServiceCatalog::new(&settings),
            topology: Topology::new(&settings),
            load_curve: LoadCurve::new(&settings),
            populations: create_populations(&settings),
            settings,
        })
    }

    pub fn settings(&self) -> &TraceSettings {
        &self.settings
    }

    pub fn tap_names(&self) -> &[String] {
        &self.topology.tap_names
    }

    /// Returns the text of the rules file that gives each connection its true label.
    pub fn format_rules(&self) -> String {
        self.catalog.format_rules()
    }

    /// Returns the text of the CSV file that gives each server its AS number, if the settings ask for it.
    pub fn format_network_table(&self) -> Option<String> {
        (self.settings.has_network_table).then(|| self.catalog.addresses.format_network_table())
    }

    /// Returns the watermark that closes the last hour.
    pub fn get_final_watermark_ms(&self) -> u64 {
        (self.settings.start_ms + self.settings.duration_ms).next_multiple_of(HOUR_MS)
            + JoinSettings::default().join_window_ms
    }

    /// Returns the share of all flows that a tap's link carries.
    pub fn get_link_share(&self, tap_index: usize) -> f64 {
        let slots = &self.topology.slots_by_link[tap_index];
        (slots.end - slots.start) as f64 / self.topology.slot_count() as f64
    }

    /// Returns a tap's expected records per second of event time, at the peak rate and with all links up.
    pub fn estimate_record_rate(&self, tap_index: usize) -> f64 {
        let record_shares = self
            .populations
            .iter()
            .map(|population| population.estimate_record_share(&self.settings));
        self.settings.flows_per_second * self.get_link_share(tap_index) * record_shares.sum::<f64>()
    }
}
