//! Clusters of processes on this machine.

mod cluster;
pub mod directory_lock;
mod layout;
mod process;
mod scoped_cluster;

pub use cluster::{ClusterPlan, start_nodes, stop_nodes};
pub use layout::Layout;
pub use process::Lifetime;
pub use scoped_cluster::run_with_cluster;
