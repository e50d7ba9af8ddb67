//! Clusters of processes on this machine.

mod cluster;
pub mod directory_lock;
mod layout;
mod ports;
mod process;
mod scoped_cluster;

pub use cluster::{ClusterPlan, check_children, start_nodes, stop_nodes};
pub use layout::{Layout, format_node_name};
pub use ports::PortReservation;
pub use process::{Lifetime, build_command};
pub use scoped_cluster::{LocalCluster, run_with_cluster};
