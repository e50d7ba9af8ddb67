//! Tests of the live sources, on loopback sockets, pipes and temporary directories.

mod directory;
mod fixture;
mod inputs;
mod recovery;
