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

/// Writes the `files` of a backup to the unused data `directory`. Its node then restores the cluster when it starts.
/// `read_confirmed_time_ms` reads a clock that the operator has confirmed.
pub fn write_backup_files(
    disk: &dyn Disk,
    directory: &Path,
    files: impl Iterator<Item = Result<(PathBuf, Vec<u8>)>>,
    read_confirmed_time_ms: impl FnOnce() -> u64,
) -> Result<()> {
    let identity_path = Path::new(CONTROL_DIRECTORY).join(IDENTITY_FILE_NAME);
    ensure!(
        disk.read_file(&directory.join(&identity_path))
            .is_err_and(|error| error.kind() == ErrorKind::NotFound),
        "{} already holds the data of a node; move it away first",
        directory.display()
    );
    let mut identity = None;
    for file in files {
        let (path, content) = file?;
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
        if path == identity_path {
            identity = Some(content);
            continue;
        }
        let path = directory.join(path);
        disk.create_directory(path.parent().unwrap_or(directory))
            .and_then(|()| disk.replace_file(&path, &content))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    // A node ignores a Raft file without its identity, so an interrupted restore can be repeated.
    let identity = identity.with_context(|| format!("it lacks the file {}", identity_path.display()))?;
    let confirmed_time_ms = read_confirmed_time_ms();
    RestoreMode::ForceQuorum { confirmed_time_ms }.write_marker(disk, &directory.join(CONTROL_DIRECTORY))?;
    Ok(disk.replace_file(&directory.join(identity_path), &identity)?)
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
