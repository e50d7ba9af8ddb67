//! The replicated control state and its Raft adapter.

mod bootstrap;
mod broadcast_tree;
mod client;
mod clock;
mod config;
mod control;
mod error;
mod follower;
mod heartbeats;
mod identity;
mod leader;
mod legacy;
mod locator;
mod paging;
mod protocol;
mod raft;
mod recovery;
mod service;
pub mod state;
mod upgrade;

pub use client::ControlClient;
pub use clock::ClusterClock;
pub use config::ControlConfig;
pub use control::Control;
pub use error::ControlError;
pub use identity::IDENTITY_FILE_NAME;
pub use leader::diagnostics::{DIAGNOSTICS_INTERVAL, DiagnosticsReport, ProcessRole};
pub use leader::voters::choose_voters;
pub use protocol::VoterList;
pub use recovery::force::QuorumDiagnosis;
pub use recovery::restore::RestoreMode;
pub use state::archive::{ArchiveCommand, ArchiveState, PublicationId};
pub use state::membership::{Member, MemberStatus, MembershipCommand, MembershipState, NodeDescriptor};
pub use state::settings::{BootstrapConfig, ClusterSettings, Initialization};
pub use state::{ClusterState, Command, Conflict, Rejection};
pub use upgrade::finish_upgrade;
