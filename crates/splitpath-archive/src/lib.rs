//! Replicated storage of published report versions.
//!
//! A *publication* is one immutable file with the versions that one Raft entry published. Each publication names the
//! digest of the previous one and Raft holds the digest of the newest, so a node can verify every byte that it reads
//! from its own disk or from a peer. A publication is synced to two or three nodes before it is committed, and every other
//! node copies it afterwards. Large versions are in *packs*, files of a bounded size that the publication names.
//!
//! *Documents*, such as rule texts, link settings and bills, are stored in the same way, in a second chain.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod archive;
mod body;
mod body_writer;
mod catalog;
mod client;
mod copies;
mod distribution;
mod document_catalog;
mod document_manifest;
mod document_writer;
mod documents;
mod early_parts;
mod export;
mod handlers;
mod history;
mod hour_changes;
mod hours;
mod interface_counters;
mod links;
mod networks;
mod packs;
mod pending_changes;
mod plausibility;
pub mod proofs;
mod protocol;
mod publication;
mod publish;
mod query;
mod query_budget;
mod range;
mod repair;
mod replication;
mod store;
mod stored_copies;
mod temporary_copies;
mod transfer;

pub use archive::Archive;
pub use client::{fetch_repair_alarms, fetch_reports, fetch_result, find_responsive_node};
pub use copies::{count_missing_archive_copies, is_archive_replicated};
pub use early_parts::EarlyParts;
pub use export::{StoredVersion, StoredVersionQuery, fetch_first_page};
pub use handlers::register_query;
pub use history::{DiffQuery, FeedQuery, Verification, VerifyArchive, VersionListQuery};
pub use hour_changes::HourChange;
pub use hours::{HourQuery, ReportPage, VersionSelection};
pub use interface_counters::{CounterDocument, merge_counters, select_counters};
pub use links::{fetch_exporters, fetch_link_inputs, fetch_links, fetch_links_version};
pub use pending_changes::{PlanLateBatches, find_pending_times};
pub use plausibility::fetch_implausible_traffic;
pub use publish::PublicationDraft;
pub use query::{ArchiveQuery, StalledReadError};
pub use query_budget::{QueryBudget, QuerySize};
pub use store::format_file_name as format_publication_name;
pub use stored_copies::read_stored_publication;
pub use transfer::copy_publications;
