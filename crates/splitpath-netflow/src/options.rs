//! What an operator must say about an exporter, because its messages do not.

use crate::element::{Element, Target};
use anyhow::{Context, Result, anyhow};
use clap::{Args, ValueEnum};
use serde::{Deserialize, Serialize};
use splitpath_record::{ALL_TIME_MS, CounterKind, ExportStream, ExporterProfile, LinkExporters};
use std::fmt;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::str::FromStr;
use std::sync::Arc;

/// Holds both halves of the 3.75 million flows a minute of a link at peak, for almost two minutes.
const DEFAULT_TOTALS_MEMORY_MIB: u32 = 3072;

#[derive(Args, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExporterOptions {
    /// Read an IPFIX or NetFlow v9 element as a column, such as server_name=35632.188 or direction=61
    #[arg(long = "field", value_name = "COLUMN=[ENTERPRISE.]ID")]
    pub field_mappings: Vec<FieldMapping>,
    /// The exporter samples 1 packet in N; 1 means all [default: what the exporter announces]
    #[arg(long, value_name = "N")]
    pub sampling_interval: Option<NonZeroU32>,
    /// The exporter's delta counters (elements 1 and 2) are really totals since the flow began
    #[arg(long = "running-totals")]
    pub has_running_totals: bool,
    /// The most memory for running totals. 3072 holds 14 million flow directions, and is used only as needed [default: 3072]
    #[arg(long, value_name = "MIB")]
    #[serde(skip)]
    pub totals_memory_mib: Option<NonZeroU32>,
    /// The exporter of the files or of standard input: its address, or the name of its profile
    #[arg(long = "exporter", value_name = "NAME")]
    #[serde(skip)]
    pub exporter_name: Option<String>,
    /// The address that `exporter_name` stands for.
    #[arg(skip)]
    #[serde(skip)]
    pub local_address: Option<IpAddr>,
    /// The declarations of the link.
    #[arg(skip)]
    #[serde(skip)]
    pub exporters: Arc<LinkExporters>,
}

/// The ledger identifies options by this text, so it has the later fields only if they are set.
/// It lacks `local_address`, because the files of several exporters alternate under one set of options.
impl fmt::Debug for ExporterOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut fields = formatter.debug_struct("ExporterOptions");
        fields.field("field_mappings", &self.field_mappings);
        fields.field("sampling_interval", &self.sampling_interval);
        fields.field("has_running_totals", &self.has_running_totals);
        if !self.exporters.profiles.is_empty() {
            fields.field("profiles", &self.exporters.profiles);
        }
        fields.finish()
    }
}

impl ExporterOptions {
    /// Sets `exporters` and `local_address`. Fails if `exporter_name` stands for no address.
    pub fn set_exporters(&mut self, exporters: Arc<LinkExporters>) -> Result<()> {
        (self.exporters, self.local_address) = (exporters, None);
        let Some(name) = &self.exporter_name else {
            return Ok(());
        };
        let periods = self.exporters.profiles.iter_periods(ALL_TIME_MS);
        let declared = periods
            .filter_map(|(_, profiles)| profiles.get(name)?.addresses.first())
            .last();
        let address = declared.copied().or(name.parse().ok()).with_context(|| {
            format!(
                "--exporter {name} is neither an IP address nor the name of a profile of this link that has one; \
                 pass the exporter's address, or declare it with `exporters set`"
            )
        })?;
        self.local_address = Some(address.to_canonical());
        Ok(())
    }

    /// Returns the profile of `stream` at the export time `time_ms`.
    #[inline]
    pub fn find_profile(&self, stream: ExportStream, time_ms: u64) -> Option<&ExporterProfile> {
        let domain = (stream.version > 0).then_some(stream.domain);
        self.exporters.find_profile(stream.exporter, domain, time_ms)
    }

    /// Returns whether the profiles of `other` differ at most in their meters, which only a link's selector reads.
    pub fn has_same_decoding(&self, other: &Self) -> bool {
        let list_profiles = |options: &Self| {
            let mut periods = Vec::new();
            for (time_ms, profiles) in options.exporters.profiles.iter_periods(ALL_TIME_MS) {
                let mut profiles = Vec::from_iter(profiles.values().cloned());
                profiles.iter_mut().for_each(|profile| profile.meters = <_>::default());
                periods.push((time_ms, profiles));
            }
            periods
        };
        self.local_address == other.local_address && list_profiles(self) == list_profiles(other)
    }

    /// Returns the command-line arguments that give these options.
    pub fn to_arguments(&self) -> Vec<String> {
        let fields = self.field_mappings.iter().map(|mapping| format!("--field={mapping}"));
        let sampling = self
            .sampling_interval
            .map(|interval| format!("--sampling-interval={interval}"));
        fields
            .chain(sampling)
            .chain(self.totals_memory_mib.map(|size| format!("--totals-memory-mib={size}")))
            .chain(self.exporter_name.iter().map(|name| format!("--exporter={name}")))
            .chain(self.has_running_totals.then(|| "--running-totals".to_owned()))
            .collect()
    }

    /// Returns a mapping that cannot take effect on input that has only the standard elements `ids`.
    pub fn find_unusable_mapping(&self, ids: &[u16]) -> Option<FieldMapping> {
        let is_usable = |mapping: &FieldMapping| ids.iter().any(|&id| mapping.element == Element::from_standard_id(id));
        self.field_mappings.iter().copied().find(|mapping| !is_usable(mapping))
    }

    pub fn maps_element(&self, id: u16) -> bool {
        self.find_mapped_target(Element::from_standard_id(id)).is_some()
    }

    pub(crate) fn find_mapped_target(&self, element: Element) -> Option<Target> {
        self.field_mappings
            .iter()
            .rfind(|mapping| mapping.element == element)
            .map(|mapping| mapping.target)
    }

    /// Returns the interval that the option, or else a profile, gives `stream` at the export time `time_ms`.
    #[inline]
    pub(crate) fn find_sampling_interval(&self, stream: ExportStream, time_ms: u64) -> Option<u32> {
        (self.get_sampling_interval()).or_else(|| self.find_profile(stream, time_ms)?.sampling_interval)
    }

    /// Returns whether the option or any profile says that the elements 1 and 2 are running totals.
    pub fn may_have_running_totals(&self) -> bool {
        let mut profiles =
            (self.exporters.profiles.iter_periods(ALL_TIME_MS)).flat_map(|(_, profiles)| profiles.values());
        self.has_running_totals || profiles.any(|profile| profile.counters == Some(CounterKind::Totals))
    }

    pub(crate) fn get_totals_budget_bytes(&self) -> usize {
        (self
            .totals_memory_mib
            .map_or(DEFAULT_TOTALS_MEMORY_MIB, NonZeroU32::get) as usize)
            << 20
    }

    pub(crate) fn get_sampling_interval(&self) -> Option<u32> {
        self.sampling_interval.map(NonZeroU32::get)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectorSettings {
    pub options: ExporterOptions,
    /// How long data waits for its template or sampling interval.
    pub template_timeout_ms: u64,
}

impl Default for CollectorSettings {
    fn default() -> Self {
        Self {
            options: ExporterOptions::default(),
            template_timeout_ms: 30 * 60_000,
        }
    }
}

/// Overrides the meaning of one information element.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldMapping {
    target: Target,
    element: Element,
}

impl FieldMapping {
    pub fn is_direction(&self) -> bool {
        self.target == Target::Direction
    }
}

fn get_column_name(target: &Target) -> Option<String> {
    Some(target.to_possible_value()?.get_name().to_owned())
}

impl FromStr for FieldMapping {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (column, element) = text
            .split_once('=')
            .context("expected COLUMN=ID or COLUMN=ENTERPRISE.ID")?;
        let target = Target::from_str(column, true).map_err(|_| {
            let names: Vec<_> = Target::value_variants().iter().filter_map(get_column_name).collect();
            anyhow!("unknown column {column:?}; expected one of {}", names.join(", "))
        })?;
        let (enterprise, id) = element.split_once('.').unwrap_or(("0", element));
        let enterprise = enterprise
            .parse()
            .with_context(|| format!("invalid enterprise number {enterprise:?}"))?;
        let id = id
            .parse()
            .with_context(|| format!("expected an element id from 0 to 65535, got {id:?}"))?;
        Ok(Self {
            target,
            element: Element { enterprise, id },
        })
    }
}

impl fmt::Display for FieldMapping {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Element { enterprise, id } = self.element;
        write!(
            formatter,
            "{}={enterprise}.{id}",
            get_column_name(&self.target).unwrap_or_default()
        )
    }
}
