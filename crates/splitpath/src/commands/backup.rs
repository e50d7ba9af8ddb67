//! `splitpath backup` and `splitpath restore`. A backup file is a tar archive, compressed with gzip.

use super::confirmation::format_confirmed_command;
use anyhow::{Context, Result, bail, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use splitpath_control::{ControlClient, confirm_clock};
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_deployment::config::{NodeFile, read_config};
use splitpath_deployment::local::directory_lock::lock_directory;
use splitpath_deployment::signals::run_interruptible;
use splitpath_node::backup::{BackupUnpacker, copy_backup_files};
use splitpath_node::object_store::{StoredBackup, find_backup};
use splitpath_objects::EncryptedStore;
use splitpath_report::range::parse_utc_time;
use splitpath_runtime::os::{OsDisk, OsHost};
use splitpath_runtime::{Disk, Host};
use std::fs::{self, File};
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tempfile::NamedTempFile;

/// Names standard input or output in place of a file.
const STANDARD_STREAM_NAME: &str = "-";

#[derive(clap::Args)]
pub struct BackupArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The archive to write, such as backup.tar.gz. An existing file is replaced once the new one is complete. `-` is standard output
    file: PathBuf,
    /// Omit the parts of the taps' ledgers whose nodes are down, instead of failing
    #[arg(long)]
    allow_incomplete: bool,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The configuration of the node whose empty data directory receives the backup
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The archive that `splitpath backup` wrote, or a .tar.gz of a voter's control/ and reports/. `-` is standard input
    /// [default: the newest backup in the node's object store]
    file: Option<PathBuf>,
    /// The backup in the object store, if it has those of several clusters, or of a restored one
    #[arg(long, value_name = "NAME", conflicts_with = "file")]
    backup: Option<String>,
    /// The current time by another clock than this host's, such as 2027-01-04T14:05Z. The marks of the loss end there
    #[arg(long = "current-time", value_name = "TIME", value_parser = parse_utc_time)]
    current_time_ms: Option<u64>,
}

enum RestoreSource {
    Archive(PathBuf),
    Store(EncryptedStore, Box<StoredBackup>),
}

/// A termination signal removes the temporary file.
pub async fn write_backup(arguments: BackupArguments) -> Result<()> {
    let client = arguments.cluster.connect()?;
    let is_standard_output = arguments.file == Path::new(STANDARD_STREAM_NAME);
    let destination = match is_standard_output {
        true => "standard output".to_owned(),
        false => arguments.file.display().to_string(),
    };
    let write = async {
        match is_standard_output {
            true => write_to_standard_output(&client, arguments.allow_incomplete).await,
            false => write_to_file(&client, arguments.allow_incomplete, &arguments.file).await,
        }
        .with_context(|| format!("cannot write {destination}"))?;
        arguments.cluster.copy_revocations(&client).await;
        Ok(())
    };
    run_interruptible(write).await?;
    eprintln!("Wrote {destination}. It holds the cluster's hash seed, so keep it private.");
    Ok(())
}

async fn write_to_file(client: &ControlClient, allows_incomplete: bool, file: &Path) -> Result<()> {
    let path = resolve_destination(file)?;
    let directory = path.parent().unwrap_or(&path);
    let temporary_file = write_archive(client, allows_incomplete, NamedTempFile::new_in(directory)?).await?;
    temporary_file.as_file().sync_all()?;
    temporary_file.persist(&path)?;
    Ok(OsDisk.sync_directory(directory)?)
}

/// Writes nothing until the archive is complete. An interrupted one would still have a valid end.
async fn write_to_standard_output(client: &ControlClient, allows_incomplete: bool) -> Result<()> {
    ensure!(
        !io::stdout().is_terminal(),
        "it is a terminal; redirect it, or name a file"
    );
    let mut temporary_file = write_archive(client, allows_incomplete, tempfile::tempfile()?).await?;
    temporary_file.rewind()?;
    // A reader that has closed the pipe has no backup, so that error must not count as an orderly end.
    (io::copy(&mut temporary_file, &mut io::stdout()).and_then(|_| io::stdout().flush()))
        .map_err(|error| anyhow::anyhow!("{error}"))
}

async fn write_archive<W: Write>(client: &ControlClient, allows_incomplete: bool, writer: W) -> Result<W> {
    let mut archive = tar::Builder::new(GzEncoder::new(writer, Compression::fast()));
    let mut header = tar::Header::new_gnu();
    header.set_mode(0o600);
    header.set_mtime(client.environment().host.get_wall_time_ms() / 1000);
    let append_file = |path: &Path, content: &[u8]| {
        header.set_size(content.len() as u64);
        Ok(archive.append_data(&mut header.clone(), path, content)?)
    };
    copy_backup_files(client, allows_incomplete, append_file).await?;
    Ok(archive.into_inner()?.finish()?)
}

/// Follows symbolic links, also to a file that does not exist yet. A rename would replace the link itself.
fn resolve_destination(file: &Path) -> Result<PathBuf> {
    match fs::metadata(file) {
        Ok(metadata) => ensure!(metadata.is_file(), "it is not a regular file"),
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

pub async fn restore_backup(arguments: RestoreArguments) -> Result<()> {
    let RestoreArguments {
        config,
        file,
        backup,
        current_time_ms,
    } = arguments;
    let node: NodeFile = read_config(&config)?;
    ensure!(
        !node.vote_only,
        "node {:?} only votes and serves no reports; restore on another node",
        node.name
    );
    let source = match file {
        Some(path) => RestoreSource::Archive(path),
        None => find_stored_backup(&config, &node, backup.as_deref()).await?,
    };
    let clock_ms = OsHost::default().get_wall_time_ms();
    let unconfirmed = match &source {
        RestoreSource::Store(_, found) if !found.predecessors.is_empty() => Some(found),
        _ => None,
    };
    let Some(current_time_ms) = current_time_ms.filter(|_| unconfirmed.is_none()) else {
        let mut words = Vec::from(["restore", "--config", &config.to_string_lossy()].map(str::to_owned));
        match &source {
            RestoreSource::Archive(path) => words.push(path.to_string_lossy().into()),
            RestoreSource::Store(..) => {
                let name = backup.or(unconfirmed.map(|found| found.get_prefix().to_owned()));
                words.extend(name.map(|name| format!("--backup={name}")));
            }
        }
        let cause = match unconfirmed {
            Some(found) => format!(
                "that backup may be a rehearsal's. If it is, choose one of these with --backup NAME:\n  {}\nOtherwise, \
                 confirm it.",
                found.predecessors.join("\n  ")
            ),
            None => "the marks and version numbers of a restore depend on this host's clock.".to_owned(),
        };
        bail!(
            "nothing was changed, because {cause} {}",
            format_confirmed_command(&words, true)
        );
    };
    let clock_lag_ms = confirm_clock(clock_ms, current_time_ms).context(
        "this host cannot date the restore, and nothing was changed. Correct whichever is wrong by a third clock",
    )? - clock_ms;
    let directory = config.with_file_name(&node.data_directory);
    let _lock = lock_directory(&directory)?;
    let unpack = async {
        let mut unpacker = BackupUnpacker::new(&OsDisk, &directory)?;
        let write_file = |path: &Path, content: &[u8]| unpacker.write_file(path, content);
        match &source {
            RestoreSource::Archive(path) => read_archive(path, write_file)?,
            RestoreSource::Store(store, backup) => backup.copy_files(store, write_file).await?,
        }
        unpacker.finish_restore(OsHost::default().get_wall_time_ms() + clock_lag_ms)
    };
    unpack.await.with_context(|| match &source {
        RestoreSource::Archive(path) => format!("cannot restore {}", path.display()),
        RestoreSource::Store(_, backup) => format!("cannot restore the backup {}", backup.name),
    })?;
    eprintln!(
        "Start node {:?} within 5 minutes, and the other nodes with empty data directories. Then run `splitpath release-lost-data`, \
         send again the late files since the backup, and run `splitpath links confirm-restore`.",
        node.name
    );
    Ok(())
}

async fn find_stored_backup(config_path: &Path, node: &NodeFile, name: Option<&str>) -> Result<RestoreSource> {
    let section = (node.object_store.as_ref())
        .with_context(|| format!("{} has no [object_store], so name a backup file", config_path.display()))?;
    let (backend, config) = section.open_store(config_path)?;
    let store = EncryptedStore::new(backend, Arc::new(OsHost::default()), config);
    let backup = (find_backup(&store, name).await).with_context(|| format!("cannot restore from {}", section.url))?;
    eprintln!("Found the backup {}.", backup.format_summary());
    Ok(RestoreSource::Store(store, Box::new(backup)))
}

fn read_archive(path: &Path, mut write_file: impl FnMut(&Path, &[u8]) -> Result<()>) -> Result<()> {
    let mut file = if path == Path::new(STANDARD_STREAM_NAME) {
        let mut copy = tempfile::tempfile()?;
        io::copy(&mut io::stdin(), &mut copy)?;
        copy.rewind()?;
        copy
    } else {
        File::open(path)?
    };
    // The checksum is at the end of the file, and a damaged archive must leave no node behind.
    io::copy(&mut GzDecoder::new(&file), &mut io::sink())?;
    file.rewind()?;
    let mut archive = tar::Archive::new(GzDecoder::new(file));
    let entries = archive
        .entries()?
        .filter(|entry| !entry.as_ref().is_ok_and(|entry| entry.header().entry_type().is_dir()));
    for entry in entries {
        let mut entry = entry?;
        let mut content = Vec::new();
        entry.read_to_end(&mut content)?;
        write_file(&entry.path()?, &content)?;
    }
    Ok(())
}
