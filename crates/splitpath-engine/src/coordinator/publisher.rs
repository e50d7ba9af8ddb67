//! Sums the commits of complete spans, and publishes the hours that they close.

use super::Coordinator;
use super::derived_marks::DerivedMarks;
use super::early_version::{EarlyVersion, load_closing_sums};
use super::hour_builder::HourInputs;
use super::open_sums::OpenSums;
use super::publication_plan::{CLOSING_REASON, PublicationStep, plan_publication};
use super::replayed_hours::keep_expired_records;
use super::sums::{HourSums, SUM_WORK_CLASS};
use crate::services::{Retry, Services, log_durations};
use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::{join, try_join};
use splitpath_state::ArchiveCommand;

use splitpath_record::time::format_time;
use splitpath_report::HourContent;
use splitpath_state::ClusterState;
use splitpath_state::processing::{BlobPurpose, NEIGHBOUR_NOTE, Revision, Span, TrackChange, get_closed_until_ms};
use std::ops::Range;
use tokio::time::Instant;

impl Coordinator {
    pub(super) async fn publish_track(&self, revision: Revision) {
        let mut states = self.services.control.subscribe();
        let mut retry = Retry::new(&self.services, format!("publishing revision {revision}"));
        let mut open_sums = OpenSums::default();
        let mut early = None;
        loop {
            states.mark_unchanged();
            let is_successful = retry
                .check_result(self.advance_publication(revision, &mut open_sums, &mut early).await)
                .await
                .is_some();
            if is_successful && states.changed().await.is_err() {
                return;
            }
        }
    }

    /// Proposes the next publication or sum of `revision`, if one is possible.
    async fn advance_publication(
        &self,
        revision: Revision,
        open_sums: &mut OpenSums,
        early: &mut Option<EarlyVersion>,
    ) -> Result<()> {
        let _publication_guard = self.publication_lock.lock().await;
        let state = self.services.control.get_state();
        state
            .processing
            .find_track(revision)
            .context("the revision has been replaced")?;
        EarlyVersion::start_if_due(early, &self.services, &state);
        match plan_publication(&state) {
            Some(PublicationStep::Publish { parts_ms, reason }) => {
                self.publish_hours(&state, parts_ms, reason, early).await
            }
            Some(PublicationStep::Sum { span, closing_ms }) => {
                self.sum_span(&state, span, closing_ms, open_sums, early).await
            }
            None => Ok(()),
        }
    }

    async fn sum_span(
        &self,
        state: &ClusterState,
        span: &Span,
        closing_ms: Option<Range<u64>>,
        open_sums: &mut OpenSums,
        early: &mut Option<EarlyVersion>,
    ) -> Result<()> {
        let track = &state.processing.live;
        let services = &*self.services;
        let started_at = Instant::now();
        let purpose = BlobPurpose {
            revision: track.revision,
            time_ms: span.time_ms.end,
        };
        let blobs = span.totals.parts.iter().map(|part| part.blob.clone()).collect();
        let (totals, mut sums) = try_join(
            self.sum_commits(purpose, blobs),
            std::mem::take(open_sums).update_to(services, state),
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
        // The publication is built and copied while the sums are stored. If it fails, it is built again from those.
        let closing = closing_ms.map(|hours_ms| (sums.split_hours(hours_ms.end), hours_ms));
        let prepare_publication = async {
            let ((ended_blobs, recent), hours_ms) = closing?;
            let load_sums = async {
                let (ended, early_parts) = load_closing_sums(services, &ended_blobs, early).await.ok()?;
                let add_ended = || recent.with_totals_of(ended);
                Some((
                    services.environment.run_blocking(SUM_WORK_CLASS, add_ended).await,
                    early_parts,
                ))
            };
            let (marks, loaded) = join(self.save_proofs(Default::default()), load_sums).await;
            let (closed_sums, early_parts) = loaded?;
            let mut draft = services
                .archive
                .begin_publication(state, CLOSING_REASON, hours_ms.end)
                .await
                .ok()?;
            draft.early_parts = early_parts;
            let hours = complete_hours(services, state, &marks, closed_sums, hours_ms)
                .await
                .ok()?;
            draft.add_hours(hours).await.ok()?;
            let built_at = Instant::now();
            Some((draft.list_unlisted_hours(), draft.finish().await.ok()?, built_at))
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
            Some((unlisted_hours_ms, publication, built_at)) => {
                self.commit_publication(
                    state,
                    (unlisted_hours_ms, publication),
                    CLOSING_REASON,
                    reduced_at..built_at,
                )
                .await
            }
            None => Ok(()),
        }
    }

    async fn publish_hours(
        &self,
        state: &ClusterState,
        parts_ms: Vec<Range<u64>>,
        reason: &str,
        early: &mut Option<EarlyVersion>,
    ) -> Result<()> {
        let started_at = Instant::now();
        let marks = self.save_proofs(Default::default()).await;
        let until_ms = parts_ms.last().map_or(0, |hours_ms| hours_ms.end);
        let mut draft = self.services.archive.begin_publication(state, reason, until_ms).await?;
        for hours_ms in parts_ms {
            // One span has closed `hours_ms`.
            let closed = (state.processing.live.closed_hours.iter()).find(|closed| closed.until_ms >= hours_ms.end);
            let sums;
            (sums, draft.early_parts) =
                load_closing_sums(&self.services, closed.map_or(&[], |closed| &closed.sums), early).await?;
            draft
                .add_hours(complete_hours(&self.services, state, &marks, sums, hours_ms).await?)
                .await?;
        }
        let built_at = Instant::now();
        let publication = (draft.list_unlisted_hours(), draft.finish().await?);
        self.commit_publication(state, publication, reason, started_at..built_at)
            .await
    }

    /// `publication` was built from `state` during `build_time`.
    async fn commit_publication(
        &self,
        state: &ClusterState,
        (unlisted_hours_ms, publication): (Vec<u64>, ArchiveCommand),
        reason: &str,
        build_time: Range<Instant>,
    ) -> Result<()> {
        let until = format_time(publication.next.published_until_ms);
        let change = TrackChange::Publish {
            publication,
            unlisted_hours_ms,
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
        .map(|hour| HourInputs::read(&services.archive, state, marks, hour.hour_start_ms).build_hour(hour, &[]))
        .collect())
}
