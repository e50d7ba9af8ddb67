//! One pass over one file.

use super::file_times::{FileTimes, FileTimesBuilder};
use crate::input::InputWindow;
use crate::record_file::RecordFile;
use crate::scan_output::ScanOutput;
use crate::sink::RecordSink;
use crate::start_index::StartIndex;
use crate::tally::RecordTally;
use crate::{DecodeOptions, Defects, InvalidRecord};
use anyhow::Result;
use splitpath_netflow::{Collector, Defect};
use splitpath_record::{AttributesKey, BatchBuilder, Record, RecordBuffer, SequenceSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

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
        Ok(Self {
            modified_at: metadata.modified()?,
            path: path.to_owned(),
            inode: metadata.ino(),
            length: metadata.len(),
        })
    }

    pub fn is_current(&self) -> bool {
        Self::read_metadata(&self.path).is_ok_and(|current| current == *self)
    }
}

#[derive(Clone)]
pub(crate) struct ReadOptions {
    pub decode: DecodeOptions,
    /// A live source cannot stop, so invalid input is a defect instead of an error.
    pub is_live: bool,
}

impl ReadOptions {
    /// Returns a value that differs between options. If it changes with a release, the log identifies the records.
    pub fn compute_digest(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(format!("{:?}", self.decode).as_bytes())
    }
}

pub(super) fn is_system_error(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<io::Error>()
        .is_some_and(|error| error.raw_os_error().is_some())
}

pub(super) fn add_unreadable_file(defects: &mut Defects, path: &Path, error: &anyhow::Error) {
    let cause = format!("the rest of the file is unreadable: {error:#}");
    defects.add_defect(&path.display(), &Defect::from_undecodable(&cause, &[]));
}

pub(super) struct FileReader {
    pub records: RecordFile,
    path: PathBuf,
    is_live: bool,
    /// The records of the last unit that did not fit into its batch.
    pub overflow: RecordBuffer,
    /// The invalid input that a live source has skipped.
    pub defects: Defects,
}

impl FileReader {
    pub fn open(path: &Path, options: &ReadOptions, exporter_state: &Collector, needs_digest: bool) -> Result<Self> {
        let mut records = RecordFile::new(InputWindow::open(path, needs_digest)?, &options.decode)?;
        let mut exporter_state = exporter_state.clone();
        exporter_state.take_file_findings();
        records.swap_collector(&mut exporter_state);
        Ok(Self {
            records,
            path: path.to_owned(),
            is_live: options.is_live,
            overflow: <_>::default(),
            defects: <_>::default(),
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
        result.or_else(|error| self.skip_invalid_input(error))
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
                Err(error) if is_system_error(&error) => return Err(error),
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
            Err(error) if is_system_error(&error) => Err(error),
            result => Ok(matches!(result, Ok(true)).then_some(record_count)),
        }
    }

    /// Returns whether a live source can continue after `error`.
    #[cold]
    fn skip_invalid_input(&mut self, error: anyhow::Error) -> Result<bool> {
        if !self.is_live || is_system_error(&error) {
            return Err(error);
        }
        let Some(invalid) = error.downcast_ref::<Box<InvalidRecord>>() else {
            add_unreadable_file(&mut self.defects, &self.path, &error);
            return Ok(false);
        };
        let input = &mut self.records.input;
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
                Err(error) if error.is::<io::Error>() => {
                    return Err(error.context("the file is truncated, damaged or unreadable"));
                }
                Err(_) => {
                    self.records.input.skip_to(u64::MAX)?;
                    break false;
                }
            }
        };
        let mut times = times.finish();
        if !is_complete {
            times.start_index = StartIndex::create_unknown();
        }
        let mut state = Collector::default();
        self.records.swap_collector(&mut state);
        times.has_running_totals = state.has_running_totals();
        times.findings = state.take_file_findings();
        self.records.swap_collector(&mut state);
        Ok(times)
    }
}
