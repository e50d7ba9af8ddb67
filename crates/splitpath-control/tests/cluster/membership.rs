//! Bootstrap, replication, joining and failure detection.

use crate::support::{ControlCluster, create_empty_command, get_name};
use splitpath_control::ControlError;
use splitpath_record::StreamId;
use splitpath_runtime::Peer;
use splitpath_runtime::memory::{DiskFaults, MemoryDisk};
use splitpath_state::Command;
use splitpath_state::streams::StreamsCommand;
use std::time::Duration;
use tokio::time::{Instant, sleep};

#[tokio::test(start_paused = true)]
async fn first_assignment_has_all_seeds_without_an_election_timeout() {
    for node_count in [1, 2, 3, 24] {
        let start = Instant::now();
        let cluster = ControlCluster::start(node_count).await;
        assert!(
            start.elapsed() < Duration::from_millis(500),
            "{:?} of virtual time",
            start.elapsed()
        );
        let state = cluster.get_state();
        assert_eq!((state.version, state.membership.assignment.len()), (1, node_count));
        assert_eq!(cluster.commit_commands(node_count - 1, 3).await, 4);
    }
}

#[tokio::test(start_paused = true)]
async fn client_sees_no_secret_and_tap_may_change_only_its_own_streams() {
    let cluster = ControlCluster::start(3).await;
    let client = cluster.create_client(Peer::Tap("east".into()));
    let state = client.fetch_state().await.unwrap();
    assert_eq!(state.settings.hash_seed, 0);
    assert_ne!(cluster.get_state().settings.hash_seed, 0);
    let create_open_command = |name| {
        let stream = StreamId {
            tap: state.streams.find_tap(name).unwrap(),
            epoch: 0,
        };
        let eligible = state.membership.members.keys().copied().collect();
        Command::Streams(StreamsCommand::Open {
            stream,
            kind: Default::default(),
            writer_id: 1,
            eligible,
            zones: Default::default(),
        })
    };
    for command in [create_empty_command(), create_open_command("west")] {
        assert!(
            client
                .propose(command)
                .await
                .unwrap_err()
                .to_string()
                .contains("access denied")
        );
    }
    client.propose(create_open_command("east")).await.unwrap();
    assert_eq!(client.fetch_state().await.unwrap().version, 2);
}

#[tokio::test(start_paused = true)]
async fn leader_resigns_only_if_its_own_disk_fails() {
    let mut cluster = ControlCluster::new(3, 0);
    cluster.memory_disks = (0..3).map(|index| (index, MemoryDisk::new(0))).collect();
    cluster.start_nodes(0..3).await;
    cluster.wait_until_healthy().await;
    let leader = cluster.find_leader().unwrap();
    for failing_node in [(leader + 1) % 3, leader] {
        let disk = &cluster.memory_disks[&failing_node];
        disk.set_faults(DiskFaults {
            sync_error_probability: 1.0,
            ..DiskFaults::default()
        });
        cluster.commit_commands(leader, 1).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.find_leader().unwrap() == leader, failing_node != leader);
        cluster.commit_commands((leader + 2) % 3, 1).await;
        disk.set_faults(DiskFaults::default());
        sleep(Duration::from_secs(5)).await;
    }
    assert_eq!(cluster.get_state().membership.moved_partition_count, 0);
}

#[tokio::test(start_paused = true)]
async fn election_time_counts_towards_the_failure_timeout_of_the_killed_leader() {
    let mut cluster = ControlCluster::start(5).await;
    sleep(Duration::from_secs(3)).await;
    let start = Instant::now();
    cluster.kill_nodes([cluster.find_leader().unwrap()]).await;
    cluster.wait_until_healthy().await;
    assert!(
        start.elapsed() < Duration::from_millis(5500),
        "{:?} of virtual time",
        start.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn partitioned_leader_alone_loses_its_partitions() {
    for (blocks_input, blocks_output) in [(true, true), (true, false), (false, true)] {
        let cluster = ControlCluster::start(7).await;
        let leader = cluster.find_leader().unwrap();
        let share = cluster.get_state().membership.assignment[&cluster.nodes[&leader].node_id()].len();
        cluster.block_links(|source, target| blocks_output && source == leader || blocks_input && target == leader);
        sleep(Duration::from_secs(10)).await;
        let state = cluster.get_state();
        assert!(!state.membership.is_up(cluster.nodes[&leader].node_id()));
        assert_eq!(state.membership.moved_partition_count, share as u64);
        assert!(!cluster.nodes[&leader].is_leader());
        assert!(matches!(
            cluster.nodes[&leader].fetch_state().await,
            Err(ControlError::Unavailable(_))
        ));
        cluster.block_links(|_, _| false);
        cluster.wait_until_healthy().await;
    }
}

#[tokio::test(start_paused = true)]
async fn spare_nodes_replace_failed_voters() {
    let mut cluster = ControlCluster::start(3).await;
    cluster.start_nodes(3..8).await;
    for index in 0..5 {
        sleep(Duration::from_secs(20)).await;
        cluster.kill_nodes([index]).await;
    }
    cluster.wait_until_healthy().await;
    cluster.commit_commands(7, 1).await;
}

#[tokio::test(start_paused = true)]
async fn state_survives_log_purge_and_restart_of_all_nodes() {
    let mut cluster = ControlCluster::start(3).await;
    cluster.kill_nodes([2]).await;
    for _ in 0..12 {
        cluster.commit_commands(1, 500).await;
    }
    cluster.start_nodes([2]).await;
    cluster.wait_until_healthy().await;
    sleep(Duration::from_secs(5)).await;
    cluster.kill_nodes([0]).await;
    let version = cluster.commit_commands(2, 1).await;
    assert!(version > 6001);
    let settings = cluster.get_state().settings.clone();

    cluster.kill_nodes(1..3).await;
    let files = cluster.get_directory(1).read_dir().unwrap();
    let stored_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(stored_bytes < 50_000, "{stored_bytes} bytes were not purged");
    cluster.start_nodes(0..3).await;
    let state = cluster.nodes[&0].fetch_state().await.unwrap();
    assert!(state.version >= version);
    assert_eq!(state.settings.hash_seed, settings.hash_seed);
}

#[tokio::test(start_paused = true)]
async fn empty_disks_get_new_ids_and_replace_their_voters() {
    let mut cluster = ControlCluster::start(3).await;
    let before = cluster.get_state();
    for index in 0..3 {
        cluster.kill_nodes([index]).await;
        cluster.erase_disk(index);
        cluster.start_nodes([index]).await;
        cluster.wait_until_healthy().await;
        sleep(Duration::from_secs(2)).await;
    }
    let after = cluster.get_state();
    assert_eq!(
        (after.settings.cluster_id, after.membership.members.len()),
        (before.settings.cluster_id, 3)
    );
    assert!(
        before
            .membership
            .members
            .keys()
            .all(|id| !after.membership.members.contains_key(id))
    );
}

#[tokio::test(start_paused = true)]
async fn majority_of_empty_disks_creates_no_second_cluster() {
    let mut cluster = ControlCluster::start(3).await;
    cluster.kill_nodes(0..3).await;
    (0..2).for_each(|index| cluster.erase_disk(index));
    for indexes in [0..2, 2..3] {
        cluster.start_nodes(indexes).await;
        sleep(Duration::from_secs(30)).await;
        assert!(!cluster.get_state().is_initialized());
    }
}

#[tokio::test(start_paused = true)]
async fn duplicate_name_and_foreign_directory_are_refused() {
    let mut cluster = ControlCluster::start(3).await;
    let other = ControlCluster::start(6).await;
    cluster.start_named_node(3, get_name(1)).await;
    std::fs::rename(other.get_directory(5), cluster.get_directory(4)).unwrap();
    cluster.start_nodes([4]).await;
    assert!(
        cluster.nodes[&3]
            .wait_for_failure()
            .await
            .to_string()
            .contains("\"node-1\" is in use")
    );
    assert!(
        cluster.nodes[&4]
            .wait_for_failure()
            .await
            .to_string()
            .contains("another cluster")
    );
    assert_eq!(cluster.get_state().version, 1);
}

#[tokio::test(start_paused = true)]
async fn voter_moves_to_another_address() {
    let mut cluster = ControlCluster::start(3).await;
    cluster.kill_nodes([2]).await;
    std::fs::rename(cluster.get_directory(2), cluster.get_directory(3)).unwrap();
    cluster.start_named_node(3, get_name(2)).await;
    cluster.wait_until_healthy().await;
    sleep(Duration::from_secs(2)).await;
    cluster.kill_nodes([1]).await;
    cluster.commit_commands(0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn cluster_returns_after_all_addresses_have_changed() {
    // With an offset of 1, two nodes take the former addresses of others.
    for offset in [3, 1] {
        let mut cluster = ControlCluster::start(3).await;
        let version = cluster.commit_commands(0, 5).await;
        cluster.kill_nodes(0..3).await;
        cluster.seeds = (offset..offset + 3).map(get_name).collect();
        for index in (0..3).rev() {
            std::fs::rename(cluster.get_directory(index), cluster.get_directory(index + offset)).unwrap();
            cluster.start_named_node(index + offset, get_name(index)).await;
        }
        cluster.wait_until_healthy().await;
        sleep(Duration::from_secs(5)).await;
        cluster.kill_nodes([offset + 1]).await;
        assert!(cluster.commit_commands(offset, 1).await > version);
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_start_on_full_disks_and_resume_once_space_is_free() {
    let mut cluster = ControlCluster::new(3, 0);
    cluster.memory_disks = (0..3).map(|index| (index, MemoryDisk::new(0))).collect();
    cluster.start_nodes(0..3).await;
    cluster.wait_until_healthy().await;
    cluster.kill_nodes(0..3).await;
    for disk in cluster.memory_disks.values() {
        disk.set_faults(DiskFaults {
            capacity_bytes: Some(disk.list_files().iter().map(|(_, length)| length).sum()),
            ..DiskFaults::default()
        });
    }
    cluster.start_nodes(0..3).await;
    sleep(Duration::from_secs(20)).await;
    for disk in cluster.memory_disks.values() {
        disk.set_faults(DiskFaults::default());
    }
    cluster.wait_until_healthy().await;
    cluster.commit_commands(0, 1).await;
}
