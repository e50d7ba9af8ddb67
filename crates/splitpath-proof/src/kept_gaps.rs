//! Keeps the marks of a gap whose earlier side a withdrawal or a move removes, or pairs with another router's run.

use crate::doubts::align_to_intervals;
use crate::matching::{Matching, Succession};
use crate::run::{Ending, MAX_COMPARABLE_COUNT, MAX_INITIAL_NUMBER, Run};
use crate::{Cause, LinkProof};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{LinkExporters, SequenceSet};

/// The cause of a doubt whose time is marked only up to a run that starts in it, and follows no other.
///
/// The gap's messages join that run, so they lift the marks. Release 0.5.0 takes such a doubt as a permanent mark.
pub(crate) const KEPT_GAP: Cause = Cause::LateStart;

impl LinkProof {
    /// Returns the runs before and after each gap. Numbers that go back without a restart are another router's.
    pub(crate) fn list_gaps(&self) -> Vec<[Run; 2]> {
        let exporters = LinkExporters::default();
        let matching = Matching::new(&self.runs, &exporters, true);
        let gaps = matching.pairs.iter().filter(|pair| pair.2 == Succession::Gap);
        let gaps = gaps.map(|&(end, start, _)| [end, start].map(|index| matching.runs[index].clone()));
        let is_one_router = |[end, start]: &[Run; 2]| {
            let missing_count = start.first_number.wrapping_sub(end.get_next_number());
            u64::from(missing_count) < MAX_COMPARABLE_COUNT || start.first_number <= MAX_INITIAL_NUMBER
        };
        (gaps
            .filter(|[end, _]| end.ending != Ending::Retired)
            .filter(is_one_router))
        .collect()
    }

    /// Keeps the marks of each of the earlier `gaps` whose later run now follows no other, except in `withdrawn_ms`.
    pub(crate) fn keep_gap_marks(&mut self, gaps: Vec<[Run; 2]>, withdrawn_ms: &SequenceSet) {
        let exporters = LinkExporters::default();
        let matching = Matching::new(&self.runs, &exporters, true);
        let get_start = |run: &Run| (run.stream, run.first_ms, run.first_number);
        for [end, start] in gaps {
            let mut runs = matching.runs.iter().zip(&matching.has_predecessor);
            if runs.any(|(run, has_predecessor)| !has_predecessor && get_start(run) == get_start(&start)) {
                // The start of `end` follows no other run either.
                let start_ms =
                    (end.last_ms.saturating_sub(end.max_age_ms)).max((end.first_ms + 1).next_multiple_of(INTERVAL_MS));
                let marks_ms = align_to_intervals(start_ms..start.first_ms + 1).difference(withdrawn_ms);
                self.doubts.add_marks(start.stream, KEPT_GAP, &marks_ms);
                // A retirement explains the gap only if it lies between these messages. Leaving out the last
                // millisecond keeps the gaps around a single message apart.
                let doubt = self.doubts.0.entry((start.stream, KEPT_GAP)).or_default();
                doubt
                    .export_time_ms
                    .insert_range(end.last_ms..start.first_ms.saturating_sub(1));
            }
        }
    }
}
