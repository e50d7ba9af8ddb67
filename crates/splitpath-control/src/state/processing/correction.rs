//! A second track that repeats past event time, and then replaces the live track.

use super::track::{Revision, Track, get_closed_until_ms};
use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Correction {
    pub track: Track,
    /// How far the live track was planned when the correction started.
    pub target_ms: u64,
}

impl Correction {
    /// Whether the correction has recomputed every published hour, and can replace the live track.
    pub fn is_caught_up(&self, state: &ClusterState) -> bool {
        let summed_until_ms = self.track.summed_until_ms;
        summed_until_ms >= self.target_ms
            && get_closed_until_ms(summed_until_ms, &state.settings.join) >= state.archive.published_until_ms
    }
}

/// Starts a correction at the newest checkpoint that the live track's missing records cannot have affected.
pub(super) fn start_correction(state: &mut ClusterState, revision: Revision) -> Result<(), Rejection> {
    let live = &state.processing.live;
    let stale_from_ms = live
        .stale_from_ms
        .filter(|_| live.revision == revision && state.processing.correction.is_none())
        .ok_or_else(|| Rejection(format!("revision {revision} needs no further correction")))?;
    let checkpoints = live.list_usable_checkpoints().filter(|&(time_ms, _)| time_ms <= stale_from_ms);
    let checkpoints = checkpoints.map(|(time_ms, checkpoint)| (time_ms, checkpoint.clone())).collect();
    let mut track = Track { ready_until_ms: live.ready_until_ms, ..Track::from_checkpoints(revision + 1, checkpoints) };
    let closed_until_ms = get_closed_until_ms(track.summed_until_ms, &state.settings.join);
    track.closed_hours.extend(live.closed_hours.iter().filter(|hours| hours.until_ms <= closed_until_ms).cloned());
    state.processing.correction = Some(Correction { track, target_ms: live.planned_until_ms });
    Ok(())
}

/// Makes the correction the live track.
pub(super) fn finish_correction(state: &mut ClusterState) -> Result<(), Rejection> {
    let correction = state.processing.correction.take().filter(|correction| correction.is_caught_up(state));
    state.processing.live = correction.ok_or_else(|| Rejection("the correction has not caught up".into()))?.track;
    Ok(())
}
