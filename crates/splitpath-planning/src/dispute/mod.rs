//! Compares a peer's samples with ours, and attributes the difference of the billable rates to its causes.

mod analysis;
mod columns;
mod counters;
mod fit;
mod import;
mod numbers;
mod query;
mod readings;
mod table;
mod times;
mod units;
mod workbook;

pub use analysis::{DifferenceCause, DifferingRange, Dispute, DisputeCause, DisputeSample, SampleAgreement};
pub use columns::ImportOptions;
pub use import::{ImportedSamples, PeerSamples, import_samples};
pub use query::{DisputeOptions, DisputeQuery};
pub use table::MAX_SAMPLE_FILE_BYTES;
pub use units::SampleUnit;
