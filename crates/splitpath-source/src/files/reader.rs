//! One pass over one file.

use super::file_times::{FileTimes, FileTimesBuilder};
use super::sender::UnreadablePart;
use crate::input::InputWindow;
use crate::record_file::RecordFile;
use crate::scan_output::ScanOutput;
use crate::sink::RecordSink;
use crate::start_index::StartIndex;
use crate::tally::RecordTally;
use crate::text::is_unfinished_object;
use crate::{DecodeOptions, Defects, InvalidRecord};
use anyhow::Result;
use splitpath_netflow::{Collector, read_ipfix_frame};
use splitpath_record::{AttributesKey, BatchBuilder, Record, RecordBuffer, SequenceSet};
use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

pub(super) const CHANGED_FILE_MESSAGE: &str =
    "the file has changed while it was sent; run the command again once it is complete";

/// Sorts by age. Changes if the file is replaced or extended.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FileVersion {
    pub modified_at: SystemTime,
    pub path: PathBuf,
    pub inode: u64,
    pub length: u64,
}

impl FileVersion {
    pub fn read_metadata(path: &Path) -> Result<Self> {
        let metadata = path.metadata()?;
        anyhow::ensure!(
            metadata.is_file(),
            "expected a regular file, because it is read more than once"
        );
        Ok(Self::from_metadata(path, &metadata)?)
    }

    /// Like `read_metadata`, but a symbolic link with an inaccessible target is a file of length 0 that cannot be opened.
    pub fn read_entry(path: &Path) -> Result<Self> {
        match path.symlink_metadata()? {
            metadata if metadata.is_symlink() && !path.exists() => Ok(Self {
                length: 0,
                ..Self::from_metadata(path, &metadata)?
            }),
            _ => Self::read_metadata(path),
        }
    }

    fn from_metadata(path: &Path, metadata: &Metadata) -> io::Result<Self> {
        Ok(Self {
            modified_at: metadata.modified()?,
            path: path.to_owned(),
            inode: metadata.ino(),
            length: metadata.len(),
        })
    }

    /// Fails unless the open `file` has this version.
    pub fn check_file(&self, file: &File) -> io::Result<()> {
        match Self::from_metadata(&self.path, &file.metadata()?)? == *self {
            true => Ok(()),
            false => Err(io::Error::other(CHANGED_FILE_MESSAGE)),
        }
    }

    /// Returns the export time of the first message, if the file is readable IPFIX.
    pub fn read_first_export_ms(&self) -> Option<u64> {
        let mut input = InputWindow::open(self, false).ok()?;
        loop {
            match read_ipfix_frame(input.window()).ok()? {
                None if !input.is_at_end() => input.extend_window().ok()?,
                frame => return Some(frame?.export_ms),
            };
        }
    }

    /// Returns whether an empty file with this name only announces another file.
    pub fn has_marker_name(&self) -> bool {
        let last_part = self.path.extension().or(self.path.file_name()).unwrap_or_default();
        (["done", "ok", "ready", "complete", "lock", "_SUCCESS"].iter())
            .any(|name| last_part.eq_ignore_ascii_case(name))
    }

    pub fn is_current(&self) -> bool {
        Self::read_entry(&self.path).is_ok_and(|current| current == *self)
    }
}

#[derive(Clone)]
pub(crate) struct ReadOptions {
    pub decode: DecodeOptions,
    /// A live source cannot stop, so invalid input is a defect instead of an error.
    pub is_live: bool,
}

impl ReadOptions {
    /// Returns a value that differs between options that can give other records. If it changes with a release, the log
    /// identifies the records.
    pub fn compute_digest(&self) -> u64 {
        let mut decode = self.decode.clone();
        decode.link.coverage = <_>::default();
        xxhash_rust::xxh3::xxh3_64(format!("{decode:?}").as_bytes())
    }
}

/// The context of an error that has ended a scan.
#[derive(Debug, Default, thiserror::Error)]
#[error("the file is truncated, damaged or unreadable")]
pub(super) struct DamagedFile {
    /// The times of the records before the error.
    pub time_ms: SequenceSet,
    /// See [`FileTimes::is_ascending`].
    pub is_ascending: bool,
}

pub(super) struct FileReader {
    pub records: RecordFile,
    path: PathBuf,
    is_live: bool,
    /// The records of the last unit that did not fit into its batch.
    pub overflow: RecordBuffer,
    /// The invalid input that a live source has skipped.
    pub defects: Defects,
    /// The last invalid unit that has no readable time or is unfinished.
    undated_error: Option<String>,
    /// The last such unit before the first record.
    leading_error: Option<String>,
    /// The number of records that `read_units` had read before the last invalid unit.
    valid_record_count: u64,
}

impl FileReader {
    pub fn open(
        version: &FileVersion,
        options: &ReadOptions,
        exporter_state: &Collector,
        needs_digest: bool,
    ) -> Result<Self> {
        let mut records = RecordFile::new(InputWindow::open(version, needs_digest)?, &options.decode)?;
        let mut exporter_state = exporter_state.clone();
        exporter_state.take_file_findings();
        records.swap_collector(&mut exporter_state);
        Ok(Self {
            records,
            path: version.path.clone(),
            is_live: options.is_live,
            overflow: <_>::default(),
            defects: <_>::default(),
            undated_error: None,
            leading_error: None,
            valid_record_count: 0,
        })
    }

    /// Reads one unit, or several until `sink` is full. Returns false at the end of the file.
    #[inline]
    pub fn read_units(&mut self, sink: &mut RecordSink) -> Result<bool> {
        if let Some(record) = self.overflow.pop_record() {
            sink.push_record(&record, AttributesKey::pack_record(&record));
            return Ok(true);
        }
        let result = match self.records.read_run(sink) {
            Ok(false) => self.records.read_unit(&mut |record: &Record| match sink.is_full() {
                true => self.overflow.push_record(record),
                false => sink.push_record(record, AttributesKey::pack_record(record)),
            }),
            result => result,
        };
        result.or_else(|error| {
            if std::mem::replace(&mut self.valid_record_count, sink.tally.record_count) < sink.tally.record_count {
                self.undated_error = None;
            }
            let result = self.skip_invalid_input(error);
            if sink.tally.record_count == 0 {
                self.leading_error.clone_from(&self.undated_error);
            }
            result
        })
    }

    /// Returns why records of unknown times may be missing before or after the `record_count` that `read_units` has read.
    pub fn take_unreadable_part(&mut self, record_count: u64) -> Option<(UnreadablePart, String)> {
        let trailing_error = self
            .undated_error
            .take()
            .filter(|_| record_count == self.valid_record_count);
        (self
            .leading_error
            .take()
            .map(|error| (UnreadablePart::Beginning, error)))
        .or(trailing_error.map(|error| (UnreadablePart::End, error)))
    }

    /// Calls `visit_record` with each record, up to an invalid one, while `is_needed` holds for the offset.
    pub fn visit_records(
        &mut self,
        is_needed: impl Fn(u64) -> bool,
        mut visit_record: impl FnMut(&Record),
    ) -> Result<()> {
        let mut unused_builder = BatchBuilder::new(0);
        let mut tally = RecordTally::default();
        let mut filter = |record: &Record, _: &mut BatchBuilder| visit_record(record);
        let mut sink = RecordSink::new(&mut unused_builder, usize::MAX, &mut tally, Some(&mut filter));
        while is_needed(self.records.input.consumed_length()) {
            match self.read_units(&mut sink) {
                Ok(true) => {}
                Err(error) if error.is::<io::Error>() => return Err(error),
                _ => break,
            }
        }
        Ok(())
    }

    /// Reads one unit, and returns the number of its records, or `None` at the end or at an invalid record.
    pub fn count_unit_records(&mut self) -> Result<Option<u64>> {
        let mut record_count = 0;
        let result = self.records.read_unit(&mut |_: &Record| record_count += 1);
        match result.or_else(|error| self.skip_invalid_input(error)) {
            Err(error) if error.is::<io::Error>() => Err(error),
            result => Ok(matches!(result, Ok(true)).then_some(record_count)),
        }
    }

    /// Returns whether a live source can continue after `error`.
    #[cold]
    fn skip_invalid_input(&mut self, error: anyhow::Error) -> Result<bool> {
        let Some(invalid) = error.downcast_ref::<Box<InvalidRecord>>().filter(|_| self.is_live) else {
            return Err(error);
        };
        let input = &mut self.records.input;
        let rest = input.window();
        let is_text_row = || matches!(rest, [.., b'\n' | b'\r']) && !rest.contains(&0) && !is_unfinished_object(rest);
        let is_unfinished = invalid.length >= rest.len() && !is_text_row() && !input.has_data_after_window()?;
        if is_unfinished || invalid.time_ms.is_none() {
            self.undated_error = Some(invalid.to_string());
        }
        // Its writer may still complete it, so it is no final loss.
        if is_unfinished {
            return Ok(false);
        }
        self.defects
            .add_invalid_record(&self.path.display(), invalid, input.window());
        input.consume_bytes(invalid.length.min(input.window().len()));
        Ok(invalid.length > 0)
    }

    /// Reads the times of the whole file, and the digests of the records that end in `saved_ms`.
    ///
    /// If a time stops the reader it could become any time when the file is
    /// repaired, so the index then promises nothing. The error is reported when `read_units` reaches it.
    ///
    /// Fails if the file cannot be decompressed: its checksum comes last, and the damage before it may look valid.
    /// For a live source, also fails if the file has invalid input and no readable time.
    pub fn scan_times(&mut self, saved_ms: &SequenceSet) -> Result<FileTimes> {
        let mut times = FileTimesBuilder::default();
        let mut output = ScanOutput {
            candidate_ends_ms: saved_ms.widen_ranges(1),
            ..ScanOutput::default()
        };
        let is_complete = loop {
            let result = self.records.scan_unit(&mut output);
            match result.or_else(|error| self.skip_invalid_input(error)) {
                Ok(true) => times.add_unit(self.records.input.consumed_length(), &mut output),
                Ok(false) => break true,
                Err(error) if self.is_live || error.is::<io::Error>() => {
                    let FileTimes {
                        time_ms, is_ascending, ..
                    } = times.finish();
                    return Err(error.context(DamagedFile { time_ms, is_ascending }));
                }
                Err(_) => {
                    self.records.input.skip_to(u64::MAX)?;
                    break false;
                }
            }
        };
        let mut times = times.finish();
        if let Some(error) = self.undated_error.take().filter(|_| times.record_count == 0) {
            let first_cause = self.defects.descriptions.first().map_or(&error, |defect| &defect.cause);
            anyhow::bail!("it has no valid record: {first_cause}");
        }
        // A power loss can leave a renamed file empty. Only JSON Lines and IPFIX have no header.
        let has_header = |extension: &OsStr| ["csv", "trace", "gz", "zst"].iter().any(|name| extension == *name);
        let is_empty = self.records.input.consumed_length() == 0 && !self.records.input.is_compressed;
        if self.is_live && is_empty && self.path.extension().is_some_and(has_header) {
            anyhow::bail!("it has a length of 0, so it lacks the header that its name implies");
        }
        if !is_complete {
            times.start_index = StartIndex::create_unknown();
        }
        let mut state = Collector::default();
        self.records.swap_collector(&mut state);
        times.has_running_totals = state.has_running_totals();
        times.has_repeated_starts = state.has_repeated_starts();
        times.findings = state.take_file_findings();
        self.records.swap_collector(&mut state);
        Ok(times)
    }
}
