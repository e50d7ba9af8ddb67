//! Polls the counters of a tap's mapped interfaces, by SNMP v2c or v3.

mod config;
mod plan;
mod poller;
mod reading;
mod router;

pub use poller::{LinkPoll, Poller};
