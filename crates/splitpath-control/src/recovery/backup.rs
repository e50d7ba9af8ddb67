//! Copies the committed control state from a voter, as the files of a control directory.

use crate::ControlClient;
use crate::identity::{IDENTITY_FILE_NAME, Identity};
use crate::locator::REQUEST_TIMEOUT;
use crate::paging::PagedContent;
use crate::protocol::{ReadVersion, VoterList};
use crate::service::ControlService;
use anyhow::{Context, Result};
use bytes::Bytes;
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

/// The name and content of each file.
pub type ControlFiles = Vec<(String, Bytes)>;

#[derive(Serialize, Deserialize)]
pub struct BackUpControlState {
    /// Always true. A node of 0.4.0 would otherwise put the Raft file into its response.
    accepts_pages: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ControlBackup {
    files: ControlFiles,
    paged_files: Vec<(String, PagedContent)>,
}

impl ControlClient {
    /// Returns a control directory with every command committed before this call.
    pub async fn fetch_control_files(&self) -> Result<ControlFiles> {
        let VoterList { leader, voters, .. } = self.fetch_voters().await?;
        let state = self.fetch_state().await?;
        let mut voters = Vec::from_iter(voters);
        voters.sort_by_key(|&voter| (voter != leader, !state.membership.is_up(voter)));
        let mut first_error = None;
        for address in voters
            .into_iter()
            .filter_map(|voter| state.membership.get_address(voter))
        {
            match self.fetch_voter_files(address).await {
                Ok(files) => return Ok(files),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        Err(first_error.context("no voter is a member yet")?)
    }

    async fn fetch_voter_files(&self, address: &str) -> Result<ControlFiles> {
        let request = BackUpControlState { accepts_pages: true };
        let ControlBackup { mut files, paged_files } =
            self.environment().call(address, &request, REQUEST_TIMEOUT).await?;
        for (name, content) in paged_files {
            files.push((name, content.download_pages(self.environment()).await?));
        }
        Ok(files)
    }
}

pub(super) async fn encode_control_files(service: &ControlService) -> Result<ControlBackup> {
    let version = service.locator.call_leader(&ReadVersion, REQUEST_TIMEOUT).await?;
    (service
        .applied
        .clone()
        .wait_for(|applied| applied.state.version >= version))
    .await?;
    let cluster_id = Some(service.get_applied_state().settings.cluster_id);
    // With the voter's node id, a restored directory could vote in the name of a running node.
    let identity = Identity {
        cluster_id,
        ..Identity::generate(&service.environment)
    };
    let end_index = service
        .raft
        .with_raft_state(|state| state.local_committed().copied().next_index())
        .await?;
    let mut backup = ControlBackup {
        files: vec![(IDENTITY_FILE_NAME.to_owned(), identity.encode_file()?.into())],
        paged_files: Vec::new(),
    };
    let name = identity.format_raft_file_name();
    let content = service.store.encode_prefix(end_index).into();

    backup
        .paged_files
        .push((name, service.pages.offer_content(&service.node.address, content)));
    Ok(backup)
}
