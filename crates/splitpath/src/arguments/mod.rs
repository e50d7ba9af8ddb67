//! Groups of command line options that several subcommands share.

mod decode;
mod hours;
mod live;
mod sockets;

pub use decode::DecodeArguments;
pub use hours::HourArguments;
pub use live::{LiveArguments, LiveInput};
