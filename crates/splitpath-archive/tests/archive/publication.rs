//! Version numbers, the compare-and-swap and the number of copies.

use splitpath_archive::{HourQuery, VersionSelection, fetch_reports};
use splitpath_record::time::HOUR_MS;
use splitpath_report::CheckError;
use splitpath_report::testing::{START_MS, create_hour};
use splitpath_runtime::{Limits, set_thread_limits};
use splitpath_state::Command;

use crate::cluster::{start_cluster, wait_until};

#[tokio::test]
async fn correction_adds_versions_of_changed_hours_only() {
    let nodes = start_cluster(3).await;
    let [first_ms, empty_ms, last_ms, open_ms] = [0, 1, 2, 3].map(|index| START_MS + index * HOUR_MS);
    assert_eq!(nodes[1].query_reports(HourQuery::default()).await, []);
    let command = nodes[0]
        .publish_hours(vec![create_hour(first_ms, 10), create_hour(last_ms, 30)])
        .await;
    assert_eq!(command.next.holders.len(), 3);
    let original = nodes[1].query_reports(HourQuery::default()).await;
    let empty = nodes[1]
        .query_reports(HourQuery::for_hour(empty_ms, VersionSelection::Latest))
        .await;
    assert_eq!((original.len(), empty[0].version, empty[0].total_bytes), (2, 1, 0));
    assert_eq!(
        nodes[1]
            .query_reports(HourQuery::for_hour(open_ms, VersionSelection::Latest))
            .await,
        []
    );

    nodes[1]
        .publish_hours(vec![
            create_hour(first_ms, 11),
            create_hour(empty_ms, 20),
            create_hour(last_ms, 30),
        ])
        .await;
    let latest = nodes[2].query_reports(HourQuery::default()).await;
    let summaries: Vec<_> = latest
        .iter()
        .map(|report| (report.version, report.total_bytes))
        .collect();
    assert_eq!(summaries, [(2, 11), (2, 20), (1, 30)]);
    assert_eq!(latest[0].previous_digest.as_ref(), Some(&original[0].digest));
    assert_eq!(latest[1].previous_digest.as_ref(), Some(&empty[0].digest));
    let first_versions = HourQuery {
        versions: VersionSelection::Number(1),
        ..HourQuery::default()
    };
    assert_eq!(
        nodes[2].query_reports(first_versions).await,
        [&original[0], &empty[0], &original[1]].map(Clone::clone)
    );
    assert_eq!(
        nodes[0].archive.read_latest_content(first_ms).await.unwrap(),
        Some(create_hour(first_ms, 11))
    );
}

#[tokio::test]
async fn stale_publication_is_rejected_and_removed() {
    let nodes = start_cluster(3).await;
    let stale = nodes[0].prepare_hours(vec![create_hour(START_MS, 1)]).await.unwrap();
    assert_eq!(nodes[0].query_reports(HourQuery::default()).await, []);
    nodes[1].publish_hours(vec![create_hour(START_MS, 2)]).await;
    assert!(nodes[0].control.propose(Command::Archive(stale)).await.is_err());
    assert_eq!(nodes[0].query_reports(HourQuery::default()).await[0].total_bytes, 2);
    wait_until(async || nodes.iter().all(|node| node.list_report_files().len() == 1)).await;
}

#[tokio::test]
async fn mismatch_blocks_publication() {
    let nodes = start_cluster(2).await;
    let mut content = create_hour(START_MS, 1);
    content.tap_counters.clear();
    assert!(
        nodes[0]
            .prepare_hours(vec![content])
            .await
            .unwrap_err()
            .is::<CheckError>()
    );
}

#[tokio::test]
async fn two_copies_suffice_while_the_third_node_does_not_answer() {
    let nodes = start_cluster(3).await;
    nodes[2].control.shut_down().await;
    nodes[2].router.remove_handlers();
    let command = nodes[0].publish_hours(vec![create_hour(START_MS, 1)]).await;
    assert_eq!(command.next.holders.len(), 2);
}

#[tokio::test]
async fn sparse_hours_share_one_file_and_are_listed_in_pages() {
    let nodes = start_cluster(2).await;
    nodes[0]
        .publish_hours(
            (0..5000)
                .map(|index| create_hour(START_MS + index * HOUR_MS, index))
                .collect(),
        )
        .await;
    assert_eq!(nodes[1].list_report_files().len(), 1);
    assert!(
        nodes[1]
            .archive
            .query_hours(HourQuery::default())
            .await
            .unwrap()
            .next_from_ms
            .is_some()
    );
    let reports = fetch_reports(&nodes[1].client, HourQuery::default()).await.unwrap();
    assert!(reports.iter().map(|report| report.total_bytes).eq(0..5000));
}

#[tokio::test]
async fn versions_of_one_hour_are_fetched_in_pages() {
    let node = &start_cluster(2).await[0];
    for byte_count in 1..=12 {
        node.publish_hours(vec![create_hour(START_MS, byte_count)]).await;
    }
    set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
    let query = HourQuery::for_range(None, None, splitpath_archive::VersionSelection::All);
    assert!(
        node.query_reports(HourQuery {
            from_version: Some(0),
            ..query
        })
        .await
        .len()
            < 6
    );
    let reports = splitpath_archive::fetch_reports(&node.client, query).await.unwrap();
    assert!(reports.iter().map(|report| report.version).eq(1..=12));
}
