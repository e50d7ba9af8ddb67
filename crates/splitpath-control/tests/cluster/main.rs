//! Whole control clusters in one process, on virtual time.

mod membership;
mod operations;
mod recovery;
mod support;
