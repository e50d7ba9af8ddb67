//! Version lists, diffs, reproduced statements and link settings.

use splitpath_archive::{DiffQuery, HourQuery, VersionListQuery, VersionSelection, fetch_result};
use splitpath_record::Direction;
use splitpath_record::time::HOUR_MS;
use splitpath_report::range::{QueryError, RangeParameters, StatementQuery};
use splitpath_report::testing::{START_MS, add_flow, create_hour};

use crate::cluster::start_cluster;

#[tokio::test]
async fn statement_is_reproduced_after_corrections_and_changed_groups() {
    let nodes = start_cluster(2).await;
    let fetch_statement = async |as_of, links_version| {
        let from = Some("2027-01-01T00:00".into());
        let to = Some("2027-01-01T03:00".into());
        let range = RangeParameters {
            from,
            to,
            as_of,
            links_version,
            ..Default::default()
        };
        nodes[1]
            .archive
            .aggregate_range(StatementQuery {
                range,
                ..Default::default()
            })
            .await
    };
    nodes[0]
        .control
        .propose(nodes[0].create_group_command(1, "peer", "link0").await.unwrap())
        .await
        .unwrap();
    nodes[0].publish_hours(vec![create_hour(START_MS, 10)]).await;
    nodes[0]
        .publish_hours(vec![create_hour(START_MS + 2 * HOUR_MS, 30)])
        .await;
    let original = fetch_statement(None, None).await.unwrap();
    assert_eq!(
        (
            original.total_bytes,
            original.range.unpublished_hours.is_empty(),
            original.range.as_of
        ),
        (40, true, 2)
    );
    nodes[0]
        .publish_hours(vec![create_hour(START_MS + 3 * HOUR_MS, 1)])
        .await;
    assert_eq!(fetch_statement(None, None).await.unwrap(), original);

    nodes[0]
        .publish_hours(vec![create_hour(START_MS, 11), create_hour(START_MS + HOUR_MS, 20)])
        .await;
    nodes[0]
        .control
        .propose(nodes[0].create_group_command(2, "peer", "link1").await.unwrap())
        .await
        .unwrap();
    let corrected = fetch_statement(None, None).await.unwrap();
    let versions: Vec<_> = corrected
        .range
        .versions
        .iter()
        .map(|reference| reference.version)
        .collect();
    assert_eq!((corrected.total_bytes, versions), (61, vec![2, 2, 1]));
    assert_eq!(fetch_statement(Some(2), Some(1)).await.unwrap(), original);
    assert!(
        !fetch_statement(Some(1), None)
            .await
            .unwrap()
            .range
            .unpublished_hours
            .is_empty()
    );
    assert!(fetch_statement(Some(5), None).await.unwrap_err().is::<QueryError>());
    assert!(fetch_statement(None, Some(3)).await.unwrap_err().is::<QueryError>());
}

#[tokio::test]
async fn range_longer_than_the_read_ahead_counts_every_hour_once() {
    let nodes = start_cluster(2).await;
    nodes[0]
        .publish_hours(
            (0..200)
                .map(|index| create_hour(START_MS + index * HOUR_MS, index + 1))
                .collect(),
        )
        .await;
    let range = RangeParameters {
        month: Some("2027-01".into()),
        ..Default::default()
    };
    let statement = nodes[1]
        .archive
        .aggregate_range(StatementQuery {
            range,
            ..Default::default()
        })
        .await
        .unwrap();
    assert_eq!(statement.total_bytes, (1..=200).sum());
}

#[tokio::test]
async fn versions_are_listed_and_compared() {
    let nodes = start_cluster(2).await;
    let mut corrected = create_hour(START_MS, 10);
    add_flow(&mut corrected, 0, (1, Direction::Out), ("web", "search"), 5);
    nodes[0].publish_hours(vec![create_hour(START_MS, 10)]).await;
    nodes[0].publish_hours(vec![corrected]).await;
    let query = VersionListQuery(HourQuery::for_hour(START_MS, VersionSelection::All));
    let versions = fetch_result(&nodes[1].client, query).await.unwrap();
    assert_eq!(
        (versions.len(), versions[1].previous_digest.as_ref()),
        (2, Some(&versions[0].digest))
    );

    let query = DiffQuery {
        time_ms: START_MS,
        old_version: None,
        new_version: None,
    };
    let diff = fetch_result(&nodes[1].client, query).await.unwrap();
    let changes = [vec![diff.total], diff.labels, diff.applications, diff.links].concat();
    let changes: Vec<_> = changes
        .iter()
        .map(|row| (row.name.as_str(), row.change.bytes))
        .collect();
    assert_eq!(changes, [("all traffic", 5), ("web", 5), ("search", 5), ("link1", 5)]);
    let error = fetch_result(
        &nodes[1].client,
        DiffQuery {
            new_version: Some(3),
            ..query
        },
    )
    .await
    .unwrap_err();
    assert_eq!(
        error.to_string(),
        "hour 2027-01-01T00:00:00Z has no version 3: its version count is 2"
    );
}
