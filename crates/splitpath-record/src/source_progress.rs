//! How far a source has been read.

use crate::SourceQuality;
use bytes::Bytes;

/// The state of a source after a read.
#[derive(Clone, Debug, Default)]
pub struct SourceProgress {
    /// The number of records that this read pushed, before interval cuts.
    pub record_count: u64,
    /// The source has no more records with `start_ms` below this.
    pub watermark_ms: u64,
    /// Identifies the next unread record. Opaque to everything but the source.
    pub position: Bytes,
    /// The defects that this read found, and whose time is unknown. They get the time range of the batch's records.
    /// Those with a known time go to [`BatchBuilder::add_quality`] instead.
    pub quality: SourceQuality,
    /// The fraction of a finite source that has been read, from 0 to 1.
    pub completed_fraction: Option<f64>,
    /// An upper bound of the time since the input of this read arrived at a spool.
    pub input_age_ms: u64,
    /// The links that read this source's spool, or 0 without one.
    pub spool_link_count: u64,
    /// About the bytes of the spool that this read has passed, including the input of other links.
    pub spool_bytes: u64,
    /// The source has read all input so far, and must write it to its disk unless it is soon reported as saved.
    pub is_save_due: bool,
    /// The source cannot continue until everything that it has read is saved.
    pub is_awaiting_save: bool,
    /// This read has ended at the last input of an earlier process, some of whose records this source has pushed.
    pub is_at_restart: bool,
    pub is_finished: bool,
}
