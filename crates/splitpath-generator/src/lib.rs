//! Seeded synthetic traffic with its ground truth.
//!
//! A connection is a pure function of the seed and its index. Any tap's records for any span of time can therefore be
//! generated alone, without state. The ground truth comes from the connections, not from the join or the classifier.

mod catalog;
mod connection;
mod export;
mod export_template;
mod late_source;
mod lateness;
mod live_rows;
mod load_curve;
mod population;
mod profiles;
mod random;
mod servers;
mod settings;
mod source;
mod topology;
mod trace;
mod trace_files;
mod trace_records;
mod truth;

pub use connection::CLIENT_PREFIXES;
pub use export::{EXPORT_TICK_MS, TraceExporter};
pub use export_template::LINK_INTERFACE;
pub use late_source::LateSource;
pub use lateness::{Lateness, LatenessModel};
pub use live_rows::LiveRows;
pub use settings::{ExporterStyle, TraceSettings};
pub use source::{GeneratorSource, TruthHandle};
pub use trace::Trace;
pub use trace_files::{FileFormat, TraceFiles, write_trace_files};
pub use truth::{GroundTruth, HourTruth, TruthCounters, compare_reports};
