//! Compares a file with the ledger, reading as little of both as possible.

use super::ledger::LedgerRound;
use super::pages::PageStore;
use super::reader::{FileReader, FileVersion, ReadOptions};
use super::repeats::RepeatedRecords;
use super::scan::{FileScan, LeadingBytes};
use crate::start_index::StartIndex;
use crate::tally::{MAX_TIME_UNIT_MS, RecordTally};
use anyhow::Result;
use splitpath_netflow::Collector;
use splitpath_record::SequenceSet;

/// The first pass over a file of this size takes long enough to announce it.
const SLOW_SCAN_BYTES: u64 = 1 << 30;
/// A copy of a record can have lost its milliseconds, or start at the original's end.
const TIME_MARGIN_MS: u64 = 1000;

pub(super) struct ScannedFile {
    pub version: FileVersion,
    /// `None` in a single pass.
    pub start_index: Option<StartIndex>,
    /// The earliest start of this file and all later ones, once all are scanned.
    pub unread_from_ms: u64,
}

/// Also advances `state` past the file.
pub(super) fn scan_start_times(
    version: &FileVersion,
    options: &ReadOptions,
    state: &mut Collector,
) -> Result<StartIndex> {
    if version.length >= SLOW_SCAN_BYTES {
        tracing::info!(
            "reading the start times of {} ({} MiB)",
            version.path.display(),
            version.length >> 20
        );
    }
    let mut reader = FileReader::open(&version.path, options, state, false)?;
    let start_index = reader.scan_start_times()?;
    reader.records.swap_collector(state);
    Ok(start_index)
}

/// Compares `file` with the ledger. Decodes it only as far as its times overlap those of earlier files, unless that
/// part is related to one of them. Only then does the tally cover the whole file.
pub(super) fn find_repeats(
    file: &ScannedFile,
    leading_bytes: &LeadingBytes,
    options: &ReadOptions,
    state: &Collector,
    round: &LedgerRound,
    pages: &mut PageStore,
) -> Result<(RepeatedRecords, RecordTally)> {
    let open_reader = || FileReader::open(&file.version.path, options, state, false);
    let start_index = match &file.start_index {
        _ if !round.has_entries() => return Ok(Default::default()),
        Some(start_index) => start_index,
        None => &scan_start_times(&file.version, options, &mut state.clone())?,
    };
    let mut time_ms = SequenceSet::from(start_index.get_min_start_after(0)..u64::MAX);
    // For an old file, finding its latest time costs less than comparing it with all later files.
    if round.count_page_bytes(&time_ms) > file.version.length {
        let mut scan = FileScan::new(open_reader()?, &[]);
        scan.read_records(|_| true)?;
        time_ms = scan.tally.get_time_ms();
    }
    if time_ms.is_empty() {
        // A withdrawn file can give no records at all under the exporter state that has counted it.
        time_ms = round.get_withdrawals_ms().iter().cloned().collect();
    }
    let widen_range = |range: &std::ops::Range<u64>| {
        range.start.saturating_sub(TIME_MARGIN_MS)..range.end.saturating_add(MAX_TIME_UNIT_MS)
    };
    let entries = round.find_entries(pages, &time_ms.ranges().iter().map(widen_range).collect())?;
    let Some(end_ms) = entries
        .iter()
        .map(|entry| entry.summary.time_ms.get_bounds().end + TIME_MARGIN_MS)
        .max()
    else {
        return Ok(Default::default());
    };
    let mut scan = FileScan::new(open_reader()?, &entries);
    scan.match_content(&file.version.path, leading_bytes)?;
    scan.read_records(|offset| start_index.get_min_start_after(offset) <= end_ms)?;
    if !scan.has_related_entry() {
        return Ok(Default::default());
    }
    scan.read_records(|_| true)?;
    Ok((
        RepeatedRecords::from_scan(&scan, round.get_withdrawals_ms()),
        scan.tally,
    ))
}
