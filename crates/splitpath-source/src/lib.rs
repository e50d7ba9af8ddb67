//! Readers of flow record files.
//!
//! A `Decoder` turns bytes into records and does no I/O. `FileSource` runs decoders over files, and adds exact
//! watermarks and a position from which it resumes.

mod decoder;
mod defects;
mod detection;
mod file_series;
mod file_source;
mod files;
mod input;
mod invalid_record;
mod ipfix_file;
mod link_decoder;
pub mod live;
mod position_encoding;
mod record_file;
mod scan_output;
mod shared_position;
mod shared_source;
mod sink;
mod start_index;

mod tally;
pub mod testing;
mod text;
mod trace;
mod unsupported_format;

pub use decoder::{DecodeOptions, DecodeResult, Decoder, MAX_UNIT_BYTES};
pub use defects::Defects;
pub use detection::create_decoder;
pub use file_series::{FlowHistory, read_continuing_records, read_file_records};
pub use file_source::FileSource;
pub use files::FileOptions;
pub use invalid_record::InvalidRecord;
pub use scan_output::ScanOutput;
pub use shared_position::SourceKind;
pub use shared_source::SharedPositionSource;
pub use sink::RecordSink;
pub use splitpath_netflow::SubscriberPrefixes;
pub use text::parse_time;
pub use trace::{TraceWriter, encode_trace_record};
