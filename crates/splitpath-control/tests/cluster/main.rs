//! Whole control clusters in one process, on virtual time.

mod membership;
mod support;
