//! Reads the lists of files that a523f5e kept in its source positions.

use super::entry::{EntryKind, FileEntry, FileSummary};
use crate::input::Prefix;
use crate::position_encoding::decode_position;
use anyhow::Result;
use serde::Deserialize;
use splitpath_record::time::{DAY_MS, MIN_TIME_MS};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

const COMMAND_TAG: &[u8] = b"F\x02";
const DIRECTORY_TAG: &[u8] = b"D\x01";

#[derive(Deserialize)]
struct SavedFile {
    _path_hash: u64,
    prefix: Prefix,
    record_count: u64,
    min_start_ms: u64,
}

#[derive(Default, Deserialize)]
struct CommandPosition {
    files: Vec<SavedFile>,
    _command: (u64, usize, u64, u128),
    /// The latest `min_start_ms` of the files that were dropped from `files`.
    evicted_start_ms: u64,
    _unidentified_start_ms: u64,
    latest_start_ms: u64,
}

#[derive(Default, Deserialize)]
struct DirectoryPosition {
    _completed_count: u64,
    prefixes: Vec<Prefix>,
}

fn describe_file(prefix: Prefix, record_count: u64, time_ms: Range<u64>) -> FileSummary {
    let content = Some([
        Prefix {
            length: 0,
            digest: xxh3_64(&[]),
        },
        prefix,
    ]);
    FileSummary {
        kind: EntryKind::Legacy,
        record_count,
        time_ms: time_ms.into(),
        content,
        ..FileSummary::default()
    }
}

fn describe_unidentified_files(until_ms: u64) -> FileSummary {
    FileSummary {
        kind: EntryKind::Unidentified,
        record_count: u64::MAX,
        time_ms: (MIN_TIME_MS..until_ms).into(),
        ..FileSummary::default()
    }
}

/// Completes the `entries` of a page into which 0.2.0 or 0.3.0 has imported watched files, whose records are unknown.
pub(super) fn add_unidentified_time(mut entries: Vec<FileEntry>) -> Vec<FileEntry> {
    let find_end_ms = |kind, record_count| {
        let summaries = entries.iter().map(|entry| &entry.summary);
        let selected = summaries.filter(|summary| (summary.kind, summary.record_count) == (kind, record_count));
        selected
            .map(|summary| summary.time_ms.get_bounds().end)
            .max()
            .unwrap_or(0)
    };
    let imported_ms = find_end_ms(EntryKind::Legacy, 0).saturating_sub(DAY_MS);
    if imported_ms > find_end_ms(EntryKind::Unidentified, u64::MAX).max(MIN_TIME_MS) {
        entries.push(describe_unidentified_files(imported_ms).into());
    }
    entries
}

/// Returns the files that `position` lists, if it has a released format. `watermark_ms` is the tap's.
pub(super) fn list_legacy_files(position: &[u8], watermark_ms: u64) -> Result<Vec<FileSummary>> {
    let mut files = Vec::new();
    let mut unidentified_until_ms = 0;
    if position.starts_with(COMMAND_TAG) {
        let position: CommandPosition = decode_position(COMMAND_TAG, position)?;
        for SavedFile {
            prefix,
            record_count,
            min_start_ms,
            ..
        } in position.files
        {
            files.push(describe_file(
                prefix,
                record_count,
                min_start_ms..position.latest_start_ms.max(min_start_ms) + 1,
            ));
        }
        unidentified_until_ms = position.evicted_start_ms + 1;
    } else if position.starts_with(DIRECTORY_TAG) {
        let DirectoryPosition { prefixes, .. } = decode_position(DIRECTORY_TAG, position)?;
        // The list has no times. With an upper bound, later files are not compared with it for ever.
        let now_ms = watermark_ms.max(jiff::Timestamp::now().as_millisecond() as u64);
        let end_ms = now_ms + DAY_MS;
        // It has no records either, and may have dropped files.
        if !prefixes.is_empty() {
            unidentified_until_ms = now_ms;
        }
        let prefixes = prefixes.into_iter().filter(|prefix| prefix.length > 0);
        files.extend(prefixes.map(|prefix| describe_file(prefix, 0, MIN_TIME_MS..end_ms)));
    }
    if unidentified_until_ms > MIN_TIME_MS {
        files.push(describe_unidentified_files(unidentified_until_ms));
    }
    Ok(files)
}
