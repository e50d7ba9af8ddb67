//! The file format of the Raft store: a magic number, then records framed by length and CRC-32.

use super::{Entry, LogId, SnapshotMeta, Vote};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;

/// Starts the file. The last byte is the format version, which also covers `Command` and `ClusterState`.
pub const MAGIC: &[u8; 8] = b"SPRAFT\0\x02";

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

/// Removes the first record from `input` and returns its content. Returns `None` at a torn or corrupt record.
pub fn take_record<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = input.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (content, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    // Zeros, which a power loss can leave, are an empty record with a valid checksum.
    if content.is_empty() || crc32fast::hash(content) != u32::from_le_bytes(*checksum) {
        return None;
    }
    *input = rest;
    Some(content)
}

/// Decodes all of `content`, which is intact. Skipping it instead would silently drop committed changes.
pub fn decode_exactly<T: DeserializeOwned>(content: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(content) {
        Ok((value, [])) => Ok(value),
        _ => Err(io::Error::other("the Raft data was written by an incompatible version of this program")),
    }
}
