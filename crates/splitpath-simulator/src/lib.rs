//! Runs the real tap and node code over a simulated network, disk and clock, with faults drawn from a seed.
//!
//! One thread runs one seed. Each simulated process has its own paused tokio runtime, and all advance in lockstep.

mod checks;
mod cluster;
mod derived_marks;
mod disaster;
mod events;
mod export;
mod faults;
mod file_tap;
mod host;
mod input;
mod input_model;
mod live_tap;
mod logging;
mod machine;
mod moves;
mod network;
mod object_store;
mod operator;
mod packet;
mod process;
mod processing_log;
mod programs;
mod random;
mod reference;
mod resending_source;
mod retention;
mod samples;
mod scenario;
mod simulation;
mod withdrawal;
mod world;

pub use input_model::{InputModel, InputSelection};
pub use logging::install_logger;
pub use moves::FIRST_MOVE_SEED;
pub use object_store::FIRST_STORE_SEED;
pub use simulation::{SimulationOutcome, describe_features, run_seed};
