//! The segment log, slice index and blob files of one node.
