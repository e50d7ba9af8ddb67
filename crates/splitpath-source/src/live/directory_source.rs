//! Sends the files that appear in a directory. Files can be read again, so they are not spooled.

mod commit_history;
mod file_admission;
mod link_list;
mod manifest;
mod nested_files;
mod refusal_marks;
mod search_schedule;
mod watched_directory;

use super::clock::{LiveClock, read_wall_clock_ms};
use super::{LiveOptions, POLL_TIMEOUT};
use crate::Defects;
use crate::files::{FileOptions, FileSender, FileVersion, SenderEvent, UnreadablePart, get_position_suffix};
use anyhow::{Context, Result};
use bytes::Bytes;
pub use file_admission::FileAdmission;
use link_list::LinkList;
use refusal_marks::RefusalMarks;
use splitpath_netflow::Defect;
use splitpath_record::time::{DAY_MS, MIN_TIME_MS};
use splitpath_record::{
    AlarmKind, BatchBuilder, LedgerStore, RunStart, SequenceSet, Source, SourceProgress, TapDiagnostics,
};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};
use watched_directory::{FileOutcome, WatchedDirectory};

/// A file that was modified more recently is still being written.
const MIN_FILE_AGE_MS: u64 = 2000;
/// The longest time that one of a series of rotated files is assumed to cover.
const MAX_ROTATION_MS: u64 = DAY_MS;

fn is_being_written(file: &FileVersion) -> bool {
    (file.modified_at.elapsed()).is_ok_and(|age| age < Duration::from_millis(MIN_FILE_AGE_MS))
}

/// The records of one link in a watched directory.
pub struct DirectorySource {
    directory: Arc<WatchedDirectory>,
    link_index: usize,
    options: LiveOptions,
    file_options: FileOptions,
    sender: FileSender,
    marks: RefusalMarks,
    saved_marks: Vec<u8>,
    /// They are moved once their marks are saved.
    refused_files: Vec<FileVersion>,
    /// Those of the directory that this run has yet to check.
    legacy_refused_files: Vec<FileVersion>,
    /// The files of subdirectories that this run has marked.
    nested_files: BTreeSet<FileVersion>,
    clock: LiveClock,
    watermark_ms: u64,
    /// Every file that existed at this time is queued or read.
    listed_ms: u64,
    last_listing_ms: u64,
    /// For the inode of each file in the last listing, the time of the last listing without it.
    absent_times_ms: BTreeMap<u64, u64>,
    /// The file that holds `listed_ms` back, and the time at which it began to.
    growing_file: Option<(PathBuf, Instant)>,
    store: Option<Arc<dyn LedgerStore>>,
    last_file_at: Instant,
}

impl DirectorySource {
    pub fn get_spool_directory(&self) -> &Path {
        &self.options.spool_directory
    }

    pub fn get_admission(&self) -> FileAdmission {
        FileAdmission(self.directory.clone())
    }

    pub fn read_link_list(&self) -> Result<LinkList> {
        LinkList::read_file(&self.directory.path)
    }

    /// Sets [`FileOptions::sibling_exporter_state`] for later calls of `create_reader`.
    pub fn set_sibling_exporter_state(&mut self, encoded: Bytes) {
        self.file_options.sibling_exporter_state = encoded;
    }

    /// Returns a source for each of `links`. A file is moved once all of them have saved it.
    pub fn open_links(directory: &Path, links: Vec<LiveOptions>, options: &FileOptions) -> Result<Vec<Self>> {
        let directory = Arc::new(WatchedDirectory::open(
            directory,
            links.first().context("a tap needs a link")?,
            links.len(),
        )?);
        let create_source = |(link_index, link)| Self::new(directory.clone(), link_index, link, options);
        Ok(links.into_iter().enumerate().map(create_source).collect())
    }

    /// Returns a new source of the same link, for another run.
    pub fn create_reader(&self) -> Self {
        Self::new(
            self.directory.clone(),
            self.link_index,
            self.options.clone(),
            &self.file_options,
        )
    }

    fn new(directory: Arc<WatchedDirectory>, link_index: usize, link: LiveOptions, options: &FileOptions) -> Self {
        let decode = link.decode.clone();
        let mut sender = FileSender::new(
            FileOptions {
                decode,
                ..options.clone()
            },
            true,
        );
        let handle = directory.clone();
        sender.is_possible_archive = Box::new(move |file| handle.is_possible_archive(file));
        Self {
            legacy_refused_files: directory.legacy_refused_files.clone(),
            directory,
            link_index,
            file_options: options.clone(),
            sender,
            options: link,
            marks: RefusalMarks::default(),
            saved_marks: Vec::new(),
            refused_files: Vec::new(),
            nested_files: BTreeSet::new(),
            clock: LiveClock::new(),
            watermark_ms: 0,
            listed_ms: 0,
            last_listing_ms: 0,
            absent_times_ms: BTreeMap::new(),
            growing_file: None,
            store: None,
            last_file_at: Instant::now(),
        }
    }

    /// Queues the complete files. Returns whether the directory has any file.
    fn queue_files(&mut self) -> Result<bool> {
        let now_ms = self.clock.get_time_ms();
        let mut files = (self.directory.list_files(self.link_index))
            .with_context(|| format!("cannot list {}", self.directory.path.display()))?;
        let file_count = files.len();
        let previous_listing_ms = std::mem::replace(&mut self.last_listing_ms, now_ms);
        let find_absent_time = |file: &FileVersion| {
            let absent_ms = self.absent_times_ms.get(&file.inode);
            (file.inode, absent_ms.copied().unwrap_or(previous_listing_ms))
        };
        self.absent_times_ms = files.iter().map(find_absent_time).collect();
        let is_held_back =
            |file: &FileVersion| is_being_written(file) || !self.directory.admission.lock().admit_file(file);
        let young_files = files.extract_if(.., |file| is_held_back(file));
        let oldest = young_files
            .map(|file| (self.absent_times_ms[&file.inode], file.path))
            .min();
        self.listed_ms = oldest.as_ref().map_or(now_ms, |(absent_ms, _)| *absent_ms);
        let is_growing = |path: &Path| FileVersion::read_entry(path).is_ok_and(|file| is_being_written(&file));
        self.growing_file = oldest.filter(|(_, path)| is_growing(path)).map(|(_, path)| {
            let previous = self.growing_file.take().filter(|(previous, _)| *previous == path);
            previous.unwrap_or((path, Instant::now()))
        });
        if file_count > 0 {
            self.last_file_at = Instant::now();
        }
        self.sender.enqueue_files(files);
        Ok(file_count > 0)
    }

    /// Returns the times that the unreadable records of `file` can have. They follow the records at `neighbours_ms` or
    /// were written within `--max-delay`, and precede the file's last modification. The beginning of a file can also
    /// precede those records, if the file is late or from another exporter.
    fn estimate_record_times(
        &self,
        file: &FileVersion,
        neighbours_ms: &SequenceSet,
        part: UnreadablePart,
    ) -> SequenceSet {
        let lead_ms = if part == UnreadablePart::Beginning {
            MAX_ROTATION_MS
        } else {
            0
        };
        let now_ms = self.clock.get_time_ms();
        let modified_ms = file
            .modified_at
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_millis() as u64;
        let end_ms = if (MIN_TIME_MS..now_ms).contains(&modified_ms) {
            modified_ms
        } else {
            now_ms
        };
        (neighbours_ms.ranges().iter())
            .map(|time_ms| {
                time_ms.start.saturating_sub(lead_ms)..end_ms.clamp(time_ms.end, time_ms.end + MAX_ROTATION_MS)
            })
            .chain(std::iter::once(
                end_ms.saturating_sub(self.options.max_delay_ms.min(MAX_ROTATION_MS))..end_ms + 1,
            ))
            .collect()
    }

    /// A refused file can be sent later, so it marks `time_ms` without being counted as a loss.
    fn refuse_file(&mut self, file: &FileVersion, message: &str, time_ms: &SequenceSet, builder: &mut BatchBuilder) {
        self.directory.record_refusal();
        for id in self.directory.predict_refused_ids(file) {
            self.marks.add_file(id, time_ms, builder);
        }
        tracing::error!("{}: {message}", file.path.display());
        let mut defects = Defects::default();
        defects.add_defect(&file.path.display(), &Defect::from_undecodable(message, &[]));
        self.directory.reject_file.record_defects(defects);
        self.sender.remove_current_file();
        self.refused_files.push(file.clone());
    }

    fn read_unsent_times(&self, file: &FileVersion) -> SequenceSet {
        let time_ms = self.sender.read_file_times(file);
        match time_ms.is_empty() {
            true => self.estimate_record_times(file, &time_ms, UnreadablePart::End),
            false => time_ms,
        }
    }

    /// Marks the times of the complete ones of `files` under their inodes, which they keep when they are moved up to be sent.
    /// Returns false if some are left for the next call.
    fn mark_nested_files(&mut self, files: &[FileVersion], builder: &mut BatchBuilder) -> bool {
        let started_at = Instant::now();
        self.nested_files = files
            .iter()
            .filter(|file| self.nested_files.contains(file))
            .cloned()
            .collect();
        for file in files.iter().filter(|file| !is_being_written(file)) {
            if self.nested_files.contains(file) {
                continue;
            } else if started_at.elapsed() > POLL_TIMEOUT {
                return false;
            }
            self.directory.record_refusal();
            self.marks.add_file(file.inode, &self.read_unsent_times(file), builder);
            self.nested_files.insert(file.clone());
        }
        true
    }

    fn mark_legacy_refusals(&mut self, builder: &mut BatchBuilder) {
        for file in std::mem::take(&mut self.legacy_refused_files) {
            let ids = self.directory.predict_refused_ids(&file);
            if file.is_current() && !ids.iter().any(|&id| self.marks.may_contain_file(id)) {
                let time_ms = self.read_unsent_times(&file);
                ids.into_iter()
                    .for_each(|id| self.marks.add_file(id, &time_ms, builder));
            }
        }
    }

    fn run_sender_step(&mut self, builder: &mut BatchBuilder, piece_limit: usize) -> Result<SenderEvent> {
        let event = self.sender.run_step(builder, piece_limit)?;
        if let Some(ledger) = self.sender.get_ledger() {
            self.marks.apply_withdrawals(ledger, builder);
        } else if matches!(event, SenderEvent::Idle)
            && !self.marks.is_empty()
            && let Some(status) = self.store.as_ref().and_then(|store| store.take_changed_status())
        {
            self.marks.apply_withdrawals(&status.ledger, builder);
        }
        Ok(event)
    }

    fn get_link_name(&self) -> &str {
        self.options.get_extra_link_name().unwrap_or(&self.options.tap_name)
    }

    fn get_run_start(&self) -> RunStart {
        self.store
            .as_ref()
            .map(|store| store.get_run_start())
            .unwrap_or_default()
    }

    fn finish_files(&self, files: &[FileVersion], is_refused: bool) {
        for file in files {
            let outcome = FileOutcome {
                link_name: self.get_link_name().to_owned(),
                commit: self.get_run_start().identify_commit(self.sender.get_ledger_version()),
                is_refused,
            };
            self.directory.finish_file(file, self.link_index, outcome);
        }
    }
}

impl Source for DirectorySource {
    fn attach_ledger(&mut self, store: Arc<dyn LedgerStore>) {
        self.store = Some(store.clone());
        self.sender.attach_ledger(store);
    }

    fn set_exporters(&mut self, exporters: Arc<splitpath_record::LinkExporters>) -> Result<()> {
        self.sender.set_exporters(exporters)
    }

    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()> {
        self.saved_marks = get_position_suffix(position).to_vec();
        self.marks = RefusalMarks::decode(&self.saved_marks)?;
        self.watermark_ms = watermark_ms;
        self.sender.initial_watermark_ms = watermark_ms;
        self.directory
            .recall_lost_files(self.get_link_name(), &self.get_run_start())?;
        self.sender.begin_round()
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        if self.saved_marks == self.marks.encode() {
            self.finish_files(&self.refused_files, true);
            self.refused_files.clear();
        }
        let mut progress = SourceProgress::default();
        let piece_limit = builder.record_count().saturating_add(max_record_count);
        let started_at = Instant::now();
        let mut event = self.run_sender_step(builder, piece_limit)?;
        while matches!(event, SenderEvent::Progress)
            && !builder.is_full(piece_limit)
            && started_at.elapsed() < POLL_TIMEOUT
        {
            event = self.run_sender_step(builder, piece_limit)?;
        }
        match event {
            SenderEvent::Progress | SenderEvent::AwaitingRequest => {}
            SenderEvent::AwaitingSave => progress.is_awaiting_save = true,
            SenderEvent::Committed(files) => {
                self.finish_files(&files, false);
                // Lets a waiting command or withdrawal lock the ledger.
                std::thread::sleep(POLL_TIMEOUT);
            }
            SenderEvent::Refused {
                file,
                message,
                mut time_ms,
                unreadable_part,
                ..
            } => {
                if unreadable_part.is_some() || time_ms.is_empty() {
                    time_ms =
                        self.estimate_record_times(&file, &time_ms, unreadable_part.unwrap_or(UnreadablePart::End));
                }
                self.refuse_file(&file, &message, &time_ms, builder);
            }
            // The next listing finds it again.
            SenderEvent::FileChanged => self.listed_ms = 0,
            SenderEvent::Idle if !self.refused_files.is_empty() => progress.is_awaiting_save = true,
            SenderEvent::Idle => {
                let is_final = (self.options.until_ms).is_some_and(|until_ms| self.watermark_ms >= until_ms);
                if is_final {
                    self.directory.request_searches();
                }
                self.mark_legacy_refusals(builder);
                let nested_files = self.directory.nested_files.list_files();
                let are_nested_files_marked = self.mark_nested_files(&nested_files, builder);
                if !self.marks.is_empty() && self.directory.has_refusal_history() {
                    let mut ids = self.directory.list_unsent_ids()?;
                    ids.extend(nested_files.iter().map(|file| file.inode));
                    self.marks.retain_files(&ids, builder);
                }
                let has_files = self.queue_files()? || !are_nested_files_marked;
                progress.is_finished = is_final && !has_files;
                if !self.sender.has_unread_files() {
                    std::thread::sleep(POLL_TIMEOUT);
                }
            }
        }
        for defects in self.sender.defects.drain(..) {
            progress.quality += self.directory.reject_file.record_defects(defects);
        }
        if self.clock.check_agreement(read_wall_clock_ms(), &mut progress.quality) {
            let watermark_ms = self
                .options
                .compute_watermark_ms(self.listed_ms)
                .min(self.sender.get_unread_from_ms());
            self.watermark_ms = self.watermark_ms.max(watermark_ms);
        }
        Ok(SourceProgress {
            record_count: std::mem::take(&mut self.sender.record_count),
            watermark_ms: self.watermark_ms,
            position: [self.sender.encode_position(), self.marks.encode()].concat().into(),
            ..progress
        })
    }

    fn set_retention_floor(&mut self, floor_ms: u64) {
        self.directory.reject_file.delete_expired_input(floor_ms);
    }

    fn set_cluster_time(&mut self, cluster_ms: u64) {
        self.clock.follow_confirmed_step(read_wall_clock_ms(), cluster_ms);
    }

    fn release_saved(&mut self, position: &[u8]) -> Result<()> {
        self.sender.set_saved_position(position);
        self.saved_marks = get_position_suffix(position).to_vec();
        Ok(())
    }

    fn finish_run(&mut self) -> Result<()> {
        let files = self.sender.finish_round()?.unwrap_or_default();
        self.finish_files(&files, false);
        Ok(())
    }

    fn take_file_state(&mut self) -> Option<bytes::Bytes> {
        self.sender.file_state.take()
    }

    fn get_diagnostics(&self) -> TapDiagnostics {
        let mut diagnostics = self.sender.diagnostics.clone();
        diagnostics.alarms.extend(
            self.directory
                .describe_refused_files()
                .map(|text| (AlarmKind::RefusedFile, text)),
        );
        diagnostics.alarms.extend(
            self.directory
                .nested_files
                .describe_files(Duration::from_millis(self.options.max_delay_ms))
                .map(|text| (AlarmKind::RefusedFile, text)),
        );
        if !self.marks.is_empty() && !self.directory.has_refusal_history() {
            let text = format!(
                "{} lacks the files that this tap has refused, so their intervals stay partial; mount its file system, \
                 or create refused/ in it to dismiss them",
                self.directory.path.display()
            );
            diagnostics.alarms.push((AlarmKind::RefusedFile, text));
        }
        if let Some((path, since)) = &self.growing_file
            && since.elapsed() > Duration::from_millis(self.options.max_delay_ms)
        {
            let text = format!(
                "{} has grown without a pause of 2 s for longer than --max-delay, so it is unread and reports wait \
                 for it; rotate it more often",
                path.display()
            );
            diagnostics.alarms.push((AlarmKind::QuietExporter, text));
        }
        let quiet_duration = self.last_file_at.elapsed();
        if quiet_duration > Duration::from_millis(self.options.max_delay_ms) && !self.sender.has_unread_files() {
            let path = self.directory.path.display();
            let seconds = quiet_duration.as_secs();
            let text =
                format!("{path} has received no file for {seconds} s, which exceeds --max-delay; check its exporter");
            diagnostics.alarms.push((AlarmKind::QuietExporter, text));
        }
        diagnostics
    }
}
