//! Finds the saved records that were spread over the time of a late file, because they lacked its interim records.

use crate::defects::{CollectorOutput, Defects};
use crate::files::entry::{EntryKind, FileEntry};
use crate::files::ledger::LedgerRound;
use crate::files::reader::{FileReader, FileVersion, ReadOptions};
use anyhow::Result;
use splitpath_netflow::Collector;
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{
    CandidateFilter, Ledger, PieceFilter, PieceQuery, Record, RecordDigest, SequenceSet, TimeFilter,
};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Two reports of the same end differ by less than this: the jitter of a header, and the truncation of a row.
const END_TOLERANCE_MS: u64 = 2000;

/// Returns the elements of `saved` whose record spans the end of one of the sorted `overtaken` records, if no other one
/// has that end. `saved` has whole records, or pieces.
fn find_spanning_records(mut saved: Vec<RecordDigest>, overtaken: &[(u64, u64)]) -> Vec<RecordDigest> {
    saved.sort_unstable();
    let find_spanning = |&(key_hash, end_ms): &(u64, u64)| {
        let rest = &saved[saved.partition_point(|piece| (piece.key_hash, piece.end_ms) < (key_hash, end_ms))..];
        let (ending, later) =
            rest.split_at(rest.partition_point(|piece| (piece.key_hash, piece.end_ms) == (key_hash, end_ms)));
        let next = later
            .first()
            .filter(|piece| piece.key_hash == key_hash && piece.end_ms >= end_ms + END_TOLERANCE_MS)?;
        let is_same_record = |piece: &RecordDigest| {
            piece.record_tag == next.record_tag && ![0, RecordDigest::UNKNOWN_TAG].contains(&next.record_tag)
        };
        match ending {
            [] => next.get_start_ms() < end_ms,
            _ => next.get_start_ms() == end_ms && ending.iter().all(is_same_record),
        }
        .then_some(*next)
    };
    overtaken.iter().filter_map(find_spanning).collect()
}

/// Returns those of the `overtaken` records that the link counts if the file is decoded without the totals of `state`.
/// The others are copies or on other links, so no saved record has their ends, even if none is missing.
pub(super) fn list_selected_records(
    overtaken: &[(u64, u64)],
    version: &FileVersion,
    options: &ReadOptions,
    state: &Collector,
) -> Result<Vec<(u64, u64)>> {
    let mut state = state.clone();
    let mut output = CollectorOutput {
        records: &mut |_: &Record| {},
        defects: &mut Defects::default(),
        source: &"",
    };
    state.mark_history_incomplete(0, &mut output);
    let mut remaining = BTreeSet::from_iter(overtaken.iter().copied());
    let mut selected = Vec::new();
    FileReader::open(version, options, &state, false)?.visit_records(
        |_| true,
        |record| selected.extend(remaining.take(&(RecordDigest::from_record(record).key_hash, record.end_ms))),
    )?;
    Ok(selected)
}

/// Returns the times that still count of the partly withdrawn records that span the end of one of the `late_deltas`.
/// The log lacks the start of such a record, so only the `entries` with a list of their records can show it.
pub(super) fn find_displaced_remainders(
    late_deltas: &[(u64, u64)],
    entries: &[Arc<FileEntry>],
    ledger: &Ledger,
) -> SequenceSet {
    let mut remainders_ms = SequenceSet::default();
    // If live input has saved the deltas, the listed records were not sent.
    if late_deltas.is_empty() || entries.iter().any(|entry| entry.summary.kind == EntryKind::Live) {
        return remainders_ms;
    }
    for entry in entries {
        if entry.get_digests_from_ms() == 0 && !entry.summary.is_intact(ledger) {
            let spanning = find_spanning_records(entry.records.iter_records().collect(), late_deltas).into_iter();
            let spanning_ms = SequenceSet::from_iter(spanning.map(|record| record.get_start_ms()..record.end_ms));
            remainders_ms = remainders_ms.union(&spanning_ms.intersection(&entry.summary.get_counted_ms(ledger)));
        }
    }
    remainders_ms
}

/// Returns the times of the saved records that cover one of the `overtaken` records, given by key hash and end. The
/// `entries` without a list of their records stand for their whole time.
pub(super) async fn find_displaced_times(
    overtaken: &[(u64, u64)],
    entries: &[Arc<FileEntry>],
    round: &LedgerRound,
) -> Result<SequenceSet> {
    let mut overtaken = overtaken.to_vec();
    overtaken.sort_unstable();
    let has_key = |record: &RecordDigest| {
        overtaken
            .binary_search_by_key(&record.key_hash, |&(key_hash, _)| key_hash)
            .is_ok()
    };
    let find_times = |saved| {
        let spanning = find_spanning_records(saved, &overtaken).into_iter();
        SequenceSet::from_iter(spanning.map(|record| record.get_start_ms()..record.end_ms))
    };
    let ends_ms = SequenceSet::from_iter(overtaken.iter().map(|&(_, end_ms)| end_ms - 1..end_ms + 1));
    let entries = entries
        .iter()
        .filter(|entry| !entry.summary.get_counted_ms(&round.ledger).is_disjoint(&ends_ms));
    let is_listed = |entry: &Arc<FileEntry>| {
        !entry.records.is_empty() && entry.get_digests_from_ms() == 0 && entry.summary.is_intact(&round.ledger)
    };
    if entries.clone().all(is_listed) {
        let records = entries.flat_map(|entry| entry.records.iter_records());
        return Ok(find_times(records.filter(has_key).collect()));
    }
    let entry_times_ms = Vec::from_iter(
        entries
            .filter(|entry| entry.summary.kind != EntryKind::Live)
            .map(|entry| entry.summary.get_counted_ms(&round.ledger)),
    );
    let candidates = Vec::from_iter(overtaken.iter().map(|&(key_hash, end_ms)| RecordDigest {
        key_hash,
        end_ms,
        duration_ms: INTERVAL_MS as u32,
        ..RecordDigest::from_record(&<_>::default())
    }));
    let candidate_filter = CandidateFilter::new(candidates.iter()).with_all_ends(true);
    let mut next_query = Some(PieceQuery::new(PieceFilter::new(
        TimeFilter::default(),
        candidate_filter,
    )));
    let mut pieces_ms = SequenceSet::default();
    while let Some(query) = next_query {
        let saved = round.store.read_pieces(query.clone()).await?;
        next_query = query.continue_after(&saved);
        pieces_ms = pieces_ms.union(&find_times(
            saved.batches.into_iter().flat_map(|batch| batch.pieces).collect(),
        ));
    }
    let displaced = entry_times_ms.iter().filter(|time_ms| !time_ms.is_disjoint(&pieces_ms));
    Ok(displaced.flat_map(SequenceSet::ranges).cloned().collect())
}
