//! Estimates the CPU that taps take on their home nodes, and measures the owners' speeds, so that busy and slow
//! nodes get fewer partitions.

use super::Coordinator;
use super::slowdowns::compute_slowdowns;
use splitpath_record::NodeId;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_state::{ClusterState, Command, MembershipCommand, MembershipState};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A shorter burst, such as the replay of a file, should move no partitions.
const MIN_SAMPLE_DURATION: Duration = Duration::from_mins(5);
/// At this rate of batches, a live tap and the saving of its first copy take about one core.
const BYTES_PER_CORE_SECOND: f64 = 32e6;
/// A load is replaced only once it has changed by this many thousandths of each core of the node.
const MIN_CHANGE_MILLICORES: u32 = 125;

impl Coordinator {
    /// Changes the loads only just after a checkpoint, when new owners have few steps to repeat. Never returns.
    pub(super) async fn track_tap_loads(&self) {
        let control = &self.services.control;
        let mut states = control.subscribe();
        loop {
            self.refresh_reports().await;
            let first_counters = self.get_home_tap_bytes();
            let first_joins = self.get_join_totals();
            let moved_count = control.get_state().membership.moved_partition_count;
            let sampled_at = Instant::now();
            sleep(MIN_SAMPLE_DURATION).await;
            let known_ms = get_checkpoint_ms(&control.get_state());
            let is_suitable = |time_ms| time_ms != known_ms && !is_near_hour_end(time_ms);
            _ = states.wait_for(|state| is_suitable(get_checkpoint_ms(state))).await;

            let rates = self.get_home_tap_bytes().into_iter().filter_map(|(node, size_bytes)| {
                let added_bytes = size_bytes.checked_sub(*first_counters.get(&node)?)?;
                Some((node, added_bytes as f64 / sampled_at.elapsed().as_secs_f64()))
            });
            let joins = self
                .get_join_totals()
                .into_iter()
                .filter_map(|(node, (time, size_bytes))| {
                    let &(first_time, first_bytes) = first_joins.get(&node)?;
                    Some((
                        node,
                        (time.checked_sub(first_time)?, size_bytes.checked_sub(first_bytes)?),
                    ))
                });
            let state = control.get_state();
            let membership = &state.membership;
            let loads = list_changed_loads(membership, rates);
            let slowdowns = compute_slowdowns(membership, &joins.collect(), sampled_at.elapsed());
            // The busy times are those of the present shares only if no partition has moved or is about to.
            let has_new_slowdowns = state.cluster_version >= 6
                && membership.moved_partition_count == moved_count
                && loads.values().all(|&millicores| millicores == 0)
                && slowdowns != membership.slowdown_percents;
            drop(state);
            let commands = [
                (!loads.is_empty()).then_some(MembershipCommand::SetTapLoads(loads)),
                has_new_slowdowns.then_some(MembershipCommand::SetSlowdowns(slowdowns)),
            ];
            for command in commands.into_iter().flatten() {
                tracing::info!(?command, "changing the weights of the owners");
                if let Err(error) = control.propose(Command::Membership(command)).await {
                    tracing::info!("cannot change the weights of the owners: {error:#}");
                }
            }
        }
    }

    fn get_join_totals(&self) -> BTreeMap<NodeId, (Duration, u64)> {
        let reports = &self.inventories.borrow().reports;
        (reports.iter())
            .map(|(&node, report)| (node, (report.load.busy_time, report.load.input_bytes)))
            .collect()
    }

    fn get_home_tap_bytes(&self) -> BTreeMap<NodeId, u64> {
        let reports = &self.inventories.borrow().reports;
        reports
            .iter()
            .map(|(&node, report)| (node, report.inventory.home_tap_bytes))
            .collect()
    }
}

fn get_checkpoint_ms(state: &ClusterState) -> u64 {
    state.processing.live.get_recovery_checkpoint().0
}

/// Whether a move of partitions at `time_ms` could delay a report.
fn is_near_hour_end(time_ms: u64) -> bool {
    !(INTERVAL_MS..=HOUR_MS - INTERVAL_MS).contains(&(time_ms % HOUR_MS))
}

/// Returns the entries of `tap_millicores` that should change, given the bytes per second of each node's home taps.
/// A node with a light tap gets the load 0, which moves no partition.
fn list_changed_loads(
    membership: &MembershipState,
    rates: impl IntoIterator<Item = (NodeId, f64)>,
) -> BTreeMap<NodeId, u32> {
    let find_change = |(node, bytes_per_second): (NodeId, f64)| {
        let core_count = u32::from(membership.members.get(&node)?.profile.core_count.max(1));
        let millicores = (1000.0 * bytes_per_second / BYTES_PER_CORE_SECOND) as u32;
        let known_millicores = membership.tap_millicores.get(&node).copied();
        if millicores.abs_diff(known_millicores.unwrap_or(0)) >= MIN_CHANGE_MILLICORES * core_count {
            Some((node, millicores))
        } else {
            (known_millicores.is_none() && bytes_per_second > 0.0).then_some((node, 0))
        }
    };
    rates.into_iter().filter_map(find_change).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_change_of_a_tap_moves_partitions() {
        let mut state = ClusterState {
            version: 1,
            membership: MembershipState::from_zone_letters("aaaa"),
            ..ClusterState::default()
        };
        state
            .membership
            .members
            .values_mut()
            .for_each(|member| member.profile.core_count = 2);
        for (tap_cores, expected_shares) in [
            ([0.2, 0.1, 0.1, 0.0], [1024; 4]),
            ([1.0, 0.1, 0.1, 0.0], [586, 1170, 1170, 1170]),
            ([1.2, 0.2, 0.0, 0.0], [586, 1170, 1170, 1170]),
            ([9.0, 0.0, 0.0, 0.0], [316, 1260, 1260, 1260]),
            ([0.0; 4], [1024; 4]),
        ] {
            let rates = (0..).zip(tap_cores.map(|cores| cores * BYTES_PER_CORE_SECOND));
            let loads = list_changed_loads(&state.membership, rates);
            state
                .apply_command(Command::Membership(MembershipCommand::SetTapLoads(loads)))
                .unwrap();
            let shares = Vec::from_iter(state.membership.assignment.values().map(|share| share.len()));
            assert_eq!(shares, expected_shares);
            assert!(state.membership.tap_millicores.keys().eq(&[0, 1, 2]));
        }
    }
}
