//! The file format of the Raft store: a magic number, then records framed by length and CRC-32.

use super::{Entry, LogId, SnapshotMeta, Vote};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Starts the file. The last byte is the format version.
pub const MAGIC: &[u8; 8] = b"SPRAFT\0\x01";

/// One change of the store.
#[derive(Serialize, Deserialize)]
pub enum Record {
    Vote(Vote),
    Entry(Entry),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
    Snapshot(SnapshotMeta, Bytes),
}

pub fn encode_record(record: &Record, output: &mut Vec<u8>) {
    let content = postcard::to_vec(record).expect("records are serializable");
    output.extend((content.len() as u32).to_le_bytes());
    output.extend(crc32fast::hash(&content).to_le_bytes());
    output.extend(content);
}

/// Removes the first record from `input`. Returns `None` at the end, and at a torn or corrupt record.
pub fn decode_record(input: &mut &[u8]) -> Option<Record> {
    let (length, rest) = input.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (content, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    if crc32fast::hash(content) != u32::from_le_bytes(*checksum) {
        return None;
    }
    let record = postcard::from_bytes(content).ok()?;
    *input = rest;
    Some(record)
}
