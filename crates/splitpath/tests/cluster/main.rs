//! Tests that run real node and tap processes through the command line.

mod conversion_crashes;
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
mod rolling_upgrade;
mod rules;
mod samples;
mod security;
mod support;
mod taps;
mod withdrawal;
