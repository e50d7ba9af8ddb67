//! Sends files, each record once. A command's list of files and a watched directory share all of this.

mod comparison;
mod concurrent_input;
mod content;
mod entry;
mod exporter_states;
mod file_times;
mod ledger;
mod legacy;
mod live_check;
mod live_history;
mod live_marks;
mod matcher;
mod meter_check;
mod open_file;
mod pages;
mod piece_cache;
mod reader;
mod recent_retractions;
mod record_list;
mod refusal;
mod repeated_evidence;
mod repeated_pieces;
mod repeats;
mod resemblance;
mod scan_state;
mod sender;
mod task;

pub(crate) use concurrent_input::AbandonedCheck;
pub(crate) use ledger::get_position_suffix;
pub(crate) use live_check::LiveCheck;
pub(crate) use live_history::{add_live_marks, cancel_live_retractions};
pub(crate) use reader::FileVersion;
pub(crate) use record_list::RecordList;
pub use sender::FileOptions;
pub(crate) use sender::{FileSender, SenderEvent, UnreadablePart};
