//! Stores and commits an owner's outputs, and loads live flows from a checkpoint.

use super::task::has_other_checkpoint;
use crate::closing::is_report_due;
use crate::join_budget::JoinRole;
use crate::live_flows::FlowLoader;
use crate::services::Services;
use anyhow::{Context, Result};
use bytes::Bytes;
use splitpath_join::{JoinError, Joiner};
use splitpath_record::PartitionSet;
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_state::processing::{BlobPurpose, Checkpoint, OutputKind, OwnerOutput, Part, Revision, TrackChange};
use splitpath_state::streams::COPY_COUNT;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The pause after a part of a checkpoint is this multiple of its transfer time, which leaves links and disks to
/// saving.
const PAUSE_FACTOR: u32 = 2;
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// There are no pauses this close to an hour's end. The sooner a checkpoint is stored, the later the last one can start,
/// and the less a failure at the close repeats (journal/design/failure-at-the-close.md).
const UNPACED_LEAD_MS: u64 = 240_000;

/// Returns at least one part, each within the size limit of a blob.
pub(crate) fn encode_totals(totals: &splitpath_report::Totals) -> Vec<Vec<u8>> {
    totals.encode_parts(splitpath_runtime::get_limits().max_body_bytes / splitpath_report::MAX_CELL_BYTES)
}

/// Whether the disk is small enough for a checkpoint of `size_bytes` to be worth the CPU time of its compression.
pub(super) fn needs_compression(services: &Services, size_bytes: usize) -> bool {
    let is_compressed = services
        .storage
        .get_disk_usage()
        .is_small_for_checkpoint((size_bytes * COPY_COUNT) as u64);
    tracing::debug!(size_bytes, is_compressed, "storing a checkpoint");
    is_compressed
}

/// Stores `contents` on two nodes and commits them with the stored `parts`. Returns once the commit is accepted or rejected, or at the
/// first error of `contents`. With `may_wait`, it first gives way to a report that is due.
pub(super) async fn commit_output(
    services: Arc<Services>,
    revision: Revision,
    output: OwnerOutput,
    mut may_wait: bool,
    mut parts: Vec<Part>,
    mut contents: impl Iterator<Item = Result<(PartitionSet, Bytes), JoinError>> + Send + 'static,
) -> Result<(), JoinError> {
    let activity = format!("committing {:?} of revision {revision}", output.kind);
    let purpose = BlobPurpose {
        revision,
        time_ms: output.time_ms,
    };
    let created_at = Instant::now();
    let mut transfer_time = Duration::ZERO;
    loop {
        if may_wait && is_report_due(&services.control.get_state()) {
            may_wait = false;
            let node = services.control.node_id();
            (services.wait_for_report(|state| !has_other_checkpoint(&state.processing.live, node, output.time_ms)))
                .await;
        }
        // Parts are encoded one at a time, so that a checkpoint does not double the memory of the live flows.
        let encode_part = move || (contents.next(), contents);
        // In the pool of the join, each part of a checkpoint would wait for a whole step of a backlog.
        let work_class = match output.kind {
            OutputKind::LiveFlows => services.get_work_class(revision).to_serial(),
            OutputKind::Totals => services.get_work_class(revision),
        };
        let (part, remaining) = services.environment.run_blocking(work_class, encode_part).await;
        let Some((partitions, content)) = part.transpose()? else {
            break;
        };
        contents = remaining;
        if output.kind == OutputKind::LiveFlows && !parts.is_empty() && may_pause(&services, revision, output.time_ms) {
            sleep((transfer_time * PAUSE_FACTOR).min(MAX_PAUSE)).await;
        }
        let started_at = Instant::now();
        let blob = services
            .retry_until_success(activity.clone(), || services.storage.put_blob(content.clone(), purpose))
            .await;
        transfer_time = started_at.elapsed();
        parts.push(Part { partitions, blob });
    }
    let size_bytes: u64 = parts.iter().map(|part| part.blob.length).sum();
    let commit = TrackChange::Commit {
        owner: services.control.node_id(),
        output,
        parts,
    };
    // After a conflict, another commit covers the partitions, or they are pending again.
    _ = services
        .retry_until_success(activity, || services.change_track(revision, commit.clone()))
        .await;
    if output.kind == OutputKind::LiveFlows {
        let until = format_time(output.time_ms);
        tracing::debug!(until, size_bytes, elapsed = ?created_at.elapsed(), "committed a checkpoint");
    }
    Ok(())
}

/// Whether neither the plan of `revision` nor the close of an hour waits for the checkpoint at `time_ms`.
fn may_pause(services: &Services, revision: Revision, time_ms: u64) -> bool {
    let state = services.control.get_state();
    let track = state.processing.find_track(revision);
    let has_backlog =
        track.is_some_and(|track| track.checkpoints.range(track.get_recovery_checkpoint().0 + 1..).count() > 1);
    !has_backlog && time_ms.next_multiple_of(HOUR_MS) - time_ms > UNPACED_LEAD_MS
}

/// Returns a joiner with the live flows that `partitions` have in `checkpoint`, which is at `time_ms`.
pub(super) async fn load_live_flows(
    services: &Services,
    revision: Revision,
    time_ms: u64,
    checkpoint: &Checkpoint,
    partitions: PartitionSet,
) -> Result<Joiner> {
    let started_at = Instant::now();
    let joiner = services.create_joiner(JoinRole::Owner, partitions, time_ms);
    let restored = FlowLoader {
        services,
        revision,
        role: JoinRole::Owner,
        filter: None,
    }
    .restore_checkpoint(joiner, checkpoint)
    .await;
    tracing::debug!(is_successful = restored.is_ok(), elapsed = ?started_at.elapsed(), "loaded a checkpoint");
    restored.with_context(|| format!("cannot read the checkpoint at {}", format_time(time_ms)))
}
