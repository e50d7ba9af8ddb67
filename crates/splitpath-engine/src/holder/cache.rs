//! Keeps hashed chunks until every owner has fetched its share, in bounded memory.
//!
//! A chunk that is requested for the first time is *reserved*: it stays until all partitions are served. While the
//! reserved chunks fill the cache, requests for further new chunks wait. This keeps the owners within one cache size
//! of each other, so a slice of any size is hashed once. A chunk that is hashed again, for a recovering or stalled
//! owner, never waits and is evicted in least-recently-used order.
//!
//! The exception is the replay of a failed owner's partitions, once all others have committed. It is reserved for them.
//!
//! Partitions that let a reservation time out are *absent*: nothing is reserved for them until they share a new chunk
//! with another owner. Owners that divide a stage into different steps share none, and must not wait for each other.
//! Nor is anything reserved for those that have committed their stage of a correction, possibly before its end.

use crate::protocol::FetchRecords;
use anyhow::Result;
use parking_lot::Mutex;
use splitpath_record::{Attribution, BlobRef, PartitionSet, StreamId};
use splitpath_state::ClusterState;
use splitpath_state::processing::{BlockSelection, Correction, Revision};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, OnceCell};
use tokio::time::Instant;

/// A full cache gives up on the owners that have not fetched a reserved chunk for this long.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Any chunk is evicted after one to two times this duration without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A filtered chunk is small and took a long scan, so it also waits for the successor of a failed owner.
const FILTERED_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The size charged for an entry that is tiny or still loading. It bounds the number of entries.
const MIN_ENTRY_BYTES: usize = 128 << 10;
const MAX_CURSOR_COUNT: usize = 4096;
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
    /// The start of the furthest step requested so far, and the first sequence of each of its requested chunks. Replays
    /// have their own, which the key's flag selects.
    cursors: BTreeMap<(Revision, StreamId, bool), (u64, BTreeSet<u64>)>,
    absent_partitions: BTreeMap<Revision, PartitionSet>,
    stage_commits: BTreeMap<Revision, StageCommits>,
}

/// What the owners have committed of a correction, or of a span that waits for a takeover.
#[derive(Default, PartialEq)]
pub(super) struct StageCommits {
    /// The end of the last complete stage.
    complete_until_ms: u64,
    /// The end of the running stage, and the partitions that have committed it.
    running_until_ms: u64,
    partitions: PartitionSet,
    reserves_replays: bool,
}

impl StageCommits {
    /// Returns those of the oldest span, if it waits only for partitions that several owners have gained from nodes that
    /// are down. All those owners then repeat the same steps.
    pub fn from_takeover(state: &ClusterState) -> Option<Self> {
        let membership = &state.membership;
        let span = state.processing.live.spans.front().filter(|span| span.is_ended)?;
        let pending = &span.totals.pending;
        let has_committed = |(node, partitions): (_, &PartitionSet)| {
            (membership.assignment.get(node)).is_some_and(|assigned| !assigned.is_subset(partitions))
        };
        let is_takeover = pending.len() > 1
            && pending.iter().all(has_committed)
            && membership.members.values().any(|member| !member.is_up());
        is_takeover.then(|| Self {
            complete_until_ms: 0,
            running_until_ms: span.time_ms.end,
            partitions: (pending.values()).fold(PartitionSet::all(), |rest, partitions| rest.difference(partitions)),
            reserves_replays: true,
        })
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

/// A chunk and its size in bytes.
type ChunkCell<T> = Arc<OnceCell<(Arc<T>, usize)>>;

struct ChunkEntry<T> {
    selection: BlockSelection,
    /// The filter of the chunk, if any.
    key_lists: Vec<BlobRef>,
    moved: Option<Attribution>,
    cell: ChunkCell<T>,
    /// The revision whose owners the chunk is reserved for.
    reservation: Option<Revision>,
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
        loop {
            let reservation_end = self.reservation_end.notified();
            if let Some(cell) = self.state.lock().find_or_admit(request, self.capacity_bytes) {
                return cell;
            }
            // After a timeout, the next attempt evicts the expired reservations.
            let _ = tokio::time::timeout(RESERVATION_TIMEOUT / 4, reservation_end).await;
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
        if let Some(entry) = index.and_then(|index| state.entries.remove(index)) {
            let served = entry.served.union(&request.partitions);
            let absent = state.get_absent_partitions(request.revision);
            if entry.is_new && (served.is_all() || !request.partitions.is_subset(&entry.first_partitions)) {
                *absent = absent.difference(&request.partitions.union(&entry.first_partitions));
            }
            let reservation = entry
                .reservation
                .filter(|&revision| state.is_awaited(revision, &entry.selection, &served));
            if reservation != entry.reservation {
                self.reservation_end.notify_waiters();
            }
            if !served.is_all() {
                state.entries.push_back(ChunkEntry {
                    reservation,
                    served,
                    accessed_at: Instant::now(),
                    ..entry
                });
            }
        }
        state.evict_until_below(None, self.capacity_bytes / 2, Duration::ZERO);
    }

    /// Ends the reservations that only the partitions of `stage_commits` have not used.
    pub fn set_stage_commits(&self, stage_commits: BTreeMap<Revision, StageCommits>) {
        let mut state = self.state.lock();
        if state.stage_commits == stage_commits {
            return;
        }
        (state.cursors).retain(|(revision, _, is_replay), _| !is_replay || stage_commits.contains_key(revision));
        state.stage_commits = stage_commits;
        let mut entries = std::mem::take(&mut state.entries);
        for entry in &mut entries {
            entry
                .reservation
                .take_if(|revision| !state.is_awaited(*revision, &entry.selection, &entry.served));
        }
        state.entries = entries;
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
    /// Whether a partition outside `served` is expected to request the chunk of `selection` for `revision`.
    fn is_awaited(&self, revision: Revision, selection: &BlockSelection, served: &PartitionSet) -> bool {
        let commits = self.stage_commits.get(&revision);
        let finished = commits.map(|commits| commits.list_finished_partitions(selection));
        let unexpected = finished.iter().chain(self.absent_partitions.get(&revision));
        !unexpected.fold(served.clone(), |union, set| union.union(set)).is_all()
    }

    fn get_absent_partitions(&mut self, revision: Revision) -> &mut PartitionSet {
        if self.absent_partitions.len() > MAX_REVISION_COUNT {
            self.absent_partitions.pop_first();
        }
        self.absent_partitions.entry(revision).or_default()
    }

    /// Returns `None` if the chunk is new and must wait for space.
    fn find_or_admit(&mut self, request: &FetchRecords, capacity_bytes: usize) -> Option<ChunkCell<T>> {
        let selection = &request.selection;
        if let Some(entry) = self.entries.iter_mut().rev().find(|entry| entry.matches(request)) {
            if entry.first_partitions.is_empty() {
                entry.first_partitions = request.partitions.clone();
            }
            return Some(entry.cell.clone());
        }
        let cursor_key = (request.revision, selection.stream, request.is_replay);
        let start_ms = selection.time_ms.start;
        let sequence = selection.sequences.get_bounds().start;
        let is_awaited_replay =
            |commits: &StageCommits| commits.reserves_replays && selection.time_ms.end <= commits.running_until_ms;
        let is_new = (!request.is_replay || self.stage_commits.get(&request.revision).is_some_and(is_awaited_replay))
            && self.cursors.get(&cursor_key).is_none_or(|(step_ms, sequences)| {
                *step_ms < start_ms || (*step_ms == start_ms && !sequences.contains(&sequence))
            });
        let reservation = is_new.then_some(request.revision);
        if is_new {
            if !self.evict_until_below(reservation, capacity_bytes, RESERVATION_TIMEOUT) {
                return None;
            }
            let (step_ms, sequences) = self.cursors.entry(cursor_key).or_default();
            if std::mem::replace(step_ms, start_ms) != start_ms {
                sequences.clear();
            }
            sequences.insert(sequence);
            if self.cursors.len() > MAX_CURSOR_COUNT {
                self.cursors.pop_first();
            }
        }
        let selection = selection.clone();
        let cell = ChunkCell::default();
        let served = PartitionSet::default();
        self.entries.push_back(ChunkEntry {
            selection,
            key_lists: request.key_lists.clone(),
            moved: request.moved,
            cell: cell.clone(),
            reservation,
            is_new,
            first_partitions: request.partitions.clone(),
            served,
            accessed_at: Instant::now(),
        });
        Some(cell)
    }

    /// Evicts entries of `reservation` that are idle for `min_idle_time`. Returns whether the rest are below the limit.
    fn evict_until_below(
        &mut self,
        reservation: Option<Revision>,
        limit_bytes: usize,
        min_idle_time: Duration,
    ) -> bool {
        let entries = self.entries.iter().filter(|entry| entry.reservation == reservation);
        let mut used_bytes: usize = entries.map(ChunkEntry::get_charged_bytes).sum();
        let mut served_by_all = PartitionSet::all();
        self.entries.retain(|entry| {
            let is_evicted =
                used_bytes >= limit_bytes && entry.reservation == reservation && entry.is_idle_for(min_idle_time);
            if is_evicted {
                served_by_all = served_by_all.intersection(&entry.served);
                used_bytes = used_bytes.saturating_sub(entry.get_charged_bytes());
            }
            !is_evicted
        });
        if let Some(revision) = reservation {
            let absent = self.get_absent_partitions(revision);
            *absent = absent.union(&PartitionSet::all().difference(&served_by_all));
        }
        used_bytes < limit_bytes
    }
}

impl<T> ChunkEntry<T> {
    fn matches(&self, request: &FetchRecords) -> bool {
        self.selection == request.selection && self.key_lists == request.key_lists && self.moved == request.moved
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
        let stream = StreamId { tap: 0, epoch: 0 };
        let selection = BlockSelection {
            stream,
            sequences: (sequence..100).into(),
            time_ms: 0..1,
        };
        let request = FetchRecords {
            revision: 0,
            selection,
            partitions: partitions.into(),
            is_replay,
            zone_holders: None,
            key_lists: Vec::new(),
            moved: None,
        };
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
        for (reserves_replays, expected_load_counts) in [(true, [20, 0]), (false, [20, 20])] {
            let cache = &ChunkCache::new(3 * CHUNK_BYTES);
            let commits = StageCommits {
                running_until_ms: 1,
                partitions: FIRST_HALF.into(),
                reserves_replays,
                ..StageCommits::default()
            };
            cache.set_stage_commits([(0, commits)].into());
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
                cache.set_stage_commits([(0, commits)].into());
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
}
