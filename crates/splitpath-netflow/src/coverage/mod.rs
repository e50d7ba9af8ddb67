//! Finds the traffic that a link lacks although no sequence number shows a loss.

mod file_numbers;
mod file_rows;
mod findings;
mod inherited_faults;
mod mark_set;
mod missing_directions;
mod monitor;
mod options;
mod record_spans;
mod row_files;
mod row_gaps;
mod stored_names;
mod withdrawn_silences;

pub use file_rows::FileRows;
pub use findings::CoverageFindings;
pub(crate) use findings::DomainTraffic;
pub use monitor::CoverageMonitor;
pub use options::CoverageOptions;
pub use row_files::{LinkHistory, RowFiles};
pub use stored_names::StoredName;
