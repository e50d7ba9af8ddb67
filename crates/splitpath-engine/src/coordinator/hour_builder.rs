//! Turns the sums of an hour into the content of a version: its names, notes and marks. No I/O and no clock.

use super::derived_marks::{DerivedMarks, find_unsettled_hours};
use super::losses::HourLosses;
use super::sums::push_unique;
use splitpath_archive::Archive;
use splitpath_record::LinkSettings;
use splitpath_record::time::HOUR_MS;
use splitpath_report::HourContent;
use splitpath_state::ClusterState;
use splitpath_state::processing::LateBlocks;
use std::sync::Arc;

pub(super) const INCOMPLETE_NOTE: &str =
    "Late records in the covered batches may be missing from this version, and await a correction.";

/// All that a version of one hour depends on, beside its sums.
pub(super) struct HourInputs<'a> {
    state: &'a ClusterState,
    marks: &'a DerivedMarks,
    links: Arc<LinkSettings>,
    losses: HourLosses,
}

impl<'a> HourInputs<'a> {
    /// The catalog of `archive`, which is in memory, must have reached `state`.
    pub fn read(archive: &Archive, state: &'a ClusterState, marks: &'a DerivedMarks, hour_start_ms: u64) -> Self {
        Self {
            state,
            marks,
            links: archive.get_links(state),
            losses: HourLosses::new(archive, state, hour_start_ms),
        }
    }

    /// `counted` are the late blocks that this version is the first to count. A second call changes nothing.
    pub fn build_hour(&self, mut hour: HourContent, counted: &[LateBlocks]) -> HourContent {
        let (state, hour_start_ms) = (self.state, hour.hour_start_ms);
        let count_lacking =
            |late: &mut dyn Iterator<Item = &LateBlocks>| late.filter(|late| may_lack_blocks(&hour, late)).count();
        let is_incomplete =
            count_lacking(&mut state.processing.list_uncounted_blocks()) > count_lacking(&mut counted.iter());
        hour.notes.retain(|note| note != INCOMPLETE_NOTE);
        hour.notes.extend(is_incomplete.then(|| INCOMPLETE_NOTE.to_owned()));
        let taps = &state.streams.taps;
        for note in taps.values().flat_map(|tap| tap.list_hour_notes(hour_start_ms)) {
            push_unique(&mut hour.notes, &note);
        }
        self.losses.mark_hour(state, &mut hour);
        (self.marks).update_hour(&mut hour, |tap| {
            find_unsettled_hours(state, tap, counted).contains(hour_start_ms)
        });
        super::withdrawal::add_withdrawal_notes(state, &mut hour);
        hour.tap_names = taps.iter().map(|(&tap_id, tap)| (tap_id, tap.name.clone())).collect();
        hour.update_plausibility_notes(&self.links);
        hour
    }
}

/// Whether `hour` covers a batch of `late` that may have records of it.
fn may_lack_blocks(hour: &HourContent, late: &LateBlocks) -> bool {
    let first_sequence = late.blocks.sequences.get_bounds().start;
    late.slices_ms.start < hour.hour_start_ms + HOUR_MS
        && hour.hour_start_ms < late.slices_ms.end
        && hour
            .batches
            .iter()
            .any(|range| range.stream == late.blocks.stream && first_sequence < range.sequences.end)
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::time::{INTERVAL_MS, SLICE_MS};
    use splitpath_state::processing::testing::{STREAM, StateFixture};

    /// Returns the indexes of the marked intervals, after a version with the proof's marks in `marked_indexes`.
    fn rebuild_hour(
        hour: &mut HourContent,
        state: &ClusterState,
        marked_indexes: std::ops::Range<u64>,
        counted: &[LateBlocks],
    ) -> Vec<u64> {
        let times_ms = marked_indexes.start * INTERVAL_MS..marked_indexes.end * INTERVAL_MS;
        let marks = DerivedMarks {
            times_ms: [(STREAM.tap, times_ms.into())].into(),
            ..DerivedMarks::default()
        };
        let inputs = HourInputs {
            state,
            marks: &marks,
            links: Arc::default(),
            losses: HourLosses::default(),
        };
        *hour = inputs.build_hour(hour.clone(), counted);
        Vec::from_iter(
            hour.derived_marks
                .iter()
                .map(|(interval, _)| interval.start_ms() / INTERVAL_MS),
        )
    }

    #[test]
    fn only_intervals_with_records_are_marked_and_only_the_version_with_the_late_records_lifts_marks() {
        let mut fixture = StateFixture::with_hours(1);
        let mut hour = HourContent::new(0);
        for index in [0, 1, 3] {
            hour.add_tap_counters(index * INTERVAL_MS, STREAM.tap, Default::default());
        }
        assert_eq!(rebuild_hour(&mut hour, &fixture.state, 1..12, &[]), [1, 3]);
        fixture.add_late_slice(SLICE_MS);
        let state = &fixture.state;
        assert_eq!(rebuild_hour(&mut hour, state, 0..1, &[]), [0, 1, 3]);
        assert_eq!(rebuild_hour(&mut hour, state, 0..1, &state.processing.late_blocks), [0]);
    }
}
