//! The source position of a file tap: which bytes of which files are saved, in bounded space.
//!
//! The latest files are listed one by one. The files that the latest command has completed are also summed into one
//! digest, so the same command resumes however many files it names. Of all other files only the latest start time
//! remains, and an unlisted file that begins at or before it is refused, since it may have been sent.

use crate::input::Prefix;
use crate::shared_position::{decode_position, encode_position};
use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The kind of source and the format version.
const POSITION_TAG: &[u8] = b"F\x02";
pub(crate) const MAX_LISTED_FILE_COUNT: usize = u128::BITS as usize;

/// The saved part of one file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SavedFile {
    pub path_hash: u64,
    pub prefix: Prefix,
    pub record_count: u64,
    /// The earliest start among the saved records.
    pub min_start_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Position {
    /// Files with at least one saved record, least recently used first.
    pub files: Vec<SavedFile>,
    /// The wrapping sum of the latest command's path hashes.
    command_hash: u64,
    /// The number of leading files of the latest command that are saved in full.
    pub completed_count: usize,
    /// The wrapping sum of their digests.
    pub completed_digest: u64,
    /// Bit `i` is set if `completed_digest` covers `files[i]`.
    completed_entries: u128,
    /// The latest `min_start_ms` of the files evicted from `files`.
    evicted_start_ms: u64,
    /// The same, without the files that `completed_digest` covers.
    pub unidentified_start_ms: u64,
    /// The latest plausible start of a saved record, or 0.
    pub latest_start_ms: u64,
}

impl Position {
    pub fn decode(encoded: &[u8]) -> Result<Self> {
        decode_position(POSITION_TAG, encoded)
    }

    pub fn encode(&self) -> Bytes {
        encode_position(POSITION_TAG, self)
    }

    /// Begins a command whose leading files are not the ones that `completed_digest` covers.
    pub fn start_command(&mut self) {
        (self.completed_count, self.completed_digest, self.completed_entries) = (0, 0, 0);
        self.unidentified_start_ms = self.evicted_start_ms;
    }

    /// Records the paths of the running command, and returns the entries of which a new path may be a copy.
    ///
    /// Equal files of one command all count. A repeated command therefore gets none of the entries that it wrote itself.
    pub fn record_command_paths(&mut self, path_hashes: &BTreeSet<u64>) -> Vec<SavedFile> {
        let command_hash = path_hashes.iter().fold(0, |sum, hash| hash.wrapping_add(sum));
        let is_repeated = std::mem::replace(&mut self.command_hash, command_hash) == command_hash;
        self.files.iter().filter(|saved| !(is_repeated && path_hashes.contains(&saved.path_hash))).copied().collect()
    }

    /// Lists `file` as the most recently used, replacing the entry with the same path.
    pub fn update_file(&mut self, file: SavedFile) {
        if file.record_count == 0 {
            return;
        }
        if let Some(index) = self.files.iter().position(|listed| listed.path_hash == file.path_hash) {
            self.remove_entry(index);
        } else if self.files.len() == MAX_LISTED_FILE_COUNT {
            let min_start_ms = self.files[0].min_start_ms;
            self.evicted_start_ms = self.evicted_start_ms.max(min_start_ms);
            if self.completed_entries & 1 == 0 {
                self.unidentified_start_ms = self.unidentified_start_ms.max(min_start_ms);
            }
            self.remove_entry(0);
        }
        self.files.push(file);
    }

    fn remove_entry(&mut self, index: usize) {
        self.files.remove(index);
        let earlier_entries = (1 << index) - 1;
        self.completed_entries =
            self.completed_entries & earlier_entries | self.completed_entries >> 1 & !earlier_entries;
    }

    /// Records that the command's next file is saved in full.
    pub fn complete_file(&mut self, file: SavedFile) {
        self.update_file(file);
        self.completed_count += 1;
        self.completed_digest = self.completed_digest.wrapping_add(file.prefix.digest);
        if file.record_count > 0 {
            self.completed_entries |= 1 << (self.files.len() - 1);
        }
    }
}
