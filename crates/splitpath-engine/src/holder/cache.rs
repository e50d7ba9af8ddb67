//! Keeps hashed chunks until every owner has fetched its share, in bounded memory.
//!
//! A chunk that is requested for the first time is *reserved*: it stays until all partitions are served. While the
//! reserved chunks fill the cache, requests for further new chunks wait. This keeps the owners within one cache size
//! of each other, so a slice of any size is hashed once. A chunk that is hashed again, for a recovering or stalled
//! owner, never waits and is evicted in least-recently-used order.
//!
//! The exception is a [`Takeover`]. Its chunks are reserved for the replayed partitions, and no other chunk is reserved
//! for its owners.
//!
//! An owner that waits for space requests no later step or read, for which others may wait in turn. So the earliest
//! request preempts the idle reservations of later chunks.
//!
//! Partitions that let a reservation time out are *absent*: nothing is reserved for them until they share a new chunk
//! with another owner. Owners that divide a stage into different steps share none, and must not wait for each other.
//! Nor is anything reserved for those that have committed their span, or their stage of a correction.

use crate::owner::Takeover;
use crate::protocol::FetchRecords;
use anyhow::Result;
use parking_lot::Mutex;
use splitpath_record::{Attribution, BlobRef, PartitionSet, StreamId};
use splitpath_state::processing::{BlockSelection, Correction, Revision, Track};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, OnceCell};
use tokio::time::Instant;

/// A full cache gives up on the owners that have not fetched a reserved chunk for this long.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// An owner that is not waiting itself requests a reserved chunk within this time.
const PREEMPTION_DELAY: Duration = Duration::from_millis(200);
/// Any chunk is evicted after one to two times this duration without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A filtered chunk is small and took a long scan, so it also waits for the successor of a failed owner.
const FILTERED_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The size charged for an entry that is tiny or still loading. It bounds the number of entries.
const MIN_ENTRY_BYTES: usize = 128 << 10;
const MAX_CURSOR_COUNT: usize = 4096;
const MAX_REPLAYED_CHUNK_COUNT: usize = 4096;
const MAX_REVISION_COUNT: usize = 16;

pub(super) struct ChunkCache<T> {
    /// The size of the reserved chunks of one revision, and twice that of all repeated chunks.
    capacity_bytes: usize,
    state: Mutex<CacheState<T>>,
    reservation_end: Notify,
}

struct CacheState<T> {
    /// In the order of their last access.
    entries: VecDeque<ChunkEntry<T>>,
    /// The start of the furthest step requested so far, and the first sequence of each of its requested chunks.
    cursors: BTreeMap<(Revision, StreamId), (u64, BTreeSet<u64>)>,
    /// The partitions that each chunk of a replay has served, also after its eviction. An owner can learn of a takeover
    /// before this node does.
    replayed_chunks: BTreeMap<ChunkKey, PartitionSet>,
    takeover: Takeover,
    absent_partitions: BTreeMap<Revision, PartitionSet>,
    stage_commits: BTreeMap<Revision, StageCommits>,
}

/// What the owners have committed of a correction or of the live track.
#[derive(Default, PartialEq)]
pub(super) struct StageCommits {
    /// The end of the last complete stage.
    complete_until_ms: u64,
    /// The end of the running stage, and the partitions that have committed it.
    running_until_ms: u64,
    partitions: PartitionSet,
}

impl StageCommits {
    /// Treats the spans of `track` as stages.
    pub fn from_track(track: &Track) -> Self {
        let mut commits = Self {
            complete_until_ms: track.summed_until_ms,
            ..Self::default()
        };
        if let Some(span) = track.spans.front() {
            commits.running_until_ms = span.time_ms.end;
            commits.partitions =
                (span.totals.pending.values()).fold(PartitionSet::all(), |rest, set| rest.difference(set));
        }
        commits
    }

    pub fn new(correction: &Correction) -> Self {
        let mut commits = Self::default();
        if let Some(result) = correction.results.last() {
            commits.complete_until_ms = result.end_ms;
        }
        if let Some(stage) = correction.get_stage() {
            commits.running_until_ms = stage.plan.time_ms.end;
            commits.partitions = stage
                .totals
                .parts
                .iter()
                .flat_map(|part| part.partitions.iter())
                .collect();
        }
        commits
    }

    /// Returns the partitions that have no further use for `selection`.
    fn list_finished_partitions(&self, selection: &BlockSelection) -> PartitionSet {
        match selection.time_ms.end {
            end_ms if end_ms <= self.complete_until_ms => PartitionSet::all(),
            end_ms if end_ms <= self.running_until_ms => self.partitions.clone(),
            _ => PartitionSet::default(),
        }
    }
}

/// The start of a chunk's step, its stream and its first sequence, in a revision.
type ChunkKey = (Revision, u64, StreamId, u64);

/// A chunk and its size in bytes.
type ChunkCell<T> = Arc<OnceCell<(Arc<T>, usize)>>;

struct ChunkEntry<T> {
    selection: BlockSelection,
    /// The filter of the chunk, if any.
    key_lists: Vec<BlobRef>,
    moved: Option<Attribution>,
    read_index: u32,
    cell: ChunkCell<T>,
    /// The revision whose owners the chunk is reserved for.
    reservation: Option<Revision>,
    /// Except those that a takeover delays.
    is_for_all_owners: bool,
    is_for_takeover: bool,
    /// The chunk was hashed for the first time, so the owners that share it have caught up.
    is_new: bool,
    /// The partitions of the first owner that requested the chunk.
    first_partitions: PartitionSet,
    served: PartitionSet,
    accessed_at: Instant,
}

impl<T> ChunkCache<T> {
    pub fn new(capacity_bytes: usize) -> Self {
        let state = Mutex::new(CacheState {
            entries: VecDeque::new(),
            cursors: BTreeMap::new(),
            replayed_chunks: BTreeMap::new(),
            takeover: Takeover::default(),
            absent_partitions: BTreeMap::new(),
            stage_commits: BTreeMap::new(),
        });
        Self {
            capacity_bytes,
            state,
            reservation_end: Notify::new(),
        }
    }

    /// Returns the cell of the chunk of `request`, once the cache has space for it.
    pub async fn wait_for_entry(&self, request: &FetchRecords) -> ChunkCell<T> {
        let stalled_at = Instant::now() + PREEMPTION_DELAY;
        loop {
            let reservation_end = self.reservation_end.notified();
            let is_stalled = Instant::now() >= stalled_at;
            if let Some(cell) = (self.state.lock()).find_or_admit(request, self.capacity_bytes, is_stalled) {
                if is_stalled {
                    // Other owners wait for the same chunk, or for the space that this request has released.
                    self.reservation_end.notify_waiters();
                }
                return cell;
            }
            // After a timeout, the next attempt preempts or evicts the idle reservations.
            let _ = tokio::time::timeout(PREEMPTION_DELAY / 2, reservation_end).await;
        }
    }

    /// Returns the chunk of `request`. `load`, which yields a chunk and its size, is polled only on a miss.
    pub async fn get_or_load(
        &self,
        request: &FetchRecords,
        load: impl Future<Output = Result<(T, usize)>>,
    ) -> Result<Arc<T>> {
        let cell = self.wait_for_entry(request).await;
        let result = cell
            .get_or_try_init(|| async { load.await.map(|(chunk, size)| (Arc::new(chunk), size)) })
            .await;
        let mut state = self.state.lock();
        if result.is_err() {
            state.entries.retain(|entry| !Arc::ptr_eq(&entry.cell, &cell));
            self.reservation_end.notify_waiters();
        }
        result.map(|(chunk, _)| chunk.clone())
    }

    /// Notes that `partitions` get the chunk of `selection` from another holder. A call of `mark_served` must follow.
    pub fn exclude_partitions(&self, selection: &BlockSelection, partitions: &PartitionSet) {
        if let Some(entry) = self
            .state
            .lock()
            .entries
            .iter_mut()
            .find(|entry| entry.selection == *selection && entry.key_lists.is_empty())
        {
            entry.served = entry.served.union(partitions);
        }
    }

    /// Notes that the partitions of `request` no longer need its chunk.
    pub fn mark_served(&self, request: &FetchRecords) {
        let mut state = self.state.lock();
        let index = state.entries.iter().position(|entry| entry.matches(request));
        // An entry in use is not evicted, so a chunk that exceeds the capacity still serves its further pages.
        let _used_cell = index.map(|index| state.entries[index].cell.clone());
        if let Some(mut entry) = index.and_then(|index| state.entries.remove(index)) {
            entry.served = entry.served.union(&request.partitions);
            if request.is_replay || state.is_for_takeover(request) {
                let served = state.replayed_chunks.entry(get_chunk_key(request)).or_default();
                *served = served.union(&entry.served);
                if state.replayed_chunks.len() > MAX_REPLAYED_CHUNK_COUNT {
                    state.replayed_chunks.pop_first();
                }
            }
            let absent = state.get_absent_partitions(request.revision);
            if entry.is_new && (entry.served.is_all() || !request.partitions.is_subset(&entry.first_partitions)) {
                *absent = absent.difference(&request.partitions.union(&entry.first_partitions));
            }
            if state.list_awaited_partitions(&entry).is_empty() && entry.reservation.take().is_some() {
                self.reservation_end.notify_waiters();
            }
            if !entry.served.is_all() {
                entry.accessed_at = Instant::now();
                state.entries.push_back(entry);
            }
        }
        state.evict_until_below(None, self.capacity_bytes / 2, Duration::ZERO);
    }

    /// Updates which partitions are expected to request chunks.
    pub fn set_progress(&self, stage_commits: BTreeMap<Revision, StageCommits>, takeover: Takeover) {
        let mut state = self.state.lock();
        if (&state.stage_commits, &state.takeover) == (&stage_commits, &takeover) {
            return;
        }
        if takeover.replayed.is_empty() && !state.takeover.replayed.is_empty() {
            state.replayed_chunks.clear();
        }
        // They were absent because their former owner had failed.
        let added = takeover.replayed.difference(&state.takeover.replayed);
        let absent = state.get_absent_partitions(takeover.revision);
        *absent = absent.difference(&added);
        (state.stage_commits, state.takeover) = (stage_commits, takeover);
        state.release_unawaited_entries();
        self.reservation_end.notify_waiters();
    }

    /// Frees the chunks that nobody asks for any more. Never returns.
    pub async fn evict_idle_entries(&self) {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            self.state.lock().entries.retain(|entry| {
                !entry.is_idle_for(if entry.key_lists.is_empty() {
                    IDLE_TIMEOUT
                } else {
                    FILTERED_IDLE_TIMEOUT
                })
            });
        }
    }
}

impl<T> CacheState<T> {
    /// Returns the partitions that are expected to request `entry`, and have not yet.
    fn list_awaited_partitions(&self, entry: &ChunkEntry<T>) -> PartitionSet {
        let Some(revision) = entry.reservation else {
            return PartitionSet::default();
        };
        let takeover = Some(&self.takeover).filter(|takeover| takeover.revision == revision);
        let mut expected = PartitionSet::default();
        if entry.is_for_all_owners {
            let commits = self.stage_commits.get(&revision);
            let finished = commits.map(|commits| commits.list_finished_partitions(&entry.selection));
            let unexpected = finished.iter().chain(takeover.map(|takeover| &takeover.delayed));
            expected = unexpected.fold(PartitionSet::all(), |rest, set| rest.difference(set));
        }
        if let Some(takeover) = takeover.filter(|_| entry.is_for_takeover) {
            expected = expected.union(&takeover.replayed);
        }
        let absent = self.absent_partitions.get(&revision).into_iter();
        absent.fold(expected.difference(&entry.served), |rest, set| rest.difference(set))
    }

    fn get_absent_partitions(&mut self, revision: Revision) -> &mut PartitionSet {
        if self.absent_partitions.len() > MAX_REVISION_COUNT {
            self.absent_partitions.pop_first();
        }
        self.absent_partitions.entry(revision).or_default()
    }

    /// Whether `request` is from an owner of the takeover, or reads ahead for one.
    fn is_for_takeover(&self, request: &FetchRecords) -> bool {
        let Takeover { revision, replayed, .. } = &self.takeover;
        *revision == request.revision
            && !replayed.is_empty()
            && (!request.partitions.is_disjoint(replayed) || request.partitions.is_empty() && request.is_replay)
    }

    /// Returns `None` if the chunk is to be reserved and must wait for space. `is_stalled` says that `request` has
    /// waited for [`PREEMPTION_DELAY`].
    fn find_or_admit(
        &mut self,
        request: &FetchRecords,
        capacity_bytes: usize,
        is_stalled: bool,
    ) -> Option<ChunkCell<T>> {
        let selection = &request.selection;
        if let Some(entry) = self.entries.iter_mut().rev().find(|entry| entry.matches(request)) {
            if entry.first_partitions.is_empty() {
                entry.first_partitions = request.partitions.clone();
            }
            return Some(entry.cell.clone());
        }
        let cursor_key = (request.revision, selection.stream);
        let start_ms = selection.time_ms.start;
        let sequence = selection.sequences.get_bounds().start;
        let advances_cursor = !request.is_replay
            && self.cursors.get(&cursor_key).is_none_or(|(step_ms, sequences)| {
                *step_ms < start_ms || (*step_ms == start_ms && !sequences.contains(&sequence))
            });
        let is_for_takeover = self.is_for_takeover(request);
        let served = (self.replayed_chunks.get(&get_chunk_key(request))).filter(|_| is_for_takeover);
        let mut entry = ChunkEntry {
            selection: selection.clone(),
            key_lists: request.key_lists.clone(),
            moved: request.moved,
            read_index: request.read_index,
            cell: ChunkCell::default(),
            reservation: (advances_cursor || is_for_takeover).then_some(request.revision),
            is_for_all_owners: advances_cursor,
            is_for_takeover,
            is_new: advances_cursor || is_for_takeover && served.is_none(),
            first_partitions: request.partitions.clone(),
            served: served.cloned().unwrap_or_default(),
            accessed_at: Instant::now(),
        };
        if !entry.is_new && self.list_awaited_partitions(&entry).is_subset(&request.partitions) {
            entry.reservation = None;
        }
        if entry.reservation.is_some() && self.count_used_bytes(entry.reservation) >= capacity_bytes {
            if is_stalled {
                self.release_skipped_entries(request);
            }
            self.preempt_later_entries(&entry, capacity_bytes);
            if !self.evict_until_below(entry.reservation, capacity_bytes, RESERVATION_TIMEOUT) {
                return None;
            }
        }
        if advances_cursor {
            let (step_ms, sequences) = self.cursors.entry(cursor_key).or_default();
            if std::mem::replace(step_ms, start_ms) != start_ms {
                sequences.clear();
            }
            sequences.insert(sequence);
            if self.cursors.len() > MAX_CURSOR_COUNT {
                self.cursors.pop_first();
            }
        }
        let cell = entry.cell.clone();
        self.entries.push_back(entry);
        Some(cell)
    }

    fn count_used_bytes(&self, reservation: Option<Revision>) -> usize {
        let entries = self.entries.iter().filter(|entry| entry.reservation == reservation);
        entries.map(ChunkEntry::get_charged_bytes).sum()
    }

    /// Ends the idle reservations that wait only for the owner of `request`. It has got those chunks from another holder,
    /// or requests them only after this one.
    fn release_skipped_entries(&mut self, request: &FetchRecords) {
        for entry in &mut self.entries {
            if entry.reservation == Some(request.revision) && entry.is_idle_for(PREEMPTION_DELAY) {
                entry.served = entry.served.union(&request.partitions);
            }
        }
        self.release_unawaited_entries();
    }

    /// Makes space for `admitted` by ending idle reservations of chunks that owners may request only after it.
    fn preempt_later_entries(&mut self, admitted: &ChunkEntry<T>, capacity_bytes: usize) {
        let is_preemptible = |entry: &&mut ChunkEntry<T>| {
            entry.reservation == admitted.reservation
                && entry.get_order() > admitted.get_order()
                && entry.is_idle_for(PREEMPTION_DELAY)
        };
        while self.count_used_bytes(admitted.reservation) >= capacity_bytes
            && let Some(entry) = (self.entries.iter_mut().filter(is_preemptible)).max_by_key(|entry| entry.get_order())
        {
            entry.reservation = None;
        }
    }

    /// Evicts entries of `reservation` that are idle for `min_idle_time`. Returns whether the rest are below the limit.
    fn evict_until_below(
        &mut self,
        reservation: Option<Revision>,
        limit_bytes: usize,
        min_idle_time: Duration,
    ) -> bool {
        let is_evictable = |entry: &ChunkEntry<T>| entry.reservation == reservation && entry.is_idle_for(min_idle_time);
        let mut used_bytes = self.count_used_bytes(reservation);
        while used_bytes >= limit_bytes
            && let Some(entry) =
                (self.entries.iter().position(is_evictable)).and_then(|index| self.entries.remove(index))
        {
            used_bytes = used_bytes.saturating_sub(entry.get_charged_bytes());
            let awaited = self.list_awaited_partitions(&entry);
            if let Some(revision) = reservation.filter(|_| !awaited.is_empty()) {
                tracing::debug!(revision, selection = ?entry.selection, ?awaited, "a reservation has timed out");
                let absent = self.get_absent_partitions(revision);
                *absent = absent.union(&awaited);
            }
        }
        used_bytes < limit_bytes
    }

    /// Ends the reservations that no partition is expected to use.
    fn release_unawaited_entries(&mut self) {
        for index in 0..self.entries.len() {
            if self.list_awaited_partitions(&self.entries[index]).is_empty() {
                self.entries[index].reservation = None;
            }
        }
    }
}

fn get_chunk_key(request: &FetchRecords) -> ChunkKey {
    let selection = &request.selection;
    let sequence = selection.sequences.get_bounds().start;
    (request.revision, selection.time_ms.start, selection.stream, sequence)
}

impl<T> ChunkEntry<T> {
    fn matches(&self, request: &FetchRecords) -> bool {
        self.selection == request.selection && self.key_lists == request.key_lists && self.moved == request.moved
    }

    /// An owner's request can wait only for those of its own that have a lower order.
    fn get_order(&self) -> (u64, u32) {
        (self.selection.time_ms.start, self.read_index)
    }

    fn get_charged_bytes(&self) -> usize {
        self.cell.get().map_or(0, |(_, size)| *size).max(MIN_ENTRY_BYTES)
    }

    fn is_idle_for(&self, duration: Duration) -> bool {
        Arc::strong_count(&self.cell) == 1 && self.accessed_at.elapsed() >= duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    const CHUNK_BYTES: usize = 1 << 20;
    const FIRST_HALF: Range<u16> = 0..2048;
    const SECOND_HALF: Range<u16> = 2048..4096;

    /// Requests the chunk that starts at `sequence`, and returns whether it had to be loaded.
    async fn request_chunk(cache: &ChunkCache<()>, sequence: u64, partitions: Range<u16>) -> bool {
        send_request(cache, sequence, partitions, false).await
    }

    async fn send_request(cache: &ChunkCache<()>, sequence: u64, partitions: Range<u16>, is_replay: bool) -> bool {
        serve_request(cache, create_request(sequence, partitions, is_replay)).await
    }

    fn create_request(sequence: u64, partitions: Range<u16>, is_replay: bool) -> FetchRecords {
        let stream = StreamId { tap: 0, epoch: 0 };
        let selection = BlockSelection {
            stream,
            sequences: (sequence..100).into(),
            time_ms: 0..1,
        };
        FetchRecords {
            revision: 0,
            selection,
            partitions: partitions.into(),
            is_replay,
            zone_holders: None,
            key_lists: Vec::new(),
            moved: None,
            read_index: 0,
        }
    }

    fn start_takeover(cache: &ChunkCache<()>, replayed: Range<u16>, delayed: Range<u16>) {
        let takeover = Takeover {
            revision: 0,
            replayed: replayed.into(),
            delayed: delayed.into(),
        };
        cache.set_progress(BTreeMap::new(), takeover);
    }

    async fn serve_request(cache: &ChunkCache<()>, request: FetchRecords) -> bool {
        let mut is_loaded = false;
        let load = async {
            is_loaded = true;
            Ok(((), CHUNK_BYTES))
        };
        cache.get_or_load(&request, load).await.unwrap();
        cache.mark_served(&request);
        is_loaded
    }

    #[tokio::test(start_paused = true)]
    async fn fast_owner_waits_so_that_each_chunk_is_loaded_once() {
        let cache = &ChunkCache::new(3 * CHUNK_BYTES);
        let count_loads = async |partitions: Range<u16>, delay| {
            let mut load_count = 0;
            for sequence in 0..20 {
                tokio::time::sleep(delay).await;
                load_count += usize::from(request_chunk(cache, sequence, partitions.clone()).await);
                assert!(cache.state.lock().entries.len() <= 3);
            }
            load_count
        };
        let owners = [
            count_loads(FIRST_HALF, Duration::ZERO),
            count_loads(SECOND_HALF, Duration::from_secs(1)),
        ];
        assert_eq!(futures::future::join_all(owners).await, [20, 0]);
        assert!(cache.state.lock().entries.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn replay_is_loaded_once_only_during_a_takeover() {
        for (replayed, expected_load_counts) in [(SECOND_HALF, [20, 0]), (0..0, [20, 20])] {
            let cache = &ChunkCache::new(3 * CHUNK_BYTES);
            start_takeover(cache, replayed.clone(), replayed);
            let count_loads = async |partitions: Range<u16>, delay| {
                let mut load_count = 0;
                for sequence in 0..20 {
                    tokio::time::sleep(delay).await;
                    load_count += usize::from(send_request(cache, sequence, partitions.clone(), true).await);
                }
                load_count
            };
            let owners = [
                count_loads(2048..3000, Duration::ZERO),
                count_loads(3000..4096, Duration::from_secs(1)),
            ];
            assert_eq!(futures::future::join_all(owners).await, expected_load_counts);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn owner_that_commits_its_stage_early_delays_nobody() {
        let running_stage = StageCommits {
            running_until_ms: 1,
            partitions: SECOND_HALF.into(),
            ..StageCommits::default()
        };
        let complete_stage = StageCommits {
            complete_until_ms: 1,
            ..StageCommits::default()
        };
        for commits in [running_stage, complete_stage] {
            const COMMIT_DELAY: Duration = Duration::from_millis(10);
            let cache = ChunkCache::new(3 * CHUNK_BYTES);
            let started_at = Instant::now();
            let request_chunks = async {
                for sequence in 0..20 {
                    request_chunk(&cache, sequence, FIRST_HALF).await;
                }
            };
            let commit_stage = async {
                tokio::time::sleep(COMMIT_DELAY).await;
                cache.set_progress([(0, commits)].into(), Takeover::default());
            };
            tokio::join!(request_chunks, commit_stage);
            assert_eq!(started_at.elapsed(), COMMIT_DELAY);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn owners_with_different_steps_delay_each_other_once() {
        let cache = &ChunkCache::new(CHUNK_BYTES);
        let started_at = Instant::now();
        let request_chunks = async |first_sequence: u64, partitions: Range<u16>| {
            for sequence in (first_sequence..40).step_by(2) {
                request_chunk(cache, sequence, partitions.clone()).await;
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::join!(request_chunks(0, FIRST_HALF), request_chunks(1, SECOND_HALF));
        assert!(started_at.elapsed() < 3 * RESERVATION_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_owner_delays_others_once_and_never_waits_itself() {
        let cache = ChunkCache::new(3 * CHUNK_BYTES);
        let started_at = Instant::now();
        for sequence in 0..20 {
            request_chunk(&cache, sequence, FIRST_HALF).await;
        }
        assert_eq!(started_at.elapsed(), RESERVATION_TIMEOUT);
        for sequence in 0..20 {
            request_chunk(&cache, sequence, SECOND_HALF).await;
        }
        assert_eq!(started_at.elapsed(), RESERVATION_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn owner_that_learns_of_a_takeover_before_the_holder_delays_nobody() {
        let cache = &ChunkCache::new(3 * CHUNK_BYTES);
        let started_at = Instant::now();
        let replay_chunks = async |sequences: Range<u64>, partitions: Range<u16>| {
            let mut load_count = 0;
            for sequence in sequences {
                load_count += usize::from(send_request(cache, sequence, partitions.clone(), true).await);
            }
            load_count
        };
        replay_chunks(0..10, 2048..3000).await;
        start_takeover(cache, SECOND_HALF, 0..4096);
        let load_counts = tokio::join!(replay_chunks(0..20, 3000..4096), replay_chunks(10..20, 2048..3000));
        assert_eq!(load_counts.0 + load_counts.1, 20);
        assert_eq!(started_at.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn new_chunks_do_not_wait_for_owners_that_replay() {
        let cache = ChunkCache::new(3 * CHUNK_BYTES);
        start_takeover(&cache, SECOND_HALF, SECOND_HALF);
        let started_at = Instant::now();
        for sequence in 0..20 {
            request_chunk(&cache, sequence, FIRST_HALF).await;
        }
        assert_eq!(started_at.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn takeover_reserves_chunks_for_partitions_whose_failed_owner_was_absent() {
        let cache = &ChunkCache::new(3 * CHUNK_BYTES);
        for sequence in 50..60 {
            request_chunk(cache, sequence, FIRST_HALF).await;
        }
        start_takeover(cache, SECOND_HALF, 0..4096);
        let mut fast_replay = std::pin::pin!(async {
            for sequence in 0..4 {
                send_request(cache, sequence, 2048..3000, true).await;
            }
        });
        assert!(futures::poll!(&mut fast_replay).is_pending());
        assert!(!send_request(cache, 0, 3000..4096, true).await);
        assert!(futures::poll!(&mut fast_replay).is_ready());
    }

    /// With zones, the owners of the first half ask this holder for both chunks, and the others only for the later one.
    #[tokio::test(start_paused = true)]
    async fn earlier_step_or_read_preempts_a_chunk_that_waits_for_its_owner() {
        for (later_ms, later_read_index) in [(1..2, 0), (0..1, 2)] {
            let cache = ChunkCache::new(CHUNK_BYTES);
            let mut later = create_request(0, SECOND_HALF, false);
            (later.selection.time_ms, later.read_index) = (later_ms, later_read_index);
            later.selection.stream.tap = 1;
            let started_at = Instant::now();
            serve_request(&cache, later).await;
            request_chunk(&cache, 0, FIRST_HALF).await;
            assert_eq!(started_at.elapsed(), PREEMPTION_DELAY);
            assert!(cache.state.lock().absent_partitions[&0].is_empty());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn owner_that_got_a_chunk_from_another_holder_releases_it_with_its_next_request() {
        let cache = ChunkCache::new(CHUNK_BYTES);
        let started_at = Instant::now();
        request_chunk(&cache, 0, FIRST_HALF).await;
        tokio::join!(
            request_chunk(&cache, 1, FIRST_HALF),
            request_chunk(&cache, 1, SECOND_HALF)
        );
        assert_eq!(started_at.elapsed(), PREEMPTION_DELAY);
    }
}
