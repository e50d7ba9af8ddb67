//! Works through a queue of files: scans each, compares it with the ledger, reads it, and commits it once it is saved.

use super::comparison::{ScannedFile, find_repeats, scan_start_times};
use super::entry::{EntryKind, FileSummary};
use super::ledger::LedgerRound;
use super::open_file::OpenFile;
use super::pages::PageStore;
use super::reader::{FileReader, FileVersion, ReadOptions, add_unreadable_file, is_system_error};
use super::scan::LeadingBytes;
use crate::defects::CollectorOutput;
use crate::tally::RecordTally;
use crate::{DecodeOptions, Defects};
use anyhow::{Context, Result};
use bytes::Bytes;
use splitpath_netflow::Collector;
use splitpath_record::{BatchBuilder, LedgerStore, Record, TapDiagnostics};
use std::collections::VecDeque;
use std::time::Duration;

const SAVE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// How files are read and sent.
#[derive(Clone, Debug, Default)]
pub struct FileOptions {
    /// For the commands that a refusal suggests.
    pub tap_name: String,
    /// The final watermark. By default it is the latest start, which leaves the last hour open for more files.
    pub until_ms: Option<u64>,
    /// A record with a later start is counted, but never advances the watermark.
    pub max_plausible_start_ms: Option<u64>,
    /// Skips the pass that finds the start times. That saves a fifth of a CSV tap's CPU and half of any decompression
    /// (journal/tap-speed.md). It is off because the watermark then advances only at the end, and because damage in an
    /// archive is found only after rows are saved. Turn it on for input that takes seconds to send.
    pub is_single_pass: bool,
    /// Sends a file that would be refused, without the records that are known to be saved.
    pub allows_duplicates: bool,
    pub decode: DecodeOptions,
}

/// The result of one step.
pub(crate) enum SenderEvent {
    Progress,
    /// The round ends once its records are saved.
    AwaitingSave,
    /// The files are saved, and the ledger lists them.
    Committed(Vec<FileVersion>),
    /// Nothing of the first file was sent. It stays in the queue.
    Refused(FileVersion, String),
    /// A live source has dropped a file that was renamed or modified.
    FileChanged,
    /// The queue is empty, and everything is committed.
    Idle,
}

pub(crate) struct FileSender {
    pub options: FileOptions,
    read_options: ReadOptions,
    pages: Option<PageStore>,
    round: Option<LedgerRound>,
    unscanned_files: VecDeque<FileVersion>,
    /// The exporter state after the last scanned file.
    scan_state: Option<Collector>,
    files: VecDeque<ScannedFile>,
    open_file: Option<OpenFile>,
    uncommitted_files: Vec<FileVersion>,
    saved_position: Bytes,
    /// The tap's watermark at the start.
    pub initial_watermark_ms: u64,
    /// Of the files that are read, without outliers.
    latest_start_ms: u64,
    /// The records that were pushed and the defects that were found, until the source takes them.
    pub record_count: u64,
    pub defects: Vec<Defects>,
    /// As of the last file that was read.
    pub diagnostics: TapDiagnostics,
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
            pages: None,
            round: None,
            unscanned_files: VecDeque::new(),
            scan_state: None,
            files: VecDeque::new(),
            open_file: None,
            uncommitted_files: Vec::new(),
            saved_position: Bytes::new(),
            initial_watermark_ms: 0,
            latest_start_ms: 0,
            record_count: 0,
            defects: Vec::new(),
            diagnostics: TapDiagnostics::default(),
            read_bytes: 0,
        }
    }

    pub fn attach_ledger(&mut self, store: Box<dyn LedgerStore>) {
        self.pages = Some(PageStore::new(store));
    }

    /// A source calls this before its first position, which replaces one that the ledger may have to import.
    pub fn begin_round(&mut self) -> Result<()> {
        if self.round.is_none() {
            let pages = self.pages.as_mut().context("the source has no ledger")?;
            self.round = Some(LedgerRound::begin(pages, self.initial_watermark_ms)?);
        }
        Ok(())
    }

    pub fn enqueue_files(&mut self, files: Vec<FileVersion>) {
        self.unscanned_files.extend(files);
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
        let Some(version) = self
            .get_current_file()
            .filter(|_| !self.round.as_ref().is_some_and(LedgerRound::is_full))
            .cloned()
        else {
            return match self.round.as_ref().map(LedgerRound::has_read_files) {
                None => Ok(SenderEvent::Idle),
                Some(true) if self.encode_position() != self.saved_position => {
                    std::thread::sleep(SAVE_POLL_INTERVAL);
                    Ok(SenderEvent::AwaitingSave)
                }
                Some(_) => self.commit_round().map(SenderEvent::Committed),
            };
        };
        self.begin_round()?;
        let was_open = self.open_file.is_some();
        let result = match self.unscanned_files.is_empty() {
            false => self.scan_file(&version).map(|()| None),
            true if was_open => self.read_file(&version, builder, piece_limit).map(|()| None),
            true => self.start_file(&version),
        };
        let is_live = self.read_options.is_live;
        match result {
            // The comparison with the ledger holds only for the version that it read.
            _ if is_live && !was_open && self.get_current_file() == Some(&version) && !version.is_current() => {
                self.remove_current_file();
                Ok(SenderEvent::FileChanged)
            }
            Err(error) if is_live && !self.unscanned_files.is_empty() && !is_system_error(&error) => {
                if !error.is::<std::io::Error>() {
                    return Ok(SenderEvent::Refused(version, format!("the file is refused: {error:#}")));
                }
                add_unreadable_file(self.defects.push_mut(Defects::default()), &version.path, &error);
                self.complete_file(&RecordTally::default());
                Ok(SenderEvent::Progress)
            }
            Err(error) => Err(error.context(version.path.display().to_string())),
            Ok(Some(refusal)) => Ok(SenderEvent::Refused(version, refusal)),
            Ok(None) => Ok(SenderEvent::Progress),
        }
    }

    fn scan_file(&mut self, version: &FileVersion) -> Result<()> {
        let round = self.round.as_ref().expect("a round has begun");
        let state = self
            .scan_state
            .get_or_insert_with(|| round.exporter_states.current.clone());
        let start_index = (!self.options.is_single_pass)
            .then(|| scan_start_times(version, &self.read_options, state))
            .transpose()?;
        let unread_from_ms = start_index.as_ref().map_or(0, |index| index.get_min_start_after(0));
        self.files.push_back(ScannedFile {
            version: version.clone(),
            start_index,
            unread_from_ms,
        });
        self.remove_current_file();
        Ok(())
    }

    /// Opens the first file, completes it if it is known, or returns its refusal.
    fn start_file(&mut self, version: &FileVersion) -> Result<Option<String>> {
        let (round, pages) = self.round.as_mut().zip(self.pages.as_mut()).expect("a round has begun");
        let (file, options, leading_bytes) = (
            &self.files[0],
            &self.read_options,
            LeadingBytes::read_file(&version.path)?,
        );
        let mut state = &round.exporter_states.current;
        let (mut repeats, mut tally) = find_repeats(file, &leading_bytes, options, state, round, pages)?;
        let resent_from_ms = repeats
            .withdrawn_from_ms
            .filter(|_| !repeats.is_file_known && !state.is_empty());
        if let Some(from_ms) = resent_from_ms {
            let (withdrawal_count, states) = (round.get_withdrawals_ms().len(), &mut round.exporter_states);
            if states
                .resent
                .as_ref()
                .is_none_or(|(count, _)| *count != withdrawal_count)
            {
                let mut collector = states.current.clone();
                let mut output = CollectorOutput {
                    records: &mut |_: &Record| {},
                    defects: &mut Defects::default(),
                    source: &"",
                };
                collector.mark_history_incomplete(from_ms - 1, &mut output);
                states.resent = Some((withdrawal_count, collector));
            }
            state = &round.exporter_states.resent.as_ref().expect("it was just set").1;
            (repeats, tally) = find_repeats(file, &leading_bytes, options, state, round, pages)?;
        } else {
            state = &round.exporter_states.current;
        }
        if repeats.is_file_known {
            tracing::info!(
                "{}: all {} records are already saved",
                version.path.display(),
                tally.record_count
            );
            self.complete_file(&tally);
            return Ok(None);
        }
        if let Some(refusal) = repeats.refusal.as_ref().filter(|_| !self.options.allows_duplicates) {
            return Ok(Some(refusal.format_message(
                options.decode.link.extra_link_name().unwrap_or(&self.options.tap_name),
            )));
        }
        let (reader, is_resent) = (
            FileReader::open(&version.path, options, state, true)?,
            resent_from_ms.is_some(),
        );
        self.open_file = Some(OpenFile {
            reader,
            leading_bytes,
            tally: RecordTally::default(),
            repeats,
            is_resent,
            pushed_count: 0,
        });
        Ok(None)
    }

    fn read_file(&mut self, version: &FileVersion, builder: &mut BatchBuilder, piece_limit: usize) -> Result<()> {
        let (file, round) = self
            .open_file
            .as_mut()
            .zip(self.round.as_mut())
            .expect("a file is open");
        let previous_count = file.pushed_count;
        let has_more = file.read_records(builder, piece_limit);
        self.record_count += file.pushed_count - previous_count;
        self.defects.extend([
            std::mem::take(&mut file.reader.defects),
            file.reader.records.take_defects(),
        ]);
        for dated in self
            .defects
            .iter_mut()
            .flat_map(|defects| defects.dated_quality.drain(..))
        {
            builder.add_quality(dated.time_ms, dated.quality);
        }
        if has_more? {
            return Ok(());
        }
        round.add_entry(
            FileSummary {
                kind: EntryKind::Complete,
                ..file.summarize_read_part(round)
            },
            file.tally.get_digests(),
        );
        let state = match &mut round.exporter_states.resent {
            Some((_, state)) if file.is_resent => state,
            _ => &mut round.exporter_states.current,
        };
        file.reader.records.swap_collector(state);
        self.diagnostics.exporters = state
            .link_selector
            .list_exporters(&self.options.decode.link, &self.options.tap_name);
        self.diagnostics.alarms = state.list_alarms();
        let (tally, path) = (std::mem::take(&mut file.tally), version.path.display());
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
        self.complete_file(&tally);
        Ok(())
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
        let Some(round) = &mut self.round else {
            return Bytes::new();
        };
        round.encode_position(
            self.open_file
                .as_ref()
                .map(|file| (file.summarize_read_part(round), file.tally.get_digests())),
        )
    }

    pub fn set_saved_position(&mut self, position: &[u8]) {
        self.saved_position = Bytes::copy_from_slice(position);
    }

    /// Ends the round, and returns its completed files. Everything that was read must be saved.
    pub fn commit_round(&mut self) -> Result<Vec<FileVersion>> {
        if let Some((mut round, pages)) = self.round.take().zip(self.pages.as_mut()) {
            if let Some(file) = self.open_file.take() {
                round.add_entry(file.summarize_read_part(&round), file.tally.get_digests());
            }
            round.commit_entries(pages)?;
        }
        Ok(std::mem::take(&mut self.uncommitted_files))
    }

    /// Returns a lower bound of the starts of the queue's unread records.
    pub fn get_unread_from_ms(&self) -> u64 {
        let get_from_ms = |index: usize| self.files.get(index).map_or(u64::MAX, |file| file.unread_from_ms);
        match self
            .open_file
            .as_ref()
            .zip(self.files.front().and_then(|file| file.start_index.as_ref()))
        {
            _ if !self.unscanned_files.is_empty() => 0,
            Some((OpenFile { reader, .. }, start_index)) => {
                let offset = reader.records.input.consumed_length() - u64::from(!reader.overflow.is_empty());
                start_index.get_min_start_after(offset).min(get_from_ms(1))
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
