//! Applies the cluster's revocations to a node's connections.

use crate::config::{read_config, write_config};
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_control::Control;
use splitpath_transport::Credential;
use std::path::{Path, PathBuf};

const FILE_NAME: &str = "revoked.toml";
const FORMAT_VERSION: u32 = 1;

/// A node's own copy of the list, which protects it between its start and its first contact with a leader.
#[derive(Serialize, Deserialize)]
struct RevocationFile {
    format_version: u32,
    ids: Vec<String>,
}

pub fn load_revocations(data_directory: &Path, credential: &Credential) -> Result<()> {
    let path = data_directory.join(FILE_NAME);
    if path.exists() {
        let RevocationFile { format_version, ids } = read_config(&path)?;
        ensure!(
            format_version == FORMAT_VERSION,
            "{} has the unknown format version {format_version}",
            path.display()
        );
        credential.revoke_certificates(&ids.iter().map(|id| id.parse()).collect::<Result<_, _>>()?);
    }
    Ok(())
}

pub async fn follow_revocations(data_directory: PathBuf, credential: Credential, control: Control) {
    let mut states = control.subscribe();
    let mut known_count = 0;
    while states
        .wait_for(|state| state.credentials.revoked_ids.len() > known_count)
        .await
        .is_ok()
    {
        let ids = states.borrow().credentials.revoked_ids.clone();
        known_count = ids.len();
        credential.revoke_certificates(&ids);
        let path = data_directory.join(FILE_NAME);
        let file = RevocationFile {
            format_version: FORMAT_VERSION,
            ids: ids.iter().map(ToString::to_string).collect(),
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_config(&path, &file)).await {
            tracing::warn!("{error:#}");
        }
    }
}
