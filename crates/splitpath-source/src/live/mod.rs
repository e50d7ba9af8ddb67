//! Sources that do not end: sockets, standard input and a watched directory.
//!
//! Receiver threads append their input to the spool, whether or not the cluster is reachable. [`SpoolSource`] decodes
//! the synced part of the spool, and deletes what is saved. Each link of a tap has its own position in the
//! spool. The simulator runs the spool without the threads, through [`SpoolWriter`].

mod catch_up;
mod checkpoint_copy;
mod clock;
mod declared_delay;
mod directory_source;
mod drain_pace;
mod group_members;
mod input_barrier;
mod intake;
mod intake_threads;
mod late_batches;
mod link_group;
mod link_runs;
mod message_chain;
mod receiver;
mod recent_frames;
mod reject_file;
mod run_queue;
mod sibling_sessions;
mod snapshot_queue;
mod socket_guard;
mod spool_cursor;
mod spool_decoder;
mod spool_diagnostics;
mod spool_directory;
mod spool_entry;
pub(crate) mod spool_position;
mod spool_reader;
mod spool_snapshots;
mod spool_source;
mod spool_writer;
mod standby_cursor;
mod stream_receiver;
mod text_state;
mod udp_receiver;
mod udp_socket;
mod unsaved_deliveries;
mod unsent_input;

pub use declared_delay::DeclaredDelay;
pub use directory_source::{DirectorySource, FileAdmission};
pub use intake::IntakeHandle;
pub use intake_threads::LiveInputs;
pub use receiver::is_exporter_allowed;
pub use socket_guard::{run_socket_guard, wait_for_socket_guard};
pub(crate) use spool_position::take_open_losses;
pub use spool_source::SpoolSource;
pub use spool_writer::SpoolWriter;
pub(crate) use unsent_input::mark_unsent_input;

use crate::DecodeOptions;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// How long a read waits for input, and how long a receiver takes to notice a stop.
const POLL_TIMEOUT: Duration = Duration::from_millis(100);

fn spawn_thread(name: &str, work: impl FnOnce() + Send + 'static) {
    let thread = std::thread::Builder::new().name(name.to_owned());
    thread.spawn(work).expect("cannot start a thread");
}

/// The settings that all live sources share.
#[derive(Clone, Debug)]
pub struct LiveOptions {
    /// A spool directory refuses a tap of another name.
    pub tap_name: String,
    pub spool_directory: PathBuf,
    /// When the spool has this size, the receivers wait.
    pub max_spool_bytes: u64,
    /// The watermark stays this far behind the time up to which all input is read.
    pub max_delay_ms: u64,
    /// Replaces `max_delay_ms` while it has a value.
    pub declared_delay: Option<Arc<DeclaredDelay>>,
    pub template_timeout_ms: u64,
    /// The source ends when its watermark reaches this. A lone stream instead sets this watermark at its end.
    pub until_ms: Option<u64>,
    /// Another process receives a copy of the same export, and either may be the one that saves it.
    pub is_standby: bool,
    pub decode: DecodeOptions,
}

impl LiveOptions {
    /// Returns the name of the link that the source feeds, unless it is `tap_name`.
    fn get_extra_link_name(&self) -> Option<&str> {
        self.decode.link.extra_link_name()
    }

    fn compute_watermark_ms(&self, drained_ms: u64) -> u64 {
        let declared_ms = self.declared_delay.as_ref().and_then(|delay| delay.get_delay_ms());
        drained_ms
            .saturating_sub(declared_ms.unwrap_or(self.max_delay_ms))
            .min(self.until_ms.unwrap_or(u64::MAX))
    }

    fn to_collector_settings(&self) -> splitpath_netflow::CollectorSettings {
        splitpath_netflow::CollectorSettings {
            options: self.decode.exporter.clone(),
            template_timeout_ms: self.template_timeout_ms,
        }
    }
}
