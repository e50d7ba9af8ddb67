//! The interface to the storage of spilled data, and the checksums that protect that data.

use crate::JoinError;
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// A store keeps the two apart, so that long-lived content does not retain the space of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpillLifetime {
    Long,
    Short,
}

/// Holds content for one process. Nothing in it need survive a crash, because a joiner's state can be recomputed.
pub trait SpillStore: Send + Sync {
    /// Returns `None` if the store cannot take `content` now.
    fn write_buffer(&self, content: &[u8], lifetime: SpillLifetime) -> Option<Arc<dyn SpillBuffer>>;
}

/// The content of one write, which is freed when this is dropped.
pub trait SpillBuffer: Send + Sync {
    /// Returns the bytes at `range`, or the cause of the failure.
    fn read_range(&self, range: Range<usize>) -> Result<Vec<u8>, String>;
    /// Notes that a read has returned other bytes than were written.
    fn report_corruption(&self);
}

/// The unit in which a buffer is read.
#[derive(Clone)]
pub(crate) struct Extent {
    buffer: Arc<dyn SpillBuffer>,
    range: Range<u32>,
    checksum: u64,
}

impl Extent {
    /// Writes `content` as one buffer. Returns an extent for each of the consecutive `lengths`.
    pub fn write_extents(
        store: &dyn SpillStore,
        content: &[u8],
        lengths: impl IntoIterator<Item = usize>,
        lifetime: SpillLifetime,
    ) -> Option<Vec<Self>> {
        u32::try_from(content.len()).ok()?;
        let buffer = store.write_buffer(content, lifetime)?;
        let mut end = 0;
        let extents = lengths.into_iter().map(|length| {
            end += length;
            Self {
                buffer: buffer.clone(),
                range: (end - length) as u32..end as u32,
                checksum: xxh3_64(&content[end - length..end]),
            }
        });
        Some(extents.collect())
    }

    pub fn get_length(&self) -> usize {
        self.range.len()
    }

    pub fn read_content(&self) -> Result<Vec<u8>, JoinError> {
        let range = self.range.start as usize..self.range.end as usize;
        let content = self.buffer.read_range(range).map_err(JoinError::UnreadableSpill)?;
        if xxh3_64(&content) != self.checksum {
            self.buffer.report_corruption();
            return Err(JoinError::UnreadableSpill(
                "an extent does not match its checksum".into(),
            ));
        }
        Ok(content)
    }
}
