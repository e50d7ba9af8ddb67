//! Sends the files that appear in a directory, and moves each to `sent/` once it is saved.
//!
//! Files can be read again, so they are not spooled. They are identified by content: a file that was renamed, copied,
//! compressed or extended repeats no record.

use super::clock::{LiveClock, read_wall_clock_ms};
use super::reject_file::RejectFile;
use super::spool_directory::{SpoolDirectory, ignore_not_found};
use super::{LiveOptions, POLL_TIMEOUT};
use crate::input::{Input, Prefix};
use crate::record_file::RecordFile;
use crate::shared_position::{decode_position, encode_position};
use crate::{Defects, InvalidRecord};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_netflow::{Defect, RecordOutput};
use splitpath_record::{BatchBuilder, Record, Source, SourceProgress};
use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const POSITION_TAG: &[u8] = b"D\x01";
const SENT_DIRECTORY: &str = "sent";
const MAX_LISTED_FILE_COUNT: usize = 48;
/// Reading waits at this many files that are read but not yet moved, so that all of them stay listed.
const MAX_UNMOVED_FILE_COUNT: usize = 16;
/// A file that was modified more recently is still being written.
const MIN_FILE_AGE_SECONDS: u64 = 2;
const MAX_READ_UNIT_COUNT: usize = 1 << 17;

#[derive(Default, Serialize, Deserialize)]
struct DirectoryPosition {
    completed_count: u64,
    /// What was read of the latest files, oldest first.
    prefixes: VecDeque<Prefix>,
}

/// Sorts by age. Changes if the file is replaced or extended.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct FileVersion {
    modified_at: SystemTime,
    path: PathBuf,
    inode: u64,
    length: u64,
}

impl FileVersion {
    fn read_metadata(path: PathBuf) -> Option<Self> {
        let metadata = path.symlink_metadata().ok().filter(fs::Metadata::is_file)?;
        Some(Self { modified_at: metadata.modified().ok()?, path, inode: metadata.ino(), length: metadata.len() })
    }
}

struct OpenFile {
    version: FileVersion,
    records: RecordFile,
    /// The length of the part that was read before, under any name.
    known_length: u64,
}

impl OpenFile {
    /// Returns false at the end of the file, or if the rest of it is unreadable.
    fn read_unit(&mut self, output: &mut dyn RecordOutput, defects: &mut Defects) -> Result<bool> {
        self.records.read_unit(output).or_else(|error| {
            let Some(invalid) = error.downcast_ref::<Box<InvalidRecord>>() else {
                return reject_file_content(error, &self.version.path, defects).map(|()| false);
            };
            defects.add_invalid_record(&self.version.path.display(), invalid, self.records.input.window());
            self.records.input.consume_bytes(invalid.length.min(self.records.input.window().len()))?;
            Ok(invalid.length > 0)
        })
    }
}

/// Counts `error` as a defect of the file's content, or returns it if it comes from the operating system.
fn reject_file_content(error: anyhow::Error, path: &Path, defects: &mut Defects) -> Result<()> {
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.raw_os_error().is_some()) {
        return Err(error.context(format!("cannot read {}", path.display())));
    }
    defects.add_defect(
        &path.display(),
        &Defect::from_undecodable(&format!("the rest of the file is unreadable: {error:#}"), &[]),
    );
    Ok(())
}

/// The records of a watched directory.
pub struct DirectorySource {
    directory: PathBuf,
    options: LiveOptions,
    reject_file: RejectFile,
    _spool_lock: SpoolDirectory,
    clock: LiveClock,
    position: DirectoryPosition,
    watermark_ms: u64,
    unread_files: VecDeque<FileVersion>,
    /// Once `unread_files` are read, so are all files that were complete at this time.
    scanned_ms: u64,
    open_file: Option<OpenFile>,
    /// The files that are read, each with the `completed_count` that it gave.
    unmoved_files: VecDeque<(u64, FileVersion)>,
}

impl DirectorySource {
    pub fn open(directory: &Path, options: LiveOptions) -> Result<Self> {
        let spool = SpoolDirectory::open(&options.spool_directory, &options.tap_name)?;
        (directory.read_dir().and_then(|_| fs::create_dir_all(directory.join(SENT_DIRECTORY))))
            .with_context(|| format!("cannot watch {}", directory.display()))?;
        ensure!(
            directory.canonicalize()? != spool.path.canonicalize()?,
            "the spool directory cannot be the watched directory"
        );
        Ok(Self {
            directory: directory.to_owned(),
            options,
            reject_file: RejectFile::new(&spool),
            _spool_lock: spool,
            clock: LiveClock::new(),
            position: DirectoryPosition::default(),
            watermark_ms: 0,
            unread_files: VecDeque::new(),
            scanned_ms: 0,
            open_file: None,
            unmoved_files: VecDeque::new(),
        })
    }

    fn scan_directory(&mut self) -> io::Result<()> {
        self.scanned_ms = self.clock.get_time_ms();
        for entry in self.directory.read_dir()? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_temporary =
                name.starts_with('.') || name.split('.').skip(1).any(|part| ["tmp", "part", "current"].contains(&part));
            let is_read = |version: &FileVersion| self.unmoved_files.iter().any(|(_, read)| read == version);
            match FileVersion::read_metadata(entry.path()).filter(|version| !is_temporary && !is_read(version)) {
                Some(version)
                    if version.modified_at.elapsed().is_ok_and(|age| age.as_secs() < MIN_FILE_AGE_SECONDS) =>
                {
                    self.scanned_ms = 0
                }
                version => self.unread_files.extend(version),
            }
        }
        self.unread_files.make_contiguous().sort();
        Ok(())
    }

    /// Lists the file in the position, with the longest listed prefix that it has.
    fn open_next_file(&mut self, version: FileVersion) -> Result<OpenFile> {
        let mut input = Input::open(&version.path, true)?;
        let mut known_prefix = input.compute_prefix();
        let mut lengths: Vec<u64> = self.position.prefixes.iter().map(|prefix| prefix.length).collect();
        lengths.sort_unstable();
        // A failure recurs, and is reported, when the records are read.
        for prefix in
            lengths.into_iter().map_while(|length| input.skip_to(length).ok().map(|()| input.compute_prefix()))
        {
            if self.position.prefixes.contains(&prefix) {
                known_prefix = prefix;
            }
        }
        let records = RecordFile::new(Input::open(&version.path, true)?, &self.options.decode)?;
        self.position.prefixes.retain(|prefix| *prefix != known_prefix);
        // The second copy advances with this file. The first still identifies the file that it came from.
        self.position.prefixes.extend(std::iter::repeat_n(known_prefix, if known_prefix.length > 0 { 2 } else { 1 }));
        self.position.prefixes.drain(..self.position.prefixes.len().saturating_sub(MAX_LISTED_FILE_COUNT));
        Ok(OpenFile { version, records, known_length: known_prefix.length })
    }

    fn complete_file(&mut self, version: FileVersion) {
        self.position.completed_count += 1;
        self.unmoved_files.push_back((self.position.completed_count, version));
    }

    fn read_file(
        &mut self,
        mut file: OpenFile,
        builder: &mut BatchBuilder,
        piece_limit: usize,
        progress: &mut SourceProgress,
    ) -> Result<()> {
        let (mut has_more, mut defects) = (true, Defects::default());
        while has_more && file.records.input.consumed_length() < file.known_length {
            has_more = file.read_unit(&mut |_: &Record| {}, &mut Defects::default())?;
            file.records.take_defects();
        }
        for _ in 0..MAX_READ_UNIT_COUNT {
            if !has_more || builder.is_full(piece_limit) {
                break;
            }
            let mut emit_record = |record: &Record| {
                progress.record_count += 1;
                builder.push(record);
            };
            has_more = file.read_unit(&mut emit_record, &mut defects)?;
        }
        for defects in [defects, file.records.take_defects()] {
            progress.quality += self.reject_file.record_defects(defects);
        }
        self.position.prefixes.pop_back();
        self.position.prefixes.push_back(file.records.input.compute_prefix());
        if has_more {
            self.open_file = Some(file);
        } else {
            self.complete_file(file.version);
        }
        Ok(())
    }

    /// Opens the next file, or advances the watermark and waits if there is none.
    fn find_next_file(&mut self, progress: &mut SourceProgress) -> Result<()> {
        if self.unread_files.is_empty() {
            if self.clock.check_agreement(read_wall_clock_ms(), &mut progress.quality) {
                self.watermark_ms = self.watermark_ms.max(self.options.compute_watermark_ms(self.scanned_ms));
            }
            progress.is_finished =
                self.scanned_ms > 0 && self.options.until_ms.is_some_and(|until_ms| self.watermark_ms >= until_ms);
            self.scan_directory().with_context(|| format!("cannot list {}", self.directory.display()))?;
            progress.is_finished &= self.unread_files.is_empty() && self.scanned_ms > 0;
        }
        let Some(version) = self.unread_files.pop_front_if(|_| self.unmoved_files.len() < MAX_UNMOVED_FILE_COUNT)
        else {
            std::thread::sleep(POLL_TIMEOUT);
            return Ok(());
        };
        match self.open_next_file(version.clone()) {
            Ok(file) => self.open_file = Some(file),
            // The file was renamed, so the next scan finds it.
            Err(_) if !version.path.exists() => self.scanned_ms = 0,
            Err(error) => {
                let mut defects = Defects::default();
                reject_file_content(error, &version.path, &mut defects)?;
                progress.quality += self.reject_file.record_defects(defects);
                self.complete_file(version);
            }
        }
        Ok(())
    }

    /// A file that has changed since it was listed stays, and is read again from where it was extended.
    fn move_file(&self, number: u64, version: &FileVersion) -> io::Result<()> {
        if FileVersion::read_metadata(version.path.clone()).as_ref() != Some(version) {
            return Ok(());
        }
        let mut sent_path = self.directory.join(SENT_DIRECTORY).join(version.path.file_name().unwrap_or_default());
        while sent_path.try_exists()? {
            sent_path.add_extension(number.to_string());
        }
        fs::create_dir_all(self.directory.join(SENT_DIRECTORY))?;
        ignore_not_found(fs::rename(&version.path, sent_path))?;
        File::open(&self.directory)?.sync_all()
    }
}

impl Source for DirectorySource {
    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        self.position = decode_position(POSITION_TAG, position)?;
        (self.watermark_ms, self.scanned_ms, self.open_file) = (watermark_ms, 0, None);
        self.unread_files.clear();
        self.unmoved_files.clear();
        Ok(())
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let mut progress = SourceProgress::default();
        match self.open_file.take() {
            Some(file) => {
                self.read_file(file, builder, builder.record_count().saturating_add(max_record_count), &mut progress)?
            }
            None => self.find_next_file(&mut progress)?,
        }
        Ok(SourceProgress {
            watermark_ms: self.watermark_ms,
            position: encode_position(POSITION_TAG, &self.position),
            ..progress
        })
    }

    fn release_saved(&mut self, position: &[u8]) -> Result<()> {
        let saved_count = decode_position::<DirectoryPosition>(POSITION_TAG, position)?.completed_count;
        while let Some((number, version)) = self.unmoved_files.pop_front_if(|(number, _)| *number <= saved_count) {
            self.move_file(number, &version)
                .with_context(|| format!("cannot move {} to {SENT_DIRECTORY}/", version.path.display()))?;
        }
        Ok(())
    }
}
