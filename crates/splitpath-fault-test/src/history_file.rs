//! History files: one JSON value per line.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitpath_deployment::config;
use splitpath_history::Event;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
pub struct Line {
    /// Unix time. The machines' clocks must agree.
    pub time_ms: u64,
    pub entry: HistoryEntry,
}

#[derive(Serialize, Deserialize)]
pub enum HistoryEntry {
    Event(Event),
    SaveLatency {
        microseconds: u64,
    },
    MovedPartitions {
        total_count: u64,
    },
    /// Retention has moved the floor, below which the log is deleted.
    FloorAdvanced {
        floor_ms: u64,
    },
    /// Measurements count towards this name until the next phase starts.
    Phase(String),
}

#[derive(Clone)]
pub struct HistoryWriter(Arc<File>);

pub fn get_time_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond() as u64
}

impl HistoryWriter {
    /// Appends to `path`, which several processes may share.
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        Ok(Self(Arc::new(
            file.with_context(|| format!("cannot open {}", path.display()))?,
        )))
    }

    /// Writes without a buffer, so that the entry precedes the action that it records even if the process is killed.
    pub fn write_entry(&self, entry: HistoryEntry) {
        let line = serde_json::to_string(&Line {
            time_ms: get_time_ms(),
            entry,
        })
        .expect("entries are serializable");
        // The line break comes first, to end a line that a killed process left incomplete.
        (&*self.0)
            .write_all(format!("\n{line}").as_bytes())
            .expect("cannot write the history file");
    }
}

/// Returns the complete lines of a history file.
pub fn read_lines(path: &Path) -> Result<Vec<Line>> {
    let text = config::read_text(path)?;
    let lines = text
        .lines()
        .map(serde_json::from_str)
        .filter(|line| !line.as_ref().is_err_and(|error| error.is_eof()));
    lines
        .collect::<Result<_, _>>()
        .with_context(|| format!("invalid history in {}", path.display()))
}
