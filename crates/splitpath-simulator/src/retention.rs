//! Checks that time which the object store has leaves retention only by age, by a gap in the uploads, or by a release.

use splitpath_record::SequenceSet;
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_state::ClusterState;

/// A gap in the log can start this long before the log that the nodes have.
const MAX_GAP_LEAD_MS: u64 = 2 * HOUR_MS;

/// The causes for which stored time may leave retention in one run.
#[derive(Default)]
pub(crate) struct RetentionCheck {
    /// The longest `retention` of any node. `None` without an object store.
    pub retention_ms: Option<u64>,
    /// A disk has a budget, or has been full.
    pub has_small_disk: bool,
    /// The latest time up to which the operator has confirmed a release.
    pub released_until_ms: u64,
}

/// Returns the event time that no correction can join.
fn list_expired_times(state: &ClusterState) -> SequenceSet {
    let processing = &state.processing;
    (processing
        .live
        .list_gaps()
        .chain(Some(0..processing.get_joinable_from_ms())))
    .collect()
}

impl RetentionCheck {
    /// Describes the stored time that has left retention without a cause between `previous` and the later `state`.
    pub fn find_violation(&self, previous: &ClusterState, state: &ClusterState) -> Option<String> {
        let checkpoints = &previous.processing.live.checkpoints;
        let (&uploaded_until_ms, _) = checkpoints.iter().rfind(|(_, checkpoint)| checkpoint.is_uploaded())?;
        let aged_until_ms = state.processing.live.ready_until_ms.saturating_sub(self.retention_ms?);
        let has_backlog = !previous.has_stored_batches(|stream| previous.processing.get_planned_batch_count(stream))
            || !previous.list_pending_uploads().is_empty();
        let kept_until_ms = match self.has_small_disk && has_backlog {
            true => (previous.processing.local_floor_ms).saturating_sub(MAX_GAP_LEAD_MS),
            false => uploaded_until_ms,
        };
        // The first checkpoint has the time 0, but the log starts shortly before the next one.
        let log_from_ms = (checkpoints.keys().find(|&&time_ms| time_ms > 0))?.saturating_sub(MAX_GAP_LEAD_MS);
        let kept_from_ms = aged_until_ms.max(self.released_until_ms).max(log_from_ms);
        let kept_ms = SequenceSet::from(kept_from_ms.min(kept_until_ms)..kept_until_ms);
        let lost_ms = (list_expired_times(state).difference(&list_expired_times(previous))).intersection(&kept_ms);
        let has_uploaded_checkpoint = (checkpoints.iter())
            .any(|(&time_ms, checkpoint)| checkpoint.is_uploaded() && lost_ms.contains(time_ms.saturating_sub(1)));
        has_uploaded_checkpoint.then(|| {
            let end = format_time(lost_ms.get_bounds().end);
            format!(
                "stored time before {end} has left retention in version {} of the control state",
                state.version
            )
        })
    }
}
