//! The command line options that select a cluster, a tap and an output format.

mod cluster;
mod output;
mod sender;

pub use cluster::{CLUSTER_VARIABLE, ClusterArguments};
pub use output::{OutputArguments, SummaryFormat, print_report};
pub use sender::{SaveReport, SenderArguments};
