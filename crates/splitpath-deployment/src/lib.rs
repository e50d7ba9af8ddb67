//! What every `splitpath` process shares: configuration and credential files, the connection to a cluster, signals,
//! and clusters of processes on one machine.

pub mod arguments;
pub mod client;
pub mod config;
pub mod local;
pub mod object_store;
pub mod progress;
pub mod security;
pub mod signals;
pub mod usage;
