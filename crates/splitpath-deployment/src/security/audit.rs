//! The audit log: one JSON line for each administrative action that this node executed.

use anyhow::Result;
use splitpath_runtime::AuditSink;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

pub(super) const FILE_NAME: &str = "audit.jsonl";
/// How long an action waits for its entry to be written. After a timeout, none waits until the disk responds.
const WRITE_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_QUEUED_ENTRY_COUNT: usize = 16_384;

/// A line, and the channel that is told once it is written.
type QueuedEntry = (String, SyncSender<()>);

/// A full or hung disk must not block the commands that relieve it, so an action goes ahead without its entry.
/// Each write sets `has_new_entries`.
pub fn create_audit_sink(data_directory: &Path, has_new_entries: Arc<AtomicBool>) -> Result<AuditSink> {
    let path = data_directory.join(FILE_NAME);
    let (queue, entries) = sync_channel(MAX_QUEUED_ENTRY_COUNT);
    let is_stalled = Arc::new(AtomicBool::new(false));
    let writer_is_stalled = is_stalled.clone();
    std::thread::Builder::new()
        .name("audit".to_owned())
        .spawn(move || write_entries(path, entries, &writer_is_stalled, &has_new_entries))?;
    Ok(Arc::new(move |peer, action| {
        tracing::info!(%peer, action, "administrative action");
        let (role, name) = peer.to_role_and_name();
        let entry = serde_json::json!({"time": jiff::Timestamp::now(), "role": role, "name": name, "action": action});
        let (sender, written) = sync_channel(1);
        if queue.try_send((format!("{entry}\n"), sender)).is_err() {
            tracing::error!("{FILE_NAME} lacks this action, since {MAX_QUEUED_ENTRY_COUNT} entries wait for the disk");
        } else if !is_stalled.load(Ordering::Relaxed) && written.recv_timeout(WRITE_TIMEOUT).is_err() {
            is_stalled.store(true, Ordering::Relaxed);
        }
    }))
}

fn write_entries(path: PathBuf, entries: Receiver<QueuedEntry>, is_stalled: &AtomicBool, has_new_entries: &AtomicBool) {
    while let Ok(first) = entries.recv() {
        let (lines, senders): (String, Vec<_>) = std::iter::once(first).chain(entries.try_iter()).unzip();
        let file = append_content(&path, lines.as_bytes());
        has_new_entries.store(true, Ordering::Release);
        senders.into_iter().for_each(|sender| _ = sender.send(()));
        if let Err(error) = file.and_then(|file| file.sync_data()) {
            tracing::error!("cannot write {}: {error}", path.display());
        }
        is_stalled.store(false, Ordering::Relaxed);
    }
}

/// Returns the file, which is not synced yet.
pub(super) fn append_content(path: &Path, content: &[u8]) -> io::Result<File> {
    let mut file = File::options().create(true).append(true).mode(0o600).open(path)?;
    file.write_all(content)?;
    Ok(file)
}
