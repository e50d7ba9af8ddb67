//! Chooses the loopback ports of a local cluster.

use anyhow::{Context, Result};
use splitpath_runtime::Host;
use splitpath_runtime::os::OsHost;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

/// A node listens on the first two.
pub const PORTS_PER_NODE: u16 = 4;
const PORTS_PER_GROUP: u16 = 8 * PORTS_PER_NODE;
/// Below Linux's ephemeral ports, so that no outgoing connection takes the port of a restarting node.
const AUTOMATIC_BASE_PORTS: Range<u16> = 10_000..28_000;
const MAX_ATTEMPT_COUNT: usize = 100;

/// Consecutive free ports. The ports of a restarting node look free, so this holds the unused last port of each group,
/// which keeps other clusters from choosing that group.
pub struct PortReservation {
    pub base_port: u16,
    _listeners: Vec<TcpListener>,
}

impl PortReservation {
    pub fn for_nodes(node_count: u16) -> Result<Self> {
        let port_count = node_count.saturating_mul(PORTS_PER_NODE);
        let reservation = (0..MAX_ATTEMPT_COUNT).find_map(|_| {
            let offset = (OsHost::default().generate_random() % AUTOMATIC_BASE_PORTS.len() as u64) as u16;
            let base_port = AUTOMATIC_BASE_PORTS.start + offset - offset % PORTS_PER_GROUP;
            Self::reserve_ports(
                base_port..base_port.checked_add(port_count.checked_next_multiple_of(PORTS_PER_GROUP)?)?,
            )
        });
        reservation
            .with_context(|| format!("no {port_count} consecutive loopback ports are free in {AUTOMATIC_BASE_PORTS:?}"))
    }

    fn reserve_ports(ports: Range<u16>) -> Option<Self> {
        let mut listeners = Vec::new();
        // In descending order, so that no port of another cluster's group is probed.
        for (index, port) in ports.clone().rev().enumerate() {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
            listeners.extend(index.is_multiple_of(PORTS_PER_GROUP.into()).then_some(listener));
        }
        Some(Self {
            base_port: ports.start,
            _listeners: listeners,
        })
    }
}
