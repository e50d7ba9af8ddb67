//! Corrupt, missing and empty local copies.

use std::fs;
use std::path::Path;
use std::time::Duration;

use splitpath_archive::{HourQuery, VerifyArchive, fetch_repair_alarms};
use splitpath_record::time::HOUR_MS;
use splitpath_report::testing::{START_MS, create_hour};

use crate::cluster::{start_cluster, wait_until};

/// Overwrites each occurrence of the label `video`, which leaves the file well-formed.
fn corrupt_labels(path: &Path) {
    let mut content = fs::read(path).unwrap();
    while let Some(index) = content.windows(5).position(|window| window == b"video") {
        content[index] = b'x';
    }
    fs::write(path, content).unwrap();
}

#[tokio::test]
async fn reads_restore_damaged_files_from_the_only_intact_copy() {
    let nodes = start_cluster(3).await;
    nodes[0].publish_hours(vec![create_hour(START_MS, 1)]).await;
    let expected = nodes[0].query_reports(HourQuery::default()).await;
    let paths: Vec<_> = nodes.iter().map(|node| node.list_files().remove(0)).collect();
    corrupt_labels(&paths[1]);
    let faults: [fn(&Path); 3] = [
        corrupt_labels,
        |path| fs::write(path, b"SP").unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for inject_fault in faults {
        inject_fault(&paths[0]);
        assert_eq!(nodes[0].query_reports(HourQuery::default()).await, expected);
        assert_eq!(fs::read(&paths[0]).unwrap(), fs::read(&paths[2]).unwrap());
    }
}

#[tokio::test]
async fn read_fails_and_repair_raises_an_alarm_if_no_copy_is_intact() {
    let nodes = start_cluster(2).await;
    nodes[0].publish_hours(vec![create_hour(START_MS, 1)]).await;
    nodes.iter().for_each(|node| corrupt_labels(&node.list_files()[0]));
    let error = nodes[0].archive.query_hours(HourQuery::default()).await.unwrap_err();
    assert_eq!(
        error.to_string(),
        "no reachable node has an intact copy of publication 0"
    );

    let new_node = nodes[0].add_peer().await;
    let has_alarm = async || {
        let alarms = fetch_repair_alarms(&new_node.client, &new_node.control.get_state()).await;
        alarms.iter().any(|alarm| alarm.contains("publication 0"))
    };
    wait_until(has_alarm).await;
}

#[tokio::test]
async fn node_with_an_empty_disk_copies_the_whole_chain() {
    let nodes = start_cluster(2).await;
    for index in 0..3 {
        nodes[0]
            .publish_hours(vec![create_hour(START_MS + index * HOUR_MS, 1)])
            .await;
    }
    let new_node = nodes[0].add_peer().await;
    wait_until(async || new_node.list_report_files().len() == 3).await;
    assert_eq!(
        new_node.query_reports(HourQuery::default()).await,
        nodes[0].query_reports(HourQuery::default()).await
    );
}

#[tokio::test]
async fn verification_restores_a_damaged_file_or_fails() {
    let nodes = start_cluster(2).await;
    nodes[0].publish_hours(vec![create_hour(START_MS, 1)]).await;
    nodes[0].publish_hours(vec![create_hour(START_MS, 2)]).await;
    let verify_node = || {
        nodes[0]
            .client
            .environment()
            .call(&nodes[0].address, &VerifyArchive, Duration::from_mins(1))
    };
    let paths: Vec<_> = nodes.iter().map(|node| node.list_files().remove(0)).collect();
    corrupt_labels(&paths[0]);
    let verification = verify_node().await.unwrap();
    assert_eq!((verification.publication_count, verification.version_count), (2, 2));
    assert_eq!(fs::read(&paths[0]).unwrap(), fs::read(&paths[1]).unwrap());
    paths.iter().rev().for_each(|path| corrupt_labels(path));
    assert!(
        verify_node()
            .await
            .unwrap_err()
            .to_string()
            .contains("no reachable node has an intact copy")
    );
}
