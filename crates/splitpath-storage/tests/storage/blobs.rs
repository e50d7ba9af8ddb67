//! Replicated blobs.

use crate::cluster::*;
use bytes::Bytes;
use splitpath_record::BlobRef;
use splitpath_runtime::memory::DiskFaults;
use splitpath_state::processing::BlobPurpose;
use splitpath_storage::StorageConfig;

const PURPOSE: BlobPurpose = BlobPurpose {
    revision: 0,
    time_ms: 1,
};
const CONTENT: Bytes = Bytes::from_static(b"live flows");

#[tokio::test]
async fn blob_needs_two_working_disks_and_one_intact_copy() {
    let [failing, first, second] = start_cluster(StorageConfig::default()).await;
    let faults = DiskFaults {
        sync_error_probability: 1.0,
        ..DiskFaults::default()
    };
    failing.disk.set_faults(faults);
    let blob = failing.storage.put_blob(CONTENT, PURPOSE).await.unwrap();
    assert!(blob.holders.contains(&first.id) && blob.holders.contains(&second.id));

    first.disk.corrupt_byte(&first.disk.list_files()[0].0, 0);
    assert_eq!(first.storage.get_blob(&blob).await.unwrap(), CONTENT);
    second.disk.corrupt_byte(&second.disk.list_files()[0].0, 0);
    assert!(failing.storage.get_blob(&blob).await.is_err());

    first.disk.set_faults(faults);
    assert!(second.storage.put_blob(CONTENT, PURPOSE).await.is_err());
}

#[tokio::test]
async fn broadcast_blob_reaches_the_last_nodes_without_its_holders() {
    let nodes: [StorageNode; 12] = start_cluster(StorageConfig::default()).await;
    let blob = nodes[0].storage.put_blob(CONTENT, PURPOSE).await.unwrap();
    let membership = &nodes[0].control.get_state().membership;
    let (near_nodes, far_nodes): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| {
        let parent = membership.find_tree_parent(&blob.holders, node.id);
        parent.is_none_or(|parent| blob.holders.contains(&parent))
    });
    for node in near_nodes {
        assert_eq!(node.storage.get_broadcast_blob(&blob).await.unwrap(), CONTENT);
    }
    for holder in nodes.iter().filter(|node| blob.holders.contains(&node.id)) {
        holder.router.remove_handlers();
    }
    assert_eq!(far_nodes.len(), 2);
    for node in far_nodes {
        assert!(node.storage.get_blob(&blob).await.is_err());
        assert_eq!(node.storage.get_broadcast_blob(&blob).await.unwrap(), CONTENT);
    }
}

#[tokio::test]
async fn blob_is_not_sought_on_members_that_repair_does_not_name() {
    let nodes: [StorageNode; 4] = start_cluster(StorageConfig::default()).await;
    let stored = nodes[0].storage.put_blob(CONTENT, PURPOSE).await.unwrap();
    let empty_nodes = Vec::from_iter(nodes.iter().filter(|node| !stored.holders.contains(&node.id)));
    let reader = &empty_nodes[0].storage;
    assert_eq!(reader.get_blob(&stored).await.unwrap(), CONTENT);
    let holders = empty_nodes.iter().map(|node| node.id).collect();
    assert!(reader.get_blob(&BlobRef { holders, ..stored }).await.is_err());
}
