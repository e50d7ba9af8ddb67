//! Adds records that arrived below the retention floor to their hours, without joining them.

use super::Coordinator;
use super::publisher::{describe_hour, has_skipped_records};
use super::sums::HourSums;
use super::throttle::Throttle;
use crate::protocol::CountUnjoined;
use crate::services::Retry;
use anyhow::{Result, ensure};

use splitpath_control::ClusterState;
use splitpath_control::state::processing::{
    BlockSelection, InputCounters, ProcessingCommand, UnjoinedCount, get_recomputable_from_ms,
};
use splitpath_record::time::HOUR_MS;
use splitpath_report::{BatchRange, HourContent};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

const URGENCY_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const REASON: &str = "late records past retention, not joined";
const NOTE: &str = "Some records arrived after the log of their time had been deleted, and could not be joined. Their \
                    bytes are in unclassified-one-sided, or unclassified-overload if bypassed, and they add no flows.";

/// Whether a pending block may belong to an hour that is summed and awaits its first version.
pub(super) fn delays_publication(state: &ClusterState) -> bool {
    let processing = &state.processing;
    !processing.live.closed_hours.is_empty()
        && processing.unjoined.pending.iter().any(|pending| pending.time_ms.end > state.archive.published_until_ms)
}

impl Coordinator {
    pub(super) async fn add_unjoined_records(&self) {
        let control = &self.services.control;
        let mut throttle = Throttle::new(Duration::from_millis(self.services.config.correction_interval_ms));
        let mut retry = Retry::new(&self.services, "counting records past retention".to_owned());
        let mut states = control.subscribe();
        while states.wait_for(|state| !state.processing.unjoined.pending.is_empty()).await.is_ok() {
            let (floor_ms, _) = control.get_state().processing.live.get_floor();
            // Pending batches that the floor has passed occupy disk space that the floor was meant to release.
            let is_urgent =
                |state: &ClusterState| delays_publication(state) || state.processing.live.get_floor().0 > floor_ms;
            while Instant::now() < throttle.get_deadline() && !is_urgent(&control.get_state()) {
                tokio::time::sleep(URGENCY_CHECK_INTERVAL).await;
            }
            let is_due = Instant::now() >= throttle.get_deadline();
            while retry.check_result(self.publish_pending_blocks().await).await.is_none() {}
            if is_due {
                throttle.record_event();
            }
        }
    }

    async fn publish_pending_blocks(&self) -> Result<()> {
        let services = &*self.services;
        let unjoined = services.control.get_state().processing.unjoined.clone();
        let mut states = services.control.subscribe();
        let added = tokio::select! {
            biased;
            added = self.count_blocks(&unjoined.pending) => added,
            _ = states.wait_for(|state| state.processing.unjoined.version != unjoined.version) => return Ok(()),
        };
        let _publication_guard = self.publication_lock.lock().await;
        let state = services.control.get_state();
        let published_until_ms = state.archive.published_until_ms;
        let mut published = HourSums::default();
        for &hour_start_ms in added.0.keys().filter(|&hour_start_ms| hour_start_ms + HOUR_MS <= published_until_ms) {
            let content = services.archive.read_latest_content(hour_start_ms).await?;
            published.0.insert(hour_start_ms, content.unwrap_or_else(|| HourContent::new(hour_start_ms)));
        }
        published.merge_hours(&added, 0..published_until_ms);
        let recomputable_ms = get_recomputable_from_ms(&state)..u64::MAX;
        let is_incomplete = |hour_start_ms| {
            state.processing.unjoined.pending != unjoined.pending
                || !state.processing.has_live_track_seen_all_batches()
                || state.processing.list_tracks().any(|track| {
                    has_skipped_records(track, hour_start_ms)
                        || (track.republication.is_some() && recomputable_ms.contains(&hour_start_ms))
                })
        };
        let hours = published
            .0
            .into_values()
            .map(|hour| describe_hour(&state, is_incomplete(hour.hour_start_ms), hour))
            .collect();
        let mut draft = services.archive.begin_publication(&state, REASON, published_until_ms).await?;
        draft.add_hours(hours).await?;
        let publication = draft.finish().await?;

        let mut sums = HourSums::default();
        sums.merge_hours(&HourSums::load_blobs(services, &unjoined.sums).await?, recomputable_ms.clone());
        sums.merge_hours(&added, recomputable_ms);
        let sums = sums.store_blobs(services, unjoined.get_blob_purpose()).await?;
        let count = UnjoinedCount { expected_version: unjoined.version, counted: unjoined.pending, sums, publication };
        ensure!(services.propose_command(ProcessingCommand::CountUnjoined(count)).await?, "the count was rejected");
        Ok(())
    }

    async fn count_blocks(&self, selections: &[BlockSelection]) -> HourSums {
        let (state, mut sums) = (self.services.control.get_state(), HourSums::default());
        for selection in selections {
            let BlockSelection { stream, sequences, .. } = selection.clone();
            let (_, survey) = self.survey_blocks(selection.clone(), u64::MAX).await;
            let mut counters = InputCounters::default();
            survey.iter().for_each(|(&slice_ms, extent)| extent.add_counters_to(&mut counters, slice_ms, stream.tap));
            sums.add_counters(&counters);
            let holder = self.inventories.borrow().choose_holder(&state, stream, &sequences, &BTreeMap::new());
            let create_request = |sequences| CountUnjoined(BlockSelection { sequences, ..selection.clone() });
            for (totals, _) in self.services.fetch_pages(stream, sequences, holder, create_request).await {
                sums.add_totals(&totals);
            }
        }
        for hour in sums.0.values_mut() {
            let list_batches = |counted: &BlockSelection| BatchRange {
                stream: counted.stream,
                sequences: counted.sequences.get_bounds(),
            };
            hour.batches = selections.iter().map(list_batches).collect();
            hour.notes.push(NOTE.to_owned());
        }
        sums
    }
}
