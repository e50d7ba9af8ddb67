//! The operator's membership commands, and flap damping.

use crate::support::{ControlCluster, get_name};
use splitpath_control::ControlError;
use splitpath_runtime::Peer;
use splitpath_state::{Command, MembershipCommand};
use std::time::Duration;
use tokio::time::{Instant, sleep};

async fn propose_change(cluster: &ControlCluster, command: MembershipCommand) -> Result<(), ControlError> {
    cluster
        .create_admin_client()
        .propose(Command::Membership(command))
        .await?;
    sleep(Duration::from_secs(3)).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn leader_is_drained_and_removed_but_two_nodes_must_remain() {
    let cluster = ControlCluster::start(3).await;
    let node = cluster.nodes[&0].node_id();
    assert!(cluster.nodes[&0].is_leader());
    let error = propose_change(&cluster, MembershipCommand::Remove(vec![node]))
        .await
        .unwrap_err();
    assert!(error.to_string().contains("drained first"));

    propose_change(
        &cluster,
        MembershipCommand::SetDraining {
            nodes: vec![node],
            is_draining: true,
        },
    )
    .await
    .unwrap();
    assert!(!cluster.get_state().membership.assignment.contains_key(&node));
    assert!(
        cluster
            .create_admin_client()
            .fetch_voters()
            .await
            .unwrap()
            .voters
            .contains(&node)
    );
    propose_change(&cluster, MembershipCommand::PrepareRemoval(vec![node]))
        .await
        .unwrap();
    assert!(
        !cluster
            .create_admin_client()
            .fetch_voters()
            .await
            .unwrap()
            .voters
            .contains(&node)
    );
    propose_change(&cluster, MembershipCommand::Remove(vec![node]))
        .await
        .unwrap();
    assert!(
        cluster.nodes[&0]
            .wait_for_failure()
            .await
            .to_string()
            .contains("removed")
    );

    let command = MembershipCommand::SetDraining {
        nodes: vec![cluster.nodes[&1].node_id()],
        is_draining: true,
    };
    assert!(
        propose_change(&cluster, command)
            .await
            .unwrap_err()
            .to_string()
            .contains("needs 2 nodes")
    );
}

#[tokio::test(start_paused = true)]
async fn drain_does_not_reduce_the_failures_that_the_voters_survive() {
    for (node_count, drained_count, expected_voter_count) in [(3, 1, 3), (4, 1, 3), (4, 2, 3), (5, 2, 5), (6, 1, 5)] {
        let mut cluster = ControlCluster::start(node_count).await;
        let nodes = (0..drained_count)
            .map(|index| cluster.nodes[&index].node_id())
            .collect();
        propose_change(
            &cluster,
            MembershipCommand::SetDraining {
                nodes,
                is_draining: true,
            },
        )
        .await
        .unwrap();
        assert_eq!(
            cluster.create_admin_client().fetch_voters().await.unwrap().voters.len(),
            expected_voter_count
        );
        cluster
            .kill_nodes(drained_count..drained_count + expected_voter_count / 2)
            .await;
        sleep(Duration::from_secs(8)).await;
        assert!(
            cluster.find_leader().is_some(),
            "{drained_count} of {node_count} nodes are drained"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn draining_leader_does_not_keep_choosing_a_dead_successor() {
    for dead_index in 1..4 {
        let mut cluster = ControlCluster::start(4).await;
        let node = cluster.nodes[&0].node_id();
        cluster.kill_nodes([dead_index]).await;
        let command = MembershipCommand::SetDraining {
            nodes: vec![node],
            is_draining: true,
        };
        propose_change(&cluster, command).await.unwrap();
        assert!(
            cluster.find_leader().is_some_and(|leader| leader != 0),
            "node {dead_index} is dead"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn operator_replaces_each_voter() {
    let cluster = ControlCluster::start(7).await;
    let client = cluster.create_admin_client();
    for index in 0..7 {
        let [former, successor] = [index, (index + 5) % 7].map(|index| cluster.nodes[&index].node_id());
        let expected = &client.fetch_voters().await.unwrap().voters ^ &[former, successor].into();
        propose_change(&cluster, MembershipCommand::ReplaceVoter { former, successor })
            .await
            .unwrap();
        assert_eq!(client.fetch_voters().await.unwrap().voters, expected);
    }
    assert_eq!(cluster.get_state().membership.moved_partition_count, 0);
}

#[tokio::test(start_paused = true)]
async fn flapping_node_moves_its_partitions_only_four_times() {
    let cluster = ControlCluster::start(8).await;
    let assignment = cluster.get_state().membership.assignment.clone();
    for _ in 0..20 {
        cluster.block_links(|source, _| source == 3);
        sleep(Duration::from_secs(10)).await;
        cluster.block_links(|_, _| false);
        sleep(Duration::from_secs(20)).await;
    }
    assert_eq!(cluster.get_state().membership.moved_partition_count, 3 * 512);
    sleep(Duration::from_secs(600)).await;
    let membership = &cluster.get_state().membership;
    assert_eq!(
        (&membership.assignment, membership.moved_partition_count),
        (&assignment, 4 * 512)
    );
    assert!(
        membership
            .members
            .values()
            .all(|member| member.recent_failure_count == 0)
    );
}

#[tokio::test(start_paused = true)]
async fn client_skips_silent_addresses_without_waiting_for_their_timeouts() {
    let cluster = ControlCluster::start(3).await;
    let addresses = vec!["silent-0".to_owned(), "silent-1".to_owned(), get_name(0)];
    addresses[..2]
        .iter()
        .for_each(|address| cluster.drop_client_packets(address));
    let client = cluster.create_client_with_addresses(Peer::Reader("reader".into()), addresses);
    let started_at = Instant::now();
    client.fetch_state().await.unwrap();
    client.fetch_voters().await.unwrap();
    let simulated_ms = started_at.elapsed().as_millis();
    assert!(
        (400..700).contains(&simulated_ms),
        "expected two hedge delays, but the requests took {simulated_ms} ms"
    );
}

#[tokio::test(start_paused = true)]
async fn one_wrong_node_clock_never_advances_the_cluster_clock() {
    const TIME_MS: u64 = 1_800_000_000_000;
    for (wrong_index, wrong_ms) in [(0, 2 * TIME_MS), (1, 2 * TIME_MS), (0, 0), (1, 0)] {
        let mut cluster = ControlCluster::new(3, 0);
        cluster.wall_times_ms = (0..3)
            .map(|index| if index == wrong_index { wrong_ms } else { TIME_MS })
            .collect();
        cluster.start_nodes(0..3).await;
        cluster.wait_until_healthy().await;
        let client = cluster.create_admin_client();
        assert!(client.fetch_clock().await.unwrap().get_time_ms().abs_diff(TIME_MS) < 5000);
        cluster.kill_nodes([2]).await;
        assert!(client.fetch_clock().await.unwrap().get_time_ms() < TIME_MS + 5000);
    }
}
