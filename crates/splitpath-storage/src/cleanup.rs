//! Deletes the batches and blobs that the control state no longer needs.
//!
//! Each decision follows from committed state that never goes back, and a clock can only defer one. A node whose state
//! lags therefore deletes too little, never too much.

use crate::Storage;
use crate::manifests::ManifestIndexes;
use anyhow::Result;
use splitpath_log::{BlockExpiry, Expiry};
use splitpath_record::time::SLICE_MS;
use splitpath_record::time::{HOUR_MS, align_down};
use splitpath_record::{SequenceSet, StreamId};
use splitpath_state::ClusterState;
use splitpath_state::processing::{BlobPurpose, is_closing_slice};
use splitpath_state::streams::StreamStatus;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::Instant;

/// Limits the rate of passes while the control state changes quickly.
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(200);
/// The longest time until a failed pass is retried, or the use of the file system by other programs is noticed.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(3);

/// Owners store the previews of an hour's last step before that is planned.
fn list_initial_purposes(state: &ClusterState) -> Vec<BlobPurpose> {
    let live = &state.processing.live;
    let mut purposes = state.list_open_purposes();
    purposes.extend(is_closing_slice(state, live.planned_until_ms).then_some(BlobPurpose {
        revision: live.revision,
        time_ms: live.planned_until_ms + SLICE_MS,
    }));
    purposes
}

impl Storage {
    pub(crate) async fn run_cleanup(self) {
        self.control.wait_until_ready().await;
        let mut states = self.control.subscribe();
        // Any writer of a blob that was on disk at the start had a state that is not newer than this one.
        let open_purposes = list_initial_purposes(&self.control.get_state());
        for (digest, _) in self.blob_store.list_blobs() {
            self.blob_purposes
                .lock()
                .entry(digest)
                .or_default()
                .extend(&open_purposes);
        }
        let mut cleaned_version = None;
        let mut compacted_at = Instant::now();
        let mut had_excess = false;
        loop {
            let state = states.borrow_and_update().clone();
            self.record_checkpoint_size(&state);
            self.object_cache.remove_unused_entries();
            let mut result = self.measure_file_system().await;
            let compacts_all =
                (self.config.compaction_interval).is_some_and(|interval| compacted_at.elapsed() >= interval);
            if cleaned_version != Some(state.version) || had_excess || compacts_all {
                let manifests = self.wait_for_manifest_indexes(&state).await;
                result = result
                    .and(self.delete_unused_blobs(&state, &manifests).await)
                    .and(self.delete_expired_batches(&state, compacts_all).await);
                if compacts_all {
                    compacted_at = Instant::now();
                }
                cleaned_version = (result.is_ok() && manifests.unread_digests.is_empty()).then_some(state.version);
            }
            self.record_outcome("deleting expired data", &result);
            let has_excess = self.get_disk_usage().get_excess_bytes() > 0;
            if std::mem::replace(&mut had_excess, has_excess) != has_excess {
                self.log.notify_subscribers();
            }
            if has_excess {
                tokio::time::sleep(MIN_PASS_INTERVAL).await;
                drop(tokio::time::timeout(MAX_PASS_INTERVAL, states.changed()).await);
            } else {
                let excess = states.wait_for(|_| self.get_disk_usage().get_excess_bytes() > 0);
                drop(tokio::time::timeout(self.environment.host.align_delay(MAX_PASS_INTERVAL), excess).await);
            }
        }
    }

    async fn delete_unused_blobs(&self, state: &ClusterState, manifests: &ManifestIndexes) -> Result<()> {
        let mut unused: BTreeSet<_> = self
            .blob_store
            .list_blobs()
            .into_iter()
            .map(|(digest, _)| digest)
            .collect();
        self.blob_purposes.lock().retain(|digest, purposes| {
            purposes.retain(|&purpose| state.may_commit_blob(purpose));
            if !purposes.is_empty() {
                unused.remove(digest);
            }
            !purposes.is_empty()
        });
        for digest in state
            .list_blobs()
            .map(|blob| &blob.digest)
            .chain(manifests.list_own_blobs())
        {
            unused.remove(digest);
        }
        unused.retain(|&digest| !manifests.may_list_blob(digest));
        if unused.is_empty() {
            return Ok(());
        }
        let storage = self.clone();
        let is_unused = move |digest| !storage.blob_purposes.lock().contains_key(&digest);
        self.blob_store
            .remove_blobs(unused.into_iter().collect(), is_unused)
            .await
    }

    async fn delete_expired_batches(&self, state: &ClusterState, compacts_all: bool) -> Result<()> {
        let mut expiry = Expiry {
            compacts_all,
            ..Expiry::default()
        };
        // The reports of their time cannot state the withdrawn bytes of deleted blocks, so those stay while there is space.
        let has_excess = self.get_disk_usage().get_excess_bytes() > 0;
        let present_ms = self
            .environment
            .host
            .get_wall_time_ms()
            .max(state.processing.live.ready_until_ms);
        let future_from_ms = if has_excess {
            align_down(present_ms, HOUR_MS).saturating_add(2 * HOUR_MS)
        } else {
            u64::MAX
        };
        for stream_id in self.log.describe_streams().into_keys() {
            let expired = state.processing.get_expired_sequences(stream_id);
            let expired = expired.union(&state.object_store.get_evicted(stream_id));
            let sequences = match state.streams.streams.get(&stream_id) {
                Some(stream) if stream.status == StreamStatus::Sealed => {
                    expired.union(&(stream.saved_prefix.batch_count..u64::MAX).into())
                }
                Some(stream) => {
                    // A seal continues this node's saved prefix with the batches that follow it.
                    self.log.extend_saved_prefix(stream_id, &stream.saved_prefix);
                    let saved_count = self.log.get_saved_prefix(stream_id).batch_count;
                    // A prefix that the control state has needs no write, which would fail on a full disk.
                    if saved_count > stream.saved_prefix.batch_count {
                        expiry.unsealed_streams.push(stream_id);
                    }
                    expired.intersection(&(0..saved_count).into())
                }
                None if state.streams.get_status(stream_id).is_some() => (0..u64::MAX).into(),
                None => SequenceSet::default(),
            };
            expiry.sequences.insert(stream_id, sequences);
            if let Some(blocks) = find_expired_blocks(state, stream_id, future_from_ms) {
                expiry.blocks.insert(stream_id, blocks);
            }
        }
        self.log.expire_batches(expiry).await
    }
}

/// Returns the batches of `stream` that are retained only for their blocks from the floor on, and the blocks from
/// `future_from_ms` on whose withdrawal cannot be cancelled, if there are any.
pub(crate) fn find_expired_blocks(state: &ClusterState, stream: StreamId, future_from_ms: u64) -> Option<BlockExpiry> {
    let (floor_ms, floor) = state.processing.live.get_floor();
    let saved_count = state.streams.streams.get(&stream)?.saved_prefix.batch_count;
    let uncounted = state.processing.get_uncounted_sequences(stream);
    let position = floor.position.get(&stream).filter(|_| saved_count > 0);
    let sequences = position
        .map(|position| position.remaining.difference(&uncounted))
        .unwrap_or_default();
    // A batch of a gap stays only for its records of earlier time.
    let mut withdrawn = state.list_unreadable_blocks(stream);
    let gap_count = withdrawn.iter().fold(0, |count, &(end, _)| count.max(end));
    let proven_count = state.proof.batch_counts.get(&stream).copied().unwrap_or(0);
    let passed_count = sequences.get_bounds().end.max(gap_count);
    for entry in state.processing.withdrawals.list_for_tap(stream.tap) {
        let time_ms = entry.request.time_ms.start.max(future_from_ms)..entry.request.time_ms.end;
        if !time_ms.is_empty()
            && entry.pending_ms.is_empty()
            && !state.processing.withdrawals.has_outgoing_move(stream.tap, &time_ms)
        {
            withdrawn.push((entry.get_batch_count(stream), time_ms));
        }
    }
    (!(sequences.is_empty() && withdrawn.is_empty())).then(|| BlockExpiry {
        resumable_sequence: saved_count.saturating_sub(1).min(passed_count),
        unproven_sequence: proven_count.min(gap_count),
        sequences,
        floor_ms,
        withdrawn,
    })
}
