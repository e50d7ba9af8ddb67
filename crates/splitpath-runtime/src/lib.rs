//! Disk, network, clock and executor interfaces that the simulator can replace.
//!
//! Protocol code reaches the world only through [`Environment`], `tokio::spawn`, `tokio::time` and `tokio::sync`.

mod disk;
mod environment;
pub mod memory;
pub mod os;
mod router;
mod rpc;

pub use disk::{DIRECT_IO_ALIGNMENT, Disk, File, OpenMode};
pub use environment::{Environment, Host, WorkClass};
pub use router::{AuditSink, Request, Router};
pub use rpc::{Access, Lane, MAX_BODY_BYTES, MAX_HEADER_BYTES, Message, Network, Peer, Rpc, RpcError};
