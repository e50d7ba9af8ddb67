//! Finds the packets that a file counts at one metering point, and the live tap has saved from the other.

use super::file_times::FileTimes;
use super::ledger::LedgerRound;
use super::matcher::PieceMatcher;
use super::reader::{FileReader, FileVersion, ReadOptions};
use anyhow::Result;
use splitpath_netflow::Collector;
use splitpath_record::time::{INTERVAL_MS, align_down};
use splitpath_record::{CandidateFilter, PieceFilter, PieceQuery, Record, RecordDigest, SequenceSet, TimeFilter};

/// Returns the intervals in which live input has saved a record that the file drops as a copy under `state`.
pub(super) async fn find_saved_copies(
    version: &FileVersion,
    times: &FileTimes,
    options: &ReadOptions,
    state: &Collector,
    round: &LedgerRound,
) -> Result<SequenceSet> {
    let mut copied_ms = SequenceSet::default();
    if round.live_meters.count_pairs() == 0 {
        return Ok(copied_ms);
    }
    // A scan selects no link, so only this pass shows the choices that the file makes.
    let mut reader = FileReader::open(version, options, state, false)?;
    reader.visit_records(|_| true, |_| {})?;
    let mut next_state = Collector::default();
    reader.records.swap_collector(&mut next_state);
    let Some(other_points) = round
        .live_meters
        .select_differing(&next_state.link_selector.list_counted_points())
    else {
        return Ok(copied_ms);
    };
    let mut other_state = state.clone();
    other_state.link_selector.set_counted_points(&other_points);
    let filter = PieceFilter::new(TimeFilter::from_intervals(&times.time_ms), CandidateFilter::default());
    let mut next_query = Some(PieceQuery {
        epochs: round.live_history.epochs.clone(),
        awaited_epochs: round.live_history.epochs.clone(),
        ..PieceQuery::new(filter)
    });
    let mut matches = Vec::new();
    while let Some(query) = next_query {
        let saved = round.store.read_pieces(query.clone()).await?;
        next_query = query.continue_after(&saved);
        if saved.batches.is_empty() {
            continue;
        }
        let mut matcher = PieceMatcher::new(saved, round.ledger.get_all_withdrawn_ms());
        // The file's own records consume their saved pieces first.
        for (state, has_copies) in [(state, false), (&other_state, true)] {
            let match_record = |record: &Record| {
                matcher.match_record(&RecordDigest::from_record(record), |_| false, &mut matches);
                for piece in matches.iter().filter(|piece| has_copies && !piece.is_new()) {
                    let start_ms = align_down(piece.digest.get_start_ms(), INTERVAL_MS);
                    copied_ms.insert_range(start_ms..start_ms + INTERVAL_MS);
                }
            };
            FileReader::open(version, options, state, false)?.visit_records(|_| true, match_record)?;
        }
    }
    Ok(copied_ms)
}
