//! Chooses a correction's next stage. No I/O and no clock.

use crate::EngineConfig;
use crate::coordinator::inventories::Inventories;
use splitpath_control::ClusterState;
use splitpath_control::state::processing::{Correction, CorrectionPhase, StagePlan, Track};
use splitpath_join::ENCODED_KEY_BYTES;
use splitpath_record::time::{INTERVAL_MS, SLICE_MS};
use splitpath_record::{NodeId, StreamId};
use std::collections::BTreeMap;
use std::ops::Range;

/// Later stages end only at checkpoints, which bounds the Raft state.
const MAX_SHORTENED_STAGE_COUNT: usize = 64;
/// The live track waits for a stage of all keys only if it has at most this many steps.
const MAX_FINAL_STEP_COUNT: usize = 2;

/// Returns how many changed keys one node joins alone.
fn get_max_key_count(config: &EngineConfig) -> u64 {
    config.step_bytes / 4
}

/// Returns up to how many changed keys of a stage with `log_bytes` cost less on one node than all keys on all nodes.
fn get_max_filtered_key_count(config: &EngineConfig, log_bytes: u64, owner_count: usize) -> u64 {
    /// Above the stored size of a typical flow, since every holder must also load the keys.
    const LOG_BYTES_PER_KEY: u64 = 64;
    /// Bounds the memory of the key set on every holder.
    const MAX_FACTOR: u64 = 16;
    let min_count = get_max_key_count(config);
    (log_bytes / LOG_BYTES_PER_KEY / owner_count.max(1) as u64).clamp(min_count, min_count * MAX_FACTOR)
}

/// Returns the stored size of all input up to the checkpoint before `time_ms`, and up to the one after it.
pub(super) fn get_enclosing_bytes(live: &Track, time_ms: &Range<u64>) -> Range<u64> {
    let next = live.checkpoints.range(time_ms.end.max(time_ms.start)..).next();
    live.find_checkpoint(time_ms.start).1.planned_bytes
        ..next.map_or(live.planned_bytes, |(_, checkpoint)| checkpoint.planned_bytes)
}

/// Returns the next stage without its holders, or `None` if the correction is complete.
///
/// `record_counts` has the changed records by slice. Time without changes is skipped unless a flow differs in it.
pub(super) fn plan_stage(
    state: &ClusterState,
    correction: &Correction,
    record_counts: &BTreeMap<u64, u64>,
    config: &EngineConfig,
) -> Option<StagePlan> {
    let (live, settings, max_key_count) = (&state.processing.live, &state.settings.join, get_max_key_count(config));
    let (joined_until_ms, patch) = (correction.get_joined_until_ms(), correction.get_last_patch());
    let changes = list_changes(state, correction, record_counts);
    if correction.is_expired() {
        let time_ms = changes.first()?.0.start..changes.last()?.0.end + settings.get_lookahead_ms();
        let is_distributed = record_counts.values().sum::<u64>() > max_key_count;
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
    if start_ms >= end_ms {
        return None;
    }
    let log_bytes = get_enclosing_bytes(live, &(start_ms..end_ms));
    let may_shorten =
        correction.results.len() < MAX_SHORTENED_STAGE_COUNT && log_bytes.end - log_bytes.start > config.step_bytes;
    // Most flows that a change affects have ended after this long.
    let expiry_ms = settings.idle_timeout_ms.next_multiple_of(SLICE_MS) + 2 * INTERVAL_MS;
    let key_bytes: u64 = patch
        .iter()
        .flat_map(|patch| &patch.keys)
        .map(|part| part.blob.length)
        .sum();
    let (mut key_count, mut changes_until_ms) = (key_bytes / ENCODED_KEY_BYTES as u64, start_ms);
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
    let owner_count = state.membership.assignment.len();
    let is_filtered = key_count <= get_max_filtered_key_count(config, log_bytes.end - log_bytes.start, owner_count);
    let has_changes = changes_until_ms > start_ms;
    if may_shorten && (has_changes || !is_filtered) {
        end_ms = end_ms.min(changes_until_ms + expiry_ms);
    }
    let is_short =
        is_filtered || live.steps.iter().filter(|step| step.time_ms.end > start_ms).count() <= MAX_FINAL_STEP_COUNT;
    let is_final = matches!(correction.phase, CorrectionPhase::Planning { is_final: true })
        || (end_ms == live.planned_until_ms && !has_changes && is_short && correction.get_dry_run_id().is_none());
    let (time_ms, holders) = (start_ms..end_ms, BTreeMap::new());
    Some(StagePlan {
        time_ms,
        changes_until_ms,
        is_filtered,
        is_distributed: !is_filtered,
        is_final,
        holders,
    })
}

/// Returns the times with changes that no stage has joined yet, each with its number of changed records.
fn list_changes(
    state: &ClusterState,
    correction: &Correction,
    record_counts: &BTreeMap<u64, u64>,
) -> Vec<(Range<u64>, u64)> {
    let (applied, from_ms) = (&state.processing.rules.applied, correction.get_joined_until_ms());
    let Some(policies) = correction.get_new_policies(applied) else {
        return record_counts
            .range(from_ms..)
            .map(|(&slice_ms, &count)| (slice_ms..slice_ms + SLICE_MS, count))
            .collect();
    };
    let differences = applied.list_differences(&policies, from_ms..correction.time_ms.end);
    differences
        .into_iter()
        .map(|(time_ms, _)| (time_ms, u64::MAX))
        .collect()
}

/// Spreads the streams over the nodes that hold their batches from `start_ms` on.
pub(super) fn choose_holders(
    state: &ClusterState,
    start_ms: u64,
    inventories: &Inventories,
) -> BTreeMap<StreamId, NodeId> {
    let (mut loads, (_, checkpoint)) = (BTreeMap::new(), state.processing.live.find_checkpoint(start_ms));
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
    use splitpath_control::state::processing::CorrectionScope;
    use splitpath_control::state::processing::testing::{StateFixture, get_close_ms};
    use splitpath_record::time::HOUR_MS;

    const MINUTE_MS: u64 = 60_000;

    /// Runs the only correction of `fixture`. Its stages leave the key lists of `key_bytes`, and then none.
    fn list_stages(mut fixture: StateFixture, record_counts: &[(u64, u64)], key_bytes: &[u64]) -> Vec<StagePlan> {
        let (id, record_counts) = (
            fixture.state.processing.corrections[0].id,
            record_counts.iter().copied().collect(),
        );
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
}

#[test]
fn filter_limit_grows_with_the_log_of_each_owner() {
    let get_limit = |log_bytes| get_max_filtered_key_count(&EngineConfig::default(), log_bytes, 24);
    assert_eq!([0, 6 << 30, 1 << 50].map(get_limit), [1 << 20, 4 << 20, 16 << 20]);
}
