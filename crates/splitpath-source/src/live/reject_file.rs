//! The file in which a live source keeps what it could not count.

use super::clock::read_wall_clock_ms;
use super::spool_directory::{SpoolDirectory, ignore_not_found, parse_quarantine_time_ms};
use crate::Defects;
use crate::defects::DefectDescription;
use serde::{Deserialize, Serialize};
use splitpath_record::SourceQuality;
use splitpath_record::time::format_time;
use splitpath_runtime::{Disk, OpenMode};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A larger file replaces the previous one, so the two take about twice this.
const MAX_FILE_BYTES: u64 = 32 << 20;

#[derive(Serialize)]
struct RejectLine<'a> {
    time: &'a str,
    #[serde(flatten)]
    description: &'a DefectDescription,
}

pub(super) struct RejectFile {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    has_warned: parking_lot::Mutex<bool>,
}

impl RejectFile {
    pub fn new(directory: &SpoolDirectory) -> Self {
        Self {
            disk: directory.disk.clone(),
            path: directory.path.join("rejected.jsonl"),
            has_warned: false.into(),
        }
    }

    /// Appends the descriptions of `defects` and returns their counters. A failure to write never stops the source.
    pub fn record_defects(&self, defects: Defects) -> SourceQuality {
        if !defects.descriptions.is_empty() {
            let mut has_warned = self.has_warned.lock();
            match self.append_lines(&defects.descriptions) {
                Err(error) => tracing::warn!("cannot write {}: {error}", self.path.display()),
                Ok(()) if std::mem::replace(&mut has_warned, true) => {}
                Ok(()) => tracing::warn!("some input is invalid or missing; see {}", self.path.display()),
            }
        }
        defects.quality
    }

    /// Deletes the lines that were written before `floor_ms`, and the segments that were quarantined before it.
    pub fn delete_expired_input(&self, floor_ms: u64) {
        let _writer_lock = self.has_warned.lock();
        let directory = self.path.parent().expect("the file is in the spool directory");
        let delete_input = || {
            for name in self.disk.list_directory(directory)? {
                if parse_quarantine_time_ms(&name).is_some_and(|time_ms| time_ms < floor_ms) {
                    tracing::warn!(
                        "{name} in {} is deleted, because it is older than the log",
                        directory.display()
                    );
                    self.disk.remove_file(&directory.join(name))?;
                }
            }
            [self.get_previous_path(), self.path.clone()]
                .iter()
                .try_for_each(|path| ignore_not_found(self.delete_expired_lines(path, floor_ms)))
        };
        if let Err(error) = delete_input() {
            tracing::warn!("cannot delete expired input in {}: {error}", directory.display());
        }
    }

    fn delete_expired_lines(&self, path: &Path, floor_ms: u64) -> io::Result<()> {
        #[derive(Deserialize)]
        struct LineTime<'a> {
            time: &'a str,
        }
        let is_retained = |line: &&[u8]| {
            let time = serde_json::from_slice::<LineTime>(line)
                .ok()
                .and_then(|line| line.time.parse::<jiff::Timestamp>().ok());
            time.is_some_and(|time| time.as_millisecond() >= floor_ms.cast_signed())
        };
        let content = self.disk.read_file(path)?;
        // The lines are in the order of their times.
        let expired_lines = content
            .split_inclusive(|&byte| byte == b'\n')
            .take_while(|line| !is_retained(line));
        match expired_lines.map(<[u8]>::len).sum() {
            0 => Ok(()),
            length if length == content.len() => self.disk.remove_file(path),
            length => self.disk.replace_file(path, &content[length..]),
        }
    }

    fn get_previous_path(&self) -> PathBuf {
        self.path.with_extension("previous.jsonl")
    }

    fn append_lines(&self, descriptions: &[DefectDescription]) -> io::Result<()> {
        let time = format_time(read_wall_clock_ms());
        let mut lines = Vec::new();
        for description in descriptions {
            serde_json::to_writer(
                &mut lines,
                &RejectLine {
                    time: &time,
                    description,
                },
            )?;
            lines.push(b'\n');
        }
        if self.disk.open_file(&self.path, OpenMode::Create)?.get_length()? > MAX_FILE_BYTES {
            self.disk.rename_file(&self.path, &self.get_previous_path())?;
        }
        let file = self.disk.open_file(&self.path, OpenMode::Create)?;
        file.write_at(file.get_length()?, &lines)
    }
}
