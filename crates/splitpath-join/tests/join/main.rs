//! Compares the join with the reference model, and checks its formats against invalid input.

mod collisions;
mod differences;
mod examples;
mod harness;
mod invalid_input;
mod previews;
mod properties;
mod strategies;
mod threads;
