//! The tap: saves the records of a source on two nodes.
//!
//! A run seals the tap's previous stream, resumes the source from that seal, opens a new stream, sends batches until
//! the source ends, and seals its own stream. It resumes from no state on the tap's disk, which may be old or empty.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod activity;
mod batch_spacing;
mod cancellation;
mod checkpoint;
mod config;
mod diagnostics;
mod eligible;
mod extra_delay;
mod forwarded_input;
mod future_records;
mod lateness;
mod ledger;
mod loss_report;
mod observer;
mod pending_evidence;
mod placement;
mod poll_timer;
mod reader;
mod registry;
mod reservation;
mod resumption;
mod retry;
mod rotation;
mod run;
mod saved_pieces;
mod seal;
mod sender;
mod sibling_links;
mod silence;
mod standby;
mod watermark;
mod window;

pub use cancellation::wait_for_pause;
pub use config::{DEFAULT_BATCH_INTERVAL_MS, EventTimeSchedule, TapConfig};
pub use ledger::wait_for_ledger;
pub use loss_report::save_marks;
pub use observer::{TapEvent, TapObserver, TapSummary};
pub use poll_timer::PollTimer;
pub use registry::{change_tap, find_running_watermark, retire_tap_now, seal_tap_streams};
pub use resumption::run_resuming_tap;
pub use run::{fetch_clock, fetch_join_settings, run_tap};
pub use seal::seal_degraded_streams;
pub use sender::FencedError;
pub use sibling_links::{fetch_sibling_exporter_state, is_link_active};
pub use standby::run_standby_tap;
pub use watermark::{WatermarkOptions, check_final_watermark};
