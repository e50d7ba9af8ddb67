//! Exact totals, report versions and their output formats. This crate has no I/O and reads no clock.
//!
//! Owners produce [`Totals`]. The totals of a closed hour and the taps' own counters form an [`HourContent`], which is
//! checked and then encoded as an immutable [`ReportVersion`]. Readers get an [`HourReport`], or a report over a
//! [`range`] of hours.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod cell;
mod codec;
mod content;
mod counter_check;
mod counter_comparison;
mod counters;
mod ended;
mod formats;
mod header;
mod history;
mod hour_report;
mod legacy;
mod link_overview;
pub mod output;
mod parallel;
mod parts;
mod plausibility;
pub mod provisional;
pub mod range;
mod rollup;
mod run;
mod sparse;
mod table;
pub mod testing;
mod totals;
mod units;
mod version;

pub use cell::{CellKey, ClassId, ClassName, FlowOutcome, Interval, OutcomeKey};
pub use codec::{DecodeError, Versioned, decode_body, decode_concatenated, decode_versioned, encode_versioned};
pub use content::{BatchRange, CheckError, HourContent};
pub use counter_check::{CounterCheck, CounterChecks, LinkCounters};
pub use counter_comparison::{ComparisonSettings, CounterComparison};
pub use counters::Counters;
pub use ended::EndedIntervals;
pub use header::{Section, SectionKind, VersionHeader};
pub use history::{Change, HourDiff, VersionFeed, VersionInfo};
pub use hour_report::{CoveredBatches, HourReport, LabelRow, OutcomeBytes, TapRow};
pub use legacy::take_legacy_header;
pub use link_overview::{DateParameters, DatedLinkSetting, EffectivePeriod, LinkOverview, LinkSettingKind};
pub use parallel::{get_pool_thread_count, map_in_parallel};
pub use parts::{Addend, encode_addend, sum_parts};
pub use plausibility::{ImplausibleTraffic, PlausibilityCheck};
pub use rollup::{ClassDetail, Dimensions};
pub use sparse::{PublishedNetworks, SparseDimension, SparseTable, UNKNOWN_VALUE, UNLISTED_VALUE, read_sparse_table};
pub use totals::{MAX_CELL_BYTES, Totals};
pub use version::{ReportVersion, SectionReader};
