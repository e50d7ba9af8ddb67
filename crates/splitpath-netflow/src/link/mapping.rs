//! Which interfaces belong to which link.

use crate::{CoverageFindings, CoverageMonitor, CoverageOptions, ExportDomain, ExportedRun, Observation, StoredName};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::{Address, DatedQuality};
use splitpath_record::{LinkExporters, LinkInterface, MAX_VLAN_ID, MappingDigest};
use std::borrow::Cow;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr};
use std::str::FromStr;
use std::sync::Arc;

/// No exporter has this address.
const UNUSED_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);
pub(super) const NO_INTERFACES_CAUSE: &str =
    "--interface cannot take effect, because the records have no interface fields";

/// One interface, as a record states it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Interface {
    pub exporter: Option<Address>,
    pub index: u32,
    pub vlan: Option<u16>,
}

impl Interface {
    /// Returns the interfaces by which the packets entered and left the router.
    #[inline]
    pub fn from_observation(observation: &Observation) -> [Option<Self>; 2] {
        let [ingress_vlan, egress_vlan] = Self::get_vlans(observation);
        let create_interface = |index: Option<u32>, vlan| {
            Some(Self {
                exporter: observation.exporter,
                index: index?,
                vlan,
            })
        };
        [
            create_interface(observation.ingress_interface, ingress_vlan),
            create_interface(observation.egress_interface, egress_vlan),
        ]
    }

    /// Returns the VLANs of those interfaces. A record with one VLAN id comes from a device that does not change it.
    #[inline]
    pub fn get_vlans(
        &Observation {
            ingress_vlan,
            egress_vlan,
            ..
        }: &Observation,
    ) -> [Option<u16>; 2] {
        [ingress_vlan.or(egress_vlan), egress_vlan.or(ingress_vlan)]
    }
}

/// One `--interface` option: `[EXPORTER/]INDEX[.VLAN][=LINK]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InterfaceMapping {
    exporter: Option<IpAddr>,
    index: u32,
    vlan: Option<u16>,
    /// `None` is the link that has the tap's name.
    link: Option<String>,
}

impl InterfaceMapping {
    pub fn new(interface: &LinkInterface, link: &str) -> Self {
        Self {
            exporter: interface.exporter,
            index: interface.index,
            vlan: interface.vlan,
            link: Some(link.to_owned()),
        }
    }

    /// Returns a mapping that selects no record. It keeps a link without interfaces running.
    pub fn new_unused(link: &str) -> Self {
        Self {
            exporter: Some(UNUSED_ADDRESS),
            index: u32::MAX - 1,
            vlan: None,
            link: Some(link.to_owned()),
        }
    }

    pub fn is_unused(&self) -> bool {
        self.exporter == Some(UNUSED_ADDRESS)
    }

    pub fn exporter(&self) -> Option<IpAddr> {
        self.exporter
    }

    pub fn index(&self) -> u32 {
        self.index
    }

    pub fn vlan(&self) -> Option<u16> {
        self.vlan
    }

    pub fn link(&self) -> Option<&str> {
        self.link.as_deref()
    }

    pub fn get_key(&self) -> (Option<IpAddr>, u32, Option<u16>) {
        (self.exporter, self.index, self.vlan)
    }
}

impl FromStr for InterfaceMapping {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (text, link) = text
            .split_once('=')
            .map_or((text, None), |(text, link)| (text, Some(link.to_owned())));
        ensure!(link.as_deref() != Some(""), "expected a link name after =");
        let (exporter, text) = text
            .split_once('/')
            .map_or((None, text), |(exporter, text)| (Some(exporter), text));
        let (index, vlan) = text
            .split_once('.')
            .map_or((text, None), |(index, vlan)| (index, Some(vlan)));
        let parse_exporter = |text: &str| {
            let address = text
                .trim_matches(['[', ']'])
                .parse()
                .map(|address: IpAddr| address.to_canonical());
            address.with_context(|| format!("expected the exporter's IP address before /, got {text:?}"))
        };
        let parse_vlan = |text: &str| {
            let id = text.parse().ok().filter(|&id| id <= MAX_VLAN_ID);
            id.with_context(|| format!("expected a VLAN id from 0 to {MAX_VLAN_ID}, got {text:?}"))
        };
        Ok(Self {
            exporter: exporter.map(parse_exporter).transpose()?,
            index: index
                .parse()
                .with_context(|| format!("expected an interface's SNMP index, got {index:?}"))?,
            vlan: vlan.map(parse_vlan).transpose()?,
            link,
        })
    }
}

impl fmt::Display for InterfaceMapping {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.exporter
            .iter()
            .try_for_each(|exporter| write!(formatter, "{exporter}/"))?;
        write!(formatter, "{}", self.index)?;
        self.vlan.iter().try_for_each(|vlan| write!(formatter, ".{vlan}"))?;
        self.link.iter().try_for_each(|link| write!(formatter, "={link}"))
    }
}

/// The mappings of a tap process, and the link whose records are selected. The default selects all records.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct LinkOptions {
    /// By index, and then the most specific one first.
    mappings: Vec<InterfaceMapping>,
    /// `None` is the link that has the tap's name.
    selected_link: Option<String>,
    /// The exporter and the index of each mapping of that link.
    selected_interfaces: Vec<(Option<IpAddr>, u32)>,
    /// Identifies `mappings` and `selected_link`.
    pub(super) digest: u64,
    /// A bit for each index modulo 64 that can concern the selected link.
    pub(super) index_bits: u64,
    /// Identifies the records of the selected link.
    pub selection_digest: MappingDigest,
    pub coverage: CoverageOptions,
    /// The declarations of the selected link.
    pub exporters: Arc<LinkExporters>,
    /// Those of all links of a live tap.
    pub stored_names: Arc<[StoredName]>,
}

/// The ledger identifies options by this text. That of `ExporterOptions` has the profiles.
impl fmt::Debug for LinkOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        (formatter.debug_struct("LinkOptions"))
            .field("mappings", &self.mappings)
            .field("selected_link", &self.selected_link)
            .field("digest", &self.digest)
            .field("index_bits", &self.index_bits)
            .field("coverage", &self.coverage)
            .finish()
    }
}

impl LinkOptions {
    /// Returns the options that select the link `tap_name`.
    pub fn new(tap_name: &str, mappings: &[InterfaceMapping]) -> Result<Self> {
        let mut mappings = mappings.to_vec();
        mappings
            .iter_mut()
            .for_each(|mapping| drop(mapping.link.take_if(|link| link == tap_name)));
        mappings.sort_by_key(|mapping| {
            (
                mapping.index,
                mapping.exporter.is_none(),
                mapping.vlan.is_none(),
                mapping.get_key(),
            )
        });
        mappings.dedup();
        for [first, second] in mappings.array_windows() {
            ensure!(
                first.get_key() != second.get_key() || first.is_unused(),
                "--interface {first} conflicts with --interface {second}"
            );
        }
        ensure!(
            mappings.is_empty() || mappings.iter().any(|mapping| mapping.link.is_none()),
            "no --interface belongs to link {tap_name:?}; pass one of the mapped links as --name"
        );
        Ok(Self::from_sorted(mappings, None))
    }

    fn from_sorted(mappings: Vec<InterfaceMapping>, selected_link: Option<String>) -> Self {
        // A record that lacks a field which a mapping of its index needs is rejected on every link.
        let is_relevant = |mapping: &&InterfaceMapping| mapping.link == selected_link || mapping.vlan.is_some();
        // Index 0 stands for an unknown interface, and so does one with all its bits set.
        let index_bits = mappings
            .iter()
            .filter(is_relevant)
            .fold(1 | 1 << 63, |bits, mapping| bits | 1u64.wrapping_shl(mapping.index));
        let encoded = postcard::to_vec(&(&mappings, &selected_link)).expect("mappings are serializable");
        let iter_keys = |is_own: bool| {
            let used = mappings.iter().filter(|mapping| !mapping.is_unused());
            let selected_link = &selected_link;
            (used.filter(move |mapping| (mapping.link == *selected_link) == is_own)).map(InterfaceMapping::get_key)
        };
        Self {
            selection_digest: match mappings.is_empty() {
                true => MappingDigest::default(),
                false => MappingDigest::new(&iter_keys(true).collect(), iter_keys(false)),
            },
            selected_interfaces: (mappings.iter().filter(|mapping| mapping.link == selected_link))
                .map(|mapping| (mapping.exporter, mapping.index))
                .collect(),
            mappings,
            selected_link,
            digest: xxhash_rust::xxh3::xxh3_64(&encoded),
            index_bits,
            coverage: CoverageOptions::default(),
            exporters: Arc::default(),
            stored_names: Arc::default(),
        }
    }

    /// Returns the options of each link that the mappings name. The link that has the tap's name comes first.
    pub fn split_by_link(&self) -> Vec<Self> {
        let mut links: Vec<_> = self
            .mappings
            .iter()
            .map(|mapping| mapping.link.clone())
            .chain([None])
            .collect();
        links.sort();
        links.dedup();
        links
            .into_iter()
            .map(|selected_link| Self {
                coverage: self.coverage.clone(),
                stored_names: self.stored_names.clone(),
                ..Self::from_sorted(self.mappings.clone(), selected_link)
            })
            .collect()
    }

    /// Differs between options with other mappings.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    pub fn mappings(&self) -> &[InterfaceMapping] {
        &self.mappings
    }

    /// Replaces the mappings with the `mappings` of other options.
    pub fn set_mappings(&mut self, mappings: Vec<InterfaceMapping>) {
        *self = Self {
            coverage: std::mem::take(&mut self.coverage),
            exporters: std::mem::take(&mut self.exporters),
            stored_names: std::mem::take(&mut self.stored_names),
            ..Self::from_sorted(mappings, self.selected_link.take())
        };
    }

    /// Returns the name of the selected link, unless it is the tap's own name.
    pub fn extra_link_name(&self) -> Option<&str> {
        self.selected_link.as_deref()
    }

    /// Returns whether the selected link can get any record.
    pub fn has_input(&self) -> bool {
        self.selected_link.is_none() || !self.selected_interfaces.is_empty()
    }

    #[inline]
    pub(super) fn is_selected(&self, mapping: &InterfaceMapping) -> bool {
        mapping.link == self.selected_link
    }

    /// Returns the interface indexes that the selected link has on `exporter`.
    fn iter_indexes(&self, exporter: Option<IpAddr>) -> impl Iterator<Item = u32> {
        (self.selected_interfaces.iter())
            .filter(move |(mapped, _)| mapped.is_none() || *mapped == exporter)
            .map(|&(_, index)| index)
    }

    pub(super) fn is_mapped(&self, domain: ExportDomain, index: u32) -> bool {
        self.iter_indexes(domain.exporter).any(|mapped| mapped == index)
    }

    /// Updates the selected link's `monitor`, and returns its new marks and retractions.
    pub fn apply_coverage(&self, monitor: &mut CoverageMonitor, mut findings: CoverageFindings) -> Vec<DatedQuality> {
        findings.add_stored_names(&self.stored_names, monitor);
        monitor.apply_findings(findings, &self.coverage, |domain, index| self.is_mapped(domain, index))
    }

    pub fn names_vlan(&self) -> bool {
        self.mappings.iter().any(|mapping| mapping.vlan.is_some())
    }

    pub(super) fn names_exporter(&self, address: Address) -> bool {
        self.mappings
            .iter()
            .any(|mapping| mapping.exporter == Some(address.into()))
    }

    /// Returns `run` with the exporter that its records state, if a mapping names that.
    #[inline]
    pub(super) fn apply_stated_exporter<'a, 'b>(&self, run: &'a ExportedRun<'b>) -> Cow<'a, ExportedRun<'b>> {
        match run.stated_exporter.filter(|&address| self.names_exporter(address)) {
            None => Cow::Borrowed(run),
            exporter => Cow::Owned(ExportedRun { exporter, ..*run }),
        }
    }

    /// Returns whether the selected link has each of its indexes of `old_address` on `new_address` too.
    pub fn keeps_interfaces(&self, old_address: IpAddr, new_address: IpAddr) -> bool {
        (self.iter_indexes(Some(old_address))).all(|index| self.iter_indexes(Some(new_address)).any(|new| new == index))
    }

    pub(super) fn has_interface(&self, exporter: Option<IpAddr>) -> bool {
        self.iter_indexes(exporter).next().is_some()
    }

    /// Fails if there are mappings, and a record with `observation` lacks the fields that they need.
    pub fn check_fields(&self, observation: &Observation) -> Result<()> {
        if self.mappings.is_empty() {
            Ok(())
        } else {
            self.find_mappings(observation).map(drop).map_err(anyhow::Error::msg)
        }
    }

    /// Returns the mappings of the ingress and the egress interface.
    #[inline]
    pub(super) fn find_mappings(
        &self,
        observation: &Observation,
    ) -> Result<[Option<&InterfaceMapping>; 2], &'static str> {
        let find_mapping = |interface: Option<Interface>| interface.map_or(Ok(None), |key| self.find_mapping(&key));
        match Interface::from_observation(observation) {
            [None, None] => Err(NO_INTERFACES_CAUSE),
            [ingress, egress] => Ok([find_mapping(ingress)?, find_mapping(egress)?]),
        }
    }

    /// Like `find_mappings`, without the egress interface of packets that never left the router.
    pub(super) fn find_crossed_mappings(
        &self,
        observation: &Observation,
    ) -> Result<[Option<&InterfaceMapping>; 2], &'static str> {
        let [ingress, egress] = self.find_mappings(observation)?;
        Ok([ingress, egress.filter(|_| !observation.is_dropped)])
    }

    /// Returns the most specific mapping of `interface`, or the cause why the record's fields cannot decide it.
    #[inline]
    fn find_mapping(&self, interface: &Interface) -> Result<Option<&InterfaceMapping>, &'static str> {
        let first_index = self.mappings.partition_point(|mapping| mapping.index < interface.index);
        for mapping in self.mappings[first_index..]
            .iter()
            .take_while(|mapping| mapping.index == interface.index)
        {
            let exporters = mapping.exporter.zip(interface.exporter);
            let vlans = mapping.vlan.zip(interface.vlan);
            if exporters.is_some_and(|(mapped, stated)| Address::from(mapped) != stated)
                || vlans.is_some_and(|(mapped, stated)| mapped != stated)
            {
                continue;
            }
            return if mapping.exporter.is_some() && exporters.is_none() {
                Err("--interface names an exporter, but the records do not state their exporter's address")
            } else if mapping.vlan.is_some() && vlans.is_none() {
                Err("--interface names a VLAN, but the records have no VLAN field")
            } else {
                Ok(Some(mapping))
            };
        }
        Ok(None)
    }

    pub(super) fn find_link_name<'a>(&'a self, interface: &Interface, tap_name: &'a str) -> Option<&'a str> {
        Some(self.find_mapping(interface).ok()??.link.as_deref().unwrap_or(tap_name))
    }
}
