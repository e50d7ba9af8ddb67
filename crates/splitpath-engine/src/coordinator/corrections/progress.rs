//! Estimates how far a correction is.

use super::stages::get_enclosing_bytes;
use crate::coordinator::inventories::Inventories;
use crate::status::CorrectionStatus;
use splitpath_record::PARTITION_COUNT;
use splitpath_state::ClusterState;
use splitpath_state::processing::{Correction, CorrectionPhase};

/// How long flows differ after the last change is not known in advance, so that work counts as the last percent.
const MAX_JOINING_FRACTION: f64 = 0.99;

pub(in crate::coordinator) fn describe_correction(
    state: &ClusterState,
    correction: &Correction,
    inventories: &Inventories,
    wall_time_ms: u64,
) -> CorrectionStatus {
    let fraction = get_completed_fraction(state, correction, inventories);
    let elapsed_ms = wall_time_ms.saturating_sub(correction.started_at_ms.unwrap_or(wall_time_ms)) as f64;
    CorrectionStatus {
        reason: correction.reason.clone(),
        completed_fraction: fraction,
        processed_until_ms: correction.get_joined_until_ms(),
        target_ms: correction.time_ms.end.max(correction.get_joined_until_ms()),
        estimated_remaining_ms: (fraction > 0.0).then(|| (elapsed_ms * (1.0 - fraction) / fraction) as u64),
        is_cancellable: state.processing.is_cancellable(correction),
    }
}

/// Returns the joined share of the log that the changes span.
pub(super) fn get_completed_fraction(state: &ClusterState, correction: &Correction, inventories: &Inventories) -> f64 {
    let live = &state.processing.live;
    let joined_until_ms = correction.get_joined_until_ms();
    let (stage_ms, stage_fraction) = match &correction.phase {
        CorrectionPhase::Publishing => return 1.0,
        CorrectionPhase::Planning { .. } => (joined_until_ms..joined_until_ms, 0.0),
        CorrectionPhase::Joining(stage) => {
            let remaining = stage.totals.pending.iter().map(|(node, partitions)| {
                let progress = inventories
                    .reports
                    .get(node)
                    .and_then(|report| report.stage_progress.get(&correction.revision));
                let progress = progress.filter(|(end_ms, _)| *end_ms == stage.plan.time_ms.end);
                partitions.len() as f64 * (1.0 - progress.map_or(0.0, |(_, fraction)| *fraction))
            });
            (
                stage.plan.time_ms.clone(),
                1.0 - remaining.sum::<f64>() / f64::from(PARTITION_COUNT),
            )
        }
    };
    let [total, stage] = [&correction.time_ms, &stage_ms].map(|time_ms| get_enclosing_bytes(live, time_ms));
    if correction.is_expired() || total.is_empty() {
        return stage_fraction.min(MAX_JOINING_FRACTION);
    }
    let joined_bytes = (stage.start - total.start) as f64 + (stage.end - stage.start) as f64 * stage_fraction;
    (joined_bytes / (total.end - total.start) as f64).min(MAX_JOINING_FRACTION)
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::time::HOUR_MS;
    use splitpath_state::processing::CorrectionScope;
    use splitpath_state::processing::testing::{StateFixture, get_close_ms};

    #[test]
    fn remaining_time_follows_from_the_joined_share_of_the_log() {
        let mut fixture = StateFixture::with_hours(9);
        fixture.reclassify_flows(0..4 * HOUR_MS);
        let id = fixture.start_correction(CorrectionScope::Policies);
        let get_estimate = |fixture: &StateFixture| {
            let status = describe_correction(
                &fixture.state,
                fixture.get_correction(id),
                &Inventories::default(),
                1000,
            );
            (status.completed_fraction, status.estimated_remaining_ms)
        };
        assert_eq!(get_estimate(&fixture), (0.0, None));
        fixture.join_stage(id, 0..get_close_ms(1), 0);
        assert_eq!(get_estimate(&fixture), (0.25, Some(3000)));
    }
}
