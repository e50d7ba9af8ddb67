//! The replicated state machine. Applying a command is deterministic and has no side effects.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod announced_marks;
pub mod archive;
pub mod billing;
mod budget;
mod client_view;
mod cluster_state;
mod command;
mod compaction;
pub mod credentials;
pub mod decoder_checkpoint;
pub mod documents;
mod effect;
pub mod encoding;
pub mod file_ledger;
#[cfg(test)]
mod growth_tests;
mod initialization;
pub mod legacy;
pub mod links;
pub mod membership;
pub mod object_store;
pub mod processing;
pub mod proof;
pub mod recovery;
mod rejection;
pub mod requests;
pub mod restores;
pub mod settings;
mod stream_changes;
pub mod streams;
mod tap;
pub mod tap_changes;
mod tap_registry;

pub use archive::{ArchiveCommand, ArchiveState, PublicationId};
pub use client_view::StateScope;
pub use cluster_state::ClusterState;
pub use command::Command;
pub use membership::{Member, MemberStatus, MembershipCommand, MembershipState, NodeDescriptor};
pub use rejection::{Conflict, Rejection};
pub use requests::{RequestId, RequestTopic};
pub use settings::{BootstrapConfig, ClusterSettings, Initialization};
