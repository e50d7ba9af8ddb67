//! The settings of a log.

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// A segment is sealed once it has this size.
    pub segment_bytes: u64,
    /// Reads and writes of at least this size bypass the page cache.
    pub min_direct_io_bytes: u64,
}
