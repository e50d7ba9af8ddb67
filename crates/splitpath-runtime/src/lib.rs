//! Disk, network, clock and executor interfaces that the simulator can replace.
//!
//! Protocol code reaches the world only through [`Environment`], `tokio::spawn`, `tokio::time` and `tokio::sync`.

mod disk;
mod environment;
mod lane;
pub mod memory;
mod memory_budget;
mod object_store;
pub mod os;
mod retry;
mod router;
mod rpc;
mod version;
mod worker;

pub use disk::{DIRECT_IO_ALIGNMENT, Disk, File, OpenMode, allocate_aligned, is_disk_full};
pub use environment::{Environment, Host, WorkClass, WorkSender};
pub use lane::{Lane, LaneRuntimes};
pub use memory_budget::MemoryBudget;
pub use object_store::{ObjectInfo, ObjectStore};
pub use retry::{Backoff, PermanentError, RetryPolicy, is_permanent};
pub use router::{AuditSink, Request, Router};
pub use rpc::{Access, Authorize, Message, Network, RequestEncoder, Rpc, RpcError};
pub use splitpath_limits::{Limits, get_limits, set_thread_limits};
pub use splitpath_record::{
    ClusterVersion, NEWEST_CLUSTER_VERSION, Peer, SUPPORTED_CLUSTER_VERSIONS, check_cluster_version,
};
pub use version::VersionGate;
pub use worker::Worker;
