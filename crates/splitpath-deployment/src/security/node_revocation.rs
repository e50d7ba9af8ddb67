//! Keeps a node's revocation list and the cluster state equal to the union of both.

use super::revocation::{REVOCATION_FILE_NAME, persist_revocations, read_revocations};
use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use splitpath_control::Control;
use splitpath_record::Digest;
use splitpath_state::Command;
use splitpath_state::credentials::CredentialsCommand;
use splitpath_transport::{ClusterRevocations, RevocationList};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct NodeRevocations {
    list: RevocationList,
    path: PathBuf,
    /// Empty while the node starts.
    control: Arc<OnceLock<Control>>,
}

impl NodeRevocations {
    /// Fills `list` from the node's own file, and from the administrator's record beside `config_path`.
    pub fn load_files(config_path: &Path, data_directory: &Path, list: RevocationList) -> Result<Self> {
        let path = data_directory.join(REVOCATION_FILE_NAME);
        list.add_ids(&read_revocations(&path)?);
        list.add_ids(&read_revocations(&config_path.with_file_name(REVOCATION_FILE_NAME))?);
        let revocations = Self {
            list,
            path,
            control: Arc::default(),
        };
        revocations.list.attach_cluster(revocations.clone());
        Ok(revocations)
    }

    pub fn follow_cluster(self, control: Control) {
        _ = self.control.set(control.clone());
        tokio::spawn(persist_revocations(self.path, self.list.clone()));
        tokio::spawn(copy_committed_ids(self.list.clone(), control.clone()));
        tokio::spawn(async move {
            let mut changes = self.list.subscribe_ids();
            loop {
                match commit_missing_ids(&self.list, &control).await {
                    Ok(()) => _ = changes.changed().await,
                    Err(error) => {
                        tracing::debug!("cannot commit this node's revocations: {error:#}");
                        tokio::time::sleep(RETRY_INTERVAL).await;
                    }
                }
            }
        });
    }
}

impl ClusterRevocations for NodeRevocations {
    fn contains_id(&self, id: Digest) -> bool {
        self.control
            .get()
            .is_some_and(|control| control.get_state().credentials.revoked_ids.contains(&id))
    }

    fn synchronize_state(&self) -> BoxFuture<'_, Result<()>> {
        async {
            self.control
                .get()
                .context("the node is still starting")?
                .fetch_state()
                .await?;
            Ok(())
        }
        .boxed()
    }
}

async fn copy_committed_ids(list: RevocationList, control: Control) {
    let mut states = control.subscribe();
    let mut known_ids = Arc::default();
    loop {
        let ids = states.borrow_and_update().credentials.revoked_ids.clone();
        if !Arc::ptr_eq(&ids, &known_ids) {
            list.add_ids(&ids);
            known_ids = ids;
        }
        if states.changed().await.is_err() {
            return;
        }
    }
}

/// Commits the ids that the cluster state lacks, as after a restore or a forced quorum.
async fn commit_missing_ids(list: &RevocationList, control: &Control) -> Result<()> {
    let ids = list.list_ids();
    if ids.is_empty() {
        return Ok(());
    }
    control.wait_until_ready().await;
    for &id in ids.difference(&control.get_state().credentials.revoked_ids) {
        control
            .propose(Command::Credentials(CredentialsCommand::Revoke { id }))
            .await?;
    }
    Ok(())
}
