//! Records the data that the cluster has lost in the hours that lack it.

use super::Coordinator;
use super::sums::push_unique;
use anyhow::Result;
use splitpath_archive::Archive;
use splitpath_record::TapId;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down};
use splitpath_report::{HourContent, Interval};
use splitpath_state::processing::{InputCounters, ProcessingCommand};
use splitpath_state::{ClusterState, Command};
use std::collections::BTreeSet;

/// What the reported losses add to one hour.
#[derive(Default, PartialEq)]
pub(super) struct HourLosses {
    notes: Vec<String>,
    /// The notes of the losses whose marks in this hour are all lifted.
    lifted_notes: Vec<String>,
    /// The start and the tap of each marked interval.
    marks: BTreeSet<(u64, TapId)>,
}

impl HourLosses {
    pub fn new(archive: &Archive, state: &ClusterState, hour_start_ms: u64) -> Self {
        let mut losses = Self::default();
        let hour_end_ms = hour_start_ms + HOUR_MS;
        let selected = archive.select_losses(state, |loss| {
            loss.time_ms.start < hour_end_ms && hour_start_ms < loss.time_ms.end
        });
        for (index, loss) in selected {
            let time_ms =
                align_down(loss.time_ms.start, INTERVAL_MS).max(hour_start_ms)..loss.time_ms.end.min(hour_end_ms);
            let mut marks = Vec::new();
            for &tap in &loss.taps {
                let lifted_ms = state.processing.get_lifted_ms(index, tap);
                let starts_ms = time_ms.clone().step_by(INTERVAL_MS as usize);
                marks.extend(
                    starts_ms.filter_map(|start_ms| (!lifted_ms.contains(start_ms)).then_some((start_ms, tap))),
                );
            }
            if loss.taps.is_empty() || !marks.is_empty() {
                push_unique(&mut losses.notes, &loss.format_note());
            } else {
                losses.lifted_notes.push(loss.format_note());
            }
            losses.marks.extend(marks);
        }
        losses
    }

    /// Removes from `hour` the marks that `remaining` lacks. The taps' own marks in `kept` stay.
    pub fn remove_lifted(&self, remaining: &Self, kept: &InputCounters, hour: &mut HourContent) {
        for &(interval_ms, tap) in self.marks.difference(&remaining.marks) {
            let key = (Interval::from_time_ms(interval_ms), tap);
            let mut quality = hour.source_quality.remove(&key).unwrap_or_default();
            let kept_quality = kept.quality.get(&(interval_ms, tap));
            quality.loss_marks = kept_quality.map_or(0, |kept| kept.without_retractions().loss_marks);
            (hour.source_quality).extend((quality != Default::default()).then_some((key, quality)));
        }
    }

    /// Adds the notes to `hour`, and marks its intervals. A second call changes nothing.
    pub fn mark_hour(&self, state: &ClusterState, hour: &mut HourContent) {
        for time_ms in &state.processing.released.unlabelled_times_ms {
            hour.add_unlabelled_traffic(time_ms, splitpath_classify::ONE_SIDED_LABEL);
        }
        let HourLosses {
            notes,
            lifted_notes,
            marks,
        } = self;
        hour.notes
            .retain(|note| notes.contains(note) || !lifted_notes.contains(note));
        notes.iter().for_each(|note| push_unique(&mut hour.notes, note));
        for &(interval_ms, tap) in marks {
            let quality = hour
                .source_quality
                .entry((Interval::from_time_ms(interval_ms), tap))
                .or_default();
            quality.loss_marks = quality.without_retractions().loss_marks.max(1);
            hour.tap_names
                .entry(tap)
                .or_insert_with(|| state.streams.taps[&tap].name.clone());
        }
    }
}

impl Coordinator {
    /// Gives a new version to each published hour that lacks late records or new labels because of a loss.
    pub(super) async fn publish_losses(&self) {
        let mut states = self.services.control.subscribe();
        while states
            .wait_for(|state| !state.processing.losses.list_unpublished().is_empty())
            .await
            .is_ok()
        {
            self.services
                .retry_until_success("publishing a loss".to_owned(), || self.mark_published_hours())
                .await;
        }
    }

    async fn mark_published_hours(&self) -> Result<()> {
        let mut progress = (0, 0);
        while let Some(next) = self.mark_next_hours(progress).await? {
            progress = next;
        }
        Ok(())
    }

    /// The hours before `from_ms` have the first `marked_count` losses. Returns both values anew, unless all hours have all.
    async fn mark_next_hours(&self, (marked_count, from_ms): (usize, u64)) -> Result<Option<(usize, u64)>> {
        let (_hours_guard, publication_guard) = self.lock_published_hours().await;
        let state = self.services.control.get_state();
        let archive = &self.services.archive;
        let losses = &state.processing.losses;
        let published_ms = 0..state.archive.published_until_ms;
        let mut draft = archive.begin_publication(&state, "data loss", published_ms.end).await?;
        let mut hours_ms = BTreeSet::new();
        for loss in losses.list_unpublished() {
            hours_ms.extend(
                archive
                    .list_stored_hours(align_down(loss.time_ms.start, HOUR_MS)..loss.time_ms.end)
                    .await?,
            );
            hours_ms.extend(loss.list_noted_hours(&published_ms).filter(|_| !loss.taps.is_empty()));
        }
        let entry_count = losses.archived_count + losses.entries.len();
        let from_ms = if marked_count == entry_count { from_ms } else { 0 };
        for (index, &hour_start_ms) in hours_ms.range(from_ms..).enumerate() {
            if index > 0 && publication_guard.must_release() {
                let command = Command::Archive(draft.finish().await?);
                self.services.control.propose(command).await?;
                return Ok(Some((entry_count, hour_start_ms)));
            }
            if let Some(mut hour) = archive.read_latest_content(hour_start_ms).await? {
                HourLosses::new(archive, &state, hour_start_ms).mark_hour(&state, &mut hour);
                draft.add_noted_hour(hour).await?;
            }
        }
        let publication = draft.finish().await?;
        let command = ProcessingCommand::PublishLosses {
            entry_count,
            publication,
        };
        self.services.propose_command(command).await??;
        Ok(None)
    }
}
