//! The connection of a command to a running cluster.

use crate::config::{ClientFile, read_config};
use crate::security::read_credential;
use anyhow::{Result, ensure};
use splitpath_control::ControlClient;
use splitpath_runtime::os::create_environment;
use splitpath_transport::{Credential, TcpNetwork};
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The client.toml that `cluster up` or `provision` wrote
    #[arg(long, env = "SPLITPATH_CLUSTER", value_name = "CLIENT_TOML")]
    pub cluster: PathBuf,
}

impl ClusterArguments {
    pub fn connect(&self) -> Result<ControlClient> {
        connect_client(&self.cluster)
    }

    pub fn read_credential(&self) -> Result<Credential> {
        Ok(read_client_files(&self.cluster)?.1)
    }

    pub fn read_home_node(&self) -> Result<Option<String>> {
        Ok(read_config::<ClientFile>(&self.cluster)?.home_node)
    }
}

fn read_client_files(config_path: &Path) -> Result<(ClientFile, Credential)> {
    let config: ClientFile = read_config(config_path)?;
    ensure!(!config.nodes.is_empty(), "`nodes` is empty in {}", config_path.display());
    let credential = read_credential(&config_path.with_file_name(&config.credential))?;
    Ok((config, credential))
}

pub fn connect_client(config_path: &Path) -> Result<ControlClient> {
    let (config, credential) = read_client_files(config_path)?;
    Ok(ControlClient::new(create_environment(Arc::new(TcpNetwork::new(credential))), config.nodes))
}
