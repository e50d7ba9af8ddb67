//! Dedicated voters and standby leaders.

use crate::support::*;
use splitpath_control::{Control, ControlError, DiagnosticsReport, ProcessRole};
use splitpath_runtime::{Peer, get_limits};
use splitpath_state::Command;
use splitpath_state::processing::{OutputKind, OwnerOutput, ProcessingCommand, TrackChange};
use splitpath_state::streams::StreamKind;
use std::time::Duration;
use tokio::time::sleep;

/// Longer than a failure's detection, and than the time for which a node bypasses the standbys.
const SETTLING_TIME: Duration = Duration::from_secs(8);

async fn start_large_cluster(size_factor: usize) -> ControlCluster {
    let cluster = ControlCluster::start(size_factor * get_limits().large_cluster_member_count).await;
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.get_state().membership.dedicated_voters.len(), 5);
    cluster
}

fn find_standby(cluster: &ControlCluster) -> usize {
    let dedicated_voters = &cluster.get_state().membership.dedicated_voters;
    let mut nodes = cluster.nodes.iter();
    let (index, _) = nodes
        .find(|(_, node)| dedicated_voters.contains(&node.node_id()) && !node.is_leader())
        .unwrap();
    *index
}

/// Returns the names of the nodes that have ever been marked as down.
fn list_failed_nodes(cluster: &ControlCluster) -> Vec<String> {
    let members = cluster.get_state().membership.members.clone().into_values();
    members
        .filter(|member| member.recent_failure_count > 0)
        .map(|member| member.name)
        .collect()
}

#[tokio::test(start_paused = true)]
async fn request_rate_of_the_leader_does_not_grow_with_the_cluster() {
    for size_factor in [1, 2] {
        let cluster = start_large_cluster(size_factor).await;
        let counts = cluster.count_requests(Duration::from_secs(10)).await;
        // Each of four standbys polls once a second, and forwards heartbeats four times a second.
        let leader_count = counts[&get_name(cluster.find_leader().unwrap())];
        assert!(leader_count <= 4 * 5 * 10, "{counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn commits_of_all_owners_reach_the_leader_in_few_requests() {
    let cluster = start_large_cluster(2).await;
    let propose_commit = async |node: &Control| {
        let change = TrackChange::Commit {
            owner: node.node_id(),
            output: OwnerOutput {
                time_ms: 1,
                kind: OutputKind::Totals,
            },
            parts: Vec::new(),
        };
        let result = node
            .propose(Command::Processing(ProcessingCommand::Track { revision: 0, change }))
            .await;
        // No step is planned, so each commit passes Raft and is then rejected by the state machine.
        assert!(matches!(result, Err(ControlError::Rejected(_))), "{result:?}");
    };
    let commits = futures::future::join_all(cluster.nodes.values().map(propose_commit));
    let (counts, _) = tokio::join!(cluster.count_requests(Duration::from_secs(1)), commits);
    assert!(
        counts[&get_name(cluster.find_leader().unwrap())] <= cluster.nodes.len() / 4,
        "{counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn standby_replaces_a_killed_leader_and_no_partition_moves() {
    let mut cluster = start_large_cluster(1).await;
    let assignment = cluster.get_state().membership.assignment.clone();
    let leader = cluster.find_leader().unwrap();
    cluster.kill_nodes([leader]).await;
    cluster.wait_until_healthy().await;
    assert_eq!(cluster.get_state().membership.assignment, assignment);
    assert!(!assignment.contains_key(&cluster.nodes[&cluster.find_leader().unwrap()].node_id()));

    sleep(2 * SETTLING_TIME).await;
    let membership = &cluster.get_state().membership;
    let voters = membership.dedicated_voters.iter();
    let idle_voters = voters.filter(|node| membership.is_up(**node) && !membership.assignment.contains_key(node));
    assert_eq!(idle_voters.count(), 5);
    assert_eq!(list_failed_nodes(&cluster), [get_name(leader)]);
}

#[tokio::test(start_paused = true)]
async fn silence_of_most_nodes_has_a_longer_timeout_and_their_return_takes_few_commands() {
    let cluster = start_large_cluster(2).await;
    let version = cluster.get_state().version;
    cluster.block_links(|source, _| source >= 5);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.get_state().version, version);

    sleep(SETTLING_TIME).await;
    assert_eq!(list_failed_nodes(&cluster).len(), cluster.nodes.len() - 5);
    cluster.block_links(|_, _| false);
    cluster.wait_until_healthy().await;
    let command_count = cluster.get_state().version - version;
    assert!(
        command_count < cluster.nodes.len() as u64 / 4,
        "{command_count} commands"
    );
}

#[tokio::test(start_paused = true)]
async fn group_of_a_partitioned_standby_stays_up_and_current() {
    for is_cut_from_all in [true, false] {
        let cluster = start_large_cluster(1).await;
        let leader = cluster.find_leader().unwrap();
        let standby = find_standby(&cluster);
        cluster.block_links(|source, target| {
            [source, target].contains(&standby) && (is_cut_from_all || [source, target].contains(&leader))
        });
        let version = cluster.commit_commands(leader, 1).await;
        sleep(SETTLING_TIME).await;
        assert_eq!(list_failed_nodes(&cluster), [get_name(standby)]);
        assert!(
            cluster
                .nodes
                .iter()
                .all(|(&index, node)| index == standby || node.get_state().version >= version)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_cannot_propose_is_marked_as_down_although_it_reaches_a_standby() {
    const CUT_NODE: usize = 40;

    let cluster = start_large_cluster(1).await;
    let leader = cluster.find_leader().unwrap();
    cluster.block_links(|source, target| source == CUT_NODE && target == leader);
    assert!(cluster.nodes[&CUT_NODE].propose(create_empty_command()).await.is_err());
    sleep(SETTLING_TIME).await;
    assert_eq!(list_failed_nodes(&cluster), [get_name(CUT_NODE)]);
}

#[tokio::test(start_paused = true)]
async fn standby_forwards_the_diagnostics_of_a_tap() {
    let cluster = start_large_cluster(1).await;
    let client = cluster.create_client(Peer::Tap("east".into()));
    client.fetch_membership(&Default::default()).await.unwrap();
    let report = DiagnosticsReport {
        tap: "east".into(),
        role: ProcessRole::Writer(StreamKind::Live),
        is_running: true,
        diagnostics: Default::default(),
    };
    client.report_diagnostics(&report).await.unwrap();
    assert!(client.fetch_diagnostics().await.unwrap().is_empty());
    sleep(Duration::from_secs(1)).await;
    assert_eq!(client.fetch_diagnostics().await.unwrap()[0].tap, "east");
}

#[tokio::test(start_paused = true)]
async fn leader_that_cannot_call_two_members_resigns() {
    let cluster = start_large_cluster(1).await;
    let leader = cluster.find_leader().unwrap();
    let dedicated_voters = cluster.get_state().membership.dedicated_voters.clone();
    let holders = (cluster.nodes.iter()).filter(|(_, node)| !dedicated_voters.contains(&node.node_id()));
    holders
        .take(2)
        .for_each(|(&index, _)| cluster.refuse_link(leader, index));
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.find_leader().is_some_and(|index| index != leader));
}
