//! The error of a record that cannot be decoded.

/// A unit of input that is not a valid record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{location}: {cause}")]
pub struct InvalidRecord {
    /// The line and column, or the byte offset in a binary format.
    pub location: String,
    pub cause: String,
    /// The number of bytes to skip to continue with the next unit.
    pub length: usize,
    /// The record's `bytes` value, if it is readable.
    pub byte_count: Option<u64>,
    /// The record's start and end, if either is readable.
    pub time_ms: Option<std::ops::Range<u64>>,
    /// The times in a unit that can be the remains of several records. It is marked at these, and as undated input.
    pub fragment_time_ms: Option<std::ops::Range<u64>>,
}
