//! A backup is the part of a data directory that outlives the log: the control state, the reports and the ledgers.

use anyhow::{Context, Result, ensure};
use splitpath_control::{ControlClient, IDENTITY_FILE_NAME, RestoreMode};
use splitpath_runtime::Disk;
use splitpath_storage::copy_ledger_blobs;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Component, Path, PathBuf};

pub(crate) const CONTROL_DIRECTORY: &str = "control";
pub(crate) const REPORTS_DIRECTORY: &str = "reports";
pub(crate) const STORAGE_DIRECTORY: &str = "storage";

/// Calls `write_file` with the relative path and content of each file of a backup of the running cluster.
/// With `allows_incomplete`, omits the parts of ledgers whose nodes are down.
pub async fn copy_backup_files(
    client: &ControlClient,
    allows_incomplete: bool,
    mut write_file: impl FnMut(&Path, &[u8]) -> Result<()>,
) -> Result<()> {
    // The ledgers change while the control state is copied, so it refers to those before or after that.
    let mut copied_blobs = BTreeSet::new();
    let storage_path = Path::new(STORAGE_DIRECTORY);
    copy_ledger_blobs(client, allows_incomplete, &mut copied_blobs, |path, content| {
        write_file(&storage_path.join(path), content)
    })
    .await?;
    for (name, content) in client.fetch_control_files().await? {
        write_file(&Path::new(CONTROL_DIRECTORY).join(name), &content)?;
    }
    copy_ledger_blobs(client, allows_incomplete, &mut copied_blobs, |path, content| {
        write_file(&storage_path.join(path), content)
    })
    .await?;
    // The chain only grows, so it includes every publication that the control files name.
    splitpath_archive::copy_publications(client, |name, content| {
        write_file(&Path::new(REPORTS_DIRECTORY).join(name), content)
    })
    .await
}

/// Writes the files of a backup to an unused data directory. Its node then restores the cluster when it starts.
pub struct BackupUnpacker<'a> {
    disk: &'a dyn Disk,
    directory: &'a Path,
    identity: Option<Vec<u8>>,
}

fn get_identity_path() -> PathBuf {
    Path::new(CONTROL_DIRECTORY).join(IDENTITY_FILE_NAME)
}

impl<'a> BackupUnpacker<'a> {
    pub fn new(disk: &'a dyn Disk, directory: &'a Path) -> Result<Self> {
        ensure!(
            disk.read_file(&directory.join(get_identity_path()))
                .is_err_and(|error| error.kind() == ErrorKind::NotFound),
            "{} already holds the data of a node; move it away first",
            directory.display()
        );
        Ok(Self {
            disk,
            directory,
            identity: None,
        })
    }

    pub fn write_file(&mut self, path: &Path, content: &[u8]) -> Result<()> {
        let path: PathBuf = path
            .components()
            .filter(|component| *component != Component::CurDir)
            .collect();
        ensure!(
            path.components()
                .all(|component| matches!(component, Component::Normal(_)))
                && [CONTROL_DIRECTORY, REPORTS_DIRECTORY, STORAGE_DIRECTORY]
                    .iter()
                    .any(|name| path.starts_with(name)),
            "{} does not belong in a backup",
            path.display()
        );
        if path == get_identity_path() {
            self.identity = Some(content.to_vec());
            return Ok(());
        }
        let path = self.directory.join(path);
        (self.disk.create_directory(path.parent().unwrap_or(self.directory)))
            .and_then(|()| self.disk.replace_file(&path, content))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// `confirmed_time_ms` is from a clock that the operator has confirmed.
    pub fn finish_restore(self, confirmed_time_ms: u64) -> Result<()> {
        // A node ignores a Raft file without its identity, so an interrupted restore can be repeated.
        let identity_path = get_identity_path();
        let identity = (self.identity).with_context(|| format!("it lacks the file {}", identity_path.display()))?;
        let mode = RestoreMode::ForceQuorum { confirmed_time_ms };
        mode.write_marker(self.disk, &self.directory.join(CONTROL_DIRECTORY))?;
        Ok(self.disk.replace_file(&self.directory.join(identity_path), &identity)?)
    }
}

/// Recognises a backup that was unpacked by hand: it has a control directory, and no storage directory.
pub(crate) fn detect_unpacked_backup(disk: &dyn Disk, directory: &Path) -> std::io::Result<()> {
    disk.create_directory(directory)?;
    let names = disk.list_directory(directory)?;
    if [CONTROL_DIRECTORY, STORAGE_DIRECTORY].map(|expected| names.iter().any(|name| name == expected)) == [true, false]
    {
        RestoreMode::WaitForQuorum.write_marker(disk, &directory.join(CONTROL_DIRECTORY))?;
    }
    Ok(())
}
