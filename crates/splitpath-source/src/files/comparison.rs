//! Compares a file with the ledger and the log before any of it is sent, reading as little of each as possible.

mod late_interims;

use super::content::{ContentMatch, match_content};
use super::entry::{EntryKind, FileEntry};
use super::file_times::FileTimes;
use super::ledger::LedgerRound;
use super::matcher::PieceMatcher;
use super::meter_check::find_saved_copies;
use super::piece_cache::PieceCache;
use super::reader::{FileReader, FileVersion, ReadOptions};
use super::refusal::{Conflicts, RefusalCause};
use super::repeated_pieces::RepeatedPieces;
use super::repeats::{RepeatCheck, SentPrefix};
use super::resemblance::{MIN_SIMILAR_COUNT, MatchSummary};
use crate::tally::get_digest_limit;
use anyhow::Result;
use late_interims::{find_displaced_remainders, find_displaced_times, list_selected_records};
use splitpath_netflow::{Collector, FileFindings};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{
    CandidateFilter, Ledger, MAX_TIME_UNIT_MS, PieceFilter, PieceQuery, RecordDigest, SequenceSet, TimeFilter,
};
use std::collections::BTreeMap;
use std::sync::Arc;

const MAX_ZONE_DIFFERENCE_MS: u64 = 26 * HOUR_MS;

/// How a file is to be sent.
#[derive(Default)]
pub(super) struct FilePlan {
    pub repeats: RepeatedPieces,
    pub conflicts: Conflicts,
    /// The file only stores a sent one, and must not be read.
    pub is_archive: bool,
    /// The time to mark, because later records of the file's flows were counted first.
    pub displaced_ms: SequenceSet,
    /// Its bytes were sent before, with other options.
    pub has_other_options: bool,
    /// The length of the file's beginning whose defects are reported already.
    pub reported_length: u64,
    /// The same for its marks, which depend on the other files too.
    pub marked_length: u64,
    /// See [`FileSummary::continued_ids`](super::entry::FileSummary::continued_ids).
    pub continued_ids: Vec<u64>,
    /// Set if the file continues the exporter state of resent files: the end of its records.
    pub resent_until_ms: Option<u64>,
    /// For such a file, the current state after it. The file can have new totals too, or a crash can have kept its
    /// first reading from being committed.
    pub next_current_state: Option<Box<(Collector, FileFindings)>>,
    /// See [`RecordTally::with_digests_from`](crate::tally::RecordTally::with_digests_from).
    pub digests_from_ms: u64,
    /// The number of batches of each stream, by epoch, with which the file was compared.
    pub compared_counts: BTreeMap<u32, u64>,
}

/// Decides how to send the file of `version`. `queue` has its times under the current exporter state, and those of some
/// of the next files, or is empty in a single pass. Everything that the source has read before the file must be saved.
/// With `may_be_archive`, nobody has delivered the file again, so it must not undo a withdrawal.
pub(super) async fn plan_file(
    version: &FileVersion,
    may_be_archive: bool,
    mut queue: Vec<Arc<FileTimes>>,
    options: &ReadOptions,
    round: &mut LedgerRound,
    cache: &mut PieceCache,
) -> Result<FilePlan> {
    let entry_times_ms = round.get_entry_times_ms();
    let scan_file = |state: &Collector| FileReader::open(version, options, state, false)?.scan_times(&entry_times_ms);
    if queue.is_empty() && !round.has_entries() {
        return Ok(FilePlan::default());
    } else if queue.is_empty() {
        queue.push(Arc::new(scan_file(&round.exporter_states.current)?));
    }
    let times = &queue[0];
    let has_exporter_state = !round.exporter_states.current.is_empty();
    // Running totals give no records under the exporter state that has counted them.
    let file_ms = times
        .time_ms
        .union(&times.findings.repeated_ends_ms.clone().unwrap_or_default().into());
    let searched_ms = match file_ms.is_empty() && has_exporter_state {
        true => (0..u64::MAX).into(),
        false => file_ms.widen_ranges(MAX_TIME_UNIT_MS),
    };
    // The log has only the records. It cannot show a file's identity, or the options with which a state has read it.
    let needs_entries = may_be_archive
        || options.decode.time_zone.is_some()
        || times.has_running_totals
        || times.findings.repeated_ends_ms.is_some()
        || round.exporter_states.current.has_repeated_starts();
    let mut entries = round.search_entries(&searched_ms, !needs_entries).await?;
    // The same bytes can have been sent with another time zone.
    let mut matches = match options.decode.time_zone {
        Some(_) => {
            let shifted_ms = searched_ms.widen_ranges(MAX_ZONE_DIFFERENCE_MS);
            match_content(version, &round.find_entries(&shifted_ms).await?)?
        }
        None => match_content(version, &entries)?,
    };
    let matched_ms = (matches.iter()).fold(times.time_ms.clone(), |time_ms, found| {
        time_ms.union(&found.entry.summary.time_ms)
    });
    // The exporter state has had a file that is repeated as a whole, so a watching tap can send later files first.
    let may_postpone = options.is_live
        && (matches.iter()).any(|found| {
            let summary = &found.entry.summary;
            found.is_whole_file && summary.kind == EntryKind::Complete && summary.is_intact(&round.ledger)
        });
    if !matches.is_empty()
        && let Some(current) = round.store.check_saved_batches(matched_ms, may_postpone).await?
        && current.count_withdrawals() > round.ledger.count_withdrawals()
    {
        round.update_ledger(current)?;
    }
    let ledger = round.ledger.clone();
    if entries.iter().any(|entry| entry.summary.kind == EntryKind::Live) {
        round.adopt_live_meters();
    }
    let mut plan = FilePlan::default();
    if may_be_archive {
        let is_whole_copy =
            |found: &ContentMatch| found.is_whole_file && found.entry.summary.kind != EntryKind::Interrupted;
        plan.is_archive = matches.iter().any(is_whole_copy);
        if plan.is_archive {
            return Ok(plan);
        }
        let withdrawn_ms = file_ms.intersection(&ledger.get_all_withdrawn_ms());
        plan.conflicts.add_times(RefusalCause::PossibleArchive, &withdrawn_ms);
    }
    let options_digest = options.compute_digest();
    // A total that a state has counted is saved, unless the options have left it out, or it was withdrawn or lost.
    let has_other_options = entries.iter().any(|entry| {
        matches!(entry.summary.kind, EntryKind::Complete | EntryKind::Interrupted)
            && (entry.summary.get_options_digest()).is_some_and(|digest| digest != options_digest)
    });
    let has_changed_file = entries.iter().any(|entry| match entry.summary.kind {
        EntryKind::Live => false,
        // Its files can be older than any withdrawal or loss.
        EntryKind::Unidentified => !searched_ms.is_disjoint(&ledger.get_changed_ms(0)),
        _ => !entry.summary.is_intact(&ledger),
    });
    let has_unsaved_totals = times.findings.repeated_ends_ms.is_some() && (has_other_options || has_changed_file);
    // The current state has had the later deltas of the same flows, so it would give these other starts.
    let has_unsaved_deltas =
        has_changed_file && times.has_repeated_starts && times.findings.has_only_repeated_messages();
    let lacks_totals = times.has_running_totals
        && !times
            .time_ms
            .is_disjoint(&(0..round.exporter_states.current.get_unknown_until_ms()).into());
    // A file that was missing, or has no records, must not leave a gap in a series that is sent again.
    let is_late_row_file =
        times.findings.sequence_id.is_none() && times.max_end_ms <= round.exporter_states.current.get_latest_row_ms();
    // Only the current state shows that a saved record has been spread over the file's time.
    let may_be_displaced = !times.findings.overtaken_records.is_empty()
        && entries.iter().any(|entry| {
            entry.summary.is_intact(&ledger) && entry.summary.time_ms.get_bounds().end > file_ms.get_bounds().end
        });
    let awaited_ms = (round.exporter_states.resent.as_ref())
        .filter(|(end_ms, state)| {
            let follows_rows = is_late_row_file
                && (state.has_repeated_starts() || times.has_running_totals)
                && file_ms.get_bounds().contains(end_ms);
            !may_be_displaced && (follows_rows || state.awaits_late_file(&times.findings))
        })
        .and_then(|&(end_ms, _)| match file_ms.is_empty() {
            true => Some(SequenceSet::from(end_ms..end_ms + 1)),
            false => Some(file_ms.clone()).filter(|file_ms| {
                end_ms <= file_ms.get_bounds().end && !file_ms.is_disjoint(&ledger.get_all_withdrawn_ms())
            }),
        })
        .filter(|time_ms| time_ms.get_bounds().start > 0);
    // The state of resent files has not had the records that follow the gap.
    let late_deltas = times.findings.late_deltas.clone();
    let export_times_ms = times.findings.get_export_times_ms();
    let mut resent_start_ms = None;
    if has_exporter_state
        && let Some(time_ms) = find_resent_time(times, &entries, &matches, &ledger)
            .or((has_unsaved_totals || has_unsaved_deltas || lacks_totals).then_some(file_ms))
            .or(awaited_ms)
    {
        let mut reader = FileReader::open(version, options, &round.exporter_states.current, false)?;
        let findings = reader.scan_times(&SequenceSet::default())?.findings;
        let (next_state, _) = &mut **plan
            .next_current_state
            .insert(Box::new((Collector::default(), findings)));
        reader.records.swap_collector(next_state);
        let may_repeat_totals = times.has_running_totals && !has_other_options;
        let resent_times = round.exporter_states.prepare_resent_state(
            time_ms.get_bounds(),
            export_times_ms.map(|[first_ms, _]| first_ms),
            may_repeat_totals,
            ledger.count_withdrawals(),
            scan_file,
        )?;
        // The file of another router can end before the one that was sent last.
        let previous_end_ms = (round.exporter_states.resent.as_ref())
            .filter(|(_, state)| state.has_repeated_starts() && !resent_times.has_running_totals)
            .map_or(0, |&(end_ms, _)| end_ms);
        queue = vec![Arc::new(resent_times)];
        resent_start_ms = Some(time_ms.get_bounds().start);
        plan.resent_until_ms = Some(time_ms.get_bounds().end.max(previous_end_ms));
        entries = round.find_entries(&queue[0].time_ms.union(&time_ms)).await?;
        plan.has_other_options = (matches.iter()).any(|found| {
            found
                .entry
                .summary
                .get_options_digest()
                .is_some_and(|digest| digest != options_digest)
        });
        matches.retain(|found| entries.iter().any(|entry| Arc::ptr_eq(entry, &found.entry)));
    } else if let Some([first_ms, last_ms]) = export_times_ms
        && times.findings.has_only_repeated_messages()
        && round.exporter_states.current.has_continued_flows()
        && first_ms < ledger.get_changed_ms(0).get_bounds().end
    {
        // The next file of a series that is sent again can need the totals of this one, although it has nothing to save.
        let states = &mut round.exporter_states;
        states.prepare_resent_state(
            first_ms..last_ms + 1,
            Some(first_ms),
            true,
            ledger.count_withdrawals(),
            scan_file,
        )?;
        if let Some((end_ms, state)) = &mut states.resent {
            let mut reader = FileReader::open(version, options, state, false)?;
            reader.scan_times(&SequenceSet::default())?;
            let previous = state.clone();
            reader.records.swap_collector(state);
            state.keep_reported_marks(previous);
            *end_ms = last_ms.max(*end_ms);
        }
    }
    tracing::debug!(
        is_resent = plan.resent_until_ms.is_some(),
        unknown_until_ms = (round.exporter_states.resent.as_ref()).map(|(_, state)| state.get_unknown_until_ms()),
        "{}: the records are in {:?}",
        version.path.display(),
        queue[0].time_ms.get_bounds(),
    );
    let times = &queue[0];
    let state = round.exporter_states.get_state(plan.resent_until_ms.is_some());
    let (matches, other_matches): (Vec<_>, Vec<_>) = (matches.into_iter()).partition(|found| {
        found
            .entry
            .summary
            .get_options_digest()
            .is_none_or(|digest| digest == options_digest)
    });
    let mut prefixes = count_prefix_records(version, options, state, matches, &ledger, &mut plan)?;
    // An entry lacks the totals that its file has repeated, and its number of records depends on them.
    plan.repeats.is_file_saved &= !(times.has_running_totals && has_changed_file);
    if times.findings.repeated_ends_ms.is_some() {
        prefixes.retain(|SentPrefix { record_count, entry }| {
            entry.summary.kind != EntryKind::Interrupted
                || entry.summary.record_count <= times.record_count.min(*record_count)
        });
    }
    if plan.repeats.is_file_saved {
        return Ok(plan);
    }

    if times.findings.has_later_rates || times.findings.lacks_rates_of(&round.live_sampled_domains) {
        plan.conflicts.add_times(RefusalCause::UnknownSampling, &times.time_ms);
    }
    let copied_ms = find_saved_copies(version, times, options, state, round).await?;
    plan.conflicts.add_times(RefusalCause::OtherMeter, &copied_ms);

    let overtaken = [&times.findings.overtaken_records[..], &late_deltas].concat();
    let mut displaced_ms = find_displaced_times(&overtaken, &entries, round).await?;
    if !displaced_ms.is_empty() {
        let selected = list_selected_records(&overtaken, version, options, state)?;
        displaced_ms = find_displaced_times(&selected, &entries, round).await?;
    }
    if !find_displaced_remainders(&late_deltas, &entries, &ledger).is_empty() {
        let selected = list_selected_records(&late_deltas, version, options, state)?;
        displaced_ms = displaced_ms.union(&find_displaced_remainders(&selected, &entries, &ledger));
    }
    plan.displaced_ms = displaced_ms.align_ranges(INTERVAL_MS);
    if !displaced_ms.is_empty() {
        // An overtaken delta keeps the start of its flow.
        if state.has_repeated_starts() {
            plan.displaced_ms = displaced_ms.union(&times.time_ms).align_ranges(INTERVAL_MS);
        }
        tracing::warn!(
            "{}: later records of its flows were counted first, so their intervals are marked as partial; withdraw them, and send the files again, oldest first",
            version.path.display()
        );
    }

    let mut check = RepeatCheck::new(&ledger, &entries, &prefixes);
    check.has_repeated_starts = state.has_repeated_starts();
    check.is_supplement = round.store.get_run_start().is_supplement;
    check.repeats = std::mem::take(&mut plan.repeats);
    check.conflicts = std::mem::take(&mut plan.conflicts);
    let live_epochs = &round.live_history.epochs;
    if times.has_repeated_starts || check.has_repeated_starts {
        check.live_epochs = live_epochs.clone();
    }
    if times.has_running_totals {
        check.unseen_epochs = Some(live_epochs.clone());
        // No state has the totals of an interrupted file.
        let is_abandoned = |entry: &&Arc<FileEntry>| {
            entry.summary.kind == EntryKind::Interrupted
                && prefixes.iter().all(|prefix| !Arc::ptr_eq(&prefix.entry, entry))
        };
        let ends_ms = entries
            .iter()
            .filter(is_abandoned)
            .map(|entry| entry.summary.time_ms.get_bounds().end);
        // Nor has it those of the records that were moved here.
        let moved_ms = FileEntry::list_incoming_moves(&ledger).map(|entry| entry.summary.get_counted_ms(&ledger));
        let ends_ms = ends_ms.chain(moved_ms.map(|time_ms| time_ms.intersection(&times.time_ms).get_bounds().end));
        check.unknown_until_ms = ends_ms.fold(state.get_unknown_until_ms(), u64::max);
        check.resent_start_ms = resent_start_ms;
        let list_files_before = |start_ms| {
            let summaries = entries.iter().map(|entry| &entry.summary);
            let earlier = summaries
                .filter(|summary| summary.kind == EntryKind::Complete && summary.time_ms.get_bounds().start < start_ms);
            earlier.flat_map(|summary| summary.time_ms.ranges()).cloned().collect()
        };
        check.earlier_files_ms = list_files_before(times.time_ms.get_bounds().start);
        check.preceding_files_ms = list_files_before(resent_start_ms.unwrap_or(0));
        // The start of a total without its predecessor shows which saved bytes it includes.
        check.repeats.min_start_ms = 0;
    }
    let intact_prefixes = prefixes.iter().filter(|prefix| prefix.entry.summary.is_intact(&ledger));
    let saved_length = intact_prefixes
        .filter_map(|prefix| Some(prefix.entry.summary.content?[1].length))
        .max();
    // Beside running totals, only the saved pieces identify a record of the prefix that now has another start.
    let needs_prefix_pieces = times.has_running_totals && (plan.resent_until_ms.is_some() || check.has_repeated_starts);
    // The last unit of a prefix can have further records.
    let offset = saved_length
        .filter(|_| !needs_prefix_pieces)
        .unwrap_or(0)
        .saturating_sub(1);
    let has_live_input = entries.iter().any(|entry| entry.summary.kind == EntryKind::Live);
    let has_unseen_totals =
        times.has_running_totals && has_live_input || times.time_ms.get_bounds().start < check.unknown_until_ms;
    // If the last pieces of a saved record are withdrawn, or were not moved with it, the log does not show its end.
    let withdrawn_ms = ledger.get_all_withdrawn_ms();
    let moved_ms = SequenceSet::from_iter(ledger.incoming_moves.iter().map(|(time_ms, _)| time_ms.clone()));
    let has_withdrawn_time = !times.time_ms.is_disjoint(&withdrawn_ms.union(&moved_ms));
    // A live tap that lacked the predecessor of a delta has saved it with an earlier start, anywhere in its interval.
    let may_have_earlier_starts = has_live_input && !check.live_epochs.is_empty();
    let time_filter = if has_unseen_totals || may_have_earlier_starts {
        TimeFilter::from_intervals(&times.time_ms)
    } else if has_withdrawn_time || may_have_saved_end(round, &entries, &times.other_ends_ms) {
        times.build_time_filter(offset)
    } else {
        TimeFilter::default()
    };
    let needs_all_records =
        has_unseen_totals || has_withdrawn_time || !prefixes.is_empty() || !other_matches.is_empty();
    let mut summary = MatchSummary::default();
    let mut next_query = Some(PieceQuery {
        awaited_epochs: live_epochs.clone(),
        // An unavailable page hides whether the file is repeated. Without an exporter state, the order does not matter.
        may_postpone: options.is_live
            && !has_exporter_state
            && (entries.iter()).any(|entry| entry.summary.kind == EntryKind::Unidentified),
        ..PieceQuery::new(PieceFilter::new(time_filter, times.build_candidate_filter(offset)))
    });
    while let Some(query) = next_query {
        let saved = cache
            .read_pieces(&*round.store, query.clone(), &queue, ledger.count_withdrawals())
            .await?;
        next_query = query.continue_after(&saved);
        for (&epoch, &batch_count) in &saved.batch_counts {
            plan.compared_counts.entry(epoch).or_insert(batch_count);
        }
        // The log will not tell the next file what it shares with this one.
        if times.tail_from_ms.max(times.time_ms.get_bounds().start) < saved.retained_from_ms {
            plan.digests_from_ms = times.tail_from_ms;
        }
        let ends_ms = saved.filter.times.ends_ms.clone();
        let mut matcher = PieceMatcher::new(saved, withdrawn_ms.clone());
        matcher.moved_ms.clone_from(&moved_ms);
        let ledger_end_ms = check.begin_pass(&matcher, times);
        let saved_end_ms = matcher.find_latest_end(&ends_ms);
        let end_bound_ms = saved_end_ms
            .map_or(0, |end_ms| end_ms + times.margin_ms)
            .max(ledger_end_ms);
        let candidate_length = measure_related_candidates(times, &matcher, ledger_end_ms);
        let is_needed = |offset| {
            needs_all_records || offset < candidate_length || times.end_index.get_min_start_after(offset) < end_bound_ms
        };
        if is_needed(0) {
            let mut reader = FileReader::open(version, options, state, false)?;
            reader.visit_records(is_needed, |record| check.add_record(record, &mut matcher))?;
        }
        matcher.add_to_summary(&mut summary);
        check.end_pass(&mut summary);
    }
    discount_coincidences(&mut summary, round).await?;
    for ContentMatch { entry, .. } in other_matches {
        if entry.summary.is_intact(&ledger) && check.equal_count < entry.summary.record_count {
            check
                .conflicts
                .add_times(RefusalCause::OtherOptions, &entry.summary.time_ms);
        }
    }
    (plan.repeats, plan.conflicts) = check.finish(summary, times);
    Ok(plan)
}

/// Treats the few replaced pieces of `summary` as those of hot keys, if other saved records of their keys have coinciding
/// times. The filter of the candidates selects only their own ends, so it can hide that a key is hot.
async fn discount_coincidences(summary: &mut MatchSummary, round: &LedgerRound) -> Result<()> {
    if !(1..MIN_SIMILAR_COUNT).contains(&(summary.replaced_pieces.len() as u64)) {
        return Ok(());
    }
    let candidates = CandidateFilter::new(summary.replaced_pieces.iter().map(|(piece, _)| piece)).with_all_ends(true);
    let mut next_query = Some(PieceQuery::new(PieceFilter::new(TimeFilter::default(), candidates)));
    while let Some(query) = next_query {
        let saved = round.store.read_pieces(query.clone()).await?;
        next_query = query.continue_after(&saved);
        let matcher = PieceMatcher::new(saved, SequenceSet::default());
        let is_coincidence = |(piece, cause): &mut (RecordDigest, RefusalCause)| {
            *cause == RefusalCause::ChangedRecords && matcher.has_coinciding_times(piece.key_hash)
        };
        for (piece, cause) in summary.replaced_pieces.extract_if(.., is_coincidence) {
            summary.patched_pieces.add_time(cause, piece.get_start_ms());
        }
    }
    Ok(())
}

/// Returns whether a saved record can end in `ends_ms`. `entries` must include those of that time.
fn may_have_saved_end(round: &LedgerRound, entries: &[Arc<FileEntry>], ends_ms: &SequenceSet) -> bool {
    let start = round.store.get_run_start();
    // The ledger has the ends of all files since this run began, but not those of live input or of earlier releases.
    let earlier_ms = start
        .status
        .get_stream_times_ms(&(0..u64::MAX).into())
        .align_ranges(INTERVAL_MS);
    let mut times_ms = entries.iter().map(|entry| &entry.summary.time_ms).chain([&earlier_ms]);
    start.is_supplement || times_ms.any(|time_ms| !time_ms.widen_ranges(1).is_disjoint(ends_ms))
}

/// Returns the length of the file up to the last candidate that can be a copy or a version of a saved record. The ledger
/// decides on those that end before `ledger_end_ms`.
fn measure_related_candidates(times: &FileTimes, matcher: &PieceMatcher, ledger_end_ms: u64) -> u64 {
    // Only the share of all similar records shows whether those of a hot key are versions.
    let is_small_or_old = times.record_count < get_digest_limit()
        || times.candidates.len() as u64 > times.record_count / 4 * 3
        || matcher.has_most_of_batch();
    // See `MatchSummary::patched_pieces`.
    let continued_keys = matcher.list_continued_keys(if is_small_or_old { &[] } else { &times.candidates });
    let is_related = |record: &RecordDigest| {
        record.end_ms < ledger_end_ms || matcher.has_related_piece(record, !continued_keys.contains(&record.key_hash))
    };
    match times.candidates.iter().rposition(is_related) {
        // An edited record can follow the last equal one.
        Some(_) if is_small_or_old => times.candidate_offsets[times.candidates.len() - 1],
        index => index.map_or(0, |index| times.candidate_offsets[index]),
    }
}

/// If the current exporter state has counted the file's running totals, or those of a version of it, returns its time.
fn find_resent_time(
    times: &FileTimes,
    entries: &[Arc<FileEntry>],
    matches: &[ContentMatch],
    ledger: &Ledger,
) -> Option<SequenceSet> {
    let is_original = |found: &&ContentMatch| found.is_whole_file && found.entry.summary.kind == EntryKind::Complete;
    if let Some(original) = matches.iter().find(is_original) {
        return Some(original.entry.summary.time_ms.clone());
    }
    let replaces_entry = |entry: &Arc<FileEntry>| {
        entry.summary.kind == EntryKind::Complete
            && !entry.summary.is_intact(ledger)
            && entry.summary.time_ms.get_bounds().end >= times.max_end_ms
    };
    (!times.time_ms.is_empty() && entries.iter().any(replaces_entry)).then(|| times.time_ms.clone())
}

/// Finds how many of the file's records each of `matches` has, and notes in `plan` what follows from them.
fn count_prefix_records(
    version: &FileVersion,
    options: &ReadOptions,
    state: &Collector,
    matches: Vec<ContentMatch>,
    ledger: &Ledger,
    plan: &mut FilePlan,
) -> Result<Vec<SentPrefix>> {
    let mut prefixes = Vec::new();
    let mut reader = None;
    let mut read_count = 0;
    let mut count_before_unit = 0;
    for ContentMatch {
        entry,
        length,
        is_whole_file,
    } in matches
    {
        let summary = &entry.summary;
        let mut record_count = if summary.kind == EntryKind::Interrupted {
            summary.record_count
        } else {
            u64::MAX
        };
        if !is_whole_file || summary.get_options_digest().is_none() {
            let reader = match &mut reader {
                Some(reader) => reader,
                None => reader.insert(FileReader::open(version, options, state, false)?),
            };
            while reader.records.input.consumed_length() < length
                && let Some(unit_count) = reader.count_unit_records()?
            {
                count_before_unit = read_count;
                read_count += unit_count;
            }
            let is_row_extended = !reader.records.input.is_blank_since(length);
            // The options of an earlier release are unknown, but ones that select other records give another number.
            if summary.get_options_digest().is_none()
                && !is_row_extended
                && ![0, read_count].contains(&summary.record_count)
            {
                continue;
            }
            record_count = record_count.min(if is_row_extended { count_before_unit } else { read_count });
            if is_row_extended && record_count < summary.record_count && summary.is_intact(ledger) {
                plan.conflicts.add_times(RefusalCause::ExtendedRow, &summary.time_ms);
            }
        }
        if summary.is_intact(ledger) {
            plan.reported_length = length;
            if !summary.is_unmarked_part() {
                plan.marked_length = length;
            }
            plan.repeats.is_file_saved |= is_whole_file && summary.kind == EntryKind::Complete;
        } else if is_whole_file && summary.kind == EntryKind::Complete && plan.resent_until_ms.is_some() {
            plan.repeats.min_start_ms = summary.time_ms.get_bounds().start;
        }
        plan.continued_ids
            .extend((summary.kind == EntryKind::Interrupted).then_some(summary.id));
        prefixes.push(SentPrefix { record_count, entry });
    }
    Ok(prefixes)
}
