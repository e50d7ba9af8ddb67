//! Counts the last slice of an hour before its last watermark, so that the report waits only for the keys that change.

use super::encode_totals;
use crate::closing::is_closing_slice;
use crate::protocol::AnnounceTotals;
use crate::services::{Services, log_durations, spawn_task};
use anyhow::Result;
use bytes::Bytes;
use splitpath_join::{JoinInput, Joiner, PartialTotals, SlicePolicy, StepPreview};
use splitpath_record::BlobRef;
use splitpath_record::time::{SLICE_MS, format_time};
use splitpath_report::Totals;
use splitpath_state::ClusterState;
use splitpath_state::processing::{BlobPurpose, PlanStep, Revision};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// A preview should end this many eighths into the expected time between two steps.
const PREVIEW_END_EIGHTHS: u32 = 7;
/// It may take this many times as long as the last join.
const DURATION_FACTOR: u32 = 2;
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Previewer {
    /// When the input of the last step was complete.
    fetched_at: Option<Instant>,
    /// The start of the next step, and when its preview is due.
    schedule: Option<(u64, Instant)>,
    /// With the start of its step.
    preview: Option<(u64, StepPreview, EarlyUpload)>,
}

/// Stores the totals of a preview. The commit has these blobs, and only the difference from them.
pub(super) type EarlyUpload = AbortOnDropHandle<Vec<BlobRef>>;

async fn store_early_totals(services: Arc<Services>, purpose: BlobPurpose, totals: Totals) -> Vec<BlobRef> {
    let contents = services
        .run_computation(purpose.revision, move || encode_totals(&totals))
        .await;
    let mut blobs = Vec::new();
    for content in contents.into_iter().map(Bytes::from) {
        let put_blob = || services.storage.put_blob(content.clone(), purpose);
        blobs.push(
            services
                .retry_until_success("storing a preview".to_owned(), put_blob)
                .await,
        );
    }
    tracing::debug!(until = format_time(purpose.time_ms), "stored a preview");
    let leader = *services.control.subscribe_leader().borrow();
    if let Some(leader) = leader.filter(|_| services.control.get_state().cluster_version >= 5) {
        let request = AnnounceTotals {
            owner: services.control.node_id(),
            purpose,
            blobs: blobs.clone(),
        };
        // Without it, the coordinator only sums these blobs later.
        tokio::spawn(async move { drop(services.call_node(leader, &request, ANNOUNCEMENT_TIMEOUT).await) });
    }
    blobs
}

impl Previewer {
    /// Schedules the preview of the step after the one that ends at `end_ms`. The later it runs, the fewer keys change.
    pub fn record_step(&mut self, end_ms: u64, fetched_at: Instant, join_duration: Duration) {
        let step_interval = self
            .fetched_at
            .replace(fetched_at)
            .map(|previous| fetched_at - previous);
        let step_interval = step_interval
            .unwrap_or(Duration::MAX)
            .min(Duration::from_millis(SLICE_MS));
        let delay = (step_interval * PREVIEW_END_EIGHTHS / 8).saturating_sub(join_duration * DURATION_FACTOR);
        self.schedule = Some((end_ms, fetched_at + delay));
        self.preview = None;
    }

    /// Returns when to preview the next step, if that closes an hour and waits for its watermarks.
    pub fn find_due_time(&self, state: &ClusterState) -> Option<Instant> {
        let (start_ms, due_at) = self.schedule?;
        (start_ms == state.processing.live.ready_until_ms && is_closing_slice(state, start_ms)).then_some(due_at)
    }

    pub fn get_previewed_start_ms(&self) -> Option<u64> {
        self.preview.as_ref().map(|&(start_ms, ..)| start_ms)
    }

    pub fn cancel_schedule(&mut self) {
        self.schedule = None;
    }

    pub async fn preview_step(
        &mut self,
        services: &Arc<Services>,
        revision: Revision,
        mut joiner: Joiner,
        input: JoinInput,
        policy: SlicePolicy,
    ) -> Joiner {
        let started_at = Instant::now();
        let time_ms = joiner.time_ms()..joiner.time_ms() + SLICE_MS;
        let preview_step = move || (joiner.preview_step(input, &policy), joiner);
        let (preview, joiner) = services.run_computation(revision, preview_step).await;
        self.preview = preview.map(|mut preview| {
            let purpose = BlobPurpose {
                revision,
                time_ms: time_ms.end,
            };
            let upload = spawn_task(store_early_totals(services.clone(), purpose, preview.take_totals()));
            (time_ms.start, preview, upload)
        });
        log_durations!(services, time_ms, elapsed = ?started_at.elapsed(), "previewed a step");
        joiner
    }

    /// Returns the preview of `step`, if it had one, and what to add for the removal of the keys that have changed.
    pub async fn subtract_changes(
        &mut self,
        services: &Services,
        revision: Revision,
        step: &PlanStep,
        policy: SlicePolicy,
        mut joiner: Joiner,
        mut input: JoinInput,
    ) -> Result<(Option<(EarlyUpload, PartialTotals)>, Joiner, JoinInput)> {
        let Some((_, preview, upload)) = self.preview.take() else {
            return Ok((None, joiner, input));
        };
        let patches = services.storage.expand_patches(&step.patches).await?;
        let key_parts = patches
            .iter()
            .flat_map(|patch| &patch.keys)
            .filter(|part| !part.partitions.is_disjoint(joiner.partitions()));
        let patched_keys = services
            .load_keys(&Vec::from_iter(key_parts.map(|part| part.blob.clone())))
            .await?;
        let end_ms = step.time_ms.end;
        let subtract_changes = move || {
            (
                joiner.subtract_changes(preview, &mut input, end_ms, &policy, patched_keys),
                joiner,
                input,
            )
        };
        let (partial, joiner, input) = services.run_computation(revision, subtract_changes).await;
        Ok((partial.map(|partial| (upload, partial)), joiner, input))
    }
}
