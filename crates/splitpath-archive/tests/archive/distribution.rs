//! Which nodes send a publication to the others.

use std::collections::BTreeMap;
use std::fs;

use splitpath_record::time::HOUR_MS;
use splitpath_report::testing::{START_MS, create_dense_hour, create_hour};

use crate::cluster::{start_zoned_cluster, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_node_sends_many_copies_and_few_cross_zones() {
    let zones = ["east", "west", "north"].repeat(8);
    let nodes = start_zoned_cluster(&zones).await;
    let has_all_members = async || nodes[0].control.get_state().membership.list_up_members().count() == zones.len();
    wait_until(has_all_members).await;
    let command = nodes[0]
        .publish_hours(vec![create_dense_hour(START_MS, 24, 1800)])
        .await;
    // The large publication is no longer the newest one while it spreads.
    nodes[0].publish_hours(vec![create_hour(START_MS + HOUR_MS, 1)]).await;
    let paths = nodes[0].list_report_files();
    wait_until(async || nodes.iter().all(|node| node.list_report_files().len() == paths.len())).await;

    let size_bytes: u64 = paths.iter().map(|path| fs::metadata(path).unwrap().len()).sum();
    let zones_by_address = BTreeMap::from_iter(nodes.iter().map(|node| &node.address).zip(&zones));
    let (mut sent_bytes, mut crossing_bytes) = (BTreeMap::<_, u64>::new(), 0);
    for (node, zone) in nodes.iter().zip(&zones) {
        for (address, &byte_count) in &*node.network.received_bytes.lock() {
            *sent_bytes.entry(address.clone()).or_default() += byte_count;
            crossing_bytes += if zones_by_address[address] == zone {
                0
            } else {
                byte_count
            };
        }
    }
    let context = format!(
        "{size_bytes} bytes, holders {:?}, sent {sent_bytes:?}",
        command.next.holders
    );
    assert!(sent_bytes.values().sum::<u64>() >= 23 * size_bytes, "{context}");
    // The publisher sends two copies before the commit and three after it. Slow disks add two spare ones.
    assert!(sent_bytes.values().all(|&count| count < 8 * size_bytes), "{context}");
    assert!(
        crossing_bytes < 6 * size_bytes,
        "{crossing_bytes} bytes cross zones: {context}"
    );
}
