//! Replicates the control state with Raft, and serves it to nodes and clients.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod bootstrap;
mod client;
mod clock;
mod cluster_marker;
mod config;
mod control;
mod error;
mod follower;
mod forwarding;
mod heartbeats;
mod identity;
mod leader;
mod locator;
mod paging;
mod protocol;
mod raft;
mod recovery;
mod registrations;
mod request_audit;
mod requests;
mod service;
mod standby_client;
mod standby_leader;
mod tap_proxy;
mod upgrade;

pub use bootstrap::CREATION_MARKER_NAME;
pub use client::ControlClient;
pub use clock::ClusterClock;
pub use config::ControlConfig;
pub use control::Control;
pub use error::ControlError;
pub use identity::IDENTITY_FILE_NAME;
pub use leader::diagnostics::{DIAGNOSTICS_INTERVAL, DiagnosticsReport, ProcessRole};
pub use leader::voters::choose_voters;
pub use protocol::VoterList;
pub use recovery::confirmed_time::confirm_clock;
pub use recovery::diagnosis::{QuorumDiagnosis, QuorumOverride};
pub use recovery::restore::RestoreMode;
pub use requests::RequestKey;
pub use upgrade::finish_upgrade;
