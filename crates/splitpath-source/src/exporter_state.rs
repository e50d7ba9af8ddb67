//! Keeps the exporter state between a tap's files on its disk. A source position names a state by its digest, because
//! the state itself can take many megabytes.

use anyhow::{Context, Result, ensure};
use splitpath_netflow::Collector;
use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

/// The digest of an empty state, which has no file.
const EMPTY_DIGEST: u64 = 0;

pub struct ExporterStateStore {
    directory: PathBuf,
    /// The digests that this process has saved and not deleted, oldest first.
    saved_digests: Vec<u64>,
}

impl ExporterStateStore {
    /// `directory` holds nothing else. It is created with the first state that is not empty.
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), saved_digests: Vec::new() }
    }

    fn get_path(&self, digest: u64) -> PathBuf {
        self.directory.join(format!("{digest:016x}.state"))
    }

    /// Syncs `collector` to disk, and returns its digest.
    pub fn save_state(&mut self, collector: &Collector) -> Result<u64> {
        if collector.is_empty() {
            return Ok(EMPTY_DIGEST);
        }
        let content = collector.encode();
        let digest = xxh3_64(&content);
        let write_file = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
            let temporary_path = self.directory.join("replacement.tmp");
            let mut file = File::create(&temporary_path)?;
            file.write_all(&content)?;
            file.sync_data()?;
            fs::rename(temporary_path, self.get_path(digest))?;
            File::open(&self.directory)?.sync_all()
        };
        write_file().with_context(|| format!("cannot save the exporter state in {}", self.directory.display()))?;
        self.saved_digests.push(digest);
        Ok(digest)
    }

    /// Returns the state with `digest`; 0 is the empty state. If it is lost, the result marks the running totals of
    /// flows that began by `saved_until_ms` as estimates, since a part of them may be counted.
    pub fn load_state(&self, digest: u64, saved_until_ms: u64) -> Collector {
        if digest == EMPTY_DIGEST {
            return Collector::default();
        }
        let path = self.get_path(digest);
        let read_file = || {
            let content = fs::read(&path)?;
            ensure!(xxh3_64(&content) == digest, "the checksum does not match");
            Collector::decode(&content)
        };
        read_file().unwrap_or_else(|error| {
            tracing::warn!("cannot read the exporter state of earlier files from {}: {error:#}", path.display());
            Collector::without_history(saved_until_ms)
        })
    }

    /// Deletes the states that precede `digest`, which a saved position names.
    pub fn delete_states_before(&mut self, digest: u64) -> Result<()> {
        let Some(index) = self.saved_digests.iter().position(|&saved| saved == digest) else { return Ok(()) };
        let kept_paths: Vec<PathBuf> = self.saved_digests[index..].iter().map(|&kept| self.get_path(kept)).collect();
        self.saved_digests.drain(..=index);
        for entry in self.directory.read_dir()? {
            let path = entry?.path();
            if !kept_paths.contains(&path) {
                fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
            }
        }
        Ok(())
    }
}
