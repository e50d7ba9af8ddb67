//! Copies a node's audit log to other nodes, and restores it from them after the node's disk was replaced.

use super::audit::{FILE_NAME, append_content};
use anyhow::{Result, ensure};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_control::Control;
use splitpath_record::{Digest, NodeId};
use splitpath_runtime::os::OsDisk;
use splitpath_runtime::{Disk, Environment, Request, Router, WorkClass, define_rpc};
use splitpath_state::{ClusterState, Member};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::Mutex;

const DIRECTORY_NAME: &str = "audit-copies";
/// Exists in that directory once the node has restored its own log.
const MARKER_NAME: &str = "restored";
/// Until then, it has the entries that were in the log of this disk, so that none returns after a rotation.
const KNOWN_ENTRIES_NAME: &str = "known-entries";
const COPY_COUNT: usize = 2;
const COPY_INTERVAL: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_TRANSFER_BYTES: u64 = 1 << 20;

/// Appends the lines of the body that the copy of a log lacks. Returns the offsets of the appended bytes.
///
/// A copy need not be a prefix of its log, since the node may have returned with an old disk.
#[derive(Serialize, Deserialize)]
struct ExtendAuditCopy {
    name_digest: Digest,
    /// Tells apart the files that a node has had, as after a rotation.
    first_line_digest: Digest,
}

/// How much of the log one holder is known to have.
#[derive(Clone, Copy, Default)]
struct CopyProgress {
    first_line_digest: Digest,
    sent_length: u64,
    copy_length: u64,
}

/// Returns, as its body, all copies of the logs of the node whose name has this digest.
#[derive(Serialize, Deserialize)]
struct ReadAuditCopies(Digest);

define_rpc!(ExtendAuditCopy => Range<u64>, method = 3001, lane = Bulk, access = Node);
define_rpc!(ReadAuditCopies => (), method = 3002, lane = Bulk, access = Node);

#[derive(Clone)]
struct AuditReplication {
    environment: Environment,
    control: Control,
    /// The data directory. It is locked during each access, so that a hung disk blocks one thread.
    directory: Arc<Mutex<PathBuf>>,
    name_digest: Digest,
}

/// `name` and `directory` are this node's name and data directory. `has_new_entries` is that of its audit sink.
pub fn start_audit_replication(
    environment: Environment,
    control: Control,
    name: &str,
    directory: PathBuf,
    has_new_entries: Arc<AtomicBool>,
    router: &Router,
) {
    let replication = AuditReplication {
        environment,
        control,
        directory: Arc::new(directory.into()),
        name_digest: Digest::from_content(name.as_bytes()),
    };
    let service = replication.clone();
    router.register_handler(move |Request { header, body, .. }: Request<ExtendAuditCopy>| {
        service
            .clone()
            .access_directory(move |directory| extend_copy(directory, &header, &body))
    });
    let service = replication.clone();
    router.register_body_handler(move |request: Request<ReadAuditCopies>| {
        let read_body = move |directory: &Path| Ok(((), vec![read_copies(directory, request.header.0)?.into()]));
        service.clone().access_directory(read_body)
    });
    tokio::spawn(replication.run_replication(has_new_entries));
}

impl AuditReplication {
    async fn access_directory<T: Send + 'static>(
        self,
        operation: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = tokio::time::timeout(CALL_TIMEOUT, self.directory.lock_owned()).await?;
        Ok(self
            .environment
            .run_blocking(WorkClass::Io, move || operation(&directory))
            .await?)
    }

    async fn run_replication(self, has_new_entries: Arc<AtomicBool>) {
        self.control.wait_until_ready().await;
        let mut progress = BTreeMap::new();
        let mut complete_holders = BTreeSet::new();
        let mut is_restored = false;
        loop {
            tokio::time::sleep(self.environment.host.align_delay(COPY_INTERVAL)).await;
            let state = self.control.get_state();
            if has_new_entries.swap(false, Ordering::Acquire) || !is_restored {
                complete_holders.clear();
            }
            is_restored = is_restored || self.restore_log(&state).await.is_ok();
            for holder in choose_holders(&state, self.control.node_id()) {
                if complete_holders.contains(&holder) {
                    continue;
                }
                let known = progress.entry(holder).or_default();
                let address = &state.membership.members[&holder].address;
                match self.copy_log(address, known, is_restored).await {
                    Ok(was_complete) => complete_holders.extend(was_complete.then_some(holder)),
                    Err(error) => tracing::debug!("cannot copy the audit log: {error:#}"),
                }
            }
        }
    }

    /// Returns whether the copy at `address` already had the whole log.
    async fn copy_log(&self, address: &str, known: &mut CopyProgress, is_restored: bool) -> Result<bool> {
        let previous = *known;
        let read = move |directory: &Path| {
            let (start, content) = read_uncopied(&directory.join(FILE_NAME), previous)?;
            if !is_restored {
                merge_lines(directory, KNOWN_ENTRIES_NAME, &content)?;
            }
            Ok((start, content))
        };
        let (start, content) = self.clone().access_directory(read).await?;
        if content.is_empty() {
            return Ok(true);
        }
        let request = ExtendAuditCopy {
            name_digest: self.name_digest,
            first_line_digest: start.first_line_digest,
        };
        let sent_length = start.sent_length + content.len() as u64;
        let call = self
            .environment
            .call_with_body(address, &request, vec![content.into()], CALL_TIMEOUT);
        let (appended, _) = call.await?;
        // A holder that has returned with an old disk gets the whole log again.
        *known = if appended.start < start.copy_length {
            CopyProgress::default()
        } else {
            CopyProgress {
                sent_length,
                copy_length: appended.end,
                ..start
            }
        };
        Ok(false)
    }

    /// On a new disk, appends the entries that the copies have and the log has never had. Fails until all members
    /// have responded.
    async fn restore_log(&self, state: &ClusterState) -> Result<()> {
        let has_marker = |directory: &Path| directory.join(DIRECTORY_NAME).join(MARKER_NAME).try_exists();
        if self.clone().access_directory(has_marker).await? {
            return Ok(());
        }
        let request = ReadAuditCopies(self.name_digest);
        let holders = choose_holders(state, self.control.node_id());
        let read_from = |holder| {
            self.environment.call_with_body(
                &state.membership.members[holder].address,
                &request,
                Vec::new(),
                CALL_TIMEOUT,
            )
        };
        let responses = join_all(holders.iter().map(read_from)).await;
        let is_complete = responses.iter().all(Result::is_ok) && state.membership.members.values().all(Member::is_up);
        let copies = Vec::from_iter(responses.into_iter().flatten().map(|((), body)| body));
        let restore = move |directory: &Path| {
            restore_entries(directory, &copies.concat())?;
            if is_complete {
                OsDisk.create_directory(&directory.join(DIRECTORY_NAME))?;
                append_content(&directory.join(DIRECTORY_NAME).join(MARKER_NAME), &[])?;
                OsDisk.sync_directory(&directory.join(DIRECTORY_NAME))?;
                _ = fs::remove_file(directory.join(DIRECTORY_NAME).join(KNOWN_ENTRIES_NAME));
            }
            Ok(())
        };
        self.clone().access_directory(restore).await?;
        ensure!(is_complete, "a node that may have a copy has not responded");
        Ok(())
    }
}

/// Returns the nodes that are up and follow `node` by name, those in other zones first. A new disk does not change them.
fn choose_holders(state: &ClusterState, node: NodeId) -> Vec<NodeId> {
    let members = &state.membership.members;
    let Some(own) = members.get(&node) else {
        return Vec::new();
    };
    let others = members
        .iter()
        .filter(|&(&other, member)| other != node && member.serves_data());
    let mut ranked = Vec::from_iter(others.map(|(&other, member)| {
        let is_same_zone = member.profile.zone == own.profile.zone;
        (is_same_zone, member.name < own.name, &member.name, other)
    }));
    // Every node calls this once a second, so it does not sort all members.
    if ranked.len() > COPY_COUNT {
        ranked.select_nth_unstable(COPY_COUNT);
    }
    ranked.truncate(COPY_COUNT);
    ranked.sort_unstable();
    Vec::from_iter(ranked.into_iter().map(|(.., holder)| holder))
}

/// Returns the next complete lines that a holder with `known` has not been sent, and its progress before them.
fn read_uncopied(path: &Path, mut known: CopyProgress) -> io::Result<(CopyProgress, Vec<u8>)> {
    let mut content = Vec::new();
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok((known, content)),
        file => BufReader::new(file?),
    };
    let first_line_digest = Digest::from_content(&read_complete_line(&mut file)?.unwrap_or_default());
    if first_line_digest != known.first_line_digest {
        known = CopyProgress {
            first_line_digest,
            ..CopyProgress::default()
        };
    }
    file.seek(SeekFrom::Start(known.sent_length))?;
    while (content.len() as u64) < MAX_TRANSFER_BYTES
        && let Some(line) = read_complete_line(&mut file)?
    {
        content.extend(line);
    }
    Ok((known, content))
}

fn read_complete_line(file: &mut impl BufRead) -> io::Result<Option<Vec<u8>>> {
    let mut line = Vec::new();
    file.read_until(b'\n', &mut line)?;
    Ok(line.ends_with(b"\n").then_some(line))
}

fn extend_copy(directory: &Path, request: &ExtendAuditCopy, content: &[u8]) -> io::Result<Range<u64>> {
    let name = format!("{:.16}-{:.16}.jsonl", request.name_digest, request.first_line_digest);
    merge_lines(directory, &name, content)
}

/// Appends the lines of `content` that the file `name` of [`DIRECTORY_NAME`] lacks, and returns their offsets.
fn merge_lines(directory: &Path, name: &str, content: &[u8]) -> io::Result<Range<u64>> {
    let directory = directory.join(DIRECTORY_NAME);
    let path = directory.join(name);
    let (missing, length) = find_missing_lines(&path, content)?;
    if !missing.is_empty() {
        OsDisk.create_directory(&directory)?;
        // An interrupted write can have left a part of a line.
        append_content(&path, &[])?.set_len(length)?;
        append_content(&path, &missing)?.sync_data()?;
    }
    Ok(length..length + missing.len() as u64)
}

/// Returns the distinct lines of `content` that the file at `path` lacks, and the length of the file's complete lines.
/// An empty `content` reads nothing.
fn find_missing_lines(path: &Path, content: &[u8]) -> io::Result<(Vec<u8>, u64)> {
    let lines = content.split_inclusive(|&byte| byte == b'\n');
    let mut missing = BTreeSet::from_iter(lines.clone());
    let mut length = 0;
    if !content.is_empty() && path.try_exists()? {
        let mut file = BufReader::new(File::open(path)?);
        while let Some(line) = read_complete_line(&mut file)? {
            missing.remove(&line[..]);
            length += line.len() as u64;
        }
    }
    Ok((
        Vec::from_iter(lines.filter(|line| missing.remove(line))).concat(),
        length,
    ))
}

/// Returns the complete lines of the copies for `name_digest`.
fn read_copies(directory: &Path, name_digest: Digest) -> io::Result<Vec<u8>> {
    let directory = directory.join(DIRECTORY_NAME);
    let mut lines = Vec::new();
    OsDisk.create_directory(&directory)?;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with(&format!("{name_digest:.16}-"))
        {
            let content = fs::read(entry.path())?;
            lines.extend(
                content
                    .split_inclusive(|&byte| byte == b'\n')
                    .filter(|line| line.ends_with(b"\n"))
                    .flatten(),
            );
        }
    }
    Ok(lines)
}

fn restore_entries(directory: &Path, copies: &[u8]) -> io::Result<()> {
    let (unknown, _) = find_missing_lines(&directory.join(DIRECTORY_NAME).join(KNOWN_ENTRIES_NAME), copies)?;
    let path = directory.join(FILE_NAME);
    let (missing, _) = find_missing_lines(&path, &unknown)?;
    if !missing.is_empty() {
        append_content(&path, &missing)?.sync_data()?;
    }
    merge_lines(directory, KNOWN_ENTRIES_NAME, &unknown).map(drop)
}
