//! The file in which a live source keeps what it could not count.

use super::clock::read_wall_clock_ms;
use super::spool_directory::SpoolDirectory;
use crate::Defects;
use crate::defects::DefectDescription;
use serde::Serialize;
use splitpath_record::SourceQuality;
use splitpath_record::time::format_time;
use splitpath_runtime::{Disk, OpenMode};
use std::io;
use std::path::PathBuf;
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
            self.disk
                .rename_file(&self.path, &self.path.with_extension("previous.jsonl"))?;
        }
        let file = self.disk.open_file(&self.path, OpenMode::Create)?;
        file.write_at(file.get_length()?, &lines)
    }
}
