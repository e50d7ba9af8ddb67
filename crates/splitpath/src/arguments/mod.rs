//! Groups of command line options that several subcommands share.

mod cluster;
mod decode;
mod hours;
mod live;
mod output;
mod sender;
mod sockets;

pub use cluster::{CLUSTER_VARIABLE, ClusterArguments};
pub use decode::DecodeArguments;
pub use hours::HourArguments;
pub use live::{LiveArguments, LiveInput};
pub use output::{OutputArguments, SummaryFormat, print_report};
pub use sender::{SaveReport, SenderArguments};
