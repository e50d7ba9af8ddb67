//! Tests of the public interface.

mod totals;
mod versions;
