//! Compares the join with the reference model, and checks its formats against invalid input.

mod collisions;
mod differences;
mod examples;
mod forwarding;
mod harness;
mod invalid_input;
mod memory_store;
mod previews;
mod properties;
mod spilling;
mod stored_flows;
mod strategies;
mod threads;
