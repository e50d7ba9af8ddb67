//! Does most of the work on a large hour's version during its last interval. See journal/design/early-parts.md.

use super::sums::{HourSums, SUM_WORK_CLASS, split_addends, split_last_addend};
use crate::services::{Services, spawn_task};
use anyhow::Result;
use splitpath_archive::EarlyParts;
use splitpath_record::BlobRef;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, format_time};
use splitpath_report::{EndedIntervals, Totals};
use splitpath_runtime::WorkClass;
use splitpath_state::ClusterState;
use splitpath_state::processing::{StoredSums, get_closed_until_ms};
use std::sync::Arc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

/// The ended intervals stay in memory until the close, so their stored sums may have at most this share of the budget.
const MAX_MEMORY_DIVISOR: u64 = 4;

/// The preparation of one hour.
pub(super) struct EarlyVersion {
    hour_start_ms: u64,
    /// The prefix of the hour's stored sums that is being prepared. Later spans and corrections only add to it.
    blobs: StoredSums,
    pacing: CancellationToken,
    task: AbortOnDropHandle<Result<(Arc<EndedIntervals>, EarlyParts)>>,
}

/// Returns the start of the open hour, if its version is the next one and only its last interval is left to sum. In a
/// backlog, nothing waits for a watermark, so nothing would be gained.
fn find_ending_hour(state: &ClusterState) -> Option<u64> {
    let (track, settings) = (&state.processing.live, &state.settings.join);
    let hour_start_ms = get_closed_until_ms(track.summed_until_ms, settings);
    let is_ending = track.summed_until_ms >= hour_start_ms + HOUR_MS - INTERVAL_MS + settings.get_lookahead_ms()
        && get_closed_until_ms(track.ready_until_ms, settings) <= hour_start_ms
        && state.archive.published_until_ms == hour_start_ms;
    is_ending.then_some(hour_start_ms)
}

impl EarlyVersion {
    /// Starts to prepare the open hour of `state` in `slot`, if that is due.
    pub fn start_if_due(slot: &mut Option<Self>, services: &Arc<Services>, state: &ClusterState) {
        slot.take_if(|early| early.hour_start_ms < state.archive.published_until_ms);
        let Some(hour_start_ms) = find_ending_hour(state).filter(|_| slot.is_none()) else {
            return;
        };
        let blobs = split_last_addend(&state.processing.live.open_hours).0.to_vec();
        let size_bytes: u64 = blobs.iter().map(|blob| blob.length).sum();
        let max_bytes = services.memory_budget.total_bytes as u64 / MAX_MEMORY_DIVISOR;
        if (EarlyParts::get_min_bytes() as u64..=max_bytes).contains(&size_bytes) {
            let pacing = CancellationToken::new();
            let task = spawn_task(prepare_hour(
                services.clone(),
                hour_start_ms,
                blobs.clone(),
                pacing.clone(),
            ));
            *slot = Some(Self {
                hour_start_ms,
                blobs,
                pacing,
                task,
            });
        }
    }
}

async fn prepare_hour(
    services: Arc<Services>,
    hour_start_ms: u64,
    blobs: StoredSums,
    pacing: CancellationToken,
) -> Result<(Arc<EndedIntervals>, EarlyParts)> {
    let started_at = Instant::now();
    let mut totals = Totals::default();
    // One addend at a time leaves the other threads to saving and joining.
    for addend in split_addends(&blobs) {
        let mut sums = HourSums::load_blobs(&services, addend).await?;
        let add_totals = move || {
            totals.merge(&sums.get_hour_mut(hour_start_ms).totals);
            totals
        };
        totals = services.environment.run_blocking(SUM_WORK_CLASS, add_totals).await;
    }
    let prepare = (services.environment).run_blocking(WorkClass::Compute, move || EndedIntervals::new(totals));
    let (ended, sections) = prepare.await?;
    let build = started_at.elapsed();
    let parts = services
        .archive
        .store_early_parts(hour_start_ms, sections, &pacing)
        .await?;
    let (hour, replicate) = (format_time(hour_start_ms), started_at.elapsed() - build);
    tracing::info!(hour, ?build, ?replicate, "staged the ended intervals");
    Ok((ended, parts))
}

/// Like [`HourSums::load_blobs`], for hours that are about to be published. It uses and empties `slot`, so a further
/// attempt depends on nothing that was prepared.
pub(super) async fn load_closing_sums(
    services: &Services,
    blobs: &[BlobRef],
    slot: &mut Option<EarlyVersion>,
) -> Result<(HourSums, Option<EarlyParts>)> {
    let is_prefix = |early: &EarlyVersion| {
        let prefix = blobs.iter().take(early.blobs.len());
        (prefix.map(|blob| blob.digest)).eq(early.blobs.iter().map(|blob| blob.digest))
    };
    if let Some(early) = slot.take().filter(is_prefix) {
        early.pacing.cancel();
        match early.task.await? {
            Ok((ended, parts)) => {
                let mut sums = HourSums::load_blobs(services, &blobs[early.blobs.len()..]).await?;
                sums.get_hour_mut(early.hour_start_ms).add_ended_intervals(ended);
                return Ok((sums, Some(parts)));
            }
            Err(error) => tracing::info!("cannot stage the ended intervals: {error:#}"),
        }
    }
    Ok((HourSums::load_blobs(services, blobs).await?, None))
}
