//! A node's handle to the control state.
#![allow(unused)]

use crate::{BootstrapConfig, ClusterState, Command, Rejection};
use splitpath_record::NodeId;
use splitpath_runtime::{Environment, Router};
use std::path::PathBuf;
use std::sync::Arc;
use tokio::sync::watch;

#[derive(Clone, Debug)]
pub struct ControlConfig {
    pub name: String,
    /// The address at which other processes reach this node.
    pub address: String,
    pub directory: PathBuf,
    /// The addresses of the founding nodes, the same on each of them. A node added later lists any running nodes.
    pub seeds: Vec<String>,
    /// Lets the seeds create a cluster if none of them has ever been in one. `None`: only join.
    pub bootstrap: Option<BootstrapConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ControlError {
    /// The state machine or the access check refused the request.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// No leader answered before the timeout. A proposal may still be applied.
    #[error("{0}")]
    Unavailable(String),
}

#[derive(Clone)]
pub struct Control {}

impl Control {
    /// Opens the directory and registers the handlers. Does not wait for a quorum.
    pub async fn start(environment: Environment, config: ControlConfig, router: &Router) -> anyhow::Result<Self> {
        todo!()
    }
    pub fn node_id(&self) -> NodeId {
        todo!()
    }
    /// Returns the local copy of the state. It is empty until it has caught up, and never goes back.
    pub fn get_state(&self) -> Arc<ClusterState> {
        todo!()
    }
    pub fn subscribe(&self) -> watch::Receiver<Arc<ClusterState>> {
        todo!()
    }
    /// Watches the leader that this node is in contact with.
    pub fn subscribe_leader(&self) -> watch::Receiver<Option<NodeId>> {
        todo!()
    }
    pub fn is_leader(&self) -> bool {
        todo!()
    }
    /// Runs a future from `create_task` whenever this node becomes leader, and drops it when that ends. Never returns.
    pub async fn run_while_leader<F: Future<Output = ()>>(&self, create_task: impl FnMut() -> F) {
        todo!()
    }
    /// Waits until this node is a member and its state has every command committed before this process started.
    pub async fn wait_until_ready(&self) {
        todo!()
    }
    /// Returns the local state once it has every command committed before this call.
    pub async fn fetch_state(&self) -> Result<Arc<ClusterState>, ControlError> {
        todo!()
    }
    /// Commits `command`, retrying for up to 10 s. Returns, also on a rejection, once the local state reflects it.
    pub async fn propose(&self, command: Command) -> Result<(), ControlError> {
        todo!()
    }
    /// Returns when this node cannot continue, for example because the operator removed it. The process should exit.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        todo!()
    }
    /// Hands over the leadership, if any, and stops all tasks.
    pub async fn shut_down(&self) {
        todo!()
    }
}
