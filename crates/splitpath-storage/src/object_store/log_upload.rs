//! Uploads each saved batch once. The leader chooses a holder for each stream, and commits what it has uploaded.

use super::log_format::encode_object;
use super::log_reader::format_log_directory;
use super::object_name::LogObjectName;
use super::{MAX_UPLOAD_TIMEOUT, RETRY_INTERVAL};
use crate::Storage;
use crate::repair::deficits::SavedData;
use crate::repair::inventories::{NodeInventories, fetch_inventories};
use anyhow::{Context, Result, anyhow};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_objects::{EncryptedStore, Prefixes};
use splitpath_record::{Batch, NodeId, SequenceSet, StreamId};
use splitpath_runtime::{Request, Router, WorkClass, define_rpc, get_limits};
use splitpath_state::ClusterState;
use splitpath_state::object_store::ObjectStoreCommand;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const ACTIVITY: &str = "uploading the log";
/// A round starts no further object after this time, so that the progress of a long backlog is committed.
const ROUND_DURATION: Duration = Duration::from_secs(15);
/// How often the leader checks whether a round is due before its interval has passed.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// An object ends with the batch that reaches this many blocks or batches, which bounds its headers.
const TARGET_ROW_COUNT: usize = 1 << 14;

/// The batches that each node has reported.
type Copies = Vec<(NodeId, SequenceSet)>;

/// Uploads a non-empty prefix of the saved `sequences` as one object, and returns its end.
#[derive(Serialize, Deserialize)]
struct UploadBatches {
    stream: StreamId,
    sequences: Range<u64>,
    /// After a hedged save, the node lacks some batches. It fetches them, so that an object has no gap.
    copies: Copies,
}

define_rpc!(UploadBatches => u64, method = 2600, lane = Bulk, access = Node);

pub(super) fn register_handler(storage: &Storage, router: &Router) {
    let storage = storage.clone();
    router.register_handler(move |request: Request<UploadBatches>| storage.clone().upload_batches(request.header));
}

/// The batches of one stream that a round uploads.
struct PendingStream {
    stream: StreamId,
    sequences: SequenceSet,
    copies: Copies,
}

/// Divides the saved batches that are not uploaded among their holders. Those that failed recently come last.
fn plan_uploads(
    state: &ClusterState,
    inventories: &NodeInventories,
    failed_at: &BTreeMap<NodeId, Instant>,
) -> BTreeMap<NodeId, VecDeque<PendingStream>> {
    let mut plans = BTreeMap::<_, VecDeque<_>>::new();
    for (stream, batch_count) in SavedData::count_batches(state, inventories) {
        let pending = state.get_unstored_sequences(stream).take_before(batch_count);
        let list_copy = |(&node, inventory): (&NodeId, &crate::repair::inventories::NodeInventory)| {
            let held = inventory.log.streams.get(&stream)?.held.intersection(&pending);
            (!held.is_empty()).then_some((node, held))
        };
        let copies: Copies = inventories.iter().filter_map(list_copy).collect();
        let rank_copy = |(node, held): &&(NodeId, SequenceSet)| {
            let has_half = 2 * held.len() >= pending.len();
            let stream_count = plans.get(node).map_or(0, VecDeque::len);
            (
                failed_at.get(node).copied(),
                !has_half,
                stream_count,
                Reverse(held.len()),
            )
        };
        let Some(&(node, _)) = copies.iter().min_by_key(rank_copy) else {
            continue;
        };
        let sequences = (copies.iter()).fold(SequenceSet::default(), |all, (_, held)| all.union(held));
        plans.entry(node).or_default().push_back(PendingStream {
            stream,
            sequences,
            copies,
        });
    }
    plans
}

/// What one node has done in a round.
struct RoundResult {
    uploaded: BTreeMap<StreamId, SequenceSet>,
    /// Whether nothing remains.
    outcome: Result<bool>,
}

impl Storage {
    pub(super) async fn run_log_uploads(&self, store: &EncryptedStore) {
        let _alarm = store.alarms.clear_on_drop(ACTIVITY);
        let mut failed_at = BTreeMap::new();
        loop {
            let started_at = Instant::now();
            let published_counts = self.control.get_state().processing.published_batch_counts.clone();
            match store
                .alarms
                .monitor_attempt(ACTIVITY, self.run_round(&mut failed_at))
                .await
            {
                Err(_) => sleep(RETRY_INTERVAL).await,
                Ok(false) => {}
                // A restore keeps the published hours correctable only if it has their batches. And a disk that
                // fills up can evict only what is uploaded.
                Ok(true) => loop {
                    sleep(self.environment.host.align_delay(CHECK_INTERVAL)).await;
                    if started_at.elapsed() >= store.config.upload_interval
                        || self.control.get_state().processing.published_batch_counts != published_counts
                        || self.has_disk_excess()
                    {
                        break;
                    }
                },
            }
        }
    }

    pub(super) fn has_disk_excess(&self) -> bool {
        let status = self.replication_status.lock();
        (status.iter().flat_map(|status| status.disks.values())).any(|usage| usage.get_excess_bytes() > 0)
    }

    /// Returns whether all available batches are uploaded.
    async fn run_round(&self, failed_at: &mut BTreeMap<NodeId, Instant>) -> Result<bool> {
        let inventories = fetch_inventories(&self.environment, &self.control.get_state()).await;
        let state = self.control.get_state();
        let plans = plan_uploads(&state, &inventories, failed_at);
        let deadline = Instant::now() + ROUND_DURATION;
        let run_plan = |(node, streams)| self.request_uploads(&state, node, streams, deadline);
        let nodes = Vec::from_iter(plans.keys().copied());
        let mut uploaded = BTreeMap::new();
        let mut outcome = Ok(true);
        for (node, result) in nodes.into_iter().zip(join_all(plans.into_iter().map(run_plan)).await) {
            uploaded.extend(result.uploaded);
            match result.outcome {
                Ok(_) => drop(failed_at.remove(&node)),
                Err(_) => drop(failed_at.insert(node, Instant::now())),
            }
            outcome = outcome.and_then(|is_complete| Ok(result.outcome? && is_complete));
        }
        // A node that has failed gets another chance once the others have caught up.
        failed_at.retain(|_, time| time.elapsed() < MAX_UPLOAD_TIMEOUT);
        if !uploaded.is_empty() {
            // A restored tap must resume after the batches that the store has.
            let get_end = |stream| {
                uploaded
                    .get(&stream)
                    .map_or(0, |set: &SequenceSet| set.get_bounds().end)
            };
            self.commit_prefixes(&self.control.get_state(), get_end).await?;
            (self.propose_store_command(ObjectStoreCommand::RecordUploads(uploaded))).await?;
        }
        outcome
    }

    /// Has `node` upload one object of each of `streams` in turn.
    async fn request_uploads(
        &self,
        state: &ClusterState,
        node: NodeId,
        mut streams: VecDeque<PendingStream>,
        deadline: Instant,
    ) -> RoundResult {
        let mut uploaded = BTreeMap::<_, SequenceSet>::new();
        let mut first_error = None;
        // Otherwise a round that ends early would never reach the last streams.
        streams.rotate_left(self.environment.host.generate_random() as usize % streams.len());
        while Instant::now() < deadline
            && let Some(mut pending) = streams.pop_front()
        {
            let request = UploadBatches {
                stream: pending.stream,
                sequences: pending.sequences.ranges()[0].clone(),
                copies: pending.copies.clone(),
            };
            match self.request_upload(state, node, &request).await {
                Ok(end_sequence) => {
                    let done = uploaded.entry(pending.stream).or_default();
                    *done = done.union(&pending.sequences.take_before(end_sequence));
                    streams.extend((!pending.sequences.is_empty()).then_some(pending));
                }
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        let outcome = first_error.map_or(Ok(streams.is_empty()), Err);
        RoundResult { uploaded, outcome }
    }

    async fn upload_batches(self, request: UploadBatches) -> Result<u64> {
        let _permit = self.upload_lock.lock().await;
        let prefixes = self.check_writable().await?;
        let UploadBatches {
            stream,
            sequences,
            copies,
        } = request;
        // The allocator maps a buffer of 32 MiB or more anew, and its page faults cost more than the encryption.
        let target_bytes = get_limits().target_chunk_bytes / 4 * 3;
        let mut batches = Vec::<Batch>::new();
        let (mut size_bytes, mut row_count) = (0, 0);
        let mut unread = sequences.clone();
        while !unread.is_empty() && size_bytes < target_bytes && row_count < TARGET_ROW_COUNT {
            let max_end = unread.end.min(unread.start + (TARGET_ROW_COUNT - row_count) as u64);
            match self.read_any_batches(stream, unread.start..max_end, &copies).await {
                Err(_) if !batches.is_empty() => break,
                result => {
                    for batch in result? {
                        size_bytes += batch.payload.len() + batch.header.source_position.len();
                        row_count += 1 + batch.header.blocks.len() + batch.header.quality.len();
                        unread.start += 1;
                        batches.push(batch);
                    }
                }
            }
        }
        (self.write_log_object(&prefixes, stream, sequences.start, batches, 0)).await?;
        Ok(unread.start)
    }

    /// Returns at least the first of `sequences`, from this node if it has that batch.
    async fn read_any_batches(&self, stream: StreamId, sequences: Range<u64>, copies: &Copies) -> Result<Vec<Batch>> {
        let select_held =
            |held: &SequenceSet| sequences.start..held.find_first_missing(sequences.start).min(sequences.end);
        let local = self.log.find_held(stream, &sequences.clone().into());
        if local.contains(sequences.start) {
            let max_bytes = get_limits().target_transfer_bytes as u64;
            let batches = self
                .log
                .read_batches(stream, select_held(&local).into(), max_bytes)
                .await?;
            return Ok(batches.into_iter().map(|(_, batch)| batch).collect());
        }
        let mut result = Err(anyhow!("no node has reported it"));
        for (node, held) in copies.iter().filter(|(_, held)| held.contains(sequences.start)) {
            let mut remote = select_held(held);
            remote.end = remote.end.min(local.iter().next().unwrap_or(u64::MAX));
            result = self.fetch_batches(*node, stream, remote.into()).await;
            if result.is_ok() {
                break;
            }
        }
        result.with_context(|| format!("cannot read batch {} of stream {stream}", sequences.start))
    }

    /// `batches` are consecutive. See [`LogObjectName::trimmed_until`].
    pub(super) async fn write_log_object(
        &self,
        prefixes: &Prefixes,
        stream: StreamId,
        first_sequence: u64,
        batches: Vec<Batch>,
        trimmed_until: u32,
    ) -> Result<()> {
        let name = LogObjectName::new(first_sequence, batches.iter().map(|batch| &batch.header), trimmed_until);
        let parts = (self
            .environment
            .run_blocking(WorkClass::Urgent, move || encode_object(batches)))
        .await?;
        let directory = format_log_directory(prefixes.get_newest(), stream);
        (self
            .get_store()?
            .write_object(&format!("{directory}/{}", name.format_text()), parts))
        .await
    }
}
