//! The `nodes` commands.

use crate::support::*;

fn start_cluster(node_count: usize) -> (TestTrace, TestCluster) {
    let trace = TestTrace::generate("--taps 2 --rate 2 --duration 2h");
    let cluster = TestCluster::start(node_count, &trace.taps, &trace.get_rules_path());
    cluster.start_tap(&trace, &trace.taps[0], "").wait_for_success();
    (trace, cluster)
}

#[test]
fn saved_data_moves_when_every_node_is_replaced() {
    let (trace, cluster) = start_cluster(3);
    expect_failure(
        &mut cluster.build_command("nodes drain node-1 node-2"),
        &["needs 2 nodes"],
    );
    expect_failure(
        &mut cluster.build_command("nodes remove --force node-1"),
        &["drained first"],
    );
    expect_failure(&mut cluster.build_command("nodes remove node-9"), &["unknown node"]);
    expect_success(&mut cluster.build_up_command(6));

    let observer = wait_until(|| {
        let status = cluster.fetch_status();
        let observers: Vec<_> = status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|node| node["role"] == "observer")
            .collect();
        let [observer] = observers[..] else {
            return Err(status.to_string());
        };
        Ok(observer["name"].as_str().unwrap().to_owned())
    });
    expect_success(&mut cluster.build_command(&format!("nodes replace-voter node-2 {observer}")));
    assert_eq!(cluster.fetch_status()["nodes"][1]["role"], "observer");

    expect_success(&mut cluster.build_command("nodes remove node-1 node-2 node-3 --timeout 4m"));
    wait_until(|| {
        (count_processes(cluster.directory.path()) == 3)
            .then_some(())
            .ok_or("removed nodes still run".into())
    });
    cluster.start_tap(&trace, &trace.taps[1], "").wait_for_success();
    assert_eq!(cluster.wait_for_truth(&trace), [1; 2]);
}

#[test]
fn status_names_the_override_that_restores_the_quorum() {
    let (trace, cluster) = start_cluster(2);
    cluster.kill_node(1);
    std::fs::remove_dir_all(cluster.directory.path().join("node-1")).unwrap();
    expect_failure(
        &mut cluster.build_command("status"),
        &["1 of 2 voters", "nodes force-quorum"],
    );
    expect_failure(
        &mut cluster.build_command("nodes force-quorum"),
        &["--accept-data-loss"],
    );
    expect_success(&mut cluster.build_command("nodes force-quorum --accept-data-loss"));
    expect_success(&mut cluster.build_up_command(2));
    cluster.start_tap(&trace, &trace.taps[1], "").wait_for_success();
    assert_eq!(cluster.wait_for_truth(&trace), [1; 2]);
}
