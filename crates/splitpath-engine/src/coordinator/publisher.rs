//! Sums the commits of complete spans, and publishes the hours that they close.

use super::Coordinator;
use super::derived_marks::{DerivedMarks, find_unsettled_hours};
use super::losses::mark_losses;
use super::open_sums::OpenSums;
use super::reduction::sum_totals;
use super::replayed_hours::keep_expired_records;
use super::sums::{HourSums, SUM_WORK_CLASS, push_unique};
use crate::services::{Retry, Services, log_durations};
use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::try_join;
use splitpath_archive::Archive;
use splitpath_state::ArchiveCommand;

use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_report::HourContent;
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    BlobPurpose, LateBlocks, NEIGHBOUR_NOTE, Revision, Span, Track, TrackChange, find_hour_awaiting_withdrawal,
    find_publishable_hours, get_closed_until_ms,
};
use std::ops::Range;
use tokio::time::Instant;

/// Bounds the size of a publication after a long loss.
const MAX_NOTED_HOUR_COUNT: usize = 31 * 24;
pub(super) const INCOMPLETE_NOTE: &str =
    "Late records in the covered batches may be missing from this version, and await a correction.";
const CLOSING_REASON: &str = "hour closed";

impl Coordinator {
    pub(super) async fn publish_track(&self, revision: Revision) {
        let mut states = self.services.control.subscribe();
        let mut retry = Retry::new(&self.services, format!("publishing revision {revision}"));
        let mut open_sums = OpenSums::default();
        loop {
            states.mark_unchanged();
            let is_successful = retry
                .check_result(self.advance_publication(revision, &mut open_sums).await)
                .await
                .is_some();
            if is_successful && states.changed().await.is_err() {
                return;
            }
        }
    }

    /// Proposes the next publication or sum of `revision`, if one is possible.
    async fn advance_publication(&self, revision: Revision, open_sums: &mut OpenSums) -> Result<()> {
        let _publication_guard = self.publication_lock.lock().await;
        let state = self.services.control.get_state();
        let track = state
            .processing
            .find_track(revision)
            .context("the revision has been replaced")?;
        let withheld_from_ms = find_hour_awaiting_withdrawal(&state).unwrap_or(u64::MAX);
        if let Some(hours_ms) = find_publishable_hours(&state).filter(|hours_ms| hours_ms.start < withheld_from_ms) {
            let hours_ms = hours_ms.start..hours_ms.end.min(withheld_from_ms);
            self.publish_hours(&state, hours_ms).await?;
        } else if let Some(span) = track.spans.front().filter(|span| span.totals.is_complete()) {
            self.sum_span(&state, track, span, open_sums).await?;
        }
        Ok(())
    }

    async fn sum_span(&self, state: &ClusterState, track: &Track, span: &Span, open_sums: &mut OpenSums) -> Result<()> {
        let services = &*self.services;
        let started_at = Instant::now();
        let blobs = span.totals.parts.iter().map(|part| part.blob.clone()).collect();
        let (totals, mut sums) = try_join(
            sum_totals(services, blobs),
            std::mem::take(open_sums).update_to(services, &track.open_hours),
        )
        .await?;
        let reduced_at = Instant::now();
        sums.recent.add_counters(&span.counters);
        super::legacy_defects::mark_intervals_before_floor(state, &span.counters, &mut sums.recent);
        let add_totals = move || {
            sums.recent.add_totals(&totals);
            sums
        };
        let mut sums = services.environment.run_blocking(SUM_WORK_CLASS, add_totals).await;
        let first_open_ms = get_closed_until_ms(span.time_ms.start, &state.settings.join);
        ensure!(
            sums.recent.0.range(..first_open_ms).next().is_none(),
            "a commit changes an hour before {}",
            format_time(first_open_ms)
        );
        // The rules of the span's steps are out of date if a reclassification was published since they were planned.
        sums.recent
            .set_rules(&state.processing.rules.applied, &state.settings.join);
        span.position
            .iter()
            .for_each(|(&stream, position)| sums.recent.add_batches(stream, position.batch_count));
        let purpose = BlobPurpose {
            revision: track.revision,
            time_ms: span.time_ms.end,
        };
        // The publication is built and copied while the sums are stored. If it fails, it is built again from those.
        let closing =
            find_closing_hours(state, span).map(|hours_ms| (sums.read_hours(services, hours_ms.end), hours_ms));
        let prepare_publication = async {
            let (closed_sums, hours_ms) = closing?;
            let marks = self.save_proofs(Default::default()).await;
            let mut draft = services
                .archive
                .begin_publication(state, CLOSING_REASON, hours_ms.end)
                .await
                .ok()?;
            let hours = complete_hours(services, state, &marks, closed_sums.await.ok()?, hours_ms)
                .await
                .ok()?;
            draft.add_hours(hours).await.ok()?;
            let built_at = Instant::now();
            Some((draft.finish().await.ok()?, built_at))
        };
        let commit_sum = async {
            let sum;
            (sum, *open_sums) = sums.store_span(services, purpose, &state.settings.join).await?;
            let stored_at = Instant::now();
            let change = TrackChange::Sum {
                sum,
                sums_version: state.processing.sums_version,
            };
            services.change_track(track.revision, change).await??;
            let reduce = reduced_at - started_at;
            let store = stored_at - reduced_at;
            let commit = stored_at.elapsed();
            log_durations!(services, span.time_ms, ?reduce, ?store, ?commit, "summed a span");
            anyhow::Ok(())
        };
        let ((), prepared) = try_join(commit_sum, prepare_publication.map(Ok)).await?;
        match prepared {
            Some((publication, built_at)) => {
                self.commit_publication(state, publication, CLOSING_REASON, reduced_at..built_at)
                    .await
            }
            None => Ok(()),
        }
    }

    async fn publish_hours(&self, state: &ClusterState, mut hours_ms: Range<u64>) -> Result<()> {
        let started_at = Instant::now();
        let marks = self.save_proofs(Default::default()).await;
        let processing = &state.processing;
        let excess_ms = processing
            .losses
            .list_noted_hours(&hours_ms)
            .into_iter()
            .nth(MAX_NOTED_HOUR_COUNT);
        hours_ms.end = excess_ms
            .filter(|_| processing.republished_from_ms.is_none())
            .unwrap_or(hours_ms.end);
        let reason = if processing.republished_from_ms.is_some() {
            "corrections pending at the upgrade"
        } else {
            CLOSING_REASON
        };
        let mut draft = self
            .services
            .archive
            .begin_publication(state, reason, hours_ms.end)
            .await?;
        for hours_ms in divide_hours(&processing.live, hours_ms.clone()) {
            draft
                .add_hours(load_closed_hours(&self.services, state, &marks, hours_ms).await?)
                .await?;
        }
        let built_at = Instant::now();
        self.commit_publication(state, draft.finish().await?, reason, started_at..built_at)
            .await
    }

    /// `publication` was built from `state` during `build_time`.
    async fn commit_publication(
        &self,
        state: &ClusterState,
        publication: ArchiveCommand,
        reason: &str,
        build_time: Range<Instant>,
    ) -> Result<()> {
        let until = format_time(publication.next.published_until_ms);
        let change = TrackChange::Publish {
            publication,
            sums_version: state.processing.sums_version,
        };
        let replicated_at = Instant::now();
        self.services
            .change_track(state.processing.live.revision, change)
            .await??;
        let build = build_time.end - build_time.start;
        let replicate = replicated_at - build_time.end;
        tracing::info!(until, reason, ?build, ?replicate, commit = ?replicated_at.elapsed(), "published");
        Ok(())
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

/// Adds the tap names and notes. `counted` are the late blocks that the version being prepared is the first to count.
pub(super) fn describe_hour(
    archive: &Archive,
    state: &ClusterState,
    marks: &DerivedMarks,
    counted: &[LateBlocks],
    mut hour: HourContent,
) -> HourContent {
    let count_lacking =
        |late: &mut dyn Iterator<Item = &LateBlocks>| late.filter(|late| may_lack_blocks(&hour, late)).count();
    let is_incomplete =
        count_lacking(&mut state.processing.list_uncounted_blocks()) > count_lacking(&mut counted.iter());
    hour.notes.retain(|note| note != INCOMPLETE_NOTE);
    hour.notes.extend(is_incomplete.then(|| INCOMPLETE_NOTE.to_owned()));
    for note in state
        .streams
        .taps
        .values()
        .flat_map(|tap| tap.list_hour_notes(hour.hour_start_ms))
    {
        push_unique(&mut hour.notes, &note);
    }
    mark_losses(archive, state, &mut hour);
    let hour_start_ms = hour.hour_start_ms;
    marks.update_hour(&mut hour, |tap| {
        find_unsettled_hours(state, tap, counted).contains(hour_start_ms)
    });
    super::withdrawal::add_withdrawal_notes(state, &mut hour);
    hour.tap_names = state
        .streams
        .taps
        .iter()
        .map(|(&tap_id, tap)| (tap_id, tap.name.clone()))
        .collect();
    hour.update_plausibility_notes(&archive.get_links(state));
    hour
}

/// Divides `hours_ms` into the ranges that one span each has closed, so that only one is decoded at a time.
fn divide_hours(track: &Track, hours_ms: Range<u64>) -> Vec<Range<u64>> {
    let mut start_ms = hours_ms.start;
    let ends_ms = track
        .closed_hours
        .iter()
        .map(|closed| closed.until_ms.clamp(hours_ms.start, hours_ms.end));
    ends_ms
        .map(|end_ms| std::mem::replace(&mut start_ms, end_ms)..end_ms)
        .filter(|range| !range.is_empty())
        .collect()
}

/// Returns the content of the hours that have records in `hours_ms`, which is a result of [`divide_hours`].
async fn load_closed_hours(
    services: &Services,
    state: &ClusterState,
    marks: &DerivedMarks,
    hours_ms: Range<u64>,
) -> Result<Vec<HourContent>> {
    let track = &state.processing.live;
    let closed = track.closed_hours.iter().find(|closed| closed.until_ms >= hours_ms.end);
    let sums = HourSums::load_blobs(services, closed.map_or(&[], |closed| &closed.sums)).await?;
    complete_hours(services, state, marks, sums, hours_ms).await
}

/// Returns the hours that can be published as soon as `span` is summed, unless any hour waits for something else.
fn find_closing_hours(state: &ClusterState, span: &Span) -> Option<Range<u64>> {
    let processing = &state.processing;
    let [start_ms, end_ms] =
        [span.time_ms.start, span.time_ms.end].map(|time_ms| get_closed_until_ms(time_ms, &state.settings.join));
    let is_unobstructed = start_ms == state.archive.published_until_ms
        && processing.republished_from_ms.is_none()
        && processing.find_withheld_hour().is_none_or(|hour_ms| hour_ms >= end_ms)
        && find_hour_awaiting_withdrawal(state).is_none_or(|hour_ms| hour_ms >= end_ms)
        && processing.losses.list_noted_hours(&(start_ms..end_ms)).len() <= MAX_NOTED_HOUR_COUNT;
    (start_ms < end_ms && is_unobstructed).then_some(start_ms..end_ms)
}

/// Whether `hour` got [`NEIGHBOUR_NOTE`] while it was open, and has closed without input.
fn has_only_neighbour_note(hour: &HourContent) -> bool {
    hour.notes == [NEIGHBOUR_NOTE]
        && hour.tap_counters.is_empty()
        && hour.source_quality.is_empty()
        && hour.withdrawn.is_empty()
}

/// Keeps the marks of the hour in which a replay starts. It has not read those of the intervals before that start.
async fn keep_published_marks(services: &Services, hours: &mut HourSums, hour_start_ms: u64) -> Result<()> {
    let published = services.archive.read_latest_content(hour_start_ms).await?;
    for (key, quality) in published.into_iter().flat_map(|hour| hour.source_quality) {
        if quality.loss_marks > 0 {
            let replayed = hours.get_hour_mut(hour_start_ms).source_quality.entry(key).or_default();
            replayed.loss_marks = replayed.loss_marks.max(quality.loss_marks);
        }
    }
    Ok(())
}

/// Returns the content of `hours_ms`, from the live track's sums `hours`.
async fn complete_hours(
    services: &Services,
    state: &ClusterState,
    marks: &DerivedMarks,
    mut hours: HourSums,
    hours_ms: Range<u64>,
) -> Result<Vec<HourContent>> {
    hours.0.retain(|hour_start_ms, _| hours_ms.contains(hour_start_ms));
    let noted_hours_ms = state.processing.losses.list_noted_hours(&hours_ms);
    for &hour_start_ms in &noted_hours_ms {
        hours.get_hour_mut(hour_start_ms);
    }
    if let Some(hour_start_ms) = state
        .processing
        .republished_from_ms
        .filter(|from_ms| hours_ms.contains(from_ms))
    {
        keep_published_marks(services, &mut hours, hour_start_ms).await?;
    }
    hours.apply_masks(&state.processing.withdrawals.entries);
    hours.merge_hours(
        &HourSums::load_blobs(services, &state.processing.expired.sums).await?,
        hours_ms,
    );
    keep_expired_records(services, state, &mut hours).await?;
    Ok(hours
        .0
        .into_values()
        .filter(|hour| !has_only_neighbour_note(hour) || noted_hours_ms.contains(&hour.hour_start_ms))
        .map(|hour| describe_hour(&services.archive, state, marks, &[], hour))
        .collect())
}
