//! Finds the owners that need much longer for their share of the live work than the others. They delay every report.

use splitpath_record::NodeId;
use splitpath_state::MembershipState;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

const WINDOW: Duration = Duration::from_secs(300);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(30);
/// A slow owner needs at least this multiple of the median time per partition.
const SLOWDOWN_FACTOR: f64 = 4.0;
/// An owner that has worked for less within [`WINDOW`] delays nothing, however fast the others are.
const MIN_BUSY_TIME: Duration = Duration::from_secs(20);

/// Samples of each node's total busy time, oldest first. The last one is from its latest report.
#[derive(Default)]
pub(super) struct BusyHistory(BTreeMap<NodeId, VecDeque<(Instant, Duration)>>);

impl BusyHistory {
    pub fn record_busy_time(&mut self, node: NodeId, busy_time: Duration, now: Instant) {
        let samples = self.0.entry(node).or_default();
        // A smaller total is from a new process.
        samples.retain(|&(sampled_at, earlier)| now - sampled_at <= WINDOW && earlier <= busy_time);
        if samples
            .iter()
            .nth_back(1)
            .zip(samples.back())
            .is_some_and(|(first, last)| last.0 - first.0 < SAMPLE_INTERVAL)
        {
            samples.pop_back();
        }
        samples.push_back((now, busy_time));
    }

    pub fn retain_nodes(&mut self, is_retained: impl Fn(NodeId) -> bool) {
        self.0.retain(|&node, _| is_retained(node));
    }

    pub fn list_alarms(&self, membership: &MembershipState) -> Vec<String> {
        let measure_owner = |(node, samples): (&NodeId, &VecDeque<(Instant, Duration)>)| {
            let (first, last) = (samples.front()?, samples.back()?);
            let partition_count = membership.assignment.get(node)?.len();
            let busy_time = last.1 - first.1;
            let share = busy_time.div_duration_f64(last.0 - first.0) / partition_count as f64;
            share
                .is_finite()
                .then_some((share, busy_time, membership.members.get(node)?))
        };
        let mut owners = Vec::from_iter(self.0.iter().filter_map(measure_owner));
        owners.sort_by(|left, right| left.0.total_cmp(&right.0));
        let median = owners
            .get(owners.len().saturating_sub(1) / 2)
            .map_or(0.0, |owner| owner.0);
        owners.retain(|&(share, busy_time, _)| {
            median > 0.0 && share >= SLOWDOWN_FACTOR * median && busy_time >= MIN_BUSY_TIME
        });
        let describe_owner = |(share, _, member): (f64, _, &splitpath_state::Member)| {
            let name = &member.name;
            format!(
                "node {name:?} needs {:.0} times as long for its partitions as the median owner, which delays reports; \
                 check its CPU and disk, or run `splitpath nodes drain {}`",
                share / median,
                splitpath_record::quote_argument(name)
            )
        };
        owners.into_iter().map(describe_owner).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_owner_that_is_both_slow_and_busy_has_an_alarm_and_only_within_the_window() {
        let mut membership = MembershipState::from_zone_letters("aaaa");
        membership.assignment = (0..4_u16)
            .map(|node| (node.into(), (node * 1024..(node + 1) * 1024).into()))
            .collect();
        let mut history = BusyHistory::default();
        let mut now = Instant::now();
        let mut totals = [Duration::ZERO; 4];
        let mut count_alarms = |busy_ms_per_second: [u64; 4]| {
            for _ in 0..WINDOW.as_secs() {
                now += Duration::from_secs(1);
                for (node, total) in totals.iter_mut().enumerate() {
                    *total += Duration::from_millis(busy_ms_per_second[node]);
                    history.record_busy_time(node as NodeId, *total, now);
                }
            }
            let alarms = history.list_alarms(&membership);
            assert!(alarms.iter().all(|alarm| alarm.contains("nodes drain")));
            alarms.len()
        };
        assert_eq!(count_alarms([1, 1, 1, 30]), 0);
        assert_eq!(count_alarms([50, 60, 55, 600]), 1);
        assert_eq!(count_alarms([300, 400, 350, 900]), 0);
    }
}
