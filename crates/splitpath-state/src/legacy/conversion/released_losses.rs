//! Converts the losses that an operator has released.

use crate::legacy::processing::ReleasedLossesV1;
use crate::processing::{ReleasedLosses, ReportedLoss, ReportedLosses};
use crate::streams::StreamsState;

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

/// The old notes name their taps only in their texts, and have marked no interval, so they are published again.
pub(super) fn convert_notes(old: &ReleasedLossesV1, streams: &StreamsState) -> ReportedLosses {
    let convert_note = |(time_ms, text)| ReportedLoss::from_legacy_note(time_ms, text, streams);
    let entries = Vec::from_iter(old.notes.iter().cloned().map(convert_note));
    ReportedLosses {
        published_count: entries.iter().take_while(|loss| loss.taps.is_empty()).count(),
        entries,
        ..ReportedLosses::default()
    }
}
