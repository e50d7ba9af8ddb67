//! Lists the deltas that can overlap the time of a record which the decoder has not read.
//!
//! Such a delta looks like a running total that includes the bytes of that record. A batch does not tell the two apart.

use super::extend_range;
use crate::continuation::MAX_ACTIVE_TIMEOUT_MS;
use splitpath_record::Record;
use std::ops::Range;

/// Of further deltas, only the bounds of their ends are kept.
const MAX_LISTED_COUNT: usize = 4096;

#[derive(Clone, Default)]
pub(crate) struct UnlinkedDeltas {
    ends_ms: Vec<u64>,
    overflow_ms: Option<Range<u64>>,
    latest_end_ms: u64,
}

impl UnlinkedDeltas {
    #[inline]
    pub fn add_record(&mut self, &Record { end_ms, .. }: &Record) {
        if end_ms > self.latest_end_ms + MAX_ACTIVE_TIMEOUT_MS {
            *self = Self::default();
        }
        self.latest_end_ms = self.latest_end_ms.max(end_ms);
        match self.ends_ms.len() < MAX_LISTED_COUNT {
            true => self.ends_ms.push(end_ms),
            false => extend_range(&mut self.overflow_ms, end_ms..end_ms + 1),
        }
    }

    pub fn iter_ends_ms(&self) -> impl Iterator<Item = Range<u64>> {
        (self.ends_ms.iter().map(|&end_ms| end_ms..end_ms + 1)).chain(self.overflow_ms.clone())
    }
}
