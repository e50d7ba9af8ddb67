//! The `Source` of a tap that sends a list of files.

use crate::DecodeOptions;
use crate::input::Input;
use crate::position::{MAX_LISTED_FILE_COUNT, Position, SavedFile};
use crate::record_file::RecordFile;
use crate::sink::RecordSink;
use crate::start_index::StartIndex;
use anyhow::{Context, Result, ensure};
use splitpath_record::time::format_time;
use splitpath_record::{BatchBuilder, Record, Source, SourceProgress};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

/// The first pass over a file of this size takes long enough to announce it.
const SLOW_SCAN_BYTES: u64 = 1 << 30;

/// How a `FileSource` reads times and where its watermark ends.
#[derive(Clone, Debug, Default)]
pub struct FileOptions {
    /// The final watermark. By default it is the latest start, which leaves the last hour open for more files.
    pub until_ms: Option<u64>,
    /// A later start is probably mistyped. Its record is counted, but never advances the watermark.
    pub max_plausible_start_ms: Option<u64>,
    /// Skips the pass that finds the start times. That saves a fifth of a CSV tap's CPU and half of any decompression
    /// (journal/tap-speed.md). It is off because the watermark then advances only at the end, and because damage in an
    /// archive is found only after rows are saved. Turn it on for input that takes seconds to send.
    pub is_single_pass: bool,
    pub decode: DecodeOptions,
}

struct ScannedFile {
    path: PathBuf,
    path_hash: u64,
    stored_length: u64,
    /// `None` in a single pass.
    start_index: Option<StartIndex>,
    /// The part that was saved when the source last resumed.
    saved: Option<SavedFile>,
}

impl ScannedFile {
    fn open(path: &Path, options: &FileOptions) -> Result<Self> {
        let (stored_length, path_hash) =
            (path.metadata()?.len(), xxh3_64(path.canonicalize()?.as_os_str().as_encoded_bytes()));
        let mut file = Self { path: path.to_owned(), path_hash, stored_length, start_index: None, saved: None };
        if !options.is_single_pass {
            file.scan_start_times(options)?;
        }
        Ok(file)
    }

    fn scan_start_times(&mut self, options: &FileOptions) -> Result<&StartIndex> {
        if let Some(start_index) = self.start_index.take() {
            return Ok(self.start_index.insert(start_index));
        }
        if self.stored_length >= SLOW_SCAN_BYTES {
            tracing::info!("reading the start times of {} ({} MiB)", self.path.display(), self.stored_length >> 20);
        }
        let records = RecordFile::new(Input::open(&self.path, false)?, &options.decode)?;
        Ok(self.start_index.insert(records.scan_start_times()?))
    }

    fn format_path(&self) -> String {
        self.path.display().to_string()
    }

    /// Returns the longest of `candidates` whose saved bytes are a prefix of this file.
    fn find_saved_part(&self, candidates: impl IntoIterator<Item = SavedFile>) -> Result<Option<SavedFile>> {
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_by_key(|candidate| candidate.prefix.length);
        let (mut input, mut longest_match) = (Input::open(&self.path, true)?, None);
        for candidate in candidates {
            input.skip_to(candidate.prefix.length)?;
            if input.compute_prefix() == candidate.prefix {
                longest_match = Some(candidate);
            }
        }
        Ok(longest_match)
    }

    /// Finds this file in `position`: by path, or else by content among `originals`, which recognises a file that was
    /// moved, copied or compressed.
    fn restore_saved_part(
        &mut self,
        position: &Position,
        originals: &[SavedFile],
        options: &FileOptions,
    ) -> Result<()> {
        self.saved = position.files.iter().find(|saved| saved.path_hash == self.path_hash).copied();
        if let Some(saved) = self.saved {
            ensure!(
                self.find_saved_part([saved])?.is_some(),
                "the first {} records ({} bytes) are already saved, and that part of the file has changed; \
                 restore it, or give a file of new records another name",
                saved.record_count,
                saved.prefix.length
            );
            return Ok(());
        }
        if let Some(saved) = self.find_saved_part(originals.iter().copied())? {
            tracing::info!("{}: {} records were saved under another path", self.path.display(), saved.record_count);
            self.saved = Some(SavedFile { path_hash: self.path_hash, ..saved });
            return Ok(());
        }
        ensure!(
            position.unidentified_start_ms == 0
                || self.scan_start_times(options)?.get_min_start_after(0) > position.unidentified_start_ms,
            "cannot tell whether this file was sent: a tap identifies its last {MAX_LISTED_FILE_COUNT} files, and any \
             other file must have only valid records that start after {}",
            format_time(position.unidentified_start_ms)
        );
        Ok(())
    }
}

/// The file being sent.
struct OpenFile {
    records: RecordFile,
    record_count: u64,
    min_start_ms: u64,
}

impl OpenFile {
    /// Opens `file` after its saved records. They are decoded again, because decoders have state.
    fn open(file: &ScannedFile, options: &FileOptions) -> Result<Self> {
        let mut records = RecordFile::new(Input::open(&file.path, true)?, &options.decode)?;
        let (saved_count, min_start_ms) =
            file.saved.map_or((0, u64::MAX), |saved| (saved.record_count, saved.min_start_ms));
        let mut record_count = 0;
        let saved_length = file.saved.map_or(0, |saved| saved.prefix.length);
        while (record_count < saved_count || records.input.consumed_length() < saved_length)
            && records.read_unit(&mut |_: &Record| record_count += 1)?
        {}
        records.take_defects();
        ensure!(record_count == saved_count, "{saved_count} records are saved, but that part now has {record_count}");
        ensure!(
            records.input.is_blank_since(saved_length),
            "record {saved_count} was saved as the end of the file, and has been extended since; restore it"
        );
        Ok(Self { records, record_count, min_start_ms })
    }
}

/// Sends files in the given order, each record once, with the exact watermark of the records not yet read.
pub struct FileSource {
    options: FileOptions,
    files: Vec<ScannedFile>,
    position: Position,
    /// `files[position.completed_count]`, once reading has begun.
    open_file: Option<OpenFile>,
    /// The error that ended the previous read, which returned the valid records before it.
    pending_error: Option<anyhow::Error>,
}

impl FileSource {
    /// Scans the start times of all files, unless `is_single_pass` is set.
    pub fn open(paths: impl IntoIterator<Item = impl AsRef<Path>>, options: FileOptions) -> Result<Self> {
        let (mut files, mut path_hashes) = (Vec::new(), BTreeSet::new());
        for path in paths {
            let path = path.as_ref();
            let file = ScannedFile::open(path, &options).with_context(|| path.display().to_string())?;
            ensure!(path_hashes.insert(file.path_hash), "{} is given twice", path.display());
            files.push(file);
        }
        Ok(Self { options, files, position: Position::default(), open_file: None, pending_error: None })
    }

    /// Returns whether the leading files are the ones that the position's command completed.
    fn is_same_command(&self) -> bool {
        let Some(files) = self.files.get(..self.position.completed_count) else { return false };
        let digest = files.iter().try_fold(0u64, |sum, file| {
            let mut input = Input::open(&file.path, true).ok()?;
            input.skip_to(u64::MAX).ok()?;
            Some(sum.wrapping_add(input.compute_prefix().digest))
        });
        digest == Some(self.position.completed_digest)
    }

    /// Reads from the current file until it ends or `builder` holds `piece_limit` records, and updates the position.
    fn read_file(
        &mut self,
        builder: &mut BatchBuilder,
        piece_limit: usize,
        progress: &mut SourceProgress,
    ) -> Result<()> {
        let file = &self.files[self.position.completed_count];
        let open_file = match &mut self.open_file {
            Some(open_file) => open_file,
            None => self.open_file.insert(OpenFile::open(file, &self.options)?),
        };
        let mut sink = RecordSink::new(builder, piece_limit, self.options.max_plausible_start_ms);
        let mut has_more = Ok(true);
        while matches!(has_more, Ok(true)) && !sink.is_full() {
            has_more = open_file.records.read_units(&mut sink);
        }
        progress.record_count += sink.record_count;
        open_file.record_count += sink.record_count;
        open_file.min_start_ms = open_file.min_start_ms.min(sink.min_start_ms);
        self.position.latest_start_ms = self.position.latest_start_ms.max(sink.max_start_ms);
        if sink.implausible_count > 0 {
            tracing::warn!(
                "{}: {} records start far in the future; they are counted, but only --until moves the watermark there",
                file.format_path(),
                sink.implausible_count
            );
        }
        let defects = open_file.records.take_defects();
        progress.quality += defects.quality;
        if let Some(defect) = defects.descriptions.first() {
            tracing::warn!("{}: {}: {}", file.format_path(), defect.source, defect.cause);
        }
        let saved = SavedFile {
            path_hash: file.path_hash,
            prefix: open_file.records.input.compute_prefix(),
            record_count: open_file.record_count,
            min_start_ms: open_file.min_start_ms,
        };
        if matches!(has_more, Ok(false)) {
            if saved.record_count == 0 {
                tracing::warn!("{} has no records", file.path.display());
            }
            self.position.complete_file(saved);
            self.open_file = None;
        } else {
            self.position.update_file(saved);
        }
        has_more.map(drop)
    }

    /// Before the end, the watermark never passes the latest start that was read: unread records are not validated,
    /// and the start of an invalid one may be far in the future.
    fn compute_watermark(&self) -> u64 {
        if self.position.completed_count == self.files.len() {
            return self.options.until_ms.unwrap_or(self.position.latest_start_ms);
        }
        let mut current_offset = self.open_file.as_ref().map(|file| file.records.input.consumed_length());
        let unread_minima = self.files[self.position.completed_count..].iter().map(|file| {
            let offset = current_offset.take().or(file.saved.map(|saved| saved.prefix.length));
            file.start_index.as_ref().map_or(0, |index| index.get_min_start_after(offset.unwrap_or(0)))
        });
        unread_minima.chain(self.options.until_ms).fold(self.position.latest_start_ms, u64::min)
    }

    fn compute_completed_fraction(&mut self) -> Result<f64> {
        let sum_lengths =
            |files: &[ScannedFile]| files.iter().map(|file| file.stored_length.max(1)).sum::<u64>() as f64;
        let offset = self.open_file.as_mut().map_or(Ok(0.0), |file| file.records.input.estimate_stored_offset())?;
        Ok(((sum_lengths(&self.files[..self.position.completed_count]) + offset) / sum_lengths(&self.files)).min(1.0))
    }
}

impl Source for FileSource {
    fn resume_from(&mut self, position: &[u8], _watermark_ms: u64) -> Result<()> {
        (self.position, self.open_file, self.pending_error) = (Position::decode(position)?, None, None);
        if self.position.completed_count == 0 || !self.is_same_command() {
            self.position.start_command();
        }
        let path_hashes: BTreeSet<u64> = self.files.iter().map(|file| file.path_hash).collect();
        let originals = self.position.record_command_paths(&path_hashes);
        let unread_files = &mut self.files[self.position.completed_count..];
        for file in &mut *unread_files {
            file.restore_saved_part(&self.position, &originals, &self.options).with_context(|| file.format_path())?;
        }
        unread_files.iter().filter_map(|file| file.saved).for_each(|saved| self.position.update_file(saved));
        Ok(())
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let piece_limit = builder.record_count().saturating_add(max_record_count);
        let mut progress = SourceProgress::default();
        while self.pending_error.is_none()
            && self.position.completed_count < self.files.len()
            && !builder.is_full(piece_limit)
        {
            let result = self.read_file(builder, piece_limit, &mut progress);
            self.pending_error = result.with_context(|| self.files[self.position.completed_count].format_path()).err();
        }
        if let Some(error) = self.pending_error.take_if(|_| progress.record_count == 0) {
            return Err(error);
        }
        Ok(SourceProgress {
            watermark_ms: self.compute_watermark(),
            position: self.position.encode(),
            completed_fraction: Some(self.compute_completed_fraction()?),
            is_finished: self.position.completed_count == self.files.len(),
            ..progress
        })
    }
}
