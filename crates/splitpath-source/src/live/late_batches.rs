//! The batches with which the lateness of a link's records has risen. After a restore, nothing else shows which
//! published hours lack the late records that the spool has deleted.

use super::spool_directory::{SpoolDirectory, SpoolSegmentId};
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::BatchNumber;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use xxhash_rust::xxh3::xxh3_64;

/// Beyond this, the oldest entries are merged.
const MAX_ENTRY_COUNT: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(super) struct LateBatch {
    pub number: BatchNumber,
    pub from_ms: u64,
    /// That of the spool when the batch was read. While it remains, so does the batch's input.
    pub oldest_segment: Option<SpoolSegmentId>,
}

/// The file's name includes its format version. It has a postcard value and its XXH3 hash.
pub(super) struct LateBatchLog<'a> {
    directory: &'a SpoolDirectory,
    path: PathBuf,
    entries: Vec<LateBatch>,
}

fn decode_entries(file: &[u8]) -> Result<Vec<LateBatch>> {
    let (content, checksum) = file.split_at(file.len().saturating_sub(8));
    ensure!(checksum == xxh3_64(content).to_le_bytes(), "checksum mismatch");
    Ok(postcard::from_bytes(content)?)
}

impl<'a> LateBatchLog<'a> {
    /// `link` is `None` for the link that has the tap's name. A damaged file counts as empty.
    pub fn open(directory: &'a SpoolDirectory, link: Option<&str>) -> Result<Self> {
        let link_hash = xxh3_64(link.unwrap_or_default().as_bytes());
        let path = directory.path.join(format!("late-batches-1-{link_hash:016x}"));
        let entries = match directory.disk.read_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            file => decode_entries(&file?)
                .inspect_err(|error| tracing::warn!("{} is damaged: {error}", path.display()))
                .unwrap_or_default(),
        };
        Ok(Self {
            directory,
            path,
            entries,
        })
    }

    fn write_file(&self) -> Result<()> {
        let mut content = postcard::to_vec(&self.entries)?;
        content.extend(xxh3_64(&content).to_le_bytes());
        Ok(self.directory.disk.replace_file(&self.path, &content)?)
    }

    pub fn add_batch(mut self, batch: LateBatch) -> Result<()> {
        self.entries.push(batch);
        if self.entries.len() > MAX_ENTRY_COUNT {
            let oldest = self.entries.remove(0);
            self.entries[0].from_ms = self.entries[0].from_ms.min(oldest.from_ms);
        }
        self.write_file()
    }

    /// Returns the earliest late record of the batches `lost`. Forgets those whose input is sent again, because the
    /// spool still has `resent_segment`.
    pub fn find_deleted_from_ms(
        mut self,
        lost: &Range<BatchNumber>,
        resent_segment: Option<SpoolSegmentId>,
    ) -> Result<Option<u64>> {
        let entry_count = self.entries.len();
        if resent_segment.is_some() {
            (self.entries).retain(|entry| !lost.contains(&entry.number) || entry.oldest_segment != resent_segment);
        }
        if self.entries.len() < entry_count {
            self.write_file()?;
        }
        let entries = self.entries.iter().filter(|entry| lost.contains(&entry.number));
        Ok(entries.map(|entry| entry.from_ms).min())
    }
}
