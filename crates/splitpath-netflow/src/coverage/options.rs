//! What an operator declares in order to lift a link's marks.

use crate::ExportDomain;
use anyhow::{Context, Result, ensure};
use splitpath_record::Closure;
use std::net::IpAddr;
use std::str::FromStr;

#[derive(clap::Args, Clone, Debug, Default, PartialEq, Eq)]
pub struct CoverageOptions {
    /// This exporter, or this observation domain, no longer carries traffic, so its silence is no loss
    #[arg(long = "retired-exporter", value_name = "[ADDRESS][/DOMAIN]")]
    pub retired_exporters: Vec<ExporterPattern>,
    /// The --interface mapping of INDEX is right although the exporter now calls that interface NAME
    #[arg(long = "confirm-interface", value_name = "INDEX=NAME")]
    pub confirmed_interfaces: Vec<NamedInterface>,
    /// The position can have `IrregularEnd::Unrepeated`, which 0.4.0 cannot decode.
    #[arg(skip)]
    pub lists_unrepeated_ends: bool,
}

impl CoverageOptions {
    pub fn iter_closures(&self) -> impl Iterator<Item = Closure> {
        self.retired_exporters.iter().map(|pattern| Closure::Retired {
            address: pattern.address,
            domain: pattern.domain_id,
        })
    }

    pub(super) fn is_retired(&self, domain: ExportDomain) -> bool {
        self.retired_exporters.iter().any(|pattern| {
            pattern.address.is_none_or(|address| Some(address) == domain.exporter)
                && pattern.domain_id.is_none_or(|id| id == domain.id)
        })
    }

    pub fn is_confirmed(&self, index: u32, name: &str) -> bool {
        let mut interfaces = self.confirmed_interfaces.iter();
        interfaces.any(|interface| interface.index == index && interface.name == name)
    }
}

/// A part that is `None` matches any value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExporterPattern {
    address: Option<IpAddr>,
    domain_id: Option<u32>,
}

impl FromStr for ExporterPattern {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(!text.is_empty(), "expected ADDRESS, ADDRESS/DOMAIN or /DOMAIN");
        let mut parts = text.splitn(2, '/');
        let address = parts.next().filter(|part| !part.is_empty()).map(IpAddr::from_str);
        let domain_id = parts.next().map(str::parse);
        Ok(Self {
            address: address.transpose()?.map(|address| address.to_canonical()),
            domain_id: domain_id
                .transpose()
                .context("expected an observation domain id after /")?,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamedInterface {
    pub index: u32,
    name: String,
}

impl FromStr for NamedInterface {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, name) = text.split_once('=').context("expected INDEX=NAME")?;
        Ok(Self {
            index: index.parse().context("expected an interface's SNMP index before =")?,
            name: name.to_owned(),
        })
    }
}
