//! The vote, log and snapshot of a voter: held in memory, and written in order to one file.
//!
//! Every prefix of the file is a consistent store that lacks only later changes: damage is no worse than an old disk.

use super::record::{MAGIC, StoreRecord, decode_file, encode_record};
use super::{LogId, MAX_COMMAND_BYTES, RaftEntry, Snapshot, Types, Vote};
use anyhow::Context;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_runtime::{Disk, Environment, File, OpenMode, RetryPolicy, WorkClass, is_disk_full};
use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};
use tokio::sync::{Notify, oneshot};

#[derive(Default)]
struct Content {
    vote: Option<Vote>,
    snapshot: Option<Snapshot>,
    last_purged: Option<LogId>,
    entries: BTreeMap<u64, RaftEntry>,
    /// The encoded records that are applied to the fields above but not yet written.
    unwritten: Vec<u8>,
    /// Called once `unwritten` is durable.
    callbacks: Vec<Box<dyn FnOnce() + Send>>,
    needs_compaction: bool,
}

impl Content {
    fn apply_record(&mut self, record: StoreRecord) {
        match record {
            StoreRecord::Vote(vote) => self.vote = Some(vote),
            StoreRecord::Entry(entry) => drop(self.entries.insert(entry.log_id.index, entry)),
            StoreRecord::Truncate(index) => drop(self.entries.split_off(&index)),
            StoreRecord::Purge(log_id) => {
                self.entries = self.entries.split_off(&(log_id.index + 1));
                self.last_purged = Some(log_id);
                self.needs_compaction = true;
            }
            // A snapshot that was built locally can finish after a newer one was installed.
            StoreRecord::Snapshot(meta, _)
                if self
                    .snapshot
                    .as_ref()
                    .is_some_and(|newer| newer.meta.last_log_id > meta.last_log_id) => {}
            StoreRecord::Snapshot(meta, snapshot) => self.snapshot = Some(Snapshot { meta, snapshot }),
        }
    }

    /// Returns a whole file without obsolete records.
    fn encode_file(&self) -> Vec<u8> {
        let mut output = MAGIC.to_vec();
        (self.vote.map(StoreRecord::Vote).into_iter())
            .chain(
                self.snapshot
                    .clone()
                    .map(|Snapshot { meta, snapshot }| StoreRecord::Snapshot(meta, snapshot)),
            )
            .chain(self.last_purged.map(StoreRecord::Purge))
            .chain(self.entries.values().cloned().map(StoreRecord::Entry))
            .for_each(|record| encode_record(&record, &mut output));
        output
    }
}

/// The latest vote and entry of a store.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct StoreEnd {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

#[derive(Clone)]
pub struct RaftStore {
    environment: Environment,
    path: Arc<Path>,
    content: Arc<Mutex<Content>>,
    write_request: Arc<Notify>,
}

impl RaftStore {
    /// Loads the valid prefix of the file at `path`, if any. Changes complete only while `run_writer` runs.
    pub async fn open(environment: Environment, path: PathBuf) -> anyhow::Result<Self> {
        let content = loop {
            let disk = environment.disk.clone();
            let file_path = path.clone();
            let load = move || load_content(&*disk, &file_path);
            match environment.run_blocking(WorkClass::Io, load).await {
                Err(error) if error.downcast_ref().is_some_and(is_disk_full) => {
                    tracing::error!("cannot write {}, retrying: {error}", path.display());
                    tokio::time::sleep(RetryPolicy::BACKGROUND.get_delay(Duration::ZERO)).await;
                }
                result => break result.with_context(|| format!("cannot open {}", path.display()))?,
            }
        };
        Ok(Self {
            environment,
            path: path.into(),
            content: Arc::new(content.into()),
            write_request: Arc::default(),
        })
    }

    /// Writes changes in groups. After a failed write or sync, it replaces the whole file from memory.
    pub async fn run_writer(self) {
        let mut open_file = None;
        loop {
            self.write_request.notified().await;
            let (output, callbacks) = {
                let mut content = self.content.lock();
                if mem::take(&mut content.needs_compaction) {
                    open_file = None;
                }
                let unwritten = mem::take(&mut content.unwritten);
                (
                    if open_file.is_some() {
                        unwritten
                    } else {
                        content.encode_file()
                    },
                    mem::take(&mut content.callbacks),
                )
            };
            let disk = self.environment.disk.clone();
            let path = self.path.clone();
            let file = open_file.take();
            match self
                .environment
                .run_blocking(WorkClass::Io, move || write_output(&*disk, &path, file, &output))
                .await
            {
                Ok(file) => {
                    open_file = Some(file);
                    callbacks.into_iter().for_each(|callback| callback());
                }
                Err(error) => {
                    tracing::error!("cannot write {}, retrying: {error}", self.path.display());
                    self.content.lock().callbacks.splice(0..0, callbacks);
                    tokio::time::sleep(RetryPolicy::BACKGROUND.get_delay(Duration::ZERO)).await;
                    self.write_request.notify_one();
                }
            }
        }
    }

    /// Returns a whole file with the entries before `end_index`.
    pub fn encode_prefix(&self, end_index: u64) -> Vec<u8> {
        let mut file = self.content.lock().encode_file();
        encode_record(&StoreRecord::Truncate(end_index), &mut file);
        file
    }

    /// Returns the content of the snapshot, and the commands that follow it, whether or not they are committed.
    pub fn list_stored_commands(&self) -> (Option<bytes::Bytes>, Vec<super::EncodedCommand>) {
        let content = self.content.lock();
        let snapshot = content.snapshot.as_ref();
        let first_index = (snapshot.and_then(|snapshot| snapshot.meta.last_log_id)).map_or(0, |id| id.index + 1);
        let commands = (content.entries.range(first_index..)).filter_map(|(_, entry)| match &entry.payload {
            openraft::EntryPayload::Normal(command) => Some(command.clone()),
            _ => None,
        });
        (snapshot.map(|snapshot| snapshot.snapshot.clone()), commands.collect())
    }

    pub fn get_snapshot(&self) -> Option<Snapshot> {
        self.content.lock().snapshot.clone()
    }

    /// Waits until all changes so far are durable, and returns their end.
    pub async fn sync_end(&self) -> io::Result<StoreEnd> {
        let end = {
            let content = self.content.lock();
            let last_entry_id = content.entries.values().next_back().map(|entry| entry.log_id);
            let snapshot_id = content.snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id);
            StoreEnd {
                vote: content.vote,
                last_log_id: last_entry_id.max(snapshot_id).max(content.last_purged),
            }
        };
        if end.vote.is_some() {
            let (sender, receiver) = oneshot::channel();
            self.submit_records([], move || _ = sender.send(()));
            receiver.await.map_err(io::Error::other)?;
        }
        Ok(end)
    }

    /// Applies `record`, and waits until it is durable.
    pub(super) async fn write_record(&self, record: StoreRecord) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit_records([record], move || _ = sender.send(()));
        receiver.await.map_err(io::Error::other)
    }

    fn submit_records(&self, records: impl IntoIterator<Item = StoreRecord>, callback: impl FnOnce() + Send + 'static) {
        let mut content = self.content.lock();
        for record in records {
            encode_record(&record, &mut content.unwritten);
            content.apply_record(record);
        }
        content.callbacks.push(Box::new(callback));
        self.write_request.notify_one();
    }
}

fn load_content(disk: &dyn Disk, path: &Path) -> anyhow::Result<Content> {
    let mut content = Content::default();
    let file = match disk.read_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(content),
        file => file?,
    };
    let (records, torn_bytes) = decode_file(&file)?;
    records.into_iter().for_each(|record| content.apply_record(record));
    if torn_bytes > 0 {
        tracing::warn!(
            "discarding {torn_bytes} torn or corrupt bytes at the end of {}",
            path.display()
        );
    }
    // This also converts a file of an older format, atomically.
    // What was read may be only in the page cache, if the previous process died before or during a sync.
    match disk.replace_file(path, &content.encode_file()) {
        // Writing the same bytes in place makes them durable too, and needs no space unless the file system copies them.
        Err(error) if is_disk_full(&error) => {
            let existing = disk.open_file(path, OpenMode::Existing)?;
            existing.write_at(0, &file)?;
            existing.sync_data()?;
            disk.sync_directory(path.parent().unwrap_or(path))?;
        }
        result => result?,
    }
    Ok(content)
}

/// Durably appends `output` to `file`. Without a file, replaces the one at `path` by `output`.
fn write_output(disk: &dyn Disk, path: &Path, file: Option<Arc<dyn File>>, output: &[u8]) -> io::Result<Arc<dyn File>> {
    let Some(file) = file else {
        disk.replace_file(path, output)?;
        return disk.open_file(path, OpenMode::Existing);
    };
    file.write_at(file.get_length()?, output)?;
    file.sync_data()?;
    Ok(file)
}

impl RaftLogReader<Types> for RaftStore {
    async fn try_get_log_entries<R: RangeBounds<u64>>(&mut self, range: R) -> io::Result<Vec<RaftEntry>> {
        let content = self.content.lock();
        let entries = content.entries.range((range.start_bound(), std::ops::Bound::Unbounded));
        Ok(entries
            .take_while(|(index, _)| range.contains(index))
            .map(|(_, entry)| entry.clone())
            .collect())
    }

    /// Bounds the bytes of one replication request.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<RaftEntry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut total_bytes = 0;
        entries.retain(|entry| {
            if let EntryPayload::Normal(command) = &entry.payload {
                total_bytes += command.0.len();
            }
            // A converted state can exceed the limit by itself.
            total_bytes <= MAX_COMMAND_BYTES || entry.log_id.index == start
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.content.lock().vote)
    }
}

impl RaftLogStorage<Types> for RaftStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let content = self.content.lock();
        let last_log_id = content
            .entries
            .last_key_value()
            .map(|(_, entry)| entry.log_id)
            .or(content.last_purged);
        Ok(LogState {
            last_purged_log_id: content.last_purged,
            last_log_id,
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_record(StoreRecord::Vote(*vote)).await
    }

    async fn append<I: IntoIterator<Item = RaftEntry>>(
        &mut self,
        entries: I,
        callback: IOFlushed<Types>,
    ) -> io::Result<()> {
        self.submit_records(entries.into_iter().map(StoreRecord::Entry), move || {
            callback.io_completed(Ok(()))
        });
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.write_record(StoreRecord::Truncate(last_log_id.next_index())).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.submit_records([StoreRecord::Purge(log_id)], || ());
        Ok(())
    }
}
