//! Stands in for the sender and the cluster.

use bytes::Bytes;
use splitpath_netflow::testing::TestExporter;
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{
    BatchBuilder, CoverageEvidence, Endpoint, Record, Source, SourceProgress, SourceQuality, decode_block,
};
use splitpath_source::live::{LiveInputs, LiveOptions, SpoolSource};
use splitpath_source::testing::MemoryLedger;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tempfile::TempDir;

pub const START_MS: u64 = 1_700_000_100_000;
pub const CSV_HEADER: &str = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes\n";

/// Tests identify a record by its byte count.
pub fn create_record(byte_count: u64) -> Record<'static> {
    let endpoint = Endpoint {
        address: IpAddr::from([10, 0, 0, 1]).into(),
        port: byte_count as u16,
    };
    Record {
        start_ms: START_MS,
        end_ms: START_MS,
        protocol: 17,
        source: endpoint,
        destination: endpoint,
        byte_count,
        ..Record::default()
    }
}

pub fn format_rows(byte_counts: impl IntoIterator<Item = u64>) -> String {
    byte_counts
        .into_iter()
        .map(|count| format!("{START_MS},{START_MS},udp,10.0.0.1,10.0.0.2,1,2,{count}\n"))
        .collect()
}

/// Like `format_rows`, with another end for each row. A file whose new rows all have the times of saved ones is refused.
pub fn format_consecutive_rows(byte_counts: Range<u64>) -> String {
    String::from_iter(
        byte_counts.map(|count| format!("{START_MS},{},udp,10.0.0.1,10.0.0.2,1,2,{count}\n", START_MS + count)),
    )
}

pub struct LiveFixture {
    pub directory: TempDir,
    pub options: LiveOptions,
    pub exporter: TestExporter,
    pub sender: UdpSocket,
    pub ledger: MemoryLedger,
    pub position: Bytes,
    pub watermark_ms: u64,
    pub quality: SourceQuality,
    /// Of all saved batches.
    pub evidence: CoverageEvidence,
    /// Sorted.
    pub saved_byte_counts: Vec<u64>,
    /// The bytes of the records that start in each interval, and its counters, by the interval's number.
    pub intervals: BTreeMap<u64, (u64, SourceQuality)>,
}

impl LiveFixture {
    pub fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let options = LiveOptions {
            tap_name: "link".to_owned(),
            spool_directory: directory.path().join("spool"),
            max_spool_bytes: 1 << 20,
            max_delay_ms: 60_000,
            declared_delay: None,
            template_timeout_ms: 600_000,
            until_ms: None,
            is_standby: false,
            decode: Default::default(),
        };
        let exporter = TestExporter::new(10, START_MS);
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        Self {
            directory,
            options,
            exporter,
            sender,
            ledger: MemoryLedger::default(),
            position: Bytes::new(),
            watermark_ms: 0,
            quality: SourceQuality::default(),
            evidence: CoverageEvidence::default(),
            saved_byte_counts: Vec::new(),
            intervals: BTreeMap::new(),
        }
    }

    pub fn resume_source<S: Source>(&self, mut source: S) -> S {
        self.ledger
            .resume_source(&mut source, &self.position, self.watermark_ms)
            .unwrap();
        source
    }

    pub fn open_spool(&self, inputs: LiveInputs) -> SpoolSource {
        self.resume_source(SpoolSource::open(self.options.clone(), inputs).unwrap())
    }

    /// Returns inputs with a socket to which `sender` is connected.
    pub fn bind_udp(&self) -> LiveInputs {
        let socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        self.sender.connect(socket.local_addr().unwrap()).unwrap();
        LiveInputs {
            udp_sockets: vec![socket],
            ..LiveInputs::default()
        }
    }

    pub fn open_stream(&self, content: impl Into<Vec<u8>>) -> SpoolSource {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let content = content.into();
        std::thread::spawn(move || content.chunks(997).try_for_each(|chunk| writer.write_all(chunk)));
        self.open_spool(LiveInputs {
            stream: Some(File::from(OwnedFd::from(reader))),
            ..LiveInputs::default()
        })
    }

    pub fn send_templates(&mut self) {
        self.sender.send(&self.exporter.encode_record_templates()).unwrap();
    }

    pub fn encode_records(&mut self, byte_counts: impl IntoIterator<Item = u64>) -> Vec<u8> {
        self.exporter
            .encode_records(&byte_counts.into_iter().map(create_record).collect::<Vec<_>>())
    }

    pub fn send_records(&mut self, byte_counts: impl IntoIterator<Item = u64>) {
        let message = self.encode_records(byte_counts);
        self.sender.send(&message).unwrap();
    }

    /// Saves one batch without telling the source. Returns whether the source is finished.
    pub fn save_batch(&mut self, source: &mut dyn Source, max_record_count: usize) -> bool {
        self.save_read(source, max_record_count).is_finished
    }

    pub fn save_read(&mut self, source: &mut dyn Source, max_record_count: usize) -> SourceProgress {
        let mut builder = BatchBuilder::new(self.watermark_ms);
        let mut progress = source.read_records(&mut builder, max_record_count).unwrap();
        self.quality += std::mem::take(&mut progress.quality);
        source.check_batch(&mut builder);
        let mut batch = builder.finish(&progress);
        self.ledger.save_batch(&batch);
        self.evidence.ranges.append(&mut batch.header.evidence.ranges);
        (batch.header.evidence.assumptions).retain(|stated| !stated.value.is_applied_setting());
        self.evidence.assumptions.append(&mut batch.header.evidence.assumptions);
        self.evidence.closures.append(&mut batch.header.evidence.closures);
        for block in &batch.header.blocks {
            decode_block(&batch.payload.split_to(block.length as usize), |record| {
                self.saved_byte_counts.push(record.byte_count);
                self.intervals.entry(record.start_ms / INTERVAL_MS).or_default().0 += record.byte_count;
            })
            .unwrap();
        }
        self.saved_byte_counts.sort();
        self.quality += batch.header.quality.iter().map(|dated| dated.quality).sum();
        for (slice_ms, quality) in batch.header.quality.iter().flat_map(|dated| dated.iter_slices()) {
            self.intervals.entry(slice_ms / INTERVAL_MS).or_default().1 += quality;
        }
        self.position = progress.position.clone();
        self.watermark_ms = batch.header.watermark_ms;
        progress
    }

    /// Saves batches until `is_done` holds or the source is finished.
    pub fn save_until(&mut self, source: &mut dyn Source, is_done: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(120);
        let mut is_finished = false;
        while !is_finished && !is_done(self) {
            assert!(
                Instant::now() < deadline,
                "timed out with {} records and {:?}",
                self.saved_byte_counts.len(),
                self.quality
            );
            is_finished = self.save_batch(source, 1000);
            source.release_saved(&self.position).unwrap();
        }
    }

    pub fn save_all(&mut self, mut source: impl Source) {
        self.save_until(&mut source, |_| false);
        source.finish_run().unwrap();
    }

    pub fn stop_and_save(&mut self, source: SpoolSource) {
        source.get_intake_handle().stop_intake().unwrap();
        self.save_all(source);
    }

    /// Returns the numbers of the saved ranges of one stream, with each joined to one that starts at its end.
    pub fn list_saved_numbers(&self) -> Vec<Range<u32>> {
        let mut chains = Vec::from_iter(self.evidence.ranges.iter().map(|range| range.sequence.clone()));
        let find_pair = |chains: &[Range<u32>]| {
            let mut pairs = (0..chains.len()).flat_map(|first| (0..chains.len()).map(move |second| (first, second)));
            // An empty range joins first, because it must not remain inside a longer one.
            let is_adjacent =
                |&(first, second): &(usize, usize)| first != second && chains[first].end == chains[second].start;
            let has_empty = |&(first, second): &(usize, usize)| {
                [first, second]
                    .iter()
                    .any(|&index| chains[index].start == chains[index].end)
            };
            (pairs.clone().filter(is_adjacent).find(has_empty)).or_else(|| pairs.find(is_adjacent))
        };
        while let Some((first, second)) = find_pair(&chains) {
            chains[first].end = chains[second].end;
            chains.remove(second);
        }
        chains.sort_by_key(|chain| chain.start);
        chains
    }

    /// Returns whether the tap or the proof marks an interval.
    pub fn has_marks(&self) -> bool {
        self.quality.without_unmarked_gaps().has_loss() || !self.ledger.find_unproven_ms().is_empty()
    }

    pub fn list_spool_files(&self, extension: &str) -> Vec<PathBuf> {
        let paths = self
            .options
            .spool_directory
            .read_dir()
            .unwrap()
            .map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> = paths
            .filter(|path| path.to_str().unwrap().ends_with(extension))
            .collect();
        paths.sort();
        paths
    }

    pub fn read_reject_file(&self) -> String {
        std::fs::read_to_string(self.options.spool_directory.join("rejected.jsonl")).unwrap()
    }
}
