//! With an object store, decides what nodes evict, and when the floor must pass what the store lacks. No I/O and no clock.

use super::decisions::Conditions;
use splitpath_state::ClusterState;
use splitpath_state::processing::LogGap;
use std::time::Duration;
use tokio::time::Instant;

/// How long a disk waits for uploads. Beyond it, the log gets a gap.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the newest checkpoint up to `target_ms` before which the store has everything, if nodes still keep some of that.
pub(super) fn choose_local_floor(state: &ClusterState, target_ms: u64) -> Option<u64> {
    let checkpoints = state.processing.live.list_restart_checkpoints().rev();
    let mut times_ms = checkpoints
        .map(|(time_ms, _)| time_ms)
        .filter(|&time_ms| time_ms <= target_ms);
    let (until_ms, eviction) = times_ms.find_map(|time_ms| Some((time_ms, state.plan_eviction(time_ms)?)))?;
    (!eviction.is_empty() || until_ms > state.processing.get_local_floor().0).then_some(until_ms)
}

/// Returns the gap that ends at the newest possible checkpoint up to `target_ms`. Only if there is no other, and
/// with `has_full_disk`, it takes hours from a waiting reclassification.
pub(super) fn choose_gap(state: &ClusterState, target_ms: u64, has_full_disk: bool) -> Option<LogGap> {
    let list_ends_ms = || {
        let checkpoints = state.processing.live.list_restart_checkpoints().rev();
        checkpoints
            .map(|(time_ms, _)| time_ms)
            .filter(|&time_ms| time_ms <= target_ms)
    };
    list_ends_ms().find_map(|end_ms| state.plan_gap(end_ms)).or_else(|| {
        let mut ends_ms = list_ends_ms().filter(|_| has_full_disk);
        ends_ms.find_map(|end_ms| state.plan_gap_in_reclassification(end_ms))
    })
}

/// The wait of the disks for the store.
#[derive(Default)]
pub(super) struct UploadWait {
    /// When a disk first needed a local floor that it does not have yet, and that floor.
    awaited: Option<(Instant, u64)>,
    /// The number of uploaded batches when a wait last timed out. There is no further wait until it changes.
    failed_at_count: Option<u64>,
}

impl UploadWait {
    /// Returns `target_ms` if the log before it must be deleted, since the disks cannot wait any longer, and otherwise 0.
    pub fn find_forced_floor_ms(&mut self, state: &ClusterState, conditions: &Conditions, target_ms: u64) -> u64 {
        let (local_floor_ms, _) = state.processing.get_local_floor();
        self.awaited
            .take_if(|&mut (_, awaited_ms)| awaited_ms <= local_floor_ms || conditions.excess_bytes == 0);
        if target_ms <= local_floor_ms {
            return 0;
        }
        let (started_at, _) = *self.awaited.get_or_insert((conditions.now, target_ms));
        let streams = state.object_store.streams.values();
        let uploaded_count = streams.map(|stored| stored.uploaded.len()).sum();
        let has_timed_out =
            conditions.now - started_at >= UPLOAD_TIMEOUT || self.failed_at_count == Some(uploaded_count);
        if !(has_timed_out && conditions.has_nearly_full_disk) {
            return 0;
        }
        self.failed_at_count = Some(uploaded_count);
        target_ms
    }
}
