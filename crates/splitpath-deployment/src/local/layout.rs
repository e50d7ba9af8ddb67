//! The files and ports of a local cluster. Nodes are numbered from 1.

use crate::config::{CLIENT_FILE_NAME, NodeFile, read_config};
use anyhow::{Context, Result, bail};
use rustix::fs::{Mode, OFlags};
use splitpath_runtime::Host;
use splitpath_runtime::os::OsHost;
use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub const PORTS_PER_NODE: u16 = 4;
/// Below Linux's ephemeral ports, so that no outgoing connection takes the port of a restarting node.
const AUTOMATIC_BASE_PORTS: Range<u16> = 10_000..28_000;
const MAX_PORT_ATTEMPTS: usize = 100;
/// A cluster can grow by this many nodes before it reaches the next range.
const SPARE_NODE_COUNT: u16 = 4;

pub struct Layout {
    pub directory: PathBuf,
}

impl Layout {
    pub fn new(directory: &Path) -> Result<Self> {
        Ok(Self {
            directory: std::path::absolute(directory)?,
        })
    }

    pub fn get_client_path(&self) -> PathBuf {
        self.directory.join(CLIENT_FILE_NAME)
    }

    /// Returns `node-NUMBER.EXTENSION`. An empty `extension` gives the node's data directory.
    pub fn get_node_path(&self, number: u16, extension: &str) -> PathBuf {
        self.directory.join(format_node_name(number)).with_extension(extension)
    }

    /// Returns the URL of the first node's dashboard.
    pub fn read_dashboard_url(&self) -> Result<String> {
        let node: NodeFile = read_config(&self.get_node_path(1, "toml"))?;
        Ok(format!(
            "http://{}/",
            node.http_address.context("node-1 has no http_address")?
        ))
    }

    /// Returns the numbers of the nodes that have a configuration file.
    pub fn list_nodes(&self) -> Result<Vec<u16>> {
        let entries = self
            .directory
            .read_dir()
            .with_context(|| format!("cannot list {}", self.directory.display()))?;
        let parse_number = |name: &str| name.strip_prefix("node-")?.strip_suffix(".toml")?.parse().ok();
        Ok(entries
            .filter_map(|entry| parse_number(entry.ok()?.file_name().to_str()?))
            .collect())
    }
}

pub fn format_node_name(number: u16) -> String {
    format!("node-{number}")
}

/// Returns the first of enough consecutive free loopback ports for `node_count` nodes.
///
/// The ports of a cluster that is starting or restarting look free, so a user's clusters take their ranges in turn.
pub fn find_base_port(node_count: u16) -> Result<u16> {
    let path = std::env::temp_dir().join(format!("splitpath-{}.next-port", rustix::process::getuid().as_raw()));
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = rustix::fs::open(&path, flags, Mode::RUSR | Mode::WUSR);
    let file = File::from(file.with_context(|| format!("cannot open {}", path.display()))?);
    file.lock()?;
    // A new file leaves this value unchanged.
    let mut encoded_offset = (OsHost::default().generate_random() as u16).to_le_bytes();
    file.read_at(&mut encoded_offset, 0)?;
    let mut offset = u16::from_le_bytes(encoded_offset);
    for _ in 0..MAX_PORT_ATTEMPTS {
        offset %= AUTOMATIC_BASE_PORTS.len() as u16;
        let base_port = AUTOMATIC_BASE_PORTS.start + offset;
        offset += (node_count + SPARE_NODE_COUNT) * PORTS_PER_NODE;
        let mut ports = base_port..base_port + node_count * PORTS_PER_NODE;
        if ports.all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()) {
            file.write_all_at(&offset.to_le_bytes(), 0)?;
            return Ok(base_port);
        }
    }
    bail!(
        "no {} consecutive loopback ports are free in {AUTOMATIC_BASE_PORTS:?}",
        node_count * PORTS_PER_NODE
    )
}
