//! Tests of the log and the blob store through their public interfaces.

mod blob_store;
mod crashes;
mod damage;
mod expiry;
mod fixture;
mod queries;
