//! The settings of a node's control service.

use splitpath_state::BootstrapConfig;
use splitpath_state::membership::NodeProfile;
use std::path::PathBuf;

#[derive(Clone, Debug)]
pub struct ControlConfig {
    pub name: String,
    /// The address at which other processes reach this node.
    pub address: String,
    pub directory: PathBuf,
    /// Holds data that is valid in only one cluster, and can outlive `directory`.
    pub storage_directory: Option<PathBuf>,
    /// The addresses of the founding nodes, the same on each of them. A node added later lists any running nodes.
    pub seeds: Vec<String>,
    /// Lets the seeds create a cluster if none of them has ever been in one. `None`: only join.
    pub bootstrap: Option<BootstrapConfig>,
    /// One of the seeds must have its file to create a cluster. `None`: `bootstrap` alone permits that.
    pub creation_marker: Option<PathBuf>,
    pub profile: NodeProfile,
}
