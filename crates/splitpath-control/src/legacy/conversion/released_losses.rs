//! Converts the losses that an operator has released.

use crate::legacy::processing::ReleasedLossesV1;
use crate::state::processing::{ReleasedLosses, ReportedLoss, ReportedLosses};

impl From<ReleasedLossesV1> for ReleasedLosses {
    fn from(
        ReleasedLossesV1 {
            batches,
            unlabelled_times_ms,
            frozen_until_ms,
            ..
        }: ReleasedLossesV1,
    ) -> Self {
        Self {
            batches,
            unlabelled_times_ms,
            frozen_until_ms,
        }
    }
}

impl From<&ReleasedLossesV1> for ReportedLosses {
    fn from(old: &ReleasedLossesV1) -> Self {
        let entries = old.notes.iter().cloned().map(|(time_ms, text)| ReportedLoss {
            taps: Vec::new(),
            time_ms,
            text,
        });
        Self {
            entries: entries.collect(),
            archived_count: 0,
            published_count: old.notes.len(),
        }
    }
}
