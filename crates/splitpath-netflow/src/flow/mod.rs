//! Exporter semantics: converts the information elements of flow records into runs of valid records, one per half.
//!
//! Messages of every version, and the rows of other collectors, all pass through here. Each rule is one pass over the
//! columns that it needs, so a template decides once per chunk which rules apply. See journal/design/columnar-decoder.md.

mod as_numbers;
mod columns;
mod converter;
mod export_delay;
mod keys;
mod lookups;
mod non_ip_frames;
mod reverse_times;
mod roles;
mod set;
mod times;

pub(crate) use columns::Scale;
pub(crate) use converter::{FlowConverter, FlowDestination, SetContext};
pub(crate) use export_delay::ExportDelayCheck;
pub(crate) use set::FlowSet;
