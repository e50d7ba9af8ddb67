//! Lets one tap process continue an export where another, or an earlier one, stopped.
//!
//! [`ExportProgress`] is saved with every batch, and says how far each exporter's messages are read. A process with
//! another spool builds a [`Handover`] from it, which tells the saved messages in that spool from the new ones.

mod overlap;
mod progress;

pub use overlap::{AnchorSearch, Handover, HandoverBounds};
pub use progress::ExportProgress;
