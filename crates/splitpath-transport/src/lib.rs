//! RPC over TCP: framing, connections and deadlines.

mod client;
mod connection;
pub mod frame;
mod server;
mod socket;
pub mod testing;

pub use client::TcpNetwork;
pub use server::{bind_listener, serve_requests};
