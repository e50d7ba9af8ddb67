//! Chooses a correction's next stage. No I/O and no clock.

use crate::EngineConfig;
use crate::coordinator::inventories::Inventories;
use crate::coordinator::late_arrival::has_stopped_arriving;
use crate::protocol::SliceExtent;
use splitpath_join::ENCODED_KEY_BYTES;
use splitpath_record::time::{INTERVAL_MS, SLICE_MS};
use splitpath_record::{NodeId, SequenceSet, StreamId};
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    Correction, CorrectionPhase, StagePlan, StageResult, Track, find_replay_start_ms, get_closed_until_ms,
};
use std::collections::BTreeMap;
use std::ops::Range;

/// Later stages end only at checkpoints, which bounds the Raft state.
const MAX_SHORTENED_STAGE_COUNT: usize = 64;
/// The live track waits for a stage of all keys only if it has at most this many steps.
const MAX_FINAL_STEP_COUNT: usize = 2;
/// While a report waits for a correction, the live track waits for its filtered stages of this much recent event time.
const MAX_AWAITED_DURATION_MS: u64 = 3 * INTERVAL_MS;

/// A replay costs less than a correction once the late blocks are this fraction of the replayed input. See
/// `journal/design/late-records.md`.
const REPLAY_SHARE_DIVISOR: u64 = 20;

/// Returns how many changed keys one owner joins in a filtered stage. The default is a million.
pub(super) fn get_max_key_count(config: &EngineConfig) -> u64 {
    config.step_bytes / 4
}

/// Returns up to how many changed keys one node joins all of a stage, which saves the other owners' requests.
fn get_max_undivided_key_count(config: &EngineConfig) -> u64 {
    get_max_key_count(config) / 4096
}

/// Returns up to how many changed keys a stage is filtered.
fn get_max_filtered_key_count(state: &ClusterState, config: &EngineConfig) -> u64 {
    /// Bounds the memory of the filter on every holder.
    const MAX_FACTOR: usize = 16;
    get_max_key_count(config) * state.membership.assignment.len().clamp(1, MAX_FACTOR) as u64
}

/// Returns the number of keys that differ at the end of the last complete stage.
pub(super) fn count_patched_keys(correction: &Correction) -> u64 {
    correction.get_last_patch().map_or(0, |patch| patch.get_key_bytes()) / ENCODED_KEY_BYTES as u64
}

/// Whether a replay of the live track can replace `correction`, and costs less. `late` is the sum of its blocks.
pub(super) fn is_replay_cheaper(
    state: &ClusterState,
    correction: &Correction,
    late: &SliceExtent,
    config: &EngineConfig,
    wall_time_ms: u64,
) -> bool {
    let Some(start_ms) = find_replay_start_ms(state, correction).filter(|_| correction.results.is_empty()) else {
        return false;
    };
    let live = &state.processing.live;
    let replayed_bytes = live.planned_bytes - live.checkpoints[&start_ms].planned_bytes;
    let corrected_bytes = get_enclosing_bytes(live, &correction.time_ms);
    let is_cheaper = if late.record_count > get_max_filtered_key_count(state, config) {
        // A stage of all keys joins everything twice.
        replayed_bytes <= 2 * (corrected_bytes.end - corrected_bytes.start)
    } else {
        // A small correction is no reason to interrupt live work.
        late.record_count > get_max_key_count(config) / 16 && late.size_bytes * REPLAY_SHARE_DIVISOR >= replayed_bytes
    };
    // While late records keep arriving, one replay would follow the other and postpone every publication.
    is_cheaper
        && correction
            .get_late_blocks()
            .iter()
            .all(|late| has_stopped_arriving(state, late, config, wall_time_ms))
}

/// Returns the stored size of all input up to the checkpoint before `time_ms`, and up to the one after it.
pub(super) fn get_enclosing_bytes(live: &Track, time_ms: &Range<u64>) -> Range<u64> {
    let next = live.checkpoints.range(time_ms.end.max(time_ms.start)..).next();
    live.find_checkpoint(time_ms.start).1.planned_bytes
        ..next.map_or(live.planned_bytes, |(_, checkpoint)| checkpoint.planned_bytes)
}

/// Returns the next stage without its holders and shared scan, or `None` if the correction is complete.
///
/// `record_counts` has the changed records by slice. Time without changes is skipped unless a flow differs in it.
pub(super) fn plan_stage(
    state: &ClusterState,
    correction: &Correction,
    record_counts: &BTreeMap<u64, u64>,
    config: &EngineConfig,
) -> Option<StagePlan> {
    let live = &state.processing.live;
    let settings = &state.settings.join;
    let max_key_count = get_max_filtered_key_count(state, config);
    let joined_until_ms = correction.get_joined_until_ms();
    let patch = correction.get_last_patch();
    let changes = list_changes(state, correction, record_counts);
    if correction.is_expired() {
        let time_ms = changes.first()?.0.start..changes.last()?.0.end + settings.get_lookahead_ms();
        let is_distributed = record_counts.values().sum::<u64>() > get_max_key_count(config);
        return Some(StagePlan {
            changes_until_ms: time_ms.end,
            time_ms,
            is_distributed,
            ..StagePlan::default()
        });
    }
    let start_ms = if patch.is_some() {
        joined_until_ms
    } else {
        changes.first()?.0.start
    };
    let last_ms = if correction.get_dry_run_id().is_some() {
        correction.time_ms.end
    } else {
        live.planned_until_ms
    };
    let mut end_ms = live
        .checkpoints
        .range(start_ms + 1..)
        .next()
        .map_or(last_ms, |(&time_ms, _)| time_ms.min(last_ms));
    if let Some(gap_ms) = live.find_next_gap(start_ms) {
        end_ms = end_ms.min(gap_ms.start + settings.get_lookahead_ms());
    }
    if start_ms >= end_ms {
        return None;
    }
    let log_bytes = get_enclosing_bytes(live, &(start_ms..end_ms));
    let may_shorten =
        correction.results.len() < MAX_SHORTENED_STAGE_COUNT && log_bytes.end - log_bytes.start > config.step_bytes;
    // Most flows that a change affects have ended after this long.
    let expiry_ms = settings.idle_timeout_ms.next_multiple_of(SLICE_MS) + 2 * INTERVAL_MS;
    let mut key_count = count_patched_keys(correction);
    let mut changes_until_ms = start_ms;
    for (time_ms, record_count) in changes {
        let is_distant = time_ms.start > changes_until_ms + expiry_ms;
        let is_excessive = (key_count..key_count.saturating_add(record_count)).contains(&max_key_count)
            && time_ms.start >= start_ms + INTERVAL_MS;
        if time_ms.start >= end_ms || (may_shorten && (is_distant || is_excessive)) {
            end_ms = end_ms.min(time_ms.start);
            break;
        }
        (key_count, changes_until_ms) = (key_count.saturating_add(record_count), time_ms.end.min(end_ms));
    }
    let is_filtered = key_count <= max_key_count;
    let has_changes = changes_until_ms > start_ms;
    if may_shorten && (has_changes || !is_filtered) {
        end_ms = end_ms.min(changes_until_ms + expiry_ms);
    }
    let is_short =
        is_filtered || live.steps.iter().filter(|step| step.time_ms.end > start_ms).count() <= MAX_FINAL_STEP_COUNT;
    // Each further live step would add a stage, and its span would have to be summed before the report.
    let is_awaited = is_filtered
        && correction.delays_publication(get_closed_until_ms(live.planned_until_ms, settings))
        && live.planned_until_ms - start_ms <= MAX_AWAITED_DURATION_MS;
    let is_final = matches!(correction.phase, CorrectionPhase::Planning { is_final: true })
        || (end_ms == live.planned_until_ms && !has_changes && is_short && correction.get_dry_run_id().is_none())
        || is_awaited;
    // Only all owners together have the flows of a distributed stage. One alone would load them from a checkpoint.
    let has_several_parts = |result: &StageResult| result.totals.len() > 1 || result.totals_manifest.is_some();
    let follows_distributed = patch.is_some() && correction.results.last().is_some_and(has_several_parts);
    Some(StagePlan {
        time_ms: start_ms..end_ms,
        changes_until_ms,
        is_filtered,
        is_distributed: !is_filtered
            || key_count > get_max_undivided_key_count(config)
            || is_awaited && follows_distributed,
        is_final,
        ..StagePlan::default()
    })
}

/// Returns the times with changes that no stage has joined yet, each with its number of changed records.
fn list_changes(
    state: &ClusterState,
    correction: &Correction,
    record_counts: &BTreeMap<u64, u64>,
) -> Vec<(Range<u64>, u64)> {
    let applied = &state.processing.rules.applied;
    let from_ms = correction.get_joined_until_ms();
    let Some(policies) = correction.get_new_policies(applied) else {
        return record_counts
            .range(from_ms..)
            .map(|(&slice_ms, &count)| (slice_ms..slice_ms + SLICE_MS, count))
            .collect();
    };
    let readable_ms = SequenceSet::from(from_ms..correction.time_ms.end).difference(&state.list_unreadable_times());
    (readable_ms.ranges().iter())
        .flat_map(|time_ms| applied.list_differences(&policies, time_ms.clone()))
        .map(|(time_ms, _)| (time_ms, u64::MAX))
        .collect()
}

/// Spreads the streams over the nodes that hold their batches from `start_ms` on.
pub(super) fn choose_holders(
    state: &ClusterState,
    start_ms: u64,
    inventories: &Inventories,
) -> BTreeMap<StreamId, NodeId> {
    let mut loads = BTreeMap::new();
    let (_, checkpoint) = state.processing.find_correction_checkpoint(start_ms);
    let holders = state
        .processing
        .planned_batch_counts
        .iter()
        .map(|(&stream, &batch_count)| {
            let sequences = checkpoint.get_needed_sequences(stream).take_before(batch_count);
            let holder = inventories.choose_holder(state, stream, &sequences, &loads);
            *loads.entry(holder).or_default() += sequences.len();
            (stream, holder)
        });
    holders.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::time::HOUR_MS;
    use splitpath_state::processing::CorrectionScope;
    use splitpath_state::processing::testing::{STEP_BYTES, StateFixture, get_close_ms};

    const MINUTE_MS: u64 = 60_000;

    /// Runs the only correction of `fixture`. Its stages leave the key lists of `key_bytes`, and then none.
    fn list_stages(mut fixture: StateFixture, record_counts: &[(u64, u64)], key_bytes: &[u64]) -> Vec<StagePlan> {
        let id = fixture.state.processing.corrections[0].id;
        let record_counts = record_counts.iter().copied().collect();
        let mut plans = Vec::new();
        while let Some(plan) = plan_stage(
            &fixture.state,
            fixture.get_correction(id),
            &record_counts,
            &EngineConfig::default(),
        ) {
            fixture.join_stage(
                id,
                plan.time_ms.clone(),
                key_bytes.get(plans.len()).copied().unwrap_or(0),
            );
            plans.push(plan);
        }
        fixture.plan_stage(id, None).unwrap();
        plans
    }

    fn create_late_fixture() -> StateFixture {
        let mut fixture = StateFixture::with_hours(3);
        fixture.add_late_slice(0);
        fixture.start_late_correction();
        fixture
    }

    #[test]
    fn time_between_distant_late_records_is_skipped() {
        let plans = list_stages(
            create_late_fixture(),
            &[(0, 1), (5 * MINUTE_MS, 1), (50 * MINUTE_MS, 1)],
            &[],
        );
        assert!(plans.iter().all(|plan| plan.is_filtered && !plan.is_final));
        assert!(
            plans
                .into_iter()
                .map(|plan| plan.time_ms)
                .eq([0..25 * MINUTE_MS + SLICE_MS, 50 * MINUTE_MS..get_close_ms(1)])
        );
    }

    #[test]
    fn differing_flow_is_followed_through_each_checkpoint_and_only_then_pauses_the_live_track() {
        let plans = list_stages(create_late_fixture(), &[(50 * MINUTE_MS, 1)], &[7; 9]);
        let expected =
            [(1, false), (2, false), (3, true)].map(|(hour_index, is_final)| (get_close_ms(hour_index), is_final));
        assert!(plans.iter().map(|plan| (plan.time_ms.end, plan.is_final)).eq(expected));
    }

    #[test]
    fn many_records_end_a_filtered_stage_or_need_all_owners() {
        let plans = list_stages(create_late_fixture(), &[(0, 1), (10 * MINUTE_MS, 1 << 30)], &[]);
        assert!(
            plans
                .iter()
                .map(|plan| (plan.time_ms.start, plan.is_distributed))
                .eq([(0, false), (10 * MINUTE_MS, true)])
        );
    }

    #[test]
    fn rule_change_joins_all_keys_only_until_few_flows_differ() {
        let mut fixture = StateFixture::with_hours(9);
        fixture.reclassify_flows(HOUR_MS..2 * HOUR_MS);
        fixture.start_correction(CorrectionScope::Policies);
        let plans = list_stages(fixture, &[], &[1 << 30, 7]);
        let expected = [
            (get_close_ms(2), false),
            (get_close_ms(2) + 20 * MINUTE_MS, false),
            (get_close_ms(3), true),
        ];
        assert!(
            plans
                .iter()
                .map(|plan| (plan.time_ms.end, plan.is_filtered))
                .eq(expected)
        );
    }

    #[test]
    fn more_than_a_few_keys_are_divided_among_the_owners() {
        for (record_count, expected) in [(200, false), (1000, true)] {
            let plans = list_stages(create_late_fixture(), &[(0, record_count)], &[]);
            assert!(plans[0].is_filtered);
            assert_eq!(plans[0].is_distributed, expected);
        }
    }

    #[test]
    fn only_a_large_and_finished_burst_in_an_unpublished_hour_is_replayed() {
        let open_ms = get_close_ms(3);
        for (slice_ms, size_bytes, quiet_ms, expected) in [
            (open_ms, STEP_BYTES / 2, 5000, true),
            (open_ms, STEP_BYTES / 100, 5000, false),
            (open_ms, STEP_BYTES / 2, 1000, false),
            (open_ms - HOUR_MS, 100 * STEP_BYTES, 5000, false),
        ] {
            let mut fixture = StateFixture::with_hours(3);
            fixture.state.cluster_version = splitpath_record::NEWEST_CLUSTER_VERSION;
            fixture.process_until(open_ms + INTERVAL_MS);
            fixture.add_late_slice(slice_ms);
            let id = fixture.start_late_correction();
            let late = SliceExtent {
                size_bytes,
                record_count: 500_000,
                ..SliceExtent::default()
            };
            let now_ms = fixture.wall_time_ms + quiet_ms;
            let is_cheaper = is_replay_cheaper(
                &fixture.state,
                fixture.get_correction(id),
                &late,
                &EngineConfig::default(),
                now_ms,
            );
            assert_eq!(is_cheaper, expected);
        }
    }

    /// Returns a correction of the slice at `slice_ms` of hour 1, with a checkpoint a minute before that hour's end.
    fn start_open_hour_correction(slice_ms: u64, planned_until_ms: u64) -> (StateFixture, u64) {
        let mut fixture = StateFixture::with_hours(1);
        fixture.process_until(2 * HOUR_MS - MINUTE_MS);
        fixture.add_late_slice(slice_ms);
        fixture.process_until(planned_until_ms);
        let id = fixture.start_late_correction();
        (fixture, id)
    }

    #[test]
    fn live_track_waits_for_a_recent_correction_that_a_report_waits_for() {
        for (slice_ms, planned_until_ms, expected) in [
            (2 * HOUR_MS - INTERVAL_MS, get_close_ms(2), true),
            (2 * HOUR_MS - INTERVAL_MS, 2 * HOUR_MS, false),
            (2 * HOUR_MS - 30 * MINUTE_MS, get_close_ms(2), false),
        ] {
            let (fixture, id) = start_open_hour_correction(slice_ms, planned_until_ms);
            let record_counts = [(slice_ms, 1)].into();
            let plan = plan_stage(
                &fixture.state,
                fixture.get_correction(id),
                &record_counts,
                &EngineConfig::default(),
            );
            assert_eq!(plan.unwrap().is_final, expected);
        }
    }

    #[test]
    fn owners_that_have_the_differing_flows_finish_a_correction_that_a_report_waits_for() {
        let slice_ms = 2 * HOUR_MS - INTERVAL_MS;
        for (part_count, planned_until_ms, expected) in [
            (3, get_close_ms(2), true),
            (1, get_close_ms(2), false),
            (3, 2 * HOUR_MS, false),
        ] {
            let (mut fixture, id) = start_open_hour_correction(slice_ms, planned_until_ms);
            fixture.join_stage(id, slice_ms..2 * HOUR_MS - MINUTE_MS, 7);
            let mut correction = fixture.get_correction(id).clone();
            let totals = &mut correction.results[0].totals;
            totals.resize(part_count, totals[0].clone());
            let plan = plan_stage(
                &fixture.state,
                &correction,
                &[(slice_ms, 1)].into(),
                &EngineConfig::default(),
            );
            assert_eq!(plan.unwrap().is_distributed, expected);
        }
    }
}
