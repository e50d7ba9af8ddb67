//! The asynchronous interface of the log, and its group commit.

use crate::catalog::Segment;
use crate::inventory::StreamInventory;
use crate::options::LogOptions;
use crate::pending_reads::PendingReads;
use crate::reader::{BatchReader, StoredBlock, UnreadableSegment};
use crate::recovery::{load_catalog, rescan_segment};
use crate::requests::{Append, DiskDurations, Expiry};
use crate::segment::{SegmentDirectory, SegmentId};
use crate::writer::Writer;
use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use splitpath_record::{Batch, CoverageEvidence, DatedQuality, SavedPrefix, SequenceSet, StreamId};
use splitpath_runtime::{Environment, OpenMode, WorkClass};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::{oneshot, watch};

/// Appends are refused while this much waits behind the current group.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// What a batch adds to the queue apart from its payload, so that empty batches are bounded too.
const BATCH_OVERHEAD_BYTES: usize = 1024;
/// A younger read does not count as delayed, which saves inspecting the threads.
const MIN_READ_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Queue {
    appends: Vec<Append>,
    waiters: Vec<oneshot::Sender<Result<DiskDurations, String>>>,
    size_bytes: usize,
    has_committer: bool,
}

pub(crate) struct Shared {
    environment: Environment,
    pub reader: BatchReader,
    /// Locked before the catalog, and by whatever adds, replaces or removes a segment.
    pub writer: Mutex<Writer>,
    queue: Mutex<Queue>,
    damage_count: AtomicU64,
    pending_reads: PendingReads,
}

/// The batches on one node's disk. Everything that it reports as held has been synced.
#[derive(Clone)]
pub struct Log {
    shared: Arc<Shared>,
}

impl Log {
    /// Opens or creates the log in `path`.
    pub async fn open(environment: Environment, path: PathBuf, options: LogOptions) -> Result<Self> {
        let directory = Arc::new(SegmentDirectory {
            disk: environment.disk.clone(),
            path,
            options,
        });
        let catalog = environment.run_blocking(WorkClass::Io, {
            let directory = directory.clone();
            move || {
                directory.disk.create_directory(&directory.path)?;
                load_catalog(&directory)
            }
        });
        let catalog = catalog
            .await
            .with_context(|| format!("cannot open the log in {}", directory.path.display()))?;
        let catalog = Arc::new(RwLock::new(catalog));
        let writer = Writer::new(directory.clone(), catalog.clone(), environment.host.clone()).into();
        let reader = BatchReader { directory, catalog };
        Ok(Self {
            shared: Arc::new(Shared {
                environment,
                reader,
                writer,
                queue: Mutex::default(),
                damage_count: 0.into(),
                pending_reads: PendingReads::default(),
            }),
        })
    }

    /// Returns once every batch of `append` is synced. Batches that are already held are not written again.
    pub async fn append_batches(&self, append: Append) -> Result<DiskDurations> {
        let (sender, receiver) = oneshot::channel();
        let had_committer = {
            let mut queue = self.shared.queue.lock();
            anyhow::ensure!(
                queue.size_bytes < MAX_QUEUED_BYTES,
                "the disk is too slow: {} bytes wait to be written",
                queue.size_bytes
            );
            queue.size_bytes += append
                .batches
                .iter()
                .map(|(_, batch)| BATCH_OVERHEAD_BYTES + batch.payload.len())
                .sum::<usize>();
            queue.appends.push(append);
            queue.waiters.push(sender);
            std::mem::replace(&mut queue.has_committer, true)
        };
        if !had_committer {
            tokio::spawn(self.clone().commit_queued_groups());
        }
        receiver
            .await
            .context("the log is closed")?
            .map_err(|message| anyhow!(message))
    }

    /// Commits everything that is queued as one group, until the queue is empty.
    async fn commit_queued_groups(self) {
        loop {
            let group = {
                let mut queue = self.shared.queue.lock();
                let has_committer = !queue.appends.is_empty();
                std::mem::replace(
                    &mut *queue,
                    Queue {
                        has_committer,
                        ..Queue::default()
                    },
                )
            };
            if group.appends.is_empty() {
                return;
            }
            let result = self
                .run_blocking(move |shared| shared.writer.lock().commit_group(group.appends))
                .await;
            let result = result.map_err(|error| format!("{error:#}"));
            group
                .waiters
                .into_iter()
                .for_each(|waiter| drop(waiter.send(result.clone())));
        }
    }

    /// Adopts `prefix` in memory if it is longer than the known saved prefix of `stream`.
    pub fn extend_saved_prefix(&self, stream: StreamId, prefix: &SavedPrefix) {
        self.shared.reader.catalog.write().extend_saved_prefix(stream, prefix);
    }

    pub fn get_saved_prefix(&self, stream: StreamId) -> SavedPrefix {
        self.shared
            .reader
            .catalog
            .read()
            .streams
            .get(&stream)
            .map(|state| state.saved_prefix.clone())
            .unwrap_or_default()
    }

    /// Returns the held batches of `stream` among `sequences`.
    pub fn find_held(&self, stream: StreamId, sequences: &SequenceSet) -> SequenceSet {
        let catalog = self.shared.reader.catalog.read();
        catalog
            .streams
            .get(&stream)
            .map(|state| sequences.intersection(&state.held))
            .unwrap_or_default()
    }

    /// Returns the first of the held `sequences`: those in one segment, or in several with `max_block_count` blocks.
    /// Segments without a block in `time_ms` count little, so that a query of one hour passes the later days quickly.
    pub fn limit_block_count(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: &Range<u64>,
        max_block_count: u64,
    ) -> SequenceSet {
        self.shared
            .reader
            .catalog
            .read()
            .limit_block_count(stream, sequences, time_ms, max_block_count)
    }

    /// Returns whether a batch beyond the saved prefix of `stream` has been lost since the log was opened.
    pub fn is_tail_damaged(&self, stream: StreamId) -> bool {
        self.shared
            .reader
            .catalog
            .read()
            .streams
            .get(&stream)
            .is_some_and(|state| state.lost_until > state.saved_prefix.batch_count)
    }

    /// Returns whether read errors, which can be transient, may be hiding batches.
    pub fn has_unreadable_segments(&self) -> bool {
        !self.shared.reader.catalog.read().unreadable_segments.is_empty()
    }

    pub fn list_unreadable_paths(&self) -> Vec<PathBuf> {
        let BatchReader { directory, catalog } = &self.shared.reader;
        Vec::from_iter(
            catalog
                .read()
                .unreadable_segments
                .iter()
                .map(|&id| directory.get_segment_path(id)),
        )
    }

    /// Returns whether some segment's read errors have lasted for fewer than `rescan_count` rescans.
    pub fn has_recent_read_errors(&self, rescan_count: u32) -> bool {
        let catalog = self.shared.reader.catalog.read();
        catalog
            .unreadable_segments
            .iter()
            .any(|id| catalog.rescan_counts.get(id) < Some(&rescan_count))
    }

    /// Returns the sequence of each batch of `stream` that damage may have destroyed, and the start of its earliest
    /// slice, which is `u64::MAX` if unknown.
    pub fn list_damaged_batches(&self, stream: StreamId) -> BTreeMap<u64, u64> {
        let catalog = self.shared.reader.catalog.read();
        let batches = catalog.damaged_batches.range((stream, 0)..=(stream, u64::MAX));
        batches
            .map(|(&(_, sequence), &start_ms)| (sequence, start_ms))
            .collect()
    }

    /// Reads from the segments until one responds. The batches of the others are no longer held.
    pub async fn probe_segments(&self) -> Result<()> {
        self.run_blocking(|shared| shared.retry_after_rebuilds(|| shared.probe_segment()))
            .await
    }

    pub fn describe_streams(&self) -> BTreeMap<StreamId, StreamInventory> {
        self.shared.reader.catalog.read().describe_streams()
    }

    /// Returns the total size of the segments and their indexes.
    pub fn get_disk_bytes(&self) -> u64 {
        self.shared.reader.catalog.read().disk_bytes
    }

    /// Removes the batches of `expiry`, and frees each segment that is at least half expired. Calls must not overlap.
    pub async fn expire_batches(&self, expiry: Expiry) -> Result<()> {
        let has_work = {
            let catalog = self.shared.reader.catalog.read();
            let is_known = |(stream, sequences): (_, &SequenceSet)| {
                catalog
                    .streams
                    .get(stream)
                    .is_some_and(|state| sequences.len() == u64::MAX || !state.held.is_disjoint(sequences))
            };
            !catalog.shrunk_segments.is_empty()
                || expiry.compacts_all && !(catalog.partly_expired_segments.is_empty() && expiry.blocks.is_empty())
                || expiry.blocks != catalog.expired_blocks
                || expiry.sequences.iter().any(is_known)
        };
        if !has_work {
            return Ok(());
        }
        self.run_blocking(move |shared| shared.retry_after_rebuilds(|| shared.expire_batches(&expiry)))
            .await
    }

    /// Scans the segments that had read errors again. Returns whether there were any.
    pub async fn rescan_unreadable_segments(&self) -> Result<bool> {
        let segments = self.shared.reader.catalog.read().unreadable_segments.clone();
        for &id in &segments {
            self.run_blocking(move |shared| shared.rebuild_index(id)).await;
        }
        let mut catalog = self.shared.reader.catalog.write();
        let count_rescans = |id: &SegmentId| (*id, catalog.rescan_counts.get(id).map_or(1, |count| count + 1));
        catalog.rescan_counts = catalog.unreadable_segments.iter().map(count_rescans).collect();
        Ok(!segments.is_empty())
    }

    /// Returns how often a segment or an index could not be read since the log was opened.
    pub fn get_damage_count(&self) -> u64 {
        self.shared.damage_count.load(Ordering::Relaxed)
    }

    /// Signals when a saved watermark enters another slice, or the held batches change in any other way than by the
    /// next unsaved batch of a stream.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.shared.reader.catalog.read().changes.subscribe()
    }

    /// Signals the subscribers of a change outside the log.
    pub fn notify_subscribers(&self) {
        self.shared.reader.catalog.read().changes.send_replace(());
    }

    /// Returns the blocks of `sequences`, late ones included, whose slice starts in `time_ms`, ordered by sequence and
    /// slice. Reads only the index. Fails unless all of `sequences` are held.
    pub async fn list_blocks(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: Range<u64>,
    ) -> Result<Vec<StoredBlock>> {
        let sequences = sequences.clone();
        self.run_query(move |reader| reader.list_blocks(stream, &sequences, &time_ms))
            .await
    }

    /// Returns the defects that the batches of `sequences` report, each with its sequence number.
    /// Reads only the index. Fails unless all of `sequences` are held.
    pub async fn list_quality(&self, stream: StreamId, sequences: &SequenceSet) -> Result<Vec<(u64, DatedQuality)>> {
        let sequences = sequences.clone();
        self.run_query(move |reader| reader.list_quality(stream, &sequences))
            .await
    }

    /// Like `list_quality`, for the evidence of the batches that have any.
    pub async fn list_evidence(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
    ) -> Result<Vec<(u64, CoverageEvidence)>> {
        let sequences = sequences.clone();
        self.run_query(move |reader| reader.list_evidence(stream, &sequences))
            .await
    }

    /// Returns the verified content of each of `blocks`. A batch that fails its checksum is no longer held afterwards.
    pub async fn read_blocks(&self, blocks: &[StoredBlock]) -> Result<Vec<Bytes>> {
        let blocks = blocks.to_vec();
        self.run_query(move |reader| reader.read_blocks(&blocks)).await
    }

    /// Returns the first batches of `sequences`, until they reach `max_bytes`. Fails unless all of them are held.
    pub async fn read_batches(
        &self,
        stream: StreamId,
        sequences: SequenceSet,
        max_bytes: u64,
    ) -> Result<Vec<(u64, Batch)>> {
        self.run_query(move |reader| reader.read_batches(stream, &sequences, max_bytes))
            .await
    }

    /// Returns for how long the oldest unfinished read has waited for the disk, or zero if it may be waiting for a core.
    pub fn get_read_delay(&self) -> Duration {
        let age = self.shared.pending_reads.get_oldest_age();
        if age >= MIN_READ_DELAY && !self.shared.environment.host.has_runnable_io_thread() {
            age
        } else {
            Duration::ZERO
        }
    }

    async fn run_query<T: Send + 'static>(
        &self,
        query: impl Fn(&BatchReader) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let pending_read = self.shared.pending_reads.start_read();
        self.run_blocking(move |shared| {
            // The read ends on this thread, because a busy caller may take its result much later.
            let _pending_read = pending_read;
            shared.retry_after_rebuilds(|| query(&shared.reader))
        })
        .await
    }

    async fn run_blocking<T: Send + 'static>(&self, work: impl FnOnce(&Shared) -> T + Send + 'static) -> T {
        let shared = self.shared.clone();
        self.shared
            .environment
            .run_blocking(WorkClass::Io, move || work(&shared))
            .await
    }
}

impl Shared {
    /// Runs `operation`, and again after rebuilding the index of each segment that it cannot read.
    fn retry_after_rebuilds<T>(&self, operation: impl Fn() -> Result<T>) -> Result<T> {
        let mut rebuilt_segments = Vec::new();
        loop {
            let result = operation();
            match result.as_ref().map_err(|error| (error, error.downcast_ref())) {
                Err((error, Some(&UnreadableSegment(id)))) if !rebuilt_segments.contains(&id) => {
                    if self.reader.catalog.read().get_segments().contains_key(&id) {
                        tracing::warn!("{error:#}");
                        self.damage_count.fetch_add(1, Ordering::Relaxed);
                        self.rebuild_index(id);
                    }
                    rebuilt_segments.push(id);
                }
                _ => return result,
            }
        }
    }

    /// Scans segment `id` again. Its damaged batches are then no longer held, so that repair can replace them.
    fn rebuild_index(&self, id: SegmentId) {
        let BatchReader { directory, catalog } = &self.reader;
        self.writer.lock().close_segment(id);
        let Some(length) = catalog.read().get_segments().get(&id).map(Segment::get_length) else {
            return;
        };
        let scan = rescan_segment(directory, id, length);
        let _writer = self.writer.lock();
        if catalog.read().get_segments().contains_key(&id) {
            let stored = scan.store_index(directory, id);
            catalog.write().add_scan(id, scan, stored);
        }
    }

    /// Reads the first byte of the newest segment that holds a batch and is considered readable.
    fn probe_segment(&self) -> Result<()> {
        let id = {
            let catalog = self.reader.catalog.read();
            let mut segments = catalog.get_segments().iter();
            let found =
                segments.rfind(|(id, segment)| !catalog.unreadable_segments.contains(id) && segment.has_batches());
            let Some((&id, _)) = found else { return Ok(()) };
            id
        };
        let file = self
            .reader
            .directory
            .open_segment(id, OpenMode::Existing)
            .context(UnreadableSegment(id))?;
        file.read_direct_at(0, 1).map(drop).context(UnreadableSegment(id))
    }
}
