//! One test for each behaviour of real exporters, on messages built here.

mod elements;
mod fixture;
mod interim;
mod sampling;
mod sessions;
