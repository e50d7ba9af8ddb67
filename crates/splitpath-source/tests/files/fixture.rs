//! Stands in for the sender and the cluster.

use anyhow::Result;
use bytes::Bytes;
use splitpath_record::time::HOUR_MS;
use splitpath_record::{BatchBuilder, Source, SourceQuality, decode_block};
use splitpath_source::live::{DirectorySource, LiveOptions};
use splitpath_source::testing::MemoryLedger;
use splitpath_source::{FileOptions, FileSource, TraceWriter, read_file_records};
use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use tempfile::TempDir;

pub const HEADER: &str = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes\n";
pub const HOUR_START_MS: u64 = 1_799_402_400_000;

/// Formats a row whose `bytes` value identifies it.
pub fn format_row(start_ms: u64, id: u64) -> String {
    format!("{start_ms},{start_ms},udp,192.0.2.1,198.51.100.1,40000,53,{id}\n")
}

pub fn format_file(ids: Range<u64>) -> String {
    ids.fold(HEADER.to_owned(), |text, id| {
        text + &format_row(HOUR_START_MS + id * 1000, id)
    })
}

pub fn compress_gzip(content: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(content).unwrap();
    encoder.finish().unwrap()
}

pub fn convert_to_trace(text: &[u8]) -> Vec<u8> {
    let fixture = FileFixture::new(1);
    let mut writer = TraceWriter::new(Vec::new()).unwrap();
    read_file_records(&fixture.write_file("a.csv", text), &Default::default(), |record| {
        Ok(writer.write_record(record)?)
    })
    .unwrap();
    writer.finish().unwrap()
}

/// A directory of input files, and what a cluster has saved from one tap.
pub struct FileFixture {
    pub directory: TempDir,
    pub options: FileOptions,
    pub batch_record_count: usize,
    pub ledger: MemoryLedger,
    pub position: Bytes,
    pub watermarks: Vec<u64>,
    pub saved_ids: Vec<u64>,
    pub late_block_count: usize,
    /// By the start of the slice.
    pub qualities: Vec<(u64, SourceQuality)>,
}

impl FileFixture {
    pub fn new(batch_record_count: usize) -> Self {
        Self {
            directory: TempDir::new().unwrap(),
            options: FileOptions {
                tap_name: "link".to_owned(),
                ..FileOptions::default()
            },
            batch_record_count,
            ledger: MemoryLedger::default(),
            position: Bytes::new(),
            watermarks: Vec::new(),
            saved_ids: Vec::new(),
            late_block_count: 0,
            qualities: Vec::new(),
        }
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) -> PathBuf {
        let path = self.directory.path().join(name);
        std::fs::write(&path, content).unwrap();
        path
    }

    /// Runs one tap command, which crashes after `max_batch_count` batches. Returns whether it finished.
    pub fn run_batches(&mut self, paths: &[PathBuf], max_batch_count: usize) -> Result<bool> {
        self.run_source(FileSource::open(paths, self.options.clone())?, max_batch_count)
    }

    /// Like `run_batches`, for one file in a watched directory. Returns a refusal as an error.
    pub fn watch_file(&mut self, content: &[u8], max_batch_count: usize) -> Result<bool> {
        let directory = TempDir::new()?;
        // Stands for the directory of earlier calls, from which the refused files were deleted.
        std::fs::create_dir(directory.path().join("refused"))?;
        let mut file = std::fs::File::create(directory.path().join("flows"))?;
        file.write_all(content)?;
        file.set_modified(std::time::UNIX_EPOCH)?;
        let options = LiveOptions {
            is_standby: false,
            tap_name: self.options.tap_name.clone(),
            spool_directory: directory.path().join("spool"),
            max_spool_bytes: 0,
            max_delay_ms: HOUR_MS,
            declared_delay: None,
            template_timeout_ms: 0,
            until_ms: Some(1),
            decode: Default::default(),
        };
        let source = DirectorySource::open_links(directory.path(), vec![options], &self.options)?.remove(0);
        let is_finished = self.run_source(source, max_batch_count)?;
        if directory.path().join("refused/flows").exists() {
            anyhow::bail!(std::fs::read_to_string(directory.path().join("spool/rejected.jsonl"))?);
        }
        assert!(!is_finished || directory.path().join("sent/flows").exists());
        Ok(is_finished)
    }

    pub fn send_file(&mut self, content: impl AsRef<[u8]>) {
        self.run_command(&[self.write_file("flows", content)]);
    }

    pub fn assert_file_refused(&mut self, content: impl AsRef<[u8]>, expected: &str) {
        self.assert_command_fails(&[self.write_file("flows", content)], expected);
    }

    pub fn withdraw_records(&self, time_ms: Range<u64>) {
        self.ledger.withdraw_records(time_ms);
    }

    pub fn run_source(&mut self, mut source: impl Source, max_batch_count: usize) -> Result<bool> {
        let watermark_ms = self.watermarks.last().copied().unwrap_or(0);
        let mut builder = BatchBuilder::new(watermark_ms);
        self.ledger.resume_source(&mut source, &self.position, watermark_ms)?;
        for _ in 0..max_batch_count {
            let progress = source.read_records(&mut builder, self.batch_record_count)?;
            let mut batch = builder.finish(&progress);
            self.ledger.save_batch(&batch);
            self.qualities
                .extend(batch.header.quality.iter().flat_map(|dated| dated.iter_slices()));
            for info in batch.header.blocks {
                self.late_block_count += usize::from(info.is_late);
                decode_block(&batch.payload.split_to(info.length as usize), |record| {
                    self.saved_ids.push(record.byte_count)
                })?;
            }
            self.position = batch.header.source_position;
            self.watermarks.push(batch.header.watermark_ms);
            source.release_saved(&self.position)?;
            if progress.is_finished {
                return source.finish_run().map(|()| true);
            }
        }
        Ok(false)
    }

    pub fn run_command(&mut self, paths: &[PathBuf]) {
        assert!(self.run_batches(paths, usize::MAX).unwrap());
    }

    pub fn assert_command_fails(&mut self, paths: &[PathBuf], expected: &str) {
        let message = format!("{:#}", self.run_batches(paths, usize::MAX).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }

    pub fn assert_saved_once_on_time(&mut self, ids: Range<u64>) {
        self.saved_ids.sort();
        assert_eq!(self.saved_ids, Vec::from_iter(ids));
        assert_eq!(self.late_block_count, 0);
    }
}
