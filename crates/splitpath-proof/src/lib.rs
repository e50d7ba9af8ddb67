//! Decides which intervals the saved IPFIX and NetFlow messages prove complete. No I/O.
//!
//! A [`LinkProof`] takes a link's evidence and withdrawals in the order in which they were saved.
//! [`LinkProof::find_unproven`] is the coverage function.

mod amendment;
mod applied_settings;
mod compaction;
mod coverage;
mod doubts;
mod finding;
mod history;
mod kept_gaps;
mod link_export;
mod link_file;
mod link_proof;
mod matching;
mod profile_edit;
mod profile_file;
mod profile_keys;
mod proposal;
mod remedy;
mod run;
mod setting_changes;
#[cfg(test)]
mod tests;
mod transfer;
mod withdrawal;

pub use amendment::{Amendment, StreamPattern};
pub use applied_settings::{compare_mappings, select_relevant_inputs};
pub use compaction::MAX_RUN_COUNT;
pub use coverage::Conditions;
pub use finding::{Cause, Finding, Rule, unite_marks};
pub use history::RangeHistory;
pub use link_export::format_link_file;
pub use link_file::{LinkFileContext, LinkFileEffect, apply_link_file};
pub use link_proof::{BatchContext, LinkProof};
pub use profile_edit::{FileMode, apply_profile_file};
pub use profile_file::{format_profiles, has_enclosed_profile, parse_profiles};
pub use profile_keys::Setting;
pub use proposal::Proposal;
pub use remedy::UnprovenInput;
pub use setting_changes::{FileOrigin, ValueChange, list_value_changes};
pub use transfer::MovedEvidence;
