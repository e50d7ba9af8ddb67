//! Recognizes the obsolete log of a former voter, so that no forced quorum continues from it.
//!
//! That log still names the node as a voter, because it ends before the configuration that removed it. So every
//! node stores the last committed configuration that the leader has reported to it.

use super::voter_states::VoterState;
use crate::identity::verify_content;
use crate::raft::LogId;
use crate::service::ControlService;
use anyhow::{Result, ensure};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::{Environment, WorkClass};
use splitpath_state::encoding::decode_exactly;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

const FILE_NAME: &str = "voters";
/// Starts the file, and is followed by a CRC-32 and the content. The last byte is the format version.
const MAGIC: &[u8; 8] = b"SPVOTE\0\x01";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A committed configuration of the Raft group.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CommittedGroup {
    pub log_id: LogId,
    /// The voters and learners.
    nodes: BTreeSet<NodeId>,
}

impl CommittedGroup {
    /// Returns that of the local Raft log.
    pub(crate) fn from_log(service: &ControlService) -> Option<Self> {
        let group = (service
            .raft
            .server_metrics()
            .borrow_watched()
            .committed_membership_config)
            .clone();
        Some(Self {
            log_id: (*group.log_id())?,
            nodes: group.nodes().map(|(&id, _)| id).collect(),
        })
    }

    /// Returns `None` if the file is missing or damaged. The next response of a leader then restores it.
    pub(crate) async fn read_file(environment: &Environment, directory: &Path) -> Option<Self> {
        let (disk, path) = (environment.disk.clone(), directory.join(FILE_NAME));
        let file = environment.run_blocking(WorkClass::Io, move || disk.read_file(&path));
        let file = file.await.ok().filter(|file| file.starts_with(MAGIC))?;
        decode_exactly(verify_content(&file)?).ok()
    }

    async fn write_file(&self, environment: &Environment, directory: &Path) -> Result<()> {
        let content = postcard::to_vec(self)?;
        let file = [&MAGIC[..], &crc32fast::hash(&content).to_le_bytes(), &content].concat();
        let (disk, path) = (environment.disk.clone(), directory.join(FILE_NAME));
        Ok((environment.run_blocking(WorkClass::Io, move || disk.replace_file(&path, &file))).await?)
    }
}

/// Stores each change of [`ControlService::reported_group`]. Must start before the first poll.
pub(crate) async fn store_reported_groups(service: &ControlService) -> Result<()> {
    let mut groups = service.reported_group.subscribe();
    loop {
        groups.changed().await?;
        let group = groups.borrow_and_update().clone();
        if let Some(group) = group
            && let Err(error) = group.write_file(&service.environment, &service.config.directory).await
        {
            tracing::debug!("cannot write the file {FILE_NAME:?}: {error}");
            tokio::time::sleep(RETRY_INTERVAL).await;
            groups.mark_changed();
        }
    }
}

/// Fails if `witness` knows that the Raft group has continued without `source`, and no node of that group `has_log`.
pub(super) fn check_source(source: &VoterState, witness: &VoterState, has_log: impl Fn(NodeId) -> bool) -> Result<()> {
    let has_removed_source = |group: &CommittedGroup| {
        let precedes_group = source.last_log_id < Some(group.log_id);
        (precedes_group || source.group.get_node(&source.node.id).is_none())
            && !group.nodes.iter().any(|&node| has_log(node))
    };
    ensure!(
        source.is_restored || !witness.reported_group.as_ref().is_some_and(has_removed_source),
        "node {:?} is a former voter according to node {:?}, and its log lacks every change since it was replaced. \
         Start a current voter with its data directory or, if all are lost, restore a backup. Nothing was changed",
        source.node.name,
        witness.node.name
    );
    Ok(())
}
