//! Decides which intervals the saved IPFIX and NetFlow messages prove complete. No I/O.

mod amendment;
mod profile_file;
mod profile_keys;

pub use amendment::{Amendment, StreamPattern};
pub use profile_file::{format_profiles, parse_profiles};
pub use profile_keys::Setting;
