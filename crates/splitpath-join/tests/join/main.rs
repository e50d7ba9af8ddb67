//! Compares the join with the reference model, and checks its formats against invalid input.

mod differences;
mod examples;
mod harness;
mod invalid_input;
mod properties;
mod strategies;
mod threads;
