//! Sends files, each record once. A command's list of files and a watched directory share all of this.

mod comparison;
mod entry;
mod ledger;
mod legacy;
mod live_sample;
mod open_file;
mod pages;
mod reader;
mod repeats;
mod scan;
mod sender;

pub(crate) use live_sample::LiveSampler;
pub(crate) use reader::FileVersion;
pub use sender::FileOptions;
pub(crate) use sender::{FileSender, SenderEvent};
