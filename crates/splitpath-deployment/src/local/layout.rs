//! The files of a local cluster. Nodes are numbered from 1.

use crate::config::{CLIENT_FILE_NAME, NodeFile, read_config};
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};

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
