//! Works through a queue of files: scans each, compares it with what is saved, reads it, and commits it once it is saved.

mod skipped_state;

use super::comparison::{FilePlan, plan_file};
use super::concurrent_input::find_duplicated_intervals;
use super::content::LeadingBytes;
use super::entry::{EntryKind, FileSummary, MAX_RANGE_COUNT};
use super::file_times::FileTimes;
use super::ledger::{LedgerRound, RoundPosition};
use super::open_file::OpenFile;
use super::piece_cache::PieceCache;
use super::reader::{CHANGED_FILE_MESSAGE, DamagedFile, FileReader, FileVersion, ReadOptions};
use super::scan_state::ScanState;
use super::task::Task;
use crate::defects::CollectorOutput;
use crate::input::InputWindow;
use crate::shared_position::encode_file_state;
use crate::tally::RecordTally;
use crate::{DecodeOptions, Defects};
use anyhow::{Context, Result};
use bytes::Bytes;
use skipped_state::SkippedState;
use splitpath_netflow::FinalOptions;
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_record::{
    BatchBuilder, CandidateFilter, Ledger, LedgerStore, LinkExporters, Record, SequenceSet, SourceQuality,
    TapDiagnostics,
};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// At most this many files share one read of the log.
const MAX_SHARING_FILE_COUNT: usize = 256;

const DEPENDENT_FILE_MESSAGE: &str =
    "the file is refused, because it needs the templates, options or flows of a refused file. Send it after that one";

/// How files are read and sent.
#[derive(Clone, Debug, Default)]
pub struct FileOptions {
    /// For the commands that a refusal suggests.
    pub tap_name: String,
    /// The final watermark. By default it is the latest start, which leaves the last hour open for more files.
    pub until_ms: Option<u64>,
    /// A record with a later start is counted, but never advances the watermark.
    pub max_plausible_start_ms: Option<u64>,
    /// Skips the pass that finds the start times. That saves a fifth of a CSV tap's CPU (journal/design/tap-speed.md). It is off
    /// because the watermark then advances only at the end. Turn it on for input that takes seconds to send.
    pub is_single_pass: bool,
    /// Sends a file that would be refused, without the records that are known to be saved.
    pub allows_duplicates: bool,
    pub decode: DecodeOptions,
    /// The stored exporter state of another link of the same files, for a link that has none.
    pub sibling_exporter_state: Bytes,
    /// The mappings of `decode` hold from this time on. A file with an earlier record is an error, unless it is not scanned.
    pub mapped_from_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum UnreadablePart {
    /// Its records follow some that were read.
    End,
    /// Its records can precede those that were read: it begins the file, or the rows are not in ascending order.
    Beginning,
}

/// The result of one step.
pub(crate) enum SenderEvent {
    Progress,
    /// The next step needs the answer to a request.
    AwaitingRequest,
    /// The next step needs everything that was read to be saved.
    AwaitingSave,
    /// The files are saved, and the ledger lists them.
    Committed(Vec<FileVersion>),
    /// The first file was not sent, or without its unreadable beginning or end. It stays in the queue.
    Refused {
        file: FileVersion,
        message: String,
        time_ms: SequenceSet,
        /// If set, `time_ms` has the times of the records next to the unreadable ones.
        unreadable_part: Option<UnreadablePart>,
        /// Its cause says nothing about the next files. Those that depend on its exporter state are refused too.
        is_skippable: bool,
    },
    /// A live source has dropped a file that was renamed or modified, or that cannot be compared yet.
    FileChanged,
    /// The queue is empty, and everything is committed.
    Idle,
}

impl SenderEvent {
    fn refuse_unreadable(file: &FileVersion, cause: &str, time_ms: SequenceSet, part: UnreadablePart) -> Self {
        Self::Refused {
            file: file.clone(),
            message: format!("{cause}. Repair the file and move it back, or deliver an intact copy and delete it"),
            time_ms,
            unreadable_part: Some(part),
            is_skippable: false,
        }
    }
}

struct ScannedFile {
    version: FileVersion,
    /// `None` in a single pass.
    times: Option<Arc<FileTimes>>,
    /// Its scan has collected no candidates, because those of the files before it took all the memory.
    lacks_candidates: bool,
    /// `times` presume running totals or a session of an earlier file, which the current exporter state may not have taken.
    has_stale_times: bool,
    /// An earlier round of this run has committed a part of it.
    is_interrupted: bool,
    /// The earliest start of this file and all later ones, once all are scanned.
    unread_from_ms: u64,
    /// Why the scan of a live source has failed, and the times of the records before the failure.
    failure: Option<(String, SequenceSet, UnreadablePart)>,
}

/// Fails if the file is compressed and damaged. Its checksum comes last, and the damage before it may look valid.
fn verify_checksum(version: &FileVersion) -> Result<()> {
    let mut input = InputWindow::open(version, false)?;
    if input.is_compressed {
        input.skip_to(u64::MAX).context(DamagedFile::default())?;
    }
    Ok(())
}

enum TaskResult {
    Locked(Box<LedgerRound>),
    Planned(Box<(LedgerRound, PieceCache, Result<FilePlan>)>),
    Committed,
}

pub(crate) struct FileSender {
    pub options: FileOptions,
    read_options: ReadOptions,
    store: Option<Arc<dyn LedgerStore>>,
    /// While there is a task, it has the round.
    round: Option<Box<LedgerRound>>,
    task: Option<Task<Result<TaskResult>>>,
    position: RoundPosition,
    unscanned_files: VecDeque<FileVersion>,
    /// The state after the last scanned file.
    scan_state: Option<ScanState>,
    /// The times of the last scanned file that has records.
    last_scanned_ms: Option<SequenceSet>,
    piece_cache: PieceCache,
    skipped_state: SkippedState,
    /// Tells whether a queued file may have been sent before, although nobody has delivered it again.
    pub is_possible_archive: Box<dyn Fn(&FileVersion) -> bool + Send + Sync>,
    /// For a supplement that has sent records: their times, and the `compared_counts` of the first file.
    unverified: Option<(SequenceSet, BTreeMap<u32, u64>)>,
    verification: Option<Task<Result<SequenceSet>>>,
    files: VecDeque<ScannedFile>,
    open_file: Option<OpenFile>,
    uncommitted_files: Vec<FileVersion>,
    saved_position: Bytes,
    /// The last file that was read had new records.
    has_pushed_records: bool,
    /// The tap's watermark at the start.
    pub initial_watermark_ms: u64,
    /// Of the files that are read, without outliers.
    latest_start_ms: u64,
    /// The records that were pushed and the defects that were found, until the source takes them.
    pub record_count: u64,
    pub defects: Vec<Defects>,
    /// As of the last file that was read.
    pub diagnostics: TapDiagnostics,
    /// For `Source::take_file_state`.
    pub file_state: Option<bytes::Bytes>,
    /// The stored size of the files that are read.
    read_bytes: u64,
}

impl FileSender {
    pub fn new(options: FileOptions, is_live: bool) -> Self {
        Self {
            read_options: ReadOptions {
                decode: options.decode.clone(),
                is_live,
            },
            options,
            store: None,
            task: None,
            position: RoundPosition::default(),
            round: None,
            unscanned_files: VecDeque::new(),
            scan_state: None,
            last_scanned_ms: None,
            piece_cache: PieceCache::default(),
            skipped_state: SkippedState::default(),
            is_possible_archive: Box::new(|_| false),
            unverified: None,
            verification: None,
            files: VecDeque::new(),
            open_file: None,
            uncommitted_files: Vec::new(),
            saved_position: Bytes::new(),
            has_pushed_records: false,
            initial_watermark_ms: 0,
            latest_start_ms: 0,
            record_count: 0,
            defects: Vec::new(),
            diagnostics: TapDiagnostics::default(),
            file_state: None,
            read_bytes: 0,
        }
    }

    pub fn attach_ledger(&mut self, store: Arc<dyn LedgerStore>) {
        // A reservation needs the times of the files.
        self.options.is_single_pass &= !store.get_run_start().is_supplement;
        self.store = Some(store);
    }

    /// Applies `exporters` from the next round on, because the scan, the comparison and the reading of a file must agree.
    pub fn set_exporters(&mut self, exporters: Arc<LinkExporters>) -> Result<()> {
        self.options.decode.set_exporters(exporters)
    }

    /// Makes the next steps lock the ledger. A source calls this before its first position, which replaces one that
    /// the ledger may have to import.
    pub fn begin_round(&mut self) -> Result<()> {
        if self.read_options.decode.exporter != self.options.decode.exporter {
            self.read_options.decode = self.options.decode.clone();
            self.files.iter_mut().for_each(|file| file.has_stale_times = true);
        }
        let round = LedgerRound::begin(
            self.store.clone().context("the source has no ledger")?,
            self.initial_watermark_ms,
            self.read_options.decode.exporter.local_address,
        );
        self.task = Some(Task::new(async { round.await.map(TaskResult::Locked) }));
        Ok(())
    }

    pub fn enqueue_files(&mut self, files: Vec<FileVersion>) {
        self.unscanned_files.extend(files);
    }

    /// Returns the times of the records of a file that is not queued, or none if it is unreadable.
    pub fn read_file_times(&self, version: &FileVersion) -> SequenceSet {
        let reader = FileReader::open(version, &self.read_options, &<_>::default(), false);
        let times = reader.and_then(|mut reader| reader.scan_times(&SequenceSet::default()));
        times.map(|times| times.time_ms).unwrap_or_default()
    }

    /// Returns the ledger while it is locked and no request is outstanding.
    pub fn get_ledger(&self) -> Option<&Ledger> {
        self.round.as_ref().map(|round| &*round.ledger)
    }

    /// Returns the version with which the latest round has held the lock.
    pub fn get_ledger_version(&self) -> u64 {
        self.position.ledger_version
    }

    pub fn has_task(&self) -> bool {
        self.task.is_some()
    }

    pub fn has_unread_files(&self) -> bool {
        self.get_current_file().is_some()
    }

    /// Returns the file that the next step works on.
    pub fn get_current_file(&self) -> Option<&FileVersion> {
        self.unscanned_files
            .front()
            .or(self.files.front().map(|file| &file.version))
    }

    /// Removes the current file from the queue.
    pub fn remove_current_file(&mut self) -> Option<FileVersion> {
        self.open_file = None;
        let Some(version) = self.unscanned_files.pop_front() else {
            return Some(self.files.pop_front()?.version);
        };
        if self.unscanned_files.is_empty() {
            self.scan_state = None;
            for index in (1..self.files.len()).rev() {
                self.files[index - 1].unread_from_ms = self.files[index - 1]
                    .unread_from_ms
                    .min(self.files[index].unread_from_ms);
            }
        }
        Some(version)
    }

    pub fn run_step(&mut self, builder: &mut BatchBuilder, piece_limit: usize) -> Result<SenderEvent> {
        if self.task.is_some() {
            return self.continue_task();
        }
        let is_round_full = self.round.as_ref().is_some_and(|round| round.is_full());
        let is_saved = self.position.files.is_empty() || self.saved_position.starts_with(&self.position.encode(None));
        match self.get_current_file().filter(|_| !is_round_full).cloned() {
            None if self.round.is_none() => return Ok(SenderEvent::Idle),
            Some(_) if self.round.is_none() => self.begin_round()?,
            Some(version) if !self.unscanned_files.is_empty() => return self.scan_file(version),
            Some(_) if self.is_release_due() => return Ok(self.interrupt_file()),
            Some(version) if self.open_file.is_some() => {
                return (self.read_file(&version, builder, piece_limit))
                    .with_context(|| version.path.display().to_string());
            }
            Some(version) if self.files[0].failure.is_some() => return Ok(self.refuse_unscanned_file(&version)),
            Some(_) if self.round.as_ref().is_some_and(|round| round.needs_reservation) => self.begin_reservation(),
            Some(_) if is_saved || !self.has_pushed_records => self.begin_comparison(),
            None if is_saved => self.begin_commit(),
            _ => return Ok(SenderEvent::AwaitingSave),
        }
        Ok(SenderEvent::Progress)
    }

    fn begin_reservation(&mut self) {
        let mut round = self.round.take().expect("a round has begun");
        let times = self.files.iter().flat_map(|file| &file.times);
        let time_ms = SequenceSet::from_iter(times.flat_map(|times| times.time_ms.ranges()).cloned());
        self.task = Some(Task::new(async move {
            round.reserve_times(time_ms.limit_range_count(MAX_RANGE_COUNT)).await?;
            Ok(TaskResult::Locked(round))
        }));
    }

    fn is_release_due(&self) -> bool {
        (self.open_file.as_ref().zip(self.store.as_ref()))
            .is_some_and(|(file, store)| file.pushed_count > 0 && store.is_release_due())
    }

    /// Commits the part of the open file that was read, once it is saved. The next round compares the file again.
    fn interrupt_file(&mut self) -> SenderEvent {
        let position = self.encode_position();
        if !self.saved_position.starts_with(&position) {
            return SenderEvent::AwaitingSave;
        }
        self.files[0].is_interrupted = true;
        self.begin_commit();
        SenderEvent::Progress
    }

    fn continue_task(&mut self) -> Result<SenderEvent> {
        let Some(result) = self.task.as_mut().and_then(Task::poll_result) else {
            return Ok(SenderEvent::AwaitingRequest);
        };
        self.task = None;
        match result? {
            TaskResult::Locked(round) => {
                self.position.ledger_version = self.round.insert(round).version;
                Ok(SenderEvent::Progress)
            }
            TaskResult::Planned(result) => {
                let (round, piece_cache, plan) = *result;
                self.round = Some(Box::new(round));
                self.piece_cache = piece_cache;
                let version = self.files[0].version.clone();
                if let Err(error) = &plan
                    && error.is::<splitpath_record::UnavailableBatches>()
                {
                    tracing::warn!("{} is postponed: {error:#}", version.path.display());
                    self.remove_current_file();
                    return Ok(SenderEvent::FileChanged);
                }
                let event = plan.and_then(|plan| self.open_planned_file(&version, plan));
                // The plan holds only for the version that it has read.
                if self.remove_changed_file(&version) {
                    return Ok(SenderEvent::FileChanged);
                }
                if event.is_err()
                    && self.read_options.is_live
                    && let Err(error) = InputWindow::open(&version, false).and_then(|mut input| input.skip_to(u64::MAX))
                {
                    let cause = format!("the file is refused: {error:#}");
                    return Ok(SenderEvent::refuse_unreadable(
                        &version,
                        &cause,
                        self.get_scanned_time_ms(0),
                        UnreadablePart::End,
                    ));
                }
                event.with_context(|| version.path.display().to_string())
            }
            TaskResult::Committed => {
                self.position.files.clear();
                Ok(SenderEvent::Committed(std::mem::take(&mut self.uncommitted_files)))
            }
        }
    }

    /// Removes the current file of a live source, if it no longer has `version`.
    fn remove_changed_file(&mut self, version: &FileVersion) -> bool {
        self.read_options.is_live && !version.is_current() && self.remove_current_file().is_some()
    }

    fn scan_file(&mut self, version: FileVersion) -> Result<SenderEvent> {
        let round = self.round.as_mut().expect("a round has begun");
        if self.files.is_empty() && round.read_file_count == 0 {
            let exporter = self.read_options.decode.exporter.local_address;
            round.adopt_sibling_state(&self.options.sibling_exporter_state, exporter)?;
        }
        let state = self.scan_state.get_or_insert_with(|| ScanState::new(round));
        let lacks_candidates = state.is_full();
        let result = match self.options.is_single_pass {
            true => verify_checksum(&version).map(|()| None),
            false => state.scan_file(&version, &self.read_options).map(Some),
        };
        let mut file = ScannedFile {
            version,
            times: None,
            lacks_candidates,
            has_stale_times: false,
            is_interrupted: false,
            unread_from_ms: 0,
            failure: None,
        };
        match result {
            Ok(None) => {}
            Ok(Some(times)) => {
                anyhow::ensure!(
                    times.time_ms.is_empty() || times.time_ms.get_bounds().start >= self.options.mapped_from_ms,
                    "{} has records from before {}, when the stored interfaces replaced the tap's options; give those of \
                     the file's time with --interface, or --all-interfaces if all records belong to the link",
                    file.version.path.display(),
                    format_time(self.options.mapped_from_ms)
                );
                if !times.time_ms.is_empty() {
                    self.last_scanned_ms = Some(times.time_ms.clone());
                }
                file.unread_from_ms = times.start_index.get_min_start_after(0);
                file.times = Some(times);
            }
            Err(error) if !self.read_options.is_live => {
                return Err(error.context(file.version.path.display().to_string()));
            }
            Err(error) => {
                let mut time_ms = self.last_scanned_ms.clone().unwrap_or_else(|| {
                    // The records of the next file begin at most one active timeout before the end of the saved ones.
                    let end_ms = round.get_entry_times_ms().get_bounds().end;
                    (end_ms.saturating_sub(HOUR_MS)..end_ms).into()
                });
                let mut part = UnreadablePart::Beginning;
                if let Some(damaged) = error.downcast_ref::<DamagedFile>()
                    && !damaged.time_ms.is_empty()
                {
                    if damaged.is_ascending {
                        part = UnreadablePart::End;
                    }
                    time_ms = time_ms.union(&damaged.time_ms);
                }
                file.unread_from_ms = time_ms.ranges().first().map_or(u64::MAX, |range| range.start);
                file.failure = Some((format!("the file is refused: {error:#}"), time_ms, part));
            }
        }
        self.files.push_back(file);
        self.remove_current_file();
        Ok(SenderEvent::Progress)
    }

    /// Refuses the first file, whose scan has failed. Its records belong between those of its neighbours in the queue.
    fn refuse_unscanned_file(&mut self, version: &FileVersion) -> SenderEvent {
        if self.remove_changed_file(version) {
            return SenderEvent::FileChanged;
        }
        let (cause, time_ms, part) = self.files[0].failure.as_ref().expect("the scan has failed");
        let next_index = self.files.iter().position(|file| file.times.is_some());
        let time_ms = time_ms.union(&self.get_scanned_time_ms(next_index.unwrap_or(0)));
        SenderEvent::refuse_unreadable(version, cause, time_ms, *part)
    }

    fn get_scanned_time_ms(&self, file_index: usize) -> SequenceSet {
        let times = self.files[file_index].times.as_ref();
        times.map(|times| times.time_ms.clone()).unwrap_or_default()
    }

    /// Scans the first files again, for their candidates. A file that fails is compared by its times alone.
    fn collect_candidates(&mut self, round: &LedgerRound) {
        let mut state = ScanState::new(round);
        for file in &mut self.files {
            file.lacks_candidates = false;
            file.has_stale_times = false;
            if let Ok(times) = state.scan_file(&file.version, &self.read_options) {
                file.times = Some(times);
            }
            if state.is_full() {
                break;
            }
        }
    }

    fn begin_comparison(&mut self) {
        let mut round = self.round.take().expect("a round has begun");
        if self.files[0].lacks_candidates {
            self.collect_candidates(&round);
        } else if self.files[0].has_stale_times
            && let Ok(times) = ScanState::new(&round).scan_file(&self.files[0].version, &self.read_options)
        {
            self.files[0].times = Some(times);
        }
        let version = self.files[0].version.clone();
        let mut queue = Vec::new();
        let mut candidate_count = 0;
        for times in self
            .files
            .iter()
            .take(MAX_SHARING_FILE_COUNT)
            .flat_map(|file| &file.times)
        {
            candidate_count += times.candidates.len();
            if queue.is_empty() || candidate_count <= CandidateFilter::get_capacity() {
                queue.push(times.clone());
            }
        }
        let options = self.read_options.clone();
        let may_be_archive = (self.is_possible_archive)(&version);
        let mut cache = std::mem::take(&mut self.piece_cache);
        self.task = Some(Task::new(async move {
            let plan = plan_file(&version, may_be_archive, queue, &options, &mut round, &mut cache).await;
            Ok(TaskResult::Planned(Box::new((*round, cache, plan))))
        }));
    }

    fn open_planned_file(&mut self, version: &FileVersion, plan: FilePlan) -> Result<SenderEvent> {
        let round = self.round.as_ref().expect("a round has begun");
        let latest_row_ms = round.exporter_states.current.get_latest_row_ms();
        if self.read_options.is_live
            && version.length == 0
            && !version.has_marker_name()
            && latest_row_ms > round.get_entry_times_ms().get_bounds().end.saturating_sub(HOUR_MS)
        {
            let cause = "the file is refused: it has a length of 0, but follows files of nfdump, which are never empty";
            let time_ms = (latest_row_ms.saturating_sub(HOUR_MS)..latest_row_ms).into();
            return Ok(SenderEvent::refuse_unreadable(
                version,
                cause,
                time_ms,
                UnreadablePart::End,
            ));
        }
        let link_name = self
            .options
            .decode
            .link
            .extra_link_name()
            .unwrap_or(&self.options.tap_name);
        let sent_state = &round.exporter_states.current;
        let needs_skipped_file =
            !self.files[0].is_interrupted && self.skipped_state.add_file(version, &self.read_options, sent_state)?;
        let refusal = plan
            .conflicts
            .format_refusal(link_name)
            .or(needs_skipped_file.then(|| DEPENDENT_FILE_MESSAGE.to_owned()))
            .filter(|_| !self.options.allows_duplicates);
        if refusal.is_some() || plan.is_archive || plan.next_current_state.is_some() {
            let has_later_rates = (self.files[0].times.as_ref()).is_some_and(|times| times.findings.has_later_rates);
            for file in &mut self.files {
                file.has_stale_times |=
                    has_later_rates || file.times.as_ref().is_some_and(|times| times.has_running_totals);
            }
        }
        if plan.is_archive {
            self.complete_file(&RecordTally::default());
            return Ok(SenderEvent::Progress);
        }
        if let Some(message) = refusal {
            let is_skippable = !plan.conflicts.has_known_conflict;
            if is_skippable && !self.read_options.is_live {
                self.skipped_state.skip_file(version, &self.read_options, sent_state)?;
            }
            return Ok(SenderEvent::Refused {
                file: version.clone(),
                message,
                time_ms: self.get_scanned_time_ms(0),
                unreadable_part: None,
                is_skippable,
            });
        }
        let round = self.round.as_mut().expect("a round has begun");
        let state = round.exporter_states.get_state(plan.resent_until_ms.is_some());
        self.open_file = Some(OpenFile {
            reader: FileReader::open(version, &self.read_options, state, true)?,
            leading_bytes: LeadingBytes::read_file(version)?,
            tally: RecordTally::with_digests_from(plan.digests_from_ms),
            plan,
            options_digest: self.read_options.compute_digest(),
            withdrawal_count: round.ledger.count_withdrawals(),
            pushed_count: 0,
            has_marks: false,
            has_rejected_records: false,
            changed_ms: round.ledger.get_changed_ms(0),
            unit_novelty: <_>::default(),
        });
        Ok(SenderEvent::Progress)
    }

    fn read_file(
        &mut self,
        version: &FileVersion,
        builder: &mut BatchBuilder,
        piece_limit: usize,
    ) -> Result<SenderEvent> {
        let (file, round) = self
            .open_file
            .as_mut()
            .zip(self.round.as_mut())
            .expect("a file is open");
        let previous_count = file.pushed_count;
        let has_more = file.read_records(builder, piece_limit);
        self.record_count += file.pushed_count - previous_count;
        // An earlier command for this file may have been stopped before its verification.
        let is_resumed = file.plan.reported_length > 0 && !self.files[0].is_interrupted;
        if (file.pushed_count > previous_count || is_resumed) && round.store.get_run_start().is_supplement {
            let (time_ms, compared_counts) = self
                .unverified
                .get_or_insert_with(|| (SequenceSet::default(), file.plan.compared_counts.clone()));
            if is_resumed {
                compared_counts.clear();
            }
            *time_ms = time_ms
                .union(&file.tally.get_time_ms())
                .limit_range_count(MAX_RANGE_COUNT);
        }
        self.defects.extend([
            std::mem::take(&mut file.reader.defects),
            file.reader.records.take_defects(),
        ]);
        for dated in self
            .defects
            .iter_mut()
            .flat_map(|defects| defects.dated_quality.drain(..))
        {
            file.has_marks |= dated.quality.loss_marks != 0;
            builder.add_quality(dated.time_ms, dated.quality);
        }
        let unreadable = match has_more {
            Ok(true) => return Ok(SenderEvent::Progress),
            Ok(false) => file.reader.take_unreadable_part(file.tally.record_count),
            Err(error) if self.read_options.is_live => Some((UnreadablePart::End, format!("{error:#}"))),
            Err(error) => return Err(error),
        };
        round.read_file_count += 1;
        (self.options.decode.link.coverage.iter_closures()).for_each(|closure| builder.add_closure(closure));
        self.has_pushed_records = file.pushed_count > 0;
        let is_file_saved = file.plan.repeats.is_file_saved;
        let mut changes = Defects::default();
        let output = &mut CollectorOutput {
            records: &mut |_: &Record| {},
            defects: &mut changes,
            source: &"",
        };
        if let Some(next) = file.plan.next_current_state.take() {
            let (state, findings) = *next;
            round
                .exporter_states
                .current
                .advance_to_copy(state, &findings, file.plan.has_other_options, output);
        }
        let state = match (&mut round.exporter_states.resent, file.plan.resent_until_ms) {
            (Some((end_ms, state)), Some(resent_until_ms)) => {
                *end_ms = resent_until_ms;
                state
            }
            _ => &mut round.exporter_states.current,
        };
        let previous_state = is_file_saved.then(|| state.clone());
        file.reader.records.swap_collector(state);
        if let Some(previous_state) = previous_state {
            state.keep_reported_marks(previous_state);
        }
        // The sequence numbers show a second router only after the file, when its own marks have been made.
        if file.plan.resent_until_ms.is_some() {
            let marks = (self.options.decode.link).apply_coverage(&mut state.coverage_monitor, <_>::default());
            if !is_file_saved && file.plan.marked_length == 0 {
                output.defects.dated_quality.extend(marks);
            }
        }
        self.diagnostics.exporters = state
            .link_selector
            .list_exporters(&self.options.decode.link, &self.options.tap_name);
        self.diagnostics.alarms = state.list_alarms();
        let rows = std::mem::take(&mut state.file_rows);
        if let Some((_, resent)) = round
            .exporter_states
            .resent
            .as_ref()
            .filter(|_| file.plan.has_other_options)
        {
            round.exporter_states.current.correct_totals(resent);
        }
        // A file that is only sent again can restore withdrawn marks, and the operator's declarations take effect.
        let monitor = &mut round.exporter_states.current.coverage_monitor;
        if let Some((_, resent)) = &round.exporter_states.resent
            && file.plan.resent_until_ms.is_some()
        {
            monitor.add_resent_intervals(&resent.coverage_monitor);
        }
        changes
            .dated_quality
            .extend(self.options.decode.link.apply_coverage(monitor, <_>::default()));
        // nfdump prints no file of length 0 for an idle link.
        if version.length > 0 {
            let exporters = &self.read_options.decode.exporter.exporters;
            (changes.dated_quality).extend(round.add_row_file(
                &version.path,
                rows,
                &file.tally.get_time_ms(),
                exporters,
            ));
        }
        self.diagnostics
            .alarms
            .extend(round.exporter_states.current.row_files.describe_gaps());
        for dated in changes.dated_quality {
            file.has_marks = true;
            builder.add_quality(dated.time_ms, dated.quality);
        }
        let final_options = FinalOptions::from_files(round.exporter_states.iter_current_states());
        self.file_state = Some(encode_file_state(&round.exporter_states.current, final_options));
        // Only the committed exporter state lists the marks.
        round.has_marks |= file.has_marks;
        if !file.plan.repeats.is_file_saved {
            let summary = file.summarize_read_part();
            self.position.files.push(summary.clone().into());
            if let Some(times) = &self.files[0].times {
                file.plan.continued_ids.extend(times.findings.sequence_id);
                file.plan.continued_ids.extend(times.findings.list_boundary_ids());
            }
            let summary = FileSummary {
                kind: EntryKind::Complete,
                continued_ids: std::mem::take(&mut file.plan.continued_ids),
                ..summary
            };
            round.add_entry(file.take_entry(summary));
        }
        let tally = std::mem::take(&mut file.tally);
        let path = version.path.display();
        match tally.record_count - file.pushed_count {
            _ if tally.record_count == 0 && !self.read_options.is_live => tracing::warn!("{path} has no records"),
            0 => {}
            skipped_count => {
                tracing::info!(
                    "{path}: {skipped_count} of {} records are already saved",
                    tally.record_count
                )
            }
        }
        if let Some((part, error)) = unreadable {
            let cause = match part {
                UnreadablePart::End => format!("the end of the file is refused: {error}"),
                UnreadablePart::Beginning => format!("the beginning of the file is refused: {error}"),
            };
            let is_ascending = self.files[0].times.as_ref().is_some_and(|times| times.is_ascending);
            let part = if is_ascending { part } else { UnreadablePart::Beginning };
            return Ok(match self.remove_changed_file(version) {
                true => SenderEvent::FileChanged,
                false => SenderEvent::refuse_unreadable(
                    version,
                    &cause,
                    tally.get_time_ms().union(&self.get_scanned_time_ms(0)),
                    part,
                ),
            });
        }
        self.complete_file(&tally);
        anyhow::ensure!(
            self.read_options.is_live || version.is_current() || !version.path.exists(),
            CHANGED_FILE_MESSAGE
        );
        Ok(SenderEvent::Progress)
    }

    fn complete_file(&mut self, tally: &RecordTally) {
        let (latest_start_ms, outlier_count) = self.find_latest_start(tally);
        let version = self.remove_current_file().expect("the queue has a file");
        if outlier_count > 0 && self.options.until_ms.is_none() && !self.read_options.is_live {
            tracing::warn!(
                "{}: {outlier_count} records start in the future, or over an hour after the others; they are counted in \
                 their own hours, and do not advance the watermark",
                version.path.display()
            );
        }
        self.latest_start_ms = self.latest_start_ms.max(latest_start_ms);
        self.read_bytes += version.length;
        self.uncommitted_files.push(version);
    }

    pub fn encode_position(&mut self) -> Bytes {
        let open_file = self.open_file.as_ref().filter(|file| !file.plan.repeats.is_file_saved);
        self.position
            .encode(open_file.map(|file| file.summarize_read_part().into()))
    }

    pub fn set_saved_position(&mut self, position: &[u8]) {
        self.saved_position = Bytes::copy_from_slice(position);
    }

    /// Everything that was read must be saved.
    fn begin_commit(&mut self) {
        let mut round = self.round.take().expect("a round has begun");
        if let Some(mut file) = self.open_file.take().filter(|file| !file.plan.repeats.is_file_saved) {
            round.add_entry(file.take_entry(file.summarize_read_part()));
        }
        self.task = Some(Task::new(async {
            round.commit_entries().await.map(|()| TaskResult::Committed)
        }));
    }

    /// Ends the round, and returns its completed files, or `None` if it must be called again after a request.
    /// Everything that was read must be saved.
    pub fn finish_round(&mut self) -> Result<Option<Vec<FileVersion>>> {
        while self.round.is_some() || self.task.is_some() {
            if self.round.is_some() {
                self.begin_commit();
            }
            match self.continue_task()? {
                SenderEvent::AwaitingRequest => return Ok(None),
                SenderEvent::Committed(files) => return Ok(Some(files)),
                _ => {}
            }
        }
        Ok(Some(Vec::new()))
    }

    /// Returns whether `mark_concurrent_repeats` has work left.
    pub fn has_unverified_files(&self) -> bool {
        self.unverified.is_some()
    }

    /// Ends the round of a supplement, and marks the records that the live tap has saved too in the meantime. Returns at
    /// the next request. Everything that was read must be saved.
    pub fn mark_concurrent_repeats(&mut self, builder: &mut BatchBuilder) -> Result<()> {
        if self.finish_round()?.is_none() {
            return Ok(());
        }
        let ((time_ms, compared_counts), store) = self
            .unverified
            .clone()
            .zip(self.store.clone())
            .expect("files were sent");
        let task = (self.verification).get_or_insert_with(|| {
            Task::new(find_duplicated_intervals(
                store,
                time_ms,
                compared_counts,
                self.position.ledger_version,
            ))
        });
        if let Some(duplicated_ms) = task.poll_result() {
            self.unverified = None;
            self.verification = None;
            for time_ms in duplicated_ms?.ranges() {
                let [from, to] = [time_ms.start, time_ms.end].map(format_time);
                tracing::warn!(
                    "the live tap has saved records of these files while they were sent, so the intervals from {from} to {to} \
                     are marked as partial; withdraw them, and send the files again"
                );
                builder.add_quality(time_ms.clone(), SourceQuality::new_mark());
            }
        }
        Ok(())
    }

    /// Returns a lower bound of the starts of the queue's unread records.
    pub fn get_unread_from_ms(&self) -> u64 {
        let get_from_ms = |index: usize| self.files.get(index).map_or(u64::MAX, |file| file.unread_from_ms);
        match self
            .open_file
            .as_ref()
            .zip(self.files.front().and_then(|file| file.times.as_ref()))
        {
            _ if !self.unscanned_files.is_empty() => 0,
            Some((OpenFile { reader, .. }, times)) => {
                let offset = reader.records.input.consumed_length() - u64::from(!reader.overflow.is_empty());
                times.start_index.get_min_start_after(offset).min(get_from_ms(1))
            }
            None => get_from_ms(0),
        }
    }

    /// Returns the latest start that was read, without outliers.
    pub fn get_latest_start_ms(&self) -> u64 {
        self.open_file
            .as_ref()
            .map_or(0, |file| self.find_latest_start(&file.tally).0)
            .max(self.latest_start_ms)
    }

    /// `tally` has the link's own records of the current file.
    fn find_latest_start(&self, tally: &RecordTally) -> (u64, u64) {
        let clock_ms = self.options.max_plausible_start_ms.unwrap_or(u64::MAX);
        (self
            .open_file
            .as_ref()
            .and_then(|file| file.reader.records.find_latest_input_start(clock_ms)))
        .unwrap_or_else(|| tally.find_latest_start(clock_ms))
    }

    /// Estimates how many stored bytes of the files were read.
    pub fn estimate_read_bytes(&mut self) -> Result<f64> {
        let offset = self
            .open_file
            .as_mut()
            .map_or(Ok(0.0), |file| file.reader.records.input.estimate_stored_offset())?;
        Ok(self.read_bytes as f64 + offset)
    }
}
