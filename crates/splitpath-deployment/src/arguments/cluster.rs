//! The option that names a running cluster.

use crate::client::{connect_client, read_client_files};
use crate::config::{ClientFile, read_config};
use anyhow::Result;
use splitpath_control::ControlClient;
use splitpath_transport::Credential;
use std::path::PathBuf;

/// The environment variable that replaces `--cluster`.
pub const CLUSTER_VARIABLE: &str = "SPLITPATH_CLUSTER";

#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The client.toml that `cluster up` or `provision` wrote
    #[arg(long, env = CLUSTER_VARIABLE, value_name = "CLIENT_TOML")]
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
