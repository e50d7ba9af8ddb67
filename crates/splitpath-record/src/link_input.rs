//! The router interfaces that feed a link, as the cluster stores them.

use crate::Timeline;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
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

impl LinkInterface {
    pub fn get_key(&self) -> (Option<IpAddr>, u32, Option<u16>) {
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
