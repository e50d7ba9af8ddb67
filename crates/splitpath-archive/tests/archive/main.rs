//! Tests of archives that run on real disks, sockets and Raft.

mod cluster;
mod publication;
mod repair;
