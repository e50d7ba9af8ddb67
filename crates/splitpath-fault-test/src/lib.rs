//! The fault harness for real processes.
//!
//! Taps and a report reader each record a history file, and the files are checked against the five promises
//! afterwards. These steps are separate commands, so that they can run on separate machines while something else
//! injects faults. `runner` does all of it on one machine.

mod checker;
mod command;
mod expired_hours;
mod faults;
mod history_file;
mod measurements;
mod processes;
mod recorders;
mod rule_changes;
mod runner;
mod workload;

pub use command::{Arguments, run_command};
