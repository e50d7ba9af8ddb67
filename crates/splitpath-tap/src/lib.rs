//! The tap: saves the records of a source on two nodes.
