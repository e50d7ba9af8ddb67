//! Sums the commits of complete spans, and publishes the hours that they close.

use super::Coordinator;
use super::sums::{HourSums, SUM_WORK_CLASS, sum_totals};
use crate::services::Retry;
use anyhow::{Context, Result};
use futures::future::try_join;
use splitpath_archive::PublicationRequest;
use splitpath_control::ClusterState;
use splitpath_control::state::processing::{
    BlobPurpose, Revision, Span, SpanSum, Track, TrackChange, get_closed_until_ms, get_publishable_until_ms,
};
use splitpath_record::Digest;
use splitpath_report::{BatchRange, HourContent};
use std::ops::Range;

impl Coordinator {
    pub(super) async fn publish_track(&self, revision: Revision) {
        let mut states = self.services.control.subscribe();
        let mut retry = Retry::new(&self.services, format!("publishing revision {revision}"));
        loop {
            let state = states.borrow_and_update().clone();
            let is_successful = retry.check_result(self.advance_publication(&state, revision).await).await.is_some();
            if is_successful && states.changed().await.is_err() {
                return;
            }
        }
    }

    /// Proposes the next publication or sum of `revision`, if one is possible.
    async fn advance_publication(&self, state: &ClusterState, revision: Revision) -> Result<()> {
        let track = state.processing.find_track(revision).context("the revision has been replaced")?;
        let change = if let Some((hours_ms, reason)) = find_publication(state, track) {
            self.prepare_publication(state, track, hours_ms, reason).await?
        } else if let Some(span) = track.spans.front().filter(|span| span.totals.is_complete()) {
            self.sum_span(state, track, span).await?
        } else {
            return Ok(());
        };
        anyhow::ensure!(self.services.change_track(revision, change).await?, "the sum or publication was rejected");
        Ok(())
    }

    async fn sum_span(&self, state: &ClusterState, track: &Track, span: &Span) -> Result<TrackChange> {
        let services = &*self.services;
        let blobs = span.totals.parts.iter().map(|part| part.blob.clone()).collect();
        let (totals, mut sums) =
            try_join(sum_totals(services, blobs), HourSums::load_blob(services, track.open_hours.as_ref())).await?;
        sums.add_counters(&span.counters);
        let add_totals = move || {
            sums.add_totals(&totals);
            sums
        };
        let mut closed = services.environment.run_blocking(SUM_WORK_CLASS, add_totals).await;
        let open = HourSums(closed.0.split_off(&get_closed_until_ms(span.time_ms.end, &state.settings.join)));
        for hour in closed.0.values_mut() {
            let positions = span.position.iter();
            hour.batches = positions
                .map(|(&stream, position)| BatchRange { stream, sequences: 0..position.batch_count })
                .collect();
        }
        let purpose = BlobPurpose { revision: track.revision, time_ms: span.time_ms.end };
        let (open_hours, closed_hours) =
            try_join(open.store_blob(services, purpose), closed.store_blob(services, purpose)).await?;
        Ok(TrackChange::Sum(SpanSum { end_ms: span.time_ms.end, open_hours, closed_hours }))
    }

    async fn prepare_publication(
        &self,
        state: &ClusterState,
        track: &Track,
        hours_ms: Range<u64>,
        reason: &str,
    ) -> Result<TrackChange> {
        let mut hours = Vec::new();
        for closed in &track.closed_hours {
            let sums = HourSums::load_blob(&self.services, closed.sums.as_ref()).await?;
            let selected = sums.0.into_values().filter(|hour| hours_ms.contains(&hour.hour_start_ms));
            hours.extend(selected.map(|hour| describe_hour(state, hour)));
        }
        let request = PublicationRequest { hours, reason: reason.to_owned(), published_until_ms: hours_ms.end };
        let command = self.services.archive.prepare_publication(request).await?;
        anyhow::ensure!(command.expected == state.archive, "another publication was committed meanwhile");
        Ok(TrackChange::Publish(command))
    }
}

/// Returns the hours that `track` can publish now, and the reason that their versions state.
fn find_publication(state: &ClusterState, track: &Track) -> Option<(Range<u64>, &'static str)> {
    let published_until_ms = state.archive.published_until_ms;
    match &state.processing.correction {
        Some(correction) if correction.track.revision == track.revision => {
            correction.is_caught_up(state).then_some((0..published_until_ms, "late records"))
        }
        _ => {
            let hours_ms = published_until_ms..get_publishable_until_ms(state);
            (!hours_ms.is_empty()).then_some((hours_ms, "hour closed"))
        }
    }
}

fn describe_hour(state: &ClusterState, hour: HourContent) -> HourContent {
    HourContent {
        tap_names: state.streams.taps.iter().map(|(&tap_id, tap)| (tap_id, tap.name.clone())).collect(),
        rules_digests: vec![Digest::from_content(state.settings.rules_text.as_bytes())],
        notes: state.streams.taps.values().flat_map(|tap| tap.list_hour_notes(hour.hour_start_ms)).collect(),
        ..hour
    }
}
