//! Parts of a version that are stored before its hour closes.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use splitpath_archive::{EarlyParts, StoredVersionQuery, copy_publications, fetch_first_page};
use splitpath_record::Direction;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_report::testing::{START_MS, add_flow, create_dense_hour, create_hour};
use splitpath_report::{EndedIntervals, HourContent, ReportVersion};
use splitpath_state::Command;
use tokio_util::sync::CancellationToken;

use crate::cluster::{ArchiveNode, is_document_file, start_cluster, wait_until};

const OPEN_HOUR_MS: u64 = START_MS + HOUR_MS;

/// Returns an hour of about 12 MB, of which all intervals but the last are stored, and the files of those.
async fn store_early_parts(node: &ArchiveNode) -> (HourContent, EarlyParts, BTreeSet<PathBuf>) {
    let hour = create_dense_hour(OPEN_HOUR_MS, 24, 2200);
    let mut totals = hour.totals.clone();
    totals.remove_cells(|(interval, _)| interval.start_ms() == OPEN_HOUR_MS + HOUR_MS - INTERVAL_MS);
    let (_, sections) = EndedIntervals::new(totals).unwrap();
    let pacing = CancellationToken::new();
    let parts = node.archive.store_early_parts(OPEN_HOUR_MS, sections, &pacing);
    let (parts, paths) = (parts.await.unwrap(), BTreeSet::from_iter(node.list_report_files()));
    assert_eq!(paths.len(), 2);
    (hour, parts, paths)
}

async fn publish_hour(node: &ArchiveNode, hour: HourContent, parts: EarlyParts) {
    let state = node.control.fetch_state().await.unwrap();
    let draft = node.archive.begin_publication(&state, "test", OPEN_HOUR_MS + HOUR_MS);
    let mut draft = draft.await.unwrap();
    draft.early_parts = Some(parts);
    draft.add_hours(vec![hour]).await.unwrap();
    let command = Command::Archive(draft.finish().await.unwrap());
    node.control.propose(command).await.unwrap();
}

async fn has_sections(node: &ArchiveNode, version: u32, expected: &HourContent) -> bool {
    let selection = StoredVersionQuery {
        hour_start_ms: OPEN_HOUR_MS,
        version,
    };
    let page = fetch_first_page(&node.client, 6, selection).await.unwrap();
    let stored = page.fetch_report_version(&node.client).await.unwrap();
    let expected = ReportVersion::new(expected, "test", None).unwrap();
    stored.header.sections == expected.header.sections && stored.body == expected.body
}

fn count_bytes<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> u64 {
    paths.into_iter().map(|path| fs::metadata(path).unwrap().len()).sum()
}

#[tokio::test]
async fn early_parts_outlast_other_publications_and_leave_little_for_the_close() {
    let nodes = start_cluster(2).await;
    let (mut hour, parts, early_paths) = store_early_parts(&nodes[0]).await;
    // Its removal shows that the nodes have collected their garbage.
    nodes[0].prepare_hours(vec![create_hour(START_MS, 2)]).await.unwrap();
    nodes[0].publish_hours(vec![create_hour(START_MS, 1)]).await;
    wait_until(async || nodes.iter().all(|node| node.list_report_files().len() == 3)).await;

    add_flow(&mut hour, 0, (3, Direction::In), ("label0", "a late application"), 1000);
    publish_hour(&nodes[0], hour.clone(), parts).await;
    let (early_bytes, all_bytes) = (count_bytes(&early_paths), count_bytes(&nodes[0].list_report_files()));
    assert!(4 * early_bytes > 3 * all_bytes, "{early_bytes} of {all_bytes} bytes");

    let new_node = nodes[0].add_peer().await;
    let file_count = nodes[0].list_report_files().len();
    wait_until(async || new_node.list_report_files().len() == file_count).await;
    assert!(has_sections(&new_node, 1, &hour).await);
    let mut backup_count = 0;
    let count_file = |name: &str, _: &[u8]| {
        backup_count += usize::from(!is_document_file(name));
        Ok(())
    };
    copy_publications(&new_node.client, count_file).await.unwrap();
    assert_eq!(backup_count, file_count);

    add_flow(&mut hour, 0, (4, Direction::In), ("label0", "application0"), 1000);
    nodes[0].publish_hours(vec![hour.clone()]).await;
    assert!(has_sections(&new_node, 2, &hour).await);
}

#[tokio::test]
async fn early_parts_of_an_hour_that_has_changed_much_are_removed() {
    let nodes = start_cluster(2).await;
    let (mut hour, parts, early_paths) = store_early_parts(&nodes[0]).await;
    (0..20).for_each(|tap| hour.withdraw_records(tap, &(0..u64::MAX)));
    publish_hour(&nodes[0], hour.clone(), parts).await;
    wait_until(async || nodes.iter().all(|node| node.list_report_files().len() == 1)).await;
    assert!(early_paths.iter().all(|path| !path.exists()));
    assert!(has_sections(&nodes[1], 1, &hour).await);
}
