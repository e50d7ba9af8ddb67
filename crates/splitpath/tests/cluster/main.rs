//! Tests that run real node and tap processes through the command line.

mod crashes;
mod errors;
mod late_records;
mod replay;
mod security;
mod support;
mod taps;
