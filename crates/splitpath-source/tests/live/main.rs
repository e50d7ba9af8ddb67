//! Tests of the live sources, on loopback sockets, pipes and temporary directories.

mod backfill;
mod batching;
mod clock_steps;
mod continuity;
mod deferred_writes;
mod directory;
mod exporter_state;
mod fixture;
mod inputs;
mod link_groups;
mod message_ranges;
mod message_runs;
mod recovery;
mod simulated_host;
mod split_takeover;
mod takeover;
mod tap_host;
mod text_stream;
mod unsaved_input;
