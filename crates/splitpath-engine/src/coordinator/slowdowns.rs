//! Decides by how much to reduce the shares of the owners that finish their steps long after the others. No I/O and no
//! clock. See journal/design/slow-owners.md.

use splitpath_record::NodeId;
use splitpath_state::MembershipState;
use std::collections::BTreeMap;
use std::time::Duration;

/// A slowdown is replaced only by one that differs by this factor, so that noise moves no partitions.
const MIN_CHANGE_FACTOR: f64 = 1.4;
const RECOVERED_SLOWDOWN: f64 = 1.1;
const MAX_SLOWDOWN: f64 = 4.0;
/// With a full share, a slow owner would work this share of the time longer than the median: 0.5 s for each slice.
const MIN_EXCESS_SHARE: f64 = 1.0 / 60.0;

/// Returns the next value of `slowdown_percents`, given the duration and the input bytes of each owner's joins within
/// `elapsed`, during which no partition has moved.
pub(super) fn compute_slowdowns(
    membership: &MembershipState,
    joins: &BTreeMap<NodeId, (Duration, u64)>,
    elapsed: Duration,
) -> BTreeMap<NodeId, u16> {
    let measure_owner = |(&node, &(busy_time, input_bytes)): (&NodeId, &(Duration, u64))| {
        let busy_share = busy_time.div_duration_f64(elapsed);
        (input_bytes > 0).then(|| (node, busy_share, busy_share / input_bytes as f64))
    };
    let owners = Vec::from_iter(joins.iter().filter_map(measure_owner));
    let median_share = find_median(owners.iter().map(|owner| owner.1));
    let median_cost = find_median(owners.iter().map(|owner| owner.2));
    let mut percents = membership.slowdown_percents.clone();
    for (node, busy_share, byte_cost) in owners.into_iter().filter(|_| median_share > 0.0) {
        let current = percents.get(&node).map_or(1.0, |&percent| f64::from(percent) / 100.0);
        // An owner that is late only because it has more cores or a hot key, and so more input, is not slow. Neither
        // is one with few cores that finishes its small share in time.
        let slowdown = (current * busy_share / median_share).min(byte_cost / median_cost);
        let is_significant = (slowdown - 1.0) * median_share >= MIN_EXCESS_SHARE;
        // A share grows in small steps, because a machine's other load tends to return.
        let next = if slowdown >= current * MIN_CHANGE_FACTOR && is_significant {
            slowdown.min(MAX_SLOWDOWN)
        } else if slowdown <= (current / MIN_CHANGE_FACTOR).max(RECOVERED_SLOWDOWN) {
            current / MIN_CHANGE_FACTOR
        } else {
            continue;
        };
        if next > RECOVERED_SLOWDOWN {
            percents.insert(node, (100.0 * next) as u16);
        } else {
            percents.remove(&node);
        }
    }
    percents
}

/// Returns the upper median, so that most owners keep their weights, or 0 without values.
fn find_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::NEWEST_CLUSTER_VERSION;
    use splitpath_state::{ClusterState, Command, MembershipCommand};

    const SAMPLE_DURATION: Duration = Duration::from_secs(600);

    struct ClusterModel {
        state: ClusterState,
        random: fastrand::Rng,
        /// Has as much input as 300 others.
        hot_partition: Option<u16>,
    }

    impl ClusterModel {
        fn new(core_counts: &[u16]) -> Self {
            let mut state = ClusterState {
                version: 1,
                cluster_version: NEWEST_CLUSTER_VERSION,
                membership: MembershipState::from_zone_letters(&"a".repeat(core_counts.len())),
                ..ClusterState::default()
            };
            for (member, &core_count) in state.membership.members.values_mut().zip(core_counts) {
                member.profile.core_count = core_count;
            }
            let mut model = Self {
                state,
                random: fastrand::Rng::with_seed(1),
                hot_partition: None,
            };
            model.apply_slowdowns(BTreeMap::new());
            model
        }

        fn apply_slowdowns(&mut self, percents: BTreeMap<NodeId, u16>) {
            let command = Command::Membership(MembershipCommand::SetSlowdowns(percents));
            self.state.apply_command(command).unwrap();
        }

        /// Runs samples in which an owner takes `get_cost` seconds per byte, ± 8%. Returns the number of samples that moved
        /// partitions, and the last sample's ratio of the slowest owner's time to the median.
        fn run_samples(&mut self, count: usize, get_cost: impl Fn(NodeId) -> f64) -> (usize, f64) {
            let (mut move_count, mut ratio) = (0, 0.0);
            for _ in 0..count {
                let membership = self.state.membership.clone();
                let joins = BTreeMap::from_iter(membership.assignment.iter().map(|(&node, share)| {
                    let is_hot = self.hot_partition.is_some_and(|partition| share.contains(partition));
                    let input_bytes = share.len() as u64 + 300 * u64::from(is_hot);
                    let seconds = input_bytes as f64 * get_cost(node) * (0.92 + 0.16 * self.random.f64());
                    (node, (Duration::from_secs_f64(seconds), input_bytes))
                }));
                let seconds = || joins.values().map(|join| join.0.as_secs_f64());
                ratio = seconds().fold(0.0, f64::max) / find_median(seconds());
                self.apply_slowdowns(compute_slowdowns(&membership, &joins, SAMPLE_DURATION));
                move_count += usize::from(self.state.membership.assignment != membership.assignment);
            }
            (move_count, ratio)
        }
    }

    #[test]
    fn slow_owners_lose_partitions_once_and_get_them_back() {
        let mut model = ClusterModel::new(&[2; 24]);
        let get_costs = |factors: [f64; 2]| move |node: NodeId| 0.25 * factors.get(node as usize).unwrap_or(&1.0);
        assert_eq!(model.run_samples(100, get_costs([1.0, 1.1])).0, 0);
        let (move_count, ratio) = model.run_samples(100, get_costs([3.0, 5.0]));
        assert!(move_count == 1 && ratio < 1.5, "{move_count} moves, ratio {ratio}");
        assert_eq!(model.run_samples(100, get_costs([1.0, 1.0])).0, 4);
        assert!(model.state.membership.slowdown_percents.is_empty());
    }

    #[test]
    fn owner_near_the_threshold_does_not_oscillate() {
        for factor in [1.2, 1.3, 1.4, 1.5, 1.6, 2.0] {
            let get_cost = |node| if node == 0 { factor } else { 1.0 };
            let (move_count, _) = ClusterModel::new(&[2; 24]).run_samples(200, get_cost);
            assert!(move_count <= 4, "{move_count} moves with the factor {factor}");
        }
    }

    #[test]
    fn short_delays_unequal_cores_and_hot_keys_move_nothing() {
        let get_idle_cost = |node| if node == 0 { 0.005 } else { 0.001 };
        assert_eq!(ClusterModel::new(&[2; 4]).run_samples(20, get_idle_cost).0, 0);
        for core_counts in [[16, 2, 2, 2, 2], [2, 16, 16, 16, 16]] {
            let get_parallel_cost = |node: NodeId| 1.0 / f64::from(core_counts[node as usize]);
            assert_eq!(ClusterModel::new(&core_counts).run_samples(20, |_| 0.1).0, 0);
            assert_eq!(ClusterModel::new(&core_counts).run_samples(20, get_parallel_cost).0, 0);
        }
        let mut model = ClusterModel::new(&[2; 24]);
        model.hot_partition = Some(97);
        assert_eq!(model.run_samples(50, |_| 0.25).0, 0);
    }
}
