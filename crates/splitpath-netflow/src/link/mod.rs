//! `--interface`: selects the records of one link from an export of many interfaces, and gives them a direction.

mod activity;
mod class_merge;
mod class_samples;
mod copy_filter;
mod divider;
mod equal_records;
mod evidence;
mod exporter_scope;
mod findings;
mod held_copies;
mod mapping;
mod meter_choice;
mod meter_history;
mod meter_schedule;
mod missing_files;
mod pair_state;
mod record_signature;
mod routes;
pub(crate) mod row_group;
mod row_store;
mod selector;
mod subscriber_prefixes;

pub use copy_filter::CountedPoints;
pub use divider::{DividedRows, RunDivider};
pub use exporter_scope::{ExporterScope, LastRanges, ScopeFilter};
pub use findings::LinkFindings;
pub use mapping::{InterfaceMapping, LinkOptions};
pub use selector::LinkSelector;
pub use subscriber_prefixes::SubscriberPrefixes;
