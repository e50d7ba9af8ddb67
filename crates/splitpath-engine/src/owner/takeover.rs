//! Tells which partitions several owners replay at the same time. No I/O and no clock.

use super::task::find_task;
use splitpath_record::PartitionSet;
use splitpath_state::ClusterState;
use splitpath_state::processing::Revision;

/// The replay of moved partitions by their new owners. They all repeat the same steps, so they can share each chunk.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Takeover {
    pub revision: Revision,
    /// Empty unless several owners replay.
    pub replayed: PartitionSet,
    /// All partitions of the owners that replay. They fetch no new step meanwhile.
    pub delayed: PartitionSet,
}

impl Takeover {
    pub fn new(state: &ClusterState) -> Self {
        let live = &state.processing.live;
        let mut takeover = Self {
            revision: live.revision,
            ..Self::default()
        };
        let mut owner_count = 0;
        for (&node, assigned) in &state.membership.assignment {
            if !assigned.is_disjoint(&live.moved_partitions)
                && let Some(task) = find_task(live, node, None)
                && let replayed = (task.partitions.intersection(assigned)).intersection(&live.moved_partitions)
                && !replayed.is_empty()
            {
                takeover.replayed = takeover.replayed.union(&replayed);
                takeover.delayed = takeover.delayed.union(assigned);
                owner_count += 1;
            }
        }
        if owner_count < 2 {
            takeover.replayed = PartitionSet::default();
        }
        takeover
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::time::SLICE_MS;
    use splitpath_state::processing::testing::StateFixture;
    use splitpath_state::processing::{OutputKind, OwnerOutput, StepBoundary};
    use splitpath_state::{Command, MembershipCommand, NodeDescriptor};

    fn create_fixture() -> StateFixture {
        let mut fixture = StateFixture::default();
        fixture.state.cluster_version = splitpath_record::NEWEST_CLUSTER_VERSION;
        fixture
    }

    #[test]
    fn partitions_of_a_failed_owner_are_replayed_until_their_new_owners_commit_them() {
        let mut fixture = create_fixture();
        let lost = fixture.state.membership.assignment[&3].clone();
        fixture.plan_step(SLICE_MS, StepBoundary::Commit).unwrap();
        assert!(Takeover::new(&fixture.state).delayed.is_empty());
        (fixture.apply_command(Command::Membership(MembershipCommand::MarkDown(vec![3])))).unwrap();
        let takeover = Takeover::new(&fixture.state);
        assert_eq!((takeover.replayed, takeover.delayed), (lost, PartitionSet::all()));
        let assignment = fixture.state.membership.assignment.clone();
        let output = OwnerOutput {
            time_ms: SLICE_MS,
            kind: OutputKind::Totals,
        };
        fixture.commit_part(1, output, assignment[&1].clone()).unwrap();
        let takeover = Takeover::new(&fixture.state);
        assert!(takeover.replayed.is_empty());
        assert_eq!(takeover.delayed, assignment[&2]);
        fixture.commit_part(2, output, assignment[&2].clone()).unwrap();
        assert!(fixture.state.processing.live.moved_partitions.is_empty());
    }

    #[test]
    fn new_nodes_replay_only_once_a_span_is_pending_with_them() {
        let mut fixture = create_fixture();
        fixture.plan_step(SLICE_MS, StepBoundary::Commit).unwrap();
        let former_assignment = fixture.state.membership.assignment.clone();
        let nodes = [4, 5].map(|id: u64| NodeDescriptor {
            id,
            name: id.to_string(),
            address: id.to_string(),
            profile: Default::default(),
        });
        (fixture.apply_command(Command::Membership(MembershipCommand::RegisterAll(nodes.into())))).unwrap();
        let output = OwnerOutput {
            time_ms: SLICE_MS,
            kind: OutputKind::Totals,
        };
        for (owner, partitions) in former_assignment {
            assert!(Takeover::new(&fixture.state).delayed.is_empty());
            fixture.commit_part(owner, output, partitions).unwrap();
        }
        fixture.plan_step(2 * SLICE_MS, StepBoundary::None).unwrap();
        let assignment = &fixture.state.membership.assignment;
        let gained = assignment[&4].union(&assignment[&5]);
        let takeover = Takeover::new(&fixture.state);
        assert_eq!([&takeover.replayed, &takeover.delayed], [&gained; 2]);
    }
}
