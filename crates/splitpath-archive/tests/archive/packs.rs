//! Versions that exceed one file, and versions that reuse the sections of earlier ones.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use splitpath_archive::{StoredVersionQuery, VersionSelection, copy_publications, fetch_first_page};
use splitpath_record::Direction;
use splitpath_record::time::HOUR_MS;
use splitpath_report::testing::{START_MS, add_flow, create_dense_hour, create_hour};
use splitpath_report::{HourContent, SectionReader};
use splitpath_runtime::get_limits;

use crate::cluster::{ArchiveNode, is_document_file, start_cluster, wait_until};

/// Its version has about 10 MB.
fn create_large_hour() -> HourContent {
    create_dense_hour(START_MS, 24, 1800)
}

fn list_names(node: &ArchiveNode) -> BTreeSet<String> {
    let get_name = |path: PathBuf| path.file_name().unwrap().to_str().unwrap().to_owned();
    node.list_report_files().into_iter().map(get_name).collect()
}

fn list_sizes(node: &ArchiveNode) -> Vec<u64> {
    Vec::from_iter(
        node.list_report_files()
            .iter()
            .map(|path| fs::metadata(path).unwrap().len()),
    )
}

async fn has_totals(node: &ArchiveNode, version: u32, expected: &HourContent) -> bool {
    let content = (node.archive).read_selected_content(START_MS, VersionSelection::Number(version));
    content.await.unwrap().unwrap().totals == expected.totals
}

#[tokio::test]
async fn large_version_is_in_bounded_files_that_reach_new_nodes_backups_and_exports() {
    let nodes = start_cluster(2).await;
    let hour = create_large_hour();
    nodes[0].publish_hours(vec![hour.clone()]).await;
    let names = list_names(&nodes[0]);
    assert_eq!(names, list_names(&nodes[1]));
    let (sizes, max_size) = (
        list_sizes(&nodes[0]),
        2 * get_limits().target_transfer_bytes as u64 + 64,
    );
    assert!(sizes.iter().sum::<u64>() > max_size, "{sizes:?}");
    assert!(sizes.iter().all(|&size| size <= max_size), "{sizes:?}");

    let new_node = nodes[0].add_peer().await;
    wait_until(async || list_names(&new_node) == names).await;
    assert!(has_totals(&new_node, 1, &hour).await);

    let mut copied_names = BTreeSet::new();
    let add_name = |name: &str, _: &[u8]| Ok(_ = copied_names.insert(name.to_owned()));
    copy_publications(&new_node.client, add_name).await.unwrap();
    copied_names.retain(|name| !is_document_file(name));
    assert_eq!(copied_names, names);

    let selection = StoredVersionQuery {
        hour_start_ms: START_MS,
        version: 1,
    };
    let page = fetch_first_page(&new_node.client, 6, selection).await.unwrap();
    let version = page.fetch_report_version(&new_node.client).await.unwrap();
    assert!(version.read_content().unwrap().totals == hour.totals);
}

#[tokio::test]
async fn corrections_add_little_and_reads_restore_the_files_of_their_predecessors() {
    let nodes = start_cluster(2).await;
    let mut hours = vec![create_large_hour()];
    nodes[0].publish_hours(hours.clone()).await;
    let first_bytes: u64 = list_sizes(&nodes[0]).iter().sum();
    for (tap, application) in [(3, "application0"), (5, "new application")] {
        let mut hour = hours.last().unwrap().clone();
        add_flow(&mut hour, 0, (tap, Direction::In), ("label0", application), 1000);
        nodes[0].publish_hours(vec![hour.clone()]).await;
        hours.push(hour);
    }
    let added_bytes = list_sizes(&nodes[0]).iter().sum::<u64>() - first_bytes;
    assert!(
        added_bytes < first_bytes / 20,
        "{added_bytes} after {first_bytes} bytes"
    );

    for (index, path) in nodes[1].list_report_files().iter().enumerate() {
        let mut content = fs::read(path).unwrap();
        let middle = content.len() / 2;
        content[middle] ^= 1;
        match index % 2 {
            0 => fs::remove_file(path).unwrap(),
            _ => fs::write(path, content).unwrap(),
        }
    }
    for (index, hour) in hours.iter().enumerate().rev() {
        assert!(has_totals(&nodes[1], index as u32 + 1, hour).await, "index {index}");
    }
}

#[tokio::test]
async fn packs_of_an_abandoned_publication_are_removed_once_another_is_committed() {
    let nodes = start_cluster(2).await;
    nodes[0].prepare_hours(vec![create_large_hour()]).await.unwrap();
    assert!(nodes.iter().all(|node| node.list_report_files().len() > 2));
    nodes[0].publish_hours(vec![create_hour(START_MS, 1)]).await;
    wait_until(async || nodes.iter().all(|node| node.list_report_files().len() == 1)).await;
}

#[tokio::test]
async fn holders_of_a_publication_get_the_packs_that_they_have_lost_since() {
    let nodes = start_cluster(2).await;
    let state = nodes[0].control.fetch_state().await.unwrap();
    let draft = nodes[0].archive.begin_publication(&state, "test", START_MS + HOUR_MS);
    let mut draft = draft.await.unwrap();
    draft.add_hours(vec![create_large_hour()]).await.unwrap();
    let pack_count = nodes[0].list_report_files().len();
    for (index, node) in nodes.iter().enumerate() {
        fs::remove_file(&node.list_report_files()[index]).unwrap();
    }
    draft.finish().await.unwrap();
    assert!(
        nodes
            .iter()
            .all(|node| node.list_report_files().len() == pack_count + 1)
    );
}
