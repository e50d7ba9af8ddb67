//! Adapts the evidence of messages to what the comparison has found about their records.

use splitpath_record::{CoverageEvidence, SequenceSet};

/// How the records of some messages relate to the saved ones.
#[derive(Clone, Copy, Default)]
pub(super) struct Novelty {
    pub has_saved_pieces: bool,
    pub has_new_pieces: bool,
}

impl Novelty {
    /// `changed_ms` is the time whose records were withdrawn or lost, so that their messages can return as new ones.
    pub fn apply_to(self, evidence: &mut CoverageEvidence, changed_ms: &SequenceSet) {
        for range in &mut evidence.ranges {
            range.has_saved_records |= self.has_saved_pieces;
            range.is_resent = self.has_saved_pieces
                || !changed_ms.is_empty()
                    && (range.record_time_ms.clone()).is_some_and(|time_ms| !changed_ms.is_disjoint(&time_ms.into()));
        }
        // The saved records have the assumptions of their own decoder.
        if self.has_saved_pieces && !self.has_new_pieces {
            evidence.assumptions.clear();
        }
    }
}
