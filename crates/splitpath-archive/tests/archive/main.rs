//! Tests of archives that run on real disks, sockets and Raft.

mod cluster;
mod counting_network;
mod distribution;
mod documents;
mod early_parts;
mod history;
mod hung_disk;
mod packs;
mod pausable_disk;
mod publication;
mod repair;
