//! What a running tap tells operators about its input. It is not stored.

use crate::AlarmKind;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::IpAddr;

/// By the address of the exporter, then by the SNMP index.
pub type InterfaceNames = BTreeMap<IpAddr, BTreeMap<u32, String>>;

/// The current view of one tap process. Counters start with the process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapDiagnostics {
    pub exporters: Vec<ExporterActivity>,
    /// The conditions that hold now, each with a sentence that gives the cause and the remedy.
    pub alarms: Vec<(AlarmKind, String)>,
    /// How much later than `--max-delay` the watermark is, to cover records that are steadily late.
    #[serde(with = "crate::since_v3")]
    pub extra_delay_ms: u64,
    /// The epoch of the writer's stream, and the id of the last cancellation of a withdrawal for which it has paused.
    #[serde(with = "crate::since_v4")]
    pub last_pause: Option<(u32, u64)>,
    /// What the exporters' interface tables have announced to a live tap.
    #[serde(with = "crate::since_v5")]
    pub interface_names: InterfaceNames,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExporterActivity {
    /// As `--interface` names it. Empty if the input does not identify exporters.
    pub exporter: String,
    pub bytes: u128,
    /// The wall time since its last message. `None` unless the input is live.
    pub quiet_seconds: Option<u64>,
    pub interfaces: Vec<InterfaceActivity>,
    /// The export time of the first input that the bytes cover. They start again when the mappings change.
    #[serde(with = "crate::since_v5")]
    pub counted_from: Option<String>,
    /// The bytes of the tap's own link that state their meter, with copies. By `is_outbound`, then ingress and egress.
    #[serde(with = "crate::since_v5")]
    pub meter_bytes: [[u128; 2]; 2],
    /// The export time from `counted_from` to the latest input.
    #[serde(with = "crate::since_v5")]
    pub counted_seconds: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InterfaceActivity {
    /// `INDEX` or `INDEX.VLAN`.
    pub interface: String,
    /// The link that `--interface` maps it to.
    pub link: Option<String>,
    /// Bytes that entered the router by this interface.
    pub in_bytes: u128,
    pub out_bytes: u128,
    /// From the exporter's interface table.
    #[serde(with = "crate::since_v5")]
    pub name: Option<String>,
}
