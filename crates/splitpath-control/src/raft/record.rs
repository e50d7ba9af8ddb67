//! The file format of the Raft store: a magic number, then records framed by length and CRC-32.

use super::{LogId, RaftEntry, SnapshotMeta, Vote};
use bytes::Bytes;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use splitpath_record::framing;
use splitpath_state::encoding::{decode_exactly, decode_with_version};
use splitpath_state::legacy::{LEGACY_CLUSTER_VERSION, LegacyLog};
use splitpath_state::{ClusterState, Command};

/// Starts the file. The last byte is the format version. Commands and snapshots start with their own cluster version.
pub const MAGIC: &[u8; 8] = b"SPRAFT\0\x03";
/// In such a file, all commands and snapshots are those of cluster version 1, without that first byte.
const LEGACY_MAGIC: &[u8; 8] = b"SPRAFT\0\x02";

/// One change of the store.
#[derive(Serialize, Deserialize)]
pub enum StoreRecord {
    Vote(Vote),
    Entry(RaftEntry),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
    Snapshot(SnapshotMeta, Bytes),
}

pub fn encode_record(record: &StoreRecord, output: &mut Vec<u8>) {
    framing::append_frame(output, 0, |output| {
        postcard::to_extend(record, output).expect("records are serializable")
    });
}

/// Returns the records of `file` in the current format, and the number of torn or corrupt bytes after them.
pub fn decode_file(file: &[u8]) -> anyhow::Result<(Vec<StoreRecord>, usize)> {
    let (name, version) = MAGIC.split_at(MAGIC.len() - 1);
    let stored_version = file.get(name.len()..MAGIC.len()).unwrap_or(version);
    // Each record has a checksum, so damage to the header alone loses nothing.
    let decoded = decode_records(file.get(MAGIC.len()..).unwrap_or_default());
    let is_current = decoded.as_ref().is_ok_and(|(records, torn_bytes)| {
        (*torn_bytes == 0 || !records.is_empty()) && records.iter().all(has_current_format)
    });
    if stored_version == version || is_current {
        return decoded;
    }
    if !LEGACY_MAGIC.ends_with(stored_version) {
        // Every later format must keep the framing of the first record, which tells it from a damaged file.
        let is_damaged = !file.starts_with(name) || decoded.is_ok_and(|(records, _)| records.is_empty());
        anyhow::ensure!(is_damaged, "unknown file format or version");
        return Ok((Vec::new(), file.len()));
    }
    let (records, torn_bytes) = decoded?;
    Ok((records.into_iter().map(convert_legacy_record).collect(), torn_bytes))
}

fn decode_records(mut input: &[u8]) -> anyhow::Result<(Vec<StoreRecord>, usize)> {
    let mut records = Vec::new();
    // Zeros, which a power loss can leave, are an empty record with a valid checksum.
    while let Some((content @ [_, ..], rest)) = framing::split_frame(input, 0) {
        records.push(decode_exactly(content)?);
        input = rest;
    }
    Ok((records, input.len()))
}

/// Whether this release can have written the command or snapshot of `record`.
fn has_current_format(record: &StoreRecord) -> bool {
    let is_converted = |content: &[u8]| content.starts_with(&[LEGACY_CLUSTER_VERSION]);
    match record {
        StoreRecord::Entry(RaftEntry {
            payload: EntryPayload::Normal(command),
            ..
        }) => is_converted(&command.0) || decode_with_version::<Command>(&command.0).is_ok(),
        StoreRecord::Snapshot(_, snapshot) => is_converted(snapshot) || ClusterState::decode_snapshot(snapshot).is_ok(),
        _ => true,
    }
}

fn convert_legacy_record(mut record: StoreRecord) -> StoreRecord {
    match &mut record {
        StoreRecord::Entry(RaftEntry {
            payload: EntryPayload::Normal(command),
            ..
        }) => {
            command.0 = [&[LEGACY_CLUSTER_VERSION], &command.0[..]].concat().into();
        }
        StoreRecord::Snapshot(_, snapshot) => {
            *snapshot = LegacyLog {
                snapshot: Some(snapshot.clone()),
                commands: Vec::new(),
            }
            .encode_snapshot();
        }
        _ => {}
    }
    record
}
