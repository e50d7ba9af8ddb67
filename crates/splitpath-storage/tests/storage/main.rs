//! Tests of the storage services in an in-process cluster on loopback.

mod blobs;
mod cluster;
mod manifests;
mod streams;
