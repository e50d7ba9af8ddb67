//! Decides whether event time that the object store has may leave retention. Every change of the floor asks here.
//!
//! See `journal/design/stored-history.md`.

use crate::ClusterState;

/// Why the floor advances.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloorCause {
    /// The leader's scheduler: age, or a disk that cannot wait for uploads.
    Schedule,
    /// Repair has found that earlier checkpoints or batches are lost.
    Repair,
    /// An operator has confirmed a release.
    Release,
}

impl ClusterState {
    /// Whether the floor may advance to `floor_ms`. The scheduler also requires the age in wall time.
    pub fn may_advance_floor(&self, floor_ms: u64, cause: FloorCause) -> bool {
        let Some(retention_ms) = self.object_store.retention_ms.filter(|_| self.cluster_version >= 6) else {
            return true;
        };
        let live = &self.processing.live;
        let is_expired = floor_ms.saturating_add(retention_ms) <= live.ready_until_ms;
        let mut passed = (live.checkpoints.range(..=floor_ms))
            .filter(|&(&time_ms, _)| time_ms > self.processing.get_joinable_from_ms());
        is_expired
            || match cause {
                // Without a possible gap, the store has no whole hour that a correction could use.
                FloorCause::Schedule => !self.can_add_gap(),
                FloorCause::Repair => !passed.any(|(_, checkpoint)| checkpoint.is_uploaded()),
                FloorCause::Release => true,
            }
    }
}
