//! The text formats. Each splits its input into `Fields`, which one `RecordParser` validates and normalises.
//!
//! Every value parser has a branch-free path for the usual spelling and a general path for all others.

mod address;
mod column;
mod csv;
mod csv_header;
mod csv_row;
mod field;
mod integer;
mod json;
mod json_object;
mod nfdump;
mod nfdump_times;
mod nfdump_vlans;
mod record_parser;
mod row_limit;
mod time;
mod vector;

pub(crate) use csv::CsvDecoder;
pub(crate) use json::{JsonDecoder, is_unfinished_object};
pub(crate) use row_limit::RowLimiter;
pub use time::parse_time;
