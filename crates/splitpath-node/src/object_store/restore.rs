//! Chooses a backup in the store, and downloads its files.

use super::backup_format::ControlStateBackup;
use crate::backup::{CONTROL_DIRECTORY, REPORTS_DIRECTORY, STORAGE_DIRECTORY};
use anyhow::{Context, Result, bail};
use splitpath_archive::{format_publication_name, read_stored_publication};
use splitpath_objects::{self as objects, DecryptionError, EncryptedStore, Prefixes, is_damaged_or_missing};
use splitpath_record::time::format_time;
use std::ops::Range;
use std::path::Path;

pub struct StoredBackup {
    /// `PREFIX/VERSION`.
    pub name: String,
    /// The backup has at least this version of the control state.
    pub state_version: u64,
    /// Describes the last backups of the clusters that this one has continued, unless the caller has selected it. If it
    /// is that of a rehearsal while the original was stopped, the operator needs one of those.
    pub predecessors: Vec<String>,
    /// When the generation wrote its oldest remaining report or backup, and its newest backup, by the store's clock.
    stored_ms: Range<u64>,
    content: ControlStateBackup,
}

/// Returns the backup `selection`, which is `PREFIX` for the newest of that generation, or `PREFIX/VERSION`. Without
/// one, returns the newest backup of the only cluster that the key can read.
pub async fn find_backup(store: &EncryptedStore, selection: Option<&str>) -> Result<StoredBackup> {
    if let Some(selection) = selection {
        let (prefix, version) = selection.split_once('/').unwrap_or((selection, ""));
        let backup = read_backup(store, prefix, version).await?;
        return backup.with_context(|| format!("the store has no backup {selection:?}"));
    }
    let mut backups = Vec::new();
    let mut other_key_count = 0;
    for prefix in store.list_directories("").await? {
        match read_backup(store, &prefix, "").await {
            Err(error) if error.downcast_ref() == Some(&DecryptionError::OtherKey) => other_key_count += 1,
            result => backups.extend(result?),
        }
    }
    let is_continued = Vec::from_iter(
        (backups.iter()).map(|backup| backups.iter().any(|successor| backup.is_continued_by(successor))),
    );
    let mut is_continued = is_continued.into_iter();
    let continued = Vec::from_iter(backups.extract_if(.., |_| is_continued.next() == Some(true)));
    match backups.len() {
        0 if other_key_count > 0 => bail!("the backups in the store were encrypted with another key than `key_file`"),
        0 => bail!("the store has no backup"),
        1 => Ok(StoredBackup {
            predecessors: continued.iter().map(StoredBackup::format_summary).collect(),
            ..backups.remove(0)
        }),
        _ => {
            let lines = backups
                .iter()
                .chain(&continued)
                .map(|backup| format!("\n  {}", backup.format_summary()));
            bail!(
                "the store has the backups of several clusters; choose one with --backup NAME:{}",
                lines.collect::<String>()
            )
        }
    }
}

/// An empty `version` selects the newest backup.
async fn read_backup(store: &EncryptedStore, prefix: &str, version: &str) -> Result<Option<StoredBackup>> {
    let directory = format!("{prefix}/{}", objects::CONTROL_DIRECTORY);
    let listed = store.list_objects(&directory, "").await?;
    let mut versions = (listed.iter().rev()).filter_map(|object| Some((&object.name, object.name.parse().ok()?)));
    let Some((name, state_version)) = versions.find(|(_, number)| version.is_empty() || version.parse() == Ok(*number))
    else {
        return Ok(None);
    };
    let encoded = match (store.read_object(&format!("{directory}/{name}")).await, versions.next()) {
        // An older backup can lack what was committed since, so only the operator may choose it.
        (Err(error), Some((_, older_version))) if is_damaged_or_missing(&error) => {
            bail!("{error:#}; to use the previous backup, add --backup {prefix}/{older_version}")
        }
        (result, _) => result?,
    };
    // A recovery publishes the link settings at once. Listing the marker would also list the whole log.
    let reports = store
        .list_objects(&format!("{prefix}/{}", objects::REPORTS_DIRECTORY), "")
        .await?;
    let started_ms = listed
        .iter()
        .chain(&reports)
        .map(|object| object.modified_ms)
        .min()
        .unwrap_or(0);
    let written_ms = listed.iter().map(|object| object.modified_ms).max().unwrap_or(0);
    Ok(Some(StoredBackup {
        predecessors: Vec::new(),
        stored_ms: started_ms..written_ms,
        name: format!("{prefix}/{state_version}"),
        state_version,
        content: ControlStateBackup::decode(&encoded)?,
    }))
}

impl StoredBackup {
    /// Whether the cluster of `successor` was recovered from this backup, or from a later state, and this backup's cluster
    /// has written nothing since.
    fn is_continued_by(&self, successor: &Self) -> bool {
        let own_id = self.content.generations.last().map(|generation| generation.id);
        (successor.content.generations.iter())
            .any(|generation| Some(generation.id) == own_id && generation.end_version >= Some(self.state_version))
            && self.stored_ms.end <= successor.stored_ms.start
    }

    pub fn get_prefix(&self) -> &str {
        self.name.split_once('/').map_or(&self.name, |(prefix, _)| prefix)
    }

    pub fn format_summary(&self) -> String {
        let origin = match &self.content.generations[..] {
            [.., previous, _] => format!(
                " by a cluster that was recovered from {:016x}-{:016x}",
                self.content.cluster_id, previous.id
            ),
            _ => String::new(),
        };
        format!(
            "{}, written at {}{origin}",
            self.name,
            format_time(self.content.wall_time_ms)
        )
    }

    /// Calls `write_file` like [`copy_backup_files`](crate::backup::copy_backup_files).
    pub async fn copy_files(
        &self,
        store: &EncryptedStore,
        mut write_file: impl FnMut(&Path, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let backup = &self.content;
        let generation_ids = backup.generations.iter().map(|generation| generation.id);
        let prefixes = Prefixes::from_ids(backup.cluster_id, generation_ids).context("the backup has no generation")?;
        for digest in &backup.blobs {
            let name = format!("{}/{digest}", objects::CONTROL_BLOBS_DIRECTORY);
            match store.read_inherited(&prefixes, &name).await {
                Err(error) if is_damaged_or_missing(&error) => {
                    tracing::warn!("{error:#}. If the restored cluster needs it, late files can be refused");
                }
                result => write_file(&Path::new(STORAGE_DIRECTORY).join(format!("blobs/{digest}")), &result?)?,
            }
        }
        let mut next_ids = backup.latest_ids.clone();
        while let Some(id) = next_ids.pop() {
            let (content, previous_id) = read_stored_publication(store, &prefixes, id).await?;
            write_file(
                &Path::new(REPORTS_DIRECTORY).join(format_publication_name(id)),
                &content,
            )?;
            next_ids.extend(previous_id);
        }
        (backup.control_files.iter())
            .try_for_each(|(name, content)| write_file(&Path::new(CONTROL_DIRECTORY).join(name), content))
    }
}
