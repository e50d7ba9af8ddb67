//! Records the losses that reports must state, and publishes their notes.

use super::reported_losses::ReportedLoss;
use crate::archive::ArchiveCommand;
use crate::effect::Effect;
use crate::{ClusterState, Rejection};
use splitpath_record::time::{DAY_MS, format_time};
use splitpath_record::{SequenceSet, StreamId, TapId};

/// How long before the creation of the cluster the on-time records of a live tap can start.
const MAX_EXPORT_DELAY_MS: u64 = DAY_MS;

pub(super) fn report_loss(state: &mut ClusterState, loss: ReportedLoss) {
    let moved = super::moves::list_moved_losses(state, &loss);
    [loss].into_iter().chain(moved).for_each(|loss| add_loss(state, loss));
}

fn add_loss(state: &mut ClusterState, loss: ReportedLoss) {
    let processing = &mut state.processing;
    let equal_index = processing.losses.entries.iter().rposition(|entry| *entry == loss);
    let is_reported = equal_index.is_some_and(|index| {
        let loss_index = processing.losses.archived_count + index;
        (loss.taps.iter()).all(|&tap| processing.get_lifted_ms(loss_index, tap).is_empty())
    });
    if !loss.time_ms.is_empty() && !is_reported {
        processing.losses.entries.push(loss);
        // Rejects the publications that were prepared without the note.
        processing.sums_version += 1;
    }
}

/// Returns the event time before which `tap` has no on-time record beyond the batches that the control state knows.
pub fn get_known_watermark_ms(state: &ClusterState, tap: TapId) -> u64 {
    let registration = &state.streams.taps[&tap];
    let watermarks_ms = state
        .streams
        .list_streams(tap)
        .map(|(_, stream)| stream.saved_prefix.watermark_ms);
    let watermark_ms = watermarks_ms.fold(registration.last_seal.watermark_ms, u64::max);
    let awaited_from_ms = match Effect::RetirementSchedules.applies_at(state.cluster_version) {
        true => registration.get_awaited_from_ms(watermark_ms),
        false => (registration.changes.last()).map(|change| change.time_ms.max(watermark_ms)),
    };
    let mut ready_until_ms = state.processing.live.ready_until_ms;
    if ready_until_ms <= registration.ready_at_activation_ms {
        ready_until_ms = ready_until_ms.min(awaited_from_ms.unwrap_or(u64::MAX));
    }
    let ready_until_ms = ready_until_ms.min(registration.get_retirement_ms().unwrap_or(u64::MAX));
    awaited_from_ms
        .filter(|_| registration.get_retirement_ms().is_none())
        .unwrap_or(watermark_ms)
        .max(ready_until_ms)
}

/// Reports that `tap` may have saved records up to `end_ms` in batches that the control state does not know.
/// `late_from_ms` is that of its live stream.
pub(crate) fn report_unknown_batches(
    state: &mut ClusterState,
    tap: TapId,
    late_from_ms: Option<u64>,
    end_ms: u64,
    text: &str,
) {
    let loss = ReportedLoss {
        taps: vec![tap],
        time_ms: get_known_watermark_ms(state, tap).min(late_from_ms.unwrap_or(u64::MAX))..end_ms,
        text: text.to_owned(),
    };
    report_lost_records(state, loss, 0);
}

/// Like [`report_loss`], but if the start is unknown, the hours from `min_start_ms` on that probably had records
/// still get a version.
pub(crate) fn report_lost_records(state: &mut ClusterState, mut loss: ReportedLoss, min_start_ms: u64) {
    if loss.time_ms.start == 0 {
        // Until the log expires, the floor has the time of the cluster's creation.
        let floor_wall_time_ms = state.processing.live.get_floor().1.wall_time_ms;
        let start_ms = floor_wall_time_ms
            .saturating_sub(MAX_EXPORT_DELAY_MS)
            .max(min_start_ms)
            .min(loss.time_ms.end);
        report_loss(
            state,
            ReportedLoss {
                time_ms: 0..start_ms,
                ..loss.clone()
            },
        );
        loss.time_ms.start = start_ms;
    }
    report_loss(state, loss);
}

impl ClusterState {
    /// Reports again, with their taps, the losses of 0.1.0 that an earlier release has converted to notes without marks.
    pub(crate) fn report_legacy_losses(&mut self) {
        for ReportedLoss { taps, time_ms, text } in self.processing.losses.entries.clone() {
            let loss = ReportedLoss::from_legacy_note(time_ms, text, &self.streams);
            if taps.is_empty() && !loss.taps.is_empty() {
                report_loss(self, loss);
            }
        }
    }

    /// Reports that both copies of the last batches of the live `stream` may be lost, with marks in `marked_ms`.
    pub(crate) fn report_lost_end(
        &mut self,
        stream: StreamId,
        late_from_ms: Option<u64>,
        marked_ms: &SequenceSet,
        wall_time_ms: u64,
    ) {
        let tap = stream.tap;
        let name = &self.streams.taps[&tap].name;
        let text = format!(
            "the last batches that tap {name:?} saved before {} were lost with their nodes",
            format_time(wall_time_ms)
        );
        // A second report of a restore's loss would mark the time again that was withdrawn and sent since.
        let restored_at_ms = self.restores.find_marked_until_ms(stream.epoch);
        if restored_at_ms.is_none() {
            report_unknown_batches(self, tap, late_from_ms, wall_time_ms, &text);
        }
        let later_ms = restored_at_ms.map(|time_ms| time_ms.max(get_known_watermark_ms(self, tap))..wall_time_ms);
        for time_ms in marked_ms.ranges().iter().cloned().chain(later_ms) {
            report_loss(
                self,
                ReportedLoss {
                    taps: vec![tap],
                    time_ms,
                    text: text.clone(),
                },
            );
        }
    }
}

pub(super) fn publish_notes(
    state: &mut ClusterState,
    entry_count: usize,
    publication: ArchiveCommand,
) -> Result<(), Rejection> {
    super::publishing::check_archive(state, &publication)?;
    let losses = &mut state.processing.losses;
    losses.published_count = entry_count
        .saturating_sub(losses.archived_count)
        .clamp(losses.published_count, losses.entries.len());
    state.archive.apply_command(publication)
}
