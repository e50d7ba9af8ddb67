//! The implementations that use the operating system.

mod direct_io;
mod disk;
#[cfg_attr(not(tokio_unstable), expect(dead_code, reason = "polls are not measured"))]
mod event_loops;
mod host;
mod serial_pool;

pub use disk::OsDisk;
pub use event_loops::{build_event_loop, list_longest_polls, start_event_loop, start_lane_threads};
pub use host::OsHost;

use crate::{Environment, Network};
use std::sync::Arc;

/// Returns the environment of a real process that uses `network`.
pub fn create_environment(network: Arc<dyn Network>) -> Environment {
    Environment {
        disk: Arc::new(OsDisk),
        network,
        host: Arc::new(OsHost::default()),
        object_store: None,
    }
}
