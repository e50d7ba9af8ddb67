//! The connection of a command to a running cluster.

use crate::config::{ClientFile, read_config};
use anyhow::{Result, ensure};
use splitpath_control::ControlClient;
use splitpath_runtime::os::create_environment;
use splitpath_transport::TcpNetwork;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The cluster's client configuration
    #[arg(long, env = "SPLITPATH_CLUSTER", value_name = "CLIENT_TOML")]
    pub cluster: PathBuf,
}

impl ClusterArguments {
    pub fn connect(&self) -> Result<ControlClient> {
        connect_client(&self.cluster)
    }
}

pub fn connect_client(config_path: &Path) -> Result<ControlClient> {
    let config: ClientFile = read_config(config_path)?;
    ensure!(!config.nodes.is_empty(), "`nodes` is empty in {}", config_path.display());
    Ok(ControlClient::new(create_environment(Arc::new(TcpNetwork::default())), config.nodes))
}
