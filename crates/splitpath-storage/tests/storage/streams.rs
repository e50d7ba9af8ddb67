//! The requests of taps.

use crate::cluster::*;
use splitpath_runtime::memory::DiskFaults;
use splitpath_runtime::{Message, NEWEST_CLUSTER_VERSION, Peer, Rpc, RpcError};
use splitpath_state::streams::StreamsCommand;
use splitpath_storage::StorageConfig;
use splitpath_storage::protocol::{CopyBatches, ReadStreamTail, StreamTail};

#[tokio::test]
async fn node_acknowledges_no_batch_behind_a_hole_or_after_a_failed_sync() {
    let [node, _peer] = start_cluster(StorageConfig::default()).await;
    assert_eq!(node.append_batches(0, 0..2).await, Ok(Some(2)));
    assert_eq!(node.append_batches(1, 3..4).await, Ok(Some(2)));
    assert_eq!(node.get_held(), (0..2).into());

    node.disk.set_faults(DiskFaults {
        sync_error_probability: 1.0,
        ..DiskFaults::default()
    });
    assert!(node.append_batches(1, 2..4).await.is_err());
    node.disk.set_faults(DiskFaults::default());
    assert_eq!(node.append_batches(1, 4..4).await, Ok(Some(2)));
    assert_eq!(node.append_batches(1, 1..4).await, Ok(Some(4)));
}

#[tokio::test]
async fn full_node_accepts_only_the_batches_that_processing_waits_for() {
    let [node, _peer] = start_cluster(StorageConfig {
        disk_budget_bytes: Some(1 << 15),
        ..Default::default()
    })
    .await;
    assert_eq!(node.append_batches(0, 0..500).await, Ok(Some(500)));
    assert!(
        node.append_batches(0, 500..501)
            .await
            .unwrap_err()
            .to_string()
            .contains("the disk is full")
    );
    assert_eq!(node.append_batches(0, 0..501).await, Ok(Some(501)));
    assert!(
        node.append_batches(501, 501..502)
            .await
            .unwrap_err()
            .to_string()
            .contains("the disk is full")
    );
}

#[tokio::test]
async fn fenced_stream_refuses_appends_but_its_tail_can_be_read_and_copied() {
    let [source, destination] = start_cluster(StorageConfig::default()).await;
    source.append_batches(0, 0..2).await.unwrap();
    source
        .change_streams(StreamsCommand::Fence {
            stream: STREAM,
            is_temporary: false,
        })
        .await;
    assert_eq!(source.append_batches(0, 2..3).await, Ok(None));

    let copy = CopyBatches {
        node: destination.id,
        stream: STREAM,
        sequences: 0..2,
        source: source.id,
    };
    destination.send_request(&copy).await.unwrap();
    assert!(
        destination
            .send_request(&CopyBatches {
                sequences: 0..3,
                ..copy
            })
            .await
            .is_err()
    );
    let expected = StreamTail {
        has_read_errors: false,
        damaged_batches: Default::default(),
        saved_prefix: create_prefix(0),
        held: [1, 2].map(create_prefix).into(),
        is_authoritative: true,
    };
    for node in [&source, &destination] {
        assert_eq!(
            node.send_request(&ReadStreamTail {
                node: node.id,
                stream: STREAM,
                is_dry_run: false,
            })
            .await
            .unwrap(),
            expected
        );
    }
}

#[tokio::test]
async fn request_for_another_node_or_from_another_tap_is_refused() {
    let [node, peer] = start_cluster(StorageConfig::default()).await;
    let copy = CopyBatches {
        node: node.id,
        stream: STREAM,
        sequences: 0..0,
        source: peer.id,
    };
    let send_as_tap = |name: &str| {
        let message = Message::encode_value(NEWEST_CLUSTER_VERSION, &copy, Vec::new()).unwrap();
        node.router.dispatch_request(
            Peer::Tap(name.into()),
            NEWEST_CLUSTER_VERSION,
            CopyBatches::METHOD,
            message,
        )
    };
    assert!(send_as_tap("east").await.is_ok());
    assert!(matches!(send_as_tap("west").await, Err(RpcError::Denied(_))));
    assert!(
        peer.send_request(&copy)
            .await
            .unwrap_err()
            .to_string()
            .contains("but this is node")
    );
}
