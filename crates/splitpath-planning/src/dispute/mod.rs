//! Compares a peer's samples with ours, and attributes the difference of the billable rates to its causes.

mod analysis;
mod columns;
mod fit;
mod import;
mod numbers;
mod query;
mod table;
mod times;

pub use analysis::{DifferenceCause, DifferingRange, Dispute, DisputeCause, DisputeSample, SampleAgreement};
pub use columns::{ImportOptions, SampleUnit};
pub use import::{PeerSamples, import_samples};
pub use query::{DisputeOptions, DisputeQuery};
pub use table::MAX_SAMPLE_FILE_BYTES;
