//! The `Source` of a tap that sends a list of files.

use crate::files::{FileOptions, FileSender, FileVersion, SenderEvent};
use anyhow::{Context, Result, anyhow, ensure};
use splitpath_record::{BatchBuilder, LedgerStore, Source, SourceProgress, TapDiagnostics};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

/// Sends files in the given order, each record once, with the exact watermark of the records not yet read.
pub struct FileSource {
    sender: FileSender,
    total_bytes: u64,
    /// Ends the source. It is returned once the valid records before it are saved and committed.
    error: Option<anyhow::Error>,
    /// The refusals of the files that were skipped, and the earliest start of those files, which limits the watermark.
    refusals: Vec<String>,
    skipped_from_ms: u64,
    /// An earlier read has reached the end of the records.
    is_at_end: bool,
}

impl FileSource {
    pub fn open(paths: impl IntoIterator<Item = impl AsRef<Path>>, options: FileOptions) -> Result<Self> {
        let mut files = Vec::new();
        let mut canonical_paths = BTreeSet::new();
        for path in paths {
            let path = path.as_ref();
            files.push(FileVersion::read_metadata(path).with_context(|| path.display().to_string())?);
            ensure!(
                canonical_paths.insert(path.canonicalize()?),
                "{} is given twice",
                path.display()
            );
        }
        let mut sender = FileSender::new(options, false);
        let total_bytes = files.iter().map(|file| file.length).sum();
        sender.enqueue_files(files);
        Ok(Self {
            sender,
            total_bytes,
            error: None,
            refusals: Vec::new(),
            skipped_from_ms: u64::MAX,
            is_at_end: false,
        })
    }

    fn fill_batch(
        &mut self,
        builder: &mut BatchBuilder,
        piece_limit: usize,
        progress: &mut SourceProgress,
    ) -> Result<()> {
        while !builder.is_full(piece_limit) && (self.sender.has_unread_files() || self.sender.has_task()) {
            let path = self
                .sender
                .get_current_file()
                .map(|file| file.path.clone())
                .unwrap_or_default();
            let event = self.sender.run_step(builder, piece_limit);
            for defects in self.sender.defects.drain(..) {
                progress.quality += defects.quality;
                if let Some(defect) = defects.descriptions.first() {
                    tracing::warn!("{}: {}: {}", path.display(), defect.source, defect.cause);
                }
            }
            match event? {
                SenderEvent::AwaitingRequest => break,
                SenderEvent::AwaitingSave => {
                    progress.is_awaiting_save = true;
                    break;
                }
                SenderEvent::Refused {
                    file,
                    message,
                    is_skippable,
                    ..
                } => {
                    let message = format!("{}: {message}", file.path.display());
                    ensure!(is_skippable, message);
                    self.refusals.push(message);
                    self.skipped_from_ms = self.skipped_from_ms.min(self.sender.get_unread_from_ms());
                    self.sender.remove_current_file();
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Before the end, the watermark never passes the latest start that was read: unread records are not validated,
    /// and the start of an invalid one may be far in the future.
    fn compute_watermark(&self) -> u64 {
        match self.sender.options.until_ms {
            Some(until_ms) if !self.sender.has_unread_files() && self.refusals.is_empty() => until_ms,
            until_ms => self
                .sender
                .get_unread_from_ms()
                .min(self.skipped_from_ms)
                .min(self.sender.get_latest_start_ms())
                .min(until_ms.unwrap_or(u64::MAX)),
        }
    }
}

impl Source for FileSource {
    fn attach_ledger(&mut self, store: Arc<dyn LedgerStore>) {
        self.sender.attach_ledger(store);
    }

    fn set_exporters(&mut self, exporters: Arc<splitpath_record::LinkExporters>) -> Result<()> {
        self.sender.set_exporters(exporters)
    }

    fn resume_from(&mut self, _position: &[u8], watermark_ms: u64) -> Result<()> {
        self.sender.initial_watermark_ms = watermark_ms;
        self.sender.begin_round()
    }

    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress> {
        let mut progress = SourceProgress::default();
        if self.error.is_none() {
            self.error = self
                .fill_batch(
                    builder,
                    builder.record_count().saturating_add(max_record_count),
                    &mut progress,
                )
                .err();
        }
        if self.is_at_end && self.sender.has_unverified_files() {
            self.sender.mark_concurrent_repeats(builder)?;
        }
        self.is_at_end = self.error.is_some() || !self.sender.has_unread_files();
        progress.is_awaiting_save |= self.is_at_end && self.sender.has_unverified_files();
        Ok(SourceProgress {
            record_count: std::mem::take(&mut self.sender.record_count),
            watermark_ms: self.compute_watermark(),
            position: self.sender.encode_position(),
            completed_fraction: Some((self.sender.estimate_read_bytes()? / self.total_bytes as f64).min(1.0)),
            is_finished: self.is_at_end && !self.sender.has_unverified_files(),
            ..progress
        })
    }

    fn release_saved(&mut self, position: &[u8]) -> Result<()> {
        self.sender.set_saved_position(position);
        Ok(())
    }

    fn finish_run(&mut self) -> Result<()> {
        let result = match self.sender.finish_round() {
            Ok(None) => return Ok(()),
            result => self.error.take().map_or(result.map(drop), Err),
        };
        if self.refusals.is_empty() {
            return result;
        }
        self.refusals
            .push(result.map_or_else(|error| format!("{error:#}"), |()| "any other files are saved".into()));
        Err(anyhow!(std::mem::take(&mut self.refusals).join("\n")))
    }

    fn take_file_state(&mut self) -> Option<bytes::Bytes> {
        self.sender.file_state.take()
    }

    fn get_diagnostics(&self) -> TapDiagnostics {
        self.sender.diagnostics.clone()
    }
}
