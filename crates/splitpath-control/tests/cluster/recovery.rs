//! Voters that return with an old disk, and the operator's override.

use crate::support::{ControlCluster, DiskImage, create_empty_command, get_name};
use splitpath_control::{ControlClient, QuorumDiagnosis};
use splitpath_runtime::Peer;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;
use tokio::time::{sleep, timeout};

async fn force_quorum(client: &ControlClient) -> anyhow::Result<()> {
    let plan = QuorumDiagnosis::fetch(client).await.plan_override(client).await?;
    plan.force_voters(client, client.environment().host.get_wall_time_ms())
        .await
}

#[tokio::test(start_paused = true)]
async fn old_disk_does_not_elect_a_voter_that_missed_commits() {
    for reaches_leader_at_start in [false, true] {
        let mut cluster = ControlCluster::start(3).await;
        let image = cluster.copy_disk(1);
        cluster.block_links(|source, target| source + target == 2);
        let version = cluster.commit_commands(0, 10).await;
        // The former leader has no quorum from here on, and in its silent phases replicates nothing.
        cluster.block_links(|source, target| source == 0 || target == 0);
        sleep(Duration::from_secs(2)).await;
        if reaches_leader_at_start {
            // Node 0 answers the state request of node 1, but cannot refill its log.
            cluster.block_links(|source, target| source == 0 || source + target == 2);
        }
        cluster.restore_disk(1, &image).await;
        sleep(Duration::from_millis(20)).await;
        cluster.block_links(|source, target| source == 0 || target == 0);

        sleep(Duration::from_secs(20)).await;
        assert!(
            cluster.create_admin_client().fetch_state().await.is_err(),
            "a leader lacks committed commands"
        );
        cluster.block_links(|_, _| false);
        cluster.wait_until_healthy().await;
        assert!(cluster.nodes[&2].fetch_state().await.unwrap().version >= version);
    }
}

#[tokio::test(start_paused = true)]
async fn old_disk_does_not_follow_a_deposed_leader() {
    let mut cluster = ControlCluster::start(5).await;
    let image = cluster.copy_disk(2);
    cluster.block_links(|source, target| (source < 2) != (target < 2));
    sleep(Duration::from_secs(10)).await;
    let version = cluster.commit_commands(3, 10).await;
    cluster.block_links(|source, target| (source < 3) != (target < 3));
    cluster.restore_disk(2, &image).await;
    sleep(Duration::from_secs(20)).await;
    assert!(cluster.nodes[&0].propose(create_empty_command()).await.is_err());
    cluster.block_links(|_, _| false);
    cluster.wait_until_healthy().await;
    assert!(cluster.nodes[&0].fetch_state().await.unwrap().version >= version);
}

#[tokio::test(start_paused = true)]
async fn forgotten_acknowledgement_does_not_complete_a_lost_commit() {
    let mut cluster = ControlCluster::start(5).await;
    let connect_only = async |cluster: &ControlCluster, nodes: &[usize]| {
        cluster.block_links(|source, target| !nodes.contains(&source) || !nodes.contains(&target));
        sleep(Duration::from_millis(100)).await;
    };
    let image = cluster.copy_disk(1);
    // Only node 1 acknowledges the command. It then loses it, and asks the three voters that lack it.
    cluster.refuse_connections(2);
    connect_only(&cluster, &[0, 1, 2]).await;
    let leader = cluster.nodes[&0].clone();
    let proposal = tokio::spawn(async move { leader.propose(create_empty_command()).await });
    sleep(Duration::from_millis(20)).await;
    cluster.refuse_connections(0);

    cluster.block_links(|source, target| source == 0 && target != 2);
    cluster.restore_disk(1, &image).await;
    sleep(Duration::from_millis(20)).await;
    // Node 2 gives the leader a majority, together with the forgotten acknowledgement.
    connect_only(&cluster, &[0, 2]).await;
    proposal.await.unwrap().unwrap();

    connect_only(&cluster, &[1, 3, 4]).await;
    sleep(Duration::from_secs(20)).await;
    assert!(
        cluster.nodes[&3].fetch_state().await.is_err(),
        "a leader lacks the committed command"
    );
    connect_only(&cluster, &[1, 2, 3, 4]).await;
    assert!(cluster.nodes[&2].fetch_state().await.unwrap().version >= 2);
}

/// Otherwise node 0, with an old disk, could ask only nodes 1 and 2 and miss what nodes 0, 3 and 4 have committed.
#[tokio::test(start_paused = true)]
async fn adding_one_voter_needs_a_majority_of_the_former_voters() {
    let mut cluster = ControlCluster::start(4).await;
    cluster.start_nodes([4]).await;
    cluster.seeds.push(get_name(4));
    cluster
        .wait_until("node 4 is a member", || {
            cluster.get_state().membership.members.len() == 5
        })
        .await;
    // Node 4 becomes a learner, and catches up only after nodes 1 and 2 are cut off.
    cluster.refuse_connections(4);
    sleep(Duration::from_millis(700)).await;
    cluster.refuse_connections(1);
    cluster.block_links(|source, target| [1, 2].contains(&source) || [1, 2].contains(&target));
    sleep(Duration::from_secs(5)).await;
    assert!(cluster.nodes[&0].propose(create_empty_command()).await.is_err());
    cluster.block_links(|_, _| false);
    assert!(cluster.nodes[&0].propose(create_empty_command()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn whole_cluster_restarts_with_an_old_disk_and_without_one_voter() {
    for node_count in [4, 5, 9] {
        let mut cluster = ControlCluster::start(node_count).await;
        let image = cluster.copy_disk(1);
        let version = cluster.commit_commands(0, 10).await;
        cluster.kill_nodes((0..node_count).filter(|&index| index != 1)).await;
        cluster.restore_disk(1, &image).await;
        cluster.start_nodes(2..node_count).await;
        cluster.wait_until_healthy().await;
        assert_eq!(cluster.get_state().version, version + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn seeds_that_restart_before_the_cluster_exists_still_create_it() {
    let mut cluster = ControlCluster::new(7, 0);
    cluster.start_nodes(0..6).await;
    sleep(Duration::from_secs(1)).await;
    cluster.kill_nodes(0..6).await;
    cluster.start_nodes(0..7).await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn founder_that_loses_its_disk_at_any_moment_leaves_one_cluster() {
    for delay_ms in 0..30 {
        let mut cluster = ControlCluster::new(3, delay_ms);
        cluster.start_nodes([2, 1, 0]).await;
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.kill_nodes([0]).await;
        cluster.erase_disk(0);
        sleep(Duration::from_millis(10)).await;
        cluster.start_nodes([0]).await;
        cluster.wait_until_healthy().await;
    }
}

#[tokio::test(start_paused = true)]
async fn override_releases_voters_that_cannot_prove_their_disks_current() {
    let mut cluster = ControlCluster::start(3).await;
    let client = cluster.create_admin_client();
    let version = cluster.commit_commands(0, 10).await;
    assert!(force_quorum(&client).await.is_err());
    cluster.kill_nodes(0..3).await;
    cluster.start_nodes(1..3).await;
    assert!(client.fetch_state().await.is_err());

    let diagnosis = QuorumDiagnosis::fetch(&client).await;
    for text in ["2 of 3 voters", "old disk", "[\"node-0\"]", "force-quorum"] {
        assert!(diagnosis.to_string().contains(text), "{diagnosis}");
    }
    force_quorum(&client).await.unwrap();
    cluster.wait_until_healthy().await;
    // Two more commands convert an older state, and skip the numbers that an old disk may have forgotten.
    assert_eq!(cluster.get_state().version, version + 3);
    assert!(cluster.get_state().restores.raise_number(0_u64) > 0);
    assert!(cluster.get_state().processing.losses.entries.is_empty());
}

#[tokio::test(start_paused = true)]
async fn diagnosis_names_a_restarted_voter_that_waits_for_lost_entries() {
    let mut cluster = ControlCluster::start(3).await;
    cluster.block_links(|source, target| source + target == 2);
    let image = cluster.copy_disk(1);
    cluster.commit_commands(0, 10).await;
    // Node 0 loses its quorum, and still answers the state request of node 1.
    cluster.block_links(|source, _| source == 0);
    sleep(Duration::from_secs(2)).await;
    cluster.restore_disk(1, &image).await;
    sleep(Duration::from_millis(20)).await;
    cluster.kill_nodes([0]).await;
    sleep(Duration::from_secs(20)).await;
    let diagnosis = QuorumDiagnosis::fetch(&cluster.create_admin_client()).await.to_string();
    assert!(diagnosis.contains("[\"node-1\"] restarted"), "{diagnosis}");
}

/// Returns a cluster in which only nodes 0 and 3 have the entry that makes node 3 a learner, and node 0's earlier disk.
async fn start_with_unknown_learner() -> (ControlCluster, DiskImage) {
    let mut cluster = ControlCluster::start(3).await;
    cluster.start_nodes([3]).await;
    cluster
        .wait_until("node 3 is a member", || {
            cluster.get_state().membership.members.len() == 4
        })
        .await;
    let image = cluster.copy_disk(0);
    cluster.block_links(|source, _| source == 0);
    sleep(Duration::from_secs(1)).await;
    (cluster, image)
}

#[tokio::test(start_paused = true)]
async fn restarted_voters_do_not_wait_for_an_entry_that_only_a_learner_has() {
    let (mut cluster, image) = start_with_unknown_learner().await;
    cluster.kill_nodes(1..3).await;
    cluster.seeds.push(get_name(3));
    cluster.restore_disk(0, &image).await;
    cluster.block_links(|_, _| false);
    cluster.start_nodes(1..3).await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn override_continues_from_a_learner_that_the_voters_do_not_know() {
    let (mut cluster, _) = start_with_unknown_learner().await;
    cluster.kill_nodes(0..4).await;
    cluster.block_links(|_, _| false);
    cluster.start_nodes(1..4).await;
    sleep(Duration::from_secs(5)).await;

    let client = cluster.create_client_with_addresses(Peer::Admin("operator".into()), (1..4).map(get_name).collect());
    force_quorum(&client).await.unwrap();
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn override_after_a_lost_majority_stops_nodes_that_saw_lost_commands() {
    let mut cluster = ControlCluster::start(7).await;
    let client = cluster.create_admin_client();
    cluster.block_links(|source, target| [4, 5].contains(&source) != [4, 5].contains(&target));
    cluster.commit_commands(6, 1).await;
    cluster.kill_nodes(0..4).await;
    sleep(Duration::from_secs(10)).await;
    cluster.block_links(|_, _| false);

    force_quorum(&client).await.unwrap();
    assert!(
        cluster.nodes[&6]
            .wait_for_failure()
            .await
            .to_string()
            .contains("must be restarted")
    );
    cluster.kill_nodes([6]).await;
    cluster.start_nodes([6]).await;
    cluster.wait_until_healthy().await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(client.fetch_voters().await.unwrap().voters.len(), 3);
}

/// Random links are cut while one voter after another loses its latest writes.
#[tokio::test(start_paused = true)]
async fn random_old_disks_and_partitions_lose_no_commit() {
    let seed_count = std::env::var("SPLITPATH_SEED_COUNT").map_or(5, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let node_count = 3 + seed as usize % 5;
        let mut cluster = ControlCluster::new(node_count, seed);
        cluster.start_nodes(0..node_count).await;
        let client = cluster.create_admin_client();
        let writer = tokio::spawn(async move {
            let mut expected_version = 0;
            loop {
                expected_version += u64::from(client.propose(create_empty_command()).await.is_ok());
                if let Ok(state) = client.fetch_state().await {
                    assert!(state.version >= expected_version, "seed {seed} lost a commit");
                    expected_version = state.version;
                }
                sleep(Duration::from_millis(500)).await;
            }
        });
        for round in 0..5 {
            cluster.wait_until_healthy().await;
            sleep(Duration::from_secs(5)).await;
            let draw_number = |key: [usize; 2]| BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, round, key));
            let restored = draw_number([0, 0]) as usize % node_count;
            let image = cluster.copy_disk(restored);
            for phase in 1..4 {
                cluster
                    .block_links(|source, target| draw_number([phase, source]) % 2 != draw_number([phase, target]) % 2);
                if phase == 2 {
                    cluster.restore_disk(restored, &image).await;
                }
                sleep(Duration::from_millis(draw_number([0, phase]) % 15_000)).await;
            }
            cluster.block_links(|_, _| false);
        }
        cluster.wait_until_healthy().await;
        let abort_handle = writer.abort_handle();
        assert!(
            timeout(Duration::from_secs(20), writer).await.is_err(),
            "seed {seed} lost a commit"
        );
        abort_handle.abort();
        cluster.kill_nodes(0..node_count).await;
    }
}
