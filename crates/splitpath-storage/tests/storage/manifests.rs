//! The parts of checkpoints that only a manifest lists.

use crate::cluster::*;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{BlobRef, NodeId, PartitionSet};
use splitpath_state::Command;
use splitpath_state::processing::*;
use splitpath_storage::StorageConfig;
use std::path::PathBuf;
use std::time::Duration;

async fn change_track(node: &StorageNode, change: TrackChange) {
    let revision = node.control.get_state().processing.live.revision;
    let command = Command::Processing(ProcessingCommand::Track { revision, change });
    node.control.propose(command).await.unwrap();
}

/// Processes one slice, with a checkpoint whose live flows are one blob. Returns that blob.
async fn add_checkpoint(node: &StorageNode) -> BlobRef {
    let state = node.control.fetch_state().await.unwrap();
    let live = &state.processing.live;
    let end_ms = live.planned_until_ms + SLICE_MS;
    let step = PlanStep {
        time_ms: live.planned_until_ms..end_ms,
        rules: get_next_step_policy(&state).0.rules,
        boundary: StepBoundary::Checkpoint,
        ..PlanStep::default()
    };
    let plan = Plan {
        plan_index: live.plan_count,
        ready_until_ms: end_ms,
        step: Some((step, InputCounters::default())),
        ..Plan::default()
    };
    change_track(node, TrackChange::Plan(plan.into())).await;
    let purpose = BlobPurpose {
        revision: live.revision,
        time_ms: end_ms,
    };
    let blob = node.storage.put_blob(end_ms.to_string().into(), purpose).await.unwrap();
    for (&owner, partitions) in &state.membership.assignment {
        for kind in [OutputKind::Totals, OutputKind::LiveFlows] {
            let parts = vec![Part {
                partitions: PartitionSet::clone(partitions),
                blob: blob.clone(),
            }];
            let output = OwnerOutput { time_ms: end_ms, kind };
            change_track(node, TrackChange::Commit { owner, output, parts }).await;
        }
    }
    let sum = SpanSum {
        end_ms,
        open_hours: Vec::new(),
        closed_hours: Vec::new(),
    };
    let sums_version = state.processing.sums_version;
    change_track(node, TrackChange::Sum { sum, sums_version }).await;
    blob
}

fn list_copies<'a>(nodes: &'a [StorageNode], blob: &BlobRef) -> Vec<(&'a StorageNode, PathBuf)> {
    let paths = (nodes.iter()).flat_map(|node| node.disk.list_files().into_iter().map(move |(path, _)| (node, path)));
    paths
        .filter(|(_, path)| path.ends_with(blob.digest.to_string()))
        .collect()
}

/// Returns a cluster with three checkpoints, and the blobs of the first two, which only manifests list.
async fn start_cluster_with_manifests() -> ([StorageNode; 4], [BlobRef; 2]) {
    let nodes: [StorageNode; 4] = start_cluster(StorageConfig::default()).await;
    wait_until(|| nodes[0].control.get_state().membership.assignment.len() == nodes.len()).await;
    let blobs = [add_checkpoint(&nodes[0]).await, add_checkpoint(&nodes[0]).await];
    add_checkpoint(&nodes[0]).await;
    wait_until(|| {
        nodes[0]
            .control
            .get_state()
            .list_blobs()
            .all(|blob| !blobs.contains(blob))
    })
    .await;
    (nodes, blobs)
}

#[tokio::test]
async fn part_of_a_manifest_is_repaired_and_kept_until_the_floor_passes_it() {
    let (nodes, [expiring, damaged]) = start_cluster_with_manifests().await;
    let (holder, path) = list_copies(&nodes, &damaged).remove(0);
    holder.disk.corrupt_byte(&path, 0);
    holder.storage.get_blob(&damaged).await.unwrap();
    wait_until(|| {
        nodes
            .iter()
            .any(|node| node.storage.get_counters().repaired_bytes == damaged.length)
    })
    .await;
    assert_eq!(list_copies(&nodes, &expiring).len(), 2);

    let copy_count = list_copies(&nodes, &damaged).len();
    change_track(&nodes[0], TrackChange::AdvanceFloor { floor_ms: 2 * SLICE_MS }).await;
    wait_until(|| list_copies(&nodes, &expiring).is_empty()).await;
    assert_eq!(list_copies(&nodes, &damaged).len(), copy_count);
}

#[tokio::test]
async fn checkpoint_is_dropped_once_a_part_of_its_manifest_is_lost() {
    let (nodes, [_, lost]) = start_cluster_with_manifests().await;
    for (holder, path) in list_copies(&nodes, &lost) {
        holder.disk.corrupt_byte(&path, 0);
    }
    assert!(nodes[0].storage.get_blob(&lost).await.is_err());
    let list_times_ms = || Vec::from_iter(nodes[0].control.get_state().processing.live.checkpoints.keys().copied());
    wait_until(|| list_times_ms() == [0, SLICE_MS, 3 * SLICE_MS]).await;
}

/// Two checkpoints can have equal parts on different nodes. Repair then counts the copies of both.
#[tokio::test]
async fn part_whose_holders_are_gone_is_read_from_those_of_equal_content() {
    let (nodes, [blob, _]) = start_cluster_with_manifests().await;
    let is_holder = |node: &&StorageNode| blob.holders.contains(&node.control.node_id());
    let reader = nodes.iter().find(|node| !is_holder(node)).unwrap();
    let equal_blob = BlobRef {
        holders: vec![NodeId::MAX],
        ..blob.clone()
    };
    let read_blob = async {
        loop {
            match reader.storage.get_blob(&equal_blob).await {
                Ok(content) => return content,
                Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    let content = tokio::time::timeout(TIMEOUT, read_blob).await.unwrap();
    assert_eq!(content, SLICE_MS.to_string());
}
