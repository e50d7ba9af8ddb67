//! The audit log: one JSON line for each administrative action that this node executed.

use splitpath_runtime::{AuditSink, Peer};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

const FILE_NAME: &str = "audit.jsonl";

pub fn create_audit_sink(data_directory: &Path) -> AuditSink {
    let path = data_directory.join(FILE_NAME);
    Arc::new(move |peer, action| {
        tracing::info!(%peer, action, "administrative action");
        // A full disk must not block the commands that relieve it, so the action goes ahead.
        if let Err(error) = append_entry(&path, peer, action) {
            tracing::error!("cannot write {}: {error}", path.display());
        }
    })
}

fn append_entry(path: &Path, peer: &Peer, action: &str) -> io::Result<()> {
    let (role, name) = peer.to_role_and_name();
    let entry = serde_json::json!({"time": jiff::Timestamp::now(), "role": role, "name": name, "action": action});
    let mut file = File::options().create(true).append(true).mode(0o600).open(path)?;
    file.write_all(format!("{entry}\n").as_bytes())?;
    tokio::task::spawn_blocking(move || {
        file.sync_data()
            .inspect_err(|error| tracing::error!(%error, "audit sync failed"))
    });
    Ok(())
}
