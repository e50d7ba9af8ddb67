//! Lets one tap process continue an export where another, or an earlier one, stopped.
//!
//! [`ExportProgress`] is saved with every batch, and says how far each exporter's messages are read. A process with
//! another spool builds a [`Handover`] from it, which tells the saved messages in that spool from the new ones.

mod checkpoint;
mod final_options;
mod forwarding;
mod last_messages;
mod message_status;
mod omitted_sessions;
mod overlap;
mod pending_data;
mod piped_streams;
mod progress;
mod resumption;
mod running_totals;
mod session_progress;
mod session_state;
mod text_gaps;
mod text_stream;
mod unscaled_predecessors;

pub use checkpoint::DecoderCheckpoint;
pub use final_options::FinalOptions;
pub(crate) use final_options::SequenceOptions;
pub use forwarding::MissedMessageFinder;
pub use message_status::{MessageStatus, report_unseen_message};
pub use overlap::{AnchorSearch, Handover, HandoverBounds};
pub use piped_streams::PipedStreams;
pub use progress::ExportProgress;
pub use running_totals::report_uncounted_totals;
pub(crate) use session_state::add_missing_rates;
pub use text_gaps::IrregularEnd;
pub use text_stream::TextChunk;
