//! Groups of command line options that several subcommands share.

mod confirmation;
mod decode;
mod hours;
mod live;
mod sockets;

pub use confirmation::{ConfirmationArguments, confirm_preview};
pub use decode::DecodeArguments;
pub use hours::HourArguments;
pub use live::{LiveArguments, LiveInput};
