//! One node whose disk hangs, while it still answers heartbeats.

use crate::cluster::{start_cluster, wait_until};
use splitpath_archive::HourQuery;
use splitpath_record::time::HOUR_MS;
use splitpath_report::testing::{START_MS, create_hour};

#[tokio::test]
async fn hour_is_published_without_the_third_copy_which_follows_later() {
    let nodes = start_cluster(3).await;
    let pause = nodes[2].disk.pause_opens();
    let command = nodes[0].publish_hours(vec![create_hour(START_MS, 1)]).await;
    assert_eq!(command.next.holders.len(), 2);
    assert!(
        nodes[0]
            .control
            .get_state()
            .membership
            .is_up(nodes[2].control.node_id())
    );
    drop(pause);
    wait_until(async || nodes[2].list_report_files().len() == 1).await;
}

#[tokio::test]
async fn node_with_a_hung_disk_answers_queries_through_a_peer() {
    let nodes = start_cluster(3).await;
    nodes[0].publish_hours(vec![create_hour(START_MS, 1)]).await;
    nodes[2].query_reports(HourQuery::default()).await;
    let _pause = nodes[2].disk.pause_opens();
    nodes[0].publish_hours(vec![create_hour(START_MS + HOUR_MS, 2)]).await;
    let expected = nodes[0].query_reports(HourQuery::default()).await;
    // The hung reads of the first queries keep all of the node's query permits.
    for _ in 0..4 {
        assert_eq!(nodes[2].query_reports(HourQuery::default()).await, expected);
    }
}
