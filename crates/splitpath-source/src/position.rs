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

/// The kind of source and the format version.
const POSITION_TAG: &[u8] = b"F\x01";
pub(crate) const MAX_LISTED_FILE_COUNT: usize = 128;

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
    /// The number of leading files of the latest command that are saved in full.
    pub completed_count: usize,
    /// The wrapping sum of their digests.
    pub completed_digest: u64,
    /// How many of them have records.
    completed_listed_count: usize,
    /// The latest `min_start_ms` of the files evicted from `files`.
    evicted_start_ms: u64,
    /// The same, without the files that `completed_digest` covers.
    pub unidentified_start_ms: u64,
    /// The latest start of a saved record, or 0.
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
        (self.completed_count, self.completed_digest, self.completed_listed_count) = (0, 0, 0);
        self.unidentified_start_ms = self.evicted_start_ms;
    }

    /// Lists `file` as the most recently used, replacing the entry with the same path.
    pub fn update_file(&mut self, file: SavedFile) {
        if file.record_count == 0 {
            return;
        }
        self.files.retain(|listed| listed.path_hash != file.path_hash);
        self.files.push(file);
        if self.files.len() > MAX_LISTED_FILE_COUNT {
            let evicted = self.files.remove(0);
            self.evicted_start_ms = self.evicted_start_ms.max(evicted.min_start_ms);
            if self.completed_listed_count < MAX_LISTED_FILE_COUNT {
                self.unidentified_start_ms = self.evicted_start_ms;
            }
        }
    }

    /// Records that the command's next file is saved in full.
    pub fn complete_file(&mut self, file: SavedFile) {
        self.update_file(file);
        self.completed_count += 1;
        self.completed_digest = self.completed_digest.wrapping_add(file.prefix.digest);
        self.completed_listed_count += usize::from(file.record_count > 0);
    }
}
