//! The time from the last watermark of an hour to its report.

use super::track::get_closed_until_ms;
use crate::ClusterState;
use crate::effect::Effect;
use splitpath_limits::get_limits;
use splitpath_record::time::SLICE_MS;
use std::time::Duration;

const MIN_CLOSING_TIMEOUT: Duration = Duration::from_secs(8);
/// The next step follows after a slice.
const MAX_CLOSING_TIMEOUT: Duration = Duration::from_millis(SLICE_MS);
/// An owner that takes over partitions reads at least this fast.
const REPLAY_BYTES_PER_SECOND: u64 = 32 << 20;
/// The assignment is frozen from this much event time before the close of an hour. That covers a replay of the steps
/// between two checkpoints, and the two checkpoints before the close.
const FREEZE_LEAD_MS: u64 = 300_000;
/// It stays frozen until the report, but for at most this much event time after the close.
const FREEZE_LAG_MS: u64 = 120_000;

/// Returns the size of one owner's share of the recovery checkpoint and of the steps since.
fn get_replay_bytes(state: &ClusterState) -> u64 {
    let live = &state.processing.live;
    let (_, checkpoint) = live.get_recovery_checkpoint();
    let size_bytes = checkpoint.get_live_flow_bytes() + live.planned_bytes.saturating_sub(checkpoint.planned_bytes);
    size_bytes / state.membership.assignment.len().max(1) as u64
}

/// Returns how long other work waits at most for a report, which may itself wait for a correction or a takeover.
pub fn get_closing_timeout(state: &ClusterState) -> Duration {
    let replay_duration = Duration::from_secs(get_replay_bytes(state) / REPLAY_BYTES_PER_SECOND);
    (MIN_CLOSING_TIMEOUT + replay_duration).min(MAX_CLOSING_TIMEOUT)
}

/// Whether partitions move only if their owner fails or is drained, because a report would wait for their replay.
pub fn is_assignment_frozen(state: &ClusterState) -> bool {
    let live = &state.processing.live;
    let settings = &state.settings.join;
    let closed_until_ms = get_closed_until_ms(live.ready_until_ms.saturating_sub(FREEZE_LAG_MS), settings);
    Effect::Takeovers.applies_at(state.cluster_version)
        && get_closed_until_ms(live.planned_until_ms.saturating_add(FREEZE_LEAD_MS), settings)
            > closed_until_ms.max(state.archive.published_until_ms)
        && get_replay_bytes(state) >= get_limits().max_body_bytes as u64
}

/// Whether an hour closes once the slice at `slice_ms` is ready.
pub fn is_closing_slice(state: &ClusterState, slice_ms: u64) -> bool {
    let settings = &state.settings.join;
    get_closed_until_ms(slice_ms + SLICE_MS, settings) > get_closed_until_ms(slice_ms, settings)
}

/// Whether the last step has closed an hour that is not published yet, and no backlog follows it.
pub fn is_report_due(state: &ClusterState) -> bool {
    let live = &state.processing.live;
    live.planned_until_ms == live.ready_until_ms
        && is_closing_slice(state, live.planned_until_ms.saturating_sub(SLICE_MS))
        && get_closed_until_ms(live.planned_until_ms, &state.settings.join) > state.archive.published_until_ms
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::processing::testing::{StateFixture, get_close_ms};
    use crate::processing::{OutputKind, StepBoundary};
    use crate::{Command, MembershipCommand, NodeDescriptor};
    use splitpath_record::{NEWEST_CLUSTER_VERSION, NodeId};

    /// Returns a cluster whose node 3 is down, and whose last step ends at `end_ms`, a slice after its checkpoint.
    fn create_fixture(end_ms: u64) -> StateFixture {
        let mut fixture = StateFixture::with_hours(1);
        fixture.state.cluster_version = NEWEST_CLUSTER_VERSION;
        change_membership(&mut fixture, MembershipCommand::MarkDown(vec![3]));
        fixture.process_until(end_ms - SLICE_MS);
        fixture.plan_step(end_ms, StepBoundary::None).unwrap();
        fixture
    }

    fn change_membership(fixture: &mut StateFixture, command: MembershipCommand) {
        fixture.apply_command(Command::Membership(command)).unwrap();
    }

    fn register_node(fixture: &mut StateFixture, id: NodeId) {
        let node = NodeDescriptor {
            id,
            name: id.to_string(),
            address: id.to_string(),
            profile: Default::default(),
        };
        change_membership(fixture, MembershipCommand::Register(node));
    }

    fn list_owners(fixture: &StateFixture) -> Vec<NodeId> {
        fixture.state.membership.assignment.keys().copied().collect()
    }

    #[test]
    fn node_that_returns_at_the_close_gets_its_partitions_with_the_report() {
        let mut fixture = create_fixture(get_close_ms(2) - SLICE_MS);
        let assignment = fixture.state.membership.assignment.clone();
        register_node(&mut fixture, 3);
        fixture.plan_step(get_close_ms(2), StepBoundary::Commit).unwrap();
        assert!(fixture.state.membership.is_up(3));
        assert_eq!(fixture.state.membership.assignment, assignment);
        fixture.sum_span(&[OutputKind::Totals]);
        fixture.publish_until(2).unwrap();
        assert_eq!(
            fixture.state.membership.assignment,
            fixture.state.membership.home_assignment
        );
        assert_eq!(list_owners(&fixture), [1, 2, 3]);
    }

    #[test]
    fn report_that_is_overdue_does_not_keep_a_node_without_partitions() {
        let mut fixture = create_fixture(get_close_ms(2) + FREEZE_LAG_MS - SLICE_MS);
        register_node(&mut fixture, 3);
        assert_eq!(list_owners(&fixture), [1, 2]);
        (fixture.plan_step(get_close_ms(2) + FREEZE_LAG_MS, StepBoundary::None)).unwrap();
        assert_eq!(list_owners(&fixture), [1, 2, 3]);
    }

    #[test]
    fn node_gets_its_partitions_at_once_if_no_report_would_wait_for_them() {
        let closing_ms = get_close_ms(2) - SLICE_MS;
        let early = create_fixture(get_close_ms(2) - FREEZE_LEAD_MS - SLICE_MS);
        let [mut checkpointed, mut in_backlog, mut in_upgrade] = [closing_ms; 3].map(create_fixture);
        checkpointed.process_until(get_close_ms(2));
        in_backlog.state.processing.live.ready_until_ms = get_close_ms(3);
        in_upgrade.state.cluster_version = 5;
        for mut fixture in [early, checkpointed, in_backlog, in_upgrade] {
            register_node(&mut fixture, 3);
            assert_eq!(list_owners(&fixture), [1, 2, 3]);
        }
    }

    #[test]
    fn frozen_assignment_moves_the_partitions_of_a_failed_owner_but_not_to_a_minority() {
        let mut fixture = create_fixture(get_close_ms(2) - SLICE_MS);
        register_node(&mut fixture, 3);
        change_membership(&mut fixture, MembershipCommand::MarkDown(vec![2]));
        assert_eq!(list_owners(&fixture), [1]);
        assert!(fixture.state.membership.assignment[&1].is_all());
        register_node(&mut fixture, 4);
        assert_eq!(list_owners(&fixture), [1, 3, 4]);
    }

    #[test]
    fn closing_timeout_grows_with_the_replay() {
        let mut fixture = StateFixture::with_hours(1);
        assert_eq!(get_closing_timeout(&fixture.state), MIN_CLOSING_TIMEOUT);
        for (index, expected_seconds) in [(1, 18), (2, 29), (3, 30)] {
            (fixture.plan_step(get_close_ms(1) + index * SLICE_MS, StepBoundary::None)).unwrap();
            assert_eq!(get_closing_timeout(&fixture.state).as_secs(), expected_seconds);
        }
    }
}
