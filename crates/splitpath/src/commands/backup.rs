//! `splitpath backup` and `splitpath restore`. A backup is a tar archive, compressed with gzip.

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_deployment::config::{NodeFile, read_config};
use splitpath_deployment::local::directory_lock::lock_directory;
use splitpath_deployment::signals::run_interruptible;
use splitpath_node::backup::{copy_backup_files, write_backup_files};
use splitpath_runtime::Disk;
use splitpath_runtime::os::OsDisk;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

#[derive(clap::Args)]
pub struct BackupArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The archive to write, such as backup.tar.gz. An existing file is replaced once the new one is complete
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The configuration of the node whose empty data directory receives the backup
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The archive that `splitpath backup` wrote, or a .tar.gz of a voter's control/ and reports/
    file: PathBuf,
}

/// A termination signal removes the temporary file.
pub async fn write_backup(arguments: BackupArguments) -> Result<()> {
    run_interruptible(write_archive(arguments)).await
}

async fn write_archive(BackupArguments { cluster, file }: BackupArguments) -> Result<()> {
    let client = cluster.connect()?;
    let describe_failure = || format!("cannot write {}", file.display());
    let path = resolve_destination(&file).with_context(describe_failure)?;
    let directory = path.parent().unwrap_or(&path);
    let temporary_file = NamedTempFile::new_in(directory).with_context(describe_failure)?;
    let mut archive = tar::Builder::new(GzEncoder::new(temporary_file, Compression::fast()));
    let mut header = tar::Header::new_gnu();
    header.set_mode(0o600);
    header.set_mtime(client.environment().host.get_wall_time_ms() / 1000);
    let append_file = |path: &Path, content: &[u8]| {
        header.set_size(content.len() as u64);
        archive
            .append_data(&mut header.clone(), path, content)
            .with_context(describe_failure)
    };
    copy_backup_files(&client, append_file).await?;
    let persist_archive = || {
        let temporary_file = archive.into_inner()?.finish()?;
        temporary_file.as_file().sync_all()?;
        temporary_file.persist(&path)?;
        OsDisk.sync_directory(directory)
    };
    persist_archive().with_context(describe_failure)?;
    cluster.copy_revocations(&client).await;
    eprintln!(
        "Wrote {}. It holds the cluster's hash seed, so keep it private.",
        file.display()
    );
    Ok(())
}

/// Follows symbolic links, also to a file that does not exist yet. A rename would replace the link itself.
fn resolve_destination(file: &Path) -> Result<PathBuf> {
    match fs::metadata(file) {
        Ok(metadata) => anyhow::ensure!(metadata.is_file(), "it is not a regular file"),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        // This includes a cycle of links, so the loop below ends.
        Err(error) => return Err(error.into()),
    }
    let mut path = std::path::absolute(file)?;
    while path.is_symlink() {
        path.set_file_name(fs::read_link(&path)?);
    }
    Ok(path)
}

pub fn restore_backup(RestoreArguments { config, file }: RestoreArguments) -> Result<()> {
    let node: NodeFile = read_config(&config)?;
    anyhow::ensure!(
        !node.vote_only,
        "node {:?} only votes and serves no reports; restore on another node",
        node.name
    );
    let directory = config.with_file_name(&node.data_directory);
    let _lock = lock_directory(&directory)?;
    unpack_archive(&file, &directory).with_context(|| format!("cannot restore {}", file.display()))?;
    eprintln!(
        "Start node {:?}, and the other nodes with empty data directories. Then run `splitpath release-lost-data`.",
        node.name
    );
    Ok(())
}

fn unpack_archive(path: &Path, directory: &Path) -> Result<()> {
    // The checksum is at the end of the file, and a damaged archive must leave no node behind.
    io::copy(&mut GzDecoder::new(File::open(path)?), &mut io::sink())?;
    let mut archive = tar::Archive::new(GzDecoder::new(File::open(path)?));
    let entries = archive
        .entries()?
        .filter(|entry| !entry.as_ref().is_ok_and(|entry| entry.header().entry_type().is_dir()));
    let files = entries.map(|entry| {
        let mut entry = entry?;
        let mut content = Vec::new();
        entry.read_to_end(&mut content)?;
        Ok((entry.path()?.into_owned(), content))
    });
    write_backup_files(&OsDisk, directory, files)
}
