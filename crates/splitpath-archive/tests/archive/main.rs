//! Tests of archives that run on real disks, sockets and Raft.

mod cluster;
mod history;
mod publication;
mod repair;
