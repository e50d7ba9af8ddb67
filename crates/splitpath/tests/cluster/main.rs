//! Tests that run real node and tap processes through the command line.

mod crashes;
mod data_loss;
mod demo;
mod errors;
mod fault_harness;
mod input_files;
mod late_records;
mod live_taps;
mod membership;
mod memory;
mod monitoring;
mod overload;
mod recovery;
mod repair;
mod repeated_input;
mod replay;
mod retention;
mod rules;
mod security;
mod support;
mod taps;
mod withdrawal;
