//! Rule texts, link settings and bills outside the control state.

use crate::cluster::{ArchiveNode, start_cluster, wait_until};
use splitpath_archive::{copy_publications, fetch_links};
use splitpath_record::Digest;
use std::fs;

async fn wait_until_archived(node: &ArchiveNode) {
    wait_until(async || node.control.fetch_state().await.unwrap().documents.pending.is_empty()).await;
}

#[tokio::test]
async fn link_settings_are_checked_and_retries_change_nothing() {
    let node = &start_cluster(2).await[0];
    let first = node.create_group_command(1, "peer", "link0").await.unwrap();
    let concurrent = node.create_group_command(1, "peer", "link1").await.unwrap();
    node.control.propose(first.clone()).await.unwrap();
    wait_until_archived(node).await;
    node.control.propose(first).await.unwrap();
    let error = node.control.propose(concurrent).await.unwrap_err();
    assert!(error.to_string().contains("changed concurrently"), "{error}");
    assert_eq!(node.control.get_state().links.get_version(), 1);
    for (version, group, link, cause) in [
        (1, "peer", "link2", "the link settings have version 1, expected 2"),
        (2, "peer", "missing", "link \"missing\" is not a registered tap"),
        (2, "link0", "link1", "group \"link0\" has the name of a link"),
    ] {
        assert_eq!(
            node.create_group_command(version, group, link)
                .await
                .unwrap_err()
                .to_string(),
            cause
        );
    }
}

#[tokio::test]
async fn documents_survive_damaged_files_and_reach_new_nodes_and_backups() {
    let nodes = start_cluster(3).await;
    for (version, group) in [(1, "transit"), (2, "peer")] {
        let command = nodes[0].create_group_command(version, group, "link0").await.unwrap();
        nodes[0].control.propose(command).await.unwrap();
        wait_until_archived(&nodes[0]).await;
    }
    let mut backup = Vec::new();
    copy_publications(&nodes[0].client, |_, content| {
        backup.insert(0, content.to_vec());
        Ok(())
    })
    .await
    .unwrap();
    let read_files = |node: &ArchiveNode| Vec::from_iter(node.list_files().iter().map(|path| fs::read(path).unwrap()));
    wait_until(async || nodes.iter().all(|node| read_files(node) == backup)).await;

    for path in nodes[..2].iter().flat_map(ArchiveNode::list_files) {
        fs::write(path, b"SP").unwrap();
    }
    let state = nodes[0].control.get_state();
    assert_eq!(
        nodes[0].archive.read_documents(&state, "links/").await.unwrap().len(),
        2
    );
    let new_node = nodes[0].add_peer().await;
    let links = fetch_links(&new_node.client).await.unwrap();
    assert_eq!(Vec::from_iter(links.groups.keys()), ["peer"]);
    assert_eq!(
        &*new_node
            .archive
            .read_rules_text(&state, Digest::from_content(b""))
            .await
            .unwrap(),
        ""
    );
    wait_until(async || read_files(&new_node) == backup).await;
}
